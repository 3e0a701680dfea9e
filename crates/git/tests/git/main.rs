//! Import and export, between small Git repositories made here and a real server.

mod beside;
mod export;
mod history;
mod interrupted;
mod mirror;
mod paths;
mod random;
mod world;
