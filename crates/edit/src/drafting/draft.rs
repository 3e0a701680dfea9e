//! Changes to any number of files, gathered before they are signed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use ogv_core::{
    Age, Basis, Blob, Contender, Edit, EditId, Entry, FileId, FileView, Hash, Manner, Mode, OpId, Piece,
    Receipt, RepoPath, Result, Source, SourceIx, Span, TrackKind, fail, limits, split_lines,
};

use crate::drafting::hunks::{Copied, FileDraft, replacement, require_lines, require_whole};
use crate::drafting::purposes::{Deciding, Findings, Undoing};
use crate::drafting::rewrite::Rewrite;
use crate::drafting::split::outgrows_an_edit;
use crate::text::line::{Line, ending, finished, is_same_text, lines_of, unmarked};
use crate::text::moved_records::{moved_records, spending};
use crate::text::replacement::Replacement;
use crate::{Account, Change, Sparse, diff_lines, is_binary, lacks_lines, substituted};

/// What will become one visible change. Calls about one file's content must share one view of it.
/// A call that changes nothing adds nothing.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub(crate) created: Vec<Edit>,
    /// Boxed, as a map of even one has room for eleven.
    pub(crate) changed: BTreeMap<FileId, Box<FileDraft>>,
    /// The bytes of blobs whose chunks are still to be cut and signed.
    pub(crate) unchunked: BTreeMap<Hash, Bytes>,
    pub(crate) receipts: BTreeMap<OpId, Receipt>,
    /// Settled edits that an undo signs again, to wait in a conflict. Those of a held change are under its decision.
    pub(crate) reopened: BTreeMap<Option<OpId>, Vec<Edit>>,
    /// Besides what its files' drafts know.
    pub(crate) copied: Copied,
    /// Files that may end up in a conflict over their path, because the draft means them to.
    pub tolerant: BTreeSet<FileId>,
    pub undoing: Sparse<Undoing>,
    pub findings: Sparse<Findings>,
    pub deciding: Sparse<Deciding>,
    /// The least stamp that it should be signed with.
    pub not_before: u64,
    /// The same for an undo that names files after their deletes. Its edits show that order too, so it can do without.
    pub after_deletes: u64,
    pub claiming: Claiming,
    pub account: Account,
}

impl Draft {
    pub fn new() -> Self {
        Self::default()
    }

    /// Whether one key signed both, which may have been renewed between them.
    pub fn have_one_author(&self, a: &Source, b: &Source) -> bool {
        a.author == b.author
            || self
                .findings
                .keys
                .get(&a.author)
                .is_some_and(|key| self.findings.keys.get(&b.author) == Some(key))
    }

    /// Whether it may hold an edit of this existing file.
    pub fn changes(&self, file: FileId) -> bool {
        self.changed.contains_key(&file)
    }

    pub fn is_empty(&self) -> bool {
        self.created.is_empty()
            && self.reopened.is_empty()
            && self.changed.values().all(|file| file.edits.is_empty())
    }

    /// Adds a file. The caller has checked that no file has its path.
    pub fn create(&mut self, entry: Entry, bytes: impl Into<Bytes>) -> Result<()> {
        entry.path.check().and(check_mode(entry.mode))?;
        let content = self.whole(bytes.into())?;
        self.created.push(Edit::Create { entry, content, terms: Default::default() });
        Ok(())
    }

    /// A blob of these bytes, whose chunks are signed with the draft.
    pub fn blob(&mut self, bytes: Bytes) -> Result<Blob> {
        let Piece::Blob(blob) = blob_of(&mut self.unchunked, bytes)? else { unreachable!("it makes a blob") };
        Ok(blob)
    }

    /// The bytes of a blob whose chunks are signed with the draft.
    pub fn bytes_of(&self, blob: &Blob) -> Option<&Bytes> {
        self.unchunked.get(&blob.hash)
    }

    /// Adds a file whose chunks the caller sends, from [`Signer::chunks`](crate::Signer::chunks).
    pub fn create_blob(&mut self, entry: Entry, blob: Blob) -> Result<()> {
        entry.path.check().and(check_mode(entry.mode))?;
        self.created.push(Edit::Create {
            entry,
            content: Some(Piece::Blob(blob)),
            terms: Default::default(),
        });
        Ok(())
    }

    /// Gives a file new bytes. Lines that stay keep their authors. Needs a view of the whole file.
    pub fn write(&mut self, view: &FileView, bytes: impl Into<Bytes>) -> Result<()> {
        self.write_as(view, bytes.into(), None)
    }

    /// Puts other text in some ranges of the bytes that were read, which are in order and apart, and makes some
    /// [splices](Draft::splice_all) with them. No line outside those ranges is taken to have changed.
    pub fn substitute(
        &mut self,
        view: &FileView,
        parts: &[(Range<usize>, &[u8])],
        splices: Vec<(Range<u32>, Bytes)>,
    ) -> Result<()> {
        let (old, first) = (&view.lines.text, view.first_line);
        let (new, quoted) = substituted(old, parts);
        let changes = Vec::from_iter(quoted.iter().flat_map(|it| &it.changes).cloned());
        if splices.is_empty() && require_whole(view).is_ok() {
            return self.write_as(view, new.into(), Some(changes));
        }
        let (moved, lines) = (moved_records(old, &new, &changes), Vec::from_iter(split_lines(&new)));
        let in_file = |at: Range<usize>| first + at.start as u32..first + at.end as u32;
        let as_splice = |Change { before, after }| (in_file(before), Bytes::from(lines[after].concat()));
        // What is quoted stays in one piece, so a splice at either end of it goes outside.
        let quoted =
            quoted.into_iter().map(|it| (in_file(it.lines), it.changes.into_iter().map(as_splice).collect()));
        let mut all: Vec<(_, Vec<_>)> =
            quoted.chain(splices.into_iter().map(|it| (it.0.clone(), vec![it]))).collect();
        all.sort_by_key(|(at, _)| (at.start, at.end));
        if let Some(pair) = all.windows(2).find(|pair| pair[1].0.start < pair[0].0.end) {
            fail!(Invalid, "two changes overlap at line {}; make them one", pair[1].0.start + 1);
        }
        self.splice_with(view, all.into_iter().flat_map(|(_, splices)| splices).collect(), &moved)
    }

    fn write_as(&mut self, view: &FileView, bytes: Bytes, changes: Option<Vec<Change>>) -> Result<()> {
        let replacements = self.rewrite(view, bytes.clone(), changes)?;
        self.replace(view, replacements, &[])?;
        if outgrows_an_edit(&bytes) && self.changes(view.file) {
            let gaps = view.gaps.iter().map(|run| Span {
                edit: view.source(run.edit).edit,
                start: run.start,
                count: run.count,
            });
            self.file(view).whole = Some((bytes, gaps.collect()));
        }
        Ok(())
    }

    /// Replaces a file by one whose chunks the caller sends. Needs a view of the whole file.
    pub fn write_blob(&mut self, view: &FileView, blob: Blob) -> Result<()> {
        require_whole(view)?;
        if view.lines.blob.as_ref().is_some_and(|old| old.hash == blob.hash) {
            return Ok(());
        }
        self.replace(view, vec![Replacement::new(0..view.total_lines, vec![Piece::Blob(blob)])], &[])
    }

    /// Replaces some lines, counted from 0 in the whole file, with no diff. The view needs only those
    /// lines and, to append, the last one: if that lacks its `\n`, it gets one.
    pub fn splice(&mut self, view: &FileView, lines: Range<u32>, text: impl Into<Bytes>) -> Result<()> {
        self.splice_all(view, [(lines, text.into())])
    }

    /// Several splices, numbered as in the view, that apply together or not at all.
    pub fn splice_all(
        &mut self,
        view: &FileView,
        splices: impl IntoIterator<Item = (Range<u32>, Bytes)>,
    ) -> Result<()> {
        self.splice_with(view, splices.into_iter().collect(), &[])
    }

    /// It also spends the gaps of the lines that have `moved`.
    fn splice_with(
        &mut self,
        view: &FileView,
        mut splices: Vec<(Range<u32>, Bytes)>,
        moved: &[Range<usize>],
    ) -> Result<()> {
        if view.lines.blob.is_some() {
            fail!(Invalid, "a large or binary file has no lines to replace; write it whole");
        }
        splices.retain(|(at, text)| at.start != at.end || !text.is_empty());
        splices.sort_by_key(|(at, _)| (at.start, at.end));
        let (count, end) = (splices.len(), view.total_lines);
        let mut replacements: Vec<Replacement> = Vec::with_capacity(count);
        for (index, (at, text)) in splices.into_iter().enumerate() {
            if text.last().is_some_and(|&byte| byte != b'\n') && (at.end < end || index + 1 < count) {
                fail!(Invalid, "only a file's last line may lack a newline; end the new text with one");
            }
            if at.start == end && end > 0 && replacements.last().is_none_or(|last| last.at.end < end) {
                require_lines(view, &(end - 1..end))?;
                let old = &view.lines.text;
                if !old.ends_with(b"\n") {
                    let start = memchr::memrchr(b'\n', old).map_or(0, |at| at + 1);
                    let ending = ending(&old[..start]).or(split_lines(&text).next().and_then(ending));
                    let finished = finished(&old[start..], ending.unwrap_or(b"\n"));
                    replacements.push(Replacement::new(end - 1..end, vec![Piece::Text(finished.into())]));
                }
            }
            replacements.push(Replacement::new(at, Vec::from_iter(text_piece(text))));
        }
        let file = self.file(view);
        let replacements = replacements.into_iter().map(|it| with_edges_credited(view, file, it)).collect();
        let replacements = spending(view, file, replacements, moved);
        self.replace(view, replacements, &[])
    }

    /// Like [`Draft::splice_all`], in order, for a caller that knows which lines to copy and sees to the
    /// newlines itself.
    pub fn splice_pieces(
        &mut self,
        view: &FileView,
        splices: impl IntoIterator<Item = (Range<u32>, Vec<Piece>)>,
    ) -> Result<()> {
        self.replace(
            view,
            splices.into_iter().map(|(at, pieces)| Replacement::new(at, pieces)).collect(),
            &[],
        )
    }

    /// Credits lines of the edit that was last drafted for a file's content, or with `None` of the last new file.
    /// They are counted through all that edit's pieces, and the caller vouches for their bytes.
    pub fn credit(&mut self, file: Option<FileId>, credits: Vec<ogv_core::Credit>) {
        let edit = match file {
            Some(file) => self
                .changed
                .get_mut(&file)
                .and_then(|it| it.edits.iter_mut().rfind(|it| !it.hunks().is_empty())),
            None => self.created.last_mut(),
        };
        edit.filter(|_| !credits.is_empty())
            .into_iter()
            .for_each(|edit| edit.terms_mut().credits = credits.clone());
    }

    /// Moves a file. It keeps its id, so concurrent edits follow it. The view needs no lines.
    pub fn rename(&mut self, view: &FileView, path: RepoPath) -> Result<()> {
        let entry = Entry { path, ..self.entry(view)? };
        self.set_entry(view, Some(entry))
    }

    /// The least stamp that it may have. Stamps order notes, so a directory's move follows the one that brought its files.
    pub fn least_stamp(&self) -> u64 {
        let names = self.changed.values().filter_map(|file| file.leaves_after).map(|it| it.saturating_add(1));
        let least = self.not_before.max(self.after_deletes);
        if self.notes().next().is_some() { names.fold(least, u64::max) } else { least }
    }

    /// The path that it gives a file.
    pub fn path_given(&self, file: FileId) -> Option<&RepoPath> {
        Some(&self.changed.get(&file)?.entry()?.as_ref()?.path)
    }

    pub fn chmod(&mut self, view: &FileView, mode: Mode) -> Result<()> {
        check_mode(mode)?;
        let entry = Entry { mode, ..self.entry(view)? };
        self.set_entry(view, Some(entry))
    }

    /// Needs a view of the whole file, as a delete says which edits it has seen.
    pub fn delete(&mut self, view: &FileView) -> Result<()> {
        self.set_entry(view, None)
    }

    /// Brings a deleted file back, with its lines and their authors.
    pub fn restore(&mut self, view: &FileView, entry: Entry) -> Result<()> {
        self.set_entry(view, Some(entry))
    }

    /// Keeps the change to a file's lines out of the tree until a decision, if it is built on edits that are
    /// held in `now`. Its depth would otherwise displace their rivals, just because the loser edited twice.
    /// It also keeps the held edits there that `view`, which it was made from, has. Keeping it then takes them too.
    /// `now` is a later view of the file, with its conflicts in outline at least.
    pub fn wait_with_held(&mut self, view: &FileView, now: &FileView) {
        let Some(file) = self.changed.get_mut(&now.file) else { return };
        let spans = file.edits.iter().flat_map(Edit::hunks).flat_map(|hunk| &hunk.spends);
        let makers = BTreeSet::from_iter(spans.map(|span| span.edit));
        let is_under = |each: &Contender| !each.in_tree && makers.contains(&now.source(each.source).edit);
        let on_lines = now.conflicts.iter().filter(|it| it.kind.track() == Some(TrackKind::Content));
        // What the two are built on may have been decided.
        let is_beside =
            |each: &Contender| each.builds_on.iter().any(|it| makers.contains(&now.source(*it).edit));
        let met = on_lines
            .filter(|conflict| conflict.contenders.iter().any(|each| is_under(each) || is_beside(each)))
            .flat_map(|it| &it.contenders);
        let had = BTreeSet::from_iter(view.gaps.iter().map(|run| view.source(run.edit).edit));
        let kept =
            met.filter(|each| each.in_tree || !is_under(each) && had.contains(&now.source(each.source).edit));
        file.keep(now, &BTreeSet::from_iter(kept.map(|each| each.source)));
    }

    /// Keeps its edits of one file out of the tree until a decision, as they are known to be contested.
    /// A claim takes no notice, and nor does a repository at level 0.
    pub fn wait(&mut self, file: FileId) {
        let edits = self.changed.get_mut(&file).into_iter().flat_map(|file| &mut file.edits);
        edits.for_each(|edit| edit.terms_mut().manner = Manner::Waits);
    }

    /// The same for the files that it creates.
    pub fn wait_created(&mut self) {
        self.created.iter_mut().for_each(|edit| edit.terms_mut().manner = Manner::Waits);
    }

    /// Whether it leaves a whole file as one line with no newline, which is what a link holds.
    pub fn leaves_a_target(&self, view: &FileView) -> bool {
        self.changed
            .get(&view.file)
            .and_then(|file| file.leaves_a_target)
            .unwrap_or_else(|| Rewrite::new(view).leaves_a_target())
    }

    /// Makes a change to other files, and adds it only if it succeeds.
    pub(crate) fn apart(&mut self, make: impl FnOnce(&mut Draft) -> Result<()>) -> Result<()> {
        let mut other = Draft { findings: self.findings.clone(), ..Draft::new() };
        make(&mut other).and_then(|()| self.join(other))
    }

    /// Adds a draft of other files.
    pub fn join(&mut self, other: Draft) -> Result<()> {
        if other.files().any(|file| self.changed.get(&file).is_some_and(|it| !it.edits.is_empty())) {
            fail!(Invalid, "a file is both decided and changed"; "do one, and then the other");
        }
        self.created.extend(other.created);
        self.changed.extend(other.changed.into_iter().filter(|(_, file)| !file.edits.is_empty()));
        self.unchunked.extend(other.unchunked);
        self.receipts.extend(other.receipts);
        self.copied.join(&other.copied);
        self.tolerant.extend(other.tolerant);
        other.deciding.into_inner().into_iter().for_each(|it| self.deciding.join(it));
        self.not_before = self.not_before.max(other.not_before);
        self.after_deletes = self.after_deletes.max(other.after_deletes);
        self.account.join(other.account);
        Ok(())
    }

    /// Lets a file in the tree keep its path, although the draft's claim gives another file one that clashes.
    /// Of two firm files, the one that was named first has the path.
    pub fn yield_to(&mut self, occupant: &FileView) {
        self.file(occupant).keep_name(occupant);
        self.file(occupant).is_occupant = true;
        self.not_before = self.not_before.max(occupant.source(occupant.named_by).stamp.saturating_add(1));
    }

    /// Notes the receipt of a parent that came from no view, such as a chunk that the caller sent.
    pub fn receipt(&mut self, op: OpId, receipt: Receipt) {
        self.receipts.insert(op, receipt);
    }

    pub(crate) fn file(&mut self, view: &FileView) -> &mut FileDraft {
        // It has lost its path already.
        self.tolerant.extend((view.entry.is_some() && !view.in_tree).then_some(view.file));
        let file = self.changed.entry(view.file).or_default();
        file.path_before = view.entry.as_ref().map(|entry| entry.path.clone());
        file
    }

    pub(crate) fn set_entry(&mut self, view: &FileView, entry: Option<Entry>) -> Result<()> {
        let file = self.file(view);
        if *file.entry().unwrap_or(&view.entry) != entry {
            file.name(view, entry, &[])?;
            file.drop_copies(view, TrackKind::Name, &BTreeSet::from([view.named_by]));
        }
        Ok(())
    }

    fn entry(&mut self, view: &FileView) -> Result<Entry> {
        match self.file(view).entry().unwrap_or(&view.entry) {
            Some(entry) => Ok(entry.clone()),
            None => fail!(Invalid, "the file is deleted; restore it first"),
        }
    }

    pub(crate) fn replace(
        &mut self,
        view: &FileView,
        replacements: Vec<Replacement>,
        settles: &[SourceIx],
    ) -> Result<()> {
        if !replacements.is_empty() {
            let file = self.file(view);
            let makers = file.replace(view, replacements, settles)?;
            file.drop_copies(view, TrackKind::Content, &makers);
        }
        Ok(())
    }

    /// What turns the view's content into `bytes`, by these changes if they are known.
    pub(crate) fn rewrite(
        &mut self,
        view: &FileView,
        bytes: Bytes,
        changes: Option<Vec<Change>>,
    ) -> Result<Vec<Replacement>> {
        require_whole(view)?;
        let old = &view.lines;
        if old.blob.as_ref().map_or_else(|| old.text == bytes, |blob| blob.hash == Hash::of(&bytes)) {
            return Ok(Vec::new());
        }
        if !has_lines(view, &bytes) {
            let pieces = Vec::from_iter(self.whole(bytes)?);
            return Ok(vec![Replacement::new(0..view.total_lines, pieces)]);
        }
        let changes = changes.unwrap_or_else(|| diff_lines(&old.text, &bytes));
        let moved = moved_records(&old.text, &bytes, &changes);
        let (mut lines, mut line, mut offset) = (split_lines(&bytes), 0, 0);
        let mut offset_of = |wanted: usize| {
            offset += lines.by_ref().take(wanted - line).map(<[u8]>::len).sum::<usize>();
            line = wanted;
            offset
        };
        let plain = |Change { before, after }| {
            let text = bytes.slice(offset_of(after.start)..offset_of(after.end));
            Replacement::new(before.start as u32..before.end as u32, Vec::from_iter(text_piece(text)))
        };
        let file = self.file(view);
        let replacements =
            changes.into_iter().map(plain).map(|it| with_edges_credited(view, file, it)).collect();
        Ok(spending(view, file, replacements, &moved))
    }

    /// A whole file as one piece, or none if it is empty.
    pub(crate) fn whole(&mut self, bytes: Bytes) -> Result<Option<Piece>> {
        if is_whole(&bytes) { blob_of(&mut self.unchunked, bytes).map(Some) } else { Ok(text_piece(bytes)) }
    }
}

fn check_mode(mode: Mode) -> Result<()> {
    if mode == Mode::Note {
        fail!(Invalid, "a file cannot have the mode `note`"; "use `file`, `executable` or `symlink`");
    }
    Ok(())
}

/// A blob whose chunks are cut when the draft is signed.
pub(crate) fn blob_of(unchunked: &mut BTreeMap<Hash, Bytes>, bytes: Bytes) -> Result<Piece> {
    let (size, hash) = (bytes.len() as u64, Hash::of(&bytes));
    if size > limits::FILE_BYTES {
        fail!(TooLarge, "a file has {size} bytes, and the limit is {}", limits::FILE_BYTES; "leave it out");
    }
    unchunked.insert(hash, bytes);
    Ok(Piece::Blob(Blob { size, hash, chunks: Vec::new() }))
}

/// Whether the view and `bytes` are both text, and so can be compared by lines.
pub(crate) fn has_lines(view: &FileView, bytes: &[u8]) -> bool {
    let whole = |bytes: &[u8]| is_binary(bytes) || is_whole(bytes);
    view.lines.blob.is_none() && !is_binary(&view.lines.text) && !whole(bytes)
}

/// Whether these bytes go as a blob. No operation can hold a line of several megabytes.
fn is_whole(bytes: &[u8]) -> bool {
    let is_long = |line: &[u8]| line.len() > limits::TEXT_FILE_BYTES;
    lacks_lines(bytes, bytes.len() as u64) || is_long(bytes) && split_lines(bytes).any(is_long)
}

/// The text at an end of a file. A line keeps its writer if it only gains or loses the final newline, or the byte-order
/// mark.
fn with_edges_credited(view: &FileView, draft: &mut FileDraft, plain: Replacement) -> Replacement {
    let [Piece::Text(text)] = &plain.pieces[..] else { return plain };
    let has_mark = plain.at.start == 0 && unmarked(text).and(unmarked(&view.lines.text)).is_some();
    let has_ending =
        plain.at.end >= view.total_lines && !(text.ends_with(b"\n") && view.lines.text.ends_with(b"\n"));
    if plain.at.is_empty() || !has_mark && !has_ending {
        return plain;
    }
    let mut old = lines_of(view, &view.lines);
    old.truncate(plain.at.end.saturating_sub(view.first_line) as usize);
    old.drain(..old.len().saturating_sub(plain.at.len()));
    let mut new = Vec::from_iter(split_lines(text).map(Line::new));
    if let Some(first) = old.first().filter(|_| has_mark) {
        if let Some(below) = new.iter_mut().find(|it| Some(&*it.text) == unmarked(&first.text)) {
            *below = first.with_text(below.text.clone());
        } else if let Some(same) = old.iter().find(|it| Some(&*it.text) == unmarked(&new[0].text)) {
            new[0] = same.with_text(new[0].text.clone());
        }
    }
    let is_same = |a: &Line, b: &Line| is_same_text(&a.text, &b.text);
    let finished = old
        .last()
        .filter(|last| last.is_unfinished())
        .and_then(|last| new.iter().position(|it| is_same(it, last)));
    if let (Some(at), Some(last)) = (finished, old.pop_if(|_| finished.is_some())) {
        new[at] = last.with_text(new[at].text.clone());
    }
    if let Some(last) = new.last_mut().filter(|last| last.is_unfinished() && last.origin.is_none())
        && let Some(same) = old.iter().rfind(|it| is_same(it, last))
    {
        *last = same.with_text(last.text.clone());
    }
    if new.iter().all(|line| line.origin.is_none()) {
        plain
    } else {
        replacement(view, draft, plain.at.clone(), &new)
    }
}

fn text_piece(text: Bytes) -> Option<Piece> {
    (!text.is_empty()).then_some(Piece::Text(text))
}

/// Whether and how a draft is claimed.
#[derive(Clone, Debug, Default)]
pub struct Claiming {
    /// Each file applies or waits alone, so there is no claim but for its moves and deletes, unless one cannot be avoided.
    pub each_file: bool,
    /// With `each_file`, not even moves and deletes are claimed. An import builds on each commit before that is saved.
    pub is_import: bool,
    /// It is claimed even if it has only one edit, so that it and a rival decision cannot both land.
    pub always: bool,
    /// It is a decision, which leaves no conflict if it cannot land. Nor does a change with a condition.
    pub withdraws: bool,
    /// It is held if it cannot land, even if it has a condition.
    pub holds: bool,
    /// It is signed in order to be held, and its author will void it.
    pub is_held: bool,
    /// The change's first attempt, unless this is it.
    pub first: Option<Age>,
    /// Edits of the change that are saved already: those of its parts, and of earlier attempts.
    pub listed: Vec<EditId>,
    pub read: Option<Basis>,
}
