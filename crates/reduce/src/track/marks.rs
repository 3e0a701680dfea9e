//! What decides whether an edit may apply at all: the claims that list it, their steps, and holds.

use alloc::collections::BTreeMap;

use ogv_core::{Age, EditId, Format, OpId, Patch, Result, Role, Step};
use serde::{Deserialize, Serialize};

use super::record::{CREATE, Record, Ref, Standing};
use super::work::Work;

/// All are counts, so that a rewind can take one back although it came twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Marks {
    /// The holds of format 2, which bar it, and the later ones, which do not.
    bars: u32,
    holds: u32,
    /// By claim. `None` is the edit's own operation.
    attempts: BTreeMap<Option<OpId>, Attempt>,
    /// How many of the attempts are in each [`State`].
    states: [u32; 4],
    /// The lowest age of any attempt. `None` is that of the edit's own operation as a first attempt.
    oldest: Option<Option<Age>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Attempt {
    age: Option<Age>,
    listings: u32,
    /// By [`Step`].
    steps: [u32; 4],
}

/// Where a claim stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Pending,
    Published,
    Voided,
    Withdrawn,
}

impl State {
    /// Of a claim that `has` these steps.
    pub fn after(has: impl Fn(Step) -> bool) -> Self {
        match (has(Step::Publish), has(Step::Void), has(Step::Withdraw)) {
            (false, false, false) => Self::Pending,
            (true, false, false) => Self::Published,
            (false, _, true) => Self::Withdrawn,
            _ => Self::Voided,
        }
    }
}

impl Attempt {
    fn state(&self) -> Option<State> {
        (self.listings > 0).then(|| State::after(|step| self.steps[step as usize] > 0))
    }
}

impl Record {
    fn count(&self, state: State) -> u32 {
        self.marks.as_ref().map_or(0, |marks| marks.states[state as usize])
    }

    fn own_age(&self) -> Age {
        Age { stamp: self.header.source.stamp, first: self.id().op }
    }

    /// Whether it may not apply, whatever the other edits are.
    pub fn is_barred(&self) -> bool {
        match self.header.class.is_in_claim() {
            true => self.count(State::Published) == 0,
            false => self.header.class.waits() || self.marks.as_ref().is_some_and(|marks| marks.bars > 0),
        }
    }

    /// Whether a `Hold` of format 3 names it.
    fn is_on_hold(&self) -> bool {
        self.marks.as_ref().is_some_and(|marks| marks.holds > 0)
    }

    /// Of an edit that names a file: whether the file stays out of the tree with that name.
    pub fn waits_for_its_path(&self) -> bool {
        let defers = self.shape.name.as_ref().is_some_and(|name| name.defers);
        (defers || self.is_on_hold() && !self.is_skipped()) && self.kept_by.is_empty()
    }

    /// Whether it applies only if an applied edit needs it.
    pub fn is_skipped(&self) -> bool {
        self.is_on_hold() && self.header.siblings.start != CREATE
    }

    /// Whether it is in a part or a claim, and every claim that lists it, if any, is withdrawn.
    pub fn is_withdrawn(&self) -> bool {
        let is_wanted =
            [State::Pending, State::Published, State::Voided].iter().any(|&it| self.count(it) > 0);
        self.header.class.is_in_claim() && !is_wanted
    }

    pub fn is_pending(&self) -> bool {
        self.count(State::Pending) > 0
    }

    /// The change in whose conflict it is filed.
    pub fn change(&self, own: Ref) -> Option<Age> {
        if !self.is_barred() || self.is_withdrawn() {
            return None;
        }
        match self.header.class.is_in_claim() {
            true => Some(self.marks.as_ref()?.oldest?.unwrap_or(self.own_age())),
            false => (own == CREATE).then(|| self.own_age()),
        }
    }

    /// The claims that list it.
    pub fn attempts(&self) -> impl Iterator<Item = (OpId, Age, State)> {
        self.marks.iter().flat_map(|marks| &marks.attempts).filter_map(|(claim, attempt)| {
            Some((claim.unwrap_or(self.id().op), attempt.age.unwrap_or(self.own_age()), attempt.state()?))
        })
    }

    /// Counts what `patch` says of it `by` times more, and gives the new state of that claim.
    fn mark(&mut self, patch: &Patch, by: i32) -> Option<(Age, State)> {
        let (own, own_age, is_in_claim) = (self.id().op, self.own_age(), self.header.class.is_in_claim());
        let (marks, count) =
            (self.marks.get_or_insert_default(), |it: &mut u32| *it = it.saturating_add_signed(by));
        if matches!(patch.role, Role::Hold(_)) || !is_in_claim {
            count(if patch.format >= Format::Three { &mut marks.holds } else { &mut marks.bars });
            return None;
        }
        let attempt = marks.attempts.entry((patch.op != own).then_some(patch.op)).or_default();
        let old = attempt.state();
        match patch.role {
            Role::Claim(age) | Role::Listing(age, _) => {
                attempt.age = (age != own_age).then_some(age);
                count(&mut attempt.listings);
            }
            Role::Step(step, _) => count(&mut attempt.steps[step as usize]),
            Role::Edits | Role::Part | Role::Attempted(..) | Role::Hold(_) => {}
        }
        let (new, age, spelt) = (attempt.state(), attempt.age, |age: &Option<Age>| age.unwrap_or(own_age));
        old.inspect(|&state| marks.states[state as usize] -= 1);
        new.inspect(|&state| marks.states[state as usize] += 1);
        marks.oldest = match new {
            Some(_) => marks.oldest.into_iter().chain([age]).min_by_key(spelt),
            None => marks.attempts.values().filter(|it| it.listings > 0).map(|it| it.age).min_by_key(spelt),
        };
        Some((spelt(&age), new?))
    }
}

impl Work<'_> {
    /// Takes in a listing, a step or a hold, or with `by` of -1 takes one back.
    pub fn mark_all(&mut self, patch: &Patch, by: i32) -> Result<()> {
        let listing = patch.own_listing();
        let patch = listing.as_ref().unwrap_or(patch);
        for id in patch
            .marked(self.track.records.kind)
            .filter(|_| !matches!(patch.role, Role::Step(Step::Renew, _)))
        {
            self.mark_by_id(id, patch, by)?;
        }
        Ok(())
    }

    fn mark_by_id(&mut self, id: EditId, patch: &Patch, by: i32) -> Result<()> {
        let Some(edit) = self.track.records.find(id, self.archive)? else { return Ok(()) };
        if self.load(edit)?.header.class.is_in_claim() != matches!(patch.role, Role::Hold(_)) {
            self.mark(edit, patch, by)?;
            self.reconsider(edit)?;
            if matches!(patch.role, Role::Hold(_)) && patch.format >= Format::Three {
                self.reconsider_turn(edit)?;
            }
        }
        Ok(())
    }

    pub fn mark(&mut self, edit: Ref, patch: &Patch, by: i32) -> Result<()> {
        let key = (patch.op, edit);
        match self.change(edit)?.mark(patch, by) {
            Some((age, State::Pending)) => self.track.pending.insert(key, age),
            _ => self.track.pending.remove(&key),
        };
        self.touched.insert(edit);
        Ok(())
    }

    /// A skipped edit is nobody's witness, and needs none. One that gets its turn back does.
    fn reconsider_turn(&mut self, edit: Ref) -> Result<()> {
        let record = self.load(edit)?;
        let (standing, is_skipped) = (record.standing, record.is_skipped());
        drop(record);
        match (standing, is_skipped) {
            (Standing::Applied, true) => {
                self.unneeded.insert(edit);
                self.release(edit)
            }
            (Standing::Skipped | Standing::Behind(_), false) => self.admit(edit),
            _ => Ok(()),
        }
    }

    /// Takes an edit out of the running if it has just been barred, and puts it in if it no longer is.
    fn reconsider(&mut self, edit: Ref) -> Result<()> {
        let record = self.load(edit)?;
        let (standing, is_barred) = (record.standing, record.is_barred());
        drop(record);
        match (standing, is_barred) {
            (Standing::Malformed | Standing::Rewound, _) | (Standing::Barred, true) => Ok(()),
            (Standing::Barred, false) => {
                self.release(edit)?;
                self.admit(edit)
            }
            (_, true) => self.bar(edit),
            (_, false) => Ok(()),
        }
    }
}
