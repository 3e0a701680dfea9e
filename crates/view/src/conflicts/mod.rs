//! Open conflicts across the view's files. Each changed file is reduced soon after, which keeps an index of them
//! and tells their authors. The work for a file follows what has changed in it, and not how many conflicts it has.

mod index;
mod list;
mod notices;
mod queue;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use index::Index;
use index::{Party, Update};
pub use list::Sought;
pub use notices::{From, Heard, Notices};
use ogv_core::api::Notice;
use ogv_core::{ConflictId, ConflictKind, Fate, OpId, Result, Source, TrackKind, Wanted};
use parking_lot::Mutex;

use crate::chain::Changes;
use crate::content::{Contents, Seen};
use crate::files::Files;
use crate::namespace::Namespace;
use crate::storage::FileIx;
use crate::timeline::Timeline;

pub struct Conflicts {
    pub timeline: Arc<Timeline>,
    pub files: Arc<Files>,
    pub namespace: Arc<Namespace>,
    pub contents: Arc<Contents>,
    pub index: Mutex<Index>,
    pub notices: Mutex<Notices>,
}

/// What the index must be told of a file, given what has changed in it, if that is known.
fn update_for(seen: &Seen, changes: Changes) -> Result<Update> {
    let party = |kind, edit: Source, id: Option<ConflictId>| {
        let (track, archive) = seen.track(kind);
        let outline = id.map(|id| track.outline(id, archive)).transpose()?.flatten();
        let open = id.zip(outline).filter(|(_, outline)| outline.kind != ConflictKind::PendingChange);
        Ok((
            (Some(kind), edit.edit),
            open.map(|(id, outline)| Party { edit, id, holder: outline.holder.map(|it| it.author) }),
        ))
    };
    let (is_whole, mut parties) = (changes.is_none(), Vec::new());
    for (kind, change) in changes.into_iter().flatten() {
        parties.push(party(kind, change.edit, change.after)?);
    }
    for kind in TrackKind::BOTH.into_iter().filter(|_| is_whole) {
        let (track, archive) = seen.track(kind);
        for id in track.conflict_ids() {
            parties.extend(
                track
                    .waiting_in(id, archive)
                    .map(|edit| party(kind, edit?, Some(id)))
                    .collect::<Result<Vec<_>>>()?,
            );
        }
    }
    if let Some(clash) = seen.state().clash()? {
        let (id, holder) = (clash.id, Some(clash.holder.author));
        parties.extend(
            clash.waiting.into_iter().map(|edit| ((None, edit.edit), Some(Party { edit, id, holder }))),
        );
    }
    Ok(Update { path: seen.state().names.last_path().unwrap_or_default(), parties, is_whole })
}

impl Conflicts {
    /// Reduces up to `most` of the files that have waited longest, and gives the authors who have new notices.
    pub fn materialise(&self, most: usize) -> Result<Vec<OpId>> {
        let (now, mut authors) = (self.timeline.now(), Vec::new());
        for _ in 0..most {
            let Some((ix, has_content)) = self.index.lock().queue.take() else { break };
            self.materialise_file(ix, has_content, &mut authors)?;
        }
        if self.index.lock().queue.is_done_by(now.lower) {
            let done = &mut self.notices.lock().done;
            *done = std::cmp::max_by_key(now, done.clone(), |it| it.lower);
        }
        Ok(authors)
    }

    fn materialise_file(&self, ix: FileIx, has_content: bool, authors: &mut Vec<OpId>) -> Result<()> {
        if !has_content && !self.contents.is_loaded(ix) && !self.index.lock().is_open(ix) {
            let now = self.timeline.now();
            let named = self.namespace.named(ix, &now)?;
            // A file that has a path and no rival has no conflict between its tracks.
            if named.claim.is_some() && !named.has_open_conflicts && self.namespace.rival(ix, &now)?.is_none()
            {
                let mut index = self.index.lock();
                index.update(
                    ix,
                    now.lower,
                    Update { path: named.last_path.clone(), parties: Vec::new(), is_whole: true },
                );
                index.queue.finish(ix);
                return Ok(());
            }
        }
        let (seen, changes) = self.contents.take_changes(ix)?;
        let (update, tick) = (update_for(&seen, changes)?, seen.snapshot.lower);
        let path = update.path.clone();
        let mut index = self.index.lock();
        let (moved, is_restored, is_open) =
            (index.update(ix, tick, update), index.take_restored(ix), index.is_open(ix));
        drop(index);
        let closed = moved.iter().filter(|(_, [_, after])| after.is_none()).map(|(edit, _)| edit.edit.op);
        let wanted = Wanted { lines: Some(0..0), fates: closed.collect(), ..Wanted::default() };
        let fates = if wanted.fates.is_empty() {
            BTreeMap::new()
        } else {
            seen.state().view(&wanted)?.fates.into_iter().collect()
        };
        let (file, mut notices) = (self.files.get(ix).id, self.notices.lock());
        if is_restored {
            notices.miss(tick);
        }
        let mut told = std::collections::BTreeSet::new();
        for (edit, [before, after]) in moved.into_iter().filter(|(edit, ids)| told.insert((edit.edit, *ids)))
        {
            let fate =
                after.map(Fate::Open).or_else(|| fates.get(&edit.edit).copied()).unwrap_or(Fate::Withdrawn);
            authors.push(edit.author);
            notices.push(Notice { file, path: path.clone(), edit, before, fate }, tick);
        }
        drop(notices);
        self.index.lock().queue.finish(ix);
        let is_deleted =
            seen.state().names.claim().is_none() && seen.state().names.pending_claims().next().is_none();
        drop(seen);
        self.contents.checkpoint(ix)?;
        // Few ever read a deleted file again, though it has just been as busy as any.
        if is_deleted && !is_open {
            self.contents.forget(ix);
        }
        Ok(())
    }
}
