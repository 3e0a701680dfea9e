//! How many calls a node may have in hand before new work has to wait.
//!
//! There is no bound until calls have long had to queue for the processor, or [landings](super::landings) have long been
//! late. The window then shrinks while either is past its target, and grows while neither is. Calls that only wait, as for
//! another region, make it grow. Late landings also say how many calls are too many, so it drops by those at once.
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
    /// The fewest and the most in hand since it was last steered.
    in_hand: Option<(usize, usize)>,
    /// When it was last full.
    filled: Instant,
    pub busy: Busy,
    pub landings: Landings,
    pub pressure: Pressure,
    /// When other regions last said that they are overloaded. Their lines come and go, and clients must not follow that.
    pub crowded_abroad: Option<Instant>,
    /// How many calls have been let in since it was last steered, and lately in a second.
    pub admitted: u32,
    rate: f64,
    pub dbg: usize,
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
        let (size, queued, backed_up, delay, standing, in_hand) = Default::default();
        Self {
            size,
            steered: now,
            queued,
            backed_up,
            delay,
            standing,
            in_hand,
            filled: now,
            busy: Busy { threads: 1.0, cores: 1.0 },
            landings: Landings::new(now),
            pressure: Pressure::NONE,
            crowded_abroad: None,
            admitted: 0,
            rate: 0.0,
            dbg: 0,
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
        let (fewest, most) = self.in_hand.unwrap_or((in_hand, in_hand));
        self.in_hand = Some((fewest.min(in_hand), most.max(in_hand)));
        let is_full = self.size().is_some_and(|size| in_hand >= size);
        if is_full {
            self.filled = now;
        }
        !is_full
    }

    /// Does nothing until a tick has passed. `line` says how long those have waited who now get in.
    pub fn steer(&mut self, now: Instant, line: impl FnOnce() -> Duration) {
        let Some(span) = Some(now - self.steered).filter(|&span| span >= TICK) else { return };
        let admitted = f64::from(std::mem::take(&mut self.admitted));
        let is_throttled = admitted + FEWEST_SAMPLES < THROTTLED * self.rate * span.as_secs_f64();
        self.rate = (self.rate * RATE_SMOOTHING + admitted) / (RATE_SMOOTHING + span.as_secs_f64());
        let (queued, (trough, peak)) =
            (std::mem::take(&mut self.queued), self.in_hand.take().unwrap_or_default());
        let (trough, peak) = (trough as f64, peak as f64);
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
        let verdict = self.landings.judge(self.busy.both(), self.size.is_some(), now);
        let lateness = verdict.lateness;
        let strain = lateness.max(self.delay / TARGET);
        let haste = if lateness > 1.0 { LATE_HASTE } else { 1 };
        // A pause of the whole process is not a long time of overload.
        self.standing = match strain > 1.0 && peak >= LEAST_WINDOW {
            true => (self.standing + span.min(2 * TICK) * haste).min(ONSET),
            false => self.standing.saturating_sub(span),
        };
        let line = PRESSURE_TARGET * line().div_duration_f64(SHORT_LINE);
        // Writes that are slow while threads are idle wait for a disk, and another node has another.
        self.pressure.steer(if peak >= LEAST_WINDOW { delay.max(save).max(line) } else { 0.0 }, span);
        if lab("GO", 0.0) < 0.0 || lab("GO", 0.0) == 0.0 && self.crowded_abroad.is_some_and(|said| now - said < CROWDING_KEPT) {
            self.pressure = Pressure::NONE;
        }
        if let Ok(path) = std::env::var("LAB_TRACE") {
            use std::io::Write;
            let t = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            let [count, excess, allowed, quickest] = verdict.dbg;
            let line = format!("{t:.2} {} {peak} {admitted} {count} {excess:.0} {allowed:.0} {quickest:.0} {:.1} {:.0} {:.0} {:.0} {:.0} {:.0} {:.0} {} {:.0}\n", self.size().unwrap_or(0), self.delay * 1e3, self.busy.threads * 100.0, self.busy.cores * 100.0, self.pressure.share() * 100.0, (connection + thread) * 1e3, view * 1e3, (turn + job) * 1e3, self.dbg, line / PRESSURE_TARGET * 40.0);
            std::fs::OpenOptions::new().create(true).append(true).open(format!("{path}.{}", std::process::id())).unwrap().write_all(line.as_bytes()).ok();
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
            // Calls that have stayed in hand without straining the node only wait, and must not keep others out.
            Some(size) if now - self.filled <= span && !is_backed_up => {
                Some(factor * if self.standing.is_zero() { size.max(trough) } else { size })
            }
            size => size,
        };
        if let Some((size, bearable)) = self.size.as_mut().zip(verdict.bearable(peak)) {
            *size = size.min(bearable).max(LEAST_WINDOW);
        }
    }
}
