//! Reads the packs that one answer needs, wherever they lie in the store.
//!
//! A pack on disk can be unpacked only with those before it in its run. So wanted packs that lie close are read together.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use ogv_core::{Pack, Position, Result, StreamId};

use crate::feed::bytes_of;
use crate::query::Query;
use crate::query::bounds::ANSWER_BYTES;
use crate::scheduler::errand;

/// Packs are close if their numbers differ by no more than this.
const CLOSE: u64 = 4;
/// One read takes at most so many wanted packs on each side, and about so many bytes.
const NEIGHBOURS: usize = 64;
const READ_BYTES: usize = 512 << 10;

type Key = (StreamId, u64);

pub struct Picker<'a> {
    query: &'a Query,
    /// The wanted packs that no read has gone for yet.
    untried: BTreeSet<Key>,
    kept: BTreeMap<Key, Arc<Pack>>,
    kept_bytes: usize,
}

impl<'a> Picker<'a> {
    pub fn new(query: &'a Query, wanted: impl Iterator<Item = Position>) -> Self {
        let untried = wanted.filter(|at| at.number > 0).map(|at| (at.stream, at.number)).collect();
        Self { query, untried, kept: BTreeMap::new(), kept_bytes: 0 }
    }

    /// Whether some of the wanted packs must be read from the disk.
    pub fn needs_old(&self) -> bool {
        let is_old =
            |&(stream, number): &Key| self.query.store.in_memory(Position { stream, number }).is_none();
        self.untried.iter().any(is_old)
    }

    /// Fails once nobody waits for the answer.
    pub async fn pack(&mut self, at: Position) -> Result<Arc<Pack>> {
        if let Some(pack) =
            self.kept.get(&(at.stream, at.number)).cloned().or_else(|| self.query.store.in_memory(at))
        {
            return Ok(pack);
        }
        errand::unless_abandoned(async {}).await?;
        Box::pin(self.read(at)).await
    }

    async fn read(&mut self, Position { stream, number }: Position) -> Result<Arc<Pack>> {
        if self.kept_bytes > ANSWER_BYTES / 2 {
            (self.kept, self.kept_bytes) = Default::default();
        }
        let mut around = stretch(&self.untried, (stream, number));
        // A log asks for the last of them first, and a read may end before that.
        while around.start <= number && around.end > around.start + 1 {
            // The pack may be sound though a neighbour is not.
            let packs = self.query.store.read(stream, around.clone(), READ_BYTES).await.unwrap_or_default();
            let tried = around.start..packs.last().map_or(around.end, |last| last.position.number + 1);
            let wanted = BTreeSet::from_iter(tried.clone().filter(|&it| self.untried.remove(&(stream, it))));
            packs.into_iter().filter(|it| wanted.contains(&it.position.number)).for_each(|it| self.keep(it));
            around.start = if self.kept_bytes > ANSWER_BYTES / 2 { tried.end.max(number) } else { tried.end };
        }
        if !self.kept.contains_key(&(stream, number)) {
            let pack = self.query.stored(stream, number..number + 1).await?.remove(0);
            self.keep(pack);
        }
        Ok(self.kept[&(stream, number)].clone())
    }

    fn keep(&mut self, pack: Arc<Pack>) {
        self.kept_bytes += bytes_of(&pack);
        self.kept.insert((pack.position.stream, pack.position.number), pack);
    }
}

/// The numbers from the first to the last of those `wanted` packs to which close ones lead from this one.
fn stretch(wanted: &BTreeSet<Key>, (stream, number): Key) -> Range<u64> {
    let further = |end: u64, next: &Key| if end.abs_diff(next.1) <= CLOSE { next.1 } else { end };
    let first = wanted.range((stream, 0)..(stream, number)).rev().take(NEIGHBOURS).fold(number, further);
    let last = wanted.range((stream, number)..=(stream, u64::MAX)).take(NEIGHBOURS).fold(number, further);
    first..last + 1
}

#[test]
fn only_close_packs_of_one_stream_are_read_together() {
    let [one, other] = [1, 2].map(StreamId);
    let numbers = [3, 10, 11, 15, 30].into_iter().chain(100..1000);
    let wanted = BTreeSet::from_iter(numbers.map(|number| (one, number)).chain([(other, 16)]));
    assert_eq!([3, 11, 15, 500].map(|at| stretch(&wanted, (one, at))), [3..4, 10..16, 10..16, 436..564]);
}
