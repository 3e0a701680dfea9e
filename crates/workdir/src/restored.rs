//! Follows a repository into a cluster that was restored from its backup. That has the same packs, so a token
//! means the same operations there.

use ogv_client::{Client, Parcel};
use ogv_core::{OpId, Result, fail};

use crate::WorkingCopy;
use crate::index::Updates;

impl WorkingCopy {
    /// Makes this a working copy of `client`'s cluster, at `url`. No file is touched, and it may be done again.
    /// Gives the unconfirmed lands, undos and decisions that cannot be sent there.
    #[ogv_core::boxed(?Send)]
    pub async fn move_to(&mut self, client: &Client, url: &str) -> Result<Vec<OpId>> {
        client.acknowledged().await?;
        let ((cut, now), mut state) = (client.cut().await?, self.state.clone());
        let mut pending = self.pending()?;
        let parcel =
            pending.as_ref().and_then(|it| it.parcel.as_deref()).map(Parcel::from_bytes).transpose()?;
        let drafted_at = pending.as_mut().map(|pending| &mut pending.drafted_at);
        for token in state.tokens_mut().chain(drafted_at) {
            if !cut.covers(&token.packs) {
                fail!(
                    Invalid,
                    "this working copy has seen work that is newer than the backup from which the cluster at {url} was restored, \
                     so it stays as it is, even if that work has been imported since. So clone it anew, and copy over the files that have \
                     your edits or work that the backup missed. Check in `ogv diff` there that no newer work is undone, and land"
                );
            }
            token.cluster = now.cluster;
        }
        let mut unsent = client.inherit_outbox(self.state.token.cluster).await?;
        // What it had saved ahead is lost. Its changes are still in the files.
        if let Some(parcel) = &parcel
            && !client.has_parents(&parcel.sealed).await?
        {
            pending.take().map_or(Ok(()), |it| self.forget(&it))?;
            unsent.push(parcel.op());
        }
        // A receipt is sealed with the old cluster's secret.
        state.previous.iter_mut().for_each(|ack| ack.receipt = Default::default());
        if let Some(pending) = &mut pending {
            pending.parcel = parcel.map(|parcel| parcel.to_bytes().into());
            pending.keep(&self.home)?;
        }
        self.commit(&Updates::new(), state)?;
        self.home.write(crate::home::SEEN, format!("{}\n", self.state.frontier).as_bytes())?;
        self.home.settings.url = url.into();
        self.home.save().map(|()| unsent)
    }
}
