mod book;
mod connections;
mod discovery;
mod network;
