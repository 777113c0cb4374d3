//! Epoch layout, droplet graph, encoder, planner and verified decoder of Cistern.
