//! The pure functions that judge an epoch's holders.

use std::net::IpAddr;

use cistern_ledger::CodingParameters;
use cistern_protocol::Response::*;
use cistern_protocol::*;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

fn create_rule() -> SavedRule {
    SavedRule { coding: CodingParameters::default(), max_holders_per_subnet: 1 }
}

/// Judges holders that each have a subnet of their own. A group is a range of slice ids and their response.
fn judge_groups(groups: &[(std::ops::Range<u32>, Response)]) -> Verdict {
    let claims = groups.iter().flat_map(|(slices, response)| slices.clone().map(|slice| (slice, *response)));
    let create_holder = |((slice, response), index): (_, u16)| {
        let [high, low] = index.to_be_bytes();
        Holder { slice, ip: [127, high, low, 1].into(), response }
    };
    let (rule, holders) = (create_rule(), Vec::from_iter(claims.zip(1..).map(create_holder)));
    let verdict = rule.count_holders(&holders).get_verdict(&rule.coding);
    let proven_epoch = rule.prove_saved(7, &holders).map(|proof| proof.get_epoch());
    assert_eq!(proven_epoch, (verdict == Verdict::Saved).then_some(7));
    verdict
}

/// How many of the holders of distinct slices at `ips` count, whether they are verified or only claim.
fn count_addresses<Ip: Into<IpAddr>>(rule: SavedRule, ips: impl Iterator<Item = Ip> + Clone) -> u32 {
    let [verified, claimed] = [Verified, Claimed].map(|response| {
        let holders = ips.clone().zip(0..).map(|(ip, slice)| Holder { slice, ip: ip.into(), response });
        rule.count_holders(&Vec::from_iter(holders))
    });
    assert_eq!(
        (verified.claimed_count, claimed.claimed_count),
        (verified.verified_count, verified.verified_count)
    );
    verified.verified_count
}

#[test]
fn only_verified_holders_save_an_epoch_and_only_missing_claims_refute_it() {
    assert_eq!(judge_groups(&[(0..200, Verified)]), Verdict::Saved);
    assert_eq!(judge_groups(&[(0..199, Verified)]), Verdict::NotSaved);
    for response in [Claimed, Unresponsive] {
        assert_eq!(judge_groups(&[(0..199, Verified), (199..200, response)]), Verdict::Unknown);
        assert_eq!(judge_groups(&[(0..199, Verified), (0..199, response)]), Verdict::NotSaved);
    }
}

#[test]
fn each_responsive_duplicate_requires_another_slice_up_to_300() {
    for response in [Verified, Claimed] {
        assert_eq!(judge_groups(&[(0..25, response), (0..224, Verified)]), Verdict::NotSaved);
        assert_eq!(judge_groups(&[(0..25, response), (0..225, Verified)]), Verdict::Saved);
    }
    assert_eq!(judge_groups(&[(0..25, Unresponsive), (0..200, Verified)]), Verdict::Saved);
    assert_eq!(judge_groups(&[(0..299, Verified), (0..299, Verified)]), Verdict::NotSaved);
    assert_eq!(judge_groups(&[(0..300, Verified), (0..300, Verified)]), Verdict::Saved);
}

#[test]
fn many_holders_of_one_id_require_enough_slices_for_the_worst_loss() {
    for response in [Verified, Claimed, Reached] {
        let judge_network = |slice_count, duplicate_count| {
            let mut groups = vec![(0..1, response); duplicate_count];
            groups.push((0..slice_count, Verified));
            judge_groups(&groups)
        };
        assert_eq!(judge_network(305, 250), Verdict::NotSaved);
        assert_eq!(judge_network(506, 250), Verdict::NotSaved);
        assert_eq!(judge_network(507, 250), Verdict::Saved);
        assert_eq!(judge_network(1024, 700), Verdict::NotSaved);
    }
    assert_eq!(judge_groups(&[(0..199, Verified), (199..400, Reached)]), Verdict::NotSaved);
}

#[test]
fn every_sample_of_a_large_network_with_random_ids_is_saved() {
    let (coding, mut rng) = (CodingParameters::default(), Xoshiro256PlusPlus::seed_from_u64(0));
    // The last networks also have a third of liars on one id.
    let samples = [400, 450, 500, 600, 800, 1200, 2000, 4096, 40_000].map(|count| (count, 0));
    for (random_count, liar_count) in
        samples.into_iter().chain([(2000, 1000), (2730, 1365), (26_667, 13_333)])
    {
        for _ in 0..10 {
            let slices = (0..random_count).map(|_| draw_slice_id(&coding, &mut rng));
            let slices = slices.chain(std::iter::repeat_n(0, liar_count));
            let groups = Vec::from_iter(slices.map(|slice| (slice..slice + 1, Verified)));
            assert_eq!(judge_groups(&groups), Verdict::Saved, "{random_count}, {liar_count}");
        }
    }
}

/// Judges verified holders. A group is a number of ids and the number of holders that each of them has.
fn judge_histogram(groups: &[(u32, usize)]) -> Verdict {
    let (mut slices, mut claims) = (0..0, Vec::new());
    for &(id_count, holder_count) in groups {
        slices = slices.end..slices.end + id_count;
        claims.extend(std::iter::repeat_n((slices.clone(), Verified), holder_count));
    }
    judge_groups(&claims)
}

#[test]
fn skewed_holder_counts_are_not_saved_although_most_ids_are_held() {
    assert_eq!(judge_histogram(&[(216, 3), (551, 1), (1, 723)]), Verdict::NotSaved);
    assert_eq!(judge_histogram(&[(400, 20), (400, 1), (1, 5000)]), Verdict::NotSaved);
    assert_eq!(judge_histogram(&[(1000, 9), (1, 5000)]), Verdict::Saved);
}

#[test]
fn duplicates_beside_205_distinct_slices_leave_too_few_after_the_worst_loss() {
    // 85 slices have 1,020 droplets for 1,024 symbols. The solver was tested with liars beside 120 honest slices.
    for (duplicate_count, surviving_slice_count) in [(10, 119), (95, 85)] {
        assert_eq!(205 - (205 + duplicate_count) * 2 / 5, surviving_slice_count);
        assert_eq!(judge_histogram(&[(204, 1), (1, 1 + duplicate_count)]), Verdict::NotSaved);
        let mut holder_counts = [1; 205];
        holder_counts[0] += duplicate_count as u32;
        assert!(!is_loss_tolerated(&CodingParameters::default(), &holder_counts));
    }
}

#[test]
fn disconnected_duplicates_count_although_they_are_at_most_100() {
    // The loss of 120 of these 300 holders leaves 80 ids, and a rebuild needs 86.
    let mut groups = vec![(0..1, Reached); 100];
    groups.push((0..200, Verified));
    assert_eq!(judge_groups(&groups), Verdict::NotSaved);
    groups.push((200..300, Verified));
    assert_eq!(judge_groups(&groups), Verdict::Saved);
}

#[test]
fn unconfirmed_peers_count_as_duplicates_and_outweigh_none() {
    let judge_network = |duplicate_response, other_response| {
        let mut groups = vec![(0..1, duplicate_response); 250];
        groups.extend([(0..305, Verified), (305..1000, other_response)]);
        judge_groups(&groups)
    };
    for duplicate_response in [Verified, Reached, Unconfirmed] {
        assert_eq!(judge_network(duplicate_response, Reached), Verdict::Saved);
        assert_eq!(judge_network(duplicate_response, Unconfirmed), Verdict::NotSaved);
    }
    // No id is overrepresented, and the worst loss leaves 80.
    assert_eq!(
        judge_groups(&[(0..200, Verified), (0..50, Unconfirmed), (0..50, Unconfirmed)]),
        Verdict::NotSaved
    );
}

#[test]
fn unconfirmed_peers_with_random_ids_stop_no_prune() {
    let (coding, mut rng) = (CodingParameters::default(), Xoshiro256PlusPlus::seed_from_u64(0));
    for unconfirmed_count in [100, 500, 2160, 3696] {
        for _ in 0..50 {
            let responses = [(Verified, 400), (Unconfirmed, unconfirmed_count)];
            let responses =
                responses.into_iter().flat_map(|(response, count)| std::iter::repeat_n(response, count));
            let groups = Vec::from_iter(responses.map(|response| {
                let slice = draw_slice_id(&coding, &mut rng);
                (slice..slice + 1, response)
            }));
            assert_eq!(judge_groups(&groups), Verdict::Saved, "{unconfirmed_count}");
        }
    }
}

/// A false claimant is one of the 40%. The adversary spends the rest of them on honest holders of distinct ids.
#[test]
fn false_claims_that_outweigh_duplicates_leave_120_honest_slices() {
    let mut saved_count = 0;
    for (duplicate_count, liar_count) in
        (1..8).flat_map(|row| (0..70).map(move |column| (50 * row, 10 * column)))
    {
        let mut groups = vec![(0..1, Verified); duplicate_count as usize];
        groups.extend([(0..305, Verified), (305..305 + liar_count, Claimed)]);
        let faulty_count = (305 + duplicate_count + liar_count) * 2 / 5;
        if liar_count <= faulty_count && judge_groups(&groups) == Verdict::Saved {
            assert!(305 - (faulty_count - liar_count) >= 120, "{duplicate_count}, {liar_count}");
            saved_count += 1;
        }
    }
    assert!(saved_count > 50, "{saved_count}");
}

#[test]
fn holders_of_one_id_stop_no_prune_while_the_loss_bound_holds() {
    let (coding, mut rng) = (CodingParameters::default(), Xoshiro256PlusPlus::seed_from_u64(0));
    for (random_count, liar_count) in [(400, 80), (600, 200), (1000, 450), (1400, 700)] {
        for _ in 0..20 {
            let slices = (0..random_count).map(|_| draw_slice_id(&coding, &mut rng));
            let slices = slices.chain(std::iter::repeat_n(0, liar_count));
            let groups = Vec::from_iter(slices.map(|slice| (slice..slice + 1, Verified)));
            assert_eq!(judge_groups(&groups), Verdict::Saved, "{random_count}, {liar_count}");
        }
    }
}

#[test]
fn duplicates_never_require_more_ids_than_exist() {
    for (slice_count, min_saved_slices, expected) in [(1024, 1000, 1024), (1024, 1025, 1025), (200, 150, 150)]
    {
        let coding = CodingParameters { slice_count, min_saved_slices, ..CodingParameters::default() };
        assert_eq!(count_required_slices(&coding, 500), expected);
    }
}

#[test]
fn public_addresses_are_capped_by_subnet_and_by_allocation() {
    let rule = create_rule();
    assert_eq!(count_addresses(rule, (0..250).map(|index| [198, 18, 0, index])), 1);
    assert_eq!(count_addresses(rule, (0..250).map(|index| [198, 18, index, 1])), 8);
    assert_eq!(count_addresses(rule, (0..250).map(|index| [198, 18 + index % 2, index, 1])), 16);
    assert_eq!(count_addresses(rule, (0..250).map(|index| [0x2001, 0xdb8, 0, index, 0, 0, 0, 1])), 1);
    assert_eq!(count_addresses(rule, (0..250).map(|index| [0x2001, 0xdb8, index, 0, 0, 0, 0, 1])), 8);
    assert_eq!(count_addresses(rule, (0..250).map(|index| [0x3fff, index, 0, 0, 0, 0, 0, 1])), 250);
    let rule = SavedRule { max_holders_per_subnet: 3, ..rule };
    assert_eq!(count_addresses(rule, (0..250).map(|index| [198, 18, index, 1])), 24);
}

#[test]
fn private_and_loopback_subnets_are_capped_like_public_ones() {
    let rule = create_rule();
    for [first, second] in [[127, 0], [10, 0], [172, 17], [192, 168], [100, 64]] {
        assert_eq!(count_addresses(rule, (0..250).map(|index| [first, second, 0_u8, index])), 1);
    }
    assert_eq!(count_addresses(rule, (0..250).map(|index| [172_u8, 17, index, 1])), 8);
    assert_eq!(count_addresses(rule, (0..250).map(|index| [0xfd00, 0, 0, index, 0, 0, 0, 1])), 1);
    let rule = SavedRule { max_holders_per_subnet: 240, ..rule };
    assert_eq!(count_addresses(rule, (0..250).map(|index| [10_u8, 0, 0, index % 4])), 240);
}

#[test]
fn claims_of_other_hosts_do_not_raise_the_cap_of_a_verified_host() {
    let holders = (0..600).map(|slice| {
        let host = (slice / 200) as u8;
        Holder { slice, ip: [10, 0, 0, host].into(), response: if host == 0 { Verified } else { Claimed } }
    });
    assert_eq!(create_rule().count_holders(&Vec::from_iter(holders)).verified_count, 1);
}
