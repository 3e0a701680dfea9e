//! Making an image from a track, and keeping it in step with one.

use alloc::{boxed::Box, vec, vec::Vec};

use bytes::Bytes;
use ogv_core::{EditId, FileId, Patch, Receipt, Result, Span, lacks_newline};

use super::list::{List, Listed};
use super::packing::pack;
use super::step::{Known, Splice, Step};
use super::{Contest, Deepest, Image, MOST_SPLICES, MOST_TEXT, short_hash};
use crate::file::reader::{Reader, Sources};
use crate::track::Lookup;
use crate::track::record::{CREATE, Depth, Ending, Ref, ending_of};
use crate::track::work::{Notes, Spliced};
use crate::{Archive, ConflictChange, Map, Track};

/// Past so many, every patch goes to the track, which such a file keeps in memory anyway.
const MOST_WATCHED: usize = 64;

impl Track {
    /// As [`add_noting`](Self::add_noting), and brings `image` along, which must have had just what the track has had.
    ///
    /// The track is the rule, so an image that its steps would not fit is made again from it. An error would stop every
    /// node, at every start, as they all meet the same patches.
    pub fn add_with_image<'a>(
        &mut self,
        image: &mut Image,
        patches: impl IntoIterator<Item = (&'a Patch, Receipt, u64)>,
        archive: &dyn Archive,
    ) -> Result<Vec<ConflictChange>> {
        let notes = Notes { splices: Some(Vec::new()), most_splices: MOST_SPLICES, ..Notes::default() };
        let (first_new, mut entries) = (self.records.count(), Map::default());
        let patches = patches.into_iter().inspect(|&(patch, ..)| {
            let own = patch.edits.iter().filter(|(_, edit)| edit.is_entry());
            entries.extend(own.map(|(index, edit)| (EditId { op: patch.op, index: *index }, edit)));
        });
        let floor = self.last_turn;
        let fits = image.base.is_empty() || u64::from(image.gap_count()) == self.runs.line_count() + 1;
        let (changes, notes) = self.add_with_notes(patches, notes, archive)?;
        if !fits {
            *image = Image::of(self, archive)?;
            return Ok(changes);
        }
        let mut reader = Reader::new(self, archive);
        for edit in (first_new..self.records.count()).filter(|_| self.is_woven()) {
            let (list, record) =
                (image.list.get_or_insert_with(|| Box::new(List::new(floor))), reader.record(edit)?);
            let (id, turn, header) = (record.id(), record.turn(), &record.header);
            match entries.get(&id).filter(|_| record.shape.is_entry()) {
                Some(entry) => list.keep(Listed::new(id, entry, turn, header.source.stamp, header.depth)),
                None => list.pass(turn),
            }
        }
        let may_lend = self.is_woven() && image.ending == Ending::Unfinished;
        let splices =
            notes.splices.filter(|_| !image.base.is_empty() && image.ending != Ending::Blob && !may_lend);
        match splices
            .map(|splices| step_of(&mut reader, &splices, MOST_TEXT.saturating_sub(image.size)))
            .transpose()?
            .flatten()
        {
            Some(step) if step.splices.is_empty() => {}
            Some(step) => image.push(&step),
            None => image.draw(&mut reader)?,
        }
        image.take_note(&mut reader)?;
        Ok(changes)
    }
}

impl Image {
    /// Of a content track, which need not have been kept until the image is next given a patch that it cannot take.
    pub fn of(track: &Track, archive: &dyn Archive) -> Result<Image> {
        let mut image = Image::empty(track.records.file);
        image.list = track.is_woven().then(|| Box::new(List::new(track.last_turn)));
        let mut reader = Reader::new(track, archive);
        image.draw(&mut reader)?;
        image.take_note(&mut reader)?;
        Ok(image)
    }

    pub(super) fn empty(file: FileId) -> Image {
        let (base, tail, gaps, pending) = Default::default();
        let (first_offset, after_base, splices, size, created, deepest, held, latest, contest) =
            Default::default();

        Image {
            file,
            base,
            tail,
            first_offset,
            after_base,
            splices,
            size,
            gaps,
            ending: Ending::Whole,
            is_note: false,
            created,
            deepest,
            held,
            latest,
            contest,
            pending,
            list: None,
            marks: Vec::new(),
            ended: None,
        }
    }

    /// Starts again from the whole file, with versions that no reader knows. Steps cannot take back a lent newline, so a
    /// file that has one is read from its track.
    fn draw(&mut self, reader: &mut Reader) -> Result<()> {
        let track = reader.track;
        self.end_texts();
        if track.exists() && track.text_size() <= MOST_TEXT && !track.lends_a_newline() {
            let (window, mut sources) = (reader.window(0, u32::MAX), Sources::default());
            let whole = reader.excerpt(0, &window, &mut sources)?;
            let splices = vec![Splice { at: 0, spent: 0, gaps: whole.gaps, origins: whole.lines.origins }];
            let base = Step { splices, blob: whole.lines.blob, ..with_sources(reader, sources)? };
            self.set_base(&base, pack(&whole.lines.text), true);
        } else {
            (self.base, self.gaps) = (Bytes::new(), Vec::new());
            self.start_tail(short_hash(&[]));
        }
        Ok(())
    }

    /// Takes from the track all that decides what the image can do by itself.
    fn take_note(&mut self, reader: &mut Reader) -> Result<()> {
        let track = reader.track;
        if !track.exists() {
            return Ok(());
        }
        self.is_note = track.records.is_note;
        self.created = reader.header(CREATE)?.source.stamp;
        let header = reader.header(track.deepest)?;
        self.set_deepest(header.source.clone(), header.deepness());
        let last = track.runs.line_count().checked_sub(1).and_then(|last| u32::try_from(last).ok());
        let last = last.and_then(|last| reader.window(last, 1).first().copied());
        self.ending = last.map_or(Ending::Whole, |run| ending_of(track.pool.bytes(run.at, 1)));
        (self.held, self.latest, self.pending, self.contest) = (track.held, track.latest, Vec::new(), None);
        if !track.ledger.is_empty() || !track.pending.is_empty() {
            self.contest = Some(Box::new(Contest {
                open: track.ledger.conflicts.len() as u32,
                has_copies: track.ledger.has_copies(),
                has_claims: !track.pending.is_empty(),
                watched: watched(reader)?,
            }));
        }
        Ok(())
    }

    pub(super) fn set_deepest(&mut self, source: ogv_core::Source, key: Depth) {
        let previous = match self.deepest.take() {
            Some(same) if same.key == key => same.previous,
            old => old.map(|old| (old.source.edit.op, old.key.depth(), old.source.stamp)),
        };
        self.deepest = Some(Deepest { source, key, previous });
    }
}

/// A step with only these sources.
fn with_sources(reader: &mut Reader, sources: Sources) -> Result<Step<'static>> {
    let edits = sources.edits();
    let mut known = Vec::with_capacity(edits.len());
    for (source, edit) in sources.list.into_iter().zip(edits) {
        let header = edit.map(|edit| reader.header(edit)).transpose()?;
        let (depth, is_alone) =
            header.map_or((0, false), |header| (header.depth, header.siblings.len() == 1));
        known.push(Known { source, depth, is_alone });
    }
    Ok(Step { sources: known.into(), carried: sources.carried, ..Step::default() })
}

/// `None` if they bring a blob, or more text than there is `room` for.
fn step_of(reader: &mut Reader, spliced: &[Spliced], room: u64) -> Result<Option<Step<'static>>> {
    let (mut sources, mut splices, mut text) = (Sources::default(), Vec::new(), Vec::new());
    for Spliced { at, spent, runs } in spliced {
        let (mut gaps, mut origins) = (Vec::new(), Vec::new());
        for (number, run) in runs.iter().enumerate() {
            sources.extend_gaps(reader, &mut gaps, run.gaps())?;
            // The very last line is one that stays.
            let lines = Span { count: run.count - u32::from(number + 1 == runs.len()), ..run.lines() };
            if lines.count > 0 {
                let bytes = reader.text(lines)?;
                if bytes.is_empty() || (text.len() + bytes.len()) as u64 > room {
                    return Ok(None);
                }
                text.extend_from_slice(bytes);
                sources.extend_origins(reader, &mut origins, lines)?;
            }
        }
        // A line that lacks its newline would run into those of the next splice, or into an entry.
        if (splices.len() + 1 < spliced.len() || reader.track.is_woven()) && lacks_newline(&text) {
            return Ok(None);
        }
        splices.push(Splice { at: *at, spent: *spent, gaps, origins });
    }
    Ok(Some(Step { splices, text: text.into(), ..with_sources(reader, sources)? }))
}

/// The live gaps that held edits would spend, and the gaps of their twins.
fn watched(reader: &mut Reader) -> Result<Option<Vec<Span>>> {
    let (ledger, mut spans) = (&reader.track.ledger, Vec::<Span<Ref>>::new());
    if ledger.edits().nth(MOST_WATCHED).is_some() {
        return Ok(None);
    }
    for edit in ledger.edits() {
        let spends = &reader.record(edit)?.shape.spends;
        if spans.len() + spends.len() > 4 * MOST_WATCHED {
            return Ok(None);
        }
        let twin = ledger.entry(edit).and_then(|entry| entry.twin);
        spans.extend(spends.iter().copied().chain(twin.map(|edit| Span { edit, start: 0, count: u32::MAX })));
    }
    let spelt = spans
        .into_iter()
        .map(|Span { edit, start, count }| Ok(Span { edit: reader.header(edit)?.source.edit, start, count }));
    spelt.collect::<Result<_>>().map(Some)
}
