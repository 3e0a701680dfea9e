//! The calls that a node answers, whichever way they reach it. Any node answers any call.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::*;

/// What a client sends on a connection. The answer to either is a `Result<Response>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Proves that this connection holds `key`: a `Purpose::Connection` signature of its binding.
    /// Many keys may share a connection. Answered with `Reply::Slot`.
    Hello {
        key: PublicKey,
        signature: Signature,
    },
    Request {
        slot: u32,
        approach: Approach,
        request: Request,
    },
}

/// How a request came to a node, which decides whether it is taken now. It changes no answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Approach {
    /// How long the client has been trying to make this call.
    pub waited_ms: u32,
    /// It has another node to ask, so one that is catching up need not pass the request on.
    pub has_choice: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub token: Token,
    /// Answer exactly at the token, rather than at least at it.
    pub exact: bool,
    pub call: Call,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    /// The cut that was read, which stands for all of the request's token. For `Submit`, the request's
    /// token joined with the new pack. Further pages are asked for exactly at this.
    pub token: Token,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Path(RepoPath),
    /// Also finds a file that is deleted, or that lost its path to another.
    File(FileId),
}

/// Each call is answered by the [`Reply`] of the same name, or by `Done`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// The layout, which node this is, and the caller's grant.
    Welcome,
    /// Saves operations, parents first, and answers for each. Best sent to a node that takes writes.
    Submit(
        #[serde(deserialize_with = "codec::cut_short::<{ limits::SUBMISSIONS }, _, _, _>")] Vec<Submission>,
    ),
    /// Best sent to a node that serves the file's shard.
    Read {
        target: Target,
        wanted: Wanted,
    },
    /// The files within `scope`, in byte order of path, after `after`. Unless `recursive`, a
    /// directory directly beneath `scope` is one item.
    List {
        scope: RepoPath,
        recursive: bool,
        after: Option<RepoPath>,
        limit: u32,
    },
    /// The bytes of each file. Past a size it answers for a prefix of `files`, of at least one.
    Contents {
        files: Vec<FileId>,
    },
    /// The files within `scope`, then or now, that may differ between `since` and this cut, by ascending id.
    Changed {
        since: Token,
        scope: RepoPath,
        after: Option<FileId>,
        limit: u32,
    },
    /// The files within `scope` that have open conflicts, by ascending id, each with an outline of them
    /// and no lines. With `author`, only files in which a conflict names an edit by that grant.
    Conflicts {
        scope: RepoPath,
        author: Option<OpId>,
        after: Option<FileId>,
        limit: u32,
    },
    /// The operations on a file, children before parents.
    History {
        target: Target,
        skip: u32,
        limit: u32,
    },
    /// The operations in some packs of one stream that pass `filter`, newest first.
    Scan {
        stream: StreamId,
        packs: Range<u64>,
        filter: Filter,
        limit: u32,
    },
    /// Operations by id. Past a size it answers for a prefix of `ids`, of at least one.
    Operations {
        ids: Vec<OpId>,
    },
    /// The one operation whose id starts with these hexadecimal digits, of which there are at least two.
    Find {
        prefix: String,
    },
    /// Some saved packs of a stream, starting at `packs.start`: at least one.
    Packs {
        stream: StreamId,
        packs: Range<u64>,
    },
    /// Every stream's last pack in the cut.
    Cut,
    /// `Done`, with a token for all that has been acknowledged; or `Incomplete`, if a group is out of reach.
    Latest,
    /// `Done`, as soon as the node has more than the token, or after a few seconds.
    Wait,
    Authors {
        grants: Vec<OpId>,
    },
    /// Every grant, by ascending id.
    Grants {
        after: Option<OpId>,
    },
    /// Every tag or those of one name, by ascending stamp and id.
    Tags {
        name: Option<String>,
        after: Option<(u64, OpId)>,
    },
    /// From this node's region, but from another where a node of this one is down or behind.
    Digest,
    /// Of every node, as far as this one can tell.
    Status,
    /// `Done`. For admins.
    SetLayout(Box<SignedLayout>),
    /// As `Conflicts`, for those who poll: each file as it is now, at least at the token but at no one cut.
    /// That spares reducing every busy file again as it was a moment ago.
    Contested {
        scope: RepoPath,
        author: Option<OpId>,
        after: Option<FileId>,
        limit: u32,
    },
    /// As `Digest`, but from this node's region alone, for those who compare regions.
    OwnDigest,
    /// As `Latest`, but fails retryably unless every group says what it has acknowledged.
    Everything,
}

impl Call {
    /// What an overloaded node puts off first. Writes, read-backs and the reads for a decision finish
    /// something, and the later they are, the more edits collide.
    pub fn is_new_work(&self) -> bool {
        use Call::*;
        match self {
            Read { wanted, .. } => wanted.fates.is_empty() && wanted.conflicts == WantedConflicts::None,
            _ => matches!(
                self,
                List { .. } | Contents { .. } | Changed { .. } | History { .. } | Scan { .. } | Packs { .. }
            ),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Slot(u32),
    Done,
    Welcome(Box<Welcome>),
    Submit(Vec<Result<Ack>>),
    Read(Box<FileView>),
    List(Page<Listed>),
    Contents(Vec<Content>),
    Changed(Page<Changed>),
    Conflicts(Page<Conflicted>),
    History(Page<Summary>),
    /// `rest` is the packs that were not looked at.
    Scan {
        found: Vec<Summary>,
        rest: Range<u64>,
    },
    Operations(Vec<Stored>),
    Find(OpId),
    Packs(Vec<Pack>),
    Cut(Cut),
    Authors(Vec<Author>),
    Grants(Page<Author>),
    Tags(Page<Tagged>),
    Digest(Digests),
    Status(Vec<NodeStatus>),
    /// To any frame's request: the node is overloaded, and takes this one once it has waited so long in all.
    Later {
        waited_ms: u32,
    },
    /// To `Latest`: a replica group is cut off or has no majority, so the token may lack its newest work.
    Incomplete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub more: bool,
}

impl<T: Serialize> Page<T> {
    /// The first `limit` of `items`, or fewer once they come to [`limits::PAGE_BYTES`].
    pub fn of(mut items: Vec<T>, limit: usize) -> Self {
        let mut bytes = 0;
        let has_room = |item: &&T| {
            let before = bytes;
            bytes += codec::size(item);
            before < limits::PAGE_BYTES
        };
        let limit = items.iter().take(limit).take_while(has_room).count();
        let more = items.len() > limit;
        items.truncate(limit);
        Self { items, more }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Welcome {
    pub layout: SignedLayout,
    pub node: NodeId,
    pub caller: Author,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// [`Signed::bytes`].
    pub op: Bytes,
    /// For the parents, in their order. Any may be the default, or left off the end.
    pub receipts: Vec<Receipt>,
}

/// The operation is durable on a majority of a replica group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub op: OpId,
    pub receipt: Receipt,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub path: RepoPath,
    /// `None` for a directory.
    pub file: Option<(FileId, Mode)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Text(Bytes),
    Blob(Blob),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    pub file: FileId,
    /// Its place in the tree at `since`, if it had one.
    pub before: Option<Entry>,
    pub after: Option<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflicted {
    /// The file's path, or the last that it had.
    pub path: RepoPath,
    pub view: FileView,
}

/// An operation passes if it meets every condition given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    /// The name in the grant, or the vouched name.
    pub author: Option<String>,
    /// No operation has more than the limit, so a longer list passes none, whole or not.
    #[serde(deserialize_with = "codec::cut_short::<{ limits::LABELS }, _, _, _>")]
    pub labels: BTreeMap<String, String>,
    pub stamps: Option<Range<u64>>,
    /// It changes a file that is or was within this.
    pub scope: Option<RepoPath>,
}

/// An operation without its text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub id: OpId,
    pub position: Position,
    pub author: OpId,
    pub vouched: Option<String>,
    pub parents: Vec<OpId>,
    pub stamp: u64,
    pub message: String,
    pub labels: BTreeMap<String, String>,
    pub kind: OpKind,
    /// Each with its path, or the last that it had.
    pub files: Vec<(FileId, RepoPath)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpKind {
    Genesis,
    Grant,
    Revoke,
    Tag,
    Chunk,
    Edits,
    /// Edits, of which one or more settles another.
    Decision,
    Staged,
    Publish,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// [`Signed::bytes`].
    pub op: Bytes,
    pub receipt: Receipt,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// The grant's operation, which is what `Operation::author` holds.
    pub id: OpId,
    pub grant: Grant,
    /// The name of whoever granted this agent.
    pub sponsor: Option<String>,
    /// Its key is revoked, or its sponsor's is.
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tagged {
    pub op: OpId,
    pub author: OpId,
    pub stamp: u64,
    pub tag: Tag,
    /// For reading at it in the cluster where it was made.
    pub token: Token,
    /// Whether the cut that was read has its packs. They may be on their way, or another cluster's.
    pub is_here: bool,
    /// Where its own operation is stored.
    pub copies: Vec<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Ready,
    /// Serving, but not yet caught up with every member of its group: it is that group's one fault.
    Recovering,
    /// Catching up. It neither votes nor answers from its own data.
    Starting,
    Unreachable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub health: Health,
    pub layout_version: u64,
    /// What its view has applied.
    pub cut: Cut,
    /// Saved packs that it knows of and has not applied.
    pub lag: u64,
    /// What it found wrong with itself, such as a failed audit or disk.
    pub alarms: Vec<String>,
    /// Counters and gauges, by name. Counters end in `_total`.
    pub metrics: BTreeMap<String, f64>,
}
