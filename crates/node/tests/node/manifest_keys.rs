//! Nodes that sign with manifest keys, copy under them, and refute them.

use std::fs;

use cistern_code::certificates::CertificateBundle;
use cistern_code::statement::{PageId, Statement, Topic, VerifiedStatement};
use cistern_code::{DropletId, Manifest, SLICE_HASH_BYTES, hash_droplets};
use cistern_ledger::Genesis;
use cistern_node::{ManifestSigner, Node, NodeConfig, NodeHooks};
use cistern_store::Store;
use ed25519_dalek::{Signer, SigningKey};
use rangemap::RangeSet;

use crate::harness::*;
use crate::manifests::{SLICE, SignedNetwork, wait_until_joined, wait_until_pruned};

fn create_key(key_index: u8) -> SigningKey {
    SigningKey::from_bytes(&[key_index; 32])
}

impl SignedNetwork {
    /// Changes the genesis file of the nodes that start from now on.
    pub fn list_keys(&mut self, key_indices: &[u8]) {
        let keys =
            Vec::from_iter(key_indices.iter().map(|&index| hex::encode(create_key(index).verifying_key())));
        let text = format!("{}\n[manifests]\nkeys = {keys:?}\n", self.network.genesis_text);
        self.network.genesis.ledger = Genesis::parse(&text).unwrap().ledger;
    }

    async fn start_signer(&self, index: u8, seeds: &[&Node], key_index: u8) -> Node {
        let manifest_signers = vec![ManifestSigner::Key([key_index; 32])];
        let slice_id = Some(SLICE + u32::from(index));
        let mut config =
            NodeConfig { manifest_signers, slice_id, ..self.network.create_config(index, seeds) };
        config.genesis.coding.min_saved_slices = config.genesis.coding.slice_count + 1;
        Node::start(config, NodeHooks::default()).await.unwrap()
    }

    /// Starts a node whose `SLICE` of epoch 1 is false in `slot`, with manifests of key 0 that agree with it.
    async fn start_forger(&self, index: u8, slot: usize) -> Node {
        stop_node(self.start_holder(index).await).await;
        let mut droplets = self.read_slice(index).split_off(12);
        droplets[slot][0] ^= 1;
        let (genesis, key) = (&self.network.genesis, create_key(0));
        let store = Store::open(self.network.create_config(index, &[]).data_directory, genesis).unwrap();
        let write_manifest = |(epoch, slice_hashes): &(_, Vec<u8>)| {
            let mut manifest = Manifest::new_unsigned(epoch, slice_hashes.clone());
            if epoch.index == 1 {
                let mut hasher = blake3::Hasher::new_keyed(&epoch.last_block_id.0);
                let mut reader =
                    hasher.update(&SLICE.to_le_bytes()).update(&hash_droplets(&droplets)).finalize_xof();
                reader.fill(
                    &mut manifest.slice_hashes[SLICE as usize * SLICE_HASH_BYTES..][..SLICE_HASH_BYTES],
                );
            }
            store.write_computed_manifest(epoch.index, &manifest).unwrap();
            (epoch.index, manifest.compute_commitment().compute_digest(genesis, epoch).unwrap())
        };
        let (signer, entries) =
            ((key.verifying_key().to_bytes(), Topic::Manifest), self.epochs.iter().map(write_manifest));
        let mut statement =
            store.prepare_statements(signer, &entries.collect(), &RangeSet::new()).unwrap().remove(0);
        statement.generation = 1;
        statement.signature =
            key.sign(&statement.build_message(genesis.ledger.get_chain_id())).to_bytes().to_vec().into();
        store.write_statement(&VerifiedStatement::verify(genesis, statement).unwrap()).unwrap();

        let hashes = hash_droplets(&droplets);
        let verifier = store.read_key_manifest(1).unwrap().unwrap().verify_slice(SLICE, &hashes).unwrap();
        let verify =
            |(id, payload): (DropletId, Vec<u8>)| verifier.verify_droplet(id.slot, payload.into()).unwrap();
        let droplets = Vec::from_iter(DropletId::list_slice(SLICE).zip(droplets).map(verify));
        store.write_slice_with_attachment(1, &droplets, &hashes).unwrap();
        drop(store);
        self.network.start_node(index, &[]).await
    }
}

async fn count_bans(node: &Node) -> usize {
    node.get_handle().get_status().await.unwrap().protocol.peering.banned_peer_count
}

async fn wait_for_alarm(node: &Node) -> String {
    let status =
        wait_until(&node.get_handle(), |status| status.protocol.manifest_key_alarm.is_some()).await.protocol;
    assert_eq!(status.manifest_epoch_count, 0);
    status.manifest_key_alarm.unwrap()
}

#[tokio::test]
async fn keys_on_two_nodes_attest_manifests_and_a_node_with_other_keys_bans_nobody() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0, 1, 2]);
    let first = signed.start_signer(1, &[], 0).await;
    signed.network.submit_records(&first, 0..BLOCK_COUNT).await;
    let second = signed.start_signer(2, &[&first], 2).await;
    let follower = signed.network.start_node(3, &[&first]).await;
    for node in [&first, &second, &follower] {
        wait_until_joined(node, 2).await;
    }
    signed.list_keys(&[0, 3, 4]);
    let stranger = signed.network.start_node(4, &[&first, &second]).await;
    wait_until_joined(&stranger, 0).await;
    for node in [&first, &second, &follower, &stranger] {
        assert_eq!(count_bans(node).await, 0);
    }
}

#[tokio::test]
async fn a_joiner_copies_under_a_key_and_replaces_damaged_statements() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0]);
    signed.network.genesis.coding.min_saved_slices = 1;
    let holder = signed.start_holder(1).await;
    let signer = signed.start_signer(2, &[&holder], 0).await;
    signed.network.submit_records(&signer, 0..BLOCK_COUNT).await;
    wait_until_joined(&holder, 2).await;
    let saved_height = Some(signed.epochs[1].0.last_height);
    wait_until(&holder.get_handle(), |status| status.protocol.saved_height == saved_height).await;
    wait_until_pruned(&holder).await;
    stop_node(signer).await;

    let slice_directory = signed.network.directory.path().join("3/slices");
    for _ in 0..2 {
        let joiner = signed.start_joiner(3, &[&holder], false).await;
        assert_eq!(wait_until_joined(&joiner, 2).await.protocol.copied_epoch_count, 2);
        stop_node(joiner).await;
        assert!(signed.read_slice(3) == signed.read_slice(1));
        fs::remove_file(slice_directory.join("0000000001.slice")).unwrap();
        fs::write(slice_directory.join("0000000001.hashes"), "damaged").unwrap();
        fs::write(slice_directory.join("0000000000.statements"), "damaged").unwrap();
    }
}

#[tokio::test]
async fn a_signer_signs_the_root_of_its_pruned_bundle_and_a_joiner_copies_one_shard() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0]);
    let holder = signed.start_holder(0).await;
    let signer = signed.start_signer(1, &[&holder], 0).await;
    signed.network.submit_records(&signer, 0..BLOCK_COUNT).await;
    wait_until_joined(&holder, 2).await;
    stop_node(signer).await;
    stop_node(holder).await;
    let network = &signed.network;
    let open_store =
        |index| Store::open(network.create_config(index, &[]).data_directory, &network.genesis).unwrap();
    let bundle =
        CertificateBundle::encode(open_store(0).read_certificates(1..256).unwrap().into_iter().collect());
    open_store(0).prune_certificates(0, &bundle).unwrap();
    let shards = open_store(0).read_interval(0).unwrap().shards;

    let holder = signed.start_signer(0, &[], 0).await;
    let joiner = signed.start_joiner(2, &[&holder], false).await;
    let status = wait_until_joined(&joiner, 2).await.protocol.certificates;
    assert_eq!((status.copied_certificate_count, status.raw_certificate_count), (255, BLOCK_COUNT - 257));
    stop_node(joiner).await;
    let store = open_store(2);
    assert_eq!(store.read_interval(0).unwrap().shards, shards);
    assert_eq!(store.read_bundle_digest(0).unwrap(), None);
}

#[tokio::test]
async fn a_signer_fetches_the_unsigned_epochs_of_which_it_holds_only_a_slice() {
    let mut signed = SignedNetwork::new();
    stop_node(signed.start_holder(0).await).await;
    let store =
        Store::open(signed.network.create_config(0, &[]).data_directory, &signed.network.genesis).unwrap();
    store.mark_epochs_saved(0..2).unwrap();
    drop(store);
    signed.list_keys(&[0]);
    let origin = signed.start_origin(1, &[]).await;
    let _signer = signed.start_signer(0, &[&origin], 0).await;
    wait_until_joined(&origin, 2).await;
}

#[tokio::test]
async fn a_false_plain_droplet_disables_the_key_durably_and_is_not_stored() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0]);
    let forger = signed.start_forger(1, 0).await;
    let joiner = signed.start_joiner(2, &[&forger], false).await;
    let alarm = wait_for_alarm(&joiner).await;
    assert!(
        alarm.contains("epoch 1 at slice 7") && alarm.contains(&hex::encode(create_key(0).verifying_key()))
    );
    stop_node(joiner).await;
    let store =
        Store::open_read_only(signed.network.create_config(2, &[]).data_directory, &signed.network.genesis)
            .unwrap();
    assert!(store.get_statement_index().is_awaiting_key() && !store.get_slice_epochs().contains(&1));
}

#[tokio::test]
async fn a_node_that_encodes_a_forged_slice_reports_it_and_its_peer_checks_the_report() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0]);
    let forger = signed.start_forger(1, 11).await;
    // The origin challenges nobody, so only the report can alarm it.
    let origin = signed.start_origin(2, &[&forger]).await;
    wait_until_joined(&origin, 2).await;
    stop_node(forger).await;
    let minter = signed.start_joiner(3, &[&origin], true).await;
    assert_eq!(wait_for_alarm(&minter).await, wait_for_alarm(&origin).await);
    assert_eq!((count_bans(&minter).await, count_bans(&origin).await), (0, 0));
}

#[tokio::test]
async fn a_holder_refutes_a_manifest_that_replaces_the_true_one() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0]);
    let holder = signed.start_signer(0, &[], 0).await;
    signed.network.submit_records(&holder, 0..BLOCK_COUNT).await;
    wait_until_joined(&holder, 2).await;
    stop_node(holder).await;
    let forger = signed.start_forger(1, 11).await;
    let statements =
        Store::open_read_only(signed.network.create_config(1, &[]).data_directory, &signed.network.genesis)
            .and_then(|store| store.read_statements(PageId::from_index(Topic::Manifest, 0)));
    let store =
        Store::open(signed.network.create_config(0, &[]).data_directory, &signed.network.genesis).unwrap();
    store
        .write_statement(
            &VerifiedStatement::verify(&signed.network.genesis, statements.unwrap().remove(0)).unwrap(),
        )
        .unwrap();
    assert_eq!(Vec::from_iter(store.get_key_manifest_epochs().into_iter().flatten()), [0]);
    drop(store);
    wait_for_alarm(&signed.network.start_node(0, &[&forger]).await).await;
}

#[tokio::test]
async fn a_new_key_repairs_a_slice_that_was_copied_under_a_stolen_one() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0]);
    let forger = signed.start_forger(1, 11).await;
    let joiner = signed.start_joiner(2, &[&forger], false).await;
    wait_until_joined(&joiner, 2).await;
    stop_node(forger).await;
    stop_node(joiner).await;
    stop_node(signed.start_holder(3).await).await;
    assert!(signed.read_slice(2) != signed.read_slice(3));

    signed.list_keys(&[1]);
    let signer = signed.start_signer(4, &[], 1).await;
    signed.network.submit_records(&signer, 0..BLOCK_COUNT).await;
    let joiner = signed.start_joiner(2, &[&signer], false).await;
    let is_repaired = || signed.read_slice(2) == signed.read_slice(3);
    let status =
        wait_until(&joiner.get_handle(), |status| status.protocol.manifest_epoch_count == 2 && is_repaired())
            .await;
    assert_eq!((status.protocol.manifest_key_alarm, count_bans(&signer).await), (None, 0));
}

#[tokio::test]
async fn a_volunteer_copies_one_shard_from_an_archive_although_the_certificates_fit_under_the_cap() {
    let mut signed = SignedNetwork::from_network(Network::with_large_certificates());
    let bundle = CertificateBundle::encode(
        (signed.network.records[1..256].iter())
            .map(|record| (record.header.height, record.certificate.clone().unwrap()))
            .collect(),
    );
    let bundle_bytes =
        bundle.certificates.values().map(|certificate| certificate.0.len() as u64).sum::<u64>();
    let body_bytes = signed.network.records[..256].iter().map(|record| record.header.body_length).sum();
    assert!(bundle_bytes < cistern_code::get_certificate_budget(&signed.network.genesis, body_bytes, 20_000));

    signed.list_keys(&[0]);
    let archive_path = signed.network.directory.path().join("archive");
    fs::write(&archive_path, signed.network.encode_records(0..BLOCK_COUNT)).unwrap();
    let config = NodeConfig {
        manifest_signers: vec![ManifestSigner::Key([0; 32])],
        archive_paths: vec![archive_path],
        ..signed.network.create_config(0, &[])
    };
    let archive = Node::start(config, NodeHooks::default()).await.unwrap();
    wait_until(&archive.get_handle(), |status| status.protocol.manifest_epoch_count == 2).await;
    let config = NodeConfig {
        slice_id: Some(SLICE),
        is_dry_run: true,
        ..signed.network.create_config(2, &[&archive])
    };
    let planner = Node::start(config, NodeHooks::default()).await.unwrap();
    let slice_bytes = signed.epochs.iter().map(|epoch| epoch.0.body_bytes).sum::<u64>() * 12 / 1024;
    let shard_bytes = bundle_bytes / 64;
    wait_until(&planner.get_handle(), |status| {
        let kept_bytes = status.protocol.join_plan.as_ref().map_or(0, |plan| plan.kept_bytes);
        (slice_bytes + shard_bytes..slice_bytes + 2 * shard_bytes).contains(&kept_bytes)
    })
    .await;

    let volunteer = signed.start_joiner(1, &[&archive], false).await;
    let status = wait_until_joined(&volunteer, 2).await.protocol.certificates;
    assert_eq!((status.copied_certificate_count, status.raw_certificate_count), (255, BLOCK_COUNT - 257));
    stop_node(volunteer).await;
    let store =
        Store::open(signed.network.create_config(1, &[]).data_directory, &signed.network.genesis).unwrap();
    let shards = store.read_interval(0).unwrap().shards;
    assert_eq!((shards.len(), shards[0].compute_root()), (1, bundle.get_root()));
    assert_eq!(shards[0].get_index() % 200, SLICE as usize);
}

#[tokio::test]
async fn status_shows_the_manifests_that_a_removed_key_voids_before_and_after_its_removal() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0, 1, 2]);
    let first = signed.start_signer(1, &[], 0).await;
    signed.network.submit_records(&first, 0..BLOCK_COUNT).await;
    let second = signed.start_signer(2, &[&first], 1).await;
    let follower = signed.network.start_node(4, &[&first]).await;
    assert_eq!(wait_until_joined(&follower, 2).await.protocol.unspared_manifest_count, 2);
    stop_node(follower).await;
    let _third = signed.start_signer(3, &[&first], 2).await;
    wait_until(&second.get_handle(), |status| {
        (status.protocol.manifest_epoch_count, status.protocol.unspared_manifest_count) == (2, 0)
    })
    .await;
    stop_node(second).await;

    signed.list_keys(&[3, 1, 2]);
    let status = wait_until_joined(&signed.network.start_node(2, &[]).await, 2).await.protocol;
    assert_eq!((status.unspared_manifest_count, status.manifest_key_alarm), (2, None));
    let alarm = wait_for_alarm(&signed.network.start_node(4, &[]).await).await;
    assert!(alarm.starts_with("2 epochs have lost their manifest"), "{alarm}");
}

#[tokio::test]
async fn manifests_outlast_a_statement_of_one_stolen_key_on_disk_and_reach_a_joiner() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0, 1, 2]);
    let first = signed.start_signer(1, &[], 0).await;
    signed.network.submit_records(&first, 0..BLOCK_COUNT).await;
    let second = signed.start_signer(2, &[&first], 1).await;
    wait_until_joined(&first, 2).await;
    stop_node(first).await;
    stop_node(second).await;

    let (genesis, key) = (&signed.network.genesis, create_key(0));
    let mut statement = Statement {
        key: key.verifying_key().to_bytes(),
        page: PageId::from_index(Topic::Manifest, 0),
        generation: u64::MAX,
        entries: Default::default(),
        signature: Default::default(),
    };
    statement.signature =
        key.sign(&statement.build_message(genesis.ledger.get_chain_id())).to_bytes().to_vec().into();
    let statement = VerifiedStatement::verify(genesis, statement).unwrap();
    for index in [1, 3] {
        let store = Store::open(signed.network.create_config(index, &[]).data_directory, genesis).unwrap();
        assert!(store.write_statement(&statement).unwrap());
    }
    let holder = signed.network.start_node(1, &[]).await;
    assert_eq!(holder.get_handle().get_status().await.unwrap().protocol.manifest_epoch_count, 2);
    for index in [3, 4] {
        wait_until_joined(&signed.network.start_node(index, &[&holder]).await, 2).await;
    }
}
