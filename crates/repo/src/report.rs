//! Conflicts as plain data, the same for every interface.

use std::collections::BTreeMap;

use bytes::Bytes;
use ogv_core::api::Author;
use ogv_core::{ConflictId, ConflictKind, EditId, Entry, FileId, Kind, OpId, RepoPath, Source};
use serde::{Deserialize, Serialize};

use crate::{Authors, Seen};

/// Who made an operation, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// The operation.
    pub op: OpId,
    /// The vouched name if there is one, or else the signer's.
    pub author: String,
    /// The signer's grant.
    pub grant: OpId,
    /// Whether the signer is a person, an agent or a node.
    pub kind: Kind,
    /// Who granted this agent its key.
    pub sponsor: Option<String>,
    /// For imported history: the signer, who only says that `author` wrote it.
    pub vouched_by: Option<String>,
    /// The author's clock, in milliseconds since 1970.
    pub stamp: u64,
}

impl Credit {
    /// From an operation's fields, and the grant of its signer.
    pub fn new(op: OpId, signer: &Author, vouched: Option<&str>, stamp: u64) -> Self {
        let name = &signer.grant.name;
        Self {
            op,
            author: vouched.unwrap_or(name).into(),
            grant: signer.id,
            kind: signer.grant.kind,
            sponsor: signer.sponsor.clone(),
            vouched_by: vouched.map(|_| name.clone()),
            stamp,
        }
    }

    /// `authors` has the source's grant.
    pub fn of(source: &Source, authors: &Authors) -> Self {
        Self::new(source.edit.op, authors.get(source.author), source.vouched.as_deref(), source.stamp)
    }
}

/// An open conflict, in outline or with its sides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conflict {
    /// It stays the same while the conflict is open.
    pub id: ConflictId,
    /// What the contest is about.
    pub kind: ConflictKind,
    /// The file, or the first contested one of a held change.
    pub file: FileId,
    /// Its path, or the last that it had.
    pub path: RepoPath,
    /// Every contested file's.
    pub paths: Vec<RepoPath>,
    /// How many files a held change has, contested or not. For any other conflict, one.
    pub files: u32,
    /// Those in the tree first. A held change is one contender. An outline of a crowded conflict may have only some.
    pub contenders: Vec<Contender>,
    /// How many contenders it has.
    pub total: u32,
    /// False in an outline, which has no text, messages or labels.
    pub has_sides: bool,
    /// The whole file that a merge starts from. `None` in an outline, and for a large file.
    pub text: Option<Bytes>,
    /// The choice that most likely fits.
    pub suggested: Suggested,
    /// What was shown. A decision takes this, and covers nothing newer.
    pub seen: Seen,
}

/// The decision to offer first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Suggested {
    /// Every contender only adds lines, so keeping one would lose the others'.
    All,
    /// One contender should be kept.
    Keep,
}

/// One of the edits, or whole changes, that a conflict names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contender {
    /// What a decision names to keep this one. Its operation or its author's name will do too, if no other has that.
    pub edit: EditId,
    /// Who made it.
    pub credit: Credit,
    /// Whether it was applied. Its sides say whether others have rewritten its lines since.
    pub in_tree: bool,
    /// Its operation's message. `None` in an outline.
    pub message: Option<String>,
    /// Its operation's labels. Empty in an outline.
    pub labels: BTreeMap<String, String>,
    /// What sort of thing it wants.
    pub proposes: Proposes,
    /// With [`Proposes::Name`], where it would put the file.
    pub entry: Option<Entry>,
    /// For a decision, the operations that it settles.
    pub settles: Vec<OpId>,
    /// What it does, in words, where its sides do not say.
    pub does: Option<String>,
    /// Each stretch that it would change. Empty in an outline.
    pub sides: Vec<Side>,
}

/// What sort of thing a contender wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proposes {
    /// Other lines, which its sides show.
    Lines,
    /// Another path or mode.
    Name,
    /// That the file is deleted.
    Delete,
    /// A decision against another edit.
    Drop,
    /// Nothing that can be applied, so it can only be dropped.
    Malformed,
    /// Lines that did not fit in this report. It can be kept all the same.
    Omitted,
}

impl Proposes {
    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Lines => "lines",
            Self::Name => "name",
            Self::Delete => "delete",
            Self::Drop => "drop",
            Self::Malformed => "malformed",
            Self::Omitted => "omitted",
        }
    }
}

/// One contender's version of a stretch of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// The file that the stretch is in.
    pub path: RepoPath,
    /// The first line that stands in this stretch now, counted from 0.
    pub start: u32,
    /// The line after its last.
    pub end: u32,
    /// The stretch before the contest. Each text is `None` for a large file.
    pub base: Option<Bytes>,
    /// The stretch with this contender's change. For an applied one that has been taken back here, it is `base`.
    pub text: Option<Bytes>,
    /// The stretch as it stands in the tree, which keeping a held contender replaces, but for what others have only
    /// added. In a very crowded conflict, only the first sides in a stretch have it.
    pub now: Option<Bytes>,
    /// Who has written in the stretch since the contest, apart from the contenders, or removed an applied one's lines.
    /// In a very crowded conflict, only the first sides in a stretch name them all.
    pub rewritten_by: Vec<Credit>,
    /// Up to [`CONTEXT`] lines above the stretch.
    pub above: Bytes,
    /// Likewise below it.
    pub below: Bytes,
    /// For a large or binary file: the size and hash of `base`, and of `text`.
    pub opaque: [Option<(u64, ogv_core::Hash)>; 2],
    /// Another contender is built on this one, and its sides have this change too.
    #[serde(skip)]
    pub is_built_on: bool,
}

/// The lines that a side shows around itself.
pub const CONTEXT: u32 = 3;

impl Conflict {
    /// Whether one of the contenders that it lists was signed under this grant.
    pub fn names(&self, grant: OpId) -> bool {
        self.contenders.iter().any(|each| each.credit.grant == grant)
    }
}
