//! Which works of an author are behind an edit of a merge.

use std::collections::BTreeMap;

use ogv_core::branch::Uncredited;
use ogv_core::{Body, Edit, EditId, OpId, Piece, Result, Signed, Span, TrackKind};
use ogv_edit::predict::source_of;

use crate::Snapshot;
use crate::report::{Conflict, Credit};

impl Snapshot {
    /// Each edit of an operation that has merged work of the author's key, with that work. A pair may come more than once.
    pub(crate) async fn works_merged_by(&self, part: &Signed, author: OpId) -> Result<Vec<(EditId, Credit)>> {
        if !matches!(part.op.body, Body::Part(_)) {
            return Ok(Vec::new());
        }
        let change = self.operation(self.whole_of_edits(part.id).await?).await?;
        let mut merges = change.op.merging().into_iter().flat_map(|it| &it.merges);
        let Some(merge) = merges.find(|it| it.parts.contains(&part.id)) else { return Ok(Vec::new()) };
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
            let writers = writers_of(&part.op.edits()[edit.index as usize], &wanted);
            // Failing that, it is about something that has left no line.
            let mut classes = [Some(&true), None].into_iter();
            if let Some(class) = classes.find(|&class| works.keys().any(|op| writers.get(op) == class)) {
                works.retain(|op, _| writers.get(op) == class);
            }
        }
        Ok(works.into_values().collect())
    }
}

/// The operations that an edit credits, each with whether it does so in a hunk that spends one of the `wanted` gaps.
fn writers_of(edit: &Edit, wanted: &[&Span]) -> BTreeMap<OpId, bool> {
    let meets =
        |a: &Span, b: &Span| a.edit == b.edit && b.start.checked_sub(a.start).is_some_and(|it| it < a.count);
    let (credits, mut writers, mut first) = (&edit.terms().credits, BTreeMap::new(), 0);
    for hunk in edit.hunks().iter().filter(|it| !it.lines.is_empty()) {
        let end = first + hunk.lines.iter().map(Piece::line_count).sum::<u32>();
        let is_met = hunk.spends.iter().any(|own| wanted.iter().any(|it| meets(own, it) || meets(it, own)));
        let from = &credits[credits.partition_point(|it| it.first + it.lines.count <= first)..];
        for credit in from.iter().take_while(|it| it.first < end) {
            *writers.entry(credit.lines.edit.op).or_default() |= is_met;
        }
        first = end;
    }
    writers
}
