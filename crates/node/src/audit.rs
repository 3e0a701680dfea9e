//! Self-audit: regions compare their digests at a common cut, and sampled files are replayed in full.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::{Code, Error, NodeId, Result, Shard, ShardSet, Token};
use ogv_view::PartSums;
use tokio::time::sleep;

use crate::Node;
use crate::gather::{Part, Question};
use crate::peers::PeerCall;

/// Files replayed between two comparisons, and the most patches that one of them may have.
const SAMPLES: u32 = 128;
const SAMPLE_PATCHES: usize = 20_000;
const LEAST_PAUSE: Duration = Duration::from_millis(500);

impl Node {
    pub(crate) async fn keep_auditing(self: Arc<Self>) {
        let interval = self.tuning.audit_interval;
        let pause = LEAST_PAUSE.max(interval / SAMPLES);
        let mut compared = None;
        loop {
            // Nodes that start together drift apart, and no region hashes for two others at once.
            let wait = interval.mul_f64(0.5 + (self.random() % 1000) as f64 / 1000.0);
            for _ in 0..wait.as_millis().div_ceil(pause.as_millis()) {
                sleep(pause).await;
                let random = self.random();
                if let Ok(live) = self.views.any()
                    && live.slowly(move |view| view.check_sample(random, SAMPLE_PATCHES)).await == Ok(true)
                {
                    self.vitals.sampled_files.add(1);
                }
            }
            if let Ok(moment) = self.views.any().and_then(|live| live.view.now())
                && compared.as_ref() != Some(&moment.token)
                && self.compare(&moment.token).await
            {
                compared = Some(moment.token);
            }
        }
    }

    /// Compares every view that shares a shard with this node's, and says whether there were two to compare.
    /// Other followers are left out: they would only repeat a leader's fault, and each sees to itself.
    async fn compare(self: &Arc<Self>, token: &Token) -> bool {
        let topology = self.topology();
        let layout = topology.layout();
        let own = layout.node(self.id).shards;
        let shares = |id: &NodeId| own.iter().any(|it| layout.node(*id).shards.contains(it));
        let sharing: Vec<NodeId> = topology.principals().filter(shares).collect();
        if sharing.len() < 2 {
            return false;
        }
        let answers = sharing.into_iter().map(async |id| {
            let call = PeerCall::Part {
                shards: layout.node(id).shards,
                token: token.clone(),
                question: Question::Sums,
            };
            Some((id, self.call::<Part>(id, &call).await.ok()?.sums?))
        });
        let answers: Vec<(NodeId, PartSums)> = join_all(answers).await.into_iter().flatten().collect();
        for (id, part) in &answers {
            let others = || answers.iter().filter(|(other, _)| other != id).map(|(_, theirs)| theirs);
            if is_alone(part, others()) {
                let reason = format!("its digests at {token} differ from the other regions'");
                self.call::<()>(*id, &PeerCall::Distrust { shards: part.shards, reason }).await.ok();
            }
        }
        self.vitals.audits.add(usize::from(answers.len() > 1));
        answers.len() > 1
    }

    pub(crate) fn distrust(&self, shards: ShardSet, reason: String) -> Result<()> {
        self.views.exactly(shards)?.fail(Error::new(Code::Corrupt, reason));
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
