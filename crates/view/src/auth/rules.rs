//! The rules that protect paths.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use ogv_core::api::Protection;
use ogv_core::{OpId, Position, RepoPath};
use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::storage::FileIx;
use crate::timeline::Tick;

/// Every `Protect`, with the packs that have it.
#[derive(Default)]
pub(super) struct Rules {
    all: BTreeMap<(u64, OpId), (Protection, Vec<Position>)>,
    guard: OnceLock<Option<Arc<Guard>>>,
}

/// The paths that are protected now. A look-up costs the same however many there are.
pub struct Guard {
    paths: FxHashSet<RepoPath>,
    /// Each directory above one of those, with that one.
    above: FxHashMap<RepoPath, RepoPath>,
    /// The files that had never had a guarded path when they were last renamed, at this tick.
    pub(crate) clear: RwLock<FxHashMap<FileIx, Tick>>,
}

impl Rules {
    pub fn add(&mut self, rule: Protection, position: Position) {
        self.all.entry((rule.stamp, rule.op)).or_insert((rule, Vec::new())).1.push(position);
        self.guard = OnceLock::new();
    }

    /// Among the packs that a cut `has`, oldest first.
    pub fn in_force(&self, has: impl Fn(Position) -> bool) -> Vec<&Protection> {
        let all = self.all.values().filter(|(_, copies)| copies.iter().any(|&at| has(at)));
        let mut all = Vec::from_iter(all.map(|(rule, _)| rule));
        let replaced = BTreeSet::from_iter(all.iter().flat_map(|it| &it.rule.replaces));
        all.retain(|it| !it.rule.paths.is_empty() && !replaced.contains(&it.op));
        all
    }

    pub fn guard(&self) -> Option<&Arc<Guard>> {
        self.guard.get_or_init(|| self.guard_without(&[])).as_ref()
    }

    pub fn guard_without(&self, rules: &[OpId]) -> Option<Arc<Guard>> {
        let binding = self.in_force(|_| true).into_iter().filter(|it| !rules.contains(&it.op));
        let paths = Vec::from_iter(binding.flat_map(|it| &it.rule.paths));
        let above =
            paths.iter().flat_map(|&path| path.directories().map(|above| (above, path.clone()))).collect();
        let guard = Guard { above, paths: paths.into_iter().cloned().collect(), clear: RwLock::default() };
        (!guard.paths.is_empty()).then(|| Arc::new(guard))
    }
}

impl Guard {
    /// A protected path that [guards](ogv_core::branch::Protect::guards) a file at `path`.
    pub fn over(&self, path: &RepoPath) -> Option<&RepoPath> {
        let mut scopes = [RepoPath::default(), path.clone()].into_iter().chain(path.directories());
        scopes.find_map(|scope| self.paths.get(&scope)).or_else(|| self.above.get(path))
    }
}
