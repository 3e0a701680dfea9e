//! Which file each of Git's paths meant when the last import ended.
//!
//! That is the file which ogv had there, unless people had moved files about by then. Git knows of such a move only if
//! it has merged an export with it. Otherwise its path still means the file that an import last gave that path.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::{Filter, Summary, Target};
use ogv_core::{
    Code, Cut, Edit, EditId, Fate, FileId, FileView, OpId, RepoPath, Result, Signed, Token, Wanted,
};

use super::combine::holds;
use super::importer::Importer;
use super::resume::TAKE_BACK;
use super::touched::path_of;
use crate::export::trailers::exports_in;
use crate::source::{Change, Version};
use crate::{record, remote};

/// Operations that are fetched at a time, in a search of history.
const PAGE: usize = 64;

impl Importer<'_> {
    /// The file that has one of Git's paths, or was the last to have it.
    pub(super) async fn owner(&mut self, path: &RepoPath) -> Result<Option<FileId>> {
        self.settle_paths(vec![path.clone()]).await?;
        if let (None, Some((_, cut))) = (self.files.owner(path), &self.doubts.resumed)
            && let Some(file) = last_holder(&self.client.at(cut.clone()), path).await?
        {
            // Both sides made the same file, and then people moved or deleted it.
            if self.git.find(self.tree, path)?.is_some() && !self.is_elsewhere_in_git(file, path)? {
                self.reclaim(path, file)?;
            } else {
                self.files.had(path.clone(), file);
            }
        }
        Ok(self.files.owner(path))
    }

    /// Makes the reads that [`Importer::owner`] needs for the old paths of these changes, all at once.
    pub(super) async fn find_owners(&mut self, changes: &[Change]) -> Result<()> {
        self.settle_paths(changes.iter().flat_map(|change| &change.before).map(path_of).collect()).await
    }

    async fn settle_paths(&mut self, paths: Vec<RepoPath>) -> Result<()> {
        let Some((commit, cut)) = self.doubts.resumed.clone() else { return Ok(()) };
        let (then, tree, mut open) = (self.client.at(cut), self.git.tree(Some(commit))?, Vec::new());
        for path in paths {
            // One that this import has filled is beyond doubt.
            if !self.files.is_placed(&path) && self.doubts.settled.insert(path.clone()) {
                open.extend(self.git.find(tree, &path)?);
            }
        }
        let open = self.not_named_by_git(&then, open).await?;
        if open.is_empty() {
            return Ok(());
        }
        let export = self.earlier_export()?.map(|cut| self.client.at(cut));
        let exported = match &export {
            Some(export) => outlines(export, &open).await?,
            None => vec![None; open.len()],
        };
        for ((version, standing), exported) in open.iter().zip(outlines(&then, &open).await?).zip(exported) {
            let (standing, exported) = (standing.map(|view| view.file), exported.map(|view| view.file));
            if standing.is_some() && standing == exported {
                continue;
            }
            let path = &version.entry.path;
            let meant = match (self.named_by_git(&then, path).await?, exported.zip(export.as_ref())) {
                (Some((_, op)), Some((file, export))) if remote::has(export, op).await? => Some(file),
                (Some((file, _)), _) => Some(file),
                (None, _) => exported,
            };
            if let Some(file) = meant.filter(|file| Some(*file) != standing)
                && let Some(file) = self.in_place_of(&then, file, standing, version).await?
                && !self.is_elsewhere_in_git(file, path)?
            {
                self.reclaim(path, file)?;
            }
        }
        Ok(())
    }

    /// Notes that Git means `file` by this path. A side commit may have brought it into the stretch by an older one.
    fn reclaim(&mut self, path: &RepoPath, file: FileId) -> Result<()> {
        self.files.reclaim(path.clone(), file);
        if let Some(touched) = self.stretch.files.get_mut(&file) {
            if touched.exported.is_empty() && touched.path == touched.before.as_ref().map(path_of) {
                touched.path = Some(path.clone());
            }
            (touched.before, touched.is_diverged) = (self.git.find(self.tree, path)?, true);
        }
        Ok(())
    }

    /// Leaves out the files of Git's at whose paths ogv had one that an import had put there.
    async fn not_named_by_git(&self, then: &Client, files: Vec<Version>) -> Result<Vec<Version>> {
        if files.is_empty() {
            return Ok(files);
        }
        let namer = |view: FileView| {
            let source = view.source(view.named_by);
            source.vouched.as_ref().map(|_| (source.edit, source.edit == view.file.0))
        };
        let namers = Vec::from_iter(outlines(then, &files).await?.into_iter().map(|view| namer(view?)));
        let moves = namers.iter().flatten().filter(|(_, creates)| !creates).map(|(edit, _)| edit.op);
        let moves = then.operations(&Vec::from_iter(BTreeSet::from_iter(moves))).await?;
        let (moves, mut open) = (BTreeMap::from_iter(moves.iter().map(|(op, _)| (op.id, op))), Vec::new());
        for (file, namer) in files.into_iter().zip(namers) {
            let is_gits = match namer {
                Some((edit, creates)) => creates || self.is_gits_path(moves[&edit.op], &file.entry.path)?,
                None => false,
            };
            open.extend((!is_gits).then_some(file));
        }
        Ok(open)
    }

    /// Whether an operation that gives a file this path does so because its commit did. One that only changes the
    /// mode of a file that people have moved has their path.
    fn is_gits_path(&self, signed: &Signed, path: &RepoPath) -> Result<bool> {
        let commit = record::commit_of(&signed.op.labels).map(|(_, commit)| commit);
        let Some(commit) = commit.filter(|commit| self.git.has(*commit)) else { return Ok(false) };
        let commit = self.git.commit(commit)?;
        let Some(own) = self.git.find(commit.tree, path)? else { return Ok(false) };
        let find = |&parent: &ObjectId| self.git.find(self.git.tree(Some(parent))?, path);
        let earlier = commit.parents.iter().map(find).collect::<Result<Vec<_>>>()?;
        Ok(earlier.is_empty() || earlier.iter().any(|it| it.as_ref() != Some(&own)))
    }

    /// The file that an import has last given this path, and has not taken from it since, with that operation.
    async fn named_by_git(&self, then: &Client, path: &RepoPath) -> Result<Option<(FileId, OpId)>> {
        let mut imported = Vec::new();
        remote::scan(then, within(path), async |op| {
            let is_of_a_commit =
                op.vouched.is_some() && !record::is_visit(&op.labels) && op.message != TAKE_BACK;
            let number = record::commit_of(&op.labels).filter(|_| is_of_a_commit).map(|(number, _)| number);
            imported.extend(number.map(|number| (Reverse(number), op.id)));
            Ok(false)
        })
        .await?;
        imported.sort_unstable();
        let mut gone = BTreeSet::new();
        for page in imported.chunks(PAGE) {
            for (signed, _) in then.operations(&Vec::from_iter(page.iter().map(|found| found.1))).await? {
                // An import's parts only hold lines that are in no tree.
                for (index, edit) in (0..).zip(signed.op.edits()).filter(|_| !signed.op.is_claimed()) {
                    let file = edit.file(EditId { op: signed.id, index });
                    match edit.entry().map(|entry| &entry.path) {
                        _ if gone.contains(&file) => {}
                        Some(to) if !self.is_gits_path(&signed, to)? => {}
                        Some(to) if to == path => return Ok(Some((file, signed.id))),
                        Some(_) => _ = gone.insert(file),
                        None => {
                            gone.extend(matches!(edit, Edit::Name { change: Some(_), .. }).then_some(file))
                        }
                    }
                }
            }
        }
        Ok(None)
    }

    /// The file that Git means, if that is not `standing`. It is `file`, unless a decision has made another of that
    /// held new file, or both sides have made the change that put `standing` there.
    async fn in_place_of(
        &self,
        then: &Client,
        file: FileId,
        standing: Option<FileId>,
        gits: &Version,
    ) -> Result<Option<FileId>> {
        let (view, bytes) = match remote::view(self.client, file).await {
            Err(error) if error.code == Code::NotFound => return Ok(None),
            view => (view?, self.git.blob(gits.blob)?),
        };
        if let Some(winner) = self.winner_over(&view).await? {
            // The decision may have put its lines in the file that has the path.
            let own = BTreeSet::from_iter(view.authors(&view.lines).map(|writer| writer.edit));
            let is_heir =
                holds(&winner, &bytes) || winner.authors(&winner.lines).any(|it| own.contains(&it.edit));
            return Ok(Some(if is_heir { winner.file } else { file }));
        }
        Ok(match standing {
            _ if view.gaps.is_empty() && view.open_conflicts == 0 => {
                let occupant = self.files.occupant(&gits.entry.path);
                if self.is_dropped(&view, occupant, &bytes).await? { Some(file) } else { occupant }
            }
            Some(standing)
                if !view.gaps.is_empty()
                    && !holds(&view, &bytes)
                    && holds(&remote::view(then, standing).await?, &bytes) =>
            {
                None
            }
            _ => Some(file),
        })
    }

    /// The file that has a deleted one's last path, if a decision between the two is what deleted that.
    pub(super) async fn winner_over(&self, view: &FileView) -> Result<Option<FileView>> {
        let (deleter, occupant) = (view.source(view.named_by), self.files.standing_at(&view.last_entry.path));
        let is_deleted = view.entry.is_none() && !view.gaps.is_empty() && deleter.vouched.is_none();
        let Some(occupant) = occupant.filter(|it| is_deleted && it.0.op != deleter.edit.op) else {
            return Ok(None);
        };
        let decision = self.client.operation(deleter.edit.op).await?;
        if !decision.op.files(decision.id).contains(&occupant) {
            return Ok(None);
        }
        remote::view(self.client, occupant).await.map(Some)
    }

    /// Whether the decision on a held new file with these bytes has left the `occupant` of its path without them.
    async fn is_dropped(&self, held: &FileView, occupant: Option<FileId>, bytes: &[u8]) -> Result<bool> {
        let Some(occupant) = occupant else { return Ok(false) };
        let (creation, view) = (held.file.0, remote::view(self.client, occupant).await?);
        if holds(&view, bytes) || view.authors(&view.lines).any(|writer| writer.vouched.is_some()) {
            return Ok(false);
        }
        let wanted = Wanted { lines: Some(0..0), fates: vec![creation.op], ..Wanted::default() };
        let fates = self.client.read(Target::File(held.file), wanted).await?.fates;
        let Some(&(_, Fate::Settled(decision))) = fates.iter().find(|(edit, _)| *edit == creation) else {
            return Ok(false);
        };
        let decision = self.client.operation(decision.op).await?;
        Ok(!decision.op.files(decision.id).contains(&occupant))
    }

    /// Whether another of Git's paths is known to mean this file.
    fn is_elsewhere_in_git(&self, file: FileId, path: &RepoPath) -> Result<bool> {
        let is_known = |other: &&RepoPath| *other != path && self.files.is_placed(other);
        self.files
            .path(file)
            .filter(is_known)
            .map_or(Ok(false), |other| Ok(self.git.find(self.tree, other)?.is_some()))
    }

    /// The cut of the newest export among the commits that have been imported or passed over.
    pub(super) fn newest_export(&mut self) -> Result<Option<Token>> {
        self.export.clone().map_or_else(|| self.earlier_export(), |cut| Ok(Some(cut)))
    }

    /// The same, with all that it rests on.
    pub(super) async fn exported_cut(&mut self) -> Result<Option<Cut>> {
        if let Some(token) =
            self.newest_export()?.filter(|it| self.export_cut.as_ref().is_none_or(|(known, _)| known != it))
        {
            self.export_cut = Some((token.clone(), self.client.at(token).cut().await?.0));
        }
        Ok(self.export_cut.as_ref().map(|(_, cut)| cut.clone()))
    }

    /// The newest export of earlier imports.
    fn earlier_export(&mut self) -> Result<Option<Token>> {
        if let (None, Some((commit, _))) = (&self.doubts.export, self.doubts.resumed.clone()) {
            let exports = exports_in(self.git, self.client.signer().repository, commit)?;
            self.doubts.export = Some(exports.into_iter().rev().find_map(|(_, cut)| self.cut_here(cut)));
        }
        Ok(self.doubts.export.clone().flatten())
    }
}

/// The files that a cut has at the paths of these.
pub(super) async fn outlines(exact: &Client, files: &[Version]) -> Result<Vec<Option<FileView>>> {
    let reads =
        files.iter().map(|it| (Target::Path(path_of(it)), Wanted { lines: Some(0..0), ..Wanted::default() }));
    let found = |view: Result<FileView>| match view {
        Err(error) if matches!(error.code, Code::NotFound | Code::Invalid) => Ok(None),
        view => view.map(Some),
    };
    exact.read_each(reads.collect()).await?.into_iter().map(found).collect()
}

fn within(path: &RepoPath) -> Filter {
    Filter { scope: Some(path.clone()), ..Filter::default() }
}

/// Searches history for the file that was moved away from `path`, or deleted there.
pub(super) async fn last_holder(client: &Client, path: &RepoPath) -> Result<Option<FileId>> {
    // An imported file is a better guess than one that somebody made, and the newer the better.
    best_holder(client, path, |op| Some((op.vouched.is_some(), op.position.number))).await
}

/// Searches history for the last file that was given `path` by this time.
pub(super) async fn holder_by(client: &Client, path: &RepoPath, stamp: u64) -> Result<Option<FileId>> {
    best_holder(client, path, |op| (op.stamp <= stamp).then_some((op.stamp, op.position.number))).await
}

/// Whether any operation has given this path to this file.
pub(super) async fn has_had(client: &Client, path: &RepoPath, file: FileId) -> Result<bool> {
    let operations = match remote::operations_on(client, file).await {
        Err(error) if error.code == Code::NotFound => return Ok(false),
        found => found?,
    };
    Ok(operations.iter().any(|signed| {
        (0..).zip(signed.op.edits()).any(|(index, edit)| {
            edit.file(EditId { op: signed.id, index }) == file
                && edit.entry().is_some_and(|to| to.path == *path)
        })
    }))
}

/// The file that was given `path` by the operation with the highest rank.
async fn best_holder<Rank: Ord>(
    client: &Client,
    path: &RepoPath,
    rank: impl Fn(&Summary) -> Option<Rank>,
) -> Result<Option<FileId>> {
    let mut candidates = Vec::new();
    remote::scan(client, within(path), async |summary| {
        candidates.extend(rank(&summary).map(|rank| (rank, summary.id)));
        Ok(false)
    })
    .await?;
    candidates.sort_unstable_by(|a, b| b.cmp(a));
    for page in candidates.chunks(PAGE) {
        for (signed, _) in client.operations(&Vec::from_iter(page.iter().map(|found| found.1))).await? {
            // An import's parts only hold lines that are in no tree.
            if signed.op.vouched.is_some() && signed.op.is_claimed() {
                continue;
            }
            let mut edits = (0..).zip(signed.op.edits());
            if let Some((index, edit)) =
                edits.find(|(_, edit)| edit.entry().is_some_and(|to| to.path == *path))
            {
                return Ok(Some(edit.file(EditId { op: signed.id, index })));
            }
        }
    }
    Ok(None)
}
