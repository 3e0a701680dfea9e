//! Finds the grant of a key, also of one that was granted or renewed a moment ago in another region.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::{Body, Code, Limits, OpId, Operation, PublicKey, Result, Signed, fail};
use ogv_view::{Catalog, Tenure};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::clock::Clock;
use crate::feed::{Feeds, Wait};
use crate::ingest::NodeKeys;
use crate::ingest::tuning::FIRST_CALL;
use crate::views::LiveView;

pub struct Keys {
    feeds: Arc<Feeds>,
    clock: Arc<Clock>,
    /// The nodes' keys, which may read without a grant.
    own: Arc<NodeKeys>,
    /// When the node last set out to learn of new grants, and whether it heard of all.
    asked: Mutex<Option<(Instant, bool)>>,
}

impl Keys {
    pub fn new(feeds: Arc<Feeds>, clock: Arc<Clock>, own: Arc<NodeKeys>) -> Self {
        Self { feeds, clock, own, asked: Mutex::default() }
    }

    /// The grant that `key` acts under.
    pub async fn authenticate(&self, live: &LiveView, key: PublicKey) -> Result<OpId> {
        let caller = || {
            live.ask_catalog(|catalog| {
                let tenure = catalog.tenure_of_caller(key)?;
                self.check_tenure(catalog, tenure).map(|()| tenure.grant)
            })
        };
        match caller() {
            Err(_) if self.own.has(key, &live.view.catalog()) => Ok(OpId::default()),
            Err(error) if error.code == Code::UnknownKey => {
                Box::pin(self.learn(live, || live.view.catalog().caller(key).is_ok())).await?;
                caller()
            }
            // It may have been renewed where this node has not heard of it.
            Err(error) if error.code == Code::Forbidden => {
                Box::pin(self.learn(live, || caller().is_ok())).await?;
                caller()
            }
            found => found,
        }
    }

    /// What the catalog alone cannot tell: the time, and which cluster this is. A grant that has ended passes if its key
    /// is renewed: admission says which of its operations are still taken.
    pub fn check_in_force(&self, catalog: &Catalog, grant: OpId) -> Result<()> {
        self.check_tenure(catalog, catalog.tenure(grant))
    }

    fn check_tenure(&self, catalog: &Catalog, Tenure { grant, expires, is_of_nodes }: Tenure) -> Result<()> {
        let limits = Limits { expires, ..Limits::default() };
        let has_ended = |now| limits.has_expired(now) && !catalog.is_renewed(grant, now);
        if let Some([earliest, latest]) = expires.map(|_| self.clock.bounds())
            && has_ended(latest)
        {
            let name = catalog.name(grant).unwrap_or_default();
            if !has_ended(earliest) {
                fail!(
                    Unavailable, "the nodes' clocks differ, and by some the key of {name:?} has expired";
                    "ask an operator to set them right"
                );
            }
            fail!(Forbidden, "the key of {name:?} has expired"; "ask for it to be renewed")
        } else if is_of_nodes && catalog.node_key(grant).is_some_and(|key| !self.own.has(key, catalog)) {
            fail!(RevokedKey, "the key is that of another cluster's nodes")
        }
        Ok(())
    }

    /// Says why a grant that has not ended may not sign `op`, if that is its stamp.
    pub fn check_stamp(&self, catalog: &Catalog, op: &Operation) -> Result<()> {
        let (now, limits) = (self.clock.now(), catalog.limits(op.author));
        let seconds = op.stamp.saturating_sub(now) / 1000;
        let is_good = !limits.has_expired(now) && catalog.author(op.author).is_some_and(|it| !it.revoked);
        if seconds > 1 && is_good && limits.has_expired(op.stamp) {
            fail!(
                Forbidden, "the change is stamped {seconds} s ahead, after its key's end, as a clock has been wrong";
                "make it again; if it must follow work with such a stamp, have the key renewed beyond that time"
            );
        }
        Ok(())
    }

    /// How long ago `signed` was made, and how long ago its grant ended, if it has.
    pub fn ages_if_expired(&self, catalog: &Catalog, signed: &Signed) -> Option<(Duration, Duration)> {
        let (now, limits) = (self.clock.now(), catalog.limits(signed.op.author));
        let ago = |time: u64| Duration::from_millis(now.saturating_sub(time));
        limits.expires.filter(|_| limits.has_expired(now)).map(|end| (ago(signed.op.stamp), ago(end)))
    }

    /// How long ago `signed` was made, if an earlier copy may have been taken: its key has stopped working since, or its
    /// sender says that it `has_copies`.
    pub fn age_if_outlived(&self, catalog: &Catalog, signed: &Signed, has_copies: bool) -> Option<Duration> {
        catalog.authorise_past(signed).ok()?;
        let (grant, now) = (signed.op.author, self.clock.now());
        let age = Duration::from_millis(now.saturating_sub(signed.op.stamp));
        // Nothing says when a key was revoked, and one that goes on signing is to be told at once.
        let is_revoked = age > FIRST_CALL && catalog.author(grant)?.revoked;
        (has_copies || is_revoked || catalog.limits(grant).has_expired(now)).then_some(age)
    }

    /// Refuses a grant that would not do what it says, and a revocation that would stop the nodes' own work.
    pub fn check_change(&self, catalog: &Catalog, op: &Operation) -> Result<()> {
        match op.body {
            Body::Revoke(key) if key == self.own.current(catalog).public() => {
                fail!(Invalid, "that is the key of this cluster's nodes, which they need to hold stale edits")
            }
            _ => catalog.check_grant(op, self.clock.now()),
        }
    }

    /// A key may have been granted, or the level raised, a moment ago in another region. All who wait share one round of asking.
    /// Fails, retryably, if the wanted grant is still unknown and could be where this node cannot see.
    pub async fn learn(&self, live: &LiveView, is_known: impl Fn() -> bool) -> Result<()> {
        let arrived = Instant::now();
        let mut asked = self.asked.lock().await;
        if asked.is_none_or(|(began, _)| began <= arrived) {
            let (began, latest) = (Instant::now(), self.feeds.latest(Wait::Briefly).await);
            *asked = Some((began, live.reach(&latest.cut).await.is_ok() && latest.is_complete));
        }
        if !asked.is_some_and(|(_, heard_all)| heard_all) && !is_known() {
            fail!(
                Unavailable,
                "this node knows no grant of the key that is in force, and cannot reach every replica group to be sure"; "try again"
            );
        }
        Ok(())
    }
}
