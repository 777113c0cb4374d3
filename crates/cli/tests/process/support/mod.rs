//! A test chain on disk, `cistern` processes, and an API client that checks the OpenAPI description.

mod chain;
mod http;
mod process;

pub use chain::{TestChain, Workspace};
pub use process::{Process, RunningNode, create_command, run_expecting, wait_until};
