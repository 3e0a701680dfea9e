//! The order of lines in a track that has entries, whose gaps no longer lead from each line to the next.
//!
//! Each line hangs on another for good, so any two can be compared, whether or not they are in the file. A hunk's
//! lines are put in by that order, and its gaps are taken out wherever they stand.

use alloc::{vec, vec::Vec};
use core::ops::Range;

use ogv_core::{EditId, Result, Span};

use super::Lookup;
use super::record::{Ending, Line, Ref};
use super::runs::{Run, Runs};

/// A line's maker and its number there.
type LineId = (Ref, u32);

/// Where a line stands among those that hang on the same line: its side, its distance, and what breaks a tie.
/// The default is the place of that line itself.
type Key = (i8, i128, EditId, u32);

/// A line, and how it hangs. `None` is the end of the file.
#[derive(Clone, Copy)]
pub(super) struct Hanging {
    line: Option<LineId>,
    /// `None` for the end, which is earlier than any line.
    turn: Option<u64>,
    pub on: Option<Line>,
    pub key: Key,
}

/// Some runs that are in that order.
pub(crate) trait Woven: Lookup + Sized {
    fn runs(&self) -> &Runs;
}

/// The same, to be changed.
pub(crate) trait Weave: Woven {
    /// As [`Runs::replace`]. The gaps stand in a row.
    fn replace(&mut self, old: &[Span<Ref>], new: Vec<Run>) -> Result<()>;

    /// Hears of a hunk's old lines and its new ones, by the gaps before them, while both are there.
    fn note_lines(&mut self, _gaps: impl Iterator<Item = Span<Ref>>) {}

    /// Carries out a hunk, or takes it back. `false` if a gap that must go is not there.
    fn weave(&mut self, edit: Ref, hunk: usize, is_coming: bool) -> Result<bool> {
        let shape = &self.record(edit)?.shape;
        let hunk = &shape.hunks[hunk];
        let (spent, made) = (shape.spends_of(hunk).to_vec(), vec![hunk.gaps(edit)]);
        let (mut old, mut new) = if is_coming { (spent, made) } else { (made, spent) };
        // The last gap on either side has the same line after it, which stays. An entry has no such gap.
        let lasts = [&mut old, &mut new].map(|spans| {
            let span = spans.last_mut()?;
            span.count -= 1;
            Some(Span { start: span.start + span.count, count: 1, ..*span })
        });
        // The new lines go in first, while the line that they hang on is still there.
        for &gaps in new.iter().filter(|gaps| gaps.count > 0) {
            put_in(self, gaps)?;
        }
        self.note_lines(old.iter().copied().chain(new).filter(|gaps| gaps.count > 0));
        for gaps in old {
            if !take_out(self, gaps)? {
                return Ok(false);
            }
        }
        if let [Some(old), Some(new)] = lasts {
            if self.runs().position(old.edit, old.start).is_none() {
                return Ok(false);
            }
            let mut runs = Vec::new();
            self.record(new.edit)?.shape.lay_out(new, &mut runs);
            self.replace(&[old], runs)?;
        }
        Ok(true)
    }
}

/// Takes out these gaps, each with the line after it.
fn take_out(weave: &mut impl Weave, mut gaps: Span<Ref>) -> Result<bool> {
    while gaps.count > 0 {
        let Some(at) = weave.runs().position(gaps.edit, gaps.start) else { return Ok(false) };
        let count = gaps.count.min(weave.runs().rest_from(at).count);
        let next = weave.runs().rest_from(at + u64::from(count)).slice(0, 1);
        weave.replace(&[Span { count, ..gaps }, next.gaps()], vec![next])?;
        gaps = Span { start: gaps.start + count, count: gaps.count - count, ..gaps };
    }
    Ok(true)
}

/// Puts in these gaps of one hunk, each with the line after it. Other lines may belong between them.
fn put_in(weave: &mut impl Weave, gaps: Span<Ref>) -> Result<()> {
    let (shape, last) = (&weave.record(gaps.edit)?.shape, gaps.start + gaps.count - 1);
    let line = |gap| shape.line_after(gaps.edit, gap).expect("only a run's last gap can end the file");
    // The line after a hunk's last gap is another's, which need not stand after the hunk's own.
    let count = if gaps.count > 1 && last == shape.hunks[shape.hunk_of(last)].last_gap() {
        gaps.count - 1
    } else {
        let at = place_of(weave, line(gaps.start))?;
        if gaps.count == 1 || place_of(weave, line(last))? == at {
            let (mut runs, next) = (Vec::new(), weave.runs().rest_from(at).slice(0, 1));
            shape.lay_out(gaps, &mut runs);
            runs.push(next);
            return weave.replace(&[next.gaps()], runs);
        }
        gaps.count / 2
    };
    put_in(weave, Span { count, ..gaps })?;
    put_in(weave, Span { start: gaps.start + count, count: gaps.count - count, ..gaps })
}

/// How many of the file's lines stand before one that is not in it.
fn place_of(weave: &mut impl Woven, line: Line) -> Result<u64> {
    let mut whole = weave.runs().line_count();
    // A blob stands last, where it covers the rest.
    if line.ending == Ending::Blob {
        return Ok(whole);
    }
    while whole > 0 && line_at(weave, whole - 1)?.ending == Ending::Blob {
        whole -= 1;
    }
    let own = hanging(weave, Some(line))?;
    let anchor = match own.on {
        None => Some(whole),
        Some(on) => {
            let (maker, gap) = weave.record(on.maker)?.front_of(on.maker, on.number);
            weave.runs().position(maker, gap).filter(|&at| at < whole)
        }
    };
    let Some(anchor) = anchor else {
        return first_not(0..whole, |at| {
            let other = line_at(weave, at)?;
            stands_before(weave, other, line)
        });
    };
    // Only a line whose turn is no earlier can stand between it and the one that it hangs on.
    let is_above = own.key.0 < 0;
    let mut is_between = |distance| {
        let other = line_at(weave, if is_above { anchor - 1 - distance } else { anchor + 1 + distance })?;
        Ok(Some(weave.record(other.maker)?.turn()) >= own.turn
            && stands_before(weave, line, other)? == is_above)
    };
    let (room, mut passed, mut next) = (if is_above { anchor } else { whole - 1 - anchor }, 0, 0);
    while next < room && is_between(next)? {
        (passed, next) = (next + 1, 2 * next + 1);
    }
    let between = first_not(passed..next.min(room), is_between)?;
    Ok(if is_above { anchor - between } else { anchor + 1 + between })
}

/// The first number for which `holds` does not, or the end. It holds for all before that one, and none after.
fn first_not(mut among: Range<u64>, mut holds: impl FnMut(u64) -> Result<bool>) -> Result<u64> {
    while !among.is_empty() {
        let middle = among.start.midpoint(among.end);
        if holds(middle)? { among.start = middle + 1 } else { among.end = middle }
    }
    Ok(among.start)
}

fn line_at(weave: &mut impl Woven, at: u64) -> Result<Line> {
    let Run { maker, gap, .. } = weave.runs().rest_from(at);
    Ok(weave.record(maker)?.shape.line_after(maker, gap).expect("the file has that line"))
}

pub(super) fn hanging(records: &mut impl Lookup, line: Option<Line>) -> Result<Hanging> {
    let Some(Line { maker, number, .. }) = line else {
        return Ok(Hanging { line: None, turn: None, on: None, key: Key::default() });
    };
    let record = records.record(maker)?;
    let (shape, turn) = (&record.shape, record.turn());
    let hunk = &shape.hunks[shape.hunk_of(shape.gap_before(number))];
    let (on, side, distance) = match shape.spends_of(hunk) {
        [] | [Span { count: 1, .. }] => (hunk.after, -1, i128::from(turn)),
        [first, ..] => {
            (records.record(first.edit)?.shape.line_after(first.edit, first.start), 1, -i128::from(turn))
        }
    };
    Ok(Hanging {
        line: Some((maker, number)),
        turn: Some(turn),
        on,
        key: (side, distance, record.id(), number),
    })
}

/// The first line of an applied edit among a line, the one that it hangs on, and so on.
pub(crate) fn applied_holder(records: &mut impl Lookup, mut line: Option<Line>) -> Result<Option<Line>> {
    while let Some(Line { maker, .. }) = line
        && !records.record(maker)?.applied()
    {
        line = hanging(records, line)?.on;
    }
    Ok(line)
}

/// Whether `a` stands before `b`, whatever their endings. It climbs from the one with the later turn until they meet.
fn stands_before(records: &mut impl Lookup, a: Line, b: Line) -> Result<bool> {
    let (mut lines, mut keys) =
        ([hanging(records, Some(a))?, hanging(records, Some(b))?], [Key::default(); 2]);
    while lines[0].line != lines[1].line {
        let later = usize::from(lines[1].turn > lines[0].turn);
        (keys[later], lines[later]) = (lines[later].key, hanging(records, lines[later].on)?);
    }
    Ok(keys[0] < keys[1])
}
