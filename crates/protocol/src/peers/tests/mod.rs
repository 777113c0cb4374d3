mod book;
mod connections;
mod discovery;
mod draw;
mod introductions;
mod network;
mod reachability;
mod standing;
