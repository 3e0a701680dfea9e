//! Operations by time, author, label and file, newest first, and the files that each author has worked on.
//!
//! Each row of an operation is a term, then the times and the height of its pack, all inverted, and then its stream and
//! its place in the pack. So the rows of a term are in the order of a log, and a page of them is one scan.
//!
//! A search by date goes by stamps. So operations whose stamps are far from their packs' times have terms of their own.

mod around;
mod landings;
mod undos;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

pub(crate) use around::Made;
pub use around::Nearby;
use landings::Copies;
pub use landings::{Lands, Rows};
use ogv_core::api::{COMMIT_LABEL, LogCursor, LogFilter, ON_TIME, indexed_value};
use ogv_core::{Cut, Hash, OpId, Position, Result, TrackKind, codec};
use smallvec::SmallVec;
pub(crate) use undos::undone_in;

use crate::chain::Chains;
use crate::files::Files;
use crate::namespace::Namespace;
use crate::slice::Sighting;
use crate::storage::{FileIx, Key, ShortPosition, Storage, varint};
use crate::timeline::{Applied, Snapshot};

/// Passing over this many rows costs about as much as starting a scan anew.
const ROWS_PER_SEEK: usize = 256;
/// And so many as much as looking one up.
const ROWS_PER_LOOKUP: usize = 8;
/// One search tries at most so many operations against its further conditions.
const MOST_TRIED: usize = 4096;

/// What the rows of some operations start with. No term is the start of another.
type Term = SmallVec<[u8; 40]>;

fn term(kind: u8, rest: &[u8]) -> Term {
    Key::History(kind, rest).bytes()
}

fn hashed(kind: u8, text: &impl serde::Serialize) -> Term {
    term(kind, &Hash::of(&codec::encode(text)).0[..8])
}

/// How an operation's stamp lies to its pack's time. It is kept in a term's kind, whose byte has these bits spare.
#[derive(Clone, Copy, PartialEq)]
enum Timing {
    OnTime = 0,
    Older = 1,
    Newer = 2,
}

impl Timing {
    const ALL: [Timing; 3] = [Timing::OnTime, Timing::Older, Timing::Newer];

    fn of(stamp: u64, time: u64) -> Self {
        match stamp.abs_diff(time) {
            ..=ON_TIME => Timing::OnTime,
            _ if stamp < time => Timing::Older,
            _ => Timing::Newer,
        }
    }

    fn mark(self, mut term: Term) -> Term {
        term[0] |= self as u8;
        term
    }

    /// The times that packs can have, if these are the stamps.
    fn times(self, stamps: &RangeInclusive<u64>) -> RangeInclusive<u64> {
        let (least, most) = (stamps.start().saturating_sub(ON_TIME), stamps.end().saturating_add(ON_TIME));
        match self {
            Timing::OnTime => least..=most,
            Timing::Older => least..=u64::MAX,
            Timing::Newer => 0..=most,
        }
    }
}

/// The pack's number, how much later than the operation's stamp the time in the key is, and the landings of its change.
type Row = (u64, i64, Vec<ShortPosition>);

/// Which packs a search looks at.
pub struct Bounds<'a> {
    pub before: Option<LogCursor>,
    pub earliest: u64,
    pub cut: &'a Cut,
    pub since: Option<&'a Cut>,
}

/// Has the operations that are not on time again, with their dates for times.
fn dated() -> Term {
    term(b'd', &[])
}

/// The operations on branches have terms of their own, so that main's log passes over none.
fn on_branches(term: Term, is_on_branch: bool) -> Term {
    if is_on_branch { hashed(b'b', &&term[..]) } else { term }
}

fn time() -> Term {
    term(b't', &[])
}

fn author(number: u32) -> Term {
    term(b'a', &number.to_be_bytes())
}

fn label(key: &str, value: &str) -> Term {
    hashed(b'l', &(key, indexed_value(key, value)))
}

fn file(ix: FileIx) -> Term {
    term(b'f', &ix.to_be_bytes())
}

/// With a file's number after it, a row that says that the author has created or edited that file.
fn worked_on(work: Work, author: u32) -> Term {
    term(work as u8, &author.to_be_bytes())
}

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Work {
    Created = b'c',
    Edited = b'e',
}

/// Appends a number so that a greater one sorts first: its length, and then its bytes.
fn put_descending(key: &mut Term, number: u64) {
    let zeros = number.leading_zeros() as usize / 8;
    key.push(zeros as u8);
    key.extend_from_slice(&(!number).to_be_bytes()[zeros..]);
}

fn take_descending(bytes: &mut &[u8]) -> Option<u64> {
    let length = 8 - usize::from(*bytes.split_off_first()?);
    Some(bytes.split_off(..length)?.iter().fold(0, |number, byte| number << 8 | u64::from(!byte)))
}

pub struct History {
    pub storage: Arc<Storage>,
    pub files: Arc<Files>,
    pub chains: Arc<Chains>,
    pub namespace: Arc<Namespace>,
}

/// Some operations, newest first, which are all that a search finds down to `rest`, or else to the end.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Found {
    pub operations: Vec<LogCursor>,
    pub rest: Option<LogCursor>,
}

impl History {
    fn key(&self, mut key: Term, at: &LogCursor) -> Term {
        put_descending(&mut key, at.time);
        put_descending(&mut key, at.set_back);
        put_descending(&mut key, at.height);
        varint::put(&mut key, self.storage.streams.number(at.position.stream).into());
        varint::put(&mut key, at.place.into());
        if let Some(stored) = at.stored {
            varint::put(&mut key, self.storage.streams.number(stored.stream).into());
            varint::put(&mut key, stored.number);
        }
        key
    }

    fn entry(&self, mut key: &[u8], number: u64) -> Result<LogCursor> {
        let [time, set_back, height] = [(); 3].map(|()| take_descending(&mut key).unwrap_or_default());
        let [stream, place] = [(); 2].map(|()| varint::take(&mut key).unwrap_or_default() as u32);
        Ok(LogCursor {
            time,
            set_back,
            height,
            position: Position { stream: self.storage.streams.id(stream)?, number },
            place,
            stored: match varint::take(&mut key).zip(varint::take(&mut key)) {
                Some((stream, number)) => {
                    Some(Position { stream: self.storage.streams.id(stream as u32)?, number })
                }
                None => None,
            },
        })
    }

    fn put(&self, term: Term, stamp: u64, at: LogCursor, landings: &[ShortPosition]) {
        let row = (at.position.number, at.time.wrapping_sub(stamp).cast_signed(), landings);
        self.storage.rows.put_raw(self.key(Timing::of(stamp, at.time).mark(term), &at), &row);
    }

    /// Says whether the row differs from the last.
    fn add(&self, term: Term, stamp: u64, at: LogCursor, rows: &mut Copies) -> bool {
        let is_new = rows.add(&term, stamp, at);
        if is_new {
            self.put(term, stamp, at, &[]);
        }
        is_new
    }

    pub fn add_operation(&self, Sighting { id, about, .. }: &Sighting, at: LogCursor, rows: &mut Rows) {
        let Some(about) = about else { return };
        let vouched = about.vouched.iter().map(|name| hashed(b'v', name));
        let labels = about.labels.iter().map(|(key, value)| label(key, value));
        let terms = [time(), author(self.storage.authors.number(about.author))]
            .into_iter()
            .chain(vouched)
            .chain(labels);
        terms.for_each(|term| {
            _ = self.add(on_branches(term, about.is_on_branch), about.stamp, at, rows.of(*id))
        });
        if Timing::of(about.stamp, at.time) != Timing::OnTime && !about.is_on_branch {
            // Nothing is signed after it is saved. An imported commit's date is Git's.
            let date = if about.vouched.is_some() { about.stamp } else { about.stamp.min(at.time) };
            self.put(dated(), date, LogCursor { time: date, ..at }, &[]);
        }
    }

    /// Says whether this is news, as it is not for the second track of a file.
    pub fn add_patch(&self, ix: FileIx, (op, stamp): (OpId, u64), at: LogCursor, rows: &mut Rows) -> bool {
        self.add(file(ix), stamp, at, rows.of(op))
    }

    pub fn add_work(&self, work: Work, author: OpId, ix: FileIx) {
        let mut key = worked_on(work, self.storage.authors.number(author));
        key.extend(ix.to_be_bytes());
        self.storage.rows.put_raw(key, &());
    }

    /// Those of `files` that the author has ever worked on so. It costs what there are of those or of the author's,
    /// whichever is less.
    pub fn among(&self, files: &BTreeSet<FileIx>, work: Work, author: OpId) -> Result<Vec<FileIx>> {
        let Some(author) = self.storage.authors.find(author)? else { return Ok(Vec::new()) };
        let (term, mut found, mut left) =
            (worked_on(work, author), Vec::new(), ROWS_PER_LOOKUP * files.len());
        let stopped = self.storage.rows.scan(&term, &term, |key, ()| {
            let ix = FileIx::from_be_bytes(*key.last_chunk().expect("it ends with a file"));
            let Some(less) = left.checked_sub(1) else { return Ok(ControlFlow::Break(ix)) };
            left = less;
            found.extend(files.get(&ix));
            Ok(ControlFlow::Continue(()))
        })?;
        for &ix in stopped.into_iter().flat_map(|first| files.range(first..)) {
            found.extend(self.storage.rows.has(&[&term[..], &ix.to_be_bytes()].concat())?.then_some(ix));
        }
        Ok(found)
    }

    /// The terms of which an operation must have one, and those of which it must have all.
    fn terms(&self, filter: &LogFilter) -> Result<(Vec<Term>, Vec<Term>)> {
        let served = |files: Vec<FileIx>| {
            Vec::from_iter(files.into_iter().filter(|&ix| self.files.serves(self.files.get(ix).id)).map(file))
        };
        let mut labels = Vec::from_iter(filter.labels.iter().map(|(key, value)| label(key, value)));
        labels.extend(filter.commit.iter().map(|start| label(COMMIT_LABEL, start)));
        let any = if let Some(id) = filter.file {
            return Ok((served(Vec::from_iter(self.files.find(id))), Vec::new()));
        } else if let Some(by) = &filter.by {
            let numbers = by.grants.iter().filter_map(|&grant| self.storage.authors.find(grant).transpose());
            let grants = numbers.collect::<Result<Vec<_>>>()?.into_iter().map(author);
            grants.chain(by.vouched.iter().map(|name| hashed(b'v', name))).collect()
        } else if labels.is_empty() && !filter.scope.0.is_empty() {
            served(self.namespace.paths.within(&filter.scope, usize::MAX)?.into_iter().flatten().collect())
        } else {
            vec![labels.pop().unwrap_or_else(time)]
        };
        let place =
            |terms: Vec<Term>| terms.into_iter().map(|it| on_branches(it, filter.on_branches)).collect();
        Ok((place(any), place(labels)))
    }

    /// Finds about `limit` copies of operations. Files are in other shards than operations, so it goes by the file, or
    /// else by author and labels, or else by scope. A hashed term may let a stranger pass.
    pub fn search(&self, filter: &LogFilter, bounds: &Bounds, limit: usize) -> Result<Found> {
        let (any, all) = self.terms(filter)?;
        let stamps = match &filter.stamps {
            Some(stamps) if stamps.is_empty() => return Ok(Found::default()),
            Some(stamps) => stamps.start..=stamps.end - 1,
            None => 0..=u64::MAX,
        };
        let mut scans = if filter.by_date {
            vec![(dated(), stamps.clone()), (time(), Timing::OnTime.times(&stamps))]
        } else {
            let each = |term: &Term| Timing::ALL.map(|it| (it.mark(term.clone()), it.times(&stamps)));
            any.iter().flat_map(each).collect()
        };
        scans.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        scans.dedup();
        let most = if all.is_empty() { limit } else { MOST_TRIED };
        let newest = self.newest(&scans, &stamps, bounds, most)?;
        let mut found =
            Found { operations: Vec::new(), rest: newest.last().copied().filter(|_| newest.len() == most) };
        for entry in newest {
            if all
                .iter()
                .try_fold(true, |has_all, term| Result::<_>::Ok(has_all && self.has(term, &entry)?))?
            {
                found.operations.push(entry);
            }
            if found.operations.len() == limit {
                return Ok(Found { rest: Some(entry), ..found });
            }
        }
        Ok(found)
    }

    /// Whether `cut` has one of `landings` that is before `own`, or `since` has any. The earliest may be saved last.
    fn has_landed_elsewhere(
        &self,
        own: Position,
        landings: Vec<ShortPosition>,
        cut: &Cut,
        since: Option<&Cut>,
    ) -> Result<bool> {
        let packs = landings.into_iter().map(|it| self.storage.position(it)).collect::<Result<Vec<_>>>()?;
        Ok(packs.iter().take_while(|pack| **pack != own).any(|pack| cut.contains(*pack))
            || since.is_some_and(|since| packs.iter().any(|pack| since.contains(*pack))))
    }

    fn has(&self, term: &Term, entry: &LogCursor) -> Result<bool> {
        Timing::ALL.into_iter().try_fold(false, |has, timing| {
            Ok(has || self.storage.rows.has(&self.key(timing.mark(term.clone()), entry))?)
        })
    }

    /// The newest `most` entries of some terms, which ascend, each within its times.
    fn newest(
        &self,
        scans: &[(Term, RangeInclusive<u64>)],
        stamps: &RangeInclusive<u64>,
        &Bounds { before, earliest, cut, since }: &Bounds,
        most: usize,
    ) -> Result<Vec<LogCursor>> {
        let start = |term: &Term, latest: u64| {
            let (mut key, before) = (term.clone(), before.filter(|it| it.time <= latest));
            put_descending(&mut key, before.map_or(latest, |it| it.time));
            put_descending(&mut key, before.map_or(u64::MAX, |it| it.set_back));
            put_descending(&mut key, before.map_or(u64::MAX, |it| it.height));
            key
        };
        let terms =
            scans.iter().map(|(term, times)| (term, start(term, *times.end()), earliest.max(*times.start())));
        let (mut newest, mut terms) = (BTreeSet::new(), terms.peekable());
        while let Some((term, first, _)) = terms.peek().cloned() {
            let (prefix, mut passed) = (if terms.len() == 1 { &term[..] } else { &term[..1] }, 0);
            let stopped = self.storage.rows.scan(prefix, &first, |key, (number, delay, landings): Row| {
                while terms.next_if(|(term, ..)| key > &term[..] && !key.starts_with(term)).is_some() {}
                let Some((term, first, earliest)) = terms.peek() else {
                    return Ok(ControlFlow::Break(()));
                };
                passed = if key < &first[..] { passed + 1 } else { 0 };
                if passed == 0 {
                    let entry = self.entry(&key[term.len()..], number)?;
                    let rank = |it: &LogCursor| (it.time, it.set_back, it.height);
                    let is_older = |other: &LogCursor| rank(&entry) < rank(other);
                    if entry.time < *earliest || newest.len() == most && newest.first().is_some_and(is_older)
                    {
                        terms.next();
                    } else if before.is_none_or(|before| entry < before)
                        && stamps.contains(&entry.time.wrapping_sub(delay.cast_unsigned()))
                        && cut.contains(entry.position)
                        && entry.stored.is_none_or(|copy| cut.contains(copy))
                        && since.is_none_or(|since| !since.contains(entry.position))
                        && !self.has_landed_elsewhere(entry.position, landings, cut, since)?
                    {
                        newest.insert(entry);
                        (newest.len() > most).then(|| newest.pop_first());
                    }
                }
                Ok(if passed > ROWS_PER_SEEK { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
            while terms.next_if(|(term, ..)| stopped.is_none() && term.starts_with(prefix)).is_some() {}
        }
        Ok(newest.into_iter().rev().collect())
    }

    /// The file's last `count` patches that are not above the height `highest`, by descending pack. An operation is
    /// there once for each copy and track.
    pub fn of_file(
        &self,
        ix: FileIx,
        highest: u64,
        count: usize,
        snapshot: &Snapshot,
    ) -> Result<Vec<(OpId, Applied)>> {
        let (file, mut last) = (self.files.get(ix), BinaryHeap::<Reverse<(Applied, u64, OpId)>>::new());
        for kind in TrackKind::BOTH {
            let id = file.track(ix, kind);
            let mut decoder = self.chains.decoder(id);
            for link in self.chains.links_down_from(id, file.chain(kind), highest.min(snapshot.upper))? {
                let link = link?;
                if last.len() == count
                    && last.peek().is_none_or(|Reverse((lowest, ..))| link.pack.tick < lowest.height)
                {
                    break;
                }
                if link.pack.height <= highest && snapshot.cut.contains(link.pack.position) {
                    last.extend(decoder.editor(&link)?.map(|op| Reverse((link.pack, link.offset, op))));
                }
                if last.len() > count {
                    last.pop();
                }
            }
        }
        Ok(last.into_sorted_vec().into_iter().map(|Reverse((pack, _, op))| (op, pack)).collect())
    }
}
