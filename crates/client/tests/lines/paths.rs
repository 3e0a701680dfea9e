//! New files go where their directories have gone, and no decision costs a file its path.

use ogv_client::{Change, Choice, Wish};
use ogv_core::*;

use crate::story::*;
use crate::world::{World, create};

fn moving(from: &str, to: &str) -> Change {
    Change::MoveDirectory { from: from.into(), to: to.into() }
}

/// B adds a file, having looked at `seen`.
async fn add_as_of(world: &World, seen: Token, path: &str) {
    world.now().await;
    let plan = world.by('B').plan_as_of(Some(seen), vec![create(path, "b\n")]).await.unwrap();
    assert!(!world.by('B').land(plan, "").await.unwrap().held);
}

#[test]
fn a_kept_move_takes_files_along_from_before_and_after() {
    run(async |world| {
        let [_, build] = world.start_with([("old/f", "1"), ("build", "old")]).await;
        let seen = world.now().await;
        world.land('C', [put(&build, "c")]).await;
        assert!(world.land('A', [moving("old", "new"), put(&build, "new")]).await.held);
        world.land('B', [create("old/early", "b\n")]).await;
        assert!(world.decide('D', keep("A")).await.files.iter().any(|it| it.path == "new/early".into()));
        add_as_of(&world, seen, "old/late").await;
        assert_eq!(world.tree().await, "build: new@A | new/early: b@B | new/f: 1 | new/late: b@B");
    })
}

#[test]
fn an_undo_by_author_moves_a_directory_back() {
    run(async |world| {
        world.start_with([("one/f", "1")]).await;
        let first = world.now().await;
        world.land('A', [moving("one", "two")]).await;
        world.land('A', [moving("two", "three")]).await;
        let last = world.now().await;
        world.undo_author("A").await.unwrap();
        add_as_of(&world, first, "one/g").await;
        add_as_of(&world, last, "three/h").await;
        assert_eq!(world.tree().await, "one/f: 1 | one/g: b@B | one/h: b@B");
    })
}

#[test]
fn a_move_does_not_count_once_its_files_are_back() {
    run(async |world| {
        world.start_with([("old/f", "1")]).await;
        let seen = world.now().await;
        world.land('A', [moving("old", "new")]).await;
        world.land('A', [to(&world.read("new/f").await, Wish::Move("old/f".into()))]).await;
        add_as_of(&world, seen, "old/g").await;
        assert_eq!(world.tree().await, "old/f: 1 | old/g: b@B");
    })
}

#[test]
fn a_file_follows_a_directory_that_was_made_after_its_authors_cut() {
    run(async |world| {
        world.start_with([("top/f", "1")]).await;
        let seen = world.now().await;
        world.land('A', [create("top/old/g", "a\n")]).await;
        world.land('A', [moving("top/old", "top/new")]).await;
        add_as_of(&world, seen, "top/old/h").await;
        assert_eq!(world.tree().await, "top/f: 1 | top/new/g: a@A | top/new/h: b@B");
    })
}

#[test]
fn moving_the_last_file_of_a_directory_does_not_move_the_directory() {
    run(async |world| {
        let [job] = world.start_with([("todo/1", "1")]).await;
        let seen = world.now().await;
        world.land('A', [to(&job, Wish::Move("done/1".into()))]).await;
        add_as_of(&world, seen, "todo/2").await;
        assert_eq!(world.tree().await, "done/1: 1 | todo/2: b@B");
    })
}

#[test]
fn a_file_with_no_claim_waits_for_a_move_that_it_missed() {
    run(async |world| {
        world.start_with([("old/f", "1")]).await;
        let signed = world.by('B').sign(world.plan('B', [create("old/g", "b\n")]).await, "").unwrap();
        world.land('A', [moving("old", "new")]).await;
        assert!(world.by('B').deliver(&signed).await.unwrap().held);
        world.decide('B', keep("B")).await;
        assert_eq!(world.tree().await, "new/f: 1 | new/g: b@B");

        // Sending it again leaves it where somebody has put it since.
        world.land('C', [to(&world.read("new/g").await, Wish::Move("old/g".into()))]).await;
        world.by('B').deliver(&signed).await.unwrap();
        assert_eq!(world.tree().await, "new/f: 1 | old/g: b@B");
    })
}

#[test]
fn keeping_a_file_that_missed_one_move_does_not_apply_an_earlier_one() {
    run(async |world| {
        world.start_with([("docs/f", "1"), ("src/f", "2")]).await;
        world.land('B', [moving("docs", "manual")]).await;
        let plan = world.plan('B', [create("docs/g", "b\n"), create("src/g", "b\n")]).await;
        world.land('A', [moving("src", "lib")]).await;
        assert!(world.by('B').land(plan, "").await.unwrap().held);
        world.decide('B', keep("B")).await;
        assert_eq!(world.tree().await, "docs/g: b@B | lib/f: 2 | lib/g: b@B | manual/f: 1");
    })
}

#[test]
fn a_decision_does_not_bring_a_file_back_beneath_another() {
    for is_late in [false, true] {
        run(async |world| {
            let [f] = world.start_with([("conf/main", "1")]).await;
            world.land('C', [to(&f, Wish::Delete)]).await;
            world.land('A', [put(&f, "a")]).await;
            let (seen, decider) = (world.only_conflict().await.seen, world.by('D'));
            let early = decider.plan_decision(&seen, keep("A")).await.unwrap();
            world.land('B', [create("conf", "b\n")]).await;
            world.now().await;
            let decided = if is_late {
                decider.land(early, "").await
            } else {
                decider.choose(&seen, keep("A"), "").await
            };
            assert_eq!((decided.unwrap_err().code, &*world.tree().await), (Code::Ambiguous, "conf: b@B"));
        })
    }
}

#[test]
fn a_kept_rename_does_not_put_a_file_beneath_another() {
    for is_late in [false, true] {
        run(async |world| {
            let [f] = world.start_with([("f", "1")]).await;
            world.land('C', [to(&f, Wish::Move("g".into()))]).await;
            world.land_unclaimed('A', world.plan('A', [to(&f, Wish::Move("conf/main".into()))]).await).await;
            let (seen, decider) = (world.only_conflict().await.seen, world.by('D'));
            let early = decider.plan_decision(&seen, keep("A")).await.unwrap();
            world.land('B', [create("conf", "b\n")]).await;
            world.now().await;
            let decided = if is_late {
                decider.land(early, "").await
            } else {
                decider.choose(&seen, keep("A"), "").await
            };
            let refusal = decided.err().map(|error| error.code);
            assert_eq!((refusal, &*world.tree().await), (Some(Code::Ambiguous), "conf: b@B | g: 1"));
        })
    }
}

#[test]
fn a_change_is_kept_only_once_its_deleted_file_can_have_its_path() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        world.land('C', [to(&f, Wish::Delete)]).await;
        world.land('A', [put(&f, "a"), put(&g, "a")]).await;
        world.land('B', [create("f", "b\n")]).await;
        let refusal =
            world.by('D').choose(&world.only_conflict().await.seen, keep("A"), "").await.unwrap_err();
        assert_eq!((refusal.code, &*world.tree().await), (Code::Ambiguous, "f: b@B | g: 1"));
        world.land('B', [to(&world.read("f").await, Wish::Move("h".into()))]).await;
        world.decide('D', keep("A")).await;
        assert_eq!(world.tree().await, "f: a@A | g: a@A | h: b@B");
    })
}

#[test]
fn a_file_keeps_its_path_through_a_change_of_mode_while_another_waits() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('C', [to(&f, Wish::Delete)]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [create("f", "b\n")]).await;
        world.decide('D', keep("A")).await;
        let chmod = world.land('B', [to(&world.read("f").await, Wish::Chmod(Mode::Executable))]).await;
        assert_eq!((chmod.held, world.read("f").await.last_entry.mode), (false, Mode::Executable));
        assert_eq!(
            (&*world.tree().await, world.only_conflict().await.kind),
            ("f: b@B", ConflictKind::PathTaken)
        );
        world.undo(chmod.op).await;
        assert_eq!((&*world.tree().await, world.read("f").await.last_entry.mode), ("f: b@B", Mode::File));
    })
}

/// Release 0.4.0 signed such a drop as a plain delete, with no label that names the file.
#[test]
fn a_waiting_file_reads_as_dropped_only_if_its_delete_says_so() {
    for is_labelled in [true, false] {
        run(async |world| {
            let [first, second] =
                [world.plan('A', [create("f", "a\n")]).await, world.plan('B', [create("f", "b\n")]).await];
            world.by('A').land(first, "").await.unwrap();
            world.race(world.by('B'), second).await.unwrap();
            let tree = world.tree().await;
            let (decider, conflict) = (world.by('D'), world.only_conflict().await);
            let mut plan = decider.plan_decision(&conflict.seen, Choice::Drop).await.unwrap();
            if !is_labelled {
                let view = decider.read(api::Target::File(conflict.file), Wanted::default()).await.unwrap();
                plan.draft = Default::default();
                plan.draft.delete(&view).unwrap();
            }
            decider.land(plan, "").await.unwrap();
            assert_eq!((world.tree().await, world.open().await.len()), (tree, 0));
            let outcome = decider.outcome(conflict.file.0.op).await.unwrap();
            assert_eq!(outcome.is_dropped(), is_labelled);
            assert!(!outcome.files[0].view.in_tree);
        })
    }
}

#[test]
fn with_each_file_a_move_is_held_with_the_edit_of_its_file() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        let mut plan = world.plan('A', [put(&f, "a"), to(&f, Wish::Move("h".into())), put(&g, "a")]).await;
        plan.each_file = true;
        world.land('B', [put(&f, "b")]).await;
        assert!(world.by('A').land(plan, "").await.unwrap().held);
        assert_eq!(world.tree().await, "f: b@B | g: a@A");
        while let Some(conflict) = world.open().await.pop() {
            assert!(!world.by('D').choose(&conflict.seen, keep("A"), "").await.unwrap().held);
        }
        assert_eq!(world.tree().await, "g: a@A | h: a@A");
    })
}

#[test]
fn with_each_file_moves_and_deletes_go_together_and_one_undo_takes_back_all() {
    for is_contested in [false, true] {
        run(async |world| {
            let [f, g, h] = world.start_with([("f", "1"), ("g", "1"), ("h", "1")]).await;
            let mut plan =
                world.plan('B', [to(&f, Wish::Delete), to(&g, Wish::Move("i".into())), put(&h, "b")]).await;
            plan.each_file = true;
            if is_contested {
                world.land('A', [put(&f, "a")]).await;
            }
            let (before, landed) = (world.tree().await, world.by('B').land(plan, "").await.unwrap());
            let tree = if is_contested { "f: a@A | g: 1 | h: b@B" } else { "h: b@B | i: 1" };
            assert_eq!((landed.held, &*world.tree().await), (is_contested, tree));
            assert_eq!(world.by('B').outcome(landed.op).await.unwrap().held, is_contested);
            world.undo(landed.op).await;
            assert_eq!((world.tree().await, world.open().await.len()), (before, 0));
        })
    }
}

#[test]
fn with_each_file_a_delete_is_held_while_a_change_to_its_file_is_landing() {
    run(async |world| {
        let [f, g, h] = world.start_with([("f", "1"), ("g", "1"), ("h", "1")]).await;
        let change = world.by('A').sign(world.plan('A', [put(&f, "a"), put(&g, "a")]).await, "").unwrap();
        for ops in change.sealed.submissions() {
            world.by('A').submit(ops).await.unwrap();
        }
        let mut plan = world.plan('B', [to(&f, Wish::Delete), put(&h, "b")]).await;
        plan.each_file = true;
        assert!(world.by('B').land(plan, "").await.unwrap().held);
        world.by('A').deliver(&change).await.unwrap();
        assert_eq!(world.tree().await, "f: a@A | g: a@A | h: b@B");
    })
}

#[test]
fn a_kept_change_lands_no_half_if_a_path_is_taken_after_the_decision_is_signed() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        world.land('C', [to(&f, Wish::Delete)]).await;
        world.land('A', [put(&f, "a"), put(&g, "a")]).await;
        let occupant = world.plan('B', [create("f", "b\n"), create("h", "b\n")]).await;
        let occupant = world.by('B').sign(occupant, "").unwrap();
        world.clock.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let decision =
            world.by('D').plan_decision(&world.only_conflict().await.seen, keep("A")).await.unwrap();
        let decision = world.by('D').sign(decision, "").unwrap();
        assert!(!world.by('B').deliver(&occupant).await.unwrap().held);
        let saved = world.by('D').deliver(&decision).await.unwrap().saved;
        assert_eq!((saved, &*world.tree().await), (false, "f: b@B | g: 1 | h: b@B"));
    })
}

#[test]
fn a_change_is_kept_only_once_each_of_its_files_has_its_path() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        world.land('C', [to(&f, Wish::Delete)]).await;
        world.land('A', [put(&f, "1 a")]).await;
        let deleted = world.only_conflict().await.seen;
        world.land('B', [create("f", "b\n"), put(&g, "b")]).await;
        assert!(world.land('E', [put(&f, "e 1"), put(&g, "e")]).await.held);
        world.by('D').choose(&deleted, keep("A"), "").await.unwrap();
        let change = world.open().await.into_iter().find(|it| it.kind == ConflictKind::HeldChange).unwrap();
        let refusal = world.by('D').choose(&change.seen, keep("E"), "").await.err().map(|it| it.code);
        assert_eq!((refusal, &*world.tree().await), (Some(Code::Ambiguous), "f: b@B | g: b@B"));
    })
}

#[test]
fn a_change_is_not_kept_while_a_file_that_it_restores_has_the_path_of_another_of_its_files() {
    run(async |world| {
        let [g] = world.start_with([("g", "1")]).await;
        let late = world.plan('A', [put(&g, "1 a"), create("f", "a\n")]).await;
        world.land('C', [to(&g, Wish::Move("f".into()))]).await;
        let deleted = world.land('C', [to(&world.read("f").await, Wish::Delete)]).await.op;
        assert!(world.by('A').land(late, "").await.unwrap().held);
        let refusal = world.by('D').choose(&world.only_conflict().await.seen, keep("A"), "").await.err();
        assert_eq!((refusal.map(|it| it.code), &*world.tree().await), (Some(Code::Ambiguous), ""));
        world.undo(deleted).await;
        world.land('C', [to(&world.read("f").await, Wish::Move("g".into()))]).await;
        world.decide('D', keep("A")).await;
        assert_eq!(world.tree().await, "f: a@A | g: 1 a@A");
    })
}

#[test]
fn an_id_that_two_contenders_share_keeps_neither_and_each_is_shown_with_its_own() {
    for (in_tree, tree) in [(true, "f: 1@A"), (false, "f: 2@A")] {
        run(async |world| {
            let file = |text| Edit::Create {
                entry: Entry { path: "f".into(), mode: Mode::File },
                content: Some(Piece::Text(lines(text).into())),
                terms: Terms::default(),
            };
            let (author, body) = (world.by('A'), Body::Edits(vec![file("1"), file("2")]));
            let both = author.signer().sign(body, &author.about("")).unwrap();
            let op = both.signed.id;
            author.submit(vec![both.submission()]).await.unwrap();
            let taken = world.only_conflict().await;
            assert_eq!(Vec::from_iter(taken.contenders.iter().map(|it| it.credit.op)), [op; 2]);
            let id = taken.id_of(taken.contenders.iter().find(|it| it.in_tree == in_tree).unwrap());
            for name in [&op.to_string(), "A"] {
                let refusal = world.by('E').choose(&taken.seen, keep(name), "").await.err().unwrap();
                assert!(
                    refusal.code == Code::Ambiguous && format!("{refusal:?}").contains(&id),
                    "{refusal:?}"
                );
            }
            world.decide('E', keep(&id)).await;
            assert_eq!((&*world.tree().await, world.open().await.len()), (tree, 0));
        })
    }
}

#[test]
fn a_change_to_two_files_that_have_been_joined_is_kept_in_the_one_that_is_left() {
    for (into, undoes_the_keep) in [("a", false), ("a", true), ("z", false), ("z", true)] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3")]).await;
            let moving = world.plan('C', [to(&f, Wish::Move(into.into()))]).await;
            let heir = world.file(into, lines("7 8 9")).await;
            assert!(world.by('C').land(moving, "").await.unwrap().held);
            world.decide('D', Choice::All).await;
            let joined = world.tree().await;

            // These two edits now meet, and nothing says which line comes first.
            assert!(
                world
                    .land('B', [put(&f, "b 1 2 3"), put(&world.read(into).await, "7 8 9 y 1 2 3")])
                    .await
                    .held
            );
            let refusal = world.by('D').choose(&world.only_conflict().await.seen, keep("B"), "").await;
            assert_eq!(refusal.err().map(|it| it.code), Some(Code::Ambiguous));
            world.decide('D', Choice::Drop).await;

            let change = world.land('A', [put(&f, "1 a 3"), put(&heir, "x 8 9")]).await.op;
            let kept = world.decide('D', keep("A")).await.op;
            let both = format!("{into}: x@A 8 9 1 a@A 3");
            assert_eq!((&world.tree().await, world.open().await.len()), (&both, 0));
            let undo = world.undo(if undoes_the_keep { kept } else { change }).await.op;
            assert_eq!(
                (world.tree().await, world.open().await.len()),
                (joined, usize::from(undoes_the_keep))
            );
            world.undo(undo).await;
            assert_eq!((world.tree().await, world.open().await.len()), (both, 0));
        })
    }
}

#[test]
fn such_a_change_can_be_kept_again_once_its_keep_is_undone() {
    for into in ["a", "z"] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3")]).await;
            let moving = world.plan('C', [to(&f, Wish::Move(into.into()))]).await;
            let heir = world.file(into, lines("7 8 9")).await;
            world.by('C').land(moving, "").await.unwrap();
            world.decide('D', Choice::All).await;
            world.land('A', [put(&f, "1 a 3"), put(&heir, "x 8 9")]).await;
            for choice in [keep("A"), keep("A"), Choice::All] {
                let kept = world.decide('D', choice).await.op;
                assert_eq!(
                    (world.tree().await, world.open().await.len()),
                    (format!("{into}: x@A 8 9 1 a@A 3"), 0)
                );
                world.undo(kept).await;
                assert_eq!(world.tree().await, format!("{into}: 7 8 9 1 2 3"));
            }
        })
    }
}

#[test]
fn a_conflict_in_a_file_that_has_been_joined_to_another_is_decided_there() {
    for (choice, decided) in [(keep("B"), "g: 9 1 b@B 3"), (Choice::All, "g: 9 1 a@A b@B 3")] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3")]).await;
            let moving = world.plan('C', [to(&f, Wish::Move("g".into()))]).await;
            world.file("g", lines("9")).await;
            world.land('A', [put(&f, "1 a 3")]).await;
            world.by('C').land(moving, "").await.unwrap();
            world.decide('D', Choice::All).await;
            world.land('B', [put(&f, "1 b 3")]).await;
            let decision = world.decide('D', choice).await.op;
            assert_eq!((&*world.tree().await, world.open().await.len()), (decided, 0));
            world.undo(decision).await;
            assert_eq!(world.tree().await, "g: 9 1 a@A 3");

            // No side shows this line.
            world.land('C', [put(&world.read("g").await, "9 1 c 3")]).await;
            let refusal = world.by('D').choose(&world.only_conflict().await.seen, keep("B"), "").await;
            assert_eq!(refusal.err().map(|it| it.code), Some(Code::Ambiguous));
        })
    }
}

/// The text of each side that a conflict's held contenders have at a path.
fn held_at(conflict: &ogv_client::report::Conflict, path: &str) -> Vec<bytes::Bytes> {
    let sides = conflict.contenders.iter().filter(|it| !it.in_tree).flat_map(|it| &it.sides);
    sides.filter(|side| side.path == path.into()).filter_map(|side| side.text.clone()).collect()
}

#[test]
fn a_held_move_onto_a_taken_path_shows_the_file_as_keeping_it_would_leave_it() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3")]).await;
        let late = world.plan('A', [put(&f, "1 a 3"), to(&f, Wish::Move("new".into()))]).await;
        world.land('B', [create("new", "b\n")]).await;
        assert!(world.by('A').land(late, "").await.unwrap().held);
        assert_eq!(held_at(&world.only_conflict().await, "new"), [lines("1 a 3")]);
        world.decide('D', keep("A")).await;
        assert_eq!(world.tree().await, "new: 1 a@A 3");
    })
}

#[test]
fn a_held_move_shows_the_lines_that_it_would_bring_whichever_file_of_its_change_comes_first() {
    for (other, is_deleted) in [("a", false), ("z", false), ("a", true), ("z", true)] {
        run(async |world| {
            let [f, g] = world.start_with([("f", "1 2"), (other, "3")]).await;
            let late = world.plan('A', [put(&g, "a"), to(&f, Wish::Move("new".into()))]).await;
            let rival = if is_deleted { to(&f, Wish::Delete) } else { create("new", "b\n") };
            world.land('B', [put(&g, "b"), rival]).await;
            assert!(world.by('A').land(late, "").await.unwrap().held);
            assert_eq!(held_at(&world.only_conflict().await, "new"), [lines("1 2")]);
            let kept = world.decide('D', keep("A")).await;
            assert_eq!(world.text("new").await, lines("1 2"));
            world.undo(kept.op).await;
            assert_eq!(held_at(&world.only_conflict().await, "new"), [lines("1 2")]);
        })
    }
}

/// An edit within the second of its file's creation is no deeper than that.
#[test]
fn the_outline_of_a_held_delete_names_an_edit_that_it_has_not_seen() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [to(&f, Wish::Move("g".into()))]).await;
        let landed = world.land('C', [to(&f, Wish::Delete)]).await;
        assert!(landed.held);
        let listed = world.by('C').list_conflicts(Default::default());
        let listed: Vec<_> = futures::TryStreamExt::try_collect(listed).await.unwrap();
        assert!(listed.iter().any(|it| it.names(world.by('A').signer().author)), "{listed:#?}");
    })
}
