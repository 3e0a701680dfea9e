//! A file's gaps and lines in order, as runs around a cursor, so that edits near the last one are cheap.

use alloc::{boxed::Box, vec::Vec};

use ogv_core::Span;
use serde::{Deserialize, Serialize};

use super::linked::Linked;
use super::record::Ref;
use super::warm::warm_end;

pub const NONE: u32 = u32::MAX;
/// A move of the cursor over this many runs costs about as much as the rest of an edit.
const NEAR: usize = 4096;
/// Linking the runs costs about as much as moving the cursor over them all this often.
const CROSSINGS: usize = 64;

/// Consecutive gaps of one maker, each with the line after it. The file's last gap has origin `NONE`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    pub maker: Ref,
    pub gap: u32,
    pub count: u32,
    pub origin: Ref,
    pub line: u32,
    /// A number that goes with the first line and counts on through the others, or `NONE`.
    /// In a track, it is the line's place in the pool.
    pub at: u32,
}

impl Run {
    pub fn gaps(&self) -> Span<Ref> {
        Span { edit: self.maker, start: self.gap, count: self.count }
    }

    pub fn lines(&self) -> Span<Ref> {
        Span { edit: self.origin, start: self.line, count: self.count }
    }

    pub fn has_lines(&self) -> bool {
        self.origin != NONE
    }

    pub fn slice(self, skip: u32, count: u32) -> Run {
        let at = self.at.saturating_add(skip);
        Run { gap: self.gap + skip, line: self.line + skip, at, count, ..self }
    }

    fn holds(&self, maker: Ref, gap: u32) -> bool {
        self.maker == maker && gap.wrapping_sub(self.gap) < self.count
    }

    fn goes_on_as(&self, next: &Run) -> bool {
        let after = self.slice(self.count, next.count);
        after.gaps() == next.gaps() && after.lines() == next.lines() && after.at == next.at
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Runs {
    before: Vec<Run>,
    /// Those after the cursor, last first.
    after: Vec<Run>,
    gaps: u64,
    /// The runs that the cursor has passed in moves that were not near.
    #[serde(skip)]
    travelled: usize,
    /// Takes the place of both lists once the cursor has travelled too far, until [`Runs::shrink`].
    #[serde(skip)]
    linked: Option<Box<Linked>>,
}

impl Runs {
    pub fn new(runs: Vec<Run>) -> Self {
        Self { gaps: runs.iter().map(|run| u64::from(run.count)).sum(), before: runs, ..Self::default() }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Run> {
        self.around_cursor().chain(self.linked.iter().flat_map(|linked| linked.iter()))
    }

    fn around_cursor(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.before.iter().chain(self.after.iter().rev())
    }

    /// The runs from the one that holds this gap of the file, and how far into it that gap is.
    pub fn iter_from(&self, gap: u32) -> (impl Iterator<Item = &Run>, u32) {
        let (gap, forwards) = (u64::from(gap), u64::from(gap) < self.gaps / 2 || self.linked.is_some());
        let (mut index, mut start) = if forwards { (0, 0) } else { (self.len(), self.gaps) };
        if forwards {
            for run in self.iter() {
                if start + u64::from(run.count) > gap {
                    break;
                }
                (index, start) = (index + 1, start + u64::from(run.count));
            }
        }
        let mut backwards = self.around_cursor().rev();
        while start > gap {
            (index, start) = (index - 1, start - backwards.next().map_or(start, |run| run.count.into()));
        }
        (self.iter().skip(index), (gap - start) as u32)
    }

    /// In no particular order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Run> {
        self.before
            .iter_mut()
            .chain(&mut self.after)
            .chain(self.linked.iter_mut().flat_map(|linked| linked.iter_mut()))
    }

    pub fn len(&self) -> usize {
        self.before.len() + self.after.len() + self.linked.as_ref().map_or(0, |linked| linked.len())
    }

    pub fn line_count(&self) -> u64 {
        self.gaps.saturating_sub(1)
    }

    pub fn warm(&self) {
        [&self.before, &self.after].into_iter().for_each(|side| warm_end(side, 512, |run| run.gap));
    }

    pub fn weight(&self) -> usize {
        (self.before.capacity() + self.after.capacity()) * size_of::<Run>()
            + self.linked.as_ref().map_or(0, |linked| linked.weight())
    }

    /// Call this before encoding them.
    pub fn shrink(&mut self) {
        if let Some(linked) = self.linked.take() {
            linked.iter().for_each(|&run| self.push(run));
        }
        self.before.shrink_to_fit();
        self.after.shrink_to_fit();
    }

    /// Puts `new` in place of the gaps `old` and the lines between them. The line after the last gap stays.
    /// `None` if those gaps do not stand in a row, and then the runs are of no further use.
    pub fn replace(&mut self, old: &[Span<Ref>], new: &[Run]) -> Option<()> {
        if self.travelled > CROSSINGS * self.len() {
            let linked = Some(Box::new(Linked::new(self.iter().copied())));
            *self = Self { gaps: self.gaps, linked, ..Self::default() };
        }
        let Some(linked) = &mut self.linked else { return self.replace_at_cursor(old, new) };
        let spent = old.iter().map(|span| u64::from(span.count)).sum();
        let (runs, hole) = linked.take(old.first()?.edit, old[0].start, spent)?;
        let mut stretch = Runs::new(runs);
        self.gaps -= stretch.gaps;
        stretch.replace_at_cursor(old, new)?;
        self.gaps += stretch.gaps;
        linked.put(hole, stretch.around_cursor());
        Some(())
    }

    fn replace_at_cursor(&mut self, old: &[Span<Ref>], new: &[Run]) -> Option<()> {
        self.seek(old.first()?.edit, old[0].start)?;
        let mut staying = None;
        for &(mut span) in old {
            self.gaps = self.gaps.checked_sub(span.count.into())?;
            while span.count > 0 {
                let run =
                    self.take(span.count).filter(|run| (run.maker, run.gap) == (span.edit, span.start))?;
                (span.start, span.count) = (span.start + run.count, span.count - run.count);
                staying = Some(run.slice(run.count - 1, 1));
            }
        }
        let (last, rest) = new.split_last()?;
        rest.iter().for_each(|&run| self.push(run));
        if last.count > 1 {
            self.push(last.slice(0, last.count - 1));
        }
        self.push(Run { maker: last.maker, gap: last.gap + last.count - 1, ..staying? });
        self.gaps += new.iter().map(|run| u64::from(run.count)).sum::<u64>();
        // Taking a hunk out again leaves no seam.
        if let Some(next) = self.after.pop() {
            self.push(next);
        }
        Some(())
    }

    /// Moves the cursor to just before a gap, looking both ways ever further.
    fn seek(&mut self, maker: Ref, gap: u32) -> Option<()> {
        let mut near = 0;
        loop {
            let far = 2 * near + 8;
            let find = |side: &[Run]| {
                let from = side.len().saturating_sub(far);
                let stretch = &side[from..side.len().saturating_sub(near)];
                stretch.iter().rposition(|run| run.holds(maker, gap)).map(|at| from + at)
            };
            if let Some(at) = find(&self.after) {
                self.before.extend(self.after.drain(at + 1..).rev());
                break;
            } else if let Some(at) = find(&self.before) {
                self.after.extend(self.before.drain(at..).rev());
                break;
            } else if far >= self.len() {
                return None;
            }
            near = far;
        }
        self.travelled += near.saturating_sub(NEAR);
        let skip = gap - self.after.last()?.gap;
        if skip > 0 {
            let skipped = self.take(skip)?;
            self.push(skipped);
        }
        Some(())
    }

    /// Removes at most this many gaps of the run after the cursor.
    fn take(&mut self, most: u32) -> Option<Run> {
        let run = self.after.pop()?;
        if run.count > most {
            self.after.push(run.slice(most, run.count - most));
        }
        Some(run.slice(0, most.min(run.count)))
    }

    fn push(&mut self, run: Run) {
        match self.before.last_mut() {
            Some(last) if last.goes_on_as(&run) => last.count += run.count,
            _ => self.before.push(run),
        }
    }
}
