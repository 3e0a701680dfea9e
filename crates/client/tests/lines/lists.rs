//! In a file that `.ogvrules` names, every entry lands, and none holds up its change.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ogv_client::{Choice, Undo};
use ogv_core::FileView;

use crate::story::*;
use crate::world::{World, create, write};

#[test]
fn a_signed_change_with_a_stale_entry_lands_whichever_entry_ranks_higher() {
    for pause in [0, 5000] {
        run(async |world| {
            let [log, f, _] =
                world.start_with([("log", "start"), ("f", "1"), (".ogvrules", "log=all")]).await;
            world.land('A', [splice(&log, 1..1, "a")]).await;
            world.clock.fetch_add(pause, Relaxed);
            let plan = world.plan('B', [splice(&log, 1..1, "b"), put(&f, "2")]).await;
            let parcel = world.by('B').sign_under_rules(plan, "").await.unwrap();
            let landed = world.by('B').deliver(&parcel).await.unwrap();
            assert!(!landed.held && landed.conflicts.is_empty(), "{pause}: {landed:?}");
            assert_eq!(world.blame("f").await, "2@B");
            assert!(["start a@A b@B", "start b@B a@A"].contains(&&*world.blame("log").await));
        })
    }
}

#[test]
fn a_stale_insertion_becomes_an_entry_by_a_rule_that_its_author_had_not_read() {
    run(async |world| {
        let [log, _] = lists_unknown_to_b(&world).await;
        world.land('A', [splice(&log, 0..1, "heading")]).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(!world.land('B', [splice(&log, 1..1, "b")]).await.held);
        assert_eq!(world.blame("log").await, "heading@A b@B");
    })
}

#[test]
fn an_edit_that_is_signed_ahead_changes_its_own_entry_and_no_other() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "start"), (".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 1..1, "a")]).await;
        world.clock.fetch_add(5, Relaxed);
        let entry = world.by('B').sign(world.plan('B', [splice(&log, 1..1, "b")]).await, "").unwrap();
        let with_entry = entry.applied_to(&log).unwrap().into();
        let edit =
            world.by('B').sign(world.plan('B', [splice(&with_entry, 1..2, "edited")]).await, "").unwrap();
        world.clock.fetch_add(5, Relaxed);
        world.land('C', [splice(&log, 1..1, "c")]).await;
        for parcel in [entry, edit] {
            assert!(!world.by('B').deliver(&parcel).await.unwrap().held);
        }
        assert_eq!(world.blame("log").await, "start a@A edited@B c@C");
    })
}

#[test]
fn entries_give_a_list_the_newlines_that_it_lacks() {
    run(async |world| {
        let [f, _] = world.start_with([("f", "1"), (".ogvrules", "log=all")]).await;
        world.land('D', [create("log", "one\r\ntwo")]).await;
        let log = world.read("log").await;
        for (who, text, with) in [('A', "a", None), ('B', "b\r\n", Some(put(&f, "2"))), ('C', "c", None)] {
            world.clock.fetch_add(5, Relaxed);
            let entry = write(&log, format!("one\r\ntwo\r\n{text}"));
            let plan = world.by(who).plan([entry].into_iter().chain(with).collect()).await.unwrap();
            let landed = world.by(who).land(plan, "").await.unwrap();
            assert!(!landed.held && landed.conflicts.is_empty(), "{landed:?}");
        }
        assert_eq!(world.read("log").await.lines.text, "one\r\ntwo\r\na\r\nb\r\nc\r\n");
        assert_eq!(
            (world.writers("log").await, world.open().await.len()),
            (vec!["D", "D", "A", "B", "C"], 0)
        );
    })
}

#[test]
fn keeping_a_rewrite_of_a_list_spares_the_entries_within_it() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "1 2 3"), (".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 0..3, "a")]).await;
        world.clock.fetch_add(5, Relaxed);
        world.land('E', [splice(&world.read("log").await, 0..0, "e")]).await;
        assert!(!world.land('C', [splice(&log, 2..2, "c")]).await.held);
        assert!(world.land('B', [splice(&log, 0..2, "b")]).await.held);
        world.decide('D', keep("B")).await;
        assert_eq!(world.blame("log").await, "b@B e@E c@C 3");
    })
}

#[test]
fn keeping_a_removal_from_a_list_spares_the_entries_after_it() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "1 2"), (".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 1..2, "a")]).await;
        world.land('C', [splice(&log, 2..2, "c")]).await;
        assert!(world.land('B', [put(&log, "1")]).await.held);
        world.decide('D', keep("B")).await;
        assert_eq!(world.blame("log").await, "1 c@C");
    })
}

#[test]
fn an_entry_is_undone_alone_and_comes_back_at_its_place() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "start"), (".ogvrules", "log=all")]).await;
        let mut ops = Vec::new();
        for (who, line) in [('A', "a"), ('B', "b")] {
            world.clock.fetch_add(5, Relaxed);
            ops.push(world.land(who, [splice(&log, 1..1, line)]).await.op);
        }
        let undo = world.undo(ops[1]).await.op;
        world.clock.fetch_add(5, Relaxed);
        world.land('C', [splice(&log, 1..1, "c")]).await;
        assert_eq!(world.blame("log").await, "start a@A c@C");
        world.undo(undo).await;
        assert_eq!(world.blame("log").await, "start a@A b@B c@C");
    })
}

#[test]
fn no_blob_covers_an_entry() {
    run(async |world| {
        let binary = || vec![0; 1 << 20];
        let [log, other, rules] =
            world.start_with([("log", "1"), ("other", "1"), (".ogvrules", "log=all other=all")]).await;
        let refusal =
            world.by('A').land(world.plan('A', [write(&log, binary())]).await, "").await.unwrap_err();
        assert!(refusal.message.contains("is a list"), "{refusal}");
        world.land('B', [splice(&log, 0..0, "b")]).await;
        let late = world.by('B').sign(world.plan('B', [splice(&other, 0..0, "b")]).await, "").unwrap();
        world.land('A', [put(&rules, "#")]).await;
        assert!(world.land('A', [write(&log, binary())]).await.held);
        assert!(!world.land('A', [write(&other, binary())]).await.held);
        assert!(world.by('B').deliver(&late).await.unwrap().held);
    })
}

#[test]
fn an_entry_that_races_with_a_blob_waits_for_a_decision() {
    for (choice, is_kept) in [(Choice::Drop, false), (keep("B"), true)] {
        run(async |world| {
            let [log, rules] = world.start_with([("log", "1"), (".ogvrules", "log=all")]).await;
            let entry = world.plan('B', [splice(&log, 0..0, "b")]).await;
            world.land('A', [put(&rules, "#")]).await;
            world.land('A', [write(&log, vec![0; 1 << 20])]).await;
            assert!(world.race(world.by('B'), entry).await.unwrap().held);
            world.clock.fetch_add(1500, Relaxed);
            assert!(!world.decide('D', choice).await.held, "{is_kept}");
            assert!(world.open().await.is_empty(), "{is_kept}: {:?}", world.open().await);
            let now = world.read("log").await;
            assert_eq!((now.lines.blob.is_none(), now.lines.text.starts_with(b"b\n")), (is_kept, is_kept));
        })
    }
}

/// B has read the rules just before they named these, so its change depends on its entries.
async fn lists_unknown_to_b(world: &World) -> [Arc<FileView>; 2] {
    let lists = world.start_with([("log", "start"), ("other", "start")]).await;
    world.by('B').rules().await.unwrap();
    world.land('A', [create(".ogvrules", "log=all\nother=all\n")]).await;
    lists
}

#[test]
fn replaced_lines_return_around_an_entry_that_was_redone() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "1 2 3 4"), (".ogvrules", "log=all")]).await;
        let entry = world.land('A', [splice(&log, 1..1, "a")]).await;
        world.clock.fetch_add(5, Relaxed);
        let replacement = world.land('B', [splice(&log, 0..2, "b")]).await;
        let undo = world.undo(entry.op).await;
        world.undo(undo.op).await;
        world.undo(replacement.op).await;
        assert_eq!(world.blame("log").await, "1 a@A 2 3 4");
    })
}

/// B's entry parts the place of A's line from the gap that its removal leaves. Then C's rewrite may span that place.
#[test]
fn two_undos_that_an_entry_comes_between_bring_a_line_back_once() {
    for is_rewritten in [false, true] {
        run(async |world| {
            let [log, _] = world.start_with([("log", "0 1"), (".ogvrules", "log=all")]).await;
            world.land('A', [splice(&log, 2..2, "a")]).await;
            let with_a = world.read("log").await;
            let removal = world.land('A', [splice(&with_a, 2..3, "")]).await;
            let undo = Undo { op: Some(removal.op.to_string()), ..Undo::default() };
            let early = world.by('D').plan_undo(&undo).await.unwrap();
            world.land('B', [splice(&with_a, 3..3, "b b2 b3")]).await;
            if is_rewritten {
                world.land('C', [splice(&world.read("log").await, 2..4, "c")]).await;
            }
            world.undo(removal.op).await;
            world.race(world.by('D'), early).await.unwrap();
            assert_eq!(world.text("log").await.matches('a').count(), 1, "{is_rewritten}");
        })
    }
}

#[test]
fn a_line_that_has_returned_above_an_entry_is_there_once_if_its_removal_is_displaced() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "0 1"), (".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 2..2, "a")]).await;
        let with_a = world.read("log").await;
        let removal = world.land('A', [splice(&with_a, 2..3, "")]).await;
        world.land('B', [splice(&with_a, 3..3, "b")]).await;
        world.undo(removal.op).await;
        world.clock.fetch_add(1500, Relaxed);
        world.race(world.by('C'), world.plan('C', [splice(&with_a, 1..2, "one")]).await).await.unwrap();
        assert_eq!(world.text("log").await, lines("0 one a b"));
    })
}

#[test]
fn a_line_that_returns_above_entries_stays_above_a_line_whose_newline_is_lent() {
    run(async |world| {
        world.file(".ogvrules", "f=all\n").await;
        let f = world.file("f", "1\n2\n3\nend").await;
        let removal = world.land('A', [splice(&f, 2..3, "")]).await;
        world.land('B', [splice(&f, 4..4, "b")]).await;
        world.undo(removal.op).await;
        assert_eq!(world.text("f").await, lines("1 2 3 end b"));
        world.land('C', [splice(&world.read("f").await, 5..5, "c")]).await;
        assert_eq!(world.text("f").await, lines("1 2 3 end b c"));
    })
}

#[test]
fn lines_return_above_an_entry_in_their_order_whichever_is_first() {
    for order in [&[0, 1][..], &[1, 0]] {
        run(async |world| {
            let [log, _] = world.start_with([("log", "0 1 2"), (".ogvrules", "log=all")]).await;
            let last = world.land('C', [splice(&log, 2..3, "")]).await;
            world.land('B', [splice(&world.read("log").await, 2..2, "b")]).await;
            let middle = world.land('C', [splice(&world.read("log").await, 1..2, "")]).await;
            for &at in order {
                world.undo([last.op, middle.op][at]).await;
            }
            assert_eq!(world.text("log").await, lines("0 1 2 b"), "{order:?}");
            if order[0] == 0 {
                world.undo_author("E").await.unwrap();
                world.undo_author("C").await.unwrap();
                assert_eq!(world.text("log").await, lines("0 1 2 b"));
            }
        })
    }
}

#[test]
fn a_last_line_is_ended_like_those_written_with_it_if_the_list_shows_no_ending() {
    run(async |world| {
        world.file(".ogvrules", "log=all\n").await;
        world.land('A', [write(&world.file("log", "only").await, "a\r\nb")]).await;
        assert_eq!(world.text("log").await, "a\r\nb\r\n");
    })
}

/// B's entries cross A's edit, which keeps the last line from being ended.
async fn list_with_a_lent_newline(world: &World) -> Arc<FileView> {
    world.file(".ogvrules", "f=all\n").await;
    let f = world.file("f", "1\nend").await;
    world.land('A', [splice(&f, 0..1, "a")]).await;
    world.land('B', [splice(&f, 2..2, "b1 b2 b3")]).await;
    assert_eq!(world.text("f").await, lines("a end b1 b2 b3"));
    world.read("f").await
}

#[test]
fn an_entry_that_was_removed_below_an_unfinished_line_returns_below_earlier_entries() {
    for (at, words, expected) in [(4..4, "d", "a end b1 b2 b3 d"), (1..2, "", "a b1 b2 b3")] {
        run(async |world| {
            let f = list_with_a_lent_newline(&world).await;
            let removal = world.land('C', [splice(&f, 4..5, "")]).await;
            world.land('D', [splice(&world.read("f").await, at, words)]).await;
            world.undo(removal.op).await;
            assert_eq!(world.text("f").await, lines(expected));
        })
    }
}

#[test]
fn to_remove_a_line_with_a_lent_newline_is_no_change_to_how_the_file_ends() {
    run(async |world| {
        let f = list_with_a_lent_newline(&world).await;
        let removal = world.land('C', [splice(&f, 1..2, "")]).await;
        world.land('D', [put(&world.read("f").await, "a")]).await;
        world.undo(removal.op).await;
        assert_eq!(world.text("f").await, lines("a end"));
    })
}

#[test]
fn a_lent_newline_is_like_any_other_to_an_edit_and_its_undo() {
    for words in ["a end", "a b1 b2 b3", "a x b2 b3", "a b1 b2 b3 end", "a end b1 x", "a", "x end b1 b2 b3 y"]
    {
        run(async |world| {
            let f = list_with_a_lent_newline(&world).await;
            let change = world.land('C', [put(&f, words)]).await;
            assert_eq!(world.text("f").await, lines(words));
            world.undo(change.op).await;
            assert_eq!(world.text("f").await, lines("a end b1 b2 b3"));
            assert_eq!(world.blame("f").await, "a@A end b1@B b2@B b3@B");
        })
    }
}

#[test]
fn a_line_returns_above_an_entry_though_the_next_entry_has_been_replaced() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "1 2 3 4"), (".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 2..2, "a1 a2")]).await;
        let removal = world.land('C', [splice(&log, 1..3, "")]).await;
        world.land('B', [splice(&world.read("log").await, 2..4, "b")]).await;
        assert_eq!(world.text("log").await, lines("1 a1 b"));
        world.undo(removal.op).await;
        assert_eq!(world.text("log").await, lines("1 2 a1 3 b"));
    })
}

#[test]
fn an_undo_that_races_with_an_entry_moves_no_line_past_it() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "1 2 3 4 5"), (".ogvrules", "log=all")]).await;
        let edit = world.land('A', [put(&log, "1 a 3 5")]).await;
        let (read, undo) =
            (world.read("log").await, Undo { op: Some(edit.op.to_string()), ..Undo::default() });
        let early = world.by('D').plan_undo(&undo).await.unwrap();
        world.land('B', [splice(&read, 2..2, "b")]).await;
        world.race(world.by('D'), early).await.unwrap();
        assert_eq!(world.text("log").await, lines("1 2 b 3 4 5"));
    })
}

/// The first undo has not seen the entry, and its line lands below that. The other line must follow it there.
#[test]
fn lines_return_in_their_order_though_a_race_has_put_one_below_an_entry() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "0 1 2"), (".ogvrules", "log=all")]).await;
        let first = world.land('A', [put(&log, "0 2")]).await;
        let second = world.land('A', [put(&world.read("log").await, "0")]).await;
        let read = world.read("log").await;
        let undo = Undo { op: Some(first.op.to_string()), ..Undo::default() };
        let early = world.by('D').plan_undo(&undo).await.unwrap();
        world.land('B', [splice(&read, 1..1, "b")]).await;
        world.clock.fetch_add(1500, Relaxed);
        world.race(world.by('D'), early).await.unwrap();
        assert_eq!(world.text("log").await, lines("0 b 1"));
        world.undo(second.op).await;
        assert_eq!(world.text("log").await, lines("0 b 1 2"));
    })
}

/// The first decision puts B's line above C's entry, and so spends none of the gaps that B's edit does.
#[test]
fn a_line_that_an_undone_decision_had_put_beside_an_entry_is_kept_again() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "0 1 2"), (".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 0..1, "a1 a2")]).await;
        world.land('C', [splice(&world.read("log").await, 1..1, "c")]).await;
        assert!(world.land('B', [splice(&log, 0..2, "b")]).await.held);
        world.decide('A', Choice::All).await;
        world.undo_author("A").await.unwrap();
        assert_eq!(world.blame("log").await, "0 c@C 1 2");
        let shown = held_text(&world.only_conflict().await);
        world.decide('D', Choice::All).await;
        assert_eq!((&*world.blame("log").await, &*shown), ("b@B c@C 2", "b\nc\n"));
    })
}

#[test]
fn a_keep_and_an_undo_do_not_bring_a_line_back_on_both_sides_of_an_entry() {
    run(async |world| {
        world.file(".ogvrules", "*=all\n").await;
        let [f] = world.start_with([("f", "1 2 3 4")]).await;
        let removal = world.land('A', [put(&f, "1 4")]).await.op;
        assert!(world.land('B', [put(&f, "1 3 4")]).await.held);
        world.now().await;
        let undo = ogv_client::Undo { op: Some(removal.to_string()), ..Default::default() };
        let undo = world.by('E').plan_undo(&undo).await.unwrap();
        world.land('C', [put(&world.read("f").await, "1 c 4")]).await;
        world.decide('D', keep("B")).await;
        assert!(world.by('E').land(undo, "").await.unwrap().held);
        assert_eq!(world.blame("f").await, "1 3 c@C 4");
    })
}
