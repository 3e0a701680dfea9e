//! Landing only if what the author has read, and perhaps tested, is still what the tree has.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::{Basis, FileId, OpId, RepoPath, Result, Token, fail};
use ogv_edit::Left;

use crate::{Client, Landed, Plan, Standing};

/// A refusal names at most so many files.
const NAMED: usize = 100;

impl Client {
    /// Makes the plan land only if nothing within `paths`, or with none in the whole tree, has changed after `since`.
    /// Otherwise its result is not `saved`, its `files` are those that have changed, and it leaves no conflict.
    pub fn require_unchanged(&self, plan: &mut Plan, since: &Token, paths: Vec<RepoPath>) -> Result<()> {
        if plan.each_file {
            fail!(Invalid, "a change with a condition lands whole, so its files cannot go each alone");
        }
        self.live().observe(since)?;
        let paths = if paths.is_empty() { vec![RepoPath::default()] } else { paths };
        plan.draft.claiming.read = Some(Basis { cut: since.packs.clone(), paths });
        Ok(())
    }

    /// The paths that were typed for a condition. One that names nothing would guard nothing, so it is refused if it
    /// looks like a pattern or a path on a disk.
    #[ogv_core::boxed]
    pub async fn without_patterns(&self, since: &Token, typed: Vec<RepoPath>) -> Result<Vec<RepoPath>> {
        let paths = Vec::from_iter(typed.iter().map(|it| RepoPath::as_typed(&it.0)));
        for (typed, path) in typed.iter().zip(&paths).filter(|(_, path)| !path.0.is_empty()) {
            let is_odd = typed.0.starts_with(b"/")
                || path.0.starts_with(b"../")
                || path.0.iter().any(|byte| b"*?[{\\".contains(byte));
            if is_odd && !self.has(path).await? && !self.at(since.clone()).has(path).await? {
                fail!(
                    Invalid, "the tree has nothing at {typed:?}, and a condition takes no pattern";
                    "name each file or directory, counted from the tree's root"
                );
            }
        }
        Ok(paths)
    }

    /// Some of the files that have changed within a basis.
    pub(crate) async fn changed_within(&self, Basis { cut, paths }: &Basis) -> Result<Vec<FileId>> {
        let client = self.at(self.live().latest().await?);
        let since = Token { cluster: client.token().cluster, packs: cut.clone() };
        let changed = Vec::from_iter(paths.iter().map(|path| client.changed(since.clone(), path.clone())));
        let files = stream::iter(changed).flatten().take(NAMED).map_ok(|changed| changed.file);
        Ok(Vec::from_iter(files.try_collect::<BTreeSet<_>>().await?))
    }

    /// The outcome of a change that a node has driven, with what has changed in its place if it is withdrawn.
    #[ogv_core::boxed]
    pub async fn with_condition(&self, landed: Landed) -> Result<Landed> {
        // A withdrawn edit is neither in the tree nor held.
        if landed.held || landed.files.iter().any(|file| file.fate != Standing::Quiet) {
            return Ok(landed);
        }
        if !self.live().is_withdrawn(landed.op).await? {
            return Ok(landed);
        }
        let changed = match self.live().operation(landed.op).await?.op.claim().and_then(|it| it.read.as_ref())
        {
            Some(basis) => self.changed_within(basis).await?,
            None => landed.files.iter().map(|file| file.view.file).collect(),
        };
        self.withdrawn(landed.op, &changed).await
    }

    /// As [`Client::unsaved`], for a change that was saved before these files were found to have changed.
    pub(crate) async fn withdrawn(&self, op: OpId, changed: &[FileId]) -> Result<Landed> {
        let mut landed = self.unsaved(changed).await?;
        let reason =
            format!("the change is withdrawn, and every key can still read it as operation {}", op.short());
        let path = landed.files.first().map(|it| it.path.clone()).unwrap_or_default();
        landed.left.push(Left { path, line: None, reason });
        Ok(landed)
    }
}
