//! Seeded graphs of commits, imported a few at a time.

use futures::TryStreamExt;
use gix::refs::transaction::PreviousValue;
use ogv_core::split_lines;
use ogv_edit::Grain;
use ogv_git::ObjectId;
use rand::prelude::*;

use crate::world::{Tree, World, lines, tree};

const SEEDS: u64 = 12;
pub const PATHS: [&str; 8] = ["a", "b", "c", "a/x", "a/y", "d/e/f", "d/e", "g"];

pub struct Graph {
    random: StdRng,
    /// Whether to change more than the lines of files.
    wild: bool,
    branches: Vec<(ObjectId, Tree)>,
    made: usize,
}

impl Graph {
    pub fn new(world: &World, seed: u64, wild: bool) -> Self {
        let files = tree(&[("a", "0.1 0.2 0.3 0.4 0.5 0.6"), ("b", "0.7 0.8 0.9 0.10")]);
        let root = (world.commit("0", &[], &files), files);
        Self { random: StdRng::seed_from_u64(seed), wild, branches: vec![root; 4], made: 0 }
    }

    /// Commits on and between the branches, then gives the tip of the first. Each line starts with its author.
    pub fn grow(&mut self, world: &World, commits: usize) -> ObjectId {
        for _ in 0..commits {
            self.made += 1;
            let [own, other] = [0; 2].map(|_| self.random.gen_range(0..7usize).saturating_sub(3));
            let (mut parents, mut files) = (vec![self.branches[own].0], self.branches[own].1.clone());
            let (theirs, their_files) = self.branches[other].clone();
            if theirs != parents[0] && self.random.gen_bool(0.5) {
                let base = world.repo.merge_base(parents[0], theirs).unwrap().unwrap().detach();
                self.merge(&world.git_tree(base), &mut files, their_files);
                parents.insert(self.random.gen_range(0..2), theirs);
            } else {
                (0..self.random.gen_range(1..4)).for_each(|n| self.change(&mut files, n));
            }
            self.branches[own] = (world.commit(&self.made.to_string(), &parents, &files), files);
        }
        self.branches[0].0
    }

    fn merge(&mut self, base: &Tree, ours: &mut Tree, theirs: Tree) {
        ours.retain(|path, _| {
            theirs.contains_key(path) || !base.contains_key(path) || self.random.gen_bool(0.2)
        });
        for (path, bytes) in theirs {
            let merged = base.get(&path).zip(ours.get(&path));
            match merged.and_then(|(base, ours)| ogv_edit::merge(base, ours, &bytes, Grain::Apart)) {
                Some(merged) => put(ours, &path, merged),
                None if self.random.gen_bool(0.6) => put(ours, &path, bytes),
                None => {}
            }
        }
    }

    fn change(&mut self, files: &mut Tree, n: usize) {
        let new = lines(&format!("{0}.{n}a {0}.{n}b", self.made));
        let (elsewhere, random) = (*PATHS.choose(&mut self.random).unwrap(), &mut self.random);
        let Some(path) = files.keys().choose(random).cloned() else { return put(files, elsewhere, new) };
        let old = files.remove(&path).unwrap();
        match if self.wild { random.gen_range(0..16) } else { 15 } {
            0 => {}
            1 | 2 => put(files, elsewhere, old),
            3 | 4 => [(&*path, old), (elsewhere, new)]
                .into_iter()
                .for_each(|(path, bytes)| put(files, path, bytes)),
            5 => put(files, &format!("{}{}", bare(&path), ["", "*", "@"].choose(random).unwrap()), old),
            6 => put(files, &path, old.trim_ascii_end().into()),
            7 => put(files, &path, [vec![0; [1, 70_000][n % 2]], new].concat()),
            8 => put(files, &path, Vec::new()),
            _ => {
                let mut lines = Vec::from_iter(split_lines(&old).filter(|line| !line.contains(&0)));
                let at = random.gen_range(0..=lines.len());
                lines.splice(at..lines.len().min(at + random.gen_range(0..3)), [&new[..]]);
                put(files, &path, lines.concat());
            }
        }
    }
}

pub fn bare(path: &str) -> &str {
    path.trim_end_matches(['*', '@'])
}

/// Removes whatever is in the new file's way.
fn put(files: &mut Tree, path: &str, bytes: Vec<u8>) {
    let within =
        |inner: &str, outer: &str| format!("{}/", bare(inner)).starts_with(&format!("{}/", bare(outer)));
    files.retain(|other, _| !within(other, path) && !within(path, other));
    files.insert(path.into(), bytes);
}

#[tokio::test]
async fn every_exact_commit_has_gits_tree() {
    for seed in 0..SEEDS {
        let world = World::new().await;
        let mut graph = Graph::new(&world, seed, true);
        for _ in 0..4 {
            world.import(graph.grow(&world, 25)).await;
            assert_eq!(world.conflicts().await, [""; 0], "seed {seed}");
        }
        for record in ogv_git::records(&world.client).await.unwrap().iter().filter(|record| record.exact) {
            assert!(
                world.tree_at(record.commit).await.unwrap() == world.git_tree(record.commit),
                "seed {seed}"
            );
        }
    }
}

#[tokio::test]
async fn visits_to_tags_leave_each_file_as_it_was() {
    for seed in 0..SEEDS {
        let world = World::new().await;
        let (mut graph, client) = (Graph::new(&world, seed, true), &world.client);
        let tag = |commit: ObjectId| {
            world.repo.tag_reference(format!("v{commit}"), commit, PreviousValue::Any).unwrap();
        };
        let files = async || {
            let listed = client.list(Default::default(), true).map_ok(|it| (it.path, it.file));
            listed.try_collect::<Vec<_>>().await.unwrap()
        };
        for _ in 0..3 {
            graph.branches.iter().for_each(|(commit, _)| tag(*commit));
            let tip = graph.grow(&world, 20);
            let first = world.import(tip).await;
            let (before, records) = (files().await, ogv_git::records(client).await.unwrap());
            records.choose_multiple(&mut graph.random, 6).for_each(|it| tag(it.commit));
            for imported in [first, world.import(tip).await] {
                assert!(imported.not_tagged.is_empty(), "seed {seed}: {:?}", imported.not_tagged);
            }
            assert_eq!(world.conflicts().await, [""; 0], "seed {seed}");
            assert!(world.tree().await == world.git_tree(tip), "seed {seed}");
            assert_eq!(files().await, before, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn lines_keep_their_authors_through_any_merges() {
    for seed in 0..SEEDS {
        let world = World::new().await;
        world.import(Graph::new(&world, seed, false).grow(&world, 80)).await;
        for line in [world.blame("a").await, world.blame("b").await].join(" ").split(' ') {
            assert_eq!(line.split('.').next(), line.split('@').nth(1), "{line}, with seed {seed}");
        }
    }
}

#[tokio::test]
async fn no_line_of_either_side_is_lost_when_people_work_between_imports() {
    for seed in 0..SEEDS {
        let world = World::new().await;
        let (mut graph, mut written) = (Graph::new(&world, seed, seed % 2 == 0), Vec::new());
        for round in 0..8 {
            let tip = graph.grow(&world, 8);
            world.import(tip).await;
            let lost = world.lost(world.git_tree(tip).values().chain(&written)).await;
            assert_eq!(lost, [""; 0], "in round {round} of seed {seed}");

            let files = world
                .tree()
                .await
                .into_iter()
                .filter(|(_, text)| text.ends_with(b"\n") && !text.contains(&0));
            if let Some((path, text)) = files.choose(&mut graph.random) {
                let at = graph.random.gen_range(0..=split_lines(&text).count() as u32);
                let line = written.push_mut(lines(&format!("mine{round}"))).clone();
                world.change(bare(&path), |draft, view| draft.splice(view, at..at, line)).await;
            }
        }
    }
}
