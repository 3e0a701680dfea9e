//! A list in blocks, as moving all of it to a larger one would hold up every reader.

use super::{FileIx, Slot};

const SLOTS_PER_BLOCK: usize = 4096;

#[derive(Default)]
pub struct Slots(Vec<Vec<Slot>>);

impl Slots {
    pub(super) fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * SLOTS_PER_BLOCK + last.len())
    }

    pub(super) fn push(&mut self, slot: Slot) {
        match self.0.last_mut().filter(|last| last.len() < SLOTS_PER_BLOCK) {
            Some(last) => last.push(slot),
            None => self.0.push(vec![slot]),
        }
    }

    pub(super) fn at(&self, ix: FileIx) -> &Slot {
        &self.0[ix as usize / SLOTS_PER_BLOCK][ix as usize % SLOTS_PER_BLOCK]
    }

    pub(super) fn at_mut(&mut self, ix: FileIx) -> &mut Slot {
        &mut self.0[ix as usize / SLOTS_PER_BLOCK][ix as usize % SLOTS_PER_BLOCK]
    }
}
