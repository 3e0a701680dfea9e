//! A client's call, from its connection to the part that answers it.

mod answer;
mod clients;
mod forward;
pub mod limiter;
pub mod toll;
