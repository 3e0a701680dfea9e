//! New files in a directory that has been moved, while the copy still has it at its old path.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::{Client, Succession};
use ogv_core::api::Target;
use ogv_core::{
    DirectoryMove, FileId, FileView, Note, NoteSet, RepoPath, Result, Token, Wanted, WantedConflicts,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::changes::Change;
use crate::ignores::Ignores;
use crate::index::Updates;
use crate::merging::arrivals;
use crate::scan;
use crate::sealed::{seal, unseal};
use crate::stage::Candidate;
use crate::tree::{GITIGNORE, failed, split};
use crate::{Skipped, WorkingCopy};

/// Holds the cut that a sync is going to and its strays, until they have moved.
const FILE: &str = "strays";

/// A new file whose directory a sync is about to move.
#[derive(Serialize, Deserialize)]
struct Stray {
    from: RepoPath,
    to: RepoPath,
    /// The tracked files about it that make the move.
    neighbours: Vec<FileId>,
    /// Whether it may have been made after the move, before a visit to an older cut.
    is_unsure: bool,
}

impl WorkingCopy {
    /// Those of `notes` whose moves the copy has not synced: it has a file of the old directory as that was before.
    /// Of a directory that it has only a part of, it may have none, so there its own cut counts too.
    async fn unsynced(&self, client: &Client, notes: NoteSet) -> Result<NoteSet> {
        let (mut by_cut, mut missed) = (FxHashMap::<&Token, NoteSet>::default(), NoteSet::default());
        for note in notes.iter() {
            let mut cuts = self.cuts_of_old_files(client, note).await?;
            cuts.dedup_by(|a, b| std::ptr::eq(*a, *b));
            cuts.extend((!self.state.covers(&note.from)).then_some(&self.state.token));
            cuts.into_iter().for_each(|cut| by_cut.entry(cut).or_default().extend([note.clone()]));
        }
        for (cut, notes) in by_cut {
            // In a switch, the client is on another branch than the copy.
            let then = self.aim(client)?.at(cut.clone());
            missed.extend(client.notes_not_in(&then, &notes).await?.iter().cloned());
        }
        Ok(missed)
    }

    /// The cuts at which the copy last saw the files that it has beneath a note, but for those that it has put there itself.
    async fn cuts_of_old_files(&self, client: &Client, note: &Note) -> Result<Vec<&Token>> {
        let mut cuts = Vec::new();
        for file in Vec::from_iter(self.index.within(&note.from)?.into_values().map(|it| it.file)) {
            let (Some(cut), ahead) = (self.state.seen(file), self.state.ahead(file)) else { continue };
            let was_at = match ahead {
                [] => self.state.apart.get(&file).and_then(|it| it.moved_from.clone()),
                _ if ahead.iter().any(|edit| edit.op == note.file.0.op) => continue,
                _ => {
                    let outline = Wanted { lines: Some(0..0), ..Wanted::default() };
                    Some(client.at(cut.clone()).read(Target::File(file), outline).await?.last_entry.path)
                }
            };
            cuts.extend(was_at.is_none_or(|path| path.is_within(&note.from)).then_some(cut));
        }
        Ok(cuts)
    }

    /// Has the new paths of a land follow the moves that the copy has not synced, and pass the other notes.
    pub(crate) async fn heed_notes(
        &self,
        client: &Client,
        changes: &[Change],
        land: &mut Succession,
    ) -> Result<()> {
        let (mut named, mut new) = (BTreeSet::new(), Vec::new());
        for change in changes {
            let (was, Some(now)) = (change.was.as_ref(), &change.now) else { continue };
            // A held name may be said again.
            if was.is_none_or(|was| was.entry != now.entry || !self.state.ahead(was.tracked.file).is_empty())
            {
                named.insert(&now.entry.path);
            }
            new.extend(was.is_none_or(|was| was.entry.path != now.entry.path).then_some(&now.entry.path));
        }
        let notes = client.live().notes_over(named.iter().copied()).await?;
        let (notes, missed) = client.notes_to_follow(notes, |it| self.unsynced(client, it)).await?;
        land.passes = notes.iter().filter(|note| !missed.contains(note)).cloned().collect();
        for path in new {
            let to = notes.follow(path, |note| missed.contains(note));
            if let Some(to) = to.filter(|to| to == path || !named.contains(to) && to.check().is_ok()) {
                land.passes.extend(notes.above(&to).cloned());
                land.follows.insert(path.clone(), to);
            }
        }
        let mut taken = BTreeSet::new();
        land.follows.retain(|_, to| taken.insert(to.clone()));
        Ok(())
    }

    /// Writes down, before a sync, which files [`bring_along`](Self::bring_along) is to move after it.
    pub(crate) async fn find_strays(
        &mut self,
        exact: &Client,
        candidates: &BTreeMap<FileId, Candidate>,
    ) -> Result<()> {
        let moving = candidates.values().filter_map(|it| {
            let from = it.moved_from.as_ref().unwrap_or(&it.here.as_ref()?.1).directories().last()?;
            let to = it.entry.as_ref().map(|entry| &entry.path).or(it.elsewhere.as_ref())?;
            (split(to).0 != from).then_some((from, it.file))
        });
        let moving = BTreeMap::from_iter(moving);
        if moving.is_empty() {
            return Ok(());
        }
        let mut survey = self.survey(&[], false)?;
        self.find_moves(exact, &mut survey).await?;
        let mut new = self.choose(survey)?.files;
        new.retain(|it| it.was.is_none());
        let notes = exact.notes_over(new.iter().map(Change::path)).await?;
        let (notes, missed) = exact.notes_to_follow(notes, |it| self.unsynced(exact, it)).await?;
        let reversed = self.moves_left_behind(exact, candidates).await?;
        let stray = |from: &RepoPath| {
            let back = || {
                let it =
                    reversed.iter().filter(|it| from.is_within(&it.from)).max_by_key(|it| it.from.0.len())?;
                Some(RepoPath::new(&[&it.to.0[..], &from.0[it.from.0.len()..]].concat()[..]))
            };
            let to =
                notes.follow(from, |note| missed.contains(note)).filter(|to| to != from).or_else(back)?;
            let about = moving.iter().filter(|(other, _)| other.clashes_with(&split(from).0));
            let neighbours = about.map(|(_, file)| *file).collect();
            Some(Stray { from: from.clone(), to, neighbours, is_unsure: self.state.is_pinned })
        };
        let strays = Vec::from_iter(new.iter().map(Change::path).filter_map(stray));
        if strays.is_empty() { Ok(()) } else { self.home.write(FILE, &seal(&(exact.token(), strays))) }
    }

    /// The reverse of each directory move that a switch takes out of the copy, as only the tree that it leaves has made it.
    async fn moves_left_behind(
        &self,
        exact: &Client,
        candidates: &BTreeMap<FileId, Candidate>,
    ) -> Result<Vec<DirectoryMove>> {
        if !self.switches(exact) {
            return Ok(Vec::new());
        }
        let paths =
            candidates.values().filter_map(|it| Some((&it.here.as_ref()?.1, &it.entry.as_ref()?.path)));
        let moves = Vec::from_iter(paths.filter(|(old, new)| old != new));
        let notes = self.aim(exact)?.notes_over(moves.iter().map(|it| it.1)).await?;
        let mut reversed = Vec::new();
        for note in notes.iter() {
            let (from, to) = (notes.end_of(note), note.from.clone());
            if moves.iter().any(|(old, new)| old.is_within(&from) && new.is_within(&to))
                && !exact.has(&from).await?
            {
                reversed.push(DirectoryMove { from, to });
            }
        }
        Ok(reversed)
    }

    /// The files that a sync is about to take away, as they have missed a move and wait behind its note.
    pub(crate) async fn waiting(
        exact: &Client,
        candidates: &BTreeMap<FileId, Candidate>,
    ) -> Result<Vec<Skipped>> {
        let gone = candidates.values().filter(|it| it.entry.is_none() && it.elsewhere.is_none());
        let mut gone = Vec::from_iter(gone.filter_map(|it| Some((it.file, &it.here.as_ref()?.1))));
        let notes = exact.notes_over(gone.iter().map(|it| it.1)).await?;
        gone.retain(|(_, path)| notes.above(path).next().is_some());
        if gone.is_empty() {
            return Ok(Vec::new());
        }
        let wanted = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() };
        let reads = Vec::from_iter(gone.iter().map(|(file, _)| (Target::File(*file), wanted.clone())));
        let tell = |view: FileView| {
            let id = view.conflicts.iter().find(|it| ogv_edit::note_in(it).is_some())?.id.short();
            let reason = format!(
                "it has missed its directory's move, and waits in a conflict; `ogv decide {id} --all` moves it there"
            );
            Some(Skipped { path: view.last_entry.path, reason })
        };
        Ok(exact.on_main().read_each(reads).await?.into_iter().flatten().filter_map(tell).collect())
    }

    /// The files that a sync is about to put in directories which the user has moved, and has not landed.
    pub(crate) fn late_arrivals(&mut self, candidates: &BTreeMap<FileId, Candidate>) -> Result<Vec<Skipped>> {
        let (arrivals, moves) = (arrivals(candidates), self.state.moves());
        let vacated = BTreeSet::from_iter(moves.iter().flat_map(|(_, from, _)| from.directories()));
        let mut is_any_gone = false;
        for directory in BTreeSet::from_iter(arrivals.iter().flat_map(RepoPath::directories)) {
            is_any_gone = is_any_gone
                || self.tree.has(&directory) == Ok(false)
                    && (vacated.contains(&directory) || !self.index.within(&directory)?.is_empty());
        }
        if !is_any_gone {
            return Ok(Vec::new());
        }
        let changes = self.survey(&[], false)?.files;
        let moved = self.moved_directories(&changes, &[])?;
        let note = |path: RepoPath| {
            let DirectoryMove { from, to } = moved.iter().rfind(|it| path.is_within(&it.from))?;
            let reason = format!(
                "others have put it in {from:?}, which you have moved to {to:?}; move it too, or it stays"
            );
            Some(Skipped { path, reason })
        };
        Ok(arrivals.into_iter().filter_map(note).collect())
    }

    /// Moves the strays after their directories, if the sync has moved those, and says what became of each.
    /// If that sync was killed, the next sync or land does this.
    pub(crate) fn bring_along(&mut self) -> Result<Vec<Skipped>> {
        let Some(record) = self.home.read(FILE)? else { return Ok(Vec::new()) };
        let (cut, strays): (Token, Vec<Stray>) = unseal(&record)?;
        let told = if cut == self.state.token { self.move_strays(strays)? } else { Vec::new() };
        std::fs::remove_file(self.home.file(FILE)).map_err(failed("remove", ".ogv/strays"))?;
        Ok(told)
    }

    /// Only a file that a land would take moves, and only to where it still would.
    fn move_strays(&mut self, mut strays: Vec<Stray>) -> Result<Vec<Skipped>> {
        strays
            .retain(|it| it.neighbours.iter().all(|file| self.state.seen(*file) == Some(&self.state.token)));
        let landing = self.would_land(strays.iter().map(|it| it.from.clone()).collect())?;
        strays.retain(|it| landing.contains(&it.from));
        if strays.iter().any(|it| split(&it.from).1 == GITIGNORE) {
            self.withhold_ignored(RepoPath::clone)?;
        }
        let (mut targets, mut hidden) =
            (Vec::from_iter(strays.iter().map(|it| (it.to.clone(), &it.from))), Vec::new());
        targets.sort();
        Ignores::root(&self.tree, &self.state.outer_ignores, self.git_rules)
            .hidden_among(&targets, &mut hidden)?;
        let (hidden, mut moved) =
            (BTreeSet::from_iter(hidden.into_iter().map(|(from, _)| *from)), BTreeMap::new());
        for Stray { from, to, .. } in strays.iter().filter(|it| !it.is_unsure) {
            if self.state.covers(to)
                && to.check().is_ok()
                && !hidden.contains(from)
                && self.state.withheld.covering(to).is_none()
                && self.index.within(to)?.is_empty()
                && self.tree.has_writer(from) == Ok(false)
                && self.move_file(from, to).is_ok()
            {
                moved.insert(from, to);
            }
        }
        if !moved.is_empty() {
            moved.keys().try_for_each(|from| self.tree.prune(from))?;
            self.tree.flush(moved.iter().flat_map(|(from, to)| [*from, *to]), false)?;
            let mut state = self.state.clone();
            state.recalled.follow(moved.iter().map(|(from, to)| (*from, *to)).collect());
            self.commit(&Updates::new(), state)?;
        }
        let note = |Stray { from, to, .. }: &Stray| {
            let reason = match moved.contains_key(from) {
                true => format!("its directory has been moved, so it is now {to:?}"),
                false => format!(
                    "its directory has been moved, and it could not follow to {to:?}; move it, or it lands here"
                ),
            };
            Skipped { path: from.clone(), reason }
        };
        Ok(strays.iter().map(note).collect())
    }

    /// Those of these untracked files that are neither ignored nor withheld.
    fn would_land(&mut self, scopes: Vec<RepoPath>) -> Result<BTreeSet<RepoPath>> {
        if scopes.is_empty() {
            return Ok(BTreeSet::new());
        }
        let found =
            self.scan(&scan::Wanted { scopes: &scopes, withholds: true, ..scan::Wanted::default() })?;
        Ok(found.new.into_iter().map(|(path, _)| path).collect())
    }
}
