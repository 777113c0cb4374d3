//! Range and consistency checks that the schema's types cannot express.

use super::{Action, Distribution, EventSpec, GroupSpec, LedgerSpec, Scenario, Selection};

/// Keeps every time representable as a `Duration` and an `Instant`.
const MAX_TIME_S: f64 = 1e9;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(format!($($message)+));
        }
    };
}

pub(super) fn validate_scenario(scenario: &Scenario) -> Result<(), String> {
    validate_time("timeout_s", Some(scenario.timeout_s))?;
    validate_time("duration_s", scenario.duration_s)?;
    validate_fraction("hole_punch_fraction", scenario.hole_punch_fraction)?;
    validate_ledger(&scenario.ledger).map_err(|cause| format!("[ledger]: {cause}"))?;
    require!(scenario.groups.iter().any(GroupSpec::is_honest), "the scenario has no honest group");
    for (index, group) in scenario.groups.iter().enumerate() {
        require!(scenario.find_group(&group.name) == Some(index), "two groups are named {:?}", group.name);
        validate_group(scenario, group).map_err(|cause| format!("group {:?}: {cause}", group.name))?;
    }
    if let Some(name) = &scenario.ledger.signing_group {
        get_group(scenario, name).map_err(|cause| format!("[ledger]: signing_group: {cause}"))?;
    }
    for (index, event) in scenario.events.iter().enumerate() {
        validate_event(scenario, event).map_err(|cause| format!("event {}: {cause}", index + 1))?;
    }
    if let Some(churn) = &scenario.churn {
        validate_positive("churn.day_s", Some(churn.day_s))?;
        validate_time("churn.until_s", churn.until_s)?;
        validate_fraction("churn.leave_fraction", Some(churn.leave_fraction))?;
        validate_fraction("churn.join_fraction", Some(churn.join_fraction))?;
    }
    if let Some(reads) = &scenario.reads {
        get_group(scenario, &reads.group).map_err(|cause| format!("[reads]: {cause}"))?;
        require!(scenario.duration_s.is_some(), "[reads] needs a duration_s");
        validate_positive("reads.rate_per_s", Some(reads.rate_per_s))?;
        validate_time("reads.deadline_s", Some(reads.deadline_s))?;
        require!(reads.zipf_exponent >= 0.0, "reads.zipf_exponent is {}, below 0", reads.zipf_exponent);
    }
    Ok(())
}

fn validate_ledger(ledger: &LedgerSpec) -> Result<(), String> {
    require!(ledger.block_interval_ms > 0, "block_interval_ms is 0");
    require!(
        ledger.block_bytes_from_height.is_sorted_by(|first, second| first.0 < second.0),
        "the heights of block_bytes_from_height are not ascending"
    );
    let (epochs, slots) = (&ledger.false_manifest_epochs, &ledger.false_manifest_slots);
    require!(
        epochs.is_empty() || ledger.manifest_key_count > 0 && !ledger.manifests,
        "false_manifest_epochs needs a manifest_key_count, and manifests = false"
    );
    require!(
        epochs.is_empty() == slots.is_empty()
            && slots.iter().all(|&slot| slot < cistern_code::SLICE_DROPLET_COUNT),
        "false_manifest_epochs and false_manifest_slots need each other, and slots are below 12"
    );
    let has_history = ledger.history_bytes.as_u64() > 0 || ledger.tail_bytes.as_u64() > 0;
    require!(
        !has_history || ledger.get_block_bytes(u64::MAX).get_max().as_u64() > 0,
        "block_bytes is missing or 0, so history_bytes and tail_bytes are never reached"
    );
    Ok(())
}

const MAX_SHARED_ADDRESS_COUNT: usize = 1000;

fn validate_group(scenario: &Scenario, group: &GroupSpec) -> Result<(), String> {
    let is_name_character = |character: char| character.is_ascii_alphanumeric() || "-_".contains(character);
    require!(
        !group.name.is_empty() && group.name.chars().all(is_name_character),
        "name must consist of ASCII letters, digits, `-` and `_`"
    );
    require!(group.count > 0, "count is 0");
    require!(
        !matches!(group.select, Selection::Oldest | Selection::Fastest),
        "select must be `random`, `rarest_symbol` or `stopping_set`"
    );
    require!(
        group.select == Selection::Random || !group.is_joiner(),
        "only a group with state = \"stored\" takes select"
    );
    require!(
        !group.shared_address || group.count <= MAX_SHARED_ADDRESS_COUNT,
        "count is {}, but at most {MAX_SHARED_ADDRESS_COUNT} nodes can share an address",
        group.count
    );
    require!(group.min_saved_slices != Some(0), "min_saved_slices is 0");
    require!(group.cores != Some(0), "cores is 0");
    validate_time("recovery_timeout_s", group.recovery_timeout_s)?;
    validate_time("start_s", group.start_s.as_ref().map(Distribution::get_max))?;
    validate_time("the magnitude of clock_offset_s", Some(group.clock_offset_s.abs()))?;
    validate_positive("uplink_mbit", group.uplink_mbit.as_ref().map(Distribution::get_max))?;
    validate_positive("downlink_mbit", group.downlink_mbit.as_ref().map(Distribution::get_max))?;
    validate_positive("queue_ms", group.queue_ms)?;
    if let Some(seed_peers) = group.seed_peers {
        let liar_count: usize =
            scenario.groups.iter().filter(|group| !group.is_honest()).map(|group| group.count).sum();
        require!(
            seed_peers.liars <= liar_count,
            "seed_peers.liars is {}, but the scenario has {liar_count} liars",
            seed_peers.liars
        );
    }
    for behavior in &group.behaviors {
        validate_fraction("rate", behavior.rate)?;
        validate_time("after_s", Some(behavior.after_s.get_max()))?;
        validate_fraction("after_progress", Some(behavior.after_progress.get_max()))?;
    }
    Ok(())
}

fn validate_event(scenario: &Scenario, event: &EventSpec) -> Result<(), String> {
    require!(event.at_s.is_some() != event.at_progress.is_some(), "set exactly one of at_s and at_progress");
    validate_time("at_s", event.at_s)?;
    validate_fraction("at_progress", event.at_progress)?;
    validate_time("duration_s", event.duration_s)?;
    validate_positive("rate_mbit", event.rate_mbit)?;
    require!(event.rate_mbit.is_none() || event.action == Action::Throttle, "only throttle takes rate_mbit");
    let group = get_group(scenario, &event.group)?;
    require!(
        !group.shared_address || !event.action.is_link_fault(),
        "a link fault cannot select nodes of group {:?}, which share an address",
        group.name
    );
    require!(
        event.action != Action::Retire
            || group.is_archive() && event.at_s.is_some() && event.duration_s.is_none(),
        "retire takes a group with state = \"archive\", an at_s, and no duration_s"
    );
    require!(
        !group.is_archive() || !matches!(event.action, Action::Wipe | Action::Damage),
        "wipe and damage do not apply to an archive"
    );
    let count = event.count.unwrap_or(group.count);
    require!(count <= group.count, "count is {count}, but group {:?} has {} nodes", group.name, group.count);
    Ok(())
}

fn get_group<'a>(scenario: &'a Scenario, name: &str) -> Result<&'a GroupSpec, String> {
    scenario
        .find_group(name)
        .map(|index| &scenario.groups[index])
        .ok_or(format!("no group is named {name:?}"))
}

fn validate_time(key: &str, value: Option<f64>) -> Result<(), String> {
    let value = value.unwrap_or(0.0);
    require!((0.0..=MAX_TIME_S).contains(&value), "{key} is {value}, expected 0 to {MAX_TIME_S}");
    Ok(())
}

fn validate_fraction(key: &str, value: Option<f64>) -> Result<(), String> {
    let value = value.unwrap_or(0.0);
    require!((0.0..=1.0).contains(&value), "{key} is {value}, expected 0 to 1");
    Ok(())
}

fn validate_positive(key: &str, value: Option<f64>) -> Result<(), String> {
    let value = value.unwrap_or(1.0);
    require!(value.is_finite() && value > 0.0, "{key} is {value}, expected a positive number");
    Ok(())
}
