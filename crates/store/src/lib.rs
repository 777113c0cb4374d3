//! Headers, raw blocks and droplets of a Cistern node on disk.
