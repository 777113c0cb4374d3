// The response fields that status.js reads. ../openapi.json defines and describes them.

export interface Status {
  version: string;
  role: "full" | "storage" | "reader";
  acting_role: "full" | "storage" | "reader";
  is_upload_paused: boolean;
  monthly_uploaded_bytes: number | null;
  monthly_upload_limit_bytes: number | null;
  cached_bytes: number;
  mapped_port: number | null;
  ready: boolean;
  not_ready_reason: string | null;
  header_height: number | null;
  delivered_height: number | null;
  held_height: number | null;
  saved_height: number | null;
  unavailable_height: number | null;
  history_verification: "bodies" | "manifests" | "incomplete";
  history_verified: boolean;
  slice_id: number;
  sealed_epoch_count: number;
  slice_epoch_count: number;
  unsaved_epoch_count: number;
  window_bytes: number;
  manifest_key_alarm: string | null;
  validators: { public_key: string; voting_power: number }[];
  storage_alarm: string | null;
  tail_alarm: string | null;
  audit_count: number;
  live_slice_count: number | null;
  coverage_margin: number | null;
  coverage_verdict: "safe" | "at_risk" | "not_checked";
  coverage_alarm: string | null;
  repair_epoch_count: number;
  sealed_bytes: number;
  remaining_bytes: number;
  join_plan: JoinPlan | null;
  is_slice_provisional: boolean;
  verified_bytes: number;
  stored_bytes: number;
  downloaded_bytes: number;
  uploaded_bytes: number;
  local_error: string | null;
  node_key: string;
  listen_address: string;
  advertised_address: string | null;
  is_dialable: boolean | null;
  last_seed_error: string | null;
  unresolved_seeds: { seed: string; reason: string }[];
  connected_peer_count: number;
  outbound_peer_count: number;
  known_address_count: number;
  banned_peer_count: number;
  banned_peers: PeerReport[];
  dropped_peers: PeerReport[];
}

export interface Drain {
  is_leaving: boolean;
  is_drained: boolean;
  missing: string[];
}

export interface JoinPlan {
  method: "slice" | "rebuild" | "wait";
  reason: string;
  download_bytes: number;
  time_left_s: number | null;
}

export interface PeerReport {
  key: string;
  address: string;
  reason: string;
}

export interface Coverage {
  repair_epoch_count: number;
  min_saved_slices: number;
  alarm_slice_count: number;
  audit: Audit | null;
  rows: CoverageRow[];
}

export interface Audit {
  epoch: number;
  finished_unix_ms: number;
  has_reached_target: boolean;
  claimed_holder_count: number;
  failed_holder_count: number;
  busy_holder_count: number;
}

export interface CoverageRow {
  last_epoch: number;
  epoch: number;
  is_sampled: boolean;
  is_raw: boolean;
  live_slice_count: number | null;
  rarest_symbol_holder_count: number | null;
  margin: number | null;
}

export type Counter = "verified_bytes" | "downloaded_bytes" | "uploaded_bytes";

/** The progress figures of one status, and `performance.now()` at its arrival. */
export type Sample = Pick<Status, Counter> & { timeMs: number };
