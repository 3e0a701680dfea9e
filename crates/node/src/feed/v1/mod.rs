//! The feed between this node and nodes of the first release, which poll the stores and know no feed links.

mod polling;
mod serving;
mod slice;

use std::sync::Arc;

use ogv_core::api::Health;
use ogv_core::{Cut, Pack};
pub use polling::Released;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Frontier {
    pub(super) saved: Cut,
    pub(super) health: Health,
    layout_version: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Packs {
    packs: Vec<Arc<Pack>>,
    more: bool,
}

#[derive(Serialize)]
pub struct Fed {
    slices: Vec<slice::Slice>,
    more: bool,
    is_backlog: bool,
    lags: bool,
}
