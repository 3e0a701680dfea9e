//! A whole repository in memory, for tests and tools. It checks neither signatures nor permissions.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec::Vec};

use ogv_core::api::{Conflicted, Content, Target};
use ogv_core::{
    Body, Code, Entry, Error, FileId, FileView, Leaves, OpId, Receipt, RepoPath, Result, Signed, Sums,
    TrackKind, Wanted, WantedConflicts, fail,
};

use crate::{Claim, FileState, MemoryArchive, Track, best, rival};

#[derive(Clone, Debug, Default)]
pub struct Repository {
    operations: BTreeSet<OpId>,
    /// Those that no `Publish` lists yet.
    staged: BTreeMap<OpId, Signed>,
    files: BTreeMap<FileId, File>,
    claims: BTreeMap<RepoPath, Vec<Claim>>,
}

#[derive(Clone, Debug)]
struct File {
    names: (Track, MemoryArchive),
    content: (Track, MemoryArchive),
}

impl Repository {
    /// Operations come parents first, and a repeated one is ignored. Those with no edits, such as grants, may be
    /// left out, so parents are not checked.
    pub fn add(&mut self, signed: &Signed) -> Result<()> {
        let published = match &signed.op.body {
            Body::Publish(parts) => &parts[..],
            _ => &[],
        };
        let unpublished = |op: &&OpId| self.staged.contains_key(*op) && published.binary_search(op).is_err();
        if let Some(parent) = signed.op.parents.iter().find(unpublished) {
            fail!(MissingParents, "the parent {parent} is staged; add the operation that publishes it first");
        }
        if !self.operations.insert(signed.id) {
            return Ok(());
        }
        if let Body::Staged(_) = signed.op.body {
            self.staged.insert(signed.id, signed.clone());
            return Ok(());
        }
        let parts: Vec<Signed> = published.iter().filter_map(|part| self.staged.remove(part)).collect();
        parts.iter().chain([signed]).try_for_each(|signed| self.count(signed))
    }

    pub fn contains(&self, op: OpId) -> bool {
        self.operations.contains(&op)
    }

    /// `NotFound` if there is no such file.
    pub fn read(&self, target: &Target, wanted: &Wanted) -> Result<FileView> {
        self.with_state(self.find(target)?, |state| state.view(wanted))
    }

    pub fn content(&self, target: &Target) -> Result<Content> {
        Ok(self.find(target)?.content.0.content())
    }

    /// The files of the tree within `scope`, in byte order of path.
    pub fn list(&self, scope: &RepoPath) -> Vec<(FileId, Entry)> {
        let paths = self.claims.range(scope.clone()..).map(|(path, _)| path);
        let paths =
            paths.take_while(|path| path.0.starts_with(&scope.0)).filter(|path| path.is_within(scope));
        paths.filter_map(|path| self.holder(path)).map(|claim| (claim.file, claim.entry.clone())).collect()
    }

    /// Every file that has open conflicts, by ascending id, with its lines and all of them.
    pub fn conflicts(&self) -> Result<Vec<Conflicted>> {
        let (wanted, mut found) =
            (Wanted { conflicts: WantedConflicts::All, ..Wanted::default() }, Vec::new());
        for file in self.files.values() {
            if self.with_state(file, |state| state.open_conflicts())? > 0 {
                let view = self.with_state(file, |state| state.view(&wanted))?;
                found.push(Conflicted { path: view.last_entry.path.clone(), view });
            }
        }
        Ok(found)
    }

    pub fn sums(&self) -> Result<Sums> {
        let mut sums = Sums::default();
        self.operations.iter().for_each(|&op| sums.add_operation(op));
        for file in self.files.values() {
            sums.replace_file(&Leaves::default(), &self.with_state(file, |state| state.leaves())?);
        }
        Ok(sums)
    }

    /// Checkpoints every track, keeping this many of its latest edits, and goes on from the heads, as a node
    /// does after a restart.
    pub fn restart(&mut self, latest: u32) -> Result<()> {
        for (track, archive) in self.files.values_mut().flat_map(|file| [&mut file.names, &mut file.content])
        {
            let checkpoint = track.checkpoint_keeping(latest);
            archive.spill(checkpoint.spilled);
            *track = Track::restore(&checkpoint.head)?;
        }
        Ok(())
    }

    fn count(&mut self, signed: &Signed) -> Result<()> {
        for (id, patch) in signed.patches() {
            let new = |kind| (Track::new(id, kind), MemoryArchive::default());
            let file = self.files.entry(id);
            let file = file
                .or_insert_with(|| File { names: new(TrackKind::Name), content: new(TrackKind::Content) });
            if patch.touches(TrackKind::Name) {
                let ((track, archive), patch) = (&mut file.names, patch.names_only());
                if let Some(old) = track.claim() {
                    let claims = self.claims.get_mut(&old.entry.path).expect("every claim is listed");
                    claims.retain(|claim| claim.file != id);
                    if claims.is_empty() {
                        self.claims.remove(&old.entry.path);
                    }
                }
                track.add(&patch, Receipt::default(), archive.push(patch.clone()), archive)?;
                if let Some(new) = track.claim() {
                    self.claims.entry(new.entry.path.clone()).or_default().push(new);
                }
            }
            if patch.touches(TrackKind::Content) {
                let (track, archive) = &mut file.content;
                track.add(&patch, Receipt::default(), archive.push(patch.clone()), archive)?;
            }
        }
        Ok(())
    }

    fn find(&self, target: &Target) -> Result<&File> {
        let id = match target {
            Target::File(id) => Some(*id),
            Target::Path(path) => self.holder(path).map(|claim| claim.file),
        };
        id.and_then(|id| self.files.get(&id)).filter(|file| file.content.0.exists()).ok_or_else(|| {
            let message = match target {
                Target::File(id) => format!("there is no file with the id {id}"),
                Target::Path(path) => format!("there is no file at {path:?}"),
            };
            Error::new(Code::NotFound, message)
        })
    }

    fn holder(&self, path: &RepoPath) -> Option<&Claim> {
        best(self.claims.get(path)?).filter(|_| self.first_beneath(path).is_none())
    }

    fn first_beneath(&self, path: &RepoPath) -> Option<&Claim> {
        let (first, claims) = self.claims.range(RepoPath::new([path.as_bytes(), b"/"].concat())..).next()?;
        best(claims).filter(|_| first.is_within(path))
    }

    fn with_state<T>(&self, file: &File, read: impl FnOnce(FileState) -> Result<T>) -> Result<T> {
        let File { names: (names, names_archive), content: (content, content_archive) } = file;
        let rival = names
            .claim()
            .and_then(|own| rival(&own, &self.claims[&own.entry.path], self.first_beneath(&own.entry.path)));
        read(FileState { names, content, rival: rival.as_ref(), names_archive, content_archive })
    }
}
