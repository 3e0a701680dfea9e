//! What a client has lately seen of a node, and when a call that it has not answered may go elsewhere too.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use ogv_net::HEDGE_DELAY;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Before hedging a call that is slow by nature, or one that a node is merely slow with.
pub(crate) const LONG_DELAY: Duration = Duration::from_secs(2);
/// How long a silent node is tried last. By then its link has noticed if it is frozen or cut off.
const SUSPICION: Duration = Duration::from_secs(2);
/// After that, or after a refusal, one call in this long tries the node, until it answers.
const PROBE: Duration = Duration::from_millis(100);
/// Clients return over this long to a node that was away, as it has to check their keys and fill its cache.
const RETURN: Duration = Duration::from_secs(5);
/// How long it is believed that a node is slow or busy.
pub(crate) const MEMORY: Duration = Duration::from_secs(1);
/// Between two looks at a node that holds a call.
const WATCH: Duration = Duration::from_millis(25);

/// Of a node's reads, or of its writes.
#[derive(Default)]
pub(crate) struct Liveness(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    answered: Option<Instant>,
    /// Since when, and until the next probe.
    suspected: Option<(Instant, Instant)>,
    returned: Option<Instant>,
    /// A moving average, and when it last moved.
    latency: Option<(Duration, Instant)>,
}

impl Liveness {
    /// Any answer clears a node.
    pub(crate) fn note_answer(&self) {
        let (mut seen, now) = (self.0.lock(), Instant::now());
        seen.answered = Some(now);
        if seen.suspected.take().is_some_and(|(since, _)| now - since > MEMORY) {
            seen.returned = Some(now);
        }
    }

    pub(crate) fn note_latency(&self, time: Duration) {
        let average = self.latency().map_or(time, |old| (31 * old + time.min(2 * old)) / 32);
        self.0.lock().latency = Some((average, Instant::now()));
    }

    pub(crate) fn latency(&self) -> Option<Duration> {
        self.0.lock().latency.filter(|(_, at)| at.elapsed() < MEMORY).map(|(average, _)| average)
    }

    pub(crate) fn suspect(&self) {
        self.suspect_for(SUSPICION);
    }

    /// It cannot be reached, or is catching up. Finding that out again costs a call no time.
    pub(crate) fn note_absence(&self) {
        self.suspect_for(PROBE);
    }

    fn suspect_for(&self, time: Duration) {
        let (mut seen, now) = (self.0.lock(), Instant::now());
        seen.suspected = Some((seen.suspected.map_or(now, |(since, _)| since), now + time));
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.0.lock().suspected.is_some()
    }

    /// Whether a call by the client with this `lot`, from 0 to 1, should try others first.
    pub(crate) fn is_avoided(&self, lot: f64) -> bool {
        let seen = &mut *self.0.lock();
        match &mut seen.suspected {
            Some((_, probe)) if *probe <= Instant::now() => {
                *probe = Instant::now() + PROBE;
                false
            }
            Some(_) => true,
            None => {
                seen.returned.take_if(|returned| returned.elapsed() > RETURN);
                seen.returned.is_some_and(|returned| returned.elapsed() < RETURN.mul_f64(lot))
            }
        }
    }

    /// How long it has answered nothing, as far as the calls since `asked` tell.
    pub(crate) fn silence(&self, asked: Instant) -> Duration {
        self.0.lock().answered.map_or(asked, |answered| answered.max(asked)).elapsed()
    }
}

/// Keeps hedges against nodes that are slow but answering to one read in twenty, as more would turn
/// an overload into a collapse. Hedges against silent nodes are free.
pub(crate) struct HedgeBudget(AtomicU32);

impl HedgeBudget {
    const PRICE: u32 = 20;
    const FULL: u32 = 200 * Self::PRICE;

    pub(crate) fn earn(&self) {
        if self.0.load(Relaxed) < Self::FULL {
            self.0.fetch_add(1, Relaxed);
        }
    }

    pub(crate) fn spend(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(Self::PRICE)).is_ok()
    }
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self(Self::FULL.into())
    }
}

/// Returns once a hedge that was `due` may go: when an earlier attempt has `failed`, when `may_go`, or after
/// [`LONG_DELAY`]. A node that froze with many calls in hand looks merely slow at first, so it is watched.
pub(crate) async fn hold(mut due: Instant, failed: &AtomicBool, may_go: impl Fn() -> bool) {
    let deadline = Instant::now() + LONG_DELAY;
    while !failed.load(Relaxed) && Instant::now() < deadline {
        // After a pause of this process, the answers may be waiting to be read.
        if due.elapsed() < HEDGE_DELAY / 4 && may_go() {
            return;
        }
        due = Instant::now() + WATCH;
        sleep(WATCH).await;
    }
}
