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
use crate::text::line::{Line, LineId, id_set, is_worded};
use crate::{Change, diff};

/// The lines that have gone from one place, but for those whose text has been written there again.
pub(crate) struct Cut<'l, 'a> {
    lines: Vec<&'l Line<'a>>,
    /// Those that stand in their place.
    instead: &'l [Line<'a>],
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
        Cut {
            lines: old[before].iter().filter(has_gone).collect(),
            instead: &new[after.clone()],
            by: by(after),
        }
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

/// The texts that may have moved.
pub(crate) struct Moved<'l> {
    pub copied: FxHashSet<&'l [u8]>,
    /// Also those of short blocks that may have been [renamed](Likeness::Renamed).
    renamed: FxHashSet<&'l [u8]>,
}

impl Moved<'_> {
    /// Whether a decision must not lose a text, or else must not double it.
    pub fn has(&self, text: &[u8], is_lost: bool) -> bool {
        self.copied.contains(text) || is_lost && self.renamed.contains(text)
    }
}

/// What one block is to another.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Likeness {
    /// It has the same few lines under another head. It may be all that is left of that one, but both may stand.
    Renamed,
    Copy,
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
) -> Moved<'l> {
    let (text, writer) = (|it: &'l Line| counted(&it.text), |it: &Line| it.id().map(|id| id.0));
    let mut known = FxHashMap::<_, (Option<LineId>, usize, bool)>::default();
    let gone = cuts.iter().flat_map(|it| &it.lines).chain(&coming).map(|it| (*it, 0));
    for (line, stands) in now.iter().map(|it| (*it, 1)).chain(gone) {
        let (first, standing, has_twin) = known.entry(text(line)).or_insert((line.id(), 0, false));
        (*standing, *has_twin) = (*standing + stands, *has_twin || *first != line.id());
    }
    let pasted = |least: Likeness| {
        let is_bare = |block: &[&'l Line<'a>]| {
            let is_shared = |text| matches!(known[&text], (_, ..=1, true));
            block.iter().all(|it| !is_worded(&it.text) || known[text(it)].2)
                || likeness(block.iter().map(|it| &it.text[..]), is_shared).is_some_and(|it| it.0 >= least)
        };
        let blocks = cuts.iter().map(|it| &it.lines).chain([&now, &coming]);
        let bare = blocks.flat_map(|it| it.chunk_by(|a, b| writer(a) == writer(b))).filter(|it| is_bare(it));
        let pasted =
            bare.flatten().filter(|it| known[text(it)].1 <= 1 || it.id().is_none_or(|id| !is_old(&id)));
        let cut = cuts.iter().filter(|it| is_bare(&it.lines)).flat_map(|it| &it.lines);
        FxHashSet::from_iter(pasted.chain(cut).map(|it| text(it)))
    };
    let mut written = FxHashMap::<_, Vec<LineId>>::default();
    for (line, id) in now.iter().chain(&coming).filter_map(|it| Some((*it, it.id()?))) {
        written.entry((text(line), id.0.op)).or_default().push(id);
    }
    let by_its_writer = cuts.iter().flat_map(|cut| {
        // Whoever has written in the place of a cut may not have made it, and has moved nothing there.
        let (written, here) = (&written, id_set(cut.instead));
        let has_written = move |line: &'l Line<'a>| {
            let is_copier = |op: &OpId| {
                let mut own = written.get(&(text(line), *op)).into_iter().flatten();
                writer(line).is_none_or(|it| it.op != *op) && own.any(|id| !here.contains(id))
            };
            cut.by.iter().any(is_copier)
        };
        cut.lines.iter().filter(move |it| has_written(it))
    });
    let copied = by_its_writer.map(|it| text(it)).chain(pasted(Likeness::Copy)).collect();
    Moved { copied, renamed: pasted(Likeness::Renamed) }
}

pub(crate) fn indent(text: &[u8]) -> usize {
    text.len() - text.trim_ascii_start().len()
}

/// A line of a block that another `shares`, if that is no chance. It shares all its words but one, or most of one item such as
/// a function, or how one starts: an outermost line with the next, or one that heads deeper lines. Similar functions often
/// share several others.
pub(crate) fn pasted_in<'t>(
    block: impl Iterator<Item = &'t [u8]>,
    shares: impl Fn(&'t [u8]) -> bool,
) -> Option<&'t [u8]> {
    likeness(block, shares).map(|it| it.1)
}

fn likeness<'t>(
    block: impl Iterator<Item = &'t [u8]>,
    shares: impl Fn(&'t [u8]) -> bool,
) -> Option<(Likeness, &'t [u8])> {
    struct Word<'t> {
        text: &'t [u8],
        indent: usize,
        is_shared: bool,
        follows_a_blank: bool,
    }
    let (mut words, mut follows_a_blank) = (Vec::new(), false);
    for text in block.map(counted) {
        words.extend(is_worded(text).then(|| Word {
            text,
            indent: indent(text),
            is_shared: shares(text),
            follows_a_blank,
        }));
        follows_a_blank = text.is_empty();
    }
    let shared = |words: &[Word]| words.iter().filter(|it| it.is_shared).count();
    let (first, least) =
        (words.iter().find(|it| it.is_shared)?.text, words.iter().map(|it| it.indent).min()?);
    let starts =
        |it: &[Word]| it[0].is_shared && it[0].indent == least && (it[1].is_shared || it[1].indent > least);
    let mut items = words.chunk_by(|_, next| !next.follows_a_blank || next.indent > least);
    let is_mostly_shared = |item: &[Word]| shared(item) >= 5 && 4 * shared(item) >= 3 * item.len();
    if words.windows(2).any(starts) || items.any(is_mostly_shared) {
        return Some((Likeness::Copy, first));
    }
    let has_own_head = words.windows(2).any(|it| it[0].indent == least && it[1].indent > least);
    (shared(&words) + 1 >= words.len())
        .then_some((if has_own_head { Likeness::Renamed } else { Likeness::Copy }, first))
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
