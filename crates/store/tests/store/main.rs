//! Stores alone, on a paused clock. The simulator tries whole nodes.

mod displaced;
mod faults;
mod formats;
mod founding;
mod group;
mod replication;
mod resuming;
mod single;
mod stalls;
