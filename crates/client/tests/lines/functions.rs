//! Stale edits add, delete and move whole functions of real code, whose lines repeat. Every edit leaves whole functions, so
//! every decision must.
//!
//! `OGV_CASES` and `OGV_SEED` make a longer run. `OGV_FUNCTIONS` names another file like `functions.txt`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use ogv_client::report::Conflict;
use ogv_client::{Choice, Client, Listing, Undo};
use ogv_core::branch::Protect;
use ogv_core::{Code, FileView, OpId};
use rand::prelude::*;

use crate::calls::calls;
use crate::story::run;
use crate::world::{World, create, write};

const STEPS: usize = 10;
const FIRST: usize = 3;

#[derive(Clone, Copy)]
struct Kind {
    on_branch: bool,
    /// One edit in four moves a function.
    has_moves: bool,
}

#[derive(Debug, Default)]
struct Counts {
    keeps: usize,
    refused: usize,
    /// Those that took out a function which both the file and the kept author had, as one against an earlier keep can.
    overruling: usize,
    /// The calls that planning those keeps took, by kind.
    calls: BTreeMap<String, usize>,
}

struct Story<'a> {
    world: &'a World,
    kind: Kind,
    dice: StdRng,
    /// A file is told as the places of its functions in this.
    pool: Vec<&'a str>,
    used: usize,
    reads: Vec<Arc<FileView>>,
    /// The step of each edit, and the file as its author wanted it.
    wishes: BTreeMap<OpId, (usize, Vec<usize>)>,
    told: Vec<String>,
}

fn solid(text: &str) -> Vec<&str> {
    text.lines().filter(|line| !line.is_empty()).collect()
}

async fn conflicts(reader: &Client) -> Vec<Conflict> {
    reader.list_conflicts(Listing::default()).try_collect().await.unwrap()
}

impl Story<'_> {
    fn render(&self, functions: &[usize]) -> String {
        Vec::from_iter(functions.iter().map(|it| self.pool[*it])).join("\n")
    }

    /// Fails unless it has only whole functions, each once. Blank lines do not count.
    fn parse(&self, view: &FileView) -> Result<Vec<usize>, String> {
        let text = String::from_utf8_lossy(&view.lines.text);
        let (mut rest, mut found) = (&solid(&text)[..], Vec::new());
        while !rest.is_empty() {
            let next = self.pool.iter().position(|it| rest.starts_with(&solid(it)));
            let next = next.filter(|it| !found.contains(it)).ok_or(format!("it is mangled:\n{text}"))?;
            rest = &rest[solid(self.pool[next]).len()..];
            found.push(next);
        }
        Ok(found)
    }

    async fn anyone(&mut self) -> Client {
        self.world.clock.fetch_add(*[1, 400, 1500].choose(&mut self.dice).unwrap(), Relaxed);
        self.world.now().await;
        let client = self.world.authors.choose(&mut self.dice).unwrap();
        if self.kind.on_branch { client.on_branch("b").unwrap() } else { client.clone() }
    }

    async fn read(&mut self) -> Arc<FileView> {
        Arc::new(self.anyone().await.read_path("f").await.unwrap())
    }

    async fn edit(&mut self, step: usize) -> Result<(), String> {
        let now = self.read().await;
        self.reads.push(now);
        let view = self.reads[(self.reads.len() - 1).saturating_sub(self.dice.gen_range(0..3))].clone();
        let old = self.parse(&view)?;
        let (mut new, dice) = (old.clone(), &mut self.dice);
        if self.kind.has_moves && new.len() > 1 && dice.gen_ratio(1, 4) {
            let moved = new.remove(dice.gen_range(0..new.len()));
            new.insert(dice.gen_range(0..=new.len()), moved);
        } else if new.len() < 2 || dice.r#gen() {
            new.insert(dice.gen_range(0..=new.len()), self.used);
            self.used += 1;
        } else {
            new.remove(dice.gen_range(0..new.len()));
        }
        if new != old {
            let who = self.anyone().await;
            let landed = who.land(who.plan(vec![write(&view, self.render(&new))]).await.unwrap(), "").await;
            let landed = landed.unwrap();
            self.told
                .push(format!("{step}: {old:?} to {new:?}{}", if landed.held { " is held" } else { "" }));
            self.wishes.insert(landed.op, (step, new));
        }
        Ok(())
    }

    /// Says whether the story can go on.
    async fn decide(&mut self, step: usize, counts: &mut Counts) -> Result<bool, String> {
        let (before, who) = (self.read().await, self.anyone().await);
        let (open, had) = (conflicts(&who).await, self.parse(&before)?);
        let held = open.iter().flat_map(|it| it.contenders.iter().map(move |each| (it, each)));
        let held = held.filter_map(|(it, each)| {
            Some((it, each, self.wishes.get(&each.credit.op).filter(|_| !each.in_tree)?.clone()))
        });
        // So that no id steers a story.
        let mut held = Vec::from_iter(held);
        held.sort_by_key(|(.., (step, _))| *step);
        let Some((conflict, kept, (made, wish))) = held.choose(&mut self.dice) else { return Ok(true) };
        let is_keep = self.dice.gen_ratio(4, 5);
        let choice = if is_keep { Choice::Keep(kept.credit.op.to_string()) } else { Choice::All };
        self.told.push(format!("{step}: {} of {made} in {had:?}", if is_keep { "keep" } else { "all" }));
        let shown = who.sides(&conflict.seen).await.unwrap();
        let (plan, made) = calls(self.world, who.plan_decision(&shown.seen, choice)).await;
        for kind in made.split_whitespace().filter(|_| is_keep) {
            *counts.calls.entry(kind.into()).or_default() += 1;
        }
        counts.keeps += usize::from(is_keep);
        let decided = match plan {
            Ok(plan) => who.land(plan, "").await.unwrap(),
            Err(error) if error.code == Code::Ambiguous => {
                counts.refused += usize::from(is_keep);
                self.told.push(format!("refused: {error}"));
                return Ok(false);
            }
            Err(error) => return Err(error.to_string()),
        };
        let after = self.read().await;
        let sides = shown.contenders.iter().map(|it| {
            let sides = it.sides.iter().map(|side| {
                format!("\n  {}..{} {:?}\n    > {:?}", side.start, side.end, side.base, side.text)
            });
            format!("\n{}{}", if it.in_tree { '+' } else { '-' }, String::from_iter(sides))
        });
        let has = BTreeSet::from_iter(self.parse(&after).map_err(|fault| fault + &String::from_iter(sides))?);
        if is_keep && wish.iter().any(|it| had.contains(it) && !has.contains(it)) {
            counts.overruling += 1;
            self.told.push(format!("overruling: {has:?}"));
            return Ok(false);
        }
        if self.dice.gen_ratio(1, 8) {
            let (who, undo) =
                (self.anyone().await, Undo { op: Some(decided.op.to_string()), ..Undo::default() });
            who.land(who.plan_undo(&undo).await.unwrap(), "").await.unwrap();
            self.told.push(format!("{step}: that is undone"));
            if self.read().await.lines.text != before.lines.text {
                return Err("the undo gives another file".into());
            }
        }
        Ok(true)
    }

    async fn play(&mut self, counts: &mut Counts) -> Result<(), String> {
        let (admin, first) = (&self.world.admin, self.render(&Vec::from_iter(0..FIRST)));
        admin.land(admin.plan(vec![create("f", first)]).await.unwrap(), "").await.unwrap();
        if self.kind.on_branch {
            admin.protect(Protect { paths: vec!["f".into()], ..Protect::default() }, "").await.unwrap();
            admin.start_branch("b", None, "").await.unwrap();
        }
        for step in 0..STEPS {
            let who = self.anyone().await;
            if conflicts(&who).await.is_empty() || self.dice.gen_ratio(2, 5) {
                self.edit(step).await?;
            } else if !self.decide(step, counts).await? {
                return Ok(());
            }
        }
        let (last, who) = (self.read().await, self.anyone().await);
        let differs = self.world.read("f").await.lines.text != last.lines.text;
        if self.kind.on_branch && differs && conflicts(&who).await.is_empty() {
            admin.submit_branch("b", None, "").await.map_err(|error| error.to_string())?;
            if self.world.read("f").await.lines.text != last.lines.text {
                return Err("main differs from the branch that it has merged".into());
            }
        }
        self.parse(&last).map(drop)
    }
}

fn play_all(kind: Kind, usual: u64) -> Counts {
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse::<u64>().unwrap());
    let other = std::env::var("OGV_FUNCTIONS").map(|path| std::fs::read_to_string(path).unwrap());
    let all = other.as_deref().unwrap_or(include_str!("functions.txt")).split_inclusive("\n}\n");
    let all = Vec::from_iter(all.map(str::trim_start));
    let (first, mut counts, mut faults) = (number("OGV_SEED", 0), Counts::default(), Vec::new());
    for seed in first..first + number("OGV_CASES", usual) {
        // Neighbours have the most in common.
        let mut dice = StdRng::seed_from_u64(seed);
        let mut pool = all.windows(FIRST + STEPS).choose(&mut dice).unwrap().to_vec();
        pool.shuffle(&mut dice);
        run(async |world| {
            let (reads, wishes, told) = Default::default();
            let mut story = Story { world: &world, kind, dice, pool, used: FIRST, reads, wishes, told };
            match (story.play(&mut counts).await, story.told.join("\n")) {
                (Err(fault), told) => faults.push(format!("story {seed}\n{told}\n{fault}")),
                (_, told) if told.contains("\nrefused") || told.contains("\noverruling") => {
                    println!("story {seed}\n{told}\n")
                }
                _ => {}
            }
        });
    }
    println!("{counts:?}");
    faults.sort_by_key(|it| it.find("it is mangled"));
    assert!(counts.overruling * if kind.has_moves { 100 } else { 1000 } <= counts.keeps, "{counts:?}");
    assert!(faults.is_empty(), "{} stories went wrong:\n\n{}", faults.len(), faults.join("\n\n"));
    counts
}

#[test]
fn keeps_on_main_leave_whole_functions_and_are_seldom_refused() {
    let counts = play_all(Kind { on_branch: false, has_moves: false }, 200);
    assert!(counts.keeps > 200 && counts.refused * 200 <= counts.keeps, "{counts:?}");
    // A search of a log would ask every node of a region.
    let all = counts.calls.values().sum::<usize>();
    assert!(!counts.calls.contains_key("log") && counts.calls["around"] <= counts.keeps, "{counts:?}");
    assert!(2 * all <= 5 * counts.keeps, "{counts:?}");
}

#[test]
fn keeps_on_a_branch_leave_whole_functions_and_are_seldom_refused() {
    let counts = play_all(Kind { on_branch: true, has_moves: false }, 200);
    assert!(counts.keeps > 200 && counts.refused * 200 <= counts.keeps, "{counts:?}");
}

#[test]
fn keeps_on_main_leave_whole_functions_that_have_moved() {
    let counts = play_all(Kind { on_branch: false, has_moves: true }, 200);
    assert!(counts.keeps > 200 && counts.refused * 10 <= counts.keeps, "{counts:?}");
}

#[test]
fn keeps_on_a_branch_leave_whole_functions_that_have_moved() {
    let counts = play_all(Kind { on_branch: true, has_moves: true }, 200);
    assert!(counts.keeps > 200 && counts.refused * 10 <= counts.keeps, "{counts:?}");
}
