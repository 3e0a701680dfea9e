//! Calls with several kinds of operation, which take the way of the most demanding kind.

use ogv_core::api::*;
use ogv_core::*;
use rand::prelude::*;

use crate::cluster::*;
use crate::protection::{change, one_approval, rename};

#[tokio::test(start_paused = true)]
async fn each_operation_of_a_mixed_call_ends_as_it_would_alone() {
    for seed in 0..24 {
        let (cluster, mut random) = (Cluster::at(Level::SUPPORTED).await, StdRng::seed_from_u64(seed));
        let (admin, mut files) = (&cluster.admin, Vec::new());
        for path in ["free", "stale", "safe", "moved", "claimed", "later"] {
            files.push(cluster.file(path).await);
        }
        let edit = |file: usize| Body::Edits(vec![rewrite(&files[file], "x")]);
        land(admin, Body::Edits(vec![rewrite(&files[1], "first")])).await.unwrap();
        cluster.protect(one_approval("safe")).await;
        let (digest, token) = admin.digest().await.unwrap();
        let tag = |name: &str| {
            Body::Tag(Tag { name: name.into(), cut: token.packs.clone(), frontier: digest.frontier })
        };
        land(admin, tag("taken")).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;

        let mut kinds = [
            ("free", edit(0), true),
            ("stale", edit(1), true),
            ("safe", edit(2), false),
            ("moved", Body::Edits(vec![rename(&files[3], Some("away"))]), true),
            ("claimed", change(Claim::new(vec![rewrite(&files[4], "x")])), true),
            ("rule", Body::Protect(Box::new(one_approval("later"))), true),
            ("tag", tag("new"), true),
            ("rival", tag("taken"), false),
        ];
        let count = random.gen_range(1..=kinds.len());
        let (sent, _) = kinds.partial_shuffle(&mut random, count);
        let ops = sent.iter().flat_map(|(_, body, _)| saving(&sign(admin, body.clone())).ops);
        let outcomes = admin.save(Saving::from(Vec::from_iter(ops))).await;
        for ((kind, _, is_saved), outcome) in sent.iter().zip(&outcomes) {
            let was_saved = outcome.as_ref().is_ok_and(|it| it.ack().is_some());
            assert_eq!(was_saved, *is_saved, "seed {seed}, {kind}: {outcome:?}");
        }

        let has = |kind| sent.iter().any(|it| it.0 == kind);
        assert_eq!(land(admin, edit(5)).await.is_err(), has("rule"), "seed {seed}");
        for (path, is_changed) in [("free", has("free")), ("claimed", has("claimed")), ("safe", false)] {
            assert_eq!(cluster.text(path).await == "a\nx\nc\n", is_changed, "seed {seed}, {path}");
        }
        assert_eq!(cluster.text("stale").await, "a\nfirst\nc\n", "seed {seed}");
        assert_eq!(admin.read_path("away").await.is_ok(), has("moved"), "seed {seed}");
    }
}
