//! The order of the modules.

#[path = "../../protocol/tests/layers/order.rs"]
mod order;
