//! Where the lines that are gone would stand in a file that has entries.
//!
//! There a hunk's gaps do not tell which lines it stood between. So this replays the applied hunks, each as the plain
//! splices that it made of the file. Gone lines stay in one row with those that stand, and nothing in that row ever
//! passes anything else. So each is in order with every line that it has stood beside.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use ogv_core::Result;

use super::gone::{Follower, Ghost, LineId, Splice, added_by, may_be_old};
use super::reader::Reader;
use crate::track::Lookup;
use crate::track::places::{Place, Places};
use crate::track::record::{Line, Ref};
use crate::track::weave::applied_holder;

/// An edit, and the index of one of its hunks.
type HunkId = (Ref, u32);
/// Each line that an applied edit has put in again, with that edit.
type Returns = BTreeSet<(LineId, Ref)>;

/// A line that stands, or the end of the file, with the lines that are gone from just above it.
struct Stop {
    line: Option<Line>,
    above: Vec<Ghost>,
}

struct Row {
    places: Places,
    returns: Returns,
    stops: BTreeMap<Place, Stop>,
}

/// The lines that are gone, by the number of their gap. It has all that `follower` follows.
pub(super) fn replay(reader: &mut Reader, follower: &mut Follower) -> Result<BTreeMap<u64, Vec<Ghost>>> {
    let (count, mut hunks, mut returns) = (reader.track.records.count(), Vec::new(), Returns::new());
    for edit in 0..count {
        let record = reader.record(edit)?;
        for (hunk, index) in record.shape.hunks.iter().zip(0..).filter(|_| record.applied()) {
            hunks.push((edit, index));
            for line in added_by(&record, edit, hunk).into_iter().filter(|it| may_be_old(&record, it)) {
                returns.insert((reader.identify(line)?, edit));
            }
        }
    }
    let places = Places::of(reader, count)?;
    let stops = BTreeMap::from([(places.get(None), Stop { line: None, above: Vec::new() })]);
    let mut row = Row { places, returns, stops };
    for hunk in row.in_time(reader, hunks)? {
        row.apply(reader, follower, hunk)?;
    }
    let mut placed = BTreeMap::new();
    for stop in row.stops.into_values().filter(|stop| !stop.above.is_empty()) {
        let (maker, gap) = gap_above(reader, stop.line)?;
        placed.extend(reader.track.runs.position(maker, gap).map(|at| (at, stop.above)));
    }
    Ok(placed)
}

/// The last gap that was made above a line, or at the end of the file.
fn gap_above(reader: &mut Reader, line: Option<Line>) -> Result<(Ref, u32)> {
    let Some(Line { maker, number, .. }) = line else {
        let last = reader.track.runs.rest_from(reader.track.runs.line_count());
        return Ok((last.maker, last.gap));
    };
    Ok(reader.record(maker)?.front_of(maker, number))
}

impl Row {
    /// Hunks go in the order of their arrival. But an insertion may have come too late for the line that it hangs on,
    /// or those just below its place, and stood beside them on another replica. So it goes before their removal, if
    /// it could have been written by then. If any of the removed lines was back, its place beside that counts instead.
    fn in_time(&self, reader: &mut Reader, hunks: Vec<HunkId>) -> Result<Vec<HunkId>> {
        // Every line so far. One that is gone has its remover, and the first edit to bring back any line of that.
        let (mut lines, mut timed) = (BTreeMap::<Place, Option<(HunkId, Ref)>>::new(), Vec::new());
        for own @ (edit, index) in hunks {
            let record = reader.record(edit)?;
            let (hunk, mut time, mut back) = (&record.shape.hunks[index as usize], own, Ref::MAX);
            let (removed, added) = (reader.removed_by(&record, hunk)?, added_by(&record, edit, hunk));
            let place = |line: &Line| self.places.get(Some(*line));
            let is_new = removed.is_empty() && !added.iter().any(|line| may_be_old(&record, line));
            if let Some(first) = added.first().filter(|_| is_new || record.shape.is_entry()) {
                let holder = applied_holder(reader, hunk.after)?;
                let since = holder.map(|line| line.maker);
                let below = lines.range(place(first)..).map_while(|(_, removal)| *removal);
                let removals = below.chain(holder.and_then(|line| *lines.get(&place(&line))?));
                let crossed = removals.filter(|&((by, _), back)| Some(by) > since && back > edit);
                time = crossed.map(|(remover, _)| remover).fold(own, HunkId::min);
            }
            for &line in &removed {
                back = back.min(self.next_return(reader.identify(line)?, edit).unwrap_or(back));
            }
            lines.extend(removed.iter().map(|line| (place(line), Some((own, back)))));
            lines.extend(added.iter().map(|line| (place(line), None)));
            timed.push((time, time == own, own));
        }
        timed.sort_unstable();
        Ok(timed.into_iter().map(|(.., hunk)| hunk).collect())
    }

    /// The first edit from `since` on that puts a line in again.
    fn next_return(&self, line: LineId, since: Ref) -> Option<Ref> {
        self.returns.range((line, since)..=(line, Ref::MAX)).next().map(|(_, by)| *by)
    }

    /// The first stop below a place.
    fn below(&self, place: Place) -> Place {
        *self.stops.range(place + 1..).next().expect("the end is below every line").0
    }

    /// Carries out a hunk. It makes several splices if entries stand among its lines.
    fn apply(&mut self, reader: &mut Reader, follower: &mut Follower, (edit, index): HunkId) -> Result<()> {
        let record = reader.record(edit)?;
        let hunk = &record.shape.hunks[index as usize];
        let (mut removed, added) = (reader.removed_by(&record, hunk)?, added_by(&record, edit, hunk));
        let place = |line: &Line| self.places.get(Some(*line));
        removed.sort_by_key(place);
        let stops = Vec::from_iter(removed.iter().map(|line| self.stops.remove(&place(line))));
        // By the stop below them.
        let mut stretches = BTreeMap::<Place, (Vec<Line>, Vec<Vec<Ghost>>)>::new();
        for (line, stop) in removed.into_iter().zip(stops) {
            let (lines, gaps) = stretches.entry(self.below(place(&line))).or_default();
            lines.push(line);
            gaps.push(stop.map(|it| it.above).unwrap_or_default());
        }
        let target = added.first().map(|line| self.below(place(line)));
        target.into_iter().for_each(|below| _ = stretches.entry(below).or_default());
        let writes = added.iter().any(|line| line.origin.0 == edit);
        for (below, (removed, mut gaps)) in stretches {
            let Stop { line: next, mut above } = self.stops.remove(&below).expect("it is a stop");
            // The gap below the stretch is then not the hunk's, so it neither contends with it nor rests on it.
            let is_parted = record.shape.is_entry() || self.places.get(hunk.after) != below;
            if is_parted && !above.is_empty() {
                let home = gap_above(reader, next)?;
                above.iter_mut().for_each(|ghost| _ = ghost.home.get_or_insert(home));
            }
            gaps.push(above);
            let added = if target == Some(below) { &added[..] } else { &[] };
            let splice =
                Splice { edit, removed: &removed, added, replaces: writes || !added.is_empty(), gaps };
            let under = added.last().map_or(below, place)..below;
            let moved = follower.carry(reader, splice, |ghost| under.contains(&place(&ghost.line)))?;
            let lines = added.iter().copied().map(Some).chain([next]);
            let mut stops = Vec::from_iter(lines.map(|line| Stop { line, above: Vec::new() }));
            for (gap, mut ghost) in moved {
                ghost.home = ghost.home.or(is_parted.then_some((edit, hunk.last_gap())));
                // One that is not followed matters only until its last return, to place the others.
                if follower.followed.contains(&ghost.id) || self.next_return(ghost.id, edit).is_some() {
                    stops[gap].above.push(ghost);
                }
            }
            self.stops.extend(stops.into_iter().map(|stop| (self.places.get(stop.line), stop)));
        }
        Ok(())
    }
}
