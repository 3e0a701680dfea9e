//! Gives an entry its place again, if the lines around it have been taken out and put back since its author read them.
//!
//! An entry hangs on the very line that was below it. A line that comes back is a copy with a place of its own, so the
//! entry would stand above or below all that came back.

use ogv_core::{Edit, EditId, FileId, FileView, SourceIx, Span};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::text::line::line_ids;
use crate::{Draft, diff};

fn gaps(view: &FileView) -> impl Iterator<Item = (SourceIx, u32)> {
    view.gaps.iter().flat_map(|run| (run.start..run.start + run.count).map(|number| (run.edit, number)))
}

fn gap_ids(view: &FileView) -> impl Iterator<Item = (EditId, u32)> {
    gaps(view).map(|(maker, number)| (view.source(maker).edit, number))
}

impl Draft {
    /// Whether it has an entry between two lines of a file. One at either end keeps its place whatever happens.
    pub fn enters_between_lines(&self, file: FileId) -> bool {
        let file = self.changed.get(&file);
        file.is_some_and(|it| it.surroundings.is_between_lines && it.edits.iter().any(Edit::is_entry))
    }

    /// Moves the entries that were made against `then` to where their neighbours are `now`, in the whole file.
    pub fn follow_neighbours(&mut self, then: &FileView, now: &FileView) {
        let Some(file) = self.changed.get_mut(&now.file) else { return };
        let Some(index) = file.edits.iter().position(Edit::is_entry) else { return };
        let named = |spends: &[Span]| (spends[0].edit, spends[0].start);
        let mut spent = FxHashSet::from_iter(file.edits[index].hunks().iter().map(|it| named(&it.spends)));
        gap_ids(now).for_each(|gap| _ = spent.remove(&gap));
        let places = FxHashMap::from_iter(gap_ids(then).zip(0..).filter(|(gap, _)| spent.contains(gap)));
        if places.is_empty() || now.lines.blob.is_some() {
            return;
        }
        let [old, new] = [then, now].map(|view| Vec::from_iter(line_ids(view, &view.lines)));
        let (changes, live) = (diff(old.iter(), new.iter()), Vec::from_iter(gaps(now)));
        let place_now = |at: usize| {
            let (above, below) = changes.split_at(changes.partition_point(|it| it.before.end <= at));
            let Some(change) = below.first().filter(|it| it.before.start <= at) else {
                return Some(above.last().map_or(at, |it| it.after.end + at - it.before.end));
            };
            // The writer of a new line, or of an unseen entry, has made the gap above it.
            let is_put_back = |&place: &usize| new[place].0 != now.source(live[place].0).edit;
            let back = Vec::from_iter(change.after.clone().filter(is_put_back));
            let place = *back.get(at - change.before.start)?;
            if at > change.before.start {
                return (back.len() == change.before.len()).then_some(place);
            }
            // It is above all these lines anyway, unless they came back in one hunk with the line above it.
            let (maker, number) = live[change.after.start.checked_sub(1)?];
            (live[place] == (maker, number + 1)).then_some(place)
        };
        for number in 0..file.edits[index].hunks().len() {
            let at = places.get(&named(&file.edits[index].hunks()[number].spends)).copied();
            let Some(place) = at.filter(|at| (1..old.len()).contains(at)).and_then(place_now) else {
                continue;
            };
            let (edit, above) =
                (file.refer(now, live[place].0), file.refer(now, live[place.saturating_sub(1)].0));
            if let Edit::Content { hunks, terms, .. } = &mut file.edits[index] {
                hunks[number].spends = vec![Span { edit, start: live[place].1, count: 1 }];
                terms.after.extend((!terms.after.contains(&above)).then_some(above));
            }
        }
    }
}
