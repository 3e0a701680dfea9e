//! Going through the paths within several scopes, in byte order.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use ogv_core::{RepoPath, Result};

use super::Namespace;
use super::paths::{Claimant, prefix_of};

impl Namespace {
    /// Visits each path ever claimed within `scopes`, or anywhere if there are none, from `first` on.
    pub fn walk<T>(
        &self,
        scopes: &[RepoPath],
        first: &RepoPath,
        mut visit: impl FnMut(&[u8], &[Claimant]) -> Result<ControlFlow<T>>,
    ) -> Result<Option<T>> {
        let all = BTreeSet::from_iter(scopes);
        if all.first().is_none_or(|least| least.0.is_empty()) {
            return self.paths.scan(&[], &first.0, visit);
        }
        // A scope is one path and a range, and others can come between those: `a`, `a.txt`, `a/b`.
        let outermost = all.iter().filter(|scope| !scope.directories().any(|above| all.contains(&above)));
        let starts = outermost.flat_map(|scope| [(scope.0.to_vec(), false), (prefix_of(scope), true)]);
        for (start, is_range) in BTreeSet::from_iter(starts) {
            let found = match is_range {
                true => self.paths.scan(&start, &first.0, &mut visit)?,
                false if start < first.0 => None,
                false => visit(&start, &self.paths.claimants(&RepoPath::new(&start))?)?.break_value(),
            };
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }
}
