//! How many calls a node may have in hand before new work has to wait.
//!
//! There is no bound until calls have long had to queue for the processor, or [landings](super::landings) have long been
//! late. The window then shrinks while either is past its target, and grows while neither is. Calls that only wait, as for
//! another region, make it grow.
//!
//! When other programs have the cores, even an idle thread is slow to start. Fewer calls would not shorten that wait, so
//! it counts only as far as the node's threads have work. Nor would they shorten a stall of the view or of slow work, so
//! with idle threads a queue for those counts only once it has lasted.
//!
//! A queue outlasts its cause. So once the door lets in far less than it usually does, the window waits for the effect.

use std::time::Duration;

use tokio::time::Instant;

use crate::scheduler::landings::Landings;
use crate::scheduler::occupancy::Busy;
use crate::scheduler::pressure::Pressure;
use crate::scheduler::tuning::*;

pub struct Window {
    size: Option<f64>,
    steered: Instant,
    /// The seconds that calls and jobs have queued since then, and their number.
    queued: [(f64, f64); QUEUES],
    /// For how long the queue for the view or for a turn has been above the target, without a break.
    backed_up: Duration,
    /// The seconds that work spends in all the queues, smoothed.
    delay: f64,
    /// For how long that, or the lateness of landings, has mostly been above its target.
    standing: Duration,
    /// The most in hand since it was last steered.
    peak: usize,
    /// When it was last full.
    filled: Instant,
    pub busy: Busy,
    pub landings: Landings,
    pub pressure: Pressure,
    /// When other regions last said that they are overloaded, unless they have since said otherwise.
    pub crowded_abroad: Option<Instant>,
    /// How many calls have been let in since it was last steered, and lately in a second.
    pub admitted: u32,
    rate: f64,
}

const QUEUES: usize = Queue::Job as usize + 1;

/// Where work waits for the processor.
#[derive(Clone, Copy, Debug)]
pub enum Queue {
    /// A call has been read from its connection, and has not begun.
    Connection,
    /// A task is ready, and no thread has taken it. Calls that have a connection each wait only here.
    Thread,
    /// A small write has taken far longer than a round trip. Once a node is far behind, most of its queue stands between the stages of its writes.
    Save,
    /// A write is saved, and the read that follows it has not been answered. This shows a view that cannot keep up.
    View,
    /// Slow work waits for other slow work to end.
    Turn,
    /// It has its turn, and has not begun on its own thread.
    Job,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        let (size, queued, backed_up, delay, standing, peak) = Default::default();
        Self {
            size,
            steered: now,
            queued,
            backed_up,
            delay,
            standing,
            peak,
            filled: now,
            busy: Busy { threads: 1.0, cores: 1.0 },
            landings: Landings::new(now),
            pressure: Pressure::NONE,
            crowded_abroad: None,
            admitted: 0,
            rate: 0.0,
        }
    }

    /// `None` unless the node is overloaded.
    pub fn size(&self) -> Option<usize> {
        self.size.map(|size| size as usize)
    }

    pub fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.delay)
    }

    pub fn note(&mut self, queue: Queue, time: Duration) {
        let time = if matches!(queue, Queue::View) { time.saturating_sub(FEED_TIME) } else { time };
        let (seconds, count) = &mut self.queued[queue as usize];
        (*seconds, *count) = (*seconds + time.min(LONGEST_SAMPLE).as_secs_f64(), *count + 1.0);
    }

    pub fn has_room(&mut self, in_hand: usize, now: Instant) -> bool {
        self.peak = self.peak.max(in_hand);
        let is_full = self.size().is_some_and(|size| in_hand >= size);
        if is_full {
            self.filled = now;
        }
        !is_full
    }

    /// Does nothing until a tick has passed.
    pub fn steer(&mut self, now: Instant) {
        let Some(span) = Some(now - self.steered).filter(|&span| span >= TICK) else { return };
        let admitted = f64::from(std::mem::take(&mut self.admitted));
        let is_throttled = admitted + FEWEST_SAMPLES < THROTTLED * self.rate * span.as_secs_f64();
        self.rate = (self.rate * RATE_SMOOTHING + admitted) / (RATE_SMOOTHING + span.as_secs_f64());
        let (queued, peak) = (std::mem::take(&mut self.queued), std::mem::take(&mut self.peak) as f64);
        let [connection, thread, save, view, turn, job] =
            queued.map(|(seconds, count)| seconds / count.max(FEWEST_SAMPLES));
        // A view that is far behind applies long batches, and few reads end between them.
        let is_mid_batch = queued[Queue::View as usize].1 < peak * FEW_ENDED;
        let is_backed_up = view + turn > TARGET;
        self.backed_up = match is_backed_up {
            true => (self.backed_up + span.min(2 * TICK)).min(2 * STALL),
            false if is_mid_batch => self.backed_up.saturating_sub(span.mul_f64(FEW_ENDED)),
            false => Duration::ZERO,
        };
        let busy = ((self.busy.threads - BUSY.start()) / (BUSY.end() - BUSY.start())).clamp(0.0, 1.0);
        let lasting = if self.backed_up >= STALL { 1.0 } else { busy };
        let delay = busy * (connection + thread + save + job) + lasting * (view + turn);
        let kept = SMOOTHING / (SMOOTHING + span.as_secs_f64());
        (self.steered, self.delay) = (now, kept * self.delay + (1.0 - kept) * delay);
        let lateness = self.landings.judge(self.busy.threads.max(self.busy.cores), self.size.is_some(), now);
        let strain = lateness.max(self.delay / TARGET);
        let haste = if lateness > 1.0 { LATE_HASTE } else { 1 };
        // A pause of the whole process is not a long time of overload.
        self.standing = match strain > 1.0 && peak >= LEAST_WINDOW {
            true => (self.standing + span.min(2 * TICK) * haste).min(ONSET),
            false => self.standing.saturating_sub(span),
        };
        // Nobody is called back to a door that is shut.
        let is_shut = self.size.is_some() && now - self.filled <= span;
        let least = if is_shut { PRESSURE_TARGET * lateness.max(1.0) } else { 0.0 };
        // Writes that are slow while threads are idle wait for a disk, and another node has another.
        self.pressure.steer(if peak >= LEAST_WINDOW { delay.max(save).max(least) } else { 0.0 }, span);
        if self.crowded_abroad.is_some_and(|said| now - said < CROWDING_KEPT) {
            self.pressure = Pressure::NONE;
        }
        let factor = (1.0 + GAIN * (1.0 - strain)).max(1.0 - GAIN);
        self.size = match self.size {
            None if self.standing < ONSET => None,
            None => {
                tracing::info!(
                    in_hand = peak,
                    self.busy.threads,
                    self.busy.cores,
                    lateness,
                    connection,
                    thread,
                    save,
                    view,
                    turn,
                    job,
                    "overloaded"
                );
                self.filled = now;
                Some(peak)
            }
            Some(_) if now - self.filled > CALM && self.standing.is_zero() => None,
            Some(size) if factor < 1.0 && is_throttled => Some(size),
            Some(size) if factor < 1.0 => Some((size.min(peak) * factor).max(LEAST_WINDOW)),
            Some(size) if now - self.filled <= span && !is_backed_up => Some(size * factor),
            size => size,
        };
    }
}
