//! What format 2 changes for ordinary edits.

use ogv_core::TrackKind::{Content, Name};
use ogv_core::*;

use crate::authors::*;
use crate::world::{sign, sign_at};

#[test]
fn depth_rises_once_a_second_so_a_quick_chain_does_not_displace_an_earlier_edit() {
    let base = Set::new();
    let first = edits(5_100, [base.write("f", &[0], "first")]);
    let rival = edits(5_200, [base.write("f", &[0], "rival")]);
    let building = |stamp| edits(stamp, [base.and([&rival]).write("f", &[0], "more")]);
    assert_eq!(base.and([&first, &rival, &building(5_999)]).shows("f"), "first f1 f2 f3");
    assert_eq!(base.and([&first, &rival, &building(6_000)]).shows("f"), "more f1 f2 f3");

    let old = Operation { stamp: 5_999, ..building(0).op }.at_level(Level::FORMAT_1);
    let old = sign(old.stamp, old.body, &old.parents);
    assert_eq!(base.and([&first, &rival, &old]).shows("f"), "more f1 f2 f3");
}

#[test]
fn of_two_equally_deep_parents_the_one_from_another_second_lends_more() {
    let base = Set::new();
    let [same_second, later_second] =
        [(5_000, 2), (7_000, 3)].map(|(stamp, line)| edits(stamp, [base.write("f", &[line], "x")]));
    let rival = edits(5_400, [base.write("f", &[0], "rival")]);
    let naming = |after: &[&Signed]| {
        let mut edit = base.write("f", &[0], "own");
        edit.terms_mut().after = after.iter().map(|it| nth(it, 0)).collect();
        let own = edits(5_500, [edit]);
        base.and([&same_second, &rival].into_iter().chain(after.get(1).copied()).chain([&own])).shows("f")
    };
    assert!(naming(&[&same_second]).starts_with("rival"));
    assert!(naming(&[&same_second, &later_second]).starts_with("own"));
}

#[test]
fn a_name_edit_of_the_same_file_lends_depth_to_content_but_another_files_edit_does_not() {
    let base = Set::new();
    let deep = edits(1_000, [base.write("f", &[3], "deep")]);
    let rival = edits(2_000, [base.write("f", &[0], "rival")]);
    for (path, expected) in [("f", "own"), ("g", "rival")] {
        let mut naming = deciding(Name, base.read(path).file, &[], &[]);
        naming.terms_mut().after.push(nth(&deep, 0));
        let own = edits(3_000, [base.write("f", &[0], "own"), naming]);
        assert!(base.and([&deep, &rival, &own]).shows("f").starts_with(expected));
    }
}

#[test]
fn decisions_go_first_on_a_name_but_no_longer_on_content() {
    let base = Set::new();
    let [write, rename] = [base.write("f", &[0], "a"), base.rename("f", Some("a"))];
    let waiting = edits(1, [write.clone(), rename.clone()].map(|edit| with_manner(edit, Manner::Waits)));
    let after_it = |mut edit: Edit, index| {
        edit.terms_mut().after.push(nth(&waiting, index));
        edit
    };
    let ordinary =
        edits(2, [after_it(base.write("f", &[0], "b"), 0), after_it(base.rename("f", Some("b")), 1)]);
    let decision = edits(3, [settling(write, &[nth(&waiting, 0)]), settling(rename, &[nth(&waiting, 1)])]);
    assert_eq!(base.and([&waiting, &ordinary, &decision]).shows("a"), "b f1 f2 f3");
}

#[test]
fn an_edit_that_waits_or_is_held_displaces_nothing_until_a_decision_takes_it() {
    let base = Set::new();
    let (landed, file) = (edits(9_000, [base.write("f", &[0], "landed")]), base.read("f").file);
    let stale = base.write("f", &[0], "stale");
    let (waits, plain) = (edits(1_000, [with_manner(stale.clone(), Manner::Waits)]), edits(1_000, [stale]));
    let hold = sign_at(
        Level::FORMAT_2,
        0,
        Body::Hold(vec![Held { file, track: Content, edit: nth(&plain, 0) }]),
        &[],
    );
    assert_eq!(base.and([&landed, &plain]).shows("f"), "stale f1 f2 f3");
    assert_eq!(
        (base.and([&waits]).shows("f").as_str(), base.and([&waits]).conflicts()),
        ("f0 f1 f2 f3", vec!["content"])
    );
    for (held, edit) in [(base.and([&landed, &waits]), &waits), (base.and([&landed, &plain, &hold]), &plain)]
    {
        assert_eq!((held.shows("f").as_str(), held.conflicts()), ("landed f1 f2 f3", vec!["content"]));
        let taken = held.and([&edits(9_001, [settling(held.write("f", &[0], "stale"), &[nth(edit, 0)])])]);
        assert_eq!((taken.shows("f").as_str(), taken.conflicts()), ("stale f1 f2 f3", vec![]));
    }
}

#[test]
fn a_new_file_that_waits_takes_no_path_and_can_be_dropped() {
    let (base, new) = (Set::new(), edits(0, [with_manner(create("f/x", "x\n"), Manner::Waits)]));
    let held = base.and([&new]);
    assert_eq!((held.paths(), held.conflicts()), (base.paths(), vec!["held_change"]));
    let drop = |track| deciding(track, FileId(nth(&new, 0)), &[nth(&new, 0)], &[]);
    assert_eq!(held.and([&edits(1, [drop(Name)])]).conflicts(), ["held_change"]);
    assert_eq!(held.and([&edits(1, [drop(Name), drop(Content)])]).conflicts(), [""; 0]);
}

#[test]
fn no_drop_pushes_a_create_out_of_the_tree() {
    let base = Set::new();
    let (file, drop) = (base.read("f").file, |track, file: FileId| deciding(track, file, &[file.0], &[]));
    let claim = base.claim(9_000, [drop(Name, file), drop(Content, file)]);
    let after = base.and([&claim, &step(&claim, Step::Publish)]);
    assert_eq!((after.shows("f").as_str(), after.conflicts()), ("f0 f1 f2 f3", vec!["overruled"; 2]));
}

#[test]
fn equal_edits_open_a_conflict_unless_both_are_of_format_1() {
    let base = Set::new();
    let [a, b] = [1_001, 1_002].map(|stamp| edits(stamp, [base.write("f", &[0], "port=90")]));
    let [old_a, old_b] =
        [&a, &b].map(|it| it.op.clone().at_level(Level::FORMAT_1)).map(|it| sign(it.stamp, it.body, &[]));
    assert_eq!(base.and([&old_a, &old_b]).conflicts(), [""; 0]);
    for pair in [[&a, &b], [&old_a, &b], [&a, &old_b]] {
        let both = base.and(pair);
        assert_eq!((both.shows("f").as_str(), both.conflicts()), ("port=90 f1 f2 f3", vec!["equal"]));
        let keep = deciding(Content, both.read("f").file, &[nth(pair[1], 0)], &[nth(pair[0], 0)]);
        assert_eq!(both.and([&edits(3, [keep])]).conflicts(), [""; 0]);
    }
}

#[test]
fn an_equal_line_stays_in_a_conflict_when_its_twin_is_built_on_and_taken_back() {
    let base = Set::new();
    let [a, b] = [1, 2].map(|stamp| edits(stamp, [base.insert("f", 4, "same")]));
    let both = base.and([&a, &b]);
    let appended = both.and([&edits(3, [both.insert("f", 5, "c")])]);
    let undone = appended.and([&edits(4, [appended.write("f", &[4], "gone")])]);
    assert_eq!((undone.fates(&b), undone.conflicts()), (vec!["open".into()], vec!["content"]));
}

/// A conflict in which `low` is in the tree, and decisions for either side at some stamp.
fn contested() -> (Set, impl Fn(u64) -> Signed, impl Fn(u64) -> Signed) {
    let base = Set::new();
    let [low, high] =
        [(1, "low"), (2, "high")].map(|(stamp, new)| edits(stamp, [base.write("f", &[0], new)]));
    let both = base.and([&low, &high]);
    let keep = deciding(Content, both.read("f").file, &[nth(&high, 0)], &[nth(&low, 0)]);
    let take = settling(both.write("f", &[0], "high"), &[nth(&high, 0)]);
    (both, move |stamp| edits(stamp, [keep.clone()]), move |stamp| edits(stamp, [take.clone()]))
}

#[test]
fn agreeing_decisions_stay_quiet_even_when_the_line_is_changed_again() {
    let (both, keep, take) = contested();
    for (first, second) in [(keep(3), keep(4)), (take(3), take(4))] {
        let decided = both.and([&first, &second]);
        let later = decided.and([&edits(5, [decided.write("f", &[0], "eco")])]);
        assert_eq!(
            (decided.conflicts(), later.conflicts(), later.fates(&second)),
            (vec![], vec![], vec!["quiet".into()])
        );
    }
}

#[test]
fn the_loser_of_two_opposite_decisions_is_named_in_either_order() {
    let (both, keep, take) = contested();
    for (winner, loser, shown) in [(keep(3), take(4), "low"), (take(3), keep(4), "high")] {
        let decided = both.and([&winner, &loser]);
        assert!(decided.shows("f").starts_with(shown));
        assert_eq!((decided.conflicts(), decided.fates(&loser)), (vec!["overruled"], vec!["open".into()]));
        let close = deciding(Content, both.read("f").file, &[nth(&loser, 0)], &[nth(&winner, 0)]);
        assert_eq!(decided.and([&edits(5, [close])]).conflicts(), [""; 0]);
    }
}

#[test]
fn a_conflict_shows_the_later_rewrite_that_stands_in_place_of_its_sides() {
    let (both, ..) = contested();
    let rewrite = edits(3, [both.write("f", &[0], "rewritten")]);
    let view = both.and([&rewrite]).read("f");
    let [standing] = &view.conflicts[0].standing[..] else { panic!("one stretch is contested") };
    assert_eq!((standing.first_line, &standing.lines.text[..]), (0, &b"rewritten\n"[..]));
    assert_eq!(Vec::from_iter(view.authors(&standing.lines).map(|it| it.edit.op)), [rewrite.id]);
}

#[test]
fn a_credited_line_keeps_its_writer_when_copied() {
    let base = Set::new();
    let (writer, mut moved) = (base.read("g").sources[0].clone(), base.write("f", &[0], "g2"));
    moved.terms_mut().credits.push(Credit::new(0, &writer, 2, 1));
    let carrier = edits(1, [moved]);
    let view = base.and([&carrier]).read("f");
    assert_eq!((view.source(view.lines.origins[0].edit), view.lines.origins[0].start), (&writer, 2));

    let mut copy = base.and([&carrier]).write("f", &[3], "-");
    let Edit::Content { hunks, .. } = &mut copy else { unreachable!() };
    hunks[0].lines = vec![Piece::Copy(crate::world::singly(&view, &view.lines.origins)[0])];
    let copied = base.and([&carrier, &edits(2, [copy])]).read("f");
    assert_eq!(copied.authors(&copied.lines).last(), Some(&writer));
}

#[test]
fn a_delete_sees_edits_by_their_short_ids_without_having_them_as_parents() {
    let base = Set::new();
    let [seen, unseen] = [0, 2].map(|line| edits(1, [base.write("f", &[line], "x")]));
    let mut delete = base.rename("f", None);
    let Edit::Name { change: Some(change), .. } = &mut delete else { unreachable!() };
    change.seen_short = vec![nth(&seen, 0).short_id()];
    let delete = edits(2, [delete]);
    assert_eq!(delete.op.parents.len(), 1);
    assert_eq!(base.and([&seen, &delete]).conflicts(), [""; 0]);
    let both = base.and([&seen, &unseen, &delete]);
    assert_eq!([both.fates(&seen), both.fates(&unseen)], [["applied"], ["open"]]);
}

#[test]
fn format_2_may_copy_64_mebibytes() {
    let created = edits(0, [create("f", &("x".repeat((1 << 20) - 1) + "\n"))]);
    let (base, line) =
        (Set::default().and([&created]), Piece::Copy(Span { edit: nth(&created, 0), start: 0, count: 1 }));
    for (copies, fate) in [(32, "applied"), (33, "open")] {
        // Two edits with hunks share the allowance.
        let mut copying = base.insert("f", 0, "-");
        let Edit::Content { hunks, .. } = &mut copying else { unreachable!() };
        hunks[0].lines = vec![line.clone(); copies];
        let both = edits(1, [copying, base.insert("f", 1, "end")]);
        assert_eq!(base.and([&both]).fates(&both)[0], fate);
    }
}
