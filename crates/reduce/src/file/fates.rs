//! What became of an edit.

use alloc::{collections::BTreeSet, vec::Vec};

use ogv_core::{ConflictKind, EditId, Fate, OpId, Result, TrackKind};

use super::Reading;
use super::conflicts::Member;
use super::reader::Reader;
use crate::track::record::{CREATE, Ref};
use crate::track::{Filed, Lookup};

impl Reading<'_> {
    pub fn fates(&mut self, ops: &[OpId]) -> Result<Vec<(EditId, Fate)>> {
        let (mut fates, mut seen) = (Vec::<(EditId, Fate)>::new(), BTreeSet::new());
        for &op in ops.iter().filter(|op| ops.len() == 1 || seen.insert(**op)) {
            let first = fates.len();
            for track in TrackKind::BOTH {
                for edit in self.reader(track).edits_of(op)? {
                    let found = self.fate((track, edit))?;
                    match fates[first..].first_mut().filter(|_| edit == CREATE) {
                        // The `Create` has one fate: that on the content track, unless it is open on the other.
                        Some(created) if matches!(found.1, Fate::Open(_) | Fate::Pending(_)) => {
                            *created = found
                        }
                        Some(_) => {}
                        None => fates.push(found),
                    }
                }
            }
            fates[first..].sort_unstable_by_key(|(id, _)| id.index);
        }
        Ok(fates)
    }

    fn fate(&mut self, member: Member) -> Result<(EditId, Fate)> {
        let (id, fate) = self.reader(member.0).fate(member.1)?;
        Ok((
            id,
            match (&self.clash, fate) {
                (Some(clash), _) if clash.waiting.contains(&member) => Fate::Open(clash.id),
                (_, Fate::Open(id)) if self.kind_of(id) == Some(ConflictKind::PendingChange) => {
                    Fate::Pending(id)
                }
                _ => fate,
            },
        ))
    }
}

impl Reader<'_> {
    /// As far as this track can tell, so never `Pending`.
    fn fate(&mut self, edit: Ref) -> Result<(EditId, Fate)> {
        let (record, ledger) = (self.record(edit)?, &self.track.ledger);
        let fate = if record.applied() {
            Fate::Applied
        } else if let Some(decision) = record.settled_by {
            Fate::Settled(self.header(decision)?.source.edit)
        } else if let Some(id) = ledger.conflict_of(edit) {
            Fate::Open(id)
        } else if record.is_withdrawn() {
            Fate::Withdrawn
        } else {
            let by = self.in_place_of(edit)?;
            Fate::Quiet(self.header(by.unwrap_or(edit))?.source.edit)
        };
        Ok((record.id(), fate))
    }

    /// The applied edit that a quiet one repeats or gave way to: whichever has the first of its slots, or else the
    /// slot that it is filed under.
    fn in_place_of(&mut self, edit: Ref) -> Result<Option<Ref>> {
        let (record, mut spenders, mut filed) = (self.record(edit)?, Vec::new(), Filed::With(edit));
        self.spenders(record.shape.spends.first().copied(), &mut spenders)?;
        while let Filed::With(held) = filed {
            let record = self.record(held)?;
            filed = self.filed(held, &record)?;
        }
        match filed {
            Filed::Under(slot) => self.spenders([slot], &mut spenders)?,
            _ => {
                let settles = self.sorted(record.shape.settles.iter().copied())?;
                self.spenders(settles.into_iter().map(crate::track::record::right_of), &mut spenders)?
            }
        }
        Ok(spenders.first().copied())
    }
}
