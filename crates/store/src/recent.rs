//! Packs that are at hand, decoded: the newest, so that views which keep up never wait for a disk, and older ones that
//! have just been read.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use ogv_core::{Pack, Position, StreamId};

/// Those who decide a conflict ask for its operations within so many milliseconds. In a busy group, packs that are
/// younger may take some times the limit.
const YOUNG_MS: u64 = 3000;
const STRETCH: usize = 6;

pub struct Recent {
    newest: Shelf,
    /// Unpacking one takes all before it in its run. In an overload, the operations that are asked for are of every pack of
    /// the last seconds, so each run would be unpacked a hundred times.
    reread: Shelf,
    is_reread_used: bool,
}

#[derive(Default)]
struct Shelf {
    packs: BTreeMap<Position, Arc<Pack>>,
    oldest_first: VecDeque<Position>,
    bytes: usize,
    limit: usize,
}

/// About what a pack takes in memory.
pub fn weight(pack: &Pack) -> usize {
    128 + pack.ops.iter().map(|op| op.len() + 32).sum::<usize>()
}

impl Shelf {
    fn of(limit: usize) -> Self {
        Self { limit, ..Self::default() }
    }

    /// Over its limit, it drops the oldest for as long as it `may`, given that pack and its bytes.
    fn add(&mut self, pack: Arc<Pack>, may: impl Fn(&Pack, usize) -> bool) {
        let (position, weight_added) = (pack.position, weight(&pack));
        if self.packs.insert(position, pack).is_none() {
            self.bytes += weight_added;
            self.oldest_first.push_back(position);
        }
        while self.bytes > self.limit
            && let Some(oldest) =
                self.oldest_first.pop_front_if(|oldest| may(&self.packs[oldest], self.bytes))
        {
            self.bytes -= self.packs.remove(&oldest).map_or(0, |pack| weight(&pack));
        }
    }
}

impl Recent {
    pub fn new(newest_bytes: usize, reread_bytes: usize) -> Self {
        Self { newest: Shelf::of(newest_bytes), reread: Shelf::of(reread_bytes), is_reread_used: false }
    }

    pub fn add(&mut self, pack: Arc<Pack>) {
        let (now, limit) = (pack.time, self.newest.limit);
        self.newest.add(pack, |oldest, bytes| {
            let age = oldest.time.zip(now).map(|(then, now)| then.abs_diff(now));
            bytes / STRETCH > limit || age.is_none_or(|age| age > YOUNG_MS)
        });
    }

    pub fn add_reread(&mut self, packs: impl Iterator<Item = Arc<Pack>>) {
        self.is_reread_used = true;
        packs.for_each(|pack| self.reread.add(pack, |_, _| true));
    }

    /// Gives up the older packs if none has been used since the last call. The caller frees them.
    pub fn tidy(&mut self) -> impl Sized + use<> {
        let empty = (!std::mem::take(&mut self.is_reread_used)).then(|| Shelf::of(self.reread.limit));
        empty.map(|empty| std::mem::replace(&mut self.reread, empty))
    }

    /// The packs from `numbers.start` up to the first that is not here, or until they come to `max_bytes`.
    pub fn get(&mut self, stream: StreamId, numbers: Range<u64>, max_bytes: usize) -> Vec<Arc<Pack>> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        let find = |at: Position| {
            let reread = || self.reread.packs.get(&at).inspect(|_| self.is_reread_used = true);
            self.newest.packs.get(&at).or_else(reread)
        };
        for pack in numbers.map(|number| Position { stream, number }).map_while(find) {
            found.push(pack.clone());
            bytes += weight(pack);
            if bytes >= max_bytes {
                break;
            }
        }
        found
    }
}
