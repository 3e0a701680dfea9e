//! A file's lines while edits are laid over them. They are kept as runs, so an edit costs nothing for each line that it
//! leaves alone, and the text is put together once, at the end.

use std::ops::Range;

use bytes::Bytes;
use ogv_core::branch::{Origin, Row};
use ogv_core::{Blob, Carried, Edit, EditId, FileView, Lines, Piece, SourceIx, Span, lent_newline};
use rustc_hash::FxHashMap;

use crate::is_binary;

/// An origin, with a small number in place of its edit.
type Key = (u32, u32);

/// Some consecutive lines or gaps, of which any part can be taken.
trait Stretch: Copy {
    fn count(self) -> u32;
    fn part(self, from: u32, count: u32) -> Self;
}

impl Stretch for Span<SourceIx> {
    fn count(self) -> u32 {
        self.count
    }

    fn part(self, from: u32, count: u32) -> Self {
        Span { start: self.start + from, count, ..self }
    }
}

/// Lines that one edit wrote in a row, and that stand in a row in one of the sheet's texts.
#[derive(Clone, Copy)]
struct Run {
    origins: Span<SourceIx>,
    /// The number of that edit. Several sources of a view may stand for it.
    writer: u32,
    text: u32,
    /// The number of its first line in that text.
    first: u32,
}

impl Stretch for Run {
    fn count(self) -> u32 {
        self.origins.count
    }

    fn part(self, from: u32, count: u32) -> Self {
        Run { origins: self.origins.part(from, count), first: self.first + from, ..self }
    }
}

#[derive(Clone)]
struct Text {
    /// Empty for a blob.
    bytes: Bytes,
    blob: Option<Box<Blob>>,
    lines: u32,
}

#[derive(Clone, Default)]
pub(super) struct Sheet {
    runs: Vec<Run>,
    gaps: Vec<Span<SourceIx>>,
    texts: Vec<Text>,
    writers: FxHashMap<EditId, u32>,
    lines: u32,
}

/// Where a line stands: its number in the file, its run, and its number there.
#[derive(Clone, Copy, Default)]
struct Spot {
    line: u32,
    run: usize,
    offset: u32,
}

impl Sheet {
    /// The view has the whole file.
    pub fn of(view: &FileView) -> Self {
        let (blob, lines) = (view.lines.blob.clone().map(Box::new), view.total_lines);
        let texts = vec![Text { bytes: view.lines.text.clone(), blob, lines }];
        let mut sheet = Self { gaps: view.gaps.clone(), texts, ..Self::default() };
        for &origins in &view.lines.origins {
            let writer = sheet.writer(view.source(origins.edit).edit);
            sheet.runs.push(Run { origins, writer, text: 0, first: sheet.lines });
            sheet.lines += origins.count;
        }
        assert_eq!(sheet.lines, lines, "a branch is laid over whole files");
        sheet
    }

    fn writer(&mut self, edit: EditId) -> u32 {
        let next = self.writers.len() as u32;
        *self.writers.entry(edit).or_insert(next)
    }

    /// No line has the key of an origin whose edit the file has never met.
    fn key(&self, (edit, number): Origin) -> Key {
        (self.writers.get(&edit).copied().unwrap_or(u32::MAX), number)
    }

    fn keys(&self, lines: &Span) -> impl Iterator<Item = Key> + use<> {
        let (writer, start) = self.key((lines.edit, lines.start));
        (start..start + lines.count).map(move |number| (writer, number))
    }

    pub fn origins<'a>(&'a self, view: &'a FileView) -> impl Iterator<Item = Origin> + 'a {
        self.runs.iter().flat_map(|run| {
            let (Span { start, count, .. }, edit) = (run.origins, view.source(run.origins.edit).edit);
            (start..start + count).map(move |number| (edit, number))
        })
    }

    /// Each place where one of these lines stands, by key. It takes one pass, however many they are.
    fn find(&self, mut wanted: Vec<Key>) -> Vec<(Key, Spot)> {
        wanted.sort_unstable();
        wanted.dedup();
        let (mut found, mut line) = (Vec::new(), 0);
        for (run, &Run { writer, origins: Span { start, count, .. }, .. }) in self.runs.iter().enumerate() {
            let from = &wanted[wanted.partition_point(|key| *key < (writer, start))..];
            for &key in from.iter().take_while(|key| **key < (writer, start + count)) {
                found.push((key, Spot { line: line + (key.1 - start), run, offset: key.1 - start }));
            }
            line += count;
        }
        found.sort_by_key(|(key, _)| *key);
        found
    }

    /// The lines that each row removes, unless one does not stand exactly once. An entry needs only one neighbour.
    pub fn places(&self, rows: &[Row], is_entry: bool) -> Option<Vec<Range<u32>>> {
        let neighbours = rows.iter().flat_map(|row| [row.above, row.below.filter(|_| is_entry)]).flatten();
        let found = self.find(neighbours.map(|line| self.key(line)).collect());
        let place = |row: &Row| {
            let starts = match row.above {
                None => vec![Spot::default()],
                Some(above) => spots(&found, self.key(above))
                    .map(|it| Spot { line: it.line + 1, offset: it.offset + 1, ..it })
                    .collect(),
            };
            let mut lines =
                Vec::from_iter(starts.iter().filter(|it| self.goes_on(**it, row)).map(|it| it.line));
            if is_entry && lines.is_empty() {
                match row.below {
                    None => lines.push(self.lines),
                    Some(below) => lines.extend(spots(&found, self.key(below)).map(|it| it.line)),
                }
            }
            if is_entry && lines.is_empty() {
                lines.extend(starts.iter().map(|it| it.line));
            }
            let [start] = lines[..] else { return None };
            Some(start..start + row.removes.iter().map(|run| run.count).sum::<u32>())
        };
        rows.iter().map(place).collect()
    }

    /// How many of its lines an edit has first written.
    pub fn lines_by(&self, edit: EditId) -> u32 {
        let Some(writer) = self.writers.get(&edit) else { return 0 };
        self.runs.iter().filter(|run| run.writer == *writer).map(|run| run.count()).sum()
    }

    /// Whether it has the line of each mark, or else its gap.
    pub fn has_marks(&self, view: &FileView, marks: &[Row]) -> bool {
        if marks.is_empty() {
            return true;
        }
        let found = self.find(marks.iter().flat_map(|mark| mark.above).map(|line| self.key(line)).collect());
        let has_gap = |gap: &Span| {
            let mut runs =
                self.gaps.iter().filter(|run| (run.start..run.start + run.count).contains(&gap.start));
            runs.any(|run| view.source(run.edit).edit == gap.edit)
        };
        let stands = |line| spots(&found, self.key(line)).next().is_some();
        marks.iter().all(|mark| mark.above.is_some_and(stands) || mark.removes.iter().all(has_gap))
    }

    /// Whether the lines from there on are those that the row removes, and then the one below them.
    fn goes_on(&self, from: Spot, row: &Row) -> bool {
        let mut offset = from.offset;
        let mut standing = self.runs[from.run..].iter().flat_map(|&Run { writer, origins, .. }| {
            let numbers = origins.start + std::mem::take(&mut offset)..origins.start + origins.count;
            numbers.map(move |number| (writer, number))
        });
        row.removes.iter().flat_map(|run| self.keys(run)).all(|key| standing.next() == Some(key))
            && standing.next() == row.below.map(|line| self.key(line))
    }

    /// Whether the edit would leave one of the lines that it credits twice, and more often than that stands now.
    fn doubles(&mut self, edit: &Edit, places: &[Range<u32>]) -> bool {
        let credits = &edit.terms().credits;
        if credits.is_empty() {
            return false;
        }
        credits.iter().for_each(|credit| _ = self.writer(credit.lines.edit));
        let mut credited = Vec::from_iter(credits.iter().flat_map(|credit| self.keys(&credit.lines)));
        credited.sort_unstable();
        let found = self.find(credited.clone());
        let stays = |spot: &Spot| {
            places.get(places.partition_point(|at| at.end <= spot.line)).is_none_or(|at| spot.line < at.start)
        };
        credited.chunk_by(|a, b| a == b).any(|same| {
            same.len() + spots(&found, same[0]).filter(stays).count() > spots(&found, same[0]).count().max(1)
        })
    }

    fn is_unfinished(&self, run: &Run) -> bool {
        let text = &self.texts[run.text as usize];
        run.first + run.count() == text.lines && !text.bytes.ends_with(b"\n")
    }

    fn blob(&self, run: &Run) -> Option<&Blob> {
        self.texts[run.text as usize].blob.as_deref()
    }

    /// Whether it is a blob or a binary, to which no line can be added.
    pub fn is_opaque(&self) -> bool {
        let is_it = |run: &Run| self.blob(run).is_some() || is_binary(&self.texts[run.text as usize].bytes);
        self.runs.first().is_some_and(is_it)
    }

    /// Gives the last line its newline, as an entry below it does on main.
    fn end_last_line(&mut self) {
        if let Some(last) = self.runs.last().filter(|last| self.is_unfinished(last)) {
            let text = &mut self.texts[last.text as usize].bytes;
            *text = [text, lent_newline(text, [&text[..]])].concat().into();
        }
    }

    /// Puts each hunk's pieces in place of its lines, and says whether they fit. If not, no line has changed.
    /// The edit is the view's source `own`.
    pub fn write(
        &mut self,
        view: &mut FileView,
        own: SourceIx,
        edit: &Edit,
        hunks: Vec<(Range<u32>, &[Piece])>,
    ) -> bool {
        let (mut made, mut lines) = (Vec::with_capacity(hunks.len()), 0);
        for (index, (at, pieces)) in (0..).zip(hunks) {
            let (first, runs) = (lines, self.runs_of(view, own, edit, pieces, &mut lines));
            let count = lines - first + u32::from(!edit.is_entry());
            made.push((at, runs, [Span { edit: own, start: first + index, count }]));
        }
        made.sort_by_key(|(at, ..)| (at.start, at.end));
        let places = Vec::from_iter(made.iter().map(|(at, ..)| at.clone()));
        if !places.is_sorted_by(|a, b| a.end < b.start) || self.doubles(edit, &places) {
            return false;
        }
        let total = self.lines - places.iter().map(|at| at.end - at.start).sum::<u32>() + lines;
        for (at, runs, _) in &made {
            let followed = &runs[..runs.len().saturating_sub(usize::from(at.end == self.lines))];
            let appends = at.start == self.lines && !runs.is_empty();
            let above = self.runs.last().filter(|_| appends && !edit.is_entry());
            if followed.iter().chain(above).any(|run| self.is_unfinished(run))
                || total > 1 && runs.iter().any(|run| self.blob(run).is_some())
            {
                return false;
            }
        }
        if edit.is_entry() && places.last().is_some_and(|at| at.start == self.lines) {
            self.end_last_line();
        }
        let spent = |at: &Range<u32>| at.start..at.end + u32::from(!edit.is_entry());
        splice(&mut self.runs, made.iter().map(|(at, runs, _)| (at.clone(), &runs[..])));
        splice(&mut self.gaps, made.iter().map(|(at, _, gaps)| (spent(at), &gaps[..])));
        self.lines = total;
        true
    }

    /// `next` is the number, in the edit, of the first line of these pieces. Each credit becomes a source of the view.
    fn runs_of(
        &mut self,
        view: &mut FileView,
        own: SourceIx,
        edit: &Edit,
        pieces: &[Piece],
        next: &mut u32,
    ) -> Vec<Run> {
        let (credits, mut runs) = (&edit.terms().credits, Vec::new());
        for piece in pieces {
            let (bytes, blob) = match piece {
                Piece::Text(text) => (text.clone(), None),
                Piece::Blob(blob) => (Bytes::new(), Some(Box::new(blob.clone()))),
                Piece::Copy(_) => unreachable!("work that copies lines cannot be decoded"),
            };
            let (text, start, end) = (self.texts.len() as u32, *next, *next + piece.line_count());
            self.texts.push(Text { bytes, blob, lines: end - start });
            while *next < end {
                let origins = match credits
                    .get(credits.partition_point(|it| it.first + it.lines.count <= *next))
                {
                    Some(credit) if credit.first <= *next => {
                        let (writer, shift) =
                            (view.sources.len() as SourceIx, credit.first.wrapping_sub(credit.lines.start));
                        view.sources.push(credit.source());
                        view.carried.push(Carried { writer, by: own, shift });
                        let count = end.min(credit.first + credit.lines.count) - *next;
                        Span { edit: writer, start: next.wrapping_sub(shift), count }
                    }
                    later => Span {
                        edit: own,
                        start: *next,
                        count: later.map_or(end, |it| it.first.min(end)) - *next,
                    },
                };
                let writer = self.writer(view.source(origins.edit).edit);
                runs.push(Run { origins, writer, text, first: *next - start });
                *next += origins.count;
            }
        }
        runs
    }

    /// Gives the view these lines and gaps.
    pub fn finish(self, view: &mut FileView) {
        let mut starts = vec![Vec::new(); self.texts.len()];
        let mut bytes_of = |runs: &[Run]| {
            let (Text { bytes, lines, .. }, starts) =
                (&self.texts[runs[0].text as usize], &mut starts[runs[0].text as usize]);
            let (first, count) = (runs[0].first as usize, runs.iter().map(|run| run.count()).sum::<u32>());
            if count == *lines {
                return bytes.clone();
            }
            if starts.is_empty() {
                let ends = memchr::memchr_iter(b'\n', bytes).map(|at| at + 1);
                starts.extend([0].into_iter().chain(ends).chain([bytes.len()]));
            }
            bytes.slice(starts[first]..starts[first + count as usize])
        };
        let unbroken = self.runs.chunk_by(|a, b| (a.text, a.first + a.count()) == (b.text, b.first));
        let text = match &Vec::from_iter(unbroken.map(&mut bytes_of))[..] {
            [only] => only.clone(),
            parts => parts.concat().into(),
        };
        let follows = |a: &Run, b: &Run| a.origins.part(a.count(), b.count()) == b.origins;
        let whole = |runs: &[Run]| runs[0].origins.part(0, runs.iter().map(|run| run.count()).sum());
        let blob = self.runs.first().and_then(|run| self.blob(run)).cloned();
        view.lines = Lines { text, blob, origins: self.runs.chunk_by(follows).map(whole).collect() };
        (view.total_lines, view.gaps) = (self.lines, self.gaps);
    }
}

fn spots(found: &[(Key, Spot)], key: Key) -> impl Iterator<Item = Spot> {
    found[found.partition_point(|it| it.0 < key)..].iter().take_while(move |it| it.0 == key).map(|it| it.1)
}

/// Replaces some ranges of items, which are in order and apart. Only the runs from the first to the last are rebuilt.
fn splice<'a, S: Stretch + 'a>(runs: &mut Vec<S>, changes: impl Iterator<Item = (Range<u32>, &'a [S])>) {
    let mut changes = changes.peekable();
    let Some(start) = changes.peek().map(|(at, _)| at.start) else { return };
    // The run in hand, and the number of its first item.
    let (mut index, mut first) = (0, 0);
    while let Some(run) = runs.get(index).filter(|run| first + run.count() <= start) {
        (index, first) = (index + 1, first + run.count());
    }
    let (from, mut done, mut middle) = (index, first, Vec::new());
    for (at, new) in changes {
        while let Some(&run) = runs.get(index) {
            let kept = done.max(first)..at.start.min(first + run.count());
            middle.extend((!kept.is_empty()).then(|| run.part(kept.start - first, kept.end - kept.start)));
            if first + run.count() > at.end {
                break;
            }
            (index, first) = (index + 1, first + run.count());
        }
        middle.extend_from_slice(new);
        done = at.end;
    }
    middle.extend(runs.get(index).map(|run| run.part(done - first, first + run.count() - done)));
    runs.splice(from..runs.len().min(index + 1), middle);
}
