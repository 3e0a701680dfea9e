//! One file as a list of conflicts sees it.

use std::cell::OnceCell;

use bytes::Bytes;
use ogv_core::api::Outline;
use ogv_core::{ConflictId, FileId, RepoPath, Result, TrackKind, Wanted};
use ogv_reduce::Clash;

use crate::content::Seen;
use crate::timeline::Snapshot;

pub struct Look<'a> {
    pub seen: Seen<'a>,
    pub file: FileId,
    /// Or the last that it had.
    pub path: RepoPath,
    pub clash: Option<Clash>,
    /// It is seen at a later cut than the list's.
    pub is_later: bool,
    /// What the outlines of all its conflicts share.
    head: OnceCell<Bytes>,
}

impl<'a> Look<'a> {
    pub fn new(seen: Seen<'a>, listed_at: &Snapshot) -> Result<Self> {
        let (state, is_later) = (seen.state(), seen.snapshot.cut != listed_at.cut);
        let (file, path, clash) =
            (state.names.file(), state.names.last_path().unwrap_or_default(), state.clash()?);
        Ok(Self { seen, file, path, clash, is_later, head: OnceCell::new() })
    }

    pub fn is_crowded(&self) -> bool {
        self.seen.state().content.conflict_ids().nth(1).is_some()
    }

    pub fn has_change(&self, id: ConflictId) -> bool {
        TrackKind::BOTH.into_iter().any(|kind| self.seen.track(kind).0.has_change(id))
    }

    /// Whether a conflict is open here, and known to be in no other file.
    pub fn has_alone(&self, id: ConflictId) -> Result<bool> {
        for (track, archive) in TrackKind::BOTH.map(|kind| self.seen.track(kind)) {
            if track.outline(id, archive)?.is_some_and(|it| it.holder.is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `None` unless that conflict is open.
    pub fn outline(&self, id: ConflictId) -> Result<Option<Outline>> {
        let state = self.seen.state();
        let Some(conflict) = state.outline(id)? else { return Ok(None) };
        let head = match self.head.get() {
            Some(head) => head,
            None => {
                let view = state.view(&Wanted { lines: Some(0..0), ..Wanted::default() })?;
                let later = self.is_later.then_some(&*self.seen.snapshot.token);
                self.head.get_or_init(|| Outline::encode_head(&view, later))
            }
        };
        Ok(Some(Outline { file: self.file, head: head.clone(), conflict }))
    }
}
