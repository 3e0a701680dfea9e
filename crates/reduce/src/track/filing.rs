//! Whether a held edit is open, and which conflict it is in.

use alloc::vec::Vec;

use ogv_core::{ConflictId, ConflictKind, EditId, FileId, Result, TrackKind};

use super::ledger::{Entry, Filing, Status};
use super::record::{RIGHT, Record, Ref, Shape, Standing};
use super::work::Work;
use super::{Filed, Lookup};

pub fn conflict_id(file: FileId, kind: ConflictKind, edit: EditId, slot: u32) -> ConflictId {
    let kind = match kind {
        ConflictKind::Contended(track) | ConflictKind::Equal(track) | ConflictKind::Overruled(track) => {
            u8::from(track == TrackKind::Name)
        }
        ConflictKind::PendingChange | ConflictKind::HeldChange => 4,
        ConflictKind::DeletedAndEdited => 2,
        ConflictKind::PathTaken => 3,
    };
    let mut hasher = blake3::Hasher::new();
    hasher.update(b"ogv1 id:").update(&[kind]);
    for id in [file.0, edit] {
        hasher.update(&id.op.0).update(&id.index.to_le_bytes());
    }
    let slot = if slot == RIGHT { u32::MAX } else { slot };
    ConflictId(hasher.update(&slot.to_le_bytes()).finalize().into())
}

impl Work<'_> {
    /// Brings one edit's entry up to date, and touches those that hang on it.
    pub fn refile(&mut self, edit: Ref) -> Result<()> {
        let record = self.load(edit)?;
        let status = self.status(&record)?;
        let followed = !record.applied() && self.track.ledger.followers(edit).next().is_some();
        let new = match status != Status::Closed || followed {
            false => None,
            true => Some(match self.filed(edit, &record)? {
                Filed::With(need) => {
                    let filing = self.track.ledger.entry(need).and_then(|entry| entry.filing);
                    Entry { status, with: Some(need), filing }
                }
                Filed::Under(slot) => {
                    let kind = ConflictKind::Contended(self.track.records.kind);
                    let id =
                        conflict_id(self.track.records.file, kind, self.load(slot.edit)?.id(), slot.start);
                    Entry { status, with: None, filing: Some(Filing { id, slot }) }
                }
            }),
        };
        let old = self.track.ledger.set(edit, &record.shape, new);
        let withs = [old, new].map(|entry| entry.and_then(|entry| entry.with));
        if withs[0] != withs[1] {
            self.touched.extend(withs.into_iter().flatten());
        }
        if old.and_then(|entry| entry.filing) != new.and_then(|entry| entry.filing) {
            self.touched.extend(self.track.ledger.followers(edit));
        }
        Ok(())
    }

    fn status(&mut self, record: &Record) -> Result<Status> {
        if record.applied() || record.settled_by.is_some() || record.standing == Standing::Withdrawn {
            return Ok(Status::Closed);
        }
        let Some(&first) = record.shape.spends.first() else {
            let mut open = record.malformed();
            for &dropped in &record.shape.settles {
                open |= self.load(dropped)?.applied();
            }
            return Ok(if open { Status::Open } else { Status::Closed });
        };
        let Some((_, rival)) = self.load(first.edit)?.spenders(first).next() else { return Ok(Status::Open) };
        let applied = self.load(rival)?;
        let quiet = applied.spent.is_empty() && self.same_change(&record.shape, &applied.shape)?;
        Ok(if quiet { Status::CopyOf(rival) } else { Status::Open })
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
                        self.load(lines.edit)?.shape.blob.as_ref().map(|blob| (blob.size, blob.hash)),
                    );
                }
            }
        }
        let pool = &self.track.pool;
        let [x, y] = places.map(|places| places.into_iter().flat_map(|(at, count)| pool.lines(at, count)));
        Ok(blobs[0] == blobs[1] && x.eq(y))
    }
}
