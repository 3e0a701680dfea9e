//! What an undo makes of its files.

pub(crate) mod joined_trace;
pub(crate) mod ledger;
pub(crate) mod lost_undo;
pub(crate) mod order;
pub(crate) mod redos;
pub(crate) mod reopen;
pub(crate) mod restore;
pub(crate) mod retyped;
pub(crate) mod struck_lines;
pub(crate) mod targets;
pub(crate) mod undo;
pub(crate) mod undone;
pub(crate) mod unsettled;
pub(crate) mod waiting_name;
pub(crate) mod witnesses;
