//! Work that was imported, or saved again after a loss. The cuts that it names mean nothing here.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use ogv_core::api::LogFilter;
use ogv_core::{Cut, FileId, OpId, Position, Result, Token};
use ogv_edit::branch::WorkEdit;

use super::BranchAt;
use super::at::if_found;
use super::stuck::{AsLeft, files_of};
use crate::{Snapshot, wrong_reply};

/// Work is looked for no further back than so many changes to its files.
const MISSED_CHANGES: usize = 256;

impl Snapshot {
    /// Whether a cut that an operation names is one of this cluster.
    pub(super) async fn has_packs(&self, cut: &Cut) -> Result<bool> {
        if self.live().cut().await?.0.covers(cut) {
            return Ok(true);
        }
        self.live().latest().await?;
        Ok(self.live().cut().await?.0.covers(cut))
    }

    /// A cut at which the files of a merge were as it has read them.
    pub(super) async fn cut_of_merge(&self, merge: OpId) -> Result<Cut> {
        let main = self.live().on_main();
        let (signed, receipt) = main.operations(&[merge]).await?.remove(0);
        let read = signed.op.claim().and_then(|it| it.read.clone()).ok_or_else(wrong_reply)?.cut;
        if main.has_packs(&read).await? { Ok(read) } else { main.cut_before(receipt.position).await }
    }

    /// The branch with some edits of one work, at the last cut before that work where they all fit.
    /// If it starts from a tag that cannot be read, main's history stands in for that.
    pub(super) async fn as_fitted(&self, name: &str, edits: &[WorkEdit<'_>]) -> Result<Option<AsLeft>> {
        let (main, work) = (self.live().on_main(), edits[0].id.op);
        let mut packs = main.cut_before(main.positions(&[work]).await?[0]).await?;
        for _ in 0..=MISSED_CHANGES {
            let then = main.at(Token { cluster: self.token().cluster, packs }).branch_over_main(name).await?;
            let branch = then.with_later_work([work].into(), &files_of(edits)).await?;
            let tagged = match branch.tag() {
                Some(tag) => if_found(main.cut_of_tag(tag).await)?,
                None => None,
            };
            let left = AsLeft { branch, base: tagged.map_or_else(|| then.main(), |cut| main.at(cut)) };
            let Some(file) = left.misfit(edits).await? else { return Ok(Some(left)) };
            match then.before_last_change(file).await? {
                Some(earlier) => packs = earlier,
                None => break,
            }
        }
        Ok(None)
    }

    /// All that the log has before a pack.
    async fn cut_before(&self, pack: Position) -> Result<Cut> {
        let ends = self.packs_up_to(vec![pack]).await?.into_iter();
        let ends = ends.map(|end| Position { number: end.number - u64::from(end == pack), ..end });
        Ok(ends.filter(|end| end.number > 0).collect())
    }
}

impl AsLeft {
    /// The file of the first edit that does not fit.
    async fn misfit(&self, edits: &[WorkEdit<'_>]) -> Result<Option<FileId>> {
        for &edit in edits {
            if self.sides(edit, &[edit.id]).await?.is_none() {
                return Ok(Some(self.branch.on_main(edit.edit.file(edit.id))));
            }
        }
        Ok(None)
    }
}

impl BranchAt {
    /// The cut before a file last changed, on main or here.
    pub(super) async fn before_last_change(&self, file: FileId) -> Result<Option<Cut>> {
        let (main, works) = (self.main(), &self.state.works.signed);
        let on_main = main.indexed(LogFilter { file: Some(file), ..LogFilter::default() }).try_next().await;
        let on_main = if_found(on_main)?.flatten().map(|it| it.listed.position);
        let here = self.branch().edits(file).last().and_then(|it| Some(works.get(&it.id.op)?.1.position));
        let mut cuts = Vec::new();
        for pack in BTreeSet::from_iter(on_main.into_iter().chain(here)) {
            cuts.push(main.cut_before(pack).await?);
        }
        Ok(cuts.into_iter().reduce(|one, other| if one.covers(&other) { one } else { other }))
    }
}
