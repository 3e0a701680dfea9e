//! Where the lines that are gone would stand now.
//!
//! A line that is gone stays in a gap, and moves on to a new gap whenever its own is spent. Only the hunks that spend
//! such gaps are visited, so the cost follows the operations and what has happened to their own lines. An entry spends
//! no gap, so a file that has had one is [replayed](super::spliced) instead.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec::Vec};

use ogv_core::{EditId, Gone, Result, Span, fail};

use super::reader::{Reader, Sources};
use super::spliced::replay;
use crate::track::Lookup;
use crate::track::record::{Ending, Hunk, Line, Record, Ref};
use crate::{Map, Set};

/// How often lines may be moved on, in all.
const MOVES: usize = 1 << 28;
/// The lines that are kept at each end of a gap's list, only to place the others if they come back.
const ANCHORS: usize = 4;

/// The edit that first wrote a line, and its number there.
pub(super) type LineId = (EditId, u32);

#[derive(Clone, Copy)]
pub(super) struct Ghost {
    pub line: Line,
    pub id: LineId,
    by: Ref,
    is_replaced: bool,
    /// What replaced it still comes next, so an insertion goes above it.
    sticks: bool,
    /// The line is back with another ending or mark. This stays just above it, for an undo that restores that.
    is_form: bool,
    /// A gap that rests on its removal, if entries have parted it from that.
    pub home: Option<(Ref, u32)>,
}

#[derive(Default)]
pub(super) struct Follower {
    /// The lines to report.
    pub followed: Set<LineId>,
    /// Hunks to visit. An edit comes after all that it builds on.
    todo: BTreeSet<(Ref, u32)>,
    /// By gap, in order.
    ghosts: BTreeMap<(Ref, u32), Vec<Ghost>>,
    /// Each line that has stuck to another until that was taken back, with that one's writer. A redo makes it stick again.
    successors: Set<(LineId, EditId)>,
    moves: usize,
}

/// Lines that stand in a row, and those that an edit puts in their place.
pub(super) struct Splice<'a> {
    pub edit: Ref,
    pub removed: &'a [Line],
    pub added: &'a [Line],
    /// Whether its hunk has lines for those that it removes, here or beyond an entry.
    pub replaces: bool,
    /// What is gone from the gap above each removed line, and from the gap below them all.
    pub gaps: Vec<Vec<Ghost>>,
}

pub(super) fn added_by(record: &Record, edit: Ref, hunk: &Hunk) -> Vec<Line> {
    (hunk.first_gap..hunk.last_gap()).filter_map(|gap| record.shape.line_after(edit, gap)).collect()
}

/// Whether one of an edit's lines can have been in the file before.
pub(super) fn may_be_old(maker: &Record, line: &Line) -> bool {
    line.origin.0 != line.maker || !maker.header.credits.is_empty()
}

impl Reader<'_> {
    /// The place of a gap, or of one that has come of it.
    fn live_heir(&mut self, mut gap: Option<(Ref, u32)>) -> Result<Option<u64>> {
        while let Some((edit, start)) = gap {
            let record = self.record(edit)?;
            let Some(spent) = record.spent_among(Span { edit, start, count: 1 }).next() else {
                return Ok(self.track.runs.position(edit, start));
            };
            let spender = self.record(spent.by)?;
            gap = spender.shape.hunks.get(spent.hunk as usize).map(|it| (spent.by, it.first_gap + it.lines));
        }
        Ok(None)
    }

    /// The lines of held edits that a decision takes from an undo's copies. It gives them their place, whichever they have had.
    fn held_lines_of(&mut self, decision: Ref) -> Result<Set<(Ref, u32)>> {
        let mut lines = Set::default();
        for &subject in &self.record(decision)?.shape.settles {
            let copy = self.record(subject)?;
            for (_, span) in copy.shape.pieces.iter().filter(|(_, it)| it.edit != subject) {
                let writer = self.record(span.edit)?;
                if !writer.applied() && writer.shape.spends == copy.shape.spends {
                    lines.extend((span.start..span.start + span.count).map(|number| (span.edit, number)));
                }
            }
        }
        Ok(lines)
    }

    /// Whether two versions of one line agree in having a newline, and in having a byte-order mark.
    fn have_one_form(&mut self, a: Line, b: Line) -> Result<bool> {
        let mut is_marked = |Line { origin: (edit, start), .. }| {
            self.text(Span { edit, start, count: 1 }).map(|text| text.starts_with("\u{feff}".as_bytes()))
        };
        Ok(a.ending == b.ending && (a.origin == b.origin || is_marked(a)? == is_marked(b)?))
    }
}

impl Follower {
    /// Follows all that an applied edit removed and added.
    pub fn start(&mut self, reader: &mut Reader, edit: Ref) -> Result<()> {
        let record = reader.record(edit)?;
        for (hunk, index) in record.shape.hunks.iter().zip(0..) {
            for line in reader.removed_by(&record, hunk)? {
                self.followed.insert(reader.identify(line)?);
                self.todo.insert((edit, index));
            }
            for gap in (hunk.first_gap..hunk.last_gap()).filter(|_| !record.spent.is_empty()) {
                let line =
                    record.shape.line_after(edit, gap).expect("only a hunk's last gap may end the file");
                if self.visit_remover(reader, &record, line)? {
                    self.followed.insert(reader.identify(line)?);
                }
            }
        }
        Ok(())
    }

    /// Returns whether one of `maker`'s lines has been taken out.
    fn visit_remover(&mut self, reader: &mut Reader, maker: &Record, line: Line) -> Result<bool> {
        self.visit_spender(reader, maker.front_of(line.maker, line.number))
    }

    fn visit_spender(&mut self, reader: &mut Reader, (edit, start): (Ref, u32)) -> Result<bool> {
        let spender = reader
            .record(edit)?
            .spent_among(Span { edit, start, count: 1 })
            .next()
            .map(|it| (it.by, it.hunk));
        self.todo.extend(spender);
        Ok(spender.is_some())
    }

    /// Moves what was in the gaps that a hunk spends, and the lines that it removes, into the gaps that it makes.
    fn visit(&mut self, reader: &mut Reader, edit: Ref, index: u32) -> Result<()> {
        let record = reader.record(edit)?;
        let hunk = &record.shape.hunks[index as usize];
        let spent = record.shape.spends_of(hunk).iter();
        let spent = spent.flat_map(|it| (it.start..it.start + it.count).map(|gap| (it.edit, gap)));
        let gaps = spent.map(|gap| self.ghosts.remove(&gap).unwrap_or_default()).collect();
        let (removed, added) = (&reader.removed_by(&record, hunk)?, &added_by(&record, edit, hunk));
        let splice = Splice { edit, removed, added, replaces: hunk.lines > 0, gaps };
        let moved = self.carry(reader, splice, |_| false)?;
        for &line in added.iter().filter(|line| may_be_old(&record, line)) {
            if self.followed.contains(&reader.identify(line)?) {
                self.visit_remover(reader, &record, line)?;
            }
        }
        for group in moved.chunk_by(|a, b| a.0 == b.0) {
            let is_followed =
                Vec::from_iter(group.iter().map(|(_, ghost)| self.followed.contains(&ghost.id)));
            let is_kept = |at: &usize| {
                let beside = &is_followed[at.saturating_sub(1)..group.len().min(at + 2)];
                beside.contains(&true) || *at < ANCHORS || at + ANCHORS >= group.len()
            };
            let gap = (edit, hunk.first_gap + group[0].0 as u32);
            self.ghosts.insert(gap, (0..group.len()).filter(is_kept).map(|at| group[at].1).collect());
            if is_followed.contains(&true) {
                self.visit_spender(reader, gap)?;
            }
        }
        Ok(())
    }

    /// The lines that are gone from a stretch once it is spliced, in their order, each with the number of its new gap.
    /// An insertion goes above those that `is_below` it.
    pub fn carry(
        &mut self,
        reader: &mut Reader,
        Splice { edit, removed, added, replaces, gaps }: Splice,
        is_below: impl Fn(&Ghost) -> bool,
    ) -> Result<Vec<(usize, Ghost)>> {
        let (mut moved, count, last) = (Vec::<(usize, Ghost)>::new(), removed.len(), added.len());
        let record = reader.record(edit)?;
        let brings_back = added.iter().any(|line| may_be_old(&record, line));
        for (ghosts, &line) in gaps.iter().zip(removed).filter(|it| brings_back && !it.0.is_empty()) {
            let next = reader.identify(line)?;
            let stuck = ghosts.iter().filter(|it| it.sticks && self.followed.contains(&it.id));
            self.successors.extend(stuck.map(|it| (it.id, next.0)));
        }
        for (at, ghosts) in gaps.into_iter().enumerate() {
            let place = |ghost: &Ghost| match at {
                _ if count == 0 => usize::from(ghost.sticks || is_below(ghost)) * last,
                _ if count == last => at,
                _ => usize::from(at == count) * last,
            };
            for ghost in ghosts {
                let is_within = at > 0 && count != last;
                let sticks = if at == count { ghost.sticks } else { last > 0 && (ghost.sticks || is_within) };
                moved.push((place(&ghost), Ghost { sticks, ..ghost }));
            }
            if let Some(&line) = removed.get(at) {
                let ghost = Ghost {
                    line,
                    id: reader.identify(line)?,
                    by: edit,
                    is_replaced: replaces,
                    sticks: last > 0,
                    is_form: false,
                    home: None,
                };
                moved.push((place(&ghost), ghost));
            }
        }
        // None may pass another.
        (1..moved.len()).for_each(|at| moved[at].0 = moved[at].0.max(moved[at - 1].0));
        self.moves += moved.len();
        if self.moves > MOVES {
            fail!(TooLarge, "the lines to take back have been changed too often to follow"; "undo fewer operations");
        }
        if brings_back {
            moved = Self::bring_back(reader, edit, added, moved)?;
            for (gap, ghost) in &mut moved {
                if let Some(&above) = added[..*gap].last() {
                    ghost.sticks &= !self.successors.contains(&(reader.identify(above)?, ghost.id.0));
                }
                if let Some(&below) = added.get(*gap) {
                    ghost.sticks |= self.successors.contains(&(ghost.id, reader.identify(below)?.0));
                }
            }
        }
        Ok(moved)
    }

    /// Takes out of `moved` the lines that the hunk brings back in their order, and puts the others beside those.
    fn bring_back(
        reader: &mut Reader,
        edit: Ref,
        added: &[Line],
        moved: Vec<(usize, Ghost)>,
    ) -> Result<Vec<(usize, Ghost)>> {
        // A line that has had other places is matched where the hunk takes it out.
        let (own, older): (Vec<_>, Vec<_>) =
            moved.iter().map(|(_, it)| it).zip(0..).partition(|(it, _)| it.by == edit);
        let places: Map<_, _> = older.into_iter().chain(own).map(|(it, at)| (it.id, at)).collect();
        // Each line that comes back: its place in `moved`, the gap before it, and whether it has the same bytes.
        let mut back = Vec::<(usize, usize, bool)>::new();
        let held = reader.held_lines_of(edit)?;
        for (gap, &line) in added.iter().enumerate().filter(|(_, line)| !held.contains(&line.origin)) {
            if let Some(&at) = places.get(&reader.identify(line)?) {
                back.push((at, gap, reader.have_one_form(line, moved[at].1.line)?));
            }
        }
        // The lines that it keeps go before those that were gone.
        let kept = Vec::from_iter(back.iter().copied().filter(|(place, ..)| moved[*place].1.by == edit));
        let kept = longest_ascent(&kept, |(place, ..)| *place);
        back.retain(|it| {
            kept.partition_point(|kept| kept.0 < it.0) == kept.partition_point(|kept| kept.1 < it.1)
        });
        let back = longest_ascent(&back, |(place, ..)| *place);
        // How many other lines there are before each, and after the last.
        let starts = [0].into_iter().chain(back.iter().map(|(_, gap, _)| gap + 1));
        let ends = back.iter().map(|(_, gap, _)| *gap).chain([added.len()]);
        let news = Vec::from_iter(starts.zip(ends).map(|(start, end)| end - start));
        if back.is_empty() {
            return Ok(moved);
        }
        let (mut rest, ids) = (Vec::new(), Vec::from_iter(moved.iter().map(|(_, ghost)| ghost.id)));
        // Between two lines that come back, the last that the hunk takes out.
        let removed = moved.iter().enumerate().filter(|(at, (_, ghost))| {
            ghost.by == edit && back.binary_search_by_key(at, |(place, ..)| *place).is_err()
        });
        let last_removed: Map<_, _> =
            removed.map(|(at, _)| (back.partition_point(|it| it.0 < at), at)).collect();
        let mut floor = 0;
        for (at, (_, mut ghost)) in moved.into_iter().enumerate() {
            let next = back.partition_point(|(place, ..)| *place < at);
            match back
                .get(next)
                .filter(|(place, ..)| *place == at || ghost.is_form && ids[*place] == ghost.id)
            {
                Some(&(place, _, true)) if place == at => {}
                Some(&(_, gap, _)) => rest.push((gap, Ghost { sticks: true, is_form: true, ..ghost })),
                None => {
                    ghost.is_replaced &= ghost.by != edit || news[next] > 0;
                    // What had replaced it may go too, with nothing in its place.
                    let is_bare = news[next] == 0 && last_removed.get(&next).is_some_and(|&last| at < last);
                    ghost.sticks &= ghost.is_replaced && !is_bare;
                    // As if the hunk had only the lines between those two.
                    let goes_last = last_removed.get(&next).map_or(ghost.sticks, |&last| last < at);
                    let first = next.checked_sub(1).map_or(0, |previous| back[previous].1 + 1);
                    floor = floor.max(if goes_last { first + news[next] } else { first });
                    rest.push((floor, ghost));
                }
            }
        }
        Ok(rest)
    }

    /// The lines that are gone from a file with no entries, by the number of their gap.
    fn follow(&mut self, reader: &mut Reader) -> Result<BTreeMap<u64, Vec<Ghost>>> {
        while let Some((edit, index)) = self.todo.pop_first() {
            self.visit(reader, edit, index)?;
        }
        let (runs, ghosts) = (&reader.track.runs, core::mem::take(&mut self.ghosts).into_iter());
        Ok(ghosts.filter_map(|((maker, gap), ghosts)| Some((runs.position(maker, gap)?, ghosts))).collect())
    }

    pub fn finish(mut self, reader: &mut Reader, sources: &mut Sources) -> Result<Vec<Gone>> {
        let is_replayed = reader.track.is_woven() && !self.followed.is_empty();
        let placed = if is_replayed { replay(reader, &mut self)? } else { self.follow(reader)? };
        let mut gone = Vec::new();
        for (at, mut ghosts) in placed {
            ghosts.retain(|ghost| self.followed.contains(&ghost.id));
            let goes_on = |a: &Ghost, b: &Ghost| {
                (a.by, a.is_replaced, a.line.ending) == (b.by, b.is_replaced, Ending::Whole)
                    && (a.line.origin.0, a.line.origin.1 + 1) == b.line.origin
                    && a.home == b.home
            };
            for run in ghosts.chunk_by(goes_on) {
                let (Ghost { line: Line { origin: (edit, start), .. }, by, is_replaced, .. }, mut spans) =
                    (run[0], Vec::new());
                let (count, by, at) = (run.len() as u32, sources.of(reader, by)?, at as u32);
                let home = reader.live_heir(run[0].home)?.map_or(at, |it| it as u32);
                sources.extend_origins(reader, &mut spans, Span { edit, start, count })?;
                let is_crlf = run[0].line.ending == Ending::Whole
                    && reader.text(Span { edit, start, count: 1 })?.ends_with(b"\r\n");
                gone.extend(spans.into_iter().map(|lines| Gone {
                    is_crlf,
                    lines,
                    at,
                    home,
                    by,
                    is_replaced,
                    unfinished: None,
                }));
                if let Some(last) =
                    gone.last_mut().filter(|_| run[run.len() - 1].line.ending != Ending::Whole)
                {
                    last.unfinished =
                        Some(reader.text(Span { edit, start: start + count - 1, count: 1 })?.to_vec().into());
                }
            }
        }
        Ok(gone)
    }
}

/// The most of `items`, in their order, whose keys ascend.
fn longest_ascent<T: Copy>(items: &[T], key: impl Fn(&T) -> usize) -> Vec<T> {
    // The lowest item that ends an ascent of each length, and the item before each.
    let (mut ends, mut before) = (Vec::<usize>::new(), Vec::new());
    for (at, item) in items.iter().enumerate() {
        let length = ends.partition_point(|&end| key(&items[end]) < key(item));
        before.push(length.checked_sub(1).map(|shorter| ends[shorter]));
        if length == ends.len() { ends.push(at) } else { ends[length] = at }
    }
    let mut found =
        Vec::from_iter(core::iter::successors(ends.last().copied(), |&at| before[at]).map(|at| items[at]));
    found.reverse();
    found
}
