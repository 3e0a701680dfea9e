//! Attempts that can get no new `Publish`, and that their witnesses may not void until a missing copy is back.
//!
//! Their rivals do not wait for them. If that copy has a `Publish` after all, the seats are on old disks, and it may as well
//! have whole changes that no rival has seen. See `journal/disks-that-may-lack-the-past.md`.

use std::sync::Arc;

use futures::future::join_all;
use ogv_core::OpId;
use ogv_view::PendingClaim;

use super::{Claims, Word};
use crate::views::LiveView;

impl Claims {
    pub(super) fn is_stranded(&self, attempt: OpId) -> bool {
        self.stranded.lock().contains(&attempt)
    }

    /// Finds out in the background whether an attempt that is waited for is stranded.
    pub(super) fn look_for_stranded(self: &Arc<Self>, live: &LiveView, claim: PendingClaim) {
        let Some(attempt) = claim.attempt.filter(|it| self.is_witnessed(it)) else { return };
        let topology = self.query.peers.topology();
        let mut groups = topology.layout().groups.iter();
        // Any other witness can sign what it says.
        if !groups.any(|it| !it.copies.is_empty() && it.seats.contains(&attempt.witnesses[0])) {
            return;
        }
        self.stranded.lock().retain(|&id| !live.view.has_ended(id));
        let claims = self.clone();
        tokio::spawn(async move {
            // A restart ends a word that is not saved. So that counts only if the driver had stopped asking before.
            if claims.is_given_up(&claim).await {
                let words = join_all(attempt.witnesses.map(|seat| claims.word_of(seat, claim.id))).await;
                if words.iter().all(|it| *it == Some(Ok(Some(Word::Refuse)))) {
                    claims.stranded.lock().insert(claim.id);
                }
            }
        });
    }
}
