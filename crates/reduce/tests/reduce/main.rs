//! Holds the two reductions equal, and both to the rule.

mod authors;
mod claims;
mod cost;
#[path = "../../../../checks/second/export.rs"]
mod export;
mod holds;
mod images;
mod level_1;
mod level_2;
mod lists;
mod notes;
mod random;
mod rule;
mod story;
mod world;
