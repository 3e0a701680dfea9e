//! Deciding whether a contested edit applies.
//!
//! The applied set is the definition's exactly when every held edit that could apply at all has a witness:
//! a stronger applied edit that cannot stand with it, or a barred edit that it needs. An edit either finds one, or displaces its rivals.
//! A skipped edit has no turn, so it needs no witness and cannot be one. It is applied only while an applied edit needs it.

use alloc::collections::BinaryHeap;
use alloc::{vec, vec::Vec};

use ogv_core::Result;

use super::Lookup;
use super::record::{CREATE, Rank, Ref, Standing, overlap};
use super::work::Work;
use crate::Set;

/// What applying one edit would take.
struct Attempt {
    rank: Rank,
    /// The edit, and all that it needs which is not applied.
    coming: Vec<Ref>,
    /// The applied edits that were found unable to stand with it.
    going: Vec<Ref>,
    /// Both of the above.
    seen: Set<Ref>,
}

impl Work<'_> {
    pub fn place(&mut self, edit: Ref, rank: Rank) -> Result<()> {
        if self.load(edit)?.standing != Standing::Unplaced {
            return Ok(());
        }
        if self.load(edit)?.is_skipped() {
            self.change(edit)?.standing = Standing::Skipped;
            return Ok(());
        }
        let mut attempt = Attempt { rank, coming: vec![edit], going: Vec::new(), seen: Set::default() };
        let mut next = 0;
        // Nearest first: the next link of a held chain finds a witness in that of the link before.
        while let Some(&each) = attempt.coming.get(next) {
            next += 1;
            let record = self.load(each)?;
            let witness = match record.standing {
                Standing::Contradictory => return self.give_up(edit),
                Standing::Barred => Some(each),
                Standing::Behind(witness) => Some(witness),
                _ => None,
            };
            if let Some(witness) = witness
                && self.load(witness)?.standing == Standing::Barred
            {
                drop(record);
                return self.hold_from(each, attempt.coming, witness);
            }
            let mut rivals = Vec::from_iter(witness);
            self.spenders(record.shape.slots(each), &mut rivals)?;
            for rival in rivals {
                if let Some(witness) = self.climb(rival, &mut attempt)? {
                    drop(record);
                    return self.hold_from(each, attempt.coming, witness);
                }
            }
            for need in record.shape.needs() {
                if !self.load(need)?.applied() && attempt.seen.insert(need) {
                    attempt.coming.push(need);
                }
            }
        }
        if self.contradicts_itself(&attempt)? { self.give_up(edit) } else { self.displace(edit, attempt) }
    }

    /// Looks for a witness among a rival and all that is built on it.
    ///
    /// Having found one, it goes on for as long again. A long search then yields a witness so deep that the
    /// edits which follow need none, and two chains that meet cost their length instead of its square.
    fn climb(&mut self, rival: Ref, attempt: &mut Attempt) -> Result<Option<Ref>> {
        const SHORT: usize = 8;
        if !attempt.seen.insert(rival) {
            return Ok(None);
        }
        let mut frontier = BinaryHeap::from([(self.load(rival)?.header.rank(), rival)]);
        let (mut best, mut spare) = (None, None);
        while let Some((rank, each)) = frontier.pop() {
            if rank > attempt.rank && !self.load(each)?.is_skipped() {
                best = best.max(Some((rank, each)));
                spare.get_or_insert((attempt.coming.len() + attempt.going.len()).saturating_sub(SHORT));
            }
            match &mut spare {
                Some(0) => break,
                Some(steps) => *steps -= 1,
                None => attempt.going.push(each),
            }
            for dependent in self.load(each)?.dependents() {
                if attempt.seen.insert(dependent) {
                    frontier.push((self.load(dependent)?.header.rank(), dependent));
                }
            }
        }
        Ok(best.map(|(_, witness)| witness))
    }

    /// `witness` cannot stand with `cause`, nor so with any of `coming` that needs it. They all learn that now,
    /// so that none walks the same way again.
    fn hold_from(&mut self, cause: Ref, mut coming: Vec<Ref>, witness: Ref) -> Result<()> {
        coming.sort_unstable();
        let mut held = Set::default();
        for each in coming {
            let record = self.load(each)?;
            if each == cause || record.shape.needs().any(|need| held.contains(&need)) {
                held.insert(each);
                if record.standing == Standing::Unplaced {
                    drop(record);
                    self.hold(each, witness)?;
                }
            }
        }
        Ok(())
    }

    fn hold(&mut self, edit: Ref, witness: Ref) -> Result<()> {
        self.change(edit)?.standing = Standing::Behind(witness);
        self.change(witness)?.holds.push(edit);
        Ok(())
    }

    /// Those that `witness` held need another look, now that it has left the tree or is no longer barred.
    pub fn release(&mut self, witness: Ref) -> Result<()> {
        for held in core::mem::take(&mut self.change(witness)?.holds) {
            if self.load(held)?.standing == Standing::Behind(witness) {
                let record = self.change(held)?;
                record.standing = Standing::Unplaced;
                let rank = record.header.rank();
                self.unplaced.push((rank, held));
            }
        }
        Ok(())
    }

    fn give_up(&mut self, edit: Ref) -> Result<()> {
        self.change(edit)?.standing = Standing::Contradictory;
        Ok(())
    }

    fn contradicts_itself(&mut self, attempt: &Attempt) -> Result<bool> {
        let mut slots = Vec::new();
        for &each in &attempt.coming {
            let record = self.load(each)?;
            slots.extend(record.shape.slots(each));
            for need in record.shape.needs() {
                if attempt.seen.contains(&need) && self.load(need)?.applied() {
                    return Ok(true);
                }
            }
        }
        Ok(overlap(slots))
    }

    /// `edit` is stronger than all that goes, so it is their witness. Only what they held needs another look.
    fn displace(&mut self, edit: Ref, Attempt { mut coming, going, .. }: Attempt) -> Result<()> {
        self.push_out(going, edit)?;
        coming.sort_unstable();
        coming.into_iter().try_for_each(|each| self.apply(each))
    }

    fn push_out(&mut self, mut going: Vec<Ref>, witness: Ref) -> Result<()> {
        going.sort_unstable();
        for each in going.into_iter().rev() {
            self.unapply(each)?;
            self.hold(each, witness)?;
            self.release(each)?;
        }
        Ok(())
    }

    /// Takes out the skipped edits that nothing in the tree needs. They held no edit, so none comes in for them.
    pub fn take_out_unneeded(&mut self) -> Result<()> {
        while let Some(edit) = self.unneeded.pop_last() {
            let record = self.load(edit)?;
            if record.applied() && record.is_skipped() && record.dependents().next().is_none() {
                drop(record);
                self.unapply(edit)?;
                self.change(edit)?.standing = Standing::Skipped;
            }
        }
        Ok(())
    }

    /// Keeps an edit out of the tree, and with it all that is built on it.
    pub fn bar(&mut self, edit: Ref) -> Result<()> {
        if self.load(edit)?.applied() {
            // Those that it holds as their rival go first, since those that it holds from now on need it.
            self.release(edit)?;
            let (mut going, mut seen, mut next) = (vec![edit], Set::default(), 0);
            if edit == CREATE && self.track.is_woven() {
                for each in CREATE + 1..self.track.records.count() {
                    let record = self.load(each)?;
                    going.extend(
                        (record.applied() && record.shape.is_entry() && seen.insert(each)).then_some(each),
                    );
                }
            }
            while let Some(&each) = going.get(next) {
                going.extend(self.load(each)?.dependents().filter(|&dependent| seen.insert(dependent)));
                next += 1;
            }
            self.push_out(going.split_off(1), edit)?;
            self.unapply(edit)?;
        }
        self.change(edit)?.standing = Standing::Barred;
        self.note_held(edit)?;
        self.touched.insert(edit);
        Ok(())
    }
}
