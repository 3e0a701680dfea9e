//! What nodes ask each other.

use bytes::Bytes;
use ogv_core::api::Request;
use ogv_core::{
    Code, Cut, Error, FileId, NodeId, OpId, Position, PublicKey, Release, RepoPath, Result, ShardSet,
    StreamId, Token, codec, limits,
};
use ogv_view::Sought;
use serde::{Deserialize, Serialize};

use crate::cluster::{Ask, Pact};
use crate::scheduler::party::Party;

/// Each is answered with a `Result` of what its handler in `rpc/peers.rs` returns. All but the pact may change with each
/// release, so a node refuses them if the caller has another.
#[derive(Serialize, Deserialize)]
pub enum PeerCall {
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
    Serves(ShardSet),
    Audited {
        shards: ShardSet,
        fault: Option<String>,
    },
    Status,
    /// What a view has missed of one group.
    Parcels(FeedRequest),
    Ask(Token, Ask),
    /// How busy it has been, if its layout has this version.
    Load(u64),
    /// Whether this pack, of a stream that the node holds, came by an import.
    IsImported(Position),
    /// What the seats of its region know to be saved, once its store has this pack.
    Glance(Position),
    /// How long new work waits at the node, at its door and for its processor.
    Wait,
    /// It travels by itself: see [`PeerCall::encode`].
    #[serde(skip)]
    Pact(Pact),
}

/// Stands for the release in the head of a call that every release knows.
const PACT: Release = Release(0);

/// What a node says to a call that only its own release may make.
pub fn other_release() -> Error {
    Error::new(Code::Unavailable, "a node that was asked runs another release")
}

impl PeerCall {
    /// The caller, the callee, the caller's release, and the call. That head never changes.
    /// Then comes the party that this task works for, unless that is a landing.
    pub fn encode(&self, from: NodeId, to: NodeId, release: Release) -> Bytes {
        match self {
            Self::Pact(call) => codec::encode(&(from, to, PACT, call)).into(),
            call => match Party::current() {
                party if party == Party::default() => codec::encode(&(from, to, release, call)).into(),
                party => codec::encode(&(from, to, release, call, party)).into(),
            },
        }
    }

    /// The caller, the callee, the call and its party, for a node of the release `own`.
    pub fn decode(message: &[u8], own: Release) -> Result<(NodeId, NodeId, Self, Party)> {
        match codec::take(message)? {
            ((from, to, PACT), call) => Ok((from, to, Self::Pact(codec::decode(call)?), Party::default())),
            ((from, to, release), call) if release == own => match codec::take(call)? {
                (call, []) => Ok((from, to, call, Party::default())),
                (call, party) => Ok((from, to, call, codec::decode(party)?)),
            },
            _ => Err(other_release()),
        }
    }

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
            Self::Part { question, .. } => {
                matches!(question, Question::Changed { .. } | Question::Conflicts(_))
            }
            Self::Ask(
                _,
                Ask::Search { .. }
                | Ask::Changes { .. }
                | Ask::Summarise(..)
                | Ask::Trial { .. }
                | Ask::Condition(..),
            ) => true,
            Self::Ask(_, ask) => {
                matches!(ask, Ask::Conflicts(_) | Ask::Happened { .. } | Ask::Recall { .. } | Ask::Grep(_))
            }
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
