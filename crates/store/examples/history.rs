//! How soon a store with a long history starts, what memory it takes, and how fast it reads old packs.
//!
//! `cargo run --release -p ogv-store --example history -- PACKS`
//!
//! The packs are in three streams, and each has 2,000 random bytes. Linux only.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, pending};
use ogv_core::api::Health;
use ogv_core::{ClusterId, Cut, Layout, NodeId, Pack, Placement, Position, Result, StreamId};
use ogv_disk::RealDisk;
use ogv_store::{Config, Peers, Restorer, Store};
use rand::{Rng, RngCore};

struct Alone;

impl Peers for Alone {
    fn call(&self, _: NodeId, _: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        Box::pin(pending())
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let length = std::env::args().nth(1).ok_or("see the top of history.rs")?.parse::<u64>()? / 3;
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(RealDisk::new(directory.path())?);
    let (me, mut rng) = (NodeId(0), rand::thread_rng());
    let streams = [1, 2, 3].map(|it| StreamId::new(me, it << 16));
    let mut restorer = Restorer::new(disk.clone());
    for position in (1..=length).flat_map(|number| streams.map(|stream| Position { stream, number })) {
        let mut op = vec![0; 2000];
        rng.fill_bytes(&mut op);
        restorer.add(&Pack { position, rests_on: Cut::default(), ops: vec![op.into()], time: None })?;
    }
    restorer.finish([0]).await?;

    let node = ("a".into(), "a".into(), String::new());
    let layout = Arc::new(Layout::plan(ClusterId(1), Bytes::new(), Placement::Global, [node]));
    let began = Instant::now();
    let store = Store::start(Config {
        me,
        layout,
        disk,
        peers: Arc::new(Alone),
        seed: rng.r#gen(),
        is_new_disk: true,
        memory: None,
    })?;
    while store.health() != Health::Ready {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    println!("ready in {:.2?}", began.elapsed());

    // By then the store has dropped its old packs from the page cache.
    tokio::time::sleep(Duration::from_secs(6)).await;
    let began = Instant::now();
    for number in (0..1000).map(|_| rng.gen_range(1..=length)) {
        store.read(streams[1], number..number + 1, 1).await?;
    }
    println!("one old pack in {:.2?}", began.elapsed() / 1000);

    let (began, mut next) = (Instant::now(), 1);
    while next <= length {
        next += store.read(streams[0], next..u64::MAX, 4 << 20).await?.len() as u64;
    }
    println!("a whole stream at {:.0} MB/s", length as f64 * 2e-3 / began.elapsed().as_secs_f64());
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}
