//! The process's signal handlers.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::flag;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// True unless a [`StopSignals`] exists.
static EXITS_ON_SIGNAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(AtomicBool::new(true)));

/// Installs the handlers that every command needs.
pub(crate) fn install_handlers() -> io::Result<()> {
    // After a terminal hangup, or at the limit on file size, the write fails and the command continues.
    for ignored_signal in [SIGHUP, SIGXFSZ] {
        flag::register(ignored_signal, Arc::default())?;
    }
    // The kernel applies no default action to PID 1, which a command is in a container.
    if std::process::id() == 1 {
        for stop_signal in [SIGINT, SIGTERM] {
            flag::register_conditional_shutdown(stop_signal, 128 + stop_signal, EXITS_ON_SIGNAL.clone())?;
        }
    }
    Ok(())
}

/// Receives SIGINT and SIGTERM, for a command that syncs its data before it exits.
pub(crate) struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    pub(crate) fn install() -> io::Result<Self> {
        let signals =
            Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? };
        EXITS_ON_SIGNAL.store(false, Ordering::SeqCst);
        Ok(signals)
    }

    pub(crate) async fn receive(&mut self) -> &'static str {
        tokio::select! {
            _ = self.interrupt.recv() => "SIGINT",
            _ = self.terminate.recv() => "SIGTERM",
        }
    }
}

impl Drop for StopSignals {
    fn drop(&mut self) {
        EXITS_ON_SIGNAL.store(true, Ordering::SeqCst);
    }
}
