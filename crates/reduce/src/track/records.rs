//! Every record of a track, wherever it is: decoded, packed in the head, or spilled to the archive.
//!
//! A record is spilled under a key made from its number. The key of its operation leads to those numbers.

use alloc::{borrow::Cow, format, sync::Arc, vec::Vec};
use core::ops::Range;

use bytes::Bytes;
use ogv_core::{Code, EditId, Error, FileId, Hash, OpId, Result, TrackKind, codec};
use serde::{Deserialize, Serialize};

use super::pool::make_room;
use super::record::{Header, Record, Ref};
use super::shared::{SharedMap, SharedSet};
use super::warm::warm_end;
use crate::Archive;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Records {
    pub file: FileId,
    pub kind: TrackKind,
    pub is_note: bool,
    count: Ref,
    /// The greatest depth of any record that was ever evicted.
    floor: Option<u32>,
    /// What the last checkpoint kept. A record is decoded only when needed, which makes restoring cheap.
    packed: Bytes,
    /// Records packed since, as if they followed `packed`.
    #[serde(skip)]
    fresh: Vec<u8>,
    /// The bytes of both that newer versions have replaced.
    #[serde(skip)]
    stale: usize,
    /// By ascending edit.
    directory: Arc<Vec<Packed>>,
    /// The packed edits by the start of their operation's id, ascending.
    by_op: Arc<Vec<(u32, Ref)>>,
    /// The same for the operations added since.
    #[serde(skip)]
    added: SharedSet<(u32, Ref)>,
    #[serde(skip)]
    decoded: SharedMap<Ref, Decoded>,
    /// The [bulk](Record::bulk) of those.
    #[serde(skip)]
    bulk: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Packed {
    edit: Ref,
    start: usize,
    length: u32,
    /// The archive has it as it is.
    archived: bool,
}

#[derive(Clone, Debug)]
struct Decoded {
    record: Arc<Record>,
    archived: bool,
    /// The directory has it as it is.
    is_packed: bool,
}

/// The edits that one operation has on a track.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub edits: Range<Ref>,
    pub depth: u32,
    pub stamp: u64,
}

impl Group {
    fn of(header: &Header) -> Self {
        Self { edits: header.siblings.clone(), depth: header.depth, stamp: header.source.stamp }
    }
}

fn prefix(op: OpId) -> u32 {
    u32::from_le_bytes(op.0.as_chunks().0[0])
}

fn corrupt(what: impl core::fmt::Display) -> Error {
    Error::new(Code::Corrupt, format!("a checkpoint is damaged: {what}; rebuild the view"))
}

fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(corrupt)
}

impl Records {
    pub fn new(file: FileId, kind: TrackKind) -> Self {
        let (packed, fresh, directory, by_op, added, decoded) = Default::default();
        Self {
            file,
            kind,
            is_note: false,
            count: 0,
            floor: None,
            packed,
            fresh,
            stale: 0,
            directory,
            by_op,
            added,
            decoded,
            bulk: 0,
        }
    }

    pub fn count(&self) -> Ref {
        self.count
    }

    /// Whether every edit this deep or deeper is in memory.
    pub fn has_all_from(&self, depth: u32) -> bool {
        self.floor.is_none_or(|floor| floor < depth)
    }

    pub fn push(&mut self, record: Record) {
        if record.header.siblings.start == self.count {
            self.added.insert((prefix(record.id().op), self.count), ());
        }
        self.bulk += record.bulk();
        self.decoded
            .insert(self.count, Decoded { record: Arc::new(record), archived: false, is_packed: false });
        self.count += 1;
    }

    pub fn is_resident(&self, edit: Ref) -> bool {
        self.decoded.contains_key(&edit) || self.packed(edit).is_some()
    }

    /// A record that every checkpoint keeps.
    pub fn kept(&self, edit: Ref) -> Arc<Record> {
        match self.decoded.get_in_row(edit) {
            Some(decoded) => decoded.record.clone(),
            None => Arc::new(
                self.packed(edit).and_then(|(bytes, _)| take(bytes).ok()).expect("it is in the head"),
            ),
        }
    }

    /// The operation of such a record, which is what it starts with.
    pub fn kept_op(&self, edit: Ref) -> OpId {
        match self.decoded.get_in_row(edit) {
            Some(decoded) => decoded.record.id().op,
            None => self.packed(edit).and_then(|(bytes, _)| take(bytes).ok()).expect("it is in the head"),
        }
    }

    pub fn read(&self, edit: Ref, archive: &dyn Archive) -> Result<Arc<Record>> {
        match self.decoded.get_in_row(edit) {
            Some(decoded) => Ok(decoded.record.clone()),
            None => Ok(Arc::new(take(&self.encoded(edit, archive)?.0)?)),
        }
    }

    pub fn header(&self, edit: Ref, archive: &dyn Archive) -> Result<Cow<'_, Header>> {
        match self.decoded.get_in_row(edit) {
            Some(decoded) => Ok(Cow::Borrowed(&decoded.record.header)),
            None => Ok(Cow::Owned(take(&self.encoded(edit, archive)?.0)?)),
        }
    }

    /// Reads a record, and keeps it decoded until the next rest or checkpoint.
    pub fn load(&mut self, edit: Ref, archive: &dyn Archive) -> Result<Arc<Record>> {
        if let Some(decoded) = self.decoded.get_in_row(edit) {
            return Ok(decoded.record.clone());
        }
        let (bytes, archived) = self.encoded(edit, archive)?;
        let (record, is_packed) = (Arc::<Record>::new(take(&bytes)?), matches!(bytes, Cow::Borrowed(_)));
        self.bulk += record.bulk();
        self.decoded.insert(edit, Decoded { record: record.clone(), archived, is_packed });
        Ok(record)
    }

    /// Whoever still holds the record has the old one, at the cost of a copy.
    pub fn change(&mut self, edit: Ref, archive: &dyn Archive) -> Result<&mut Record> {
        if !self.decoded.contains_key(&edit) {
            self.load(edit, archive)?;
        }
        let decoded = self.decoded.get_mut(&edit).expect("it was just loaded");
        (decoded.archived, decoded.is_packed) = (false, false);
        Ok(Arc::make_mut(&mut decoded.record))
    }

    /// Looks for an operation in memory only.
    pub fn resident_group(&self, op: OpId, archive: &dyn Archive) -> Result<Option<Group>> {
        let range = (prefix(op), 0)..=(prefix(op), Ref::MAX);
        let packed = &self.by_op[self.by_op.partition_point(|entry| entry < range.start())..];
        let packed = packed.iter().take_while(|entry| range.contains(entry));
        for &(_, edit) in self.added.range(range.clone()).map(|(key, ())| key).chain(packed) {
            let header = self.header(edit, archive)?;
            if header.source.edit.op == op {
                return Ok(Some(Group::of(&header)));
            }
        }
        Ok(None)
    }

    pub fn group(&self, op: OpId, archive: &dyn Archive) -> Result<Option<Group>> {
        match self.resident_group(op, archive)? {
            None if self.floor.is_some() => archive.spilled(op)?.map(|bytes| take(&bytes)).transpose(),
            found => Ok(found),
        }
    }

    pub fn find(&self, id: EditId, archive: &dyn Archive) -> Result<Option<Ref>> {
        let Some(Group { mut edits, .. }) = self.group(id.op, archive)? else { return Ok(None) };
        while !edits.is_empty() {
            let middle = edits.start.midpoint(edits.end - 1);
            match self.header(middle, archive)?.source.edit.index.cmp(&id.index) {
                core::cmp::Ordering::Equal => return Ok(Some(middle)),
                core::cmp::Ordering::Less => edits.start = middle + 1,
                core::cmp::Ordering::Greater => edits.end = middle,
            }
        }
        Ok(None)
    }

    /// Packs the decoded records behind the others, but for those that would be slow to decode again.
    /// Those `in_use` are left decoded too, and must be among the [kept](Self::kept).
    pub fn rest(&mut self, in_use: &[Ref]) {
        let (staying, resting): (Vec<_>, Vec<_>) =
            self.decoded.drain().partition(|(edit, it)| it.record.is_large() || in_use.contains(edit));
        self.decoded.extend(staying);
        for &edit in in_use {
            if let Some((_, archived)) = self.packed(edit).filter(|_| !self.decoded.contains_key(&edit)) {
                self.decoded.insert(edit, Decoded { record: self.kept(edit), archived, is_packed: true });
            }
        }
        let (directory, by_op) = (Arc::make_mut(&mut self.directory), Arc::make_mut(&mut self.by_op));
        let (mut bytes, mut added) = (Vec::with_capacity(256 * resting.len()), Vec::new());
        for (edit, Decoded { record, archived, is_packed }) in resting {
            if is_packed {
                continue;
            }
            let before = bytes.len();
            bytes = codec::append(&record, bytes);
            let start = self.packed.len() + self.fresh.len() + before;
            let new = Packed { edit, start, length: (bytes.len() - before) as u32, archived };
            match directory.binary_search_by_key(&edit, |packed| packed.edit) {
                Ok(at) => self.stale += core::mem::replace(&mut directory[at], new).length as usize,
                Err(_) => added.push(new),
            }
        }
        directory.append(&mut added);
        directory.sort_by_key(|packed| packed.edit);
        make_room(&mut self.fresh, bytes.len());
        self.fresh.extend_from_slice(&bytes);
        by_op.extend(self.added.drain().map(|(key, ())| key));
        by_op.sort();
        if self.stale > 1024 + (self.packed.len() + self.fresh.len()) / 3 {
            self.drop_stale();
        }
    }

    fn drop_stale(&mut self) {
        let mut packed = Vec::with_capacity(self.packed.len() + self.fresh.len() - self.stale);
        for at in 0..self.directory.len() {
            let start = packed.len();
            packed.extend_from_slice(self.bytes(&self.directory[at]));
            Arc::make_mut(&mut self.directory)[at].start = start;
        }
        (self.packed, self.fresh, self.stale) = (packed.into(), Vec::new(), 0);
    }

    pub fn bulk(&self) -> usize {
        self.bulk
    }

    /// How many records are decoded, and how many packed.
    pub fn forms(&self) -> (usize, usize) {
        (self.decoded.len(), self.directory.len())
    }

    /// Packs the records that `keep` picks, and returns what the archive lacks of the others.
    pub fn evict(&mut self, keep: impl Fn(Ref) -> bool, stay_decoded: bool) -> Vec<(OpId, Vec<u8>)> {
        let mut edits: Vec<Ref> = self.decoded.keys().copied().collect();
        edits.extend(self.directory.iter().map(|packed| packed.edit));
        edits.sort_unstable();
        edits.dedup();
        let mut packed = Vec::with_capacity(self.packed.len() + self.fresh.len() + 256 * self.decoded.len());
        let (mut directory, mut by_op, mut spilled) = (Vec::new(), Vec::new(), Vec::new());
        let mut last_pointed = None;
        for edit in edits {
            let start = packed.len();
            let archived = match self.decoded.get_in_row(edit) {
                Some(Decoded { archived: true, .. }) if !keep(edit) => continue,
                Some(decoded) if !decoded.is_packed => {
                    packed = codec::append(&decoded.record, packed);
                    decoded.archived
                }
                _ => {
                    let (bytes, archived) = self.packed(edit).expect("it is in the directory");
                    packed.extend_from_slice(bytes);
                    archived
                }
            };
            let op: OpId = take(&packed[start..]).expect("a record starts with its operation");
            if keep(edit) {
                directory.push(Packed { edit, start, length: (packed.len() - start) as u32, archived });
                by_op.push((prefix(op), edit));
                continue;
            }
            let bytes = packed.split_off(start);
            let header: Header = take(&bytes).expect("a record starts with its header");
            self.floor = self.floor.max(Some(header.depth));
            if !archived {
                spilled.push((self.key(edit), bytes));
                if last_pointed.replace(op) != Some(op) {
                    spilled.push((op, codec::encode(&Group::of(&header))));
                }
            }
        }
        by_op.sort_unstable();
        (self.packed, self.directory, self.by_op) =
            (packed.into_boxed_slice().into(), directory.into(), by_op.into());
        (self.fresh, self.stale) = (Vec::new(), 0);
        self.added = SharedSet::default();
        let staying = self.decoded.iter().filter(|&(&edit, _)| stay_decoded && keep(edit));
        self.decoded = staying.map(|(&edit, it)| (edit, Decoded { is_packed: true, ..it.clone() })).collect();
        self.bulk = self.decoded.iter().map(|(_, it)| it.record.bulk()).sum();
        spilled
    }

    pub fn warm(&self) {
        warm_end(&self.by_op, 512, |entry| entry.0);
        warm_end(&self.directory, 1024, |packed| packed.edit);
        warm_end(&self.fresh, 512, |&byte| byte);
    }

    pub fn copy_weight(&self) -> usize {
        self.fresh.len()
    }

    pub fn weight(&self) -> usize {
        const DECODED: usize = size_of::<Record>() + 320;
        let directory = size_of_val(&self.directory[..]) + size_of_val(&self.by_op[..]);
        self.packed.len() + self.fresh.capacity() + directory + self.decoded.len() * DECODED + self.bulk
    }

    fn packed(&self, edit: Ref) -> Option<(&[u8], bool)> {
        let packed =
            &self.directory[self.directory.binary_search_by_key(&edit, |packed| packed.edit).ok()?];
        Some((self.bytes(packed), packed.archived))
    }

    fn bytes(&self, &Packed { start, length, .. }: &Packed) -> &[u8] {
        let from = start
            .checked_sub(self.packed.len())
            .map_or_else(|| &self.packed[start..], |at| &self.fresh[at..]);
        &from[..length as usize]
    }

    /// A record's bytes, and whether the archive has the same.
    fn encoded(&self, edit: Ref, archive: &dyn Archive) -> Result<(Cow<'_, [u8]>, bool)> {
        if let Some((bytes, archived)) = self.packed(edit) {
            return Ok((bytes.into(), archived));
        }
        match archive.spilled(self.key(edit))? {
            Some(bytes) => Ok((bytes.into(), true)),
            None => Err(corrupt(format_args!("record {edit} of the file {} is missing", self.file))),
        }
    }

    fn key(&self, edit: Ref) -> OpId {
        OpId(Hash::of(&codec::encode(&("spilled", self.file, self.kind, edit))).0)
    }
}
