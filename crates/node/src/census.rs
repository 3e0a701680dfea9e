//! Counts a node's calls by kind, with how they ended, how long they took and the processor time that they used.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ogv_core::api::CallFigures;
use ogv_disk::Account;
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

/// Reading a thread's clock is a system call. So past the first calls of a kind, only one in so many is charged,
/// and stands for that many. Each pair is a number of calls, and the share from then on.
const SAMPLED: [(u64, u64); 3] = [(8192, 31), (1024, 7), (0, 1)];

#[derive(Default)]
pub struct Census(RwLock<BTreeMap<&'static str, Arc<Kind>>>);

#[derive(Default)]
struct Kind {
    begun: AtomicU64,
    figures: Mutex<CallFigures>,
}

#[derive(Clone, Copy)]
pub enum Ending {
    Answered,
    /// Because of overload.
    PutOff,
    Failed,
    /// Its caller has gone.
    Abandoned,
}

/// One call, which is counted when this is dropped.
pub struct Entry {
    kind: Arc<Kind>,
    arrived: Instant,
    /// With how many calls it stands for.
    account: Option<(Account, u64)>,
    ending: Ending,
}

impl Census {
    pub fn begin(&self, name: &'static str, arrived: Instant) -> Entry {
        let known = self.0.read().get(name).cloned();
        let kind = known.unwrap_or_else(|| self.0.write().entry(name).or_default().clone());
        let number = kind.begun.fetch_add(1, Relaxed);
        let weight = SAMPLED.iter().find(|(from, _)| number >= *from).map(|&(_, weight)| weight);
        let weight = weight.filter(|&weight| number.is_multiple_of(weight) && !ogv_disk::is_repeatable());
        Entry {
            kind,
            arrived,
            account: weight.map(|weight| (Account::default(), weight)),
            ending: Ending::Abandoned,
        }
    }

    pub fn figures(&self) -> BTreeMap<String, CallFigures> {
        self.0.read().iter().map(|(&name, kind)| (name.into(), kind.figures.lock().clone())).collect()
    }
}

impl Entry {
    /// Charges `work` to this call.
    pub async fn charge<F: Future>(&self, mut work: Pin<&mut F>) -> F::Output {
        match &self.account {
            Some((account, _)) => poll_fn(|cx| account.charge(|| work.as_mut().poll(cx))).await,
            None => work.await,
        }
    }

    pub fn end(mut self, ending: Ending) {
        self.ending = ending;
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let (micros, mut figures) = (self.arrived.elapsed().as_micros() as u64, self.kind.figures.lock());
        match self.ending {
            Ending::Answered => {
                figures.answered[CallFigures::BOUNDS_MICROS.partition_point(|&bound| bound < micros)] += 1;
                figures.micros += micros;
            }
            Ending::PutOff => figures.put_off += 1,
            Ending::Failed => figures.failed += 1,
            Ending::Abandoned => figures.abandoned += 1,
        }
        if let Some((account, weight)) = &self.account {
            figures.cpu_micros += weight * account.sum().as_micros() as u64;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn calls_are_counted_by_kind_ending_and_time() {
    let census = Census::default();
    let [slow, refused, abandoned, save] =
        ["read", "read", "read", "save"].map(|kind| census.begin(kind, Instant::now()));
    save.end(Ending::Answered);
    tokio::time::advance(std::time::Duration::from_millis(3)).await;
    slow.end(Ending::Answered);
    refused.end(Ending::PutOff);
    drop(abandoned);
    let figures = census.figures();
    let (read, save) = (&figures["read"], &figures["save"]);
    assert_eq!((read.calls(), read.put_off, read.abandoned, read.micros), (3, 1, 1, 3000));
    assert_eq!([read, save].map(|it| it.quantile_micros(0.99)), [5000, 100]);
}
