//! A busy file's track as it was lately, so that a read at a past cut has little or nothing to take back.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::Cut;
use ogv_reduce::{Image, Still};
use parking_lot::Mutex;

use crate::chain::{Progress, Reduced};
use crate::timeline::{Snapshot, Tick};

/// One is kept after each so many patches, for so many milliseconds by their stamps.
pub const PATCHES_PER_VERSION: u32 = 32;
const SPACED_MS: u64 = 30_000;
/// Past so many, every other one of the older half goes.
const MOST_SPACED: usize = 96;
/// A crowded file also has every version of the last moments, as its conflicts are decided at the cuts of their reads.
const RECENT_MS: u64 = 4000;
const MOST_RECENT: usize = 1024;
/// Whoever has listed a file's conflicts goes on to read them at that cut, so some rewound tracks are kept as long.
const MOST_REWOUND: usize = 48;
/// What a version does not share with the next is about this part of its weight, and so many bytes.
const UNSHARED: usize = 32;
const UNSHARED_BYTES: usize = 32 << 10;
/// Only a few patches come between two recent ones.
const RECENT_UNSHARED: usize = 96;

/// What a track takes beside another that it was copied from.
fn unshared_weight(reduced: &Reduced, part: usize) -> usize {
    let whole = size_of::<Reduced>() + reduced.track.weight();
    whole / part + whole.min(UNSHARED_BYTES)
}

pub struct Recent {
    pub reduced: Arc<Reduced>,
    pub still: Option<Still>,
    /// What it takes beside the one before.
    weight: usize,
    /// That of the first link that it lacks.
    next: Tick,
}

struct Rewound {
    cut: Arc<Cut>,
    reduced: Arc<Reduced>,
    /// The file's greatest stamp when this was made. The older it is, the less it shares with the other versions.
    made: u64,
}

/// Each list is oldest first.
#[derive(Clone, Default)]
pub struct Versions {
    spaced: Vec<Arc<Reduced>>,
    recent: VecDeque<Arc<Recent>>,
    /// Where the last of those that are spaced out was due, and the file's greatest stamp then.
    last: Option<(Progress, u64)>,
    /// What those hold that no later one shares, since a checkpoint makes a track anew.
    outdated: usize,
    /// Readers add to this without the file's lock.
    rewound: Arc<Mutex<VecDeque<Rewound>>>,
    /// The bytes of one that is spaced out or rewound, as of the last.
    each_weight: usize,
    recent_weight: usize,
}

fn is_within(version: &Reduced, now: &Reduced, ms: u64) -> bool {
    now.track.latest().saturating_sub(version.track.latest()) < ms
}

impl Versions {
    pub fn weight(&self) -> usize {
        (self.spaced.len() + self.rewound.lock().len()) * self.each_weight
            + self.recent_weight
            + self.outdated
    }

    /// Whether enough patches have come since the last of those that are spaced out.
    pub fn is_due(&self, now: &Reduced) -> bool {
        let (now, last) = (now.progress, self.last.map(|(last, _)| last));
        let before = last.filter(|it| it.head == now.head).map_or(0, |it| it.patches);
        now.patches >= before + PATCHES_PER_VERSION && last.is_none_or(|last| last.through < now.through)
    }

    /// Those that are spaced out take about `room` bytes at most, and their checkpoints half as many.
    pub fn keep(&mut self, now: Arc<Reduced>, room: usize) {
        self.each_weight = unshared_weight(&now, UNSHARED);
        self.spaced.retain(|version| is_within(version, &now, SPACED_MS));
        self.trim_recent(&now, room);
        self.rewound.lock().retain(|it| now.track.latest().saturating_sub(it.made) < RECENT_MS);
        let (most, mut places) = (MOST_SPACED.min(room / self.each_weight), 0..);
        if self.spaced.len() >= most {
            self.spaced.retain(|_| places.next().is_some_and(|at| at % 2 == 1 || at > most / 2));
        }
        // A file that took long to get here has too few patches to take back for a version to be of use.
        let (latest, last) = (now.track.latest(), self.last.replace((now.progress, now.track.latest())));
        self.spaced
            .extend(last.is_some_and(|(_, then)| latest.saturating_sub(then) < SPACED_MS).then_some(now));
        let by_head = self.spaced.chunk_by(|one, other| one.progress.head == other.progress.head).rev();
        let (mut kept, mut outdated) = (0, 0);
        for versions in by_head {
            if outdated > room / 2 {
                break;
            }
            (kept, outdated) = (kept + versions.len(), outdated + versions[0].track.weight());
        }
        self.spaced.drain(..self.spaced.len() - kept);
        self.outdated = outdated;
    }

    /// `image` is as far as `now`, and the next link has the tick `next`. These take about `room` bytes at most.
    pub fn keep_recent(&mut self, now: Arc<Reduced>, image: &Image, next: Tick, room: usize) {
        let earlier = self.recent.back().and_then(|it| it.still.as_ref());
        let still = image.still(earlier);
        let weight =
            unshared_weight(&now, RECENT_UNSHARED) + still.as_ref().map_or(0, |it| it.weight_beside(earlier));
        self.recent_weight += weight;
        self.recent.push_back(Arc::new(Recent { reduced: now.clone(), still, weight, next }));
        self.trim_recent(&now, room);
    }

    fn trim_recent(&mut self, now: &Reduced, room: usize) {
        while let Some(oldest) = self.recent.front()
            && (self.recent.len() > MOST_RECENT
                || self.recent_weight > room
                || !is_within(&oldest.reduced, now, RECENT_MS))
        {
            self.recent_weight -= oldest.weight;
            self.recent.pop_front();
        }
    }

    /// A file that has no other versions is quiet, and would keep these for ever.
    pub fn keep_rewound(&self, snapshot: &Snapshot, reduced: Arc<Reduced>, now: &Reduced) {
        let (mut rewound, made) = (self.rewound.lock(), now.track.latest());
        if rewound.len() >= MOST_REWOUND.min(self.spaced.len()) {
            rewound.pop_front();
        }
        rewound.extend((!self.spaced.is_empty()).then(|| Rewound {
            cut: snapshot.cut.clone(),
            reduced,
            made,
        }));
    }

    pub fn rewound(&self, snapshot: &Snapshot) -> Option<Arc<Reduced>> {
        self.rewound.lock().iter().rfind(|it| it.cut == snapshot.cut).map(|it| it.reduced.clone())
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
