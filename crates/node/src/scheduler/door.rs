//! Lets new work in while the [window](super::window) has room, oldest first.
//!
//! The rest waits here for a moment, and is then given a time to come back. Those times are as far apart as calls have
//! lately been let in, so the queue stands at the clients, and most of them have to ask only twice.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::scheduler::tuning::*;
use crate::scheduler::window::{Queue, Window};

pub struct Door {
    state: Mutex<State>,
    /// As of the last tick. Every answer says these.
    has_window: AtomicBool,
    pressure: AtomicU8,
}

struct State {
    window: Window,
    in_hand: usize,
    /// When new work was let in, for as long as the call that follows it is taken to be on its way.
    let_in: VecDeque<Instant>,
    waiting: BTreeMap<Rank, oneshot::Sender<()>>,
    /// How many may get in although there is no room, and when that was last set.
    passes: u32,
    opened: Instant,
    /// Ranks count from this.
    started: Instant,
    arrivals: u64,
    least_rate: f64,
    /// The latest time that anyone has been told to come back at, and when anyone last was told one.
    booked: Instant,
    refused: Instant,
}

/// When a call was first made, in microseconds, and its number.
type Rank = (i128, u64);

/// Counts a call in the window.
pub struct Place(Arc<Door>);

/// The call is to be sent again after so long.
#[derive(Debug)]
pub struct ComeBack(pub Duration);

impl Door {
    pub fn new(cores: usize) -> Arc<Self> {
        let now = Instant::now();
        let state = Mutex::new(State {
            window: Window::new(now),
            in_hand: 0,
            let_in: VecDeque::new(),
            waiting: BTreeMap::new(),
            passes: 0,
            opened: now,
            started: now,
            arrivals: 0,
            least_rate: RETURNS_PER_CORE * cores as f64,
            booked: now,
            refused: now,
        });
        Arc::new(Self { state, has_window: false.into(), pressure: 0.into() })
    }

    /// For a call that never waits, or that has been let in.
    pub fn place(self: &Arc<Self>) -> Place {
        self.state.lock().in_hand += 1;
        Place(self.clone())
    }

    /// Returns when new work may begin, which has `waited` at its client before.
    pub async fn enter(&self, waited: Duration) -> Result<(), ComeBack> {
        let patience = waited.clamp(*HOLD.start(), *HOLD.end());
        let (rank, called) = {
            let (state, now) = (&mut *self.state.lock(), Instant::now());
            state.call_next(now);
            if state.waiting.is_empty() && state.is_open(now) {
                state.admit(now);
                return Ok(());
            }
            state.arrivals += 1;
            if state.waiting.len() as f64 > state.pace() * patience.as_secs_f64() {
                return Err(state.book(now, waited));
            }
            let born = (now - state.started).as_micros() as i128 - waited.as_micros() as i128;
            let (rank, (call, called)) = ((born, state.arrivals), oneshot::channel());
            state.waiting.insert(rank, call);
            (rank, called)
        };
        if Box::pin(timeout(patience, called)).await.is_ok() {
            return Ok(());
        }
        let mut state = self.state.lock();
        state.waiting.remove(&rank).map_or(Ok(()), |_| Err(state.book(Instant::now(), waited)))
    }

    /// A write finishes something, so it is put off only if far more than the window is in hand. That takes clients
    /// which do not read first.
    pub fn enter_to_write(&self, waited: Duration) -> Result<(), ComeBack> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let most = state.window.size().map_or(usize::MAX, |size| (WRITE_WINDOWS * size).max(LEAST_WRITES));
        if state.has_room(now) || state.in_hand <= most {
            return Ok(());
        }
        state.arrivals += 1;
        Err(state.book(now, waited))
    }

    pub fn note(&self, queue: Queue, time: Duration) {
        self.state.lock().window.note(queue, time);
    }

    pub fn note_occupancy(&self, share: f64) {
        self.state.lock().window.occupancy = share;
    }

    /// Lets in whoever there is room for by now, and says whether it needs another tick even if no call comes.
    pub fn tick(&self) -> bool {
        let (has_window, pressure) = self.look(|it| (it.window.size().is_some(), it.window.pressure.share()));
        self.has_window.store(has_window, Relaxed);
        self.pressure.store((100.0 * pressure) as u8, Relaxed);
        has_window || pressure > 0.0
    }

    /// In hundredths.
    pub fn pressure(&self) -> u8 {
        self.pressure.load(Relaxed)
    }

    pub fn has_window(&self) -> bool {
        self.has_window.load(Relaxed)
    }

    /// The size of the window, if the node is overloaded.
    pub fn window(&self) -> Option<usize> {
        self.look(|state| state.window.size())
    }

    /// How long work lately queued for the processor.
    pub fn queue_delay(&self) -> Duration {
        self.look(|state| state.window.delay())
    }

    /// How long new work that is put off now has to wait.
    pub fn delay(&self) -> Duration {
        self.look(|state| state.backlog(Instant::now()))
    }

    fn look<T>(&self, at: impl FnOnce(&State) -> T) -> T {
        let state = &mut *self.state.lock();
        state.call_next(Instant::now());
        at(state)
    }
}

impl State {
    fn has_room(&mut self, now: Instant) -> bool {
        while self.let_in.pop_front_if(|at| now - *at >= FOLLOW_UP).is_some() {}
        self.window.has_room(self.in_hand + self.let_in.len(), now)
    }

    /// Whether new work may begin.
    fn is_open(&mut self, now: Instant) -> bool {
        let has_room = self.has_room(now);
        if has_room || now - self.opened >= SHUT {
            (self.passes, self.opened) = (if has_room { 0 } else { PASSES }, now);
        }
        has_room || self.passes > 0
    }

    fn admit(&mut self, now: Instant) {
        self.passes = self.passes.saturating_sub(1);
        self.let_in.push_back(now);
        self.window.admitted += 1;
    }

    fn call_next(&mut self, now: Instant) {
        self.window.steer(now);
        while !self.waiting.is_empty() && self.is_open(now) {
            if self.waiting.pop_first().is_some_and(|(_, call)| call.send(()).is_ok()) {
                self.admit(now);
            }
        }
    }

    /// How many a second are expected to get in.
    fn pace(&self) -> f64 {
        self.window.rate.max(self.least_rate)
    }

    /// If nobody has been refused for a while, those who have yet to come back are in nobody's way.
    fn backlog(&self, now: Instant) -> Duration {
        if now - self.refused > CALM { Duration::ZERO } else { self.booked - now }
    }

    fn book(&mut self, now: Instant, waited: Duration) -> ComeBack {
        let wait = self.backlog(now).max(*HOLD.start()) + Duration::from_secs_f64(1.0 / self.pace());
        (self.booked, self.refused) = (now + wait.min(LONGEST_DELAY), now);
        // Past the longest delay they are spread evenly over its second half.
        let spread = (self.arrivals as f64 * std::f64::consts::SQRT_2).fract();
        let wait = if wait <= LONGEST_DELAY { wait } else { LONGEST_DELAY.mul_f64(0.5 + spread / 2.0) };
        // One that is refused again does not go to the back.
        ComeBack(wait.saturating_sub(waited).max(wait / 4))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        state.in_hand -= 1;
        if !state.waiting.is_empty() {
            state.call_next(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, sleep_until};

    use super::*;

    /// What happened in the last half of 30 seconds.
    #[derive(Debug, Default)]
    struct Outcome {
        landed: u32,
        refusals: u32,
        longest_queue: Duration,
        longest_wait: Duration,
    }

    /// A node whose one core takes a millisecond for a read and another for its write, so that 7,500 can land in that
    /// time. A write waits `round_trip` for other regions. Each client thinks for about a second between two edits.
    /// The core stands still for `pause` in every `period`.
    async fn serve(clients: u32, round_trip: u64, (pause, period): (u64, u64)) -> Outcome {
        let (door, core, start) = (Door::new(1), Arc::new(tokio::sync::Mutex::new(())), Instant::now());
        let (ms, outcome) = (Duration::from_millis, Arc::new(Mutex::new(Outcome::default())));
        let mut tasks = tokio::task::JoinSet::new();
        for client in 0..clients {
            let (door, core, outcome) = (door.clone(), core.clone(), outcome.clone());
            tasks.spawn(async move {
                sleep(ms(1000) * client / clients).await;
                loop {
                    let began = Instant::now();
                    while let Err(ComeBack(pause)) = door.enter(began.elapsed()).await {
                        outcome.lock().refusals += 1;
                        sleep(pause).await;
                    }
                    let (place, wait, mut queued) = (door.place(), began.elapsed(), Duration::ZERO);
                    for then in [0, round_trip] {
                        let (arrived, turn) = (Instant::now(), core.lock().await);
                        door.note(Queue::Connection, arrived.elapsed());
                        queued = queued.max(arrived.elapsed());
                        sleep(ms(1)).await;
                        drop(turn);
                        sleep(ms(then)).await;
                    }
                    drop(place);
                    {
                        let outcome = &mut *outcome.lock();
                        outcome.landed += 1;
                        outcome.longest_queue = outcome.longest_queue.max(queued);
                        outcome.longest_wait = outcome.longest_wait.max(wait);
                    }
                    sleep(ms(850 + u64::from(client) * 37 % 300)).await;
                }
            });
        }
        tasks.spawn(async move {
            loop {
                sleep(ms(period - pause)).await;
                let _paused = core.lock().await;
                sleep(ms(pause)).await;
            }
        });
        sleep_until(start + ms(15_000)).await;
        *outcome.lock() = Outcome::default();
        sleep_until(start + ms(30_000)).await;
        std::mem::take(&mut outcome.lock())
    }

    #[tokio::test(start_paused = true)]
    async fn an_overloaded_node_keeps_its_rate_and_a_short_queue_however_far_the_others_are() {
        for (clients, round_trip, percent, queue) in
            [(1000, 0, 98, 50), (1500, 0, 98, 50), (3000, 60, 98, 50), (1500, 600, 85, 150)]
        {
            let it = serve(clients, round_trip, (0, 2500)).await;
            assert!(it.landed > 75 * percent && it.longest_queue < Duration::from_millis(queue), "{it:?}");
            // Few are refused twice, and none waits for much more than everyone else's turn.
            assert!(it.refusals < it.landed * 3 / 2, "{it:?}");
            assert!(it.longest_wait < Duration::from_millis(2) * clients * 2, "{it:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_that_shuts_the_door_does_not_shrink_the_window() {
        let mut window = Window::new(Instant::now());
        let mut after = async |ticks, admitted, queue| {
            for _ in 0..ticks {
                sleep(TICK).await;
                (0..3).for_each(|_| window.note(Queue::Thread, Duration::from_secs_f64(queue)));
                window.admitted = admitted;
                window.has_room(1000, Instant::now());
                window.steer(Instant::now());
            }
            window.size().unwrap()
        };
        let before = after(30, 500, 1.1 * TARGET).await;
        assert_eq!(after(20, 5, 1.0).await, before);
        assert!(after(5, 500, 1.0).await < before / 2);
    }

    #[tokio::test(start_paused = true)]
    async fn hiccups_below_capacity_make_nobody_wait() {
        for (pause, period) in [(200, 2700), (10, 30), (300, 2000)] {
            let it = serve(300, 60, (pause, period)).await;
            let was_felt = it.longest_queue > Duration::from_millis(pause * 3 / 4);
            assert!(was_felt && it.longest_wait.is_zero(), "{pause} ms in {period}: {it:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_a_core_is_no_overload_while_most_threads_are_idle() {
        use Queue::*;
        for (queue, occupancy, is_overloaded) in [
            (Thread, 0.2, false),
            (Connection, 0.2, false),
            (Job, 0.2, false),
            (Thread, 0.95, true),
            (Turn, 0.2, true),
            (View, 0.2, true),
        ] {
            let door = Door::new(1);
            let _places = Vec::from_iter((0..100).map(|_| door.place()));
            door.note_occupancy(occupancy);
            for _ in 0..300 {
                sleep(PROBE).await;
                door.note(queue, Duration::from_millis(200));
                _ = (door.enter_to_write(Duration::ZERO), door.tick());
            }
            assert_eq!(door.has_window(), is_overloaded, "{queue:?} at {occupancy}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_view_that_stalls_is_no_overload_while_threads_are_idle_but_one_that_stays_behind_is() {
        for (catches_up, occupancy, is_overloaded) in
            [(true, 0.2, false), (true, 0.95, true), (false, 0.2, true)]
        {
            let door = Door::new(1);
            let _places = Vec::from_iter((0..100).map(|_| door.place()));
            door.note_occupancy(occupancy);
            for probe in 0..600 {
                sleep(PROBE).await;
                match probe % 60 {
                    ..30 => door.note(Queue::View, Duration::from_millis(400)),
                    _ if catches_up => door.note(Queue::View, Duration::from_millis(5)),
                    _ => {}
                }
                _ = (door.enter_to_write(Duration::ZERO), door.tick());
            }
            assert_eq!(door.has_window(), is_overloaded, "{catches_up} at {occupancy}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_a_thread_is_overload_unless_calls_are_too_few_to_be_its_cause() {
        for (in_hand, is_overloaded, takes_writes) in
            [(5, false, true), (100, true, true), (5000, true, false)]
        {
            let door = Door::new(1);
            let places = Vec::from_iter((0..in_hand).map(|_| door.place()));
            for _ in 0..300 {
                sleep(PROBE).await;
                door.note(Queue::Thread, Duration::from_millis(40));
                _ = (door.enter_to_write(Duration::ZERO), door.tick());
            }
            // Whatever is in hand, readers are not shut out altogether.
            for _ in 0..PASSES {
                door.enter(Duration::ZERO).await.unwrap();
            }
            assert_eq!(door.enter(Duration::ZERO).await.is_err(), is_overloaded);
            assert_eq!(door.enter_to_write(Duration::ZERO).is_ok(), takes_writes);
            drop(places);
            sleep(2 * CALM).await;
            assert_eq!((door.window(), door.delay()), (None, Duration::ZERO));
        }
    }
}
