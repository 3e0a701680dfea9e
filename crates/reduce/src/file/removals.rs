//! Finds the edits that have removed lines with some texts, for [`Query::Removers`](ogv_core::api::Query::Removers).
//!
//! A busy file has thousands of edits within a conflict's life, and its deciders all ask about the same ones. So the
//! hashes of what each page of edits removes may be kept. The search goes by the order of arrival, so two replicas can
//! differ in whether they name an edit that the held author had seen.

use alloc::{sync::Arc, vec::Vec};
use core::hash::BuildHasher;
use core::ops::Range;

use ogv_core::api::{Removals, Remover, Removers, UNDER_WAY_MS};
use ogv_core::{Cut, EditId, OpId, Result, Source, Span};

use super::FileState;
use super::reader::Reader;
use crate::track::Lookup;
use crate::track::record::{Ref, Standing};
use crate::{Map, Set};

const PAGE: Ref = 32;
/// Where it can, a search takes a long page for so many edits. So the oldest conflict costs no more than about 130 pages.
const LONG_PAGE: Ref = 1024;
/// A search goes through so many edits, whichever pages are kept.
const MOST_EDITS: Ref = 1 << 16;
/// A quick one gives no answer past so many, or past so many edits or lines that are on no page which was kept.
const QUICK_EDITS: Ref = 1 << 13;
const QUICK_READ: usize = 1024;
const QUICK_LINES: usize = 1024;
/// Going back from an edit, it stops after so many in a row that are too old, or so many in all.
const OLDER: usize = 4;
const MOST_OLDER: usize = 512;
/// It names so many edits for one text, the latest.
const EACH: usize = 16;
/// An author's own cut is sought among so many edits before its paste, and among so many of those that are the author's.
const BEFORE_PASTE: Ref = 512;
const OWN: usize = 8;

/// What some edits in a row remove, whatever has become of them. By hash, and then in their order.
pub struct Removed(Vec<Line>);

#[derive(Clone, Copy)]
struct Line {
    hash: u32,
    by: Ref,
    origin: (Ref, u32),
    /// Its hunk adds no line, and is no decision's. That is only what a diff has made of a whole side.
    is_bare: bool,
    is_claimed: bool,
    /// The start of its remover's grant.
    author: u16,
}

impl Removed {
    pub fn weight(&self) -> usize {
        size_of_val(&self.0[..])
    }

    fn of(mut lines: Vec<Line>) -> Self {
        lines.sort_by_key(|line| line.hash);
        Self(lines)
    }

    fn with_hash(&self, hash: u32) -> impl Iterator<Item = &Line> {
        self.0[self.0.partition_point(|it| it.hash < hash)..].iter().take_while(move |it| it.hash == hash)
    }
}

/// A page's last edit, and the numbers of all.
pub type PageKey = (EditId, Range<u32>);

/// Keeps full pages.
pub trait Pages {
    fn get(&self, key: &PageKey) -> Option<Arc<Removed>>;
    fn keep(&self, key: PageKey, page: Arc<Removed>);
}

/// How many edits, and how many gaps of those, a search may still read.
struct Room {
    edits: usize,
    gaps: usize,
}

/// Keeps none.
impl Pages for () {
    fn get(&self, _: &PageKey) -> Option<Arc<Removed>> {
        None
    }

    fn keep(&self, _: PageKey, _: Arc<Removed>) {}
}

fn hash(line: &[u8]) -> u32 {
    let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii_end();
    rustc_hash::FxBuildHasher.hash_one(text) as u32
}

fn start_of(author: OpId) -> u16 {
    u16::from_le_bytes([author.0[0], author.0[1]])
}

impl FileState<'_> {
    /// It names no edit outside `cut`. `None` if it `is_quick` and would take long.
    pub fn removers(
        &self,
        sought: &Removals,
        cut: Option<&Cut>,
        pages: &dyn Pages,
        is_quick: bool,
    ) -> Result<Option<Removers>> {
        let (mut reader, count) =
            (Reader::new(self.content, self.content_archive), self.content.records.count());
        if sought.texts.iter().any(|(_, kind)| matches!(kind, Remover::Own { .. })) {
            return reader.own_cuts(sought, if is_quick { QUICK_LINES } else { usize::MAX });
        }
        let (first, last_read) = reader.since(&sought.read)?;
        if is_quick && count - first > QUICK_EDITS {
            return Ok(None);
        }
        let texts =
            sought.texts.iter().zip(0..).map(|((text, kind), at)| (hash(text), (at, *kind, Vec::new())));
        let (mut texts, authors) =
            (Map::from_iter(texts), Set::from_iter(sought.authors.iter().copied().map(start_of)));
        // In a busy file the first page is taken whole too, as only whole ones are kept.
        let start = if count - first < PAGE { first } else { first - first % PAGE };
        let (mut next, past) = (start, count.min((start + MOST_EDITS).next_multiple_of(PAGE)));
        let (edits, gaps) = if is_quick { (QUICK_READ, QUICK_LINES) } else { (usize::MAX, usize::MAX) };
        let mut room = Room { edits, gaps };
        while next < past {
            let is_long = next.is_multiple_of(LONG_PAGE) && past - next >= LONG_PAGE;
            let end = if is_long { next + LONG_PAGE } else { past.min((next / PAGE + 1) * PAGE) };
            let Some(page) = reader.page(next..end, pages, &mut room)? else { return Ok(None) };
            let counts = |line: &&Line, kind| {
                line.by >= first
                    && match kind {
                        Remover::Any => true,
                        Remover::Telling => line.is_bare || authors.contains(&line.author),
                        Remover::Wide => line.is_claimed || line.is_bare,
                        Remover::Own { .. } => false,
                    }
            };
            if texts.len() < page.0.len() {
                for (&hash, (_, kind, found)) in &mut texts {
                    found.extend(page.with_hash(hash).filter(|it| counts(it, *kind)).copied());
                }
            } else {
                for line in &page.0 {
                    texts
                        .get_mut(&line.hash)
                        .filter(|it| counts(&line, it.1))
                        .into_iter()
                        .for_each(|it| it.2.push(*line));
                }
            }
            next = end;
        }
        // The held author's clock may be behind a writer's.
        let last_read =
            last_read.max(self.content.records.find(sought.held, self.content_archive)?.unwrap_or(0));
        let mut answer = Removers { edits: Vec::new(), is_partial: next < count };
        for (at, kind, found) in texts.into_values() {
            let mut edits = Vec::new();
            for Line { by, origin, .. } in found.into_iter().rev().take(4 * EACH) {
                let remover = reader.record(by)?;
                if edits.len() < EACH
                    && remover.applied()
                    && cut.is_none_or(|it| it.contains(remover.header.source.receipt.position))
                    && !sought.read.contains(&remover.id())
                    && !edits.contains(&remover.id())
                    && (kind == Remover::Wide
                        || origin.0 <= last_read
                        || reader.writer(origin)?.stamp <= sought.signed)
                    && !reader.stands(origin)
                    && (kind == Remover::Wide || !sought.writers.contains(&reader.writer(origin)?.edit))
                {
                    edits.push(remover.id());
                }
            }
            answer.edits.extend(edits.into_iter().map(|edit| (at, edit)));
        }
        answer.edits.sort_unstable();
        Ok(Some(answer))
    }
}

impl Reader<'_> {
    /// For [`Remover::Own`]. `None` if those edits spend more gaps than there is `room` for.
    fn own_cuts(&mut self, sought: &Removals, mut room: usize) -> Result<Option<Removers>> {
        let (mut answer, mut own) = (Removers::default(), Vec::new());
        let Some(paste) = self.track.records.find(sought.held, self.archive)? else {
            return Ok(Some(answer));
        };
        let Source { author, vouched, .. } = self.header(paste)?.source.clone();
        for edit in (paste.saturating_sub(BEFORE_PASTE).max(1)..paste).rev() {
            let source = &self.track.records.header(edit, self.archive)?.source;
            if source.author == author && source.vouched == vouched {
                own.push((edit, source.edit));
            }
            if own.len() == OWN {
                break;
            }
        }
        let texts =
            Map::from_iter(sought.texts.iter().zip(0..).map(|((text, kind), at)| (hash(text), (at, *kind))));
        for (edit, id) in own {
            let Some(Removed(lines)) = self.removed(edit..edit + 1, &mut room)? else { return Ok(None) };
            for line in lines {
                if let Some(&(at, kind)) = texts.get(&line.hash)
                    && (line.is_bare || kind == Remover::Own { is_bare: false })
                    && self.stands(line.origin)
                {
                    answer.edits.push((at, id));
                }
            }
        }
        answer.edits.sort_unstable();
        answer.edits.dedup();
        Ok(Some(answer))
    }

    /// The first edit that may not have reached one who has `read` some, and the last of those.
    fn since(&mut self, read: &[EditId]) -> Result<(Ref, Ref)> {
        let mut last = 0;
        for &edit in read {
            last = last.max(self.track.records.find(edit, self.archive)?.unwrap_or(0));
        }
        let (since, mut first) = (self.header(last)?.source.stamp.saturating_sub(UNDER_WAY_MS), last + 1);
        for edit in (1..last).rev().take(MOST_OLDER) {
            if self.track.records.header(edit, self.archive)?.source.stamp >= since {
                first = edit;
            } else if (first - edit) as usize > OLDER {
                break;
            }
        }
        Ok((first, last))
    }

    /// What these edits remove: a page, a long one, or the file's last few. `None` if there is no `room` to find out.
    fn page(
        &mut self,
        edits: Range<Ref>,
        pages: &dyn Pages,
        room: &mut Room,
    ) -> Result<Option<Arc<Removed>>> {
        let is_full = edits.len() >= PAGE as usize;
        let key = if is_full { Some((self.header(edits.end - 1)?.source.edit, edits.clone())) } else { None };
        if let Some(kept) = key.as_ref().and_then(|key| pages.get(key)) {
            return Ok(Some(kept));
        } else if room.edits == 0 {
            return Ok(None);
        }
        room.edits = room.edits.saturating_sub(edits.len().min(PAGE as usize));
        let page = if edits.len() > PAGE as usize {
            let mut lines = Vec::new();
            for first in edits.step_by(PAGE as usize) {
                let Some(page) = self.page(first..first + PAGE, pages, room)? else { return Ok(None) };
                lines.extend(&page.0);
            }
            Some(Removed::of(lines))
        } else {
            self.removed(edits, &mut room.gaps)?
        };
        Ok(page.map(Arc::new).inspect(|page| key.into_iter().for_each(|key| pages.keep(key, page.clone()))))
    }

    /// `None` if they spend more gaps than there is `room` for.
    fn removed(&mut self, edits: Range<Ref>, room: &mut usize) -> Result<Option<Removed>> {
        let mut lines = Vec::new();
        for by in edits {
            let record = self.record(by)?;
            let gaps = record.shape.spends.iter().map(|it| it.count as usize).sum();
            let Some(rest) = room.checked_sub(gaps) else { return Ok(None) };
            *room = rest;
            let (is_claimed, author) = (record.is_claimed(), start_of(record.header.source.author));
            let copies = record.shape.pieces.iter().map(|it| it.1).filter(|it| it.edit != by);
            let copies = Set::from_iter(
                copies.flat_map(|it| (it.start..it.start + it.count).map(move |at| (it.edit, at))),
            );
            for hunk in record.shape.hunks.iter().filter(|_| record.standing != Standing::Rewound) {
                let is_bare = hunk.lines == 0 && record.shape.settles.is_empty();
                for origin in self.removed_by(&record, hunk)?.into_iter().map(|it| it.origin) {
                    if !copies.contains(&origin) {
                        let hash = hash(self.text(Span { edit: origin.0, start: origin.1, count: 1 })?);
                        lines.push(Line { hash, by, origin, is_bare, is_claimed, author });
                    }
                }
            }
        }
        Ok(Some(Removed::of(lines)))
    }

    fn stands(&self, (edit, number): (Ref, u32)) -> bool {
        let mut runs = self.track.line_runs().map(|run| run.lines());
        runs.any(|it| it.edit == edit && (it.start..it.start + it.count).contains(&number))
    }

    /// Who first wrote a line.
    fn writer(&mut self, (edit, number): (Ref, u32)) -> Result<Source> {
        let header = self.header(edit)?;
        let credit = header.writers(number..number + 1).next().and_then(|it| it.0);
        Ok(credit.map_or_else(|| header.source.clone(), |it| it.source()))
    }
}
