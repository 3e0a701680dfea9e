//! Stores alone, on a paused clock. The simulator tries whole nodes.

mod displaced;
mod faults;
mod formats;
mod group;
mod replication;
mod single;
mod stalls;
