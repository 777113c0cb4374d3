//! The cistern command.
