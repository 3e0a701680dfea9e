//! One replica group as one node sees it: the newest parcels, and how far each reader has got.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ogv_core::{Cut, Position, ShardSet, StreamId};
use ogv_store::AsOf;
use tokio::time::Instant;

use super::{LinkId, ViewId};
use crate::feed::message::{Batch, Round, Standing, Terms};
use crate::feed::parcel::Parcel;
use crate::feed::tuning::{FAR_BEHIND, FETCH_BYTES, LONGEST_WAIT, OUT_OF_REACH};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reader {
    View(ViewId),
    Link(LinkId),
}

#[derive(Default)]
pub struct Group {
    runs: BTreeMap<StreamId, Run>,
    /// Every cached parcel has these, and the sources are asked for them.
    pub shards: ShardSet,
    pub readers: BTreeMap<Reader, Subscription>,
    pub sources: BTreeMap<LinkId, Source>,
    /// This node's own store and what it has saved, and another's that the driver polls.
    pub store: Source,
    pub stored: Cut,
    pub polled: Source,
    /// The best of the sources that show life, and what readers are told.
    pub standing: Standing,
    pub reported: Standing,
    pub goes_far: bool,
    /// How current the known packs are.
    pub as_of: AsOf<Instant>,
    /// Since when its word has been too doubtful for a look.
    pub doubted_since: Option<Instant>,
    /// Its silence until then says nothing, as this process was not running.
    pub excused: Option<Instant>,
}

#[derive(Default)]
pub struct Source {
    pub epoch: u64,
    pub standing: Standing,
    /// Since when it has had this standing, and has not been suspected.
    pub since: Option<Instant>,
    /// Of a store.
    pub as_of: Option<Instant>,
}

/// A stream's newest parcels, with no gap.
#[derive(Default)]
struct Run {
    /// The pack before the first of them.
    floor: u64,
    parcels: VecDeque<Parcel>,
    /// Those from before a gap, by number. No reader is sent them, but a region that is cut off may have them nowhere else.
    earlier: BTreeMap<u64, Parcel>,
    /// The last pack that is known to be saved.
    known: u64,
}

pub struct Subscription {
    pub epoch: u64,
    shards: ShardSet,
    /// What it has been sent or told to fetch, and what it has been told of.
    cursor: Cut,
    named: Cut,
    /// The streams that may have more for it. Dead ones therefore cost a tick nothing.
    changed: BTreeSet<StreamId>,
    pub told: Option<(Standing, AsOf<Round>)>,
}

impl Run {
    fn end(&self) -> u64 {
        self.floor + self.parcels.len() as u64
    }

    fn restart_after(&mut self, number: u64) {
        self.floor = number;
        self.earlier.extend(std::mem::take(&mut self.parcels).into_iter().map(|it| (it.position.number, it)));
    }

    fn get(&self, number: u64) -> Option<&Parcel> {
        self.after(number - 1).next().or_else(|| self.earlier.get(&number))
    }

    fn after(&self, number: u64) -> impl Iterator<Item = &Parcel> {
        self.parcels
            .iter()
            .skip(number.checked_sub(self.floor).map_or(usize::MAX, |skipped| skipped as usize))
    }
}

impl Group {
    /// Whether it has been unheard for too long to wait for, by a process that has not been frozen since `thawed`.
    pub fn is_lost(&self, thawed: Instant, now: Instant) -> bool {
        let since = self.as_of.acknowledged.map_or(thawed, |at| at.max(thawed));
        now >= self.excused.map_or(since, |at| at.max(since)) + OUT_OF_REACH || now >= since + LONGEST_WAIT
    }

    pub fn known(&self) -> impl Iterator<Item = Position> {
        self.runs.iter().map(|(&stream, run)| Position { stream, number: run.known })
    }

    pub fn claimed(&self) -> impl Iterator<Item = Position> {
        self.readers.values().flat_map(|it| it.cursor.iter())
    }

    /// Where a source should go on from.
    pub fn end(&self) -> Cut {
        self.runs.iter().map(|(&stream, run)| Position { stream, number: run.end() }).collect()
    }

    pub fn subscribe(&mut self, reader: Reader, terms: Option<Terms>) {
        let Some(Terms { epoch, shards, after }) = terms else { return drop(self.readers.remove(&reader)) };
        if let Some(known) = self.readers.get_mut(&reader).filter(|it| it.epoch == epoch) {
            return known.shards = shards;
        }
        let (changed, named) = (self.runs.keys().copied().collect(), Cut::default());
        self.readers
            .insert(reader, Subscription { epoch, shards, cursor: after, named, changed, told: None });
    }

    pub fn wanted_shards(&self) -> ShardSet {
        self.readers.values().fold(ShardSet::default(), |all, it| all.union(&it.shards))
    }

    /// Drops the parcels, which lack shards that a reader wants now. Each stream starts again from the reader that
    /// is furthest behind, leaving out any that is too far behind to hold up the others for.
    pub fn start_again(&mut self) {
        for last in self.readers.values().flat_map(|it| it.cursor.iter()) {
            self.runs.entry(last.stream).or_default();
        }
        for (&stream, run) in &mut self.runs {
            let cursors = || self.readers.values().map(|it| it.cursor.get(stream));
            let newest = cursors().fold(run.known, u64::max);
            run.restart_after(cursors().filter(|number| number + FAR_BEHIND > newest).fold(newest, u64::min));
            run.earlier.clear();
        }
        self.readers.values_mut().for_each(|it| it.changed.extend(self.runs.keys()));
    }

    /// Shows `keep` each parcel that is new, and says whether readers have anything to hear.
    pub fn take_in(
        &mut self,
        Batch { skipped, parcels, coming }: Batch,
        mut keep: impl FnMut(&Parcel),
    ) -> bool {
        let mut changed = Vec::new();
        let mut change = |Position { stream, number }: Position, change: &mut dyn FnMut(&mut Run)| {
            let run = self.runs.entry(stream).or_default();
            let before = (run.end(), run.known);
            change(run);
            run.known = run.known.max(number);
            if before != (run.end(), run.known) && changed.last() != Some(&stream) {
                changed.push(stream);
            }
        };
        for last in skipped {
            change(last, &mut |run| _ = (last.number > run.end()).then(|| run.restart_after(last.number)));
        }
        for parcel in parcels {
            let number = parcel.position.number;
            change(parcel.position, &mut |run| {
                if number > run.end() + 1 {
                    run.restart_after(number - 1);
                }
                if number > run.end() {
                    keep(&parcel);
                    run.parcels.push_back(parcel.clone());
                }
            });
        }
        coming.into_iter().for_each(|last| change(last, &mut |_| {}));
        self.readers.values_mut().for_each(|it| it.changed.extend(&changed));
        !changed.is_empty()
    }

    /// Frees the parcels of a stream up to this one.
    pub fn forget(&mut self, last: Position) {
        let Some(run) = self.runs.get_mut(&last.stream) else { return };
        run.earlier.remove(&last.number);
        while run.parcels.pop_front_if(|it| it.position.number <= last.number).is_some() {
            run.floor += 1;
        }
        if run.parcels.is_empty() {
            run.parcels.shrink_to_fit();
        }
    }

    pub fn views_with_news(&self) -> Vec<ViewId> {
        let view = |(reader, it): (&Reader, &Subscription)| match reader {
            Reader::View(view) if !it.changed.is_empty() => Some(*view),
            _ => None,
        };
        self.readers.range(..Reader::Link(0)).filter_map(view).collect()
    }

    /// Adds what is new to `reader`, with parcels while there is `room`. Says whether some were left for later.
    pub fn read(&mut self, reader: Reader, batch: &mut Batch, room: &mut usize) -> bool {
        let Some(it) = self.readers.get_mut(&reader).filter(|it| self.shards.covers(&it.shards)) else {
            return false;
        };
        for stream in std::mem::take(&mut it.changed) {
            let (run, mut last) = (&self.runs[&stream], Position { stream, number: it.cursor.get(stream) });
            if last.number < run.floor {
                // It must fetch anyway, and can then take the cached packs too, if it is far from them.
                last.number = if last.number + FAR_BEHIND < run.floor { run.end() } else { run.floor };
                batch.skipped.push(last);
            }
            for parcel in run.after(last.number) {
                if *room == 0 {
                    it.changed.insert(stream);
                    break;
                }
                // A view picks out its own pieces.
                let parcel =
                    if matches!(reader, Reader::View(_)) { parcel.clone() } else { parcel.narrow(it.shards) };
                (*room, last) = (room.saturating_sub(parcel.weight()), parcel.position);
                batch.parcels.push(parcel);
            }
            // A reader that came with more than it was sent need not know that to be saved.
            let (known, is_sent) =
                (Position { stream, number: run.known }, last.number > it.cursor.get(stream));
            if !(it.named.contains(known) || is_sent && last.number >= known.number) {
                batch.coming.push(known);
            }
            it.cursor.add(last);
            it.named.add(known);
        }
        !it.changed.is_empty()
    }

    pub fn cached(&self, first: Position, shards: ShardSet) -> Vec<Parcel> {
        let run = self.runs.get(&first.stream).filter(|_| self.shards.covers(&shards));
        let (mut found, mut bytes) = (Vec::new(), 0);
        for parcel in (first.number..).map_while(|number| run?.get(number)) {
            if bytes >= FETCH_BYTES / 4 {
                break;
            }
            bytes += parcel.weight();
            found.push(parcel.narrow(shards));
        }
        found
    }
}
