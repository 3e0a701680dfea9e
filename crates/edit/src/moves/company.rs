//! Tells a line that may have moved from one that only comes or goes with its block.
//!
//! Any two functions may end in `Ok(())`. That one is deleted and another is written is no move, as each has words of its
//! own. Ids say which lines are one block: those that one hunk has removed, or that one edit has written in a row.

use std::cell::LazyCell;
use std::ops::Range;

use ogv_core::{FileView, OpId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::counting::merged_file::counted;
use crate::predict::items;
use crate::text::line::{Line, LineId, is_worded};
use crate::{Change, diff};

/// The lines that have gone from one place, but for those whose text has been written there again.
pub(crate) struct Cut<'l, 'a> {
    lines: Vec<&'l Line<'a>>,
    /// Who may have removed them.
    by: Vec<OpId>,
}

fn changes(old: &[Line], new: &[Line]) -> Vec<Change> {
    diff(old.iter().map(Line::id), new.iter().map(Line::id))
}

/// Those between two versions. `by` is given the lines of the `new` one that stand in a cut's place.
pub(crate) fn cuts<'l, 'a>(
    [old, new]: [&'l [Line<'a>]; 2],
    by: impl Fn(Range<usize>) -> Vec<OpId>,
) -> Vec<Cut<'l, 'a>> {
    let cut = |Change { before, after }| {
        let mut again = FxHashMap::<_, usize>::default();
        new[after.clone()].iter().for_each(|it| *again.entry(counted(&it.text)).or_default() += 1);
        let has_gone = |line: &&Line| {
            again.get_mut(counted(&line.text)).filter(|it| **it > 0).map(|it| *it -= 1).is_none()
        };
        Cut { lines: old[before].iter().filter(has_gone).collect(), by: by(after) }
    };
    changes(old, new).into_iter().filter(|it| !it.before.is_empty()).map(cut).collect()
}

/// Gives those who have made the gaps among some lines of a view, and beside them.
pub(crate) fn makers(view: &FileView) -> impl Fn(Range<usize>) -> Vec<OpId> {
    let all = LazyCell::new(|| Vec::from_iter(items(&view.gaps).map(|(maker, _)| maker)));
    move |at| {
        let gaps = all.get(at.start..=at.end).unwrap_or_default();
        gaps.chunk_by(|a, b| a == b).map(|run| view.source(run[0]).edit.op).collect()
    }
}

/// The texts that may have moved in a file, given its lines `now`, those that are `coming`, and what has been cut from it.
/// Of several equal lines, one that `is_old` tells nothing.
///
/// Such a text has gone or come with no word that only its block has, or in one that shares [much](pasted_in) with another.
/// Or one edit has both cut and written it.
pub(crate) fn may_have_moved<'l, 'a>(
    [now, coming]: [Vec<&'l Line<'a>>; 2],
    cuts: &[Cut<'l, 'a>],
    is_old: impl Fn(&LineId) -> bool,
) -> FxHashSet<&'l [u8]> {
    let (text, writer) = (|it: &'l Line| counted(&it.text), |it: &Line| it.id().map(|id| id.0));
    let mut known = FxHashMap::<_, (Option<LineId>, usize, bool)>::default();
    let gone = cuts.iter().flat_map(|it| &it.lines).chain(&coming).map(|it| (*it, 0));
    for (line, stands) in now.iter().map(|it| (*it, 1)).chain(gone) {
        let (first, standing, has_twin) = known.entry(text(line)).or_insert((line.id(), 0, false));
        (*standing, *has_twin) = (*standing + stands, *has_twin || *first != line.id());
    }
    let is_bare = |block: &[&'l Line<'a>]| {
        block.iter().all(|it| !is_worded(&it.text) || known[text(it)].2)
            || pasted_in(block.iter().map(|it| &it.text[..]), |it| matches!(known[&it], (_, ..=1, true)))
                .is_some()
    };
    let blocks = cuts.iter().map(|it| &it.lines).chain([&now, &coming]);
    let bare = blocks.flat_map(|it| it.chunk_by(|a, b| writer(a) == writer(b))).filter(|it| is_bare(it));
    let pasted = bare.flatten().filter(|it| known[text(it)].1 <= 1 || it.id().is_none_or(|id| !is_old(&id)));
    let cut = cuts.iter().filter(|it| is_bare(&it.lines)).flat_map(|it| &it.lines);
    let written =
        FxHashSet::from_iter(now.iter().chain(&coming).filter_map(|it| Some((text(it), writer(it)?.op))));
    let by_its_writer = cuts.iter().flat_map(|cut| {
        let written = &written;
        let has_written = move |line: &'l Line<'a>| {
            let is_copier = |op: &OpId| {
                writer(line).is_none_or(|it| it.op != *op) && written.contains(&(text(line), *op))
            };
            cut.by.iter().any(is_copier)
        };
        cut.lines.iter().filter(move |it| has_written(it))
    });
    pasted.chain(cut).chain(by_its_writer).map(|it| text(it)).collect()
}

/// A line of a block that another `shares`, if it shares so many that this is no chance: all its words but one, or five, or
/// an outermost one together with the next, as the start of a function is. Similar functions often share a few others.
pub(crate) fn pasted_in<'t>(
    block: impl Iterator<Item = &'t [u8]>,
    shares: impl Fn(&'t [u8]) -> bool,
) -> Option<&'t [u8]> {
    let words = Vec::from_iter(block.map(counted).filter(|it| is_worded(it)).map(|it| (it, shares(it))));
    let (first, shared) = (words.iter().find(|it| it.1)?.0, words.iter().filter(|it| it.1).count());
    let indent = |text: &[u8]| text.len() - text.trim_ascii_start().len();
    let least = words.iter().map(|it| indent(it.0)).min()?;
    let has_start = words.windows(2).any(|it| it[0].1 && it[1].1 && indent(it[0].0) == least);
    (shared + 1 >= words.len().min(6) || has_start).then_some(first)
}

/// The texts with no letter or digit, such as `}`, that a change has moved with no word beside them. It is given as its
/// stretches, before and after.
pub(crate) fn moved_alone<'l, 'a: 'l>(
    stretches: impl IntoIterator<Item = [&'l [Line<'a>]; 2]>,
) -> FxHashSet<&'l [u8]> {
    let mut ends = [FxHashSet::default(), FxHashSet::default()];
    for [old, new] in stretches {
        for Change { before, after } in changes(old, new) {
            for (end, [own, other]) in ends.iter_mut().zip([[0, 1], [1, 0]]) {
                let [own, other] = [own, other].map(|it| [&old[before.clone()], &new[after.clone()]][it]);
                if !own.iter().any(|it| is_worded(&it.text)) {
                    let texts =
                        |lines: &'l [Line]| FxHashSet::from_iter(lines.iter().map(|it| counted(&it.text)));
                    end.extend(texts(own).difference(&texts(other)).filter(|it| !it.is_empty()));
                }
            }
        }
    }
    &ends[0] & &ends[1]
}
