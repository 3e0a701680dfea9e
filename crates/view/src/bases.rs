//! What each pack rests on in other streams, in pages of small differences.
//!
//! The first page of a stream starts with all that its first pack rests on, dead streams included. Each later
//! page starts with what has been added since that pack. So two rows give any pack's base.

use std::collections::hash_map::Entry;

use ogv_core::{Cut, Position, Result, StreamId};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::rows::{Key, Rows};

const PACKS_PER_PAGE: u64 = 128;

#[derive(Default, Serialize, Deserialize)]
struct Page {
    start: Cut,
    streams: Vec<StreamId>,
    /// Which of `streams` moved on, and by how many packs.
    steps: Vec<(u32, u64)>,
    /// For each pack, how many steps there are up to it.
    ends: Vec<u32>,
}

impl Page {
    /// As of the pack at this place in the page.
    fn cut(&self, place: usize) -> Cut {
        let mut numbers = Vec::from_iter(self.streams.iter().map(|&stream| self.start.get(stream)));
        let end = self.ends.get(place).or(self.ends.last()).map_or(0, |&end| end as usize);
        self.steps[..end].iter().for_each(|&(column, packs)| numbers[column as usize] += packs);
        let moved = self.streams.iter().zip(numbers).map(|(&stream, number)| Position { stream, number });
        self.start.iter().chain(moved).collect()
    }
}

/// A stream that has moved since the last commit.
struct Open {
    number: u64,
    page: Page,
    first: Cut,
    /// What `page` comes to, and that joined with `first`.
    later: Cut,
    whole: Cut,
}

#[derive(Default)]
pub struct Bases(RwLock<FxHashMap<StreamId, Open>>);

/// The page that has a pack, and its place there. The first pack has a page to itself.
fn place(number: u64) -> (u64, usize) {
    let shifted = number + PACKS_PER_PAGE - 2;
    (shifted / PACKS_PER_PAGE, (shifted % PACKS_PER_PAGE) as usize)
}

fn stored(stream: StreamId, page: u64, rows: &Rows) -> Result<Page> {
    Ok(rows.get(Key::Bases(stream, page))?.unwrap_or_default())
}

impl Open {
    /// As it was after the pack at `last`.
    fn load(last: Position, rows: &Rows) -> Result<Open> {
        let (number, first) = (place(last.number).0, stored(last.stream, 0, rows)?.start);
        let page = stored(last.stream, number, rows)?;
        let later = if number == 0 { Cut::default() } else { page.cut(usize::MAX) };
        Ok(Open { number, page, whole: first.iter().chain(later.iter()).collect(), first, later })
    }
}

impl Bases {
    /// Notes the next pack of a stream, and gives how many packs its closure has.
    pub fn add(&self, position: Position, rests_on: &Cut, rows: &Rows) -> Result<u64> {
        let (Position { stream, number }, mut streams) = (position, self.0.write());
        let height = |base: &Cut| base.iter().map(|last| last.number).sum::<u64>() + number;
        if number == 1 {
            rows.put(Key::Bases(stream, 0), &Page { start: rests_on.clone(), ..Page::default() });
            return Ok(height(rests_on));
        }
        let open = match streams.entry(stream) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(Open::load(Position { stream, number: number - 1 }, rows)?),
        };
        if open.number != place(number).0 {
            let full =
                std::mem::replace(&mut open.page, Page { start: open.later.clone(), ..Page::default() });
            rows.put(Key::Bases(stream, open.number), &full);
            open.number += 1;
        }
        let Open { page, later, whole, .. } = open;
        for at in rests_on.iter() {
            let packs = at.number.saturating_sub(later.get(at.stream));
            let column = page.streams.iter().position(|&other| other == at.stream).unwrap_or_else(|| {
                page.streams.push(at.stream);
                page.streams.len() - 1
            });
            page.steps.push((column as u32, packs));
            later.add(at);
            whole.add(at);
        }
        page.ends.push(page.steps.len() as u32);
        Ok(height(whole))
    }

    /// All that an applied pack rests on in other streams.
    pub fn of(&self, Position { stream, number }: Position, rows: &Rows) -> Result<Cut> {
        if number == 0 {
            return Ok(Cut::default());
        }
        let (page, place) = place(number);
        let streams = self.0.read();
        let (first, later) = match streams.get(&stream) {
            Some(open) if open.number == page => (Some(open.first.clone()), Some(open.page.cut(place))),
            open => (open.map(|open| open.first.clone()), None),
        };
        drop(streams);
        let mut base = first.map_or_else(|| stored(stream, 0, rows).map(|page| page.start), Ok)?;
        base.join(&later.map_or_else(|| stored(stream, page, rows).map(|page| page.cut(place)), Ok)?);
        Ok(base)
    }

    /// Hands the unfinished pages to `rows`, for a commit.
    pub fn close(&self, rows: &Rows) {
        for (stream, open) in self.0.write().drain() {
            rows.put(Key::Bases(stream, open.number), &open.page);
        }
    }
}

#[cfg(test)]
mod tests {
    use ogv_disk::{Disk, MemoryDisk};
    use rand::prelude::*;

    use super::*;

    #[test]
    fn every_pack_has_the_join_of_what_its_stream_rested_on_across_pages_and_commits() {
        let mut random = StdRng::seed_from_u64(1);
        let (rows, bases) = (Rows::new(MemoryDisk::new(1).table("t").unwrap()), Bases::default());
        let (stream, mut expected) = (StreamId(99), vec![Cut::default()]);
        for number in 1..=3 * PACKS_PER_PAGE + 5 {
            let others = (0..random.gen_range(0..4)).map(|_| Position {
                stream: StreamId(random.gen_range(0..9)),
                number: random.gen_range(1..number + 20),
            });
            let rests_on: Cut = others.collect();
            let base: Cut = expected.last().unwrap().iter().chain(rests_on.iter()).collect();
            let height = bases.add(Position { stream, number }, &rests_on, &rows).unwrap();
            assert_eq!(height, number + base.iter().map(|last| last.number).sum::<u64>());
            expected.push(base);
            if random.gen_bool(0.05) || number <= 2 || number == PACKS_PER_PAGE + 1 {
                bases.close(&rows);
            }
            for (number, base) in (0..).zip(&expected).filter(|(at, _)| *at == number || random.gen_bool(0.1))
            {
                assert_eq!(bases.of(Position { stream, number }, &rows).unwrap(), *base, "pack {number}");
            }
        }
    }
}
