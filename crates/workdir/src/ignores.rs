//! `.gitignore` rules, read only for the directories that hold something untracked.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use bytes::Bytes;
use ignore::gitignore::{Gitignore, GitignoreBuilder};
use ogv_core::{Mode, RepoPath, Result};
use rustc_hash::FxHashSet;

use crate::Home;
use crate::index::Index;
use crate::tree::{Tree, failed, join};

pub const FILE: &[u8] = b".gitignore";

/// For an import, what Git says of a directory in one of its working trees.
pub struct InGit {
    /// With their directories.
    committed: FxHashSet<RepoPath>,
    outer: Vec<(Gitignore, PathBuf)>,
}

impl InGit {
    /// `committed` counts from the directory. `rule_files` are those outside it, strongest first, each with the
    /// directory's path from where that file's patterns start.
    pub fn new(committed: &[RepoPath], rule_files: Vec<(PathBuf, PathBuf)>) -> Result<Self> {
        let with_directories = |path: &RepoPath| Vec::from_iter(path.directories().chain([path.clone()]));
        let mut outer = Vec::new();
        for (file, prefix) in rule_files {
            match std::fs::read(&file) {
                Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
                read => outer.push((parse(&read.map_err(failed("read", file.display()))?, &file)?, prefix)),
            }
        }
        Ok(Self { committed: committed.iter().flat_map(with_directories).collect(), outer })
    }

    /// The same for a directory in a working copy of ogv's, where the tracked files stand for the committed ones.
    pub fn of_working_copy(directory: &Path) -> Result<Option<Self>> {
        let directory = directory.canonicalize()?;
        let Some(home) = Home::find(&directory)? else { return Ok(None) };
        let lock = File::open(home.file("lock")).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(failed("lock", ".ogv/lock"))?;
        let (index, scope) = (Index::open(&home.file("index"))?, home.locate(&directory, Path::new(""))?);
        let skip = scope.0.len() + usize::from(!scope.0.is_empty());
        let tracked = index.within(&scope)?;
        let tracked = Vec::from_iter(tracked.keys().filter_map(|path| path.0.get(skip..).map(RepoPath::new)));
        let above = directory.ancestors().skip(1).take_while(|above| above.starts_with(&home.root));
        let from = |above: &Path| directory.strip_prefix(above).expect("it is an ancestor").to_owned();
        Self::new(&tracked, above.map(|above| (above.join(".gitignore"), from(above))).collect()).map(Some)
    }

    fn ignores(&self, path: &Path, is_directory: bool) -> bool {
        let mut verdicts =
            self.outer.iter().map(|(rules, prefix)| rules.matched(prefix.join(path), is_directory));
        verdicts.find(|verdict| !verdict.is_none()).is_some_and(|verdict| verdict.is_ignore())
    }
}

/// The rules in force in one directory.
pub struct Ignores<'a> {
    pub tree: &'a Tree,
    /// The rule files that a partial clone does not have on the disk, by path.
    outer: &'a BTreeMap<RepoPath, Bytes>,
    parent: Option<&'a Ignores<'a>>,
    pub directory: RepoPath,
    /// If set, the rules of the directories above have no say.
    pub in_git: Option<InGit>,
    rules: OnceLock<Result<Gitignore>>,
    wholly_ignored: OnceLock<Result<bool>>,
}

impl<'a> Ignores<'a> {
    pub fn root(tree: &'a Tree, outer: &'a BTreeMap<RepoPath, Bytes>) -> Self {
        let (directory, rules, wholly_ignored) = Default::default();
        Self { tree, outer, parent: None, in_git: None, directory, rules, wholly_ignored }
    }

    pub fn enter(&self, name: &[u8]) -> Ignores<'_> {
        let directory = join(&self.directory, name);
        Ignores { parent: Some(self), directory, ..Ignores::root(self.tree, self.outer) }
    }

    /// Whether `path`, which is directly in this directory, is ignored. The nearest rule decides, but none
    /// brings back what is in an ignored directory.
    pub fn ignores(&self, path: &RepoPath, is_directory: bool) -> Result<bool> {
        let above = || match (self.parent, &self.in_git) {
            (Some(parent), None) => parent.ignores(&self.directory, true),
            _ => Ok(false),
        };
        if self.wholly_ignored.get_or_init(above).clone()? {
            return Ok(true);
        }
        for level in self.levels() {
            let rules = level.rules.get_or_init(|| level.read()).as_ref().map_err(Clone::clone)?;
            let relative = Path::new(OsStr::from_bytes(level.relative(path)));
            let verdict = rules.matched(relative, is_directory);
            if !verdict.is_none() {
                return Ok(verdict.is_ignore());
            }
            if let Some(git) = &level.in_git {
                return Ok(git.ignores(relative, is_directory));
            }
        }
        Ok(false)
    }

    /// Whether `path` is ignored and not committed. Where no Git can say, as in an unpacked release, all is taken
    /// to be committed but the files that by custom hold secrets.
    pub fn git_hides(&self, path: &RepoPath, is_directory: bool) -> Result<bool> {
        let is_committed = |level: &Self| {
            Some(level.in_git.as_ref()?.committed.contains(&RepoPath::new(level.relative(path))))
        };
        let name = self.relative(path);
        let is_secret = !is_directory && (name == b".env" || name.starts_with(b".env."));
        Ok(!self.levels().find_map(is_committed).unwrap_or(!is_secret) && self.ignores(path, is_directory)?)
    }

    fn levels(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |level| level.parent)
    }

    fn relative<'p>(&self, path: &'p RepoPath) -> &'p [u8] {
        &path.0[self.directory.0.len() + usize::from(self.parent.is_some())..]
    }

    fn read(&self) -> Result<Gitignore> {
        let path = join(&self.directory, FILE);
        let bytes = match self.tree.look(&path)? {
            Some(local) if local.mode != Mode::Symlink => self.tree.read(&path)?.map(Bytes::from),
            _ => self.outer.get(&path).cloned(),
        };
        bytes.map_or(Ok(Gitignore::empty()), |bytes| parse(&bytes, &path))
    }
}

fn parse(bytes: &[u8], name: &impl std::fmt::Debug) -> Result<Gitignore> {
    let mut builder = GitignoreBuilder::new(".");
    for line in encoding_rs::UTF_8.decode(bytes).0.split(['\n', '\r']) {
        // As in Git, a pattern that cannot be read matches nothing.
        let _ = builder.add_line(None, line);
    }
    builder.build().or_else(|cause| ogv_core::fail!(Invalid, "cannot use the rules in {name:?}: {cause}"))
}
