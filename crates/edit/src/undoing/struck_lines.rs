//! Places for held lines that have never been in the file, since a decision also took an edit that struck them out.
//! If that edit is undone, they come in where the decision would have put them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use ogv_core::{Gone, SourceIx, Span};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deciding::anchors::{Anchor, anchors};
use crate::text::line::LineId;
use crate::undoing::ledger::{Ledger, Request, Step, Void, ids_of};

/// The lines that are gone, and among them those of this kind that `voids` had struck out and that are wanted.
pub(crate) fn with_struck<'a>(
    request: Request<'a>,
    ledger: &Ledger,
    voids: &[&Void],
    is_wanted: impl Fn(&LineId) -> bool,
) -> Cow<'a, [Gone]> {
    let Request { view, trace, operations, .. } = request;
    let mut gone = Cow::Borrowed(&trace.gone[..]);
    let mut held = voids.iter().rev().filter(|it| it.step.edit.taken_by.is_some()).peekable();
    if held.peek().is_none() {
        return gone;
    }
    let runs = Vec::from_iter(trace.gone.iter().map(|it| it.lines));
    let mut placed = FxHashSet::from_iter(ids_of(view, &runs).chain(ledger.standing.keys().copied()));
    let (anchors, mut decisions) = (anchors(view, ledger, operations), BTreeMap::new());
    for Void { step, hunk, by } in held {
        let Some(decision) = ledger.steps.iter().find(|it| it.edit.source == *by) else { continue };
        let Taken { brought, rows } = decisions.entry(*by).or_insert_with(|| Taken::by(request, decision));
        let is_due = |id: &&LineId| !placed.contains(id) && is_wanted(id) && rows.contains_key(id);
        let due = Vec::from_iter(hunk.old.iter().filter(is_due).copied());
        let heir = hunk.new.iter().find(|id| brought.contains(id));
        for run in due.chunk_by(|a, b| rows[a].below == Some(*b) && (a.0, a.1 + 1) == *b) {
            let (first, last) = (&rows[&run[0]], &rows[&run[run.len() - 1]]);
            let siblings = [(first.above, false), (last.below, true)];
            let siblings =
                siblings.into_iter().filter_map(|(it, is_above)| Some(Anchor { line: it?, is_above }));
            // A decision settles what it drops, too. Only the lines that it has put in show which it was.
            let is_taken = heir.is_some()
                || hunk.new.is_empty()
                    && (siblings.clone().any(|it| brought.contains(&it.line))
                        || step.new_lines().any(|id| brought.contains(id)));
            let heir = heir.map(|&line| Anchor { line, is_above: true });
            let mut beside = heir.into_iter().chain(siblings).chain(anchors.get(&run[0]).copied());
            let Some((index, at)) =
                beside.find_map(|it| place(request, ledger, &gone, it)).filter(|_| is_taken)
            else {
                continue;
            };
            let lines = Span { edit: first.source, start: run[0].1, count: run.len() as u32 };
            let copy = view.copyable(lines);
            let texts = request.lines_of(copy.edit).unwrap_or_default();
            let Some(&end) = texts.get((copy.start + copy.count - 1) as usize).filter(|it| !it.is_empty())
            else {
                continue;
            };
            let unfinished = (!end.ends_with(b"\n")).then(|| end.to_vec().into());
            let (is_crlf, is_replaced) = (texts[copy.start as usize].ends_with(b"\r\n"), heir.is_some());
            gone.to_mut()
                .insert(index, Gone { lines, at, home: at, by: *by, is_replaced, unfinished, is_crlf });
            placed.extend(run);
        }
    }
    gone
}

/// What a decision has put in the file, and all that its held edits would have.
struct Taken {
    brought: FxHashSet<LineId>,
    rows: FxHashMap<LineId, InRow>,
}

/// A held line's writer, and its neighbours within its hunk.
struct InRow {
    source: SourceIx,
    above: Option<LineId>,
    below: Option<LineId>,
}

impl Taken {
    fn by(Request { view, .. }: Request, decision: &Step) -> Self {
        let mut rows = FxHashMap::default();
        for hunk in decision.taken.iter().flat_map(|it| &it.edit.hunks) {
            let row = Vec::from_iter(ids_of(view, &hunk.added));
            let sources = hunk.added.iter().flat_map(|it| std::iter::repeat_n(it.edit, it.count as usize));
            for (at, source) in sources.enumerate() {
                let (above, below) = (at.checked_sub(1).map(|it| row[it]), row.get(at + 1).copied());
                rows.entry(row[at]).or_insert(InRow { source, above, below });
            }
        }
        Self { brought: decision.new_lines().copied().collect(), rows }
    }
}

/// The place in `gone` that is next to a line, and its gap.
fn place(
    Request { view, .. }: Request,
    ledger: &Ledger,
    gone: &[Gone],
    beside: Anchor,
) -> Option<(usize, u32)> {
    let (Anchor { line: (edit, number), .. }, below) = (beside, !beside.is_above);
    if let Some(&at) = ledger.standing.get(&beside.line) {
        return Some((gone.partition_point(|it| it.at as usize <= at), at as u32 + u32::from(below)));
    }
    let has_it = |Gone { lines, .. }: &Gone| {
        view.source(lines.edit).edit == edit && (lines.start..lines.start + lines.count).contains(&number)
    };
    gone.iter().position(has_it).map(|index| (index + usize::from(below), gone[index].at))
}
