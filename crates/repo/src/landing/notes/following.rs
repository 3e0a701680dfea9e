//! Which notes the new paths of a program's change follow, and which they pass.

use ogv_core::api::Sites;
use ogv_core::{Entry, Note, NoteSet, Result, Token};
use ogv_edit::Left;

use crate::{Change, Client, Plan, Wish};

impl Plan {
    /// Has its result say that a file is at `to`, though it was asked for at `from`.
    pub(crate) fn tell_following(&mut self, from: &ogv_core::RepoPath, to: ogv_core::RepoPath) {
        let reason = format!("its directory has been moved, so it is here and not at {from:?}");
        self.draft
            .account
            .left
            .extend((*from != to).then_some((Left { path: to, line: None, reason }, None)));
    }
}

impl Client {
    /// Those of `notes` that are not this session's own, and that any of the cuts lacks.
    async fn missed(&self, notes: &NoteSet, seen: &[Token]) -> Result<NoteSet> {
        let others = NoteSet::from_iter(notes.iter().filter(|note| !self.session.notes.has(note)).cloned());
        let (mut missed, mut asked) = (NoteSet::default(), Vec::<&Token>::new());
        for cut in seen {
            if !others.is_empty() && !asked.iter().any(|older| cut.packs.covers(&older.packs)) {
                missed.extend(self.notes_after(cut, &others).await?.iter().cloned());
                asked.push(cut);
            }
        }
        Ok(missed)
    }

    /// Has each new path follow the moves that any cut of `seen` lacks. Gives the notes for the draft to pass, and
    /// what stands at the paths as they were given.
    pub(crate) async fn follow_notes(
        &self,
        seen: &[Token],
        changes: &mut [Change],
        plan: &mut Plan,
    ) -> Result<(NoteSet, Sites)> {
        let (mut given, mut moving, mut read) = (Vec::new(), Vec::new(), Vec::new());
        for change in &*changes {
            match change {
                Change::Create(Entry { path, .. }, _) | Change::To(_, Wish::Move(path)) => given.push(path),
                Change::To(view, Wish::Chmod(_)) => given.push(&view.last_entry.path),
                Change::MoveDirectory { from, to } => {
                    given.push(to);
                    moving.extend([from.clone(), to.clone()]);
                }
                Change::To(..) => {}
            }
            if let Change::To(view, _) = change {
                read.extend(view.in_tree.then_some(view));
            }
        }
        // Each change may take away one of the files that are in the way.
        let sites = self.live().sites(given.into_iter().cloned().collect(), changes.len() as u32 + 1).await?;
        // A change that moves a directory to or from the old name, or has read a file which uses that again, means it.
        let is_meant = |note: &Note| {
            moving.contains(&note.from)
                || read.iter().any(|view| {
                    view.last_entry.path.is_within(&note.from)
                        && view.source(view.named_by).stamp >= note.stamp
                })
        };
        let missed_among = |notes: NoteSet| {
            let unsure = NoteSet::from_iter(notes.iter().filter(|note| !is_meant(note)).cloned());
            async move { self.missed(&unsure, seen).await }
        };
        let (notes, missed) = self.notes_to_follow(sites.notes.clone(), missed_among).await?;
        let mut passed =
            NoteSet::from_iter(sites.notes.iter().filter(|note| !missed.contains(note)).cloned());
        for change in changes {
            if let Change::Create(Entry { path, .. }, _)
            | Change::To(_, Wish::Move(path))
            | Change::MoveDirectory { to: path, .. } = change
                && let Some(to) = notes.follow(path, |note| missed.contains(note))
            {
                passed.extend(notes.above(&to).cloned());
                plan.tell_following(path, to.clone());
                *path = to;
            }
        }
        Ok((passed, sites))
    }

    /// A draft that was made by hand keeps its paths. It passes the notes that this client cannot have missed, and is
    /// held by any other.
    pub(crate) async fn heed_notes(&self, plan: &mut Plan) -> Result<()> {
        if !std::mem::replace(&mut plan.knows_notes, true) && plan.decides.is_empty() && !plan.is_undo() {
            let notes = self.live().notes_over(plan.draft.paths()).await?;
            let missed = Box::pin(self.missed(&notes, self.first_token().as_slice())).await?;
            plan.draft.pass(&notes.iter().filter(|note| !missed.contains(note)).cloned().collect());
        }
        Ok(())
    }
}
