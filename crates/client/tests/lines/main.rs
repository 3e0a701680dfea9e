//! Whose lines end up where: the layer is driven as users drive it, against a real node on a paused clock.

mod account;
mod actions;
mod adoption;
mod calls;
mod decisions;
mod detours;
mod evictions;
mod guards;
mod lists;
mod lost_undos;
mod model;
mod moved;
mod notes;
mod notices;
mod on_branch;
mod owed;
mod paths;
mod search;
mod shapes;
mod sizes;
mod stacked;
mod story;
mod undo;
mod undone;
mod whole;
mod world;
