//! A whole file whose content is an image. It answers as [`FileState`] would, or with `None` where that takes the track.

use alloc::vec::Vec;

use ogv_core::{
    Edit, Entry, Fate, FileView, Hash, Leaves, OpId, Result, Source, TrackKind, Wanted, WantedConflicts,
};

use super::leaves::{attribution_leaf, tree_leaf};
use super::reader::Reader;
use super::{FileState, Reading, RestingName, Trial};
use crate::{Archive, FirstName, Image, PathClaim, Rivals, Track};

#[derive(Clone, Copy)]
pub struct ImageState<'a> {
    pub names: Names<'a>,
    /// Of the same track, if that is at hand. It only spares a look at `names`.
    pub resting: Option<&'a RestingName>,
    pub image: &'a Image,
    /// From [`Paths::rival`](crate::Paths::rival).
    pub rival: Option<&'a PathClaim>,
}

/// A name track in either form.
#[derive(Clone, Copy)]
pub enum Names<'a> {
    First(&'a FirstName),
    Track(&'a Track, &'a dyn Archive),
}

impl Names<'_> {
    pub fn has_path(self) -> bool {
        match self {
            Names::First(_) => true,
            Names::Track(track, _) => track.has_path(),
        }
    }

    /// Whether a pending claim lists an edit here.
    pub fn has_claims(self) -> bool {
        match self {
            Names::First(name) => name.has_claims(),
            Names::Track(track, _) => track.pending_claims().next().is_some(),
        }
    }

    /// As [`Track::contests`], of an edit that settles none.
    pub fn contests(self, edit: &Edit) -> Result<bool> {
        match (self, edit) {
            (Names::Track(track, archive), _) => track.contests(edit, archive),
            (Names::First(name), Edit::Name { change: Some(it), .. }) if name.holds(it.spends) => Ok(true),
            (Names::First(name), _) => Ok(edit.keeps().iter().any(|&kept| name.holds(kept))),
        }
    }

    fn has_since(self, op: OpId, stamp: u64) -> Result<bool> {
        match self {
            Names::First(name) => Ok(name.has_since(op, stamp)),
            Names::Track(track, archive) => track.has_since(op, stamp, archive),
        }
    }
}

impl ImageState<'_> {
    pub fn has_path(&self) -> bool {
        self.resting.is_some() || self.names.has_path()
    }

    /// What the name track says of the file, if it is at rest and has no edit of these operations.
    fn at_rest(&self, ops: &[OpId]) -> Option<FileView> {
        let name = self.resting.filter(|_| self.rival.is_none() && self.image.deepest().is_some())?;
        let is_later = |&op: &OpId| self.image.stamp_of(op).is_some_and(|stamp| stamp > name.latest);
        ops.iter().all(is_later).then(|| name.view.clone())
    }

    /// Looks at the file as if its content track were empty. That is sound unless the file has no path, or both
    /// tracks have conflicts, which may then be one.
    fn names_alone<T>(
        &self,
        by_first: impl FnOnce(&FirstName) -> Option<T>,
        by_track: impl FnOnce(FileState, Reading) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (names, names_archive, rival) = match self.names {
            _ if self.image.deepest().is_none() => return Ok(None),
            Names::First(name) => return Ok(self.rival.is_none().then(|| by_first(name)).flatten()),
            Names::Track(names, archive) => (names, archive, self.rival),
        };
        if !names.has_path() || names.has_open_conflicts() && self.image.open_conflicts() > 0 {
            return Ok(None);
        }
        let content = &Track::new(names.records.file, TrackKind::Content);
        let state = FileState { names, content, rival, names_archive, content_archive: names_archive };
        by_track(state, state.begin_reading()?)
    }

    /// Whether the file is known to have no open conflict, or only pending claims that do not count.
    pub fn is_calm(&self, counts_pending: bool) -> Result<bool> {
        let open = if counts_pending { self.image.open_conflicts() } else { self.image.tracked_conflicts() };
        if open > 0 || self.rival.is_some() || !self.has_path() {
            return Ok(false);
        }
        let (Names::Track(names, archive), None) = (self.names, self.resting) else { return Ok(true) };
        for (number, id) in names.conflict_ids().enumerate() {
            let is_pending = |edit: Result<Source>| names.is_pending(edit?.edit, archive);
            let other = || names.waiting_in(id, archive).map(is_pending).find(|it| *it != Ok(true));
            if counts_pending || number == 2 || other().transpose()?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// All that is wanted but the lines and gaps, which a [`Picture`](crate::Picture) fills in.
    pub fn head(&self, wanted: &Wanted) -> Result<Option<FileView>> {
        // The name track has the `Create` too.
        let on_content = |op: OpId| match self.image.fate(op) {
            None if op == self.image.file().0.op => Ok(Some(None)),
            None => Ok(self.names.has_since(op, self.image.latest())?.then_some(None)),
            found => Ok(Some(found)),
        };
        let fates_of = |ops: &[OpId]| ops.iter().copied().map(on_content).collect::<Result<Option<Vec<_>>>>();
        let has_none = match &wanted.conflicts {
            WantedConflicts::None => true,
            WantedConflicts::Undoing(_) | WantedConflicts::Exchanges(_) => false,
            _ if self.image.open_conflicts() == 0 => true,
            WantedConflicts::Own(ops) => {
                fates_of(ops)?.is_some_and(|all| all.iter().flatten().all(|it| it.1 == Fate::Applied))
            }
            _ => false,
        };
        let Some(fates) = fates_of(&wanted.fates)?.filter(|_| has_none) else { return Ok(None) };
        let by_track = |_: FileState, mut reading: Reading| reading.view(wanted).map(Some);
        let named = match self.at_rest(&wanted.fates) {
            None => self.names_alone(|name| Some(name.view(&wanted.fates)), by_track)?,
            resting => resting,
        };
        let Some(mut head) = named else { return Ok(None) };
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
    }

    /// With its lines, for a reader that cannot unpack an image.
    pub fn view(&self, wanted: &Wanted) -> Result<Option<FileView>> {
        let (Some(head), Some(update)) = (self.head(wanted)?, self.image.since(None)) else {
            return Ok(None);
        };
        crate::Picture::updated(None, &update)?.fill(head, wanted.lines.clone()).map(Some)
    }

    pub fn leaves(&self) -> Result<Option<Leaves>> {
        let in_tree = |entry: Option<&Entry>| {
            let picture = (self.image.open_conflicts() == 0).then(|| self.image.picture())??;
            let (lines, entry) = (picture.lines(), entry.filter(|it| self.rival.is_none() && !it.is_note()));
            let content = || lines.blob.as_ref().map_or_else(|| Hash::of(&lines.text), |blob| blob.hash);
            let tree = entry.map(|entry| tree_leaf(entry, content()));
            let attribution = entry.map(|entry| attribution_leaf(entry, picture.writers()));
            Some(Leaves { tree, attribution, conflicts: None })
        };
        self.names_alone(
            |name| in_tree(Some(&name.entry)),
            |_, mut reading| {
                let Some(leaves) = in_tree(reading.entry()) else { return Ok(None) };
                Ok(Some(Leaves { conflicts: reading.conflicts_leaf()?, ..leaves }))
            },
        )
    }

    /// What [`FileState::oldest_rivals`] and [`FileState::trial`] give.
    pub fn trial(&self, claim: OpId, is_enough: crate::IsEnough) -> Result<Option<(Rivals, Trial)>> {
        let Some(writes) = self.image.simply_takes(claim) else { return Ok(None) };
        if let Names::Track(track, archive) = self.names {
            let (mut names, is_written) = (Reader::new(track, archive), self.image.has_claims());
            for (_, pending) in track.pending_claims() {
                if (is_written || pending == claim) && names.deletes(pending)? {
                    return Ok(None);
                }
            }
        }
        self.names_alone(
            |name| {
                let path_claim = Some(name.claim_if_published(claim));
                Some((Rivals::new(), Trial { obstacles: Default::default(), changes: writes, path_claim }))
            },
            |state, _| {
                let trial = state.trial(claim)?;
                if trial.path_claim.is_none() {
                    return Ok(None);
                }
                let trial = Trial { changes: trial.changes || writes, ..trial };
                Ok(Some((state.oldest_rivals(claim, is_enough)?, trial)))
            },
        )
    }
}
