//! An image as its reader has it: unpacked, with its steps carried out.

use alloc::{borrow::Cow, vec, vec::Vec};
use core::ops::Range;

use bytes::Bytes;
use ogv_core::{Carried, EditId, FileView, ImageUpdate, ImageVersion, Lines, OpId, Result, SourceIx, Span};

use super::step::{Known, ROOM, Splice, Step, damaged, splice};
use super::{HASH_BYTES, MOST_SPLICES};
use crate::track::record::extend_spans;
use crate::{Map, Set};

/// A file's lines, their writers and its gaps. A client that keeps one is sent only what has changed since.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Picture {
    version: ImageVersion,
    /// Only those that the rest refers to, each edit once, but for a writer whom several credits name.
    sources: Vec<Known>,
    carried: Vec<Carried>,
    pub(super) lines: Lines,
    gaps: Vec<Span<SourceIx>>,
}

/// Reads some spans in order, by the numbers of the things that they stand for.
#[derive(Clone)]
struct Cursor<'a> {
    spans: &'a [Span<SourceIx>],
    /// The number of the first thing in `spans`.
    passed: u32,
}

impl Cursor<'_> {
    /// `wanted` must not start before any that was taken earlier.
    fn take(
        &mut self,
        mut wanted: Range<u32>,
        mut found: impl FnMut(Span<SourceIx>) -> Option<()>,
    ) -> Option<()> {
        while !wanted.is_empty() {
            let (span, skip) = (self.spans.first()?, wanted.start - self.passed);
            if skip >= span.count {
                (self.spans, self.passed) = (&self.spans[1..], self.passed + span.count);
                continue;
            }
            let count = (span.count - skip).min(wanted.len() as u32);
            found(Span { edit: span.edit, start: span.start + skip, count })?;
            wanted.start += count;
        }
        Some(())
    }
}

/// The part of `text` that holds so many lines.
pub(super) fn lines_of(text: &[u8], count: u32) -> Option<&[u8]> {
    let Some(last) = count.checked_sub(1) else { return Some(&[]) };
    // Counting whole stretches first is many times faster than finding each line in a large file.
    const STRETCH: usize = 512;
    let (mut start, mut rest) = (0, last as usize);
    while rest > STRETCH / 32
        && let Some(stretch) = text.get(start..start + STRETCH)
        && let Some(less) = rest.checked_sub(memchr::memchr_iter(b'\n', stretch).count())
    {
        (start, rest) = (start + STRETCH, less);
    }
    let ends = memchr::memchr_iter(b'\n', &text[start..]).map(|at| start + at + 1);
    let unfinished = text.last().filter(|&&byte| byte != b'\n').map(|_| text.len());
    Some(&text[..ends.chain(unfinished).nth(rest)?])
}

/// The number of a step, and how many sources the steps before it have.
#[derive(Clone, Copy, Default)]
struct StepAt(usize, usize);

/// What one splice put in.
struct Chunk<'a> {
    step: StepAt,
    gaps: Cursor<'a>,
    origins: Cursor<'a>,
    lines: u32,
    /// From the line with the number `line` on. Past the last line it may hold those of later splices.
    text: &'a [u8],
    line: u32,
}

fn total(spans: &[Span<SourceIx>]) -> Option<u32> {
    spans
        .iter()
        .try_fold(0u32, |sum, span| span.start.checked_add(span.count).and(sum.checked_add(span.count)))
}

/// Gives the sources of all the steps their numbers in the picture, in order of first use.
struct Renumbering<'a> {
    steps: &'a [Step<'a>],
    /// For the sources of each step in turn.
    numbers: Vec<Option<SourceIx>>,
    /// By edit, and for a credited writer, by the carrier and the shift too.
    known: Map<(EditId, Option<(SourceIx, u32)>), SourceIx>,
    /// The start of each operation that a step after the first refers to. Any other edit is in that one alone, and once.
    later: Set<u64>,
    sources: Vec<Known>,
    carried: Vec<Carried>,
}

fn start_of(known: &Known) -> u64 {
    u64::from_le_bytes(known.source.edit.op.0.as_chunks().0[0])
}

impl Renumbering<'_> {
    fn of(&mut self, step: StepAt, source: SourceIx) -> Option<SourceIx> {
        let Step { sources, carried, .. } = &self.steps[step.0];
        let (known, place) = (sources.get(source as usize)?, step.1 + source as usize);
        if let Some(number) = self.numbers[place] {
            return Some(number);
        }
        let credit =
            |source| carried.binary_search_by_key(&source, |it| it.writer).ok().map(|at| carried[at]);
        let carrier = match credit(source) {
            Some(Carried { by, .. }) if credit(by).is_some() => return None,
            Some(Carried { by, shift, .. }) => Some((self.of(step, by)?, shift)),
            None => None,
        };
        let mut add = || {
            let writer = self.sources.len() as SourceIx;
            self.carried.extend(carrier.map(|(by, shift)| Carried { writer, by, shift }));
            self.sources.push(known.clone());
            writer
        };
        let number = match carrier.is_none() && !self.later.contains(&start_of(known)) {
            true => add(),
            false => *self.known.entry((known.source.edit, carrier)).or_insert_with(add),
        };
        self.numbers[place] = Some(number);
        Some(number)
    }
}

impl Picture {
    /// `old` is the picture whose version the read named, if it named one.
    pub fn updated(old: Option<&Picture>, update: &ImageUpdate) -> Result<Picture> {
        let (mut room, mut steps) = (ROOM, Vec::with_capacity(if update.steps.is_empty() { 1 } else { 4 }));
        steps.push(match (&update.base, old) {
            (Some(base), _) => Step::read(base, &mut room)?.0,
            (None, Some(old)) if update.steps.is_empty() => return Ok(old.clone()),
            (None, Some(old)) => old.as_base(),
            (None, None) => return Err(damaged()),
        });
        let mut rest = &update.steps[..];
        while !rest.is_empty() {
            let (step, after) = Step::read(rest, &mut room)?;
            rest = after.get(HASH_BYTES..).ok_or_else(damaged)?;
            steps.push(step);
        }
        let (mut picture, text) = Self::after(&steps, update.version).ok_or_else(damaged)?;
        picture.lines.text = match (&text[..], &update.base) {
            // Most files are read with no step since their base, whose text need not be copied then.
            ([all], Some(base)) if core::ptr::eq(*all, &*steps[0].text) => match steps.swap_remove(0).text {
                Cow::Owned(text) => text.into(),
                Cow::Borrowed(text) => base.slice_ref(text),
            },
            _ => text.concat().into(),
        };
        Ok(picture)
    }

    pub fn version(&self) -> ImageVersion {
        self.version
    }

    /// Roughly the bytes that it has on the heap.
    pub fn weight(&self) -> usize {
        let spans = size_of_val(&self.gaps[..]) + size_of_val(&self.lines.origins[..]);
        self.lines.text.len() + size_of_val(&self.sources[..]) + spans
    }

    pub(crate) fn lines(&self) -> &Lines {
        &self.lines
    }

    /// The operation that wrote each run of lines, and how many it has.
    pub(crate) fn writers(&self) -> Vec<(OpId, u32)> {
        self.lines
            .origins
            .iter()
            .map(|run| (self.sources[run.edit as usize].source.edit.op, run.count))
            .collect()
    }

    pub(super) fn as_base(&self) -> Step<'_> {
        let whole = Splice { at: 0, spent: 0, gaps: self.gaps.clone(), origins: self.lines.origins.clone() };
        Step {
            sources: Cow::Borrowed(&self.sources),
            carried: self.carried.clone(),
            splices: vec![whole],
            blob: self.lines.blob.clone(),
            text: Cow::Borrowed(&self.lines.text),
        }
    }

    /// The picture without its text, and the pieces of that. The splices are first carried out on a list of pieces of
    /// what each put in, so the text is copied only once.
    fn after<'a>(steps: &'a [Step], version: ImageVersion) -> Option<(Picture, Vec<&'a [u8]>)> {
        let count = steps.iter().map(|step| step.splices.len()).sum::<usize>().min(4 * MOST_SPLICES);
        let mut chunks = Vec::with_capacity(count);
        let [mut gap_pieces, mut line_pieces] = [(); 2].map(|()| Vec::with_capacity(2 * count));
        let mut step = StepAt::default();
        for Step { sources, splices, text, .. } in steps {
            let mut text = &text[..];
            for (number, Splice { at, spent, gaps, origins }) in splices.iter().enumerate() {
                let (edit, lines, gap_count) = (chunks.len() as u32, total(origins)?, total(gaps)?);
                if gap_count.saturating_sub(1) != lines || chunks.len() > 4 * MOST_SPLICES {
                    return None;
                }
                splice(&mut gap_pieces, *at, *spent, [Span { edit, start: 0, count: gap_count }])?;
                splice(
                    &mut line_pieces,
                    *at,
                    spent.saturating_sub(1),
                    [Span { edit, start: 0, count: lines }],
                )?;
                let own = if number + 1 == splices.len() { text } else { lines_of(text, lines)? };
                let [gaps, origins] = [gaps, origins].map(|spans| Cursor { spans, passed: 0 });
                chunks.push(Chunk { step, gaps, origins, lines, text: own, line: 0 });
                text = &text[own.len()..];
            }
            step = StepAt(step.0 + 1, step.1 + sources.len());
        }

        let room = steps.iter().map(|step| step.sources.len()).sum();
        let mut later = Set::with_capacity_and_hasher(room - steps[0].sources.len(), Default::default());
        later.extend(steps[1..].iter().flat_map(|step| step.sources.iter()).map(start_of));
        let known = Map::with_capacity_and_hasher(later.len(), Default::default());
        let (numbers, sources) = (vec![None; room], Vec::with_capacity(room));
        let mut renumbering = Renumbering { steps, numbers, known, later, sources, carried: Vec::new() };
        let runs = chunks.iter().map(|chunk| chunk.gaps.spans.len()).sum::<usize>() + count;
        let [mut gaps, mut origins] = [(); 2].map(|()| Vec::with_capacity(runs));
        let mut text = Vec::with_capacity(line_pieces.len());
        for Span { edit, start, count } in gap_pieces {
            let chunk = &mut chunks[edit as usize];
            let found = |span: Span<SourceIx>| {
                extend_spans(&mut gaps, Span { edit: renumbering.of(chunk.step, span.edit)?, ..span });
                Some(())
            };
            chunk.gaps.take(start..start + count, found)?;
        }
        for Span { edit, start, count } in line_pieces {
            let chunk = &mut chunks[edit as usize];
            let found = |span: Span<SourceIx>| {
                extend_spans(&mut origins, Span { edit: renumbering.of(chunk.step, span.edit)?, ..span });
                Some(())
            };
            chunk.origins.take(start..start + count, found)?;
            let from_start = &chunk.text[lines_of(chunk.text, start - chunk.line)?.len()..];
            let own = if start + count == chunk.lines { from_start } else { lines_of(from_start, count)? };
            text.push(own);
            (chunk.text, chunk.line) = (&from_start[own.len()..], start + count);
        }
        if total(&gaps)?.saturating_sub(1) != total(&origins)? {
            return None;
        }
        let (Renumbering { sources, carried, .. }, blob) = (renumbering, steps[0].blob.clone());
        Some((
            Picture { version, sources, carried, lines: Lines { text: Bytes::new(), blob, origins }, gaps },
            text,
        ))
    }

    /// Puts these of its lines into `head`, which is the same file read with none. `None` is every line.
    pub fn fill(&self, mut head: FileView, lines: Option<Range<u32>>) -> Result<FileView> {
        let total_lines = total(&self.lines.origins).unwrap_or(0);
        let range = lines.unwrap_or(0..total_lines);
        let first_line = range.start.min(total_lines);
        let past = range.end.clamp(first_line, total_lines);

        let is_credit = |number: &SourceIx| head.carried.binary_search_by_key(number, |it| it.writer).is_ok();
        let theirs = (0..).zip(&head.sources).filter(|(number, _)| !is_credit(number));
        let theirs = Map::from_iter(theirs.map(|(number, source)| (source.edit, number)));
        let mut numbers = vec![None; self.sources.len()];
        head.sources.reserve(self.sources.len().min(2 * (past - first_line) as usize + 1));
        let mut number_of = |source: SourceIx, credit: Option<(SourceIx, u32)>| {
            *numbers[source as usize].get_or_insert_with(|| {
                let source = &self.sources[source as usize].source;
                theirs.get(&source.edit).copied().filter(|_| credit.is_none()).unwrap_or_else(|| {
                    let writer = head.sources.len() as SourceIx;
                    head.carried.extend(credit.map(|(by, shift)| Carried { writer, by, shift }));
                    head.sources.push(source.clone());
                    writer
                })
            })
        };
        let mut some_of = |spans: &[Span<SourceIx>], wanted: Range<u32>| {
            let mut found = Vec::with_capacity(spans.len().min(wanted.len()));
            Cursor { spans, passed: 0 }.take(wanted, |span| {
                let credit = self.carried.binary_search_by_key(&span.edit, |it| it.writer).ok();
                let credit = credit.map(|at| (number_of(self.carried[at].by, None), self.carried[at].shift));
                found.push(Span { edit: number_of(span.edit, credit), ..span });
                Some(())
            });
            found
        };
        let (gaps, origins) =
            (some_of(&self.gaps, first_line..past + 1), some_of(&self.lines.origins, first_line..past));
        let blob = self.lines.blob.clone().filter(|_| past > first_line);
        let text = self.text_of(first_line..past, total_lines).ok_or_else(damaged)?;
        Ok(FileView { total_lines, first_line, lines: Lines { text, blob, origins }, gaps, ..head })
    }

    fn text_of(&self, lines: Range<u32>, total: u32) -> Option<Bytes> {
        let text = &self.lines.text;
        if lines == (0..total) || self.lines.blob.is_some() {
            return Some(text.clone());
        }
        let start = lines_of(text, lines.start)?.len();
        Some(text.slice(start..start + lines_of(&text[start..], lines.len() as u32)?.len()))
    }
}
