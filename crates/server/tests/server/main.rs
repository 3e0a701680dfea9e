//! Real nodes in this process, through the Rust client and the HTTP API.

mod api;
mod fixture;
mod followers;
mod http;
mod jobs;
mod refusals;
