//! Which files are known to have no conflict, and which wait to be settled.

use std::sync::atomic::Ordering;

use super::{FileIx, Files};

pub const NOT_CALM: u64 = u64::MAX;
/// A file is settled ahead of its turn each time that it has gathered so many patches.
const LONG_CHAIN: u32 = 4096;

impl Files {
    /// Call after each new link of a file of this node's shards.
    pub fn note_link(&mut self, ix: FileIx) {
        self.set_restless(ix);
        let file = self.get(ix);
        if file.is_new() {
            return self.set_calm(ix, file.touched());
        }
        if file.content.tail == 0 {
            return;
        }
        if file.content.patches % LONG_CHAIN == LONG_CHAIN - 1 {
            self.unsettled.push_front(ix);
        } else if !std::mem::replace(&mut self.slots.at_mut(ix).unsettled, true) {
            self.unsettled.push_back(ix);
        }
    }

    /// The same for a link of its names. An uncontested move opens no conflict of the file's own.
    pub fn note_name_link(&mut self, ix: FileIx) {
        let file = self.get(ix);
        let is_moved = file.later_tip.is_some() && file.entry.is_some() && file.content.tail != 0;
        match is_moved && self.is_calm_since(ix, NOT_CALM - 1) {
            true => self.set_calm(ix, file.touched()),
            false => self.note_link(ix),
        }
    }

    /// Whether the file has no link from `offset` on, and is known to have no open conflict but for a rival.
    pub fn is_calm_since(&self, ix: FileIx, offset: u64) -> bool {
        self.calm_from[ix as usize].load(Ordering::Relaxed) <= offset
    }

    /// The file had no open conflict when its newest link was at `touched`.
    pub fn set_calm(&self, ix: FileIx, touched: u64) {
        if self.get(ix).touched() == touched {
            self.calm_from[ix as usize].store(touched + 1, Ordering::Relaxed);
            self.restless[ix as usize / 64].fetch_and(!(1 << (ix % 64)), Ordering::Relaxed);
        }
    }

    pub(super) fn set_restless(&mut self, ix: FileIx) {
        *self.calm_from[ix as usize].get_mut() = NOT_CALM;
        *self.restless[ix as usize / 64].get_mut() |= 1 << (ix % 64);
    }

    /// The files that are not known to be calm.
    pub fn restless(&self) -> impl Iterator<Item = FileIx> {
        let words = (0..).step_by(64).zip(self.restless.iter().map(|word| word.load(Ordering::Relaxed)));
        let words = words.filter(|&(_, word)| word != 0);
        words.flat_map(|(first, word)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| first + bit)
        })
    }

    pub fn unsettled(&self) -> usize {
        self.unsettled.len()
    }

    pub fn take_unsettled(&mut self, most: usize) -> Vec<FileIx> {
        let taken: Vec<FileIx> = self.unsettled.drain(..most.min(self.unsettled.len())).collect();
        taken.iter().for_each(|&ix| self.slots.at_mut(ix).unsettled = false);
        taken
    }
}
