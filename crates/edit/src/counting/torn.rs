//! Whether a decision parts a moved line from the repeated lines that go with it.
//!
//! When a function moves, a diff may leave its `Ok(())` and `}` where they are, as the end of another. Their ids then belong
//! to one function on one side and to another on the other, so a choice by ids can cut either up, though every text adds up.

use ogv_core::{Error, RepoPath, error};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::counting::merged_file::{counted, quoted};
use crate::text::line::{Line, is_worded};

/// The texts that some lines have under several ids.
pub(crate) fn written_again<'l, 'a: 'l>(
    lines: impl IntoIterator<Item = &'l Line<'a>>,
) -> FxHashSet<&'l [u8]> {
    let mut first = FxHashMap::default();
    let worded = lines.into_iter().filter(|it| is_worded(&it.text)).map(|it| (counted(&it.text), it.id()));
    worded.filter(|(text, id)| first.entry(*text).or_insert(*id) != id).map(|it| it.0).collect()
}

/// A version of a file or of a part of it, with the place of each text that it has once.
struct Version<'l> {
    texts: Vec<&'l [u8]>,
    places: FxHashMap<&'l [u8], Option<usize>>,
}

impl<'l> Version<'l> {
    fn of(lines: &[&'l Line]) -> Self {
        let (texts, mut places) =
            (Vec::from_iter(lines.iter().map(|it| counted(&it.text))), FxHashMap::default());
        for (at, text) in texts.iter().enumerate() {
            places.entry(*text).and_modify(|it| *it = None).or_insert(Some(at));
        }
        Self { texts, places }
    }

    /// The lines below or above one, as far as its paragraph goes.
    fn beside(&self, text: &[u8], is_below: bool) -> Option<impl Iterator<Item = &'l [u8]>> {
        let at = (*self.places.get(text)?)?;
        let places = (1..).map(move |far| if is_below { at + far } else { at.wrapping_sub(far) });
        Some(places.map_while(|at| self.texts.get(at).copied()).take_while(|it| !it.is_empty()))
    }
}

/// Refuses a `merged` file in which a `moved` line lacks repeated lines that it has beside it in all `sides`.
pub(crate) fn refuse_tearing(
    moved: &FxHashSet<&[u8]>,
    sides: &[Vec<&Line>],
    merged: &[&Line],
    path: &RepoPath,
) -> Result<(), Error> {
    let (sides, merged) = (Vec::from_iter(sides.iter().map(|it| Version::of(it))), Version::of(merged));
    let all = sides.iter().chain([&merged]).flat_map(|it| &it.places);
    let repeated = FxHashSet::from_iter(all.filter(|it| it.1.is_none()).map(|it| *it.0));
    let is_repeated = |text: &[u8]| repeated.contains(text) || !is_worded(text);
    let is_torn = |text: &[u8], is_below| {
        let mut rows = Vec::from_iter(sides.iter().filter_map(|it| it.beside(text, is_below)));
        let mut own = merged.beside(text, is_below).into_iter().flatten();
        for far in 0.. {
            let next = Vec::from_iter(rows.iter_mut().map(Iterator::next));
            let agreed = next.first().copied().flatten().filter(|_| next.iter().all(|it| *it == next[0]));
            match agreed.filter(|it| far > 0 || is_repeated(it)) {
                Some(wanted) if own.next() != Some(wanted) => return true,
                Some(wanted) if is_repeated(wanted) => {}
                _ => break,
            }
        }
        false
    };
    let mut moved = merged.texts.iter().filter(|it| moved.contains(*it) && !repeated.contains(*it));
    moved.find(|it| is_torn(it, true) || is_torn(it, false)).map_or(Ok(()), |text| {
        Err(error!(
            Ambiguous, "this would part the line {:?} of {path:?}, which may have been moved, from its block", quoted(text);
            "give the merged file"
        ))
    })
}
