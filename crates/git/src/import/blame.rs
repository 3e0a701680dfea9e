//! Who wrote each line of one version of a file.

use std::rc::Rc;

use bytes::Bytes;
use ogv_core::{
    EditId, FileId, FileView, Lines, Piece, Signed, Source, SourceIx, Span, count_lines, limits, split_lines,
};
use ogv_edit::{Change, diff_lines, is_binary, is_worded};
use rustc_hash::{FxHashMap, FxHashSet};

/// An edit that wrote lines.
#[derive(Debug)]
pub(super) struct Writer {
    pub source: Source,
    /// The file that can copy them. Any other has to write them again, and credit this edit.
    pub file: Option<FileId>,
}

#[derive(Clone, Debug)]
pub(super) enum Line {
    /// With its number among those that the edit wrote.
    By(Rc<Writer>, u32),
    /// The commit in hand wrote it, and that is not signed yet. With its place in the commit's version.
    New(u32),
    /// It is older than this import, and no longer in the tree.
    Lost,
}

/// What makes a line the same line wherever it stands, in a form that is quick to compare.
pub(super) type Key = (u128, u32, u32);

/// Runs of lines, each given by its first.
#[derive(Clone, Default)]
pub(super) struct Blame(Rc<[(Line, u32)]>);

/// Some bytes, and who wrote them.
#[derive(Clone, Default)]
pub(super) struct Text {
    pub bytes: Bytes,
    pub blame: Blame,
}

/// Whether an import always follows it line by line. Larger text is followed so for as long as it is stored as lines.
pub(super) fn is_text(bytes: &[u8]) -> bool {
    !is_binary(bytes) && !ogv_edit::outgrows_an_edit(bytes)
}

/// Whether it can be stored as lines, given several edits.
pub(super) fn can_have_lines(bytes: &[u8]) -> bool {
    let is_short = |line: &[u8]| line.len() <= limits::TEXT_FILE_BYTES;
    is_text(bytes)
        || !is_binary(bytes)
            && !ogv_edit::lacks_lines(bytes, bytes.len() as u64)
            && split_lines(bytes).all(is_short)
}

pub(super) fn has_text(view: &FileView) -> bool {
    view.lines.blob.is_none() && is_text(&view.lines.text)
}

impl Writer {
    pub fn of(signed: &Signed, index: u32, file: Option<FileId>) -> Self {
        Self { source: ogv_edit::predict::source_of(signed, index), file }
    }
}

impl Line {
    pub fn key(&self) -> Option<Key> {
        let Self::By(writer, number) = self else { return None };
        let EditId { op, index } = &writer.source.edit;
        Some((u128::from_le_bytes(*op.0.first_chunk()?), *index, *number))
    }

    fn plus(&self, offset: u32) -> Self {
        match self {
            Self::By(writer, number) => Self::By(writer.clone(), number.wrapping_add(offset)),
            Self::New(place) => Self::New(place.saturating_add(offset)),
            Self::Lost => Self::Lost,
        }
    }

    pub fn is_followed_by(&self, next: &Self) -> bool {
        match (self, next) {
            (Self::By(writer, number), Self::By(other, next)) => {
                Rc::ptr_eq(writer, other) && number + 1 == *next
            }
            (Self::New(place), Self::New(next)) => place.saturating_add(1) == *next,
            (this, next) => matches!((this, next), (Self::Lost, Self::Lost)),
        }
    }
}

impl Blame {
    pub fn of(lines: &[Line]) -> Self {
        Self(lines.chunk_by(Line::is_followed_by).map(|run| (run[0].clone(), run.len() as u32)).collect())
    }

    /// Of bytes that the commit in hand wrote.
    pub fn new(bytes: &[u8]) -> Self {
        let count = if is_text(bytes) { count_lines(bytes) } else { 1 };
        Self(Vec::from_iter((count > 0).then_some((Line::New(0), count))).into())
    }

    pub fn of_view(view: &FileView) -> Self {
        Self::of_origins(view, &view.lines.origins)
    }

    fn of_origins<'a>(view: &FileView, origins: impl IntoIterator<Item = &'a Span<SourceIx>>) -> Self {
        let mut writers = FxHashMap::default();
        let runs = origins.into_iter().map(|run| {
            let file = (view.copyable(*run) == *run && !view.is_lent(*run)).then_some(view.file);
            let writer = writers
                .entry(run.edit)
                .or_insert_with(|| Rc::new(Writer { source: view.source(run.edit).clone(), file }));
            (Line::By(writer.clone(), run.start), run.count)
        });
        Self(runs.collect())
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|run| run.1).sum()
    }

    pub fn runs(&self) -> &[(Line, u32)] {
        &self.0
    }

    pub fn lines(&self) -> Vec<Line> {
        self.0.iter().flat_map(|(first, count)| (0..*count).map(|offset| first.plus(offset))).collect()
    }

    pub fn has_new(&self) -> bool {
        self.0.iter().any(|run| matches!(run.0, Line::New(_)))
    }

    /// With what `written` knows of its new lines.
    pub fn with_new(&self, mut written: impl FnMut(u32) -> Option<Line>) -> Self {
        let mut lines = self.lines();
        for line in &mut lines {
            if let Line::New(place) = *line {
                *line = written(place).unwrap_or(Line::New(place));
            }
        }
        Self::of(&lines)
    }
}

impl Text {
    pub fn of(lines: &[(&[u8], Line)]) -> Self {
        let (texts, writers): (Vec<_>, Vec<_>) = lines.iter().cloned().unzip();
        Self { bytes: texts.concat().into(), blame: Blame::of(&writers) }
    }

    /// Some parts of a view, one after another.
    pub fn of_parts<'a>(view: &FileView, parts: impl Iterator<Item = &'a Lines> + Clone) -> Self {
        let bytes = Vec::from_iter(parts.clone().map(|part| &part.text[..])).concat().into();
        Self { bytes, blame: Blame::of_origins(view, parts.flat_map(|part| &part.origins)) }
    }

    pub fn lines(&self) -> Vec<(&[u8], Line)> {
        split_lines(&self.bytes).zip(self.blame.lines()).collect()
    }

    /// Whether each line has its own writer. Large text may be lines in one edit, and a blob in another.
    pub fn is_usable(&self) -> bool {
        let count = self.blame.count();
        (is_text(&self.bytes) || count > 1 && !is_binary(&self.bytes)) && count == count_lines(&self.bytes)
    }

    /// Whether it is large text that its writer has stored as a blob.
    pub fn is_written_whole(&self) -> bool {
        matches!(self.blame.runs(), [(Line::By(..), 1)]) && ogv_edit::outgrows_an_edit(&self.bytes)
    }
}

/// Gives each line of `bytes` to the first of `earlier` that has it, as `git blame` does with a commit's parents.
/// The others are what `rest` makes of their places. Unlike Git, it gives no line two places, which an undo could
/// not tell apart.
pub(super) fn trace(bytes: &[u8], earlier: &[&Text], rest: impl Fn(u32) -> Line) -> Vec<Line> {
    let mut found: Vec<Option<Line>> = vec![None; count_lines(bytes) as usize];
    for version in earlier.iter().filter(|version| version.is_usable()) {
        if found.iter().all(|line| line.as_ref().is_some_and(|line| !matches!(line, Line::Lost))) {
            break;
        }
        let (lines, length) = (version.blame.lines(), found.len());
        let placed = FxHashSet::from_iter(found.iter().flatten().filter_map(Line::key));
        let is_free = |line: &Line| placed.is_empty() || line.key().is_none_or(|key| !placed.contains(&key));
        let (end, mut old, mut new) =
            (Change { before: lines.len()..lines.len(), after: length..length }, 0, 0);
        for change in diff_lines(&version.bytes, bytes).into_iter().chain([end]) {
            let open = found[new..change.after.start].iter_mut().zip(&lines[old..]);
            open.filter(|(slot, line)| matches!(slot, None | Some(Line::Lost)) && is_free(line))
                .for_each(|(slot, line)| *slot = Some(line.clone()));
            (old, new) = (change.before.end, change.after.end);
        }
    }
    (0..).zip(found).map(|(place, line)| line.unwrap_or_else(|| rest(place))).collect()
}

/// A merge writes no line that a parent has, even where a diff does not pair the two.
pub(super) fn reuse(bytes: &[u8], lines: &mut [Line], parents: &[&Text]) {
    if !lines.iter().any(|line| matches!(line, Line::New(_))) {
        return;
    }
    let mut used = FxHashSet::from_iter(lines.iter().filter_map(Line::key));
    let mut spare = FxHashMap::<&[u8], Vec<Line>>::default();
    for (text, line) in parents.iter().filter(|it| it.is_usable()).flat_map(|parent| parent.lines()) {
        if line.key().is_some_and(|key| used.insert(key)) {
            spare.entry(text).or_default().push(line);
        }
    }
    spare.values_mut().for_each(|lines| lines.reverse());
    for (text, line) in split_lines(bytes).zip(lines).filter(|(_, line)| matches!(line, Line::New(_))) {
        if let Some(found) = spare.get_mut(text).and_then(Vec::pop) {
            *line = found;
        }
    }
}

/// Whether a line that is more than blank or punctuation is [`Line::Lost`].
pub(super) fn has_lost(bytes: &[u8], lines: &[Line]) -> bool {
    split_lines(bytes).zip(lines).any(|(text, line)| matches!(line, Line::Lost) && is_worded(text))
}

/// Finds who wrote lost lines, among the operations on their file: the edit that also wrote a neighbour, or else
/// the only one that wrote such a line.
pub(super) fn recall(bytes: &[u8], lines: &mut [Line], file: FileId, history: &[Signed]) {
    let (mut written, mut writers) = (FxHashMap::default(), FxHashMap::<&[u8], Option<Line>>::default());
    for signed in history {
        let edits = (0..).zip(signed.op.edits());
        for (index, edit) in edits.filter(|&(index, edit)| edit.file(EditId { op: signed.id, index }) == file)
        {
            let (writer, mut next) = (Rc::new(Writer::of(signed, index, Some(file))), 0);
            let is_own = |number: &u32| {
                !edit.terms().credits.iter().any(|it| (it.first..it.first + it.lines.count).contains(number))
            };
            for piece in edit.pieces() {
                let texts = if let Piece::Text(text) = piece { &text[..] } else { &[] };
                for (number, text) in (next..).zip(split_lines(texts)).filter(|(number, _)| is_own(number)) {
                    let line = Line::By(writer.clone(), number);
                    written.insert(line.key(), text);
                    writers.entry(text).and_modify(|only| *only = None).or_insert(Some(line));
                }
                next += piece.line_count();
            }
        }
    }
    let (texts, mut expected) = (Vec::from_iter(split_lines(bytes)), None::<Line>);
    let mut placed = FxHashSet::from_iter(lines.iter().filter_map(Line::key));
    let forwards = (0..lines.len()).map(|at| (at, 1));
    for (at, step) in forwards.chain((0..lines.len()).rev().map(|at| (at, u32::MAX))) {
        if matches!(lines[at], Line::Lost) {
            let beside = expected.filter(|line| written.get(&line.key()) == Some(&texts[at]));
            let found = beside.or_else(|| writers.get(texts[at])?.clone());
            lines[at] =
                found.filter(|line| line.key().is_some_and(|key| placed.insert(key))).unwrap_or(Line::Lost);
        }
        expected = lines[at].key().map(|_| lines[at].plus(step));
    }
}
