//! Tests of `cistern-code` through its public interface.

mod adversary;
mod buffer;
mod certificates;
mod decoder;
mod encoder;
mod fixture;
mod graph;
mod hasher;
mod layout;
mod loss;
mod manifest;
mod planner;
mod selection;
mod solver;
mod spill;
mod statement;
mod vectors;
