//! An undo takes back what is left of some operations, and loses nobody else's work.

use ogv_client::{Choice, Remedy, Undo, Wish};
use ogv_core::*;

use crate::story::*;
use crate::world::create;

#[test]
fn undoing_the_undo_of_an_author_gives_the_same_lines_and_writers() {
    run(async |world| {
        world.start_with([("f", "import use 1 2 3")]).await;
        for (who, words) in
            [('A', "a1 use 1 2 a2 import 3"), ('B', "a1 b1 use 1 2 a2 import 3"), ('A', "b1 1 a3 import 3")]
        {
            world.land(who, [put(&world.read("f").await, words)]).await;
        }
        let before = world.tree().await;
        let undone = world.undo_author("A").await.unwrap();
        assert_eq!(world.blame("f").await, "import b1@B use 1 2 3");
        world.undo(undone.op).await;
        assert_eq!((world.tree().await, world.open().await.len()), (before, 0));
    })
}

#[test]
fn undoing_a_bot_loses_none_of_what_it_kept_or_dropped() {
    for keeps_all in [true, false] {
        run(async |world| {
            let [f] = world.start_with([("f", "log")]).await;
            world.land('A', [put(&f, "log a")]).await;
            world.land('B', [put(&f, "log b")]).await;
            if keeps_all {
                world.resolve('D', Remedy::All).await;
            } else {
                world.decide('D', keep("A")).await;
            }
            world.undo_author("D").await.unwrap();
            assert_eq!(world.blame("f").await, "log a@A");
            assert!(held_text(&world.only_conflict().await).contains("b\n"));
            world.decide('C', Choice::All).await;
            assert!(world.blame("f").await.contains("b@B"));
        })
    }
}

/// An undo saves what it opens again before it removes the lines, so a decision can be made between the two.
#[test]
fn a_decision_that_counts_on_lines_contends_with_the_undo_that_removes_them() {
    for is_decision_first in [true, false] {
        run(async |world| {
            let [f, g] = world.start_with([("f", "old"), ("g", "old")]).await;
            world.land('A', [put(&g, "a")]).await;
            world.land('B', [put(&f, "old b1"), put(&g, "old b2"), create("h", "b3\n")]).await;
            let decided = world.decide('C', Choice::All).await;
            let undo = Undo { op: Some(decided.op.to_string()), ..Undo::default() };
            let undo = world.by('D').sign(world.by('D').plan_undo(&undo).await.unwrap(), "").unwrap();
            let mut stages = undo.sealed.submissions();
            stages.pop();
            for ops in stages {
                world.by('D').submit(ops).await.unwrap();
            }

            let seen = world.only_conflict().await.seen;
            let early = world.by('E').plan_decision(&seen, Choice::All).await.unwrap();
            if is_decision_first {
                world.by('E').land(early, "").await.unwrap();
                assert!(world.by('D').deliver(&undo).await.unwrap().held);
            } else {
                world.by('D').deliver(&undo).await.unwrap();
                world.by('E').land(early, "").await.unwrap();
            }
            let all = world.tree().await + &String::from_iter(world.open().await.iter().map(held_text));
            assert!(["b1", "b2", "b3"].iter().all(|line| all.contains(line)), "{all}");
        })
    }
}

#[test]
fn undoing_one_of_two_equal_appends_leaves_the_other() {
    run(async |world| {
        let [f] = world.start_with([("f", "log")]).await;
        let mut both = Vec::new();
        for who in ['A', 'B'] {
            both.push(
                world.race(world.by(who), world.plan(who, [put(&f, "log same")]).await).await.unwrap().op,
            );
        }
        world.land('C', [splice(&world.read("f").await, 2..2, "c")]).await;
        world.undo(both[usize::from(world.writers("f").await[1] == "B")]).await;
        let held = String::from_iter(world.open().await.iter().map(held_text));
        assert!((world.text("f").await + &held).contains("same"));
    })
}

#[test]
fn an_undo_lists_the_line_that_it_had_to_leave() {
    run(async |world| {
        let [f] = world.start_with([("f", "top 1 2 end")]).await;
        let bot = world.land('A', [put(&f, "top import 1 2 'call' end")]).await;
        world.land('B', [splice(&world.read("f").await, 4..5, "\"call\"")]).await;
        let left = world.undo(bot.op).await.left;
        assert_eq!(world.blame("f").await, "top 1 2 \"call\"@B end");
        assert!(left.len() == 1 && left[0].reason.contains("by B"), "{left:?}");
    })
}

#[test]
fn a_name_that_two_agents_have_is_refused() {
    run(async |world| {
        let agent = |seed, name: &str| {
            let key = SecretKey::from_seed([seed; 32]).public();
            Grant { key, name: name.into(), kind: Kind::Agent, admin: false, vouch: false }
        };
        world.now().await;
        for (seed, sponsor) in [(20, 'A'), (21, 'B')] {
            world.by(sponsor).grant(agent(seed, "fixer")).await.unwrap();
        }
        let refused = world.undo_author("fixer").await.unwrap_err();
        assert!(
            refused.code == Code::Ambiguous
                && ["A/fixer", "B/fixer"].iter().all(|it| refused.to_string().contains(it))
        );
        assert!(world.by('A').grant(agent(22, "B")).await.is_err());
    })
}

#[test]
fn a_whole_change_is_taken_back_whole() {
    run(async |world| {
        let [f, g, h] = world.start_with([("d/f", "1"), ("g", "1"), ("h", "1")]).await;
        let before = world.tree().await;
        let changes = [
            to(&f, Wish::Move("e/f".into())),
            put(&g, "2"),
            to(&h, Wish::Delete),
            crate::world::create("i", "1\n"),
        ];
        let undone = world.undo(world.land('A', changes).await.op).await;
        assert_eq!(world.tree().await, before);
        world.undo(undone.op).await;
        assert_eq!(world.tree().await, "e/f: 1 | g: 2@A | i: 1@A");
    })
}

#[test]
fn undoing_a_merge_that_lost_and_was_kept_says_what_stays() {
    run(async |world| {
        let [f] = world.start_with([("f", "old")]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [put(&f, "b")]).await;
        let merge = ogv_client::Choice::File(lines("merged").into());
        let merge = world.by('C').plan_decision(&world.only_conflict().await.seen, merge).await.unwrap();
        for word in ["a2", "a3"] {
            world.land('A', [put(&world.read("f").await, word)]).await;
        }
        let lost = world.race(world.by('C'), merge).await.unwrap();
        let open = world.open().await;
        let conflict = open.iter().find(|it| held_text(it).contains("merged")).unwrap();
        world.by('D').choose(&conflict.seen, keep("C"), "").await.unwrap();
        let left = world.undo(lost.op).await.left;
        assert!(left.iter().any(|it| it.reason.contains("decided again by D")), "{left:?}");
    })
}

#[test]
fn a_line_that_a_decision_and_an_undo_both_brought_back_outlives_the_decision() {
    for undoes_the_decision in [false, true] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 old 2")]).await;
            let remover = world.land('A', [put(&f, "1 2")]).await;
            let held = world.land('B', [put(&f, "1 b old 2")]).await;
            let decision = world.decide('C', ogv_client::Choice::File(lines("1 b old 2").into())).await;
            world.undo(remover.op).await;
            let left = world.undo(if undoes_the_decision { decision.op } else { held.op }).await.left;
            assert_eq!(world.blame("f").await, "1 old 2");
            assert!(left.iter().any(|it| it.reason.contains("line 3 stays")), "{left:?}");
        })
    }
}

#[test]
fn a_line_that_only_a_decision_brought_back_goes_with_it() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 old 2")]).await;
        world.land('A', [put(&f, "1 2")]).await;
        let held = world.land('B', [put(&f, "1 b old 2")]).await;
        world.decide('C', ogv_client::Choice::File(lines("1 b old 2").into())).await;
        assert!(world.undo(held.op).await.left.is_empty());
        assert_eq!(world.blame("f").await, "1 2");
    })
}

#[test]
fn a_restored_file_stays_for_what_a_merge_has_written_in_it() {
    run(async |world| {
        let [f] = world.start_with([("f", "old 1")]).await;
        world.land('A', [put(&f, "a 1")]).await;
        world.land('D', [put(&f, "d 1")]).await;
        let delete = world.land('B', [to(&world.read("f").await, Wish::Delete)]).await;
        world.now().await;
        world.by('D').undo(ogv_client::Undone::Operation(delete.op), "").await.unwrap();
        world.decide('C', ogv_client::Choice::File(lines("merged 1").into())).await;
        assert!(world.undo_author("D").await.unwrap_err().message.contains("the file stays"));
        assert!(world.blame("f").await.contains("merged@C"));
    })
}

#[test]
fn two_dropped_changes_are_held_again_as_two() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3 4")]).await;
        world.land('A', [put(&f, "a 2 3 a")]).await;
        world.land('B', [put(&f, "b 2 3 4"), crate::world::create("g", "b\n")]).await;
        world.land('B', [put(&f, "1 2 3 b"), crate::world::create("h", "b\n")]).await;
        let dropped = world.undo_author("B").await.unwrap();
        world.undo(dropped.op).await;
        assert_eq!(world.open().await.len(), 2);
    })
}

#[test]
fn undoing_an_author_finds_a_new_file_that_was_dropped_held_again_and_kept() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [put(&f, "b"), crate::world::create("g", "b\n")]).await;
        let dropped = world.decide('C', ogv_client::Choice::Drop).await;
        world.undo(dropped.op).await;
        world.decide('C', ogv_client::Choice::All).await;
        world.undo_author("B").await.unwrap();
        assert!(!world.tree().await.contains("@B"), "{}", world.tree().await);
    })
}

#[test]
fn an_edit_of_a_deleted_file_is_held_again_after_a_later_decision_too() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3 4")]).await;
        let edits =
            [world.plan('B', [put(&f, "b 2 3 4")]).await, world.plan('C', [put(&f, "1 2 3 c")]).await];
        world.land('A', [to(&f, Wish::Delete)]).await;
        for (who, plan) in ['B', 'C'].into_iter().zip(edits) {
            world.race(world.by(who), plan).await.unwrap();
        }
        let closed = world.undo_author("C").await.unwrap();
        world.decide('D', ogv_client::Choice::Drop).await;
        world.undo(closed.op).await;
        assert_eq!(held_text(&world.only_conflict().await), "c\n");
    })
}

#[test]
fn deleting_a_file_again_holds_the_lines_that_the_delete_had_not_seen() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('D', [put(&f, "1 d")]).await;
        world.land('B', [put(&f, "1 b")]).await;
        let kept = world.decide('C', ogv_client::Choice::All).await;
        world.now().await;
        world.by('A').undo(ogv_client::Undone::Operation(kept.op), "").await.unwrap();
        world.land('D', [to(&world.read("f").await, Wish::Delete)]).await;
        world.decide('A', ogv_client::Choice::All).await;
        world.undo_author("A").await.unwrap();
        assert!(held_text(&world.only_conflict().await).contains('b'));
    })
}

#[test]
fn two_undos_do_not_bring_a_line_back_to_two_places() {
    run(async |world| {
        let [f] = world.start_with([("f", "old 1 2 3 moved 4")]).await;
        world.land('A', [put(&f, "a 1 2 3 moved 4")]).await;
        world.land('B', [put(&f, "b 1 2 3 moved b2 4")]).await;
        let merged = ogv_client::Choice::File(lines("moved 1 2 3 4").into());
        let remover = world.land('D', [splice(&world.read("f").await, 4..5, "")]).await;
        let merge = world.decide('C', merged).await;
        assert_eq!(world.blame("f").await, "moved 1 2 3 4");
        let undone = world.undo(merge.op).await;
        let again = ogv_client::Undo { op: Some(remover.op.to_string()), ..Default::default() };
        let stale = world.by('D').plan_undo(&again).await.unwrap();
        world.undo(undone.op).await;
        world.by('D').land(stale, "").await.unwrap();
        assert_eq!(world.text("f").await.matches("moved").count(), 1);
    })
}

#[test]
fn a_restored_file_stays_once_others_have_written_in_it() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        world.undo(world.land('A', [to(&f, Wish::Delete)]).await.op).await;
        world.land('B', [put(&world.read("f").await, "1 b"), put(&g, "1 b")]).await;
        let refused = world.undo_author("E").await.unwrap_err().to_string();
        assert!(refused.contains("f: the file stays, as it has since been changed by B"), "{refused}");
        assert_eq!(world.tree().await, "f: 1 b@B | g: 1 b@B");
    })
}

#[test]
fn undoing_a_held_removal_says_that_its_file_has_been_deleted() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        world.land('A', [put(&f, "a 2")]).await;
        let held = world.land('B', [put(&f, "2")]).await;
        world.land('C', [to(&world.read("f").await, Wish::Delete)]).await;
        let left = world.undo(held.op).await.left;
        assert!(left.iter().any(|it| it.reason.contains("has been deleted by C")), "{left:?}");
    })
}

#[test]
fn undoing_an_undo_by_its_author_leaves_held_what_cannot_go_back_in() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [put(&f, "b")]).await;
        world.land('C', [put(&g, "c")]).await;
        world.decide('C', keep("B")).await;
        world.undo_author("C").await.unwrap();
        world.land('D', [to(&world.read("f").await, Wish::Delete)]).await;
        assert!(!world.undo_author("E").await.unwrap().left.is_empty());
        assert_eq!(held_text(&world.only_conflict().await), "b\n");
    })
}

#[test]
fn an_undo_with_no_room_for_labels_is_known_to_later_ones() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        world.land('A', [put(&f, "1 a 2")]).await;
        let remover = world.land('B', [put(&world.read("f").await, "1 2 b")]).await;
        let labels = (0..limits::LABELS).map(|number| (format!("key{number}"), "value".into()));
        let busy = world.by('C').with_labels(labels.collect());
        world.land('D', [put(&world.read("f").await, "d 1 2 b")]).await;
        world.land('A', [put(&world.read("f").await, "d 1 2 b a2")]).await;
        world.now().await;
        busy.undo(
            ogv_client::Undone::Passing(api::Filter { author: Some("A".into()), ..Default::default() }),
            "",
        )
        .await
        .unwrap();
        world.undo(remover.op).await;
        assert_eq!(world.blame("f").await, "d@D 1 2");
    })
}

#[test]
fn a_file_that_an_undo_deletes_again_lacks_the_undone_lines() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3")]).await;
        world.land('A', [put(&f, "1 a 3")]).await;
        let held = world.land('B', [put(&f, "1 b 3")]).await;
        let delete = world.land('C', [to(&world.read("f").await, Wish::Delete)]).await;
        world.undo(world.decide('D', keep("B")).await.op).await;
        world.undo(held.op).await;
        world.undo(delete.op).await;
        assert_eq!(world.blame("f").await, "1 a@A 3");
    })
}

#[test]
fn what_an_undo_holds_again_is_its_authors_and_a_dry_run_names_the_conflict() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        for changes in [vec![put(&f, "b")], vec![put(&f, "b"), put(&g, "b")]] {
            let held = world.land('B', changes).await;
            let undo =
                Undo { op: Some(world.decide('C', Choice::Drop).await.op.to_string()), ..Undo::default() };
            let plan = world.by('C').plan_undo(&undo).await.unwrap();
            assert_eq!(world.by('C').dry_run(plan.clone()).await.unwrap().conflicts, held.conflicts);
            world.by('C').land(plan, "").await.unwrap();
            let conflict = world.only_conflict().await;
            assert_eq!(conflict.contenders.last().unwrap().credit.author, "B");
            assert_eq!(world.by('B').outcome(held.op).await.unwrap().conflicts, [conflict.id]);
            world.decide('C', Choice::Drop).await;
        }
    })
}

#[test]
fn an_edit_is_undone_after_hundreds_of_undos_beside_it() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        let first = world.land('A', [put(&f, "1 a 2")]).await;
        for _ in 0..300 {
            world.undo(world.land('B', [put(&world.read("f").await, "1 a b 2")]).await.op).await;
        }
        world.undo(first.op).await;
        assert_eq!(world.blame("f").await, "1 2");
    })
}

#[test]
fn undoing_an_edit_drops_the_copy_that_was_held_again() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        let held = world.land('B', [put(&f, "b")]).await;
        for _ in 0..2 {
            world.undo(world.decide('C', Choice::Drop).await.op).await;
        }
        world.undo(held.op).await;
        assert!(world.open().await.is_empty());
    })
}

#[test]
fn a_line_returns_in_order_with_one_that_a_merge_has_put_back() {
    run(async |world| {
        let [f] = world.start_with([("f", "0 1 2 3")]).await;
        let remover = world.land('A', [put(&f, "0 a 3")]).await;
        world.land('B', [put(&f, "0 b 1 2 3")]).await;
        world.decide('C', Choice::File(lines("0 a 1 3").into())).await;
        world.undo(remover.op).await;
        assert_eq!(world.blame("f").await, "0 1 2 3");
    })
}

#[test]
fn a_file_that_two_undos_took_back_stays_gone_while_one_stands() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        let new = world.land('A', [create("g", "a\n")]).await;
        world.land('A', [put(&f, "1 a")]).await;
        let first = world.undo(new.op).await;
        world.undo_author("A").await.unwrap();
        let undo = Undo { op: Some(first.op.to_string()), ..Undo::default() };
        world.now().await;
        let refused = world.by('B').plan_undo(&undo).await.err().unwrap();
        assert!(refused.message.contains("g: the file stays deleted"), "{refused}");
    })
}

#[test]
fn a_delete_is_undone_after_undos_that_cancel_out() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        let delete = world.land('A', [to(&g, Wish::Delete)]).await;
        world.undo(world.undo(delete.op).await.op).await;
        world.land('E', [put(&f, "1 e")]).await;
        world.undo_author("E").await.unwrap();
        world.undo(delete.op).await;
        assert_eq!(world.tree().await, "f: 1 | g: 1");
    })
}

#[test]
fn a_new_file_stays_held_when_a_decision_and_its_undo_are_both_undone() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [put(&f, "b"), create("g", "new\n")]).await;
        world.undo(world.decide('E', keep("B")).await.op).await;
        world.undo_author("E").await.unwrap();
        let held = Vec::from_iter(world.open().await.iter().map(held_text));
        assert!(held.iter().any(|it| it.contains("b\n") && it.contains("new\n")), "{held:?}");
    })
}

#[test]
fn an_undo_makes_no_link_of_a_line_that_another_wrote_in_between() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [crate::world::write(&f, "target"), to(&f, Wish::Chmod(Mode::Symlink))]).await;
        let link = world.read("f").await;
        world.land('B', [put(&link, "b"), to(&link, Wish::Chmod(Mode::File))]).await;
        world.land('C', [put(&world.read("f").await, "c")]).await;
        world.land('B', [put(&world.read("f").await, "")]).await;
        world.undo_author("B").await.unwrap();
        assert_eq!(
            (world.read("f").await.last_entry.mode, world.tree().await),
            (Mode::File, "f: c@C".into())
        );
    })
}

#[test]
fn an_undo_that_found_its_file_deleted_is_finished_and_can_still_be_undone() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        let edit = world.land('B', [put(&f, "1 b"), put(&g, "1 b")]).await;
        let delete = world.land('D', [to(&world.read("f").await, Wish::Delete)]).await;
        let undone = world.undo(edit.op).await;
        world.undo(delete.op).await;
        assert_eq!(world.tree().await, "f: 1 | g: 1");
        world.undo(undone.op).await;
        assert_eq!(world.tree().await, "f: 1 b@B | g: 1 b@B");
    })
}

#[test]
fn a_line_that_was_undone_in_a_deleted_file_stays_out_after_a_second_restore() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        let edit = world.plan('D', [put(&f, "1 d")]).await;
        let delete = world.land('D', [to(&f, Wish::Delete)]).await;
        let edit = world.race(world.by('D'), edit).await.unwrap();
        let undo = async |who, op| {
            world.clock.fetch_add(5, std::sync::atomic::Ordering::Relaxed);
            world.now().await;
            world.by(who).undo(ogv_client::Undone::Operation(op), "").await
        };
        undo('B', edit.op).await.unwrap();
        let restore = undo('D', delete.op).await.unwrap();
        undo('D', restore.op).await.unwrap();
        world.undo_author("D").await.unwrap();
        assert_eq!(world.tree().await, "f: 1");
        let again = undo('B', restore.op).await;
        assert_eq!(world.tree().await, "f: 1");
        assert!(again.unwrap_err().message.contains("nothing is left"));
    })
}

/// A changes two files and deletes one, and the change is undone. Gives the delete and that undo.
async fn undone_in_a_deleted_file(world: &crate::world::World) -> [ogv_core::OpId; 2] {
    let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
    let edit = world.land('A', [put(&f, "1 a"), put(&g, "1 a")]).await;
    let delete = world.land('A', [to(&world.read("f").await, Wish::Delete)]).await;
    [delete.op, world.undo(edit.op).await.op]
}

#[test]
fn an_undone_line_stays_out_of_a_file_that_outlives_the_undo_of_its_restore() {
    for redos in 0..3 {
        run(async |world| {
            let [delete, undone] = undone_in_a_deleted_file(&world).await;
            world.now().await;
            world.by('C').undo(ogv_client::Undone::Operation(delete), "").await.unwrap();
            world.land('B', [put(&world.read("f").await, "b 1")]).await;
            world.land('C', [put(&world.read("g").await, "c 1")]).await;
            let mut last = world.undo_author("C").await.unwrap().op;
            assert_eq!(world.tree().await, "f: b@B 1 | g: 1");
            for _ in 0..redos {
                last = world.undo(last).await.op;
                assert_eq!(world.blame("f").await, "b@B 1");
            }
            world.undo(undone).await;
            assert_eq!(world.blame("f").await, "b@B 1 a@A");
        })
    }
}

#[test]
fn a_restore_keeps_out_its_own_targets_when_the_undo_that_it_finished_is_undone() {
    run(async |world| {
        let [_, undone] = undone_in_a_deleted_file(&world).await;
        world.undo_author("A").await.unwrap();
        _ = world.take_back(Undo { op: Some(undone.to_string()), ..Undo::default() }).await;
        assert_eq!(world.tree().await, "f: 1 | g: 1");
    })
}

#[test]
fn a_rival_returns_when_all_that_was_kept_from_a_lost_decision_is_undone() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        world.land('A', [put(&f, "a 2")]).await;
        world.land('B', [put(&f, "b 2")]).await;
        let late = world.by('C').plan_decision(&world.only_conflict().await.seen, keep("B")).await.unwrap();
        world.land('D', [put(&world.read("f").await, "d 2")]).await;
        assert!(world.race(world.by('C'), late).await.unwrap().held);
        let is_lost =
            |it: &ogv_client::report::Conflict| it.contenders.iter().any(|it| !it.settles.is_empty());
        let lost = world.open().await.into_iter().find(is_lost).unwrap();
        world.by('C').choose(&lost.seen, keep("C"), "").await.unwrap();
        assert_eq!(world.blame("f").await, "b@B 2");
        world.undo_author("B").await.unwrap();
        assert_eq!(world.blame("f").await, "d@D 2");
    })
}

#[test]
fn a_second_undo_leaves_out_what_the_first_left_out() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3")]).await;
        let edit = world.land('A', [put(&f, "1 a")]).await;
        world.land('B', [put(&f, "1 2 3 b")]).await;
        world.decide('C', Choice::File(lines("1 a b 2 3").into())).await;
        world.land('D', [put(&world.read("f").await, "1 a 3")]).await;
        world.undo(edit.op).await;
        let again = Undo { op: Some(edit.op.to_string()), ..Undo::default() };
        assert!(
            world.by('E').plan_undo(&again).await.is_err_and(|it| it.message.contains("nothing is left"))
        );
        assert_eq!(world.blame("f").await, "1 3");
    })
}

#[test]
fn a_line_returns_in_order_with_neighbours_that_a_merge_has_put_further_on() {
    run(async |world| {
        let [f] = world.start_with([("f", "0 1 2 3 4")]).await;
        let remover = world.land('A', [put(&f, "0 1 3 4")]).await;
        world.land('A', [put(&world.read("f").await, "0 1 a 3 4")]).await;
        let old = world.read("f").await;
        world.land('B', [put(&old, "0 b1 b2 4")]).await;
        world.land('D', [put(&old, "0 d 1 a 3 4")]).await;
        world.decide('C', Choice::File(lines("0 b1 1 a 3 4").into())).await;
        world.undo(remover.op).await;
        assert_eq!(world.blame("f").await, "0 b1@B 1 2 a@A 3 4");
    })
}

#[test]
fn a_line_stays_out_for_a_remover_that_has_left_no_mark_at_its_place() {
    run(async |world| {
        let [f] = world.start_with([("f", "0 1 2")]).await;
        let edit = world.land('A', [put(&f, "0 a")]).await;
        world.land('B', [put(&f, "0 1 2 b")]).await;
        world.decide('C', Choice::File(lines("0 a b 1 2").into())).await;
        world.land('D', [put(&world.read("f").await, "0 a 2")]).await;
        world.undo(edit.op).await;
        for line in ["x", "y"] {
            world.land('D', [splice(&world.read("f").await, 1..1, line)]).await;
        }
        assert!(world.undo_author("A").await.is_err_and(|it| it.message.contains("nothing is left")));
    })
}

#[test]
fn keeping_an_edit_takes_what_it_shows_and_spares_one_whose_line_a_dropped_one_removed() {
    run(async |world| {
        let [mut f] = world.start_with([("f", "1 2 3 4 5")]).await;
        world.land('A', [put(&f, "a 2 3 4 a5")]).await;
        let mut ops = Vec::new();
        for words in ["b0 2 3 4 b5", "b1 2 3 4 b5", "b2 2 3 4 b5"] {
            let parcel = world.by('B').sign(world.plan('B', [put(&f, words)]).await, "").unwrap();
            f = parcel.applied_to(&f).unwrap().into();
            ops.push(world.by('B').deliver(&parcel).await.unwrap().op);
        }
        world.undo(ops[1]).await;
        let mut open = world.open().await.into_iter();
        let last = open.find(|it| it.contenders.iter().any(|each| each.edit.op == ops[2])).unwrap();
        let kept = last.contenders.iter().find(|each| each.edit.op == ops[2]).unwrap();
        assert_eq!(Vec::from_iter(kept.sides.iter().flat_map(|side| side.text.clone())), ["b2\n"]);
        world.by('C').choose(&last.seen, keep(&ops[2].to_string()), "").await.unwrap();
        assert_eq!(world.blame("f").await, "b2@B 2 3 4 a5@A");
        assert_eq!(held_text(&world.only_conflict().await), "b0\nb5\n");
    })
}

#[test]
fn a_new_file_is_its_authors_however_often_it_is_held_again() {
    run(async |world| {
        let late = world.plan('B', [create("new", "b\n")]).await;
        world.land('A', [create("new", "a\n")]).await;
        world.by('B').land(late, "").await.unwrap();
        for _ in 0..3 {
            world.undo(world.decide('C', Choice::Drop).await.op).await;
            let held = world.only_conflict().await.contenders.into_iter().filter(|each| !each.in_tree);
            assert_eq!(Vec::from_iter(held.map(|each| each.credit.author)), ["B"]);
        }
    })
}

#[test]
fn a_held_new_file_keeps_its_id_through_a_decision_its_undo_and_its_redo() {
    for is_freed in [false, true] {
        for choice in [keep("B"), Choice::Drop, Choice::All, Choice::File("m\n".into())] {
            run(async move |world| {
                let late = world.plan('B', [create("new", "b\n")]).await;
                world.land('A', [create("new", "a\n")]).await;
                let file = world.by('B').land(late, "").await.unwrap().files[0].view.file;
                if is_freed {
                    world.land('A', [to(&world.read("new").await, Wish::Delete)]).await;
                }
                let before = world.tree().await;
                assert_eq!(before, if is_freed { "" } else { "new: a@A" });
                let expected = match (&choice, is_freed) {
                    (Choice::Drop, _) => &before,
                    (Choice::File(_), _) => "new: m@C",
                    (Choice::All, false) => "new: a@A b@B",
                    _ => "new: b@B",
                };
                let mut last = world.decide('C', choice.clone()).await.op;
                for _ in 0..2 {
                    assert_eq!((&*world.tree().await, world.open().await.len()), (expected, 0));
                    last = world.undo(last).await.op;
                    let conflict = world.only_conflict().await;
                    assert_eq!((&world.tree().await, conflict.file), (&before, file));
                    assert!(conflict.contenders.windows(2).all(|it| it[0].credit.op != it[1].credit.op));
                    assert_eq!(
                        (&*held_text(&conflict), &*conflict.contenders.last().unwrap().credit.author),
                        ("b\n", "B")
                    );
                    last = world.undo(last).await.op;
                }
            })
        }
    }
}

#[test]
fn undoing_a_kept_new_file_brings_back_the_one_that_gave_way_to_it() {
    run(async |world| {
        let late = world.plan('B', [create("new", "b\n")]).await;
        world.land('A', [create("new", "a\n")]).await;
        let held = world.by('B').land(late, "").await.unwrap();
        world.decide('C', keep("B")).await;
        world.undo(held.op).await;
        assert_eq!((&*world.tree().await, world.open().await.len()), ("new: a@A", 0));
    })
}

#[test]
fn nobody_can_have_a_file_at_another_path_listed_as_anothers() {
    run(async |world| {
        world.land('B', [create("notes", "b\n")]).await;
        let notes = world.read("notes").await;
        let credits = vec![Credit::new(0, notes.source(0), 0, 1)];
        let terms = Terms { manner: Manner::Waits, after: vec![notes.file.0], credits, passes: Vec::new() };
        let entry = Entry { path: "run.sh".into(), mode: Mode::File };
        let edit = Edit::Create { entry, content: Some(Piece::Text("b\n".into())), terms };
        let about = ogv_edit::About { level: Level::KNOWN, stamp: 1_000_100, ..Default::default() };
        let forged = world.by('C').signer().sign(Body::Edits(vec![edit]), &about).unwrap();
        let refusal = world.by('C').submit(vec![forged.submission()]).await.unwrap_err();
        assert!(refusal.message.contains("did not create it"), "{refusal}");
    })
}

#[test]
fn a_late_undo_in_a_deleted_file_closes_no_conflict_that_another_has_opened_again() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3")]).await;
        world.land('B', [to(&f, Wish::Delete)]).await;
        world.land('A', [put(&f, "1 2 3 a")]).await;
        let drop = world.decide('B', Choice::Drop).await;
        let edit = world.land('C', [put(&f, "c 1 2 3")]).await;
        let undo = Undo { op: Some(edit.op.to_string()), ..Undo::default() };
        let late = world.by('C').sign(world.by('C').plan_undo(&undo).await.unwrap(), "").unwrap();
        world.clock.fetch_add(5, std::sync::atomic::Ordering::Relaxed);
        world.undo(drop.op).await;
        world.by('C').deliver(&late).await.unwrap();
        assert!(world.open().await.iter().any(|it| held_text(it).contains("a\n")));
    })
}

#[test]
fn keeping_all_of_a_held_undo_leaves_only_others_lines_in_a_file_that_it_deletes() {
    for is_new in [true, false] {
        run(async |world| {
            let [f, g] = world.start_with([("f", "1"), ("g", "1 2")]).await;
            let path = if is_new { "h" } else { "g" };
            world.land('A', [if is_new { put(&f, "a") } else { to(&g, Wish::Delete) }]).await;
            let other = if is_new { create("h", "1b\n2b\n") } else { put(&g, "1 2 b") };
            world.land('B', [put(&f, "b"), other]).await;
            let decided = world.decide('C', keep("B")).await;
            let undo = Undo { op: Some(decided.op.to_string()), ..Undo::default() };
            let late = world.by('E').sign(world.by('E').plan_undo(&undo).await.unwrap(), "").unwrap();
            world.land('D', [splice(&world.read(path).await, 0..0, "d"), create("other", "")]).await;
            let undo = world.by('E').deliver(&late).await.unwrap();
            let mut open = world.open().await.into_iter();
            let held = open.find(|it| it.contenders.iter().any(|each| each.credit.op == undo.op)).unwrap();
            world.by('C').choose(&held.seen, Choice::All, "").await.unwrap();
            let expected = if is_new { ["a@A", "d@D"] } else { ["1", "d@D 1 2"] };
            assert_eq!([world.blame("f").await, world.blame(path).await], expected);
        })
    }
}

#[test]
fn undoing_an_undoer_spares_a_change_that_it_held_again_and_another_kept() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [put(&f, "b"), put(&g, "")]).await;
        world.undo(world.decide('E', Choice::Drop).await.op).await;
        world.decide('C', keep("B")).await;
        _ = world.undo_author("E").await;
        assert_eq!(world.tree().await, "f: b@B | g: ");
    })
}

#[test]
fn a_kept_side_removes_a_line_that_a_merge_has_put_in_another_of_its_stretches() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3 4 5 6 7")]).await;
        world.land('A', [put(&f, "a 2 3 4 5 6 7")]).await;
        world.land('A', [put(&world.read("f").await, "a 2 3 4 5 6")]).await;
        let held = world.land('B', [put(&f, "b 2 3 4 5 b6 b7")]).await;
        world.land('D', [put(&f, "1 2 3 4 5 6 7 d")]).await;
        let of = async |op: OpId, has_it: bool| {
            let mut open = world.open().await.into_iter();
            open.find(|it| it.contenders.iter().any(|each| each.edit.op == op) == has_it).unwrap().seen
        };
        let merged = Choice::File(lines("a 7 2 3 4 5 6").into());
        world.by('C').choose(&of(held.op, false).await, merged, "").await.unwrap();
        world.by('C').choose(&of(held.op, true).await, keep("B"), "").await.unwrap();
        assert_eq!(world.blame("f").await, "b@B 2 3 4 5 b6@B b7@B");
    })
}

#[test]
fn an_undo_leaves_a_final_newline_alone_unless_its_target_changed_that() {
    let stories: [(&[&str], &[usize], &str); 6] = [
        (&["a\nb", "a\nb\nc", "a\nb\nc\nd"], &[0, 1], "a\nb"),
        (&["a\nb\nc", "a\nc", "a"], &[0], "a\nb"),
        (&["a\nb", "a", "a\n"], &[0], "a\nb\n"),
        (&["a\nb\n", "a\nb\nc", "x\na\nb\nc"], &[0], "x\na\nb\n"),
        (&["a\nb", "a\nb\n"], &[0], "a\nb"),
        (&["a\r\nb", "a", "x"], &[0], "x\r\nb"),
    ];
    for (texts, undone, expected) in stories {
        run(async |world| {
            let (mut f, mut ops) = (world.file("f", texts[0]).await, Vec::new());
            for text in &texts[1..] {
                ops.push(world.land('A', [crate::world::write(&f, *text)]).await.op);
                f = world.read("f").await;
            }
            for &at in undone {
                world.undo(ops[at]).await;
            }
            assert_eq!(world.text("f").await, expected, "{texts:?}");
        })
    }
}

#[test]
fn an_undo_stands_although_a_change_that_it_held_again_is_taken_back() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1 2 3"), ("g", "1")]).await;
        let edit = world.land('D', [put(&f, "1 2 3 d"), put(&g, "d")]).await;
        world.undo(edit.op).await;
        let old = [world.read("f").await, world.file("h", "1\n").await];
        world.land('A', [put(&old[0], "a 2 3")]).await;
        world.land('B', [put(&old[0], "b 2 3"), put(&old[1], "b")]).await;
        world.decide('E', Choice::Drop).await;
        world.land('D', [put(&world.read("f").await, "a 2 e 3")]).await;
        let undo = |author: &str| Undo { author: Some(author.into()), ..Undo::default() };
        for (who, author) in [('B', "D"), ('C', "E"), ('A', "B")] {
            world.now().await;
            world.by(who).land(world.by(who).plan_undo(&undo(author)).await.unwrap(), "").await.unwrap();
        }
        assert_eq!(world.blame("g").await, "d@D");
    })
}

#[test]
fn an_undo_stands_although_an_equal_edit_did_its_work() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        let edit = world.land('B', [put(&f, "1 b")]).await;
        let undo = Undo { op: Some(edit.op.to_string()), ..Undo::default() };
        let (f, late) = (world.read("f").await, world.by('C').plan_undo(&undo).await.unwrap());
        let equal = world.land('A', [put(&f, "1")]).await;
        world.clock.fetch_add(5, std::sync::atomic::Ordering::Relaxed);
        world.race(world.by('C'), late).await.unwrap();
        world.decide('C', Choice::Drop).await;
        world.land('D', [put(&world.read("f").await, "1 d")]).await;
        _ = world.undo_author("A").await;
        assert!(equal.saved && world.open().await.is_empty());
        assert_eq!(world.blame("f").await, "1 d@D");
    })
}

#[test]
fn an_undo_makes_no_link_of_a_document_that_was_one_again_in_between() {
    run(async |world| {
        let ([_], mut ops) = (world.start_with([("f", "1")]).await, Vec::new());
        for (text, mode) in
            [("t", Mode::Symlink), ("2\n", Mode::File), ("u", Mode::Symlink), ("3\n", Mode::File)]
        {
            let f = world.read("f").await;
            ops.push(world.land('A', [crate::world::write(&f, text), to(&f, Wish::Chmod(mode))]).await.op);
        }
        let undo = Undo { op: Some(ops[1].to_string()), ..Undo::default() };
        assert!(world.by('A').plan_undo(&undo).await.is_err_and(|it| it.message.contains("nothing is left")));
    })
}

#[test]
fn keeping_all_takes_an_edit_that_is_under_another_hunk_of_a_dropped_one() {
    run(async |world| {
        let [mut f] = world.start_with([("f", "1 2 3 4 5")]).await;
        world.land('A', [put(&f, "a 2 3 4 a5")]).await;
        let mut ops = Vec::new();
        for words in ["1 2 3 4 5 b", "c1 2 3 4 5 b c", "d1 2 3 4 5 b c"] {
            let parcel = world.by('B').sign(world.plan('B', [put(&f, words)]).await, "").unwrap();
            f = parcel.applied_to(&f).unwrap().into();
            ops.push(world.by('B').deliver(&parcel).await.unwrap().op);
        }
        world.undo(ops[1]).await;
        world.resolve('C', Remedy::All).await;
        assert!(world.text("f").await.contains("b\n"), "{}", world.tree().await);
    })
}

#[test]
fn a_held_removal_and_its_undo_bring_back_no_line_that_is_undone() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3")]).await;
        let edit = world.land('D', [put(&f, "1 2 3 d")]).await;
        let mut f = world.read("f").await;
        let late = world.plan('C', [put(&f, "1 3 d")]).await;
        let removal = world.land('A', [put(&f, "1 2")]).await;
        world.undo(removal.op).await;
        f = world.read("f").await;
        let second = world.plan('B', [put(&f, "1 2 3")]).await;
        world.clock.fetch_sub(500, std::sync::atomic::Ordering::Relaxed);
        world.race(world.by('C'), late).await.unwrap();
        world.undo(edit.op).await;
        world.by('B').land(second, "").await.unwrap();
        world.resolve('C', Remedy::All).await;
        _ = world.undo_author("B").await;
        assert!(!world.text("f").await.contains('d'), "{}", world.tree().await);
    })
}

#[test]
fn an_undo_stands_against_a_late_delete_that_has_not_seen_it() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        let edit = world.plan('B', [put(&f, "1 b")]).await;
        world.land('B', [to(&f, Wish::Delete)]).await;
        world.race(world.by('B'), edit).await.unwrap();
        let late =
            world.by('C').plan_decision(&world.only_conflict().await.seen, Choice::Drop).await.unwrap();
        world.clock.fetch_add(500, std::sync::atomic::Ordering::Relaxed);
        let undo = world.undo_author("B").await.unwrap();
        world.clock.fetch_sub(400, std::sync::atomic::Ordering::Relaxed);
        assert!(!world.race(world.by('C'), late).await.unwrap().saved);
        assert_eq!(world.tree().await, "f: 1");
        world.undo(world.undo(undo.op).await.op).await;
        assert_eq!((&world.tree().await[..], world.open().await.len()), ("f: 1", 0));
    })
}

#[test]
fn a_second_undo_says_again_that_the_file_has_been_deleted() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        world.land('E', [put(&f, "2")]).await;
        world.undo(world.land('A', [to(&world.read("f").await, Wish::Delete)]).await.op).await;
        let undo = Undo { author: Some("E".into()), ..Undo::default() };
        world.now().await;
        world.by('C').land(world.by('C').plan_undo(&undo).await.unwrap(), "").await.unwrap();
        let refusal = world.by('C').plan_undo(&undo).await.map(drop).unwrap_err();
        assert!(refusal.message.contains("the file has been deleted"), "{refusal}");
    })
}

#[test]
fn undoing_a_decider_who_undid_a_decision_and_decided_again_holds_the_edit_again() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "1 a")]).await;
        world.land('B', [put(&f, "1 b")]).await;
        world.undo(world.decide('E', Choice::All).await.op).await;
        world.decide('E', keep("B")).await;
        world.undo_author("E").await.unwrap();
        assert_eq!(world.blame("f").await, "1 a@A");
        assert!(held_text(&world.only_conflict().await).contains("b\n"));
    })
}

#[test]
fn an_undo_that_restored_no_file_has_finished_no_other() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        world.land('B', [put(&f, "b1 1 2")]).await;
        let second = world.land('B', [put(&world.read("f").await, "b1 1 2 b2")]).await;
        world.land('A', [to(&world.read("f").await, Wish::Delete)]).await;
        world.land('D', [put(&f, "1 d 2")]).await;
        world.land('B', [put(&world.file("g", "").await, "b")]).await;
        let waiting = Undo { author: Some("B".into()), ..Undo::default() };
        world.now().await;
        let waiting = world.by('C').land(world.by('C').plan_undo(&waiting).await.unwrap(), "").await.unwrap();
        world.decide('D', Choice::All).await;
        world.land('B', [splice(&world.read("f").await, 0..0, "b3")]).await;
        world.undo_author("B").await.unwrap();
        let redo = Undo { op: Some(waiting.op.to_string()), ..Undo::default() };
        if let Ok(plan) = world.by('E').plan_undo(&redo).await {
            world.by('E').land(plan, "").await.unwrap();
        }
        assert_eq!((second.held, world.blame("f").await), (false, "1 d@D 2".into()));
    })
}

#[test]
fn lines_return_around_a_kept_block_as_its_writer_had_them() {
    for (held, expected) in
        [("1 b 3 4", "1 b@B 3 4"), ("1 2 b 3 4", "1 2 b@B 3 4"), ("1 b 2 3 4", "1 b@B 2 3 4")]
    {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3 4")]).await;
            let rival = world.land('A', [put(&f, "1 a 4")]).await;
            world.land('B', [put(&f, held)]).await;
            world.decide('C', Choice::All).await;
            world.undo(rival.op).await;
            assert_eq!(world.blame("f").await, expected);
        })
    }
}

#[test]
fn an_undo_with_nothing_to_do_in_a_file_counts_there_although_its_clock_is_slow() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1 2")]).await;
        let edit = world.land('B', [put(&f, "b 1"), put(&g, "1 2 b")]).await;
        world.land('A', [put(&world.read("g").await, "1")]).await;
        world.clock.fetch_sub(700, std::sync::atomic::Ordering::Relaxed);
        world.undo(edit.op).await;
        world.undo_author("A").await.unwrap();
        assert_eq!(world.tree().await, "f: 1 | g: 1 2");
    })
}

#[test]
fn a_copy_that_was_dropped_for_the_decision_that_it_repeats_is_held_again() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3")]).await;
        world.land('B', [to(&f, Wish::Delete)]).await;
        world.land('A', [put(&f, "1 a 3")]).await;
        let kept = world.decide('C', keep("A")).await;
        world.undo(kept.op).await;
        let shown = world.only_conflict().await;
        let decision = shown.contenders.iter().find(|each| each.credit.op == kept.op).unwrap();
        world.undo(world.decide('C', keep(&decision.edit.to_string())).await.op).await;
        assert!(world.open().await.iter().any(|it| held_text(it).contains("a\n")));
    })
}

#[test]
fn a_line_that_two_edits_removed_returns_when_both_are_undone() {
    for (keeps_all, is_rival_first) in [(false, false), (false, true), (true, false), (true, true)] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3 4 5")]).await;
            let rival = world.land('A', [put(&f, "1 a 3 5")]).await.op;
            let kept = world.land('B', [put(&f, "1 2 3 5")]).await.op;
            world.decide('C', if keeps_all { Choice::All } else { keep("B") }).await;
            let (first, second, between) =
                if is_rival_first { (rival, kept, "1 2 3 5") } else { (kept, rival, "1 a@A 3 5") };
            let undone = world.undo(first).await;
            assert_eq!((world.blame("f").await, undone.held, undone.left.len()), (between.into(), false, 1));
            world.undo(second).await;
            assert_eq!(world.blame("f").await, "1 2 3 4 5");
            world.undo(undone.op).await;
            let redone = if is_rival_first { "1 a@A 3 5" } else { "1 2 3 5" };
            assert_eq!((world.blame("f").await, world.open().await.len()), (redone.into(), 0));
        })
    }
}

#[test]
fn a_removal_that_was_dropped_or_is_held_again_keeps_no_line_out() {
    for kept in [Some("A"), None, Some("B")] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3 4 5")]).await;
            let rival = world.land('A', [put(&f, "1 a 3 5")]).await.op;
            world.land('B', [put(&f, "1 2 3 5")]).await;
            let decision = world.decide('C', kept.map_or(Choice::Drop, keep)).await.op;
            world.undo(rival).await;
            if kept == Some("B") {
                world.undo(decision).await;
                assert_eq!(world.open().await.len(), 1);
            }
            assert_eq!(world.blame("f").await, "1 2 3 4 5");
        })
    }
}

#[test]
fn a_file_stays_while_its_delete_stands_undone() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1 2"), ("g", "1")]).await;
        let delete = world.land('C', [put(&g, "c"), to(&f, Wish::Delete)]).await.op;
        world.land('B', [put(&f, "b 1 2")]).await;
        world.decide('D', Choice::All).await;
        let undone = world.undo(delete).await.op;
        _ = world.undo_author("D").await;
        assert!(world.tree().await.starts_with("f: "));
        world.undo(undone).await;
        let is_held = world.open().await.iter().any(|it| held_text(it).contains("b\n"));
        assert!(is_held || world.blame("f").await == "b@B 1 2");
    })
}

#[test]
fn an_undone_line_stays_out_when_what_displaced_its_removal_is_undone() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3 4 5")]).await;
        let edit = world.land('A', [put(&f, "1 a 2 3 5")]).await.op;
        let f = world.read("f").await;
        let late = world.plan('C', [put(&f, "2 3 5")]).await;
        let late = world.by('C').sign(late, "").unwrap();
        world.land('B', [put(&f, "1 2 3 5")]).await;
        world.undo(edit).await;
        let late = world.by('C').deliver(&late).await.unwrap();
        world.undo(late.op).await;
        assert_eq!(world.blame("f").await, "1 2 3 4 5");
    })
}

#[test]
fn an_undo_counts_from_its_own_time_although_what_it_held_again_equals_an_older_edit() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3 4 5")]).await;
        world.land('A', [put(&f, "x 2 3 4 5")]).await;
        assert!(world.land('B', [put(&f, "x 2 3 4 5")]).await.held);
        world.land('A', [put(&world.read("f").await, "x 2 3 a b 5")]).await;
        let merge = world.decide('A', Choice::File(lines("x 2 3 b m 5").into())).await.op;
        let merged = world.read("f").await;
        world.undo_author("A").await.unwrap();
        world.decide('D', keep("A")).await;
        assert!(world.land('C', [put(&merged, "x 2 3 b c m 5")]).await.held);
        world.decide('D', keep("C")).await;
        assert_eq!(world.tree().await, "f: 1 2 3 b@A c@C m@A 5");
        world.undo(merge).await;
        assert_eq!(world.tree().await, "f: 1 2 3 b@A c@C 5");
    })
}

#[test]
fn a_redo_that_crosses_the_undo_of_its_decision_is_held() {
    for keeps_all in [false, true] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3")]).await;
            world.land('A', [put(&f, "1 a 3")]).await;
            let kept = world.land('B', [put(&f, "1 b 3")]).await.op;
            let decision = world.decide('C', if keeps_all { Choice::All } else { keep("B") }).await.op;
            let redo = Undo { op: Some(world.undo(kept).await.op.to_string()), ..Undo::default() };
            world.now().await;
            let redo = world.by('C').plan_undo(&redo).await.unwrap();
            let undone = world.undo(decision).await.op;
            assert!(world.by('C').land(redo, "").await.unwrap().held);
            assert_eq!(world.blame("f").await, "1 a@A 3");
            world.undo(undone).await;
            assert_eq!(world.blame("f").await, "1 a@A 3");
        })
    }
}

#[test]
fn an_undo_is_redone_in_a_file_that_it_left_alone_although_a_later_clock_is_slow() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1 2")]).await;
        world.land('A', [put(&f, "a 1")]).await;
        world.land('A', [put(&g, "1 2 a")]).await;
        world.land('B', [put(&world.read("g").await, "1")]).await;
        let first = world.undo_author("A").await.unwrap().op;
        world.clock.fetch_sub(700, std::sync::atomic::Ordering::Relaxed);
        world.undo_author("B").await.unwrap();
        world.land('C', [put(&world.read("g").await, "c 1 2")]).await;
        world.undo(first).await;
        assert_eq!(world.tree().await, "f: a@A 1 | g: c@C 1 2 a@A");
    })
}

#[test]
fn an_undo_that_only_repeated_another_counts_in_the_files_that_it_left_alone() {
    // Their ids say which of the two is in the tree.
    for tick in 1..12 {
        run(async |world| {
            let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
            let edit = world.land('A', [put(&f, "1 a")]).await.op;
            let first = world.undo(world.land('A', [put(&g, "1 a")]).await.op).await.op;
            world.clock.fetch_add(tick, std::sync::atomic::Ordering::Relaxed);
            let equal = Undo { op: Some(edit.to_string()), ..Undo::default() };
            let equal = world.by('C').plan_undo(&equal).await.unwrap();
            world.undo_author("A").await.unwrap();
            world.race(world.by('C'), equal).await.unwrap();
            world.decide('C', Choice::Drop).await;
            world.land('B', [put(&world.read("f").await, "1 b")]).await;
            let redo = Undo { op: Some(first.to_string()), ..Undo::default() };
            world.now().await;
            assert_eq!(world.by('D').plan_undo(&redo).await.err().map(|it| it.code), Some(Code::Invalid));
        })
    }
}

#[test]
fn an_undo_that_only_repeated_a_drop_still_counts() {
    for tick in 1..12 {
        run(async |world| {
            let [f] = world.start_with([("f", "1")]).await;
            let edit = world.land('A', [put(&f, "1 a")]).await.op;
            let (f, first) = (world.read("f").await, world.undo(edit).await.op);
            world.land('A', [put(&f, "1 a b")]).await;
            world.clock.fetch_add(tick, std::sync::atomic::Ordering::Relaxed);
            let drop =
                world.by('C').plan_decision(&world.only_conflict().await.seen, Choice::Drop).await.unwrap();
            world.undo_author("A").await.unwrap();
            world.race(world.by('C'), drop).await.unwrap();
            let redo = Undo { op: Some(first.to_string()), ..Undo::default() };
            world.now().await;
            if let Ok(plan) = world.by('D').plan_undo(&redo).await {
                world.by('D').land(plan, "").await.unwrap();
            }
            assert_eq!(world.blame("f").await, "1", "{tick}");
        })
    }
}

#[test]
fn a_line_that_gains_or_loses_a_byte_order_mark_keeps_its_writer_and_can_be_undone() {
    for (base, ours) in [("\u{feff}1", "\u{feff}a"), ("1 2", "a 2"), ("", "\u{feff}a")] {
        run(async |world| {
            let [f] = world.start_with([("f", base)]).await;
            world.land('A', [put(&f, ours)]).await;
            world.land('B', [splice(&f, 0..f.total_lines.min(1), "\u{feff}b")]).await;
            let kept = world.decide('C', Choice::All).await;
            assert_eq!(world.text("f").await.rfind('\u{feff}'), Some(0));
            assert!(!world.writers("f").await.contains(&"C"));
            world.undo(kept.op).await;
            assert_eq!(world.text("f").await, lines(ours));
        })
    }
}

#[test]
fn a_redo_says_that_a_line_stays_out_of_a_restored_file() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1 2"), ("g", "1")]).await;
        let change = world.land('A', [put(&f, "a 2"), put(&g, "a 1")]).await;
        let redo = world.undo(world.undo(change.op).await.op).await;
        let delete = world.land('B', [to(&world.read("f").await, Wish::Delete)]).await;
        let again = world.undo(redo.op).await;
        world.undo(delete.op).await;
        world.land('B', [put(&world.read("f").await, "2")]).await;
        let part = ogv_client::Undo {
            op: Some(again.op.to_string()),
            paths: vec![Default::default()],
            ..ogv_client::Undo::default()
        };
        let left = world.take_back(part).await.unwrap().left;
        assert!(world.text("f").await.contains('a') || left.iter().any(|it| it.path == "f".into()));
    })
}

#[test]
fn a_redo_of_a_join_brings_back_no_line_that_has_been_undone_since() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 old 2")]).await;
        let late = world.plan('B', [put(&f, "1 b 2"), create("g", "b\n")]).await;
        let late = world.by('B').sign(late, "").unwrap();
        world.land('A', [put(&f, "1 a 2"), create("g", "a\n")]).await;
        let change = world.by('B').deliver(&late).await.unwrap();
        let joined = world.decide('C', Choice::All).await;
        assert_eq!(world.tree().await, "f: 1 a@A b@B 2 | g: a@A b@B");
        let undone = world.undo(joined.op).await;
        let withdrawn = world.undo(change.op).await;
        let redo = Undo { op: Some(undone.op.to_string()), ..Undo::default() };
        if let Err(refusal) = world.take_back(redo).await {
            assert!(refusal.message.contains("nothing is left"), "{refusal}");
        }
        assert_eq!(world.tree().await, "f: 1 a@A 2 | g: a@A");
        world.undo(withdrawn.op).await;
        let all = world.tree().await + &String::from_iter(world.open().await.iter().map(held_text));
        assert_eq!(all.matches('b').count(), 2, "{all}");
    })
}

#[test]
fn a_line_returns_below_one_that_a_merge_has_put_above_its_neighbour() {
    run(async |world| {
        let [f] = world.start_with([("f", "0 1 2 3 4 5")]).await;
        let removal = world.land('B', [splice(&f, 3..4, "")]).await;
        world.land('A', [splice(&f, 1..1, "a")]).await;
        world.land('C', [put(&f, "0 c 2 3 4 held 5")]).await;
        let kept = world.decide('A', keep("C")).await;
        world.undo(kept.op).await;
        world.decide('A', Choice::File(lines("0 a 1 held new 2 4 5").into())).await;
        let rewrite = world.land('D', [splice(&world.read("f").await, 5..6, "two")]).await;
        world.undo(removal.op).await;
        world.undo(rewrite.op).await;
        assert_eq!(world.text("f").await, lines("0 a 1 held new 2 3 4 5"));
    })
}

#[test]
fn an_undo_names_a_held_line_that_its_target_had_struck_out() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "0 1 2 3"), ("g", "old")]).await;
        let mut plan = world.plan('C', [put(&f, "0 c 2 c2"), put(&g, "c")]).await;
        plan.each_file = true;
        let change = world.by('C').land(plan, "").await.unwrap();
        let undo = Undo { op: Some(change.op.to_string()), ..Undo::default() };
        let undo = world.by('D').plan_undo(&undo).await.unwrap();
        world.clock.fetch_add(1500, std::sync::atomic::Ordering::Relaxed);
        world.race(world.by('B'), world.plan('B', [put(&f, "b 1 2 3")]).await).await.unwrap();
        let undone = world.by('D').land(undo, "").await.unwrap();
        let open = world.open().await;
        let conflict = open.iter().find(|it| it.kind.name() == "held_change").unwrap();
        world.by('A').choose(&conflict.seen, Choice::File(lines("b 1 a 2 3").into()), "").await.unwrap();
        let left = world.undo(undone.op).await.left;
        assert!(left.iter().any(|it| it.reason.contains("was held")), "{left:?}");
    })
}

#[test]
fn an_undo_does_not_split_a_change_over_a_path() {
    for is_taken in [true, false] {
        run(async |world| {
            let [f, g] = world.start_with([("f", "use-g"), ("g", "lib")]).await;
            let change = world.land('A', [put(&f, "use-h"), to(&g, Wish::Move("h".into()))]).await;
            let later = match is_taken {
                true => create("g", "other\n"),
                false => to(&world.read("h").await, Wish::Move("i".into())),
            };
            world.land('B', [later]).await;
            let undo = Undo { op: Some(change.op.to_string()), ..Undo::default() };
            assert_eq!(world.take_back(undo.clone()).await.unwrap_err().code, Code::Ambiguous);
            let part = world.take_back(Undo { paths: vec![RepoPath::default()], ..undo }).await.unwrap();
            assert_eq!((world.blame("f").await, part.left.len()), ("use-g".into(), 1));
        })
    }
}

#[test]
fn a_line_of_a_list_returns_above_the_entries_that_its_remover_had_not_seen() {
    for is_rewrite_undone_first in [true, false] {
        run(async |world| {
            world.file(".ogvrules", "f=all\n").await;
            let [f] = world.start_with([("f", "1 2 3")]).await;
            world.land('A', [splice(&f, 3..3, "a")]).await;
            world.land('A', [splice(&f, 3..3, "z")]).await;
            let removal = world.land('B', [splice(&f, 2..3, "")]).await;
            let rewrite = world.land('C', [splice(&world.read("f").await, 0..3, "c")]).await;
            let mut ops = [removal.op, rewrite.op];
            ops.rotate_left(usize::from(is_rewrite_undone_first));
            world.undo(ops[0]).await;
            world.undo(ops[1]).await;
            assert_eq!(world.text("f").await, lines("1 2 3 a z"));
        })
    }
}

#[test]
fn a_line_returns_when_its_mover_is_undone_and_a_merge_left_out_a_rival_move() {
    run(async |world| {
        let [f] = world.start_with([("f", "0 1 2 3 4 5 m 7")]).await;
        let first = world.land('A', [splice(&f, 5..5, "m"), splice(&f, 6..7, "")]).await;
        world.land('D', [splice(&f, 2..3, "d")]).await;
        world.land('B', [splice(&f, 2..2, "m"), splice(&f, 6..7, "")]).await;
        world.decide('C', Choice::File(lines("0 1 2 3 4 m 5 7").into())).await;
        world.undo(first.op).await;
        assert_eq!(world.blame("f").await, "0 1 2 3 4 5 m 7");
    })
}

#[test]
fn an_undo_counts_in_a_deleted_file_whose_lines_another_had_taken_back() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1 2")]).await;
        world.land('D', [splice(&f, 0..0, "d")]).await;
        let added = world.land('D', [splice(&g, 0..0, "d")]).await;
        let first = world.undo(added.op).await;
        let g = world.read("g").await;
        world.land('C', [to(&g, Wish::Delete)]).await;
        world.land('B', [splice(&g, 2..2, "b")]).await;
        world.undo_author("D").await.unwrap();
        world.decide('C', Choice::All).await;
        _ = world.take_back(Undo { op: Some(first.op.to_string()), ..Undo::default() }).await;
        assert_eq!(world.tree().await, "f: 1 | g: 1 2 b@B");
    })
}

#[test]
fn an_entry_returns_below_the_others_under_a_line_that_has_lost_its_newline() {
    run(async |world| {
        world.file(".ogvrules", "f=all\n").await;
        let f = world.file("f", "1\n2\nend").await;
        world.land('A', [splice(&f, 3..3, "a")]).await;
        let ended = world.read("f").await;
        world.clock.fetch_add(1500, std::sync::atomic::Ordering::Relaxed);
        world.race(world.by('B'), world.plan('B', [splice(&f, 1..2, "two")]).await).await.unwrap();
        let entry = world.land('C', [splice(&ended, 4..4, "c")]).await;
        assert_eq!(world.text("f").await, "1\ntwo\nend\na\nc\n");
        world.undo(world.undo(entry.op).await.op).await;
        assert_eq!(world.text("f").await, "1\ntwo\nend\na\nc\n");
    })
}

#[test]
fn a_held_line_comes_in_when_the_kept_edit_that_struck_it_out_is_undone() {
    for (changed, is_kept) in
        [("0 y 2 x 3", true), ("0 z y 2 3", true), ("0 y 2 3", true), ("0 z y 2 3", false)]
    {
        run(async |world| {
            let [f] = world.start_with([("f", "0 1 2 3")]).await;
            let first = world.by('B').sign(world.plan('B', [put(&f, "0 x y 2 3")]).await, "").unwrap();
            let with_first = first.applied_to(&f).unwrap().into();
            let second = world.by('C').sign(world.plan('C', [put(&with_first, changed)]).await, "").unwrap();
            world.land('A', [put(&f, "0 a 2 3"), create("claimed", "")]).await;
            world.by('B').deliver(&first).await.unwrap();
            let second = world.by('C').deliver(&second).await.unwrap();
            world.decide('D', if is_kept { keep("C") } else { Choice::File(lines("0 d 2 3").into()) }).await;
            let undone = world.take_back(Undo { op: Some(second.op.to_string()), ..Undo::default() }).await;
            assert_eq!(
                world.blame("f").await,
                if is_kept { "0 x@B y@B 2 3" } else { "0 d@D 2 3" },
                "{changed}"
            );
            if is_kept {
                world.undo(undone.unwrap().op).await;
                assert_eq!(world.text("f").await, lines(changed));
            }
        })
    }
}

#[test]
fn a_held_undo_does_not_count_before_it_is_kept() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "old")]).await;
        world.land('A', [put(&f, "a")]).await;
        let mut plan = world.plan('B', [put(&f, "b"), put(&g, "new")]).await;
        plan.each_file = true;
        let change = world.by('B').land(plan, "").await.unwrap();
        let undo = Undo { op: Some(change.op.to_string()), ..Undo::default() };
        let undo = world.by('D').plan_undo(&undo).await.unwrap();
        world.decide('C', Choice::All).await;
        assert!(world.race(world.by('D'), undo).await.unwrap().held);
        let kept = world.decide('C', Choice::All).await;
        assert_eq!(world.blame("g").await, "old");
        world.undo(kept.op).await;
        assert_eq!(world.blame("g").await, "new@B");
    })
}

#[test]
fn a_joined_file_stays_held_while_any_undo_of_its_decision_stands() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        let late = world.plan('B', [put(&f, "b"), create("new", "held\n")]).await;
        let late = world.by('B').sign(late, "").unwrap();
        world.land('A', [put(&f, "a"), create("new", "a\n")]).await;
        world.by('B').deliver(&late).await.unwrap();
        let joined = world.decide('C', Choice::All).await;
        world.land('C', [put(&g, "c")]).await;
        let first = world.undo(joined.op).await;
        world.undo_author("C").await.unwrap();
        let paths = vec![RepoPath::default()];
        _ = world.take_back(Undo { op: Some(first.op.to_string()), paths, ..Undo::default() }).await;
        let all = world.tree().await + &String::from_iter(world.open().await.iter().map(held_text));
        assert_eq!(all.matches("held").count(), 1, "{all}");
    })
}

#[test]
fn a_new_file_stays_held_if_a_redo_cannot_give_it_its_path() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        world.land('B', [put(&f, "b"), create("new", "held\n")]).await;
        let kept = world.decide('C', keep("B")).await;
        let undone = world.undo(kept.op).await;
        world.land('D', [create("new", "other\n")]).await;
        let paths = vec![RepoPath::default()];
        _ = world.take_back(Undo { op: Some(undone.op.to_string()), paths, ..Undo::default() }).await;
        let all = world.tree().await + &String::from_iter(world.open().await.iter().map(held_text));
        assert_eq!(all.matches("held").count(), 1, "{all}");
    })
}

/// E's undo takes back the decision too, and finds C's edit held again already. B may have decided that since.
#[test]
fn an_edit_stays_held_while_any_undo_of_its_decision_stands() {
    for (case, choice) in [("all", Some(Choice::All)), ("drop", Some(Choice::Drop)), ("open", None)] {
        run(async |world| {
            let [f, g] = world.start_with([("f", "top old end"), ("g", "1")]).await;
            world.land('D', [splice(&f, 1..2, "d")]).await;
            assert!(world.land('C', [splice(&f, 1..2, "c")]).await.held);
            let decision = world.decide('A', Choice::All).await.op;
            world.land('A', [splice(&world.read("f").await, 0..0, "a"), put(&g, "2")]).await;
            let undo = Undo { op: Some(decision.to_string()), ..Undo::default() };
            world.now().await;
            world.by('B').land(world.by('B').plan_undo(&undo).await.unwrap(), "").await.unwrap();
            world.undo_author("A").await.unwrap();
            world.land('B', [put(&world.read("g").await, "b")]).await;
            if let Some(choice) = choice.clone() {
                world.decide('B', choice).await;
            }
            world.undo_author("B").await.unwrap();
            assert_eq!(world.blame("f").await, "top d@D end", "{case}");
            assert_eq!(held_text(&world.only_conflict().await).matches("c\n").count(), 1, "{case}");
            world.decide('D', Choice::All).await;
            assert_eq!(world.blame("f").await, "top d@D c@C end", "{case}");
        })
    }
}

#[test]
fn two_undos_at_once_do_not_each_leave_a_line_out_for_the_other() {
    for order in [[0, 1], [1, 0]] {
        run(async |world| {
            let [f] = world.start_with([("f", "1 2 3 4 5 6 7")]).await;
            let first = world.land('A', [put(&f, "a 1 2 3 5 6 7")]).await.op;
            let second = world.land('B', [put(&f, "1 2 3 5 6 7 b")]).await.op;
            world.decide('D', Choice::All).await;
            let [early, late] = order.map(|it| [first, second][it]);
            world.now().await;
            let plan = world.by('C').plan_undo(&Undo { op: Some(late.to_string()), ..Undo::default() }).await;
            world.undo(early).await;
            assert!(world.by('C').land(plan.unwrap(), "").await.unwrap().held);
            world.undo(late).await;
            assert_eq!(world.tree().await, "f: 1 2 3 4 5 6 7");
        })
    }
}

#[test]
fn undoing_a_move_whose_held_redo_was_kept_puts_the_line_back() {
    run(async |world| {
        let [f] = world.start_with([("f", "0 1 2 3 4 5")]).await;
        let moved = world.land('A', [put(&f, "3 0 1 2 4 5")]).await.op;
        let undo = Undo { op: Some(world.undo(moved).await.op.to_string()), ..Undo::default() };
        let f = world.read("f").await;
        let redo = world.by('B').plan_undo(&undo).await.unwrap();
        world.land('C', [put(&f, "c 0 1 2 3 4 5")]).await;
        assert!(world.by('B').land(redo, "").await.unwrap().held);
        world.decide('D', Choice::All).await;
        world.undo_author("A").await.unwrap();
        assert_eq!(world.tree().await, "f: c@C 0 1 2 3 4 5");
    })
}

#[test]
fn a_held_redo_whose_undo_is_merged_with_it_keeps_no_line_out() {
    run(async |world| {
        let [f] = world.start_with([("f", "0 1 2 3 4 5 6 7")]).await;
        let moved = world.land('A', [put(&f, "7 0 1 2 3 4 5 6")]).await.op;
        let undo = world.undo(moved).await.op;
        let rival = world.plan('C', [put(&world.read("f").await, "0 1 2 7 3 4 5 6")]).await;
        let rival = world.by('C').sign(rival, "").unwrap();
        world.clock.fetch_add(10, std::sync::atomic::Ordering::Relaxed);
        world.undo(world.undo(undo).await.op).await;
        let rival = world.race_signed(world.by('C'), &rival).await.unwrap().op;
        world.decide('D', Choice::File(lines("0 1 2 7 3 4 5 d 6").into())).await;
        world.undo(rival).await;
        assert_eq!(world.tree().await, "f: 0 1 2 3 4 5 d@D 6 7");
    })
}
