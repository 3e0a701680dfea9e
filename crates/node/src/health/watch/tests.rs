//! A model of three regions of eight nodes, with a hot file, hosts that steal time, overloads and stalls.

use std::ops::Range;

use ogv_core::{ClusterId, Placement, Shard, ShardSet};
use rand::prelude::*;

use super::*;

const ABSENCE: Duration = Duration::from_secs(600);
const SEEDS: Range<u64> = 0..10;
/// Forty minutes.
const RUN: u32 = 480;
/// A receiver builds its shards for so many looks.
const BUILDING: u32 = 12;

struct Model {
    random: StdRng,
    watch: Watch,
    layout: Layout,
    now: Instant,
    looks: u32,
    moves: u32,
    hot: Shard,
    /// The share of a node that the hot file takes, and that each shard takes besides.
    heat: f64,
    costs: Vec<f64>,
    /// The load, as a multiple of the usual.
    rate: f64,
    /// How many times as long each host makes work take, and for how many looks it keeps to that on average.
    slowness: BTreeMap<NodeId, f64>,
    mood: u32,
    builds_until: BTreeMap<NodeId, u32>,
    silent_until: BTreeMap<NodeId, u32>,
}

impl Model {
    fn new(seed: u64, heat: f64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let nodes = (0..24).map(|node| (node.to_string(), (node / 8).to_string(), node.to_string()));
        let layout = Layout::plan(ClusterId(1), Default::default(), Placement::Global, nodes);
        let costs = Shard::all().map(|_| random.gen_range(0.002..0.012)).collect();
        let (hot, now) = (Shard::all().choose(&mut random).unwrap(), Instant::now());
        let (watch, looks, moves, slowness, builds_until, silent_until) = Default::default();
        Self {
            random,
            watch,
            layout,
            now,
            looks,
            moves,
            hot,
            heat,
            costs,
            rate: 1.0,
            slowness,
            mood: 2,
            builds_until,
            silent_until,
        }
    }

    fn shards(&self, node: NodeId) -> usize {
        self.layout.node(node).shards.iter().count()
    }

    /// The share of its cores that a node needs.
    fn taken(&self, node: NodeId) -> f64 {
        let cost = |it: Shard| self.costs[usize::from(it.0)] + if it == self.hot { self.heat } else { 0.0 };
        let work = self.layout.node(node).shards.iter().map(cost).sum::<f64>();
        self.rate * work * self.slowness.get(&node).unwrap_or(&1.0)
    }

    fn answer(&mut self, node: NodeId) -> Answer {
        if self.silent_until.get(&node) > Some(&self.looks) {
            return Answer::Silent;
        } else if self.builds_until.get(&node) > Some(&self.looks) {
            return Answer::Unsettled;
        }
        if self.random.gen_ratio(1, self.mood) {
            self.slowness.insert(node, 1.0 + 1.5 * self.random.r#gen::<f64>().powi(4));
        }
        if self.taken(node) > 1.0 && self.random.gen_ratio(1, 3) {
            return Answer::Slow;
        }
        let (shards, slowness) = (self.layout.node(node).shards, self.slowness.get(&node).unwrap_or(&1.0));
        let taken = (self.taken(node) * self.random.gen_range(0.85..1.15)).min(1.0);
        Answer::Ready(Load {
            // A starved node gets little of its cores.
            taken: taken / slowness,
            is_late: taken > 0.9,
            contested: shards.contains(self.hot).then_some((300 + 150 * self.looks as usize, self.hot)),
            stored: u64::from(30 + self.looks) << 23,
            free: u64::MAX >> 8,
            ..Load::default()
        })
    }

    /// No move may empty a node that will be back, take the hot shard from one that answers, or add to a hot file's node.
    fn look(&mut self) {
        (self.now, self.looks) = (self.now + PERIOD, self.looks + 1);
        let answers =
            Vec::from_iter(self.layout.members()).into_iter().map(|it| (it, self.answer(it))).collect();
        let Some(mut next) = self.watch.look(&self.layout, answers, ABSENCE, self.now) else { return };
        next.version += 1;
        next.check_follows(&self.layout).unwrap();
        for node in next.members() {
            let (old, new) = (self.layout.node(node).shards, next.node(node).shards);
            let silence = self.silent_until.get(&node).filter(|&&until| until > self.looks);
            assert!(new != ShardSet::default() || silence == Some(&u32::MAX));
            assert!(
                !old.contains(self.hot) || old.covers(&new) && (new.contains(self.hot) || silence.is_some())
            );
            self.builds_until.extend((!old.covers(&new)).then_some((node, self.looks + BUILDING)));
        }
        (self.layout, self.moves) = (next, self.moves + 1);
    }
}

#[test]
fn nothing_moves_for_a_hot_file_for_slow_hosts_or_for_an_overload() {
    for (seed, (heat, rate, mood)) in
        SEEDS.zip([(0.4, 1.0, 2), (0.0, 4.0, 2), (0.2, 1.4, 120)].into_iter().cycle())
    {
        let mut model = Model { rate, mood, ..Model::new(seed, heat) };
        (0..RUN).for_each(|_| model.look());
        assert_eq!(model.moves, 0, "seed {seed}");
    }
}

#[test]
fn a_node_that_was_away_for_long_gets_its_share_again_from_another_balancer() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 0.1);
        let others = model.layout.members().filter(|&it| !model.layout.node(it).shards.contains(model.hot));
        let away = others.choose(&mut model.random).unwrap();
        model.silent_until.insert(away, u32::MAX);
        (0..RUN / 2).for_each(|_| model.look());
        assert_eq!(model.shards(away), 0, "seed {seed}");
        (model.watch, model.silent_until) = Default::default();
        (0..RUN / 2).for_each(|_| model.look());
        assert!(model.moves == 2 && model.shards(away) >= 32, "seed {seed}: {}", model.shards(away));
    }
}

#[test]
fn nodes_that_stall_for_a_minute_keep_their_shares() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 0.1);
        for _ in 0..RUN {
            for node in Vec::from_iter(model.layout.members()) {
                if model.silent_until.get(&node) < Some(&model.looks) && model.random.gen_ratio(1, 12) {
                    model.silent_until.insert(node, model.looks + model.random.gen_range(2..=13));
                }
            }
            model.look();
        }
        assert!(model.layout.members().all(|it| (16..=48).contains(&model.shards(it))), "seed {seed}");
    }
}

#[test]
fn the_shards_of_lost_nodes_spare_the_hot_files_node_though_it_seems_idle() {
    for seed in SEEDS {
        let mut model = Model::new(seed, -0.1);
        let others =
            model.layout.in_region("0").filter(|&it| !model.layout.node(it).shards.contains(model.hot));
        let lost = others.choose_multiple(&mut model.random, 3);
        for &node in &lost {
            model.silent_until.insert(node, u32::MAX);
            (0..3).for_each(|_| model.look());
        }
        // The last waits until the others' receivers have caught up.
        (0..ABSENCE.as_secs() / PERIOD.as_secs() + u64::from(BUILDING)).for_each(|_| model.look());
        assert!(lost.iter().all(|&node| model.shards(node) == 0), "seed {seed}");
    }
}
