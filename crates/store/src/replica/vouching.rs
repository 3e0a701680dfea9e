//! How current this holder is: the last time as of which it has all that the group had acknowledged.
//!
//! An acknowledged pack is on a majority of the seats. So a holder has them all, as of some time, once it has what
//! a majority of ready seats held after that time. A seat that is recovering may have lost its share, so it counts
//! only if every seat does. The answers to pushes and reports say all this already, and it takes no further message.

use std::collections::VecDeque;
use std::time::Duration;

use ogv_core::Position;
use ogv_core::api::Health;

use super::{Output, Replica, needed};
use crate::message::Word;

/// Answers that are kept until their packs have come. A holder that is further behind skips some.
const AWAITED: usize = 64;

/// What one seat's answers prove.
#[derive(Default)]
pub struct Witness {
    /// When the call was sent, what the seat answered, and its saved packs that were not here yet.
    awaited: VecDeque<(Duration, Word, Vec<Position>)>,
    /// The last time after which it has answered, with all that it then had being here; and the same while ready.
    serving: Option<Duration>,
    ready: Option<Duration>,
}

impl Witness {
    pub fn forget_awaited(&mut self) {
        self.awaited.clear();
    }
}

impl Replica {
    /// What this seat's claims are good for. Another writer's pack that it holds may have been acknowledged on its
    /// vote, so it vouches for nothing until it knows all those to be saved.
    pub fn word(&self) -> Word {
        match self.health() {
            _ if !self.undecided.is_empty() => Word::None,
            Health::Ready => Word::Ready,
            Health::Recovering => Word::Recovering,
            _ => Word::None,
        }
    }

    /// The frontier holds all that the group had acknowledged before this time.
    pub fn as_of(&mut self, now: Duration) -> Option<Duration> {
        let own = |least: Word| self.is_seated().then(|| (self.word() >= least).then_some(now));
        let seats = || self.links.iter().filter(|link| link.seated).map(|link| &link.witness);
        let mut ready = Vec::from_iter(seats().map(|it| it.ready).chain(own(Word::Ready)));
        ready.sort_unstable();
        let all = seats().map(|it| it.serving).chain(own(Word::Recovering)).min().flatten();
        self.as_of = self.as_of.max(all).max(ready[self.seats - self.majority]);
        self.as_of
    }

    /// Takes the answer of the current session to a call that was sent at `sent_at`.
    pub(super) fn witnessed(&mut self, link: usize, sent_at: Duration, word: Word) {
        let link = &mut self.links[link];
        if word > Word::None && link.witness.awaited.len() < AWAITED {
            let theirs =
                |&stream| Position { stream, number: self.streams[&stream].saved.min(link.holds(stream)) };
            let lacking = self.unannounced.iter().map(theirs).collect();
            link.witness.awaited.push_back((sent_at, word, lacking));
        }
    }

    pub(super) fn review_witnesses(&mut self) {
        let is_here =
            |pack: &Position| self.streams[&pack.stream].announced >= needed(&self.given_up, *pack).number;
        let mut moved = false;
        for witness in self.links.iter_mut().map(|link| &mut link.witness) {
            while let Some((at, word, _)) = witness.awaited.pop_front_if(|it| it.2.iter().all(is_here)) {
                witness.serving = witness.serving.max(Some(at));
                witness.ready = witness.ready.max((word == Word::Ready).then_some(at));
                moved = true;
            }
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
