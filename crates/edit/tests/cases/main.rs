//! What users must see when edits meet, told as stories. `story::check` replays each in every order.

mod alike;
mod branches;
mod bytes;
mod decisions;
mod delivery;
mod drafts;
#[path = "../../../../checks/second/export.rs"]
mod export;
mod fleet;
mod identical;
mod lines;
mod merging;
mod paths;
mod planned;
mod random;
mod reorder;
mod story;
mod undo;
