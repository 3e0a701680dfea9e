//! Finds where an operation's parents are stored, and waits a while for those that are late.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{OptionFuture, select_all};
use ogv_core::{Body, Cut, Error, OpId, Result, Signed, Token, error};
use ogv_view::{Located, Standing};
use tokio::time::{Instant, timeout, timeout_at};

use crate::ingest::packer::Packer;
use crate::ingest::tuning::{FIRST_PAUSE, LONGEST_PAUSE, PARENTS_WAIT};
use crate::query::Query;
use crate::views::LiveView;
use crate::vitals::Vitals;

/// What is known of one operation's parents.
#[derive(Default)]
pub struct Parents {
    /// Where those that have been found are stored.
    pub needs: Cut,
    /// Those that are, or are about to be, earlier in this node's stream.
    pub earlier: Vec<OpId>,
    pub missing: Vec<OpId>,
    /// Those whose receipts name packs that an admin has given up.
    pub given_up: Vec<OpId>,
}

pub fn built_on_loss(op: OpId) -> Error {
    error!(
        ForeignToken, "operation {} is built on work that the cluster has lost", op.short();
        "read the files again, and make the change anew"
    )
}

impl Parents {
    pub fn take_located(&mut self, child: &Signed, located: &BTreeMap<OpId, Located>) {
        let published: &[OpId] = if let Body::Publish(parts) = &child.op.body { parts } else { &[] };
        self.missing.retain(|parent| {
            let position = located.get(parent).and_then(|found| match found.standing {
                Standing::Counts(position) => Some(position),
                Standing::Unpublished => published.binary_search(parent).is_ok().then_some(found.position),
            });
            position.inspect(|&position| self.needs.add(position)).is_none()
        });
    }
}

pub struct Finder {
    pub packer: Arc<Packer>,
    pub query: Arc<Query>,
    pub vitals: Arc<Vitals>,
}

impl Finder {
    /// What the index has of `ops`, at `token` or later. A shard that cannot be reached leaves its operations missing,
    /// and a lone one that meanwhile comes to this node is not waited for.
    pub async fn look_up(&self, ops: Vec<OpId>, token: &Token) -> BTreeMap<OpId, Located> {
        self.vitals.look_ups.add(ops.len());
        let arrival = if let [only] = ops[..] { Some(self.packer.arrival(only)) } else { None };
        let located = tokio::select! {
            biased;
            Some(_) = OptionFuture::from(arrival) => Vec::new(),
            located = timeout(PARENTS_WAIT, self.query.locate(&ops, token, false)) => located.unwrap_or_default(),
        };
        ops.into_iter().zip(located).filter_map(|(op, found)| Some((op, found.ok()??))).collect()
    }

    /// Refuses for good a child of what is given up and has not been saved again.
    pub async fn check_none_lost(&self, live: &LiveView, child: &Signed, parents: &Parents) -> Result<()> {
        let lost = Vec::from_iter(parents.given_up.iter().copied().filter(|it| parents.missing.contains(it)));
        if !lost.is_empty() {
            let located = self.query.locate(&lost, &live.view.now()?.token, false).await;
            if located.iter().any(|found| matches!(found, Ok(None))) {
                return Err(built_on_loss(child.id));
            }
        }
        Ok(())
    }

    /// A parent that comes to this node wakes its children at once. One that goes elsewhere is polled for, at
    /// this view's cut: an index that has fallen behind would go on saying that it is not there.
    pub async fn await_parents(
        &self,
        live: &LiveView,
        child: &Signed,
        parents: &mut Parents,
        are_expected: bool,
    ) {
        let deadline = Instant::now() + PARENTS_WAIT;
        let mut pause = if are_expected { LONGEST_PAUSE } else { FIRST_PAUSE };
        let mut next_poll = Instant::now() + pause;
        while Instant::now() < deadline {
            let arrivals = Vec::from_iter(parents.missing.iter().take(4).map(|&id| self.packer.arrival(id)));
            parents.earlier.extend(self.packer.take_known(&mut parents.missing));
            if parents.missing.is_empty() {
                return;
            }
            if timeout_at(next_poll, select_all(arrivals)).await.is_err() {
                let token = live.view.now().map(|now| now.token).unwrap_or_default();
                let located = self.look_up(parents.missing.clone(), &token).await;
                parents.take_located(child, &located);
                pause = LONGEST_PAUSE.min(2 * pause);
                next_poll = Instant::now() + pause;
            }
        }
    }
}
