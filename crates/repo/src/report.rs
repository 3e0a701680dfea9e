//! Conflicts as plain data, the same for every interface.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::api::Author;
use ogv_core::{ConflictId, ConflictKind, EditId, Entry, FileId, FileView, Kind, Lines, OpId, Proposal};
use ogv_core::{RepoPath, Signed, Source, TrackKind, split_lines};
use ogv_edit::is_binary;
use serde::{Deserialize, Serialize};

use crate::{Authors, Seen};

/// Who made an operation, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    pub op: OpId,
    /// The vouched name if there is one, or else the signer's.
    pub author: String,
    /// The signer's grant.
    pub grant: OpId,
    pub kind: Kind,
    /// Who granted this agent its key.
    pub sponsor: Option<String>,
    /// For imported history: the signer, who only says that `author` wrote it.
    pub vouched_by: Option<String>,
    /// The author's clock, in milliseconds since 1970.
    pub stamp: u64,
}

impl Credit {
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
    pub id: ConflictId,
    pub kind: ConflictKind,
    /// The file, or the first contested one of a held change.
    pub file: FileId,
    /// Its path, or the last that it had.
    pub path: RepoPath,
    /// Every contested file's.
    pub paths: Vec<RepoPath>,
    /// Those in the tree first. An outline of a crowded conflict may have only some.
    pub contenders: Vec<Contender>,
    /// How many contenders it has.
    pub total: u32,
    /// False in an outline, which has no text, messages or labels.
    pub has_sides: bool,
    /// The whole file that a merge starts from. `None` in an outline, and for a large file.
    pub text: Option<Bytes>,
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
    Keep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contender {
    /// What a decision names to keep this one. Its operation or its author's name will do too.
    pub edit: EditId,
    pub credit: Credit,
    /// Whether it was applied. Its sides say whether others have rewritten its lines since.
    pub in_tree: bool,
    pub message: Option<String>,
    pub labels: BTreeMap<String, String>,
    pub proposes: Proposes,
    /// With [`Proposes::Name`], where it would put the file.
    pub entry: Option<Entry>,
    /// For a decision, the operations that it settles.
    pub settles: Vec<OpId>,
    /// What it does, in words, where its sides do not say.
    pub does: Option<String>,
    pub sides: Vec<Side>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proposes {
    Lines,
    Name,
    Delete,
    /// A decision against another edit.
    Drop,
    Malformed,
    /// Lines that did not fit in this report. It can be kept all the same.
    Omitted,
}

impl Proposes {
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
    pub path: RepoPath,
    /// The first line that stands in this stretch now, counted from 0.
    pub start: u32,
    /// The line after its last.
    pub end: u32,
    /// The stretch before the contest. Each text is `None` for a large file.
    pub base: Option<Bytes>,
    /// The stretch with this contender's change.
    pub text: Option<Bytes>,
    /// The stretch as it stands in the tree, which keeping a held contender replaces.
    pub now: Option<Bytes>,
    /// Who has written in the stretch since the contest, apart from the contenders.
    pub rewritten_by: Vec<Credit>,
    /// Up to [`CONTEXT`] lines above the stretch, and below it.
    pub above: Bytes,
    pub below: Bytes,
    /// For a large or binary file: the size and hash of `base`, and of `text`.
    pub opaque: [Option<(u64, ogv_core::Hash)>; 2],
}

/// The lines that a side shows around itself.
pub const CONTEXT: u32 = 3;

impl Conflict {
    pub fn names(&self, grant: OpId) -> bool {
        self.contenders.iter().any(|each| each.credit.grant == grant)
    }
}

/// Puts the conflicts of one view into reports.
pub(crate) struct Reporter<'a> {
    view: &'a FileView,
    authors: &'a Authors,
    /// With none, reports are outlines.
    operations: Option<&'a BTreeMap<OpId, Signed>>,
    /// Where each line of the view starts in its text, and where the last ends.
    offsets: Vec<usize>,
    /// The line after each run of origins.
    run_ends: Vec<u32>,
}

impl<'a> Reporter<'a> {
    pub fn outlines(view: &'a FileView, authors: &'a Authors) -> Self {
        Self { view, authors, operations: None, offsets: Vec::new(), run_ends: Vec::new() }
    }

    /// The view is of the whole file.
    pub fn with_sides(
        view: &'a FileView,
        authors: &'a Authors,
        operations: &'a BTreeMap<OpId, Signed>,
    ) -> Self {
        let ends = split_lines(&view.lines.text).scan(0, |end, line| {
            *end += line.len();
            Some(*end)
        });
        let run_ends = view.lines.origins.iter().scan(0, |end, run| {
            *end += run.count;
            Some(*end)
        });
        let offsets = [0].into_iter().chain(ends).collect();
        Self { view, authors, operations: Some(operations), offsets, run_ends: run_ends.collect() }
    }

    pub fn conflict(&self, conflict: &ogv_core::Conflict, seen: Seen) -> Conflict {
        let (view, has_sides) = (self.view, self.operations.is_some());
        let ops =
            BTreeSet::from_iter(conflict.contenders.iter().map(|each| view.source(each.source).edit.op));
        Conflict {
            id: conflict.id,
            kind: conflict.kind,
            file: view.file,
            path: view.last_entry.path.clone(),
            paths: vec![view.last_entry.path.clone()],
            contenders: conflict.contenders.iter().map(|each| self.contender(each, &ops)).collect(),
            total: conflict.contenders.len() as u32,
            has_sides,
            text: text_of(&view.lines).filter(|_| has_sides),
            suggested: if only_adds(conflict) { Suggested::All } else { Suggested::Keep },
            seen,
        }
    }

    fn contender(&self, contender: &ogv_core::Contender, contending: &BTreeSet<OpId>) -> Contender {
        let source = self.view.source(contender.source);
        let operation = self.operations.and_then(|all| all.get(&source.edit.op)).map(|signed| &signed.op);
        let settles =
            Vec::from_iter(contender.settles.iter().map(|(each, _)| self.view.source(*each).edit.op));
        let (proposes, entry, sides) = match &contender.proposal {
            Proposal::Hunks(sides) => (Proposes::Lines, None, &sides[..]),
            Proposal::Name(Some(entry)) => (Proposes::Name, Some(entry.clone()), &[][..]),
            Proposal::Name(None) => (Proposes::Delete, None, &[][..]),
            Proposal::Drop => (Proposes::Drop, None, &[][..]),
            Proposal::Malformed => (Proposes::Malformed, None, &[][..]),
            Proposal::Omitted => (Proposes::Omitted, None, &[][..]),
        };
        let does = match proposes {
            Proposes::Lines => sides.is_empty().then(|| "changed".into()),
            Proposes::Name => entry.as_ref().map(naming),
            Proposes::Delete => Some("deleted".into()),
            Proposes::Drop => Some(format!(
                "a decision to drop {}",
                Vec::from_iter(settles.iter().map(OpId::short)).join(", ")
            )),
            Proposes::Malformed => Some("malformed, so it can only be dropped".into()),
            Proposes::Omitted => Some("too large to show beside the others".into()),
        };
        let sides = sides.iter().filter(|_| self.operations.is_some());
        Contender {
            edit: source.edit,
            credit: Credit::of(source, self.authors),
            in_tree: contender.in_tree,
            message: operation.map(|op| op.message.clone()),
            labels: operation.map(|op| op.labels.clone()).unwrap_or_default(),
            proposes,
            entry,
            settles,
            does,
            sides: sides.map(|side| self.side(side, contending)).collect(),
        }
    }

    fn side(&self, side: &ogv_core::Side, contending: &BTreeSet<OpId>) -> Side {
        let (view, at) = (self.view, &side.at);
        let known =
            BTreeSet::from_iter(side.base.origins.iter().chain(&side.lines.origins).map(|run| run.edit));
        let first = self.run_ends.partition_point(|&end| end <= at.start);
        let runs = view.lines.origins[first..].iter().zip(&self.run_ends[first..]);
        let standing = runs.take_while(|(run, end)| !at.is_empty() && **end - run.count < at.end);
        let writers = BTreeSet::from_iter(standing.map(|(run, _)| run.edit));
        let others = writers.difference(&known).map(|&writer| view.source(writer));
        let others = others.filter(|source| !contending.contains(&source.edit.op));
        let around = |lines| if is_binary(&view.lines.text) { Bytes::new() } else { self.text(lines) };
        Side {
            path: view.last_entry.path.clone(),
            start: at.start,
            end: at.end,
            base: text_of(&side.base),
            text: text_of(&side.lines),
            now: view.lines.blob.is_none().then(|| self.text(at.clone())),
            rewritten_by: others.map(|source| Credit::of(source, self.authors)).collect(),
            above: around(at.start.saturating_sub(CONTEXT)..at.start),
            below: around(at.end..at.end + CONTEXT),
            opaque: [&side.base, &side.lines].map(opaque),
        }
    }

    fn text(&self, lines: std::ops::Range<u32>) -> Bytes {
        let offset = |line: u32| self.offsets[(line as usize).min(self.offsets.len() - 1)];
        self.view.lines.text.slice(offset(lines.start)..offset(lines.end))
    }
}

fn naming(entry: &Entry) -> String {
    let mode = match entry.mode {
        ogv_core::Mode::File => "file",
        ogv_core::Mode::Executable => "executable",
        ogv_core::Mode::Symlink => "symlink",
    };
    format!("named {} ({mode})", entry.path)
}

pub(crate) fn text_of(lines: &Lines) -> Option<Bytes> {
    lines.blob.is_none().then(|| lines.text.clone())
}

fn opaque(lines: &Lines) -> Option<(u64, ogv_core::Hash)> {
    match &lines.blob {
        Some(blob) => Some((blob.size, blob.hash)),
        None => is_binary(&lines.text).then(|| (lines.text.len() as u64, ogv_core::Hash::of(&lines.text))),
    }
}

/// Whether the held contenders whose sides are known keep all the text that they found.
fn only_adds(conflict: &ogv_core::Conflict) -> bool {
    let held = conflict.contenders.iter().filter(|each| !each.in_tree);
    let mut sides = held.flat_map(|each| match &each.proposal {
        Proposal::Hunks(sides) => &sides[..],
        _ => &[],
    });
    // An append to a file with no final newline replaces the last line, to end it.
    let adds = |side: &ogv_core::Side| {
        let (base, text) = (&side.base.text, &side.lines.text);
        let rest =
            text.strip_prefix(&base[..]).filter(|rest| rest.starts_with(b"\n") || rest.starts_with(b"\r\n"));
        opaque(&side.base).or(opaque(&side.lines)).is_none()
            && (base.is_empty() || !base.ends_with(b"\n") && rest.is_some())
    };
    conflict.kind == ConflictKind::Contended(TrackKind::Content)
        && sides.next().is_some_and(adds)
        && sides.all(adds)
}
