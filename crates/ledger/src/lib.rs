//! The Ledger trait, the reference ledger and block streams of Cistern.
