//! Reads the clone that is being pushed from, by running `git`. Only that can read a partial clone or a reftable.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::{BufReader, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};

use bytes::Bytes;
use gix::ObjectId;
use gix::bstr::ByteSlice;
use gix::objs::TreeRefIter;
use gix::objs::tree::{EntryKind, EntryMode};
use ogv_core::{RepoPath, Result, error, fail};

use crate::export::trailers::OWN_EMAIL;
use crate::source::{Commit, Explain, Version, commit_from, version};

/// The repository that Git has started its helper in.
pub struct Local {
    /// What its worktrees share.
    pub(super) directory: PathBuf,
    /// `sha1` or `sha256`.
    pub object_format: String,
    shallow: HashSet<ObjectId>,
    /// `git cat-file --batch`, from its first use.
    reader: RefCell<Option<(Child, BufReader<ChildStdout>)>>,
    trees: RefCell<HashMap<ObjectId, Bytes>>,
}

#[derive(Default)]
pub struct References {
    /// The names of the branches that a clone has fetched from the mirror.
    pub mirrored: BTreeSet<String>,
    /// Its own branches, which it may have pushed.
    pub local: BTreeSet<String>,
    /// What it has last fetched or pushed under each name.
    pub tracking: BTreeMap<String, ObjectId>,
    /// The branch that the mirror gives a new clone.
    pub head: Option<String>,
    /// Only annotated ones.
    pub tags: Vec<Tag>,
}

pub struct Tag {
    pub name: String,
    pub id: ObjectId,
    /// Whether an export has made it.
    pub is_ours: bool,
}

/// As Git's own push does, it reads each commit as it is, whatever `git replace` says.
fn git(arguments: &[&str]) -> Command {
    let mut command = Command::new("git");
    command.arg("--no-replace-objects").args(arguments).stdin(Stdio::null());
    command
}

fn run(arguments: &[&str]) -> Result<Vec<u8>> {
    let ran = git(arguments).stderr(Stdio::inherit()).output();
    let ran = ran.explain(|| "cannot run `git`".into())?;
    if !ran.status.success() {
        fail!(Io, "`git {}` has failed", arguments[0]; "see its message above");
    }
    Ok(ran.stdout)
}

/// A value that Git may have quoted, as C does.
pub fn unquoted(value: &str) -> Result<String> {
    let plain = gix::quote::ansi_c::undo(value.into())
        .explain(|| format!("`git` gave {value}, which is badly quoted"))?;
    Ok(plain.0.to_string())
}

fn id_from(hex: &[u8]) -> Result<ObjectId> {
    ObjectId::from_hex(hex).explain(|| "`git` gave no id where one belongs".into())
}

impl Local {
    pub fn open() -> Result<Self> {
        let said = run(&["rev-parse", "--show-object-format", "--git-common-dir"])?;
        let (format, directory) = said.split_once_str("\n").unwrap_or_default();
        let directory =
            PathBuf::from(std::ffi::OsStr::from_bytes(directory.strip_suffix(b"\n").unwrap_or(directory)));
        let shallow = std::fs::read(directory.join("shallow")).unwrap_or_default();
        Ok(Self {
            shallow: shallow.lines().map(id_from).collect::<Result<_>>()?,
            directory,
            object_format: format.to_str_lossy().into(),
            reader: RefCell::default(),
            trees: RefCell::default(),
        })
    }

    /// `remote` is the mirror.
    pub(super) fn references(&self, remote: &str) -> Result<References> {
        let format =
            "--format=%(refname) %(objectname) %(objecttype) %(symref) %(taggeremail) %(committeremail)";
        let all = run(&["for-each-ref", format, "refs/heads", "refs/remotes", "refs/tags"])?;
        let (tracking, mut found) = (format!("refs/remotes/{remote}/"), References::default());
        for line in all.lines().filter_map(|line| line.to_str().ok()) {
            let [reference, id, kind, target, tagger, committer] = Vec::from_iter(line.splitn(6, ' '))[..]
            else {
                continue;
            };
            let is_ours = |email: &str| email.trim_matches(['<', '>']) == OWN_EMAIL;
            let id = id_from(id.as_bytes())?;
            match (reference.strip_prefix(&tracking), reference.strip_prefix("refs/tags/")) {
                (Some("HEAD"), _) => found.head = target.strip_prefix(&tracking).map(Into::into),
                (Some(name), _) => {
                    found.mirrored.extend(is_ours(committer).then(|| name.into()));
                    found.tracking.insert(name.into(), id);
                }
                (_, Some(name)) if kind == "tag" => {
                    found.tags.push(Tag { name: name.into(), id, is_ours: is_ours(tagger) })
                }
                _ => found.local.extend(reference.strip_prefix("refs/heads/").map(Into::into)),
            }
        }
        Ok(found)
    }

    /// Removes a tracking reference, if there is one and Git can.
    pub(super) fn forget(&self, remote: &str, name: &str) {
        let arguments = ["update-ref", "-d", &format!("refs/remotes/{remote}/{name}")];
        git(&arguments).output().ok();
    }

    /// The id and the bytes of the object that a revision names, if there is one.
    fn find(&self, revision: &str) -> Result<Option<(ObjectId, Bytes)>> {
        let (mut reader, failed) =
            (self.reader.borrow_mut(), || format!("`git cat-file` cannot read {revision}"));
        if reader.is_none() {
            let started = git(&["cat-file", "--batch"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
            let mut child = started.explain(failed)?;
            *reader = child.stdout.take().map(|output| (child, BufReader::new(output)));
        }
        let ((child, output), mut header) = (reader.as_mut().expect("it has started"), String::new());
        let input = child.stdin.as_mut().expect("it is a pipe");
        input
            .write_all(format!("{revision}\n").as_bytes())
            .and_then(|()| std::io::BufRead::read_line(output, &mut header))
            .explain(failed)?;
        if header.ends_with(" missing\n") || header.ends_with(" ambiguous\n") {
            return Ok(None);
        }
        let [id, _, size] = Vec::from_iter(header.trim_end().split(' '))[..] else {
            fail!(Io, "{}", failed(); "run `git fsck`, or in a partial clone see that its remote answers")
        };
        let mut bytes = vec![0; size.parse::<usize>().explain(failed)? + 1];
        output.read_exact(&mut bytes).explain(failed)?;
        bytes.pop();
        Ok(Some((id_from(id.as_bytes())?, bytes.into())))
    }

    pub(super) fn object(&self, id: ObjectId) -> Result<Bytes> {
        let found = self.find(&id.to_string())?.map(|(_, bytes)| bytes);
        found.ok_or_else(|| error!(NotFound, "this clone lacks the object {id}"; "run `git fsck`"))
    }

    pub(super) fn resolve(&self, revision: &str) -> Result<ObjectId> {
        let found = self.find(&format!("{revision}^{{commit}}"))?.map(|(id, _)| id);
        found.ok_or_else(
            || error!(NotFound, "{revision:?} names no commit in this clone"; "check its spelling"),
        )
    }

    /// Where a shallow clone ends, it has no parents.
    pub(super) fn commit(&self, id: ObjectId) -> Result<Commit> {
        let mut commit = commit_from(id, &self.object(id)?)?;
        commit.parents.retain(|_| !self.shallow.contains(&id));
        Ok(commit)
    }

    /// Those from which none of the others descends.
    pub(super) fn newest(&self, commits: Vec<ObjectId>) -> Result<Vec<ObjectId>> {
        if commits.len() < 2 {
            return Ok(commits);
        }
        let ids = Vec::from_iter(commits.iter().map(ObjectId::to_string));
        let arguments = ["merge-base", "--independent"].into_iter().chain(ids.iter().map(String::as_str));
        run(&Vec::from_iter(arguments))?.lines().map(id_from).collect()
    }

    /// It does not if the clone lacks either.
    pub(super) fn descends(&self, commit: ObjectId, from: ObjectId) -> bool {
        let asked = git(&["merge-base", "--is-ancestor", &from.to_string(), &commit.to_string()]).output();
        commit == from || asked.is_ok_and(|it| it.status.success())
    }

    pub(super) fn merge_base(&self, one: ObjectId, other: ObjectId) -> Result<ObjectId> {
        id_from(run(&["merge-base", &one.to_string(), &other.to_string()])?.trim())
    }

    fn entry(&self, tree: ObjectId, path: &RepoPath) -> Result<Option<(EntryMode, ObjectId)>> {
        let mut found = (EntryMode::from(EntryKind::Tree), tree);
        for name in path.as_bytes().split_str("/") {
            let (true, id) = (found.0.is_tree(), found.1) else { return Ok(None) };
            if !self.trees.borrow().contains_key(&id) {
                self.trees.borrow_mut().insert(id, self.object(id)?);
            }
            let bytes = self.trees.borrow()[&id].clone();
            match TreeRefIter::from_bytes(&bytes, id.kind()).flatten().find(|it| it.filename == name) {
                Some(entry) => found = (entry.mode, entry.oid.to_owned()),
                None => return Ok(None),
            }
        }
        Ok(Some(found))
    }

    pub(super) fn file(&self, tree: ObjectId, path: &RepoPath) -> Result<Option<Version>> {
        Ok(self.entry(tree, path)?.and_then(|(mode, id)| version(path, mode, id)))
    }

    pub(super) fn has_directory(&self, tree: ObjectId, path: &RepoPath) -> Result<bool> {
        Ok(self.entry(tree, path)?.is_some_and(|(mode, _)| mode.is_tree()))
    }

    /// Each path at which two trees differ, with the file that either has there.
    pub(super) fn changes(
        &self,
        from: ObjectId,
        to: ObjectId,
    ) -> Result<BTreeMap<RepoPath, [Option<Version>; 2]>> {
        let [from, to] = [from, to].map(|it| it.to_string());
        let said = run(&[
            "diff-tree",
            "-r",
            "-z",
            "--no-renames",
            "--raw",
            "--no-abbrev",
            "--ignore-submodules=none",
            &from,
            &to,
        ])?;
        let (mut fields, mut changes) = (said.split_str("\0"), BTreeMap::new());
        while let Some([b':', line @ ..]) = fields.next() {
            let ([old_mode, new_mode, old, new, _], Some(path)) =
                (&Vec::from_iter(line.split_str(" "))[..], fields.next().map(RepoPath::new))
            else {
                fail!(Io, "`git diff-tree` gave a line that ogv cannot read: {:?}", line.as_bstr());
            };
            let side = |mode: &[u8], id: &[u8]| {
                let id = id_from(id)?;
                match EntryMode::from_bytes(mode)
                    .filter(|_| !id.is_null())
                    .map(|mode| version(&path, mode, id))
                {
                    Some(None) => {
                        fail!(Invalid, "{path:?} is a submodule, which ogv cannot carry"; "leave it out of the commit")
                    }
                    found => Result::<_>::Ok(found.flatten()),
                }
            };
            changes.insert(path.clone(), [side(old_mode, old)?, side(new_mode, new)?]);
        }
        Ok(changes)
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        self.reader.take().map(|(mut child, _)| child.wait());
    }
}
