//! What nodes admit, hold and sign themselves: three of them in memory, on a clock that skips every wait.

mod claims;
mod cluster;
mod gate;
mod lists;
mod mixed;
mod protection;
mod rights;
mod stale;
