//! A very busy file's lines as they were every few edits, for about a minute. Taking a second's edits back out of its track
//! costs as much as hundreds of reads, whereas these are only the bytes that its readers were sent.

use std::collections::VecDeque;

use ogv_reduce::{Still, Track};

use crate::chain::Reduced;
use crate::timeline::{Snapshot, Tick};

const EDITS_PER_STILL: u32 = 8;
const KEPT_MS: u64 = 60_000;
/// One stands for the cuts up to the next only if that is no further off, in edits and in their stamps. They are so far
/// apart only after a stall, and a cut that is made of a few packs is as vague.
const NEAR_EDITS: u32 = 1024;
const NEAR_MS: u64 = 1000;
/// And only if edits came at least so often in between.
const BUSY_MS: u64 = 32;
/// With fewer after a cut, the file is quickly read exactly at that.
const FEW: usize = 4;

struct Kept {
    still: Still,
    /// That of its last link.
    tick: Tick,
    edits: u32,
    latest: u64,
    /// What it takes beside the one before.
    weight: usize,
}

/// Oldest first.
#[derive(Default)]
pub struct Stills {
    kept: VecDeque<Kept>,
    pub weight: usize,
    /// That of those which were passed over since the last. The next holds on to their bytes.
    passed: usize,
}

impl Stills {
    /// `still` is as far as `now`, and takes `weight` beside the last that was offered.
    pub fn offer(&mut self, still: &Still, now: &Reduced, weight: usize) {
        let (edits, latest, tick) = (now.track.edit_count(), now.track.latest(), now.progress.tick);
        self.passed += weight;
        if self.kept.back().is_none_or(|last| last.edits + EDITS_PER_STILL <= edits) {
            let weight = size_of::<Kept>() + std::mem::take(&mut self.passed);
            self.weight += weight;
            self.kept.push_back(Kept { still: still.clone(), tick, edits, latest, weight });
        }
    }

    /// Leaves about `room` bytes at most.
    pub fn trim(&mut self, now: &Track, room: usize) {
        while let Some(oldest) = self.kept.front()
            && (self.weight > room || now.latest().saturating_sub(oldest.latest) > KEPT_MS)
        {
            self.weight -= oldest.weight;
            self.kept.pop_front();
        }
    }

    /// The file a moment before this view had the last pack of `snapshot`.
    pub fn near(&self, snapshot: &Snapshot) -> Option<Still> {
        let after = |tick| self.kept.partition_point(|it| it.tick <= tick);
        let place = after(snapshot.upper);
        let (found, next) = (self.kept.get(place.checked_sub(1)?)?, self.kept.get(place)?);
        let (edits, ms) = (next.edits - found.edits, next.latest.saturating_sub(found.latest));
        let is_near = edits <= NEAR_EDITS && ms <= NEAR_MS.min(BUSY_MS * u64::from(edits));
        (is_near && self.kept.len() - after(snapshot.lower) >= FEW).then(|| found.still.clone())
    }
}
