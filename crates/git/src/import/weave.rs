//! Follows each line of one file through the commits of a merge, as `git blame` would.
//!
//! A side branch's versions of the file are never in the tree. Its commits add and remove their lines in
//! the file as it stands, so that each line is first written by its own author. The merge then only has
//! to keep, drop or copy them.

use std::ops::Range;

use bytes::Bytes;
use gix::ObjectId;
use ogv_core::{EditId, FileId, FileView, Piece, Signed, Span, count_lines, split_lines};
use ogv_edit::predict::items;
use ogv_edit::{Change, diff, diff_lines};
use rustc_hash::{FxHashMap, FxHashSet};

/// Lines in remembered versions of one file. A version that is forgotten is matched up again by its text.
const REMEMBERED_LINES: usize = 4 << 20;

/// An index into `Weave::lines`.
type LineIx = u32;

/// The edit that wrote a line, and the line's number there.
pub(super) type Origin = (EditId, u32);

struct Line {
    text: Bytes,
    /// `None` until an edit has written it, or if that was before the stretch and the line has gone since.
    origin: Option<Origin>,
}

pub(super) struct Weave {
    lines: Vec<Line>,
    /// The file before the merge's first commit.
    start: Vec<LineIx>,
    /// The file with all that has been drafted.
    current: Vec<LineIx>,
    versions: FxHashMap<ObjectId, Vec<LineIx>>,
}

/// What a merge makes of the file.
pub(super) struct Target {
    lines: Vec<LineIx>,
    /// Lines from this one on are the merge's own.
    first_new: LineIx,
}

/// One of Git's versions of the file.
pub(super) type Text = (ObjectId, Bytes);
pub(super) type Splices = Vec<(Range<u32>, Vec<Piece>)>;

impl Weave {
    pub fn new(view: &FileView) -> Self {
        let text = &view.lines.text;
        let lines =
            Vec::from_iter(split_lines(text).map(|line| Line { text: text.slice_ref(line), origin: None }));
        let start = Vec::from_iter(0..lines.len() as LineIx);
        let mut weave = Self { lines, current: start.clone(), start, versions: FxHashMap::default() };
        weave.learn(view);
        weave
    }

    /// Takes the origins of the current lines from the view that holds them.
    pub fn learn(&mut self, view: &FileView) {
        for (&line, (source, index)) in self.current.iter().zip(items(&view.lines.origins)) {
            self.lines[line as usize].origin = Some((view.source(source).edit, index));
        }
    }

    pub fn text(&self) -> Bytes {
        self.join(&self.current)
    }

    /// Makes a side commit's change to the current lines, as far as it still fits them.
    pub fn replay(&mut self, parents: &[Text], (blob, text): &Text) -> Splices {
        if self.texts(&self.current).eq(split_lines(text)) {
            self.remember(*blob, self.current.clone());
            return Vec::new();
        }
        let parents = Vec::from_iter(parents.iter().map(|parent| self.version(parent)));
        let after = self.trace(text, &parents);
        let set = |lines: &[LineIx]| FxHashSet::from_iter(lines.iter().copied());
        let (kept, present) = (set(&after), set(&self.current));
        let parents = Vec::from_iter(parents.iter().map(|parent| set(parent)));

        let (mut added, mut anchor) = (FxHashMap::<_, Vec<LineIx>>::default(), None);
        for line in &after {
            if present.contains(line) {
                anchor = Some(*line);
            } else if !parents.iter().any(|parent| parent.contains(line)) {
                added.entry(anchor).or_default().push(*line);
            }
        }
        let mut target = added.remove(&None).unwrap_or_default();
        for line in &self.current {
            let removed = !kept.contains(line) && parents.iter().all(|parent| parent.contains(line));
            target.extend((!removed).then_some(line));
            target.extend(added.remove(&Some(*line)).unwrap_or_default());
        }
        // Each side may end the file without a newline, and only one of those lines can be last.
        let last = target.pop();
        target.retain(|&line| self.lines[line as usize].text.ends_with(b"\n"));
        target.extend(last);
        self.remember(*blob, after);
        self.change_to(target)
    }

    /// The lines of a merge's `text`. Each belongs to the first parent that has it, unless one parent has the
    /// whole text. With no parents, lines go to the file as the stretch found it.
    pub fn target(&mut self, parents: &[Text], text: &Bytes) -> Target {
        let whole = parents.iter().find(|parent| parent.1 == text);
        let mut earlier = Vec::from_iter(whole.into_iter().chain(parents).map(|parent| self.version(parent)));
        earlier.extend([self.start.clone(), self.current.clone()]);
        Target { first_new: self.lines.len() as LineIx, lines: self.trace(text, &earlier) }
    }

    /// Whether the merge brings back a line, more than blank or punctuation, that had left the tree.
    pub fn revives(&self, target: &Target) -> bool {
        let inherited = target.lines.iter().filter(|&&line| line < target.first_new);
        let mut unknown =
            inherited.map(|&line| &self.lines[line as usize]).filter(|line| line.origin.is_none());
        unknown.any(|line| line.text.iter().any(u8::is_ascii_alphanumeric))
    }

    /// Finds who wrote such lines: the edit that also wrote a neighbour, or else the only one that wrote them.
    pub fn recall(&mut self, target: &Target, written: &FxHashMap<Origin, &[u8]>) {
        let mut writers: FxHashMap<&[u8], Option<Origin>> = FxHashMap::default();
        for (&origin, &text) in written {
            writers.entry(text).and_modify(|only| *only = None).or_insert(Some(origin));
        }
        let forwards = target.lines.iter().map(|&line| (line, 1));
        let mut expected = None;
        for (ix, step) in forwards.chain(target.lines.iter().rev().map(|&line| (line, -1))) {
            let line = &mut self.lines[ix as usize];
            if line.origin.is_none() && ix < target.first_new {
                let beside = expected.filter(|origin| written.get(origin) == Some(&&line.text[..]));
                line.origin = beside.or_else(|| *writers.get(&line.text[..])?);
            }
            expected = line.origin.map(|(edit, index)| (edit, index.wrapping_add_signed(step)));
        }
    }

    pub fn finish(&mut self, target: Target) -> Splices {
        self.change_to(target.lines)
    }

    /// Makes the file `after` by one splice, which also covers all that differs between `before` and `after`,
    /// even where the file has `after`'s lines already.
    pub fn restate(mut self, before: &[u8], after: &Bytes) -> Splices {
        let target = self.target(&[], after).lines;
        let (mut head, mut tail, length) = (target.len(), target.len(), target.len());
        for change in diff(self.current.iter(), target.iter()).into_iter().chain(diff_lines(before, after)) {
            (head, tail) = (head.min(change.after.start), tail.min(length - change.after.end));
        }
        if self.current == target && before == after {
            return Vec::new();
        }
        vec![(head as u32..(self.current.len() - tail) as u32, self.pieces(&target[head..length - tail]))]
    }

    fn version(&mut self, (blob, text): &Text) -> Vec<LineIx> {
        if let Some(known) = self.versions.get(blob) {
            return known.clone();
        }
        let lines = self.trace(text, &[self.start.clone(), self.current.clone()]);
        self.remember(*blob, lines.clone());
        lines
    }

    fn remember(&mut self, blob: ObjectId, lines: Vec<LineIx>) {
        if self.versions.len() * lines.len() > REMEMBERED_LINES {
            self.versions.clear();
        }
        self.versions.entry(blob).or_insert(lines);
    }

    /// Gives each line of `text` the identity that it has in the first of `earlier` that holds it, or a new one.
    fn trace(&mut self, text: &[u8], earlier: &[Vec<LineIx>]) -> Vec<LineIx> {
        let texts = Vec::from_iter(split_lines(text));
        let mut found = vec![None; texts.len()];
        for version in earlier {
            if !found.contains(&None) {
                break;
            }
            let changes = diff_lines(&self.join(version), text);
            let (mut old, mut new) = (0, 0);
            let end = Change { before: version.len()..version.len(), after: texts.len()..texts.len() };
            for change in changes.into_iter().chain([end]) {
                for (slot, &line) in found[new..change.after.start].iter_mut().zip(&version[old..]) {
                    slot.get_or_insert(line);
                }
                (old, new) = (change.before.end, change.after.end);
            }
        }
        let mut add = |text| {
            self.lines.push(Line { text: Bytes::copy_from_slice(text), origin: None });
            self.lines.len() as LineIx - 1
        };
        found.into_iter().zip(texts).map(|(line, text)| line.unwrap_or_else(|| add(text))).collect()
    }

    fn change_to(&mut self, target: Vec<LineIx>) -> Splices {
        let changes = diff(self.current.iter(), target.iter()).into_iter();
        let splices = changes.map(|Change { before, after }| {
            (before.start as u32..before.end as u32, self.pieces(&target[after]))
        });
        let splices = splices.collect();
        self.current = target;
        splices
    }

    fn pieces(&self, lines: &[LineIx]) -> Vec<Piece> {
        let origin = |line: &LineIx| self.lines[*line as usize].origin;
        let runs = lines.chunk_by(|a, b| origin(a).map(|(edit, index)| (edit, index + 1)) == origin(b));
        let piece = |run: &[LineIx]| match origin(&run[0]) {
            Some((edit, start)) => Piece::Copy(Span { edit, start, count: run.len() as u32 }),
            None => Piece::Text(self.join(run)),
        };
        runs.map(piece).collect()
    }

    fn texts(&self, lines: &[LineIx]) -> impl Iterator<Item = &[u8]> {
        lines.iter().map(|&line| &self.lines[line as usize].text[..])
    }

    fn join(&self, lines: &[LineIx]) -> Bytes {
        Vec::from_iter(self.texts(lines)).concat().into()
    }
}

/// Every line that these operations wrote in a file.
pub(super) fn written(file: FileId, history: &[Signed]) -> FxHashMap<Origin, &[u8]> {
    let mut lines = FxHashMap::default();
    for signed in history {
        let edits = (0..).map(|index| EditId { op: signed.id, index }).zip(signed.op.edits());
        for (id, edit) in edits.filter(|(id, edit)| edit.file(*id) == file) {
            let mut next = 0;
            for piece in edit.pieces() {
                next += match piece {
                    Piece::Text(text) => {
                        lines.extend((next..).map(|index| (id, index)).zip(split_lines(text)));
                        count_lines(text)
                    }
                    Piece::Copy(span) => span.count,
                    Piece::Blob(_) => 1,
                };
            }
        }
    }
    lines
}
