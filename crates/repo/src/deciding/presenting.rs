//! What to put first when a conflict is shown, the same in every interface.

use bytes::Bytes;
use ogv_core::split_lines;

use crate::report::{Conflict, Contender, Side};

fn meet(one: &Side, other: &Side) -> bool {
    one.path == other.path && one.start <= other.end && other.start <= one.end
}

impl Contender {
    /// Whether it was applied, and others have written over some of its lines since.
    pub fn is_rewritten(&self) -> bool {
        self.in_tree && self.sides.iter().any(|side| !side.rewritten_by.is_empty())
    }
}

impl Conflict {
    /// A contender's sides: first those where it meets a rival, and then what else it does.
    pub fn contested_first<'a>(&self, contender: &'a Contender) -> Vec<&'a Side> {
        // One contender on the other side is enough to tell where the contest is.
        let rival = self.contenders.iter().find(|other| other.in_tree != contender.in_tree);
        let rivals = rival.map_or(&[][..], |rival| &rival.sides);
        let mut sides = Vec::from_iter(&contender.sides);
        sides.sort_by_cached_key(|side| {
            side.rewritten_by.is_empty() && !rivals.iter().any(|it| meet(it, side))
        });
        sides
    }

    /// A start for a merge by hand: the file, with what the held contenders do where nobody opposes them.
    pub fn with_unopposed(&self) -> Option<Vec<u8>> {
        let lines = Vec::from_iter(split_lines(self.text.as_ref()?));
        let all = self.contenders.iter().flat_map(|each| each.sides.iter().map(|side| (each.in_tree, side)));
        let mut all = Vec::from_iter(all.filter(|(_, side)| side.path == self.path && !side.is_built_on));
        all.sort_by_key(|(_, side)| (side.start, side.end));
        // Edits that are built on one held edit each show its changes.
        all.dedup_by_key(|(in_tree, side)| (*in_tree, side.start, side.end, &side.text));
        let (mut merged, mut done, mut reached): (Vec<&[u8]>, _, _) = (Vec::new(), 0, None);
        for (place, &(in_tree, side)) in all.iter().enumerate() {
            let is_alone =
                reached < Some(side.start) && all.get(place + 1).is_none_or(|(_, next)| !meet(side, next));
            // Those who have written in a file oppose its delete, although they have no sides.
            let leaves_a_file = |text: &&Bytes| !text.is_empty() || side.now != self.text;
            let is_unopposed = is_alone && !in_tree && side.now == side.base;
            if let Some(text) = side.text.as_ref().filter(|text| is_unopposed && leaves_a_file(text)) {
                merged.extend(lines.get(done..side.start as usize)?.iter().copied().chain([&text[..]]));
                done = side.end as usize;
            }
            reached = reached.max(Some(side.end));
        }
        merged.extend(lines.get(done..)?);
        Some(merged.concat())
    }
}
