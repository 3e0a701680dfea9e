//! The generator's threads. Each has a crew of clients with their connections, and no task moves between threads.
//!
//! A pool that shares out tasks wakes a thread for nearly every step, and runs it where its data is not. That took
//! three tenths of the generator's time: see `journal/a-cheaper-client.md`.

use ogv_core::Result;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

use crate::load::{Load, Shape};

/// So many operations a second keep a thread about half busy.
const RATE_PER_THREAD: f64 = 1200.0;
/// The same for writers that never pause.
const WRITERS_PER_THREAD: f64 = 8.0;
/// What an edit of the hot file costs more than another, with its share of decisions.
const HOT_SURCHARGE: f64 = 4.0;
/// Likewise for a change that edits the lock file, times the share of operations that change several files.
const LOCK_SURCHARGE: f64 = 20.0 * 0.08;
/// A process with only some of the clients has a machine to itself, and pays over twice as much for a real network.
/// See `journal/full-load-on-separate-machines.md`.
const APART: f64 = 2.5;

/// Enough threads for so many of the load's clients, but no more than the process has workers.
pub fn threads(load: &Load, clients: usize) -> Result<Vec<Handle>> {
    // They are kept, as a connection that was first used on one lives there, and may serve a later run.
    static STARTED: Mutex<Vec<Handle>> = Mutex::new(Vec::new());
    let paced = (load.rate + HOT_SURCHARGE * load.hot_rate) / RATE_PER_THREAD;
    let for_all = match load.shape {
        Shape::Simple => f64::from(load.clients) / WRITERS_PER_THREAD,
        Shape::Fleet => 2.0 * (paced + LOCK_SURCHARGE * load.lock_share * load.rate / RATE_PER_THREAD),
        Shape::Peak | Shape::Append => paced,
    };
    let share = clients as f64 / f64::from(load.clients);
    let needed = (for_all * share * if share < 1.0 { APART } else { 1.0 }).ceil() as usize;
    let needed = std::env::var("LAB_CREW").map_or(needed, |it| it.parse().unwrap());
    let (count, mut started) = (needed.clamp(1, Handle::current().metrics().num_workers()), STARTED.lock());
    while started.len() < count {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, thread) = (runtime.handle().clone(), std::thread::Builder::new().name("crew".into()));
        thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        started.push(handle);
    }
    Ok(started[..count].to_vec())
}
