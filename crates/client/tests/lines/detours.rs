//! A detour changes nothing: a history gives the same files with and without two steps that cancel out.
//!
//! Every decision and undo is made from the newest cut. It allows the two differences that the manual states: a keep may
//! be shown other rivals, and two lines keep the order in which the detour had them. `OGV_CASES` and `OGV_SEED` make a longer run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use ogv_client::report::Conflict;
use ogv_client::{Choice, Undo};
use ogv_core::*;
use rand::prelude::*;

use crate::model::words;
use crate::story::*;
use crate::world::{World, create, run_at};

#[derive(Clone, Debug, PartialEq)]
enum Act {
    /// Each hunk is a place, how many lines go and how many come. With `also`, 1 edits `g` too, and 2 adds a file.
    Edit {
        is_stale: bool,
        hunks: Vec<(usize, usize, usize)>,
        also: u8,
    },
    Keep,
    All,
    Drop,
    /// Of the step with this number.
    Undo(usize),
}

/// Each step has its number, and says whether it is of the detour.
type Steps = Vec<(usize, Act, bool)>;
/// The files, and who has held edits.
type Sight = (BTreeMap<String, Vec<String>>, Vec<Vec<String>>);

/// The lines before and after, of each side that a keep was shown.
type Shown = BTreeSet<[Vec<String>; 2]>;

fn shown(conflict: &Conflict) -> Shown {
    let sides = conflict.contenders.iter().flat_map(|it| &it.sides);
    sides.map(|it| [&it.base, &it.text].map(|text| words(text.as_deref().unwrap_or_default()))).collect()
}

fn holders(conflict: &Conflict) -> Vec<String> {
    let held = conflict.contenders.iter().filter(|it| !it.in_tree);
    let mut names = Vec::from_iter(held.map(|it| it.credit.author.clone()));
    names.sort();
    names
}

/// Each line with each that is below it.
fn orders((files, _): &Sight) -> BTreeSet<[String; 2]> {
    let tails = files.values().flat_map(|lines| (0..lines.len()).map(|at| &lines[at..]));
    tails.flat_map(|tail| tail[1..].iter().map(|below| [tail[0].clone(), below.clone()])).collect()
}

async fn sight(world: &World) -> (Sight, Vec<Conflict>) {
    world.now().await;
    let files = world.files(&world.admin).await;
    let files = files.iter().map(|it| (it.last_entry.path.to_string(), words(&it.lines.text)));
    let listed = world.admin.list_conflicts(Default::default());
    let mut open: Vec<Conflict> = futures::TryStreamExt::try_collect(listed).await.unwrap();
    open.sort_by_key(holders);
    ((files.filter(|it| it.0 != ".ogvrules").collect(), open.iter().map(holders).collect()), open)
}

/// What is seen after each step, and what its result left. `None` if half of the detour did nothing.
fn play(is_list: bool, steps: &Steps) -> Option<Vec<(Sight, String, Shown)>> {
    run_at(Level::SUPPORTED, async |world| {
        if is_list {
            world.file(".ogvrules", "f=all\n").await;
        }
        let [f, _] = world.start_with([("f", "0 1 2 3 4"), ("g", "g")]).await;
        let (mut ops, mut seen, mut open) =
            (BTreeMap::<usize, OpId>::new(), Vec::new(), Vec::<Conflict>::new());
        for (number, act, is_detour) in steps {
            world.clock.fetch_add(10, Relaxed);
            let mut sides = Shown::new();
            let landed = match act {
                Act::Edit { is_stale, hunks, also } => {
                    let view = if *is_stale { f.clone() } else { world.read("f").await };
                    let (mut text, who) = (words(&view.lines.text), b"ABCD"[*number.min(&3)] as char);
                    for (hunk, &(at, old, new)) in hunks.iter().enumerate() {
                        let at = at % (text.len() + 1);
                        let name = |it| format!("{}{}", (b'a' + *number as u8) as char, 2 * hunk + it);
                        text.splice(at..text.len().min(at + old), (0..new).map(name));
                    }
                    let mut changes = vec![put(&view, &text.join(" "))];
                    match also {
                        1 => changes.push(splice(&world.read("g").await, 0..0, &format!("g{number}"))),
                        2 => changes.push(create(&format!("new{number}"), "n\n")),
                        _ => {}
                    }
                    let plan = world.plan(who, changes).await;
                    if plan.is_empty() {
                        Err(error!(Invalid, "no change"))
                    } else {
                        world.by(who).land(plan, "").await
                    }
                }
                Act::Undo(target) => match ops.get(target) {
                    Some(op) => {
                        let paths = vec![RepoPath::default()];
                        world.take_back(Undo { op: Some(op.to_string()), paths, ..Undo::default() }).await
                    }
                    None => Err(error!(Invalid, "no target")),
                },
                _ => match open.first() {
                    Some(conflict) => {
                        let full = world.by('E').sides(&conflict.seen).await.unwrap();
                        let held = full.contenders.iter().filter(|it| !it.in_tree);
                        let choice = match act {
                            Act::Keep => {
                                sides = shown(&full);
                                keep(&held.min_by_key(|it| &it.credit.author).unwrap().edit.to_string())
                            }
                            Act::All => Choice::All,
                            _ => Choice::Drop,
                        };
                        world.by('E').choose(&full.seen, choice, "").await
                    }
                    None => Err(error!(Invalid, "no conflict")),
                },
            };
            let said = match &landed {
                Ok(it) => Vec::from_iter(it.left.iter().map(|it| it.reason.clone())).join("; "),
                Err(_) if *is_detour => return None,
                Err(error) => format!("REFUSED {}", error.message.replace('\n', "")),
            };
            ops.extend(landed.ok().filter(|it| it.saved).map(|it| (*number, it.op)));
            let now;
            (now, open) = sight(&world).await;
            seen.push((now, said, sides));
        }
        Some(seen)
    })
}

/// The kind of the first difference, and the story. Also how many steps were played.
fn judge(is_list: bool, steps: &Steps) -> (usize, Option<(&'static str, String)>) {
    let Some(long) = play(is_list, steps) else { return (0, None) };
    let short = play(is_list, &steps.iter().filter(|it| !it.2).cloned().collect()).unwrap();
    let (count, mut short, mut story) = (long.len() + short.len(), short.iter(), String::new());
    let (mut is_inside, mut last, mut stood) = (false, None, BTreeSet::new());
    let mut newest = None::<&Sight>;
    for ((number, act, is_detour), (seen, said, sides)) in steps.iter().zip(&long) {
        let before = newest.replace(seen);
        let tell = |(files, held): &Sight| {
            format!(
                "{} held {held:?}",
                String::from_iter(files.iter().map(|it| format!("{}={:?} ", it.0, it.1.join(" "))))
            )
        };
        story +=
            &format!("  {}{number} {act:?} -> {} {said}\n", if *is_detour { "*" } else { " " }, tell(seen));
        story.extend(
            sides.iter().map(|[base, text]| format!("      [{} > {}]\n", base.join(" "), text.join(" "))),
        );
        is_inside ^= is_detour;
        stood.extend(orders(seen).into_iter().filter(|_| is_inside));
        last = if *is_detour { last } else { short.next() };
        let Some((plain, told, plain_sides)) = last.filter(|_| !is_inside) else { continue };
        let parts = seen != plain;
        let others = sides.symmetric_difference(plain_sides).filter(|_| !is_detour);
        let others = BTreeSet::from_iter(others.flatten().flatten());
        let [plain, seen] = &[plain, seen].map(|sight| {
            let mut sight = sight.clone();
            sight.0.values_mut().for_each(|lines| lines.retain(|it| !others.contains(it)));
            sight
        });
        let held = |it: &Sight| {
            let mut all = it.1.concat();
            all.sort();
            all
        };
        let sorted = |it: &Sight| {
            let mut all = Vec::from_iter(it.0.values().flatten().cloned());
            all.sort();
            all
        };
        let (turned, same) = (&orders(seen) - &orders(plain), &orders(seen) & &orders(plain));
        let leads = |a: &String, b: &String| a == b || same.contains(&[a.clone(), b.clone()]);
        let came_back =
            |line: &String| !before.iter().flat_map(|it| it.0.values()).any(|it| it.contains(line));
        let as_they_stood = || turned.intersection(&stood).filter(|pair| pair.iter().any(came_back));
        let follows = |[a, b]: &[String; 2]| as_they_stood().any(|it| leads(a, &it[0]) && leads(&it[1], b));
        let is_undo = matches!(act, Act::Undo(_)) && !is_detour;
        let is_as_it_stood = is_undo && !turned.is_empty() && turned.iter().all(follows);
        let kind = match () {
            _ if sorted(plain).iter().any(|it| !sorted(seen).contains(it)) => "lacks-a-line",
            _ if sorted(plain) != sorted(seen) => "has-a-line-more",
            _ if plain.0 != seen.0 && !is_as_it_stood => "other-order",
            _ if held(plain).iter().any(|it| !held(seen).contains(it)) => "lacks-a-held-edit",
            _ if held(plain) != held(seen) => "has-a-held-edit-more",
            _ => "",
        };
        if !kind.is_empty() {
            return (
                count,
                Some((kind, format!("{story}   without the detour: {} {told} {plain_sides:?}", tell(plain)))),
            );
        }
        // An undo that finds nothing to do is not recorded, and one conflict may open again as two. The histories then part.
        if parts || !is_detour && said.starts_with("REFUSED") != told.starts_with("REFUSED") {
            break;
        }
    }
    (count, None)
}

fn history(dice: &mut StdRng) -> Steps {
    let edit = |dice: &mut StdRng, is_stale| {
        let count = [1, 1, 1, 2][dice.gen_range(0..4)];
        let hunks = (0..count).map(|_| (dice.gen_range(1..4), dice.gen_range(0..3), dice.gen_range(0..3)));
        Act::Edit { is_stale, hunks: hunks.collect(), also: [0, 0, 0, 1, 2][dice.gen_range(0..5)] }
    };
    let first = dice.gen_range(2..4);
    let mut acts = Vec::from_iter((0..first).map(|_| edit(dice, true)));
    for _ in 0..dice.gen_range(2..7) {
        acts.push(match dice.gen_range(0..14) {
            0 | 1 | 13 => Act::Keep,
            2 | 3 => Act::All,
            4 => Act::Drop,
            5 => edit(dice, false),
            6..9 => Act::Undo(acts.len() - 1),
            _ => Act::Undo(dice.gen_range(0..acts.len())),
        });
    }
    let mut steps = Steps::from_iter(acts.into_iter().enumerate().map(|(number, act)| (number, act, false)));
    let at = dice.gen_range(first..steps.len()).min(dice.gen_range(first..steps.len()));
    for number in [20, 22].into_iter().take(dice.gen_range(1..3)) {
        let out = [Act::Keep, Act::All, Act::Drop].get(dice.gen_range(0..5)).cloned();
        let out = out.unwrap_or(Act::Undo(dice.gen_range(0..at)));
        steps.splice(at..at, [(number, out, true), (number + 1, Act::Undo(number), true)]);
    }
    steps
}

fn plainer(steps: &Steps) -> Vec<Steps> {
    let mut all = Vec::new();
    for (at, (number, act, is_detour)) in steps.iter().enumerate().rev() {
        let stays =
            |it: &&(usize, Act, bool)| if *is_detour { it.0 / 2 != number / 2 } else { it.0 != *number };
        all.push(steps.iter().filter(stays).cloned().collect());
        let Act::Edit { is_stale, hunks, also } = act.clone() else { continue };
        let mut others =
            vec![(hunks.clone(), 0), (hunks[..1].to_vec(), also), (hunks[hunks.len() - 1..].to_vec(), also)];
        others.push((hunks.iter().map(|it| (it.0, it.1.saturating_sub(1), it.2)).collect(), also));
        others.push((hunks.iter().map(|it| (it.0, it.1, it.2.saturating_sub(1))).collect(), also));
        for other in others.into_iter().map(|(hunks, also)| Act::Edit { is_stale, hunks, also }) {
            all.extend(
                (other != *act)
                    .then(|| [&steps[..at], &[(*number, other, false)], &steps[at + 1..]].concat()),
            );
        }
    }
    all
}

#[test]
fn a_redo_drops_what_was_decided_and_held_once_more() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [put(&f, "b")]).await;
        let first = world.undo(world.decide('D', Choice::Drop).await.op).await;
        world.undo(world.decide('D', keep("B")).await.op).await;
        world.undo(first.op).await;
        assert_eq!((&*world.tree().await, world.open().await.len()), ("f: a@A", 0));
    })
}

#[test]
fn an_equal_edit_is_held_again_only_once() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3")]).await;
        let first = world.land('A', [put(&f, "1 3")]).await;
        world.land('B', [put(&f, "1 3")]).await;
        world.undo(world.decide('D', Choice::Drop).await.op).await;
        world.undo(first.op).await;
        assert_eq!(holders(&world.only_conflict().await), ["B"]);
    })
}

#[test]
fn a_keep_spares_an_edit_that_was_held_again_and_kept_against_the_same_rival() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1 2 3 4"), ("g", "1")]).await;
        world.land('A', [put(&f, "1 2 a 3 4")]).await;
        world.land('B', [put(&f, "1 b 3 4")]).await;
        world.undo(world.decide('D', Choice::Drop).await.op).await;
        world.decide('D', keep("B")).await;
        world.land('C', [put(&f, "1 2 4"), put(&g, "c")]).await;
        world.decide('D', keep("C")).await;
        assert_eq!(world.tree().await, "f: 1 b@B 4 | g: c@C");
    })
}

#[test]
fn a_rivals_line_comes_back_where_the_keep_had_the_line_that_it_replaces() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        world.land('A', [put(&f, "a 2")]).await;
        world.land('B', [put(&f, "1 b 2")]).await;
        let kept = world.decide('D', keep("B")).await;
        world.land('C', [put(&world.read("f").await, "1 c b 2")]).await;
        world.undo(kept.op).await;
        assert_eq!(world.tree().await, "f: a@A c@C 2");
    })
}

#[test]
fn the_histories_that_have_differed_agree() {
    for seed in [
        200612, 201728, 300175, 301661, 110012229, 130002133, 150002429, 220005188, 230002388, 240009090,
        340005313, 310002008, 310005018, 310005370,
    ] {
        let dice = &mut StdRng::seed_from_u64(seed);
        let (count, fault) = judge(dice.gen_bool(0.25), &history(dice));
        assert!(count > 0 && fault.is_none(), "seed {seed}: {}", fault.unwrap_or_default().1);
    }
}

#[test]
fn a_detour_changes_nothing() {
    let number = |name, usual| std::env::var(name).map_or(usual, |text| text.parse::<u64>().unwrap());
    let (first, mut played, mut pairs, mut faults) = (number("OGV_SEED", 0), 0, 0, BTreeMap::<_, u32>::new());
    for seed in first..first + number("OGV_CASES", 200) {
        let dice = &mut StdRng::seed_from_u64(seed);
        let (mut is_list, mut steps) = (dice.gen_bool(0.25), history(dice));
        let (count, fault) = judge(is_list, &steps);
        (played, pairs) = (played + count, pairs + usize::from(count > 0));
        let Some((kind, mut story)) = fault else { continue };
        *faults.entry(kind).or_default() += 1;
        if u64::from(faults[kind]) > number("OGV_SHRINKS", 10) {
            continue;
        }
        let same = |is_list, steps: &Steps| judge(is_list, steps).1.filter(|it| it.0 == kind);
        is_list = is_list && same(false, &steps).is_none();
        while let Some((shorter, (_, told))) =
            plainer(&steps).into_iter().find_map(|it| Some((it.clone(), same(is_list, &it)?)))
        {
            (steps, story) = (shorter, told);
        }
        println!("seed {seed}: {kind}{}\n{story}", if is_list { ", in a list" } else { "" });
    }
    println!("{pairs} pairs, {played} steps, faults {faults:?}");
    assert!(pairs > 0 && faults.is_empty());
}
