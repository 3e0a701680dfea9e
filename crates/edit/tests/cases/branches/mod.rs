//! Branches, laid over what the real reducer makes of main, and merged into that.

mod random;
mod stories;
mod world;
