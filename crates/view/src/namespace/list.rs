//! Listing a directory, or all that is beneath one.

use std::ops::ControlFlow;

use ogv_core::api::{Listed, Page};
use ogv_core::{RepoPath, Result, limits};

use super::Namespace;
use super::paths::prefix_of;
use crate::timeline::Snapshot;

/// Passing over this many paths of a directory that is listed as one item costs about as much as starting anew.
const PATHS_PER_SEEK: usize = 256;

/// The first byte string after all that lie beneath `directory`: `0` follows `/`.
fn past_directory(directory: &[u8]) -> Vec<u8> {
    [directory, b"0"].concat()
}

impl Namespace {
    pub fn list(
        &self,
        scope: &RepoPath,
        recursive: bool,
        after: Option<&RepoPath>,
        limit: usize,
        snapshot: &Snapshot,
    ) -> Result<Page<Listed>> {
        let (prefix, mut items) = (prefix_of(scope), Vec::new());
        let file = |path: &[u8], (ix, mode)| Listed {
            path: RepoPath::new(path),
            file: Some((self.files.get(ix).id, mode)),
        };
        let mut next = match after {
            Some(last)
                if !recursive
                    && self.at_path(last, snapshot)?.is_none()
                    && self.has_beneath(last, snapshot)? =>
            {
                past_directory(&last.0)
            }
            Some(last) => [last.as_bytes(), &[1]].concat(),
            None => {
                items.extend(self.at_path(scope, snapshot)?.map(|found| file(&scope.0, found)));
                Vec::new()
            }
        };
        let (mut is_done, mut bytes) = (false, 0);
        // One item past a full page shows that there are more.
        let is_full =
            |count: usize, bytes: usize| count > limit || bytes > limits::PAGE_BYTES + limits::PATH_BYTES;
        while !is_done && !is_full(items.len(), bytes) {
            let (first, mut passed) = (next.clone(), 0);
            let stopped = self.paths.scan(&prefix, &first, |path, claimants| {
                if path < &next[..] {
                    passed += 1;
                } else if let Some(found) = self.holder(path, claimants, snapshot)? {
                    match path[prefix.len()..].iter().position(|&byte| byte == b'/').filter(|_| !recursive) {
                        Some(slash) => {
                            let directory = &path[..prefix.len() + slash];
                            (next, passed) = (past_directory(directory), 0);
                            items.push(Listed { path: RepoPath::new(directory), file: None });
                        }
                        None => items.push(file(path, found)),
                    }
                    bytes += items.last().map_or(0, |last| last.path.0.len());
                }
                Ok(if is_full(items.len(), bytes) || passed > PATHS_PER_SEEK {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                })
            })?;
            is_done = stopped.is_none();
        }
        Ok(Page::of(items, limit))
    }
}
