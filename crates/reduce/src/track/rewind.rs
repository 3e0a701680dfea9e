//! A track as it was before its latest patches, at a cost that follows those and not its history.

use alloc::{collections::BTreeSet, vec::Vec};

use ogv_core::{OpId, Receipt, Result};

use super::Track;
use super::record::{CREATE, Ref, Standing};
use super::work::Work;
use crate::Archive;

/// One of the patches that a track was given last, and whether it is to stay.
#[derive(Clone, Copy)]
pub struct Recent {
    pub locator: u64,
    pub stays: bool,
}

impl Track {
    /// A copy that has never been given some patches. It is only for reading: add nothing to it.
    ///
    /// `recent` lists every patch from the first that goes, by ascending locator, and none that stays may descend
    /// from one that goes. `receipt_of` gives that of an operation's patch with some locator.
    pub fn rewound(
        &self,
        recent: &[Recent],
        receipt_of: impl Fn(OpId, u64) -> Receipt,
        archive: &dyn Archive,
    ) -> Result<Track> {
        let (mut going, mut staying, mut recorded) = (Vec::new(), Vec::new(), BTreeSet::new());
        for edit in (0..self.records.count()).rev() {
            let locator = self.records.header(edit, archive)?.locator;
            let Ok(at) = recent.binary_search_by_key(&locator, |patch| patch.locator) else { break };
            recorded.insert(locator);
            if recent[at].stays { staying.push(edit) } else { going.push(edit) }
        }
        let (mut unmarking, mut repeated) = (Vec::new(), Vec::new());
        for other in recent.iter().filter(|patch| !recorded.contains(&patch.locator)) {
            let patch = archive.patch(other.locator)?;
            if !other.stays {
                unmarking.push(patch);
            } else if !patch.edits.is_empty()
                && let Some(first) = self.records.group(patch.op, archive)?
                && going.binary_search_by(|edit| first.edits.start.cmp(edit)).is_ok()
            {
                // The operation stays after all, with the receipt of its first copy that does.
                // An attempt that came with the copy which goes does not.
                if patch.is_claimed() {
                    unmarking.push(archive.patch(self.records.header(first.edits.start, archive)?.locator)?);
                }
                going.retain(|edit| !first.edits.contains(edit));
                staying.extend(first.edits.clone());
                repeated.push((first.edits, receipt_of(patch.op, other.locator)));
            }
        }
        let mut track = match going.last() {
            Some(&CREATE) => return Ok(Track::new(self.records.file, self.records.kind)),
            _ => self.clone(),
        };
        track.ledger.own_receipts.extend(repeated.iter().flat_map(|(edits, _)| edits.clone()));
        let mut work = Work::begin(&mut track, archive)?;
        for (edits, receipt) in repeated {
            edits
                .into_iter()
                .try_for_each(|edit| work.change(edit).map(|it| it.header.source.receipt = receipt))?;
        }
        going.iter().try_for_each(|&edit| work.withdraw(edit))?;
        unmarking.iter().rev().try_for_each(|patch| work.mark_all(patch, -1))?;
        if let Some(&first) = going.last() {
            work.track.deepest = first - work.load(first)?.past_deepest;
            staying.into_iter().try_for_each(|edit| work.consider_deepest(edit))?;
            work.load(work.track.deepest)?;
        }
        work.finish()?;
        track.pending.retain(|(_, edit), _| going.binary_search_by(|other| edit.cmp(other)).is_err());
        Ok(track)
    }
}

impl Work<'_> {
    /// Every later edit that needs this one must have been withdrawn. To those that it held, this is the same
    /// as its being displaced.
    fn withdraw(&mut self, edit: Ref) -> Result<()> {
        if self.load(edit)?.applied() {
            self.unapply(edit)?;
            self.release(edit)?;
        }
        self.change(edit)?.standing = Standing::Rewound;
        self.track.weavers -= u32::from(self.load(edit)?.shape.weaves);
        self.touched.insert(edit);
        Ok(())
    }
}
