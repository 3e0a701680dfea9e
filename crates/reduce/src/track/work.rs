//! Adding patches to a track: entering their edits, and moving edits into and out of the tree.

use alloc::collections::{BTreeMap, BTreeSet, BinaryHeap};
use alloc::{sync::Arc, vec::Vec};

use ogv_core::{Edit, EditId, Patch, Receipt, Result, Role, Source, Span, TrackKind};

use super::ledger::Entry;
use super::record::{CREATE, Class, Header, Hunk, Rank, Record, Ref, Shape, Standing};
use super::records::Group;
use super::runs::{NONE, Run, Runs};
use super::spending::Spent;
use super::weave::{Weave, Woven};
use super::{Lookup, Track, form};
use crate::{Archive, lent_depth, source_of};

pub struct Work<'a> {
    pub track: &'a mut Track,
    pub archive: &'a dyn Archive,
    /// The edits to apply, or to find a witness for.
    pub unplaced: BinaryHeap<(Rank, Ref)>,
    /// The edits that may have opened, closed, or moved to another conflict.
    pub touched: BTreeSet<Ref>,
    /// The skipped edits in the tree that may have lost the last edit which needed them.
    pub unneeded: BTreeSet<Ref>,
    /// What has changed, if anyone has asked.
    pub notes: Option<Notes>,
    /// Some live lines are not in the pool.
    pub(super) lacks_text: bool,
    scratch: Vec<Run>,
}

#[derive(Default)]
pub struct Notes {
    /// The entries that edits had before they were first filed again.
    pub entries: BTreeMap<Ref, Option<Entry>>,
    /// The edits that were in the tree at some time, and left it.
    pub unapplied: BTreeSet<Ref>,
    /// What was done to the runs, in order. It becomes `None` past `most_splices`, or if the `Create` comes or goes.
    pub splices: Option<Vec<Spliced>>,
    pub most_splices: usize,
}

/// These runs took the place of `spent` gaps, of which the first had the number `at` in the file.
pub struct Spliced {
    pub at: u32,
    pub spent: u32,
    pub runs: Vec<Run>,
}

impl Lookup for Work<'_> {
    fn record(&mut self, edit: Ref) -> Result<Arc<Record>> {
        self.load(edit)
    }
}

impl Woven for Work<'_> {
    fn runs(&self) -> &Runs {
        &self.track.runs
    }
}

impl Weave for Work<'_> {
    fn replace(&mut self, old: &[Span<Ref>], new: Vec<Run>) -> Result<()> {
        self.scratch = new;
        self.splice(old)
    }
}

impl<'a> Work<'a> {
    pub(super) fn new(track: &'a mut Track, archive: &'a dyn Archive) -> Self {
        let (unplaced, touched, unneeded, scratch) = Default::default();
        Self { track, archive, unplaced, touched, unneeded, notes: None, lacks_text: false, scratch }
    }

    pub fn load(&mut self, edit: Ref) -> Result<Arc<Record>> {
        self.track.records.load(edit, self.archive)
    }

    pub fn change(&mut self, edit: Ref) -> Result<&mut Record> {
        self.track.records.change(edit, self.archive)
    }

    /// Where these lines are in the pool, once they are.
    pub fn place_of(&mut self, lines: Span<Ref>) -> Result<u32> {
        let Track { records, pool, .. } = &mut *self.track;
        match pool.find(lines) {
            Some(at) => Ok(at),
            None => pool.fetch(lines, &*records.header(lines.edit, self.archive)?, self.archive),
        }
    }

    /// Records a patch's edits, and applies those that nothing stands against.
    pub fn enter(&mut self, patch: &Patch, receipt: Receipt, locator: u64) -> Result<()> {
        let (file, kind, first) =
            (self.track.records.file, self.track.records.kind, self.track.records.count());
        let edits = patch.edits.iter().filter(|(index, edit)| {
            let creates = matches!(edit, Edit::Create { .. });
            edit.is_on(kind)
                && edit.file(EditId { op: patch.op, index: *index }) == file
                && creates == (first == 0)
        });
        let siblings = first..first + edits.clone().count() as Ref;
        if siblings.is_empty() {
            return self.mark_all(patch, 1);
        }
        let (depth, records) = (self.depth_of(patch)?, &self.track.records);
        let known = match records.has_all_from(depth) {
            true => records.resident_group(patch.op, self.archive)?,
            false => records.group(patch.op, self.archive)?,
        };
        if known.is_some() {
            // A change may come again with another attempt.
            return self.mark_all(patch, 1);
        }
        self.track.latest = self.track.latest.max(patch.stamp);
        let listing = patch.own_listing();
        let claim = if let Role::Claim(_) = patch.role { Some(patch) } else { listing.as_ref() };
        let sharers = edits.clone().filter(|(_, edit)| !edit.hunks().is_empty()).count();
        for (own, (index, edit)) in siblings.clone().zip(edits) {
            self.track.records.is_note |= edit.leads_to().is_some();
            let shape = form::shape_of(self, patch, edit, sharers)?;
            let class = Class::of(patch, edit);
            if let Some(shape) = &shape {
                if !shape.pieces.is_empty() {
                    self.track.pool.store(own, edit);
                }
                for &watched in watched_by(shape, class).into_iter().flatten() {
                    self.change(watched)?.watched_by.push(own);
                }
            }
            let decides = shape.as_ref().is_some_and(|shape| !shape.settles.is_empty());
            let mut source = source_of(patch, *index, receipt);
            if let Some(shape) = shape.as_ref().filter(|_| class.waits() || class.is_in_claim())
                && let Some(original) = self.original_of(edit, shape)?
            {
                (source.author, source.vouched) = (original.author, original.vouched);
            }
            let header = Header {
                source,
                depth,
                format: patch.format,
                class,
                goes_first: decides && (class == Class::Old || kind == TrackKind::Name),
                siblings: siblings.clone(),
                locator,
                is_of_note: self.track.records.is_note,
                credits: if kind == TrackKind::Content { edit.terms().credits.clone() } else { Vec::new() },
            };
            let malformed = shape.is_none();
            let record = Record::new(header, shape, own - self.track.deepest);
            self.track.last_turn = self.track.last_turn.max(record.turn());
            self.track.weavers += u32::from(record.shape.weaves);
            self.track.records.push(record);
            self.consider_deepest(own)?;
            if kind == TrackKind::Content {
                self.thread(own)?;
            }
            if let Some(claim) = claim {
                self.mark(own, claim, 1)?;
            }
            if malformed {
                self.touched.insert(own);
            } else if class.is_in_claim() || class.waits() {
                self.bar(own)?;
            } else {
                self.admit(own)?;
            }
        }
        Ok(())
    }

    /// The edit that an undo has signed again as this one, whose author it is told as. The copy names it last in `after`.
    /// Anyone can do that, so it must also make that edit's change, in the same lines.
    fn original_of(&mut self, edit: &Edit, copy: &Shape) -> Result<Option<Source>> {
        // The original of a new file is another file, which only admission can compare it with.
        if let Some(credit) = edit.held_again() {
            return Ok(Some(credit.source()));
        }
        if let (Some(name), Some(&first)) =
            (copy.name.as_ref().filter(|it| it.defers), edit.terms().after.last())
        {
            let first = self.track.records.find(first, self.archive)?.map(|it| self.load(it)).transpose()?;
            let is_alike =
                |it: &Arc<Record>| it.shape.name.as_ref().and_then(|it| it.live_entry()) == name.live_entry();
            return Ok(first.filter(is_alike).map(|it| it.header.source.clone()));
        }
        let [_, .., named] = edit.terms().after[..] else { return Ok(None) };
        let Some(original) = self.track.records.find(named, self.archive)? else { return Ok(None) };
        let original = self.load(original)?;
        let does = |it: &Shape| {
            let hunks = it.hunks.iter().map(|hunk| {
                (
                    hunk.spends.clone(),
                    hunk.lines,
                    hunk.after.filter(|_| it.is_entry()).map(|line| line.origin),
                )
            });
            (Vec::from_iter(hunks), it.name.as_ref().map(|name| name.live_entry().cloned()))
        };
        if copy.hunks.is_empty()
            || !copy.settles.is_empty()
            || copy.pieces != original.shape.pieces
            || does(copy) != does(&original.shape)
        {
            return Ok(None);
        }
        // In a chain it builds on the copy of what the original was built on.
        for (own, theirs) in copy.spends.iter().zip(&original.shape.spends) {
            let makers = [self.load(own.edit)?, self.load(theirs.edit)?];
            let [one, other] = makers.each_ref().map(|it| (it.header.source.author, &it.shape.pieces));
            let is_alike = own.edit == theirs.edit || makers[0].header.class != Class::Plain && one == other;
            if !is_alike || (own.start, own.count) != (theirs.start, theirs.count) {
                return Ok(None);
            }
        }
        Ok(Some(original.header.source.clone()))
    }

    /// Lets a well-formed edit take part, which is not in the tree and not barred.
    pub fn admit(&mut self, edit: Ref) -> Result<()> {
        if !self.load(edit)?.is_skipped() && self.is_uncontested(edit)? {
            return self.apply(edit);
        }
        let record = self.change(edit)?;
        record.standing = Standing::Unplaced;
        let rank = record.header.rank();
        self.unplaced.push((rank, edit));
        self.touched.insert(edit);
        Ok(())
    }

    pub fn consider_deepest(&mut self, edit: Ref) -> Result<()> {
        let depth = |edit| self.track.records.header(edit, self.archive).map(|header| header.deepness());
        if depth(edit)? > depth(self.track.deepest)? {
            self.track.deepest = edit;
        }
        Ok(())
    }

    /// Makes the track true again for all that was entered.
    pub fn finish(&mut self) -> Result<()> {
        while let Some((rank, edit)) = self.unplaced.pop() {
            self.place(edit, rank)?;
        }
        self.take_out_unneeded()?;
        self.hold_covered()?;
        if self.lacks_text {
            let mut runs = core::mem::take(&mut self.track.runs);
            for run in runs.iter_mut().filter(|run| run.at == NONE && run.has_lines()) {
                run.at = self.place_of(run.lines())?;
            }
            self.track.runs = runs;
        }
        while let Some(edit) = self.touched.pop_first() {
            self.refile(edit)?;
        }
        Ok(())
    }

    /// Most parents are on other files, so they are looked up only if one could be deeper than those in memory.
    fn depth_of(&self, patch: &Patch) -> Result<u32> {
        let (records, mut depth) = (&self.track.records, 0);
        let lent = |parent: Group| lent_depth(records.kind, patch, parent.depth, parent.stamp);
        for &parent in &patch.parents {
            depth = depth.max(records.resident_group(parent, self.archive)?.map_or(0, lent));
        }
        if !records.has_all_from(depth) {
            for &parent in &patch.parents {
                depth = depth.max(records.group(parent, self.archive)?.map_or(0, lent));
            }
        }
        Ok(depth)
    }

    fn is_uncontested(&mut self, edit: Ref) -> Result<bool> {
        let record = self.load(edit)?;
        for need in record.shape.needs() {
            if !self.load(need)?.applied() {
                return Ok(false);
            }
        }
        for slots in record.shape.slots(edit) {
            if self.load(slots.edit)?.spenders(slots).next().is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Puts an edit into the tree. All that it needs is there, and none of its slots is spent.
    pub fn apply(&mut self, edit: Ref) -> Result<()> {
        self.change(edit)?.standing = Standing::Applied;
        let record = self.load(edit)?;
        let shape = &record.shape;
        for (index, hunk) in (0..).zip(&shape.hunks) {
            if self.track.is_woven() && edit != CREATE {
                self.weave_hunk(edit, index as usize, true)?;
            } else {
                shape.lay_out(hunk.gaps(edit), &mut self.scratch);
                self.splice(shape.spends_of(hunk))?;
            }
            for &span in shape.spends_of(hunk) {
                self.touched.extend(self.track.ledger.twins(span.edit));
                let spent = Spent { start: span.start, count: span.count, by: edit, hunk: index };
                self.change(span.edit)?.spent.insert(spent);
            }
            if !shape.is_entry() {
                self.set_front(hunk, (edit, hunk.last_gap()))?;
            }
        }
        for &settled in &shape.settles {
            self.change(settled)?.settled_by = Some(edit);
        }
        for &kept in &shape.keeps {
            let kept = self.change(kept)?;
            kept.kept_by.push(edit);
            kept.firm_keepers += u32::from(record.is_claimed());
        }
        self.touch_around(edit, &record, true)
    }

    /// Takes an edit out of the tree. No applied edit needs it.
    pub fn unapply(&mut self, edit: Ref) -> Result<()> {
        let record = self.load(edit)?;
        let shape = &record.shape;
        for (index, hunk) in shape.hunks.iter().enumerate() {
            if edit == CREATE {
                self.note_splice(&[]);
                self.track.runs = Runs::default();
                self.track.covered.clear();
            } else if self.track.is_woven() {
                self.weave_hunk(edit, index, false)?;
            } else {
                for &span in shape.spends_of(hunk) {
                    self.load(span.edit)?.shape.lay_out(span, &mut self.scratch);
                }
                self.splice(&[hunk.gaps(edit)])?;
            }
            for &span in shape.spends_of(hunk) {
                self.change(span.edit)?.spent.remove(span.start, span.count);
                self.touch_copies_of(span.edit)?;
            }
            if let Some(last) = shape.spends_of(hunk).last() {
                self.set_front(hunk, (last.edit, last.start + last.count - 1))?;
            }
        }
        for &settled in &shape.settles {
            self.change(settled)?.settled_by = None;
        }
        for &kept in &shape.keeps {
            let Record { kept_by, firm_keepers, .. } = self.change(kept)?;
            kept_by.swap_remove(kept_by.iter().rposition(|&by| by == edit).expect("it was applied"));
            *firm_keepers -= u32::from(record.is_claimed());
        }
        for need in shape.needs() {
            if self.load(need)?.is_skipped() {
                self.unneeded.insert(need);
            }
        }
        self.touched.insert(edit);
        self.notes.iter_mut().for_each(|notes| _ = notes.unapplied.insert(edit));
        self.touch_around(edit, &record, false)
    }

    fn weave_hunk(&mut self, edit: Ref, index: usize, is_coming: bool) -> Result<()> {
        self.uncover();
        assert!(self.weave(edit, index, is_coming)?, "applied edits always fit");
        Ok(())
    }

    /// Notes which gap now stands before the line after this hunk.
    fn set_front(&mut self, hunk: &Hunk, gap: (Ref, u32)) -> Result<()> {
        if let Some(line) = hunk.after {
            let fronts = &mut self.change(line.maker)?.fronts;
            _ = if gap.0 == line.maker {
                fronts.remove(&line.number)
            } else {
                fronts.insert(line.number, gap)
            };
        }
        Ok(())
    }

    /// Puts the runs in `scratch` in place of these gaps.
    fn splice(&mut self, old: &[Span<Ref>]) -> Result<()> {
        let last = self.scratch.len() - 1;
        for (index, run) in self.scratch.iter_mut().enumerate() {
            // The very last line is one that stays.
            if index < last || run.count > 1 {
                run.at = self.track.pool.find(run.lines()).unwrap_or(NONE);
                self.lacks_text |= run.at == NONE;
                // Reads count on having the author of every live line in memory.
                if !self.track.records.is_resident(run.origin) {
                    self.track.records.load(run.origin, self.archive)?;
                }
            }
        }
        self.note_splice(old);
        if old.is_empty() {
            self.track.runs = Runs::new(core::mem::take(&mut self.scratch));
        } else {
            self.track.runs.replace(old, &self.scratch).expect("applied edits always fit");
            self.scratch.clear();
        }
        Ok(())
    }

    pub(super) fn note_splice(&mut self, old: &[Span<Ref>]) {
        let Some(Notes { splices: noted @ Some(_), most_splices, .. }) = &mut self.notes else { return };
        let at = old.first().and_then(|first| self.track.runs.position(first.edit, first.start));
        let splices = noted.take().filter(|splices| splices.len() < *most_splices);
        *noted = splices.zip(at.and_then(|at| u32::try_from(at).ok())).map(|(mut splices, at)| {
            splices.push(Spliced {
                at,
                spent: old.iter().map(|span| span.count).sum(),
                runs: self.scratch.clone(),
            });
            splices
        });
    }

    /// Notes whose standing in a conflict may change when this edit comes or goes.
    fn touch_around(&mut self, edit: Ref, record: &Record, is_coming: bool) -> Result<()> {
        for &settled in &record.shape.settles {
            self.track.ledger.disturb_dependents(settled);
            let settled = self.load(settled)?;
            self.touched.extend(settled.watched_by.iter().filter(|&&other| other != edit));
        }
        let ledger = &self.track.ledger;
        self.touched.extend(record.shape.settles.iter().chain(&record.watched_by));
        self.touched.extend(ledger.entry(edit).map(|_| edit));
        self.touched.extend(ledger.referring_to(edit));
        let mut wanting = Vec::new();
        for slots in record.shape.others_slots() {
            self.track.ledger.spending(slots, |held| wanting.push(held));
            for held in wanting.drain(..) {
                match is_coming && self.stays_filed(held, slots)? {
                    true => self.track.ledger.disturb(held),
                    false => _ = self.touched.insert(held),
                }
            }
        }
        Ok(())
    }

    /// An edit is the twin of others only while none of its gaps is spent. Call this when one has ceased to be.
    fn touch_copies_of(&mut self, edit: Ref) -> Result<()> {
        if edit != CREATE && !self.track.ledger.is_empty() {
            let record = self.load(edit)?;
            if let Some(&gaps) = record.shape.spends.first().filter(|_| record.spent.is_empty()) {
                self.track.ledger.spending(gaps, |held| _ = self.touched.insert(held));
            }
        }
        Ok(())
    }
}

/// The edits whose fate can open a decision again after it has left the ledger as quiet.
fn watched_by(shape: &Shape, class: Class) -> [&[Ref]; 2] {
    match (class, shape.hunks.is_empty(), &shape.settles[..]) {
        (_, _, []) | (Class::Old, false, _) => [&[], &[]],
        (Class::Old, true, settles) => [settles, &[]],
        (_, true, settles) => [settles, &shape.keeps],
        // Its twin settles the same edits, so one of them is enough.
        (_, false, settles) => [&settles[..1], &[]],
    }
}
