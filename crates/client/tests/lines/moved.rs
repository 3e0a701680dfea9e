//! A decision loses no line that was only moved, and leaves none twice.
//!
//! `OGV_CASES` and `OGV_SEED` make a longer run of the random stories.

use std::collections::BTreeSet;

use ogv_client::{Choice, Remedy, Undo};
use ogv_core::Code;
use proptest::prelude::*;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::story::*;
use crate::world::World;

const BASE: &str = "a b c d e f g h i j k l";

#[test]
fn a_block_that_was_moved_into_the_contest_since_stays_whole() {
    run(async |world| {
        let [f] = world.start_with([("f", "one { x } 1 2 3 4 5 6 old end { }")]).await;
        world.land('A', [put(&f, "one { x } 1 2 3 4 5 6 a1 a2 end { }")]).await;
        world.land('B', [put(&f, "one { x } 1 2 3 4 5 6 b end { }")]).await;
        world.land('C', [put(&world.read("f").await, "1 2 3 4 5 6 a1 one { x } a2 end { }")]).await;
        let left = world.decide('D', keep("B")).await.left;
        assert_eq!(world.text("f").await, lines("1 2 3 4 5 6 b one { x } end { }"));
        assert_eq!(left[0].reason, "the block at lines 8 to 11 had only been moved there, and stayed");
    })
}

#[test]
fn such_a_line_also_stays_when_a_keep_is_undone_and_made_again() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 old 2 3 4 h")]).await;
        world.land('A', [put(&f, "1 a1 a2 2 3 4 h")]).await;
        world.land('B', [put(&f, "1 b 2 3 4 h")]).await;
        world.land('C', [put(&world.read("f").await, "1 a1 h a2 2 3 4")]).await;
        for _ in 0..4 {
            let kept = world.decide('D', keep("B")).await.op;
            assert_eq!(world.text("f").await, lines("1 b h 2 3 4"));
            world.undo(kept).await;
        }
    })
}

#[test]
fn a_repeated_line_is_counted_in_the_file_that_its_author_read() {
    for is_moved in [false, true] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 lock 2 3 4 5")]).await;
            world.land('E', [put(&f, "1 lock 2 3 4 5 lock")]).await;
            let f = world.read("f").await;
            world.land('A', [put(&f, if is_moved { "1 2 lock 3 4 5 lock" } else { "1 2 3 4 5 lock" })]).await;
            world.land('B', [put(&f, "1 lock b 2 3 4 5 lock")]).await;
            if is_moved {
                world.land('C', [put(&world.read("f").await, "lock 1 2 3 4 5 lock")]).await;
            }
            let kept = world.by('D').choose(&world.only_conflict().await.seen, keep("B"), "").await;
            assert_eq!(kept.err().map(|it| it.code), is_moved.then_some(Code::Ambiguous));
            assert_eq!(world.text("f").await.matches("lock").count(), 2);
        })
    }
}

#[test]
fn a_rivals_copy_in_the_kept_sides_base_excuses_no_double() {
    run(async |world| {
        let [f] = world.start_with([("f", "b d b d d a a f d a")]).await;
        world.land('A', [put(&f, "b d b d d a f d a a x")]).await;
        world.land('B', [put(&f, "b y d b a f d d a d a")]).await;
        world.land('C', [put(&world.read("f").await, "b d b d a a d a f z d x")]).await;
        let kept = world.by('D').choose(&world.only_conflict().await.seen, keep("B"), "").await;
        assert_eq!(kept.err().map(|it| it.code), Some(Code::Ambiguous));
    })
}

/// With more edits than its node searches, the file is read as it was.
#[test]
fn a_cut_is_found_however_many_edits_have_come_since() {
    for edits in [0, 100, 1100] {
        run(async |world| {
            let [f] = world.start_with([("f", "0 old 1 2 3 x 4 5 6 busy")]).await;
            world.land('A', [put(&f, "0 a 1 2 3 x 4 5 6 busy")]).await;
            world.land('B', [put(&f, "0 b 1 2 3 x 4 5 6 busy")]).await;
            for number in 0..edits {
                world.land('E', [splice(&world.read("f").await, 9..10, &format!("e{number}"))]).await;
            }
            world.land('D', [splice(&world.read("f").await, 5..6, "")]).await;
            world.land('E', [splice(&world.read("f").await, 4..6, "e")]).await;
            world.land('C', [splice(&world.read("f").await, 1..2, "x")]).await;
            let kept = world.by('D').choose(&world.only_conflict().await.seen, keep("B"), "").await;
            assert_eq!(kept.err().map(|it| it.code), Some(Code::Ambiguous), "after {edits} edits");
        })
    }
}

/// A node that is behind lacks a later edit, just as an exact client does.
#[test]
fn a_cut_that_came_after_the_conflict_was_shown_is_not_fetched() {
    run(async |world| {
        let [f] = world.start_with([("f", "0 1 2 3 x 4 5 6")]).await;
        world.land('E', [put(&f, "0 1 2 3 x 4 5 e")]).await;
        world.land('A', [put(&f, "0 x 1 2 3 x 4 5 6")]).await;
        world.land('B', [put(&f, "0 b 1 2 3 x 4 5 6")]).await;
        let seen = world.only_conflict().await.seen;
        world.land('D', [put(&world.read("f").await, "0 x 1 2 3 4 5 e")]).await;
        world.by('C').at(seen.token.clone()).plan_decision(&seen, keep("B")).await.unwrap();
    })
}

#[test]
fn a_keep_brings_back_no_twin_of_a_line_that_both_have_moved() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 lock 2 3 4 5 6 lock 7")]).await;
        world.land('A', [put(&f, "1 2 3 lock 4 5 6 7")]).await;
        world.land('B', [put(&f, "1 2 3 lock b 4 5 6 lock 7")]).await;
        world.decide('D', keep("B")).await;
        assert_eq!(world.text("f").await, lines("1 2 3 lock b 4 5 6 7"));
    })
}

#[test]
fn a_bystanders_equal_line_is_no_copy_of_a_common_one_that_a_rival_wrote_over() {
    // It may be one if the rival's author has written it, or if the rival has only cut its own.
    for (rival, writer, is_kept) in [("1 a", 'C', true), ("1 a", 'A', false), ("1", 'C', false)] {
        run(async |world| {
            let rest = "4 5 6 ok 7 ok 8 ok 9";
            let [f] = world.start_with([("f", &format!("1 2 ok {rest}"))]).await;
            world.land('A', [put(&f, &format!("{rival} {rest}"))]).await;
            world.land('B', [put(&f, &format!("1 b ok {rest}"))]).await;
            world.land(writer, [put(&world.read("f").await, &format!("{rival} {rest} ok"))]).await;
            let kept = world.by('D').choose(&world.only_conflict().await.seen, keep("B"), "").await;
            assert_eq!(kept.err().map(|it| it.code), (!is_kept).then_some(Code::Ambiguous));
            let start = if is_kept { "1 b ok" } else { rival };
            assert_eq!(world.text("f").await, lines(&format!("{start} {rest} ok")));
        })
    }
}

#[test]
fn a_common_line_that_another_decision_took_out_was_not_cut() {
    for is_decided in [true, false] {
        run(async |world| {
            let text = |first: &str, last: &str| format!("0 {first} 2 3 ok 4 ok 5 6 {last} 8");
            let [start] = world.start_with([("f", &text("1", "7"))]).await;
            world.land('C', [put(&start, &text("ok", "7"))]).await;
            let f = world.read("f").await;
            world.land('E', [put(if is_decided { &start } else { &f }, &text("", "7"))]).await;
            if is_decided {
                world.decide('E', keep("E")).await;
            }
            world.land('A', [put(&f, &text("ok", "ok"))]).await;
            world.land('B', [put(&f, &text("ok", "b"))]).await;
            let kept = world.by('D').choose(&world.only_conflict().await.seen, keep("B"), "").await;
            assert_eq!(kept.err().map(|it| it.code), (!is_decided).then_some(Code::Ambiguous));
            assert_eq!(world.text("f").await, lines(&text("", if is_decided { "b" } else { "ok" })));
        })
    }
}

#[test]
fn an_earlier_move_of_a_common_line_stops_no_edit_that_is_held_again() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 ok 2 3 4 ok 5 6 ok")]).await;
        world.land('A', [put(&f, "1 ok 2 3 4 5 ok 6 ok")]).await;
        let f = world.read("f").await;
        world.land('C', [put(&f, "1 ok 2 c 4 5 ok 6 ok")]).await;
        world.land('B', [put(&f, "1 ok 2 ok 4 5 ok 6 ok")]).await;
        let kept = world.decide('D', keep("B")).await.op;
        world.undo(kept).await;
        world.decide('D', keep("B")).await;
        assert_eq!(world.text("f").await, lines("1 ok 2 ok 4 5 ok 6 ok"));
    })
}

#[test]
fn a_paste_is_not_taken_once_its_line_is_back_where_it_was_cut() {
    for (choice, is_undone) in [(keep("B"), true), (Choice::All, true), (keep("B"), false)] {
        run(async |world| {
            let [f] = world.start_with([("f", "0 x 1 2 3 4")]).await;
            let cut = world.land('B', [put(&f, "0 1 2 3 4")]).await.op;
            let f = world.read("f").await;
            world.land('A', [put(&f, "0 1 2 3 a 4")]).await;
            world.land('B', [put(&f, "0 1 2 3 x 4")]).await;
            if is_undone {
                world.undo(cut).await;
            }
            let taken = world.by('D').choose(&world.only_conflict().await.seen, choice, "").await;
            assert_eq!(taken.err().map(|it| it.code), is_undone.then_some(Code::Ambiguous));
            assert_eq!(world.text("f").await.matches('x').count(), 1);
        })
    }
}

#[test]
fn a_bot_leaves_open_what_would_double_a_line_and_decides_the_rest() {
    run(async |world| {
        let [f] = world.start_with([("f", BASE)]).await;
        world.land('A', [put(&f, "c a b d e f g h i j k l x")]).await;
        world.land('B', [put(&f, "a b d e c f g h i j k l")]).await;
        let f = world.read("f").await;
        world.land('C', [put(&f, "c a b d e f g h i y j k l x")]).await;
        world.land('E', [put(&f, "c a b d e f g h i z j k l x")]).await;
        world.resolve('D', Remedy::All).await;
        assert_eq!(world.text("f").await, lines("c a b d e f g h i y z j k l x"));
        assert_eq!(world.open().await.len(), 1);
    })
}

#[test]
fn and_a_line_that_its_rival_has_moved_to_another_file() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "0 x 1 2 3"), ("g", "5")]).await;
        world.land('A', [put(&f, "0 1 2 3"), put(&g, "5 x")]).await;
        world.land('B', [put(&f, "0 1 2 3 x")]).await;
        world.resolve('D', Remedy::All).await;
        assert_eq!((world.text("f").await, world.open().await.len()), (lines("0 1 2 3"), 1));
    })
}

#[test]
fn a_new_line_among_the_rivals_stays_although_it_or_its_neighbours_are_rewritten() {
    for (later, kept) in [
        (&["1 a2 c a3 4"][..], "1 b2 b3 c 4"),
        (&["1 a2 c a3 4", "1 a2 d a3 4"], "1 b2 b3 d 4"),
        (&["1 a2 c a3 4", "1 a2 c d3 4"], "1 b2 b3 c 4"),
        (&["1 d2 a3 4", "1 d2 c a3 4"], "1 b2 b3 c 4"),
        (&["1 a2 b3 a3 4"], "1 b2 b3 4"),
    ] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3 4")]).await;
            world.land('A', [put(&f, "1 a2 a3 4")]).await;
            world.land('B', [put(&f, "1 b2 b3 4")]).await;
            for text in later {
                world.land('C', [put(&world.read("f").await, text)]).await;
            }
            world.decide('D', keep("B")).await;
            assert_eq!(world.text("f").await, lines(kept));
        })
    }
}

#[test]
fn random_moves_lose_no_line_and_double_none() {
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse::<u64>().unwrap());
    let seed = ogv_core::Hash::of(&number("OGV_SEED", 0).to_le_bytes()).0;
    let (mut random, mut outcomes) = (TestRng::from_seed(RngAlgorithm::ChaCha, &seed), Vec::new());
    for _ in 0..number("OGV_CASES", 200) {
        run(async |world| outcomes.extend(play(&world, &mut random).await));
    }
    let faults = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.clone().err()));
    let refused = outcomes.iter().filter(|it| **it == Ok(Fate::Refused)).count();
    assert!(outcomes.len() > 100, "only {} stories had a conflict", outcomes.len());
    assert!(faults.is_empty(), "{} of {} went wrong:\n{}", faults.len(), outcomes.len(), faults.join("\n"));
    // Half of all steps here are moves, in a file of twelve lines.
    assert!(refused * 5 < outcomes.len(), "{refused} of {} were refused", outcomes.len());
    println!("{} decisions, {refused} refused", outcomes.len());
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Decided,
    Refused,
}

/// B's edit loses to A's, and C may go on from A's. The conflict is decided, and then that or B's edit is undone.
async fn play(world: &World, random: &mut TestRng) -> Option<Result<Fate, String>> {
    let (a, b) = (changed(BASE, 'A', random), changed(BASE, 'B', random));
    let c = if random.random_ratio(1, 3) { changed(&a, 'C', random) } else { a.clone() };
    if a == BASE || b == BASE {
        return None;
    }
    let [f] = world.start_with([("f", BASE)]).await;
    world.land('A', [put(&f, &a)]).await;
    let held = Some(world.land('B', [put(&f, &b)]).await).filter(|landed| landed.held)?;
    if c != a {
        world.land('C', [put(&world.read("f").await, &c)]).await;
    }
    let keeps_all = random.random_ratio(1, 4);
    let (conflict, choice) = (world.only_conflict().await, if keeps_all { Choice::All } else { keep("B") });
    let (decided, text) = (world.by('D').choose(&conflict.seen, choice, "").await, world.text("f").await);
    let decided = match decided {
        Ok(decided) => decided,
        Err(error) => {
            let is_safe = error.code == Code::Ambiguous && text == lines(&c) && world.open().await.len() == 1;
            return Some(if is_safe {
                Ok(Fate::Refused)
            } else {
                Err(format!("{error}: A {a} | B {b} | C {c}"))
            });
        }
    };
    let new = &words(&b) - &words(BASE);
    let mut outcome =
        has_all(&text, &(&(&words(&a) & &words(&b)) & &words(&c)) | &new).and(has_none_twice(&text));
    if random.random() {
        world.undo(decided.op).await;
        outcome =
            outcome.and((world.text("f").await == lines(&c)).then_some(()).ok_or("its undo differs".into()));
    } else if world.take_back(Undo { op: Some(held.op.to_string()), ..Undo::default() }).await.is_ok() {
        let undone = has_all(&world.text("f").await, &(&words(BASE) & &words(&a)) & &words(&c));
        outcome = outcome.and(undone.map_err(|why| format!("once B is undone, {why}")));
    }
    let (how, text) = (if keeps_all { "all" } else { "keep" }, text.replace('\n', " "));
    Some(
        outcome.map(|()| Fate::Decided).map_err(|why| format!("{why}: A {a} | B {b} | C {c} | {how} {text}")),
    )
}

pub fn changed(text: &str, who: char, random: &mut TestRng) -> String {
    let mut lines = Vec::from_iter(text.split(' ').map(str::to_owned));
    for number in 0..random.random_range(1..=3) {
        let (at, new) = (random.random_range(0..lines.len()), format!("{who}{number}"));
        match random.random_range(0..20) {
            0..10 => {
                let end = lines.len().min(at + 1 + usize::from(random.random_ratio(1, 3)));
                let block = Vec::from_iter(lines.drain(at..end));
                let to = random.random_range(0..=lines.len());
                lines.splice(to..to, block);
            }
            10..14 => lines.insert(at, new),
            14..17 => lines[at] = new,
            _ => drop(lines.remove(at)),
        }
    }
    lines.join(" ")
}

fn words(text: &str) -> BTreeSet<&str> {
    text.split_whitespace().collect()
}

fn has_all(text: &str, wanted: BTreeSet<&str>) -> Result<(), String> {
    wanted.difference(&words(text)).next().map_or(Ok(()), |line| Err(format!("{line} is lost")))
}

fn has_none_twice(text: &str) -> Result<(), String> {
    let twice = text.lines().find(|line| text.lines().filter(|it| it == line).count() > 1);
    twice.map_or(Ok(()), |line| Err(format!("{line} is there twice")))
}
