//! Damage on a node without peers: it is reported, never looks like absence, and a ledger can repair it.

use std::fs;
use std::io::{Read, Write};
use std::path::Path;

use rustix::process::Signal;

use crate::support::{RunningNode, Workspace, wait_until};

const BLOCK_COUNT: u64 = 540;

fn start_node(workspace: &Workspace) -> RunningNode {
    RunningNode::start(
        workspace.create_node_command(&format!("node --data-dir data --api {}:7411", workspace.ip)),
    )
}

fn start_full_node(workspace: &Workspace) -> RunningNode {
    let node = start_node(workspace);
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..BLOCK_COUNT)).0, 200);
    node.wait_for_status(|status| status["missing_slice_count"] == 0);
    node
}

fn flip_bit(path: &Path, offset: u64) {
    use std::os::unix::fs::FileExt;
    let byte = fs::read(path).unwrap()[offset as usize];
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[byte ^ 1], offset).unwrap();
}

/// Posts ten blocks at a time from the tip, always at `next_height`, and returns the first `next_height`.
#[track_caller]
fn assert_repairable(workspace: &Workspace, node: &RunningNode) -> u64 {
    let mut heights = vec![BLOCK_COUNT - 1];
    while let Some(&height) = heights.last().filter(|&&height| height < BLOCK_COUNT) {
        let end_height = (height + 1).next_multiple_of(10);
        let (code, body) = node.post_blocks(workspace.chain.encode_records(height..end_height));
        let is_staged = body["next_height"] == end_height;
        assert!(
            (code == 200 || code == 409 && (heights.len() == 1 || is_staged)) && heights.len() < 100,
            "{heights:?}: {body}"
        );
        heights.push(body["next_height"].as_u64().unwrap());
    }
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);
    node.wait_for_status(|status| status["local_error"].is_null() && status["ready"] == true);
    heights[1]
}

#[test]
fn damaged_headers_are_reported_across_a_restart_until_they_are_posted_again() {
    for (name, offset, first_height) in
        [("0000000000.pack", 2000, 1), ("0000000000.pack", 45, 0), ("tip", 60, 513)]
    {
        let workspace = Workspace::new(BLOCK_COUNT);
        start_full_node(&workspace).stop(Signal::TERM);
        flip_bit(&workspace.get_path("data/headers").join(name), offset);
        start_node(&workspace).stop(Signal::TERM);
        let node = start_node(&workspace);
        let status = node.wait_for_status(|status| status["local_error"].is_string());
        assert!(
            status["local_error"].as_str().unwrap().contains(&format!("heights {first_height}..")),
            "{status}"
        );
        for target in ["/v1/blocks/520", "/v1/blocks/520/proof", "/v1/blocks?from=0", "/v1/blocks?from=520"] {
            assert_eq!(node.get_json(target).0, 503, "{target}");
        }
        assert_eq!(assert_repairable(&workspace, &node), first_height);
    }
}

#[test]
fn vanished_subdirectory_is_reported_until_its_blocks_are_posted_again() {
    for (name, is_running) in [("raw", true), ("raw", false), ("headers", true), ("headers", false)] {
        let workspace = Workspace::new(BLOCK_COUNT);
        let node = Some(start_full_node(&workspace)).filter(|_| is_running);
        fs::rename(workspace.get_path("data").join(name), workspace.get_path("removed")).unwrap();
        let node = node.unwrap_or_else(|| start_node(&workspace));
        node.wait_for_status(|status| status["local_error"].is_string());
        assert_eq!(assert_repairable(&workspace, &node), 0, "{name}, {is_running}");
        drop(node);
        workspace.chain.assert_stream(&start_node(&workspace).get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);
    }
}

#[test]
fn repeated_post_confirms_no_undetected_damage() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = start_full_node(&workspace);
    flip_bit(&workspace.get_path("data/headers/0000000000.pack"), 2000);
    flip_bit(&workspace.get_path("data/raw/0000000001.log"), 2000);
    fs::remove_file(workspace.get_path("data/raw/0000000004.log")).unwrap();
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..BLOCK_COUNT)).0, 200);
    drop(node);
    let node = start_node(&workspace);
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);

    fs::rename(workspace.get_path("data"), workspace.get_path("hidden")).unwrap();
    fs::create_dir(workspace.get_path("data")).unwrap();
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..10)).0, 503);
    assert_eq!(node.get_status()["ready"], false);
}

/// Mounts a directory with 200 blocks over that of a full node, and restarts the node once it has reopened its path.
fn restart_after_late_mount(workspace: &Workspace, is_pack_deleted: bool) -> RunningNode {
    assert_eq!(start_node(workspace).post_blocks(workspace.chain.encode_records(0..200)).0, 200);
    fs::rename(workspace.get_path("data"), workspace.get_path("volume")).unwrap();
    let node = start_full_node(workspace);
    fs::rename(workspace.get_path("data"), workspace.get_path("hidden")).unwrap();
    if is_pack_deleted {
        delete_file(&workspace.get_path("hidden/headers/0000000000.pack"));
    }
    fs::rename(workspace.get_path("volume"), workspace.get_path("data")).unwrap();
    wait_until(|| (node.read_log().matches("node started").count() == 2).then_some(()));
    drop(node);
    start_node(workspace)
}

#[test]
fn blocks_under_a_late_mount_are_copied_to_the_mounted_directory() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = restart_after_late_mount(&workspace, false);
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);
    assert!(node.get_status()["local_error"].is_null());
}

#[test]
fn damaged_blocks_under_a_late_mount_are_reported_across_a_restart_until_they_are_posted_again() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = restart_after_late_mount(&workspace, true);
    let status = node.get_status();
    assert!(status["ready"] == false && status["local_error"].as_str().unwrap().contains("200..540"));
    assert_eq!(node.get_json("/v1/blocks/535").0, 503);
    assert_eq!(assert_repairable(&workspace, &node), 200);
    assert_eq!(node.get_json("/v1/blocks/540").0, 404);
}

fn zero_first_sector(path: &Path) {
    fs::File::options().write(true).open(path).unwrap().write_all(&[0; 4096]).unwrap();
}

fn delete_file(path: &Path) {
    fs::remove_file(path).unwrap();
}

#[test]
fn repeated_post_survives_a_restart_after_any_damage_under_the_running_node() {
    for name in ["headers/0000000000.pack", "headers/tip", "raw/0000000004.log"] {
        for damage_file in [zero_first_sector, delete_file, |path: &Path| flip_bit(path, 45)] {
            let workspace = Workspace::new(BLOCK_COUNT);
            let node = start_full_node(&workspace);
            damage_file(&workspace.get_path("data").join(name));
            assert_eq!(node.post_blocks(workspace.chain.encode_records(0..BLOCK_COUNT)).0, 200, "{name}");
            drop(node);
            let node = start_node(&workspace);
            assert!(node.get_status()["local_error"].is_null(), "{name}");
            workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);
        }
    }
}

#[test]
fn zeroed_first_sector_of_a_raw_log_costs_one_body() {
    let workspace = Workspace::new(BLOCK_COUNT);
    drop(start_full_node(&workspace));
    // After a kill, the sector has a backup.
    zero_first_sector(&workspace.get_path("data/raw/0000000004.log"));
    let mut node = start_node(&workspace);
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);
    assert_eq!(node.stop(Signal::TERM), Some(0));
    zero_first_sector(&workspace.get_path("data/raw/0000000004.log"));
    let node = start_node(&workspace);
    assert!(node.get_status()["local_error"].as_str().unwrap().contains("heights 512..513"));
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=513"), 513..BLOCK_COUNT);
}

#[test]
fn deleted_bodies_and_certificates_are_reported_across_restarts_until_they_are_posted_again() {
    for (names, cause, first_height) in [
        (&["raw/0000000001.log", "raw/0000000001.complete"][..], "bodies of heights 128..256", 128),
        (&["raw/0000000001.log"], "bodies of heights 128..256", 128),
        (&["raw/0000000004.log"], "bodies of heights 512..540", 512),
        (&["headers/0000000001.certificates"], "certificates from height 259", 259),
    ] {
        let workspace = Workspace::new(BLOCK_COUNT);
        drop(start_full_node(&workspace));
        names.iter().for_each(|name| delete_file(&workspace.get_path("data").join(name)));
        start_node(&workspace).stop(Signal::TERM);
        let node = start_node(&workspace);
        let error = node.get_status()["local_error"].to_string();
        assert!(error.contains(cause), "{names:?}: {error}");
        assert_eq!(assert_repairable(&workspace, &node), first_height);
    }
}

#[test]
fn open_stream_is_aborted_at_a_damaged_header_or_a_lost_certificate() {
    for (name, end_height) in [("0000000000.pack", 0), ("0000000001.certificates", 259)] {
        let workspace = Workspace::new(BLOCK_COUNT);
        let node = start_full_node(&workspace);
        zero_first_sector(&workspace.get_path("data/headers").join(name));
        let (mut response, mut stream) =
            (node.send_request("GET", "/v1/blocks?from=0&follow=true", &[], ()), Vec::new());
        response.body_mut().as_reader().read_to_end(&mut stream).unwrap_err();
        workspace.chain.assert_stream(&stream, 0..end_height);
        wait_until(|| node.read_log().contains(&format!("height {end_height} is unavailable")).then_some(()));
    }
}

#[test]
fn lost_certificate_withholds_its_block_unless_that_is_allowed_or_a_peer_restores_it() {
    let workspace = Workspace::new(BLOCK_COUNT);
    drop(start_full_node(&workspace));
    delete_file(&workspace.get_path("data/headers/0000000000.certificates"));
    let start_with =
        |arguments: &str| RunningNode::start(workspace.create_node_command(&format!("node {arguments}")));
    assert_eq!(start_node(&workspace).get_json("/v1/blocks/9").0, 503);
    let record = start_with("--data-dir data --allow-missing-certificates").get_bytes("/v1/blocks/9");
    assert!(record.len() < workspace.chain.encode_records(9..10).len());

    let peer = start_with("--data-dir peer");
    assert_eq!(peer.post_blocks(workspace.chain.encode_records(0..BLOCK_COUNT)).0, 200);
    let node = start_with(&format!("--data-dir data --peer {}", peer.listen_address));
    node.wait_for_status(|status| status["local_error"].is_null());
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);
}

#[test]
fn ledger_that_lacks_a_lost_certificate_is_not_sent_back_again() {
    let workspace = Workspace::new(BLOCK_COUNT);
    crate::certificates::set_schedule(&workspace, "");
    assert_eq!(start_full_node(&workspace).post_blocks(workspace.chain.encode_certified_record(3)).0, 200);
    delete_file(&workspace.get_path("data/headers/0000000000.certificates"));
    assert_eq!(assert_repairable(&workspace, &start_node(&workspace)), 3);
    assert!(start_node(&workspace).get_status()["local_error"].is_null());
}

#[test]
fn post_into_an_emptied_directory_is_sent_back_to_the_first_height() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = start_node(&workspace);
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..530)).0, 200);
    node.wait_for_status(|status| status["missing_slice_count"] == 0);
    for entry in Vec::from_iter(fs::read_dir(workspace.get_path("data")).unwrap().flatten()) {
        fs::rename(entry.path(), workspace.get_path("").join(entry.file_name())).unwrap();
    }
    assert_eq!(node.post_blocks(workspace.chain.encode_records(530..BLOCK_COUNT)).1["next_height"], 0);
    drop(node);
    let node = start_node(&workspace);
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..530)).1["next_height"], BLOCK_COUNT);
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..BLOCK_COUNT);
}
