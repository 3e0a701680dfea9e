//! A whole file: its two tracks, and whether another has its path.

mod conflicts;
mod leaves;
mod reader;
mod sides;

use alloc::{format, sync::Arc, vec::Vec};

use ogv_core::{Entry, FileId, FileView, Leaves, Lines, Result, SourceIx, TrackKind, Wanted, fail, limits};

use crate::track::record::{CREATE, Record, Ref};
use crate::track::runs::Run;
use crate::{Archive, Claim, Set, Track};
use conflicts::Found;
use reader::{Reader, Sources};

#[derive(Clone, Copy)]
pub struct FileState<'a> {
    pub names: &'a Track,
    pub content: &'a Track,
    /// From [`rival`](crate::rival).
    pub rival: Option<&'a Claim>,
    pub names_archive: &'a dyn Archive,
    pub content_archive: &'a dyn Archive,
}

impl<'a> FileState<'a> {
    /// `NotFound` if the file was never created, and `TooLarge` if the lines wanted fit in no answer.
    pub fn view(&self, wanted: &Wanted) -> Result<FileView> {
        match self.reading()? {
            Some(mut reading) => reading.view(wanted),
            None => fail!(NotFound, "there is no file with the id {}", self.content.records.file),
        }
    }

    pub fn leaves(&self) -> Result<Leaves> {
        self.reading()?.map_or(Ok(Leaves::default()), |mut reading| reading.leaves())
    }

    pub fn open_conflicts(&self) -> Result<u32> {
        Ok(self.reading()?.map_or(0, |reading| reading.open_conflicts()))
    }

    fn reading(&self) -> Result<Option<Reading<'a>>> {
        let Some(named_by) = self.names.named_by().filter(|_| self.content.exists()) else { return Ok(None) };
        let mut reading = Reading {
            file: self.content.records.file,
            names: Reader::new(self.names, self.names_archive),
            content: Reader::new(self.content, self.content_archive),
            rival: self.rival,
            named_by,
            naming: self.names.records.kept(named_by),
            clash: None,
        };
        reading.clash = reading.find_clash()?;
        Ok(Some(reading))
    }
}

/// One read of a file that exists.
struct Reading<'a> {
    file: FileId,
    names: Reader<'a>,
    content: Reader<'a>,
    rival: Option<&'a Claim>,
    named_by: Ref,
    naming: Arc<Record>,
    clash: Option<Found>,
}

impl<'a> Reading<'a> {
    fn reader(&mut self, kind: TrackKind) -> &mut Reader<'a> {
        match kind {
            TrackKind::Content => &mut self.content,
            TrackKind::Name => &mut self.names,
        }
    }

    fn entry(&self) -> Option<&Entry> {
        self.naming.shape.name.as_ref()?.live_entry()
    }

    fn view(&mut self, wanted: &Wanted) -> Result<FileView> {
        let track = self.content.track;
        let total_lines = u32::try_from(track.runs.line_count()).unwrap_or(u32::MAX);
        let range = wanted.lines.clone().unwrap_or(0..total_lines);
        let first_line = range.start.min(total_lines);
        let count = range.end.min(total_lines).saturating_sub(first_line);
        let (runs, last) = window(track, first_line, count);
        let size: usize = runs.iter().map(|run| track.pool.bytes(run.at, run.count).len()).sum();
        if size > limits::FRAME_BYTES {
            fail!(
                TooLarge,
                "the lines asked for have {size} bytes, too many for one answer; read a range of them"
            );
        }

        let mut sources = Sources::with_capacity(runs.len() / 2 + 4);
        sources.of(&self.content, CREATE)?;
        let (mut text, mut origins) = (Vec::with_capacity(size), Vec::with_capacity(runs.len()));
        let mut gaps = Vec::with_capacity(runs.len() + 1);
        for run in &runs {
            text.extend_from_slice(track.pool.bytes(run.at, run.count));
            sources.extend(&self.content, &mut gaps, run.gaps())?;
            sources.extend(&self.content, &mut origins, run.lines())?;
        }
        sources.extend(&self.content, &mut gaps, last.gaps())?;
        let blob = if size == 0 && count > 0 { track.blob() } else { None };
        let makers = runs.iter().chain([&last]).map(|run| run.maker);
        let mut quiet_copies = self.content.quiet_copies(makers, &mut sources)?;
        quiet_copies.extend(self.names.quiet_copies([self.named_by].into_iter(), &mut sources)?);

        Ok(FileView {
            file: self.file,
            entry: self.entry().cloned(),
            last_entry: self.naming.shape.name.as_ref().expect("it made a name slot").entry.clone(),
            in_tree: self.entry().is_some() && self.rival.is_none(),
            named_by: sources.of(&self.names, self.named_by)?,
            deepest_name: sources.of(&self.names, self.names.track.deepest)?,
            deepest_content: sources.of(&self.content, track.deepest)?,
            total_lines,
            first_line,
            lines: Lines { text: text.into(), blob, origins },
            gaps,
            quiet_copies,
            open_conflicts: self.open_conflicts(),
            conflicts: self.conflicts(&wanted.conflicts, &mut sources)?,
            fates: self.fates(&wanted.fates)?,
            firm: false,
            carried: Vec::new(),
            sources: sources.list,
        })
    }
}

/// The runs of some lines, and the gap after them.
fn window(track: &Track, first: u32, mut count: u32) -> (Vec<Run>, Run) {
    let mut runs = Vec::with_capacity(track.runs.len().min(count as usize));
    let (from_first, mut skip) = track.runs.iter_from(first);
    for run in from_first {
        let taken = count.min(run.count - skip);
        runs.extend((taken > 0).then(|| run.slice(skip, taken)));
        if skip + taken < run.count {
            return (runs, run.slice(skip + taken, 1));
        }
        (skip, count) = (0, count - taken);
    }
    unreachable!("a file has one more gap than lines")
}

impl Reader<'_> {
    fn quiet_copies(
        &mut self,
        makers: impl Iterator<Item = Ref>,
        sources: &mut Sources,
    ) -> Result<Vec<(SourceIx, SourceIx)>> {
        let (ledger, mut pairs, mut seen) = (&self.track.ledger, Vec::new(), Set::default());
        if ledger.has_copies() {
            for maker in makers.filter(|&maker| ledger.copies(maker).next().is_some() && seen.insert(maker)) {
                for copy in self.sorted(ledger.copies(maker))? {
                    pairs.push((sources.of(self, maker)?, sources.of(self, copy)?));
                }
            }
        }
        Ok(pairs)
    }
}
