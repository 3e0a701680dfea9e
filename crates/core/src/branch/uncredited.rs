//! The edits of a branch that write no line: removals, moves, deletes and modes. No credit in a merge says whose they are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Settling;
use crate::{Edit, EditId, FileId, OpId, Signed, TrackKind};

/// Those of one work, and what it gives up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Uncredited {
    pub work: OpId,
    pub author: OpId,
    edits: Vec<(u32, FileId, TrackKind)>,
    settles: Vec<Settling>,
}

impl Uncredited {
    /// `None` if it has neither, or is no work.
    pub fn of(signed: &Signed) -> Option<Self> {
        let edits = (0..).zip(&signed.op.work()?.edits).filter_map(|(index, edit)| match edit {
            Edit::Name { file, change: Some(_), .. } => Some((index, FileId(*file), TrackKind::Name)),
            Edit::Content { file, hunks, .. } if !hunks.is_empty() && edit.pieces().next().is_none() => {
                Some((index, FileId(*file), TrackKind::Content))
            }
            _ => None,
        });
        let (edits, settles) = (Vec::from_iter(edits), Vec::from_iter(Settling::of(signed)));
        let own = Self { work: signed.id, author: signed.op.author, edits, settles };
        Some(own).filter(|it| !it.edits.is_empty() || !it.settles.is_empty())
    }

    /// Given all that a merge's works have: for each track, those with an edit there that is not given up.
    pub fn by_track(all: &[Self]) -> BTreeMap<(FileId, TrackKind), Vec<&Self>> {
        let settled = Settling::outcome(all.iter().flat_map(|it| &it.settles).copied());
        let mut tracks = BTreeMap::<_, Vec<_>>::new();
        for each in all {
            let stands = |it: &&(u32, _, _)| !settled.contains_key(&EditId { op: each.work, index: it.0 });
            for &(_, file, track) in each.edits.iter().filter(stands) {
                tracks.entry((file, track)).or_default().push(each);
            }
        }
        tracks
    }
}
