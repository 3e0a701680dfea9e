//! One node in memory, and some authors.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use ogv_client::report::Conflict;
use ogv_client::{Change, Client, Landed, Listing, Options, Plan, Wish};
use ogv_core::api::{Saving, Target};
use ogv_core::*;
use ogv_disk::MemoryDisk;
use ogv_net::{Connection, Network};
use ogv_node::{Config, Node, Tuning, node_grant};

pub const NAMES: [&str; 5] = ["A", "B", "C", "D", "E"];

pub struct World {
    pub admin: Client,
    pub authors: Vec<Client>,
    /// The authors' clock, in milliseconds.
    pub clock: Arc<AtomicU64>,
}

struct Wire(Option<Arc<Node>>);

impl Network for Wire {
    fn connect(&self, _: &str) -> BoxFuture<'static, Result<Connection>> {
        let (node, (near, far)) =
            (self.0.clone().expect("a lone node dials nobody"), Connection::pair([0; 32]));
        tokio::spawn(async move { node.serve_client(far).await });
        Box::pin(async { Ok(near) })
    }
}

pub fn run_at<T>(level: Level, story: impl AsyncFnOnce(World) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(async { story(World::start(level).await).await })
}

impl World {
    async fn start(level: Level) -> Self {
        let key = |seed| SecretKey::from_seed([seed; 32]);
        let genesis = Operation::genesis_at(level, key(9).public(), "admin", 0, 0).sign(&key(9)).unwrap();
        let nodes = [("n0".to_owned(), "r0".to_owned(), "n0:1".to_owned())];
        let layout = Layout::plan(ClusterId(1), genesis.bytes.clone(), Placement::Global, nodes);
        let grant = Operation::new(genesis.id, genesis.id, 0, Body::Grant(node_grant(&[7; 32])), &[]);
        let clock = Arc::new(AtomicU64::new(1_000_000));
        let reading = clock.clone();
        let now: Arc<dyn Fn() -> u64 + Send + Sync> = Arc::new(move || reading.load(Relaxed));
        let config = Config {
            is_new_disk: true,
            memory: None,
            clock: now.clone(),
            id: NodeId(0),
            layout: layout.sign(&key(9)),
            secret: [7; 32],
            disk: Arc::new(MemoryDisk::new(0)),
            network: Arc::new(Wire(None)),
            seed: [0; 32],
            tuning: Tuning::default(),
            gauges: Arc::new(Vec::new),
            grant: Some(grant.sign(&key(9)).unwrap().bytes),
        };
        let (node, options) =
            (Node::start(config).await.unwrap(), Options { clock: now, seed: 0, ..Options::default() });
        let admin =
            Client::connect(Arc::new(Wire(Some(node))), &["n0:1".into()], key(9), options).await.unwrap();
        let mut authors = Vec::new();
        for (name, key) in NAMES.into_iter().zip((0..).map(key)) {
            let grant = Grant {
                key: key.public(),
                name: name.into(),
                kind: Kind::Person,
                admin: false,
                vouch: false,
            };
            authors.push(admin.cluster().client_for(key, admin.grant(grant).await.unwrap().op));
        }
        Self { admin, authors, clock }
    }

    /// A cut with all that has been saved, which every author then reads at least at.
    pub async fn now(&self) -> Token {
        self.admin.latest().await.unwrap();
        let token = self.admin.snapshot().await.unwrap().token();
        self.authors.iter().for_each(|author| author.observe(&token).unwrap());
        token
    }

    /// Saves a plan with no check, as when it races an edit in another region. A claim still looks for its rivals.
    pub async fn race(&self, who: &Client, plan: Plan) -> Result<Landed> {
        self.race_signed(who, &who.sign(plan, "")?).await
    }

    pub async fn race_signed(&self, who: &Client, parcel: &ogv_client::Parcel) -> Result<Landed> {
        if parcel.sealed.claim().is_none() {
            for ops in parcel.sealed.submissions() {
                self.admin
                    .save(Saving { ops, checked_ms_ago: Some(0), ..Saving::default() })
                    .await
                    .into_iter()
                    .collect::<Result<Vec<_>>>()?;
            }
        }
        who.deliver(parcel).await
    }

    /// Every open conflict, with its sides.
    pub async fn conflicts(&self, reader: &Client) -> Vec<Conflict> {
        let outlines: Vec<Conflict> = reader.list_conflicts(Listing::default()).try_collect().await.unwrap();
        for grant in self.authors.iter().map(|author| author.signer().author) {
            let mut own = reader.list_conflicts(Listing { author: Some(grant), ..Listing::default() });
            while let Some(it) = own.try_next().await.unwrap() {
                let is_whole = it.contenders.len() == it.total as usize;
                let is_named = it.names(grant) || !reader.contenders_of(grant, &it).await.unwrap().is_empty();
                assert!(is_named || !is_whole, "{} is not in {it:#?}", self.name(grant));
            }
        }
        let mut reports = Vec::new();
        for outline in outlines {
            reports.push(reader.sides(&outline.seen).await.unwrap());
        }
        reports
    }

    /// Every file in the tree.
    pub async fn files(&self, reader: &Client) -> Vec<Arc<FileView>> {
        let listed: Vec<_> = reader.list(RepoPath::default(), true).try_collect().await.unwrap();
        let reads = listed.into_iter().map(|it| (Target::File(it.file.unwrap().0), Wanted::default()));
        reader.read_all(reads.collect()).await.unwrap().into_iter().map(Arc::new).collect()
    }

    pub fn name(&self, grant: OpId) -> &'static str {
        self.authors.iter().position(|it| it.signer().author == grant).map_or("admin", |at| NAMES[at])
    }
}

pub fn create(path: &str, text: impl Into<Bytes>) -> Change {
    Change::Create(Entry { path: path.into(), mode: Mode::File }, text.into())
}

pub fn write(view: &Arc<FileView>, text: impl Into<Bytes>) -> Change {
    Change::To(view.clone(), Wish::Write(text.into()))
}
