//! Writes ogv's files as Git's trees.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};

use bytes::Bytes;
use futures::TryStreamExt;
use gix::ObjectId;
use gix::bstr::ByteSlice;
use gix::objs::Kind;
use gix::objs::tree::{Editor, EntryKind};
use ogv_client::{CheckedOut, Client};
use ogv_core::api::{Changed, Content, Target};
use ogv_core::{Blob, Code, Entry, Error, FileId, Mode, RepoPath, Result, Token, Wanted, fail};
use rayon::prelude::*;

use super::attributes::{self, Attributes, Rule};
use super::fsck;
use super::objects::{Objects, Place};
use crate::source::{self, Changes, Explain, Git, Version};
use crate::{lfs, remote};

/// Fewer are not worth handing over.
const FILES_PER_THREAD: usize = 16;

pub struct Trees<'a> {
    git: &'a Git,
    /// The branch's, before this export.
    tip: Option<ObjectId>,
    pub objects: Objects,
    /// For the threads that write blobs.
    shared: gix::ThreadSafeRepository,
    /// Those that it has written, which cannot be read from Git yet.
    attribute_blobs: BTreeMap<ObjectId, Bytes>,
    /// How many files it has written.
    pub files: usize,
    /// The files that it has left out, as their bytes are not what their authors said.
    pub false_blobs: BTreeSet<RepoPath>,
    /// The files that Git would reject, and why. Each stays as the last tree has it.
    pub rejected: BTreeMap<RepoPath, Error>,
    /// The files that are so in the tree that it goes on from, or has written since.
    pub stale: BTreeSet<FileId>,
    /// What differs between two cuts, if that was asked ahead.
    pub foreseen: Option<([Token; 2], Vec<Changed>)>,
    /// The last tree that it has written.
    last: Option<ObjectId>,
}

/// One tree that is being made from another.
struct Making {
    start: ObjectId,
    /// The tree of the last imported commit.
    imported: ObjectId,
    attributes: Attributes,
    /// Those that `start` lacks.
    attribute_files: BTreeMap<RepoPath, Bytes>,
    removed: Vec<RepoPath>,
    /// Where the files that it moves came from, by their new paths.
    origins: BTreeMap<RepoPath, RepoPath>,
    written: Vec<(Entry, ObjectId)>,
}

fn is_attributes(entry: &Entry) -> bool {
    entry.mode != Mode::Symlink && entry.path.0.rsplit_str("/").next() == Some(attributes::FILE.as_bytes())
}

/// Whether these changes may alter how files that they do not touch are stored.
pub fn changes_attributes(changed: &[Changed]) -> bool {
    changed.iter().flat_map(|it| it.before.iter().chain(&it.after)).any(is_attributes)
}

fn origins(changed: &[Changed]) -> BTreeMap<RepoPath, RepoPath> {
    let both = changed.iter().filter_map(|it| it.after.as_ref().zip(it.before.as_ref()));
    both.filter(|(new, old)| new.path != old.path)
        .map(|(new, old)| (new.path.clone(), old.path.clone()))
        .collect()
}

pub fn arrivals(changed: &[Changed]) -> Vec<(FileId, Entry)> {
    changed.iter().filter_map(|changed| Some((changed.file, changed.after.clone()?))).collect()
}

impl<'a> Trees<'a> {
    pub fn new(git: &'a Git, tip: Option<ObjectId>) -> Result<Self> {
        Ok(Self {
            git,
            tip,
            objects: Objects::of(&git.repo)?,
            shared: git.repo.clone().into_sync(),
            attribute_blobs: BTreeMap::new(),
            files: 0,
            false_blobs: BTreeSet::new(),
            rejected: BTreeMap::new(),
            stale: BTreeSet::new(),
            foreseen: None,
            last: None,
        })
    }

    /// The tree of the client's cut. Given an earlier cut with its tree, it reads only what has changed.
    pub async fn write_cut(
        &mut self,
        exact: &Client,
        earlier: Option<(ObjectId, &Token)>,
        imported: Option<ObjectId>,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<ObjectId> {
        let changed = match earlier {
            Some((tree, cut)) => Some((tree, self.changed(exact, cut).await?)),
            None => None,
        };
        let (mut making, files) = match changed.as_ref().filter(|(_, changed)| !changes_attributes(changed)) {
            Some((tree, changed)) => {
                let (making, mut files) = (self.making(*tree, imported, changed)?, arrivals(changed));
                for file in std::mem::take(&mut self.stale) {
                    let wanted = Wanted { lines: Some(0..0), ..Wanted::default() };
                    match exact.read(Target::File(file), wanted).await {
                        Err(error) if error.code == Code::NotFound => {}
                        view => files.extend(view?.entry.map(|entry| (file, entry))),
                    }
                }
                (making, files)
            }
            None => {
                self.stale.clear();
                let (mut making, files) =
                    (self.making(self.git.tree(None)?, imported, &[])?, remote::tree(exact).await?);
                making.origins.extend(changed.iter().flat_map(|(_, changed)| origins(changed)));
                let wanted = files.iter().filter(|(_, entry)| is_attributes(entry)).cloned().collect();
                for CheckedOut { entry, content, .. } in exact.fetch(wanted).try_concat().await? {
                    making.attribute_files.extend(if let Content::Text(text) = content {
                        Some((entry.path, text))
                    } else {
                        None
                    });
                }
                (making, files)
            }
        };
        let (total, mut batches) = (files.len() as u64, exact.fetch(files));
        while let Some(batch) = batches.try_next().await? {
            self.write_blobs(exact, &mut making, &batch).await?;
            progress(making.written.len() as u64, total);
        }
        self.finish(making, true)
    }

    pub async fn changed(&mut self, exact: &Client, since: &Token) -> Result<Vec<Changed>> {
        match self.foreseen.take_if(|(cuts, _)| *cuts == [since.clone(), exact.token()]) {
            Some((_, changed)) => Ok(changed),
            None => remote::changed(exact, since).await,
        }
    }

    /// `start` with changes that touch no attribute file. `files` is what they bring.
    pub async fn write_changes(
        &mut self,
        client: &Client,
        start: ObjectId,
        imported: Option<ObjectId>,
        changed: &[Changed],
        files: &[CheckedOut],
    ) -> Result<ObjectId> {
        let mut making = self.making(start, imported, changed)?;
        self.write_blobs(client, &mut making, files).await?;
        let frees_a_path = !making.removed.is_empty();
        self.finish(making, frees_a_path)
    }

    fn making(&mut self, start: ObjectId, imported: Option<ObjectId>, changed: &[Changed]) -> Result<Making> {
        changed.iter().for_each(|it| _ = self.stale.remove(&it.file));
        let leaves =
            |it: &&Changed| it.before.as_ref().map(|old| &old.path) != it.after.as_ref().map(|new| &new.path);
        let removed = changed.iter().filter(leaves).filter_map(|it| Some(it.before.clone()?.path)).collect();
        let (imported, attributes) = (self.git.tree(imported)?, Attributes::new()?);
        Ok(Making {
            start,
            imported,
            attributes,
            attribute_files: BTreeMap::new(),
            removed,
            origins: origins(changed),
            written: Vec::new(),
        })
    }

    fn finish(&mut self, making: Making, may_uncover: bool) -> Result<ObjectId> {
        self.files += making.written.len();
        let written = making
            .written
            .into_iter()
            .map(|(Entry { path, mode }, blob)| (path, source::kind_of(mode), blob));
        let tree = self.edit(making.start, making.removed, written.collect())?;
        // The repository may lack the last imported commit. The branch then has what ogv does not carry.
        let (empty, models) = (self.git.tree(None)?, [making.imported, self.git.tree(self.tip)?]);
        let tree = match models.into_iter().find(|model| may_uncover && *model != empty) {
            Some(model) => self.with_what_was_left_out(tree, model)?,
            None => tree,
        };
        self.last = Some(tree);
        Ok(tree)
    }

    /// Gives `tree` the submodules and refused files of `imported`, wherever no file of ours is in their way. Merging
    /// an export that lacks them would delete them in Git.
    fn with_what_was_left_out(&self, tree: ObjectId, imported: ObjectId) -> Result<ObjectId> {
        let left_out = |changes: Changes| {
            let refused = changes.refused.into_iter().map(|it| (it.path, it.entry.0, it.entry.1));
            let submodules = changes.submodules.into_iter().map(|(path, id)| (path, EntryKind::Commit, id));
            Vec::from_iter(refused.chain(submodules))
        };
        let outdated = left_out(self.git.changes_with_keys(imported, tree)?);
        let tree = self.edit(tree, outdated.into_iter().map(|it| it.0).collect(), Vec::new())?;
        let (mut lacked, mut wanted) = (self.git.changes_with_keys(tree, imported)?, Vec::new());
        for change in lacked.files.iter_mut().filter(|change| change.before.is_none()) {
            lacked.refused.extend(self.git.take_key(&mut change.after)?);
        }
        for each @ (path, ..) in &left_out(lacked) {
            let files_above = path
                .directories()
                .map(|above| source::find(&self.git.repo, tree, &above))
                .collect::<Result<Vec<_>>>()?;
            let is_free = files_above.iter().all(Option::is_none) && !self.git.has_path(tree, path)?;
            wanted.extend((is_free && path.0.split_str("/").all(fsck::allows_name)).then(|| each.clone()));
        }
        self.edit(tree, Vec::new(), wanted)
    }

    /// The tree of an earlier export, without the keys that it kept for Git and that Git has since changed or removed.
    pub fn without_old_keys(&self, export: ObjectId, imported: ObjectId) -> Result<ObjectId> {
        let (tree, then) = (self.git.tree(Some(export))?, self.git.merge_base(export, imported)?);
        let mut removed = Vec::new();
        for old in self.git.changes(self.git.tree(Some(imported))?, self.git.tree(then)?)?.refused {
            let is_kept =
                source::find(&self.git.repo, tree, &old.path)?.is_some_and(|it| it.blob == old.entry.1);
            removed.extend(is_kept.then_some(old.path));
        }
        self.edit(tree, removed, Vec::new())
    }

    fn edit(
        &self,
        tree: ObjectId,
        removed: Vec<RepoPath>,
        added: Vec<(RepoPath, EntryKind, ObjectId)>,
    ) -> Result<ObjectId> {
        if removed.is_empty() && added.is_empty() && !tree.is_empty_tree() {
            return Ok(tree);
        }
        let failed = || format!("cannot write a tree to {}", self.git.repo.path().display());
        let repo = &self.git.repo;
        let root = repo.find_tree(tree).explain(failed)?.decode().explain(failed)?.into();
        let mut editor = Editor::new(root, &repo.objects, repo.object_hash());
        for path in removed {
            editor.remove(path.0.split_str("/")).explain(failed)?;
        }
        for (path, kind, id) in added {
            editor.upsert(path.0.split_str("/"), kind, id).explain(failed)?;
        }
        editor.write(|tree| self.objects.write(repo, tree))
    }

    async fn write_blobs(
        &mut self,
        client: &Client,
        making: &mut Making,
        files: &[CheckedOut],
    ) -> Result<()> {
        let read = |path: &RepoPath| match source::find(&self.git.repo, making.start, path)?
            .filter(|it| is_attributes(&it.entry))
        {
            Some(file) => self
                .attribute_blobs
                .get(&file.blob)
                .cloned()
                .map_or_else(|| self.git.blob(file.blob), Ok)
                .map(Some),
            None => Ok(making.attribute_files.get(path).cloned()),
        };
        let trees = [making.imported, self.git.tree(self.tip)?];
        let (mut texts, mut blobs) = (Vec::new(), Vec::new());
        for CheckedOut { entry, content, .. } in files {
            let rule = if entry.mode == Mode::Symlink {
                Rule::default()
            } else {
                making.attributes.rule(&entry.path, read)?
            };
            match content {
                Content::Text(text) => texts.push((entry, rule, text)),
                Content::Blob(blob) => match self.write_large(client, trees, entry, &rule, blob).await {
                    Err(cause) if cause.code == Code::Corrupt => {
                        making.removed.push(entry.path.clone());
                        self.false_blobs.insert(entry.path.clone());
                    }
                    id => blobs.push((entry, id, Bytes::new())),
                },
            }
        }
        let (shared, objects) = (&self.shared, &self.objects);
        let written = texts.par_iter().with_min_len(FILES_PER_THREAD).map_init(
            || shared.to_thread_local(),
            |repo, (entry, rule, text)| {
                (*entry, write(objects, repo, trees, entry, rule, text), Bytes::clone(text))
            },
        );
        blobs.par_extend(written);
        for (entry, blob, text) in blobs {
            self.attribute_blobs
                .extend(blob.as_ref().ok().filter(|_| is_attributes(entry)).map(|id| (*id, text)));
            match blob {
                Err(cause) if cause.code == Code::Invalid => {
                    let last = self.last.map_or_else(|| self.git.tree(self.tip), Ok)?;
                    let old = source::find(
                        &self.git.repo,
                        last,
                        making.origins.get(&entry.path).unwrap_or(&entry.path),
                    )?;
                    making
                        .written
                        .extend(old.map(|old| (Entry { path: entry.path.clone(), ..old.entry }, old.blob)));
                    self.stale.extend(files.iter().find(|it| it.entry == *entry).map(|it| it.file));
                    self.rejected.insert(entry.path.clone(), cause);
                }
                blob => making.written.push((entry.clone(), blob?)),
            }
        }
        Ok(())
    }

    /// It is never all in memory, unless Git has a rule for its text.
    async fn write_large(
        &self,
        client: &Client,
        trees @ [imported, _]: [ObjectId; 2],
        entry: &Entry,
        rule: &Rule,
        blob: &Blob,
    ) -> Result<ObjectId> {
        let (repo, mut file, mut chunks) = (&self.git.repo, self.objects.scratch()?, client.blob(blob));
        let mut rule = rule.clone();
        while let Some(chunk) = chunks.try_next().await? {
            file.write_all(&chunk)?;
            rule = rule.given_part(&chunk);
        }
        let id = self.objects.hash_file(repo, &file, blob.size)?;
        if is_in(repo, imported, entry, id)? {
            Ok(id)
        } else if rule.is_lfs {
            self.objects.write_blob(
                repo,
                Place { trees, path: &entry.path },
                self.objects.write_to_lfs(file)?.as_bytes(),
            )
        } else if rule == Rule::default() && !fsck::reads(entry) {
            self.objects
                .write_file(repo, Place { trees, path: &entry.path }, &file, blob.size, id)
                .map(|()| id)
        } else {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            write(&self.objects, repo, trees, entry, &rule, &bytes)
        }
    }
}

fn is_in(repo: &gix::Repository, tree: ObjectId, entry: &Entry, blob: ObjectId) -> Result<bool> {
    Ok(source::find(repo, tree, &entry.path)? == Some(Version { entry: entry.clone(), blob }))
}

/// `trees` are those of the last imported commit and of the branch's tip.
fn write(
    objects: &Objects,
    repo: &gix::Repository,
    trees @ [imported, _]: [ObjectId; 2],
    entry: &Entry,
    rule: &Rule,
    bytes: &[u8],
) -> Result<ObjectId> {
    let committed = || {
        let old = source::find(repo, imported, &entry.path)?.map(|old| repo.find_blob(old.blob)).transpose();
        Ok(old
            .explain(|| format!("cannot read {:?} in Git", entry.path))?
            .map(|mut old| old.take_data().into()))
    };
    let (objection, rule) = (fsck::objection(entry, bytes), &rule.given(bytes, committed)?);
    if objection.is_some() || *rule != Rule::default() {
        // What the history has already can do no new harm.
        let id = gix::objs::compute_hash(repo.object_hash(), Kind::Blob, bytes)
            .explain(|| "cannot hash a file".into())?;
        if is_in(repo, imported, entry, id)? {
            return Ok(id);
        }
    }
    match objection.map_or_else(|| rule.clean(bytes), |objection| Err(objection.into())) {
        Ok(_) if rule.is_lfs && !bytes.is_empty() && !lfs::is_pointer(bytes) => objects.write_blob(
            repo,
            Place { trees, path: &entry.path },
            objects.write_to_lfs(bytes)?.as_bytes(),
        ),
        Ok(cleaned) => objects.write_blob(repo, Place { trees, path: &entry.path }, &cleaned),
        Err(cause) => {
            fail!(Invalid, "Git would reject {:?}: {cause}", entry.path; "correct or remove it, and export again")
        }
    }
}
