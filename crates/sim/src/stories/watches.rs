//! A watch at one node hears of every shard, whichever node fails.

mod gaps;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use ogv_client::{Happened, Watching};
use ogv_core::{Grant, Kind, Level, OpId, SecretKey, Shard};
use parking_lot::Mutex;

use super::*;
use crate::scenario::found_at;

/// Enough to have some on each node of a region.
const FILES: usize = 12;

struct Scene {
    world: World,
    watcher: Client,
    writer: Client,
    /// The node of the watcher's region that has its key's shard.
    home: NodeId,
    heard: Arc<Mutex<BTreeSet<OpId>>>,
    rounds: usize,
}

impl Scene {
    /// The watcher is in the first region, and the writer, which has the same key, in the second.
    fn new() -> Self {
        let mut scene = Self::unwatched();
        scene.watch();
        scene
    }

    fn unwatched() -> Self {
        Self::on(9)
    }

    fn on(nodes: usize) -> Self {
        Self::tuned(nodes, |_| {})
    }

    fn tuned(nodes: usize, tune: impl FnOnce(&mut World)) -> Self {
        let (world, clients) = cluster(nodes, 3, Placement::Global, |world| {
            found_at(world, Level::SUPPORTED, 0).unwrap();
            tune(world)
        });
        let (shard, layout) = (Shard::of_key(world.admin.public()), world.layout().clone());
        let home = layout.mailboxes("r0").iter().find(|(_, keys)| keys.contains(shard)).unwrap().0;
        let (watcher, writer) = (clients[0].clone(), clients[1].clone());
        Self { world, watcher, writer, home, heard: Arc::default(), rounds: 0 }
    }

    /// Begins after all that the writer has done.
    fn watch(&mut self) {
        self.watcher.observe(&self.writer.token()).unwrap();
        self.watch_from(self.watcher.token());
    }

    fn watch_from(&mut self, since: ogv_core::Token) {
        let (watcher, noted) = (self.watcher.clone(), self.heard.clone());
        self.world.spawn(0, async move {
            let watching = Watching { author: Some(watcher.signer().author), ..Watching::default() };
            let mut updates = watcher.watch_for(since, watching);
            while let Some(update) = updates.try_next().await.unwrap() {
                let held = update.notices.iter().filter(|it| it.happened == Happened::Held);
                noted.lock().extend(held.map(|it| it.op));
            }
        });
        self.world.run_for(4000);
    }

    /// Has an edit held in each of some new files.
    fn hold_edits(&mut self) -> BTreeSet<OpId> {
        self.rounds += 1;
        let hold = |file| {
            let (client, path) = (self.writer.clone(), format!("{}-{file}", self.rounds));
            async move {
                client.land(creating(&path), "").await?;
                let (view, mut last) = (client.read_path(path.as_str()).await?, None);
                for text in ["first\n", "second\n"] {
                    let mut draft = Draft::new();
                    draft.write(&view, text)?;
                    last = Some(client.land(draft, "").await?);
                }
                Ok(last.filter(|landed| landed.held).expect("the second is stale").op)
            }
        };
        let all = futures::future::try_join_all(Vec::from_iter((0..FILES).map(hold)));
        self.world.wait(1, all).into_iter().collect()
    }

    fn hears(&mut self, ops: &BTreeSet<OpId>, within: Time) -> bool {
        self.world.run_until(within, |_| self.heard.lock().is_superset(ops))
    }

    fn hears_of_new_edits(&mut self, within: Time) -> bool {
        let ops = self.hold_edits();
        self.hears(&ops, within)
    }

    /// How many calls of a kind each node has ended.
    fn calls(&self, kind: &str) -> Vec<u64> {
        let of =
            |id| self.world.status(id).and_then(|it| it.calls.get(kind).map(|it| it.calls())).unwrap_or(0);
        self.world.layout().ids().map(of).collect()
    }

    /// The nodes that have ended calls of a kind while some edits were held and heard of.
    fn busy_with(&mut self, kind: &str) -> Vec<NodeId> {
        let before = self.calls(kind);
        assert!(self.hears_of_new_edits(1000));
        let after = self.calls(kind);
        self.world.layout().ids().filter(|id| after[usize::from(id.0)] > before[usize::from(id.0)]).collect()
    }
}

#[test]
fn a_watcher_asks_one_node_and_is_told_without_a_look_at_the_past() {
    let mut scene = Scene::new();
    assert_eq!(scene.busy_with("notices"), [scene.home]);
    assert_eq!(scene.calls("catch_up").iter().sum::<u64>(), 0);
}

#[test]
fn a_watch_of_a_scope_that_is_far_behind_goes_on_in_steps() {
    let mut scene = Scene::on(3);
    let (client, since, mut landed) = (scene.writer.clone(), scene.writer.token(), Vec::new());
    for number in 0..530 {
        let client = client.clone();
        landed.push(
            scene.world.wait(1, async move { Ok(client.land(creating(&format!("{number}")), "").await?.op) }),
        );
    }
    let count = landed.len();
    let steps = scene.world.wait(1, async move {
        let mut steps = Vec::new();
        let mut updates = client.watch(since, Default::default());
        while steps.iter().map(BTreeSet::len).sum::<usize>() < count {
            let update = updates.try_next().await?.expect("a watch goes on");
            steps.push(BTreeSet::from_iter(update.ops.values().flatten().map(|it| it.op)));
        }
        Ok(steps)
    });
    let (first, rest) = landed.split_at(steps[0].len());
    assert_eq!(steps, [first, rest].map(|ops| BTreeSet::from_iter(ops.iter().copied())));
}

#[test]
fn an_author_who_decides_its_held_edit_at_once_hears_of_both_in_one_answer() {
    let mut scene = Scene::new();
    let (client, polls) = (scene.watcher.clone(), |scene: &Scene| scene.calls("notices").iter().sum::<u64>());
    // The watch says with its next call that this client lands edits.
    let first = client.clone();
    scene.world.wait(0, async move { Ok(first.land(creating("first"), "").await?) });
    assert!(scene.hears_of_new_edits(1000));
    scene.world.run_for(2000);
    let before = polls(&scene);
    let op = scene.world.wait(0, async move {
        client.land(creating("file"), "").await?;
        let (view, mut last) = (client.read_path("file").await?, None);
        for text in ["first\n", "second\n"] {
            let mut draft = Draft::new();
            draft.write(&view, text)?;
            last = Some(client.land(draft, "").await?);
        }
        let held = last.expect("two have landed");
        client.choose(&held.met[0].seen, ogv_client::Choice::Drop, "").await?;
        Ok(held.op)
    });
    assert!(scene.hears(&[op].into(), 1000));
    scene.world.run_for(2000);
    assert_eq!(polls(&scene) - before, 1);
}

#[test]
fn a_rival_whose_news_waits_for_company_hears_of_an_open_conflict_and_of_a_quick_removal() {
    let mut scene = Scene::unwatched();
    let ada = scene.watcher.clone();
    let (open, removed) = scene.world.wait(0, async move {
        let key = SecretKey::from_seed([7; 32]);
        let grant =
            Grant { key: key.public(), name: "bob".into(), kind: Kind::Agent, admin: false, vouch: false };
        let bob = ada.cluster().client_for(key, ada.grant(grant).await?.op);
        let watching = Watching { author: Some(ada.signer().author), ..Watching::default() };
        let (mut updates, mut told) = (ada.watch_for(ada.token(), watching), Vec::new());
        for (path, is_decided) in [("open", false), ("decided", true)] {
            ada.land(creating(path), "").await?;
            let (view, mut landed) = (ada.read_path(path).await?, Vec::new());
            for (client, text) in [(&ada, "ada\n"), (&bob, "bob\n")] {
                let mut draft = Draft::new();
                draft.write(&view, text)?;
                client.observe(&ada.token())?;
                landed.push(client.land(draft, "").await?);
            }
            let deciding = async {
                if is_decided {
                    let keep = ogv_client::Choice::Keep(landed[1].op.to_string());
                    bob.choose(&landed[1].met[0].seen, keep, "").await?;
                }
                Ok(())
            };
            let update = futures::try_join!(updates.try_next(), deciding)?.0.expect("a watch goes on");
            told.push(update.notices.iter().rfind(|it| it.op == landed[0].op).map(|it| it.happened));
        }
        Ok((told[0], told[1]))
    });
    assert_eq!((open, removed), (Some(Happened::Contested), Some(Happened::Removed)));
}

#[test]
fn in_a_large_region_a_watcher_asks_a_hub_and_hears_all_while_that_is_away() {
    let mut scene = Scene::on(36);
    scene.watch();
    assert_eq!(scene.busy_with("notices"), [scene.home]);
    let hubs = scene.world.layout().hubs("r0");
    assert!(hubs.len() < 12 && scene.world.layout().mailboxes("r0").iter().map(|it| it.0).eq(hubs));
    scene.world.kill(scene.home).unwrap();
    assert!(scene.hears_of_new_edits(5000));
}

#[test]
fn in_a_large_region_a_watcher_hears_all_while_its_mailbox_moves() {
    let mut scene = Scene::on(30);
    scene.watch();
    let (home, group) = (scene.home, scene.world.layout().seat_of(scene.home).unwrap());
    let leaves = scene.world.layout().leaves("r0", &scene.world.layout().hubs("r0"));
    let changes: [&dyn Fn(&mut ogv_core::Layout); 3] = [
        &|layout| layout.spread_shards_with(&[home], &BTreeSet::new()),
        &|layout| layout.groups[group].retired = true,
        // The region is then a small one.
        &|layout| layout.spread_shards_with(&[home, leaves[0], leaves[1]], &BTreeSet::new()),
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let mut layout = scene.world.layout().clone();
        layout.version += 1;
        change(&mut layout);
        let (next, admin) = (layout.sign(&scene.world.admin), scene.writer.clone());
        scene.world.layouts.push(next.clone());
        let before = scene.hold_edits();
        scene.world.spawn(1, async move { admin.set_layout(next).await.unwrap() });
        for _ in 0..4 {
            assert!(scene.hears_of_new_edits(5000) && scene.hears(&before, 0), "change {number}");
        }
        scene.world.run_for(3000);
    }
    assert_ne!(scene.busy_with("notices"), [home]);
}

#[test]
fn a_watcher_hears_all_while_any_node_of_its_region_is_away_and_then_comes_home() {
    for (struck, is_frozen) in
        [0, 3, 6].into_iter().flat_map(|node| [(NodeId(node), false), (NodeId(node), true)])
    {
        let (mut scene, case) = (Scene::new(), format!("{struck:?}, frozen: {is_frozen}"));
        let before = scene.hold_edits();
        match is_frozen {
            true => scene.world.process(struck).unwrap().is_paused = true,
            false => scene.world.kill(struck).unwrap(),
        }
        assert!(scene.hears_of_new_edits(15_000) && scene.hears(&before, 0), "{case}");
        scene.world.mend().unwrap();
        assert!(scene.hears_of_new_edits(5000), "{case}");
        scene.world.run_for(10_000);
        assert!(scene.hears_of_new_edits(1000), "{case}");
        scene.world.run_for(10_000);
        assert_eq!(scene.busy_with("notices"), [scene.home], "{case}");
        assert!(
            scene.busy_with("peer_notices").iter().all(|id| id.0 % 3 == 0) || struck == scene.home,
            "{case}"
        );
    }
}

#[test]
fn a_watcher_hears_what_happened_while_its_whole_region_restarted_or_was_cut_off() {
    for restarts in [false, true] {
        let mut scene = Scene::new();
        assert!(scene.hears_of_new_edits(1000));
        scene.world.cut_off("r0");
        let meanwhile = scene.hold_edits();
        if restarts {
            // Nobody is left who has the notices.
            scene.world.run_for(11_000);
            (0..9).for_each(|node| scene.world.kill(NodeId(node)).unwrap());
        }
        scene.world.mend().unwrap();
        assert!(scene.hears(&meanwhile, 30_000), "restarts: {restarts}");
    }
}

#[test]
fn a_watcher_hears_all_while_shards_move() {
    let mut scene = Scene::new();
    let mut layout = scene.world.layout().clone();
    layout.version += 1;
    let shards = [3, 6, 0].map(|node| layout.nodes[node].shards);
    [0, 3, 6].into_iter().zip(shards).for_each(|(node, shards)| layout.nodes[node].shards = shards);
    let (next, admin) = (layout.sign(&scene.world.admin), scene.writer.clone());
    scene.world.layouts.push(next.clone());
    let before = scene.hold_edits();
    scene.world.spawn(1, async move { admin.set_layout(next).await.unwrap() });
    for round in 0..20 {
        assert!(scene.hears_of_new_edits(5000) && scene.hears(&before, 0), "round {round}");
    }
}

/// A view that is built again makes notices of all its files' past.
#[test]
fn a_watcher_hears_nothing_from_before_its_start_when_a_node_loses_its_disk() {
    for struck in [0, 3, 6].map(NodeId) {
        let mut scene = Scene::unwatched();
        let old = scene.hold_edits();
        scene.watch();
        scene.world.kill(struck).unwrap();
        scene.world.machine(struck).disk = crate::marking::unmarked_disk(1);
        let meanwhile = scene.hold_edits();
        scene.world.mend().unwrap();
        for _ in 0..5 {
            assert!(scene.hears_of_new_edits(5000), "{struck:?}");
        }
        assert!(scene.hears(&meanwhile, 0), "{struck:?}");
        assert_eq!(scene.heard.lock().intersection(&old).count(), 0, "{struck:?}");
    }
}

#[test]
fn a_watcher_with_an_old_token_hears_nothing_from_before_it_once_rebuilt_views_have_settled() {
    let mut scene = Scene::unwatched();
    let old = BTreeSet::from_iter((0..4).flat_map(|_| scene.hold_edits()));
    let since = scene.writer.token();
    let later = BTreeSet::from_iter((0..4).flat_map(|_| scene.hold_edits()));
    for struck in [0, 3, 6].map(NodeId) {
        scene.world.kill(struck).unwrap();
        scene.world.machine(struck).disk = crate::marking::unmarked_disk(1);
        scene.world.mend().unwrap();
        scene.world.run_for(21_000);
    }
    scene.world.run_for(61_000);
    let last = scene.hold_edits();
    scene.watch_from(since);
    assert!(scene.hears(&later, 5000) && scene.hears(&last, 5000));
    assert_eq!(scene.heard.lock().intersection(&old).count(), 0);
}

/// Under load, every watcher would otherwise have files replayed when a node is slow, and again when it is back.
#[test]
fn a_watcher_needs_no_look_at_the_past_when_another_node_freezes_and_thaws() {
    let mut scene = Scene::new();
    let struck = [0, 3].map(NodeId).into_iter().find(|&id| id != scene.home).unwrap();
    scene.world.run_for(4000);
    scene.world.process(struck).unwrap().is_paused = true;
    assert!(scene.hears_of_new_edits(15_000));
    let last = scene.hold_edits();
    scene.world.mend().unwrap();
    assert!(scene.hears(&last, 5000));
    scene.world.run_for(15_000);
    assert!(scene.busy_with("peer_notices").contains(&struck));
    assert_eq!(scene.calls("catch_up").iter().sum::<u64>(), 0);
}

#[test]
fn a_watcher_needs_no_look_at_the_past_when_any_node_of_its_region_crashes_and_comes_back() {
    for struck in [0, 3, 6].map(NodeId) {
        let mut scene = Scene::new();
        scene.world.run_for(61_000);
        let before = scene.hold_edits();
        scene.world.kill(struck).unwrap();
        assert!(scene.hears_of_new_edits(15_000) && scene.hears(&before, 0), "{struck:?}");
        scene.world.mend().unwrap();
        for _ in 0..15 {
            assert!(scene.hears_of_new_edits(5000), "{struck:?}");
            scene.world.run_for(700);
        }
        assert_eq!(scene.busy_with("notices"), [scene.home], "{struck:?}");
        assert_eq!(scene.replays(), 0, "{struck:?}");
        assert!(struck != scene.home || scene.calls("peer_recall").iter().any(|&calls| calls > 0));
    }
}
