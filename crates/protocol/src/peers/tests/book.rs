//! The address book's limits, scopes and stored form.

use std::net::SocketAddr;

use ed25519_dalek::SigningKey;
use rand::SeedableRng;

use super::network::create_address;
use crate::address::{Scope, Subnet};
use crate::peers::book::AddressBook;
use crate::peers::entry::Source;
use crate::peers::{PeeringConfig, Random};
use crate::wire::ids::PeerKey;
use crate::wire::peering_message::Query;
use crate::wire::record::{PeerRecord, RecordFilter};

fn create_config() -> PeeringConfig {
    PeeringConfig::new([0; 32], Vec::new(), Some(create_address(0)))
}

fn create_record(address: SocketAddr, sequence: u64) -> PeerRecord {
    PeerRecord::sign(&SigningKey::from_bytes(&[7; 32]), address, address.port().into(), sequence)
}

fn create_subnet(index: usize) -> Subnet {
    Subnet::from_ip(create_address(index).ip())
}

fn parse_address(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

#[test]
fn only_allowed_scopes_are_stored() {
    let mut book = AddressBook::load(&[], &create_config());
    let refused = [
        "127.0.0.1:1",
        "[::ffff:127.0.0.1]:1",
        "10.0.0.1:1",
        "100.64.0.1:1",
        "[fd00::1]:1",
        "169.254.0.1:1",
        "[fe80::1]:1",
        "0.0.0.0:1",
        "224.0.0.1:1",
        "255.255.255.255:1",
        "192.0.2.1:0",
    ];
    let records = refused.map(|text| create_record(parse_address(text), 1));
    book.insert_reported(records.clone(), create_subnet(1));
    assert_eq!(book.len(), 0);

    book.set_seeds([parse_address("192.168.0.1:1")].into());
    book.insert_reported(records.clone(), create_subnet(1));
    assert_eq!(book.len(), 1, "a seed that has completed no handshake must add no scope");

    book.insert_confirmed(parse_address("192.168.0.1:1"), None, Source::Reached);
    book.insert_reported(records, create_subnet(1));
    assert!(book.iter().all(|(address, _)| Scope::from_ip(address.ip()) == Some(Scope::Private)));
    assert_eq!(book.len(), 4);
}

#[test]
fn scope_of_a_reached_local_seed_lasts_only_until_the_name_resolves_correctly() {
    let mut book = AddressBook::load(&[], &PeeringConfig { listen: None, ..create_config() });
    let [public_seed, private_seed] = ["192.0.2.1:1", "10.0.0.1:1"].map(parse_address);
    for (seed, expected) in
        [(public_seed, [true, false]), (private_seed, [true, true]), (public_seed, [true, false])]
    {
        book.set_seeds([seed].into());
        if book.get(seed).unwrap().source == Source::Seed {
            book.insert_confirmed(seed, None, Source::Reached);
        }
        assert_eq!(["192.0.2.2:1", "10.0.0.2:1"].map(|text| book.is_allowed(parse_address(text))), expected);
    }
}

#[test]
fn stored_scopes_from_a_wrong_seed_address_are_ignored() {
    for stored_scopes in [vec![], vec![Scope::Private]] {
        let entries = vec![(create_address(1), Source::Reached, None::<PeerRecord>)];
        let saved = postcard::to_vec(&(1u8, stored_scopes, entries)).unwrap();
        let book = AddressBook::load(&saved, &PeeringConfig { listen: None, ..create_config() });
        assert!(book.is_allowed(create_address(2)) && !book.is_allowed(parse_address("10.0.0.1:1")));
    }
}

#[test]
fn mapped_address_is_in_the_ipv4_subnet() {
    let [plain, mapped, other] =
        ["192.0.2.1", "::ffff:192.0.2.200", "198.51.100.1"].map(|ip| Subnet::from_ip(ip.parse().unwrap()));
    assert!(plain == mapped && plain != other);
}

#[test]
fn flood_is_capped_and_keeps_reached_addresses() {
    let config = PeeringConfig { max_address_count: 200, max_addresses_per_source: 100, ..create_config() };
    let (mut book, mut random) = (AddressBook::load(&[], &config), Random::seed_from_u64(1));
    (1..=50).for_each(|index| book.insert_confirmed(create_address(index), None, Source::Reached));
    let mut report = |addresses: Vec<SocketAddr>, reporter| {
        book.insert_reported(
            addresses.into_iter().map(|address| create_record(address, 1)),
            create_subnet(reporter),
        );
        book.enforce_limits(&config, &mut random);
        book.len()
    };
    assert_eq!(
        report((1..100).map(|port| SocketAddr::new(create_address(60).ip(), port)).collect(), 1),
        50 + 32
    );
    assert_eq!(report((1000..1300).map(create_address).collect(), 2), 50 + 32 + 100);
    assert_eq!(report((2000..2300).map(create_address).collect(), 3), 200);
    let count_entries = |source| book.iter().filter(|(_, entry)| entry.source == source).count();
    assert_eq!((count_entries(Source::Reached), count_entries(Source::Gossip(create_subnet(1)))), (50, 32));
}

#[test]
fn only_a_newer_valid_record_replaces_an_authentic_one() {
    let (mut book, address) = (AddressBook::load(&[], &create_config()), create_address(1));
    book.insert_confirmed(address, Some(&create_record(address, 5)), Source::Reached);
    let forged = PeerRecord { sequence: 9, ..create_record(address, 5) };
    let foreign = PeerRecord::sign(&SigningKey::from_bytes(&[8; 32]), address, 0, 9);
    for (record, expected) in
        [(forged, 5), (foreign, 5), (create_record(address, 4), 5), (create_record(address, 6), 6)]
    {
        book.insert_reported([record], create_subnet(2));
        assert_eq!(book.get(address).unwrap().record, Some(create_record(address, expected).into()));
    }
}

#[test]
fn response_honors_slice_filter_and_scope() {
    let (mut book, mut random) = (AddressBook::load(&[], &create_config()), Random::seed_from_u64(1));
    let records = ["192.0.2.1:5", "192.0.2.2:5", "192.0.2.3:6", "10.0.0.1:5"]
        .map(|text| create_record(parse_address(text), 1));
    records.iter().for_each(|record| book.insert_confirmed(record.address, Some(record), Source::Inbound));
    let mut known = RecordFilter::new(1, 100);
    known.insert(&records[0]);
    let query = Query { max_count: 10, slice: Some(5), known };
    assert_eq!(
        book.select_records(&query, PeerKey([0; 32]), Some(Scope::Public), &mut random),
        [records[1].clone().into()]
    );
}

#[test]
fn stored_form_is_bounded_and_damage_gives_an_empty_book() {
    let config = create_config();
    let mut book = AddressBook::load(&[], &config);
    let record = PeerRecord { slice: u32::MAX, ..create_record(create_address(1), u64::MAX) };
    let records = (1..5000).map(|index| PeerRecord {
        address: SocketAddr::new(create_address(index).ip(), 65535),
        ..record.clone()
    });
    book.insert_reported(records, create_subnet(65535));
    let saved = book.encode(&mut Random::seed_from_u64(1));
    assert!(saved.len() < 500 << 10, "{}", saved.len());
    assert_eq!(AddressBook::load(&saved, &config).len(), 2560);
    for damaged in
        [&saved[..saved.len() / 2], &saved[1..], &[0xff; 100], &[1, 0, 0xff, 0xff, 0xff, 0xff, 0x0f]]
    {
        assert_eq!(AddressBook::load(damaged, &config).len(), 0);
    }
}

#[test]
fn claimant_replaces_a_record_of_another_key_only_at_an_untried_address() {
    let address = create_address(5);
    let claimant = PeerRecord::sign(&SigningKey::from_bytes(&[8; 32]), address, 70, 1);
    let forged = PeerRecord { sequence: 2, ..claimant.clone() };
    for (record, is_attempted, is_replacement_expected) in
        [(&claimant, false, true), (&claimant, true, false), (&forged, false, false)]
    {
        let mut book = AddressBook::load(&[], &create_config());
        book.insert_reported([create_record(address, u64::MAX)], create_subnet(1));
        assert!(book.authenticate(address));
        book.update_entry(address, |entry| entry.is_attempted = is_attempted).unwrap();
        book.replace_untried_record(&record.clone().into());
        assert_eq!(book.get(address).unwrap().record.as_deref() == Some(record), is_replacement_expected);
    }
}

#[test]
#[should_panic(expected = "known issue: made_up_record_hides_holder")]
fn made_up_record_does_not_hide_a_reported_holder() {
    let address = create_address(5);
    let holder = PeerRecord::sign(&SigningKey::from_bytes(&[8; 32]), address, 70, 1);
    let [is_known_alone, is_known_after_liar] =
        [None, Some(create_record(address, u64::MAX))].map(|made_up| {
            let mut book = AddressBook::load(&[], &create_config());
            book.insert_reported(made_up, create_subnet(1));
            // A node checks a record before it passes it on.
            book.authenticate(address);
            book.insert_reported([holder.clone()], create_subnet(2));
            book.get(address).unwrap().record.as_deref() == Some(&holder)
        });
    assert!(is_known_alone);
    assert!(is_known_after_liar, "known issue: made_up_record_hides_holder");
}
