//! Making a claimed change again. Each new claim lists the edits of the last, but replaces and settles the stale ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::api::{Hindrance, Target};
use ogv_core::{Edit, EditId, Fate, FileId, FileView, OpId, RepoPath, Result, Signed, TrackKind, Wanted};
use ogv_edit::{About, Draft, Left, Sealed};

use crate::landing::plan::Notes;
use crate::{Client, Plan};

pub(crate) struct Attempts<'a> {
    first: &'a Sealed,
    notes: &'a Notes,
    plan: Option<&'a Plan>,
    /// What the latest attempt lists, by file. It is worked out only for a second attempt.
    listed: BTreeMap<FileId, Vec<Listed>>,
    /// The operations of the later attempts, with the file of each edit.
    pub added: Vec<(OpId, FileId)>,
    pub left: Vec<Left>,
}

struct Listed {
    id: EditId,
    track: TrackKind,
    /// What it settles of earlier attempts.
    settles: Vec<EditId>,
}

/// Whether the file has changed under the claim's edits, so that only new ones could land.
fn is_stale(hindrance: &Hindrance) -> bool {
    matches!(hindrance, Hindrance::Stale | Hindrance::Displaces | Hindrance::Unseen)
}

impl<'a> Attempts<'a> {
    pub fn new(first: &'a Sealed, notes: &'a Notes, plan: Option<&'a Plan>) -> Self {
        let (listed, added, left) = Default::default();
        Self { first, notes, plan, listed, added, left }
    }

    /// Whether it has a way to make some file again, or may have to take one along.
    pub fn are_possible(&self) -> bool {
        let moves = |edit: &Edit| matches!(edit, Edit::Name { .. }) && edit.entry().is_some();
        self.plan.is_some_and(|plan| plan.remake.is_some()) || self.first.edits().any(|(_, edit)| moves(edit))
    }

    /// The next attempt, or `None` if an obstacle cannot be got round.
    #[ogv_core::boxed]
    pub async fn next(
        &mut self,
        client: &Client,
        obstacles: &[(FileId, Hindrance)],
    ) -> Result<Option<Sealed>> {
        let can_be_met =
            |it: &Hindrance| is_stale(it) && self.plan.is_some() || matches!(it, Hindrance::LeftBehind(_));
        let Some(first) = self.first.claim().filter(|_| obstacles.iter().all(|(_, it)| can_be_met(it)))
        else {
            return Ok(None);
        };
        if self.listed.is_empty() {
            self.list_first(client).await?;
        }
        let wanted = |file| {
            let edits =
                self.listed.get(file).into_iter().flatten().flat_map(|it| it.settles.iter().chain([&it.id]));
            Wanted { fates: Vec::from_iter(BTreeSet::from_iter(edits.map(|it| it.op))), ..Wanted::default() }
        };
        let reads = Vec::from_iter(obstacles.iter().map(|(file, _)| (Target::File(*file), wanted(file))));
        let (mut draft, mut left) = (Draft::new(), Vec::new());
        for (view, (file, hindrance)) in client.read_all(reads).await?.into_iter().zip(obstacles) {
            // Someone has kept or dropped the change while it was held, so no attempt could land now.
            if view.fates.iter().any(|(_, fate)| matches!(fate, Fate::Settled(_))) {
                return Ok(None);
            }
            let is_made = match (hindrance, self.plan) {
                (Hindrance::LeftBehind(path), _) => follow(&view, path, &mut draft, &mut left)?,
                (_, Some(plan)) => client.remake_file(plan, Arc::new(view), &mut draft).await?,
                _ => false,
            };
            if !is_made {
                return Ok(None);
            }
            if self.plan.is_some_and(|plan| plan.draft.only_inserts(*file)) {
                self.first.operations().for_each(|signed| draft.credit_repeat(*file, signed));
            }
            let old = self.listed.entry(*file).or_default();
            for track in
                TrackKind::BOTH.into_iter().filter(|&it| is_stale(hindrance) || it == TrackKind::Name)
            {
                let stale = old.extract_if(.., |edit| edit.track == track);
                draft.supersede(
                    *file,
                    track,
                    stale.flat_map(|edit| edit.settles.into_iter().chain([edit.id])).collect(),
                );
            }
        }
        draft.claiming.first = first.age();
        draft.claiming.listed = self.listed.values().flatten().map(|edit| edit.id).collect();
        draft.pass_like(self.first.edits().map(|(_, edit)| edit));
        draft.pass(&crate::landing::notes::notes_of(self.first).collect());
        // As a child of the last attempt, it differs from that even if it lists the same.
        let last = self.added.last().map_or(first.id, |(op, _)| *op);
        let after = vec![ogv_core::api::Ack { op: last, receipt: Default::default() }];
        let labels = first.op.labels.clone();
        let sealed =
            draft.seal(client.signer(), &About { labels, after, ..client.about(&first.op.message) })?;
        for signed in sealed.operations() {
            self.list(signed, true);
            self.added.extend(crate::files::files_of(signed).map(|file| (signed.id, file)));
        }
        self.added.extend(self.listed.keys().next().map(|&file| (sealed.op, file)));
        self.left.extend(left);
        Ok(Some(sealed))
    }

    async fn list_first(&mut self, client: &Client) -> Result<()> {
        let (first, claim) = (self.first, self.first.claim().and_then(|signed| signed.op.claim()));
        let parts =
            BTreeSet::from_iter(claim.iter().flat_map(|claim| &claim.lists).map(|listing| listing.op));
        first
            .operations()
            .filter(|it| it.id == first.op || parts.contains(&it.id))
            .for_each(|it| self.list(it, false));
        for staged in self.notes.staged.chunks(8) {
            let found = client.operations(&Vec::from_iter(staged.iter().map(|part| part.op))).await?;
            found.iter().for_each(|(part, _)| self.list(part, false));
        }
        Ok(())
    }

    fn list(&mut self, signed: &Signed, is_later: bool) {
        for (index, edit) in (0..).zip(signed.op.edits()) {
            let id = EditId { op: signed.id, index };
            let track = if matches!(edit, Edit::Name { .. }) { TrackKind::Name } else { TrackKind::Content };
            let settles = if is_later { edit.settles().to_vec() } else { Vec::new() };
            self.listed.entry(edit.file(id)).or_default().push(Listed { id, track, settles });
        }
    }
}

/// Moves a file that came into a directory while the claim was moving that.
fn follow(view: &FileView, to: &RepoPath, draft: &mut Draft, left: &mut Vec<Left>) -> Result<bool> {
    let reason =
        format!("it was added as {:?} meanwhile, and has moved with its directory", view.last_entry.path);
    left.push(Left { path: to.clone(), line: None, reason });
    draft.rename(view, to.clone()).map(|()| true)
}
