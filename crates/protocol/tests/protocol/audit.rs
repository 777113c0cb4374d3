//! What a holder with a part of its slice can gain in an audit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::common::*;
use cistern_code::DropletId;
use cistern_protocol::*;
use rangemap::RangeSet;

const SYMBOL_COUNT: u16 = 16;
const PEER_COUNT: u8 = 8;

/// Audits peers of one subnet that serve their plain copy and refuse all else as busy. Returns the refused
/// droplets of each peer, in order.
fn audit_busy_peers(max_holders_per_subnet: u32) -> BTreeMap<ConnectionId, Vec<DropletId>> {
    let mut config = Config { max_holders_per_subnet, ..create_config() };
    config.coding.symbol_count = SYMBOL_COUNT;
    let held = RangeSet::from_iter(Some(0..1));
    let mut node =
        create_protocol(config, 1, Inventory { slice_epochs: held.clone(), ..Inventory::default() });
    node.request_audit(Some(0));

    let receive = |connection, control| Event::Received { connection, message: Message::Control(control) };
    let mut events = Vec::new();
    for index in 1..=PEER_COUNT {
        let announcement = Announcement {
            slice: u32::from(index) - 1,
            slice_epochs: held.clone(),
            ..Announcement::default()
        };
        events.extend(list_peer_handshake_events(index, true));
        events.push(receive(ConnectionId(index.into()), Control::Announce(Box::new(announcement))));
    }
    let mut refused: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for elapsed in (0..).map(|step| STEP * step).take_while(|elapsed| *elapsed < Duration::from_secs(15)) {
        let now = get_clocks(elapsed);
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            events.push(match action {
                Action::Run(Job::Read(job)) => {
                    let Some(outcome) = execute_read_job(job, 8) else { continue };
                    Event::Outcome(outcome)
                }
                Action::Request { connection, id, request: Request::Droplet { droplet, .. }, .. } => {
                    if droplet.slot == 0 {
                        Event::Received {
                            connection,
                            message: Message::Data { id, payload: vec![0; 8].into() },
                        }
                    } else {
                        refused.entry(connection).or_default().push(droplet);
                        receive(
                            connection,
                            Control::Refuse { id, refusal: Refusal::Busy { retry_after_ms: 0 } },
                        )
                    }
                }
                _ => continue,
            });
        }
    }
    refused
}

#[test]
fn a_holder_that_refuses_as_busy_is_asked_for_the_same_droplet_again() {
    let refused = audit_busy_peers(PEER_COUNT.into());
    assert!(refused.values().filter(|droplets| droplets.len() > 1).count() >= 4, "{refused:?}");
    assert!(refused.values().all(|droplets| BTreeSet::from_iter(droplets).len() == 1), "{refused:?}");
}

#[test]
fn a_subnet_gets_no_more_samples_than_it_may_count_holders() {
    let refused = audit_busy_peers(4);
    assert!((1..=4).contains(&refused.len()), "{refused:?}");
}
