mod book;
mod connections;
mod discovery;
mod introductions;
mod network;
mod reachability;
mod standing;
