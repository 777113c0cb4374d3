"""Measures a serving node behind a `tc tbf` uplink, on kernel TCP."""
