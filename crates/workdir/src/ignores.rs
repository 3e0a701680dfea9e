//! Which ignore rules hold where. They are read only for the directories that hold something untracked.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use ogv_client::secrets::Rules;
use ogv_core::{Mode, RepoPath, Result};
use rustc_hash::FxHashSet;

use crate::loose_ends::Withheld;
use crate::tree::{GITIGNORE, Tree, join};
use crate::{GitRules, Home, WorkingCopy};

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
    pub fn of_working_copy(
        directory: &Path,
        git_rules: GitRules,
        patience: Duration,
    ) -> Result<Option<Self>> {
        let directory = directory.canonicalize()?;
        let Some(home) = Home::find(&directory)? else { return Ok(None) };
        let scope = home.locate(&directory, Path::new(""))?;
        let WorkingCopy { home, index, state, .. } = WorkingCopy::open(home, patience, git_rules)?;
        let skip = scope.0.len() + usize::from(!scope.0.is_empty());
        let tracked = index.within(&scope)?;
        let tracked = Vec::from_iter(tracked.keys().filter_map(|path| path.0.get(skip..).map(RepoPath::new)));
        let above = directory.ancestors().skip(1).take_while(|above| above.starts_with(&home.root));
        let from = |above: &Path| directory.strip_prefix(above).expect("it is an ancestor").to_owned();
        let mut found = Self::new(&tracked, Vec::new())?;
        let prefix = |above: &Path| RepoPath::new(from(above).as_os_str().as_bytes());
        for above in above {
            // A partial clone has the rules above its part only in its index.
            let (file, known) = (above.join(".gitignore"), home.locate(above, Path::new(".gitignore"))?);
            let fetched = state.outer_ignores.get(&known).filter(|_| !file.exists());
            found.outer.push((
                fetched.map_or_else(|| Rules::read(&file), |bytes| Ok(Rules::parse(bytes)))?,
                prefix(above),
            ));
        }
        for file in git_rules(&home.root)?.into_iter().rev() {
            found.outer.push((Rules::read(&file)?, prefix(&home.root)));
        }
        Ok(Some(Self { withheld: (state.withheld, scope), ..found }))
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
    git_rules: GitRules,
    parent: Option<&'a Ignores<'a>>,
    pub directory: RepoPath,
    /// If set, the rules of the directories above have no say.
    pub in_git: Option<InGit>,
    rules: OnceLock<Result<Rules>>,
    wholly_ignored: OnceLock<Result<bool>>,
}

impl<'a> Ignores<'a> {
    pub fn root(tree: &'a Tree, outer: &'a BTreeMap<RepoPath, Bytes>, git_rules: GitRules) -> Self {
        let (directory, rules, wholly_ignored) = Default::default();
        Self { tree, outer, git_rules, parent: None, in_git: None, directory, rules, wholly_ignored }
    }

    pub fn enter(&self, name: &[u8]) -> Ignores<'_> {
        let directory = join(&self.directory, name);
        Ignores { parent: Some(self), directory, ..Ignores::root(self.tree, self.outer, self.git_rules) }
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

    /// Adds those of `files` that are ignored to `hidden`, each with how many parts it lies below the file or
    /// directory that a rule matches. They are sorted, and lie beneath this directory.
    pub fn hidden_among<'f, T>(
        &self,
        files: &'f [(RepoPath, T)],
        hidden: &mut Vec<(&'f T, usize)>,
    ) -> Result<()> {
        let parts = |file: &'f (RepoPath, T)| self.relative(&file.0).split(|&byte| byte == b'/');
        let first = |file| (parts(file).next().unwrap_or_default(), parts(file).nth(1).is_some());
        let mut rest = files;
        while let [next, ..] = rest {
            let (name, is_directory) = first(next);
            let (group, after) = rest.split_at(rest.iter().take_while(|it| first(it) == first(next)).count());
            if self.ignores(&join(&self.directory, name), is_directory)? {
                hidden.extend(group.iter().map(|file| (&file.1, parts(file).count() - 1)));
            } else if is_directory {
                self.enter(name).hidden_among(group, hidden)?;
            }
            rest = after;
        }
        Ok(())
    }

    /// Whether Git, or a working copy, has `path`, or a file beneath it.
    pub fn is_committed(&self, path: &RepoPath) -> bool {
        let has_it = |level: &Self| {
            Some(level.in_git.as_ref()?.committed.contains(&RepoPath::new(level.relative(path))))
        };
        self.levels().find_map(has_it).unwrap_or(false)
    }

    fn levels(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |level| level.parent)
    }

    fn relative<'p>(&self, path: &'p RepoPath) -> &'p [u8] {
        &path.0[self.directory.0.len() + usize::from(self.parent.is_some())..]
    }

    fn read(&self) -> Result<Rules> {
        let path = join(&self.directory, GITIGNORE);
        let own = match self.tree.look(&path)? {
            Some(local) if local.mode != Mode::Symlink => self.tree.read(&path)?.map(Bytes::from),
            _ => self.outer.get(&path).cloned(),
        };
        let top = self.tree.locate(&self.directory);
        let is_top = self.in_git.is_none() && self.parent.is_none() || top.join(".git").exists();
        let mut rules = Rules::default();
        for file in if is_top { (self.git_rules)(&top)? } else { Vec::new() } {
            rules = rules.overruled_by(Rules::read(&file)?);
        }
        Ok(rules.overruled_by(Rules::parse(&own.unwrap_or_default())))
    }
}
