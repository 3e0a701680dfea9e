//! Whether a held edit is open, and which conflict it is in.

use alloc::vec::Vec;

use ogv_core::filing::{Tag, change_id, conflict_id, waiting_file_id};
use ogv_core::{Cause, Result, Span, TrackKind};

use super::ledger::{Entry, Filing, Place, Status};
use super::record::{Class, RIGHT, Record, Ref, Shape, Standing, overlap};
use super::work::Work;
use super::{Filed, Lookup};

impl Work<'_> {
    /// Brings one edit's entry up to date, and touches those that hang on it.
    pub fn refile(&mut self, edit: Ref) -> Result<()> {
        let record = self.load(edit)?;
        if !record.applied() {
            self.note_held(edit)?;
        }
        let (status, twin) = self.status(&record)?;
        let followed = !record.applied() && self.track.ledger.followers(edit).next().is_some();
        let new = match status != Status::Closed || followed {
            false => None,
            true => {
                let (with, filing) = self.filing(edit, &record)?;
                Some(Entry { status, twin, with, filing })
            }
        };
        let old = self.track.ledger.set(edit, &record, new);
        if old == new {
            self.track.ledger.disturb(edit);
        } else if [old, new].map(|it| it.and_then(|it| it.open_in()).is_some()).contains(&false) {
            self.track.ledger.disturb_dependents(edit);
        }
        self.notes.iter_mut().for_each(|notes| _ = notes.entries.entry(edit).or_insert(old));
        let withs = [old, new].map(|entry| entry.and_then(|entry| entry.with));
        if withs[0] != withs[1] {
            self.touched.extend(withs.into_iter().flatten());
        }
        if old.and_then(|entry| entry.filing) != new.and_then(|entry| entry.filing) {
            self.touched.extend(self.track.ledger.followers(edit));
        }
        Ok(())
    }

    /// Whether a held edit's entry is sure to stay as it is when these of its slots are spent too. Filing one again
    /// costs as much as it has hunks, and every edit of a file can touch one that reformats it.
    pub fn stays_filed(&mut self, held: Ref, spent: Span<Ref>) -> Result<bool> {
        let Some(&Entry { with: None, filing: Some(filing), .. }) = self.track.ledger.entry(held) else {
            return Ok(false);
        };
        // Whatever spends its first gap may be its twin.
        let may_be_twin = |&first: &Span<Ref>| overlap(alloc::vec![first, spent]);
        if spent.start == RIGHT || self.load(held)?.shape.spends.first().is_some_and(may_be_twin) {
            return Ok(false);
        }
        Ok(match filing.place {
            Place::Change(_) => true,
            Place::Slot(slot, _) => {
                slot.start != RIGHT
                    && (self.load(slot.edit)?.id(), slot.start) < (self.load(spent.edit)?.id(), spent.start)
            }
        })
    }

    pub fn note_held(&mut self, edit: Ref) -> Result<()> {
        let ((depth, stamp), header) = (self.track.held.unwrap_or_default(), &self.load(edit)?.header);
        self.track.held = Some((depth.max(header.depth), stamp.max(header.source.stamp)));
        Ok(())
    }

    /// The edit that it is filed with, if any, and where that puts it.
    fn filing(&mut self, edit: Ref, record: &Record) -> Result<(Option<Ref>, Option<Filing>)> {
        Ok(match self.filed(edit, record)? {
            Filed::With(need) => (Some(need), self.track.ledger.entry(need).and_then(|entry| entry.filing)),
            Filed::InChange(age) => {
                let id = match record.header.class.is_in_claim() {
                    true => change_id(age),
                    false => waiting_file_id(age, self.track.records.file),
                };
                (None, Some(Filing { id, place: Place::Change(age) }))
            }
            Filed::Under(slot) => {
                let (maker, records) = (self.load(slot.edit)?, &self.track.records);
                let tag = if records.kind == TrackKind::Content { Tag::Content } else { Tag::Name };
                let number = if slot.start == RIGHT { u32::MAX } else { slot.start };
                let id = conflict_id(records.file, tag, maker.id(), number);
                let place = Place::Slot(slot, maker.spenders(slot).next().map(|(_, by)| by));
                (None, Some(Filing { id, place }))
            }
        })
    }

    /// With its twin.
    fn status(&mut self, record: &Record) -> Result<(Status, Option<Ref>)> {
        const CLOSED: (Status, Option<Ref>) = (Status::Closed, None);
        let is_gone = record.standing == Standing::Rewound || record.is_withdrawn();
        let yields = record.header.class == Class::Yielding && !record.malformed();
        if record.applied() || record.settled_by.is_some() || is_gone || yields || record.header.is_of_note {
            return Ok(CLOSED);
        }
        let (shape, is_old) = (&record.shape, record.header.class == Class::Old);
        let open = |cause| Status::Open(cause, record.is_pending());
        let overruled = if is_old { Cause::Contended } else { Cause::Overruled };
        if shape.hunks.is_empty() && !record.malformed() {
            return Ok(if self.is_drop_overruled(record)? { (open(overruled), None) } else { CLOSED });
        }
        let rival = match shape.spends.first() {
            Some(&first) => self.load(first.edit)?.spenders(first).next(),
            None => None,
        };
        if let Some((_, rival)) = rival {
            let (applied, decides) = (self.load(rival)?, !shape.settles.is_empty());
            let agrees = decides && !is_old;
            if (agrees || applied.spent.is_empty()) && self.same_change(shape, &applied.shape)? {
                let is_copy = is_old && (decides || applied.header.class == Class::Old);
                let status = if is_copy { Status::Copy } else { open(Cause::Equal) };
                return Ok(if agrees { CLOSED } else { (status, Some(rival)) });
            }
        }
        for &settled in &shape.settles {
            if self.load(settled)?.settled_by.is_some() {
                return Ok((open(overruled), None));
            }
        }
        Ok((open(Cause::Contended), None))
    }

    fn is_drop_overruled(&mut self, drop: &Record) -> Result<bool> {
        let mut is_taken = false;
        for &dropped in &drop.shape.settles {
            let dropped = self.load(dropped)?;
            if dropped.applied() {
                return Ok(true);
            }
            if let Some(by) = dropped.settled_by.filter(|_| drop.header.class != Class::Old) {
                is_taken |= !self.load(by)?.shape.hunks.is_empty();
            }
        }
        for &kept in &drop.shape.keeps {
            is_taken = is_taken && self.load(kept)?.applied();
        }
        Ok(is_taken)
    }

    fn same_change(&mut self, a: &Shape, b: &Shape) -> Result<bool> {
        let [x, y] = [a, b].map(|shape| shape.hunks.iter().map(|hunk| (hunk.spends.end, hunk.lines)));
        let [name, other_name] = [a, b].map(|shape| shape.name.as_ref().map(|name| name.live_entry()));
        if a.spends != b.spends || a.settles != b.settles || !x.eq(y) || name != other_name {
            return Ok(false);
        }
        let mut places = [Vec::new(), Vec::new()];
        let mut blobs = [Vec::new(), Vec::new()];
        for ((shape, places), blobs) in [a, b].into_iter().zip(&mut places).zip(&mut blobs) {
            for &(_, lines) in &shape.pieces {
                let at = self.place_of(lines)?;
                places.push((at, lines.count));
                if self.track.pool.bytes(at, 1).is_empty() {
                    blobs.extend(
                        self.load(lines.edit)?.shape.blob(lines.start).map(|blob| (blob.size, blob.hash)),
                    );
                }
            }
        }
        let pool = &self.track.pool;
        let [x, y] = places.map(|places| places.into_iter().flat_map(|(at, count)| pool.lines(at, count)));
        Ok(blobs[0] == blobs[1] && x.eq(y))
    }
}
