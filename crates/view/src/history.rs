//! Operations by time, author, label and file, newest first, and the files that each author has worked on.
//!
//! Each row of an operation is a term, and then an operation's stamp and the height of its pack, both inverted, and then its stream
//! and its place in the pack. So the rows of a term are in the order of a log, and a page of them is one scan.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::ControlFlow;
use std::sync::Arc;

use ogv_core::api::{LogCursor, LogFilter};
use ogv_core::{Hash, OpId, Position, Result, TrackKind, codec};
use smallvec::SmallVec;

use crate::chain::Chains;
use crate::files::Files;
use crate::namespace::Namespace;
use crate::slice::Sighting;
use crate::storage::{FileIx, Key, Storage, varint};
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

fn time() -> Term {
    term(b't', &[])
}

fn author(number: u32) -> Term {
    term(b'a', &number.to_be_bytes())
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
        put_descending(&mut key, at.stamp);
        put_descending(&mut key, at.height);
        varint::put(&mut key, self.storage.streams.number(at.position.stream).into());
        varint::put(&mut key, at.place.into());
        key
    }

    fn entry(&self, mut key: &[u8], number: u64) -> Result<LogCursor> {
        let [stamp, height] = [(); 2].map(|()| take_descending(&mut key).unwrap_or_default());
        let [stream, place] = [(); 2].map(|()| varint::take(&mut key).unwrap_or_default() as u32);
        Ok(LogCursor {
            stamp,
            height,
            position: Position { stream: self.storage.streams.id(stream)?, number },
            place,
        })
    }

    fn add(&self, term: Term, stamp: u64, place: u32, Applied { height, position, .. }: Applied) {
        self.storage
            .rows
            .put_raw(self.key(term, &LogCursor { stamp, height, position, place }), &position.number);
    }

    pub fn add_operation(&self, Sighting { place, about, .. }: &Sighting, pack: Applied) {
        let Some(about) = about else { return };
        let vouched = about.vouched.iter().map(|name| hashed(b'v', name));
        let labels = about.labels.iter().map(|label| hashed(b'l', &label));
        let terms = [time(), author(self.storage.authors.number(about.author))]
            .into_iter()
            .chain(vouched)
            .chain(labels);
        terms.for_each(|term| self.add(term, about.stamp, *place, pack));
    }

    pub fn add_patch(&self, ix: FileIx, stamp: u64, place: u32, pack: Applied) {
        self.add(file(ix), stamp, place, pack);
    }

    pub fn add_work(&self, work: Work, author: OpId, ix: FileIx) {
        let mut key = worked_on(work, self.storage.authors.number(author));
        key.extend(ix.to_be_bytes());
        // A search passes over it, and takes its value for a number.
        self.storage.rows.put_raw(key, &0u64);
    }

    /// Those of `files` that the author has ever worked on so. It costs what there are of those or of the author's,
    /// whichever is less.
    pub fn among(&self, files: &BTreeSet<FileIx>, work: Work, author: OpId) -> Result<Vec<FileIx>> {
        let Some(author) = self.storage.authors.find(author)? else { return Ok(Vec::new()) };
        let (term, mut found, mut left) =
            (worked_on(work, author), Vec::new(), ROWS_PER_LOOKUP * files.len());
        let stopped = self.storage.rows.scan(&term, &term, |key, _: u64| {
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

    /// Finds about `limit` copies of operations that are before `before`. It looks at an operation's scope only if the
    /// filter has no author and no label, and a hashed term may let a stranger pass.
    pub fn search(
        &self,
        filter: &LogFilter,
        before: Option<LogCursor>,
        limit: usize,
        snapshot: &Snapshot,
    ) -> Result<Found> {
        let mut conditions = Vec::from_iter(filter.labels.iter().map(|label| vec![hashed(b'l', &label)]));
        if let Some(by) = &filter.by {
            let numbers = by.grants.iter().filter_map(|&grant| self.storage.authors.find(grant).transpose());
            let grants = numbers.collect::<Result<Vec<_>>>()?.into_iter().map(author);
            conditions.push(grants.chain(by.vouched.iter().map(|name| hashed(b'v', name))).collect());
        }
        if conditions.is_empty() && !filter.scope.0.is_empty() {
            let files = self.namespace.paths.within(&filter.scope, usize::MAX)?.into_iter().flatten();
            conditions.push(files.filter(|&ix| self.files.serves(self.files.get(ix).id)).map(file).collect());
        }
        let mut first = conditions.pop().unwrap_or_else(|| vec![time()]);
        first.sort_unstable();
        first.dedup();
        let most = if conditions.is_empty() { limit } else { MOST_TRIED };
        let newest = self.newest(&first, filter, before, most, snapshot)?;
        let mut found =
            Found { operations: Vec::new(), rest: newest.last().copied().filter(|_| newest.len() == most) };
        for entry in newest {
            let lacks = |terms: &Vec<Term>| {
                self.storage.rows.has(&self.key(terms[0].clone(), &entry)).map(|has| !has)
            };
            if !conditions.iter().map(lacks).find(|lacks| *lacks != Ok(false)).unwrap_or(Ok(false))? {
                found.operations.push(entry);
            }
            if found.operations.len() == limit {
                return Ok(Found { rest: Some(entry), ..found });
            }
        }
        Ok(found)
    }

    /// The newest `most` entries of some terms, which ascend and are of one length unless they are of two kinds.
    fn newest(
        &self,
        terms: &[Term],
        filter: &LogFilter,
        before: Option<LogCursor>,
        most: usize,
        snapshot: &Snapshot,
    ) -> Result<Vec<LogCursor>> {
        let stamps =
            filter.stamps.clone().map_or(0..=u64::MAX, |stamps| stamps.start..=stamps.end.saturating_sub(1));
        let start = |term: &Term| {
            let (mut key, before) = (term.clone(), before.filter(|it| it.stamp <= *stamps.end()));
            put_descending(&mut key, before.map_or(*stamps.end(), |it| it.stamp));
            put_descending(&mut key, before.map_or(u64::MAX, |it| it.height));
            key
        };
        let (mut newest, mut terms) =
            (BTreeSet::new(), terms.iter().map(|term| (term, start(term))).peekable());
        while let Some((term, first)) = terms.peek().cloned() {
            let (prefix, mut passed) = (if terms.len() == 1 { &term[..] } else { &term[..1] }, 0);
            let stopped = self.storage.rows.scan(prefix, &first, |key, number| {
                while terms.next_if(|(term, _)| key > &term[..] && !key.starts_with(term)).is_some() {}
                let Some((term, first)) = terms.peek() else { return Ok(ControlFlow::Break(())) };
                passed = if key < &first[..] { passed + 1 } else { 0 };
                if passed == 0 {
                    let entry = self.entry(&key[term.len()..], number)?;
                    let is_older =
                        |other: &LogCursor| (entry.stamp, entry.height) < (other.stamp, other.height);
                    if entry.stamp < *stamps.start()
                        || newest.len() == most && newest.first().is_some_and(is_older)
                    {
                        terms.next();
                    } else if before.is_none_or(|before| entry < before)
                        && snapshot.cut.contains(entry.position)
                    {
                        newest.insert(entry);
                        (newest.len() > most).then(|| newest.pop_first());
                    }
                }
                Ok(if passed > ROWS_PER_SEEK { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
            if stopped.is_none() {
                break;
            }
        }
        Ok(newest
            .into_iter()
            .rev()
            .filter(|entry| filter.stamps.as_ref().is_none_or(|it| it.contains(&entry.stamp)))
            .collect())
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
