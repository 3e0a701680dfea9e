//! Holds the two reductions equal, and both to the rule.

mod claims;
mod cost;
#[path = "../../../../checks/second/export.rs"]
mod export;
mod images;
mod random;
mod rule;
mod story;
mod world;
