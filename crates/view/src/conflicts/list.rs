//! Lists of the conflicts that are open at a cut. The index has those of most files. The few that have been contested
//! since the cut are reduced as they were then, or else only the conflicts that they still have are looked for there.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use ogv_core::api::{ConflictFilter, Conflicted, LISTED_CONTENDERS, LISTED_FILES, OpenConflict, Page};
use ogv_core::{
    ConflictId, ConflictKind, FileId, OpId, RepoPath, Result, Shard, ShardSet, Source, TrackKind, Wanted,
    WantedConflicts, codec, limits,
};
use ogv_reduce::Hindering;
use serde::{Deserialize, Serialize};

use super::Conflicts;
use crate::content::Seen;
use crate::history::Work;
use crate::storage::FileIx;
use crate::timeline::Snapshot;

/// Which files with open conflicts to list, as the first release asks.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sought {
    pub scope: RepoPath,
    pub author: Option<OpId>,
    pub after: Option<FileId>,
    pub limit: u32,
    /// Only nodes of that release read this. Every list is exact.
    pub exact: bool,
}

/// A page of the open conflicts, as one view is asked for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub filter: ConflictFilter,
    pub shards: ShardSet,
    pub after: Option<ConflictId>,
    pub limit: usize,
    /// If not, it may leave out those that have been closed since the cut. Then no file is looked at in vain.
    pub is_exact: bool,
}

/// The claims that a list may want and that are in no index, as they have not ended.
pub enum Pending {
    /// The files on which one may have been pending at the cut.
    Files(Vec<FileIx>),
    /// The conflicts of those that are pending still, each with its files.
    Claims(Vec<(ConflictId, FileIx)>),
}

/// The files of one conflict, each as it was at the cut if that has been worked out.
type FilesOf<'a> = BTreeMap<FileId, (FileIx, Option<Rc<Seen<'a>>>)>;

impl Conflicts {
    /// Whether a conflict that is open on a file's tracks passes a filter, but for its scope and ids.
    fn passes(
        &self,
        seen: &Seen,
        id: ConflictId,
        filter: &ConflictFilter,
        snapshot: &Snapshot,
    ) -> Result<bool> {
        let (mut is_theirs, mut is_pending) = (filter.author.is_none(), false);
        for (track, archive) in TrackKind::BOTH.map(|kind| seen.track(kind)) {
            let Some(outline) = track.outline(id, archive)? else { continue };
            if outline.kind == ConflictKind::PendingChange
                && outline.change.is_some_and(|age| age.stamp >= filter.pending_before)
            {
                return Ok(false);
            }
            is_pending |= outline.kind == ConflictKind::PendingChange;
            let is_by = |edit: &Source| Some(edit.author) == filter.author;
            is_theirs = is_theirs || outline.holder.as_ref().is_some_and(is_by);
            let mut waiting = track.waiting_in(id, archive);
            while !is_theirs && let Some(edit) = waiting.next().transpose()? {
                is_theirs = is_by(&edit)
                    || outline.kind != ConflictKind::PendingChange
                        && track.rivals_of(edit.edit, archive)?.iter().any(is_by);
            }
        }
        match filter.author {
            Some(author) if !is_theirs && !is_pending => self.is_hindered_by(author, seen, id, snapshot),
            _ => Ok(is_theirs),
        }
    }

    /// Whether the author has an edit that is in a conflict's way from the file's other track, or from another file.
    fn is_hindered_by(&self, author: OpId, seen: &Seen, id: ConflictId, snapshot: &Snapshot) -> Result<bool> {
        let Hindering { edits, path, passes } = seen.state().hindering(id)?;
        let Some(path) = path else { return Ok(edits.iter().any(|edit| edit.author == author)) };
        self.has_path(author, self.namespace.offered(path, &passes, snapshot)?, id, snapshot)
    }

    /// Whether the author has named a file that is in the way of a path which a held change wants.
    fn has_path(&self, author: OpId, path: RepoPath, id: ConflictId, snapshot: &Snapshot) -> Result<bool> {
        let (namespace, mut holders) = (&self.namespace, Vec::new());
        for path in path.directories().chain([path.clone()]) {
            holders.extend(namespace.at_path(&path, snapshot)?.map(|(ix, _)| ix));
        }
        if holders.is_empty() && namespace.paths.is_directory(&path)? {
            holders.extend(namespace.paths.within(&path, usize::MAX)?.into_iter().flatten());
        }
        for ix in holders {
            let named = namespace.named(ix, snapshot)?;
            let clashes = |other: &RepoPath| other.is_within(&path) || path.is_within(other);
            if named.claim.as_ref().is_some_and(|it| it.source.author == author && clashes(&it.entry.path))
            && namespace.rival(ix, snapshot)?.is_none()
            // The change may take that file away itself.
            && namespace.track(ix, snapshot)?.track.conflict_ids_from(id).next() != Some(id)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Up to `most` of each track's conflicts from `first` on that pass a filter, and the clash if that does.
    fn passing(
        &self,
        seen: &Seen,
        filter: &ConflictFilter,
        first: ConflictId,
        most: usize,
        snapshot: &Snapshot,
    ) -> Result<BTreeSet<ConflictId>> {
        let (is_in_range, mut ids) =
            (|id: &ConflictId| filter.ids.as_ref().is_none_or(|ids| id <= ids.end()), BTreeSet::new());
        for kind in TrackKind::BOTH {
            let all = seen.track(kind).0.conflict_ids_from(first).take_while(is_in_range);
            let passed = all.filter_map(|id| {
                self.passes(seen, id, filter, snapshot).map(|passes| passes.then_some(id)).transpose()
            });
            ids.extend(passed.take(most).collect::<Result<Vec<_>>>()?);
        }
        if let Some(clash) = seen.state().clash()?.filter(|clash| clash.id >= first && is_in_range(&clash.id))
        {
            let names =
                |author| clash.waiting.iter().chain([&clash.holder]).any(|edit| edit.author == author);
            ids.extend(filter.author.is_none_or(names).then_some(clash.id));
        }
        Ok(ids)
    }

    pub fn list(
        &self,
        listing: &Listing,
        pending: &Pending,
        snapshot: &Snapshot,
    ) -> Result<Page<OpenConflict>> {
        let (mut items, mut after) = (Vec::new(), listing.after);
        loop {
            let rest = Listing { after, limit: listing.limit - items.len(), ..listing.clone() };
            let Page { items: some, more } = self.candidates(&rest, pending, snapshot)?;
            let is_cut_short = some.len() < rest.limit;
            after = some.last().map(|last| last.id);
            items.extend(some.into_iter().filter(|conflict| !conflict.files.is_empty()));
            if !more || items.len() == listing.limit || is_cut_short && !items.is_empty() {
                return Ok(Page { items, more });
            }
        }
    }

    /// A page in which a conflict that has opened since the cut has no files.
    fn candidates(
        &self,
        &Listing { ref filter, shards, after, limit, is_exact }: &Listing,
        pending: &Pending,
        snapshot: &Snapshot,
    ) -> Result<Page<OpenConflict>> {
        let first = after.max(filter.ids.as_ref().map(|ids| *ids.start())).unwrap_or_default();
        let most = limit + 2;
        // The index has only one of the edits that are in a conflict's way, so the author's files are looked at.
        // So are those with a held name, whose path the author may have given to another.
        let mut edited = Vec::new();
        if let Some(author) = filter.author {
            let open = self.index.lock().open_files();
            let open = BTreeSet::from_iter(open);
            edited = self.history.among(&open, Work::Edited, author)?;
            for ix in open {
                let is_named = self.namespace.paths.may_clash(ix)
                    && self.namespace.named(ix, snapshot)?.has_open_conflicts;
                edited.extend(is_named.then_some(ix));
            }
        }
        let (table, index) = (self.files.read(), self.index.lock());
        let is_asked = |ix: FileIx| shards.contains(Shard::of_file(table.get(ix).id));
        let unsure = match pending {
            _ if is_exact => index.unsure_at(snapshot),
            Pending::Files(_) => index.queue.behind(snapshot.upper).collect(),
            // A claim that has been voided since the cut is pending no more, and not yet in the index.
            Pending::Claims(_) => index.queue.files().collect(),
        };
        let (pending, claims) = match pending {
            Pending::Files(files) => (&files[..], &[][..]),
            Pending::Claims(claims) => (&[][..], &claims[..]),
        };
        let mut unsure = BTreeSet::from_iter(
            unsure.iter().chain(pending).chain(&edited).copied().filter(|&ix| is_asked(ix)),
        );
        let mut found: BTreeMap<ConflictId, FilesOf> = BTreeMap::new();
        for (id, ix) in index.find(filter, first, most, |ix| is_asked(ix) && !unsure.contains(&ix)) {
            found.entry(id).or_default().insert(table.get(ix).id, (ix, None));
        }
        let is_in_range = |id| id >= first && filter.ids.as_ref().is_none_or(|ids| ids.contains(&id));
        let claims =
            claims.iter().filter(|&&(id, ix)| is_in_range(id) && is_asked(ix) && !unsure.contains(&ix));
        let claims = Vec::from_iter(claims.map(|&(id, ix)| (id, table.get(ix).id, ix)));
        drop((index, table));
        if let Some(author) = filter.author {
            unsure = BTreeSet::from_iter(self.concerning(author, &unsure)?);
        }
        let is_within = |ix| {
            Result::<_>::Ok(
                filter.scope.0.is_empty()
                    || self.namespace.named(ix, snapshot)?.last_path.is_within(&filter.scope),
            )
        };
        for (id, file, ix) in claims {
            if is_within(ix)? {
                found.entry(id).or_default().insert(file, (ix, None));
            }
        }
        for ix in unsure {
            if is_within(ix)? {
                let Some(seen) =
                    self.contents.visit_conflicted(ix, snapshot, filter.pending_before > 0)?.map(Rc::new)
                else {
                    continue;
                };
                for id in self.passing(&seen, filter, first, most, snapshot)? {
                    found.entry(id).or_default().insert(self.files.get(ix).id, (ix, Some(seen.clone())));
                }
            }
            while found.len() > most {
                found.pop_last();
            }
        }
        let (is_all, mut items, mut bytes) = (found.len() < most, Vec::new(), 0);
        let mut crowded = BTreeMap::new();
        let mut found = found.into_iter().filter(|(id, _)| Some(*id) != after).peekable();
        while let Some((id, files)) = found.next_if(|_| items.len() < limit && bytes < limits::PAGE_BYTES) {
            let mut conflict = OpenConflict { id, files: Vec::new(), file_count: files.len() as u32 };
            for (ix, seen) in
                files.into_values().take(if filter.ids.is_some() { usize::MAX } else { LISTED_FILES })
            {
                let seen = seen.or_else(|| crowded.get(&ix).cloned());
                let seen = seen.map_or_else(|| self.contents.visit(ix, snapshot).map(Rc::new), Ok)?;
                if seen.state().content.conflict_ids().nth(1).is_some() {
                    crowded.insert(ix, seen.clone());
                }
                let only = ConflictFilter { ids: Some(id..=id), ..filter.clone() };
                let passes = self.passing(&seen, &only, id, 1, snapshot)?.contains(&id);
                let outline = if passes { seen.state().outline(id, LISTED_CONTENDERS)? } else { None };
                match outline.filter(|view| view.last_entry.path.is_within(&filter.scope)) {
                    Some(view) => conflict.files.push(view),
                    None => conflict.file_count -= 1,
                }
            }
            bytes += codec::size(&conflict);
            items.push(conflict);
        }
        Ok(Page { more: !is_all || found.peek().is_some(), items })
    }

    /// The files that have open conflicts other than pending claims, each with all of those in outline.
    pub fn list_files(&self, sought: &Sought, snapshot: &Snapshot) -> Result<Page<Conflicted>> {
        let &Sought { ref scope, author, after, limit, .. } = sought;
        let index = self.index.lock();
        let candidates = [index.unsure_at(snapshot), index.open_files()].concat();
        drop(index);
        let outline = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, fates: Vec::new() };
        let (limit, mut items, mut bytes) = (limit as usize, Vec::new(), 0);
        for (_, ix) in self.files.by_id(candidates, after) {
            let path = self.namespace.named(ix, snapshot)?.last_path.clone();
            let Some(seen) = path
                .is_within(scope)
                .then(|| self.contents.visit_conflicted(ix, snapshot, false))
                .transpose()?
                .flatten()
            else {
                continue;
            };
            if seen.state().open_conflicts()? == 0 {
                continue;
            }
            let mut view = seen.state().view(&outline)?;
            view.conflicts.retain(|conflict| conflict.kind != ConflictKind::PendingChange);
            let mut contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
            if contenders.any(|it| author.is_none_or(|author| view.source(it.source).author == author)) {
                bytes += items.last().map_or(0, codec::size);
                items.push(Conflicted { path, view });
            }
            if items.len() > limit || bytes >= limits::PAGE_BYTES {
                break;
            }
        }
        Ok(Page::of(items, limit))
    }
}
