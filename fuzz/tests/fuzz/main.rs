//! A seeded share of the fuzzing, and what a hostile client once could do to a node.

mod forgery;
mod hostile;
mod mutations;
