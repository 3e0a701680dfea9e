//! Reading one track without changing it.

use alloc::{sync::Arc, vec::Vec};

use ogv_core::{Lines, Result, Source, SourceIx, Span, TrackKind};

use crate::track::pool::Pool;
use crate::track::record::{CREATE, Record, Ref, extend_spans};
use crate::track::{Lookup, Track};
use crate::{Archive, Map};

/// Remembers what it had to decode or fetch, for the length of one read.
pub struct Reader<'a> {
    pub track: &'a Track,
    pub archive: &'a dyn Archive,
    records: Map<Ref, Arc<Record>>,
    fetched: Pool,
}

impl Lookup for Reader<'_> {
    fn record(&mut self, edit: Ref) -> Result<Arc<Record>> {
        if let Some(record) = self.records.get(&edit) {
            return Ok(record.clone());
        }
        let record = self.track.records.read(edit, self.archive)?;
        self.records.insert(edit, record.clone());
        Ok(record)
    }
}

/// The edits that a view refers to, in order of first use.
pub struct Sources {
    pub list: Vec<Source>,
    index: Map<(TrackKind, Ref), SourceIx>,
}

impl Sources {
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            list: Vec::with_capacity(capacity),
            index: Map::with_capacity_and_hasher(capacity, <_>::default()),
        }
    }

    pub fn push(&mut self, source: Source) -> SourceIx {
        self.list.push(source);
        self.list.len() as SourceIx - 1
    }

    pub fn of(&mut self, reader: &Reader, edit: Ref) -> Result<SourceIx> {
        let key = (if edit == CREATE { TrackKind::Content } else { reader.kind() }, edit);
        if let Some(&index) = self.index.get(&key) {
            return Ok(index);
        }
        let index = self.push(reader.track.records.header(edit, reader.archive)?.into_owned().source);
        self.index.insert(key, index);
        Ok(index)
    }

    /// Appends a span as a view has it.
    pub fn extend(
        &mut self,
        reader: &Reader,
        spans: &mut Vec<Span<SourceIx>>,
        span: Span<Ref>,
    ) -> Result<()> {
        extend_spans(spans, Span { edit: self.of(reader, span.edit)?, ..span });
        Ok(())
    }
}

impl<'a> Reader<'a> {
    pub fn new(track: &'a Track, archive: &'a dyn Archive) -> Self {
        Self { track, archive, records: Map::default(), fetched: Pool::default() }
    }

    pub fn kind(&self) -> TrackKind {
        self.track.records.kind
    }

    /// Puts edits in the order of their ids, without repeats.
    pub fn sorted(&mut self, edits: impl IntoIterator<Item = Ref>) -> Result<Vec<Ref>> {
        let mut edits: Vec<Ref> = edits.into_iter().collect();
        edits.sort_unstable();
        edits.dedup();
        if edits.len() > 1 {
            let keyed = edits.iter().map(|&edit| Ok((self.record(edit)?.id(), edit)));
            let mut keyed = keyed.collect::<Result<Vec<_>>>()?;
            keyed.sort_unstable();
            edits = keyed.into_iter().map(|(_, edit)| edit).collect();
        }
        Ok(edits)
    }

    /// The bytes of any lines, live or not.
    pub fn text(&mut self, lines: Span<Ref>) -> Result<&[u8]> {
        if let Some(at) = self.track.pool.find(lines) {
            return Ok(self.track.pool.bytes(at, lines.count));
        }
        let at = match self.fetched.find(lines) {
            Some(at) => at,
            None => {
                let header = self.track.records.header(lines.edit, self.archive)?;
                self.fetched.fetch(lines, &header, self.archive)?
            }
        };
        Ok(self.fetched.bytes(at, lines.count))
    }

    pub fn lines(&mut self, spans: &[Span<Ref>], sources: &mut Sources) -> Result<Lines> {
        let (mut lines, mut text) = (Lines::default(), Vec::new());
        for &span in spans {
            match self.text(span)? {
                [] => lines.blob = self.record(span.edit)?.shape.blob.as_deref().cloned(),
                bytes => text.extend_from_slice(bytes),
            }
            sources.extend(self, &mut lines.origins, span)?;
        }
        Ok(Lines { text: text.into(), ..lines })
    }
}
