//! For each pack, what it depends on in other streams and when it was applied, in pages of small differences.
//!
//! The first page of a stream starts with all that its first pack depends on, dead streams included. Each later
//! page starts with what has been added since that pack. So two pages give any pack's base.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{Cut, Position, Result, StreamId, codec, fail};
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use super::{Dated, Tick};
use crate::storage::{Key, Storage, decode, varint};

const PACKS_PER_PAGE: u64 = 128;
const CACHED_PAGES: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Page {
    start: Cut,
    streams: Vec<StreamId>,
    /// Pairs of numbers: which of `streams` moved on, and by how many packs.
    steps: Vec<u8>,
    /// For each pack: how much later it was applied than the one before, and how many bytes of steps it has.
    packs: Vec<(Tick, u32)>,
    /// For each pack, how much later its time is than that of the one before.
    times: Vec<u64>,
    /// For each pack, its [`Dated::set_back`].
    set_backs: Vec<u64>,
    /// For each pack, the sums of ticks, steps and times up to it.
    #[serde(skip)]
    sums: Vec<Sums>,
    /// How far its last pack is in each stream, by ascending stream, with the place of that among `streams`.
    #[serde(skip)]
    ends: Vec<(Position, Option<u32>)>,
    /// The other way: the place in `ends` of each of `streams`.
    #[serde(skip)]
    ranks: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
struct Sums {
    tick: Tick,
    steps: usize,
    time: u64,
}

fn steps_in(mut steps: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    std::iter::from_fn(move || Some((varint::take(&mut steps)? as usize, varint::take(&mut steps)?)))
}

impl Page {
    /// Brings what is not saved up to date with the rest.
    fn sum_up(&mut self) {
        if self.sums.is_empty() || self.ranks.len() < self.streams.len() {
            self.rank_streams();
        }
        let mut sums = self.sums(usize::MAX);
        steps_in(&self.steps[sums.steps..])
            .for_each(|(column, packs)| self.ends[self.ranks[column]].0.number += packs);
        for (&(later, steps), time) in self.packs.iter().zip(&self.times).skip(self.sums.len()) {
            sums =
                Sums { tick: sums.tick + later, steps: sums.steps + steps as usize, time: sums.time + time };
            self.sums.push(sums);
        }
    }

    fn rank_streams(&mut self) {
        let known = self.start.iter().chain(self.ends.iter().map(|(last, _)| *last));
        let mut ends = BTreeMap::new();
        known.for_each(|last| _ = ends.insert(last.stream, (last, None)));
        for (column, &stream) in (0..).zip(&self.streams) {
            ends.entry(stream).or_insert((Position { stream, number: 0 }, None)).1 = Some(column);
        }
        self.ends = ends.into_values().collect();
        let rank = |stream: &StreamId| self.ends.partition_point(|(last, _)| last.stream < *stream);
        self.ranks = self.streams.iter().map(rank).collect();
    }

    /// Up to the pack at this place in the page, or else its last.
    fn sums(&self, place: usize) -> Sums {
        self.sums.get(place).or(self.sums.last()).copied().unwrap_or_default()
    }

    /// Adds to `cut` what the pack at this place depends on. It goes back from the end, as most tokens are recent.
    fn join_into(&self, place: usize, cut: &mut Cut) {
        let mut later: SmallVec<[u64; 32]> = smallvec![0; self.streams.len()];
        steps_in(&self.steps[self.sums(place).steps..]).for_each(|(column, packs)| later[column] += packs);
        cut.join_ascending(self.ends.iter().map(|&(last, column)| Position {
            number: last.number - column.map_or(0, |column| later[column as usize]),
            ..last
        }));
    }

    fn tick(&self, place: usize) -> Tick {
        self.sums(place).tick
    }

    fn time(&self, place: usize) -> u64 {
        self.sums(place).time
    }

    fn dated(&self, place: usize) -> Dated {
        Dated { time: self.time(place), set_back: self.set_backs.get(place).copied().unwrap_or_default() }
    }
}

/// How far a stream's packs after its first depend on another stream.
struct Column {
    last: Position,
    /// And how far its first does.
    first: u64,
    /// Its place among the open page's streams.
    place: Option<usize>,
}

/// A stream that has moved lately.
struct Open {
    number: u64,
    page: Page,
    first: Arc<Page>,
    /// By ascending stream.
    columns: Vec<Column>,
    /// How many packs its last pack depends on, and when that was applied.
    base: u64,
    tick: Tick,
    has_moved: bool,
}

impl Open {
    fn new(number: u64, mut page: Page, first: Arc<Page>) -> Open {
        page.sum_up();
        let column = |&(last, place): &(Position, Option<u32>)| Column {
            last,
            first: first.start.get(last.stream),
            place: place.map(|it| it as usize),
        };
        let columns = Vec::from_iter(page.ends.iter().map(column));
        let added = columns.iter().map(|column| column.last.number.saturating_sub(column.first));
        let base = first.start.iter().map(|last| last.number).chain(added).sum();
        Open {
            number,
            tick: page.tick(PACKS_PER_PAGE as usize),
            page,
            first,
            columns,
            base,
            has_moved: false,
        }
    }

    fn add(&mut self, rests_on: &Cut, tick: Tick, Dated { time, set_back }: Dated) {
        let Open { page, columns, base, .. } = self;
        let (before, mut at) = (page.steps.len(), 0);
        for last in rests_on.iter() {
            at += columns[at..].iter().take_while(|column| column.last.stream < last.stream).count();
            if columns.get(at).is_none_or(|column| column.last.stream != last.stream) {
                let first = self.first.start.get(last.stream);
                columns.insert(at, Column { last: Position { number: 0, ..last }, first, place: None });
            }
            let column = &mut columns[at];
            if let Some(packs @ 1..) = last.number.checked_sub(column.last.number) {
                let place = *column.place.get_or_insert_with(|| {
                    page.streams.push(last.stream);
                    page.streams.len() - 1
                });
                varint::put(&mut page.steps, place as u64);
                varint::put(&mut page.steps, packs);
                *base += last.number.saturating_sub(column.last.number.max(column.first));
                column.last = last;
            }
        }
        page.times.push(time - page.time(page.times.len()));
        page.set_backs.push(set_back);
        page.packs.push((tick - self.tick, (page.steps.len() - before) as u32));
        page.sum_up();
        (self.tick, self.has_moved) = (tick, true);
    }
}

pub struct Bases {
    storage: Arc<Storage>,
    open: RwLock<FxHashMap<StreamId, Open>>,
    /// Pages as they were last saved.
    saved: Cache<(StreamId, u64), Arc<Page>>,
}

/// The page that has a pack, and its place there. The first pack has a page to itself.
fn place(number: u64) -> (u64, usize) {
    let shifted = number + PACKS_PER_PAGE - 2;
    if number == 1 { (0, 0) } else { (shifted / PACKS_PER_PAGE, (shifted % PACKS_PER_PAGE) as usize) }
}

impl Bases {
    pub fn new(storage: Arc<Storage>) -> Self {
        Self { storage, open: RwLock::default(), saved: Cache::new(CACHED_PAGES) }
    }

    fn save(&self, stream: StreamId, number: u64, mut page: Page) {
        page.sum_up();
        let bytes = Bytes::from(self.storage.compressor.compress(codec::encode(&page)));
        self.storage.rows.put(Key::Bases(stream, number), &bytes);
        self.saved.insert((stream, number), Arc::new(page));
    }

    /// One that has at least so many packs.
    fn load(&self, stream: StreamId, number: u64, packs: usize) -> Result<Arc<Page>> {
        if let Some(page) = self.saved.get(&(stream, number)).filter(|page| page.packs.len() >= packs) {
            return Ok(page);
        }
        let Some(bytes) = self.storage.rows.get(Key::Bases(stream, number))? else {
            fail!(Corrupt, "the view has lost what the packs of stream {stream:?} depend on");
        };
        let mut page: Page = decode(&self.storage.compressor.expand(&bytes)?)?;
        page.sum_up();
        let page = Arc::new(page);
        self.saved.insert((stream, number), page.clone());
        Ok(page)
    }

    /// Notes the next pack of a stream, and gives how many packs its closure has. One call at a time.
    pub fn add(
        &self,
        Position { stream, number }: Position,
        rests_on: &Cut,
        tick: Tick,
        dated: Dated,
    ) -> Result<u64> {
        if number == 1 {
            self.save(
                stream,
                0,
                Page {
                    start: rests_on.clone(),
                    packs: vec![(tick, 0)],
                    times: vec![dated.time],
                    set_backs: vec![dated.set_back],
                    ..Page::default()
                },
            );
            return Ok(rests_on.iter().map(|last| last.number).sum::<u64>() + 1);
        }
        if !self.open.read().contains_key(&stream) {
            let (page, last) = place(number - 1);
            let earlier = if page == 0 { Arc::default() } else { self.load(stream, page, last + 1)? };
            let open = Open::new(page.max(1), Page::clone(&earlier), self.load(stream, 0, 1)?);
            self.open.write().insert(stream, open);
        }
        let mut streams = self.open.write();
        let open = streams.get_mut(&stream).expect("it was just opened");
        if open.number != place(number).0 {
            let next =
                Page { start: open.columns.iter().map(|column| column.last).collect(), ..Page::default() };
            let full = std::mem::replace(open, Open::new(open.number + 1, next, open.first.clone()));
            self.save(stream, full.number, full.page);
        }
        open.add(rests_on, tick, dated);
        Ok(open.base + number)
    }

    /// Looks at the page of an applied pack, given the pack's place there.
    fn with_page<T>(
        &self,
        Position { stream, number }: Position,
        look: impl FnOnce(&Page, usize) -> T,
    ) -> Result<T> {
        let ((page, place), streams) = (place(number), self.open.read());
        if let Some(open) = streams.get(&stream).filter(|open| open.number == page) {
            return Ok(look(&open.page, place));
        }
        drop(streams);
        Ok(look(&*self.load(stream, page, place + 1)?, place))
    }

    /// All that an applied pack depends on in other streams.
    pub fn of(&self, position: Position) -> Result<Cut> {
        let mut base = Cut::default();
        self.join_into(position, &mut base).map(|()| base)
    }

    /// Adds that to `cut`.
    pub fn join_into(&self, position: Position, cut: &mut Cut) -> Result<()> {
        if position.number == 0 {
            return Ok(());
        }
        self.with_page(position, |page, place| page.join_into(place, cut))?;
        match self.open.read().get(&position.stream) {
            Some(open) => cut.join(&open.first.start),
            None => cut.join(&self.load(position.stream, 0, 1)?.start),
        }
        Ok(())
    }

    pub fn tick(&self, position: Position) -> Result<Tick> {
        if position.number == 0 { Ok(0) } else { self.with_page(position, Page::tick) }
    }

    pub fn dated(&self, position: Position) -> Result<Dated> {
        if position.number == 0 { Ok(Dated::default()) } else { self.with_page(position, Page::dated) }
    }

    pub fn has_moved(&self) -> bool {
        self.open.read().values().any(|open| open.has_moved)
    }

    /// Hands the unfinished pages to the table, for a commit.
    pub fn save_open(&self) {
        self.open.write().retain(|&stream, open| {
            let has_moved = std::mem::take(&mut open.has_moved);
            if has_moved {
                self.save(stream, open.number, open.page.clone());
            }
            has_moved
        });
    }
}

#[cfg(test)]
mod tests {
    use ogv_disk::MemoryDisk;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn every_pack_has_the_join_of_what_its_stream_depended_on_across_pages_and_commits() {
        let mut random = StdRng::seed_from_u64(1);
        let storage = Arc::new(Storage::open::<()>(Arc::new(MemoryDisk::new(1)), "view", 0).unwrap().0);
        let (mut bases, stream, mut expected) =
            (Bases::new(storage.clone()), StreamId(99), vec![Cut::default()]);
        for number in 1..=3 * PACKS_PER_PAGE + 5 {
            let others = (0..random.gen_range(0..4)).map(|_| Position {
                stream: StreamId(random.gen_range(0..9)),
                number: random.gen_range(1..number + 20),
            });
            let rests_on: Cut = others.collect();
            let base: Cut = expected.last().unwrap().iter().chain(rests_on.iter()).collect();
            let height = bases
                .add(
                    Position { stream, number },
                    &rests_on,
                    number * number,
                    Dated { time: number / 2, set_back: 0 },
                )
                .unwrap();
            assert_eq!(height, number + base.iter().map(|last| last.number).sum::<u64>());
            expected.push(base);
            if random.gen_bool(0.05) || number <= 2 || number == PACKS_PER_PAGE + 1 {
                bases.save_open();
                bases = Bases::new(storage.clone());
            }
            for (number, base) in (0..).zip(&expected).filter(|(at, _)| *at == number || random.gen_bool(0.1))
            {
                let position = Position { stream, number };
                assert_eq!(
                    (
                        &bases.of(position).unwrap(),
                        bases.tick(position).unwrap(),
                        bases.dated(position).unwrap().time
                    ),
                    (base, number * number, number / 2)
                );
            }
        }
    }
}
