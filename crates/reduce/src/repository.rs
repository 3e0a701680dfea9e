//! A whole repository in memory, for tests and tools. It checks neither signatures nor permissions.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, vec::Vec};

use ogv_core::api::{Conflicted, Content, Target};
use ogv_core::{
    Age, Body, Code, EditId, Entry, Error, FileId, FileView, Leaves, OpId, Patch, Receipt, RepoPath, Result,
    Signed, Step, Sums, TrackKind, Wanted, WantedConflicts, fail,
};

use crate::{
    ClaimState, FileState, MemoryArchive, PathClaim, Paths, Track, Verdict, best, claims_clash,
    path_obstacles,
};

#[derive(Clone, Debug, Default)]
pub struct Repository {
    operations: BTreeSet<OpId>,
    /// Those that no `Publish` lists yet.
    staged: BTreeMap<OpId, Signed>,
    files: BTreeMap<FileId, File>,
    paths: PathTable,
    /// Every part and claim.
    claimed: BTreeMap<OpId, Signed>,
    claims: BTreeMap<OpId, Claim>,
}

#[derive(Clone, Debug)]
struct Claim {
    age: Age,
    listed: BTreeMap<FileId, Vec<(TrackKind, EditId)>>,
    steps: BTreeSet<Step>,
}

#[derive(Clone, Debug, Default)]
struct PathTable(BTreeMap<RepoPath, Vec<PathClaim>>);

impl PathTable {
    fn replace(&mut self, old: Option<PathClaim>, new: Option<PathClaim>) {
        if let Some(old) = old {
            let claims = self.0.get_mut(&old.entry.path).expect("every claim is listed");
            claims.retain(|claim| claim.file != old.file);
            if claims.is_empty() {
                self.0.remove(&old.entry.path);
            }
        }
        new.into_iter().for_each(|new| self.0.entry(new.entry.path.clone()).or_default().push(new));
    }

    fn beneath(&self, directory: &RepoPath) -> impl Iterator<Item = &Vec<PathClaim>> {
        let later = self.0.range(RepoPath::new([directory.as_bytes(), b"/"].concat())..);
        later.take_while(|(path, _)| path.is_within(directory)).map(|(_, claims)| claims)
    }

    fn holder(&self, path: &RepoPath) -> Option<&PathClaim> {
        self.0.get(path)?.iter().find(|claim| !claim.entry.is_note() && self.rival(claim) == Ok(None))
    }

    fn best_of(&self, same_path: &[PathClaim]) -> Option<PathClaim> {
        let contends = |claim: &&PathClaim| !claim.entry.is_note() && self.note_before(claim) == Ok(None);
        best(&Vec::from_iter(same_path.iter().filter(contends).cloned())).cloned()
    }
}

impl Paths for PathTable {
    fn notes_above(&self, path: &RepoPath) -> Result<Vec<PathClaim>> {
        let above = path.directories().filter_map(|directory| self.0.get(&directory)).flatten();
        Ok(above.filter(|claim| claim.entry.is_note()).cloned().collect())
    }

    fn best_on(&self, path: &RepoPath) -> Result<Option<PathClaim>> {
        Ok(self.0.get(path).and_then(|claims| self.best_of(claims)))
    }

    fn first_beneath(&self, directory: &RepoPath, must_be_firm: bool) -> Result<Option<PathClaim>> {
        Ok(self
            .beneath(directory)
            .filter_map(|claims| self.best_of(claims))
            .find(|it| it.firm || !must_be_firm))
    }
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

    pub fn removers(&self, sought: &ogv_core::api::Removals) -> Result<ogv_core::api::Removers> {
        let found = self
            .with_state(self.find(&Target::File(sought.file))?, |it| it.removers(sought, None, &(), false))?;
        Ok(found.expect("only a quick search gives up"))
    }

    pub fn content(&self, target: &Target) -> Result<Content> {
        Ok(self.find(target)?.content.0.content())
    }

    /// The files of the tree within `scope`, in byte order of path.
    pub fn list(&self, scope: &RepoPath) -> Vec<(FileId, Entry)> {
        let paths = self.paths.0.range(scope.clone()..).map(|(path, _)| path);
        let paths =
            paths.take_while(|path| path.0.starts_with(&scope.0)).filter(|path| path.is_within(scope));
        paths
            .filter_map(|path| self.paths.holder(path))
            .map(|claim| (claim.file, claim.entry.clone()))
            .collect()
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

    /// `None` if there is no such claim.
    pub fn claim_state(&self, claim: OpId) -> Option<ClaimState> {
        self.claims.get(&claim).map(|claim| ClaimState::after(|step| claim.steps.contains(&step)))
    }

    /// What the driver of a pending claim finds in this repository. It tries every claim and path, as suits a test.
    pub fn verdict(&self, claim: OpId) -> Result<Verdict> {
        let Some(own) = self.claims.get(&claim) else { fail!(NotFound, "there is no claim {claim}") };
        let (mut verdict, mut then, mut changed) = (Verdict::default(), self.paths.clone(), BTreeSet::new());
        for (&id, file) in own.listed.keys().filter_map(|id| self.files.get_key_value(id)) {
            let (rivals, trial) =
                self.with_state(file, |state| Ok((state.rivals(claim)?, state.trial(claim)?)))?;
            verdict.rivals.extend(rivals);
            verdict.obstacles.extend(trial.obstacles.last().map(|&gravest| (id, gravest)));
            changed.extend(trial.changes.then_some(id));
            then.replace(file.names.0.claim(), trial.path_claim);
        }
        let paths = self.paths_claimed_by(claim)?;
        for (&id, other) in self.claims.iter().filter(|(id, _)| **id != claim) {
            if self.claim_state(id) == Some(ClaimState::Pending)
                && claims_clash(&paths, &self.paths_claimed_by(id)?, |file| {
                    self.files[&file].names.0.records.is_note
                })
            {
                verdict.rivals.insert((other.age, id));
            }
        }
        let before = |file: FileId| self.files[&file].names.0.claim();
        let files =
            then.0.values().flatten().map(|it| (before(it.file), it.clone(), changed.contains(&it.file)));
        for (file, obstacle) in path_obstacles(&self.paths, &then, files)? {
            verdict.obstacles.entry(file).and_modify(|it| *it = obstacle.max(*it)).or_insert(obstacle);
        }
        Ok(verdict)
    }

    fn paths_claimed_by(&self, claim: OpId) -> Result<Vec<(RepoPath, FileId)>> {
        let mut paths = Vec::new();
        for (&id, File { names: (names, archive), .. }) in
            self.claims[&claim].listed.keys().filter_map(|id| self.files.get_key_value(id))
        {
            paths.extend(names.paths_claimed_by(claim, archive)?.into_iter().map(|path| (path, id)));
        }
        Ok(paths)
    }

    /// What an operation does to each file, given the parts and claims before it.
    fn patches(&mut self, signed: &Signed) -> Vec<(FileId, Patch)> {
        let mut patches = Vec::from_iter(signed.patches());
        if signed.op.is_claimed() {
            self.claimed.insert(signed.id, signed.clone());
        }
        if let Some(age) = signed.age() {
            let listed = signed.listed(|op| self.claimed.get(&op));
            for (&file, edits) in &listed {
                let others = Vec::from_iter(edits.iter().copied().filter(|(_, edit)| edit.op != signed.id));
                patches.extend((!others.is_empty()).then(|| (file, Patch::listing(signed.id, age, others))));
            }
            self.claims.insert(signed.id, Claim { age, listed, steps: BTreeSet::new() });
        }
        if let Body::Step { claim, step } = signed.op.body
            && let Some(Claim { listed, steps, .. }) = self.claims.get_mut(&claim)
        {
            steps.insert(step);
            patches
                .extend(listed.iter().map(|(&file, edits)| (file, Patch::step(claim, step, edits.clone()))));
        }
        patches
    }

    fn count(&mut self, signed: &Signed) -> Result<()> {
        for (id, patch) in self.patches(signed) {
            let new = |kind| (Track::new(id, kind), MemoryArchive::default());
            let file = self.files.entry(id);
            let file = file
                .or_insert_with(|| File { names: new(TrackKind::Name), content: new(TrackKind::Content) });
            if patch.touches(TrackKind::Name) {
                let ((track, archive), patch) = (&mut file.names, patch.names_only());
                let old = track.claim();
                track.add(&patch, Receipt::default(), archive.push(patch.clone()), archive)?;
                self.paths.replace(old, track.claim());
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
            Target::Path(path) => self.paths.holder(path).map(|claim| claim.file),
        };
        id.and_then(|id| self.files.get(&id)).filter(|file| file.content.0.exists()).ok_or_else(|| {
            let message = match target {
                Target::File(id) => format!("there is no file with the id {id}"),
                Target::Path(path) => format!("there is no file at {path:?}"),
            };
            Error::new(Code::NotFound, message)
        })
    }

    fn with_state<T>(&self, file: &File, read: impl FnOnce(FileState) -> Result<T>) -> Result<T> {
        let File { names: (names, names_archive), content: (content, content_archive) } = file;
        let rival = names.claim().map(|own| self.paths.rival(&own)).transpose()?.flatten();
        read(FileState { names, content, rival: rival.as_ref(), names_archive, content_archive })
    }
}
