//! The budget for slow work: how much of it runs at once, whose is next, and how much processor time it gets.
//!
//! Reads of the past cost more the later they are, so they must not be what makes a node late. Each [`Rank`] has places of its
//! own, so none of them holds a place that a landing needs. While requests queue, each but the landings' also has a fixed
//! share of the cores, and a step begins only once the earlier ones are paid for. Otherwise it may use all that is idle.
//!
//! A low priority would stop a step in its middle instead, with a file's lock or the table's in hand.
//! See `journal/one-budget-for-the-past.md`.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ogv_disk::{Account, is_repeatable};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::scheduler::fair::Fair;
use crate::scheduler::party::{Party, Rank};
use crate::scheduler::tuning::*;

pub struct Budget {
    lanes: [Arc<Lane>; Rank::ALL.len()],
    cores: usize,
}

/// Some places, and those who wait for one.
pub struct Lane(Mutex<State>);

struct State {
    free: usize,
    waiting: Fair<(Party, oneshot::Sender<Step>)>,
    /// How many cores its steps may use, and until when that is believed.
    limit: Option<(f64, Instant)>,
    /// The steps so far are paid for by then.
    paid: Instant,
    /// Whether a task waits for that.
    has_timer: bool,
    used: Duration,
}

/// A place, until it is dropped.
pub struct Step {
    lane: Arc<Lane>,
    party: Party,
    began: Instant,
    account: Account,
}

impl Budget {
    pub fn new(cores: usize) -> Self {
        let places = |rank| match rank {
            Rank::Landing => LANDING_PLACES,
            Rank::Deciding => DECIDING_PLACES.max(2 * cores).min(LANDING_PLACES),
            Rank::Reading => (3 * cores / 4).max(2),
            Rank::Upkeep => UPKEEP_PLACES,
        };
        Self { lanes: Rank::ALL.map(|rank| Lane::new(places(rank))), cores }
    }

    /// Requests have lately queued for so long, and new ones have waited in a `line` at the door, on cores that were `busy` for
    /// this share of the time. A line beside idle cores has another cause, such as a slow disk.
    pub fn steer(&self, queue: Duration, line: Duration, busy: f64) {
        let (queue, deciding) = if busy < FULL_CORES { (queue, 1.0) } else { (queue + line, DECIDING_SHARE) };
        let pressure = ((queue.as_secs_f64() - CALM_QUEUE) / (TARGET - CALM_QUEUE)).clamp(0.0, 1.0);
        for (lane, share) in self.lanes.iter().zip([1.0, deciding, READING_SHARE, UPKEEP_SHARE]) {
            let cores = Some(share.powf(pressure)).filter(|&it| it < 1.0).map(|it| it * self.cores as f64);
            lane.0.lock().limit = cores.map(|cores| (cores, Instant::now() + LIMIT_KEPT));
        }
    }

    pub async fn step(&self, party: Party) -> Step {
        self.lanes[party.rank as usize].step(party).await
    }

    /// The processor time that the steps of a rank have taken.
    pub fn used(&self, rank: Rank) -> Duration {
        self.lanes[rank as usize].0.lock().used
    }
}

impl Lane {
    pub fn new(places: usize) -> Arc<Self> {
        let (waiting, paid, used) = (Fair::default(), Instant::now(), Duration::ZERO);
        Arc::new(Self(Mutex::new(State { free: places, waiting, limit: None, paid, has_timer: false, used })))
    }

    pub async fn step(self: &Arc<Self>, party: Party) -> Step {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.waiting.push(party, (party, sender));
            self.call_next(state);
        }
        receiver.await.expect("whoever waits is called")
    }

    fn call_next(self: &Arc<Self>, mut state: MutexGuard<State>) {
        let (began, mut called) = (Instant::now(), Vec::new());
        while state.free > 0
            && state.paid <= began + OVERDRAFT
            && let Some((party, sender)) = state.waiting.pop()
        {
            if !sender.is_closed() {
                state.free -= 1;
                called.push((sender, Step { lane: self.clone(), party, began, account: Account::default() }));
            }
        }
        if state.free > 0 && !state.waiting.is_empty() && !std::mem::replace(&mut state.has_timer, true) {
            let (lane, due) = (self.clone(), state.paid - OVERDRAFT);
            tokio::spawn(async move {
                sleep_until(due).await;
                let mut state = lane.0.lock();
                state.has_timer = false;
                lane.call_next(state);
            });
        }
        // A step that is not taken locks the state as it is dropped.
        drop(state);
        called.into_iter().for_each(|(sender, step)| drop(sender.send(step)));
    }

    fn charge(&self, party: Party, began: Instant, used: Duration) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.used += used;
        state.waiting.charge(party, used.max(LEAST_STEP));
        if let Some((cores, _)) = state.limit.filter(|(_, until)| now < *until) {
            state.paid = (state.paid.max(began) + used.div_f64(cores)).min(now + LONGEST_DEBT);
        }
        state
    }
}

impl Step {
    /// Counts the processor time of `work`, and of the jobs that it gives to other threads.
    pub fn spend<T>(&self, work: impl FnOnce() -> T) -> T {
        self.account.charge(work)
    }

    /// The same for a future, which must take no other step, as that might wait for this one's place.
    pub async fn spend_on<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|cx| self.spend(|| work.as_mut().poll(cx))).await
    }

    /// The same for a future that may. It gives up the place first.
    pub async fn spend_without_place<T>(mut self, work: impl Future<Output = T>) -> T {
        let (lane, party, began) = (self.lane.clone(), self.party, self.began);
        let (account, mut work) = (std::mem::take(&mut self.account), pin!(work));
        drop(self);
        let done = poll_fn(|cx| account.charge(|| work.as_mut().poll(cx))).await;
        drop(lane.charge(party, began, time_of(&account)));
        done
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        let mut state = self.lane.charge(self.party, self.began, time_of(&self.account));
        state.free += 1;
        self.lane.call_next(state);
    }
}

/// Real time must not steer a run that is to be repeatable.
fn time_of(account: &Account) -> Duration {
    let is_real = tokio::runtime::Handle::try_current().is_ok() && !is_repeatable();
    if is_real { account.sum() } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    fn party(rank: Rank) -> Party {
        Party { rank, ..Party::default() }
    }

    /// How many of 8 cores a rank gets for 100 callers with steps of 10 ms, while requests `queue`.
    async fn cores_of(rank: Rank, [queue, line]: [u64; 2], busy: f64) -> f64 {
        let (budget, step, end) =
            (Budget::new(8), Duration::from_millis(10), Instant::now() + 20 * LIMIT_KEPT);
        let call = async || {
            while Instant::now() < end {
                let taken = budget.step(party(rank)).await;
                budget.steer(Duration::from_millis(queue), Duration::from_millis(line), busy);
                sleep(step).await;
                drop(taken.lane.charge(taken.party, taken.began, step));
            }
        };
        let began = Instant::now();
        join_all((0..100).map(|_| call())).await;
        budget.used(rank).div_duration_f64(began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn the_past_gets_a_fixed_share_of_a_pressed_node_and_what_is_idle_of_any_other() {
        for (rank, queue, busy, cores) in [
            (Rank::Reading, [100, 0], 1.0, 1.5..1.7),
            (Rank::Reading, [0, 0], 1.0, 5.0..6.1),
            (Rank::Reading, [0, 100], 1.0, 1.5..1.7),
            (Rank::Reading, [0, 100], 0.5, 5.0..6.1),
            (Rank::Upkeep, [100, 0], 1.0, 0.7..0.9),
            (Rank::Deciding, [100, 0], 1.0, 3.8..4.2),
            (Rank::Deciding, [100, 0], 0.5, 8.0..16.1),
            (Rank::Landing, [100, 0], 1.0, 8.0..32.1),
        ] {
            let got = cores_of(rank, queue, busy).await;
            assert!(cores.contains(&got), "{rank:?} got {got} cores at {queue:?} ms and {busy}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_rank_waits_for_the_places_or_the_debts_of_another() {
        for full in Rank::ALL {
            let budget = Budget::new(8);
            budget.steer(Duration::from_secs(1), Duration::ZERO, 1.0);
            let _taken = Vec::from_iter(std::iter::from_fn(|| budget.step(party(full)).now_or_never()));
            drop(budget.lanes[full as usize].charge(party(full), Instant::now(), Duration::from_secs(60)));
            for rank in Rank::ALL {
                assert_eq!(budget.step(party(rank)).now_or_never().is_some(), rank != full);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_huge_step_holds_up_the_others_only_briefly() {
        let (budget, began) = (Budget::new(8), Instant::now());
        budget.steer(Duration::from_secs(1), Duration::ZERO, 1.0);
        drop(budget.lanes[Rank::Reading as usize].charge(
            party(Rank::Reading),
            began,
            Duration::from_secs(60),
        ));
        budget.step(party(Rank::Reading)).await;
        assert_eq!(began.elapsed(), LONGEST_DEBT - OVERDRAFT);
    }
}
