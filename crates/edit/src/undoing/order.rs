//! Where the lines that an undo brings back go, so that each is in order with all that it has stood beside.
//!
//! The trace keeps every place that a line has had in one sequence with the file's lines, so a line's old place is right
//! unless it or a neighbour has had several. For those, the order that two lines had while both were in the file counts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ogv_core::{FileView, Gone};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deciding::anchors::Anchor;
use crate::text::line::{Line, LineId};
use crate::undoing::ledger::Ledger;
use crate::undoing::undone::{Moment, NOW};

/// Past this many pairs of blocks to compare, lines keep their old places.
const PAIRS: usize = 1 << 24;
/// How far a chain of held lines, each written beside the next, is followed.
const CHAIN: usize = 8;
/// How many of the blocks that a held one was put past are compared with others.
const PASSED: usize = 64;

pub(crate) struct Order<'a, 'l> {
    pub view: &'a FileView,
    pub ledger: &'l Ledger<'a>,
    pub standing: &'l [Line<'a>],
    /// The lines that are gone, in the order of the file.
    pub ghosts: &'l [(Line<'a>, &'a Gone)],
    /// Where the writers of held lines had meant them to go.
    pub anchors: &'l FxHashMap<LineId, Anchor>,
    /// Which standing lines stay where they are.
    pub stays: &'l [bool],
}

#[derive(Clone, Copy)]
pub(crate) enum Place {
    Ghost(usize),
    Standing(usize),
}

/// Each time that a line was in the file, with its place in the sequence.
type Times = Vec<(Range<Moment>, usize)>;

/// Lines of one writer that have always come and gone together. All but `slots` is about the first.
struct Block {
    id: LineId,
    times: Times,
    /// Where its lines are among those that the file will have, if all take their old places.
    slots: Option<Range<usize>>,
    count: usize,
    is_coming: bool,
    /// It has been put in the file again, so it may have had other places.
    has_returned: bool,
    /// If it was held, the line that its writer had put it beside.
    anchor: Option<Anchor>,
    /// That anchor with its times, then the anchor of that if it was held too, and so on.
    anchors: Vec<(Anchor, Times)>,
    /// The lines that a decision has put it on the other side of than its writer meant, and whether it is above each.
    passed: Vec<(bool, Times)>,
}

/// What is known of the order of two blocks.
#[derive(Clone, Copy, PartialEq)]
enum Known {
    Nothing,
    /// Whether the first was above the other, whenever both were in the file.
    Seen(bool),
    /// They were not seen together. Whether the first came first for the writer of one of them.
    Written(bool),
    BothOrders,
}

/// For each time that two lines were both in the file, oldest first, whether the first was above the other.
fn orders<'t>(times: &'t Times, others: &'t Times) -> impl Iterator<Item = bool> + 't {
    times.iter().flat_map(|(own, at)| {
        let together = others.iter().filter(|(it, _)| it.start < own.end && own.start < it.end);
        together.map(move |(_, theirs)| at < theirs)
    })
}

fn seen(times: &Times, others: &Times) -> Known {
    let mut orders = orders(times, others);
    match orders.next() {
        Some(first) if orders.all(|it| it == first) => Known::Seen(first),
        Some(_) => Known::BothOrders,
        None => Known::Nothing,
    }
}

impl Block {
    fn compare(&self, other: &Block) -> Known {
        match seen(&self.times, &other.times) {
            Known::Nothing if self.id.0 == other.id.0 => Known::Written(self.id.1 < other.id.1),
            Known::Nothing => {
                let meant = self.is_meant_above(other).or(other.is_meant_above(self).map(|it| !it));
                meant.map_or(Known::Nothing, Known::Written)
            }
            known => known,
        }
    }

    fn is_meant_above(&self, other: &Block) -> Option<bool> {
        let mut passed = self.passed.iter();
        if let Some((is_above, _)) = passed.find(|it| seen(&it.1, &other.times) == Known::Seen(it.0)) {
            return Some(*is_above);
        }
        for (anchor, times) in &self.anchors {
            match seen(times, &other.times) {
                _ if anchor.line == other.id => return Some(anchor.is_above),
                Known::Seen(is_above) => return Some(is_above),
                Known::Nothing => {}
                _ => break,
            }
        }
        None
    }

    fn goes_on_with(&self, next: &Block) -> bool {
        let later = self.times.iter().map(|(time, at)| (time.clone(), at + self.count));
        (self.id.0, self.id.1 + self.count as u32) == next.id
            && self.slots.as_ref().map(|it| it.end) == next.slots.as_ref().map(|it| it.start)
            && (self.is_coming, self.has_returned, self.anchor)
                == (next.is_coming, next.has_returned, next.anchor)
            && later.eq(next.times.iter().cloned())
    }
}

impl Order<'_, '_> {
    /// The ghosts that are `coming`, in their new order and each with its gap. It lacks those that were below one line
    /// and above another, if the two have since met the other way round.
    pub fn place(&self, coming: &BTreeSet<usize>) -> Vec<(usize, u32)> {
        if coming.is_empty() {
            return Vec::new();
        }
        let ghosts = self.ghosts.iter().enumerate().map(|(at, it)| (it.1.at as usize, Place::Ghost(at)));
        let mut sequence =
            Vec::from_iter(ghosts.chain((0..self.stays.len()).map(|at| (at, Place::Standing(at)))));
        sequence.sort_by_key(|(at, _)| *at);
        let sequence = Vec::from_iter(sequence.into_iter().map(|(_, place)| place));
        let is_filled = |at: &usize| match sequence[*at] {
            Place::Ghost(ghost) => coming.contains(&ghost),
            Place::Standing(line) => self.stays[line],
        };
        let filled = Vec::from_iter((0..sequence.len()).filter(is_filled));
        let blocks = self.blocks(&sequence, &filled);
        let places = Vec::from_iter(sorted(&blocks).into_iter().map(|slot| sequence[filled[slot]]));

        // Each is as near to its old gap as the lines around it allow.
        let (mut placed, mut first, mut waiting) = (Vec::new(), 0, Vec::new());
        for place in places.into_iter().chain([Place::Standing(self.stays.len())]) {
            match place {
                Place::Ghost(ghost) => waiting.push(ghost),
                Place::Standing(line) => {
                    for ghost in waiting.drain(..) {
                        first = self.ghosts[ghost].1.at.clamp(first, line as u32);
                        placed.push((ghost, first));
                    }
                    first = line as u32 + 1;
                }
            }
        }
        placed
    }

    /// Every line that the sequence has. `filled` are the places that will have theirs.
    fn blocks(&self, sequence: &[Place], filled: &[usize]) -> Vec<Block> {
        let steps = &self.ledger.steps;
        let moments = FxHashMap::from_iter(steps.iter().map(|step| (step.edit.source, step.at)));
        // Only its stamp says when an edit was that the trace lacks.
        let stamps = steps.iter().map(|step| self.view.source(step.edit.source).stamp);
        let highest = Vec::from_iter(stamps.scan(0, |highest, stamp| {
            *highest = stamp.max(*highest);
            Some(*highest)
        }));
        let by_stamp = |stamp: u64| 2 * highest.partition_point(|&it| it < stamp);
        let mut events = FxHashMap::<LineId, BTreeSet<(Moment, bool)>>::default();
        for (hunk, at) in steps.iter().flat_map(|step| step.hunks.iter().map(|hunk| (hunk, step.at))) {
            let kept = hunk.kept.iter().map(|(id, _)| id);
            let left = hunk.old.iter().chain(kept.clone()).map(|id| (id, false));
            for (id, enters) in left.chain(hunk.new.iter().chain(kept).map(|id| (id, true))) {
                events.entry(*id).or_default().insert((at, enters));
            }
        }
        let mut places = Vec::from_iter(sequence.iter().enumerate().filter_map(|(at, &place)| {
            let (line, until) = match place {
                Place::Ghost(ghost) => {
                    let (line, Gone { by, .. }) = &self.ghosts[ghost];
                    (line, moments.get(by).copied().unwrap_or_else(|| by_stamp(self.view.source(*by).stamp)))
                }
                Place::Standing(line) => (&self.standing[line], NOW),
            };
            Some((line.id()?, until, at, line.origin?.0.stamp))
        }));
        places.sort_unstable();

        let mut blocks = Vec::<Block>::new();
        let anchors = FxHashSet::from_iter(self.anchors.values().map(|anchor| anchor.line));
        for places in places.chunk_by(|a, b| a.0 == b.0) {
            let (id, .., stamp) = places[0];
            let mut events = events.remove(&id).unwrap_or_default();
            let is_copy = |&(at, enters): &(Moment, bool)| enters && steps[at / 2].id != id.0;
            let has_returned = places.len() > 1 || events.iter().any(is_copy);
            events.extend(places.iter().map(|(_, until, ..)| (*until, false)));
            let is_older = events.first().is_some_and(|(_, enters)| !enters);
            let written = if id.0 == self.view.file.0 { 0 } else { by_stamp(stamp) };
            let (mut since, mut times) = (is_older.then_some(written), Vec::new());
            for (moment, enters) in events {
                if enters {
                    since.get_or_insert(moment);
                } else if let Some((.., at, _)) = places.iter().find(|(_, until, ..)| *until >= moment) {
                    let from = since.take().unwrap_or(moment).min(moment.saturating_sub(1));
                    times.push((from..moment, *at));
                }
            }
            let slot = places.iter().find_map(|(.., at, _)| filled.binary_search(at).ok());
            let is_coming = slot.is_some_and(|slot| matches!(sequence[filled[slot]], Place::Ghost(_)));
            let slots = slot.map(|slot| slot..slot + 1);
            let (anchor, chain, passed) = (self.anchors.get(&id).copied(), Vec::new(), Vec::new());
            let block =
                Block { id, times, slots, count: 1, is_coming, has_returned, anchor, anchors: chain, passed };
            // An anchor is a block of its own.
            let may_join = |last: &Block| !anchors.contains(&last.id) && !anchors.contains(&id);
            match blocks.last_mut().filter(|last| may_join(last) && last.goes_on_with(&block)) {
                Some(last) => {
                    last.count += 1;
                    last.slots.iter_mut().for_each(|slots| slots.end += 1);
                }
                None => blocks.push(block),
            }
        }
        for at in 0..blocks.len() {
            let block_of = |anchor: &Anchor| blocks.binary_search_by_key(&anchor.line, |it| it.id).ok();
            let chain = std::iter::successors(blocks[at].anchor, |it| self.anchors.get(&it.line).copied());
            let timed = |it| (it, block_of(&it).map(|it| blocks[it].times.clone()).unwrap_or_default());
            blocks[at].anchors = chain.take(CHAIN).map(timed).collect();
        }
        let held = Vec::from_iter((0..blocks.len()).filter(|&at| blocks[at].anchor.is_some()));
        for &at in held.iter().take(PAIRS / blocks.len().max(1)) {
            let passed = blocks.iter().filter(|it| it.id != blocks[at].id).filter_map(|other| {
                let is_above = orders(&blocks[at].times, &other.times).last()?;
                (blocks[at].is_meant_above(other)? != is_above).then(|| (is_above, other.times.clone()))
            });
            blocks[at].passed = passed.take(PASSED).collect();
        }
        blocks
    }
}

/// The slots in their new order.
fn sorted(blocks: &[Block]) -> Vec<usize> {
    let mut row = Vec::from_iter(blocks.iter().filter(|it| it.slots.is_some()));
    row.sort_by_key(|it| it.slots.as_ref().map(|slots| slots.start));
    let [coming, returned] = [|it: &Block| it.is_coming, |it: &Block| it.has_returned]
        .map(|is_wanted| Vec::from_iter((0..row.len()).filter(|&at| is_wanted(row[at]))));
    let (all, mut misplaced) = (Vec::from_iter(0..row.len()), BTreeMap::new());
    let rivals = |own: usize| if row[own].has_returned { &all } else { &returned };
    if coming.iter().map(|&own| rivals(own).len()).sum::<usize>() <= PAIRS {
        for (own, other) in coming.iter().flat_map(|&own| rivals(own).iter().map(move |&other| (own, other)))
        {
            let (above, below) = (own.min(other), own.max(other));
            if matches!(row[above].compare(row[below]), Known::Seen(false) | Known::Written(false))
                && above < below
            {
                misplaced
                    .entry(above)
                    .and_modify(|last: &mut usize| *last = below.max(*last))
                    .or_insert(below);
            }
        }
    }
    let (mut sorted, mut done) = (Vec::new(), 0);
    while let Some((first, mut last)) = misplaced.pop_first() {
        while let Some(next) = misplaced.first_entry().filter(|next| *next.key() <= last) {
            last = last.max(next.remove());
        }
        sorted.extend(row[done..first].iter().copied().chain(untangled(&row[first..=last], blocks)));
        done = last + 1;
    }
    sorted.iter().chain(&row[done..]).flat_map(|it| it.slots.clone()).flatten().collect()
}

/// Puts a stretch of blocks in order. If that cannot be done for all that is known, it disregards the lines that anyone
/// has moved past others, for which no place is right. After that it leaves lines out.
fn untangled<'b>(stretch: &[&'b Block], all: &[Block]) -> Vec<&'b Block> {
    if stretch.len() * all.len() > PAIRS {
        return stretch.to_vec();
    }
    if let Ok(order) = arranged(stretch, |_, _, _| true) {
        return order;
    }
    let is_moved = |block: &&Block| all.iter().any(|other| block.compare(other) == Known::BothOrders);
    let mut stretch = Vec::from_iter(stretch.iter().map(|it| (*it, is_moved(it))));
    loop {
        let blocks = Vec::from_iter(stretch.iter().map(|(block, _)| *block));
        match arranged(&blocks, |a, b, known| {
            matches!(known, Known::Seen(_)) && !stretch[a].1 && !stretch[b].1
        }) {
            Ok(order) => return order,
            Err(stuck) => _ = stretch.remove(stuck),
        }
    }
}

/// The order nearest to the one that they have, in which standing blocks keep theirs, and each that comes back is where
/// all that `counts` wants it. If there is none, one that comes back and has no place.
fn arranged<'b>(
    blocks: &[&'b Block],
    counts: impl Fn(usize, usize, Known) -> bool,
) -> Result<Vec<&'b Block>, usize> {
    let is_above = |a: usize, b: usize| match blocks[a].compare(blocks[b]) {
        _ if !blocks[a].is_coming && !blocks[b].is_coming => a < b,
        known @ (Known::Seen(true) | Known::Written(true)) => a != b && counts(a, b, known),
        _ => false,
    };
    let all = 0..blocks.len();
    let mut above = Vec::from_iter(all.clone().map(|b| all.clone().filter(|&a| is_above(a, b)).count()));
    let (mut rest, mut order) = (Vec::from_iter(all), Vec::new());
    while let Some(ready) = rest.iter().position(|&it| above[it] == 0) {
        let next = rest.remove(ready);
        rest.iter().filter(|&&it| is_above(next, it)).for_each(|&it| above[it] -= 1);
        order.push(blocks[next]);
    }
    // Each of the rest is below another, so going upwards comes round to a cycle, and then goes round it.
    let upwards = |it: &usize| rest.iter().copied().find(|&other| is_above(other, *it));
    let cycle = std::iter::successors(rest.first().copied(), upwards).skip(rest.len());
    cycle.take(rest.len()).find(|&it| blocks[it].is_coming).map_or(Ok(order), Err)
}
