//! How current this holder is: the last time as of which it has all that the group had acknowledged.
//!
//! An acknowledged pack is on a majority of the seats. So a holder has them all, as of some time, once it has what
//! a majority of ready seats held after that time. A seat that is recovering may have lost its share, so it counts
//! only if every seat does. The answers to pushes and reports say all this already, and it takes no further message.
//!
//! As a rule a pack is acknowledged only once its writer knows it to be saved. A writer that is *publishing* cannot say that.
//! Its answer waits for its packs, and once those have stalled it too counts only if every seat does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ogv_core::api::Health;
use ogv_core::periods::SEAT_SILENCE;
use ogv_core::{Cut, Position, StreamId};
use serde::{Deserialize, Serialize};

use super::link::Link;
use super::{Assurance, Doubt, Output, Replica, Stream, needed};
use crate::message::{Report, Word};

/// Answers that are kept until their packs have come. A holder that is further behind skips some.
const AWAITED: usize = 64;

/// The last times as of which someone has all of a group's packs, in three senses. See "Packs that cross" in
/// `docs/replication.md` for the use of the last two.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AsOf<T> {
    pub acknowledged: Option<T>,
    /// All that a majority held, even if its writer did not know that yet.
    pub saved: Option<T>,
    /// All that a ready seat of this region had voted for or knew to be saved. With it comes a hash of the incarnations
    /// that this seat knew.
    pub nearby: Option<(T, u64)>,
    /// Why the seats that proved these times may be wrong.
    pub doubt: Option<Doubt>,
}

impl<T> Default for AsOf<T> {
    fn default() -> Self {
        Self { acknowledged: None, saved: None, nearby: None, doubt: None }
    }
}

impl<T: Copy + Ord> AsOf<T> {
    pub fn and_then<U>(self, convert: impl Fn(T) -> Option<U>) -> AsOf<U> {
        AsOf {
            acknowledged: self.acknowledged.and_then(&convert),
            saved: self.saved.and_then(&convert),
            nearby: self.nearby.and_then(|(time, seats)| Some((convert(time)?, seats))),
            doubt: self.doubt,
        }
    }

    pub fn join(&mut self, other: Self) {
        if other.acknowledged > self.acknowledged {
            self.doubt = other.doubt;
        } else if other.saved > self.saved {
            self.doubt = self.doubt.max(other.doubt);
        }
        self.acknowledged = self.acknowledged.max(other.acknowledged);
        self.saved = self.saved.max(other.saved);
        self.nearby = self.nearby.max(other.nearby);
    }

    pub fn nearby_time(&self) -> Option<T> {
        self.nearby.map(|(time, _)| time)
    }
}

/// What one seat's answers prove of the packs that were acknowledged, and of those that were saved.
#[derive(Default)]
pub struct Witnesses {
    acknowledged: Witness,
    saved: Witness,
}

#[derive(Clone, Copy)]
struct Testimony {
    /// When the call was sent.
    at: Duration,
    word: Word,
    is_assured: bool,
    has_stalled_publishing: bool,
}

/// What one seat's answers prove.
#[derive(Default)]
pub struct Witness {
    /// Each with the seat's saved packs that were not here yet.
    awaited: VecDeque<(Testimony, Vec<Position>)>,
    /// The last time after which it has answered, with all that it then had being here; and the same while ready.
    serving: Option<Duration>,
    ready: Option<Duration>,
    /// And while it had not stalled in publishing either.
    sure: Option<Duration>,
    /// The best of those answers.
    best: Option<Word>,
    /// Whether it was assured at any of them, and at the last.
    was_assured: bool,
    is_assured: bool,
}

impl Witnesses {
    pub fn was_assured(&self) -> bool {
        self.acknowledged.was_assured
    }

    pub fn is_assured(&self) -> bool {
        self.acknowledged.is_assured
    }

    /// Whether all is here that the seat had at some time after `moment`, when it was ready.
    pub fn was_ready_since(&self, moment: Duration) -> bool {
        self.acknowledged.ready >= Some(moment)
    }

    pub fn forget_awaited(&mut self) {
        self.acknowledged.awaited.clear();
        self.saved.awaited.clear();
    }
}

impl Witness {
    fn hear(&mut self, said: Testimony, lacking: impl Iterator<Item = Position>) {
        if said.word > Word::None && self.awaited.len() < AWAITED {
            self.awaited.push_back((said, lacking.collect()));
        }
    }

    /// Says whether it proves more now.
    fn review(&mut self, streams: &BTreeMap<StreamId, Stream>, given_up: &[Position]) -> bool {
        let is_here = |pack: &Position| streams[&pack.stream].announced >= needed(given_up, *pack).number;
        let before = self.awaited.len();
        while let Some((said, _)) = self.awaited.pop_front_if(|(_, packs)| packs.iter().all(is_here)) {
            let Testimony { at, word, is_assured, has_stalled_publishing } = said;
            self.serving = self.serving.max(Some(at));
            self.ready = self.ready.max((word >= Word::Ready).then_some(at));
            self.sure = self.sure.max((word >= Word::Ready && !has_stalled_publishing).then_some(at));
            self.best = self.best.max(Some(word));
            (self.was_assured, self.is_assured) = (self.was_assured || is_assured, is_assured);
        }
        self.awaited.len() < before
    }
}

impl Replica {
    /// What this seat's claims are good for. Another writer's pack that it holds may have been acknowledged on its
    /// vote, so it vouches for nothing until it knows all those to be saved.
    pub fn word(&self) -> Word {
        match self.health() {
            _ if !self.undecided.is_empty() => Word::None,
            _ if self.is_closed => Word::Closed,
            Health::Ready if !self.has_its_share => Word::Recovering,
            // A lone seat that starts on an old disk has nobody to tell it that it has had its last word.
            Health::Ready
                if self.is_retired
                    && self.assurance > Assurance::None
                    && self.seats > 1
                    && self.unsaved_packs() == 0 =>
            {
                Word::Last
            }
            Health::Ready => Word::Ready,
            Health::Recovering => Word::Recovering,
            _ => Word::None,
        }
    }

    /// How current the frontier is.
    pub fn as_of(&mut self, now: Duration) -> AsOf<Duration> {
        let known = |&stream| Position { stream, number: self.streams[&stream].saved };
        let word = if self.is_seated() { self.word() } else { Word::None };
        let has_stalled_publishing = self.has_stalled() && self.is_publishing();
        let is_assured = self.assurance == Assurance::Full;
        let said = Testimony { at: now, word, is_assured, has_stalled_publishing };
        self.witness.hear(said, self.unannounced.iter().map(known));
        self.witness.review(&self.streams, &self.given_up);
        let seats = self.incarnations.iter().fold(0, |all, it| all ^ it.random.wrapping_add(it.generation));
        let for_good = self.is_closed.then_some(now);
        let unsaved_since = self.unsaved_since().unwrap_or(now);
        let own_time = if self.is_publishing() { unsaved_since } else { now };
        let likely = self.by_majority(own_time, |it| &it.acknowledged);
        let own_word = if has_stalled_publishing { word.min(Word::Recovering) } else { word };
        let sure = self.proven((own_word, own_time), |it| (it.acknowledged.sure, it.acknowledged.serving));
        let may_miss_a_publication = !self.is_closed && sure < likely && !self.expects_every_word(sure, now);
        let doubt = self.doubt_about_disks();
        self.as_of.join(AsOf {
            acknowledged: for_good.or(if may_miss_a_publication { likely } else { sure }),
            saved: for_good.or(self.by_majority(unsaved_since, |it| &it.saved)),
            doubt: doubt.or(may_miss_a_publication.then_some(Doubt::Publication)),
            nearby: self.witness.ready.filter(|_| doubt.is_none()).map(|time| (time, seats)),
        });
        self.as_of
    }

    /// Whether it is worth waiting for all seats, whose answers have proved the time `sure`.
    fn expects_every_word(&self, sure: Option<Duration>, now: Duration) -> bool {
        let will_answer = |link: &Link| {
            link.is_reachable(now)
                && sure.is_some_and(|it| now.saturating_sub(link.distance) < it + SEAT_SILENCE)
        };
        self.links.iter().filter(|link| link.seated).all(will_answer)
    }

    /// Whether it has had all that was acknowledged, at some time since it started.
    pub(super) fn has_been_current(&self) -> bool {
        self.is_closed || self.by_majority(self.now, |it| &it.acknowledged).is_some()
    }

    /// Whether it has all that some seat had once that was ready, which was blank when they met.
    pub(super) fn has_all_of_a_ready_blank_seat(&self) -> bool {
        self.links
            .iter()
            .any(|link| link.session.was_blank && link.witnesses.was_ready_since(link.session.began))
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn closed_at(&self) -> Option<&Cut> {
        self.closed_at.as_ref()
    }

    /// Takes in what an earlier start has kept of [`Replica::closed_at`].
    pub fn recall_closing(&mut self, cut: Option<Cut>) {
        cut.iter().flat_map(Cut::iter).for_each(|last| self.settle(last.stream, last.number));
        self.closed_at = cut;
    }

    fn has_all_it_had_at_closing(&self) -> bool {
        self.closed_at.as_ref().is_some_and(|cut| !cut.iter().any(|last| self.lacks(&last)))
    }

    fn has_every_last_word(&self) -> bool {
        let mut words =
            self.links.iter().filter(|link| link.seated).map(|link| link.witnesses.acknowledged.best);
        let has_own = !self.is_seated() || self.word() >= Word::Last;
        has_own && words.clone().all(|word| word >= Some(Word::Last))
            || words.any(|word| word == Some(Word::Closed))
    }

    /// The last time that enough seats prove. This one proves `own_time`.
    fn by_majority(&self, own_time: Duration, pick: fn(&Witnesses) -> &Witness) -> Option<Duration> {
        self.proven((self.word(), own_time), |it| (pick(it).ready, pick(it).serving))
    }

    /// `times` gives what a seat proves as one of a majority, and as one of all.
    fn proven(
        &self,
        (own_word, own_time): (Word, Duration),
        times: impl Fn(&Witnesses) -> (Option<Duration>, Option<Duration>),
    ) -> Option<Duration> {
        let own = |least: Word| self.is_seated().then(|| (own_word >= least).then_some(own_time));
        let seats = || self.links.iter().filter(|link| link.seated).map(|link| times(&link.witnesses));
        let ready = || seats().map(|(ready, _)| ready).chain(own(Word::Ready)).flatten();
        let most =
            ready().filter(|time| ready().filter(|other| other >= time).count() >= self.majority).max();
        let all = seats().map(|(_, serving)| serving).chain(own(Word::Recovering)).min().flatten();
        all.max(most)
    }

    /// Takes the answer of the current session to a call that was sent at `sent_at`.
    pub(super) fn witnessed(&mut self, link: usize, sent_at: Duration, word: Word, report: &Report) {
        let &Report { has_stalled, is_assured, is_publishing, .. } = report;
        let mut witnesses = std::mem::take(&mut self.links[link].witnesses);
        let seat = &self.links[link];
        let theirs =
            |&stream| Position { stream, number: self.streams[&stream].saved.min(seat.holds(stream)) };
        let lacking = self.unannounced.iter().map(theirs);
        // With its word, only its own packs can be saved without its knowing.
        let unsure = seat
            .own_packs()
            .filter(|last| !has_stalled && self.streams[&last.stream].announced < last.number);
        if has_stalled {
            let is_saved = |pack: &Position| pack.number <= self.streams[&pack.stream].saved;
            for witness in [&mut witnesses.saved, &mut witnesses.acknowledged] {
                witness.awaited.retain(|(.., packs)| packs.iter().all(is_saved));
            }
        }
        let said =
            Testimony { at: sent_at, word, is_assured, has_stalled_publishing: has_stalled && is_publishing };
        witnesses.saved.hear(said, lacking.clone().chain(unsure.clone()));
        witnesses.acknowledged.hear(said, lacking.chain(unsure.filter(|_| is_publishing)));
        self.links[link].witnesses = witnesses;
    }

    pub(super) fn review_witnesses(&mut self) {
        let mut moved = false;
        for Witnesses { acknowledged, saved } in self.links.iter_mut().map(|link| &mut link.witnesses) {
            moved |= acknowledged.review(&self.streams, &self.given_up)
                | saved.review(&self.streams, &self.given_up);
        }
        self.is_closed = self.is_retired
            && (self.is_closed || self.has_every_last_word() || self.has_all_it_had_at_closing());
        if self.is_closed && self.closed_at.is_none() {
            let frontier = self.streams.iter().map(|(&stream, it)| Position { stream, number: it.announced });
            self.closed_at = Some(frontier.filter(|last| last.number > 0).collect());
            self.outputs.push(Output::Catalogue);
        }
        if moved {
            self.outputs.push(Output::Witnessed);
        }
    }

    /// Has each seat called soon. A push that is about due will do, and so will a gathered one for a far seat.
    pub(super) fn hurry(&mut self, spacing: Duration) {
        for link in 0..self.links.len() {
            let (period, to) = (spacing.max(self.gathering(link)), &mut self.links[link]);
            let is_pushing = self.now < to.pushed_at + 2 * period;
            let due = to.called_at + if is_pushing { 2 * period } else { period };
            if to.seated && to.is_reachable(self.now) && to.report_by(due) && due > self.now {
                self.outputs.push(Output::TickAt(due));
            }
        }
    }
}
