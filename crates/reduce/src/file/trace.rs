//! What some operations did to a file, and where the lines that are gone would stand now.
//!
//! A line that is gone stays in a gap, and moves on to a new gap whenever its own is spent. Only the hunks that spend
//! such gaps are visited, so the cost follows the operations and what has happened to their own lines.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec::Vec};

use ogv_core::{
    Dropped, EditId, Gone, Named, OpId, Result, Span, Trace, Traced, TracedHunk, TrackKind, fail,
};

use super::Reading;
use super::reader::{Reader, Sources};
use crate::track::Lookup;
use crate::track::record::{CREATE, Ending, Hunk, Line, Record, Ref, extend_spans};
use crate::track::weave::{in_a_row, stands_before};
use crate::{Map, Set};

/// How often lines may be moved on, in all.
const MOVES: usize = 1 << 28;
/// The lines that are kept at each end of a gap's list, only to place the others if they come back.
const ANCHORS: usize = 4;
/// How far a chain of entries, each hanging on the next, is followed.
const CHAIN: usize = 8;
/// How many edits [`Trace::LATEST`] stands for, and how many gaps they may spend and make in all.
const LATEST_EDITS: Ref = 256;
const LATEST_GAPS: u64 = 1 << 15;

/// The edit that first wrote a line, and its number there.
type LineId = (EditId, u32);

#[derive(Clone, Copy)]
struct Ghost {
    line: Line,
    /// The line whose place it has among entries: itself, or the one that a hunk last put it below.
    near: Line,
    id: LineId,
    by: Ref,
    is_replaced: bool,
    /// What replaced it still comes next, so an insertion goes above it.
    sticks: bool,
    /// The line is back with another ending or mark. This stays just above it, for an undo that restores that.
    is_form: bool,
    /// The gap that it was gathered from, if it was. Only that one is sure to rest on its removal.
    home: Option<(Ref, u32)>,
}

#[derive(Default)]
struct Follower {
    /// The lines to report.
    followed: Set<LineId>,
    /// Hunks to visit. An edit comes after all that it builds on.
    todo: BTreeSet<(Ref, u32)>,
    /// By gap, in order.
    ghosts: BTreeMap<(Ref, u32), Vec<Ghost>>,
    /// For the line below each traced entry that has left the file, the turn of the last edit that took one out.
    gone_entries: Map<(Ref, u32), u64>,
    moves: usize,
}

impl Reading<'_> {
    pub fn trace(&mut self, ops: &[OpId], sources: &mut Sources) -> Result<Trace> {
        let (mut trace, mut follower) = (Trace::default(), Follower::default());
        let (mut own, mut first_name) = (Set::default(), self.named_by);
        let asked = BTreeSet::from_iter(ops);
        for kind in TrackKind::BOTH {
            let reader = self.reader(kind);
            for (edit, taken_by) in reader.traced(ops)? {
                trace.edits.push(reader.describe(edit, taken_by, sources)?);
                match kind {
                    _ if taken_by.is_some() => {}
                    TrackKind::Content => {
                        // The decision that took one of them is another's work, and may have lines of its own.
                        own.extend(asked.contains(&reader.header(edit)?.source.edit.op).then_some(edit));
                        follower.start(reader, edit)?;
                    }
                    TrackKind::Name => first_name = first_name.min(edit),
                }
            }
        }
        trace.gone = follower.finish(&mut self.content, sources)?;
        let mut at = self.named_by;
        loop {
            let record = self.names.record(at)?;
            let name = record.shape.name.as_deref().expect("it made a name slot");
            let mut unseen = Vec::new();
            if name.deletes {
                for maker in self.content.unseen(&record, &own)? {
                    unseen.push(sources.of(&mut self.content, maker)?);
                }
            }
            let source = sources.of(&mut self.names, at)?;
            let adopts =
                record.shape.keeps[..] == [CREATE] && record.shape.spends.iter().all(|it| it.edit == CREATE);
            trace.names.push(Named {
                source,
                entry: name.entry.clone(),
                deletes: name.deletes,
                waits: record.waits_for_its_path(),
                adopts,
                unseen,
            });
            match record.shape.spends.first() {
                Some(slot) if at >= first_name => at = slot.edit,
                _ => break,
            }
        }
        trace.names.reverse();
        Ok(trace)
    }
}

impl Reader<'_> {
    /// The applied edits of `ops`, and the others that a decision took, each with that decision and before it.
    fn traced(&mut self, ops: &[OpId]) -> Result<Vec<(Ref, Option<Ref>)>> {
        let (mut found, mut drops) = (BTreeSet::new(), BTreeSet::new());
        for &op in ops {
            for edit in if op == Trace::LATEST { self.latest()? } else { self.edits_of(op)?.collect() } {
                let record = self.record(edit)?;
                match record.settled_by {
                    _ if record.applied() => {
                        found.insert((edit, true, edit));
                        drops.extend(record.kept_by.iter().copied().chain([edit]));
                    }
                    Some(by) if !self.record(by)?.shape.hunks.is_empty() => {
                        found.extend([(by, false, edit), (by, true, by)])
                    }
                    by => drops.extend(by),
                }
            }
        }
        let has_drops = self.kind() == TrackKind::Content && ops.contains(&Trace::LATEST);
        for by in drops.into_iter().filter(|_| has_drops) {
            if let Some(removal) = self.dropped_removal(by)? {
                found.extend([(by, false, removal), (by, true, by)]);
            }
        }
        Ok(found.into_iter().map(|(by, is_applied, edit)| (edit, (!is_applied).then_some(by))).collect())
    }

    /// The edit that a drop settles, if that removes lines and is no twin of what the drop keeps. The decider may have
    /// taken it and found its work done, which only the drop's operation shows.
    fn dropped_removal(&mut self, by: Ref) -> Result<Option<Ref>> {
        let drop = self.record(by)?;
        let ([subject], [], [_, ..]) =
            (&drop.shape.settles[..], &drop.shape.hunks[..], &drop.shape.keeps[..])
        else {
            return Ok(None);
        };
        let held = self.record(*subject)?;
        let mut is_removal =
            held.shape.settles.is_empty() && held.shape.hunks.iter().any(|hunk| hunk.lines == 0);
        for &kept in drop.shape.keeps.iter().filter(|&&kept| kept != CREATE) {
            let kept = self.record(kept)?;
            is_removal = is_removal && !self.make_the_same_change(&kept, &held)?;
        }
        Ok(is_removal.then_some(*subject))
    }

    /// The latest edits that have hunks, but for those that are too large to follow unasked.
    fn latest(&mut self) -> Result<Vec<Ref>> {
        let count = if self.kind() == TrackKind::Content { self.track.records.count() } else { 0 };
        let (mut found, mut room) = (Vec::new(), LATEST_GAPS);
        for edit in (count.saturating_sub(LATEST_EDITS).max(CREATE + 1)..count).rev() {
            let shape = &self.record(edit)?.shape;
            let spent = shape.spends.iter().map(|span| u64::from(span.count)).sum::<u64>();
            if let Some(rest) =
                room.checked_sub(spent + u64::from(shape.gap_count())).filter(|_| !shape.hunks.is_empty())
            {
                room = rest;
                found.push(edit);
            }
        }
        Ok(found)
    }

    fn describe(&mut self, edit: Ref, taken_by: Option<Ref>, sources: &mut Sources) -> Result<Traced> {
        let (record, mut hunks) = (self.record(edit)?, Vec::new());
        for (index, hunk) in record
            .shape
            .hunks
            .iter()
            .enumerate()
            .filter(|_| self.kind() == TrackKind::Content)
            .collect::<Vec<_>>()
        {
            let (mut old, mut traced) = (Vec::new(), TracedHunk { removed: Vec::new(), added: Vec::new() });
            for Line { origin: (edit, start), .. } in self.removed_by(&record, hunk)? {
                extend_spans(&mut old, Span { edit, start, count: 1 });
            }
            old.into_iter().try_for_each(|span| sources.extend_origins(self, &mut traced.removed, span))?;
            let first = hunk.first_gap - index as u32;
            for span in record.shape.origins(first..first + hunk.lines) {
                sources.extend_origins(self, &mut traced.added, span)?;
            }
            hunks.push(traced);
        }
        let (mut settles, mut twins) = (Vec::new(), Vec::new());
        for subject in self.sorted(record.shape.settles.iter().copied())? {
            settles.push(self.dropped(subject, edit, sources)?);
        }
        for by in self.sorted(record.kept_by.iter().copied())? {
            for &subject in &self.record(by)?.shape.settles {
                let other = self.record(subject)?;
                if edit != CREATE
                    && other.shape.settles.is_empty()
                    && self.make_the_same_change(&record, &other)?
                {
                    twins.push(self.dropped(subject, by, sources)?);
                }
            }
        }
        let (source, keeps) = (sources.of(self, edit)?, !record.shape.keeps.is_empty());
        let taken_by = taken_by.map(|by| sources.of(self, by)).transpose()?;
        Ok(Traced { source, track: self.kind(), taken_by, hunks, keeps, settles, twins })
    }

    pub fn make_the_same_change(&mut self, a: &Record, b: &Record) -> Result<bool> {
        let entries = [a, b].map(|record| record.shape.name.as_deref().map(|name| name.live_entry()));
        let [places, others] =
            [a, b].map(|it| it.shape.hunks.iter().filter(|_| it.shape.is_entry()).map(|hunk| hunk.after));
        if a.shape.spends != b.shape.spends || !places.eq(others) || entries[0] != entries[1] {
            return Ok(false);
        }
        let mut texts = [Vec::new(), Vec::new()];
        for (text, record) in texts.iter_mut().zip([a, b]) {
            for (_, span) in &record.shape.pieces {
                text.extend_from_slice(self.text(*span)?);
            }
        }
        Ok(texts[0] == texts[1]
            && a.shape.blob.as_ref().map(|it| it.hash) == b.shape.blob.as_ref().map(|it| it.hash))
    }

    fn dropped(&mut self, edit: Ref, by: Ref, sources: &mut Sources) -> Result<Dropped> {
        let mut rival = None;
        for &span in &self.record(edit)?.shape.spends {
            rival = rival.or(self.record(span.edit)?.spent_among(span).next().map(|spent| spent.by));
        }
        let rival = rival.map(|rival| sources.of(self, rival)).transpose()?;
        Ok(Dropped { source: sources.of(self, edit)?, by: sources.of(self, by)?, rival })
    }

    /// The lines between the gaps that a hunk spends.
    pub fn removed_by(&mut self, record: &Record, hunk: &Hunk) -> Result<Vec<Line>> {
        let mut lines = Vec::new();
        for span in record.shape.spends_of(hunk) {
            let maker = self.record(span.edit)?;
            lines.extend(
                (span.start..span.start + span.count).map(|gap| maker.shape.line_after(span.edit, gap)),
            );
        }
        lines.pop();
        Ok(lines.into_iter().flatten().collect())
    }

    /// An entry does not spend its gap, so the lines that are gone from there are still found below it. This gives the
    /// place of such a line, above the lines that stand after it.
    fn above_entries(&mut self, mut at: u64, ghost: &Ghost) -> Result<u64> {
        while self.track.is_woven() && at > 0 && !ghost.sticks {
            let run = self.track.runs.rest_from(at - 1);
            let line =
                self.record(run.maker)?.shape.line_after(run.maker, run.gap).expect("a gap follows it");
            if !self.is_above(ghost, line)? {
                break;
            }
            at -= 1;
        }
        Ok(at)
    }

    /// Whether a line that is gone belongs above another. One that has returned above an entry hangs on that, and so
    /// below every older line that is gone from there. Its first place says where it belongs among those.
    fn is_above(&mut self, ghost: &Ghost, line: Line) -> Result<bool> {
        let is_before = stands_before(self, ghost.near, line)?;
        if !is_before || line.origin.0 == line.maker {
            return Ok(is_before);
        }
        let mut first = |Line { origin: (edit, number), .. }| {
            let shape = &self.record(edit)?.shape;
            Result::<Line>::Ok(
                shape.line_after(edit, shape.gap_before(number)).expect("a line follows its gap"),
            )
        };
        let (own, other) = (first(ghost.near)?, first(line)?);
        Ok(!stands_before(self, other, own)?)
    }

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

    /// The same as [`Self::above_entries`] among lines that are gone: how many at the end of `earlier` it stands before.
    fn passes<'g>(
        &mut self,
        ghost: &Ghost,
        earlier: impl DoubleEndedIterator<Item = &'g Ghost>,
    ) -> Result<usize> {
        let mut count = 0;
        for other in earlier.rev() {
            if !self.track.is_woven() || ghost.sticks || !self.is_above(ghost, other.near)? {
                break;
            }
            count += 1;
        }
        Ok(count)
    }

    /// Whether two versions of one line agree in having a newline, and in having a byte-order mark.
    fn have_one_form(&mut self, a: Line, b: Line) -> Result<bool> {
        let mut is_marked = |Line { origin: (edit, start), .. }| {
            self.text(Span { edit, start, count: 1 }).map(|text| text.starts_with("\u{feff}".as_bytes()))
        };
        Ok(a.ending == b.ending && (a.origin == b.origin || is_marked(a)? == is_marked(b)?))
    }

    pub fn identify(&mut self, Line { origin: (edit, number), .. }: Line) -> Result<LineId> {
        let header = self.header(edit)?;
        Ok(match header.writers(number..number + 1).next() {
            Some((Some(credit), _)) => (credit.lines.edit, credit.lines.start + (number - credit.first)),
            _ => (header.source.edit, number),
        })
    }

    /// The makers of live gaps that a delete has not seen. One of `own` counts only for what it is built on.
    fn unseen(&mut self, delete: &Record, own: &Set<Ref>) -> Result<Vec<Ref>> {
        let has_seen = |edit| delete.shape.name.as_ref().is_some_and(|name| name.has_seen(edit));
        let mut hiding = Map::default();
        for &edit in &BTreeSet::from_iter(own.iter().copied()) {
            let mut hides = false;
            for span in &self.record(edit)?.shape.spends {
                let known = hiding.get(&span.edit).copied();
                hides |= !has_seen(self.header(span.edit)?.source.edit) && known.unwrap_or(true);
            }
            hiding.insert(edit, hides);
        }
        let mut unseen = self.unseen_by(delete)?;
        unseen.retain(|maker| hiding.get(maker).is_none_or(|hides| *hides));
        Ok(unseen)
    }
}

impl Follower {
    /// Follows all that an applied edit removed and added.
    fn start(&mut self, reader: &mut Reader, edit: Ref) -> Result<()> {
        let record = reader.record(edit)?;
        for (hunk, index) in record.shape.hunks.iter().zip(0..) {
            for line in reader.removed_by(&record, hunk)? {
                self.followed.insert(reader.identify(line)?);
                self.todo.insert((edit, index));
            }
            if let Some(below) = hunk.after.filter(|_| record.shape.is_entry()) {
                for spent in record.spent_among(hunk.gaps(edit)) {
                    let last = self.gone_entries.entry((below.maker, below.number)).or_default();
                    *last = reader.record(spent.by)?.turn().max(*last);
                }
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

    /// A line that is gone stays in the gap that an entry named, though it may stand above that entry. If it stands
    /// among the lines that a hunk has `removed`, it must move on with them, or it would be below all that comes there.
    fn gather_above_entries(
        &mut self,
        reader: &mut Reader,
        removed: &[Line],
        spent: &[(Ref, u32)],
    ) -> Result<()> {
        // For each line that some of them hang on as entries, or on such entries, their places in `removed`.
        let mut entries = Map::<Option<(Ref, u32)>, Vec<usize>>::default();
        let place = |line: Option<Line>| line.map(|it| (it.maker, it.number));
        for at in (1..removed.len()).filter(|_| reader.track.is_woven()).collect::<Vec<_>>() {
            let mut line = Some(removed[at]);
            for _ in 0..CHAIN {
                let Some(Line { maker, number, .. }) = line else { break };
                let shape = &reader.record(maker)?.shape;
                if !shape.is_entry() {
                    break;
                }
                line = shape.hunks[shape.hunk_of(shape.gap_before(number))].after;
                entries.entry(place(line)).or_default().push(at);
            }
        }
        if entries.is_empty() {
            return Ok(());
        }
        self.moves += self.ghosts.len();
        // Those in its own gaps are put in order as they move.
        let own = Set::from_iter(spent);
        for gap in Vec::from_iter(self.ghosts.keys().filter(|gap| !own.contains(gap)).copied()) {
            let below = reader.record(gap.0)?.shape.line_after(gap.0, gap.1);
            let Some(mut places) = entries.get(&place(below)).map(|it| &it[..]) else { continue };
            let mut staying = Vec::new();
            for ghost in self.ghosts.remove(&gap).into_iter().flatten() {
                while let [at, rest @ ..] = places
                    && (ghost.sticks || !reader.is_above(&ghost, removed[*at])?)
                {
                    places = rest;
                }
                self.moves += usize::from(!places.is_empty());
                match places.first() {
                    Some(&at) if !reader.is_above(&ghost, removed[at - 1])? => {
                        let home = ghost.home.or(Some(gap));
                        self.ghosts.entry(spent[at]).or_default().push(Ghost { home, ..ghost });
                    }
                    _ => staying.push(ghost),
                }
            }
            self.ghosts.entry(gap).or_default().extend(staying);
        }
        Ok(())
    }

    /// Moves what was in the gaps that a hunk spends, and the lines that it removes, into the gaps that it makes.
    fn visit(&mut self, reader: &mut Reader, edit: Ref, index: u32) -> Result<()> {
        let record = reader.record(edit)?;
        let hunk = &record.shape.hunks[index as usize];
        let (removed, last) = (reader.removed_by(&record, hunk)?, hunk.lines as usize);
        // Each with the new gap that it goes to, unless a line comes back.
        let (mut moved, count) = (Vec::<(usize, Ghost)>::new(), removed.len());
        // Those below an entry that the hunk has spared stay below it, and not with the hunk's own lines.
        let above_entry =
            if reader.track.is_woven() && last > 0 { in_a_row(reader, &removed)? } else { count };
        // So do those below one that was taken out later, as it may come back.
        let was_parted = |line: &Line| {
            last > 0
                && self.gone_entries.get(&(line.maker, line.number)).is_some_and(|&it| it > record.turn())
        };
        let above_entry = (1..above_entry).find(|&at| was_parted(&removed[at])).unwrap_or(above_entry);
        let spent = record.shape.spends_of(hunk).iter();
        let spent =
            Vec::from_iter(spent.flat_map(|it| (it.start..it.start + it.count).map(|gap| (it.edit, gap))));
        self.gather_above_entries(reader, &removed, &spent)?;
        // How many of `moved` are above all that the hunk removes.
        let mut outside = 0;
        for (at, &gap) in spent.iter().enumerate() {
            let place = |ghost: &Ghost| match at {
                _ if count == 0 => usize::from(ghost.sticks) * last,
                _ if at >= above_entry => last,
                _ if count == last => at,
                _ => usize::from(at == count) * last,
            };
            let mut floor = 0;
            for ghost in self.ghosts.remove(&gap).into_iter().flatten() {
                let index = moved.len() - reader.passes(&ghost, moved[floor..].iter().map(|(_, it)| it))?;
                // One that belongs above the entries before its gap may be above the whole hunk, and further up yet.
                let is_within = index > outside;
                outside += usize::from(!is_within);
                let sticks = if at == count {
                    ghost.sticks
                } else {
                    last > 0 && at < above_entry && (ghost.sticks || is_within && count != last)
                };
                let place = moved.get(index).map_or(place(&ghost), |(place, _)| *place);
                self.moves += moved.len() - index;
                moved.insert(index, (place, Ghost { sticks, ..ghost }));
                floor = index + 1;
            }
            if let Some(&line) = removed.get(at) {
                let ghost = Ghost {
                    line,
                    near: line,
                    id: reader.identify(line)?,
                    by: edit,
                    is_replaced: last > 0,
                    sticks: last > 0 && at < above_entry,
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
        let first = hunk.first_gap - index;
        if !record.header.credits.is_empty()
            || record.shape.origins(first..first + hunk.lines).any(|it| it.edit != edit)
        {
            moved = self.bring_back(reader, &record, edit, hunk, moved)?;
        }
        for group in moved.chunk_by(|a, b| a.0 == b.0) {
            let is_followed =
                Vec::from_iter(group.iter().map(|(_, ghost)| self.followed.contains(&ghost.id)));
            let is_kept = |at: &usize| {
                let beside = &is_followed[at.saturating_sub(1)..group.len().min(at + 2)];
                beside.contains(&true) || *at < ANCHORS || at + ANCHORS >= group.len()
            };
            let gap = (edit, hunk.first_gap + group[0].0 as u32);
            let above = record.shape.line_before(edit, gap.1).filter(|_| gap.1 > hunk.first_gap);
            for mut ghost in (0..group.len()).filter(is_kept).map(|at| group[at].1) {
                if let Some(above) = above.filter(|_| reader.track.is_woven())
                    && stands_before(reader, ghost.near, above)?
                {
                    ghost.near = above;
                }
                self.ghosts.entry(gap).or_default().push(ghost);
            }
            if is_followed.contains(&true) {
                self.visit_spender(reader, gap)?;
            }
        }
        Ok(())
    }

    /// Takes out of `moved` the lines that the hunk brings back in their order, and puts the others beside those.
    fn bring_back(
        &mut self,
        reader: &mut Reader,
        record: &Record,
        edit: Ref,
        hunk: &Hunk,
        moved: Vec<(usize, Ghost)>,
    ) -> Result<Vec<(usize, Ghost)>> {
        // A line that has had other places is matched where the hunk takes it out.
        let (own, older): (Vec<_>, Vec<_>) =
            moved.iter().map(|(_, it)| it).zip(0..).partition(|(it, _)| it.by == edit);
        let places: Map<_, _> = older.into_iter().chain(own).map(|(it, at)| (it.id, at)).collect();
        // Each line that comes back: its place in `moved`, the gap before it, and whether it has the same bytes.
        let mut back = Vec::<(usize, usize, bool)>::new();
        for gap in 0..hunk.lines {
            let line = record.shape.line_after(edit, hunk.first_gap + gap).expect("a hunk has its lines");
            let id = reader.identify(line)?;
            if let Some(&at) = places.get(&id) {
                back.push((at, gap as usize, reader.have_one_form(line, moved[at].1.line)?));
            }
            if self.followed.contains(&id) {
                self.visit_remover(reader, record, line)?;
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
        let ends = back.iter().map(|(_, gap, _)| *gap).chain([hunk.lines as usize]);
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

    fn finish(mut self, reader: &mut Reader, sources: &mut Sources) -> Result<Vec<Gone>> {
        while let Some((edit, index)) = self.todo.pop_first() {
            self.visit(reader, edit, index)?;
        }
        let runs = &reader.track.runs;
        let live = self
            .ghosts
            .into_iter()
            .filter_map(|((maker, gap), ghosts)| Some((runs.position(maker, gap)?, ((maker, gap), ghosts))));
        let (mut gone, mut placed) = (Vec::new(), BTreeMap::<u64, Vec<Ghost>>::new());
        for (mut at, (gap, mut ghosts)) in BTreeMap::from_iter(live) {
            ghosts.iter_mut().for_each(|ghost| _ = ghost.home.get_or_insert(gap));
            ghosts.retain(|ghost| self.followed.contains(&ghost.id));
            let mut places = Vec::with_capacity(ghosts.len());
            for ghost in ghosts.iter().rev() {
                at = reader.above_entries(at, ghost)?;
                places.push(at);
            }
            let mut last = None;
            for (ghost, at) in ghosts.into_iter().zip(places.into_iter().rev()) {
                let there = placed.entry(at).or_default();
                let floor = last.filter(|(place, _)| *place == at).map_or(0, |(_, index)| index + 1);
                let index = there.len() - reader.passes(&ghost, there[floor..].iter())?;
                there.insert(index, ghost);
                last = Some((at, index));
            }
        }
        for (at, ghosts) in placed {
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
