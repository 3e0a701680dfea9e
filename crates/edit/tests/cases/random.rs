//! Random edits, in which every line is unique, so that a lost or doubled one shows.

use std::collections::BTreeSet;

use ogv_core::{Code, Edit, OpId};
use ogv_edit::{Decision, Grain};
use rand::prelude::*;

use crate::story::{Story, read};
use crate::undo::{undo, undoing};

const SEEDS: u64 = 400;

fn start() -> (Story, Vec<String>) {
    let (mut s, lines) = (Story::new(1), Vec::from_iter((0..12).map(|n| format!("base{n}"))));
    s.create("base", &[], "f", &lines.join(" "));
    s.sync();
    (s, lines)
}

/// One edit of up to three hunks.
fn edit(s: &mut Story, rng: &mut StdRng, author: &str, lines: &mut Vec<String>) -> OpId {
    for hunk in 0..rng.gen_range(1..=3) {
        let at = rng.gen_range(0..=lines.len());
        let added = (0..rng.gen_range(0..3)).map(|n| format!("{author}{}.{hunk}.{n}", s.ops.len()));
        lines.splice(at..lines.len().min(at + rng.gen_range(0..3)), added);
    }
    lines.insert(rng.gen_range(0..=lines.len()), format!("{author}{}", s.ops.len()));
    s.write(author, &[], "f", &lines.join(" "))
}

fn standing(s: &Story) -> BTreeSet<String> {
    let text = String::from_utf8(s.bytes("f")).unwrap();
    let lines = BTreeSet::from_iter(text.lines().map(str::to_owned));
    assert_eq!(lines.len(), text.lines().count(), "a line is doubled in {text:?}");
    lines
}

/// Each author works apart from the others. Gives the lines that they wrote and still have.
fn work_apart(s: &mut Story, rng: &mut StdRng, base: &[String], authors: &[&str]) -> Vec<String> {
    let mut written = Vec::new();
    for author in authors {
        let mut lines = base.to_vec();
        for _ in 0..rng.gen_range(1..=4) {
            edit(s, rng, author, &mut lines);
        }
        written.extend(lines.into_iter().filter(|line| line.starts_with(author)));
    }
    written
}

#[test]
fn keeping_all_or_merging_loses_no_line_and_doubles_none() {
    for seed in 0..SEEDS {
        let (mut rng, (mut s, base)) = (StdRng::seed_from_u64(seed), start());
        let written = work_apart(&mut s, &mut rng, &base, &["A", "B", "C"]);
        while let Some(open) = s.conflicts().choose(&mut rng) {
            // Two deciders at once, of whom the first merges if that is possible.
            let (seen, named, decider) = (s.latest(), *open.first().unwrap(), format!("D{}", s.ops.len()));
            if let Err(error) = s.try_decide(&decider, &seen, named, Some(Decision::Merge(Grain::Lines))) {
                assert_eq!(error.code, Code::Ambiguous, "seed {seed}");
            }
            s.decide("E", &seen, named, Decision::All);
            assert!(s.ops.len() < 100, "seed {seed}: the conflicts do not drain");
        }
        let lines = standing(&s);
        assert_eq!(written.iter().find(|line| !lines.contains(*line)), None, "seed {seed}: a line is lost");
    }
}

#[test]
fn keeping_a_held_edit_brings_every_line_of_the_edits_that_it_absorbs() {
    for seed in 0..SEEDS {
        let (mut rng, (mut s, base)) = (StdRng::seed_from_u64(seed), start());
        let written = work_apart(&mut s, &mut rng, &base, &["A", "B"]);
        let named = Vec::from_iter(s.conflicts().into_iter().flatten());
        let Some(&kept) = named.choose(&mut rng) else { continue };
        s.keep("D", &s.latest(), kept);
        let absorbed = match &s.ops.last().unwrap().op.edits()[0] {
            Edit::Content { hunks, settles, .. } if !hunks.is_empty() => settles.clone(),
            _ => continue,
        };
        let lines = standing(&s);
        for line in &written {
            let writer = s.ops[line[1..].split('.').next().unwrap().parse::<usize>().unwrap()].id;
            assert!(
                lines.contains(line) || absorbed.iter().all(|it| it.op != writer),
                "seed {seed}: {line} is lost"
            );
        }
    }
}

#[test]
fn undoing_the_latest_edits_restores_every_line_and_author() {
    for seed in 0..SEEDS {
        let (mut rng, (mut s, mut lines)) = (StdRng::seed_from_u64(seed), start());
        let mut blames = Vec::new();
        for author in ["A", "B", "C", "D", "E", "F"] {
            blames.push(s.blame("f"));
            edit(&mut s, &mut rng, author, &mut lines);
            s.sync();
        }
        let (kept, last) = (rng.gen_range(0..6), s.blame("f"));
        let undone = s.latest().split_off(kept + 1);
        let undoing = undo(&mut s, &undone).unwrap();
        assert_eq!(s.blame("f"), blames[kept], "seed {seed}");
        undo(&mut s, &[undoing]);
        assert_eq!(s.blame("f"), last, "seed {seed}");
    }
}

/// Taking a side and undoing both bring back lines that others deleted.
#[test]
fn rival_decisions_and_undos_bring_no_line_back_twice() {
    // It is rare, so these are the seeds that have shown it.
    for seed in (0..SEEDS).chain([5422, 6283, 9802, 11130, 24381, 27737]) {
        let (mut rng, (mut s, base)) = (StdRng::seed_from_u64(seed), start());
        work_apart(&mut s, &mut rng, &base, &["A", "B", "C"]);
        for _ in 0..4 {
            s.sync();
            let (seen, named) = (s.seen_by("", &[]), Vec::from_iter(s.conflicts().into_iter().flatten()));
            let (history, view) = (s.ops.clone(), read(&seen, "f"));
            for rival in ["D", "E", "F"].map(|name| format!("{name}{}.", s.ops.len())) {
                match (rng.gen_range(0..4), named.choose(&mut rng)) {
                    (0, _) => {
                        let mut lines = Vec::from_iter(words(&view.lines.text));
                        edit(&mut s, &mut rng, &rival, &mut lines);
                    }
                    (1, _) | (_, None) => {
                        let draft = undoing(&s, &seen, &[history[1..].choose(&mut rng).unwrap().id]);
                        if !draft.is_empty() {
                            s.send(&rival, draft, &[]);
                        }
                    }
                    (_, Some(&kept)) => drop(s.keep(&rival, &[], kept)),
                }
                let lines = Vec::from_iter(words(&s.bytes("f")));
                assert_eq!(BTreeSet::from_iter(&lines).len(), lines.len(), "seed {seed}: {lines:?}");
            }
        }
    }
}

fn words(text: &[u8]) -> impl Iterator<Item = String> {
    str::from_utf8(text).unwrap().lines().map(str::to_owned)
}
