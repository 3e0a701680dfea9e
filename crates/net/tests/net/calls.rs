//! Calls, links and hedges, in memory and on a paused clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use ogv_core::{Code, Error, Result};
use ogv_net::{Condition, Connection, Link, Network, Rpc, Shaped, hedged, serve};
use tokio::time::{Instant, sleep, timeout};

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Echoes a number after that many milliseconds.
async fn echo(request: Bytes) -> Bytes {
    sleep(ms(str::from_utf8(&request).unwrap().parse().unwrap())).await;
    request
}

#[derive(Default)]
struct Echoes {
    connections: AtomicUsize,
}

impl Network for Echoes {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>> {
        self.connections.fetch_add(1, Relaxed);
        let (near, far) = Connection::pair([0; 32]);
        tokio::spawn(serve(far, echo));
        let outcome = if address == "up" { Ok(near) } else { Err(Error::new(Code::Unavailable, "refused")) };
        Box::pin(async { outcome })
    }
}

#[tokio::test(start_paused = true)]
async fn answers_find_their_calls_in_any_order_and_past_abandoned_ones() {
    let rpc = Rpc::new(Echoes::default().connect("up").await.unwrap());
    assert!(timeout(ms(1), rpc.call("5".into())).await.is_err());
    let requests = Vec::from_iter((0..3000).rev().map(|delay| Bytes::from(delay.to_string())));
    let began = Instant::now();
    let answers = join_all(requests.iter().map(|request| rpc.call(request.clone()))).await;
    assert_eq!(answers.into_iter().collect::<Result<Vec<_>>>().unwrap(), requests);
    assert!(began.elapsed() < ms(3100));
}

#[tokio::test(start_paused = true)]
async fn a_server_runs_a_bounded_number_of_requests() {
    let ((near, far), running) = (Connection::pair([0; 32]), Arc::new(AtomicUsize::new(0)));
    let count = running.clone();
    tokio::spawn(serve(far, move |_| {
        count.fetch_add(1, Relaxed);
        std::future::pending()
    }));
    let rpc = Rpc::new(near);
    assert!(timeout(ms(1000), join_all((0..12_000).map(|_| rpc.call(Bytes::new())))).await.is_err());
    assert_eq!(running.load(Relaxed), 8192);
}

#[tokio::test(start_paused = true)]
async fn a_handler_that_panics_fails_its_caller() {
    let rpc = Rpc::new(Echoes::default().connect("up").await.unwrap());
    assert_eq!(rpc.call("not a number".into()).await.unwrap_err().code, Code::Unavailable);
    assert!(rpc.is_closed());
}

#[tokio::test(start_paused = true)]
async fn a_slow_call_keeps_its_connection() {
    let network = Arc::new(Echoes::default());
    let link = Link::new(network.clone(), "up");
    assert_eq!(link.call("60000".into()).await.unwrap(), "60000");
    assert_eq!(network.connections.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn calls_that_wait_share_one_ping_and_a_connection_that_answers_gets_none() {
    let (near, far) = Connection::pair([0; 32]);
    far.gate().expect_pings();
    tokio::spawn(serve(far, echo));
    let rpc = Rpc::new(near);
    let keep_pinging = async |call: u64| {
        sleep(ms(call)).await;
        for _ in 0..20 {
            rpc.ping(ms(500));
            sleep(ms(500)).await;
        }
    };
    rpc.rely_on_pings();
    join_all((0..500).map(keep_pinging)).await;
    let pongs = rpc.signs_of_life();
    assert!((20..=21).contains(&pongs), "{pongs}");
    let answering = async {
        for _ in 0..110 {
            rpc.call("100".into()).await.unwrap();
        }
    };
    rpc.call("0".into()).await.unwrap();
    let before = rpc.signs_of_life();
    tokio::join!(biased; answering, join_all((0..500).map(keep_pinging)));
    assert_eq!(rpc.signs_of_life() - before, 110);
}

#[tokio::test(start_paused = true)]
async fn a_refused_link_backs_off() {
    let network = Arc::new(Echoes::default());
    let link = Link::new(network.clone(), "down");
    for _ in 0..1000 {
        assert_eq!(link.call("0".into()).await.unwrap_err().message, "refused");
        sleep(ms(1)).await;
    }
    assert!((5..=11).contains(&network.connections.load(Relaxed)));
}

#[tokio::test(start_paused = true)]
async fn a_cut_link_fails_fast_and_is_back_within_a_second_of_the_heal() {
    for outage in [1500, 3300, 5900, 7100, 60_000] {
        let network = Shaped::new(Arc::new(Echoes::default()));
        let link = Link::new(Arc::new(network.clone()), "up");
        let slow = Condition { round_trip: ms(100), cut: false };
        network.set("up", slow);
        let began = Instant::now();
        link.call("0".into()).await.unwrap();
        assert_eq!(began.elapsed(), ms(100));

        network.set("up", Condition { cut: true, ..slow });
        assert!(timeout(ms(1200), link.call("0".into())).await.is_err());
        assert_eq!(timeout(ms(1), link.call("0".into())).await.unwrap().unwrap_err().code, Code::Unavailable);
        sleep(ms(outage - 1200)).await;
        network.set("up", slow);
        let healed = Instant::now();
        while link.call("0".into()).await.is_err() {
            sleep(ms(10)).await;
        }
        assert!(healed.elapsed() < ms(1000), "after {outage} ms it took {:?}", healed.elapsed());
    }
}

/// A network on which connections from before a power loss stay open and silent for ever.
#[derive(Default)]
struct Rebooted {
    lost: parking_lot::Mutex<Option<Connection>>,
    after: Echoes,
}

impl Network for Rebooted {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>> {
        let mut lost = self.lost.lock();
        if lost.is_some() {
            return self.after.connect(address);
        }
        let (near, far) = Connection::pair([0; 32]);
        *lost = Some(far);
        Box::pin(async { Ok(near) })
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_connection_is_replaced() {
    let (link, began) = (Link::new(Arc::new(Rebooted::default()), "up"), Instant::now());
    assert_eq!(link.call("0".into()).await.unwrap_err().code, Code::Unavailable);
    assert_eq!(link.call("0".into()).await.unwrap(), "0");
    assert!(began.elapsed() <= ms(1000));
}

/// Each candidate takes some milliseconds, and then succeeds with that number or fails with a code.
async fn race(candidates: &[(u64, Option<Code>)]) -> (Result<u64, Code>, u128) {
    let began = Instant::now();
    let attempt = |&(delay, code): &(u64, Option<Code>)| async move {
        sleep(ms(delay)).await;
        code.map_or(Ok(delay), |code| Err(Error::new(code, "")))
    };
    (hedged(candidates, ms(200), attempt).await.map_err(|error| error.code), began.elapsed().as_millis())
}

#[tokio::test(start_paused = true)]
async fn hedging_waits_for_neither_the_dead_nor_the_slow() {
    use Code::{Behind, NotFound, Unavailable};
    assert_eq!(race(&[(150, None), (1, None)]).await, (Ok(150), 150));
    assert_eq!(race(&[(9000, None), (10, None)]).await, (Ok(10), 210));
    assert_eq!(race(&[(300, None), (9000, None)]).await, (Ok(300), 300));
    assert_eq!(race(&[(5, Some(Behind)), (10, None)]).await, (Ok(10), 15));
    assert_eq!(race(&[(5, Some(NotFound)), (10, None)]).await, (Err(NotFound), 5));
    assert_eq!(
        race(&[(1, Some(Unavailable)), (1, Some(Behind)), (1, Some(Unavailable))]).await,
        (Err(Behind), 3)
    );
    assert_eq!(race(&[]).await, (Err(Unavailable), 0));
}
