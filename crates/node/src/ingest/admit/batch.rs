//! What admission works with: its parts, one call, and one operation of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{Driving, IfStale, ImportTerms, Saving};
use ogv_core::periods::FRESH_CHECK;
use ogv_core::{Cut, NodeId, OpId, PublicKey, ReceiptKey, Result, Signed, Token};
use ogv_view::Guard;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::Instant;

use crate::cluster::Peers;
use crate::feed::Feeds;
use crate::ingest::claims::Claims;
use crate::ingest::packer::Packer;
use crate::ingest::parents::{Finder, Parents};
use crate::ingest::rights::Rights;
use crate::ingest::staleness::{Checker, Finding};
use crate::query::Query;
use crate::scheduler::Scheduler;
use crate::views::LiveView;
use crate::vitals::Vitals;

pub struct Admission {
    pub(super) finder: Finder,
    pub(super) rights: Rights,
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
    pub(super) under_way: crate::ingest::binding::UnderWay,
    /// Held from the check of a series until the view has it.
    pub(super) extending: Mutex<()>,
    pub(super) vitals: Arc<Vitals>,
}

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
    pub ops: BTreeMap<OpId, Arc<Signed>>,
    pub token: &'a Token,
    pub if_stale: IfStale,
    /// The protected paths that bind it, if it is history.
    pub guard: Option<Arc<Guard>>,
    /// See [`ImportTerms::Series`].
    pub retractions: Vec<OpId>,
    /// The packs by which its files are outside protected paths.
    pub rests_on: parking_lot::Mutex<Cut>,
    /// Another node may have been sent its operations.
    pub has_copies: bool,
    pub is_checked: bool,
    /// Until when its sender's own check holds.
    pub checked_until: Option<Instant>,
    pub driving: Driving,
    /// The key that sends it.
    pub sender: PublicKey,
    /// Asked only if some grant has ended.
    pub stalled: OnceCell<Vec<(NodeId, Duration)>>,
}

impl<'a> Batch<'a> {
    pub fn new(
        live: &'a LiveView,
        (sender, is_in_force): (PublicKey, bool),
        saving: &Saving,
        decoded: &[Result<Arc<Signed>>],
        token: &'a Token,
    ) -> Self {
        let age = saving.checked_ms_ago.map(|age| Duration::from_millis(age.into()));
        let mut driving = saving.driving.unwrap_or_default();
        // An attempt that lingers keeps rivals out, and can be asked for again and again.
        driving.pauses &= is_in_force;
        driving.remakes &= is_in_force;
        driving.is_new &= !saving.is_repeat;
        let is_bound = saving.if_stale == IfStale::Ignore && !saving.overrides_rules;
        let own_rules = match saving.terms.as_deref() {
            Some(ImportTerms::History { own_rules, .. }) => &own_rules[..],
            _ => &[],
        };
        Self {
            live,
            began: Instant::now(),
            ops: decoded.iter().flatten().map(|signed| (signed.id, signed.clone())).collect(),
            token,
            if_stale: saving.if_stale,
            guard: is_bound.then(|| live.view.catalog().guard_without(own_rules)).flatten(),
            retractions: match saving.terms.as_deref() {
                Some(ImportTerms::Series { retractions, .. }) => retractions.clone(),
                _ => Vec::new(),
            },
            rests_on: Default::default(),
            has_copies: saving.is_repeat || saving.is_resent,
            is_checked: age.is_some_and(|age| age <= FRESH_CHECK),
            checked_until: age.map(|age| Instant::now() + FRESH_CHECK.saturating_sub(age)),
            driving,
            sender,
            stalled: OnceCell::new(),
        }
    }

    pub fn is_import(&self) -> bool {
        self.if_stale == IfStale::Ignore
    }
}
