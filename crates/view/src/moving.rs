//! Gaining and losing shards, which leaves the others as they are.
//!
//! A view that gains shards is given its packs a second time, in the order that it applied them, and takes only what is
//! for those shards. Once that has caught up, it serves them. One that loses shards stops at once, and clears up later.

use ogv_core::{Cut, Position, Result, ShardSet, TrackKind};

use crate::View;
use crate::conflicts::Stir;
use crate::files::File;
use crate::shards::Gain;
use crate::storage::{FileIx, Space};
use crate::timeline::Tick;

/// One step of clearing up removes at most so many operations from their index.
const OPERATIONS_PER_STEP: usize = 2048;

/// A view makes the notices of so many milliseconds before it gains a shard. A watcher who is connected has heard of all
/// before that, so it needs no replay even if the shard has moved in every region at once.
const NOTICES_BEFORE_GAIN: u64 = 15_000;

fn count(cut: &Cut) -> Tick {
    cut.iter().map(|last| last.number).sum()
}

impl View {
    /// The shards that it is gaining, and the packs that they have.
    pub fn gaining(&self) -> Option<(ShardSet, Cut)> {
        self.shards.moves().gain.as_ref().map(|gain| (gain.shards, gain.cut.clone()))
    }

    /// How many packs those lack.
    pub fn gain_lag(&self) -> Option<u64> {
        let filled = self.shards.moves().gain.as_ref().map(|gain| count(&gain.cut))?;
        Some(self.timeline.tick() - filled)
    }

    /// Begins to gain shards that it does not serve, unless it is still gaining or shedding some.
    pub fn begin_gain(&self, shards: ShardSet) {
        let mut moves = self.shards.moves();
        if moves.gain.is_none() && moves.shedding == ShardSet::default() {
            moves.gain = Some(Gain { shards, ..Gain::default() });
            drop(moves);
            // A reader may have put one back after it was shed.
            self.files_of(shards).into_iter().for_each(|ix| self.contents.forget(ix));
        }
    }

    /// Whether the view applied this pack right after those of `cut`, so that [`View::backfill`] takes it next.
    pub fn comes_after(&self, position: Position, cut: &Cut) -> Result<bool> {
        Ok(self.timeline.cut().contains(position) && self.timeline.tick_of(position)? == count(cut) + 1)
    }

    /// Serves the shards that it was gaining, if they have every pack. Later slices must be cut for them too.
    pub fn finish_gain(&self) -> bool {
        let (_applying, tick) = (self.applying.lock(), self.timeline.tick());
        let Some(Gain { shards, edited, .. }) =
            self.shards.moves().gain.clone().filter(|gain| count(&gain.cut) == tick)
        else {
            return false;
        };
        let may_conflict = |ix, file: &File| {
            let is_renamed = file.has_renames
                || file.names.tick != file.content.tick
                || self.namespace.paths.may_clash(ix);
            is_renamed || edited.contains(&ix)
        };
        let unsure = self.files.select(shards, may_conflict);
        self.operations.forget_recent();
        self.sets.forget_spells(tick);
        let begun = self.timeline.before_last(NOTICES_BEFORE_GAIN).unwrap_or_else(|_| self.timeline.now());
        self.conflicts.notices.lock().miss(shards, &begun);
        self.conflicts.stored.begin(shards, begun.lower);
        let (mut table, mut index) = (self.files.write(), self.conflicts.index.lock());
        table.forget_recent(tick);
        unsure.into_iter().for_each(|ix| {
            index.restore(ix, Stir { has_content: edited.contains(&ix), is_renamed: true }, begun.lower)
        });
        // A file that is taken from the queue before it is served is passed over.
        self.shards.serve(self.shards().union(&shards));
        drop((table, index));
        self.shards.moves().gain = None;
        true
    }

    /// Serves only these of its shards from now on, and gives up any that it was gaining. Later slices must be cut for
    /// them alone. A read that is under way may then go wrong, which [`View::losses`] shows.
    pub fn keep_only(&self, shards: ShardSet) {
        let (_applying, mut moves) = (self.applying.lock(), self.shards.moves());
        let lost = self.shards().without(&shards);
        moves.shedding = moves.shedding.union(&lost).union(&moves.gain.take().unwrap_or_default().shards);
        self.shards.serve(self.shards().without(&lost));
    }

    /// A read stands only if this was the same before and after it.
    pub fn losses(&self) -> u64 {
        self.shards.losses()
    }

    pub fn is_shedding(&self) -> bool {
        self.shards.moves().shedding != ShardSet::default()
    }

    /// Removes some of what it has of lost shards. Their logs are freed by the next commit. One call at a time.
    pub fn shed(&self) -> Result<()> {
        let Some(shard) = self.shards.moves().shedding.iter().next() else { return Ok(()) };
        let applying = self.applying.lock();
        if self.operations.remove_some(shard, OPERATIONS_PER_STEP)? {
            return Ok(());
        }
        drop(applying);
        let files = self.files_of(ShardSet::from_iter([shard]));
        self.digests.remove(&files)?;
        self.conflicts.remove(&files);
        let in_stash = |ix| {
            let file = self.files.get(ix);
            let slots = self.chains.slots_in_use(file.track(ix, TrackKind::Content), &file.content, true)?;
            Ok((ix, file.content.head, slots))
        };
        let files = files.into_iter().map(in_stash).collect::<Result<Vec<_>>>()?;
        let _applying = self.applying.lock();
        for (ix, head, slots) in files {
            let mut table = self.files.write();
            // A checkpoint that was installed meanwhile has retired them.
            if std::mem::take(&mut table.change(ix).content).head == head {
                slots.into_iter().for_each(|slot| self.storage.stash.retire(slot));
            }
            drop(table);
            self.contents.forget(ix);
            self.sieves.put(ix, None);
        }
        self.storage.logs.discard(Space::of(shard));
        self.operations.forget_recent();
        let mut moves = self.shards.moves();
        moves.shedding = moves.shedding.without(&ShardSet::from_iter([shard]));
        Ok(())
    }

    fn files_of(&self, shards: ShardSet) -> Vec<FileIx> {
        self.files.select(shards, |_, _| true)
    }
}
