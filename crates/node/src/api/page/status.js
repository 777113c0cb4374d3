// Polls /v1/status and /v1/drain, and renders them. Each section of index.html has one function in RENDERERS.
// Status text can quote peers, so it reaches the page only through `textContent`.

/** @import { Counter, Coverage, CoverageRow, Drain, PeerReport, Sample, Status } from "./types" */

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
// Not every change of the coverage report shows in the status.
const MAX_COVERAGE_AGE_MS = 60_000;
const MAX_SAMPLE_COUNT = 120;
const RATE_SAMPLE_COUNT = 10;
/** @type {Counter[]} */
const COUNTERS = ["verified_bytes", "downloaded_bytes", "uploaded_bytes"];
// A data directory holds at most this fraction of sealed history, 1 MiB, and the unsaved tail.
const STORAGE_CAP_FRACTION = 0.015;
const STORAGE_CAP_EXTRA_BYTES = 2 ** 20;

/** @type {((status: Status, drain: Drain) => void)[]} */
const RENDERERS = [renderReadiness, renderProgress, renderThroughput, renderStorage, renderCoverage, renderPeers];

/** @type {Sample[]} The progress figures of recent statuses, oldest first. */
const samples = [];
/**
 * The response of /v1/coverage, and the status values for which it was fetched.
 * @type {{ report: Coverage | null, version: string | null }}
 */
const coverage = { report: null, version: null };

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

/** @param {number | null} count */
function formatCount(count) {
  return count === null ? "none" : count.toLocaleString("en");
}

/** @param {number} seconds */
function formatDuration(seconds) {
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${(seconds / 3600).toFixed(1)} h`;
  return `${(seconds / 86400).toFixed(1)} days`;
}

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} tag
 * @param {string} [text]
 */
function createElement(tag, text = "") {
  return Object.assign(document.createElement(tag), { textContent: text });
}

/**
 * Unchanged nodes stay in place, so that a selection survives a poll.
 * @param {string} id
 * @param {Node[]} children
 */
function setChildren(id, children) {
  const parent = getElement(id);
  /** @type {(child: Node, index: number) => boolean} */
  const isSame = (child, index) => child.isEqualNode(parent.childNodes[index]);
  if (children.length !== parent.childNodes.length || !children.every(isSame))
    parent.replaceChildren(...children);
}

/**
 * @param {string} id
 * @param {string} text
 */
function setText(id, text) {
  setChildren(id, [document.createTextNode(text)]);
}

/**
 * @param {string} id
 * @param {Record<string, string | number>} facts
 */
function setFacts(id, facts) {
  /** @param {[string, string | number]} fact */
  const createPair = ([label, value]) => [createElement("dt", label), createElement("dd", String(value))];
  setChildren(id, Object.entries(facts).flatMap(createPair));
}

/** @param {Status} status */
function recordSample(status) {
  // The counters start at 0 when the node restarts.
  if (COUNTERS.some((counter) => status[counter] < (samples.at(-1)?.[counter] ?? 0))) {
    samples.length = 0;
    coverage.version = null;
  }
  const { verified_bytes, downloaded_bytes, uploaded_bytes } = status;
  samples.push({ timeMs: performance.now(), verified_bytes, downloaded_bytes, uploaded_bytes });
  if (samples.length > MAX_SAMPLE_COUNT) samples.shift();
}

/** @param {Counter} counter */
function computeRate(counter, first = samples.at(-RATE_SAMPLE_COUNT) ?? samples[0], last = samples[samples.length - 1]) {
  return first === last ? 0 : ((last[counter] - first[counter]) * 1000) / (last.timeMs - first.timeMs);
}

/**
 * Whether the latest audit has neither proven nor refuted that history is safe.
 * @param {Status} status
 */
function isAuditInconclusive(status) {
  return status.coverage_verdict === "not_checked" && Boolean(coverage.report?.audit);
}

/** @param {Status} status */
function listSeedWarnings({ unresolved_seeds, last_seed_error }) {
  const warnings = unresolved_seeds.map(({ seed, reason }) => `The seed ${seed} does not resolve: ${reason}. Check --peer.`);
  // `last_seed_error` repeats the first of those.
  if (warnings.length === 0 && last_seed_error)
    warnings.push(`A seed has failed: ${last_seed_error}. Check --peer and the genesis file.`);
  return warnings;
}

/** @param {Status} status */
function listWarnings(status) {
  return /** @type {string[]} */ ([
    status.local_error && `Fault of this host: ${status.local_error}. The node retries until you fix it.`,
    status.unavailable_height !== null &&
      `The block at height ${formatCount(status.unavailable_height)} is unavailable. The node keeps trying; add seeds.`,
    status.coverage_alarm && `Low coverage: ${status.coverage_alarm}. Add nodes, and keep any archive.`,
    !status.coverage_alarm &&
      status.coverage_verdict === "at_risk" &&
      "Too few holders have passed the latest audit. Add nodes, and keep any archive.",
    isAuditInconclusive(status) &&
      "The latest audit was unanswered, interrupted or delayed. The node repeats it; keep any archive meanwhile.",
    status.connected_peer_count === 0 && "No peer is connected. Check --peer.",
    ...listSeedWarnings(status),
    status.manifest_key_alarm && `Manifest keys: ${status.manifest_key_alarm}. Tell the operators of the network.`,
    status.storage_alarm && `Storage: ${status.storage_alarm}. Provide that disk space.`,
    status.tail_alarm && `Growing tail: ${status.tail_alarm}. Add disk space, and nodes in other subnets.`,
    status.is_upload_paused &&
      "The node is at its monthly upload limit, so it serves nothing and its slice does not count as saved.",
    status.is_dialable === false &&
      status.role !== "reader" &&
      "Peers cannot dial this node, so its slice does not count as saved. Forward the port, or set --advertise.",
  ].filter(Boolean));
}

/**
 * @param {"ready" | "alarm" | "fault" | "not-ready" | "offline"} state
 * @param {string} headline
 * @param {string} reason
 * @param {string[]} warnings
 */
function showState(state, headline, reason, warnings) {
  getElement("readiness").dataset.state = state;
  document.title = `${headline} - Cistern`;
  setText("readiness-state", headline);
  setText("readiness-reason", reason);
  setChildren(
    "warnings",
    warnings.map((warning) => createElement("li", warning)),
  );
}

/**
 * @param {Status} status
 * @param {Drain} drain
 */
function renderReadiness(status, drain) {
  setText("identity", `node ${status.node_key.slice(0, 12)} on ${status.listen_address}, version ${status.version}`);
  const [reason, warnings] = [status.not_ready_reason ?? "Within 20 blocks of the tip.", listWarnings(status)];
  if (drain.is_drained) showState(warnings.length > 0 ? "alarm" : "ready", "Drained", "The node can be retired.", warnings);
  else if (drain.is_leaving)
    showState("alarm", "Draining", "Keep this node and its data.", [
      ...drain.missing.map((cause) => `Not drained: ${cause}.`),
      ...warnings,
    ]);
  else if (!status.ready) showState("not-ready", "Not ready", reason, warnings);
  else if (status.coverage_verdict === "at_risk") showState("fault", "Ready, but history is at risk", reason, warnings);
  else if (status.local_error) showState("fault", "Ready, with a fault", reason, warnings);
  else if (warnings.length > 0) showState("alarm", "Ready, with an alarm", reason, warnings);
  else showState("ready", "Ready", reason, warnings);
}

/**
 * Returns the headline, and the fraction that is done unless it is unknown.
 * @param {Status} status
 * @returns {[string, number | null]}
 */
function describeProgress({ role, sealed_bytes, remaining_bytes, verified_bytes, join_plan }) {
  if (sealed_bytes === 0) return ["None yet", 0];
  if (role === "reader") return [`${formatBytes(sealed_bytes)}, read on demand`, null];
  let fraction = 1 - remaining_bytes / sealed_bytes;
  // A join also downloads certificates and the tail, which `remaining_bytes` omits.
  if (join_plan && join_plan.download_bytes > 0)
    fraction = Math.min(fraction, verified_bytes / (verified_bytes + join_plan.download_bytes));
  if (join_plan && fraction === 1) return ["Catching up", null];
  return [`${Math.floor(fraction * 1000) / 10}% of ${formatBytes(sealed_bytes)}`, fraction];
}

/** @param {Status} status */
function renderProgress(status) {
  const [headline, fraction] = describeProgress(status);
  const secondsLeft = status.join_plan?.time_left_s ?? null;
  let timeLeft = secondsLeft === null ? "unknown" : formatDuration(secondsLeft);
  if (status.ready && status.remaining_bytes === 0) timeLeft = "none";
  setText("progress-headline", headline);
  const bar = /** @type {HTMLProgressElement} */ (getElement("progress-bar"));
  bar.hidden = status.role === "reader";
  if (fraction === null) bar.removeAttribute("value");
  else bar.value = fraction;
  setFacts("progress-facts", {
    "Time left": timeLeft,
    ...(status.join_plan && {
      Plan: `${status.join_plan.method}: ${status.join_plan.reason}`,
      "To download": formatBytes(status.join_plan.download_bytes),
    }),
    "Header height": formatCount(status.header_height),
    "Delivered height": formatCount(status.delivered_height),
    Validators: formatCount(status.validators.length || null),
    ...(status.role !== "reader" && {
      "Saved height": status.saved_height === null ? "none proven here" : formatCount(status.saved_height),
      "Every body verified here": status.history_verified ? "yes" : status.history_verification === "manifests" ? "no: slice verified against manifests" : "no",
    }),
  });
}

/** @param {Status} status */
function renderThroughput(status) {
  const rates = samples
    .slice(1)
    .map((sample, index) => computeRate("verified_bytes", samples[index], sample));
  const maxRate = Math.max(1, ...rates);
  /** @type {(rate: number, index: number) => string} */
  const formatPoint = (rate, index) =>
    `${(100 * index) / Math.max(1, rates.length - 1)},${95 - (90 * rate) / maxRate}`;
  getElement("throughput-line").setAttribute("points", rates.map(formatPoint).join(" "));
  setText("throughput-headline", `${formatBytes(computeRate("verified_bytes"))}/s`);
  setFacts("throughput-facts", {
    Download: `${formatBytes(computeRate("downloaded_bytes"))}/s`,
    Upload: `${formatBytes(computeRate("uploaded_bytes"))}/s`,
    "Verified since start": formatBytes(status.verified_bytes),
    "Downloaded since start": formatBytes(status.downloaded_bytes),
    "Uploaded since start": formatBytes(status.uploaded_bytes),
    ...(status.monthly_upload_limit_bytes !== null && {
      "Monthly upload": `${formatBytes(status.monthly_uploaded_bytes ?? 0)} of ${formatBytes(status.monthly_upload_limit_bytes)}`,
    }),
  });
}

/** @param {Status} status */
function renderStorage(status) {
  // The status does not size the tail, so each unsaved epoch and the open one count as an epoch of mean size.
  const meanEpochBytes = status.sealed_bytes / Math.max(1, status.sealed_epoch_count);
  const sliceCapBytes = status.sealed_bytes * STORAGE_CAP_FRACTION + STORAGE_CAP_EXTRA_BYTES;
  const capBytes = sliceCapBytes + (status.unsaved_epoch_count + 1) * meanEpochBytes;
  const hasCap = status.sealed_epoch_count > 0;
  setText("storage-headline", formatBytes(status.stored_bytes));
  /** @type {HTMLMeterElement} */ (getElement("storage-bar")).value = hasCap ? status.stored_bytes / capBytes : 0;
  setFacts("storage-facts", {
    "Cap (1.5% of history)": hasCap ? formatBytes(sliceCapBytes) : "none yet",
    "Cap with the tail": hasCap ? `about ${formatBytes(capBytes)}` : "none yet",
    Role: status.role === status.acting_role ? status.role : `${status.role}, acting as ${status.acting_role}`,
    ...(status.cached_bytes > 0 && { "Read cache": formatBytes(status.cached_bytes) }),
    ...(status.window_bytes > 0 && { "Raw window": formatBytes(status.window_bytes) }),
    ...(status.role !== "reader" && {
      "Slice id": `${status.slice_id}${status.is_slice_provisional ? " (provisional)" : ""}`,
      "Epochs encoded": `${formatCount(status.slice_epoch_count)} of ${formatCount(status.sealed_epoch_count)}`,
      "Unsaved raw epochs": formatCount(status.unsaved_epoch_count),
    }),
  });
}

/**
 * @param {CoverageRow} row
 * @param {Coverage} report
 */
function getCoverageLevel(row, report) {
  if (row.is_raw) return "raw";
  if (row.live_slice_count === null) return "unknown";
  // An unknown margin means that too few holders have answered.
  if (row.margin === null || row.margin < 0) return "bad";
  return row.live_slice_count < report.alarm_slice_count ? "warning" : "good";
}

/** @param {number | null} margin */
function formatMargin(margin) {
  return margin === null ? "unknown" : `${margin > 0 ? "+" : ""}${margin}`;
}

/** @param {CoverageRow} row */
function describeCoverageRow(row) {
  if (row.live_slice_count === null) return `Epoch ${row.epoch}: not audited yet`;
  const basis = row.is_sampled ? "sampled" : "estimated";
  return `Epoch ${row.epoch} (${basis}): ${row.live_slice_count} slices, margin ${formatMargin(row.margin)}, ${row.rarest_symbol_holder_count} holders of the rarest symbol`;
}

/** @param {Coverage} report */
function describeAudit({ audit, repair_epoch_count }) {
  if (audit === null) return "The node audits a random epoch every few hours; `cistern coverage --audit` does so now.";
  const age = formatDuration(Math.max(0, Date.now() - audit.finished_unix_ms) / 1000);
  return `Epoch ${formatCount(audit.epoch)} was sampled ${age} ago: ${audit.failed_holder_count} of ${audit.claimed_holder_count} holders failed, and ${audit.busy_holder_count} did not answer. Other epochs are estimated from the holders that passed. Epochs repaired here: ${formatCount(repair_epoch_count)}.`;
}

/** @param {Status} status */
function renderCoverage(status) {
  // `pollStatus` awaits `refreshCoverage` before it renders, so `report` is not null.
  const report = /** @type {Coverage} */ (coverage.report);
  // A reader audits only on request.
  getElement("coverage").hidden = status.role === "reader" && report.audit === null;
  const prefix = report.audit?.has_reached_target ? "At least " : "";
  let headline = `${prefix}${status.live_slice_count} live slices, margin ${formatMargin(status.coverage_margin)}`;
  if (status.live_slice_count === null) headline = report.audit ? "All audited epochs are held raw" : "No audit since the start";
  const [verdict, level] = {
    safe: ["Safe", status.coverage_alarm ? "warning" : "good"],
    at_risk: ["At risk", "bad"],
    not_checked: isAuditInconclusive(status) ? ["Inconclusive", "warning"] : ["Not checked yet", "unknown"],
  }[status.coverage_verdict];
  setText("coverage-verdict", verdict);
  getElement("coverage-verdict").dataset.level = level;
  setText("coverage-headline", headline);
  setText("coverage-summary", describeAudit(report));
  getElement("coverage-figure").hidden = report.rows.length === 0;
  const maxCount = Math.max(report.alarm_slice_count, ...report.rows.map((row) => row.live_slice_count ?? 0));
  /** @param {number} count */
  const formatHeight = (count) => `${(100 * count) / maxCount}%`;
  /** @param {CoverageRow} row */
  const createBar = (row) => {
    const bar = Object.assign(createElement("div"), { title: describeCoverageRow(row) });
    bar.dataset.level = getCoverageLevel(row, report);
    bar.style.height = formatHeight(row.live_slice_count ?? maxCount);
    return bar;
  };
  getElement("coverage-map").style.setProperty("--guarantee", formatHeight(report.min_saved_slices));
  setChildren("coverage-map", report.rows.map(createBar));
  const axisEpochs = [0, report.rows.at(-1)?.last_epoch ?? 0];
  setChildren(
    "coverage-axis",
    axisEpochs.map((epoch) => createElement("span", `epoch ${formatCount(epoch)}`)),
  );
}

/**
 * @param {PeerReport} peer
 * @param {string} result
 */
function createPeerRow(peer, result) {
  const row = createElement("tr");
  row.append(
    ...[peer.address, peer.key.slice(0, 12), result, peer.reason].map((text) => createElement("td", text)),
  );
  return row;
}

/** @param {Status} status */
function renderPeers(status) {
  const bannedKeys = new Set(status.banned_peers.map((peer) => peer.key));
  const disconnectedPeers = status.dropped_peers.filter((peer) => !bannedKeys.has(peer.key));
  const rows = [
    ...status.banned_peers.map((peer) => createPeerRow(peer, "banned")).reverse(),
    ...disconnectedPeers.map((peer) => createPeerRow(peer, "disconnected")).reverse(),
  ];
  const reachability = {
    true: `peers can dial ${status.advertised_address ?? "this node"}${status.mapped_port === null ? "" : " by port mapping"}`,
    false: "peers cannot dial this node",
    null: "not yet dialed by a peer",
  }[String(status.is_dialable)];
  setText(
    "peers-headline",
    `${formatCount(status.connected_peer_count)} connected, ${formatCount(status.banned_peer_count)} banned`,
  );
  setText(
    "peers-summary",
    `${formatCount(status.outbound_peer_count)} outbound; ${formatCount(status.known_address_count)} known addresses; ${reachability}`,
  );
  getElement("dropped-peers").hidden = rows.length === 0;
  setChildren("dropped-peer-rows", rows);
}

/** @param {string} path */
async function fetchJson(path) {
  const response = await fetch(path, {
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

/**
 * The report is costly for the node, so it is fetched only when it may have changed.
 * @param {Status} status
 */
async function refreshCoverage({ audit_count, sealed_epoch_count, unsaved_epoch_count, repair_epoch_count }) {
  const period = Math.floor(performance.now() / MAX_COVERAGE_AGE_MS);
  const version = [audit_count, sealed_epoch_count, unsaved_epoch_count, repair_epoch_count, period].join();
  if (version !== coverage.version) Object.assign(coverage, { report: await fetchJson("v1/coverage"), version });
}

async function pollStatus() {
  try {
    /** @type {[Status, Drain]} */
    const [status, drain] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/drain")]);
    recordSample(status);
    await refreshCoverage(status);
    for (const render of RENDERERS) render(status, drain);
  } catch (error) {
    // The node may be restarting.
    coverage.version = null;
    showState(
      "offline",
      "No response",
      `Cannot read the node's status (${/** @type {Error} */ (error).message}). The values below are old.`,
      [],
    );
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
