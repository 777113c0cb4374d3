//! The durability monitor accepts a safe prune, and fails on each kind of unsafe one.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use cistern_scenario::chain::TrueChain;
use cistern_scenario::checks::{DurabilityMonitor, Holdings};
use cistern_scenario::plan::sample_plans;
use cistern_scenario::shared::SharedDirectory;
use cistern_scenario::spec::Scenario;

/// Every node is up with its own slice of epoch 0. Node 0 has that epoch raw, and the unsealed epoch 1.
struct Fixture {
    chain: TrueChain,
    monitor: DurabilityMonitor,
    now: Duration,
}

impl Fixture {
    /// The last 50 of `node_count` nodes have `group_keys`.
    fn new(ledger_keys: &str, node_count: usize, group_keys: &str) -> Self {
        let text = format!(
            "timeout_s = 1\n[ledger]\nhistory_bytes = '70 MB'\nepoch_bytes = '64 MB'\nblock_bytes = '1 MB'\n\
             block_interval_ms = 1000\n{ledger_keys}\n[[group]]\nname = 'honest'\ncount = {}\nstate = 'stored'\n\
             [[group]]\nname = 'other'\ncount = 50\nstate = 'stored'\n{group_keys}",
            node_count - 50
        );
        let scenario = Scenario::parse(&text).unwrap();
        let chain = TrueChain::generate_without_bodies(1, &scenario.ledger).unwrap();
        let get_address = |index: usize| SocketAddr::from((Ipv4Addr::from(index as u32), 1));
        let plans = sample_plans(&scenario, &chain, get_address, Path::new(""), &SharedDirectory("".into()));
        let monitor = DurabilityMonitor::new(&scenario.ledger, &plans);
        let mut fixture = Self { chain, monitor, now: Duration::ZERO };
        for index in 0..node_count {
            fixture.update_holdings(index..index + 1, |holdings| {
                (holdings.is_responsive, holdings.slice) = (true, index as u32);
                holdings.slice_epochs.insert(0..1);
            });
        }
        fixture.update_holdings(0..1, |holdings| holdings.raw_epochs.insert(0..2));
        fixture
    }

    fn update_holdings(&mut self, indices: Range<usize>, update: impl Fn(&mut Holdings)) {
        for index in indices {
            let mut holdings = self.monitor.get_holdings(index).clone();
            update(&mut holdings);
            self.monitor.record_holdings(index, self.now, holdings);
        }
    }

    /// Returns the messages of the findings.
    fn prune_epoch(&mut self, epoch: u64) -> String {
        self.update_holdings(0..1, |holdings| holdings.raw_epochs.remove(epoch..epoch + 1));
        self.monitor
            .check_prunes(&self.chain, self.now)
            .into_iter()
            .map(|(_, finding)| finding.message)
            .collect()
    }
}

#[test]
fn prune_needs_a_sealed_epoch_and_200_slices() {
    assert_eq!(Fixture::new("", 200, "").prune_epoch(0), "");
    assert!(Fixture::new("", 199, "").prune_epoch(0).contains("199 of 200"));
    assert!(Fixture::new("", 200, "").prune_epoch(1).contains("not sealed"));
}

#[test]
fn undialable_nodes_certain_liars_and_further_identities_do_not_count() {
    for (group_keys, expected_message) in [
        ("inbound = false", "180 of 200"),
        ("behaviors = [{ kind = 'corrupt' }]", "180 of 200"),
        ("shared_address = true", "181 of 200"),
    ] {
        assert!(Fixture::new("", 230, group_keys).prune_epoch(0).contains(expected_message), "{group_keys}");
    }
    assert_eq!(Fixture::new("", 230, "behaviors = [{ kind = 'corrupt', rate = 0.5 }]").prune_epoch(0), "");
}

#[test]
fn holders_that_left_long_ago_do_not_count() {
    for (delay_s, is_safe) in [(10, true), (100, false)] {
        let mut fixture = Fixture::new("", 200, "");
        fixture.update_holdings(150..200, |holdings| holdings.is_responsive = false);
        fixture.now += Duration::from_secs(delay_s);
        assert_eq!(fixture.prune_epoch(0).is_empty(), is_safe, "delay_s = {delay_s}");
    }
}

#[test]
fn droplets_must_have_full_rank_unless_a_raw_copy_remains() {
    assert!(
        Fixture::new("min_saved_slices = 80", 80, "")
            .prune_epoch(0)
            .contains("80 of its 80 holders have rank")
    );
    assert_eq!(Fixture::new("min_saved_slices = 80", 95, "").prune_epoch(0), "");

    let mut fixture = Fixture::new("min_saved_slices = 80", 80, "");
    fixture.update_holdings(1..2, |holdings| holdings.complete_raw_epochs.insert(0..1));
    assert_eq!(fixture.prune_epoch(0), "");
}

#[test]
fn adversary_spares_the_holders_of_duplicate_slices() {
    let mut fixture = Fixture::new("", 300, "");
    fixture.update_holdings(200..300, |holdings| holdings.slice = 0);
    assert!(fixture.prune_epoch(0).contains("180 of its 300 holders have rank"));
}

#[test]
fn wipe_is_no_prune() {
    let mut fixture = Fixture::new("", 60, "");
    fixture.update_holdings(0..1, |holdings| {
        *holdings = Holdings { disk_fault_count: 1, ..Holdings::default() }
    });
    assert_eq!(fixture.prune_epoch(0), "");
}
