//! Reads a conflict from the nodes.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::BoxFuture;
use ogv_core::api::Target;
use ogv_core::{
    ConflictId, Edit, Fate, FileId, FileView, Mode, OpId, RepoPath, Result, Signed, Token, TrackKind, Wanted,
    WantedConflicts,
};
use ogv_edit::predict::items;
use ogv_edit::{Case, held_name};
use ogv_transport::Enclosures;

use super::{HOLDERS, Reading, WHOLE_FILES, deciding, offer, open};
use crate::Snapshot;
use crate::files::files_of;

impl Snapshot {
    pub(crate) fn read_conflict_as(
        &self,
        file: FileId,
        id: ConflictId,
        conflicts: WantedConflicts,
        with_messages: bool,
    ) -> BoxFuture<'_, Result<(Reading, Token)>> {
        Box::pin(async move {
            let (view, enclosed, token) = self.dossier(file, conflicts.clone(), with_messages).await?;
            let current = (!self.is_exact()).then(tokio::time::Instant::now);
            let then = self.through(self.calls.at(token.clone()).remembering(&enclosed.operations));
            let reading = then.read_around(view, enclosed, id, conflicts).await?;
            Ok((Reading { current, ..reading }, token))
        })
    }

    /// From a view of a whole file that has the conflict.
    pub(crate) async fn reading_of(&self, view: FileView, id: ConflictId) -> Result<Reading> {
        let enclosed = Enclosures::default();
        let client = self.through(self.calls.remembering(&enclosed.operations));
        Box::pin(client.read_around(view, enclosed, id, deciding(id))).await
    }

    /// Some operations, of which it fetches only those that `reading` lacks.
    pub(crate) async fn operations_for(
        &self,
        reading: &Reading,
        ops: BTreeSet<OpId>,
    ) -> Result<BTreeMap<OpId, Signed>> {
        self.through(self.calls.remembering(&reading.enclosed.operations)).by_id(ops).await
    }

    async fn read_around(
        &self,
        view: FileView,
        enclosed: Enclosures,
        id: ConflictId,
        wanted: WantedConflicts,
    ) -> Result<Reading> {
        let conflict = open(&view, id)?;
        let attempts = conflict.change.as_ref().map(|change| {
            let is_first = |each: &ogv_core::Contender| view.source(each.source).edit.op == change.age.first;
            // Edits that are built on a dropped change wait under its id, in any of its files.
            let is_dropped = change.attempts.is_empty() && !conflict.contenders.iter().any(is_first);
            BTreeSet::from_iter(change.attempts.iter().copied().chain(is_dropped.then_some(change.age.first)))
        });
        let mut reading = Reading {
            id,
            view,
            others: Vec::new(),
            operations: BTreeMap::new(),
            retyped: BTreeMap::new(),
            heirs: BTreeMap::new(),
            crowded: None,
            notes: Vec::new(),
            cut: self.token(),
            current: None,
            enclosed,
        };
        match attempts {
            Some(attempts) => self.read_change(&mut reading, attempts, wanted).await?,
            None => reading.others = self.other_files(&reading.view, id).await?,
        }
        Box::pin(self.read_past_note(&mut reading)).await?;
        let (mut retyped, mut joined) = (BTreeMap::new(), Vec::new());
        for (view, conflict) in reading.case().files() {
            if conflict.kind.track() == Some(TrackKind::Content)
                || conflict.change.is_some() && held_name(view, id).is_none()
            {
                joined.extend(self.joined_to(view).await?.map(|heir| (view.file, heir)));
            }
            retyped.extend(self.retyping(view, id).await?.map(|found| (view.file, found)));
        }
        reading.retyped = retyped;
        for (file, heir) in joined {
            let known = [&reading.view].into_iter().chain(&reading.others).filter(|it| it.file == heir.file);
            let (into, is_shared) = (heir.file, reading.heirs.values().any(|it| *it == heir.file));
            match Vec::from_iter(known)[..] {
                [] => reading.others.push(heir),
                [own] if is_shared || own.conflict(id).is_some() && held_name(own, id).is_none() => {}
                // The decision may delete one that the change names, or whose path it wants.
                _ => continue,
            }
            reading.heirs.insert(file, into);
        }
        Ok(reading)
    }

    /// The views, besides the conflict's own file, that contend in a conflict over a path.
    #[ogv_core::boxed]
    pub async fn other_files(&self, view: &FileView, conflict: ConflictId) -> Result<Vec<FileView>> {
        let others = ogv_edit::other_files(view, conflict).into_iter();
        self.read_all(others.map(|file| (Target::File(file), Wanted::default())).collect()).await
    }

    async fn read_change(
        &self,
        reading: &mut Reading,
        attempts: BTreeSet<OpId>,
        wanted: WantedConflicts,
    ) -> Result<()> {
        let id = reading.id;
        reading.operations = self.with_parts(self.by_id(attempts).await?.into_values()).await?;
        let pages = reading.operations.values().filter_map(ogv_edit::TargetPage::named_by).collect();
        reading.operations.extend(self.by_id(pages).await?);
        let mut needs_lines = BTreeMap::new();
        for signed in reading.operations.values() {
            for (file, edit) in files_of(signed).zip(signed.op.edits()) {
                *needs_lines.entry(file).or_default() |=
                    !matches!(edit, Edit::Name { .. }) || edit.entry().is_none();
            }
        }
        needs_lines.remove(&reading.view.file);
        let is_wide = needs_lines.len() > WHOLE_FILES;
        let read = |(file, needs_lines): (FileId, bool)| {
            let conflicts = wanted.clone();
            (
                Target::File(file),
                Wanted { lines: (is_wide && !needs_lines).then_some(0..0), conflicts, ..Wanted::default() },
            )
        };
        let mut enclosed = std::mem::take(&mut reading.enclosed.files);
        enclosed.retain(|file, _| needs_lines.remove(file).is_some());
        let mut views = self.read_each(needs_lines.into_iter().map(&read).collect()).await?;
        views.extend(enclosed.into_values().map(Ok));
        // An edit may name what is no file. Reduction passes over it.
        views.retain(|view| !view.as_ref().is_err_and(|error| error.code == ogv_core::Code::NotFound));
        let mut views = views.into_iter().collect::<Result<Vec<_>>>()?;
        views.sort_by_key(|view| view.file);
        for note in views.iter().filter(|view| view.last_entry.is_note() && !view.gaps.is_empty()) {
            reading.notes.push(self.read(Target::File(note.file), Wanted::default()).await?);
        }
        views.retain(|view| view.conflict(id).is_some());
        views.push(reading.view.clone());
        let moved = self.moved_paths(&views, reading).await?;
        offer(&mut views, &moved);
        let named = Vec::from_iter(views.iter().filter_map(|view| Some((view.file, held_name(view, id)?.1))));
        let paths =
            BTreeSet::from_iter(named.iter().filter_map(|(_, entry)| Some(entry.as_ref()?.path.clone())));
        let (sites, vacated) = (&reading.enclosed.sites, named.iter().map(|(file, _)| *file).collect());
        let holders = self.occupants_given(sites, paths.clone(), &vacated, HOLDERS + 1).await?;
        let mut counts = BTreeMap::<RepoPath, u32>::new();
        let above = holders.iter().flat_map(|(_, path)| path.directories()).filter(|it| paths.contains(it));
        above.for_each(|directory| *counts.entry(directory).or_default() += 1);
        reading.crowded = counts.into_iter().find(|(_, count)| *count > HOLDERS).map(|(path, _)| path);
        for view in views.iter().filter(|view| view.gaps.is_empty()) {
            reading.heirs.extend(self.heir_of(view, id).await?.map(|heir| (view.file, heir)));
        }
        let holders = holders.into_iter().map(|(file, _)| file);
        let holders = BTreeSet::from_iter(holders.chain(reading.heirs.values().copied()));
        let count = views.len();
        views.extend(
            self.read_all(holders.into_iter().map(|it| (Target::File(it), Wanted::default())).collect())
                .await?,
        );
        // A file that is only moved needs its lines after all, if it may be joined to the one that has its path.
        let taken = BTreeSet::from_iter(views[count..].iter().map(|holder| holder.last_entry.path.clone()));
        for view in
            views[..count].iter_mut().filter(|view| view.lines.origins.is_empty() && view.total_lines > 0)
        {
            if held_name(view, id)
                .and_then(|(_, entry)| entry.as_ref())
                .is_some_and(|it| taken.contains(&it.path))
            {
                let (target, whole) = read((view.file, true));
                *view = self.read(target, whole).await?;
                offer(std::slice::from_mut(view), &moved);
            }
        }
        views[..count].sort_by(|a, b| a.last_entry.path.cmp(&b.last_entry.path));
        let case = Case {
            id,
            view: &views[0],
            others: &views,
            operations: &reading.operations,
            heirs: &reading.heirs,
            covered: None,
        };
        let first = views[..count].iter().position(|view| case.is_contested(view)).unwrap_or(0);
        (reading.view, reading.others) = (views.remove(first), views);
        Ok(())
    }

    /// The file that a decision has made of a held new one, which it has settled.
    async fn heir_of(&self, view: &FileView, id: ConflictId) -> Result<Option<FileId>> {
        let conflict = open(view, id)?;
        if conflict.contenders.iter().chain(&conflict.behind).any(|each| each.source == 0) {
            return Ok(None);
        }
        let wanted = Wanted { lines: Some(0..0), fates: vec![view.file.0.op], ..Wanted::default() };
        let fates = self.read(Target::File(view.file), wanted).await?.fates;
        let Some(&(_, Fate::Settled(decision))) = fates.iter().find(|(edit, _)| *edit == view.file.0) else {
            return Ok(None);
        };
        let operations = self.change_of(decision.op).await?.operations;
        let edits = || operations.iter().flat_map(|signed| files_of(signed).zip(signed.op.edits()));
        let has_its_lines = |edit: &Edit| edit.terms().credits.iter().any(|it| it.lines.edit == view.file.0);
        let has_its_path =
            |edit: &Edit| matches!(edit, Edit::Create { entry, .. } if entry.path == view.last_entry.path);
        let heir = edits()
            .find(|(_, edit)| has_its_lines(edit))
            .or_else(|| edits().find(|(_, edit)| has_its_path(edit)));
        Ok(heir.map(|(file, _)| file))
    }

    /// The file at another path in which a deleted one's lines live on, as when a decision has joined the two.
    pub(crate) async fn joined_to(&self, view: &FileView) -> Result<Option<FileView>> {
        let Some(deleter) = ogv_edit::deleter(view) else { return Ok(None) };
        let carriers = ogv_edit::carriers(view, &self.change_of(deleter).await?.operations);
        let reads = carriers.into_iter().map(|file| (Target::File(file), Wanted::default()));
        let lines = |it: &FileView| {
            BTreeSet::from_iter(
                items(&it.lines.origins).map(|(writer, number)| (it.source(writer).edit, number)),
            )
        };
        let has_them = |heir: &FileView| {
            heir.in_tree
                && heir.last_entry.path != view.last_entry.path
                && !lines(heir).is_disjoint(&lines(view))
        };
        Ok(if reads.len() == 0 {
            None
        } else {
            self.read_all(reads.collect()).await?.into_iter().find(has_them)
        })
    }

    /// A change of type is two edits, on two tracks, and only the one to the lines is a contender.
    async fn retyping(&self, view: &FileView, id: ConflictId) -> Result<Option<(OpId, Mode)>> {
        let contending =
            BTreeSet::from_iter(open(view, id)?.contenders.iter().map(|it| view.source(it.source).edit.op));
        let is_link = view.last_entry.mode == Mode::Symlink;
        let conflict = open(view, id)?;
        let has_rival =
            conflict.contenders.iter().any(|each| each.in_tree && each.track == TrackKind::Content);
        if view.named_by == 0
            || conflict.kind.track() != Some(TrackKind::Content) && !(conflict.change.is_some() && has_rival)
            || !is_link && !contending.contains(&view.source(view.named_by).edit.op)
        {
            return Ok(None);
        }
        let conflicts = WantedConflicts::Undoing(Vec::from_iter(contending.iter().copied()));
        let traced = self
            .read(Target::File(view.file), Wanted { lines: Some(0..0), conflicts, fates: Vec::new() })
            .await?;
        let names = traced.trace.as_ref().map_or(&[][..], |trace| &trace.names);
        let last = names.windows(2).rfind(|pair| (pair[0].entry.mode == Mode::Symlink) != is_link);
        let found = last.map(|pair| (traced.source(pair[1].source).edit.op, pair[0].entry.mode));
        Ok(found.filter(|(op, _)| contending.contains(op)))
    }
}
