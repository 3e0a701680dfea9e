//! Whether an edit is well formed, and its shape if so. This depends on its ancestors alone.

use alloc::{boxed::Box, vec::Vec};

use ogv_core::{
    Edit, EditId, Error, Format, Manner, Patch, Piece, Rename, Result, Span, TrackKind, count_lines,
};

use super::record::{CREATE, Class, Ending, Footing, Hunk, Line, Name, Ref, Shape, ending_of, overlap};
use super::work::Work;
use crate::{copy_bytes, first_turn};

enum Stop {
    Malformed,
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Stop::Failed(error)
    }
}

fn require(condition: bool) -> Result<(), Stop> {
    condition.then_some(()).ok_or(Stop::Malformed)
}

struct Forming<'a, 'w> {
    work: &'a mut Work<'w>,
    patch: &'a Patch,
    own: Ref,
    shape: Shape,
    /// The bytes that it may still copy.
    allowance: u64,
    turn: u64,
}

/// The shape of the track's next edit, or `None` if it is malformed. `sharers` is how many of the patch's
/// edits have hunks.
pub fn shape_of(work: &mut Work, patch: &Patch, edit: &Edit, sharers: usize) -> Result<Option<Shape>> {
    let (own, allowance) = (work.track.records.count(), copy_bytes(patch.format) / sharers.max(1) as u64);
    let (shape, turn) = (Shape::default(), first_turn(patch.stamp));
    let mut forming = Forming { work, patch, own, shape, allowance, turn };
    match forming.edit(edit) {
        Ok(()) => Ok(Some(Shape { lead: forming.turn - turn, ..forming.shape })),
        Err(Stop::Malformed) => Ok(None),
        Err(Stop::Failed(error)) => Err(error),
    }
}

impl Forming<'_, '_> {
    fn edit(&mut self, edit: &Edit) -> Result<(), Stop> {
        let is_note = self.work.track.records.is_note;
        require(edit.entry().is_none_or(|entry| entry.is_note() == is_note))?;
        require(!is_note || self.patch.is_claimed() && edit.is_on(TrackKind::Name))?;
        let (settles, keeps) = match edit {
            Edit::Create { entry, .. } if self.work.track.records.kind == TrackKind::Name => {
                self.shape.name = Some(Box::new(Name {
                    entry: entry.clone(),
                    deletes: false,
                    defers: false,
                    seen: Vec::new(),
                    seen_short: Vec::new(),
                    passes: edit.terms().passes.clone(),
                    signer: self.patch.author,
                    leads_to: edit.leads_to(),
                }));
                return self.lines(&[], None, None);
            }
            Edit::Create { content, .. } => return self.lines(content.as_slice(), None, None),
            Edit::Content { hunks, settles, keeps, terms, .. } => {
                for hunk in hunks {
                    let (before, after) = self.spends(&hunk.spends)?;
                    if before.is_some_and(|it| it.ending == Ending::Unfinished) && !hunk.lines.is_empty() {
                        require(self.patch.format >= Format::Three || !hunk.has_one_gap())?;
                        self.shape.weaves = true;
                    }
                    match terms.manner {
                        Manner::Entry => self.entry(&hunk.lines, after)?,
                        _ => self.lines(&hunk.lines, before, after)?,
                    }
                }
                if self.patch.format >= Format::Three && hunks.iter().any(ogv_core::Hunk::has_one_gap) {
                    terms.after.iter().try_for_each(|&named| self.come_after(named))?;
                }
                (settles, keeps)
            }
            Edit::Name { change, settles, keeps, .. } => {
                change.iter().try_for_each(|change| self.rename(change, edit.terms()))?;
                (settles, keeps)
            }
        };
        self.shape.settles = self.resolve_all(settles)?;
        self.shape.keeps = self.resolve_all(keeps)?;
        self.shape.keeps.dedup();
        for &kept in &self.shape.keeps {
            require(!self.work.load(kept)?.malformed())?;
        }
        require(self.patch.format >= Format::Two || self.shape.settles.first() != Some(&CREATE))?;
        for &settled in self.shape.settles.iter().filter(|_| Class::of(self.patch, edit) != Class::Claimed) {
            require(!self.work.load(settled)?.is_claimed())?;
        }
        require(!overlap(self.shape.others_slots().collect()))
    }

    /// Finishes the next hunk as an entry's, which only names its gap.
    fn entry(&mut self, pieces: &[Piece], after: Option<Line>) -> Result<(), Stop> {
        self.shape.spends = Vec::new();
        (self.shape.footing, self.shape.weaves) = (Footing::Entry, true);
        self.lines(pieces, None, after)?;
        require(self.shape.hunks.last().is_some_and(|hunk| hunk.ending == Ending::Whole))
    }

    fn come_after(&mut self, named: EditId) -> Result<()> {
        if let Some(edit) = self.work.track.records.find(named, self.work.archive)? {
            self.turn = self.turn.max(self.work.load(edit)?.turn() + 1);
        }
        Ok(())
    }

    fn rename(&mut self, change: &Rename, terms: &ogv_core::Terms) -> Result<(), Stop> {
        let (passes, defers) = (&terms.passes, terms.manner == ogv_core::Manner::Defers);
        self.spends(&[Span { edit: change.spends, start: 0, count: 1 }])?;
        let earlier = self.work.load(self.shape.spends[0].edit)?;
        let earlier = earlier.shape.name.as_ref().ok_or(Stop::Malformed)?;
        let entry = change.entry.as_ref().unwrap_or(&earlier.entry).clone();
        require(!entry.is_note() || entry == earlier.entry)?;
        let mut seen = change.seen.clone();
        seen.sort_unstable();
        self.shape.name = Some(Box::new(Name {
            entry,
            deletes: change.entry.is_none(),
            defers,
            seen,
            seen_short: change.seen_short.clone(),
            passes: passes.to_vec(),
            signer: self.patch.author,
            leads_to: earlier.leads_to.clone(),
        }));
        self.lines(&[], None, None)
    }

    fn resolve(&self, id: EditId) -> Result<Ref, Stop> {
        require(self.patch.parents.binary_search(&id.op).is_ok())?;
        self.work.track.records.find(id, self.work.archive)?.ok_or(Stop::Malformed)
    }

    fn resolve_all(&self, ids: &[EditId]) -> Result<Vec<Ref>, Stop> {
        let mut edits = ids.iter().map(|&id| self.resolve(id)).collect::<Result<Vec<_>, _>>()?;
        edits.sort_unstable();
        Ok(edits)
    }

    /// Takes the gaps of the next hunk, and returns the lines on either side of them.
    fn spends(&mut self, spans: &[Span]) -> Result<(Option<Line>, Option<Line>), Stop> {
        let mut ends: Option<(Option<Line>, Option<Line>)> = None;
        let mut was_on_entry = false;
        for span in spans {
            let edit = self.resolve(span.edit)?;
            let maker = self.work.load(edit)?;
            self.turn = self.turn.max(maker.turn() + 1);
            let is_on_entry = maker.shape.footing != Footing::Plain;
            if is_on_entry {
                self.shape.footing = Footing::OnEntry;
            }
            let (maker, mut start, end) = (&maker.shape, span.start, span.start.saturating_add(span.count));
            require(start < end && end <= maker.gap_count())?;
            while start < end {
                let hunk = &maker.hunks[maker.hunk_of(start)];
                let count = end.min(hunk.last_gap() + 1) - start;
                let before = maker.line_before(edit, start);
                require(!maker.is_entry() || start + count <= hunk.last_gap())?;
                if let Some((_, after)) = ends.filter(|(_, after)| after.is_none() || *after != before) {
                    let is_text = |line: Line| line.ending != Ending::Blob;
                    require(after.is_some_and(is_text) && before.is_none_or(is_text))?;
                    require(self.patch.format >= Format::Three || was_on_entry || is_on_entry)?;
                    self.shape.weaves = true;
                }
                was_on_entry = is_on_entry;
                match self.shape.spends.last_mut().filter(|_| ends.is_some() && start > hunk.first_gap) {
                    Some(last) if last.edit == edit && last.start + last.count == start => {
                        last.count += count
                    }
                    _ => self.shape.spends.push(Span { edit, start, count }),
                }
                start += count;
                ends = Some((ends.map_or(before, |(first, _)| first), maker.line_after(edit, start - 1)));
            }
        }
        ends.ok_or(Stop::Malformed)
    }

    /// Finishes the next hunk.
    fn lines(&mut self, pieces: &[Piece], before: Option<Line>, after: Option<Line>) -> Result<(), Stop> {
        let first_gap = self.shape.gap_count();
        let first_line = first_gap - self.shape.hunks.len() as u32;
        let (mut lines, mut ending) = (0, Ending::Whole);
        for piece in pieces {
            require(ending == Ending::Whole && before.is_none_or(|it| it.ending != Ending::Blob))?;
            let own = |count| Span { edit: self.own, start: first_line + lines, count };
            let written;
            (written, ending) = match piece {
                Piece::Text(text) => (own(count_lines(text)), ending_of(text)),
                Piece::Blob(blob) => {
                    self.shape.blobs.push((first_line + lines, blob.clone()));
                    (own(1), Ending::Blob)
                }
                Piece::Copy(span) => self.copy(span)?,
            };
            require(written.count > 0 && (ending != Ending::Blob || before.is_none() && lines == 0))?;
            self.shape.pieces.push((first_line + lines, written));
            lines += written.count;
        }
        let is_first = lines == 0 && before.is_none();
        require(
            is_first || after.is_none_or(|after| ending == Ending::Whole && after.ending != Ending::Blob),
        )?;
        let spends =
            self.shape.hunks.last().map_or(0, |last| last.spends.end)..self.shape.spends.len() as u32;
        self.shape.hunks.push(Hunk { spends, first_gap, lines, ending, before, after });
        Ok(())
    }

    fn copy(&mut self, span: &Span) -> Result<(Span<Ref>, Ending), Stop> {
        let lines = Span { edit: self.resolve(span.edit)?, start: span.start, count: span.count };
        let origin = self.work.load(lines.edit)?;
        let origins = origin.shape.origins(lines.start..lines.start.saturating_add(lines.count));
        let written: u32 =
            origins.take_while(|piece| piece.edit == lines.edit).map(|piece| piece.count).sum();
        require(written == lines.count && written > 0)?;
        let at = self.work.place_of(lines)?;
        let pool = &self.work.track.pool;
        let size = pool.bytes(at, lines.count).len() as u64;
        self.allowance = self.allowance.checked_sub(size).ok_or(Stop::Malformed)?;
        require(pool.lines(at, lines.count - 1).all(|line| ending_of(line) == Ending::Whole))?;
        let ending = ending_of(pool.bytes(at + lines.count - 1, 1));
        require(ending != Ending::Blob || lines.count == 1)?;
        Ok((lines, ending))
    }
}
