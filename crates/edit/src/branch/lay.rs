//! Laying all of a branch: its files, those that its moves of directories take along, and the paths that clash.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::branch::{Need, Protect};
use ogv_core::{
    ConflictId, Edit, EditId, Entry, FileId, FileView, Hash, Note, NoteSet, OpId, Position, RepoPath, Span,
    codec,
};
use rustc_hash::FxHashSet;

use super::base::{Occupants, note_of, path_of};
use super::fit::Moves;
use super::{Base, Branch, LaidFile, Needs, WorkEdit};
use crate::text::line::line_ids;

/// A branch over some tree. Any file that it lacks is as that tree has it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Laid {
    pub files: BTreeMap<FileId, LaidFile>,
    /// The notes that it leaves, and those of the base that it does not take away.
    pub notes: NoteSet,
}

/// The id of a file's one conflict on a branch.
pub fn conflict_id(branch: &str, file: FileId) -> ConflictId {
    ConflictId(Hash::of(&codec::encode(&("ogv3 bc:", branch, file))).0)
}

impl Branch {
    /// Puts its edits over the base's files. If that lacks something, add it and ask again.
    pub fn lay(&self, base: &Base) -> Result<Laid, Needs> {
        self.lay_some(base, |_| true)
    }

    /// The same, without the files that are not wanted and of which it changes only the lines.
    pub fn lay_some(&self, base: &Base, is_wanted: impl Fn(FileId) -> bool) -> Result<Laid, Needs> {
        self.lay_without(base, is_wanted, &BTreeSet::new())
    }

    /// Lays one file alone. It follows no move of its directory, and its path clashes with none.
    pub fn lay_lines(&self, base: &FileView) -> LaidFile {
        let moves = Moves { branch: self, base: &Base::default(), notes: NoteSet::default() };
        moves.lay_file(Some(base), &Vec::from_iter(self.edits(base.file))).0
    }

    /// As [`Branch::lay_some`], without some edits. What they settle stays settled.
    pub fn lay_without(
        &self,
        base: &Base,
        is_wanted: impl Fn(FileId) -> bool,
        skipped: &BTreeSet<EditId>,
    ) -> Result<Laid, Needs> {
        let edits = |file| Vec::from_iter(self.edits(file).filter(|it| !skipped.contains(&it.id)));
        let files = self.files().filter(|&file| is_wanted(file) || self.edits(file).any(|it| it.names()));
        let (mut files, mut needs) = (BTreeMap::from_iter(files.map(|it| (it, edits(it)))), Needs::default());
        for (&file, edits) in &files {
            if !edits.iter().any(|it| matches!(it.edit, Edit::Create { .. })) {
                base.need_file(file, &mut needs);
            }
            for entry in edits.iter().filter_map(|it| it.edit.entry()) {
                match entry.is_note() {
                    true => base.need_directory(&entry.path, &mut needs),
                    false => base.need_notes(&entry.path, &mut needs),
                }
            }
        }
        needs.met()?;

        // Notes come first, since other files follow them.
        let (mut laid, mut moves) =
            (Laid::default(), Moves { branch: self, base, notes: NoteSet::default() });
        let notes = files.extract_if(.., |file, edits| match base.file(*file) {
            Some(view) => view.last_entry.is_note(),
            None => edits.iter().any(|it| it.edit.leads_to().is_some()),
        });
        laid.files.extend(notes.map(|(file, edits)| (file, moves.lay_file(base.file(file), &edits).0)));
        let kept = base.notes.iter().filter(|note| !laid.files.contains_key(&note.file)).cloned();
        moves.notes = kept.chain(laid.views().filter_map(note_of)).collect();
        let mut needs = Needs::default();
        for note in laid.views().filter_map(note_of) {
            for file in base.occupants.beneath(&note.from) {
                base.need_file(file, &mut needs);
                files.entry(file).or_insert_with(|| edits(file));
            }
        }
        needs.met()?;

        let own_moves = Moves { branch: self, base, notes: laid.views().filter_map(note_of).collect() };
        let (mut moved, mut needs) = (Vec::new(), Needs::default());
        for (id, edits) in files {
            let (mut file, naming) = moves.lay_file(base.file(id), &edits);
            if let Some(view) = &mut file.view {
                let meant = own_moves.route(view, naming, None).pop();
                if let Some((path, entry)) = moves.route(view, naming, None).pop().zip(view.entry.as_mut()) {
                    (entry.path, view.last_entry.path) = (path.clone(), path);
                }
                file.led_from = meant.filter(|it| Some(it) != path_of(view));
                if path_of(view) != base.file(id).and_then(path_of) {
                    path_of(view).inspect(|path| base.need_room(path, &mut needs));
                    moved.push((naming.map(|it| it.order()), id));
                }
            }
            laid.files.insert(id, file);
        }
        needs.met()?;
        moved.sort_unstable();
        laid.award_paths(base, &Vec::from_iter(moved.into_iter().map(|(_, file)| file)));
        laid.notes = moves.notes;
        Ok(laid)
    }
}

impl Laid {
    /// Of the files that have moved, in this order, each gets its path unless another has that.
    fn award_paths(&mut self, base: &Base, moved: &[FileId]) {
        let (have_left, mut taken) = (BTreeSet::from_iter(moved), Occupants::default());
        for &id in moved {
            let Some(LaidFile { view: Some(view), is_pathless, .. }) = self.files.get_mut(&id) else {
                continue;
            };
            if let Some(path) = path_of(view).cloned() {
                view.in_tree = base.occupants.clashing(&path).all(|other| have_left.contains(&other))
                    && taken.clashing(&path).next().is_none();
                *is_pathless = !view.in_tree;
                taken.0.extend(view.in_tree.then_some((path, id)));
            }
            view.open_conflicts |= u32::from(*is_pathless);
        }
    }

    pub fn view(&self, file: FileId) -> Option<&FileView> {
        self.files.get(&file)?.view.as_ref()
    }

    pub fn views(&self) -> impl Iterator<Item = &FileView> {
        self.files.values().filter_map(|file| file.view.as_ref())
    }

    /// The files that have a conflict.
    pub fn conflicts(&self) -> impl Iterator<Item = (FileId, &LaidFile)> {
        self.files.iter().filter(|(_, file)| !file.is_clean()).map(|(id, file)| (*id, file))
    }

    pub fn is_clean(&self) -> bool {
        self.conflicts().next().is_none()
    }

    /// The files that differ from the base's, each as it is there and here. Ask before the base has moved on.
    pub fn changes<'a>(
        &'a self,
        base: &'a Base,
    ) -> impl Iterator<Item = (Option<&'a FileView>, &'a FileView)> {
        let differs = |(old, new): &(Option<&FileView>, &FileView)| {
            old.and_then(|it| it.entry.as_ref()) != new.entry.as_ref()
                || new.entry.is_some() && old.is_some_and(|old| !have_same_lines(old, new))
        };
        self.views().map(|view| (base.file(view.file), view)).filter(differs)
    }

    /// The old and the new path of each file that it changes, and of each directory that it moves.
    pub fn paths(&self, base: &Base) -> BTreeSet<RepoPath> {
        let views = self.changes(base).flat_map(|(old, new)| old.into_iter().chain([new]));
        let targets = self.changes(base).filter_map(|(_, new)| Some(note_of(new)?.to));
        views.filter_map(|view| Some(view.entry.as_ref()?.path.clone())).chain(targets).collect()
    }

    /// The same, by the grant of each author who has an edit of that file. A file that a move takes along is the mover's.
    /// `saved_at` says where a work is stored.
    pub fn paths_by_author(
        &self,
        branch: &Branch,
        base: &Base,
        saved_at: impl Fn(OpId) -> Option<Position>,
    ) -> BTreeMap<OpId, BTreeSet<RepoPath>> {
        let mut paths = BTreeMap::<OpId, BTreeSet<RepoPath>>::new();
        for (old, new) in self.changes(base) {
            let [from, to] = [old, Some(new)].map(|view| Some(&view?.entry.as_ref()?.path));
            let mut charge = |each: &WorkEdit, own: [Option<&RepoPath>; 2]| {
                paths.entry(each.work.op.author).or_default().extend(own.into_iter().flatten().cloned());
            };
            let left = old.and_then(path_of).filter(|path| Some(*path) != path_of(new));
            let notes = left.into_iter().flat_map(|path| self.notes.above(path));
            notes.flat_map(|note| branch.edits(note.file)).for_each(|each| charge(&each, [from, to]));
            let edits = Vec::from_iter(branch.edits(new.file));
            let moves = |it: &WorkEdit| {
                it.anchor.was.as_ref().zip(it.edit.entry()).is_some_and(|(was, is)| was.path != is.path)
            };
            let last_move = edits.iter().rposition(moves).filter(|_| to.is_some());
            let mover =
                last_move.filter(|_| from.is_none()).map(|last| (edits[last], branch.before(edits[last])));
            for (place, each) in edits.iter().enumerate() {
                let mover = mover.as_ref().filter(|(mover, before)| {
                    before.contains(&each.id)
                        || saved_at(each.id.op)
                            .is_some_and(|at| at.number > 0 && mover.anchor.seen.contains(at))
                });
                // A signer chooses the place of its edit. So that spares it a path only where an edit of main would get there
                // too, or if the mover had seen it.
                let own = match (last_move, each.edit) {
                    (Some(_), Edit::Create { entry, .. }) => [Some(&entry.path), None],
                    (Some(last), _) if place < last && from.is_some() => [from, None],
                    (Some(last), _) if place < last && mover.is_some() => {
                        let named = edits[place..].iter().find_map(|it| it.anchor.was.as_ref());
                        [named, each.edit.entry()].map(|entry| entry.map(|it| &it.path))
                    }
                    (Some(last), _) if place > last && !each.names() => [None, to],
                    _ => [from, to],
                };
                charge(each, own);
            }
        }
        paths
    }

    /// Whether a rule's paths gain a line that the grant `writer` wrote. An undo is no exception, as only its signer says
    /// that it is one.
    pub fn brings(&self, branch: &Branch, base: &Base, rule: &Protect, writer: OpId) -> bool {
        let works = branch.works().iter().map(|it| &it.op);
        let credits = works.flat_map(|op| op.body.written()).flat_map(|edit| &edit.terms().credits);
        let is_guarded = |view: &&FileView| path_of(view).is_some_and(|path| rule.guards(path));
        let new = || self.changes(base).map(|(_, new)| new).filter(is_guarded);
        let written = new().flat_map(|view| {
            let runs = view.lines.origins.iter().filter(move |run| view.source(run.edit).author == writer);
            runs.map(|run| Span { edit: view.source(run.edit).edit, start: run.start, count: run.count })
        });
        let spans = credits.filter(|it| it.author == writer).map(|it| it.lines).chain(written);
        let mut lines =
            FxHashSet::from_iter(spans.flat_map(|it| (0..it.count).map(move |n| (it.edit, it.start + n))));
        for old in self.changes(base).filter_map(|(old, _)| old).filter(is_guarded) {
            line_ids(old, &old.lines).for_each(|line| _ = lines.remove(&line));
        }
        new().any(|view| line_ids(view, &view.lines).any(|line| lines.contains(&line)))
    }

    /// The note of each directory that it moves, as main would get it. Whatever main has there by the merge goes along.
    pub fn directories_moved(&self, base: &Base) -> Vec<Note> {
        let moved = |(_, new): (_, &FileView)| Some(Note { to: self.target_of(new)?, ..note_of(new)? });
        self.changes(base).filter_map(moved).collect()
    }

    /// The paths outside a rule's from which its moves would take files of main in there. A test may have seen such files.
    pub fn inlets(&self, base: &Base, rule: &Protect) -> Vec<RepoPath> {
        let notes = BTreeSet::from_iter(self.changes(base).filter_map(|(_, new)| note_of(new)));
        let ends = BTreeSet::from_iter(notes.iter().flat_map(|it| [it.from.clone(), it.to.clone()]));
        let mut inlets = BTreeSet::<RepoPath>::new();
        // A directory that has come back leaves nothing behind, unless a part of it was moved on the way.
        let are_whole = ends.iter().all(|it| !it.directories().any(|above| ends.contains(&above)));
        let is_away = |it: &Note| !are_whole || self.notes.end_of(it) != it.from;
        for Note { from, to, .. } in notes.into_iter().rev().filter(is_away) {
            if rule.covers(&to) || inlets.iter().any(|it| it.clashes_with(&to)) {
                inlets.insert(from);
            } else {
                inlets
                    .extend(rule.paths.iter().filter(|it| it.is_within(&to)).map(|it| it.moved(&to, &from)));
            }
        }
        inlets.into_iter().filter(|it| !rule.covers(it)).collect()
    }

    /// The old and the new path of each file that it moves, or that a move of main's takes elsewhere.
    pub fn moves(&self, base: &Base) -> Vec<(RepoPath, RepoPath)> {
        Vec::from_iter(self.changes(base).filter_map(|(old, new)| {
            let from = old.map(|it| &it.last_entry.path).or(self.files[&new.file].led_from.as_ref())?;
            path_of(new).filter(|to| from != *to).map(|to| (from.clone(), to.clone()))
        }))
    }

    /// Why its moves cannot be merged under these `rules`: one takes a file into a rule's paths, or takes such a path away.
    pub fn move_refused<'a>(
        &self,
        base: &Base,
        rules: impl IntoIterator<Item = &'a Protect>,
    ) -> Option<Need> {
        let moves = self.moves(base);
        let directories = Vec::from_iter(self.changes(base).filter_map(|(_, new)| Some(note_of(new)?.from)));
        let (rules, whole) = (Vec::from_iter(rules), self.directories_moved(base));
        let fills = |place: &RepoPath| {
            self.changes(base).filter_map(|(_, new)| path_of(new)).any(|it| it.is_within(place))
        };
        // A move into another rule's paths deletes each file, and creates it anew.
        let renewed = |path: &RepoPath| {
            let Note { from, to, .. } = whole.iter().find(|it| path.is_within(&it.from))?;
            Need::of_move_out(&rules, path, &path.moved(from, to), &directories)
                .filter(|need| matches!(need, Need::MovesOut { to, .. } if fills(to)))
        };
        let deleted = self.changes(base).filter(|(_, new)| new.entry.is_none());
        Need::of_moves_in(&rules, &moves)
            .or_else(|| moves.iter().find_map(|(from, to)| Need::of_move_out(&rules, from, to, &directories)))
            .or_else(|| deleted.filter_map(|(old, _)| path_of(old?)).find_map(renewed))
    }

    /// The files that it moves or deletes, each with the path that it had.
    pub fn vacated(&self, base: &Base) -> BTreeMap<FileId, RepoPath> {
        let had = self.changes(base).filter_map(|(old, new)| Some((&old?.entry.as_ref()?.path, new)));
        had.filter(|(had, new)| new.entry.as_ref().is_none_or(|has| has.path != **had))
            .map(|(had, new)| (new.file, had.clone()))
            .collect()
    }

    /// Whether a file that has this entry in the base still has it.
    pub fn leaves(&self, file: FileId, entry: &Entry) -> bool {
        self.view(file).is_none_or(|it| it.entry.as_ref() == Some(entry))
    }
}

/// Whether two views have the same bytes, from the same writers.
pub(super) fn have_same_lines(a: &FileView, b: &FileView) -> bool {
    (&a.lines.text, &a.lines.blob) == (&b.lines.text, &b.lines.blob)
        && line_ids(a, &a.lines).eq(line_ids(b, &b.lines))
}

impl Base {
    /// Puts a laid branch in, so that the next can be laid over both. Its new files keep the ids that they have there.
    pub fn absorb(&mut self, laid: &Laid) {
        let mut views = Vec::new();
        for mut view in laid.views().cloned() {
            if self.file(view.file).is_none() && view.last_entry.is_note() {
                let Some(to) = laid.target_of(&view) else { continue };
                view.lines.text = to.0;
            }
            views.push(view);
        }
        self.put(views);
    }
}
