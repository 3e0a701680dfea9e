//! Cuts that a node notes once and keeps on its disk, to tell old work from new. If a note is gone it makes a later one.

use std::sync::Arc;

use ogv_core::{Cut, Result, codec};
use ogv_disk::blocking;

use crate::feed::{Feeds, Wait};

const BEFORE_LOSS: &str = "before-loss";

impl Feeds {
    /// The packs that may be older than an accepted loss. What followed them may be waiting to be saved again.
    pub async fn before_loss(&self) -> Result<Arc<Cut>> {
        let losses = self.peers.topology().layout().losses().count();
        if losses == 0 {
            return Ok(Arc::default());
        }
        let mut noted = self.before_loss.lock().await;
        if noted.is_none() {
            *noted =
                self.read_note::<(usize, Cut)>(BEFORE_LOSS)?.map(|(losses, packs)| (losses, Arc::new(packs)));
        }
        if let Some((_, packs)) = noted.as_ref().filter(|(count, _)| *count == losses) {
            return Ok(packs.clone());
        }
        let latest = self.latest(Wait::Briefly).await;
        if !latest.is_complete {
            return Ok(self.known().into());
        }
        self.write_note(BEFORE_LOSS, codec::encode(&(losses, &latest.cut))).await;
        Ok(noted.insert((losses, latest.cut.into())).1.clone())
    }

    /// As [`Feeds::before_loss`], but with no packs until the note is made.
    pub async fn noted_before_loss(&self) -> Arc<Cut> {
        self.before_loss().await.ok();
        self.before_loss.lock().await.as_ref().map(|(_, packs)| packs.clone()).unwrap_or_default()
    }

    fn read_note<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.membership.disk.read(name)?.and_then(|bytes| codec::decode(&bytes).ok()))
    }

    async fn write_note(&self, name: &'static str, bytes: Vec<u8>) {
        let disk = self.membership.disk.clone();
        if let Err(error) = blocking(move || disk.replace(name, &bytes)).await {
            tracing::warn!(%error, "cannot write the file {name}");
        }
    }
}
