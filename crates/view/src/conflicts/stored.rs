//! Every notice that the view has made, in a log, with a row for each addressee. They are committed with the rest.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use ogv_core::api::Notice;
use ogv_core::{Cut, Fate, OpId, Result, Shard, ShardSet, codec};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use crate::storage::keys::tick_and_offset;
use crate::storage::{FileIx, Key, Space, Storage, decode};
use crate::timeline::{Snapshot, Tick};

/// In place of an author's number, for those who watch a scope. They are told when an edit enters a conflict.
const ANYONE: u32 = u32::MAX;
/// A view that is being built makes no notices yet.
const NOT_YET: Tick = Tick::MAX;

/// Where a notice is. It tells of what happened in its file after one tick, and by another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    /// So a file's sort in the order in which they were made.
    offset: u64,
    pub after: Tick,
    pub made: Tick,
}

pub struct State {
    /// By shard: all that has happened after this tick has its notices.
    pub begun: Vec<Tick>,
    /// Whether that has changed since the last commit.
    pub is_unsaved: bool,
    /// When each addressee's last notice was made, if the view has made any since it was opened.
    lasts: FxHashMap<u32, Tick>,
}

pub struct Stored {
    storage: Arc<Storage>,
    opened: Tick,
    state: Mutex<State>,
}

impl Stored {
    pub fn new(storage: Arc<Storage>, mut begun: Vec<Tick>, opened: Tick) -> Self {
        begun.resize(Shard::COUNT, 0);
        Self {
            storage,
            opened,
            state: Mutex::new(State { begun, is_unsaved: false, lasts: FxHashMap::default() }),
        }
    }

    /// Nothing is added while this is held, so a commit has no row without its notice.
    pub fn pause(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// No notices are made until they [begin](Self::begin).
    pub fn postpone(&self) {
        self.state.lock().begun.fill(NOT_YET);
    }

    pub fn postponed(&self) -> ShardSet {
        self.begun_after(ShardSet::ALL, NOT_YET - 1)
    }

    pub fn begin(&self, shards: ShardSet, after: Tick) {
        let state = &mut *self.state.lock();
        for shard in shards.iter() {
            (state.begun[usize::from(shard.0)], state.is_unsaved) = (after, true);
        }
    }

    /// `None` if they are postponed.
    pub fn begun(&self, shard: Shard) -> Option<Tick> {
        Some(self.state.lock().begun[usize::from(shard.0)]).filter(|&it| it != NOT_YET)
    }

    /// Those of `shards` that lack the notices of some time after `tick`.
    pub fn begun_after(&self, shards: ShardSet, tick: Tick) -> ShardSet {
        let begun = &self.state.lock().begun;
        shards.iter().filter(|shard| begun[usize::from(shard.0)] > tick).collect()
    }

    /// See [`Making`](super::Making) for `firsts`.
    pub fn add(&self, ix: FileIx, notice: &Notice, firsts: &Cut, [after, made]: [Tick; 2]) {
        let is_entry = matches!(notice.fate, Fate::Open(id) if notice.before != Some(id));
        let numbers = notice.addressees().map(|grant| self.storage.authors.number(grant));
        let numbers = smallvec::SmallVec::<[u32; 3]>::from_iter(numbers.chain(is_entry.then_some(ANYONE)));
        let (record, mut state) = (codec::encode(&(notice, firsts)), self.state.lock());
        let offset = self.storage.logs.append(Space::NOTICES, &[&record]);
        for number in numbers {
            self.storage.rows.put(Key::Notice(number, made, offset), &(ix, made.saturating_sub(after)));
            let last = state.lasts.entry(number).or_default();
            *last = made.max(*last);
        }
    }

    /// Those of `grants`, or with none of them anyone, who may have a notice after `since`.
    pub fn addressees(&self, grants: &[OpId], since: &Snapshot) -> Result<Vec<u32>> {
        let mut numbers = Vec::from_iter(grants.is_empty().then_some(ANYONE));
        for &grant in grants {
            numbers.extend(self.storage.authors.find(grant)?);
        }
        if since.lower >= self.opened {
            let lasts = &self.state.lock().lasts;
            numbers.retain(|number| lasts.get(number).is_some_and(|&last| last > since.lower));
        }
        Ok(numbers)
    }

    /// Their notices that may tell of something between two cuts, by file.
    pub fn between(
        &self,
        addressees: &[u32],
        [since, now]: [&Snapshot; 2],
    ) -> Result<BTreeMap<FileIx, Vec<Listed>>> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for &number in addressees {
            let first = Key::Notice(number, since.lower + 1, 0).bytes();
            let visit = |key: &[u8], (ix, span): (FileIx, Tick)| {
                let (made, offset) = tick_and_offset(key);
                if made - span <= now.upper {
                    found.entry(ix).or_default().push(Listed { offset, after: made - span, made });
                }
                Ok(ControlFlow::<()>::Continue(()))
            };
            self.storage.rows.scan(&first[..1 + size_of::<u32>()], &first, visit)?;
        }
        for listed in found.values_mut() {
            listed.sort_unstable();
            listed.dedup();
        }
        Ok(found)
    }

    pub fn read(&self, listed: Listed) -> Result<(Notice, Cut)> {
        decode(&self.storage.logs.read(Space::NOTICES, listed.offset)?)
    }
}
