//! Reads a conflict whose sides do not fit in one answer. A node says which lines they have, and the operations that
//! wrote those give their text.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::{
    Conflict, Contender, EditId, FileView, Lines, Piece, Proposal, Result, SourceIx, WantedConflicts,
    lacks_newline, lent_newline, split_lines,
};
use ogv_edit::{Decision, chosen_by};

use crate::deciding::reading::Reading;
use crate::{Client, wrong_reply};

/// A decision that combines a file's contenders takes no more of them at a time once it has this much text.
const TEXT_BYTES: usize = 64 << 20;
/// Contenders whose operations are fetched together.
const BATCH: usize = 64;

/// The lines that some edits wrote, each with its number.
type Written = BTreeMap<EditId, Vec<(u32, Bytes)>>;

fn all(conflict: &Conflict) -> impl Iterator<Item = &Contender> {
    conflict.contenders.iter().chain(&conflict.behind)
}

fn texts(contender: &Contender) -> impl Iterator<Item = &Lines> {
    let sides = if let Proposal::Hunks(sides) = &contender.proposal { &sides[..] } else { &[] };
    sides.iter().flat_map(|side| [&side.base, &side.lines]).filter(|lines| lines.blob.is_none())
}

impl Client {
    /// If `reading` omits a side, reads it again with all that a decision needs. This client is exact, at its cut.
    /// A side whose lines that decision does not place may have no text.
    pub(crate) async fn unabridged(&self, reading: &Reading, decision: &Decision) -> Result<Option<Reading>> {
        if reading.case().files().flat_map(|(_, it)| all(it)).all(|each| each.proposal != Proposal::Omitted) {
            return Ok(None);
        }
        let first = if let Decision::Keep(kept) = decision { vec![kept.op] } else { Vec::new() };
        let wanted = WantedConflicts::Spans { id: reading.id, first };
        let mut again = self.read_conflict_as(reading.view.file, reading.id, wanted, false).await?.0;
        for view in [&mut again.view].into_iter().chain(&mut again.others) {
            if let Some(conflict) = view.conflicts.first() {
                view.conflicts[0] = self.with_text(view, conflict, decision).await?;
            }
        }
        Ok(Some(again))
    }

    async fn with_text(&self, view: &FileView, conflict: &Conflict, decision: &Decision) -> Result<Conflict> {
        let under = BTreeSet::from_iter(all(conflict).flat_map(|each| &each.builds_on));
        let kept = all(conflict).find(|each| *decision == Decision::Keep(view.source(each.source).edit));
        let taken = kept.map(|kept| chosen_by(view, kept).unwrap_or(kept));
        let draft = self.draft_for([view]).await?;
        let goes_with = |each: &Contender, taken: &Contender| {
            each.source == taken.source
                || !each.builds_on.is_empty()
                    && draft.have_one_author(view.source(each.source), view.source(taken.source))
        };
        let is_needed = |each: &&Contender| match conflict.change {
            _ if *decision == Decision::Drop => false,
            Some(_) => each.in_tree || !under.contains(&each.source),
            None => each.in_tree || taken.is_some_and(|taken| goes_with(each, taken)),
        };
        let (needed, mut rest): (Vec<_>, Vec<_>) = all(conflict).partition(is_needed);
        let combines = conflict.change.is_none() && !matches!(decision, Decision::Keep(_) | Decision::Drop);
        rest.retain(|_| combines);
        rest.sort_by_key(|each| under.contains(&each.source));

        let (mut written, mut spelt, mut bytes) = (Written::new(), BTreeMap::<SourceIx, Proposal>::new(), 0);
        self.fetch_lines(view, &needed, &mut written).await?;
        for each in needed {
            spelt.insert(each.source, spelt_out(view, each, &written, &mut 0)?);
        }
        for batch in rest.chunks(BATCH) {
            if bytes < TEXT_BYTES {
                self.fetch_lines(view, batch, &mut written).await?;
            }
            for each in batch.iter().filter(|each| texts(each).next().is_some()) {
                let has_room = bytes < TEXT_BYTES;
                let proposal =
                    if has_room { spelt_out(view, each, &written, &mut bytes)? } else { Proposal::Omitted };
                spelt.insert(each.source, proposal);
            }
        }
        let mut conflict = conflict.clone();
        for each in conflict.contenders.iter_mut().chain(&mut conflict.behind) {
            if let (Proposal::Hunks(_), Some(proposal)) = (&each.proposal, spelt.get(&each.source)) {
                each.proposal = proposal.clone();
            }
        }
        Ok(conflict)
    }

    async fn fetch_lines(
        &self,
        view: &FileView,
        contenders: &[&Contender],
        written: &mut Written,
    ) -> Result<()> {
        let runs = contenders.iter().flat_map(|each| texts(each)).flat_map(|lines| &lines.origins);
        let mut edits = BTreeSet::from_iter(runs.map(|&run| view.source(view.copyable(run).edit).edit));
        edits.retain(|edit| !written.contains_key(edit));
        let operations = self.by_id(edits.iter().map(|edit| edit.op).collect()).await?;
        for id in edits {
            let edit = operations[&id.op].op.edits().get(id.index as usize).ok_or_else(wrong_reply)?;
            let (lines, mut first) = (written.entry(id).or_default(), 0);
            for piece in edit.pieces() {
                if let Piece::Text(text) = piece {
                    lines.extend((first..).zip(split_lines(text).map(|line| text.slice_ref(line))));
                }
                first += piece.line_count();
            }
        }
        Ok(())
    }
}

/// Adds the size of its text to `bytes`.
fn spelt_out(
    view: &FileView,
    contender: &Contender,
    written: &Written,
    bytes: &mut usize,
) -> Result<Proposal> {
    let Proposal::Hunks(mut sides) = contender.proposal.clone() else {
        return Ok(contender.proposal.clone());
    };
    for side in &mut sides {
        let has_more = side.at.end < view.total_lines;
        for lines in [&mut side.base, &mut side.lines].into_iter().filter(|it| it.blob.is_none()) {
            let (mut each, mut text) = (Vec::new(), Vec::new());
            for run in lines.origins.iter().map(|&run| view.copyable(run)) {
                let all = &written[&view.source(run.edit).edit];
                let from = all.partition_point(|(number, _)| *number < run.start);
                let found = all.get(from..from + run.count as usize).ok_or_else(wrong_reply)?;
                each.extend(found.iter().map(|(_, line)| &line[..]));
            }
            for (index, line) in each.iter().enumerate() {
                text.extend_from_slice(line);
                if lacks_newline(line) && (has_more || index + 1 < each.len()) {
                    let file = [&view.lines.text[..]].into_iter().chain(each.iter().copied());
                    text.extend_from_slice(lent_newline(line, file));
                }
            }
            *bytes += text.len();
            lines.text = text.into();
        }
    }
    Ok(Proposal::Hunks(sides))
}
