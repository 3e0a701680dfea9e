//! A track that starts from an image, so that a contest need not replay the file's whole history.
//!
//! Later edits that spend only gaps which were live in the image cannot displace an earlier edit, nor free one that was
//! held. So the earlier edits that still have lines or gaps become *stubs*, which are applied for good, and the others
//! are left out. Whatever would look behind a stub fails, with an error that [`needs_history`](crate::needs_history).

use alloc::{boxed::Box, collections::BTreeMap, vec::Vec};

use ogv_core::{Credit, EditId, Hash, OpId, Receipt, Source, Span, TrackKind};

use super::step::Known;
use super::{Image, Picture};
use crate::Track;
use crate::track::Seed;
use crate::track::pool::Pool;
use crate::track::record::{CREATE, Class, Ending, Header, Hunk, Line, Record, Ref, Shape, Standing};
use crate::track::runs::{NONE, Run, Runs};

/// The stubs, in the order of their numbers in the track: the `Create`, and then by id.
type Stubs = BTreeMap<(bool, EditId), (Known, Class)>;

impl Image {
    /// Whether nothing is outside the tree that could still matter, so that it can give a [`track`](Self::track).
    pub fn is_calm(&self) -> bool {
        self.contest.is_none() && self.pending.is_empty() && !self.gaps.is_empty()
    }

    /// A track that goes on from here, without the history. `None` unless the image [is calm](Self::is_calm).
    pub fn track(&self) -> Option<Track> {
        let (picture, deepest) = (self.is_calm().then(|| self.picture())??, self.deepest.as_ref()?);
        let stubs = self.stubs(&picture);
        let numbers = BTreeMap::from_iter(stubs.keys().map(|(_, edit)| *edit).zip(0..));
        let number_of = |source: u32| numbers[&picture.sources[source as usize].source.edit];
        let mut records = records_of(stubs);
        let spare = records.len() as Ref - 1;

        let mut origins = Vec::with_capacity(picture.lines.origins.len());
        for &run in &picture.lines.origins {
            let carried = picture.carrier_of(run.edit);
            let (holder, shift) = carried.map_or((run.edit, 0), |it| (it.by, it.shift));
            let lines =
                Span { edit: number_of(holder), start: run.start.wrapping_add(shift), count: run.count };
            let credit =
                Credit::new(lines.start, &picture.sources[run.edit as usize].source, run.start, run.count);
            records[lines.edit as usize].header.credits.extend(carried.map(|_| credit));
            origins.push(lines);
        }
        if let (Some(blob), [only]) = (&picture.lines.blob, &origins[..]) {
            records[only.edit as usize].shape.blob = Some(Box::new(blob.clone()));
        }
        let pool = Pool::of_lines(&origins, &picture.lines.text);
        let gaps = picture.gaps.iter().map(|run| Span { edit: number_of(run.edit), ..*run });
        let runs = lay_out(gaps, origins, self.ending, &pool, &mut records);

        let mut track = Track::new(self.file, TrackKind::Content);
        track.deepest = numbers[&deepest.source.edit];
        records[track.deepest as usize].header.goes_first = deepest.key.goes_first();
        for mut record in records {
            join_credits(&mut record.header.credits);
            track.records.push(record);
        }
        track.seed =
            Some(Seed { stubs: spare + 1, depth: deepest.key.depth(), held: self.held, latest: self.latest });
        Some(Track { runs: Runs::new(runs), pool, held: self.held, latest: self.latest, ..track })
    }

    fn stubs(&self, picture: &Picture) -> Stubs {
        let stand_in = |edit, stamp, depth| {
            let source =
                Source { edit, author: OpId::default(), vouched: None, stamp, receipt: Receipt::default() };
            Known { source, depth, is_alone: true }
        };
        let deepest = self.deepest.as_ref().expect("the file exists");
        // A later one takes the place of an earlier one of the same edit, since it says more.
        let mut all = alloc::vec![
            (stand_in(self.file.0, self.created, 0), Class::Stub),
            (
                Known { source: deepest.source.clone(), depth: deepest.key.depth(), is_alone: false },
                Class::Opaque
            ),
        ];
        // An edit that has only lines here may be a held one that a decision copied.
        let writers = (0..).zip(&picture.sources).filter(|(index, _)| picture.carrier_of(*index).is_none());
        all.extend(writers.map(|(_, known)| (known.clone(), Class::Opaque)));
        let makers = picture.gaps.iter().map(|run| &picture.sources[run.edit as usize]);
        all.extend(
            makers
                .map(|known| (known.clone(), if known.is_alone { Class::Stub } else { Class::OneOfSeveral })),
        );
        if let Some((op, depth, stamp)) = deepest.previous
            && all.iter().all(|(known, _)| known.source.edit.op != op)
        {
            all.push((stand_in(EditId { op, index: 0 }, stamp, depth), Class::Opaque));
        }
        let keyed = all.into_iter().map(|(known, class)| match known.source.edit {
            create if create == self.file.0 => ((false, create), (known, Class::Stub)),
            edit => ((true, edit), (known, class)),
        });
        let mut stubs = Stubs::new();
        stubs.extend(keyed);
        stubs
    }
}

/// Records with no shape yet, and then a spare one that is no edit.
fn records_of(stubs: Stubs) -> Vec<Record> {
    let mut stubs = Vec::from_iter(stubs.into_values());
    let mut spare = stubs[CREATE as usize].0.clone();
    spare.source.edit.op = OpId(Hash::of(&[&b"no edit"[..], &spare.source.edit.op.0].concat()).0);
    stubs.push((spare, Class::Opaque));
    let mut records = Vec::with_capacity(stubs.len());
    for same_op in stubs.chunk_by(|a, b| a.0.source.edit.op == b.0.source.edit.op) {
        let siblings = records.len() as Ref..(records.len() + same_op.len()) as Ref;
        for (Known { source, depth, .. }, class) in same_op {
            let (source, siblings, credits) = (source.clone(), siblings.clone(), Vec::new());
            let header = Header {
                source,
                depth: *depth,
                class: *class,
                goes_first: false,
                siblings,
                locator: u64::MAX,
                credits,
            };
            records.push(Record {
                standing: Standing::Applied,
                ..Record::new(header, Some(Shape::default()), 0)
            });
        }
    }
    records
}

/// Gives each stub a hunk for each of its runs of live gaps, and gives the file's runs.
///
/// Who made a line is not known, and only has to tell it from the others. So the lines within a run are taken to be
/// its maker's, and those between two runs the spare record's.
fn lay_out(
    gaps: impl Iterator<Item = Span<Ref>>,
    mut origins: Vec<Span<Ref>>,
    last_ending: Ending,
    pool: &Pool,
    records: &mut [Record],
) -> Vec<Run> {
    origins.reverse();
    let (spare, mut runs, mut hunks, mut before) = (records.len() as Ref - 1, Vec::new(), Vec::new(), None);
    for (number, gaps) in (0..).zip(gaps) {
        let (mut gap, end, mut pieces, mut after) = (gaps.start, gaps.start + gaps.count, Vec::new(), None);
        while gap < end {
            let mut lines = origins.pop().unwrap_or(Span { edit: NONE, start: 0, count: 1 });
            let count = lines.count.min(end - gap);
            origins.extend((count < lines.count).then(|| Span {
                start: lines.start + count,
                count: lines.count - count,
                ..lines
            }));
            lines.count = count;
            let at = pool.find(lines).unwrap_or(NONE);
            runs.push(Run { maker: gaps.edit, gap, count, origin: lines.edit, line: lines.start, at });
            gap += count;
            if gap == end {
                lines.count -= 1;
                let (origin, ending) = (
                    (lines.edit, lines.start + lines.count),
                    if origins.is_empty() { last_ending } else { Ending::Whole },
                );
                after = (lines.edit != NONE).then_some(Line { maker: spare, number, origin, ending });
            }
            pieces.extend((lines.count > 0).then_some(lines));
        }
        records[spare as usize].fronts.insert(number, (gaps.edit, end - 1));
        let ending = if after.is_none() && gaps.count > 1 { last_ending } else { Ending::Whole };
        let hunk = Hunk { spends: 0..0, first_gap: gaps.start, lines: gaps.count - 1, ending, before, after };
        hunks.push((gaps.edit, hunk, pieces));
        before = after;
    }
    hunks.sort_unstable_by_key(|(maker, hunk, _)| (*maker, hunk.first_gap));
    for (maker, hunk, pieces) in hunks {
        let shape = &mut records[maker as usize].shape;
        if let Some(unknown) = hunk.first_gap.checked_sub(shape.gap_count() + 1) {
            shape.hunks.push(Hunk::unknown(shape.gap_count(), unknown));
        }
        let mut first = hunk.first_gap - shape.hunks.len() as u32;
        for piece in pieces {
            shape.pieces.push((first, piece));
            first += piece.count;
        }
        shape.hunks.push(hunk);
    }
    runs
}

/// A line that stands twice in the file has been credited twice.
fn join_credits(credits: &mut Vec<Credit>) {
    credits.sort_by_key(|credit| credit.first);
    credits.dedup_by(|next, last| {
        let overlaps = next.first < last.first + last.lines.count;
        last.lines.count =
            last.lines.count.max(if overlaps { next.first + next.lines.count - last.first } else { 0 });
        overlaps
    });
}
