//! The check before saving: whether edits that have not come yet would push others out of the tree.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Body, Cut, Edit, EditId, FileId, Held, Manner, OpId, Rename, RepoPath, Result, Signed, TrackKind, Wanted,
};
use ogv_reduce::{ImageState, Paths};
use serde::{Deserialize, Serialize};

use crate::content::{Effort, Seen};
use crate::{Snapshot, View};

/// What one operation does to one file, without its text.
#[derive(Clone, Serialize, Deserialize)]
pub struct Checking {
    pub file: FileId,
    pub op: OpId,
    is_claimed: bool,
    edits: Vec<(u32, Edit)>,
    /// An operation that comes with it has edits of the file's name, or of its content.
    is_renamed_too: bool,
    is_written_too: bool,
    /// The indexes of the edits that give a path which another file has.
    taken: Vec<u32>,
    /// Pending attempts that may have been published.
    doubted: Vec<OpId>,
}

/// What the check says of one operation, or of its edits of one file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checked {
    /// The view has it already. That is found out at least if it would otherwise be stale.
    pub is_saved: bool,
    /// Then these packs have it, with the `Hold` that it may have.
    pub saved_in: Cut,
    /// Its edits that meet something which their author has not seen. Ascending.
    pub stale: Vec<Held>,
    /// It is no claim, and settles a claimed edit.
    pub settles_claimed: bool,
}

impl Checked {
    pub fn merge(&mut self, other: Checked) {
        self.is_saved |= other.is_saved;
        self.saved_in.join(&other.saved_in);
        self.settles_claimed |= other.settles_claimed;
        self.stale.extend(other.stale);
    }
}

impl View {
    /// Does the part of the check that any view can, for operations that are sent together. It gives what is left for
    /// the views of their files, each with the place of its operation. Their edits of the names of the `staying` files
    /// are known to be held, so those keep their paths. An edit that is not claimed must not be in the way of the
    /// `doubted` attempts either.
    pub fn begin_check(
        &self,
        operations: &[&Signed],
        staying: &BTreeSet<FileId>,
        doubted: &[OpId],
    ) -> Result<Vec<(usize, Checking)>> {
        let (mut all, mut leaving) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (place, signed) in operations.iter().enumerate() {
            for (index, edit) in (0..).zip(signed.op.edits()) {
                let file = edit.file(EditId { op: signed.id, index });
                let leaves = matches!(edit, Edit::Name { change: Some(_), .. })
                    && edit.terms().manner != Manner::Waits;
                leaving.extend((leaves && !staying.contains(&file)).then_some(file));
                all.entry((file, place))
                    .or_insert_with(|| Vec::with_capacity(1))
                    .push((index, edit.without_text()));
            }
        }
        let mut writers = BTreeMap::<FileId, [usize; 2]>::new();
        let tracks = |edits: &[(u32, Edit)]| {
            [TrackKind::Name, TrackKind::Content]
                .map(|kind| usize::from(edits.iter().any(|it| it.1.is_on(kind))))
        };
        for ((file, _), edits) in &all {
            writers
                .entry(*file)
                .or_default()
                .iter_mut()
                .zip(tracks(edits))
                .for_each(|(count, own)| *count += own);
        }
        let (now, mut checkings) = (self.timeline.now(), Vec::new());
        for ((file, place), edits) in all {
            let [is_renamed_too, is_written_too] =
                [0, 1].map(|kind| writers[&file][kind] > tracks(&edits)[kind]);
            let (op, is_claimed) = (operations[place].id, operations[place].op.is_claimed());
            let (mut taken, doubted) = (Vec::new(), if is_claimed { &[] } else { doubted });
            for (index, entry) in edits.iter().filter_map(|(index, edit)| Some((*index, edit.entry()?))) {
                let is_taken = self.is_taken(&entry.path, file, &leaving, &now)?
                    || !doubted.is_empty() && self.is_claimed_by(doubted, &entry.path, file, &now)?;
                taken.extend(is_taken.then_some(index));
            }
            if file.0.op != op || !taken.is_empty() {
                checkings.push((
                    place,
                    Checking {
                        file,
                        op,
                        is_claimed,
                        edits,
                        is_renamed_too,
                        is_written_too,
                        taken,
                        doubted: doubted.to_vec(),
                    },
                ));
            }
        }
        Ok(checkings)
    }

    /// The operations, other than itself, that an operation names as the creators of files which the view does not know.
    pub fn unknown_creators(&self, signed: &Signed) -> BTreeSet<OpId> {
        let files = signed.op.edits().iter().map(|edit| edit.file(EditId { op: signed.id, index: 0 }));
        files.filter(|it| it.0.op != signed.id && self.files.find(*it).is_none()).map(|it| it.0.op).collect()
    }

    /// Whether an operation only changes the lines of one file of this view's, whose image shows that they meet nothing.
    /// [`View::check`] would then find nothing either, while no attempt is in doubt.
    pub fn is_plainly_free(&self, signed: &Signed) -> Result<bool> {
        let Body::Edits(edits) = &signed.op.body else { return Ok(false) };
        let [edit @ Edit::Content { file, .. }] = &edits[..] else { return Ok(false) };
        let Some(ix) = self.files.find(FileId(*file)).filter(|_| self.serves(FileId(*file))) else {
            return Ok(false);
        };
        let by_image = |state: ImageState| are_free(&state, signed.id, [edit]).map(Some);
        Ok(self.contents.ask(ix, (None, Effort::Quick), by_image, |_| Ok(false))? == Some(true))
    }

    /// Compares edits of a file of this view's shards with that file as it is now.
    pub fn check(&self, checking: &Checking, effort: Effort) -> Result<Option<Checked>> {
        let Some(ix) = self.files.find(checking.file) else {
            return check_tracks(None, checking).map(Some);
        };
        let by_image = |state: ImageState| {
            let is_free = checking.taken.is_empty()
                && (checking.doubted.is_empty() || !state.image.has_claims() && !state.names.has_claims())
                && are_free(&state, checking.op, checking.edits.iter().map(|(_, edit)| edit))?;
            Ok(is_free.then(Checked::default))
        };
        self.contents.ask(ix, (None, effort), by_image, |seen| {
            check_tracks(Some(seen).filter(|it| it.state().content.exists()), checking)
        })
    }

    /// Whether one of these pending claims gives another file `path`, or a path that clashes with it.
    fn is_claimed_by(&self, claims: &[OpId], path: &RepoPath, own: FileId, now: &Snapshot) -> Result<bool> {
        let mut files = self.namespace.paths.within(path, usize::MAX)?.unwrap_or_default();
        for above in path.directories() {
            files.extend(self.namespace.paths.claimants(&above)?.iter().map(|&(ix, _)| ix));
        }
        for ix in files.into_iter().filter(|&ix| self.files.get(ix).id != own) {
            let names = self.namespace.track(ix, now)?;
            for (_, claim) in names.track.pending_claims().filter(|it| claims.contains(&it.1)) {
                let theirs = names.track.paths_claimed_by(claim, &self.chains.archive(&names))?;
                if theirs.iter().any(|it| it.clashes_with(path)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether a file that stays where it is has `path` in the tree, or a path that clashes with it.
    fn is_taken(
        &self,
        path: &RepoPath,
        own: FileId,
        leaving: &BTreeSet<FileId>,
        now: &Snapshot,
    ) -> Result<bool> {
        let stays = |file: FileId| file != own && !leaving.contains(&file);
        for above in path.directories().chain([path.clone()]) {
            if self.namespace.at_path(&above, now)?.is_some_and(|(ix, _)| stays(self.files.get(ix).id)) {
                return Ok(true);
            }
        }
        if self.namespace.tree(now).first_beneath(path, false)?.is_none() {
            return Ok(false);
        }
        let beneath = self.list(path, true, None, leaving.len() + 2, now)?.items;
        Ok(beneath.iter().filter_map(|listed| listed.file).any(|(file, _)| stays(file)))
    }
}

/// Whether a file's image is enough to show that these edits of `op` meet nothing.
fn are_free<'a>(state: &ImageState, op: OpId, edits: impl IntoIterator<Item = &'a Edit>) -> Result<bool> {
    let mut is_free = state.has_path();
    for edit in edits.into_iter().filter(|it| it.terms().manner.is_checked() || !it.settles().is_empty()) {
        is_free = is_free
            && edit.settles().is_empty()
            && match edit {
                Edit::Name { change: Some(Rename { entry: None, .. }), .. } => false,
                Edit::Name { .. } => !state.names.contests(edit)?,
                _ => state.image.is_free(op, edit),
            };
    }
    Ok(is_free)
}

/// `seen` is `None` for a file that the view does not have yet.
fn check_tracks(seen: Option<&Seen>, checking: &Checking) -> Result<Checked> {
    let mut checked = Checked::default();
    for (seen, kind) in seen.iter().flat_map(|seen| TrackKind::BOTH.map(|kind| (seen, kind))) {
        let (track, archive) = seen.track(kind);
        if track.has(checking.op, archive)? {
            return Ok(Checked { is_saved: true, saved_in: seen.snapshot.token.packs.clone(), ..checked });
        }
    }
    for (index, edit) in &checking.edits {
        let kind = if matches!(edit, Edit::Name { .. }) { TrackKind::Name } else { TrackKind::Content };
        let is_stale = edit.terms().manner.is_checked()
            && (checking.taken.binary_search(index).is_ok()
                || seen.map_or(Ok(false), |seen| meets_unseen(seen, checking, kind, edit))?);
        checked.stale.extend(is_stale.then_some(Held {
            file: checking.file,
            track: kind,
            edit: EditId { op: checking.op, index: *index },
        }));
        for ((track, archive), &settled) in
            seen.iter().flat_map(|seen| edit.settles().iter().map(|it| (seen.track(kind), it)))
        {
            checked.settles_claimed |= !checking.is_claimed && track.is_claimed(settled, archive)?;
        }
    }
    if !checked.stale.is_empty() && !checking.is_claimed {
        checked.stale.extend(held_with(checking, &checked.stale));
    }
    Ok(checked)
}

/// A file's new name and its new lines apply together, or not at all.
fn held_with(checking: &Checking, stale: &[Held]) -> Vec<Held> {
    let edits = checking
        .edits
        .iter()
        .filter(|(_, edit)| edit.terms().manner.is_checked() && edit.settles().is_empty());
    let others = edits.filter_map(|(index, edit)| {
        let track = match edit {
            Edit::Name { change: Some(_), .. } => TrackKind::Name,
            Edit::Content { .. } => TrackKind::Content,
            _ => return None,
        };
        let held = Held { file: checking.file, track, edit: EditId { op: checking.op, index: *index } };
        stale.iter().all(|it| it.track != track).then_some(held)
    });
    others.collect()
}

fn meets_unseen(seen: &Seen, checking: &Checking, track: TrackKind, edit: &Edit) -> Result<bool> {
    // These edits need a `Create` that applies only with their claim, so only its trial can judge them.
    if checking.is_claimed && checking.edits.iter().any(|(_, edit)| edit.adopts().is_some()) {
        return Ok(false);
    }
    let (reduced, archive) = seen.track(track);
    if reduced.contests(edit, archive)? || seen.state().is_in_the_way(edit, &checking.doubted)? {
        return Ok(true);
    }
    let is_named =
        checking.is_renamed_too || checking.edits.iter().any(|(_, edit)| matches!(edit, Edit::Name { .. }));
    Ok(match edit {
        // A decision may well be about a file that is deleted.
        Edit::Content { hunks, settles, .. } => {
            !hunks.is_empty() && settles.is_empty() && !is_named && seen.state().names.claim().is_none()
        }
        Edit::Name { change: Some(Rename { entry: None, seen: long, seen_short: short, .. }), .. } => {
            if checking.is_written_too || checking.edits.iter().any(|(_, edit)| !edit.hunks().is_empty()) {
                return Ok(false);
            }
            // It would take one file's share of that change out of the tree.
            if !checking.is_claimed && seen.state().content.pending_claims().next().is_some() {
                return Ok(true);
            }
            let (view, long, short) = (
                seen.state().view(&Wanted::default())?,
                BTreeSet::from_iter(long),
                BTreeSet::from_iter(short),
            );
            let mut makers = view.gaps.iter().map(|gaps| view.source(gaps.edit).edit);
            makers.any(|maker| !long.contains(&maker) && !short.contains(&maker.short_id()))
        }
        _ => false,
    })
}
