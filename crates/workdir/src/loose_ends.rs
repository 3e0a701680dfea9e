//! What commands leave for later ones to take up. Each is a part of the stored state.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::HeldEdits;
use ogv_core::{EditId, FileId, Hash, RepoPath, Token};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Why {
    WasIgnored,
    SetAside,
}

impl Why {
    pub fn reason(self) -> &'static str {
        match self {
            Self::WasIgnored => {
                "it was ignored until a sync or a move; ignore it again, or name it in `ogv land`"
            }
            Self::SetAside => {
                "it is your version of a file that could not be merged; take what you need, and remove it"
            }
        }
    }
}

/// Files and whole directories.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Withheld(pub BTreeMap<RepoPath, Why>);

impl Withheld {
    pub fn add(&mut self, paths: impl IntoIterator<Item = RepoPath>, why: Why) {
        paths.into_iter().for_each(|path| _ = self.0.entry(path).or_insert(why));
    }

    pub fn remove_within(&mut self, scope: &RepoPath) {
        self.0.retain(|path, _| !path.is_within(scope));
    }

    pub fn set_aside(&self) -> impl Iterator<Item = &RepoPath> {
        self.0.iter().filter(|(_, why)| **why == Why::SetAside).map(|(path, _)| path)
    }

    /// The entry that `path` is or lies in.
    pub fn covering(&self, path: &RepoPath) -> Option<(RepoPath, Why)> {
        if self.0.is_empty() {
            return None;
        }
        path.directories().chain([path.clone()]).find_map(|above| Some((above.clone(), *self.0.get(&above)?)))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Missed {
    pub paths: BTreeSet<RepoPath>,
    /// Every path that others changed between the last sync and this cut is among them.
    pub up_to: Option<Token>,
    /// There may be more since, and no land looks again.
    pub is_cut_short: bool,
}

/// Held edits that are among the local changes again. The land that says them again withdraws them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recalled {
    pub edits: HeldEdits,
    /// Where their files were and are, apart from those whose changes have been discarded.
    pub paths: BTreeSet<RepoPath>,
    /// Those at which a sync has put the tree's version in place of the change, with where it set the user's aside.
    #[serde(skip)]
    pub yielded: BTreeMap<RepoPath, Option<RepoPath>>,
}

impl Recalled {
    /// Once all their changes are discarded, the edits are left to be decided.
    pub fn discard(&mut self, is_discarded: impl Fn(&RepoPath) -> bool) {
        self.paths.retain(|path| !is_discarded(path));
        self.yielded.retain(|path, _| !is_discarded(path));
        if self.paths.is_empty() {
            *self = Self::default();
        }
    }

    /// Takes in the moves of a sync, each from and to.
    pub fn follow(&mut self, mut moves: Vec<(&RepoPath, &RepoPath)>) {
        moves.retain(|(from, _)| self.paths.remove(*from));
        let yielded = Vec::from_iter(
            moves.iter().filter_map(|(from, to)| Some(((*to).clone(), self.yielded.remove(*from)?))),
        );
        self.yielded.extend(yielded);
        self.paths.extend(moves.into_iter().map(|(_, to)| to.clone()));
    }

    /// Notes that the tree's version takes the place of the user's at `path`, if that is part of the recalled edits.
    pub fn give_way(&mut self, file: Option<FileId>, path: &RepoPath, aside: Option<RepoPath>) {
        if file.is_some_and(|file| self.edits.contains_key(&file))
            || self.paths.iter().any(|it| it.is_within(path))
        {
            self.paths.insert(path.clone());
            self.yielded.insert(path.clone(), aside);
        }
    }
}

/// What is left of dropped edits in one file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Dropped {
    pub edits: BTreeSet<EditId>,
    /// The hashes of a line and the one below it, wherever the tree lacked that pair.
    pub pairs: BTreeSet<[Hash; 2]>,
}

/// Stuck edits that are among a file's local changes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settles {
    pub edits: Vec<EditId>,
    /// Where the last sync has left the file.
    pub path: RepoPath,
}
