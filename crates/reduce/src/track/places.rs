//! The [order](super::weave) of all the lines that a track has ever had, as numbers.

use alloc::{vec, vec::Vec};

use ogv_core::Result;

use super::Lookup;
use super::record::{Line, Ref};
use super::weave::hanging;

/// How many lines come before one, whether or not they are in the file.
pub(crate) type Place = usize;

pub(crate) struct Places {
    /// For each edit, the index of its first line. The end of the file has the index 0.
    firsts: Vec<usize>,
    /// By index.
    places: Vec<Place>,
}

impl Places {
    /// For a track of `count` edits. It reads them all.
    pub fn of(records: &mut impl Lookup, count: Ref) -> Result<Self> {
        let (mut this, mut total, mut hunks) =
            (Self { firsts: Vec::new(), places: Vec::new() }, 1, Vec::new());
        for edit in 0..count {
            this.firsts.push(total);
            let shape = &records.record(edit)?.shape;
            for hunk in shape.hunks.iter().filter(|hunk| hunk.lines > 0) {
                let first = hanging(records, shape.line_after(edit, hunk.first_gap))?;
                hunks.push((this.index(first.on), first.key, total..total + hunk.lines as usize));
                total += hunk.lines as usize;
            }
        }
        hunks.sort_unstable_by_key(|(on, key, _)| (*on, *key));
        this.places = vec![0; total];
        // Each line with whether all that hangs on it is still to be laid out. The last comes first.
        let mut todo = vec![(0, true)];
        while let Some((line, is_folded)) = todo.pop() {
            if is_folded {
                let own =
                    hunks[hunks.partition_point(|it| it.0 < line)..].iter().take_while(|it| it.0 == line);
                let side = |side| {
                    own.clone()
                        .filter(move |it| it.1.0 == side)
                        .flat_map(|it| it.2.clone())
                        .map(|it| (it, true))
                };
                todo.extend(side(-1).chain([(line, false)]).chain(side(1)));
            } else {
                total -= 1;
                this.places[line] = total;
            }
        }
        Ok(this)
    }

    /// `None` is the end of the file.
    pub fn get(&self, line: Option<Line>) -> Place {
        self.places[self.index(line)]
    }

    fn index(&self, line: Option<Line>) -> usize {
        line.map_or(0, |it| self.firsts[it.maker as usize] + it.number as usize)
    }
}
