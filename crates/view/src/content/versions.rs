//! A busy file's track as it was lately, so that a read at a past cut has little or nothing to take back.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::Cut;
use ogv_reduce::{Image, Still};
use parking_lot::Mutex;

use crate::chain::{Progress, Reduced, Stretch};
use crate::timeline::{Snapshot, Tick};

/// One is kept after each so many patches, if those take less than so many milliseconds by their stamps.
pub const PATCHES_PER_VERSION: u32 = 32;
const SPACED_MS: u64 = 30_000;
/// They stay for that long too. Those of a crowded file stay longer, as its conflicts wait longer for their decisions.
const CROWDED_MS: u64 = 120_000;
/// While the cache is nearly full, those of all but the heaviest tracks stay only so long. Else the versions of a busy
/// directory's files would push each other's tracks out, which cost far more to make again.
const TIGHT_MS: u64 = 8000;
/// Past so many, they are thinned out.
const MOST_SPACED: usize = 128;
/// A heavy track's past takes long to replay. So both bounds are raised once for each so many of its bytes, up to so often.
const BYTES_PER_REACH: usize = 4 << 20;
const MOST_REACH: usize = 4;
/// A crowded file also has every version of the last moments, as its conflicts are decided at the cuts of their reads.
const RECENT_MS: u64 = 4000;
const MOST_RECENT: usize = 1024;
/// Whoever has listed a file's conflicts goes on to read them at that cut, so some rewound tracks are kept until they
/// have gone unread for as long.
const MOST_REWOUND: usize = 48;
/// The first patches after a version copy so many bytes of it, which the next does not share.
const UNSHARED_BYTES: usize = 32 << 10;
/// Those up to the next that is spaced out copy this part of it too, but no more than so many bytes.
const UNSHARED: usize = 32;
const MOST_UNSHARED: usize = 256 << 10;
/// More take so many each, up to all of its weight.
const UNSHARED_PER_PATCH: usize = 1 << 10;

/// What a track takes beside a copy that has gained a few patches.
fn unshared_weight(Reduced { track, .. }: &Reduced) -> usize {
    size_of::<Reduced>() + track.copy_weight() + track.weight().min(UNSHARED_BYTES)
}

/// What one file's versions may take.
#[derive(Clone, Copy)]
pub struct Room {
    /// For each kind.
    pub bytes: usize,
    /// Whether the cache is nearly full.
    pub is_tight: bool,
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
    /// The file's greatest stamp when this was last read.
    read: u64,
}

/// What follows the checkpoint at `head`, for cuts that are older than all versions.
struct Replay {
    head: u64,
    stretch: Arc<Stretch>,
    /// The file's greatest stamp when this was last read.
    read: u64,
}

#[derive(Clone)]
struct Spaced {
    reduced: Arc<Reduced>,
    /// How many patches it has, counted from any start.
    patches: usize,
}

/// Each list is oldest first.
#[derive(Clone, Default)]
pub struct Versions {
    spaced: Vec<Spaced>,
    recent: VecDeque<Arc<Recent>>,
    /// Where the last of those that are spaced out was due, and the file's greatest stamp then.
    last: Option<(Progress, u64)>,
    /// What those hold that later patches have replaced, or a checkpoint, which makes a track anew.
    outdated: usize,
    /// Readers add to this without the file's lock.
    rewound: Arc<Mutex<VecDeque<Rewound>>>,
    /// And to this, by when each was last read.
    replays: Arc<Mutex<VecDeque<Replay>>>,
    /// The bytes of one that is spaced out or rewound, as of the last.
    each_weight: usize,
    recent_weight: usize,
}

fn is_within(version: &Reduced, now: &Reduced, ms: u64) -> bool {
    now.track.latest().saturating_sub(version.track.latest()) < ms
}

/// Of some versions, by their counts of patches, the one whose going leaves the shortest gap for its age. So no reader takes
/// back more than a small part of what has come since its cut. The oldest and the newest stay.
fn least_missed(patches: &[usize]) -> usize {
    // Readers of the last moments have every version.
    let age = |of: usize| (patches[patches.len() - 1] - of + MOST_RECENT) as f64;
    let gaps = patches.windows(3).map(|three| (three[2] - three[0]) as f64 / age(three[1]));
    gaps.zip(1..).min_by(|a, b| a.0.total_cmp(&b.0)).map_or(0, |(_, place)| place)
}

impl Versions {
    pub fn weight(&self) -> usize {
        (self.spaced.len() + self.rewound.lock().len()) * self.each_weight
            + self.recent_weight
            + self.outdated
            + self.replays_weight()
    }

    pub fn replays_weight(&self) -> usize {
        self.replays.lock().iter().map(|it| it.stretch.weight()).sum()
    }

    /// Whether enough patches have come since the last of those that are spaced out.
    pub fn is_due(&self, now: &Reduced) -> bool {
        self.patches_since_last(now) >= PATCHES_PER_VERSION
            && self.last.is_none_or(|(last, _)| last.through < now.progress.through)
    }

    /// Whether a checkpoint has come since the last of those. Patches are counted from that.
    pub fn has_lost_count(&self, now: &Reduced) -> bool {
        self.last
            .is_some_and(|(last, _)| last.head != now.progress.head && last.through < now.progress.through)
    }

    fn patches_since_last(&self, Reduced { progress: now, .. }: &Reduced) -> u32 {
        now.patches
            .saturating_sub(self.last.filter(|(it, _)| it.head == now.head).map_or(0, |(it, _)| it.patches))
    }

    /// Those that are spaced out take about `room` bytes at most, and what is outdated in them as many.
    pub fn keep(&mut self, now: Arc<Reduced>, Room { bytes: room, is_tight }: Room) {
        self.each_weight = unshared_weight(&now) + MOST_UNSHARED.min(now.track.weight() / UNSHARED);
        let reach = (now.track.weight() / BYTES_PER_REACH).clamp(1, MOST_REACH);
        let ms = match self.recent.is_empty() {
            _ if is_tight && reach == 1 => TIGHT_MS,
            true => SPACED_MS,
            false => CROWDED_MS * reach as u64,
        };
        self.spaced.retain(|version| is_within(&version.reduced, &now, ms));
        self.trim_recent(&now, room);
        self.rewound.lock().retain(|it| now.track.latest().saturating_sub(it.read) < RECENT_MS);
        self.replays.lock().retain(|it| now.track.latest().saturating_sub(it.read) < SPACED_MS);
        while self.spaced.len() >= (room / self.each_weight).clamp(1, MOST_SPACED * reach) {
            self.spaced.remove(least_missed(&Vec::from_iter(self.spaced.iter().map(|it| it.patches))));
        }
        let patches = self.spaced.last().map_or(0, |it| it.patches) + self.patches_since_last(&now) as usize;
        // A file that took long to get here has too few patches to take back for a version to be of use.
        let (latest, last) = (now.track.latest(), self.last.replace((now.progress, now.track.latest())));
        let is_busy = last.is_some_and(|(_, then)| latest.saturating_sub(then) < ms.min(SPACED_MS));
        self.spaced.extend(is_busy.then_some(Spaced { reduced: now, patches }));
        let by_head = self.spaced.chunk_by(|a, b| a.reduced.progress.head == b.reduced.progress.head).rev();
        let (mut kept, mut outdated, mut room) = (0, 0, room);
        'heads: for versions in by_head {
            let oldest = &versions[0].reduced.track;
            let whole = oldest.weight() - oldest.conflicts_weight();
            // The newest are outdated as a whole only from the next checkpoint until this is next called.
            room += if kept == 0 { whole } else { 0 };
            let replaced = versions
                .windows(2)
                .map(|two| whole.min((two[1].patches - two[0].patches) * UNSHARED_PER_PATCH));
            let replaced = replaced.map(|bytes| bytes.saturating_sub(self.each_weight));
            for bytes in [whole].into_iter().chain(replaced.rev()) {
                if kept > 0 && outdated + bytes > room {
                    break 'heads;
                }
                (kept, outdated) = (kept + 1, outdated + bytes);
            }
        }
        self.spaced.drain(..self.spaced.len() - kept);
        self.outdated = outdated;
    }

    /// `image` is as far as `now`, and the next link has the tick `next`.
    pub fn keep_recent(&mut self, now: Arc<Reduced>, image: &Image, next: Tick, room: Room) {
        // A file that is too slow for other versions has only a few patches to take back.
        if room.is_tight && self.spaced.is_empty() {
            return self.trim_recent(&now, 0);
        }
        let earlier = self.recent.back().and_then(|it| it.still.as_ref());
        let still = image.still(earlier);
        let weight = unshared_weight(&now) + still.as_ref().map_or(0, |it| it.weight_beside(earlier));
        self.recent_weight += weight;
        self.recent.push_back(Arc::new(Recent { reduced: now.clone(), still, weight, next }));
        self.trim_recent(&now, room.bytes);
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
        let (mut rewound, read) = (self.rewound.lock(), now.track.latest());
        if rewound.len() >= MOST_REWOUND.min(self.spaced.len()) {
            rewound.pop_front();
        }
        rewound.extend((!self.spaced.is_empty()).then(|| Rewound {
            cut: snapshot.cut.clone(),
            reduced,
            read,
        }));
    }

    pub fn rewound(&self, snapshot: &Snapshot, now: &Reduced) -> Option<Arc<Reduced>> {
        let mut all = self.rewound.lock();
        let found = all.iter().rposition(|it| it.cut == snapshot.cut).and_then(|at| all.remove(at))?;
        all.push_back(Rewound { read: now.track.latest(), ..found });
        all.back().map(|it| it.reduced.clone())
    }

    /// What has been replayed since the checkpoint at `head`, which may be nothing yet.
    pub fn stretch(&self, head: u64, now: &Reduced) -> Arc<Stretch> {
        let mut all = self.replays.lock();
        let found = all.iter().position(|it| it.head == head).and_then(|at| all.remove(at));
        let stretch = found.map(|it| it.stretch).unwrap_or_default();
        all.push_back(Replay { head, stretch: stretch.clone(), read: now.track.latest() });
        stretch
    }

    /// Drops those that were read longest ago, until the rest take no more than `room` bytes.
    pub fn trim_replays(&self, room: usize) {
        while self.replays_weight() > room {
            // Freeing one takes long, so it outlives the lock.
            let oldest = self.replays.lock().pop_front();
            drop(oldest);
        }
    }

    /// The one that has just the links of `snapshot`, if that is known.
    pub fn at(&self, snapshot: &Snapshot) -> Option<Arc<Recent>> {
        let first = self.recent.get(self.recent.partition_point(|version| version.next <= snapshot.upper))?;
        (first.reduced.progress.tick <= snapshot.lower).then(|| first.clone())
    }

    /// The oldest that has a link beyond this tick, and so every link up to it.
    pub fn past(&self, tick: Tick) -> Option<&Arc<Reduced>> {
        let spaced =
            self.spaced.get(self.spaced.partition_point(|version| version.reduced.progress.tick <= tick));
        let recent =
            self.recent.get(self.recent.partition_point(|version| version.reduced.progress.tick <= tick));
        let both = spaced.map(|it| &it.reduced).into_iter().chain(recent.map(|it| &it.reduced));
        both.min_by_key(|version| version.progress.through)
    }

    /// The newest that has no link beyond this tick.
    pub fn until(&self, tick: Tick) -> Option<&Arc<Reduced>> {
        let spaced = self.spaced.iter().map(|it| &it.reduced).rfind(|it| it.progress.tick <= tick);
        let recent = self.recent.partition_point(|it| it.reduced.progress.tick <= tick).checked_sub(1);
        let both = spaced.into_iter().chain(recent.map(|at| &self.recent[at].reduced));
        both.max_by_key(|version| version.progress.through)
    }
}

#[test]
fn the_gaps_between_versions_stay_a_small_part_of_their_age() {
    let mut kept = Vec::new();
    for patches in (0..50_000).step_by(PATCHES_PER_VERSION as usize) {
        if kept.len() == MOST_SPACED {
            kept.remove(least_missed(&kept));
        }
        kept.push(patches);
        assert!(
            kept[0] == 0
                && kept.windows(2).all(|two| two[1] - two[0] <= (patches - two[0] + MOST_RECENT) / 12)
        );
    }
}
