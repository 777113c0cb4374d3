//! Keeps rayon from panicking if the threads of its global pool cannot start.

use std::error::Error;
use std::sync::LazyLock;

use rayon::ThreadPoolBuilder;

/// Call it before a parallel iterator. Without a global pool, that iterator then runs on the current thread.
pub fn prepare_thread_pool() {
    // Only the error of a pool that exists already has no source.
    static HAS_GLOBAL_POOL: LazyLock<bool> = LazyLock::new(|| {
        !ThreadPoolBuilder::new().build_global().is_err_and(|error| error.source().is_some())
    });
    if rayon::current_thread_index().is_none() && !*HAS_GLOBAL_POOL {
        std::mem::forget(ThreadPoolBuilder::new().num_threads(1).use_current_thread().build());
    }
}
