//! How long work gives way to requests: it rests between its steps while they queue.
//!
//! A low priority would stop it in the middle of a step instead, with a file's lock or the table's in hand, and for as long
//! as anything else on the machine wanted the core. See `journal/busy-nodes.md`.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use ogv_core::Result;
use ogv_disk::{Account, blocking, is_repeatable};
use ogv_net::pause_until;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::scheduler::tuning::{
    BRIEF_REST, CALM_QUEUE, LONG_BACKLOG, LONGEST_REST, MOST_REST, PRESSED, TARGET,
};
use crate::scheduler::{Scheduler, Turn, Work};

impl Scheduler {
    /// Runs one step off the threads that answer requests, and then rests.
    pub async fn gently<T: Send + 'static>(&self, step: impl FnOnce() -> T + Send + 'static) -> T {
        // Its time would differ from run to run.
        if is_repeatable() {
            return step();
        }
        let account = Account::default();
        let (done, used) = blocking(move || (account.charge(step), account.sum())).await;
        pause_until(Instant::now() + rest(used, self.door.queue_delay())).await;
        done
    }

    /// The same for work that piles up in an overload, such as lists and telling of held changes. All of a kind
    /// shares one rest, so that it takes a small part of a pressed node, however much of it waits.
    pub async fn giving_way<T>(
        &self,
        kind: Yielding,
        patience: Patience,
        work: impl Future<Output = T>,
    ) -> T {
        if !self.is_pressed() {
            return work.await;
        }
        let (account, mut work) = (Account::default(), pin!(work));
        let done = poll_fn(|cx| account.charge(|| work.as_mut().poll(cx))).await;
        self.rest_after(kind, patience, account.sum()).await;
        done
    }

    /// The same, for work that has measured itself, and so is counted with its call too.
    pub async fn give_way_for(&self, kind: Yielding, patience: Patience, used: Duration) {
        if self.is_pressed() {
            self.rest_after(kind, patience, used).await;
        }
    }

    async fn rest_after(&self, kind: Yielding, patience: Patience, used: Duration) {
        // New work has passed the door on one turn, though it costs many. News is owed, and a watcher who gets none
        // has to work it out.
        let backlog = if matches!(kind, Yielding::News | Yielding::CatchUp) {
            Duration::ZERO
        } else {
            self.door.delay()
        };
        let rest = rest(used, self.door.queue_delay() + backlog);
        let rest = if backlog < LONG_BACKLOG { rest } else { 2 * rest };
        pause_until(self.rests[kind as usize].book(rest, patience)).await;
    }

    pub async fn turn_if_pressed(&self, work: Work) -> Result<Option<Turn<'_>>> {
        Ok(if self.is_pressed() { Some(self.turn(work).await?) } else { None })
    }

    /// This outlasts the queue, or all that has given way would be let loose at once.
    fn is_pressed(&self) -> bool {
        let has_queue = || self.is_overloaded() || self.door.queue_delay().as_secs_f64() > CALM_QUEUE;
        !is_repeatable() && (self.rests.iter().any(SharedRest::is_recent) || has_queue())
    }
}

/// The kinds of work that give way. Each has a rest of its own, so that none starves another.
#[derive(Clone, Copy)]
pub enum Yielding {
    News,
    Lists,
    CatchUp,
    Sweeps,
}

/// How long a piece of work gives way.
#[derive(Clone, Copy)]
pub enum Patience {
    Endless,
    Until(Instant),
}

impl Patience {
    /// Take it before waiting for a turn. Those ahead in the queue then run out of patience first, so their rests do not
    /// add up.
    pub fn brief() -> Self {
        Self::Until(Instant::now() + BRIEF_REST)
    }
}

pub type Rests = [SharedRest; Yielding::Sweeps as usize + 1];

pub struct SharedRest {
    ends: Mutex<Option<Instant>>,
    lanes: u32,
}

impl SharedRest {
    pub fn new(cores: usize) -> Self {
        Self { ends: Mutex::default(), lanes: cores.div_ceil(2) as u32 }
    }

    /// When a piece of work may go on that would `rest` for so long on one core.
    fn book(&self, rest: Duration, patience: Patience) -> Instant {
        let (now, mut ends) = (Instant::now(), self.ends.lock());
        let begins = ends.map_or(now, |ends| ends.max(now));
        let end = match patience {
            _ if rest.is_zero() => return now,
            Patience::Endless => begins + rest / self.lanes,
            Patience::Until(end) => end.clamp(now, begins + rest / self.lanes),
        };
        *ends = Some(begins.max(end));
        end
    }

    fn is_recent(&self) -> bool {
        self.ends.lock().is_some_and(|ends| ends.elapsed() < PRESSED)
    }
}

/// After a step that `used` so much processor time. Time that it only waited for a core does not count.
fn rest(used: Duration, queue: Duration) -> Duration {
    let pressure = (queue.as_secs_f64() - CALM_QUEUE) / (TARGET - CALM_QUEUE);
    used.mul_f64(MOST_REST * pressure.clamp(0.0, 1.0)).min(LONGEST_REST)
}

#[test]
fn work_rests_only_while_requests_queue_and_never_for_long() {
    let ms = Duration::from_millis;
    assert_eq!([0, 3, 30, 5000].map(|queue| rest(ms(10), ms(queue))), [0, 0, 90, 90].map(ms));
    assert_eq!(rest(ms(60_000), ms(20)), LONGEST_REST);
}

#[tokio::test(start_paused = true)]
async fn the_rests_of_all_work_that_gives_way_add_up() {
    let (ms, shared, now) = (Duration::from_millis, SharedRest::new(4), Instant::now());
    assert_eq!([90, 0, 10].map(|rest| shared.book(ms(rest), Patience::Endless) - now), [45, 0, 50].map(ms));
    assert!(shared.is_recent());
    tokio::time::sleep(PRESSED + ms(50)).await;
    assert!(!shared.is_recent());
}

#[tokio::test(start_paused = true)]
async fn impatient_work_neither_waits_for_a_long_rest_nor_changes_it() {
    let (shared, now) = (SharedRest::new(1), Instant::now());
    let book = |patience| shared.book(5 * BRIEF_REST, patience) - now;
    let ends = [Patience::brief(), Patience::Endless, Patience::brief(), Patience::Endless].map(book);
    assert_eq!(ends, [1, 6, 1, 11].map(|times| times * BRIEF_REST));
}
