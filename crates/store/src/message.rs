//! What stores say to each other. Stores of different releases do so during an upgrade, so none of it may change:
//! `crates/node/pact.txt` has its bytes.

use bytes::Bytes;
use ogv_core::{Position, Result, StreamId, codec, fail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::record::Record;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// Answered with records from `first` on. They are the same whoever sends them, so nobody is fenced.
    Fetch { stream: StreamId, first: u64, max_bytes: u32 },
    /// With the version of the sender's layout, and the label of each pushed record. Answered with an [`Answer`], once
    /// those are synced.
    Tell(Telling, u64, Vec<Bytes>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Telling {
    pub group: u16,
    pub report: Report,
    pub push: Option<Push>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    pub report: Report,
    pub word: Word,
    pub layout_version: u64,
}

/// Whether a seat's claims of saved packs take in all that was acknowledged with its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Word {
    None,
    /// They do since it started, but it may have lost what came before.
    Recovering,
    Ready,
    /// And its group is retired, and all that it has sealed is saved.
    Last,
    /// It has all that each seat had at its last word, so the group will never save more.
    Closed,
}

/// New records of the sender's own stream, which it has synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Push {
    pub stream: StreamId,
    pub records: Vec<Record>,
}

impl Telling {
    pub fn pushed(&self) -> impl Iterator<Item = Position> {
        let of_push = |push: &Push| {
            Vec::from_iter(push.records.iter().map(|it| Position { stream: push.stream, number: it.number }))
        };
        self.push.iter().flat_map(of_push)
    }
}

/// One start of one node. The greatest is the current one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    pub generation: u64,
    #[serde(with = "postcard::fixint::le")]
    pub random: u64,
}

/// Greeting, vote, gossip and heartbeat in one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The latest that the sender knows of each of the group's holders, itself included.
    pub incarnations: Vec<Incarnation>,
    /// Whether the receiver's incarnation has answered a call of the sender's.
    pub confirmed: bool,
    /// Whether the sender has a seat and has caught up. With `confirmed`, its claims are votes.
    pub voting: bool,
    /// Whether the sender's disk has never been level with the group.
    pub is_blank: bool,
    /// Whether an admin has called the sender's disk new.
    pub is_new_disk: bool,
    /// Whether it may be a mount point, which a volume will hide.
    pub is_provisional: bool,
    /// Whether the sender knows that the group has begun.
    pub is_founded: bool,
    /// Whether the sender's disk refuses packs that it is to hold.
    pub is_full: bool,
    /// Whether the sender's layout has the group retired.
    pub is_retired: bool,
    /// Whether the sender is sure that the seats are not all on old disks.
    pub is_assured: bool,
    /// Whether all of the sender's own unsaved packs have [stalled](ogv_core::periods::PACK_STALLED).
    pub has_stalled: bool,
    /// Whether one of those that it has synced may be acknowledged by a node that knows sooner that it is saved.
    pub is_publishing: bool,
    /// Counts the changes to the sender's streams.
    pub clock: u64,
    /// The latest `clock` that the sender has had from the receiver.
    pub heard: u64,
    /// The streams that changed since the last `clock` that the receiver is known to have heard.
    pub claims: Vec<Claim>,
    /// In a greeting, the last packs of the receiver's earlier streams that still wait for the sender's disk.
    pub unsynced: Vec<Position>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub stream: StreamId,
    /// Synced on the sender's disk, from the first pack to this one.
    pub held: u64,
    /// Known to be saved.
    pub saved: u64,
}

pub fn encode(value: &impl Serialize) -> Bytes {
    codec::encode(value).into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes)
}

/// Refuses records that were damaged on the way, or are not in a row.
pub fn check_records(stream: StreamId, records: &[Record]) -> Result<()> {
    let in_a_row = records.is_sorted_by(|a, b| a.number.checked_add(1) == Some(b.number));
    for record in records {
        if !in_a_row || !record.is_sound(stream)? {
            fail!(Corrupt, "pack {} of stream {stream:?} arrived damaged", record.number);
        }
    }
    Ok(())
}
