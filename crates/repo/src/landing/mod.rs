//! A change's way from what an agent states to what became of it.

pub(crate) mod again;
pub(crate) mod attempt;
pub(crate) mod change;
pub(crate) mod check;
pub(crate) mod forbidden;
pub(crate) mod generated;
pub(crate) mod imported;
pub(crate) mod land;
pub(crate) mod landed;
pub(crate) mod lists;
pub(crate) mod notes;
pub(crate) mod operations;
pub(crate) mod outbox;
pub(crate) mod outcome;
pub(crate) mod plan;
pub(crate) mod replaced_lands;
pub(crate) mod signing;
pub(crate) mod stale;
pub(crate) mod unchanged;
pub(crate) mod wish;
