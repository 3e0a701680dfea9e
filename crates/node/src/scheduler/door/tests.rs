use ogv_core::PublicKey;
use tokio::time::{sleep, sleep_until};

use super::*;

fn party(sponsor: u8, key: u32) -> Party {
    Party {
        sponsor: PublicKey([sponsor; 32]),
        key: PublicKey(ogv_core::Hash::of(&key.to_le_bytes()).0),
        is_step: false,
    }
}

impl Door {
    /// As a client does, which is patient once it has been refused.
    async fn enter(&self, party: Party, stage: Stage, waited: Duration) -> Result<(), ComeBack> {
        let stay = if waited.is_zero() { *STAY.start() } else { *STAY.end() };
        let terms = Terms { waited, stay, next_stay: *STAY.end() };
        if self.try_enter(stage) { Ok(()) } else { self.wait(party, stage, terms).await }
    }

    /// Says how often it was refused.
    async fn get_in(&self, party: Party, stage: Stage) -> u32 {
        let (began, mut refusals) = (Instant::now(), 0);
        while let Err(ComeBack(pause)) = self.enter(party, stage, began.elapsed()).await {
            refusals += 1;
            sleep(pause).await;
        }
        refusals
    }
}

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
    let (door, core, start) = (Door::new(), Arc::new(tokio::sync::Mutex::new(())), Instant::now());
    let (ms, outcome) = (Duration::from_millis, Arc::new(Mutex::new(Outcome::default())));
    let mut tasks = tokio::task::JoinSet::new();
    for client in 0..clients {
        let (door, core, outcome) = (door.clone(), core.clone(), outcome.clone());
        tasks.spawn(async move {
            sleep(ms(1000) * client / clients).await;
            loop {
                let began = Instant::now();
                let refusals = door.get_in(party(0, client), Stage::New).await;
                outcome.lock().refusals += refusals;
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
            window.steer(Instant::now(), Duration::default);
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
        let door = Door::new();
        let _places = Vec::from_iter((0..100).map(|_| door.place()));
        door.note_occupancy(Busy { threads: occupancy, cores: 0.0 });
        for _ in 0..300 {
            sleep(PROBE).await;
            door.note(queue, Duration::from_millis(200));
            _ = (door.try_enter(Stage::Begun), door.tick());
        }
        assert_eq!(door.has_window(), is_overloaded, "{queue:?} at {occupancy}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_that_stalls_is_no_overload_while_threads_are_idle_but_one_that_stays_behind_is() {
    for (catches_up, occupancy, is_overloaded) in [(true, 0.2, false), (true, 0.95, true), (false, 0.2, true)]
    {
        let door = Door::new();
        let _places = Vec::from_iter((0..100).map(|_| door.place()));
        door.note_occupancy(Busy { threads: occupancy, cores: 0.0 });
        for probe in 0..600 {
            sleep(PROBE).await;
            match probe % 60 {
                ..30 => door.note(Queue::View, Duration::from_millis(400)),
                _ if catches_up => door.note(Queue::View, Duration::from_millis(5)),
                _ => {}
            }
            _ = (door.try_enter(Stage::Begun), door.tick());
        }
        assert_eq!(door.has_window(), is_overloaded, "{catches_up} at {occupancy}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_thread_is_overload_unless_calls_are_too_few_to_be_its_cause() {
    for (in_hand, probes, is_overloaded, takes_writes) in
        [(5, 300, false, true), (100, 150, true, true), (100, 300, true, false), (5000, 300, true, false)]
    {
        let door = Door::new();
        let places = Vec::from_iter((0..in_hand).map(|_| door.place()));
        for _ in 0..probes {
            sleep(PROBE).await;
            door.note(Queue::Thread, Duration::from_millis(40));
            _ = (door.try_enter(Stage::Begun), door.tick());
        }
        // Whatever is in hand, readers are not shut out altogether.
        for _ in 0..PASSES {
            door.enter(party(0, 0), Stage::New, Duration::ZERO).await.unwrap();
        }
        assert_eq!(door.enter(party(0, 0), Stage::New, Duration::ZERO).await.is_err(), is_overloaded);
        assert_eq!(door.try_enter(Stage::Begun), takes_writes);
        drop(places);
        sleep(2 * CALM).await;
        assert_eq!((door.window(), door.delay()), (None, Duration::ZERO));
    }
}

/// Clients that never pause, each of a sponsor, at a node whose one core takes a millisecond for a call. Those of
/// [`Stage::Begun`] only write. Gives how many calls of each group ended in the last 10 s, and how long the slowest took.
async fn crowd<const N: usize>(groups: [(u8, u32, Stage); N]) -> [(u32, Duration); N] {
    let (door, core) = (Door::new(), Arc::new(tokio::sync::Mutex::new(())));
    let (outcome, mut tasks) = (Arc::new(Mutex::new([(0, Duration::ZERO); N])), tokio::task::JoinSet::new());
    for (group, (sponsor, clients, stage)) in groups.into_iter().enumerate() {
        for client in 0..clients {
            let (door, core, outcome) = (door.clone(), core.clone(), outcome.clone());
            tasks.spawn(async move {
                loop {
                    let (began, held) = (Instant::now(), (stage == Stage::Begun).then(|| door.place()));
                    let party = party(sponsor, client);
                    while let Err(ComeBack(pause)) = door.enter(party, stage, began.elapsed() + PROBE).await {
                        assert_eq!(stage, Stage::New, "a write would give its place back");
                        sleep(pause).await;
                    }
                    let _place = held.unwrap_or_else(|| door.place());
                    let (arrived, _turn) = (Instant::now(), core.lock().await);
                    door.note(Queue::Connection, arrived.elapsed());
                    sleep(Duration::from_millis(1)).await;
                    let (count, slowest) = &mut outcome.lock()[group];
                    (*count, *slowest) = (*count + 1, began.elapsed().max(*slowest));
                }
            });
        }
    }
    sleep(Duration::from_secs(20)).await;
    *outcome.lock() = [(0, Duration::ZERO); N];
    sleep(Duration::from_secs(10)).await;
    assert!(tasks.try_join_next().is_none());
    *outcome.lock()
}

#[tokio::test(start_paused = true)]
async fn one_sponsors_fleet_hardly_delays_anothers_agents_whether_it_reads_or_only_writes() {
    for stage in [Stage::New, Stage::Begun] {
        let [(many, _), (few, slowest)] = crowd([(1, 3000, stage), (2, 5, Stage::New)]).await;
        assert!(many + few > 9500 && slowest < Duration::from_millis(100), "{many} {few} {slowest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_writes_leaves_its_own_sponsors_readers_a_share() {
    let [(writes, _), (reads, _)] = crowd([(1, 3000, Stage::Begun), (1, 500, Stage::New)]).await;
    assert!(writes > 8000 && reads > 1000, "{writes} {reads}");
}

#[tokio::test(start_paused = true)]
async fn late_landings_are_an_overload_sooner_if_the_node_is_busy() {
    for (late, threads, cores, is_overloaded) in [
        (80, 1.0, 1.0, false),
        (100, 0.9, 0.9, true),
        (100, 0.6, 0.7, false),
        (400, 0.6, 0.7, true),
        (400, 0.1, 1.0, false),
    ] {
        let door = Door::new();
        let _places = Vec::from_iter((0..100).map(|_| door.place()));
        door.note_occupancy(Busy { threads, cores });
        for probe in 0..300 {
            sleep(PROBE).await;
            door.note_landing(Duration::from_millis(if probe < 100 { 70 } else { 70 + late }));
            _ = (door.try_enter(Stage::Begun), door.tick());
        }
        assert_eq!(door.has_window(), is_overloaded, "{late} ms at {threads} and {cores}");
    }
}

/// A node on a bad host is on time with so many of its clients, and 150 ms late with more.
#[tokio::test(start_paused = true)]
async fn late_landings_send_clients_away_before_they_shut_the_door() {
    for (elsewhere, bearable, has_window) in [(0, 0.6, false), (0, -1.0, true), (100, 0.6, true)] {
        let door = Door::new();
        let _places = Vec::from_iter((0..100).map(|_| door.place()));
        door.note_wait_elsewhere(Some(Duration::from_millis(elsewhere)));
        let mut has_had_one = false;
        for probe in 0..1000 {
            sleep(PROBE).await;
            let is_late = probe >= 100 && 1.0 - f64::from(door.pressure()) / 100.0 > bearable;
            door.note_landing(Duration::from_millis(if is_late { 220 } else { 70 }));
            _ = (door.try_enter(Stage::Begun), door.tick());
            has_had_one |= door.has_window();
        }
        assert_eq!(has_had_one, has_window, "{elsewhere} ms elsewhere, bearing {bearable}");
    }
}

/// Syncs of 100 ms make landings take 300 ms more, of which some are past what a save and a read-back usually take.
#[tokio::test(start_paused = true)]
async fn a_slow_disk_shuts_no_door_however_busy_the_node_is() {
    let ms = Duration::from_millis;
    for (busy, sync, is_overloaded) in [(0.7, 100, false), (1.0, 100, false), (0.7, 0, true), (1.0, 0, true)]
    {
        let door = Door::new();
        let _places = Vec::from_iter((0..100).map(|_| door.place()));
        door.note_occupancy(Busy { threads: busy, cores: busy });
        for probe in 0..1000 {
            sleep(PROBE).await;
            door.note_landing(ms(if probe < 100 { 70 } else { 370 }));
            if probe >= 100 {
                door.note_hindrance(Hindrance { sync: ms(sync), ..Hindrance::default() });
                door.note(Queue::Save, ms(70));
                door.note(Queue::View, FEED_TIME + ms(30));
            }
            _ = (door.try_enter(Stage::Begun), door.tick());
        }
        assert_eq!(door.has_window(), is_overloaded, "syncs of {sync} ms at {busy}");
    }
}

#[tokio::test(start_paused = true)]
async fn clients_are_sent_away_only_if_other_regions_have_room() {
    for (elsewhere, pressure) in [(None, 100), (Some(0), 100), (Some(30), 0), (Some(3000), 0)] {
        let door = Door::new();
        door.note_wait_elsewhere(elsewhere.map(Duration::from_millis));
        let _places = Vec::from_iter((0..100).map(|_| door.place()));
        for _ in 0..300 {
            sleep(PROBE).await;
            door.note(Queue::Thread, Duration::from_millis(40));
            _ = (door.try_enter(Stage::Begun), door.tick());
        }
        assert_eq!((door.has_window(), door.pressure()), (true, pressure), "{elsewhere:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_sends_clients_away_although_the_window_keeps_the_queues_short() {
    for (line, is_pressed) in [(Duration::from_secs(2), true), (Duration::from_millis(10), false)] {
        let mut window = Window::new(Instant::now());
        for _ in 0..30 {
            sleep(TICK).await;
            window.has_room(100, Instant::now());
            window.steer(Instant::now(), || line);
        }
        assert_eq!(window.pressure.share(), f64::from(is_pressed), "{line:?}");
    }
}

/// Lines of so many seconds, at a full node whose landings have become 60 ms late.
#[tokio::test(start_paused = true)]
async fn a_window_is_tight_only_while_other_regions_have_lines_as_long() {
    for (here, elsewhere, shrinks) in [
        (4, Some(4.0), true),
        (2, Some(6.0), true),
        (4, None, true),
        (8, Some(1.0), false),
        (0, Some(0.1), false),
    ] {
        let mut window = Window::new(Instant::now());
        window.elsewhere = elsewhere.map(Duration::from_secs_f64);
        let mut after = async |ticks, landing| {
            for _ in 0..ticks {
                sleep(TICK).await;
                (0..100).for_each(|_| window.landings.note(Duration::from_millis(landing)));
                window.has_room(window.size().unwrap_or(1000), Instant::now());
                window.steer(Instant::now(), || Duration::from_secs(here));
            }
            window.size()
        };
        let (calm, _) = (after(50, 70).await, after(4, 165).await);
        let (before, then) = (after(1, 130).await.unwrap(), after(10, 130).await.unwrap());
        assert_eq!((calm, then < before), (None, shrinks), "{here} and {elsewhere:?}");
    }
}
