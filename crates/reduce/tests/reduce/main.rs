//! Holds the two reductions equal, and both to the rule.

mod cost;
mod random;
mod rule;
mod story;
mod world;
