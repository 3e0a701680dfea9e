//! The patches that an image takes without its track, and the questions that it can answer about edits.

use alloc::{borrow::Cow, vec, vec::Vec};
use core::ops::Range;

use ogv_core::{
    Age, ConflictId, ConflictKind, Edit, EditId, Fate, Format, Hunk, Manner, OpId, Patch, Piece, Receipt,
    Role, Source, Span, TrackKind,
};
use smallvec::SmallVec;

use super::list::Listed;
use super::step::{Known, Splice, Step, known_at};
use super::{Image, MOST_SPLICES, MOST_TEXT, Pending};
use crate::track::record::{Depth, Ending, ending_of};
use crate::{ConflictChange, ConflictOutline, change_id, lent_depth, source_of};

/// Past so many, a file is busy enough to have its track in memory.
const MOST_PENDING: usize = 16;
/// Hunks times runs. Past this the track, which has an index, is quicker.
const MOST_SEARCHING: usize = 1 << 18;
/// The file, the deepest edit, and the makers of two gaps. Most are among the recent entries, and need no search.
const PARENTS_OF_AN_ENTRY: usize = 4;

/// Most edits have one hunk.
type Places = SmallVec<[Range<u32>; 2]>;

/// A patch's one edit on the content track, if that has hunks, and settles, keeps and credits nothing.
fn plain_edit(patch: &Patch) -> Option<(u32, &Edit)> {
    let mut edits = patch.edits.iter().filter(|(_, edit)| edit.is_on(TrackKind::Content));
    let (Some((index, edit @ Edit::Content { hunks, settles, keeps, terms, .. })), None) =
        (edits.next(), edits.next())
    else {
        return None;
    };
    let is_plain =
        settles.is_empty() && keeps.is_empty() && terms.credits.is_empty() && terms.manner != Manner::Waits;
    (is_plain && (1..=MOST_SPLICES).contains(&hunks.len())).then_some((*index, edit))
}

fn overlaps(a: &Span, b: &Span) -> bool {
    a.edit == b.edit && a.start < b.start.saturating_add(b.count) && b.start < a.start.saturating_add(a.count)
}

impl Pending {
    fn edit(&self) -> &Edit {
        &self.patch.edits[0].1
    }

    fn spends(&self) -> impl Iterator<Item = &Span> {
        self.edit().spends()
    }

    fn id(&self) -> EditId {
        EditId { op: self.patch.op, index: self.patch.edits[0].0 }
    }

    fn source(&self) -> Source {
        source_of(&self.patch, self.id().index, self.receipt)
    }

    fn is_listed_by(&self, claim: OpId) -> bool {
        self.age.is_some() && self.claim == claim
    }
}

impl Image {
    /// Takes a patch of its file, if that needs no track, and gives what [`Track::add_noting`](crate::Track::add_noting)
    /// would. With `None` it is unchanged.
    pub fn add(&mut self, patch: &Patch, receipt: Receipt) -> Option<Vec<ConflictChange>> {
        if !patch.touches(TrackKind::Content) {
            return Some(Vec::new());
        }
        match patch.role {
            Role::Edits | Role::Part | Role::Claim(_) => {
                let is_repeat =
                    |image: &Image| image.is_pending(patch.op) || image.maker_of(patch.op).is_some();
                self.enter(patch, receipt).or_else(|| is_repeat(self).then(Vec::new))
            }
            // A repeat may have another attempt.
            Role::Attempted(..) => self.enter(patch, receipt),
            Role::Listing(age, _) => {
                let pending =
                    self.only_marked(patch).map(|at| &mut self.pending[at]).filter(|it| it.age.is_none())?;
                (pending.age, pending.claim) = (Some(age), patch.op);
                Some(vec![ConflictChange {
                    edit: pending.source(),
                    before: None,
                    after: Some(change_id(age)),
                }])
            }
            Role::Step(ogv_core::Step::Publish, _) => self.publish(patch),
            Role::Step(ogv_core::Step::Renew, _) => Some(Vec::new()),
            Role::Step(..) | Role::Hold(_) => None,
        }
    }

    fn enter(&mut self, patch: &Patch, receipt: Receipt) -> Option<Vec<ConflictChange>> {
        let (index, edit) = plain_edit(patch)?;
        // A note's text never changes. In a woven file, gaps may stand in a row that the older formats may not spend
        // together.
        if self.is_note || self.list.is_some() && patch.format < Format::Three {
            return None;
        }
        let (age, claim) = match patch.role {
            Role::Claim(age) => (Some(age), patch.op),
            Role::Attempted(age, attempt) => (Some(age), attempt),
            _ => (None, patch.op),
        };
        let id = EditId { op: patch.op, index };
        let turns = self.list.as_ref().map(|list| list.turns_of(edit, patch.stamp));
        let turn = turns.filter(|[earliest, latest]| edit.is_entry() && earliest == latest).map(|[it, _]| it);
        let places = self.places_of(id, edit, turn)?;
        let depth = self.depth_of(patch)?;
        let is_new = match self.list.as_ref().filter(|_| edit.is_entry()) {
            Some(list) => list.find(patch.op).is_none(),
            None => {
                self.held.is_none_or(|held| depth > held.0 || patch.stamp > held.1)
                    && !self.is_pending(patch.op)
            }
        };
        let has_room = self.pending.len() < MOST_PENDING && age.is_none_or(|age| age.first == patch.op);
        if !is_new || patch.is_claimed() && !has_room {
            return None;
        }
        self.latest = self.latest.max(patch.stamp);
        if let Some((list, [_, latest])) = self.list.as_mut().zip(turns) {
            match turn {
                Some(turn) => list.keep(Listed::new(id, edit, turn, patch.stamp, depth)),
                None => list.pass(latest),
            }
        }
        let source = source_of(patch, index, receipt);
        let key = Depth::of(depth, false, &source);
        if self.deepest.as_ref().is_some_and(|deepest| key > deepest.key) {
            self.set_deepest(source.clone(), key);
        }
        if !patch.is_claimed() {
            self.apply(Known { source, depth, is_alone: true }, edit, &places);
            return Some(Vec::new());
        }
        let mut patch = patch.clone();
        patch.edits.retain(|(other, _)| *other == index);
        self.pending.push(Pending { claim, patch, receipt, depth, turn, age });
        Some(Vec::from_iter(age.map(|age| ConflictChange {
            edit: source,
            before: None,
            after: Some(change_id(age)),
        })))
    }

    fn publish(&mut self, step: &Patch) -> Option<Vec<ConflictChange>> {
        let at = self.only_marked(step).filter(|&at| self.pending[at].is_listed_by(step.op))?;
        let places = self.places_of_pending(&self.pending[at])?;
        let pending = self.pending.remove(at);
        self.pending.shrink_to_fit();
        self.apply(
            Known { source: pending.source(), depth: pending.depth, is_alone: true },
            pending.edit(),
            &places,
        );
        Some(vec![ConflictChange { edit: pending.source(), before: pending.age.map(change_id), after: None }])
    }

    /// Which of the pending edits a listing or a step names, if it names just one on this track.
    fn only_marked(&self, patch: &Patch) -> Option<usize> {
        let mut marked = patch.marked(TrackKind::Content);
        let (Some(edit), None) = (marked.next(), marked.next()) else { return None };
        self.pending.iter().position(|pending| pending.id() == edit)
    }

    fn is_pending(&self, op: OpId) -> bool {
        self.pending.iter().any(|pending| pending.patch.op == op)
    }

    /// `None` if a parent that the image does not know could make it deeper.
    fn depth_of(&self, patch: &Patch) -> Option<u32> {
        let (deepest, mut depth, mut knows_all) = (self.deepest.as_ref()?, 0, true);
        let lent = |(depth, stamp)| lent_depth(TrackKind::Content, patch, depth, stamp);
        let of_deepest = (deepest.key.depth(), deepest.source.stamp);
        // No parent can lend more than the deepest does from another second.
        let most = of_deepest.0 + 1;
        if patch.parents.binary_search(&deepest.source.edit.op).is_ok() && lent(of_deepest) == most {
            return Some(most);
        }
        let is_quick = patch.parents.len() * self.gaps.len() <= MOST_SEARCHING
            || self.list.is_some() && patch.parents.len() <= PARENTS_OF_AN_ENTRY;
        for &parent in patch.parents.iter().filter(|_| is_quick) {
            let known = match deepest.previous {
                _ if parent == self.file.0.op => Some((0, self.created)),
                _ if parent == deepest.source.edit.op => Some(of_deepest),
                Some((op, depth, stamp)) if parent == op => Some((depth, stamp)),
                _ => (self.list.as_ref().and_then(|list| list.find(parent)))
                    .or_else(|| self.maker_of(parent).map(|known| (known.depth, known.source.stamp))),
            };
            let pending =
                || self.pending.iter().find(|it| it.patch.op == parent).map(|it| (it.depth, it.patch.stamp));
            match known.or_else(pending) {
                Some(known) => depth = depth.max(lent(known)),
                None => knows_all = false,
            }
        }
        (knows_all && is_quick || depth == most).then_some(depth)
    }

    fn places_of_pending(&self, pending: &Pending) -> Option<Places> {
        self.places_of(pending.id(), pending.edit(), pending.turn)
    }

    /// The numbers in the file of the gaps that each hunk spends, if they are well formed, write only text, and meet
    /// no other edit, applied or held. For an entry, which needs its `turn`, it is the gap that its lines go before.
    fn places_of(&self, id: EditId, edit: &Edit, turn: Option<u64>) -> Option<Places> {
        let (hunks, is_entry) = (edit.hunks(), edit.is_entry());
        let contest = self.contest.as_ref().filter(|_| !is_entry);
        let watched = contest.map_or(Some(&[][..]), |contest| contest.watched.as_deref())?;
        if self.ending == Ending::Blob
            || (hunks.len() - usize::from(is_entry)) * self.gaps.len() > MOST_SEARCHING
        {
            return None;
        }
        // In a list, a line that lacks its newline may be out of its place, and where an insertion goes takes its turn.
        let inserts = || !is_entry && hunks.iter().any(Hunk::has_one_gap);
        if self.list.is_some() && (self.ending != Ending::Whole || inserts()) {
            return None;
        }
        let (total, mut size, mut places) = (self.gap_count(), self.size, Places::new());
        for hunk in hunks {
            let place = match is_entry {
                true => self.place_of_entry(turn?, id, &hunk.spends[0]).map(|at| at..at + 1)?,
                false => self.place_of(&hunk.spends)?,
            };
            let mut ending = if place.start + 1 == total { self.ending } else { Ending::Whole };
            for piece in &hunk.lines {
                let (Piece::Text(text), Ending::Whole) = (piece, ending) else { return None };
                (ending, size) = (ending_of(text), size + text.len() as u64);
            }
            let is_watched = hunk.spends.iter().any(|span| watched.iter().any(|other| overlaps(span, other)));
            if ending == Ending::Blob
                || ending == Ending::Unfinished && (is_entry || place.end < total)
                || is_watched
            {
                return None;
            }
            places.push(place);
        }
        let mut sorted = places.clone();
        sorted.sort_unstable_by_key(|place| place.start);
        (size <= MOST_TEXT && (is_entry || sorted.is_sorted_by(|a, b| a.end <= b.start))).then_some(places)
    }

    /// The numbers in the file of these gaps, if they are all live and stand in a row.
    fn place_of(&self, spends: &[Span]) -> Option<Range<u32>> {
        let first = spends.first()?;
        let holds = |run: &Span<u32>| {
            first.start.wrapping_sub(run.start) < run.count && self.is_made_by(run, first.edit)
        };
        let index = self.gaps.iter().position(holds)?;
        let mut skip = first.start - self.gaps[index].start;
        let start = self.gaps[..index].iter().map(|run| run.count).sum::<u32>() + skip;
        let (mut runs, mut end) = (&self.gaps[index..], start);
        for &(mut span) in spends {
            if span.count == 0 {
                return None;
            }
            while span.count > 0 {
                let run = runs
                    .first()
                    .filter(|run| run.start + skip == span.start && self.is_made_by(run, span.edit))?;
                let count = span.count.min(run.count - skip);
                (span.start, span.count, skip, end) =
                    (span.start + count, span.count - count, skip + count, end + count);
                if skip == run.count {
                    (runs, skip) = (&runs[1..], 0);
                }
            }
        }
        Some(start..end)
    }

    fn apply(&mut self, known: Known, edit: &Edit, places: &[Range<u32>]) {
        let (hunks, mut sources) = (edit.hunks(), SmallVec::from_buf([known]));
        let (mut numbered, mut first_line) = (SmallVec::<[_; 2]>::with_capacity(hunks.len()), 0);
        for ((index, hunk), place) in (0..).zip(hunks).zip(places) {
            let lines = hunk.lines.iter().map(Piece::line_count).sum();
            numbered.push((
                place.clone(),
                hunk,
                first_line + index,
                Span { edit: 0, start: first_line, count: lines },
            ));
            first_line += lines;
        }
        // In the order of the file, so that a line without its newline comes last in the text.
        numbered.sort_unstable_by_key(|(place, _, first_gap, _)| (place.start, *first_gap));
        let (mut splices, mut text, mut grown) =
            (Vec::with_capacity(hunks.len()), Cow::Borrowed(&[][..]), 0u32);
        let total = self.gap_count();
        for (place, hunk, first_gap, lines) in numbered {
            for piece in &hunk.lines {
                let Piece::Text(bytes) = piece else { unreachable!("its places were found") };
                if text.is_empty() {
                    text = Cow::Borrowed(&bytes[..])
                } else {
                    text.to_mut().extend_from_slice(bytes)
                }
            }
            if place.end == total && (lines.count > 0 || place.len() > 1) {
                self.ending = if lines.count > 0 { ending_of(&text) } else { Ending::Whole };
            }
            let (at, spent) = (place.start.wrapping_add(grown), place.len() as u32);
            let mut gaps = vec![Span { edit: 0, start: first_gap, count: lines.count + 1 }];
            if edit.is_entry() {
                // It gives back the gap that the splice takes.
                let kept = self.gap_from_end(total - place.start);
                gaps[0].count -= 1;
                gaps.push(Span { edit: sources.len() as u32, ..kept });
                sources.push(known_at(self.source_at(kept.edit)));
            }
            splices.push(Splice {
                at,
                spent,
                gaps,
                origins: Vec::from_iter((lines.count > 0).then_some(lines)),
            });
            grown = grown.wrapping_add(lines.count + 1).wrapping_sub(spent);
        }
        self.push(&Step { sources: Cow::Borrowed(&sources), splices, text, ..Step::default() });
    }

    /// The last gap has the number 1.
    fn gap_from_end(&self, mut number: u32) -> Span<u32> {
        let found = self.gaps.iter().rev().find_map(|run| {
            let skip = run.count.checked_sub(number);
            number = number.saturating_sub(run.count);
            Some(Span { start: run.start + skip?, count: 1, ..*run })
        });
        found.expect("the file has that gap")
    }

    /// As [`Track::contests`](crate::Track::contests), if the image can tell, which it can only where the answer is no.
    /// Such an edit of `op` has no lines in the tree already, either.
    pub fn is_free(&self, op: OpId, edit: &Edit) -> bool {
        if edit.is_entry() {
            let takes_lines = !self.gaps.is_empty() && self.ending != Ending::Blob;
            return takes_lines
                && edit.keeps().is_empty()
                && !self.is_pending(op)
                && self.maker_of(op).is_none();
        }
        if self.list.is_some() && edit.blobs().next().is_some() {
            return false;
        }
        let is_live = |hunk: &Hunk| self.place_of(&hunk.spends).is_some();
        let is_quick = (1..=MOST_SEARCHING / self.gaps.len().max(1)).contains(&edit.hunks().len());
        is_quick && edit.settles().is_empty() && edit.keeps().is_empty() && edit.hunks().iter().all(is_live)
    }

    /// As [`Track::outline`](crate::Track::outline), of a conflict that [`add`](Self::add) has reported.
    pub fn outline(&self, id: ConflictId) -> Option<ConflictOutline> {
        let mut ages =
            self.pending.iter().filter_map(|it| it.age).filter(|&age| change_id(age) == id).peekable();
        let change = Some(*ages.peek()?);
        Some(ConflictOutline {
            kind: ConflictKind::PendingChange,
            change,
            waiting: ages.count() as u32,
            holder: None,
        })
    }

    /// How many conflicts are open on the content track.
    pub fn open_conflicts(&self) -> u32 {
        let ages = || self.pending.iter().filter_map(|pending| pending.age);
        let is_first = |&(number, age): &(usize, Age)| ages().take(number).all(|other| other != age);
        self.tracked_conflicts() + ages().enumerate().filter(is_first).count() as u32
    }

    /// How many of those are not just claims that it has taken itself.
    pub fn tracked_conflicts(&self) -> u32 {
        self.contest.as_ref().map_or(0, |contest| contest.open)
    }

    /// The fate of the one edit that this operation has on the content track, if the image knows of it.
    pub(crate) fn fate(&self, op: OpId) -> Option<(EditId, Fate)> {
        match self.pending.iter().find(|pending| pending.patch.op == op) {
            Some(it) => Some((it.id(), it.age.map_or(Fate::Withdrawn, |age| Fate::Pending(change_id(age))))),
            None => self
                .maker_of(op)
                .filter(|known| known.is_alone)
                .map(|known| (known.source.edit, Fate::Applied)),
        }
    }

    /// That of an operation which it knows of.
    pub(crate) fn stamp_of(&self, op: OpId) -> Option<u64> {
        let deepest = self.deepest().filter(|it| it.edit.op == op).map(|it| it.stamp);
        deepest.or_else(|| self.maker_of(op).map(|known| known.source.stamp))
    }

    pub(crate) fn file(&self) -> ogv_core::FileId {
        self.file
    }

    /// The greatest stamp of any edit that it has had.
    pub(crate) fn latest(&self) -> u64 {
        self.latest
    }

    pub(crate) fn deepest(&self) -> Option<&Source> {
        self.deepest.as_ref().map(|deepest| &deepest.source)
    }

    /// Whether a pending claim has hunks here, if its edits would simply apply and it has no rival
    /// on this track.
    pub(crate) fn simply_takes(&self, claim: OpId) -> Option<bool> {
        let listed = || self.pending.iter().filter(|pending| pending.age.is_some());
        let mut own = listed().filter(|pending| pending.is_listed_by(claim));
        match (own.next(), own.next()) {
            _ if self.deepest.is_none()
                || self.contest.as_ref().is_some_and(|contest| contest.has_claims) =>
            {
                return None;
            }
            (None, _) => return Some(false),
            (Some(_), None) => {}
            _ => return None,
        }
        // A claim whose own edits meet is a rival of every other.
        let are_apart = |one: &Pending, other: &Pending| {
            let meets = |span: &Span| one.spends().any(|own| overlaps(own, span));
            let is_few = one.spends().count() * other.spends().count() <= MOST_SEARCHING;
            is_few && !other.spends().any(meets)
        };
        let is_simple = |(at, it)| {
            listed().take(at).all(|other| are_apart(it, other)) && self.places_of_pending(it).is_some()
        };
        listed().enumerate().all(is_simple).then_some(true)
    }

    pub fn has_claims(&self) -> bool {
        !self.pending.is_empty() || self.contest.as_ref().is_some_and(|contest| contest.has_claims)
    }
}
