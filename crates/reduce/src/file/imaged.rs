//! A whole file whose content is an image. It answers as [`FileState`] would, or with `None` where that takes the track.

use alloc::vec::Vec;

use ogv_core::{Fate, FileView, Hash, Leaves, OpId, Result, TrackKind, Wanted, WantedConflicts};

use super::leaves::{attribution_leaf, tree_leaf};
use super::reader::Reader;
use super::{FileState, Reading, Trial};
use crate::{Archive, Image, PathClaim, Rivals, Track};

#[derive(Clone, Copy)]
pub struct ImageState<'a> {
    pub names: &'a Track,
    pub image: &'a Image,
    /// From [`Paths::rival`](crate::Paths::rival).
    pub rival: Option<&'a PathClaim>,
    pub names_archive: &'a dyn Archive,
}

impl ImageState<'_> {
    /// Looks at the file as if its content track were empty. That is sound unless the file has no path, or both
    /// tracks have conflicts, which may then be one.
    fn names_alone<T>(
        &self,
        look: impl FnOnce(FileState, Reading) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let is_shared = self.names.has_open_conflicts() && self.image.open_conflicts() > 0;
        if !self.names.has_path() || self.image.deepest().is_none() || is_shared {
            return Ok(None);
        }
        let &Self { names, rival, names_archive, .. } = self;
        let content = &Track::new(names.records.file, TrackKind::Content);
        let state = FileState { names, content, rival, names_archive, content_archive: names_archive };
        look(state, state.begin_reading()?)
    }

    pub fn open_conflicts(&self) -> Result<Option<u32>> {
        self.names_alone(|_, reading| Ok(Some(reading.open_conflicts() + self.image.open_conflicts())))
    }

    /// All that is wanted but the lines and gaps, which a [`Picture`](crate::Picture) fills in.
    pub fn head(&self, wanted: &Wanted) -> Result<Option<FileView>> {
        // The name track has the `Create` too.
        let on_content = |op: OpId| match self.image.fate(op) {
            None if op == self.names.records.file.0.op => Ok(Some(None)),
            None => Ok(self.names.has_since(op, self.image.latest(), self.names_archive)?.then_some(None)),
            found => Ok(Some(found)),
        };
        let fates_of = |ops: &[OpId]| ops.iter().copied().map(on_content).collect::<Result<Option<Vec<_>>>>();
        let has_none = match &wanted.conflicts {
            WantedConflicts::None => true,
            WantedConflicts::Undoing(_) => false,
            _ if self.image.open_conflicts() == 0 => true,
            WantedConflicts::Own(ops) => {
                fates_of(ops)?.is_some_and(|all| all.iter().flatten().all(|it| it.1 == Fate::Applied))
            }
            _ => false,
        };
        let Some(fates) = fates_of(&wanted.fates)?.filter(|_| has_none) else { return Ok(None) };
        self.names_alone(|_, mut reading| {
            let mut head = reading.view(wanted)?;
            head.open_conflicts += self.image.open_conflicts();
            let deepest = self.image.deepest().expect("the file exists");
            if deepest.edit != head.file.0 {
                head.deepest_content = head.sources.len() as u32;
                head.sources.push(deepest.clone());
            }
            head.fates.extend(fates.into_iter().flatten().filter(|(edit, _)| *edit != head.file.0));
            if head.fates.len() > 1 {
                let places = crate::Map::from_iter(wanted.fates.iter().zip(0..wanted.fates.len()).rev());
                head.fates.sort_by_key(|(edit, _)| (places[&edit.op], edit.index));
                head.fates.dedup();
            }
            Ok(Some(head))
        })
    }

    /// With its lines, for a reader that cannot unpack an image.
    pub fn view(&self, wanted: &Wanted) -> Result<Option<FileView>> {
        let (Some(head), Some(update)) = (self.head(wanted)?, self.image.since(None)) else {
            return Ok(None);
        };
        crate::Picture::updated(None, &update)?.fill(head, wanted.lines.clone()).map(Some)
    }

    pub fn leaves(&self) -> Result<Option<Leaves>> {
        self.names_alone(|_, mut reading| {
            let Some(picture) = (self.image.open_conflicts() == 0).then(|| self.image.picture()).flatten()
            else {
                return Ok(None);
            };
            let (lines, entry) =
                (picture.lines(), reading.entry().filter(|it| self.rival.is_none() && !it.is_note()));
            let content = || lines.blob.as_ref().map_or_else(|| Hash::of(&lines.text), |blob| blob.hash);
            let tree = entry.map(|entry| tree_leaf(entry, content()));
            let attribution = entry.map(|entry| attribution_leaf(entry, picture.writers()));
            Ok(Some(Leaves { tree, attribution, conflicts: reading.conflicts_leaf()? }))
        })
    }

    /// What [`FileState::rivals`] and [`FileState::trial`] give.
    pub fn trial(&self, claim: OpId) -> Result<Option<(Rivals, Trial)>> {
        let Some(writes) = self.image.simply_takes(claim) else { return Ok(None) };
        let mut names = Reader::new(self.names, self.names_archive);
        for (_, pending) in self.names.pending_claims() {
            if names.deletes(pending)? && (self.image.has_claims() || pending == claim) {
                return Ok(None);
            }
        }
        self.names_alone(|state, _| {
            let trial = state.trial(claim)?;
            let trial =
                trial.path_claim.is_some().then(|| Trial { changes: trial.changes || writes, ..trial });
            Ok(Some(state.rivals(claim)?).zip(trial))
        })
    }
}
