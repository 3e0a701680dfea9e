//! An attempt that meets an older rival lets it go first, and stays pending meanwhile. See `journal/look-by-votes.md`.
//!
//! Its driver promises the rival's to ask no witness until the rival is over. Nobody else can have it published, so the
//! promise need not be saved. If the word is lost, the attempt is voided after a moment, which says the same.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::OpId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Claims;
use super::tuning::RIVAL_WAIT;
use crate::cluster::Pact;
use crate::views::LiveView;

/// The attempts that defer to each of this node's own.
#[derive(Default)]
pub struct Deferrals {
    by_older: Mutex<BTreeMap<OpId, BTreeSet<OpId>>>,
    changed: Notify,
}

impl Deferrals {
    pub fn has(&self, older: OpId, younger: OpId) -> bool {
        self.by_older.lock().get(&older).is_some_and(|all| all.contains(&younger))
    }

    /// Waits until each of `rivals` is over, or defers to `older`.
    pub async fn until_clear(&self, live: &LiveView, older: OpId, mut rivals: Vec<OpId>) {
        while let Some(&rival) = rivals.last() {
            let changed = self.changed.notified();
            let is_clear = self.has(older, rival)
                || tokio::select! {
                    biased;
                    () = live.until_over(std::slice::from_ref(&rival)) => true,
                    () = changed => false,
                };
            rivals.pop_if(|_| is_clear);
        }
    }

    pub fn forget(&self, older: OpId) {
        self.by_older.lock().remove(&older);
    }
}

impl Claims {
    /// Gives that promise.
    pub(super) fn defer(&self, live: &LiveView, older: OpId, younger: OpId) {
        let attempt = live.view.pending_claim(older).and_then(|it| it.attempt);
        if let Some(driver) = attempt.filter(|it| self.is_witnessed(it)).map(|it| it.driver) {
            let (peers, call) = (self.query.peers.clone(), Pact::Defers { older, younger }.into());
            tokio::spawn(async move { peers.call_within::<()>(RIVAL_WAIT, driver, &call).await });
        }
    }

    pub fn note_deferral(&self, older: OpId, younger: OpId) {
        if let Some(_answered_for) = self.own.lock().get(&older) {
            self.deferrals.by_older.lock().entry(older).or_default().insert(younger);
        }
        self.deferrals.changed.notify_waiters();
    }
}
