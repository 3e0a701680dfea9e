//! What an image needs to place the entries of a list by itself: the latest ones, which a new one may have to pass.

use alloc::{collections::VecDeque, vec::Vec};

use ogv_core::{Edit, EditId, OpId, Piece, Span};
use serde::{Deserialize, Serialize};

use super::{Image, step};
use crate::first_turn;

/// An entry that is overtaken by more than so many, or for more than so many milliseconds, goes to the track.
const MOST_ENTRIES: usize = 2048;
const RECENT: u64 = 5_000;

/// A gap's maker and its number there.
type Gap = (EditId, u32);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    /// No edit of the track has a later turn, but those in `recent`.
    floor: u64,
    /// The latest entries, applied or not, by ascending turn and id.
    recent: VecDeque<Listed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    turn: u64,
    id: EditId,
    stamp: u64,
    depth: u32,
    /// The number of each hunk's first gap, and the gap that it names.
    hunks: Vec<(u32, Gap)>,
}

impl Listed {
    /// Of a well-formed entry.
    pub fn new(id: EditId, edit: &Edit, turn: u64, stamp: u64, depth: u32) -> Self {
        let mut next = 0;
        let hunks = edit.hunks().iter().map(|hunk| {
            let first = next;
            next += hunk.lines.iter().map(Piece::line_count).sum::<u32>() + 1;
            (first, (hunk.spends[0].edit, hunk.spends[0].start))
        });
        Self { turn, id, stamp, depth, hunks: hunks.collect() }
    }

    /// The gap that the hunk names which made this one.
    fn named_by(&self, gap: u32) -> Gap {
        self.hunks[self.hunks.partition_point(|(first, _)| *first <= gap) - 1].1
    }
}

impl List {
    pub fn new(floor: u64) -> Self {
        Self { floor, recent: VecDeque::new() }
    }

    pub fn weight(&self) -> usize {
        self.recent.capacity() * (size_of::<Listed>() + size_of::<(u32, Gap)>())
    }

    /// Notes an edit that it does not keep, by its turn or any later one.
    pub fn pass(&mut self, turn: u64) {
        self.floor = self.floor.max(turn);
    }

    pub fn keep(&mut self, entry: Listed) {
        let oldest = first_turn(entry.stamp).saturating_sub(RECENT);
        let at = self.recent.partition_point(|it| (it.turn, it.id) < (entry.turn, entry.id));
        self.recent.insert(at, entry);
        while let Some(first) = self.recent.front()
            && (first.turn < oldest || self.recent.len() > MOST_ENTRIES)
        {
            self.pass(first.turn);
            self.recent.pop_front();
        }
        if self.recent.capacity() > 4 * self.recent.len() {
            self.recent.shrink_to_fit();
        }
    }

    /// The earliest that the turn of an edit can be, and the latest.
    pub fn turns_of(&self, edit: &Edit, stamp: u64) -> [u64; 2] {
        let makers = edit.hunks().iter().flat_map(|hunk| &hunk.spends).map(|span| &span.edit);
        let mut turns = [first_turn(stamp); 2];
        for named in makers.chain(&edit.terms().after) {
            match self.recent.iter().rfind(|it| it.id == *named) {
                Some(lender) => turns = turns.map(|turn| turn.max(lender.turn + 1)),
                None => turns[1] = turns[1].max(self.floor + 1),
            }
        }
        turns
    }

    /// The depth and stamp of a recent entry.
    pub fn find(&self, op: OpId) -> Option<(u32, u64)> {
        self.recent.iter().rfind(|it| it.id.op == op).map(|it| (it.depth, it.stamp))
    }
}

impl Image {
    fn holds(&self, run: &Span<u32>, (maker, number): Gap) -> bool {
        number.wrapping_sub(run.start) < run.count && self.is_made_by(run, maker)
    }

    /// How many lines stand before those that an entry adds at this gap. `None` if only the track can tell.
    pub(super) fn place_of_entry(&self, turn: u64, id: EditId, gap: &Span) -> Option<u32> {
        let (list, named) = (self.list.as_ref().filter(|list| turn > list.floor)?, (gap.edit, gap.start));
        let holds = |run: &Span<u32>| self.holds(run, named);
        // A list grows at its top or at its end.
        let near_top = || self.gaps.iter().take(MOST_ENTRIES).position(holds);
        let at_end = self.gaps.len().checked_sub(1).filter(|&last| holds(&self.gaps[last]));
        let index = at_end.or_else(near_top).or_else(|| self.gaps.iter().rposition(holds))?;
        let (above, skip) = (&self.gaps[..index], gap.start - self.gaps[index].start);
        let mut at = above.iter().map(|run| run.count).sum::<u32>() + skip;
        let later = list.recent.partition_point(|it| (it.turn, it.id) < (turn, id));
        // Entries mostly stand in the order of their turns, so each search starts where the last one ended.
        let find = |id: EditId, from: usize| {
            (later..from).rev().chain(from..list.recent.len()).find(|&at| list.recent[at].id == id)
        };
        let mut from = list.recent.len();
        for run in above.iter().rev().filter(|_| skip == 0) {
            let Some(found) = find(step::edit_at(self.source_at(run.edit)), from) else { break };
            from = found;
            // It stands nearer if it hangs on the same line, or on a later entry that does.
            let mut on = list.recent[found].named_by(run.start);
            let mut holder = found;
            while on != named {
                match find(on.0, holder) {
                    Some(next) => (holder, on) = (next, list.recent[next].named_by(on.1)),
                    // Each gap of an entry is before a line of its own, and so is each live gap. Any other two may
                    // have the same line after them.
                    None => {
                        let of_entry = |gap: Gap| list.recent.iter().rev().any(|it| it.id == gap.0);
                        let is_live = || self.gaps.iter().any(|run| self.holds(run, on));
                        return (of_entry(on) && (of_entry(named) || is_live())).then_some(at);
                    }
                }
            }
            at -= run.count;
        }
        Some(at)
    }
}
