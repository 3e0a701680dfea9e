//! What nodes ask each other.

use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::Request;
use ogv_core::{
    Code, Cut, Error, FileId, OpId, Position, PublicKey, RepoPath, Result, ShardSet, SignedLayout, StreamId,
    Token, codec, limits,
};
use ogv_view::Sought;
use serde::{Deserialize, Serialize};

use crate::cluster::Ask;

use crate::cluster::ballot::Motion;

/// Each is answered with a `Result` of what its handler in `rpc/peers.rs` returns.
#[derive(Serialize, Deserialize)]
pub enum PeerCall {
    Store(Bytes),
    /// A client's request, which may be passed on `hops` more times.
    Answer {
        key: PublicKey,
        request: Request,
        hops: u8,
    },
    Locate {
        ops: Vec<OpId>,
        token: Token,
        exact: bool,
    },
    Find {
        first: OpId,
        last: OpId,
        token: Token,
    },
    Fetch(Vec<(OpId, Position)>),
    Summarise(Vec<(OpId, Position)>),
    Contents {
        files: Vec<FileId>,
        token: Token,
    },
    Part {
        shards: ShardSet,
        token: Token,
        question: Question,
    },
    Frontier,
    Serves(ShardSet),
    Audited {
        shards: ShardSet,
        fault: Option<String>,
    },
    Status,
    GetLayout,
    PutLayout(Box<SignedLayout>),
    /// What a view has missed of one group.
    Parcels(FeedRequest),
    /// Asks a seat for its vote on the next layout.
    Motion(Motion),
    /// What a seat has promised and accepted so far.
    Pledge,
    /// The first packs of some streams that no holder has, and that views have or need.
    Lost(Vec<Position>),
    Ask(Token, Ask),
    /// How busy it has been, if its layout has this version.
    Load(u64),
    /// Whether this pack, of a stream that the node holds, came by an import.
    IsImported(Position),
    /// Someone waits for these claims to end.
    Awaited(Vec<OpId>),
    /// All that the node's store holds or its view has applied.
    Reached,
    Publish(crate::ingest::Plea),
    /// What this node is doing with each of these attempts of its own.
    Stages(Vec<OpId>),
    /// To a retired witness of this attempt: a cut with all that it will ever have signed for it.
    LastWord(OpId),
    /// To a witness: what it has signed for this attempt, saved or not.
    Word(OpId),
    /// The machine's own clock, and the time that the node has kept.
    Clock,
    /// To the driver of an attempt: this rival will not be published before that is over.
    Defers {
        older: OpId,
        younger: OpId,
    },
    /// Answered once its disk has these packs.
    Synced(Cut),
    /// Whether its view has applied these packs, and the edits that it had checked before have ended, after a short wait.
    Applies(Cut),
    /// How long each other seat of this group has not called it, unless the group is closed. It fails if its own packs are
    /// not being saved. From now on it seals no copy of these operations that has been checked already.
    Silences(u16, Vec<OpId>),
    /// Whether this pack of the node's own has been saved for so long.
    HasLongSaved(Position, Duration),
    /// Whether the node's view has had this pack for some seconds, or had it before the node started.
    HasStood(Position),
    /// A cut that has the node's holds of the late edits in these packs.
    Mended(Cut),
    /// This node means to take an operation whose grant has been expired for so long.
    Taking(OpId, Duration),
    /// It means to refuse these for good, as their grants have expired.
    Refusing(Vec<OpId>),
    /// What the seats of its region know to be saved, once its store has this pack.
    Glance(Position),
    /// How long new work waits at the node, if it is overloaded.
    AdmissionDelay,
}

impl PeerCall {
    /// Whether it is one of the small reads of which a busy node asks thousands a second.
    pub fn is_question(&self) -> bool {
        matches!(self, Self::Ask(..) | Self::Locate { .. } | Self::Fetch(_))
    }

    /// What a view must have before it can answer.
    pub fn token(&self) -> Option<&Token> {
        match self {
            Self::Ask(token, _)
            | Self::Locate { token, .. }
            | Self::Find { token, .. }
            | Self::Contents { token, .. } => Some(token),
            _ => None,
        }
    }

    /// See [`Call::is_long_read`](ogv_core::api::Call::is_long_read).
    pub fn is_long_read(&self) -> bool {
        match self {
            Self::Answer { request, .. } => request.call.is_long_read(),
            Self::Contents { .. } | Self::Fetch(_) | Self::Summarise(_) => true,
            Self::Ask(
                _,
                Ask::Search { .. } | Ask::Changes { .. } | Ask::Summarise(..) | Ask::Trial { .. },
            ) => true,
            Self::Ask(_, ask) => matches!(ask, Ask::Conflicts(_) | Ask::Happened { .. } | Ask::Grep(_)),
            _ => false,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FeedRequest {
    pub group: usize,
    pub shards: ShardSet,
    /// What the view has received of the group's streams.
    pub after: Cut,
    /// The streams that it has no room for now.
    pub full: Vec<StreamId>,
    pub is_idle: bool,
}

/// What is asked of one view as a whole.
#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    Changed {
        since: Token,
        scope: RepoPath,
        after: Option<FileId>,
        limit: u32,
    },
    Conflicts(Sought),
    Sums,
    /// Nothing. The view gets ready for `Sums`, at a pace that leaves its requests their time.
    HashAhead,
}

pub fn reply<T: Serialize>(answer: Result<T>) -> Bytes {
    // Growing the buffer would take longer than measuring first.
    let bytes = codec::append(&answer, Vec::with_capacity(codec::size(&answer)));
    // One that does not fit a frame would close a connection that other calls are using.
    if bytes.len() > limits::FRAME_BYTES - 8 {
        let message = format!("the answer has {} bytes, too many for one message; ask for less", bytes.len());
        return reply::<()>(Err(Error::new(Code::TooLarge, message)));
    }
    bytes.into()
}
