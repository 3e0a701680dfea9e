//! Self-audit: regions compare their digests at a common cut, and sampled files are replayed in full.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::{Code, Error, NodeId, Result, Shard, ShardSet, Sums, Token};
use ogv_view::PartSums;
use rand::RngCore;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use crate::cluster::{PeerCall, Peers, Question, Topology};
use crate::query::Part;
use crate::views::Views;
use crate::vitals::Vitals;

/// Files replayed between two comparisons, and the most patches that one of them may have.
const SAMPLES: u32 = 128;
const SAMPLE_PATCHES: usize = 20_000;
const LEAST_PAUSE: Duration = Duration::from_millis(500);
/// Views hash ahead until a round of that is this short, which leaves few files to hash at the cut.
const SHORT_ROUND: Duration = Duration::from_secs(20);
const MOST_ROUNDS: usize = 5;

pub struct Auditor {
    pub peers: Arc<Peers>,
    pub views: Arc<Views>,
    pub vitals: Arc<Vitals>,
}

impl Auditor {
    pub async fn run(self: Arc<Self>, interval: Duration, mut random: StdRng) {
        let pause = LEAST_PAUSE.max(interval / SAMPLES);
        let mut compared = None;
        loop {
            // Nodes that start together drift apart. The first to wake compares all, and the rest then skip a turn.
            let wait = interval.mul_f64(0.5 + (random.next_u64() % 1000) as f64 / 1000.0);
            let audits = self.vitals.audits.get();
            for _ in 0..wait.as_millis().div_ceil(pause.as_millis()) {
                sleep(pause).await;
                let sample = random.next_u64();
                if let Ok(live) = self.views.any()
                    && live.gently(move |view| view.check_sample(sample, SAMPLE_PATCHES)).await == Ok(true)
                {
                    self.vitals.sampled_files.add(1);
                }
            }
            let Ok(live) = self.views.any() else { continue };
            // A second digest would wait for the first, and its cut would be old and costly by then.
            let is_under_way = live.was_audited.swap(false, Relaxed);
            if is_under_way
                || self.vitals.audits.get() != audits
                || live.view.now().is_ok_and(|it| compared == Some(it.token))
            {
                continue;
            }
            drop(live);
            self.hash_ahead().await;
            let now = self.views.any().and_then(|live| {
                live.was_audited.store(false, Relaxed);
                live.view.now()
            });
            if let Ok(moment) = now
                && self.compare(&moment.token).await
            {
                compared = Some(moment.token);
            }
        }
    }

    /// Has the views that will be compared do most of their work first, and slowly.
    async fn hash_ahead(&self) {
        let topology = self.peers.topology();
        let nodes = &topology.nearest;
        let mut last = Duration::MAX;
        // While one is slow, the others' files change again. Under a heavy load, so many do that rounds gain nothing.
        for _ in 0..MOST_ROUNDS {
            let (began, question) = (Instant::now(), Question::HashAhead);
            let calls = nodes.iter().map(async |&id| {
                let (shards, question) = (topology.layout().node(id).shards, question.clone());
                self.peers
                    .call::<Part>(id, &PeerCall::Part { shards, token: Token::default(), question })
                    .await
            });
            join_all(calls).await;
            if began.elapsed() < SHORT_ROUND
                || began.elapsed() > std::mem::replace(&mut last, began.elapsed()) / 3
            {
                return;
            }
        }
    }

    /// The sums of those `nodes` that answer.
    async fn sums_of(&self, nodes: Vec<NodeId>, token: &Token) -> Vec<(NodeId, PartSums)> {
        let topology = self.peers.topology();
        let answers = nodes.into_iter().map(async |id| {
            let shards = topology.layout().node(id).shards;
            let call = PeerCall::Part { shards, token: token.clone(), question: Question::Sums };
            Some((id, self.peers.call::<Part>(id, &call).await.ok()?.sums?))
        });
        join_all(answers).await.into_iter().flatten().collect()
    }

    /// Compares every view. Says whether any had another to compare with.
    async fn compare(&self, token: &Token) -> bool {
        let topology = self.peers.topology();
        let shards = |id: NodeId| topology.layout().node(id).shards;
        let shares = |id: &NodeId| {
            topology.nearest.iter().copied().any(|it| it != *id && shards(it).meets(&shards(*id)))
        };
        let answers = self.sums_of(topology.nearest.iter().copied().filter(shares).collect(), token).await;
        let others = |id| answers.iter().filter(move |(other, _)| *other != id).map(|(_, theirs)| theirs);
        let mut odd =
            Vec::from_iter(answers.iter().filter(|(id, it)| is_alone(it, others(*id))).map(|it| it.0));
        if odd.is_empty() {
            odd = self.odd_region(&topology, &answers);
        }
        let compared =
            answers.iter().filter(|(id, part)| others(*id).any(|it| it.shards.meets(&part.shards)));
        let verdicts = Vec::from_iter(compared.map(|(id, part)| {
            let fault =
                odd.contains(id).then(|| format!("its digests at {token} differ from the other regions'"));
            (*id, PeerCall::Audited { shards: part.shards, fault })
        }));
        !join_all(verdicts.iter().map(|(id, call)| self.peers.call::<()>(*id, call))).await.is_empty()
    }

    /// The index of operations has no sum for each shard, so only whole regions can be compared by it. These
    /// are the views of one that differs from all others, where two of those agree.
    fn odd_region(&self, topology: &Topology, answers: &[(NodeId, PartSums)]) -> Vec<NodeId> {
        let total = |region: String| {
            let near = || answers.iter().filter(|(id, _)| topology.layout().node(*id).region == region);
            let (mut sums, mut nodes) = (Sums::default(), Vec::new());
            for set in topology.splits(&region).first()? {
                let (id, part) = near().find(|(_, part)| part.shards == *set)?;
                sums.merge(&part.sums);
                nodes.push(*id);
            }
            Some((sums, nodes))
        };
        let totals = Vec::from_iter(topology.layout().regions().into_iter().filter_map(total));
        let is_unique = |sums: &Sums| totals.iter().filter(|(other, _)| other == sums).count() == 1;
        let (unique, agreed): (Vec<_>, Vec<_>) = totals.iter().partition(|(sums, _)| is_unique(sums));
        if agreed.is_empty() {
            if unique.len() > 1 {
                self.vitals.raise("the regions' digests differ; run `ogv verify --every-region`".into());
            }
            return Vec::new();
        }
        unique.into_iter().flat_map(|(_, nodes)| nodes.clone()).collect()
    }

    /// Takes the outcome of a comparison that this node's view of `shards` was in.
    pub fn audited(&self, shards: ShardSet, fault: Option<String>) -> Result<()> {
        self.vitals.audits.add(1);
        if let Some(fault) = fault {
            self.views.covering(shards)?.fail(Error::new(Code::Corrupt, fault));
        }
        Ok(())
    }
}

/// Whether `part` says something that another denies and none confirms. Of just two that differ, both are alone.
fn is_alone<'a>(part: &PartSums, others: impl Iterator<Item = &'a PartSums> + Clone) -> bool {
    let none_agrees = |agreements: Vec<bool>| !agreements.is_empty() && !agreements.contains(&true);
    let on_shard = |shard: Shard| {
        let (at, holders) =
            (usize::from(shard.0), others.clone().filter(|other| other.shards.contains(shard)));
        none_agrees(holders.map(|other| other.checks[at] == part.checks[at]).collect())
    };
    let twins = others.clone().filter(|other| other.shards == part.shards);
    none_agrees(twins.map(|other| other.sums == part.sums).collect()) || part.shards.iter().any(on_shard)
}
