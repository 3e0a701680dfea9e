//! The order in which calls that wait at the [door](super::door) get in.
//!
//! Sponsors take turns, and then each sponsor's keys. So one person's fleet cannot starve another's, nor one agent its
//! fellows. A key's turn is as old as its first call, or as its last turn if that was later.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ogv_core::PublicKey;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::scheduler::tuning::{BEGUN_IN_A_ROW, MOST_STEPS_TOGETHER, MOST_TOGETHER, TOGETHER};

/// Whose turn a call takes.
#[derive(Clone, Copy, Debug)]
pub struct Party {
    /// The person for whom `key` acts.
    pub sponsor: PublicKey,
    pub key: PublicKey,
    /// It is a sweep exactly at a cut, and so one of the many steps of a job such as a checkout.
    pub is_step: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// Nothing grows stale while it waits.
    New,
    /// A write, or a read between an edit's first and its write.
    Begun,
}

/// Microseconds since the door was made. A call may have been first made before that.
pub type Time = i64;

#[derive(Default)]
pub struct Line {
    turns: VecDeque<PublicKey>,
    sponsors: FxHashMap<PublicKey, Sponsor>,
}

#[derive(Default)]
struct Sponsor {
    /// By [`Stage`].
    stages: [Keys; 2],
    begun_in_a_row: u32,
}

#[derive(Default)]
struct Keys {
    turns: BTreeMap<(Time, u64), PublicKey>,
    /// A call that has given up stays until its key's turn, which the key so keeps if it comes back in time.
    calls: FxHashMap<PublicKey, VecDeque<Waiter>>,
    numbered: u64,
    /// So many more calls have got in with the first of the present turn.
    together: u32,
    /// The newest turn that has been taken. An old call that comes late goes first, and says nothing of the line's length.
    reached: Option<Time>,
}

struct Waiter {
    born: Time,
    is_step: bool,
    call: oneshot::Sender<()>,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// How much older the calls are that now get in than one that was first made at `born`. While the line keeps its
    /// length, that is how long the call would wait.
    pub fn lead(&self, party: Party, stage: Stage, born: Time) -> Duration {
        let Some(keys) = self.sponsors.get(&party.sponsor).map(|it| &it.stages[stage as usize]) else {
            return Duration::ZERO;
        };
        let own = keys.calls.get(&party.key).and_then(VecDeque::front).map(|it| it.born);
        keys.head().into_iter().chain(own).min().map_or(Duration::ZERO, |head| between(head, born))
    }

    /// The longest that any sponsor's next call has waited.
    pub fn longest_wait(&self, now: Time) -> Duration {
        let keys = self.sponsors.values().flat_map(|it| &it.stages);
        keys.filter_map(Keys::next_born).min().map_or(Duration::ZERO, |born| between(born, now))
    }

    pub fn join(&mut self, party: Party, stage: Stage, born: Time) -> oneshot::Receiver<()> {
        let sponsor = self.sponsors.entry(party.sponsor).or_insert_with(|| {
            self.turns.push_back(party.sponsor);
            Sponsor::default()
        });
        let (keys, (call, called)) = (&mut sponsor.stages[stage as usize], oneshot::channel());
        if !keys.calls.contains_key(&party.key) {
            keys.queue(party.key, born);
        }
        keys.calls.entry(party.key).or_default().push_back(Waiter { born, is_step: party.is_step, call });
        called
    }

    /// Calls the next in, if any still waits.
    pub fn call(&mut self, now: Time) -> Option<Stage> {
        loop {
            let name = self.turns.pop_front()?;
            let sponsor = self.sponsors.get_mut(&name).expect("whoever has a turn waits");
            let called = sponsor.call(now);
            if sponsor.stages.iter().all(|keys| keys.turns.is_empty()) {
                self.sponsors.remove(&name);
            } else {
                self.turns.push_back(name);
            }
            if called.is_some() {
                return called;
            }
        }
    }
}

impl Sponsor {
    fn call(&mut self, now: Time) -> Option<Stage> {
        let mut order = [Stage::Begun, Stage::New];
        if self.begun_in_a_row >= BEGUN_IN_A_ROW {
            order.reverse();
        }
        let stage = order.into_iter().find(|&stage| self.stages[stage as usize].call(now))?;
        self.begun_in_a_row = if stage == Stage::Begun { self.begun_in_a_row.saturating_add(1) } else { 0 };
        Some(stage)
    }
}

impl Keys {
    fn head(&self) -> Option<Time> {
        self.turns.first_key_value().map(|((time, _), _)| self.reached.map_or(*time, |it| it.max(*time)))
    }

    fn next_born(&self) -> Option<Time> {
        self.calls.get(self.turns.first_key_value()?.1)?.front().map(|it| it.born)
    }

    fn queue(&mut self, key: PublicKey, since: Time) {
        self.numbered += 1;
        self.turns.insert((since, self.numbered), key);
    }

    fn call(&mut self, now: Time) -> bool {
        while let Some((turn @ (time, _), key)) = self.turns.pop_first() {
            self.reached = self.reached.max(Some(time));
            let calls = self.calls.get_mut(&key).expect("whoever has a turn waits");
            let called = std::iter::from_fn(|| calls.pop_front())
                .find_map(|it| it.call.send(()).ok().map(|()| (it.born, it.is_step)));
            // One edit may rest on two reads, and the first answer would age while the second waited. The last of a job's
            // steps would time out if each took a turn.
            let belong_together = |(born, is_step), next: &Waiter| match is_step && next.is_step {
                true => self.together < MOST_STEPS_TOGETHER,
                false => between(born, next.born) < TOGETHER && self.together < MOST_TOGETHER,
            };
            match calls.front() {
                None => (_, self.together) = (self.calls.remove(&key), 0),
                Some(next) if called.is_some_and(|called| belong_together(called, next)) => {
                    self.together += 1;
                    self.turns.insert(turn, key);
                }
                Some(_) => {
                    self.together = 0;
                    self.queue(key, now);
                }
            }
            if called.is_some() {
                return true;
            }
        }
        false
    }
}

fn between(earlier: Time, later: Time) -> Duration {
    Duration::from_micros((later - earlier).max(0) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The order in which calls get in. Each is a sponsor, a key and a stage, and they are made in this order.
    fn order(calls: &[(u8, u8, Stage)]) -> Vec<usize> {
        let mut line = Line::default();
        let mut waiting =
            Vec::from_iter(calls.iter().zip((0..).step_by(10_000)).map(|(&(sponsor, key, stage), born)| {
                line.join(
                    Party { sponsor: PublicKey([sponsor; 32]), key: PublicKey([key; 32]), is_step: false },
                    stage,
                    born,
                )
            }));
        let next =
            || line.call(1_000_000).and_then(|_| waiting.iter_mut().position(|it| it.try_recv().is_ok()));
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn sponsors_take_turns_and_then_their_keys() {
        let calls = [(1, 1), (1, 1), (1, 1), (1, 2), (1, 3), (2, 4), (2, 4)];
        assert_eq!(order(&calls.map(|(sponsor, key)| (sponsor, key, Stage::New))), [0, 5, 3, 6, 4, 1, 2]);
    }

    #[test]
    fn what_has_begun_goes_first_but_does_not_shut_out_the_rest() {
        let calls = [&[(1, 1, Stage::New)][..], &[(1, 2, Stage::Begun); 20]].concat();
        assert_eq!(order(&calls).iter().position(|&call| call == 0), Some(BEGUN_IN_A_ROW as usize));
    }

    #[test]
    fn a_few_calls_that_a_key_has_made_together_get_in_together() {
        let (mut line, party) = (Line::default(), |key| Party {
            sponsor: PublicKey([0; 32]),
            key: PublicKey([key; 32]),
            is_step: false,
        });
        let mut waiting = [1, 1, 1, 1, 1, 2].map(|key| line.join(party(key), Stage::New, 0));
        (0..5).for_each(|_| _ = line.call(1));
        assert_eq!(waiting.each_mut().map(|it| it.try_recv().is_ok()), [true, true, true, true, false, true]);
    }

    #[test]
    fn the_steps_that_a_job_has_under_way_get_in_on_one_turn() {
        let mut line = Line::default();
        let party = |key| Party { sponsor: PublicKey([0; 32]), key: PublicKey([key; 32]), is_step: key == 1 };
        let mut steps = Vec::from_iter((0..20).map(|at| line.join(party(1), Stage::New, at * 100_000)));
        let mut other = line.join(party(2), Stage::New, 1);
        (0..17).for_each(|_| _ = line.call(5_000_000));
        assert_eq!(steps.iter_mut().position(|it| it.try_recv().is_err()), Some(16));
        assert!(other.try_recv().is_ok());
    }

    #[test]
    fn a_call_that_has_given_up_takes_no_turn_and_is_forgotten() {
        let (mut line, party) =
            (Line::default(), Party { sponsor: PublicKey([1; 32]), key: PublicKey([2; 32]), is_step: false });
        drop(line.join(party, Stage::New, 0));
        assert_eq!(line.lead(party, Stage::New, 5000), Duration::from_millis(5));
        assert!(line.call(1).is_none() && line.is_empty() && line.sponsors.is_empty());
    }
}
