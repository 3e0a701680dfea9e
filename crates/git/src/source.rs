//! Reads a Git repository in our own terms. Nothing here runs a hook, a filter or another program.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::path::Path;

use bytes::Bytes;
use gix::ObjectId;
use gix::bstr::ByteSlice;
use gix::diff::tree::recorder::Change as Recorded;
use gix::objs::tree::{EntryKind, EntryMode};
use gix::objs::{CommitRefIter, TreeRefIter, commit::ref_iter::Token as Field};
use gix_encoding::Encoding;
use ogv_client::secrets::{self, OwnKey};
use ogv_core::{Code, Entry, Error, Mode, RepoPath, Result, fail};
use ogv_edit::{Sketch, pair_moves};
use rustc_hash::FxHashSet;

/// Turns a failure of `gix` into ours, with all its causes.
pub(crate) trait Explain<T> {
    fn explain(self, doing: impl FnOnce() -> String) -> Result<T>;
}

impl<T, E: std::error::Error> Explain<T> for Result<T, E> {
    fn explain(self, doing: impl FnOnce() -> String) -> Result<T> {
        self.map_err(|error| {
            let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |each| each.source());
            let causes: Vec<String> = causes.map(ToString::to_string).collect();
            Error::new(Code::Io, format!("{} ({})", doing(), causes.join(": ")))
        })
    }
}

pub struct Git {
    pub(crate) repo: gix::Repository,
    /// Commits whose parents a shallow clone left out.
    pub(crate) shallow: HashSet<ObjectId>,
    /// The parents that `info/grafts` gives some commits.
    grafts: HashMap<ObjectId, Vec<ObjectId>>,
    /// Blobs that are known to hold no key.
    harmless: RefCell<FxHashSet<ObjectId>>,
    /// The key that imports from it.
    pub(crate) importer: Cell<OwnKey>,
    /// See [`Git::imagine`].
    imagined: RefCell<HashMap<ObjectId, Bytes>>,
}

/// A file as one commit has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub entry: Entry,
    pub blob: ObjectId,
}

/// One file's difference between two trees. At least one side is there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub before: Option<Version>,
    pub after: Option<Version>,
}

impl Change {
    /// The file's new path, or else its old one.
    pub(crate) fn path(&self) -> &RepoPath {
        &self.after.as_ref().or(self.before.as_ref()).expect("one side is there").entry.path
    }
}

/// A file that no ogv tree may hold, for its path or because it is a private key of ogv's.
pub struct Refused {
    pub path: RepoPath,
    pub cause: Error,
    pub(crate) entry: (EntryKind, ObjectId),
}

#[derive(Default)]
pub struct Changes {
    pub files: Vec<Change>,
    /// What the second tree has, and ogv cannot carry.
    pub submodules: Vec<(RepoPath, ObjectId)>,
    pub refused: Vec<Refused>,
}

#[derive(Clone, Debug, Default)]
pub struct Person {
    pub name: String,
    pub email: String,
    pub seconds: i64,
}

#[derive(Clone, Debug)]
pub struct Commit {
    pub id: ObjectId,
    pub tree: ObjectId,
    pub parents: Vec<ObjectId>,
    pub author: Person,
    pub committer: Person,
    pub message: String,
}

fn unreadable(id: ObjectId) -> impl FnOnce() -> String {
    move || format!("Git object {id} is missing or damaged; run `git fsck`, or make a full clone")
}

impl Git {
    /// `path` is a working tree or a bare repository.
    pub fn open(path: &Path) -> Result<Self> {
        // An export may add packs while it is open.
        let room = gix::odb::store::init::Slots::AsNeededByDiskState { multiplier: 2.0, minimum: 512 };
        let mut repo =
            gix::open_opts(path, gix::open::Options::default().object_store_slots(room)).explain(|| {
                if [path, &path.join(".git")].iter().any(|it| gix::discover::is_git(it).is_ok()) {
                    format!(
                        "ogv cannot read the Git repository {}; use a plain `git clone` of it",
                        path.display()
                    )
                } else {
                    format!(
                        "{} is not a Git repository; give the top directory of a local clone",
                        path.display()
                    )
                }
            })?;
        if repo.config_snapshot().string("extensions.refStorage").is_some_and(|it| **it != *b"files") {
            fail!(
                UnsupportedVersion,
                "{} keeps its branches in a reftable, which ogv cannot read; use a clone of it made with \
                 `git clone --ref-format=files`",
                path.display()
            );
        }
        repo.object_cache_size(32 << 20);
        let shallow = repo.shallow_commits().explain(|| "cannot read Git's `shallow` file".into())?;
        let shallow = shallow.iter().flat_map(|commits| commits.iter().copied()).collect();
        Ok(Self {
            grafts: grafts(&repo.common_dir().join("info/grafts"))?,
            repo,
            shallow,
            harmless: RefCell::default(),
            importer: Cell::default(),
            imagined: RefCell::default(),
        })
    }

    /// The commit that a branch, tag or other revision means. A name that Git would take for either of two is refused.
    pub fn resolve(&self, revision: &str) -> Result<ObjectId> {
        let meant = self.commit_named(revision)?;
        for other in self.references_named(revision) {
            if self.commit_named(&other).is_ok_and(|it| it != meant) {
                fail!(
                    Ambiguous, "{revision:?} names several commits in the Git repository";
                    "give the whole name, such as {other:?}"
                );
            }
        }
        Ok(meant)
    }

    /// The references for which a short name stands, by the rules of `gitrevisions`.
    pub(crate) fn references_named(&self, name: &str) -> impl Iterator<Item = String> {
        let within =
            ["", "refs/", "refs/tags/", "refs/heads/", "refs/remotes/"].map(|it| format!("{it}{name}"));
        let exists = |whole: &String| {
            let found = self.repo.try_find_reference(whole.as_str());
            found.ok().flatten().is_some_and(|it| it.name().as_bstr() == whole.as_str())
        };
        within.into_iter().chain([format!("refs/remotes/{name}/HEAD")]).filter(exists)
    }

    pub(crate) fn commit_named(&self, revision: &str) -> Result<ObjectId> {
        let found = self.repo.rev_parse_single(format!("{revision}^{{commit}}").as_str());
        let advice = || format!("{revision:?} names no commit in the Git repository; see `git branch --all`");
        let found = found.explain(advice).map_err(|error| Error { code: Code::NotFound, ..error })?;
        Ok(found.detach())
    }

    pub fn has(&self, id: ObjectId) -> bool {
        id.kind() == self.repo.object_hash() && self.repo.has_object(id).unwrap_or(false)
    }

    pub fn parents(&self, id: ObjectId) -> Result<Vec<ObjectId>> {
        if self.shallow.contains(&id) {
            return Ok(Vec::new());
        }
        if let Some(grafted) = self.grafts.get(&id) {
            return Ok(grafted.clone());
        }
        let commit = self.repo.find_commit(id).explain(unreadable(id))?;
        Ok(commit.parent_ids().map(gix::Id::detach).collect())
    }

    /// The tip of each local or remote branch that can be read.
    pub(crate) fn branches(&self) -> Result<Vec<ObjectId>> {
        let failed = || "cannot list Git's branches; run `git fsck`".to_owned();
        let all = self.repo.references().explain(failed)?;
        let branches = all.local_branches().explain(failed)?.chain(all.remote_branches().explain(failed)?);
        Ok(branches.flatten().filter_map(|branch| Some(branch.try_id()?.detach())).collect())
    }

    /// Of all tags, wherever they lead.
    pub(crate) fn tag_names(&self) -> Result<std::collections::BTreeSet<String>> {
        let failed = || "cannot list Git's tags; run `git fsck`".to_owned();
        let all = self.repo.references().explain(failed)?;
        let readable = all.tags().explain(failed)?.flatten().map(|tag| tag.name().shorten().to_string());
        Ok(readable.chain(self.tags()?.into_iter().map(|(name, _)| name)).collect())
    }

    /// Each tag that leads to a commit, and each that is broken.
    pub(crate) fn tags(&self) -> Result<Vec<(String, Result<ObjectId>)>> {
        let (failed, broken) =
            (|| "cannot list Git's tags; run `git fsck`".to_owned(), || "it is broken in Git".to_owned());
        let mut tags = Vec::new();
        for tag in self.repo.references().explain(failed)?.tags().explain(failed)? {
            match tag.explain(broken) {
                Ok(mut tag) => {
                    let object = tag.peel_to_id().explain(broken).and_then(|id| id.object().explain(broken));
                    let commit =
                        object.map(|it| (it.kind == gix::objs::Kind::Commit).then_some(it.id)).transpose();
                    tags.extend(commit.map(|commit| (tag.name().shorten().to_string(), commit)));
                }
                // Only the message names a reference that cannot be read.
                Err(cause) => {
                    let name = cause
                        .message
                        .rsplit_once("refs/tags/")
                        .and_then(|(_, rest)| rest.split(['"', ' ']).next());
                    tags.push((name.unwrap_or(&cause.message).to_owned(), Err(cause)));
                }
            }
        }
        Ok(tags)
    }

    /// `None` if they have no common ancestor.
    pub(crate) fn merge_base(&self, one: ObjectId, other: ObjectId) -> Result<Option<ObjectId>> {
        let bases = self
            .repo
            .merge_bases_many(one, &[other])
            .explain(|| "cannot walk the history; run `git fsck`".into())?;
        Ok(bases.first().map(|base| base.detach()))
    }

    /// A commit is its own ancestor.
    pub(crate) fn is_ancestor(&self, old: ObjectId, new: ObjectId) -> Result<bool> {
        self.repo.is_ancestor(old, new).explain(|| "cannot walk the history; run `git fsck`".into())
    }

    pub fn commit(&self, id: ObjectId) -> Result<Commit> {
        let object = self.repo.find_commit(id).explain(unreadable(id))?;
        Ok(Commit { parents: self.parents(id)?, ..commit_from(id, &object.data)? })
    }

    /// The tree of a commit, or the empty tree.
    pub fn tree(&self, commit: Option<ObjectId>) -> Result<ObjectId> {
        let Some(id) = commit else { return Ok(ObjectId::empty_tree(self.repo.object_hash())) };
        let commit = self.repo.find_commit(id).explain(unreadable(id))?;
        Ok(commit.tree_id().explain(unreadable(id))?.detach())
    }

    pub fn blob(&self, id: ObjectId) -> Result<Bytes> {
        if let Some(bytes) = self.imagined.borrow().get(&id) {
            return Ok(bytes.clone());
        }
        // The buffer is one that `gix` reuses, and may be far larger than this blob.
        let mut data = self.repo.find_blob(id).explain(unreadable(id))?.take_data();
        data.shrink_to_fit();
        Ok(data.into())
    }

    /// The id of a blob with these bytes, whether or not there is one.
    pub(crate) fn id_of(&self, bytes: &[u8]) -> Result<ObjectId> {
        gix::objs::compute_hash(self.repo.object_hash(), gix::objs::Kind::Blob, bytes)
            .explain(|| "cannot hash a file".into())
    }

    /// Lets these bytes be read as a blob. The repository does not get them.
    pub(crate) fn imagine(&self, bytes: Bytes) -> Result<ObjectId> {
        self.id_of(&bytes).inspect(|&id| drop(self.imagined.borrow_mut().insert(id, bytes)))
    }

    /// A version's place and bytes.
    pub(crate) fn snapshot(&self, version: Option<&Version>) -> Result<Option<(Entry, Bytes)>> {
        version.map(|version| self.blob(version.blob).map(|bytes| (version.entry.clone(), bytes))).transpose()
    }

    /// The file at `path` in a tree, unless it is refused.
    pub fn find(&self, tree: ObjectId, path: &RepoPath) -> Result<Option<Version>> {
        let mut found = find(&self.repo, tree, path)?;
        self.take_key(&mut found).map(|_| found)
    }

    /// Takes the file out if it is a private key of ogv's, which history would keep for every reader.
    pub(crate) fn take_key(&self, file: &mut Option<Version>) -> Result<Option<Refused>> {
        let Some(Version { entry, blob }) =
            file.clone().filter(|it| !self.harmless.borrow().contains(&it.blob))
        else {
            return Ok(None);
        };
        let bytes = self.blob(blob)?;
        if secrets::refuse_our_own(&entry.path, &bytes, OwnKey::default()).is_err() {
            *file = None;
            let cause =
                Error::new(Code::Invalid, "it holds a private key of ogv's, which every reader would get");
            return Ok(Some(Refused { path: entry.path, cause, entry: (kind_of(entry.mode), blob) }));
        }
        // To leave it out would be a choice that no other key's import or export could repeat.
        if self.importer.get().is_in(&bytes) {
            fail!(
                Invalid, "the import has stopped, as {:?} holds the secret of your key, which every reader would get", entry.path;
                "revoke that key, as Git's history has it, and import with another"
            );
        }
        self.harmless.borrow_mut().insert(blob);
        Ok(None)
    }

    /// Whether a tree has anything at `path`.
    pub(crate) fn has_path(&self, tree: ObjectId, path: &RepoPath) -> Result<bool> {
        Ok(entry_at(&self.repo, tree, path)?.is_some())
    }

    /// What differs between two trees. A moved file is a removal and an addition.
    pub fn changes(&self, from: ObjectId, to: ObjectId) -> Result<Changes> {
        let mut changes = self.changes_with_keys(from, to)?;
        for Change { before, after } in &mut changes.files {
            self.take_key(before)?;
            changes.refused.extend(self.take_key(after)?);
        }
        changes.files.retain(|change| change.before != change.after);
        Ok(changes)
    }

    /// The same, by the trees alone. It reads no blob, so it takes a key for a file like any other.
    pub(crate) fn changes_with_keys(&self, from: ObjectId, to: ObjectId) -> Result<Changes> {
        let old = self.repo.find_tree(from).explain(unreadable(from))?;
        let new = self.repo.find_tree(to).explain(unreadable(to))?;
        let entries = |data| TreeRefIter::from_bytes(data, self.repo.object_hash());
        let (state, mut recorder) = (gix::diff::tree::State::default(), gix::diff::tree::Recorder::default());
        gix::diff::tree(entries(&old.data), entries(&new.data), state, &self.repo.objects, &mut recorder)
            .explain(|| format!("cannot compare the Git trees {from} and {to}; run `git fsck`"))?;

        let mut changes = Changes::default();
        for record in recorder.records {
            let (path, old, new) = match record {
                Recorded::Addition { path, entry_mode, oid, .. } => (path, None, Some((entry_mode, oid))),
                Recorded::Deletion { path, entry_mode, oid, .. } => (path, Some((entry_mode, oid)), None),
                Recorded::Modification { path, previous_entry_mode, previous_oid, entry_mode, oid } => {
                    (path, Some((previous_entry_mode, previous_oid)), Some((entry_mode, oid)))
                }
            };
            let path = RepoPath::new(&path);
            let [before, after] = [old, new].map(|side| side.and_then(|(mode, id)| version(&path, mode, id)));
            match (path.check(), new) {
                (Err(cause), Some((mode, id))) if !mode.is_tree() => {
                    changes.refused.push(Refused { path, cause, entry: (mode.kind(), id) })
                }
                (Err(_), _) => {}
                (Ok(()), _) => {
                    changes.submodules.extend(new.filter(|new| new.0.is_commit()).map(|new| (path, new.1)));
                    changes.files.extend((before != after).then_some(Change { before, after }));
                }
            }
        }
        Ok(changes)
    }

    /// Joins each removal to the addition that it most likely became.
    pub fn with_moves(&self, changes: Vec<Change>) -> Result<Vec<Change>> {
        let (mut removed, mut added, mut joined) = (Vec::new(), Vec::new(), Vec::new());
        for change in changes {
            match change {
                Change { before: Some(old), after: None } => removed.push(Some(old)),
                Change { before: None, after: Some(new) } => added.push(Some(new)),
                _ => joined.push(change),
            }
        }
        if !removed.is_empty() && !added.is_empty() {
            let sketches = |files: &[Option<Version>]| {
                let sketch = |file: &Version| Ok(Sketch::new(&file.entry.path, &self.blob(file.blob)?));
                files.iter().flatten().map(sketch).collect::<Result<Vec<_>>>()
            };
            for (from, to) in pair_moves(&sketches(&removed)?, &sketches(&added)?, &[]) {
                joined.push(Change { before: removed[from].take(), after: added[to].take() });
            }
        }
        joined.extend(removed.into_iter().flatten().map(|old| Change { before: Some(old), after: None }));
        joined.extend(added.into_iter().flatten().map(|new| Change { before: None, after: Some(new) }));
        Ok(joined)
    }
}

/// A commit as Git stores it.
pub(crate) fn commit_from(id: ObjectId, bytes: &[u8]) -> Result<Commit> {
    let fields = || CommitRefIter::from_bytes(bytes, id.kind());
    let tree = fields().tree_id().explain(unreadable(id))?;
    let encoding = fields().flatten().find_map(|field| match field {
        Field::Encoding(label) => Encoding::for_label(label),
        _ => None,
    });
    // Git too takes text that is not UTF-8, and does not say what it is, for Latin-1.
    let text = |bytes: &[u8]| {
        let mut likely =
            encoding.into_iter().chain([Encoding::Utf8, Encoding::Windows1252, Encoding::Iso8859_1]);
        let converted = likely.find_map(|from| gix_encoding::convert(bytes, from, Encoding::Utf8).ok());
        String::from_utf8_lossy(&converted.unwrap_or_default()).into_owned()
    };
    // Old histories hold signatures that no parser accepts. Their files are still worth having.
    let person = |signature: Option<gix::actor::SignatureRef<'_>>| {
        signature.map_or_else(Person::default, |who| Person {
            name: text(who.trim().name),
            email: text(who.email),
            seconds: who.seconds(),
        })
    };
    Ok(Commit {
        id,
        tree,
        parents: fields().parent_ids().collect(),
        author: person(fields().author().ok()),
        committer: person(fields().committer().ok()),
        message: text(bytes.split_once_str("\n\n").unwrap_or_default().1),
    })
}

/// Each line is a commit and its parents.
fn grafts(file: &Path) -> Result<HashMap<ObjectId, Vec<ObjectId>>> {
    let failed = || format!("cannot read {}; correct or remove it", file.display());
    let text = if file.exists() { std::fs::read_to_string(file).explain(failed)? } else { String::new() };
    let mut grafts = HashMap::new();
    for line in text.lines().filter(|line| !line.starts_with('#')) {
        let mut ids = line.split_whitespace().map(|id| id.parse::<ObjectId>().explain(failed));
        if let Some(commit) = ids.next() {
            grafts.insert(commit?, ids.collect::<Result<_>>()?);
        }
    }
    Ok(grafts)
}

pub(crate) fn find(repo: &gix::Repository, tree: ObjectId, path: &RepoPath) -> Result<Option<Version>> {
    Ok(entry_at(repo, tree, path)?.and_then(|(mode, id)| version(path, mode, id)))
}

/// It reads only trees. Given a whole path, `gix` also reads a file or a submodule that is in the way, which Git may lack.
fn entry_at(
    repo: &gix::Repository,
    tree: ObjectId,
    path: &RepoPath,
) -> Result<Option<(EntryMode, ObjectId)>> {
    let mut found = Some((EntryMode::from(EntryKind::Tree), tree));
    for name in path.as_bytes().split(|&byte| byte == b'/') {
        let Some((_, id)) = found.filter(|(mode, _)| mode.is_tree()) else { return Ok(None) };
        let directory = repo.find_tree(id).explain(unreadable(id))?;
        found = directory.lookup_entry([name]).explain(unreadable(id))?.map(|it| (it.mode(), it.object_id()));
    }
    Ok(found)
}

pub(crate) fn version(path: &RepoPath, mode: EntryMode, blob: ObjectId) -> Option<Version> {
    let mode = match mode.kind() {
        EntryKind::Blob => Mode::File,
        EntryKind::BlobExecutable => Mode::Executable,
        EntryKind::Link => Mode::Symlink,
        EntryKind::Tree | EntryKind::Commit => return None,
    };
    Some(Version { entry: Entry { path: path.clone(), mode }, blob })
}

pub(crate) fn kind_of(mode: Mode) -> EntryKind {
    match mode {
        Mode::File | Mode::Note => EntryKind::Blob,
        Mode::Executable => EntryKind::BlobExecutable,
        Mode::Symlink => EntryKind::Link,
    }
}
