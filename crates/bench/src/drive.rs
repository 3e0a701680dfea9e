//! Makes the load: each client takes the next arrival that nobody has begun, and waits until it is due. An
//! arrival that finds no client free goes to a busy one, up to a bound.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ogv_core::Result;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::agent::Agent;
use crate::failure::Failure;
use crate::load::Shape;
use crate::record::{Count, Timing};
use crate::run::{Outcome, Run};
use crate::schedule::{Arrival, Schedule};
use crate::{arbiters, beside, checkout, held, hot, inspect, land};

/// After the end of the load, how long a backlog may still be begun, and how long it has to land.
const TO_BEGIN: Duration = Duration::from_secs(1);
const TO_LAND: Duration = Duration::from_secs(20);
const CHECKOUTS_AT_ONCE: usize = 32;
/// How long a slow author thinks, in seconds.
const THOUGHT: Range<f64> = 1.0..30.0;

type Arrivals = Arc<Mutex<Peekable<Schedule>>>;

/// Returns when every operation has landed, failed or been missed.
pub async fn drive(run: &Arc<Run>) {
    let (load, mut tasks) = (&run.load, JoinSet::new());
    let seed = |lane: u32| load.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ u64::from(lane);
    let lane_of = |&who: &usize| {
        let Agent { number, region, .. } = run.agents[who];
        (number < load.hot_agents, load.is_slow(number), region)
    };
    let mut everyone = Vec::from_iter(0..run.agents.len());
    everyone.sort_by_key(lane_of);
    for lane in everyone.chunk_by(|a, b| lane_of(a) == lane_of(b)) {
        let (is_hot, is_slow, _) = lane_of(&lane[0]);
        let each = match is_hot {
            true => load.hot_rate / f64::from(load.hot_agents),
            false => (load.rate - load.hot_rate) / f64::from(load.clients - load.hot_agents),
        };
        let schedule =
            Schedule::new(seed(run.agents[lane[0]].number), each * lane.len() as f64, load.seconds, !is_hot);
        tasks.spawn(count_due(run.clone(), schedule.clone()));
        if is_slow {
            tasks.spawn(think(run.clone(), lane.to_vec(), schedule));
            continue;
        }
        let schedule = Arc::new(Mutex::new(schedule.peekable()));
        // An appender waits for its line to be in the tree, so its next would not be independent.
        if matches!(load.shape, Shape::Peak | Shape::Fleet) || load.shape == Shape::Append && !is_hot {
            tasks.spawn(overlap(run.clone(), lane.to_vec(), schedule.clone()));
        }
        for &who in lane {
            let Agent { number, thread, .. } = &run.agents[who];
            match load.shape {
                Shape::Simple => tasks.spawn_on(unpaced(run.clone(), who, seed(*number)), thread),
                _ => tasks.spawn_on(paced(run.clone(), who, schedule.clone()), thread),
            };
        }
    }
    let rate = load.checkouts_per_s * run.agents.len() as f64 / f64::from(load.clients);
    let schedule = Schedule::new(!seed(run.agents[0].number), rate, load.seconds, false);
    let schedule = Arc::new(Mutex::new(schedule.peekable()));
    for _ in 0..CHECKOUTS_AT_ONCE {
        tasks.spawn(check_out(run.clone(), schedule.clone()));
    }
    if load.checkouts_per_s > 0.0 {
        tasks.spawn(checkout::note_cuts(run.clone(), seed(u32::MAX - run.agents[0].number)));
    }
    for (who, arbiter) in run.arbiters.agents.iter().enumerate() {
        for hand in 0..u64::from(load.in_flight) {
            let seed = seed(arbiter.number).rotate_left(8) ^ hand;
            tasks.spawn_on(arbiters::arbitrate(run.clone(), who, seed), &arbiter.thread);
        }
    }
    if run.is_first() {
        let run = run.clone();
        tasks.spawn(async move {
            let inspected = in_time(&run, inspect::inspect(&run).map(Ok)).await;
            run.note("asking about the whole repository", inspected);
        });
    }
    if let Some(work) = load.beside.filter(|_| run.is_first()) {
        tasks.spawn(beside::repeat(run.clone(), work));
    }
    tasks.join_all().await;
    sleep_until(run.end).await;
}

async fn next(run: &Run, schedule: &Arrivals) -> Option<Arrival> {
    let arrival = schedule.lock().next()?;
    sleep_until(run.start + arrival.due).await;
    Some(arrival)
}

async fn paced(run: Arc<Run>, who: usize, schedule: Arrivals) {
    while let Some(Arrival { due, pair, mut rng }) = next(&run, &schedule).await {
        operate(&run, who, run.start + due, pair, &mut rng).await;
    }
}

/// Gives overdue arrivals to busy clients, in turn. A free client takes its arrival ahead of time, so there are
/// none while any is free. Each is made from its own reads, and names no operation that is still in flight.
async fn overlap(run: Arc<Run>, lane: Vec<usize>, schedule: Arrivals) {
    let mut spare = VecDeque::from(lane.repeat(run.load.in_flight as usize - 1));
    let mut begun = JoinSet::new();
    loop {
        let ended = if spare.is_empty() { begun.join_next().await } else { begun.try_join_next() };
        spare.extend(ended.map(|who| who.expect("a task of the benchmark does not panic")));
        let Some(&who) = spare.front() else { break };
        let Some(due) = schedule.lock().peek().map(|next| next.due) else { break };
        let Some(Arrival { due, pair, mut rng }) =
            schedule.lock().next_if(|next| next.due <= run.start.elapsed())
        else {
            sleep_until(run.start + due).await;
            continue;
        };
        spare.pop_front();
        let (thread, run) = (&run.agents[who].thread, run.clone());
        let operation = async move {
            operate(&run, who, run.start + due, pair, &mut rng).await;
            who
        };
        begun.spawn_on(operation, thread);
        tokio::task::consume_budget().await;
    }
    begun.join_all().await;
}

/// Gives arrivals to slow authors in turn, however many each has in hand. An arrival is when the write is due, and
/// its reads come earlier. Early in a run, thoughts are shortened in proportion, so that none begins before the start.
async fn think(run: Arc<Run>, lane: Vec<usize>, schedule: Schedule) {
    let (mut begun, longest) = (JoinSet::new(), Duration::from_secs_f64(THOUGHT.end));
    for (Arrival { due, pair, mut rng }, &who) in schedule.zip(lane.iter().cycle()) {
        sleep_until(run.start + due.saturating_sub(longest)).await;
        let thought = due.min(longest).mul_f64(rng.gen_range(THOUGHT) / THOUGHT.end);
        let (thread, run) = (&run.agents[who].thread, run.clone());
        let operation = async move {
            sleep_until(run.start + (due - thought)).await;
            Box::pin(operate(&run, who, run.start + due, pair, &mut rng)).await;
        };
        begun.spawn_on(operation, thread);
        while let Some(ended) = begun.try_join_next() {
            ended.expect("a task of the benchmark does not panic");
        }
    }
    begun.join_all().await;
}

/// Counts each slice's arrivals as it begins, from a copy of their schedule.
async fn count_due(run: Arc<Run>, schedule: Schedule) {
    let (mut arrivals, width) = (schedule.peekable(), Duration::from_secs(run.slice_seconds.into()));
    let mut counted = Duration::ZERO;
    while arrivals.peek().is_some() {
        sleep_until(run.start + counted).await;
        counted += width;
        let within = std::iter::from_fn(|| arrivals.next_if(|next| next.due < counted));
        let due = within.map(|next| 1 + u64::from(next.pair)).sum();
        run.slice().add(Count::Due, due);
    }
}

async fn unpaced(run: Arc<Run>, who: usize, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    sleep_until(run.start).await;
    while Instant::now() < run.end {
        operate(&run, who, Instant::now(), false, &mut rng).await;
        tokio::task::consume_budget().await;
    }
}

async fn operate(run: &Arc<Run>, who: usize, due: Instant, pair: bool, rng: &mut SmallRng) {
    let (agent, now) = (&run.agents[who], Instant::now());
    let is_hot = agent.number < run.load.hot_agents;
    let (appends, mut appended) = (is_hot && run.load.shape == Shape::Append, None);
    let outcome = if now > run.end + TO_BEGIN {
        Outcome::Missed
    } else {
        run.time(Timing::Waiting, now - due);
        let work = std::pin::pin!(async {
            // The rarer kinds are boxed, to keep each client's task small.
            match () {
                () if appends => Box::pin(hot::append(run, who, due, rng)).await.map(|(done, landed)| {
                    appended = Some(landed);
                    done
                }),
                () if is_hot => Box::pin(hot::edit(run, who, due, rng)).await,
                () if pair => Box::pin(land::pair(run, who, due, rng)).await,
                () => land::ordinary(run, who, due, rng).await,
            }
        });
        in_time(run, work).await.map_or_else(Outcome::Failed, Outcome::Landed)
    };
    for outcome in std::iter::repeat_n(outcome, 1 + usize::from(pair)) {
        run.finish(agent.region, is_hot, due, outcome);
    }
    if let Some(landed) = appended {
        run.note("an append", in_time(run, Box::pin(held::await_append(run, who, &landed))).await);
        run.time(Timing::Appended, due.elapsed());
    }
}

async fn check_out(run: Arc<Run>, schedule: Arrivals) {
    while let Some(Arrival { due, mut rng, .. }) = next(&run, &schedule).await {
        run.note("a checkout", in_time(&run, checkout::checkout(&run, run.start + due, &mut rng)).await);
    }
}

async fn in_time<T>(run: &Run, work: impl Future<Output = Result<T>>) -> Result<T, Failure> {
    Ok(timeout_at(run.end + TO_LAND, work).await.map_err(|_| Failure::Unfinished)??)
}
