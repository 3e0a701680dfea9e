//! Undos on top of each other, among plain edits: the file depends on what stands undone, and not on how it came to.
//!
//! `OGV_CASES` and `OGV_SEED` make a longer run.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::Undo;
use ogv_core::*;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestCaseError, TestError, TestRng, TestRunner};

use crate::model::{Verdict, Words, words};
use crate::require;
use crate::world::{World, create, run_at, write};

#[derive(Clone, Debug)]
enum Move {
    /// Each is a place, how many lines to remove there, and how many to write.
    Edit(Vec<(usize, usize, usize)>),
    /// Takes back an edit or an undo, counted from the last.
    Undo(usize),
}

/// A hunk as its author made it, or with no operation all that an undo did.
struct Made {
    op: Option<OpId>,
    old: Vec<String>,
    new: Vec<String>,
}

#[derive(Default)]
struct History {
    hunks: Vec<Made>,
    /// Every operation, and what it takes back.
    ops: Vec<(OpId, Option<OpId>)>,
    /// Pairs of lines that have stood in this order.
    order: BTreeSet<(String, String)>,
    story: Vec<String>,
}

impl History {
    fn undone(&self) -> BTreeSet<OpId> {
        let mut undone = BTreeSet::new();
        for (op, target) in self.ops.iter().rev() {
            let target = target.filter(|_| !undone.contains(op));
            undone.extend(target);
        }
        undone
    }

    /// Whether an undo of this would change which edits stand undone.
    fn would_change(&self, target: OpId) -> bool {
        let with = History {
            ops: [&self.ops[..], &[(OpId::default(), Some(target))]].concat(),
            ..History::default()
        };
        let changed = &with.undone() ^ &self.undone();
        self.ops.iter().any(|(op, target)| target.is_none() && changed.contains(op))
    }

    /// The manual's table. An undo replaces lines too, and what it took out stays out if others have rewritten what
    /// it put there. Which line stands for which is up to the undo, so this gives the fewest lines or the most.
    fn expected(&self, first: &[String], is_fewest: bool) -> Words {
        let (undone, mut out) = (self.undone(), Words::new());
        let restored =
            BTreeSet::from_iter(self.hunks.iter().filter(|it| it.op.is_none()).flat_map(|it| &it.new));
        for Made { op, old, new } in self.hunks.iter().rev() {
            let Some(op) = op else {
                if is_fewest && new.iter().any(|word| out.contains(word)) {
                    out.extend(old.iter().cloned());
                }
                continue;
            };
            let rewritten = Vec::from_iter(new.iter().map(|word| out.contains(word)));
            for (at, word) in old.iter().enumerate() {
                let is_rewritten = if old.len() == new.len() {
                    rewritten[at]
                } else {
                    !new.is_empty() && !rewritten.contains(&false)
                };
                // A line that an undo has restored is not taken out for the sake of a later edit that never saw it.
                let is_rewritten = is_rewritten && (is_fewest || !restored.contains(word));
                out.extend((!undone.contains(op) || is_rewritten).then(|| word.clone()));
            }
        }
        let written = self
            .hunks
            .iter()
            .filter(|it| it.op.is_some_and(|op| !undone.contains(&op)))
            .flat_map(|it| &it.new);
        first.iter().chain(written).filter(|word| !out.contains(*word)).cloned().collect()
    }
}

async fn play(world: World, is_finished: bool, moves: &[Move], history: &mut History) -> Verdict {
    let mut count = 0;
    let mut fresh = |lines: usize| {
        count += lines;
        Vec::from_iter((count - lines..count).map(|number| format!("w{number}")))
    };
    let text = |lines: &[String]| lines.join("\n") + if is_finished && !lines.is_empty() { "\n" } else { "" };
    let first = fresh(6);
    world.file("f", text(&first)).await;
    for (number, step) in moves.iter().enumerate() {
        let (view, who) = (world.read("f").await, world.by('A'));
        world.clock.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        match step {
            Move::Edit(hunks) => {
                let (old, mut made) = (words(&view.lines.text), BTreeMap::new());
                for &(at, removed, added) in hunks {
                    let start = at % (old.len() + 1);
                    let end = old.len().min(start + removed);
                    // Two lines apart, so that they stay separate hunks even where a line's ending changes.
                    if made.iter().all(|(&from, &(to, _))| end + 1 < from || to + 1 < start) {
                        made.insert(start, (end, fresh(added)));
                    }
                }
                let mut new = old.clone();
                made.iter()
                    .rev()
                    .for_each(|(&start, (end, lines))| _ = new.splice(start..*end, lines.clone()));
                // With a file of its own, there is always something left of it to undo.
                let changes = [write(&view, text(&new)), create(&format!("own{number}"), "own\n")];
                let op = world.land('A', changes).await.op;
                history.hunks.extend(made.into_iter().map(|(start, (end, new))| Made {
                    op: Some(op),
                    old: old[start..end].into(),
                    new,
                }));
                history.ops.push((op, None));
            }
            Move::Undo(back) => {
                let Some(&(target, _)) = history.ops.iter().rev().cycle().nth(*back) else { continue };
                let plan = who
                    .plan_undo(&Undo {
                        op: Some(target.to_string()),
                        paths: vec![RepoPath::default()],
                        ..Undo::default()
                    })
                    .await;
                if plan.is_err() && !history.would_change(target) {
                    continue;
                }
                let plan = plan.map_err(|error| format!("an undo was refused: {error}"))?;
                history.ops.push((who.land(plan, "").await.unwrap().op, Some(target)));
                let [was, is] =
                    [&view, &world.read("f").await].map(|it| Words::from_iter(words(&it.lines.text)));
                let [old, new] = [&was - &is, &is - &was].map(Vec::from_iter);
                history.hunks.push(Made { op: None, old, new });
            }
        }
        let (text, [fewest, most]) =
            (world.text("f").await, [true, false].map(|it| history.expected(&first, it)));
        history.story.push(format!("{} {step:?}: {text:?}", history.ops.len()));
        let lines = words(text.as_bytes());
        require!(world.open().await.is_empty(), "a conflict is open");
        let present = Words::from_iter(lines.clone());
        require!(lines.len() == present.len(), "a line is there twice");
        require!(fewest.is_subset(&present), "lines are missing: {:?}", &fewest - &present);
        require!(present.is_subset(&most), "lines should be out: {:?}", &present - &most);
        for (at, line) in lines.iter().enumerate() {
            for below in &lines[at + 1..] {
                require!(
                    !history.order.contains(&(below.clone(), line.clone())),
                    "the order has changed: {line}, {below}"
                );
                history.order.insert((line.clone(), below.clone()));
            }
        }
    }
    Ok(())
}

#[test]
fn the_lines_and_their_order_depend_only_on_what_stands_undone() {
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse::<u64>().unwrap());
    let config =
        Config { cases: number("OGV_CASES", 60) as u32, failure_persistence: None, ..Config::default() };
    let seed = Hash::of(&number("OGV_SEED", 0).to_le_bytes()).0;
    let mut runner = TestRunner::new_with_rng(config, TestRng::from_seed(RngAlgorithm::ChaCha, &seed));
    let step = prop_oneof![
        prop::collection::vec((0..9usize, 0..3usize, 0..3usize), 1..3).prop_map(Move::Edit),
        (0..6usize).prop_map(Move::Undo),
    ];
    // Format 1 has no credit, so a line that gets a newline is a new one there.
    let kinds = prop::sample::select(&[(Level::KNOWN, true), (Level::KNOWN, false)][..]);
    let outcome =
        runner.run(&(kinds, prop::collection::vec(step, 1..16)), |((level, is_finished), moves)| {
            let mut history = History::default();
            let verdict = run_at(level, async |world| play(world, is_finished, &moves, &mut history).await);
            verdict
                .map_err(|why| TestCaseError::fail(format!("{why}\n{level:?}\n{}", history.story.join("\n"))))
        });
    if let Err(TestError::Fail(why, _)) = &outcome {
        panic!("{why}");
    }
    outcome.unwrap();
}
