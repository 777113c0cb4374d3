//! Reports it as an error if tokio cannot start its first blocking thread.
//!
//! tokio has no fallible `spawn_blocking`, and a release build cannot catch its panic.

use std::io::{self, Write};
use std::panic;
use std::sync::Once;

/// The start of tokio's message. The error of the operating system follows.
const PANIC_PREFIX: &str = "OS can't spawn worker thread: ";

/// Makes that panic end the process with exit code 1.
pub(crate) fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let Some(cause) = info.payload_as_str().and_then(|text| text.strip_prefix(PANIC_PREFIX)) else {
                return previous_hook(info);
            };
            let line = format!(
                "error: cannot start a thread: {cause}; raise the limit on threads (ulimit -u, or TasksMax of the service)\n"
            );
            crate::stderr::queue_task(move || _ = io::stderr().write_all(line.as_bytes()));
            crate::stderr::flush_queue();
            std::process::exit(1);
        }));
    });
}
