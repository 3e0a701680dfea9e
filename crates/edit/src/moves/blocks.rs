//! The lines that come and go only as parts of rewritten blocks.
//!
//! Any two blocks of code may share an `} else {`. That one block loses such a line and another gains it is no move, unless one
//! edit does both.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::diff;
use crate::text::line::is_worded;

/// A line is part of a block if `TELLING` of the lines within `NEAR` of it have words that only its version has.
const NEAR: usize = 6;
const TELLING: usize = 3;

/// A stretch before a change and after it, as the texts of its lines.
pub(crate) type Stretch<'t> = [Vec<&'t [u8]>; 2];

/// The texts in the blocks that some changes rewrite, and those that they add or remove elsewhere.
#[derive(Default)]
pub(crate) struct Blocks<'t> {
    within: FxHashSet<&'t [u8]>,
    alone: FxHashSet<&'t [u8]>,
}

impl<'t> Blocks<'t> {
    /// Takes in all the stretches of one change.
    pub fn add(&mut self, stretches: &[Stretch<'t>]) {
        let texts = [0, 1].map(|version| FxHashSet::from_iter(stretches.iter().flat_map(|it| &it[version])));
        let mut raises = FxHashMap::default();
        for versions @ [old, new] in stretches {
            let changes = diff(old.iter(), new.iter());
            // What one block loses and another gains may have moved, whatever else has changed there.
            for block in changes.chunk_by(|a, b| b.before.start - a.before.end <= NEAR) {
                let mut balance = FxHashMap::<_, isize>::default();
                for (lines, more) in
                    block.iter().flat_map(|it| [(&old[it.before.clone()], -1), (&new[it.after.clone()], 1)])
                {
                    lines.iter().for_each(|text| *balance.entry(*text).or_default() += more);
                }
                balance.retain(|text, more| {
                    *more != 0 && *raises.entry(*text).or_insert(*more > 0) != (*more > 0)
                });
                self.alone.extend(balance.into_keys());
            }
            for (version, lines) in versions.iter().enumerate() {
                let tells =
                    Vec::from_iter(lines.iter().map(|it| is_worded(it) && !texts[1 - version].contains(it)));
                let is_within = |at: &usize| {
                    let near = at.saturating_sub(NEAR)..lines.len().min(at + NEAR + 1);
                    near.filter(|it| it != at && tells[*it]).count() >= TELLING
                };
                // A splice writes a line anew that a diff takes for the old one.
                self.within.extend((0..lines.len()).filter(is_within).map(|at| lines[at]));
                let changed = changes.iter().flat_map(|it| [&it.before, &it.after][version].clone());
                self.alone.extend(changed.filter(|at| !is_within(at)).map(|at| lines[at]));
            }
        }
    }

    /// Whether a rewritten block has a text, and no change adds or removes it anywhere else.
    pub fn have(&self, text: &[u8]) -> bool {
        self.within.contains(text) && !self.alone.contains(text)
    }
}
