//! The lines that a held edit may have pasted, and that are back where they were cut.
//!
//! A paste does not name its cut. But an undo or a keep that takes the cut back copies the old line, and makes the gaps
//! beside it. So the file shows whom to ask.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::{Conflict, EditId, FileId, FileView, OpId, Piece, Source, split_lines};
use rustc_hash::FxHashMap;

use crate::Case;
use crate::counting::merged_file::counted;
use crate::moves::elsewhere::{Read, edit_in, taken};
use crate::moves::in_decision::{ByText, shown};
use crate::plan::facts::{Facts, Planning, all};
use crate::predict::items;
use crate::text::line::is_worded;
use crate::text::sieve::Sieve;

/// A text, with the writer of its line.
type Written<'a> = (&'a [u8], EditId);

/// The texts that a held side adds, and of which its file has one line, which is older than that side.
pub(crate) struct Returned<'a> {
    view: &'a FileView,
    /// The earliest held edit that the decision takes.
    first: &'a Source,
    /// For each edit that may have brought some back, those.
    suspects: BTreeMap<EditId, (&'a Source, Vec<Written<'a>>)>,
}

impl<'a> Returned<'a> {
    /// For a decision that keeps the held operation `kept`, or else combines all.
    pub fn of(case: &Case<'a>, kept: Option<OpId>) -> Vec<Self> {
        case.files().filter_map(|(view, conflict)| Self::in_file(view, conflict, kept)).collect()
    }

    fn in_file(view: &'a FileView, conflict: &'a Conflict, kept: Option<OpId>) -> Option<Self> {
        let [own, carried] = taken(view, conflict, kept);
        let first = carried.iter().map(|it| view.source(it.source)).min_by_key(|it| (it.stamp, it.edit))?;
        let [base, side] = shown(view, &own);
        let base = ByText::of(&base);
        let added = side.iter().filter(|it| is_worded(&it.text) && !base.has(it));
        let mut places = FxHashMap::from_iter(added.map(|it| (counted(&it.text), Vec::new())));
        if places.is_empty() {
            return None;
        }
        let (sieve, file) = (Sieve::of(places.keys().copied()), split_lines(&view.lines.text).map(counted));
        for (at, text) in file.enumerate().filter(|(_, text)| sieve.may_have(text)) {
            places.get_mut(text).into_iter().for_each(|it| it.push((at, text)));
        }
        let single = BTreeMap::from_iter(places.into_values().filter(|it| it.len() == 1).flatten());
        let end = single.last_key_value()?.0 + 1;
        let gaps = items(&view.gaps).zip(items(&view.gaps).skip(1));
        // The held author has not cut a line that is in contest with its own.
        let parties = conflict.contenders.iter().chain(&conflict.behind);
        let parties = parties.flat_map(|it| it.settles.iter().map(|it| it.0).chain([it.source]));
        let (parties, mut suspects) = (BTreeSet::from_iter(parties), BTreeMap::new());
        let is_older = |writer| view.source(writer).stamp <= first.stamp && !parties.contains(&writer);
        for (at, ((writer, _), (above, below))) in items(&view.lines.origins).zip(gaps).take(end).enumerate()
        {
            let Some(&text) = single.get(&at).filter(|_| is_older(writer)) else {
                continue;
            };
            for maker in [above.0, below.0].into_iter().filter(|it| *it != writer).map(|it| view.source(it)) {
                let (_, lines) = suspects.entry(maker.edit).or_insert((maker, Vec::new()));
                lines.push((text, view.source(writer).edit));
            }
        }
        suspects.remove(&view.file.0);
        (!suspects.is_empty()).then_some(Self { view, first, suspects })
    }

    /// Those that have come back since the held edit's author read the file.
    pub fn texts(&self, facts: &Facts) -> Planning<(FileId, BTreeSet<Bytes>)> {
        let (known, mut texts) = (Read::by(self.view, self.first.edit, facts)?, BTreeSet::new());
        let unseen =
            self.suspects.values().filter(|it| known.as_ref().is_some_and(|read| read.may_lack(it.0)));
        all(unseen.map(|(maker, lines)| {
            let copies = |it: &&ogv_core::Edit| it.pieces().any(|piece| matches!(piece, Piece::Copy(_)));
            let Some(edit) = edit_in(facts, maker.edit)?.filter(copies) else { return Ok(()) };
            // A decision also copies the lines of what it keeps, and those are new.
            let old = Vec::from_iter(lines.iter().filter(|it| !edit.settles().contains(&it.1)));
            let mut more = FxHashMap::from_iter(old.iter().map(|it| (it.0, 0)));
            for [removed, added] in if old.is_empty() { &[] } else { &facts.step(maker.edit)?.hunks[..] } {
                for (line, by) in removed.iter().map(|it| (it, -1)).chain(added.iter().map(|it| (it, 1))) {
                    more.get_mut(counted(line)).into_iter().for_each(|it| *it += by);
                }
            }
            texts.extend(more.into_iter().filter(|it| it.1 > 0).map(|it| Bytes::copy_from_slice(it.0)));
            Ok(())
        }))?;
        Ok((self.view.file, texts))
    }
}
