//! The calls that nodes of different releases make to each other, so that a cluster can be upgraded one region at a time.
//!
//! Once released, no call here changes, nor its answer, and new ones go at the end. A call belongs here only if a promise
//! needs another region's answer to it. One whose refusal merely costs time is a plain [`PeerCall`].
//! `pact.txt` has their bytes. See `journal/upgrading-by-regions.md`.

#[cfg(test)]
mod frozen;

use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{Health, NodeStatus};
use ogv_core::{Cut, NodeId, OpId, Position, SignedLayout};
use serde::{Deserialize, Serialize};

use crate::clock::Times;
use crate::cluster::PeerCall;
use crate::cluster::ballot::{Motion, Vote};
use crate::feed::Frontier;
use crate::ingest::{Plea, Stage, Testimony, Word};

/// Each is answered with a `Result` of the [`Answer`] that `rpc/pact.rs` gives it.
#[derive(Serialize, Deserialize)]
pub enum Pact {
    Store(Bytes),
    Frontier,
    /// The first packs of some streams that no holder has, and that views have or need.
    Lost(Vec<Position>),
    /// All that the node's store holds or its view has applied.
    Reached,
    /// Answered once its disk has these packs.
    Synced(Cut),

    Condition,
    /// The machine's own clock, and the time that the node has kept.
    Clock,
    GetLayout,
    PutLayout(Box<SignedLayout>),
    /// Asks a seat for its vote on the next layout.
    Motion(Motion),
    /// What a seat has promised and accepted so far.
    Pledge,

    Publish(Plea),
    /// What this node is doing with each of these attempts of its own.
    Stages(Vec<OpId>),
    /// To a witness: what it has signed for this attempt, saved or not.
    Word(OpId),
    /// To a retired witness of this attempt: a cut with all that it will ever have signed for it.
    LastWord(OpId),
    /// To the driver of an attempt: this rival will not be published before that is over.
    Defers {
        older: OpId,
        younger: OpId,
    },
    /// Someone waits for these claims to end.
    Awaited(Vec<OpId>),

    /// Whether this pack of the node's own has been saved for so long.
    HasLongSaved(Position, Duration),
    /// Whether the node's view has had this pack for some seconds, or had it before the node started.
    HasStood(Position),
    /// A cut that has the node's holds of the late edits in these packs.
    Mended(Cut),

    /// Whether its view has applied these packs, and the edits that it had checked before have ended, after a short wait.
    Applies(Cut),
    /// How long each other seat of this group has not called it, unless the group is closed. It fails if its own packs are
    /// not being saved. From now on it seals no copy of these operations that has been checked already.
    Silences(u16, Vec<OpId>),
    /// This node means to take an operation whose grant has been expired for so long.
    Taking(OpId, Duration),
    /// It means to refuse these for good, as their grants have expired.
    Refusing(Vec<OpId>),

    /// Whether it has its turn to save imported commits. For some minutes it begins no other turn without asking this node the same.
    Extends,
}

/// Every type that a call is answered with. Only its content travels, as the caller knows which to expect.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    Done(()),
    Store(Bytes),
    Whether(bool),
    Cut(Cut),
    Operations(Vec<OpId>),
    Frontier(Frontier),
    Condition(Condition),
    Times(Times),
    Layout(Box<SignedLayout>),
    Vote(Vote),
    Testimony(Testimony),
    Stages(Vec<Option<Stage>>),
    Word(Option<Word>),
    Silences(Option<Vec<(NodeId, Duration)>>),
}

/// What every release says of a node's status. Of the metrics, nodes rely only on `release`, `feature_level`,
/// `supported_level`, `admits_format_1`, `client_connections` and `work_full_bytes`.
#[derive(Serialize, Deserialize)]
pub struct Condition {
    pub health: Health,
    pub layout_version: u64,
    pub cut: Cut,
    pub lag: u64,
    pub alarms: Vec<String>,
    pub metrics: std::collections::BTreeMap<String, f64>,
}

impl From<NodeStatus> for Condition {
    fn from(NodeStatus { health, layout_version, cut, lag, alarms, metrics, .. }: NodeStatus) -> Self {
        Self { health, layout_version, cut, lag, alarms, metrics }
    }
}

impl Condition {
    pub fn of(self, node: NodeId) -> NodeStatus {
        let Self { health, layout_version, cut, lag, alarms, metrics } = self;
        NodeStatus { node, health, layout_version, cut, lag, alarms, metrics, calls: Default::default() }
    }
}

impl From<Pact> for PeerCall {
    fn from(call: Pact) -> Self {
        Self::Pact(call)
    }
}
