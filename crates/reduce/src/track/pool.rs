//! The bytes of lines, by the edit that wrote them. A line is kept once, however often it is copied.

use alloc::{format, sync::Arc, vec::Vec};

use ogv_core::{Edit, Piece, Result, Span, fail};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::record::{Header, Ref};
use super::warm::warm_end;
use crate::Archive;

/// Once a pool has this much text of its own, that joins what its copies share.
const MOST_UNSHARED: usize = 32 << 10;
/// From then on, so much does.
const NEXT_UNSHARED: usize = 2 << 10;
/// Each shared part has so many times the text of the next. So they are few, and a line is seldom copied.
const GROWTH: usize = 8;
/// A part that takes so much is joined with no other, since that may copy it. So its text is far from 4 GiB.
const LARGE_PART: usize = 16 << 20;

/// A blob is a line of no bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pool {
    /// The lines that come before those of `ends`.
    shared: Option<Arc<Pool>>,
    #[serde(with = "as_bytes")]
    text: Vec<u8>,
    /// Where each line ends in `text`.
    #[serde(serialize_with = "write_ends", deserialize_with = "read_ends")]
    ends: Vec<u32>,
    /// Ascending and apart: some lines of an edit, and the place of the first.
    segments: Vec<(Span<Ref>, u32)>,
    /// How much text it had when dead lines were last dropped.
    tidy: usize,
}

impl Pool {
    /// The place of these lines, if they are all here.
    pub fn find(&self, lines: Span<Ref>) -> Option<u32> {
        let past =
            self.segments.partition_point(|(span, _)| (span.edit, span.start) <= (lines.edit, lines.start));
        let covers = |(span, _): &&(Span<Ref>, u32)| {
            span.edit == lines.edit && lines.start.saturating_add(lines.count) <= span.start + span.count
        };
        let own =
            self.segments[..past].last().filter(covers).map(|(span, at)| at + (lines.start - span.start));
        own.or_else(|| self.shared.as_ref()?.find(lines))
    }

    /// The place of the first line of `ends`.
    fn first(&self) -> u32 {
        self.shared.as_ref().map_or(0, |shared| shared.first() + shared.ends.len() as u32)
    }

    fn size(&self) -> usize {
        self.text.len() + self.shared.as_deref().map_or(0, Pool::size)
    }

    /// The part that has this place, and the place within that.
    fn part(&self, at: u32) -> (&Pool, u32) {
        match self.shared.as_ref().map(|shared| shared.part(at)) {
            Some((part, at)) => at.checked_sub(part.ends.len() as u32).map_or((part, at), |at| (self, at)),
            None => (self, at),
        }
    }

    /// The lines must have been taken in together.
    pub fn bytes(&self, at: u32, count: u32) -> &[u8] {
        let (Pool { text, ends, .. }, at) = self.part(at);
        let offset = |line: u32| line.checked_sub(1).map_or(0, |previous| ends[previous as usize] as usize);
        &text[offset(at)..offset(at + count)]
    }

    pub fn lines(&self, at: u32, count: u32) -> impl Iterator<Item = &[u8]> {
        (at..at + count).map(|line| self.bytes(line, 1))
    }

    /// Takes in every line that a well-formed edit wrote. The places given out so far stay good.
    pub fn store(&mut self, origin: Ref, edit: &Edit) {
        let first = self.segments.partition_point(|(span, _)| span.edit < origin);
        let past = self.segments.partition_point(|(span, _)| span.edit <= origin);
        let later = self.segments.split_off(past);
        self.segments.truncate(first);
        let mut start = 0;
        for piece in edit.pieces() {
            let at = self.ends.len();
            match piece {
                Piece::Copy(span) => {
                    start += span.count;
                    continue;
                }
                Piece::Blob(_) => self.ends.push(self.text.len() as u32),
                Piece::Text(text) => {
                    let base = self.text.len();
                    let lines = memchr::memchr_iter(b'\n', text).count() + 1;
                    make_room(&mut self.ends, lines);
                    self.ends.extend(memchr::memchr_iter(b'\n', text).map(|at| (base + at + 1) as u32));
                    self.ends.extend(
                        text.last().filter(|&&byte| byte != b'\n').map(|_| (base + text.len()) as u32),
                    );
                    make_room(&mut self.text, text.len());
                    self.text.extend_from_slice(text);
                }
            }
            let count = (self.ends.len() - at) as u32;
            self.note(Span { edit: origin, start, count }, self.first() + at as u32);
            start += count;
        }
        self.segments.extend(later);
        self.share();
    }

    /// Makes its own lines a shared part, if they are many. No place changes.
    fn share(&mut self) {
        if self.text.len() < if self.shared.is_some() { NEXT_UNSHARED } else { MOST_UNSHARED } {
            return;
        }
        let (tidy, mut part) = (self.tidy, core::mem::take(self));
        while let Some(earlier) = part
            .shared
            .take_if(|it| it.text.len() < GROWTH * part.text.len() && it.copy_weight() < LARGE_PART)
        {
            part = Arc::unwrap_or_clone(earlier).joined(part);
        }
        *self = Pool { tidy, shared: Some(Arc::new(part)), ..Pool::default() };
    }

    /// With the lines of the part that follows it.
    fn joined(mut self, later: Pool) -> Pool {
        let (base, own) = (self.text.len() as u32, later.segments);
        self.text.reserve_exact(later.text.len());
        self.text.extend(later.text);
        self.ends.reserve_exact(later.ends.len());
        self.ends.extend(later.ends.into_iter().map(|end| base + end));
        self.segments.retain(|(span, _)| own.binary_search_by_key(&span.edit, |it| it.0.edit).is_err());
        self.segments.extend(own);
        self.segments.sort();
        self
    }

    /// Takes in the lines of the edit with this header from its patch, and gives the place of some of them.
    pub fn fetch(&mut self, lines: Span<Ref>, header: &Header, archive: &dyn Archive) -> Result<u32> {
        let (patch, id) = (archive.patch(header.locator)?, header.source.edit);
        if let Some((_, edit)) = patch.edits.iter().find(|(index, _)| patch.op == id.op && *index == id.index)
        {
            self.store(lines.edit, edit);
        }
        match self.find(lines) {
            Some(at) => Ok(at),
            None => fail!(Corrupt, "the archive gave the wrong patch for the edit {id}; rebuild the view"),
        }
    }

    pub fn segments(&self) -> impl Iterator<Item = (Span<Ref>, u32)> {
        let parts = core::iter::successors(Some(self), |part| part.shared.as_deref());
        parts.flat_map(|part| &part.segments).copied()
    }

    /// A pool of only these lines, each given with its place here.
    pub fn keeping(&self, mut wanted: Vec<(Span<Ref>, u32)>) -> Pool {
        wanted.sort_unstable();
        let (mut pool, mut rest) = (Pool::default(), &wanted[..]);
        while !rest.is_empty() {
            let (mut count, mut lines, mut bytes) = (0, 0, 0);
            // An edit's lines stay in one part.
            for of_one in rest.chunk_by(|a, b| a.0.edit == b.0.edit) {
                count += of_one.len();
                lines += of_one.iter().map(|(span, _)| span.count as usize).sum::<usize>();
                bytes += of_one.iter().map(|&(span, at)| self.bytes(at, span.count).len()).sum::<usize>();
                if bytes + size_of::<u32>() * lines >= LARGE_PART {
                    break;
                }
            }
            pool.text.reserve_exact(bytes.min(self.size()));
            pool.ends.reserve_exact(lines.min(self.first() as usize + self.ends.len()));
            pool.copy_from(self, rest.split_off(..count).unwrap_or_default());
            pool.text.shrink_to_fit();
            pool.share();
        }
        pool.tidy = pool.size();
        pool
    }

    /// Takes in these lines of another, which ascend and may overlap.
    fn copy_from(&mut self, other: &Pool, wanted: &[(Span<Ref>, u32)]) {
        let first = self.first();
        for &(span, at) in wanted {
            let last = self.segments.last().filter(|(last, _)| last.edit == span.edit);
            let had = last.map_or(0, |(last, _)| (last.start + last.count).saturating_sub(span.start));
            if had < span.count {
                let (at, count) = (at + had, span.count - had);
                self.note(Span { start: span.start + had, count, ..span }, first + self.ends.len() as u32);
                self.text.extend_from_slice(other.bytes(at, count));
                let (part, at) = other.part(at);
                let ends = &part.ends[at as usize..][..count as usize];
                let (old_end, new_end) = (ends[ends.len() - 1], self.text.len() as u32);
                self.ends.extend(ends.iter().map(|end| new_end - (old_end - end)));
            }
        }
    }

    /// Whether enough has come since [`Pool::keeping`] to pay for another.
    pub fn has_grown(&self) -> bool {
        self.size() > 2048 + self.tidy + self.tidy / 3
    }

    pub fn warm(&self) {
        warm_end(&self.segments, 512, |segment| segment.1);
        warm_end(&self.ends, 1, |&end| end);
        warm_end(&self.text, 1, |&byte| byte);
    }

    pub fn copy_weight(&self) -> usize {
        self.text.len() + size_of_val(&self.ends[..]) + size_of_val(&self.segments[..])
    }

    pub fn weight(&self) -> usize {
        self.text.capacity()
            + size_of::<u32>() * self.ends.capacity()
            + size_of_val(&self.segments[..])
            + self.shared.as_deref().map_or(0, Pool::weight)
    }

    /// Records that these lines come right after those of the last segment, if that is of the same edit.
    fn note(&mut self, lines: Span<Ref>, at: u32) {
        match self.segments.last_mut() {
            Some((last, _)) if last.edit == lines.edit && last.start + last.count == lines.start => {
                last.count += lines.count
            }
            _ => self.segments.push((lines, at)),
        }
    }
}

/// Doubling would waste much of a view's memory.
pub fn make_room<T>(list: &mut Vec<T>, more: usize) {
    if list.capacity() - list.len() < more {
        list.reserve_exact(more + list.len() / 4);
    }
}

/// Encodes bytes in one piece, where Serde would take them one by one.
pub mod as_bytes {
    use super::*;

    pub fn serialize<S: Serializer>(bytes: &[u8], out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<u8>, D::Error> {
        <&[u8]>::deserialize(input).map(<[u8]>::to_vec)
    }
}

/// As lengths, which take one byte for most lines.
fn write_ends<S: Serializer>(ends: &[u32], out: S) -> Result<S::Ok, S::Error> {
    let mut start = 0;
    out.collect_seq(ends.iter().map(|&end| end - core::mem::replace(&mut start, end)))
}

fn read_ends<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<u32>, D::Error> {
    let (mut ends, mut end) = (Vec::<u32>::deserialize(input)?, 0u32);
    for length in &mut ends {
        end = end.saturating_add(*length);
        *length = end;
    }
    Ok(ends)
}
