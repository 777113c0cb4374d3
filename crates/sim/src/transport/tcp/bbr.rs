//! BBR version 1, with the constants of Linux. As there, quantities are counts of packets, whatever their length.
//!
//! It omits the detection of policers and the allowance for ACK aggregation.

use crate::time::{MILLISECOND_NS, SECOND_NS, convert_to_s};

const INITIAL_WINDOW_PACKETS: u64 = 10;
const MIN_WINDOW_PACKETS: u64 = 4;
/// What Linux adds to each target for the packets in segmentation offload and behind delayed ACKs.
const QUANTIZATION_PACKETS: u64 = 6;
const STARTUP_GAIN: f64 = 2.885;
const WINDOW_GAIN: f64 = 2.0;
const PACING_GAIN_CYCLE: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
const PACING_MARGIN_FACTOR: f64 = 0.99;
/// Startup ends after this many rounds in which the bandwidth grew by less than [`STARTUP_GROWTH_FACTOR`].
const STARTUP_PLATEAU_ROUND_COUNT: u8 = 3;
const STARTUP_GROWTH_FACTOR: f64 = 1.25;
const BANDWIDTH_FILTER_ROUND_COUNT: u64 = 10;
const MIN_RTT_LIFETIME_NS: u64 = 10 * SECOND_NS;
const PROBE_RTT_DURATION_NS: u64 = 200 * MILLISECOND_NS;

/// What one ACK tells.
pub struct RateSample {
    pub packets_per_s: f64,
    pub is_app_limited: bool,
    pub rtt_ns: u64,
    pub acked_packets: u64,
    /// The connection's total, when the segment was sent and now.
    pub prior_delivered_packets: u64,
    pub delivered_packets: u64,
    /// Without `acked_packets`.
    pub in_flight_packets: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Startup,
    Drain,
    ProbeBandwidth {
        phase_index: usize,
        phase_start_ns: u64,
    },
    /// `end_ns` is known once the packets in flight have fallen to [`MIN_WINDOW_PACKETS`].
    ProbeRtt {
        end_ns: Option<u64>,
    },
}

struct Recovery {
    prior_window_packets: u64,
    round_index: u64,
}

pub struct Bbr {
    pub pacing_packets_per_s: f64,
    pub min_rtt_ns: u64,
    min_rtt_expiry_ns: u64,
    mode: Mode,
    window_packets: u64,
    /// The maximum of `round_max_packets_per_s`.
    max_packets_per_s: f64,
    /// A ring of the best sample of each round, up to round `filter_round_index`.
    round_max_packets_per_s: [f32; BANDWIDTH_FILTER_ROUND_COUNT as usize],
    filter_round_index: u64,
    round_index: u64,
    /// The round ends with the ACK of a segment that was sent after this many packets were delivered.
    round_end_packets: u64,
    plateau_packets_per_s: f64,
    plateau_round_count: u8,
    is_restarting: bool,
    recovery: Option<Recovery>,
    /// Whether a segment was lost since the last ACK.
    has_loss: bool,
}

impl Bbr {
    pub fn new(now_ns: u64, rtt_ns: u64) -> Self {
        Self {
            pacing_packets_per_s: STARTUP_GAIN * INITIAL_WINDOW_PACKETS as f64 / convert_to_s(rtt_ns),
            min_rtt_ns: rtt_ns,
            min_rtt_expiry_ns: now_ns + MIN_RTT_LIFETIME_NS,
            mode: Mode::Startup,
            window_packets: INITIAL_WINDOW_PACKETS,
            max_packets_per_s: 0.0,
            round_max_packets_per_s: Default::default(),
            filter_round_index: 0,
            round_index: 0,
            round_end_packets: 0,
            plateau_packets_per_s: 0.0,
            plateau_round_count: 0,
            is_restarting: false,
            recovery: None,
            has_loss: false,
        }
    }

    pub fn get_window_packets(&self) -> u64 {
        if self.is_probing_rtt() { MIN_WINDOW_PACKETS } else { self.window_packets }
    }

    pub fn is_probing_rtt(&self) -> bool {
        matches!(self.mode, Mode::ProbeRtt { .. })
    }

    /// BBR has no slow start after an idle period: it resumes at its last estimate, however old that is.
    pub fn restart_after_idle(&mut self, now_ns: u64) {
        self.is_restarting = true;
        match self.mode {
            Mode::ProbeBandwidth { .. } => self.set_pacing_gain(1.0),
            Mode::ProbeRtt { end_ns: Some(end_ns) } if now_ns > end_ns => self.exit_probe_rtt(now_ns),
            _ => {}
        }
    }

    /// In the first round of a recovery, only acknowledged packets are replaced (packet conservation).
    pub fn handle_loss(&mut self, lost_packets: u64, in_flight_packets: u64, delivered_packets: u64) {
        self.has_loss = true;
        let mut window_packets = self.window_packets.saturating_sub(lost_packets);
        if self.recovery.is_none() {
            self.recovery =
                Some(Recovery { prior_window_packets: self.window_packets, round_index: self.round_index });
            (window_packets, self.round_end_packets) = (in_flight_packets, delivered_packets);
        }
        self.window_packets = window_packets.max(MIN_WINDOW_PACKETS);
    }

    /// Restores the window, once every lost segment has been delivered.
    pub fn end_recovery(&mut self) {
        if let Some(recovery) = self.recovery.take() {
            self.window_packets = self.window_packets.max(recovery.prior_window_packets);
        }
    }

    pub fn handle_sample(&mut self, now_ns: u64, sample: &RateSample) {
        self.update_bandwidth(sample);
        self.update_mode(now_ns, sample);
        self.update_min_rtt(now_ns, sample);
        (self.is_restarting, self.has_loss) = (false, false);
        let (pacing_gain, window_gain) = match self.mode {
            Mode::Startup => (STARTUP_GAIN, STARTUP_GAIN),
            Mode::Drain => (1.0 / STARTUP_GAIN, STARTUP_GAIN),
            Mode::ProbeBandwidth { phase_index, .. } => (PACING_GAIN_CYCLE[phase_index], WINDOW_GAIN),
            Mode::ProbeRtt { .. } => return self.set_pacing_gain(1.0),
        };
        self.set_pacing_gain(pacing_gain);
        if self.recovery.as_ref().is_some_and(|recovery| recovery.round_index == self.round_index) {
            return;
        }
        let target_packets = self.compute_target_packets(window_gain);
        if self.has_filled_pipe() {
            self.window_packets = (self.window_packets + sample.acked_packets).min(target_packets);
        } else if self.window_packets < target_packets || sample.delivered_packets < INITIAL_WINDOW_PACKETS {
            self.window_packets += sample.acked_packets;
        }
    }

    fn update_bandwidth(&mut self, sample: &RateSample) {
        let is_round_start = sample.prior_delivered_packets >= self.round_end_packets;
        if is_round_start {
            self.round_end_packets = sample.delivered_packets;
            self.round_index += 1;
        }
        if sample.is_app_limited && sample.packets_per_s < self.max_packets_per_s {
            return;
        }
        let get_ring_index = |round_index| (round_index % BANDWIDTH_FILTER_ROUND_COUNT) as usize;
        let maxima = &mut self.round_max_packets_per_s;
        for round_index in (self.filter_round_index + 1..=self.round_index).take(maxima.len()) {
            maxima[get_ring_index(round_index)] = 0.0;
        }
        self.filter_round_index = self.round_index;
        let round_max = &mut maxima[get_ring_index(self.round_index)];
        *round_max = round_max.max(sample.packets_per_s as f32);
        self.max_packets_per_s = maxima.iter().copied().fold(0.0, f32::max).into();

        if is_round_start && !sample.is_app_limited && !self.has_filled_pipe() {
            self.plateau_round_count += 1;
            if self.max_packets_per_s >= STARTUP_GROWTH_FACTOR * self.plateau_packets_per_s {
                (self.plateau_packets_per_s, self.plateau_round_count) = (self.max_packets_per_s, 0);
            }
        }
    }

    fn update_mode(&mut self, now_ns: u64, sample: &RateSample) {
        if let Mode::ProbeBandwidth { phase_index, phase_start_ns } = self.mode {
            let (gain, has_lasted_rtt) =
                (PACING_GAIN_CYCLE[phase_index], now_ns - phase_start_ns > self.min_rtt_ns);
            let prior_packets = sample.in_flight_packets + sample.acked_packets;
            let is_phase_over = if gain > 1.0 {
                has_lasted_rtt && (self.has_loss || prior_packets >= self.compute_target_packets(gain))
            } else {
                has_lasted_rtt || (gain < 1.0 && prior_packets <= self.compute_target_packets(1.0))
            };
            if is_phase_over {
                let phase_index = (phase_index + 1) % PACING_GAIN_CYCLE.len();
                self.mode = Mode::ProbeBandwidth { phase_index, phase_start_ns: now_ns };
            }
        }
        if self.mode == Mode::Startup && self.has_filled_pipe() {
            self.mode = Mode::Drain;
        }
        if self.mode == Mode::Drain && sample.in_flight_packets <= self.compute_target_packets(1.0) {
            self.enter_probe_bandwidth(now_ns);
        }
    }

    fn update_min_rtt(&mut self, now_ns: u64, sample: &RateSample) {
        let is_expired = now_ns > self.min_rtt_expiry_ns;
        if sample.rtt_ns < self.min_rtt_ns || is_expired {
            (self.min_rtt_ns, self.min_rtt_expiry_ns) = (sample.rtt_ns, now_ns + MIN_RTT_LIFETIME_NS);
        }
        if is_expired && !self.is_restarting && !self.is_probing_rtt() {
            self.mode = Mode::ProbeRtt { end_ns: None };
        }
        match self.mode {
            Mode::ProbeRtt { end_ns: None } if sample.in_flight_packets <= MIN_WINDOW_PACKETS => {
                self.mode = Mode::ProbeRtt { end_ns: Some(now_ns + PROBE_RTT_DURATION_NS) };
            }
            // The probe also lasts until a segment that was sent during it is acknowledged.
            Mode::ProbeRtt { end_ns: Some(end_ns) }
                if now_ns >= end_ns + sample.rtt_ns.saturating_sub(PROBE_RTT_DURATION_NS) =>
            {
                self.exit_probe_rtt(now_ns)
            }
            _ => {}
        }
    }

    fn exit_probe_rtt(&mut self, now_ns: u64) {
        (self.mode, self.min_rtt_expiry_ns) = (Mode::Startup, now_ns + MIN_RTT_LIFETIME_NS);
        if self.has_filled_pipe() {
            self.enter_probe_bandwidth(now_ns);
        }
    }

    /// Starts with any phase but the draining one. The packet count replaces Linux's random number.
    fn enter_probe_bandwidth(&mut self, now_ns: u64) {
        let phase_count = PACING_GAIN_CYCLE.len();
        let phase_index = (2 + self.round_end_packets as usize % (phase_count - 1)) % phase_count;
        self.mode = Mode::ProbeBandwidth { phase_index, phase_start_ns: now_ns };
    }

    fn set_pacing_gain(&mut self, gain: f64) {
        let packets_per_s = gain * PACING_MARGIN_FACTOR * self.max_packets_per_s;
        if self.has_filled_pipe() || packets_per_s > self.pacing_packets_per_s {
            self.pacing_packets_per_s = packets_per_s;
        }
    }

    fn compute_target_packets(&self, gain: f64) -> u64 {
        let product = (gain * self.max_packets_per_s * convert_to_s(self.min_rtt_ns)) as u64 + 1;
        let probe_packets =
            if matches!(self.mode, Mode::ProbeBandwidth { phase_index: 0, .. }) { 2 } else { 0 };
        (product + QUANTIZATION_PACKETS).next_multiple_of(2) + probe_packets
    }

    fn has_filled_pipe(&self) -> bool {
        self.plateau_round_count >= STARTUP_PLATEAU_ROUND_COUNT
    }
}
