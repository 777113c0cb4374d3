//! A Cistern node as a library: driver, transport and HTTP API.
