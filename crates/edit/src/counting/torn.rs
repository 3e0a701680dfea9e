//! Whether a decision parts a moved line from the repeated lines that go with it.
//!
//! When a function moves, a diff may leave its `Ok(())` and `}` where they are, as the end of another. Their ids then belong
//! to one function on one side and to another on the other, so a choice by ids can cut either up, though every text adds up.

use ogv_core::{FileView, RepoPath, Result, fail};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::counting::merged_file::{counted, quoted};
use crate::text::line::{Line, LineId, is_worded};

/// The texts of some `old` lines that any of the `new` ones has under another id.
pub(crate) fn written_again<'l, 'a: 'l>(
    old: impl Iterator<Item = &'l Line<'a>>,
    new: impl Iterator<Item = &'l Line<'a>>,
) -> FxHashSet<&'l [u8]> {
    let entry = |line: &'l Line| (counted(&line.text), line.id());
    let old = FxHashMap::from_iter(old.filter(|it| is_worded(&it.text)).map(entry));
    new.map(entry).filter(|(text, id)| old.get(text).is_some_and(|it| it != id)).map(|it| it.0).collect()
}

/// A version of a file or of a part of it, with the place of each text that it has once.
struct Passage<'l, 'a> {
    lines: &'l [&'l Line<'a>],
    places: FxHashMap<&'l [u8], Option<usize>>,
}

impl<'l, 'a> Passage<'l, 'a> {
    fn of(lines: &'l [&'l Line<'a>]) -> Self {
        let mut places = FxHashMap::default();
        for (at, line) in lines.iter().enumerate() {
            places.entry(counted(&line.text)).and_modify(|it| *it = None).or_insert(Some(at));
        }
        Self { lines, places }
    }

    /// The id of the line with a text, and the texts below or above it as far as its paragraph goes.
    fn beside(&self, text: &[u8], step: isize) -> Option<(LineId, impl Iterator<Item = &'l [u8]>)> {
        let at = (*self.places.get(text)?)?;
        let row = (1..).map_while(move |far| self.lines.get(at.checked_add_signed(far * step)?));
        Some((self.lines[at].id()?, row.map(|it| counted(&it.text)).take_while(|it| !it.is_empty())))
    }
}

/// Refuses a `merged` file in which a line lacks repeated lines that it has beside it on all `sides`. Those must have
/// been the end of its paragraph, or have followed it when it `moved`, which the `earlier` versions may show too.
pub(crate) fn refuse_tearing(
    moved: &FxHashSet<&[u8]>,
    [earlier, sides]: [&[Vec<&Line>]; 2],
    merged: &[&Line],
    path: &RepoPath,
) -> Result<()> {
    let [earlier, sides] = [earlier, sides].map(|all| Vec::from_iter(all.iter().map(|it| Passage::of(it))));
    let merged = Passage::of(merged);
    let all = sides.iter().chain([&merged]).flat_map(|it| &it.places);
    let repeated = FxHashSet::from_iter(all.filter(|it| it.1.is_none()).map(|it| *it.0));
    let is_repeated = |text: &[u8]| repeated.contains(text) || !is_worded(text);
    let has_paragraphs = merged.places.contains_key(&b""[..]);
    let is_torn = |text: &[u8], step| {
        let mut rows = Vec::from_iter(sides.iter().filter_map(|it| Some(it.beside(text, step)?.1)));
        let mut agreed = std::iter::from_fn(|| {
            let next = Vec::from_iter(rows.iter_mut().map(Iterator::next));
            next.first().copied().flatten().filter(|_| next.iter().all(|it| *it == next[0]))
        });
        let mut wanted = Vec::from_iter(agreed.next().filter(|it| is_repeated(it)));
        // The first line that is not repeated says whose end they are.
        while let Some(next) = wanted.last().filter(|it| is_repeated(it)).and_then(|_| agreed.next()) {
            wanted.push(next);
        }
        let row =
            Vec::from_iter(merged.beside(text, step).into_iter().flat_map(|it| it.1).take(wanted.len()));
        let have_followed = || {
            let places = earlier.iter().chain(&sides).filter_map(|it| it.beside(text, step));
            let alike = places.filter_map(|(id, mut row)| (row.next()? == wanted[0]).then_some(id));
            FxHashSet::from_iter(alike).len() > 1
        };
        let is_cut_short =
            has_paragraphs && wanted.starts_with(&row) && wanted.iter().all(|it| is_repeated(it));
        row != wanted && (is_cut_short || moved.contains(text) && have_followed())
    };
    let is_outermost =
        |text: &[u8], step| merged.beside(text, step).is_some_and(|(_, mut row)| row.all(is_repeated));
    let is_suspect = |text: &[u8], step| moved.contains(text) || has_paragraphs && is_outermost(text, step);
    let mut texts = merged.lines.iter().map(|it| counted(&it.text)).filter(|it| !is_repeated(it));
    if let Some(text) =
        texts.find(|it| [1, -1].into_iter().any(|step| is_suspect(it, step) && is_torn(it, step)))
    {
        fail!(
            Ambiguous, "this would part the line {:?} of {path:?}, which may have been moved, from its block", quoted(text);
            "give the merged file"
        );
    }
    Ok(())
}

/// How many more braces some lines open than they close.
pub(crate) fn depth<'l, 'a: 'l>(lines: impl IntoIterator<Item = &'l Line<'a>>) -> isize {
    let bytes = lines.into_iter().flat_map(|it| it.text.iter());
    bytes.map(|byte| isize::from(*byte == b'{') - isize::from(*byte == b'}')).sum()
}

/// Whether a line that is not repeated is among the `moved` ones.
pub(crate) fn has_rare_one(moved: &FxHashSet<&[u8]>, now: &[Line]) -> bool {
    let mut counts = FxHashMap::from_iter(moved.iter().map(|text| (*text, 0)));
    now.iter().for_each(|line| _ = counts.entry(counted(&line.text)).and_modify(|count| *count += 1));
    counts.values().any(|count| *count <= 1)
}

/// Refuses a decision that adds to a file's [`depth`], if its braces pair up `now`, and none of the `parties` has added any.
/// It would leave the end of a block without its start, or the reverse.
pub(crate) fn refuse_stray_braces(
    made: isize,
    mut parties: impl Iterator<Item = isize>,
    now: &FileView,
) -> Result<()> {
    let count = |brace| now.lines.text.iter().filter(|byte| **byte == brace).count();
    if made != 0 && parties.all(|it| it == 0) && count(b'{') == count(b'}') && count(b'{') > 0 {
        fail!(
            Ambiguous, "this would leave an odd {:?} in {:?}, of a block which may have been moved or split", if made > 0 { '{' } else { '}' }, now.last_entry.path;
            "give the merged file"
        );
    }
    Ok(())
}
