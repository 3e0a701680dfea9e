//! Gives a file its authors back if a land took it for deleted, and it is at its path again.
//!
//! A tool that removes a file and writes it much later makes the very calls of `rm`, so no land in between can spare it.
//! The next land restores that file, and makes no new one, if the two are as alike as those of a move.

use std::collections::BTreeSet;

use ogv_client::Client;
use ogv_core::api::{Content, Target};
use ogv_core::{Entry, FileView, Hash, Result, Wanted};

use crate::WorkingCopy;
use crate::changes::{Change, Was};
use crate::outdated::are_alike;
use crate::tracked::Tracked;

impl WorkingCopy {
    /// Makes each such new file a change of the deleted one.
    pub(crate) async fn restore_returned(&self, client: &Client, changes: &mut [Change]) -> Result<()> {
        let deleted =
            |change: &Change| self.state.deleted.get(change.path()).filter(|_| change.was.is_none()).copied();
        // Up to the last sync, others may have restored it, and moved or changed it.
        let synced = changes.iter().filter_map(deleted).filter(|it| !self.state.apart.contains_key(&it.file));
        let synced = Vec::from_iter(synced);
        let reads = synced.iter().map(|it| (Target::File(it.file), Wanted::default())).collect();
        let views = client.at(self.state.token.clone()).read_each(reads).await?;
        let is_as_left =
            |was: &Tracked, view: &FileView| view.entry.is_none() && Hash::of(&view.lines.text) == was.hash;
        let overtaken =
            synced.iter().zip(views).filter(|(was, view)| !view.as_ref().is_ok_and(|it| is_as_left(was, it)));
        let overtaken = BTreeSet::from_iter(overtaken.map(|(was, _)| was.file));
        let deleted = |change: &Change| deleted(change).filter(|it| !overtaken.contains(&it.file));
        let kept = self.bases.find(changes.iter().filter_map(deleted).map(|it| it.hash));
        for change in changes {
            if let Some(tracked) = deleted(change)
                && let Some(now) = change.now.as_mut().filter(|now| now.entry.mode == tracked.mode)
                && let Some(Content::Text(old)) = kept.get(&tracked.hash)
                && let Some(text) = self.text(now)?
            {
                let path = now.entry.path.clone();
                if are_alike(&path, old, &text) {
                    change.was = Some(Was {
                        entry: Entry { path: path.clone(), mode: tracked.mode },
                        place: path,
                        tracked,
                    });
                }
            }
        }
        Ok(())
    }

    /// The change as `status` has it, where such a file is new.
    pub(crate) fn as_listed(&self, change: &Change) -> Change {
        let is_tracked = |was: &Was| self.state.deleted.get(&was.place) != Some(&was.tracked);
        Change { was: change.was.clone().filter(is_tracked), now: change.now.clone() }
    }
}
