//! Real nodes in this process, through the Rust client and the HTTP API.

mod api;
mod fixture;
mod http;
mod jobs;
mod leaves;
mod links;
mod refusals;
