//! One file's part of a draft: turns line numbers in a view into the gaps and slots that edits spend.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use ogv_core::{
    ConflictKind, Credit, Edit, EditId, Entry, FileView, Hunk, Level, Mode, OpId, Piece, Receipt, Rename,
    RepoPath, Result, Source, SourceIx, Span, Terms, TrackKind, fail,
};
use rustc_hash::FxHashSet;

use crate::drafting::surroundings::Surroundings;
use crate::text::line::{Line, LineId, each_line, join};
use crate::text::replacement::{Replacement, window};

#[derive(Clone, Debug, Default)]
pub(crate) struct FileDraft {
    pub edits: Vec<Edit>,
    /// Of the operations that the edits name.
    pub receipts: BTreeMap<OpId, Receipt>,
    /// The first and last of each run of gaps that the edits spend.
    pub spent: BTreeMap<u32, u32>,
    settled: BTreeSet<(EditId, TrackKind)>,
    /// The lines that its decisions have put in the file.
    pub placed: FxHashSet<LineId>,
    /// Those that they have taken out.
    pub taken_out: FxHashSet<LineId>,
    /// The last path of a file that was joined to this one, if the draft makes its held edits here.
    pub joined: Option<RepoPath>,
    pub copied: Copied,
    /// It settles a claimed edit, which only a claim may do.
    pub is_claimed: bool,
    /// For a claim that changes the lines of a file that is not firm: the edit that keeps its name.
    pub keeps_name: Option<Edit>,
    /// An undo's [mark](Self::mark), for when it changes other files and not this one. It is no reason for a claim.
    pub place: Option<Edit>,
    /// A claim keeps its name even if it does nothing else to it.
    pub is_occupant: bool,
    /// If its new name leaves it at its path in the tree, the stamp of the name that it has.
    pub stays_since: Option<u64>,
    /// The same, if it leaves that path.
    pub leaves_after: Option<u64>,
    /// Another file waits for that path, and would have it if the new name had a later stamp.
    pub is_awaited: bool,
    pub surroundings: Surroundings,
    /// The edit that gives a list's last line its newline. It is signed first, as an operation of its own.
    pub ending: Option<Edit>,
    /// The path that it claims as it was read, unless it is deleted.
    pub path_before: Option<RepoPath>,
    /// If it is deleted so as to open a conflict, the edits that the draft knows there. It may take out no other.
    pub known: BTreeSet<EditId>,
    /// Its path, if the draft changes its lines.
    pub path: Option<RepoPath>,
    /// Whether the lines that a decision leaves could be the target of a link.
    pub leaves_a_target: Option<bool>,
    /// It becomes a link or ceases to be one, which must not happen without the change to its lines.
    pub is_retyped: bool,
    /// It deletes a deleted file again, in order to open a conflict there.
    pub reopens_delete: bool,
    /// For a large text: its new bytes, and the file's gaps. Without claims it may have to go as a blob.
    pub whole: Option<(Bytes, Vec<Span>)>,
}

impl FileDraft {
    /// An edit of the view, which becomes a parent.
    pub fn refer(&mut self, view: &FileView, source: SourceIx) -> EditId {
        self.note(view.source(source))
    }

    pub fn note(&mut self, source: &Source) -> EditId {
        let known = self.receipts.entry(source.edit.op).or_default();
        // A credited writer comes with no receipt.
        *known = if *known == Receipt::default() { source.receipt } else { *known };
        source.edit
    }

    pub fn is_settled(&self, view: &FileView, source: SourceIx, track: TrackKind) -> bool {
        self.settled.contains(&(view.source(source).edit, track))
    }

    /// Keeps every edit of the draft from settling the file's `Create`.
    pub fn spare_creation(&mut self, view: &FileView) {
        self.settled.extend(TrackKind::BOTH.map(|track| (view.file.0, track)));
    }

    /// Whether a hunk at these lines would contend with one that the draft has already.
    pub fn touches(&self, at: &Range<u32>) -> bool {
        self.spent.range(..=at.end).next_back().is_some_and(|(_, &last)| last >= at.start)
    }

    /// The stretches within `at` that have each of its gaps which the draft does not spend yet.
    pub fn unspent(&self, at: Range<u32>) -> Vec<Range<u32>> {
        let (mut parts, mut start) = (Vec::new(), at.start);
        for (&first, &last) in self.spent.range(..=at.end).filter(|(_, last)| **last >= at.start) {
            parts.extend((start < first).then(|| start..first - 1));
            start = last + 1;
        }
        parts.extend((start <= at.end).then_some(start..at.end));
        parts
    }

    /// Adds one edit to the content. `replacements` are in order, and only touch if they can be joined.
    /// Returns the makers of the gaps that it spends.
    pub fn replace(
        &mut self,
        view: &FileView,
        replacements: Vec<Replacement>,
        settles: &[SourceIx],
    ) -> Result<BTreeSet<SourceIx>> {
        let replacements = self.keeping_newline(view, join_touching(replacements)?)?;
        let read = window(view);
        for Replacement { at, .. } in &replacements {
            require_within(view, &read, at)?;
            if let Some(joined) = self.joined.as_ref().filter(|_| self.touches(at)) {
                fail!(
                    Ambiguous, "the lines of the deleted {joined:?} are in {:?} now, and the change edits both in one place", view.last_entry.path;
                    "drop what is held, and make it again there"
                );
            } else if self.touches(at) {
                fail!(Invalid, "two changes to one file touch at line {}; make them one", at.start + 1);
            }
        }
        if self.entry() == Some(&None) {
            fail!(Invalid, "a file cannot be both deleted and changed; do one or the other");
        }
        self.path = Some(view.last_entry.path.clone());
        self.surroundings = Surroundings::of(view, &replacements);
        let (mut hunks, mut makers) = (Vec::new(), BTreeSet::new());
        let (mut runs, mut first) = (&view.gaps[..], view.first_line);
        let (mut credits, mut lines) = (Vec::new(), 0);
        for Replacement { at, pieces, credits: own } in replacements {
            credits.extend(own.into_iter().map(|it| Credit { first: it.first + lines, ..it }));
            lines += pieces.iter().map(Piece::line_count).sum::<u32>();
            let mut spends = Vec::new();
            while let [run, rest @ ..] = runs {
                let (from, to) = (at.start.max(first), (at.end + 1).min(first + run.count));
                if from < to {
                    makers.insert(run.edit);
                    let edit = self.refer(view, run.edit);
                    spends.push(Span { edit, start: run.start + from - first, count: to - from });
                }
                if first + run.count > at.end {
                    break;
                }
                (runs, first) = (rest, first + run.count);
            }
            self.spent.insert(at.start, at.end);
            hunks.push(Hunk { spends, lines: pieces });
        }
        let (terms, settles) =
            (self.begin(view, TrackKind::Content), self.settle(view, settles, TrackKind::Content));
        let (file, terms) = (view.file.0, Terms { credits, ..terms });
        self.edits.push(Edit::Content { file, hunks, settles, keeps: Vec::new(), terms });
        self.keep_name(view);
        Ok(makers)
    }

    /// If they remove all that follows a line whose newline is only lent, that line is written with it.
    fn keeping_newline(&mut self, view: &FileView, mut all: Vec<Replacement>) -> Result<Vec<Replacement>> {
        if let Some(Replacement { at, pieces, .. }) = all.last().filter(|_| !view.lent.is_empty())
            && pieces.is_empty()
            && at.end == view.total_lines
            && let Some(index) = at.start.checked_sub(view.first_line + 1)
            && let Some(last) =
                each_line(view, &view.lines).nth(index as usize).filter(|it| it.copy.is_none())
            && let at = (at.start - 1..at.start)
            && !self.touches(&at)
        {
            all.insert(all.len() - 1, replacement(view, self, at, &[last]));
            return join_touching(all);
        }
        Ok(all)
    }

    /// Changes the lines of a file that it deletes. The delete is signed last, so that it can have seen this edit.
    pub fn replace_before_deleting(
        &mut self,
        view: &FileView,
        replacements: Vec<Replacement>,
        settles: &[SourceIx],
    ) -> Result<()> {
        let delete = Vec::from_iter(self.edits.extract_if(.., |edit| edit.is_on(TrackKind::Name)));
        self.replace(view, replacements, settles)?;
        self.edits.extend(delete);
        self.keeps_name = None;
        Ok(())
    }

    /// Has a claim make the file firm.
    pub fn keep_name(&mut self, view: &FileView) {
        if !view.firm && view.in_tree {
            let (terms, keeps) = (self.begin(view, TrackKind::Name), vec![self.refer(view, view.named_by)]);
            let (file, settles) = (view.file.0, Vec::new());
            self.keeps_name = Some(Edit::Name { file, change: None, settles, keeps, terms });
        }
    }

    /// Makes each edit with hunks need `kept` too. One that needs two rivals can never apply, so it stays open.
    pub fn keep(&mut self, view: &FileView, kept: &BTreeSet<SourceIx>) {
        let kept = Vec::from_iter(kept.iter().map(|&source| self.refer(view, source)));
        for edit in &mut self.edits {
            if let Edit::Content { hunks, keeps, .. } = edit
                && !hunks.is_empty()
            {
                keeps.extend(&kept);
            }
        }
    }

    /// Drops the quiet copies of `makers`, which would otherwise open as conflicts once those are built on.
    pub fn drop_copies(&mut self, view: &FileView, track: TrackKind, makers: &BTreeSet<SourceIx>) {
        for &(applied, copy) in view.quiet_copies.iter().filter(|(applied, _)| makers.contains(applied)) {
            self.drop_edit(view, track, copy, &[applied]);
        }
    }

    /// One edit for each, so that a rival drop of one costs none of the others.
    pub fn drop_edit(&mut self, view: &FileView, track: TrackKind, dropped: SourceIx, keeps: &[SourceIx]) {
        if self.is_settled(view, dropped, track) {
            return;
        }
        let (file, terms, settles) =
            (view.file.0, self.begin(view, track), self.settle(view, &[dropped], track));
        let keeps = keeps.iter().map(|&kept| self.refer(view, kept)).collect();
        self.edits.push(match track {
            TrackKind::Content => Edit::Content { file, hunks: Vec::new(), settles, keeps, terms },
            TrackKind::Name => Edit::Name { file, change: None, settles, keeps, terms },
        });
    }

    /// An edit that changes nothing and contends with nothing, so that an undo has a place in the file's history.
    pub fn mark(&mut self, view: &FileView) -> Edit {
        let (terms, (hunks, settles, keeps)) = (self.begin(view, TrackKind::Content), Default::default());
        Edit::Content { file: view.file.0, hunks, settles, keeps, terms }
    }

    /// The name that the draft gives the file, if it gives one.
    pub fn entry(&self) -> Option<&Option<Entry>> {
        self.edits.iter().find_map(|edit| match edit {
            Edit::Name { change: Some(rename), .. } => Some(&rename.entry),
            _ => None,
        })
    }

    /// Gives the file a name, or none, in place of any that the draft gave it before.
    pub fn name(&mut self, view: &FileView, entry: Option<Entry>, settles: &[SourceIx]) -> Result<()> {
        let is_link = |entry: &Entry| entry.mode == Mode::Symlink;
        self.is_retyped = entry.as_ref().is_some_and(|entry| is_link(entry) != is_link(&view.last_entry));
        let stays = view.in_tree && entry.as_ref().is_some_and(|entry| entry.path == view.last_entry.path);
        self.stays_since = stays.then(|| view.source(view.named_by).stamp);
        self.leaves_after = (view.in_tree && !stays).then(|| view.source(view.named_by).stamp);
        let mut seen = BTreeSet::new();
        match &entry {
            Some(entry) => entry.path.check()?,
            None if !self.spent.is_empty() => {
                fail!(Invalid, "a file cannot be both changed and deleted; do one or the other")
            }
            None => {
                require_whole(view)?;
                seen.extend(view.gaps.iter().map(|run| self.refer(view, run.edit)));
            }
        }
        let (mut terms, mut settles) =
            (self.begin(view, TrackKind::Name), self.settle(view, settles, TrackKind::Name));
        if view.entry.is_none() && entry.is_some() {
            terms.after.extend(unseen_by_delete(view).map(|edit| self.refer(view, edit)));
        }
        self.edits.retain(|edit| match edit {
            Edit::Name { change: Some(_), settles: earlier, .. } => {
                settles.extend(earlier);
                false
            }
            _ => true,
        });
        let change = Rename {
            spends: self.refer(view, view.named_by),
            entry,
            seen: Vec::from_iter(seen),
            seen_short: Vec::new(),
        };
        self.edits.push(Edit::Name {
            file: view.file.0,
            change: Some(change),
            settles,
            keeps: Vec::new(),
            terms,
        });
        Ok(())
    }

    /// Has its delete come after an edit of its own. It follows another delete. It has seen a change to the lines,
    /// unless that takes over the gaps of one that it has not.
    pub fn see(&mut self, id: EditId, made: &Edit) {
        for edit in &mut self.edits {
            let Edit::Name { change: Some(Rename { spends, seen, .. }), .. } = edit else { continue };
            let mut spent = made.hunks().iter().flat_map(|hunk| &hunk.spends);
            if made.is_on(TrackKind::Name) {
                *spends = id;
            } else if spent.all(|span| seen.binary_search(&span.edit).is_ok()) {
                seen.insert(seen.partition_point(|it| *it < id), id);
            }
        }
    }

    /// Makes its delete one that has not seen these makers, so that their lines contend with it.
    pub fn unsee(&mut self, view: &FileView, makers: &[SourceIx]) {
        let unseen = BTreeSet::from_iter(makers.iter().map(|&maker| view.source(maker).edit));
        for edit in &mut self.edits {
            if let Edit::Name { change: Some(rename), .. } = edit {
                self.known.extend(rename.seen.iter().chain(&unseen).filter(|_| !unseen.is_empty()));
                rename.seen.retain(|maker| !unseen.contains(maker));
            }
        }
    }

    /// Rests the draft on the file's creation, and on the deepest edit of the track.
    pub fn begin(&mut self, view: &FileView, track: TrackKind) -> Terms {
        let deepest = if track == TrackKind::Content { view.deepest_content } else { view.deepest_name };
        self.refer(view, 0);
        Terms { after: vec![self.refer(view, deepest)], ..Terms::default() }
    }

    /// Sorted, so that two deciders who agree make equal edits, of which one is quiet.
    fn settle(&mut self, view: &FileView, sources: &[SourceIx], track: TrackKind) -> Vec<EditId> {
        let mut edits: Vec<EditId> = sources.iter().map(|&source| self.refer(view, source)).collect();
        edits.retain(|&edit| self.settled.insert((edit, track)));
        edits.sort_unstable();
        edits
    }
}

fn join_touching(replacements: Vec<Replacement>) -> Result<Vec<Replacement>> {
    let mut joined: Vec<Replacement> = Vec::with_capacity(replacements.len());
    for next in replacements {
        match joined.last_mut() {
            Some(last) if last.at.end > next.at.start => {
                fail!(Invalid, "two changes overlap at line {}; make them one", next.at.start + 1)
            }
            Some(last) if last.at.end == next.at.start => {
                last.at.end = next.at.end;
                let lines: u32 =
                    if next.credits.is_empty() { 0 } else { last.pieces.iter().map(Piece::line_count).sum() };
                last.credits
                    .extend(next.credits.into_iter().map(|it| Credit { first: it.first + lines, ..it }));
                last.pieces.extend(next.pieces);
            }
            _ => joined.push(next),
        }
    }
    Ok(joined)
}

pub(crate) fn require_lines(view: &FileView, at: &Range<u32>) -> Result<()> {
    require_within(view, &window(view), at)
}

fn require_within(view: &FileView, read: &Range<u32>, at: &Range<u32>) -> Result<()> {
    if at.start > at.end || at.end > view.total_lines {
        fail!(
            Invalid,
            "lines {at:?} (from 0) are not in a file of {} lines; read it again",
            view.total_lines
        );
    }
    if at.start < read.start || at.end > read.end {
        fail!(Invalid, "this needs lines {at:?} (from 0), and only {read:?} were read; read those first");
    }
    Ok(())
}

pub(crate) fn require_whole(view: &FileView) -> Result<()> {
    require_lines(view, &(0..view.total_lines))
}

/// The size of each run of lines that is copied, by its first line, where that is known.
#[derive(Clone, Debug, Default)]
pub(crate) struct Copied(BTreeMap<(EditId, u32), usize>);

impl Copied {
    pub fn note(&mut self, lines: Span, bytes: usize) {
        let known = self.0.entry((lines.edit, lines.start)).or_default();
        *known = bytes.max(*known);
    }

    pub fn join(&mut self, other: &Copied) {
        for (&(edit, start), &bytes) in &other.0 {
            self.note(Span { edit, start, count: 0 }, bytes);
        }
    }

    /// Its share of [`COPY_BYTES`]. Format 1 allows an eighth as much.
    pub fn weight(&self, lines: &Span, level: Level) -> usize {
        let bytes = self.0.get(&(lines.edit, lines.start)).copied().unwrap_or(0);
        if level >= Level::FORMAT_2 { bytes } else { 8 * bytes }
    }
}

/// Copies each line that this file has had, and credits each other one to its writer.
pub(crate) fn replacement(
    view: &FileView,
    draft: &mut FileDraft,
    at: Range<u32>,
    lines: &[Line],
) -> Replacement {
    let follows = |a: &Line, b: &Line| match (a.copy, b.copy) {
        (None, None) => a.id().map(|(writer, number)| (writer, number + 1)) == b.id(),
        (last, next) => last.map(|(edit, number)| (edit, number + 1)) == next,
    };
    let (mut made, mut first) = (Replacement::new(at, Vec::new()), 0);
    for run in lines.chunk_by(follows) {
        let (line, count) = (&run[0], run.len() as u32);
        made.pieces.push(match (line.copy, line.blob) {
            (Some((edit, start)), _) => {
                let span = Span { edit: draft.refer(view, edit), start, count };
                draft.copied.note(span, run.iter().map(|line| line.text.len()).sum());
                Piece::Copy(span)
            }
            (None, Some(blob)) => Piece::Blob(blob.clone()),
            (None, None) => Piece::Text(Bytes::from(join(run))),
        });
        if let (None, Some((writer, start))) = (line.copy, line.origin) {
            draft.note(writer);
            made.credits.push(Credit::new(first, writer, start, count));
        }
        first += count;
    }
    made
}

/// The edits of a deleted file that its delete had not seen. A change that restores the file names them, so that
/// its undo can tell them from those made since.
pub(crate) fn unseen_by_delete(view: &FileView) -> impl Iterator<Item = SourceIx> + use<> {
    // Each becomes a parent. With more, that undo leaves the file, and says so.
    const NAMED: usize = 32;
    let edited = view.conflicts.iter().filter(|it| it.kind == ConflictKind::DeletedAndEdited);
    let editors = edited.flat_map(|it| &it.contenders).filter(|each| !each.in_tree).map(|each| each.source);
    let traced = view.trace.iter().filter_map(|trace| trace.names.last()).flat_map(|named| &named.unseen);
    BTreeSet::from_iter(editors.chain(traced.copied())).into_iter().take(NAMED)
}
