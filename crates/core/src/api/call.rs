//! Every call, and every reply.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::*;
use crate::*;

/// Each call is answered by the [`Reply`] of the same name, or by `Done`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// The layout, which node this is, and the caller's grant.
    Welcome,
    /// Saves operations, parents first, and answers for each. Best sent to a node that takes writes.
    Save(Saving),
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
        /// The answer may be [`Reply::PackedContents`].
        packed: bool,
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
    /// As `Digest`, but from this node's region alone, for those who compare regions.
    OwnDigest,
    /// As `Latest`, but fails retryably unless every group says what it has acknowledged.
    Acknowledged,
    /// As `Acknowledged`, and every change with a condition that was pending then must end in time.
    Everything,
    /// `Incomplete` if the node has lost touch with a group, and otherwise `Done`. It asks no other node.
    Reach,
    /// Answered by `Reply::Answer`.
    Query(super::Query),
    /// The shard of the file at each path, and of the first files beneath each directory, as far as this node knows now.
    /// That only guides later calls.
    Shards {
        #[serde(deserialize_with = "codec::cut_short::<{ FILES_PER_READ }, _, _, _>")]
        paths: Vec<RepoPath>,
        #[serde(deserialize_with = "codec::cut_short::<{ Call::DIRECTORIES }, _, _, _>")]
        directories: Vec<RepoPath>,
    },
    /// `Cut`: the packs that stores hold. Any that the reply's token leaves out have been given up. For admins.
    Stranded,
    /// `Packs`: the first of these that can be read, in the cut or not, and perhaps more. For admins.
    StrandedPacks {
        stream: StreamId,
        packs: Range<u64>,
    },
    /// `Operations`, with no receipts: this node's copies of the nodes' grants, and of what those need. For admins.
    KeptGrants,
    /// `Cut`: the packs of the cut that are after none of these in the log.
    UpTo(Vec<Position>),
}

/// Which node answers a call without passing it on.
#[derive(Clone, Copy, Debug)]
pub enum Aim<'a> {
    Any,
    /// Any node of the caller's region, and no other.
    Home,
    /// One that stores packs.
    Writer,
    Shard(Shard),
    /// The one with the [mailbox](crate::Layout::mailboxes) for keys of this shard.
    Mailbox(Shard),
    /// The one with this file's shard, which only a view can look up.
    Path(&'a RepoPath),
    /// One that stores this stream.
    Stream(StreamId),
}

/// How long a call takes on a sound node, from the quickest to the slowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pace {
    /// It is answered from memory, or with a read or two of the disk.
    Quick,
    /// It waits for a round trip between regions.
    Round,
    /// It goes through many files or packs.
    Sweep,
    /// It may go through everything.
    Survey,
    /// It waits for something to happen.
    Poll,
}

impl Target {
    /// Where a call about this file is best sent.
    pub fn aim(&self) -> Aim<'_> {
        match self {
            Target::Path(path) => Aim::Path(path),
            Target::File(file) => Aim::Shard(Shard::of_file(*file)),
        }
    }
}

impl Call {
    /// The most that one [`Call::Shards`] asks about.
    pub const DIRECTORIES: usize = 4;

    /// Reads one file.
    pub fn read(target: Target, wanted: Wanted) -> Self {
        Call::Query(Query::Files {
            readings: vec![Reading { target, wanted, known: None }],
            conflicts_at_one_cut: false,
        })
    }

    /// Where it is best sent, and how long it takes there. Clients and nodes both route by this.
    pub fn aim(&self) -> (Aim<'_>, Pace) {
        use Call::*;
        let first = |shard: Option<Shard>| shard.map_or(Aim::Any, Aim::Shard);
        match self {
            Welcome | Cut | Reach | UpTo(_) | Shards { .. } | Find { .. } | Authors { .. } => {
                (Aim::Any, Pace::Quick)
            }
            Save(_) => (Aim::Writer, Pace::Round),
            Latest | Acknowledged | Everything => (Aim::Any, Pace::Round),
            History { target, .. } => (target.aim(), Pace::Sweep),
            Contents { files, .. } => (first(files.first().map(|&file| Shard::of_file(file))), Pace::Sweep),
            Operations { ids } => (first(ids.first().map(|&op| Shard::of_op(op))), Pace::Sweep),
            Scan { stream, .. } | Packs { stream, .. } | StrandedPacks { stream, .. } => {
                (Aim::Stream(*stream), Pace::Sweep)
            }
            List { .. } | Changed { .. } | Conflicts { .. } => (Aim::Any, Pace::Sweep),
            Grants { .. } | Tags { .. } | Status | SetLayout(_) | Stranded | KeptGrants => {
                (Aim::Any, Pace::Sweep)
            }
            Digest => (Aim::Any, Pace::Survey),
            OwnDigest => (Aim::Home, Pace::Survey),
            Wait => (Aim::Any, Pace::Poll),
            Query(query) => query.aim(),
        }
    }

    /// The operations that it saves.
    pub fn submissions(&self) -> Option<&[Submission]> {
        match self {
            Call::Save(Saving { ops, .. }) => Some(ops),
            _ => None,
        }
    }

    /// Whether it changes nothing and may take long, so that it is worth calling off when nobody waits for it.
    pub fn is_long_read(&self) -> bool {
        self.aim().1 >= Pace::Sweep && !matches!(self, Call::SetLayout(_))
    }

    /// What an overloaded node puts off first. Writes, read-backs and the reads for a decision finish
    /// something, and the later they are, the more edits collide.
    pub fn is_new_work(&self, exact: bool) -> bool {
        use Call::*;
        match self {
            Query(query) => query.is_new_work(exact),
            _ => matches!(
                self,
                List { .. } | Contents { .. } | Changed { .. } | History { .. } | Scan { .. } | Packs { .. }
            ),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Welcome(Box<Welcome>),
    Save(Vec<Result<Saved>>),
    List(Page<Listed>),
    Contents(Vec<Content>),
    /// The same list, encoded, as one Zstandard frame.
    PackedContents(bytes::Bytes),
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
    /// To any frame's request: the node is overloaded, and this one is to be sent again once it has waited so long in all.
    Later {
        waited_ms: u32,
    },
    /// To `Latest`: a replica group is cut off or has no majority, or a change with a condition is in doubt, so the token may lack the newest work.
    Incomplete,
    Answer(Answer),
    Shards(Vec<(RepoPath, Shard)>),
}

impl Reply {
    /// Whether a chain goes on after it.
    pub fn continues(&self) -> bool {
        match self {
            Reply::Save(outcomes) => outcomes.iter().all(|it| it.as_ref().is_ok_and(|it| it.ack().is_some())),
            Reply::Later { .. } => false,
            _ => true,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Welcome {
    pub layout: SignedLayout,
    pub node: NodeId,
    pub caller: Author,
}
