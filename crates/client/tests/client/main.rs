//! What needs no real node. The jobs are tested against real ones, in `crates/server/tests`.

mod failover;
mod home;
