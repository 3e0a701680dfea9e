//! The conflicts that are open now, by id, file, path and author, and when each file last had any.
//!
//! Only the latter is saved. After a restart, the files that were open are looked at again.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ogv_core::api::ConflictFilter;
use ogv_core::{ConflictId, EditId, OpId, RepoPath, Result, Source, TrackKind};
use rustc_hash::FxHashMap;

use super::queue::{Queue, Stir};
use crate::Tally;
use crate::spells::Spells;
use crate::storage::keys::path_and_file;
use crate::storage::{FileIx, Key, Rows};
use crate::timeline::{Snapshot, Tick};

/// So many files of closed conflicts are remembered, as late deciders ask for those by id.
const CLOSED: usize = 1 << 15;

/// An edit that waits on a track, or else in its file's clash.
pub type Seat = (Option<TrackKind>, EditId);

/// An edit in an open conflict.
#[derive(Clone, PartialEq)]
pub struct Party {
    pub edit: Source,
    pub id: ConflictId,
    /// The edit that has the place, and its author.
    pub holder: Option<(EditId, OpId)>,
}

/// An edit that has begun or ceased to wait, with the conflicts that it was and is in.
pub type Move = (Seat, Party, [Option<ConflictId>; 2]);

/// How the edit of a seat has moved, if it has.
pub fn moved(seat: Seat, old: Option<Party>, new: Option<Party>) -> Option<Move> {
    let ids = [&old, &new].map(|party| party.as_ref().map(|party| party.id));
    new.or(old).filter(|_| ids[0] != ids[1]).map(|party| (seat, party, ids))
}

/// The id that a filter asks for, if that is only one.
pub fn one_id(filter: &ConflictFilter) -> Option<ConflictId> {
    filter.ids.as_ref().filter(|ids| ids.start() == ids.end()).map(|ids| *ids.start())
}

/// What a look at a file has found.
pub struct Update {
    pub path: RepoPath,
    /// In order. `None` says that an edit waits no more.
    pub parties: Vec<(Seat, Option<Party>)>,
    /// Any other edit on a track waits no more. That always holds of those in the clash.
    pub is_whole: bool,
}

#[derive(Default)]
struct OpenFile {
    path: RepoPath,
    /// Boxed, as a node has room for eleven and most files have one.
    parties: BTreeMap<Seat, Box<Party>>,
    /// With how many parties each has.
    ids: BTreeMap<ConflictId, u32>,
    /// How many of the parties wait on the name track.
    names: u32,
}

pub struct Index {
    rows: Rows,
    pub queue: Queue,
    /// The files with many conflicts that may be due for a checkpoint.
    pub unsaved: BTreeSet<FileIx>,
    open: FxHashMap<FileIx, OpenFile>,
    /// With whether it is known to be in no other file.
    by_id: BTreeMap<(ConflictId, FileIx), bool>,
    /// The last of those that have closed. Then the same, oldest first.
    closed: BTreeMap<(ConflictId, FileIx), bool>,
    closings: VecDeque<(ConflictId, FileIx)>,
    by_path: BTreeSet<(RepoPath, FileIx)>,
    /// With how many times a party names the author.
    by_author: BTreeMap<(OpId, ConflictId, FileIx), u32>,
    /// For each file that may ever have had a conflict, a tick after which it has had the same ones at every cut.
    /// Then the same pairs by tick.
    contested: FxHashMap<FileIx, Tick>,
    by_tick: BTreeSet<(Tick, FileIx)>,
    /// The conflicts that have closed, and the stretches between two looks in which others may have come and gone.
    spells: Spells,
    /// Those that were open or waiting when the view was opened, or have come with a shard, until they are looked at.
    /// Each has the tick up to which its notices need not be made.
    restored: FxHashMap<FileIx, Tick>,
}

/// Counts one more or one less, and says whether that makes or ends the entry.
fn count<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K, is_added: bool) -> bool {
    match counts.entry(key) {
        Entry::Vacant(entry) => _ = entry.insert(1),
        Entry::Occupied(entry) if !is_added && *entry.get() == 1 => _ = entry.remove(),
        Entry::Occupied(mut entry) => {
            *entry.get_mut() = if is_added { entry.get() + 1 } else { entry.get() - 1 };
            return false;
        }
    }
    true
}

impl Index {
    /// `waiting` is what was [untold](Self::untold) at the last commit, which was made at the tick `now`.
    pub fn load(rows: Rows, mut waiting: Vec<(FileIx, Tick)>, now: Tick) -> Result<Index> {
        let mut contested = FxHashMap::default();
        rows.each(&Key::Contested(0).kind(), |key, (tick, is_open): (Tick, bool)| {
            contested.insert(path_and_file(key).1, tick);
            waiting.extend(is_open.then_some((path_and_file(key).1, now)));
        })?;
        let by_tick = contested.iter().map(|(&ix, &tick)| (tick, ix)).collect();
        let mut spells = Spells::default();
        contested.values().for_each(|&tick| spells.forget(tick));
        let (queue, open, by_id, closed, closings, by_path, by_author, restored) = Default::default();
        let mut index = Index {
            rows,
            queue,
            unsaved: BTreeSet::new(),
            open,
            by_id,
            closed,
            closings,
            by_path,
            by_author,
            contested,
            by_tick,
            spells,
            restored,
        };
        waiting
            .into_iter()
            .for_each(|(ix, told)| index.restore(ix, Stir { has_content: true, is_renamed: true }, told));
        Ok(index)
    }

    /// Queues a file of whose conflicts nothing is known. Notices are to be made of what has happened after `told`.
    pub fn restore(&mut self, ix: FileIx, stir: Stir, told: Tick) {
        self.queue.push(ix, stir, 0);
        self.restored.entry(ix).or_insert(told);
    }

    /// The files in the queue, each with the tick after which its notices have yet to be made.
    pub fn untold(&self) -> Vec<(FileIx, Tick)> {
        self.queue.ticks().map(|(ix, since)| (ix, self.restored(ix).unwrap_or(since))).collect()
    }

    /// Takes in a file that has no conflict. See [`Index::update`] for the ticks.
    pub fn close_all(&mut self, ix: FileIx, ticks: [Tick; 2]) {
        if self.is_open(ix) {
            self.update(ix, ticks, Update { path: RepoPath::default(), parties: Vec::new(), is_whole: true });
        }
    }

    /// Forgets a file that is served no more.
    pub fn remove(&mut self, ix: FileIx) {
        self.close_all(ix, [0, 0]);
        self.restored.remove(&ix);
        if let Some(tick) = self.contested.remove(&ix) {
            self.by_tick.remove(&(tick, ix));
            self.rows.remove(Key::Contested(ix));
        }
    }

    pub fn is_open(&self, ix: FileIx) -> bool {
        self.open.contains_key(&ix)
    }

    /// The only file in which a conflict can ever pass `filter`, if that is known. Only a change's is in several.
    pub fn only_file_for(&self, filter: &ConflictFilter) -> Option<FileIx> {
        let id = one_id(filter)?;
        let mut known =
            [&self.by_id, &self.closed].into_iter().flat_map(|it| it.range((id, 0)..=(id, FileIx::MAX)));
        known.next().and_then(|(&(_, ix), &is_alone)| is_alone.then_some(ix))
    }

    /// The files in which a conflict has closed of late.
    pub fn closed_in(&self, id: ConflictId) -> impl Iterator<Item = FileIx> {
        self.closed.range((id, 0)..=(id, FileIx::MAX)).map(|(&(_, ix), _)| ix)
    }

    fn close(&mut self, id: ConflictId, ix: FileIx, tick: Tick) {
        self.spells.note_end(id, ix, tick);
        if let Some(is_alone) = self.by_id.remove(&(id, ix)) {
            self.note_closed(id, ix, is_alone);
        }
    }

    /// Notes a conflict that may have come and gone between two looks at its file.
    pub fn note_passed(&mut self, id: ConflictId, ix: FileIx) {
        if !self.by_id.contains_key(&(id, ix)) {
            self.note_closed(id, ix, false);
        }
    }

    fn note_closed(&mut self, id: ConflictId, ix: FileIx, is_alone: bool) {
        if let Entry::Vacant(new) = self.closed.entry((id, ix)) {
            new.insert(is_alone);
            self.closings.push_back((id, ix));
        }
        if let Some(oldest) = (self.closings.len() >= CLOSED).then(|| self.closings.pop_front()).flatten() {
            self.closed.remove(&oldest);
        }
    }

    /// How many conflicts are open in a file.
    pub fn len_of(&self, ix: FileIx) -> usize {
        self.open.get(&ix).map_or(0, |file| file.ids.len())
    }

    /// The most conflicts that are open in one file, and that file.
    pub fn most_open(&self) -> Option<(usize, FileIx)> {
        self.open.iter().map(|(&ix, file)| (file.ids.len(), ix)).max()
    }

    /// How many conflicts are open, counted once for each file.
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    /// If the index has lost what it knew of the file's conflicts, the tick that it was [restored](Self::restore) with.
    pub fn restored(&self, ix: FileIx) -> Option<Tick> {
        self.restored.get(&ix).copied()
    }

    /// Ends a look at a file. See [`Queue::finish`].
    pub fn finish(&mut self, ix: FileIx, told: Tick) {
        self.restored.remove(&ix);
        self.queue.finish(ix, told);
    }

    /// Takes in a file as it is at `tick`, which it had as of `after`. Gives each edit that has moved.
    pub fn update(&mut self, ix: FileIx, [after, tick]: [Tick; 2], update: Update) -> Vec<Move> {
        let (mut file, mut moves) = (self.open.remove(&ix).unwrap_or_default(), Vec::new());
        let old_path = (!file.parties.is_empty()).then(|| std::mem::take(&mut file.path));
        let outdated = file.parties.keys().take_while(|(track, _)| update.is_whole || track.is_none());
        let mut parties = update.parties;
        parties.reverse();
        parties.extend(outdated.map(|&seat| (seat, None)));
        parties.sort_by_key(|(seat, _)| *seat);
        parties.dedup_by_key(|(seat, _)| *seat);
        for (seat, new) in parties {
            let old = match &new {
                Some(party) => file.parties.insert(seat, Box::new(party.clone())),
                None => file.parties.remove(&seat),
            };
            let old = old.map(|party| *party);
            if seat.0 == Some(TrackKind::Name) {
                file.names = file.names + u32::from(new.is_some()) - u32::from(old.is_some());
            }
            for (party, is_added) in [(&old, false), (&new, true)].into_iter().filter(|_| old != new) {
                let Some(party) = party else { continue };
                if count(&mut file.ids, party.id, is_added) {
                    match is_added {
                        true => _ = self.by_id.insert((party.id, ix), party.holder.is_some()),
                        false => self.close(party.id, ix, tick),
                    }
                }
                for author in party.holder.map(|(_, author)| author).into_iter().chain([party.edit.author]) {
                    count(&mut self.by_author, (author, party.id, ix), is_added);
                }
            }
            moves.extend(moved(seat, old, new));
        }
        let path = (!file.parties.is_empty()).then_some(update.path);
        if path != old_path {
            old_path.map(|path| self.by_path.remove(&(path, ix)));
            self.by_path.extend(path.clone().map(|path| (path, ix)));
        }
        self.open.extend(path.map(|path| (ix, OpenFile { path, ..file })));
        self.note_contested(ix, [after, tick]);
        moves
    }

    /// Notes that the file's conflicts may differ between cuts up to `tick`. It had been noted as of `after`.
    pub fn note_contested(&mut self, ix: FileIx, [after, tick]: [Tick; 2]) {
        self.spells.note_unseen(ix, after, tick);
        self.rows.put(Key::Contested(ix), &(tick, self.is_open(ix)));
        self.contested.insert(ix, tick).inspect(|&before| _ = self.by_tick.remove(&(before, ix)));
        self.by_tick.insert((tick, ix));
    }

    /// The files whose conflicts at `snapshot` may be other than the index has them.
    pub fn unsure_at(&self, snapshot: &Snapshot) -> Vec<FileIx> {
        let contested = self.by_tick.range((snapshot.lower + 1, 0)..).map(|&(_, ix)| ix);
        Tally::entries(self.queue.behind(snapshot.upper).chain(contested).collect())
    }

    /// The same, among `files`.
    pub fn unsure_among(&self, files: &[FileIx], snapshot: &Snapshot) -> Vec<FileIx> {
        let is_contested = |ix: &FileIx| self.contested.get(ix).is_some_and(|&tick| tick > snapshot.lower);
        let contested = files.iter().copied().filter(is_contested);
        Tally::entries(self.queue.behind(snapshot.upper).chain(contested).collect())
    }

    /// The files in which a conflict may pass `filter` at `snapshot`, though the index does not find it there.
    pub fn unsure_for(&self, filter: &ConflictFilter, snapshot: &Snapshot) -> Vec<FileIx> {
        let ids = filter.ids.as_ref().filter(|_| filter.scope.0.is_empty() && filter.author.is_none());
        match ids.and_then(|ids| self.spells.files(ids, [snapshot.lower, snapshot.upper])) {
            Some(then) => Tally::entries(self.queue.behind(snapshot.upper).chain(then).collect()),
            None => self.unsure_at(snapshot),
        }
    }

    /// The files in which a conflict that the index lacks may be open both at `snapshot` and now.
    pub fn lacking_at(&self, snapshot: &Snapshot) -> Vec<FileIx> {
        let may_reopen = |ix: &FileIx| self.contested.get(ix).is_some_and(|&tick| tick > snapshot.lower);
        self.queue.behind(snapshot.upper).chain(self.queue.files().filter(may_reopen)).collect()
    }

    pub fn open_files(&self) -> Vec<FileIx> {
        Tally::entries(self.open.keys().copied().collect())
    }

    /// The files in `scope` with open conflicts, each with whether an edit waits on its name track.
    pub fn open_within(&self, scope: &RepoPath) -> Vec<(FileIx, bool)> {
        let within = self.starting_with(scope).filter(|(path, _)| path.is_within(scope));
        Tally::entries(within.map(|&(_, ix)| (ix, self.open[&ix].names > 0)).collect())
    }

    fn starting_with(&self, scope: &RepoPath) -> impl Iterator<Item = &(RepoPath, FileIx)> {
        self.by_path.range((scope.clone(), 0)..).take_while(|(path, _)| path.0.starts_with(&scope.0))
    }

    /// The first `most` conflicts from `first` on that pass `filter` in files that are `wanted`, each with those files.
    pub fn find(
        &self,
        filter: &ConflictFilter,
        first: ConflictId,
        most: usize,
        wanted: impl Fn(FileIx) -> bool,
    ) -> Vec<(ConflictId, FileIx)> {
        let (ConflictFilter { scope, author, ids, .. }, mut found) = (filter, Vec::new());
        let all: Box<dyn Iterator<Item = (ConflictId, FileIx)>> = match *author {
            Some(author) => {
                let theirs =
                    self.by_author.range((author, first, 0)..).take_while(move |(key, _)| key.0 == author);
                Box::new(theirs.map(|(&(_, id, ix), _)| (id, ix)))
            }
            None if scope.0.is_empty() || ids.is_some() => {
                Box::new(self.by_id.range((first, 0)..).map(|(&key, _)| key))
            }
            None => {
                let first_ids = |&(_, ix): &(RepoPath, FileIx)| {
                    self.open[&ix].ids.range(first..).take(most).map(move |(&id, _)| (id, ix))
                };
                Box::new(BTreeSet::from_iter(self.starting_with(scope).flat_map(first_ids)).into_iter())
            }
        };
        let in_range = all.take_while(|(id, _)| ids.as_ref().is_none_or(|ids| id <= ids.end()));
        let mut count = 0;
        for (id, ix) in in_range.filter(|&(_, ix)| self.open[&ix].path.is_within(scope) && wanted(ix)) {
            count += usize::from(found.last().is_none_or(|&(last, _)| last != id));
            if count > most {
                break;
            }
            found.push((id, ix));
        }
        found
    }
}
