//! What a client has lately seen of a node.

use std::time::Duration;

use ogv_net::Pulse;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::{LATE, MEMORY, PING_WAIT, PROBE, RETURN, SUSPICION};

/// Of a node's reads, or of its writes.
#[derive(Default)]
pub(crate) struct Health(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    answered: Option<Instant>,
    /// Since when, and until the next probe.
    suspected: Option<(Instant, Instant)>,
    returned: Option<Instant>,
    pulse: Option<Pulse>,
    /// When it left a ping unanswered, unless it has answered since.
    fell_silent: Option<Instant>,
    /// A moving average, and when it last moved.
    latency: Option<(Duration, Instant)>,
}

impl Health {
    /// Any answer clears a node.
    pub(crate) fn note_answer(&self) {
        let (mut seen, now) = (self.0.lock(), Instant::now());
        seen.answered = Some(now);
        if let Some(since) = seen.fell_silent.take() {
            let pulse = seen.pulse.get_or_insert(Pulse::new(PING_WAIT));
            pulse.note(pulse.grace(now) + (now - since), now);
        }
        if seen.suspected.take().is_some_and(|(since, _)| now - since > MEMORY) {
            seen.returned = Some(now);
        }
    }

    pub(crate) fn note_latency(&self, time: Duration) {
        // An old average says little, but a client that calls seldom has no other.
        let share = if self.latency().is_some() { 16 } else { 2 };
        let average = self.usual().map_or(time, |old| ((share - 1) * old + time.min(2 * old + LATE)) / share);
        let (mut seen, now) = (self.0.lock(), Instant::now());
        seen.latency = Some((average, now));
        // A slow call may only have been a large one, so it is left to false alarms to lengthen the grace further.
        let late = time.saturating_sub(average).min(PING_WAIT);
        seen.pulse.get_or_insert(Pulse::new(PING_WAIT)).note(late, now);
    }

    /// How late a sign of life may be.
    pub(crate) fn grace(&self) -> Duration {
        self.0.lock().pulse.map_or(PING_WAIT, |pulse| pulse.grace(Instant::now()))
    }

    pub(crate) fn latency(&self) -> Option<Duration> {
        self.0.lock().latency.filter(|(_, at)| at.elapsed() < MEMORY).map(|(average, _)| average)
    }

    /// How long its calls take, however long ago that was.
    pub(crate) fn usual(&self) -> Option<Duration> {
        self.0.lock().latency.map(|(average, _)| average)
    }

    /// It has not answered a ping.
    pub(crate) fn note_silence(&self) {
        self.0.lock().fell_silent.get_or_insert_with(Instant::now);
        self.suspect();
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
