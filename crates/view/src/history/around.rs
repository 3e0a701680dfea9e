//! Each author's changes by their stamps, for [`Query::Around`](ogv_core::api::Query::Around).
//!
//! The log's rows are in the shards of their operations, so a search of those asks every view. These are in the author's.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};

use ogv_core::api::{Around, LogCursor, MOST_FILES_NEARBY, Maker, NEAREST_CHANGES};
use ogv_core::{Cut, EditId, FileId, OpId, Position, Result, Signed};
use serde::{Deserialize, Serialize};

use super::{History, Term, hashed, put_descending, take_descending, term};
use crate::storage::varint;

/// One scan gives at most so many changes.
const PAGE: usize = 32;

/// Which files a change edits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Extent {
    /// Enough of its id to tell it from the author's other files.
    One([u8; 8]),
    Several,
    TooMany,
}

impl Extent {
    fn of(FileId(creation): FileId) -> Self {
        let start = u64::from_le_bytes(*creation.op.0.first_chunk().expect("an id is longer"));
        Self::One((start ^ u64::from(creation.index)).to_le_bytes())
    }
}

/// A change to main, for the view of its author.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Made {
    pub maker: Maker,
    id: OpId,
    stamp: u64,
    /// Its place in its pack.
    pub place: u32,
    extent: Extent,
}

impl Made {
    pub fn of(signed: &Signed, place: u32) -> Option<Self> {
        let (id, op) = (signed.id, &signed.op);
        if op.edits().iter().any(|it| !it.settles().is_empty()) {
            return None;
        }
        let mut files = (0..).zip(op.edits()).map(|(index, edit)| edit.file(EditId { op: id, index }));
        let first = files.next()?;
        let extent = match BTreeSet::from_iter(files.filter(|it| *it != first)).len() {
            0 => Extent::of(first),
            1..MOST_FILES_NEARBY => Extent::Several,
            _ => Extent::TooMany,
        };
        Some(Self { maker: Maker::of(signed), id, stamp: op.stamp, place, extent })
    }
}

/// One of an author's changes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Nearby {
    /// Its stamp, the height of its pack, and its place there.
    rank: (u64, u64, u32),
    id: OpId,
    extent: Extent,
}

impl Nearby {
    /// The answer, from all that the views of the author's grants have `found`.
    pub fn nearest(mut found: Vec<Self>, around: &Around) -> Vec<OpId> {
        let mut met = BTreeSet::from([around.op]);
        found.sort_by_key(|it| (it.rank, it.id));
        found.retain(|it| met.insert(it.id));
        let (earlier, later) = found.split_at(found.partition_point(|it| it.rank.0 <= around.stamp));
        let nearest = earlier.iter().rev().take(NEAREST_CHANGES).chain(later.iter().take(NEAREST_CHANGES));
        let is_elsewhere = |it: &&Self| Some(it.extent) != around.only_file.map(Extent::of);
        nearest.filter(|it| it.extent != Extent::TooMany).filter(is_elsewhere).map(|it| it.id).collect()
    }
}

fn by_grant(number: u32) -> Term {
    term(b'n', &number.to_be_bytes())
}

fn by_name(vouched: &str) -> Term {
    hashed(b'o', &vouched)
}

impl History {
    pub(crate) fn add_change(&self, at: LogCursor, Made { maker, id, stamp, extent, .. }: Made) {
        let mut key = match maker {
            Maker::Grant(grant) => by_grant(self.storage.authors.number(grant)),
            Maker::Vouched(name) => by_name(&name),
        };
        [stamp, at.height, at.place.into()].into_iter().for_each(|it| put_descending(&mut key, it));
        varint::put(&mut key, self.storage.streams.number(at.position.stream).into());
        self.storage.rows.put_raw(key, &(at.position.number, id, extent));
    }

    /// Some changes of one maker's, among them the [nearest](NEAREST_CHANGES) on each side of a stamp.
    pub fn around(&self, maker: &Maker, stamp: u64, cut: &Cut) -> Result<Vec<Nearby>> {
        let term = match maker {
            Maker::Grant(grant) => self.storage.authors.find(*grant)?.map(by_grant),
            Maker::Vouched(name) => Some(by_name(name)),
        };
        let Some(term) = term else { return Ok(Vec::new()) };
        let mut found = self.newest_changes(&term, 0..=stamp, NEAREST_CHANGES + 1, cut)?;
        // Rows are newest first, so the first ones after the stamp are found by halving the time since. All up to `done`
        // are known, and there are enough up to `enough`.
        let (mut done, mut firsts, mut enough, mut until) = (stamp, 0, u64::MAX, u64::MAX);
        while firsts < NEAREST_CHANGES && done < enough {
            let page = self.newest_changes(&term, done + 1..=until, PAGE, cut)?;
            match page.get(PAGE - 1).map(|oldest| oldest.rank.0) {
                // The changes of one stamp cannot be halved.
                Some(oldest) if oldest > done + 1 => enough = oldest,
                _ => (done, firsts) = (until, firsts + page.len()),
            }
            until = done + (enough - done).div_ceil(2);
            found.extend(page);
        }
        Ok(found)
    }

    fn newest_changes(
        &self,
        term: &Term,
        stamps: RangeInclusive<u64>,
        most: usize,
        cut: &Cut,
    ) -> Result<Vec<Nearby>> {
        let (mut first, mut found) = (term.clone(), Vec::<Nearby>::new());
        put_descending(&mut first, *stamps.end());
        self.storage.rows.scan(term, &first, |key, (number, id, extent): (u64, OpId, Extent)| {
            let mut key = &key[term.len()..];
            let [stamp, height, place] = [(); 3].map(|()| take_descending(&mut key).unwrap_or_default());
            let stream = self.storage.streams.id(varint::take(&mut key).unwrap_or_default() as u32)?;
            if !stamps.contains(&stamp) {
                return Ok(ControlFlow::Break(()));
            }
            // A retry may be stored again.
            if cut.contains(Position { stream, number }) && found.iter().all(|it| it.id != id) {
                found.push(Nearby { rank: (stamp, height, place as u32), id, extent });
            }
            Ok(if found.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(found)
    }
}
