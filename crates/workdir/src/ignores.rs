//! Which ignore rules hold where. They are read only for the directories that hold something untracked.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use bytes::Bytes;
use ogv_core::{Mode, RepoPath, Result};
use rustc_hash::FxHashSet;

use crate::Home;
use crate::index::Index;
use crate::rules::Rules;
use crate::tree::{Tree, failed, join};
use crate::withheld::Withheld;

pub const FILE: &[u8] = b".gitignore";

/// Finds the file of rules that the user has given Git for every repository. It is asked only when needed.
pub type UsersIgnoreFile = fn() -> Result<Option<PathBuf>>;

/// For an import, what Git says of a directory in one of its working trees.
pub struct InGit {
    /// With their directories.
    committed: FxHashSet<RepoPath>,
    outer: Vec<(Rules, RepoPath)>,
    /// In a working copy, with the directory's path there.
    withheld: (Withheld, RepoPath),
}

impl InGit {
    /// `committed` counts from the directory. `rule_files` are those outside it, strongest first, each with the
    /// directory's path from where that file's patterns start.
    pub fn new(committed: &[RepoPath], rule_files: Vec<(PathBuf, PathBuf)>) -> Result<Self> {
        let with_directories = |path: &RepoPath| Vec::from_iter(path.directories().chain([path.clone()]));
        let read = |(file, prefix): (PathBuf, PathBuf)| {
            Ok((Rules::read(&file)?, RepoPath::new(prefix.as_os_str().as_bytes())))
        };
        Ok(Self {
            committed: committed.iter().flat_map(with_directories).collect(),
            outer: rule_files.into_iter().map(read).collect::<Result<_>>()?,
            withheld: Default::default(),
        })
    }

    /// The same for a directory in a working copy of ogv's, where the tracked files stand for the committed ones.
    pub fn of_working_copy(directory: &Path, users_file: UsersIgnoreFile) -> Result<Option<Self>> {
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
        let nearer = above.map(|above| (above.join(".gitignore"), from(above)));
        let rule_files = nearer.chain(users_file()?.map(|file| (file, from(&home.root)))).collect();
        Ok(Some(Self { withheld: (Withheld::read(&home)?, scope), ..Self::new(&tracked, rule_files)? }))
    }

    fn ignores(&self, path: &[u8], is_directory: bool, folds_case: bool) -> bool {
        let verdict =
            |(rules, prefix): &(Rules, _)| rules.verdict(&join(prefix, path).0, is_directory, folds_case);
        let (withheld, prefix) = &self.withheld;
        self.outer
            .iter()
            .find_map(verdict)
            .unwrap_or_else(|| withheld.covering(&join(prefix, path)).is_some())
    }
}

/// The rules in force in one directory.
pub struct Ignores<'a> {
    pub tree: &'a Tree,
    /// The rule files that a partial clone does not have on the disk, by path.
    outer: &'a BTreeMap<RepoPath, Bytes>,
    users_file: UsersIgnoreFile,
    parent: Option<&'a Ignores<'a>>,
    pub directory: RepoPath,
    /// If set, the rules of the directories above have no say.
    pub in_git: Option<InGit>,
    rules: OnceLock<Result<Rules>>,
    wholly_ignored: OnceLock<Result<bool>>,
}

impl<'a> Ignores<'a> {
    pub fn root(tree: &'a Tree, outer: &'a BTreeMap<RepoPath, Bytes>, users_file: UsersIgnoreFile) -> Self {
        let (directory, rules, wholly_ignored) = Default::default();
        Self { tree, outer, users_file, parent: None, in_git: None, directory, rules, wholly_ignored }
    }

    pub fn enter(&self, name: &[u8]) -> Ignores<'_> {
        let directory = join(&self.directory, name);
        Ignores { parent: Some(self), directory, ..Ignores::root(self.tree, self.outer, self.users_file) }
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
            let (relative, folds_case) = (level.relative(path), self.tree.folds_case());
            if let Some(verdict) = rules.verdict(relative, is_directory, folds_case) {
                return Ok(verdict);
            }
            if let Some(git) = &level.in_git {
                return Ok(git.ignores(relative, is_directory, folds_case));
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

    fn read(&self) -> Result<Rules> {
        let read = |name| {
            let path = join(&self.directory, name);
            let bytes = match self.tree.look(&path)? {
                Some(local) if local.mode != Mode::Symlink => self.tree.read(&path)?.map(Bytes::from),
                _ => self.outer.get(&path).cloned(),
            };
            Result::<_>::Ok(Rules::parse(&bytes.unwrap_or_default()))
        };
        let weaker = match (self.parent, &self.in_git) {
            (_, Some(_)) => return read(FILE),
            (Some(_), None) => Rules::default(),
            (None, None) => (self.users_file)()?.map_or(Ok(Rules::default()), |file| Rules::read(&file))?,
        };
        Ok(weaker.overruled_by(read(b".git/info/exclude")?).overruled_by(read(FILE)?))
    }
}
