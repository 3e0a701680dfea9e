//! Landing only if what the author has read, and perhaps tested, is still what the tree has.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::{Basis, FileId, Level, RepoPath, Result, Step, Token, fail};

use crate::{Client, Landed, Plan, Standing};

/// A refusal names at most so many files.
const NAMED: usize = 100;

impl Client {
    /// Makes the plan land only if nothing within `paths`, or with none in the whole tree, has changed after `since`.
    /// Otherwise its result is not `saved`, its `files` are those that have changed, and it leaves no conflict.
    pub fn require_unchanged(&self, plan: &mut Plan, since: &Token, paths: Vec<RepoPath>) -> Result<()> {
        if self.level() < Level::READ_CLAIMS {
            fail!(UnsupportedVersion, "this repository cannot land on a condition yet"; "ask an admin to raise its feature level");
        }
        if plan.each_file {
            fail!(Invalid, "a change with a condition lands whole, so its files cannot go each alone");
        }
        self.live().observe(since)?;
        let paths = if paths.is_empty() { vec![RepoPath::default()] } else { paths };
        plan.draft.claiming.read = Some(Basis { cut: since.packs.clone(), paths });
        Ok(())
    }

    /// Some of the files that have changed within a basis.
    pub(crate) async fn changed_within(&self, Basis { cut, paths }: &Basis) -> Result<Vec<FileId>> {
        let client = self.at(self.live().latest().await?);
        let since = Token { cluster: client.token().cluster, packs: cut.clone() };
        let changed = Vec::from_iter(paths.iter().map(|path| client.changed(since.clone(), path.clone())));
        let files = stream::iter(changed).flatten().take(NAMED).map_ok(|changed| changed.file);
        Ok(Vec::from_iter(files.try_collect::<BTreeSet<_>>().await?))
    }

    /// The outcome of a change that a node has driven, with what has changed in its place if its condition has failed.
    pub async fn with_condition(&self, landed: Landed) -> Result<Landed> {
        // A withdrawn edit is neither in the tree nor held.
        if landed.held || landed.files.iter().any(|file| file.fate != Standing::Quiet) {
            return Ok(landed);
        }
        let operations = self.live().change_of(landed.op).await?.operations;
        let conditional = operations.iter().find_map(|it| Some((it.id, it.op.claim()?.read.as_ref()?)));
        let Some((claim, basis)) = conditional else { return Ok(landed) };
        if !self
            .live()
            .set(claim)
            .await?
            .iter()
            .flat_map(|set| &set.steps)
            .any(|(step, _)| *step == Step::Withdraw)
        {
            return Ok(landed);
        }
        self.unsaved(&self.changed_within(basis).await?).await
    }
}
