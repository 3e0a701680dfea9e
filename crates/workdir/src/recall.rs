//! Makes held lands local changes again. The files stay as they are, and the index goes back.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::{Client, HeldEdits, Recall, Withdrawal};
use ogv_core::api::Target;
use ogv_core::{Code, Entry, Error, FileId, RepoPath, Result, Wanted, fail};

use crate::changes::Change;
use crate::index::Updates;
use crate::loose_ends::Recalled;
use crate::stage::Candidate;
use crate::state::{Apart, State};
use crate::tracked::{Tracked, hash_of};
use crate::tree::{join, split};
use crate::{Skipped, WorkingCopy};

/// The files whose earlier versions are in memory at once.
const BATCH: usize = 1024;
/// How many paths a refusal names.
const NAMED: usize = 8;

impl WorkingCopy {
    /// The edits that were landed from here since the last sync, and are held.
    pub(crate) async fn held(&self, exact: &Client, which: &Recall) -> Result<HeldEdits> {
        let ahead =
            self.state.apart.iter().filter(|(_, apart)| !apart.ahead.is_empty() && self.branch().is_none());
        let trails = ahead.map(|(file, _)| self.state.trail(*file)).filter(|trail| trail.branch.is_none());
        let landed = trails.map(|trail| (trail.file, trail.ahead.iter().copied().collect())).collect();
        exact.held_edits(&landed, which).await
    }

    /// Forgets each recalled change of which every file has been discarded, so that no land of another withdraws it.
    pub(crate) async fn forget_discarded(&mut self, client: &Client) -> Result<()> {
        let Recalled { edits, paths, yielded } = &self.state.recalled;
        if edits.len() < 2 {
            return Ok(());
        }
        let (mut paths, tracked) = (paths.clone(), self.index.get(yielded.keys().cloned())?);
        for (path, aside) in yielded {
            if let Some(aside) = aside
                && !self.tree.has(aside)?
                && self.tree.hash(path)?.map(|it| it.1) == tracked.get(path).map(|it| it.hash)
            {
                paths.remove(path);
            }
        }
        let (mut untracked, mut other_paths) = (BTreeSet::from_iter(edits.keys().copied()), paths.clone());
        let mut meant = BTreeSet::new();
        self.index.for_each(&RepoPath::default(), |directory, name, &Tracked { file, .. }| {
            if untracked.remove(&file) {
                let from = self.state.apart.get(&file).and_then(|apart| apart.moved_from.clone());
                for path in from.into_iter().chain([join(directory, name)]).filter(|it| paths.contains(it)) {
                    other_paths.remove(&path);
                    meant.insert(file);
                }
            }
        })?;
        if untracked.len() > other_paths.len() {
            let wanted = Wanted { lines: Some(0..0), ..Wanted::default() };
            let reads = untracked.iter().map(|&file| (Target::File(file), wanted.clone())).collect();
            for view in client.on_main().read_each(reads).await? {
                let view = view?;
                if paths.contains(&view.last_entry.path) {
                    other_paths.remove(&view.last_entry.path);
                    meant.insert(view.file);
                }
            }
        }
        // A new file may have followed its directory to any of those.
        meant.extend(untracked.into_iter().filter(|_| !other_paths.is_empty()));
        if meant.len() == edits.len() {
            return Ok(());
        }
        let exact = client.on_main().at(client.latest().await?);
        let held = exact.held_edits(edits, &Recall::All).await?;
        let wanted = exact.held_edits(edits, &Recall::Of(meant)).await?;
        let mut state = self.state.clone();
        state.recalled.edits.retain(|file, _| wanted.contains_key(file) || !held.contains_key(file));
        if state.recalled.edits.is_empty() {
            state.recalled = Recalled::default();
        }
        self.commit(&Updates::new(), state)
    }

    /// Gives the records that it replaced.
    pub(crate) async fn recall(&mut self, exact: &Client, which: &Recall) -> Result<Updates> {
        let mut held = self.held(exact, which).await?;
        if held.is_empty() {
            return Ok(Updates::new());
        }
        let trails = Vec::from_iter(held.keys().map(|file| self.state.trail(*file)));
        let (mut state, mut earlier, mut updates) = (self.state.clone(), Vec::new(), Updates::new());
        for trails in trails.chunks(BATCH) {
            for (trail, version) in trails.iter().zip(exact.without_held(trails, &held).await?) {
                let (file, mut apart) =
                    (trail.file, state.apart.remove(&trail.file).expect("it has edits ahead"));
                updates.extend(apart.place.clone().map(|place| (place, None)));
                apart.ahead.retain(|edit| !held[&file].contains(edit));
                let Some((Entry { path, mode }, content)) = version else {
                    // What is held restores it, so it counts as deleted again.
                    state
                        .apart
                        .extend(apart.seen.map(|_| (file, Apart { place: None, moved_from: None, ..apart })));
                    continue;
                };
                let hash = hash_of(&content);
                self.bases.keep(&hash, content);
                earlier.push((apart, path, Tracked { file, mode, hash, stamp: None }));
            }
        }
        self.bases.finish();
        // If a file was moved onto the path of one that was deleted, the next scan finds the moves again.
        let places =
            BTreeSet::from_iter(earlier.iter().map(|(apart, path, _)| apart.place.as_ref().unwrap_or(path)));
        let keeps_moves = places.len() == earlier.len();
        for (mut apart, path, tracked) in earlier {
            let place = apart.place.take().filter(|_| keeps_moves).unwrap_or(path.clone());
            state.recalled.paths.insert(path.clone());
            (apart.place, apart.moved_from) = (Some(place.clone()), Some(path).filter(|path| *path != place));
            state.apart.insert(tracked.file, apart);
            updates.insert(place, Some(tracked));
        }
        let replaced: BTreeMap<_, _> = self.index.get(updates.keys().cloned())?;
        if let Some((path, _)) = replaced.iter().find(|(_, tracked)| !held.contains_key(&tracked.file)) {
            fail!(
                Invalid, "a held change of yours deletes or moves {path:?}, and another file is there now";
                "decide that change first: `ogv conflicts --mine` shows it"
            );
        }
        state.recalled.paths.extend(updates.keys().cloned());
        while let Some((file, edits)) = held.pop_first() {
            state.recalled.edits.entry(file).or_default().extend(edits);
        }
        self.commit(&updates, state)?;
        Ok(updates.into_keys().map(|path| (path.clone(), replaced.get(&path).copied())).collect())
    }

    /// Whether these changes say the recalled edits again. They may not leave out some of their files.
    /// `is_meant` if they were recalled for this very land.
    pub(crate) fn replaces_recalled(&mut self, changes: &[Change], is_meant: bool) -> Result<bool> {
        let paths = self.state.recalled.paths.clone();
        let is_recalled = |change: &&Change| change.entries().any(|entry| paths.contains(&entry.path));
        let taken = BTreeSet::from_iter(
            changes.iter().filter(is_recalled).flat_map(Change::entries).map(|it| &it.path),
        );
        if taken.is_empty() && !is_meant {
            return Ok(false);
        }
        let others = Vec::from_iter(paths.iter().filter(|path| !taken.contains(path)).cloned());
        let survey = if others.is_empty() { Vec::new() } else { self.survey(&others, true)?.files };
        let left_out =
            survey.iter().filter(is_recalled).map(Change::path).filter(|path| !taken.contains(path));
        let left_out = Vec::from_iter(left_out.take(NAMED).map(|path| format!("{path:?}")));
        if !left_out.is_empty() {
            fail!(
                Invalid, "nothing has landed, as this is only part of a held change of yours, and lacks {}", left_out.join(", ");
                "name those too, with --ignored if they need it, or discard them"
            );
        }
        for (path, aside) in &self.state.recalled.yielded {
            let is_changed =
                |scope| changes.iter().flat_map(Change::entries).any(|it| it.path.is_within(scope));
            let hash = |path| self.tree.hash(path).map(|found| found.map(|it| it.1));
            let hint = match aside {
                Some(aside) if is_changed(aside) || hash(aside)?.is_some() && hash(aside)? == hash(path)? => {
                    continue;
                }
                Some(aside) if self.tree.has(aside)? => {
                    format!("take what you need from {aside:?}, and remove that")
                }
                None if is_changed(path) => continue,
                None if self.tree.has(path)? => {
                    "delete it again, or give that up with `ogv sync --discard`".into()
                }
                _ => continue,
            };
            let message = format!(
                "nothing has landed, as this is only part of a held change of yours, and lacks {path:?}"
            );
            return Err(Error::new(Code::Invalid, message).with_hint(hint));
        }
        Ok(true)
    }

    /// Withdraws the recalled edits if the files have nothing left of them, so that no land would say them again.
    /// Gives their paths. If somebody has decided some, the next sync must bring that first.
    /// A change with a move stays held, since it may be a sync that has put the file back.
    pub(crate) async fn withdraw_taken_back(
        &mut self,
        client: &Client,
        scopes: &[RepoPath],
    ) -> Result<Option<Vec<RepoPath>>> {
        let Recalled { edits, paths, yielded } = self.state.recalled.clone();
        let is_named = |path: &RepoPath| scopes.is_empty() || scopes.iter().any(|it| path.is_within(it));
        if edits.is_empty() || !yielded.is_empty() || !paths.iter().all(is_named) {
            return Ok(None);
        }
        // Version 0.2 did not note which of the files that it set aside had recalled edits.
        for aside in self.state.withheld.set_aside() {
            if self.tree.has(aside)? {
                return Ok(None);
            }
        }
        let paths = Vec::from_iter(paths);
        let survey = self.survey(&paths, true)?;
        let changed = survey.files.iter().flat_map(Change::entries).map(|entry| &entry.path);
        if changed.chain(survey.skipped.iter().map(|it| &it.path)).any(|it| paths.binary_search(it).is_ok())
            || client.at(client.latest().await?).still_held(&edits).await? != edits
            || client.has_held_names(&edits).await?
            || client.withdraw(&edits, &edits, None).await? != Withdrawal::AllHeld
        {
            return Ok(None);
        }
        let state = State { recalled: Recalled::default(), frontier: client.token(), ..self.state.clone() };
        self.commit(&Updates::new(), state).map(|()| Some(paths))
    }

    /// Whether a file's local changes are those of the recalled edits, which they are not once it has been discarded.
    pub(crate) fn says_recalled(&self, file: &Candidate) -> bool {
        let from = self.state.apart.get(&file.file).and_then(|apart| apart.moved_from.as_ref());
        let place = file.here.as_ref().map(|(_, place)| place);
        from.into_iter().chain(place).any(|path| self.state.recalled.paths.contains(path))
    }

    /// A recalled new file is not tracked. If a decision has kept it and it has another path by now, this moves it
    /// there, where the sync meets it. `open` are the recalled edits that are still held.
    pub(crate) async fn follow_kept(&mut self, exact: &Client, open: &HeldEdits) -> Result<()> {
        let has_creation =
            |edits: &HeldEdits, file: &FileId| edits.get(file).is_some_and(|it| it.contains(&file.0));
        let recalled = &self.state.recalled.edits;
        let decided =
            recalled.keys().filter(|file| has_creation(recalled, file) && !has_creation(open, file));
        let mut moved = Vec::new();
        for (from, to) in exact.kept_elsewhere(decided.copied().collect()).await? {
            if self.state.recalled.paths.contains(&from)
                && self.state.covers(&to)
                && self.index.get([from.clone(), to.clone()])?.is_empty()
                && self.tree.look(&from)?.is_some()
                && !self.tree.has(&to)?
                && self.tree.directory(&split(&to).0, true)?.is_some()
            {
                self.move_file(&from, &to)?;
                self.tree.prune(&from)?;
                moved.push([from, to]);
            }
        }
        if moved.is_empty() {
            return Ok(());
        }
        self.tree.flush(moved.iter().flatten(), false)?;
        let mut state = self.state.clone();
        state.recalled.follow(moved.iter().map(|[from, to]| (from, to)).collect());
        self.commit(&Updates::new(), state)
    }

    /// Forgets the recalled edits that have been decided, once a sync has brought what became of them. `open` are
    /// the others.
    pub(crate) async fn forget_decided(
        &mut self,
        exact: &Client,
        open: HeldEdits,
        left: &[Skipped],
    ) -> Result<()> {
        let Recalled { edits, paths, .. } = &self.state.recalled;
        if open == *edits || left.iter().any(|it| paths.contains(&it.path)) {
            return Ok(());
        }
        let dropped = self.with_dropped(exact, &open).await?;
        let recalled = if open.is_empty() {
            Recalled::default()
        } else {
            Recalled { edits: open, ..self.state.recalled.clone() }
        };
        self.commit(&Updates::new(), State { recalled, dropped, ..self.state.clone() })
    }
}
