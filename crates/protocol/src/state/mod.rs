//! The node's settings, and the state that all higher layers share through [`context::Context`].

pub(crate) mod blame;
pub(crate) mod certificates;
pub(crate) mod config;
pub(crate) mod context;
pub(crate) mod forks;
pub(crate) mod holders;
pub(crate) mod local;
pub(crate) mod proofs;
pub(crate) mod repair_lists;
pub(crate) mod slice_backlog;
