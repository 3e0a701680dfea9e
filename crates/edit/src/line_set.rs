//! A set of lines. Most of a large file is long runs by one writer, which take a bit for each line here.

use ogv_core::EditId;
use rustc_hash::FxHashMap;

use crate::line::LineId;

/// By writer and block of numbers. No block is empty.
#[derive(Default)]
pub(crate) struct LineSet(FxHashMap<(EditId, u32), u64>);

fn place((writer, number): LineId) -> ((EditId, u32), u64) {
    ((writer, number / u64::BITS), 1 << (number % u64::BITS))
}

impl LineSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, id: &LineId) -> bool {
        let (block, bit) = place(*id);
        self.0.get(&block).is_some_and(|bits| bits & bit != 0)
    }

    /// Says whether it is new.
    pub fn insert(&mut self, id: LineId) -> bool {
        let (block, bit) = place(id);
        let bits = self.0.entry(block).or_default();
        std::mem::replace(bits, *bits | bit) & bit == 0
    }

    pub fn remove(&mut self, id: &LineId) {
        let (block, bit) = place(*id);
        match self.0.get_mut(&block) {
            Some(bits) if *bits == bit => _ = self.0.remove(&block),
            Some(bits) => *bits &= !bit,
            None => {}
        }
    }
}

impl Extend<LineId> for LineSet {
    fn extend<I: IntoIterator<Item = LineId>>(&mut self, ids: I) {
        let mut blocks = Vec::<((EditId, u32), u64)>::new();
        for (block, bit) in ids.into_iter().map(place) {
            match blocks.last_mut() {
                Some((last, bits)) if *last == block => *bits |= bit,
                _ => blocks.push((block, bit)),
            }
        }
        self.0.reserve(blocks.len());
        blocks.into_iter().for_each(|(block, bits)| *self.0.entry(block).or_default() |= bits);
    }
}

impl FromIterator<LineId> for LineSet {
    fn from_iter<I: IntoIterator<Item = LineId>>(ids: I) -> Self {
        let mut set = Self::default();
        set.extend(ids);
        set
    }
}
