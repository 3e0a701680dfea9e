//! What some operations did to a file.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use bytes::Bytes;
use ogv_core::{Dropped, EditId, Exchanged, Named, OpId, Result, Span, Trace, Traced, TracedHunk, TrackKind};

use super::Reading;
use super::gone::{Follower, LineId};
use super::reader::{Reader, Sources};
use crate::track::Lookup;
use crate::track::record::{CREATE, Hunk, Line, Record, Ref, Standing, extend_spans};
use crate::{Map, Set};

/// One answer has no more lines of exchanges, and no more of their bytes.
const EXCHANGED_LINES: usize = 100_000;
const EXCHANGED_BYTES: usize = 4 << 20;

impl Reading<'_> {
    pub fn trace(&mut self, ops: &[OpId], sources: &mut Sources) -> Result<Trace> {
        let (mut trace, mut follower) = (Trace::default(), Follower::default());
        let (mut own, mut first_name) = (Set::default(), self.named_by);
        let asked = BTreeSet::from_iter(ops);
        for kind in TrackKind::BOTH {
            let reader = self.reader(kind);
            for (edit, taken_by) in reader.traced(ops)? {
                trace.edits.push(reader.describe(edit, taken_by, sources)?);
                match kind {
                    _ if taken_by.is_some() => {}
                    TrackKind::Content => {
                        // The decision that took one of them is another's work, and may have lines of its own.
                        own.extend(asked.contains(&reader.header(edit)?.source.edit.op).then_some(edit));
                        follower.start(reader, edit)?;
                    }
                    TrackKind::Name => first_name = first_name.min(edit),
                }
            }
        }
        trace.gone = follower.finish(&mut self.content, sources)?;
        let mut at = self.named_by;
        loop {
            let record = self.names.record(at)?;
            let name = record.shape.name.as_deref().expect("it made a name slot");
            let mut unseen = Vec::new();
            if name.deletes {
                for maker in self.content.unseen(&record, &own)? {
                    unseen.push(sources.of(&mut self.content, maker)?);
                }
            }
            let source = sources.of(&mut self.names, at)?;
            let adopts =
                record.shape.keeps[..] == [CREATE] && record.shape.spends.iter().all(|it| it.edit == CREATE);
            trace.names.push(Named {
                source,
                entry: name.entry.clone(),
                deletes: name.deletes,
                waits: record.waits_for_its_path(),
                firm: record.is_claimed() || record.firm_keepers > 0,
                adopts,
                unseen,
            });
            match record.shape.spends.first() {
                Some(slot) if at >= first_name => at = slot.edit,
                _ => break,
            }
        }
        trace.names.reverse();
        Ok(trace)
    }
}

impl Reader<'_> {
    pub fn exchanges(&mut self, edits: &[EditId]) -> Result<Trace> {
        let (mut trace, mut lines, mut bytes) = (Trace::default(), 0, 0);
        for &id in edits {
            let Some(edit) = self.track.records.find(id, self.archive)? else { continue };
            let (record, mut hunks) = (self.record(edit)?, Vec::new());
            lines += record.shape.spends.iter().map(|it| it.count as usize).sum::<usize>();
            lines += record.shape.hunks.iter().map(|it| it.lines as usize).sum::<usize>();
            if record.malformed() || record.standing == Standing::Rewound || lines > EXCHANGED_LINES {
                continue;
            }
            for (index, hunk) in record.shape.hunks.iter().enumerate() {
                let (mut removed, first) = (Vec::new(), hunk.first_gap - index as u32);
                for Line { origin: (edit, start), .. } in self.removed_by(&record, hunk)? {
                    extend_spans(&mut removed, Span { edit, start, count: 1 });
                }
                let mut texts = [Vec::new(), Vec::new()];
                let added = Vec::from_iter(record.shape.origins(first..first + hunk.lines));
                for (texts, spans) in texts.iter_mut().zip([removed, added]) {
                    for span in spans {
                        let text = self.text(span)?;
                        bytes += text.len();
                        if bytes > EXCHANGED_BYTES {
                            return Ok(trace);
                        }
                        texts.push(Bytes::copy_from_slice(text));
                    }
                }
                let [removed, added] = texts;
                hunks.push(Exchanged { removed, added });
            }
            trace.exchanges.push((id, hunks));
        }
        Ok(trace)
    }

    /// The applied edits of `ops`, and the others that a decision took, each with that decision and before it.
    fn traced(&mut self, ops: &[OpId]) -> Result<Vec<(Ref, Option<Ref>)>> {
        let (mut found, mut drops) = (BTreeSet::new(), BTreeSet::new());
        let mut edits = BTreeSet::new();
        for &op in ops {
            edits.extend(self.edits_of(op)?);
        }
        let has_related = self.kind() == TrackKind::Content && ops.contains(&Trace::RELATED);
        if has_related {
            edits = self.with_related(edits)?;
        }
        for edit in edits {
            let record = self.record(edit)?;
            match record.settled_by {
                _ if record.applied() => {
                    found.insert((edit, true, edit));
                    drops.extend(record.kept_by.iter().copied().chain([edit]));
                }
                Some(by) if !self.record(by)?.shape.hunks.is_empty() => {
                    found.extend([(by, false, edit), (by, true, by)])
                }
                by => drops.extend(by),
            }
        }
        for by in drops.into_iter().filter(|_| has_related) {
            if let Some(removal) = self.dropped_removal(by)? {
                found.extend([(by, false, removal), (by, true, by)]);
            }
        }
        Ok(found.into_iter().map(|(by, is_applied, edit)| (edit, (!is_applied).then_some(by))).collect())
    }

    /// The edit that a drop settles, if that removes lines and is no twin of what the drop keeps. The decider may have
    /// taken it and found its work done, which only the drop's operation shows. One that keeps just the file's creation
    /// may have taken any edit, into the file that this one was joined to.
    fn dropped_removal(&mut self, by: Ref) -> Result<Option<Ref>> {
        let drop = self.record(by)?;
        let ([subject], [], [_, ..]) =
            (&drop.shape.settles[..], &drop.shape.hunks[..], &drop.shape.keeps[..])
        else {
            return Ok(None);
        };
        if drop.shape.keeps.iter().all(|&kept| kept == CREATE) {
            return Ok(Some(*subject));
        }
        let held = self.record(*subject)?;
        let mut is_removal =
            held.shape.settles.is_empty() && held.shape.hunks.iter().any(|hunk| hunk.lines == 0);
        for &kept in drop.shape.keeps.iter().filter(|&&kept| kept != CREATE) {
            let kept = self.record(kept)?;
            is_removal = is_removal && !self.make_the_same_change(&kept, &held)?;
        }
        Ok(is_removal.then_some(*subject))
    }

    fn describe(&mut self, edit: Ref, taken_by: Option<Ref>, sources: &mut Sources) -> Result<Traced> {
        let (record, mut hunks) = (self.record(edit)?, Vec::new());
        for (index, hunk) in record
            .shape
            .hunks
            .iter()
            .enumerate()
            .filter(|_| self.kind() == TrackKind::Content)
            .collect::<Vec<_>>()
        {
            let (mut old, is_at_end) = (Vec::new(), hunk.after.is_none());
            let mut traced = TracedHunk { is_at_end, removed: Vec::new(), added: Vec::new() };
            for Line { origin: (edit, start), .. } in self.removed_by(&record, hunk)? {
                extend_spans(&mut old, Span { edit, start, count: 1 });
            }
            old.into_iter().try_for_each(|span| sources.extend_origins(self, &mut traced.removed, span))?;
            let first = hunk.first_gap - index as u32;
            for span in record.shape.origins(first..first + hunk.lines) {
                sources.extend_origins(self, &mut traced.added, span)?;
            }
            hunks.push(traced);
        }
        let (mut settles, mut twins) = (Vec::new(), Vec::new());
        for subject in self.sorted(record.shape.settles.iter().copied())? {
            settles.push(self.dropped(subject, edit, sources)?);
        }
        for by in self.sorted(record.kept_by.iter().copied())? {
            for &subject in &self.record(by)?.shape.settles {
                let other = self.record(subject)?;
                if edit != CREATE
                    && other.shape.settles.is_empty()
                    && self.make_the_same_change(&record, &other)?
                {
                    twins.push(self.dropped(subject, by, sources)?);
                }
            }
        }
        let (source, keeps) = (sources.of(self, edit)?, !record.shape.keeps.is_empty());
        let taken_by = taken_by.map(|by| sources.of(self, by)).transpose()?;
        Ok(Traced { source, track: self.kind(), taken_by, hunks, keeps, settles, twins })
    }

    pub fn make_the_same_change(&mut self, a: &Record, b: &Record) -> Result<bool> {
        let entries = [a, b].map(|record| record.shape.name.as_deref().map(|name| name.live_entry()));
        let [places, others] =
            [a, b].map(|it| it.shape.hunks.iter().filter(|_| it.shape.is_entry()).map(|hunk| hunk.after));
        if a.shape.spends != b.shape.spends || !places.eq(others) || entries[0] != entries[1] {
            return Ok(false);
        }
        let mut written = [(Vec::new(), Vec::new()), (Vec::new(), Vec::new())];
        for ((text, blobs), record) in written.iter_mut().zip([a, b]) {
            for &(_, span) in &record.shape.pieces {
                let bytes = self.text(span)?;
                text.extend_from_slice(bytes);
                if bytes.is_empty() {
                    blobs.extend(self.record(span.edit)?.shape.blob(span.start).map(|blob| blob.hash));
                }
            }
        }
        Ok(written[0] == written[1])
    }

    fn dropped(&mut self, edit: Ref, by: Ref, sources: &mut Sources) -> Result<Dropped> {
        let (mut rivals, mut met) = (Vec::new(), Set::default());
        for &span in &self.record(edit)?.shape.spends {
            rivals.extend(
                self.record(span.edit)?.spent_among(span).map(|it| it.by).filter(|&by| met.insert(by)),
            );
        }
        let rivals = rivals.into_iter().map(|rival| sources.of(self, rival)).collect::<Result<_>>()?;
        Ok(Dropped { source: sources.of(self, edit)?, by: sources.of(self, by)?, rivals })
    }

    /// The lines between the gaps that a hunk spends.
    pub fn removed_by(&mut self, record: &Record, hunk: &Hunk) -> Result<Vec<Line>> {
        let mut lines = Vec::new();
        for span in record.shape.spends_of(hunk) {
            let maker = self.record(span.edit)?;
            lines.extend(
                (span.start..span.start + span.count).map(|gap| maker.shape.line_after(span.edit, gap)),
            );
        }
        lines.pop();
        Ok(lines.into_iter().flatten().collect())
    }

    pub fn identify(&mut self, Line { origin: (edit, number), .. }: Line) -> Result<LineId> {
        let header = self.header(edit)?;
        Ok(match header.writers(number..number + 1).next() {
            Some((Some(credit), _)) => (credit.lines.edit, credit.lines.start + (number - credit.first)),
            _ => (header.source.edit, number),
        })
    }

    /// The makers of live gaps that a delete has not seen. One of `own` counts only for what it is built on.
    fn unseen(&mut self, delete: &Record, own: &Set<Ref>) -> Result<Vec<Ref>> {
        let has_seen = |edit| delete.shape.name.as_ref().is_some_and(|name| name.has_seen(edit));
        let mut hiding = Map::default();
        for &edit in &BTreeSet::from_iter(own.iter().copied()) {
            let mut hides = false;
            for span in &self.record(edit)?.shape.spends {
                let known = hiding.get(&span.edit).copied();
                hides |= !has_seen(self.header(span.edit)?.source.edit) && known.unwrap_or(true);
            }
            hiding.insert(edit, hides);
        }
        let mut unseen = self.unseen_by(delete)?;
        unseen.retain(|maker| hiding.get(maker).is_none_or(|hides| *hides));
        Ok(unseen)
    }
}
