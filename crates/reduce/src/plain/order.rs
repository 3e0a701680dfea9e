//! The order of all the lines that a track has ever had, by the line that each hangs on.

use alloc::collections::BTreeMap;
use alloc::{vec, vec::Vec};
use core::ops::Range;

use super::edits::{Edits, LineIx};

/// The end of the file, as a line.
const END: LineIx = 1 << 63;

enum Visit {
    /// These lines, with all that hangs on them.
    Around(Range<LineIx>),
    Only(Range<LineIx>),
}

/// Puts some lines in that order.
pub fn in_order(edits: &Edits, lines: impl Iterator<Item = Range<LineIx>>) -> Vec<Range<LineIx>> {
    let wanted = BTreeMap::from_iter(lines.filter(|it| !it.is_empty()).map(|it| (it.end, it.start)));
    let mut hanging = BTreeMap::<LineIx, Vec<_>>::new();
    for (maker, lines, on, is_after) in edits.hangings() {
        let (node, side) = (edits.node(maker), if is_after { 1 } else { -1 });
        let key = (side, -side * i128::from(node.turn), node.id, lines.start);
        hanging.entry(on.unwrap_or(END)).or_default().push((key, lines));
    }
    let (mut found, mut todo) = (Vec::new(), vec![Visit::Around(END..END + 1)]);
    while let Some(visit) = todo.pop() {
        match visit {
            Visit::Only(lines) => {
                let overlapping =
                    wanted.range(lines.start + 1..).take_while(|(_, start)| **start < lines.end);
                found.extend(overlapping.map(|(&end, &start)| start.max(lines.start)..end.min(lines.end)));
            }
            Visit::Around(lines) => match hanging.range_mut(lines.clone()).next() {
                None => todo.push(Visit::Only(lines)),
                Some((&line, hunks)) => {
                    hunks.sort_unstable_by_key(|(key, _)| *key);
                    let side = |side| hunks.iter().rev().filter(move |(key, _)| key.0 == side);
                    todo.push(Visit::Around(line + 1..lines.end));
                    todo.extend(side(1).map(|(_, lines)| Visit::Around(lines.clone())));
                    todo.push(Visit::Only(line..line + 1));
                    todo.extend(side(-1).map(|(_, lines)| Visit::Around(lines.clone())));
                    todo.push(Visit::Only(lines.start..line));
                }
            },
        }
    }
    found
}
