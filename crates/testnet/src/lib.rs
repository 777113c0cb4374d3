//! Scenario runner, liars, link shaping and checker for Cistern networks.
