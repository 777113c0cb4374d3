//! Divides a node's memory limit into budgets.

/// The default bound on a node's peak resident memory.
pub const DEFAULT_MEMORY_LIMIT_BYTES: u64 = 1 << 30;

/// The memory for what the decode budget does not count: the program, connections, the address book,
/// headers, partly used slabs, and the payloads of served and cancelled requests (journal/fast-path.md).
const FIXED_MEMORY_MARGIN_BYTES: u64 = 56 << 20;

/// Returns the memory for droplets and symbols. A sixteenth of the limit is left for the pool's rounding
/// and the decoders' graphs, which grow with the budget.
pub fn compute_decode_budget_bytes(memory_limit_bytes: u64) -> u64 {
    memory_limit_bytes
        - memory_limit_bytes / 16
        - FIXED_MEMORY_MARGIN_BYTES
        - compute_read_budget_bytes(memory_limit_bytes)
}

/// Returns the memory that historic reads have even during a rebuild.
pub fn compute_read_budget_bytes(memory_limit_bytes: u64) -> u64 {
    memory_limit_bytes / 32
}
