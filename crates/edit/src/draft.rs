//! Changes to any number of files, gathered before they are signed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use ogv_core::{
    Blob, ConflictKind, Contender, Edit, Entry, FileId, FileView, Hash, Mode, OpId, Piece, Receipt, RepoPath,
    Result, SourceIx, TrackKind, fail, limits, split_lines,
};

use crate::contest::in_tree;
use crate::hunks::{FileDraft, Replacement, require_lines, require_whole};
use crate::tie::chain_to_pause_for;
use crate::{Account, Change, diff_lines, is_binary, is_blob};

/// Past this, a diff's hunks could outgrow an operation, and it is sent as one hunk.
const MOST_HUNKS: usize = 50_000;

/// What will become one visible change. Calls about one file's content must share one view of it.
/// A call that changes nothing adds nothing.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub(crate) created: Vec<Edit>,
    pub(crate) changed: BTreeMap<FileId, FileDraft>,
    /// The bytes of blobs whose chunks are still to be cut and signed.
    pub(crate) unchunked: BTreeMap<Hash, Bytes>,
    pub(crate) receipts: BTreeMap<OpId, Receipt>,
    pub account: Account,
}

impl Draft {
    pub fn new() -> Self {
        Self::default()
    }

    /// Whether it may hold an edit of this existing file.
    pub fn changes(&self, file: FileId) -> bool {
        self.changed.contains_key(&file)
    }

    pub fn is_empty(&self) -> bool {
        self.created.is_empty() && self.changed.values().all(|file| file.edits.is_empty())
    }

    /// Adds a file. The caller has checked that no file has its path.
    pub fn create(&mut self, entry: Entry, bytes: impl Into<Bytes>) -> Result<()> {
        entry.path.check()?;
        let content = self.whole(bytes.into())?;
        self.created.push(Edit::Create { entry, content, terms: Default::default() });
        Ok(())
    }

    /// Adds a file whose chunks the caller sends, from [`Signer::chunks`](crate::Signer::chunks).
    pub fn create_blob(&mut self, entry: Entry, blob: Blob) -> Result<()> {
        entry.path.check()?;
        self.created.push(Edit::Create {
            entry,
            content: Some(Piece::Blob(blob)),
            terms: Default::default(),
        });
        Ok(())
    }

    /// Gives a file new bytes. Lines that stay keep their authors. Needs a view of the whole file.
    pub fn write(&mut self, view: &FileView, bytes: impl Into<Bytes>) -> Result<()> {
        let replacements = self.rewrite(view, bytes.into())?;
        self.replace(view, replacements, &[])
    }

    /// Replaces a file by one whose chunks the caller sends. Needs a view of the whole file.
    pub fn write_blob(&mut self, view: &FileView, blob: Blob) -> Result<()> {
        require_whole(view)?;
        if view.lines.blob.as_ref().is_some_and(|old| old.hash == blob.hash) {
            return Ok(());
        }
        self.replace(
            view,
            vec![Replacement { at: 0..view.total_lines, pieces: vec![Piece::Blob(blob)] }],
            &[],
        )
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
        if view.lines.blob.is_some() {
            fail!(Invalid, "a large or binary file has no lines to replace; write it whole");
        }
        let mut splices: Vec<_> = splices.into_iter().collect();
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
                    let last = &old[memchr::memrchr(b'\n', old).map_or(0, |at| at + 1)..];
                    let pieces = vec![Piece::Text([last, b"\n"].concat().into())];
                    replacements.push(Replacement { at: end - 1..end, pieces });
                }
            }
            replacements.push(Replacement { at, pieces: Vec::from_iter(text_piece(text)) });
        }
        let appends = matches!(&replacements[..], [only] if only.at.start == end) && !self.changes(view.file);
        match appends.then(|| chain_to_pause_for(view)).flatten() {
            Some(rival) => self.file(view).append_behind(view, replacements, rival),
            None => self.replace(view, replacements, &[]),
        }
    }

    /// Like [`Draft::splice_all`], in order, for a caller that knows which lines to copy and sees to the
    /// newlines itself.
    pub fn splice_pieces(
        &mut self,
        view: &FileView,
        splices: impl IntoIterator<Item = (Range<u32>, Vec<Piece>)>,
    ) -> Result<()> {
        self.replace(view, splices.into_iter().map(|(at, pieces)| Replacement { at, pieces }).collect(), &[])
    }

    /// Moves a file. It keeps its id, so concurrent edits follow it. The view needs no lines.
    pub fn rename(&mut self, view: &FileView, path: RepoPath) -> Result<()> {
        let entry = Entry { path, ..self.entry(view)? };
        self.set_entry(view, Some(entry))
    }

    pub fn chmod(&mut self, view: &FileView, mode: Mode) -> Result<()> {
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
    /// `now` is a later view of the file, with its conflicts in outline at least.
    pub fn wait_with_held(&mut self, now: &FileView) {
        let Some(file) = self.changed.get_mut(&now.file) else { return };
        let spans = file.edits.iter().flat_map(Edit::hunks).flat_map(|hunk| &hunk.spends);
        let makers = BTreeSet::from_iter(spans.map(|span| span.edit));
        let is_under = |each: &Contender| !each.in_tree && makers.contains(&now.source(each.source).edit);
        let on_lines =
            now.conflicts.iter().filter(|it| it.kind == ConflictKind::Contended(TrackKind::Content));
        let rivals = on_lines.filter(|conflict| conflict.contenders.iter().any(is_under)).flat_map(in_tree);
        file.keep(now, &BTreeSet::from_iter(rivals.map(|rival| rival.source)));
    }

    /// Notes the receipt of a parent that came from no view, such as a chunk that the caller sent.
    pub fn receipt(&mut self, op: OpId, receipt: Receipt) {
        self.receipts.insert(op, receipt);
    }

    pub(crate) fn file(&mut self, view: &FileView) -> &mut FileDraft {
        self.changed.entry(view.file).or_default()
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

    /// What turns the view's content into `bytes`.
    pub(crate) fn rewrite(&mut self, view: &FileView, bytes: Bytes) -> Result<Vec<Replacement>> {
        require_whole(view)?;
        let old = &view.lines;
        if old.blob.as_ref().map_or_else(|| old.text == bytes, |blob| blob.hash == Hash::of(&bytes)) {
            return Ok(Vec::new());
        }
        if !has_lines(view, &bytes) {
            let pieces = Vec::from_iter(self.whole(bytes)?);
            return Ok(vec![Replacement { at: 0..view.total_lines, pieces }]);
        }
        let mut changes = diff_lines(&old.text, &bytes);
        if let [first, .., last] = &changes[..]
            && changes.len() > MOST_HUNKS
        {
            let (before, after) = (first.before.start..last.before.end, first.after.start..last.after.end);
            changes = vec![Change { before, after }];
        }
        let (mut lines, mut line, mut offset) = (split_lines(&bytes), 0, 0);
        let mut offset_of = |wanted: usize| {
            offset += lines.by_ref().take(wanted - line).map(<[u8]>::len).sum::<usize>();
            line = wanted;
            offset
        };
        let replacement = |Change { before, after }| Replacement {
            at: before.start as u32..before.end as u32,
            pieces: Vec::from_iter(text_piece(bytes.slice(offset_of(after.start)..offset_of(after.end)))),
        };
        Ok(changes.into_iter().map(replacement).collect())
    }

    /// A whole file as one piece, or none if it is empty.
    fn whole(&mut self, bytes: Bytes) -> Result<Option<Piece>> {
        let size = bytes.len() as u64;
        if !is_blob(&bytes, size) {
            return Ok(text_piece(bytes));
        }
        if size > limits::FILE_BYTES {
            fail!(TooLarge, "a file has {size} bytes, and the limit is {}; leave it out", limits::FILE_BYTES);
        }
        let hash = Hash::of(&bytes);
        self.unchunked.insert(hash, bytes);
        Ok(Some(Piece::Blob(Blob { size, hash, chunks: Vec::new() })))
    }
}

/// Whether the view and `bytes` are both text, and so can be compared by lines.
pub(crate) fn has_lines(view: &FileView, bytes: &[u8]) -> bool {
    let whole = |bytes: &[u8]| is_binary(bytes) || is_blob(bytes, bytes.len() as u64);
    view.lines.blob.is_none() && !is_binary(&view.lines.text) && !whole(bytes)
}

fn text_piece(text: Bytes) -> Option<Piece> {
    (!text.is_empty()).then_some(Piece::Text(text))
}
