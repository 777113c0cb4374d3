//! The manifest keys of a node, and the external command that may hold one.

use std::io::{self, Read, Seek, Write};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use cistern_code::statement::{PublicKey, build_probe_message};
use cistern_ledger::Genesis;
use ed25519_dalek::{Signer, SigningKey};
use rustix::process::{Pid, Signal, kill_process_group};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const COMMAND_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_OUTPUT_BYTES: u64 = 4096;

/// Signs with one of the genesis file's manifest keys.
#[derive(Clone)]
pub enum ManifestSigner {
    /// An ed25519 secret key.
    Key([u8; 32]),
    /// A shell command that reads a message on its standard input, and prints its ed25519 signature in hexadecimal.
    Command(String),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum KeyError {
    #[error("cannot run the signer command: {0}")]
    Io(#[from] io::Error),
    #[error("the signer command failed with {0}")]
    Failed(std::process::ExitStatus),
    #[error("the signer command did not end within {COMMAND_TIMEOUT:?}")]
    Timeout,
    #[error("the signer command did not print a signature of 128 hexadecimal digits")]
    InvalidOutput,
    #[error("the signer command's signature is of no key in manifests.keys of the genesis file")]
    UnknownCommandKey,
    #[error("the manifest key {0} is not in manifests.keys of the genesis file")]
    UnknownKey(String),
}

impl ManifestSigner {
    pub(crate) fn is_command(&self) -> bool {
        matches!(self, Self::Command(_))
    }

    /// A command is killed once `is_stopping` is set.
    pub(crate) fn sign_message(
        &self,
        message: &[u8],
        is_stopping: &AtomicBool,
    ) -> Result<[u8; 64], KeyError> {
        match self {
            Self::Key(secret) => Ok(SigningKey::from_bytes(secret).sign(message).to_bytes()),
            Self::Command(command) => run_command(command, message, is_stopping),
        }
    }

    /// Returns the key of `genesis` with which this signs.
    pub(crate) fn find_public_key(
        &self,
        genesis: &Genesis,
        is_stopping: &AtomicBool,
    ) -> Result<PublicKey, KeyError> {
        let message = build_probe_message(genesis.ledger.get_chain_id());
        let signature = self.sign_message(&message, is_stopping)?;
        (genesis.get_declarations().manifests.as_ref())
            .and_then(|keys| keys.iter_keys().find(|key| keys.is_signed_by(key, &message, &signature)))
            .ok_or_else(|| match self {
                Self::Key(secret) => {
                    KeyError::UnknownKey(hex::encode(SigningKey::from_bytes(secret).verifying_key()))
                }
                Self::Command(_) => KeyError::UnknownCommandKey,
            })
    }
}

/// The standard input is a file, because `openssl pkeyutl -rawin` refuses a pipe.
fn run_command(command: &str, message: &[u8], is_stopping: &AtomicBool) -> Result<[u8; 64], KeyError> {
    let (mut input, mut output) = (tempfile::tempfile()?, tempfile::tempfile()?);
    input.write_all(message)?;
    input.rewind()?;
    let mut child = Command::new("sh")
        .args(["-c", command])
        .stdin(input)
        .stdout(output.try_clone()?)
        .process_group(0)
        .spawn()?;
    let deadline = Instant::now() + COMMAND_TIMEOUT;
    while child.try_wait()?.is_none() {
        if Instant::now() >= deadline || is_stopping.load(Ordering::Relaxed) {
            kill_process_group(Pid::from_child(&child), Signal::KILL).map_err(io::Error::from)?;
            child.wait()?;
            return Err(KeyError::Timeout);
        }
        thread::sleep(COMMAND_POLL_INTERVAL);
    }
    let status = child.wait()?;
    if !status.success() {
        return Err(KeyError::Failed(status));
    }
    let mut digits = Vec::new();
    output.rewind()?;
    output.take(MAX_OUTPUT_BYTES).read_to_end(&mut digits)?;
    digits.retain(|byte| !byte.is_ascii_whitespace());
    hex::FromHex::from_hex(digits).map_err(|_| KeyError::InvalidOutput)
}
