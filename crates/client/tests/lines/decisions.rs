//! A decision changes what was shown and nothing else, and every line keeps its writer.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use ogv_client::report::{Conflict, Suggested};
use ogv_client::{Choice, Happened, Remedy, Sight, Undo, Watching, Wish};
use ogv_core::*;
use ogv_edit::Grain;

use crate::story::*;
use crate::world::{World, create, write};

/// A's change of the middle line is in the tree, and B's is held.
async fn contest(world: &World) {
    let [f] = world.start_with([("f", "top old 1 2 3 end")]).await;
    assert!(!world.land('A', [splice(&f, 1..2, "a")]).await.held);
    assert!(world.land('B', [splice(&f, 1..2, "b")]).await.held);
}

#[test]
fn a_later_rewrite_is_shown_as_what_keeping_would_replace() {
    run(async |world| {
        contest(&world).await;
        let outline =
            world.by('D').conflict_page(&Default::default(), None, 1).await.unwrap().conflicts.remove(0);
        world.land('C', [splice(&world.read("f").await, 1..2, "c")]).await;
        assert!(!world.by('D').choose(&outline.seen, keep("B"), "").await.unwrap().saved);

        let conflict = world.only_conflict().await;
        let side = &conflict.contenders[1].sides[0];
        assert_eq!((side.now.as_deref(), &side.rewritten_by[0].author[..]), (Some(&b"c\n"[..]), "C"));
        assert!(
            world.by('D').choose(&conflict.seen.with_sight(Sight::Outline), keep("B"), "").await.is_err()
        );
        let landed = world.decide('D', keep("B")).await;
        assert_eq!(Vec::from_iter(landed.removed.iter().map(|it| &it.credit.author)), ["C"]);
        assert_eq!(world.blame("f").await, "top b@B 1 2 3 end");
    })
}

#[test]
fn a_merge_by_hand_closes_only_its_own_conflict() {
    run(async |world| {
        let f = world.file("f", numbered(80, |n| n.to_string())).await;
        let h = world.plan('A', [10, 50, 70].map(|at| splice(&f, at..at + 1, &format!("h{at}")))).await;
        let h = world.by('A').sign(h, "").unwrap();
        let ahead = std::sync::Arc::new(h.applied_to(&f).unwrap());
        let j = world.plan('B', [10, 30].map(|at| splice(&ahead, at..at + 1, &format!("j{at}")))).await;
        for at in [30, 50] {
            world.land('C', [splice(&f, at..at + 1, &format!("rival{at}"))]).await;
        }
        assert!(
            world.by('A').deliver(&h).await.unwrap().held && world.by('B').land(j, "").await.unwrap().held
        );

        let open = world.open().await;
        let at_30 = open.iter().find(|it| held_text(it).contains("j30")).unwrap();
        let merged = world.text("f").await.replace("rival30", "both");
        world.by('D').choose(&at_30.seen, Choice::File(merged.into()), "").await.unwrap();
        assert!(held_text(&world.only_conflict().await).contains("h50"));
    })
}

#[test]
fn a_written_merge_that_lost_stays_open_until_it_is_shown() {
    run(async |world| {
        contest(&world).await;
        let first = world.only_conflict().await;
        let merge = Choice::File(lines("top merged 1 2 3 end").into());
        let merge = world.by('C').plan_decision(&first.seen, merge).await.unwrap();
        for word in ["a2", "a3"] {
            world.land('A', [splice(&world.read("f").await, 1..2, word)]).await;
        }
        assert!(world.race(world.by('C'), merge).await.unwrap().held);
        let refusal = world.by('D').choose(&first.seen, keep("A"), "").await.unwrap_err();
        assert!(refusal.message.contains("the side that you keep has changed"), "{refusal}");
        world.by('D').choose(&first.seen, Choice::Drop, "").await.unwrap();
        assert!(world.open().await.iter().any(|it| held_text(it).contains("merged")));
    })
}

/// A's file has the path, and B's does not.
async fn two_at_one_path(world: &World) {
    let plans = [world.plan('A', [create("f", "a\n")]).await, world.plan('B', [create("f", "b\n")]).await];
    for (who, plan) in ['A', 'B'].into_iter().zip(plans) {
        world.clock.fetch_add(1, Relaxed);
        world.by(who).land(plan, "").await.unwrap();
    }
}

#[test]
fn two_files_at_one_path_are_joined_once_and_keep_their_writers() {
    run(async |world| {
        two_at_one_path(&world).await;
        let early =
            world.by('C').plan_decision(&world.only_conflict().await.seen, Choice::All).await.unwrap();
        world.land('A', [splice(&world.read("f").await, 1..1, "more")]).await;
        let late = world.by('D').plan_decision(&world.only_conflict().await.seen, Choice::All).await.unwrap();
        world.race(world.by('D'), late).await.unwrap();
        world.race(world.by('C'), early).await.unwrap();
        world.resolve('E', Remedy::All).await;
        assert_eq!(world.tree().await, "f: a@A more@A b@B");
    })
}

#[test]
fn a_merge_by_hand_credits_a_line_that_its_writer_had_replaced() {
    run(async |world| {
        contest(&world).await;
        world.land('A', [splice(&world.read("f").await, 1..2, "a2")]).await;
        world.decide('C', Choice::File(lines("top a b own 1 2 3 end").into())).await;
        assert_eq!(world.blame("f").await, "top a@A b@B own@C 1 2 3 end");
    })
}

#[test]
fn appends_after_a_last_line_with_no_newline_keep_it_once() {
    for end in ["\n", "\r\n"] {
        run(async |world| {
            let f = world.file("f", format!("first{end}last")).await;
            for (who, word) in [('A', "a"), ('B', "b")] {
                world.land(who, [write(&f, format!("first{end}last{end}{word}{end}"))]).await;
            }
            world.resolve('E', Remedy::All).await;
            let (text, blame) = (world.text("f").await, world.blame("f").await);
            assert!(["first last a@A b@B", "first last b@B a@A"].contains(&&*blame), "{blame}");
            assert_eq!(text.matches(end).count(), 4, "{text:?}");
        })
    }
}

#[test]
fn keeping_an_edit_against_a_change_of_type_gives_a_regular_file() {
    run(async |world| {
        let [f] = world.start_with([("f", "a document")]).await;
        world.land('A', [write(&f, "target"), to(&f, Wish::Chmod(Mode::Symlink))]).await;
        assert!(world.land('B', [splice(&f, 1..2, "letter")]).await.held);
        assert!(world.only_conflict().await.contenders[0].does.as_ref().unwrap().contains("file to symlink"));
        world.decide('D', keep("B")).await;
        assert_eq!(
            (world.read("f").await.last_entry.mode, &*world.blame("f").await),
            (Mode::File, "a letter@B")
        );
    })
}

#[test]
fn a_number_a_version_or_an_address_is_one_word() {
    for [old, a, b] in
        [["1.2.0", "1.3.0", "1.2.1"], ["10.0.0.1", "10.1.0.1", "10.0.0.2"], ["1.5", "2.5", "1.7"]]
    {
        run(async |world| {
            let f = world.file("f", format!("value = {old}\n")).await;
            world.land('A', [write(&f, format!("value = {a}\n"))]).await;
            world.land('B', [write(&f, format!("value = {b}\n"))]).await;
            world.resolve('E', Remedy::Merge(Grain::Words)).await;
            assert_eq!((world.text("f").await, world.open().await.len()), (format!("value = {a}\n"), 1));
        })
    }
}

#[test]
fn an_empty_id_names_no_conflict() {
    run(async |world| {
        contest(&world).await;
        assert_eq!(world.admin.conflict("").await.unwrap_err().code, Code::Invalid);
        assert!(world.admin.choose(&world.only_conflict().await.seen, keep(""), "").await.is_err());
    })
}

#[test]
fn keeping_all_takes_in_a_written_merge() {
    run(async |world| {
        contest(&world).await;
        let merge = Choice::File(lines("top merged 1 2 3 end").into());
        let merge = world.by('C').plan_decision(&world.only_conflict().await.seen, merge).await.unwrap();
        for word in ["a2", "a3"] {
            world.land('A', [splice(&world.read("f").await, 1..2, word)]).await;
        }
        world.race(world.by('C'), merge).await.unwrap();
        while let Some(conflict) = world.open().await.pop() {
            assert!(!world.by('D').choose(&conflict.seen, Choice::All, "").await.unwrap().held);
        }
        let blame = world.blame("f").await;
        assert_eq!(["a3@A", "b@B", "merged@C"].map(|word| blame.matches(word).count()), [1; 3], "{blame}");
    })
}

#[test]
fn a_watcher_hears_of_a_held_move_delete_or_new_file() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        let held = [to(&f, Wish::Move("lost".into())), to(&g, Wish::Delete), create("h", "b\n")];
        let held = futures::future::join_all(held.map(|change| world.plan('B', [change]))).await;
        world.land('A', [to(&f, Wish::Move("moved".into())), put(&g, "2"), create("h", "a\n")]).await;
        for plan in held {
            let since = world.now().await;
            world.clock.fetch_add(1, Relaxed);
            let landed = world.by('B').land(plan, "").await.unwrap();
            let update = world.admin.next_update(since, Watching::default()).await.unwrap();
            let update = world.admin.update_since(update.since, &Watching::default()).await.unwrap();
            assert!(!landed.conflicts.is_empty());
            assert_eq!(Vec::from_iter(update.opened.iter().map(|it| it.id)), landed.conflicts);
        }
    })
}

#[test]
fn merging_the_contested_line_takes_the_held_edits_other_hunks() {
    run(async |world| {
        let [f] = world.start_with([("f", "top 1 2 3 width=80")]).await;
        world.land('A', [splice(&f, 4..5, "width=90")]).await;
        world.land('B', [put(&f, "top DEFAULT=70 1 2 3 width=DEFAULT")]).await;
        world.decide('D', Choice::Replace { old: "90".into(), new: "DEFAULT+10".into() }).await;
        assert_eq!(world.blame("f").await, "top DEFAULT=70@B 1 2 3 width=DEFAULT+10@D");
        assert!(world.open().await.is_empty());
    })
}

#[test]
fn a_stale_merged_file_is_refused_whatever_the_clocks_say() {
    run(async |world| {
        contest(&world).await;
        let conflict = world.only_conflict().await;
        world.clock.fetch_sub(300_000, Relaxed);
        world.land('C', [splice(&world.read("f").await, 5..6, "c")]).await;
        let merge = Choice::File(lines("top a b 1 2 3 end").into());
        let (d, last) = (world.by('D'), Some(conflict.seen.with_sight(Sight::Sides)));
        world.now().await;
        let deciding = async {
            d.choose(&d.unchanged(conflict.file, conflict.id, last, &merge).await?, merge.clone(), "").await
        };
        let refused = deciding.await.unwrap_err();
        assert!(refused.message.contains("line 6"), "{refused}");
    })
}

#[test]
fn an_edit_follows_a_record_that_was_swapped_with_its_like_or_is_held() {
    run(async |world| {
        let record =
            |name, public| format!("- name: {name}\n  port: 80\n  public: {public}\n  replicas: 2\n");
        let f = world.file("f", record("web", false) + &record("billing", false)).await;
        world.land('A', [write(&f, record("billing", false) + &record("web", false))]).await;
        let landed = world.land('B', [write(&f, record("web", true) + &record("billing", false))]).await;
        let text = world.text("f").await;
        assert!(text.contains(&record("billing", false)), "{text}");
        assert!(text.contains(&record("web", true)) || !landed.conflicts.is_empty());
    })
}

#[test]
fn two_insertions_are_to_be_kept_both_and_an_author_hears_if_not() {
    run(async |world| {
        let [f] = world.start_with([("f", "changes")]).await;
        let (first, since) = (world.land('A', [splice(&f, 1..1, "a")]).await, world.now().await);
        let watching = Watching { author: Some(world.by('A').signer().author), ..Watching::default() };
        let mut news = world.by('A').watch_for(since.clone(), watching.clone());
        let second = world.land('B', [splice(&f, 1..1, "b")]).await;
        assert_eq!(second.met[0].suggested, Suggested::All);
        let heard = news.try_next().await.unwrap().unwrap().notices;
        assert_eq!((heard[0].op, heard[0].happened), (first.op, Happened::Contested));

        let decided = world.by('B').choose(&second.met[0].seen, keep("B"), "").await.unwrap();
        assert_eq!((decided.removed[0].credit.op, decided.removed[0].lines), (first.op, 1));
        let is_told = |update: ogv_client::Update| {
            update.notices.iter().any(|it| (it.op, it.happened) == (first.op, Happened::Removed))
        };
        world.now().await;
        assert!(is_told(world.by('A').update_since(since, &watching).await.unwrap()));
        while !is_told(news.try_next().await.unwrap().unwrap()) {}
    })
}

#[test]
fn of_two_decisions_that_differ_the_loser_is_in_a_conflict() {
    run(async |world| {
        contest(&world).await;
        let seen = world.only_conflict().await.seen;
        let against = world.by('D').plan_decision(&seen, keep("A")).await.unwrap();
        let late = against.clone();
        world.decide('C', keep("B")).await;
        assert!(!world.by('D').land(late, "").await.unwrap().saved);
        world.race(world.by('D'), against).await.unwrap();
        let open = world.only_conflict().await;
        let mut deciders = Vec::from_iter(open.contenders.iter().map(|it| &it.credit.author));
        deciders.retain(|name| ["C", "D"].contains(&&name[..]));
        assert_eq!((open.kind, deciders.len()), (ConflictKind::Overruled(TrackKind::Content), 2));
    })
}

#[test]
fn keeping_an_overruled_drop_removes_only_lines_that_were_shown_and_names_them() {
    run(async |world| {
        contest(&world).await;
        let seen = world.only_conflict().await.seen;
        let against = world.by('D').plan_decision(&seen, keep("A")).await.unwrap();
        world.decide('C', keep("B")).await;
        world.clock.fetch_add(1, Relaxed);
        assert!(world.race(world.by('D'), against).await.unwrap().held);
        for (who, line, word) in [('A', 0, "above"), ('E', 1, "over"), ('B', 4, "far")] {
            assert!(!world.land(who, [splice(&world.read("f").await, line..line + 1, word)]).await.held);
        }

        let conflict = world.only_conflict().await;
        let side = &conflict.contenders[0].sides[0];
        assert_eq!(side.now.as_deref(), Some(&b"above\nover\n"[..]));
        assert_eq!(side.base.as_deref(), Some(&b"top\na\n"[..]));
        let unseen = conflict.seen.with_sight(Sight::Outline);
        assert_eq!(world.by('D').choose(&unseen, keep("D"), "").await.unwrap_err().code, Code::Invalid);

        let landed = world.decide('D', keep("D")).await;
        let mut losers = Vec::from_iter(landed.removed.iter().map(|it| &it.credit.author));
        losers.sort();
        assert_eq!(losers, ["A", "E"]);
        assert_eq!(world.blame("f").await, "top a@A 1 2 far@B end");
    })
}

#[test]
fn a_decision_that_may_contend_for_a_path_still_displaces_nothing() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        for (who, path) in [('A', "a"), ('B', "b")] {
            world.land_unclaimed(who, world.plan(who, [to(&f, Wish::Move(path.into()))]).await).await;
        }
        let seen = world.only_conflict().await.seen;
        let late = world.by('D').plan_decision(&seen, keep("B")).await.unwrap();
        world.decide('C', Choice::Drop).await;
        world.land('C', [create("b", "2\n")]).await;
        assert!(!world.by('D').land(late, "").await.unwrap().saved);
        assert_eq!((&*world.tree().await, world.open().await.len()), ("a: 1 | b: 2@C", 0));
    })
}

#[test]
fn keeping_a_delete_takes_no_line_that_landed_after_the_choice() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        for (who, wish) in [('A', Wish::Move("a".into())), ('B', Wish::Delete)] {
            world.land_unclaimed(who, world.plan(who, [to(&f, wish)]).await).await;
        }
        let late = world.by('D').plan_decision(&world.only_conflict().await.seen, keep("B")).await.unwrap();
        world.land('C', [splice(&world.read("a").await, 1..1, "2")]).await;
        assert!(!world.by('D').land(late, "").await.unwrap().saved);
        assert_eq!(world.tree().await, "a: 1 2@C");
    })
}

#[test]
fn a_merged_file_is_not_written_to_two_files_that_have_had_its_path() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "2")]).await;
        world.land('A', [to(&f, Wish::Delete), put(&g, "a")]).await;
        world.land('A', [to(&world.read("g").await, Wish::Move("f".into()))]).await;
        assert!(world.land('B', [put(&f, "b1"), put(&g, "b2")]).await.held);
        let merged = Choice::Files([("f".into(), lines("a b2").into())].into());
        let refusal = world.by('D').choose(&world.only_conflict().await.seen, merged, "").await.unwrap_err();
        assert_eq!((refusal.code, &*world.tree().await), (Code::Ambiguous, "f: a@A"));
    })
}

#[test]
fn an_overruled_drop_shows_the_lines_that_it_chose() {
    run(async |world| {
        let [f] = world.start_with([("f", "top old end")]).await;
        let earlier = world.plan('B', [splice(&f, 1..2, "b")]).await;
        world.clock.fetch_add(500, Relaxed);
        world.land('A', [splice(&f, 1..2, "a")]).await;
        let deeper = world.plan('C', [splice(&world.read("f").await, 1..2, "c")]).await;
        world.clock.fetch_sub(400, Relaxed);
        assert!(!world.race(world.by('B'), earlier).await.unwrap().held);
        let late = world.by('D').plan_decision(&world.only_conflict().await.seen, keep("B")).await.unwrap();
        world.clock.fetch_add(1000, Relaxed);
        assert!(!world.race(world.by('C'), deeper).await.unwrap().held);
        world.decide('E', Choice::Drop).await;
        assert!(world.race(world.by('D'), late).await.unwrap().held);

        assert_eq!(held_text(&world.only_conflict().await), "b\n");
        world.decide('E', Choice::File(lines("top c b end").into())).await;
        assert_eq!(world.blame("f").await, "top c@C b@B end");
    })
}

#[test]
fn an_overruled_drop_shows_the_delete_that_it_chose() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        for (who, wish) in [('A', Wish::Delete), ('B', Wish::Move("g".into()))] {
            world.land_unclaimed(who, world.plan(who, [to(&f, wish)]).await).await;
        }
        let late = world.by('D').plan_decision(&world.only_conflict().await.seen, keep("A")).await.unwrap();
        world.decide('C', keep("B")).await;
        world.land('C', [splice(&world.read("g").await, 1..1, "2")]).await;
        assert!(world.race(world.by('D'), late).await.unwrap().held);

        let drop = world.only_conflict().await.contenders.pop().unwrap();
        assert!(drop.does.unwrap().ends_with("which deletes the file"));
        assert_eq!(drop.sides[0].base.as_deref(), Some(&b"1\n2\n"[..]));
    })
}

#[test]
fn deleting_again_covers_and_names_the_lines_that_a_decision_has_brought() {
    run(async |world| {
        contest(&world).await;
        let all = world.by('C').plan_decision(&world.only_conflict().await.seen, Choice::All).await.unwrap();
        let edit = world.plan('C', [splice(&world.read("f").await, 6..6, "c")]).await;
        world.land('E', [to(&world.read("f").await, Wish::Delete)]).await;
        world.race(world.by('C'), edit).await.unwrap();
        let is_deleted = |it: &Conflict| it.kind == ConflictKind::DeletedAndEdited;
        let seen = world.open().await.into_iter().find(is_deleted).unwrap().seen;
        world.race(world.by('C'), all).await.unwrap();
        assert!(!world.by('D').choose(&seen, keep("E"), "").await.unwrap().saved);

        let landed = world.decide('D', keep("E")).await;
        let losers = BTreeSet::from_iter(landed.removed.iter().map(|it| &it.credit.author[..]));
        assert_eq!(losers, ["B", "C"].into());
    })
}

#[test]
fn one_merged_file_is_refused_for_a_change_that_replaces_a_file() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "1 a")]).await;
        assert!(world.land('B', [to(&f, Wish::Delete), create("f", "b\n")]).await.held);
        let merged = Choice::File(lines("a b").into());
        let refusal = world.by('D').choose(&world.only_conflict().await.seen, merged, "").await.unwrap_err();
        assert_eq!((refusal.code, &*world.tree().await), (Code::Ambiguous, "f: 1 a@A"));
    })
}

#[test]
fn a_decision_that_races_an_undo_does_not_strike_out_what_that_has_spared() {
    run(async |world| {
        let [f] = world.start_with([("f", "top old end")]).await;
        let rival = world.plan('C', [splice(&f, 1..2, "c")]).await;
        world.clock.fetch_add(500, Relaxed);
        world.land('A', [splice(&f, 1..2, "a1 a2")]).await;
        let strike = world.land('B', [splice(&world.read("f").await, 1..2, "")]).await.op;
        world.clock.fetch_sub(400, Relaxed);
        assert!(!world.race(world.by('C'), rival).await.unwrap().held);
        let late = world.by('D').plan_decision(&world.only_conflict().await.seen, Choice::All).await.unwrap();
        world.clock.fetch_add(1000, Relaxed);
        world.undo(strike).await;
        world.clock.fetch_sub(500, Relaxed);
        assert!(world.race(world.by('D'), late).await.unwrap().held);
        assert!(world.open().await.iter().any(|it| held_text(it).contains("a1")));
    })
}

#[test]
fn a_file_that_a_decision_brings_back_waits_for_a_path_that_is_taken() {
    // The newer file may be by a clock that is ahead, be a directory, or come after the choice.
    for (path, is_ahead, is_late) in
        [("f", false, false), ("f", true, false), ("f/x", false, false), ("f", false, true)]
    {
        run(async |world| {
            let [f] = world.start_with([("f", "1")]).await;
            world.land('C', [to(&f, Wish::Delete)]).await;
            assert!(world.land('A', [put(&f, "a")]).await.held);
            let choose =
                async || world.by('D').plan_decision(&world.only_conflict().await.seen, keep("A")).await;
            let early = choose().await.unwrap();
            world.clock.fetch_add(500, Relaxed);
            assert!(!world.land('B', [create(path, "b\n")]).await.held);
            world.clock.fetch_sub(if is_ahead { 400 } else { 0 }, Relaxed);
            let plan = if is_late { early } else { choose().await.unwrap() };
            let landed = world.by('D').land(plan, "").await.unwrap();
            assert_eq!((landed.saved, landed.held), (true, true));
            assert_eq!(world.tree().await, format!("{path}: b@B"));
            let conflict = world.only_conflict().await;
            assert_eq!((conflict.kind, &*held_text(&conflict)), (ConflictKind::PathTaken, "a\n"));
        })
    }
}

#[test]
fn a_merge_of_one_file_of_a_change_is_not_written_to_another_that_wants_its_path() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        let plan = world.plan('B', [splice(&f, 0..1, "b"), create("h/x", "new\n")]).await;
        world.land('A', [to(&f, Wish::Move("h".into()))]).await;
        assert!(world.by('B').land(plan, "").await.unwrap().held);
        let conflict = world.only_conflict().await;
        let merged = Choice::File(conflict.text.clone().unwrap());
        let refusal = world.by('D').choose(&conflict.seen, merged, "").await.unwrap_err();
        assert_eq!((refusal.code, &*world.tree().await), (Code::Ambiguous, "h: 1 2"));
    })
}

#[test]
fn two_equal_edits_are_not_both_told_that_they_landed() {
    run(async |world| {
        let [f] = world.start_with([("f", "count=41")]).await;
        world.land('A', [put(&f, "count=42")]).await;
        let second = world.land('B', [put(&f, "count=42")]).await;
        assert_eq!((second.held, second.files[0].why), (true, Some(ogv_edit::Why::Equal)));
        world.resolve('E', Remedy::Once).await;
        assert_eq!((&*world.blame("f").await, world.open().await.len()), ("count=42@A", 0));
    })
}

#[test]
fn in_a_listed_file_every_insertion_lands_with_no_bot() {
    run(async |world| {
        let [log, f, _] = world.start_with([("log", "start"), ("f", "1"), (".ogvrules", "log=all")]).await;
        for (who, word) in [('A', "a"), ('B', "b")] {
            assert!(!world.land(who, [splice(&log, 1..1, word)]).await.held);
            world.clock.fetch_add(5, std::sync::atomic::Ordering::Relaxed);
        }
        assert!(!world.land('C', [splice(&log, 1..1, "c"), put(&f, "2")]).await.held);
        assert!(!world.land('D', [put(&log, "d")]).await.held);
        assert!(world.land('E', [put(&log, "e")]).await.held);
        assert_eq!(world.blame("log").await, "d@D a@A b@B c@C");
    })
}

#[test]
fn a_merge_by_hand_starts_with_the_unopposed_lines_of_a_chain() {
    run(async |world| {
        let [f] = world.start_with([("f", "a b c d e f g h")]).await;
        world.land('A', [put(&f, "a A c d e f g h")]).await;
        let first = world.by('B').sign(world.plan('B', [put(&f, "a B c d e f B1 h")]).await, "").unwrap();
        assert!(world.by('B').deliver(&first).await.unwrap().held);
        world.land('B', [put(&first.applied_to(&f).unwrap().into(), "a B c d e f B1 B2 h")]).await;
        assert_eq!(
            world.only_conflict().await.with_unopposed().unwrap(),
            lines("a A c d e f B1 B2 h").as_bytes()
        );
    })
}

/// The undo holds two edits again, one in an operation of its own. It loses to a keep of that one, or to a plain edit.
#[test]
fn keeping_all_of_a_held_undo_spares_the_lines_that_were_kept_again() {
    for (rival, tree) in
        [("", "1 a@A b@B c@C 2"), ("1 x 2", "1 x@A b@B c@C 2"), ("1 a x 2", "1 a@A x@A b@B c@C 2")]
    {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2")]).await;
            for (who, text) in [('A', "1 a 2"), ('B', "1 b 2"), ('C', "1 c 2")] {
                world.land(who, [put(&f, text)]).await;
            }
            let undo =
                Undo { op: Some(world.decide('D', Choice::All).await.op.to_string()), ..Undo::default() };
            world.now().await;
            let undo = world.by('E').sign(world.by('E').plan_undo(&undo).await.unwrap(), "undo").unwrap();
            if rival.is_empty() {
                for stage in undo.sealed.submissions().split_last().unwrap().1 {
                    world.by('E').submit(stage.clone()).await.unwrap();
                }
                world.decide('D', Choice::All).await;
            } else {
                world.land('A', [put(&world.read("f").await, rival)]).await;
            }
            assert!(world.by('E').deliver(&undo).await.unwrap().held);
            while let Some(conflict) =
                world.open().await.into_iter().min_by_key(|it| it.names(world.by('E').signer().author))
            {
                assert!(world.by('D').choose(&conflict.seen, Choice::All, "").await.unwrap().saved);
            }
            assert_eq!(world.blame("f").await, tree);
        })
    }
}

#[test]
fn two_merges_by_hand_do_not_each_put_one_held_line_somewhere_else() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3 4 5 6 7 8")]).await;
        let rival = world.plan('B', [put(&f, "3 4 5 6 7 8")]).await;
        let rival = world.by('B').sign(rival, "").unwrap();
        world.land('A', [put(&f, "1 a b 3 4 5 x 7 8")]).await;
        let seen = world.read("f").await;
        world.race_signed(world.by('B'), &rival).await.unwrap();
        world.land('C', [put(&seen, "b 3 4 5 x 7 8")]).await;
        let open = world.open().await;
        assert_eq!(open.len(), 2);
        let mut plans = Vec::new();
        for conflict in &open {
            let has_writer = conflict.contenders.iter().any(|it| it.credit.author == "A");
            let merged = lines(if has_writer { "3 x 4 5 6 7 8" } else { "x 3 4 5 6 7 8" });
            plans.push(
                world.by('D').plan_decision(&conflict.seen, Choice::File(merged.into())).await.unwrap(),
            );
        }
        for plan in plans {
            world.by('D').land(plan, "").await.unwrap();
        }
        assert_eq!(world.text("f").await.matches('x').count(), 1);
    })
}
