//! Exports that come back, once Git has merged them.
//!
//! Their changes are in ogv already, and people may have gone on from them or taken them back. So they are not
//! imported. Instead, what Git has done to a file is measured from the exported version.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Code, FileView, RepoPath, Result, Token, Wanted, split_lines};
use ogv_edit::{Grain, diff_lines, is_binary, merge};

use super::combine::{Snapshot, is_exported_as, pick};
use super::importer::Importer;
use super::owners::{has_had, holder_by, last_holder, outlines};
use super::resume;
use super::squashes::Squash;
use super::survival::{has_all_of, has_work_of};
use super::touched::{Exported, Touched, path_of};
use crate::export::trailers::{cut_of_export, exports_in, operations_of};
use crate::source::{Change, Commit, Git, Version};
use crate::{record, remote};

impl Importer<'_> {
    /// Notes this commit if it is an export from this repository, whose changes are here. Returns whether so.
    pub(super) async fn note_export(&mut self, commit: &Commit) -> Result<bool> {
        let repository = self.client.signer().repository;
        let is_listed = || {
            let exports = match &mut self.exports {
                Some(exports) => exports,
                unread => unread
                    .insert(exports_in(self.git, repository, self.tip)?.into_iter().map(|it| it.0).collect()),
            };
            Ok(exports.contains(&commit.id))
        };
        let Some((cut, _)) = cut_of_export(commit, repository, is_listed)? else { return Ok(false) };
        let cut = self.cut_here(cut);
        if cut.is_none() && !has_work_of(self.client, self.git, commit).await? {
            return Ok(false);
        }
        for (earlier, cut) in std::mem::take(&mut self.passed) {
            let is_within = commit.parents.contains(&earlier) || self.git.is_ancestor(earlier, commit.id)?;
            self.passed.extend((!is_within).then_some((earlier, cut)));
        }
        self.export = cut.clone().or(self.export.take());
        self.passed.push((commit.id, cut));
        Ok(true)
    }

    /// A cluster that was restored from a backup has the same packs.
    pub(super) fn cut_here(&self, cut: Token) -> Option<Token> {
        self.cut.covers(&cut.packs).then(|| Token { cluster: self.client.token().cluster, ..cut })
    }

    /// For an export whose operations came in a bundle: the cut that ends with them here, and the earliest and the latest
    /// time at which its own can have ended.
    async fn moment_of(&self, export: ObjectId) -> Result<(Option<Client>, [u64; 2])> {
        let commit = self.git.commit(export)?;
        let ops = self.client.operations(&operations_of(&commit)).await?;
        let last = ops.iter().map(|(it, _)| it.op.stamp).max().unwrap_or(0);
        // An imported operation has Git's date, which may be older than others in the cut.
        let written =
            u64::try_from(commit.committer.seconds).unwrap_or(0).saturating_add(1).saturating_mul(1000);
        let latest = if ops.iter().any(|(it, _)| it.op.vouched.is_some()) { written.max(last) } else { last };
        let packs = ops.iter().map(|(_, receipt)| receipt.position).filter(|it| it.number > 0).collect();
        Ok((Some(self.client.at(Token { packs, ..self.client.token() })), [last, latest]))
    }

    /// Brings the files that an export has changed into the stretch. Without its cut, they are found by the paths
    /// that they had at its time. With `only`, Git has taken no more of it than those paths.
    /// Returns the paths at which it has people's work.
    pub(super) async fn absorb(
        &mut self,
        export: ObjectId,
        cut: Option<Token>,
        only: Option<&Squash>,
    ) -> Result<BTreeSet<RepoPath>> {
        let base = self.last.map(|last| self.git.merge_base(last, export)).transpose()?.flatten();
        let mut changes = self.git.changes(self.git.tree(base)?, self.git.tree(Some(export))?)?.files;
        changes.retain(|change| only.is_none_or(|it| it.paths.contains(change.path())));
        let progress = match &cut {
            Some(cut) => record::progress(&self.client.at(cut.clone())).await?,
            None => record::Progress::default(),
        };
        let is_older = cut.is_some() && progress.last.as_ref().map(|it| it.commit) == base;
        // While a commit is held, an export has later imports without descending from them. Those are Git's own work.
        if let Some(imported) = progress.last
            && Some(imported.commit) != base
            && self.git.has(imported.commit)
        {
            let own =
                self.git.changes(self.git.tree(Some(imported.commit))?, self.git.tree(Some(export))?)?.files;
            let own = BTreeSet::from_iter(own.iter().map(Change::path));
            changes.retain(|change| own.contains(change.path()));
        }
        self.skip_reverted((base, export), &mut changes)?;
        let changes = if cut.is_some() { changes } else { self.git.with_moves(changes)? };
        let paths = changes.iter().flat_map(|change| &change.after).map(path_of);
        let reads = paths.map(|path| (Target::Path(path), Wanted { lines: Some(0..0), ..Wanted::default() }));
        let reader = cut.clone().map_or(self.client.clone(), |cut| self.client.at(cut));
        let mut views = reader.read_each(reads.collect()).await?.into_iter();
        self.find_owners(&changes).await?;
        let (mut left, mut arrived) = (Vec::new(), Vec::new());
        let (then, [earliest, latest]) =
            if cut.is_some() { (None, [u64::MAX; 2]) } else { self.moment_of(export).await? };
        let versions = Vec::from_iter(changes.iter().filter_map(|change| change.after.clone()));
        let mut holders = match &then {
            Some(then) => outlines(then, &versions).await?.into_iter(),
            None => Default::default(),
        };
        let named = |view: &FileView| view.source(view.named_by).stamp;
        for Change { before, after } in changes {
            let view = after.as_ref().map(|_| views.next().expect("each was read"));
            let mut owner = match &before {
                Some(old) => self.owner(&old.entry.path).await?,
                None => None,
            };
            // Since the export's base, Git may have given the path to another file.
            let standing = view.iter().flatten().next().map(|view| view.file);
            if let (Some(old), Some(file), Some(_)) = (&before, owner, &cut)
                && standing != owner
                && self.git.find(self.tree, &old.entry.path)?.as_ref() != Some(old)
                && !has_had(&reader, &old.entry.path, file).await?
            {
                owner = standing.or(last_holder(&reader, &old.entry.path).await?).or(owner);
            }
            left.extend(owner.zip(before));
            let Some((new, view)) = after.zip(view) else { continue };
            // Stamps can mislead, as a change may be sent long after it was signed. So can that cut, if it has work which the
            // bundle lacks.
            if let Some((then, holder)) = then.as_ref().zip(holders.next().flatten())
                && standing != Some(holder.file)
                && is_exported_as(&remote::view(then, holder.file).await?, &self.git.blob(new.blob)?)
            {
                arrived.push((holder.file, new));
                continue;
            }
            let file = match view {
                Ok(view) if named(&view) <= earliest => Some(view.file),
                _ if cut.is_none() && owner.is_some() => owner,
                Ok(view) => holder_by(self.client, &new.entry.path, latest).await?.or(Some(view.file)),
                Err(error) if error.code != Code::NotFound => return Err(error),
                Err(_) if cut.is_some() => None,
                Err(_) => match holder_by(self.client, &new.entry.path, latest).await? {
                    None => last_holder(self.client, &new.entry.path).await?,
                    found => found,
                },
            };
            arrived.extend(file.map(|file| (file, new)));
        }
        let all = BTreeSet::from_iter(left.iter().chain(&arrived).map(|(file, _)| *file));
        // What an import did and then took back is Git's work, which the tree still lacks.
        let mut own = &all - &resume::taken_back(self.client, &progress.unfinished).await?;
        if let Some(guess) = only.filter(|it| it.is_guess) {
            self.outbox.settle().await?;
            let versions =
                [&left, &arrived].map(|files| BTreeMap::from_iter(files.iter().map(|(id, it)| (*id, it))));
            let reads = own.iter().map(|&file| (Target::File(file), Wanted::default()));
            for view in self.client.read_all(reads.collect()).await? {
                let [before, after] = versions.each_ref().map(|it| it.get(&view.file).copied().cloned());
                let is_there = has_all_of(self.client, self.git, &view, &Change { before, after }).await?;
                if !is_there {
                    self.stretch.taken_back.insert(view.file);
                }
                if !is_there || !guess.is_exact {
                    own.remove(&view.file);
                }
            }
        }
        for files in [&mut left, &mut arrived] {
            files.retain(|(file, _)| own.contains(file));
        }
        let paths = left.iter().chain(&arrived).map(|(_, version)| path_of(version)).collect();
        self.touch(own.clone()).await?;
        let earlier =
            self.stretch.files.values().flat_map(|file| &file.exported).filter(|it| !it.is_left_over);
        for earlier in BTreeSet::from_iter(earlier.map(|it| it.commit)) {
            if self.git.is_ancestor(earlier, export)? {
                let covered =
                    self.stretch.files.iter_mut().filter(|(id, _)| only.is_none() || own.contains(id));
                covered.for_each(|(_, file)| file.exported.retain(|it| it.commit != earlier));
            }
        }
        for (id, old) in left {
            let file = self.stretch.files.get_mut(&id).expect("it was touched");
            (file.path, file.is_diverged) = (None, true);
            file.exported.push(Exported {
                commit: export,
                base: Some(old),
                version: None,
                is_left_over: false,
                is_older,
            });
        }
        for (id, new) in arrived {
            let file = self.stretch.files.get_mut(&id).expect("it was touched");
            let base = file.exported.pop_if(|it| it.commit == export).and_then(|it| it.base);
            self.stretch.named.insert(path_of(&new), id);
            // If only Git has moved it, what Git has at its old path is another file.
            let has_stayed = base.as_ref().is_some_and(|base| base.entry.path == new.entry.path);
            let is_reused = has_stayed && self.git.find(self.tree, &new.entry.path)?.is_some();
            let place = file.before.as_ref().filter(|_| is_reused).unwrap_or(&new);
            (file.path, file.is_diverged) = (Some(path_of(place)), true);
            file.exported.push(Exported {
                commit: export,
                base,
                version: Some(new),
                is_left_over: false,
                is_older,
            });
        }
        Ok(paths)
    }
}

impl Touched {
    pub fn is_left_over(&self) -> bool {
        self.exported.iter().any(|it| it.is_left_over)
    }

    /// The last version that both Git and ogv have had: the last exact commit's, with what exports have brought.
    /// `next` is the version that Git has made of them.
    pub fn shared(&self, git: &Git, next: Option<&Version>) -> Result<Snapshot> {
        let next =
            git.snapshot(next.filter(|_| !self.exported.is_empty()))?.map(|it| it.1).unwrap_or_default();
        let (imported, standing) = (git.snapshot(self.before.as_ref())?, &self.start.view.lines.text);
        self.exported.iter().try_fold(imported, |shared, it| it.merged_with(git, shared, [standing, &next]))
    }
}

impl Exported {
    pub fn merged_with(
        &self,
        git: &Git,
        imported: Snapshot,
        [standing, next]: [&[u8]; 2],
    ) -> Result<Snapshot> {
        let (old, exported) = (git.snapshot(self.base.as_ref())?, git.snapshot(self.version.as_ref())?);
        let old = old.filter(|_| !self.is_left_over);
        let (Some(old), Some(imported), Some((entry, bytes))) = (old, imported, &exported) else {
            return Ok(exported);
        };
        let path = pick(&old.0.path, &imported.0.path, &entry.path).unwrap_or(&entry.path).clone();
        let mode = *pick(&old.0.mode, &imported.0.mode, &entry.mode).unwrap_or(&entry.mode);
        let merged = merge(&old.1, &imported.1, bytes, Grain::Apart).unwrap_or_else(|| {
            despite_clashes(
                &old.1,
                &imported.1,
                bytes,
                [standing].into_iter().chain(self.is_older.then_some(next)),
            )
        });
        Ok(Some((ogv_core::Entry { path, mode }, merged.into())))
    }
}

/// The export with the imported changes that do not clash with it. Where they do, it has the export's lines, and those
/// imported ones that stand beside them in one of the `later` versions.
fn despite_clashes<'a>(
    base: &[u8],
    imported: &[u8],
    exported: &[u8],
    later: impl Iterator<Item = &'a [u8]>,
) -> Vec<u8> {
    if [base, imported, exported].into_iter().any(is_binary) {
        return exported.to_vec();
    }
    let [gits, own] = [imported, exported].map(|text| Vec::from_iter(split_lines(text)));
    let (changes, mut splices, mut clashes) = (diff_lines(base, exported), Vec::new(), Vec::new());
    for ogv_edit::Change { before, after } in diff_lines(base, imported) {
        let earlier = changes.partition_point(|it| it.before.end < before.start);
        match &changes[earlier..changes.partition_point(|it| it.before.start <= before.end)] {
            [] => {
                let (from, to) = changes[..earlier].last().map_or((0, 0), |it| (it.before.end, it.after.end));
                splices.push((before.start - from + to..before.end - from + to, gits[after].to_vec()));
            }
            met => clashes.push((met[0].after.start..=met[met.len() - 1].after.end, &gits[after])),
        }
    }
    let mut found = BTreeSet::new();
    for version in later {
        let (now, first) = (Vec::from_iter(split_lines(version)), splices.len());
        for added in diff_lines(exported, version).into_iter().filter(|it| it.before.is_empty()) {
            let beside = clashes.iter().filter(|(stretch, _)| stretch.contains(&added.before.start));
            let kept =
                BTreeSet::from_iter(beside.flat_map(|(_, lines)| *lines).filter(|it| !found.contains(*it)));
            let lines = Vec::from_iter(now[added.after].iter().filter(|line| kept.contains(line)).copied());
            splices.extend((!lines.is_empty()).then_some((added.before, lines)));
        }
        found.extend(splices[first..].iter().flat_map(|(_, lines)| lines).copied());
    }
    splices.sort_by_key(|(at, _)| at.start);
    let (mut lines, mut done) = (Vec::new(), 0);
    for (at, new) in splices {
        lines.extend(own[done..at.start].iter().copied().chain(new));
        done = at.end;
    }
    lines.extend(&own[done..]);
    lines.concat()
}
