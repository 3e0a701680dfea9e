//! A change to several files is in the tree whole or not at all, and stays there.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use ogv_client::{Change, Choice, Parcel, Plan, Remake, Wish};
use ogv_core::api::{Driving, Saving};
use ogv_core::*;
use ogv_edit::Why;
use tokio::time::sleep;

use crate::story::*;
use crate::world::{World, create};

impl World {
    /// Saves a claim with no check, and leaves it pending for a second.
    async fn claim(&self, who: char, plan: Plan) -> Parcel {
        self.clock.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let parcel = self.by(who).sign(plan, "").unwrap();
        for ops in parcel.sealed.submissions() {
            let driving = Some(Driving { pauses: true, ..Driving::default() });
            let saved = self
                .by(who)
                .save(Saving { ops, driving, checked_ms_ago: Some(0), ..Saving::default() })
                .await;
            assert!(saved.iter().all(Result::is_ok), "{saved:?}");
        }
        parcel
    }

    /// The same author after a crash, who remembers nothing.
    fn restarted(&self, who: char) -> ogv_client::Client {
        let signer = self.by(who).signer();
        self.admin.cluster().client_for(signer.key.clone(), signer.author)
    }

    /// Both are saved before either looks. Gives whether each is held.
    async fn rivals(&self, a: impl Into<Vec<Change>>, b: impl Into<Vec<Change>>) -> [bool; 2] {
        let (a, b) = (self.plan('A', a).await, self.plan('B', b).await);
        let (a, b) = (self.claim('A', a).await, self.claim('B', b).await);
        let (b, a) = futures::join!(self.by('B').deliver(&b), self.by('A').deliver(&a));
        [a.unwrap().held, b.unwrap().held]
    }
}

fn remake(words: impl Fn(&str) -> String + Send + Sync + 'static) -> Option<Remake> {
    Some(Arc::new(move |view| {
        let text = words(str::from_utf8(&view.lines.text).unwrap());
        async { Ok(Some(vec![Wish::Write(text.into())])) }.boxed()
    }))
}

/// B's change of three files is held by A's of `g`.
async fn held_change(world: &World) {
    let [f, g] = world.start_with([("f", "old"), ("g", "old")]).await;
    world.land('A', [put(&g, "a")]).await;
    let landed = world.land('B', [put(&f, "b"), put(&g, "b"), create("h", "b\n")]).await;
    let why = |path: &str| landed.files.iter().find(|it| it.path == path.into()).unwrap().why;
    assert_eq!(["f", "g"].map(why), [Some(Why::WithChange), Some(Why::Contested)]);
    assert_eq!(world.tree().await, "f: old | g: a@A");
}

#[test]
fn a_held_change_is_one_conflict_and_is_decided_as_one() {
    let merged = Choice::Files([("g".into(), "a\nb\nd\n".into())].into());
    for (choice, tree) in [
        (keep("B"), "f: b@B | g: b@B | h: b@B"),
        (keep("A"), "f: old | g: a@A"),
        (Choice::Drop, "f: old | g: a@A"),
        (Choice::All, "f: b@B | g: a@A b@B | h: b@B"),
        (merged, "f: b@B | g: a@A b@B d@D | h: b@B"),
    ] {
        run(async |world| {
            held_change(&world).await;
            let conflict = world.only_conflict().await;
            assert_eq!(
                (conflict.kind, conflict.files, &conflict.paths[..]),
                (ConflictKind::HeldChange, 3, &["g".into()][..])
            );
            assert!(!world.decide('D', choice).await.held);
            assert_eq!((&*world.tree().await, world.open().await.len()), (tree, 0));
        })
    }
}

#[test]
fn two_who_take_one_held_change_put_its_text_there_once() {
    run(async |world| {
        held_change(&world).await;
        let (seen, mut takes) = (world.only_conflict().await.seen, Vec::new());
        for who in ['C', 'D', 'E'] {
            takes.push((
                who,
                world.claim(who, world.by(who).plan_decision(&seen, Choice::All).await.unwrap()).await,
            ));
        }
        let landed = join_all(takes.iter().rev().map(|(who, take)| world.by(*who).deliver(take))).await;
        assert_eq!(landed.iter().filter(|it| it.as_ref().unwrap().saved).count(), 1);
        assert_eq!((&*world.tree().await, world.open().await.len()), ("f: b@B | g: a@A b@B | h: b@B", 0));
    })
}

#[test]
fn of_two_rivals_exactly_the_older_lands() {
    type Files = [Arc<FileView>; 3];
    type Pair = fn(&Files) -> [Vec<Change>; 2];
    let pairs: [Pair; 6] = [
        |[f, g, h]| [vec![put(f, "a"), put(g, "a")], vec![put(g, "b"), put(h, "b")]],
        |[f, g, _]| [vec![create("p", "a\n"), put(f, "a")], vec![create("p", "b\n"), put(g, "b")]],
        |[f, g, _]| [vec![create("p/q", "a\n"), put(f, "a")], vec![create("p", "b\n"), put(g, "b")]],
        |[f, g, _]| [vec![put(f, "a"), put(g, "a")], vec![to(f, Wish::Delete)]],
        |[f, g, _]| [vec![to(f, Wish::Delete)], vec![put(f, "b"), put(g, "b")]],
        |[f, g, _]| [vec![to(f, Wish::Move("p".into()))], vec![to(g, Wish::Move("p".into()))]],
    ];
    for pair in pairs {
        run(async |world| {
            let [a, b] = pair(&world.start_with([("f", "old"), ("g", "old"), ("h", "old")]).await);
            assert_eq!(world.rivals(a, b).await, [false, true]);
            assert!(!world.tree().await.contains("@B") && world.open().await.len() == 1);
        })
    }
}

#[test]
fn claims_on_other_lines_of_the_same_files_both_land() {
    run(async |world| {
        let files = world.start_with([("f", "1 2 3"), ("g", "1 2 3")]).await;
        let both = |words| files.each_ref().map(|file| put(file, words));
        assert_eq!(world.rivals(both("a 2 3"), both("1 2 b")).await, [false, false]);
        assert_eq!(world.tree().await, "f: a@A 2 b@B | g: a@A 2 b@B");
    })
}

#[test]
fn a_pending_change_is_not_in_the_tree_and_is_held_until_it_is_sent_again() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "old"), ("g", "old")]).await;
        let parcel = world.claim('A', world.plan('A', [put(&f, "a"), put(&g, "a")]).await).await;
        assert_eq!((&*world.tree().await, world.open().await.len()), ("f: old | g: old", 0));
        let since = world.now().await;
        sleep(Duration::from_secs(5)).await;
        world.now().await;
        let update = world.admin.update_since(since, &RepoPath::from("g").into()).await.unwrap();
        assert_eq!(update.opened.len(), 1);
        assert_eq!(world.only_conflict().await.kind, ConflictKind::HeldChange);
        // Its author comes back from a crash, with only the bytes.
        let again = Parcel::from_bytes(&parcel.to_bytes()).unwrap();
        assert!(!world.restarted('A').deliver(&again).await.unwrap().held);
        assert_eq!(world.tree().await, "f: a@A | g: a@A");
    })
}

#[test]
fn an_edit_does_not_wait_for_a_pending_change_and_stays() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "old"), ("g", "old")]).await;
        let claim = world.claim('A', world.plan('A', [put(&f, "a"), put(&g, "a")]).await).await;
        assert!(!world.land('B', [put(&f, "b")]).await.held);
        assert!(world.by('A').deliver(&claim).await.unwrap().held);
        assert_eq!(
            (&*world.tree().await, &*held_text(&world.only_conflict().await)),
            ("f: b@B | g: old", "a\na\n")
        );
    })
}

#[test]
fn no_edit_pushes_out_a_change_that_has_landed() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1 2 old"), ("g", "old")]).await;
        let early =
            [world.plan('B', [create("p", "b\n")]).await, world.plan('B', [create("q/r", "b\n")]).await];
        let early = early.map(|plan| world.by('B').sign(plan, "").unwrap());
        // B goes deeper on the file than A's change will be.
        for word in ["b1", "b2", "b3"] {
            world.land('B', [splice(&world.read("f").await, 0..1, word)]).await;
        }
        let deep = world.plan('B', [splice(&world.read("f").await, 2..3, "b")]).await;
        world.land('A', [splice(&f, 2..3, "a"), put(&g, "a"), create("p", "a\n"), create("q", "a\n")]).await;
        let tree = world.tree().await;
        assert!(world.race(world.by('B'), deep).await.unwrap().held);
        for parcel in early {
            assert!(world.by('B').deliver(&parcel).await.unwrap().held);
        }
        assert_eq!(world.tree().await, tree);
    })
}

#[test]
fn an_edit_that_is_sent_long_after_it_was_signed_waits() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 old")]).await;
        for word in ["b1", "b2", "b3"] {
            world.land('B', [splice(&world.read("f").await, 0..1, word)]).await;
        }
        let deep = world.plan('B', [splice(&world.read("f").await, 2..3, "b")]).await;
        let deep = world.by('B').sign(deep, "").unwrap();
        world.land('A', [splice(&f, 2..3, "hotfix")]).await;
        assert!(world.by('B').deliver(&deep).await.unwrap().held);
        assert_eq!(world.blame("f").await, "b3@B 2 hotfix@A");
    })
}

#[test]
fn rivals_that_can_be_made_again_all_land() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "0"), ("g", "0")]).await;
        let count = async |who| {
            let plan = world.plan(who, [put(&f, "1"), put(&g, "1")]).await;
            let remake = remake(|text| format!("{}\n", text.trim().parse::<u32>().unwrap() + 1));
            world
                .by(who)
                .land(
                    {
                        let mut plan = plan;
                        plan.remake = remake;
                        plan
                    },
                    "",
                )
                .await
                .unwrap()
                .held
        };
        assert_eq!(join_all(['A', 'B', 'C', 'D', 'E'].map(count)).await, [false; 5]);
        assert_eq!((world.text("f").await, world.text("g").await), ("5\n".into(), "5\n".into()));
        assert!(world.open().await.is_empty());
    })
}

#[test]
fn a_key_that_calls_a_stale_change_just_remade_displaces_only_what_has_not_stood() {
    for (age, is_displaced) in [(100, true), (5000, false)] {
        run(async |world| {
            let [f, g] = world.start_with([("f", "old"), ("g", "old")]).await;
            let stale = || world.plan('B', [put(&f, "b"), put(&g, "b")]);
            let (first, mut second) = (stale().await, stale().await);
            world.land('A', [put(&g, "a")]).await;
            world.clock.fetch_add(age, std::sync::atomic::Ordering::Relaxed);
            second.draft.claiming.first = world.claim('B', first).await.sealed.claim().unwrap().age();
            for ops in world.by('B').sign(second, "").unwrap().sealed.submissions() {
                let driving = Some(Driving { is_new: true, publishes: true, ..Driving::default() });
                let saving = Saving { ops, driving, checked_ms_ago: Some(0), ..Saving::default() };
                let saved = world.by('B').save(saving).await;
                assert!(saved.iter().all(Result::is_ok), "{saved:?}");
            }
            assert_eq!(world.text("g").await == "b\n", is_displaced);
        })
    }
}

#[test]
fn a_file_that_is_added_to_a_moved_directory_does_not_stay_behind() {
    let moving = || [Change::MoveDirectory { from: "old".into(), to: "new".into() }];
    run(async |world| {
        world.start_with([("old/f", "1")]).await;
        let adding = world.plan('B', [create("old/g", "b\n")]).await;
        world.land('A', moving()).await;
        assert_eq!(world.by('B').land(adding, "").await.unwrap().files[0].why, Some(Why::DirectoryMoved));
        world.decide('B', keep("B")).await;
        assert_eq!(world.tree().await, "new/f: 1 | new/g: b@B");
    });
    run(async |world| {
        world.start_with([("old/f", "1")]).await;
        let plan = world.plan('A', moving()).await;
        world.land('B', [create("old/g", "b\n")]).await;
        assert_eq!(world.by('A').land(plan, "").await.unwrap().left[0].path, "new/g".into());
        assert_eq!(world.tree().await, "new/f: 1 | new/g: b@B");
    })
}

/// A plan that rewrites 300 files, of which B has changed some since.
async fn stale_reformat(world: &World) -> Plan {
    let files = Vec::from_iter((0..300).map(|number| create(&format!("d/{number}"), "word\n")));
    world.land('C', files).await;
    let views = world.files(world.by('C')).await;
    let plan = world.plan('A', Vec::from_iter(views.iter().map(|view| put(view, "WORD")))).await;
    for view in views.iter().step_by(100) {
        world.land('B', [put(view, "other")]).await;
    }
    plan
}

#[test]
fn a_wide_change_is_held_whole_or_made_again_or_lands_what_it_can() {
    for (each_file, can_remake, rewritten, open) in
        [(false, false, 0, 1), (false, true, 300, 0), (true, false, 297, 3)]
    {
        run(async |world| {
            let mut plan = stale_reformat(&world).await;
            (plan.each_file, plan.remake) = (each_file, remake(str::to_uppercase).filter(|_| can_remake));
            let landed = world.by('A').land(plan, "").await.unwrap();
            assert_eq!((landed.held, landed.conflicts.len()), (open > 0, open));
            assert_eq!(
                (world.tree().await.matches("@A").count(), world.open().await.len()),
                (rewritten, open)
            );
        })
    }
}

#[test]
fn a_dry_run_says_what_landing_does_and_saves_nothing() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "old"), ("g", "old")]).await;
        world.land('A', [put(&g, "a")]).await;
        let (plan, before) = (world.plan('B', [put(&f, "b"), put(&g, "b")]).await, world.now().await);
        let told =
            |landed: ogv_client::Landed| Vec::from_iter(landed.files.into_iter().map(|it| (it.path, it.why)));
        let foreseen = told(world.by('B').dry_run(plan.clone()).await.unwrap());
        assert_eq!(world.now().await, before);
        assert_eq!(told(world.by('B').land(plan, "").await.unwrap()), foreseen);
    })
}

const MOMENT: Duration = Duration::from_millis(300);

#[test]
fn the_older_claim_waits_for_a_younger_one_that_may_have_looked_already() {
    run(async |world| {
        let [f, g, h] = world.start_with([("f", "old"), ("g", "old"), ("h", "old")]).await;
        let older = world.by('A').sign(world.plan('A', [put(&f, "a"), put(&g, "a")]).await, "").unwrap();
        let younger = world.claim('B', world.plan('B', [put(&g, "b"), put(&h, "b")]).await).await;
        assert!(!world.by('A').deliver(&older).await.unwrap().held);
        assert_eq!(world.by('A').set(younger.op()).await.unwrap().unwrap().steps[0].0, Step::Void);
    })
}

#[test]
fn the_oldest_claim_does_not_wait_for_rivals_that_come_after_its_look() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "old"), ("g", "old")]).await;
        let plan = async |who, word| world.plan(who, [put(&f, word), put(&g, word)]).await;
        let (oldest, late) = (world.by('A').sign(plan('A', "a").await, "").unwrap(), plan('C', "c").await);
        world.claim('B', plan('B', "b").await).await;
        let others = async {
            sleep(MOMENT).await;
            world.claim('C', late).await.op()
        };
        let (landed, late) = futures::join!(world.by('A').deliver(&oldest), others);
        assert!(!landed.unwrap().held);
        assert_eq!(world.by('C').set(late).await.unwrap().unwrap().steps, []);
    })
}

#[test]
fn no_younger_claim_slips_in_while_an_older_one_is_made_again() {
    run(async |world| {
        let mut plan = stale_reformat(&world).await;
        let quick = remake(str::to_uppercase).unwrap();
        plan.remake = Some(Arc::new(move |view| {
            let made = quick(view);
            sleep(MOMENT).then(|()| made).boxed()
        }));
        let mut views = world.files(world.by('B')).await;
        views.retain(|view| view.lines.text == "word\n");
        let younger =
            sleep(MOMENT / 2).then(|()| world.land('B', [put(&views[0], "b"), put(&views[1], "b")]));
        let (older, younger) = futures::join!(world.by('A').land(plan, ""), younger);
        assert_eq!([older.unwrap().held, younger.held], [false, true]);
    })
}

#[test]
fn a_change_that_is_decided_while_it_is_made_again_lands_no_second_time() {
    for (choice, count) in [(Choice::All, 300), (Choice::Drop, 0)] {
        run(async |world| {
            let (mut plan, quick) = (stale_reformat(&world).await, remake(str::to_uppercase).unwrap());
            plan.remake = Some(Arc::new(move |view| {
                let made = quick(view);
                sleep(10 * MOMENT).then(|()| made).boxed()
            }));
            let deciding = sleep(8 * MOMENT).then(|()| world.decide('D', choice));
            let (landed, _) = futures::join!(world.by('A').land(plan, ""), deciding);
            assert_eq!((landed.unwrap().held, world.tree().await.matches("@A").count()), (true, count));
        })
    }
}

/// Whether `work` ended before it had been woken so often. If not it is dropped, as when its process dies.
async fn ends_within(wakes: usize, work: impl Future) -> bool {
    let (mut work, mut left) = (std::pin::pin!(work), wakes);
    std::future::poll_fn(|context| match left.checked_sub(1) {
        Some(fewer) => {
            left = fewer;
            work.as_mut().poll(context).map(|_| true)
        }
        None => false.into(),
    })
    .await
}

#[test]
fn a_client_that_dies_at_any_step_leaves_its_change_whole_or_held() {
    for has_rival in [false, true] {
        let dies_after = |wakes| {
            crate::world::run_at(Level::KNOWN, async |world| {
                let [f, g] = world.start_with([("f", "old"), ("g", "old")]).await;
                // It gives way to an older rival that never ends, and then tries again.
                if has_rival {
                    world.claim('B', world.plan('B', [put(&f, "b"), put(&g, "b")]).await).await;
                }
                let plan = world.plan('A', [put(&f, "a"), put(&g, "a"), create("h", "a\n")]).await;
                let bytes = world.by('A').sign(plan, "").unwrap().to_bytes();
                let parcel = Parcel::from_bytes(&bytes).unwrap();
                let has_ended = ends_within(wakes, world.by('A').deliver(&parcel)).await;
                let is_accounted_for = async || {
                    let (tree, open) = (world.tree().await, world.open().await);
                    let held = Vec::from_iter(open.iter().filter(|it| held_text(it).contains("a\n")));
                    assert!(held.iter().all(|it| (it.kind, it.files) == (ConflictKind::HeldChange, 3)));
                    match (&*tree, held.len()) {
                        ("f: a@A | g: a@A | h: a@A", 0) | ("f: old | g: old", 1) => true,
                        ("f: old | g: old", 0) => false,
                        _ => panic!("after {wakes}: {tree}, with {held:#?}"),
                    }
                };
                sleep(Duration::from_secs(5)).await;
                let is_saved = world.admin.at(world.now().await).operation(parcel.op()).await.is_ok();
                assert_eq!(is_accounted_for().await, is_saved, "after {wakes}");
                let again = world.restarted('A').deliver(&parcel).await.unwrap();
                assert!(is_accounted_for().await);
                assert_eq!(again.held, !world.tree().await.contains("@A"), "after {wakes}");
                has_ended
            })
        };
        assert!((1..).find(|&wakes| dies_after(wakes)) > Some(1));
    }
}

#[test]
fn a_wide_change_does_not_add_to_a_directory_that_has_moved() {
    run(async |world| {
        world.start_with([("old/f", "1")]).await;
        let adding =
            world.plan('B', Vec::from_iter((0..300).map(|it| create(&format!("old/{it}"), "b\n")))).await;
        world.land('A', [Change::MoveDirectory { from: "old".into(), to: "new".into() }]).await;
        assert!(world.by('B').land(adding, "").await.unwrap().held);
    })
}

#[test]
fn a_decision_that_is_made_again_takes_no_half_of_a_change_that_is_held_under_it_by_then() {
    run(async |world| {
        let [f, g, h] = world.start_with([("f", "1 2"), ("g", "1"), ("h", "1")]).await;
        let lower = world.by('B').sign(world.plan('B', [put(&f, "1 b 2"), put(&g, "b")]).await, "").unwrap();
        let upper = [put(&Arc::new(lower.applied_to(&f).unwrap()), "1 c b 2"), put(&h, "c")];
        world.land('A', [put(&g, "a"), put(&h, "a")]).await;
        assert!(world.by('B').deliver(&lower).await.unwrap().held);
        let seen = world.only_conflict().await.seen;
        assert!(world.land('C', upper).await.held);
        let dropped = world.by('D').choose(&seen, Choice::Drop, "").await.unwrap();
        let decision =
            world.by('D').plan_decision(&world.only_conflict().await.seen, keep("C")).await.unwrap();
        world.undo(dropped.op).await;
        world.land('E', [put(&world.read("h").await, "a e")]).await;
        let refusal = world.by('D').land(decision, "").await.err().map(|it| it.code);
        assert_eq!((refusal, &*world.tree().await), (Some(Code::Ambiguous), "f: 1 2 | g: a@A | h: a@A e@E"));
    })
}

#[test]
fn a_new_file_whose_lines_a_merge_by_hand_leaves_out_has_not_landed() {
    for (merged, has_landed) in [("a", false), ("a c", false), ("a b", true)] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2")]).await;
            let plan = world.plan('B', [put(&f, "1 b 2"), create("n", lines("b"))]).await;
            let parcel = world.by('B').sign(plan, "").unwrap();
            world.land('A', [create("n", lines("a"))]).await;
            let op = world.by('B').deliver(&parcel).await.unwrap().op;
            world.decide('C', Choice::File(lines(merged).into())).await;
            assert_eq!((world.text("f").await, world.text("n").await), (lines("1 b 2"), lines(merged)));
            assert_eq!(world.by('B').outcome(op).await.unwrap().held, !has_landed, "{merged}");
        })
    }
}
