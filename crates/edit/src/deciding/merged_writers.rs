//! Finds the lines that a merged file has taken from its conflict, so that they keep their writers.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::Change;
use crate::text::line::{Line, LineId, ending, is_same_text};

/// A line, and the side's stretch that it is from, if it is from one.
type Offer<'a> = (Line<'a>, Option<Range<u32>>);

pub(crate) struct Pool<'a, 'c> {
    /// From the tree's file to the merged one.
    changes: &'c [Change],
    /// By the change that is where they are from, and again under `None`, and by their text without its ending.
    by_text: FxHashMap<(Option<usize>, Vec<u8>), VecDeque<LineId>>,
    unused: FxHashMap<LineId, Offer<'a>>,
}

fn key(text: &[u8]) -> Vec<u8> {
    text[..text.len() - ending(text).map_or(0, <[u8]>::len)].into()
}

impl<'a, 'c> Pool<'a, 'c> {
    pub fn new(changes: &'c [Change]) -> Self {
        Self { changes, by_text: FxHashMap::default(), unused: FxHashMap::default() }
    }

    /// Offers a line that belongs in these lines of the tree's file.
    pub fn add(&mut self, line: Line<'a>, at: &Range<u32>, is_of_a_side: bool) {
        let Some(id) = line.id() else { return };
        let first = self.changes.partition_point(|change| change.before.end < at.start as usize);
        let is_there = self.changes.get(first).is_some_and(|change| change.before.start <= at.end as usize);
        for place in is_there.then_some(Some(first)).into_iter().chain([None]) {
            self.by_text.entry((place, key(&line.text))).or_default().push_back(id);
        }
        self.unused.insert(id, (line, is_of_a_side.then(|| at.clone())));
    }

    /// What each change puts in, of the merged file's lines. Each has the first pick of the lines from its own place.
    pub fn lines_for(mut self, new: &[&'a [u8]]) -> Vec<Vec<Offer<'a>>> {
        let unknown = |change: &Change| {
            Vec::from_iter(new[change.after.clone()].iter().map(|&it| (Line::new(it), None)))
        };
        let mut all = Vec::from_iter(self.changes.iter().map(unknown));
        for is_own_place in [true, false] {
            for ((place, lines), change) in all.iter_mut().enumerate().zip(self.changes) {
                let mut previous = None;
                for (offer, &text) in lines.iter_mut().zip(&new[change.after.clone()]) {
                    if offer.0.origin.is_none()
                        && let Some(found) = self.take(is_own_place.then_some(place), text, previous)
                    {
                        *offer = found;
                    }
                    previous = offer.0.id();
                }
            }
        }
        all
    }

    /// Of equal lines, it prefers the one that came after `previous`.
    fn take(&mut self, place: Option<usize>, text: &'a [u8], previous: Option<LineId>) -> Option<Offer<'a>> {
        let equal = self.by_text.get_mut(&(place, key(text)))?;
        while equal.pop_front_if(|id| !self.unused.contains_key(id)).is_some() {}
        let next = previous.map(|(writer, number)| (writer, number + 1)).filter(|_| !equal.is_empty());
        let fits = |id: &LineId| self.unused.get(id).is_some_and(|(line, _)| is_same_text(&line.text, text));
        let id = next.into_iter().chain(equal.front().copied()).find(fits)?;
        self.unused.remove(&id).map(|(line, from)| (line.with_text(text), from))
    }
}
