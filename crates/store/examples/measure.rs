//! Three stores on real disks in one process: what a pack costs in CPU, latency and bytes, and how
//! soon a store is ready again.
//!
//! `cargo run --release -p ogv-store --example measure -- TEXT_FILE OPS_A_SECOND 60,100,150 [GATHERING_MS]`
//!
//! Each store is offered that many operations a second: 800 bytes of the text, a signature and six ids.
//! The round trips are in milliseconds. As in a node, packs are a sixteenth of the shortest apart.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture, try_join_all};
use ogv_core::api::Health;
use ogv_core::{ClusterId, Cut, Hash, Layout, NodeId, Placement, Result};
use ogv_disk::RealDisk;
use ogv_store::{Config, Peers, Store, Tuning};
use parking_lot::RwLock;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

const SECONDS: u32 = 10;
static CALLS: AtomicU64 = AtomicU64::new(0);
static STORES: RwLock<Vec<Arc<Store>>> = RwLock::new(Vec::new());

struct Wire {
    from: NodeId,
    round_trips: [Duration; 3],
}

impl Peers for Wire {
    fn call(&self, to: NodeId, message: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let (from, round_trip) = (self.from, self.round_trips[usize::from(self.from.0 + to.0 - 1)]);
        CALLS.fetch_add(1, Relaxed);
        Box::pin(async move {
            let travel = || OptionFuture::from((!round_trip.is_zero()).then(|| sleep(round_trip / 2)));
            travel().await;
            let store = STORES.read()[usize::from(to.0)].clone();
            let reply = store.handle(from, message).await;
            travel().await;
            reply
        })
    }
}

fn operation(text: &[u8], rng: &mut StdRng) -> Bytes {
    let mut op = [Hash::of(b"repository").0, Hash::of(&rng.gen_range(0..1500u16).to_le_bytes()).0].concat();
    op.resize(8 * 32, 0);
    rng.fill_bytes(&mut op[64..]);
    op.extend(&text[rng.gen_range(0..text.len() - 800)..][..800]);
    op.into()
}

/// How long each pack's first operation took, from when it was due until it was saved.
async fn write(store: Arc<Store>, text: Bytes, rate: u32, gap: Duration) -> Result<Vec<Duration>> {
    let (mut rng, start) = (StdRng::seed_from_u64(store.stream().0), Instant::now());
    let due = |op: u32| start + Duration::from_secs(op.into()) / rate;
    let (mut sent, mut sealed, mut waits) = (0, start, Vec::new());
    while sent < rate * SECONDS {
        let first = due(sent);
        sleep_until(first.max(sealed + gap)).await;
        sealed = Instant::now();
        store.writable().await?;
        let ready = (sent..).take(1000).take_while(|op| due(*op) <= Instant::now()).count();
        let position =
            store.append(Cut::default(), (0..ready).map(|_| operation(&text, &mut rng)).collect())?;
        sent += ready as u32;
        let store = store.clone();
        waits.push(tokio::spawn(async move { store.saved(position).await.map(|()| first.elapsed()) }));
    }
    try_join_all(waits).await.expect("no task panics").into_iter().collect()
}

async fn until_ready() {
    while STORES.read().iter().any(|store| store.health() != Health::Ready) {
        sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [text, rate, round_trips, rest @ ..] = &args[..] else {
        return Err("see the top of measure.rs".into());
    };
    let (text, rate) = (Bytes::from(std::fs::read(text)?), rate.parse()?);
    let millis = |text: &str| text.parse().map(Duration::from_millis);
    let round_trips: Vec<_> = round_trips.split(',').map(millis).collect::<Result<_, _>>()?;
    let round_trips: [Duration; 3] = round_trips.try_into().map_err(|_| "give three round trips")?;
    let mut tuning = Tuning::default();
    tuning.longest_gathering = rest.first().map_or(Ok(tuning.longest_gathering), |text| millis(text))?;

    let nodes = ["a", "b", "c"].map(|name| (name.into(), name.into(), String::new()));
    let layout = Arc::new(Layout::plan(ClusterId(1), Bytes::new(), Placement::Global, nodes));
    let directory = tempfile::tempdir()?;
    let start = |me: NodeId, disk: &str| {
        let disk = Arc::new(RealDisk::new(&directory.path().join(disk))?);
        let peers = Arc::new(Wire { from: me, round_trips });
        Store::start_tuned(
            Config {
                me,
                layout: layout.clone(),
                disk,
                peers,
                seed: rand::random(),
                is_new_disk: true,
                memory: None,
            },
            tuning,
        )
    };
    {
        let mut stores = STORES.write();
        *stores = layout.ids().map(|me| start(me, &layout.node(me).name)).collect::<Result<_>>()?;
    }
    until_ready().await;

    let stores = STORES.read().clone();
    let writers = stores
        .iter()
        .map(|store| tokio::spawn(write(store.clone(), text.clone(), rate, round_trips[0] / 16)));
    let mut waits = try_join_all(writers).await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
    waits.sort();
    let metric = |store: &Store, name| store.metrics().iter().find(|it| it.0 == name).map_or(0.0, |it| it.1);
    let bytes = metric(&stores[0], "store_bytes");
    let syncs: f64 = stores.iter().map(|store| metric(store, "store_syncs_total")).sum();
    let packs = waits.len() as f64;
    println!(
        "{:.2} syncs and {:.2} messages a pack",
        syncs / packs,
        2.0 * CALLS.load(Relaxed) as f64 / packs
    );
    println!(
        "{} packs a second a stream; saved in {:.1?} (median), {:.1?} (p99); {:.0} of 1,056 bytes an operation",
        waits.len() / 3 / SECONDS as usize,
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        bytes / f64::from(3 * rate * SECONDS),
    );

    drop(stores);
    for (disk, what) in [("a", "its own disk"), ("new", "an empty disk")] {
        let began = Instant::now();
        STORES.write()[0] = start(NodeId(0), disk)?;
        until_ready().await;
        println!("ready on {what} in {:.2?}, with {:.0} MB", began.elapsed(), bytes / 1e6);
    }
    Ok(())
}
