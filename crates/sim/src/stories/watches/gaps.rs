//! Each way in which a watcher's mailbox comes to lack notices, and what it takes to make up for them.

use std::collections::BTreeMap;

use ogv_client::{Bookmark, Choice, Notice, Update};
use ogv_core::ShardSet;

use super::*;

impl Scene {
    fn sum(&self, name: &str) -> f64 {
        self.world.layout().ids().filter_map(|id| self.world.status(id)).map(|it| it.metrics[name]).sum()
    }

    /// How many the nodes that run have asked for. It prints why.
    pub(super) fn replays(&self) -> u64 {
        for name in ["watch_gaps", "watch_gaps_left", "recalls_before_start"] {
            print!("{name} {}, ", self.sum(&format!("{name}_total")));
        }
        self.sum("watch_gaps_left_total") as u64
    }

    /// Whether every node has the last layout, and no shard to gain or lose.
    fn has_layout(&self) -> bool {
        let layout = self.world.layout();
        let is_done = |id| {
            let shards = layout.node(id).shards.iter().count() as f64;
            self.world
                .status(id)
                .is_some_and(|it| (it.layout_version, it.metrics["view_shards"]) == (layout.version, shards))
        };
        layout.ids().all(is_done)
    }

    fn restart(&mut self, nodes: impl IntoIterator<Item = u16>) {
        nodes.into_iter().for_each(|node| self.world.kill(NodeId(node)).unwrap());
        self.world.mend().unwrap();
        self.world.converge().unwrap();
    }

    /// A node of each region, the watcher's first. No group has two of them, and some shards have no other.
    fn views_of_some_shards(&self) -> Vec<NodeId> {
        let layout = self.world.layout();
        let mut views = vec![[0, 3, 6].map(NodeId).into_iter().find(|&id| id != self.home).unwrap()];
        for region in ["r1", "r2"] {
            let is_apart = |id: &NodeId| views.iter().all(|&it| layout.seat_of(it) != layout.seat_of(*id));
            views.push(layout.in_region(region).find(is_apart).unwrap());
        }
        assert!(Shard::all().any(|shard| views.iter().all(|&id| layout.node(id).shards.contains(shard))));
        views
    }

    fn hold_anothers_edits(&mut self, rounds: usize) {
        let (own, admin) = (self.writer.clone(), self.writer.clone());
        self.writer = self.world.wait(1, async move {
            let key = SecretKey::from_seed([7; 32]);
            let grant = Grant {
                key: key.public(),
                name: "bob".into(),
                kind: Kind::Agent,
                admin: false,
                vouch: false,
            };
            let bob = admin.cluster().client_for(key, admin.grant(grant).await?.op);
            bob.observe(&admin.token())?;
            Ok(bob)
        });
        (0..rounds).for_each(|_| drop(self.hold_edits()));
        self.writer = own;
    }
}

#[test]
fn an_idle_watcher_needs_no_replay_though_others_notices_have_filled_every_view() {
    let mut scene = Scene::tuned(3, |world| world.tuning.cache_bytes = 1 << 20);
    scene.watch();
    scene.hold_anothers_edits(25);
    scene.world.kill(scene.home).unwrap();
    assert!(scene.hears_of_new_edits(5000));
    assert!(scene.replays() == 0 && scene.sum("watch_gaps_total") > 0.0);
}

#[test]
fn a_watcher_needs_no_replay_when_its_own_notices_have_filled_every_view() {
    let mut scene = Scene::tuned(3, |world| world.tuning.cache_bytes = 1 << 20);
    let (watcher, since) = (scene.watcher.clone(), scene.watcher.token());
    let watching = Watching { author: Some(watcher.signer().author), ..Watching::default() };
    let mut updates = watcher.watch_for(since, watching);
    let mut held = scene.hold_edits();
    // It reads one update, and no more until the end.
    let (mut updates, first) =
        scene.world.wait(0, async move { Ok(updates.try_next().await.map(|it| (updates, it))?) });
    (0..25).for_each(|_| held.extend(scene.hold_edits()));
    let all = scene.world.wait(0, async move {
        let mut all = Vec::from_iter(first);
        while let Ok(next) = tokio::time::timeout(Duration::from_secs(3), updates.try_next()).await {
            all.extend(next?);
        }
        Ok(all)
    });
    let notices = all.iter().flat_map(|it| &it.notices).filter(|it| it.happened == Happened::Held);
    let mut told = Vec::from_iter(notices.map(|it| it.op));
    told.sort();
    assert_eq!((told, scene.replays()), (Vec::from_iter(held), 0));
}

#[test]
fn a_watcher_needs_no_replay_when_every_view_gains_other_shards() {
    let mut scene = Scene::new();
    scene.hold_anothers_edits(1);
    let mut layout = scene.world.layout().clone();
    layout.version += 1;
    for region in 0..3 {
        let moved = ShardSet::from_iter(Shard::all().filter(|it| usize::from(it.0) % 7 == region));
        let had = [0, 3, 6].map(|node| layout.nodes[node + region].shards);
        for at in 0..3 {
            let comes_from = |shard| had[if moved.contains(shard) { (at + 1) % 3 } else { at }];
            layout.nodes[3 * at + region].shards =
                Shard::all().filter(|&it| comes_from(it).contains(it)).collect();
        }
    }
    let (next, admin) = (layout.sign(&scene.world.admin), scene.writer.clone());
    scene.world.layouts.push(next.clone());
    scene.world.spawn(1, async move { admin.set_layout(next).await.unwrap() });
    scene.world.run_for(5000);
    for _ in 0..5 {
        assert!(scene.hears_of_new_edits(5000));
    }
    assert!(scene.replays() == 0 && scene.has_layout());
}

/// The slow one makes its notices late, and so of what the watcher has heard long ago.
#[test]
fn a_watcher_needs_no_replay_when_the_only_view_that_has_its_notices_was_slow() {
    let mut scene = Scene::on(3);
    scene.watch();
    scene.world.process(NodeId(1)).unwrap().is_paused = true;
    for _ in 0..3 {
        assert!(scene.hears_of_new_edits(5000));
        scene.world.run_for(5000);
    }
    scene.world.mend().unwrap();
    scene.world.run_for(11_000);
    scene.restart([2]);
    scene.world.kill(scene.home).unwrap();
    assert!(scene.hears_of_new_edits(5000));
    scene.world.mend().unwrap();
    assert!(scene.replays() == 0 && scene.sum("watch_gaps_total") > 0.0);
}

#[test]
fn a_watcher_needs_no_replay_when_every_node_has_restarted() {
    // Before the views' next commit, and after it.
    for wait in [0, 11_000] {
        let mut scene = Scene::unwatched();
        let old = scene.hold_edits();
        scene.world.run_for(11_000);
        let since = scene.writer.token();
        let missed = scene.hold_edits();
        scene.world.run_for(wait);
        scene.restart(0..9);
        scene.watch_from(since);
        assert!(scene.hears(&missed, 0) && scene.heard.lock().is_disjoint(&old), "{wait}");
        assert_eq!(scene.replays(), 0, "{wait}");
    }
}

#[test]
fn a_watcher_needs_no_replay_when_the_same_shards_move_in_every_region_at_once() {
    let mut scene = Scene::new();
    scene.world.run_for(60_000);
    let mut layout = scene.world.layout().clone();
    layout.version += 1;
    let had = Vec::from_iter(layout.nodes.iter().map(|it| it.shards));
    (0..9).for_each(|node| layout.nodes[node].shards = had[(node + 3) % 9]);
    let (next, admin) = (layout.sign(&scene.world.admin), scene.writer.clone());
    scene.world.layouts.push(next.clone());
    scene.world.spawn(1, async move { admin.set_layout(next).await.unwrap() });
    for _ in 0..10 {
        assert!(scene.hears_of_new_edits(5000));
        scene.world.run_for(500);
    }
    assert!(scene.replays() == 0 && scene.has_layout());
}

#[test]
fn an_old_token_is_replayed_only_once_every_view_of_a_shard_has_been_built_again() {
    let mut scene = Scene::on(3);
    let old = scene.hold_edits();
    let since = scene.writer.token();
    let missed = scene.hold_edits();
    for struck in (0..3).map(NodeId) {
        scene.world.kill(struck).unwrap();
        scene.world.machine(struck).disk = crate::marking::unmarked_disk(1);
        scene.world.mend().unwrap();
        scene.world.run_for(21_000);
        let (watcher, since) = (scene.watcher.clone(), since.clone());
        let watching = Watching { author: Some(watcher.signer().author), ..Watching::default() };
        let update = scene.world.wait(0, async move { Ok(watcher.update_since(since, &watching).await?) });
        let held = update.notices.iter().filter(|it| it.happened == Happened::Held).map(|it| it.op);
        assert!(held.collect::<BTreeSet<_>>() == missed && missed.is_disjoint(&old));
        assert_eq!(scene.replays() > 0, struck == NodeId(2));
    }
}

/// As over HTTP, each call has only the text of the last answer's token.
#[test]
fn one_who_goes_on_from_each_token_in_another_region_hears_everything_once_while_nodes_restart() {
    let mut scene = Scene::unwatched();
    let (watcher, heard) = (scene.watcher.clone(), Arc::new(Mutex::new(Vec::new())));
    let (noted, mut text) = (heard.clone(), scene.writer.token().to_string());
    scene.world.spawn(0, async move {
        let watching = Watching { author: Some(watcher.signer().author), ..Watching::default() };
        for turn in 0.. {
            let since = Bookmark::named(&text, text.parse().unwrap()).unwrap();
            let client = watcher.in_region(["r0", "r0", "r1", "r2"][turn % 4]).unwrap();
            let update = client.news_within(since, &watching, Duration::MAX).await.unwrap();
            noted.lock().extend(update.notices.iter().map(|it| (it.op, it.happened)));
            text = update.bookmark.to_string();
        }
    });
    let mut held = BTreeSet::new();
    for struck in [None, Some(0), None, Some(3), Some(4), None, Some(6)] {
        held.extend(scene.hold_edits());
        scene.restart(struck);
        scene.world.run_for(1500);
    }
    scene.world.run_for(10_000);
    let mut told = Vec::from_iter(heard.lock().iter().filter(|it| it.1 == Happened::Held).map(|it| it.0));
    told.sort();
    assert_eq!(told, Vec::from_iter(held));
    assert_eq!(scene.replays(), 0);
}

#[test]
fn a_catch_up_that_one_node_holds_up_keeps_the_others_work_and_delays_no_new_conflict() {
    let mut scene = Scene::unwatched();
    let since = scene.writer.token();
    let missed = scene.hold_edits();
    scene.world.run_for(11_000);
    scene.restart(0..9);
    scene.watch();
    let layout = scene.world.layout().clone();
    let struck = scene.views_of_some_shards();
    let (writer, stuck) =
        (scene.writer.clone(), layout.node(struck[0]).shards.without(&layout.node(struck[1]).shards));
    let stale = scene.world.wait(1, async move {
        let mut paths = (0..).map(|number| format!("later-{number}"));
        let view = loop {
            let path = paths.next().unwrap();
            writer.land(creating(&path), "").await?;
            let view = writer.read_path(path.as_str()).await?;
            if stuck.contains(Shard::of_file(view.file)) {
                break view;
            }
        };
        let [mut first, mut second] = [Draft::new(), Draft::new()];
        first.write(&view, "first\n")?;
        second.write(&view, "second\n")?;
        writer.land(first, "").await?;
        Ok(second)
    });
    // Some shards now have no view, until they are dealt again in 20 s.
    struck.iter().for_each(|&id| scene.world.kill(id).unwrap());
    let (watcher, heard) = (scene.watcher.clone(), Arc::new(Mutex::new(Vec::<Update>::new())));
    let (noted, from) = (heard.clone(), since.clone());
    scene.world.spawn(0, async move {
        let watching = Watching { author: Some(watcher.signer().author), ..Watching::default() };
        let note = |update| {
            noted.lock().push(update);
            std::future::ready(Ok(()))
        };
        watcher.watch_for(from, watching).try_for_each(note).await.unwrap()
    });
    scene.world.run_for(6000);
    let held = |it: &Notice| (it.happened == Happened::Held).then_some(it.op);
    let ops = || BTreeSet::from_iter(heard.lock().iter().flat_map(|it| &it.notices).filter_map(held));
    assert!((1..missed.len()).contains(&ops().len()), "{}", ops().len());
    let writer = scene.writer.clone();
    let later = scene.world.wait(1, async move { Ok(writer.land(stale, "").await?.op) });
    assert!(scene.world.run_until(3000, |_| ops().contains(&later)) && !ops().is_superset(&missed));
    assert!(heard.lock().iter().all(|it| it.token == since), "no token is beyond the gap");
    scene.world.mend().unwrap();
    assert!(scene.world.run_until(30_000, |_| ops().is_superset(&missed)));
}

#[test]
fn a_gap_during_another_loses_nothing_and_each_edits_last_notice_is_its_fate() {
    let mut scene = Scene::unwatched();
    let (watcher, writer, since) = (scene.watcher.clone(), scene.writer.clone(), scene.writer.token());
    let held = Vec::from_iter((0..2).flat_map(|_| scene.hold_edits()));
    let mut fates = BTreeMap::from_iter(held.iter().map(|&op| (op, Happened::Held)));
    let (reader, struck, layout) =
        (writer.clone(), scene.views_of_some_shards(), scene.world.layout().clone());
    let mut open = scene.world.wait(1, async move {
        let mut open = Vec::new();
        for op in held {
            let id = reader.outcome(op).await?.conflicts[0];
            let conflict = reader.conflict(&id.to_string()).await?;
            open.push((op, reader.sides(&conflict.seen).await?));
        }
        Ok(open)
    });
    open.retain(|(_, it)| layout.serving(Shard::of_file(it.file)).any(|id| !struck.contains(&id)));
    scene.world.run_for(11_000);
    scene.restart(0..9);
    scene.watch();
    struck.iter().for_each(|&id| scene.world.kill(id).unwrap());

    let watching = Watching { author: Some(watcher.signer().author), ..Watching::default() };
    let (mut updates, mut last) = (Some(watcher.watch_for(since, watching)), BTreeMap::new());
    // It is read only here, so the nodes forget what happens between.
    let mut listen = |scene: &mut Scene| {
        let mut stream = updates.take().unwrap();
        let (stream, heard) = scene.world.wait(0, async move {
            let mut heard = Vec::new();
            while let Ok(next) = tokio::time::timeout(Duration::from_secs(3), stream.try_next()).await {
                heard.extend(next?.expect("a watch goes on").notices);
            }
            Ok((stream, heard))
        });
        updates = Some(stream);
        last.extend(
            heard.iter().filter(|it| it.happened != Happened::Contested).map(|it| (it.op, it.happened)),
        );
        last.clone()
    };
    assert!(listen(&mut scene).len() < fates.len(), "the first gap is not filled");
    for (is_forgotten, some) in [false, true].into_iter().zip(open.chunks(open.len().div_ceil(2))) {
        for (op, conflict) in some {
            let (writer, seen) = (writer.clone(), conflict.seen.clone());
            scene.world.wait(1, async move { Ok(writer.choose(&seen, Choice::Drop, "").await?) });
            fates.insert(*op, Happened::Decided);
        }
        if is_forgotten {
            scene.world.run_for(11_000);
            layout.ids().filter(|id| !struck.contains(id)).for_each(|id| scene.world.kill(id).unwrap());
            scene.world.mend().unwrap();
            struck.iter().for_each(|&id| scene.world.kill(id).unwrap());
            scene.world.run_for(4000);
        }
        assert_ne!(listen(&mut scene), fates);
    }
    scene.world.mend().unwrap();
    scene.world.converge().unwrap();
    assert_eq!(listen(&mut scene), fates);
}
