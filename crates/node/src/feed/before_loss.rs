//! The packs that may be older than an accepted loss. What followed them may be waiting to be saved again.
//!
//! Each node notes them once for a loss, and keeps that on its disk. If the note is gone it makes a later one.

use std::sync::Arc;

use ogv_core::{Cut, Result, codec};
use ogv_disk::blocking;

use crate::feed::{Feeds, Wait};

const FILE: &str = "before-loss";

impl Feeds {
    pub async fn before_loss(&self) -> Result<Arc<Cut>> {
        let losses = self.peers.topology().layout().losses().count();
        if losses == 0 {
            return Ok(Arc::default());
        }
        let (mut noted, disk) = (self.before_loss.lock().await, self.membership.disk.clone());
        if noted.is_none() {
            let stored = disk.read(FILE)?.and_then(|bytes| codec::decode::<(usize, Cut)>(&bytes).ok());
            *noted = stored.map(|(losses, packs)| (losses, Arc::new(packs)));
        }
        if let Some((_, packs)) = noted.as_ref().filter(|(count, _)| *count == losses) {
            return Ok(packs.clone());
        }
        let latest = self.latest(Wait::Briefly).await;
        if !latest.is_complete {
            return Ok(self.known().into());
        }
        let bytes = codec::encode(&(losses, &latest.cut));
        if let Err(error) = blocking(move || disk.replace(FILE, &bytes)).await {
            tracing::warn!(%error, "cannot note which packs are older than the loss");
        }
        Ok(noted.insert((losses, latest.cut.into())).1.clone())
    }
}
