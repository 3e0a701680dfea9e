//! A busy file's track as it was lately, so that a read at a past cut has little or nothing to take back.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_reduce::Image;

use crate::chain::Reduced;
use crate::timeline::{Snapshot, Tick};

/// One is kept after each so many patches, for so many milliseconds by their stamps.
const PATCHES_PER_VERSION: u32 = 32;
const SPACED_MS: u64 = 30_000;
/// Past so many, every other one of the older half goes.
const MOST_SPACED: usize = 96;
/// A crowded file also has every version of the last moments, as its conflicts are decided at the cuts of their reads.
const RECENT_MS: u64 = 4000;
const MOST_RECENT: usize = 256;
/// What a version does not share with the next is about this part of its weight, and so many bytes.
const UNSHARED: usize = 32;
const UNSHARED_BYTES: usize = 32 << 10;

/// What a track takes beside another that it was copied from.
pub fn unshared_weight(reduced: &Reduced) -> usize {
    let whole = size_of::<Reduced>() + reduced.track.weight();
    whole / UNSHARED + whole.min(UNSHARED_BYTES)
}

pub struct Recent {
    pub reduced: Arc<Reduced>,
    pub image: Image,
    /// That of the first link that it lacks.
    next: Tick,
}

/// Each list is oldest first.
#[derive(Clone, Default)]
pub struct Versions {
    spaced: Vec<Arc<Reduced>>,
    recent: VecDeque<Arc<Recent>>,
    /// The bytes of one of each kind, as of the last.
    weights: [usize; 2],
}

fn is_within(version: &Reduced, now: &Reduced, ms: u64) -> bool {
    now.track.latest().saturating_sub(version.track.latest()) < ms
}

impl Versions {
    pub fn weight(&self) -> usize {
        self.spaced.len() * self.weights[0] + self.recent.len() * self.weights[1]
    }

    /// Whether enough patches have come since the last of those that are spaced out.
    pub fn is_due(&self, now: &Reduced) -> bool {
        let (now, last) = (now.progress, self.spaced.last().map(|last| last.progress));
        let before = last.filter(|it| it.head == now.head).map_or(0, |it| it.patches);
        now.patches >= before + PATCHES_PER_VERSION && last.is_none_or(|last| last.through < now.through)
    }

    /// Those that are spaced out take about `room` bytes at most.
    pub fn keep(&mut self, now: Arc<Reduced>, room: usize) {
        self.weights[0] = unshared_weight(&now);
        self.spaced.retain(|version| is_within(version, &now, SPACED_MS));
        self.recent.retain(|version| is_within(&version.reduced, &now, RECENT_MS));
        let (most, mut places) = (MOST_SPACED.min(room / self.weights[0]), 0..);
        if self.spaced.len() >= most {
            self.spaced.retain(|_| places.next().is_some_and(|at| at % 2 == 1 || at > most / 2));
        }
        self.spaced.push(now);
    }

    /// `image` is as far as `now`, and the next link has the tick `next`. These take about `room` bytes at most.
    pub fn keep_recent(&mut self, now: Arc<Reduced>, image: &Image, next: Tick, room: usize) {
        self.weights[1] = unshared_weight(&now) + image.weight();
        let most = MOST_RECENT.min(room / self.weights[1]);
        self.recent.push_back(Arc::new(Recent { reduced: now.clone(), image: image.clone(), next }));
        while self
            .recent
            .front()
            .is_some_and(|it| self.recent.len() > most || !is_within(&it.reduced, &now, RECENT_MS))
        {
            self.recent.pop_front();
        }
    }

    /// The one that has just the links of `snapshot`, if that is known.
    pub fn at(&self, snapshot: &Snapshot) -> Option<Arc<Recent>> {
        let first = self.recent.get(self.recent.partition_point(|version| version.next <= snapshot.upper))?;
        (first.reduced.progress.tick <= snapshot.lower).then(|| first.clone())
    }

    /// The oldest that has a link beyond this tick, and so every link up to it.
    pub fn past(&self, tick: Tick) -> Option<&Arc<Reduced>> {
        let spaced = self.spaced.get(self.spaced.partition_point(|version| version.progress.tick <= tick));
        let recent =
            self.recent.get(self.recent.partition_point(|version| version.reduced.progress.tick <= tick));
        spaced.into_iter().chain(recent.map(|it| &it.reduced)).min_by_key(|version| version.progress.through)
    }
}
