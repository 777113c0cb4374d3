//! The process's signal handlers.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::flag;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// True unless a [`StopSignals`] exists, or a [`SignalFlag`] was installed.
static EXITS_ON_SIGNAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(AtomicBool::new(true)));

/// Set by each SIGINT and SIGTERM after the first [`StopSignals::install`], also while no [`StopSignals`] exists.
static IS_STOP_REQUESTED: OnceLock<Arc<AtomicBool>> = OnceLock::new();

pub(crate) fn is_stop_requested() -> bool {
    IS_STOP_REQUESTED.get().is_some_and(|is_requested| is_requested.load(Ordering::SeqCst))
}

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

/// Records SIGINT and SIGTERM, for a blocking command that syncs its data before it exits. A second signal ends the
/// process at once.
#[derive(Default)]
pub(crate) struct SignalFlag {
    pub(crate) is_set: Arc<AtomicBool>,
    exit_code: Arc<AtomicUsize>,
}

impl SignalFlag {
    pub(crate) fn install() -> io::Result<Self> {
        let signal_flag = Self::default();
        // Handlers run in the order of their registration.
        for stop_signal in [SIGINT, SIGTERM] {
            let exit_code = 128 + stop_signal;
            flag::register_conditional_shutdown(stop_signal, exit_code, signal_flag.is_set.clone())?;
            flag::register_usize(stop_signal, signal_flag.exit_code.clone(), exit_code as usize)?;
            flag::register(stop_signal, signal_flag.is_set.clone())?;
        }
        EXITS_ON_SIGNAL.store(false, Ordering::SeqCst);
        Ok(signal_flag)
    }

    /// Returns the code that a shell reports for a process that the received signal has ended.
    pub(crate) fn get_exit_code(&self) -> u8 {
        self.exit_code.load(Ordering::SeqCst) as u8
    }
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
        if IS_STOP_REQUESTED.get().is_none() {
            for stop_signal in [SIGINT, SIGTERM] {
                flag::register(stop_signal, IS_STOP_REQUESTED.get_or_init(Arc::default).clone())?;
            }
        }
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
