//! What a node with fragmented holdings announces.

use std::time::Duration;

use cistern_protocol::*;
use rangemap::RangeSet;

use crate::common::*;

const EPOCH_COUNT: u64 = 2000;

/// The announcements that a peer without a subscription gets in 200 s.
fn list_announcements(inventory: Inventory) -> Vec<Announcement> {
    let mut node = create_protocol(create_config(), EPOCH_COUNT, inventory);
    let (mut events, mut announcements) = (list_handshake_events(true), Vec::new());
    for elapsed_s in 0..200 {
        let now = get_clocks(Duration::from_secs(elapsed_s));
        events.push(receive_control(Control::Announce(Box::default())));
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            if let Action::Send { message: Message::Control(Control::Announce(announcement)), .. } = action {
                announcements.push(*announcement);
            }
        }
    }
    announcements
}

/// The even indices below 1,000, and a long range among them.
fn create_fragmented_set() -> RangeSet<u64> {
    (0..500).map(|index| 2 * index..2 * index + 1).chain(Some(800..851)).collect()
}

#[test]
fn every_intact_body_is_announced_in_turn_and_no_other() {
    let raw_heights = create_fragmented_set();
    let mut announced_heights = RangeSet::new();
    for announcement in
        list_announcements(Inventory { raw_heights: raw_heights.clone(), ..Inventory::default() })
    {
        assert_eq!(announcement.raw_heights.len(), MAX_ANNOUNCED_RANGES);
        assert!([0, 825, 998].iter().all(|height| announcement.raw_heights.contains(height)));
        announced_heights.extend(announcement.raw_heights);
    }
    assert_eq!(announced_heights, raw_heights);
}

#[test]
fn withheld_epoch_does_not_raise_the_range_count_above_the_limit() {
    let mut inventory = Inventory { slice_epochs: create_fragmented_set(), ..Inventory::default() };
    inventory.slice_epochs.insert(0..11);
    (inventory.disputed_epoch, inventory.key_copy_epochs) = (Some(5), RangeSet::from_iter(Some(0..11)));
    let announcements = list_announcements(inventory);
    assert!(!announcements.is_empty());
    for announcement in announcements {
        assert_eq!(announcement.slice_epochs.len(), MAX_ANNOUNCED_RANGES);
        assert!(!announcement.slice_epochs.contains(&5));
    }
}
