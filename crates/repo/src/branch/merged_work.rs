//! Which works of an author are behind an edit of a merge.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Target;
use ogv_core::branch::{Merge, Uncredited};
use ogv_core::{Body, Edit, EditId, Hunk, OpId, Piece, Result, Signed, Span, Token, TrackKind, Wanted};
use ogv_edit::branch::WorkEdit;
use ogv_edit::predict::{items, source_of};

use super::at::if_found;
use crate::Snapshot;
use crate::report::{Conflict, Credit};

impl Snapshot {
    /// The branch that an operation has merged, if it is a part of a merge.
    pub(super) async fn merge_with(&self, part: &Signed) -> Result<Option<Merge>> {
        if !matches!(part.op.body, Body::Part(_)) {
            return Ok(None);
        }
        let change = self.operation(self.whole_of_edits(part.id).await?).await?;
        let mut merges = change.op.merging().into_iter().flat_map(|it| &it.merges);
        Ok(merges.find(|it| it.parts.contains(&part.id)).cloned())
    }

    /// Each edit of an operation that has merged work of the author's key, with that work. A pair may come more than once.
    pub(crate) async fn works_merged_by(&self, part: &Signed, author: OpId) -> Result<Vec<(EditId, Credit)>> {
        let Some(merge) = self.merge_with(part).await? else { return Ok(Vec::new()) };
        let (mut uncredited, mut sources) = (Vec::new(), BTreeMap::new());
        for some in merge.works.chunks(64) {
            for work in self.by_id(some.iter().copied().collect()).await?.values() {
                uncredited.extend(Uncredited::of(work));
                sources.insert(work.id, source_of(work, 0));
            }
        }
        let (tracks, mut found) = (Uncredited::by_track(&uncredited), Vec::new());
        for (index, edit) in (0..).zip(part.op.edits()) {
            let id = EditId { op: part.id, index };
            let track = if matches!(edit, Edit::Name { .. }) { TrackKind::Name } else { TrackKind::Content };
            let works = tracks.get(&(edit.file(id), track)).into_iter().flatten();
            found.extend(edit.terms().credits.iter().map(|it| (id, it.source())));
            found.extend(works.map(|it| (id, sources[&it.work].clone())));
        }
        let own = self.of_same_key(author, found.iter().map(|it| it.1.author).collect()).await?;
        found.retain(|it| own.contains(&it.1.author));
        let authors = self.authors(own).await?;
        Ok(found.into_iter().map(|(edit, work)| (edit, Credit::of(&work, &authors))).collect())
    }

    /// The author's works that an applied edit has merged. Of several, just those whose lines a held edit contests, if any are.
    pub(crate) async fn works_contested(
        &self,
        edit: EditId,
        author: OpId,
        conflict: &Conflict,
    ) -> Result<Vec<Credit>> {
        let part = self.operation(edit.op).await?;
        let merged = self.works_merged_by(&part, author).await?.into_iter().filter(|it| it.0 == edit);
        let mut works = BTreeMap::from_iter(merged.map(|(_, work)| (work.op, work)));
        if works.len() > 1 {
            let held = conflict.contenders.iter().filter(|it| !it.in_tree).map(|it| it.edit.op);
            let held = self.by_id(held.collect()).await?;
            let wanted = Vec::from_iter(held.values().flat_map(|it| it.op.edits()).flat_map(Edit::spends));
            let merged = &part.op.edits()[edit.index as usize];
            let mut met = writers_of(merged, &wanted);
            met.extend(
                self.removers_of(edit, merged, &wanted, &Vec::from_iter(works.keys().copied())).await?,
            );
            if works.keys().any(|op| met.contains(op)) {
                works.retain(|op, _| met.contains(op));
            }
        }
        Ok(works.into_values().collect())
    }

    /// Those of `works` that have removed a line of main in a hunk of a merge's edit which spends a `wanted` gap.
    async fn removers_of(
        &self,
        id: EditId,
        edit: &Edit,
        wanted: &[&Span],
        works: &[OpId],
    ) -> Result<Vec<OpId>> {
        let (main, mut removers) = (self.live().on_main(), Vec::new());
        let packs = main.cut_of_merge(main.whole_of_edits(id.op).await?).await?;
        let before = main.at(Token { cluster: self.token().cluster, packs });
        let Some(view) = if_found(before.read(Target::File(edit.file(id)), Wanted::default()).await)? else {
            return Ok(removers);
        };
        let hunks = edit.hunks().iter().filter(|it| spends_any(it, wanted));
        let spent = BTreeSet::from_iter(hunks.flat_map(|it| items(&it.spends)));
        let named = |(source, number)| (view.source(source).edit, number);
        let gaps = Vec::from_iter(items(&view.gaps).map(|it| spent.contains(&named(it))));
        let lines = items(&view.lines.origins).zip(gaps.windows(2));
        let removed = BTreeSet::from_iter(lines.filter(|it| it.1 == [true, true]).map(|it| named(it.0)));
        let removes = |it: WorkEdit| {
            let rows = it.anchor.rows_and_marks(it.edit).0.iter();
            rows.flat_map(|row| items(&row.removes)).any(|line| removed.contains(&line))
        };
        for some in works.chunks(64).filter(|_| !removed.is_empty()) {
            for work in self.by_id(some.iter().copied().collect()).await?.values() {
                removers.extend(
                    (0..).map_while(|index| WorkEdit::of(work, index)).any(removes).then_some(work.id),
                );
            }
        }
        Ok(removers)
    }
}

fn spends_any(hunk: &Hunk, wanted: &[&Span]) -> bool {
    let meets =
        |a: &Span, b: &Span| a.edit == b.edit && b.start.checked_sub(a.start).is_some_and(|it| it < a.count);
    hunk.spends.iter().any(|own| wanted.iter().any(|it| meets(own, it) || meets(it, own)))
}

/// The operations that an edit credits in the hunks that spend one of the `wanted` gaps.
fn writers_of(edit: &Edit, wanted: &[&Span]) -> BTreeSet<OpId> {
    let (credits, mut writers, mut first) = (&edit.terms().credits, BTreeSet::new(), 0);
    for hunk in edit.hunks().iter().filter(|it| !it.lines.is_empty()) {
        let end = first + hunk.lines.iter().map(Piece::line_count).sum::<u32>();
        if spends_any(hunk, wanted) {
            let from = &credits[credits.partition_point(|it| it.first + it.lines.count <= first)..];
            writers.extend(from.iter().take_while(|it| it.first < end).map(|it| it.lines.edit.op));
        }
        first = end;
    }
    writers
}
