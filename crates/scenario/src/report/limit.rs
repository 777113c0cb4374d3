//! The least time in which honest uplinks can supply the joiners.

/// Returns the least time in which suppliers can send `demand_bytes` if each holds only `held_bytes` of them,
/// or `None` if they hold too little together. An unlimited uplink is infinite.
///
/// The supply after `t` seconds is the sum of `min(uplink * t, held_bytes)`. It is piecewise linear, and the
/// fastest suppliers run out first.
pub fn compute_supply_time_s(uplinks_bytes_per_s: &[f64], held_bytes: f64, demand_bytes: f64) -> Option<f64> {
    let mut rates = uplinks_bytes_per_s.to_vec();
    rates.sort_by(f64::total_cmp);
    let mut remaining_bytes = demand_bytes;
    while remaining_bytes > 0.0 {
        let fastest_rate = *rates.last()?;
        if fastest_rate.is_finite() {
            let time_s = remaining_bytes / rates.iter().sum::<f64>();
            if fastest_rate * time_s <= held_bytes {
                return Some(time_s);
            }
        }
        rates.pop();
        remaining_bytes -= held_bytes;
    }
    Some(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_supplier_gives_at_most_what_it_holds() {
        assert_eq!(compute_supply_time_s(&[10.0, 10.0], 100.0, 100.0), Some(5.0));
        assert_eq!(compute_supply_time_s(&[1000.0, 10.0, 10.0], 40.0, 100.0), Some(3.0));
        assert_eq!(compute_supply_time_s(&[f64::INFINITY, 10.0], 60.0, 100.0), Some(4.0));
        assert_eq!(compute_supply_time_s(&[f64::INFINITY; 2], 60.0, 100.0), Some(0.0));
        assert_eq!(compute_supply_time_s(&[10.0, 10.0], 40.0, 100.0), None);
        assert_eq!(compute_supply_time_s(&[], 0.0, 0.0), Some(0.0));
    }
}
