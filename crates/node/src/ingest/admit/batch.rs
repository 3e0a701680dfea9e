//! What admission works with: its parts, one call, and one operation of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{Driving, IfStale, ImportTerms, Saved, Saving};
use ogv_core::periods::FRESH_CHECK;
use ogv_core::{Body, Cut, NodeId, OpId, Position, PublicKey, ReceiptKey, Result, Signed, Token};
use ogv_view::Guard;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::cluster::Peers;
use crate::feed::Feeds;
use crate::ingest::binding::UnderWay;
use crate::ingest::claims::Claims;
use crate::ingest::packer::Packer;
use crate::ingest::parents::{Finder, Parents};
use crate::ingest::rights::Rights;
use crate::ingest::room::Room;
use crate::ingest::staleness::{Checker, Finding};
use crate::query::Query;
use crate::scheduler::Scheduler;
use crate::views::LiveView;
use crate::vitals::Vitals;

pub struct Admission {
    pub(super) finder: Finder,
    pub(super) rights: Rights,
    pub(super) room: Room,
    pub(super) checker: Checker,
    pub(super) packer: Arc<Packer>,
    pub(super) query: Arc<Query>,
    pub(super) feeds: Arc<Feeds>,
    pub(super) peers: Arc<Peers>,
    pub(super) scheduler: Arc<Scheduler>,
    pub(super) repository: OpId,
    pub(super) receipts: ReceiptKey,
    pub(super) claims: Arc<Claims>,
    pub(super) tagging: super::tagging::Tagging,
    pub(super) under_way: UnderWay,
    pub extending: super::extending::Extending,
    pub(super) vitals: Arc<Vitals>,
}

/// One of a call's operations, unless its bytes are refused.
pub(super) type Decoded = Result<Arc<Signed>>;

/// An operation whose author may make it, on its way to the packer.
pub(super) struct Candidate {
    pub signed: Arc<Signed>,
    pub key: PublicKey,
    pub parents: Parents,
    /// `None` until it has been vetted.
    pub finding: Option<Finding>,
}

/// One call's operations, and what they are judged by.
pub(super) struct Batch<'a> {
    pub live: &'a LiveView,
    pub began: Instant,
    pub saving: &'a Saving,
    pub decoded: &'a [Decoded],
    /// The same, by id.
    pub ops: BTreeMap<OpId, Arc<Signed>>,
    /// Until its edits have entered, a new rule is not acknowledged.
    pub under_way: Option<Arc<()>>,
    pub token: &'a Token,
    pub if_stale: IfStale,
    /// The protected paths that bind it, if it is history.
    pub guard: Option<Arc<Guard>>,
    /// See [`ImportTerms::Series`].
    pub retractions: Vec<OpId>,
    /// The packs by which its files are outside protected paths, and those that have its operations already.
    pub rests_on: parking_lot::Mutex<Cut>,
    /// Another node may have been sent its operations.
    pub has_copies: bool,
    /// An admin, who may skip every check, says that it has just compared the edits. No other sender is believed.
    pub is_checked: bool,
    /// Until when its sender's own check holds.
    pub checked_until: Option<Instant>,
    pub driving: Driving,
    /// The key that sends it, and the grant that this acts under, unless it has stopped working.
    pub sender: PublicKey,
    pub caller: Result<OpId>,
    /// Asked only if some grant has ended.
    pub stalled: OnceCell<Vec<(NodeId, Duration)>>,
}

impl<'a> Batch<'a> {
    pub fn new(
        live: &'a LiveView,
        (sender, caller): (PublicKey, Result<OpId>),
        (saving, decoded): (&'a Saving, &'a [Decoded]),
        token: &'a Token,
        calls: &UnderWay,
    ) -> Self {
        let lands_at_once = |it: &Arc<Signed>| matches!(it.op.body, Body::Edits(_) | Body::Publish(_));
        let under_way = decoded.iter().flatten().any(lands_at_once).then(|| calls.begin());
        let mut ops = BTreeMap::new();
        ops.extend(decoded.iter().flatten().map(|signed| (signed.id, signed.clone())));
        let age = saving.checked_ms_ago.map(|age| Duration::from_millis(age.into()));
        let is_admin = || {
            caller.as_ref().is_ok_and(|&id| live.view.catalog().author(id).is_some_and(|it| it.grant.admin))
        };
        let is_checked = age.is_some_and(|age| age <= FRESH_CHECK) && is_admin();
        let mut driving = saving.driving.unwrap_or_default();
        // An attempt that lingers keeps rivals out, and can be asked for again and again.
        driving.pauses &= caller.is_ok();
        driving.remakes &= caller.is_ok();
        driving.is_new &= !saving.is_repeat;
        let is_bound = saving.if_stale == IfStale::Ignore && !saving.overrides_rules;
        let own_rules = match saving.terms.as_deref() {
            Some(ImportTerms::History { own_rules, .. }) => &own_rules[..],
            _ => &[],
        };
        Self {
            live,
            began: Instant::now(),
            saving,
            decoded,
            ops,
            under_way,
            token,
            if_stale: saving.if_stale,
            guard: is_bound.then(|| live.view.catalog().guard_without(own_rules)).flatten(),
            retractions: match saving.terms.as_deref() {
                Some(ImportTerms::Series { retractions, .. }) => retractions.clone(),
                _ => Vec::new(),
            },
            rests_on: Default::default(),
            has_copies: saving.is_repeat || saving.is_resent,
            is_checked,
            checked_until: age.map(|age| Instant::now() + FRESH_CHECK.saturating_sub(age)),
            driving,
            sender,
            caller,
            stalled: OnceCell::new(),
        }
    }

    /// Its operations that are acknowledged and new here, each with its outcome.
    pub fn acknowledged<'o>(
        &self,
        outcomes: &'o mut [Result<Saved>],
    ) -> impl Iterator<Item = (&'a Signed, Position, &'o mut Result<Saved>)> + use<'a, 'o> {
        let new = if self.is_import() { &[] } else { self.decoded };
        new.iter().zip(outcomes).filter_map(|(signed, outcome)| match (signed, &*outcome) {
            (Ok(signed), Ok(Saved::Acked(ack))) => Some((&**signed, ack.receipt.position, outcome)),
            _ => None,
        })
    }

    pub fn is_import(&self) -> bool {
        self.if_stale == IfStale::Ignore
    }
}
