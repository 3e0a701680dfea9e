//! The answers to reads, from this node's views and stores or from others'.

pub mod bounds;
mod file;
pub mod gather;
mod history;
pub mod operations;
pub mod scatter;
