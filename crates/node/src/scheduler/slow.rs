//! How slow work takes its steps within the [budget](super::budget).

use ogv_core::{Result, fail};
use ogv_disk::blocking;
use ogv_net::{Lease, Need};
use ogv_view::Caller;
use tokio::time::{Instant, timeout};

use crate::scheduler::budget::Step;
use crate::scheduler::party::{Party, Rank};
use crate::scheduler::tuning::{ROOM_WAIT, SWEEP_WORK_BYTES};
use crate::scheduler::{Queue, Scheduler, errand};

impl Scheduler {
    /// Waits for a step of the call in hand. Only a read that has taken none can be refused, so no work is thrown away.
    pub async fn step(&self) -> Result<Step> {
        let party = Party::current();
        let step = errand::unless_abandoned(self.time.step(party));
        match party.rank {
            Rank::Deciding | Rank::Reading if !errand::has_begun() => in_time(step).await?,
            _ => step.await,
        }
        .inspect(|_| errand::begin())
    }

    /// Runs `job` as one step, off the threads that answer requests. It keeps its place until it ends, whatever becomes of its
    /// caller. It can [ask](ogv_view::go_on) whether that is still there. With `room`, it has the memory for a large answer.
    pub async fn slowly<T: Send + 'static>(
        &self,
        room: Option<Need>,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (queued, step) = (Instant::now(), self.step().await?);
        // Those who wait for a step hold no memory.
        let lease = match room {
            Some(need) => Some(self.room(need, SWEEP_WORK_BYTES).await?),
            None => None,
        };
        let (caller, called) = (Caller::default(), Instant::now());
        // To let fewer edits in would not shorten any other queue.
        let (door, work) =
            ((Party::current().rank == Rank::Landing).then(|| self.door.clone()), caller.work());
        let mut running = std::pin::pin!(blocking(move || {
            if let Some(door) = door {
                door.note(Queue::Turn, called - queued);
                door.note(Queue::Job, called.elapsed());
            }
            let _lease = lease;
            step.spend(|| work.run(job))
        }));
        match errand::unless_abandoned(&mut running).await {
            Ok(done) => done,
            // Its caller may hold a turn for it.
            Err(abandoned) => {
                drop(caller);
                running.await.and(Err(abandoned))
            }
        }
    }

    /// The same for the node's own upkeep.
    pub async fn gently<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        Party::UPKEEP.has(self.slowly(None, job)).await
    }

    /// For work on this thread that piles up in an overload. It waits for the budget and is charged, but holds no place.
    pub async fn within_budget<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        Ok(self.step().await?.spend_without_place(work).await)
    }

    /// Waits for the memory to build a large answer in. Sponsors take turns at that, and then their keys.
    pub async fn room_for_answer(&self, need: Need) -> Result<Lease> {
        let party = Party::current();
        let lease = async {
            let _first = match need {
                Need::Bulk => Some(self.next_for_room[party.rank as usize].step(party).await),
                _ => None,
            };
            self.budget.lease(need, SWEEP_WORK_BYTES).await
        };
        in_time(errand::unless_abandoned(lease)).await?
    }
}

async fn in_time<T>(wait: impl Future<Output = T>) -> Result<T> {
    match timeout(ROOM_WAIT, wait).await {
        Ok(done) => Ok(done),
        Err(_) => fail!(Overloaded, "too many long reads wait on this node"; "wait a moment and try again"),
    }
}
