//! What format 3 changes for edits that are stale or have stalled.

use ogv_core::TrackKind::{Content, Name};
use ogv_core::*;
use ogv_reduce::Obstacle;

use crate::authors::*;
use crate::world::sign_at;

fn new(stamp: u64, edit: Edit) -> Signed {
    sign_at(Level::FORMAT_3, stamp, Body::Edits(vec![edit]), &[])
}

fn hold(signed: &Signed) -> Signed {
    let edit = nth(signed, 0);
    let held = Held { file: signed.op.edits()[0].file(edit), track: Content, edit };
    sign_at(Level::FORMAT_3, 0, Body::Hold(vec![held]), &[])
}

#[test]
fn of_equally_deep_rivals_the_later_second_wins_and_within_one_the_earlier_stamp() {
    let base = Set::new();
    for (stamp, winner) in [(5_999, "first"), (6_000, "second")] {
        let both = [(5_000, "first"), (stamp, "second")];
        let writes = both.map(|(stamp, text)| new(stamp, base.write("f", &[0], text)));
        let creates = both.map(|(stamp, text)| new(stamp, create("new", text)));
        assert!(base.and(&writes).shows("f").starts_with(winner));
        assert_eq!(base.and(&creates).shows("new"), winner);
    }
}

#[test]
fn a_new_file_takes_no_path_from_one_of_an_older_format() {
    let files = [edits(5_000, [create("new", "old")]), new(9_000, create("new", "new"))];
    assert_eq!(Set::new().and(&files).shows("new"), "old");
}

#[test]
fn an_edit_on_hold_stays_out_although_it_has_no_rival() {
    let base = Set::new();
    let stale = new(1_000, base.write("f", &[0], "stale"));
    let held = base.and([&stale, &hold(&stale)]);
    assert_eq!((held.shows("f").as_str(), held.conflicts()), ("f0 f1 f2 f3", vec!["content"]));
}

#[test]
fn an_edit_on_hold_is_in_the_tree_for_as_long_as_another_needs_it() {
    let base = Set::new();
    let first = new(9_000, base.write("f", &[0, 2], "first"));
    let child = new(9_100, base.and([&first]).write("f", &[0], "child"));
    let built = base.and([&first, &child, &hold(&first)]);
    assert_eq!((built.shows("f").as_str(), built.conflicts()), ("child f1 first f3", vec![]));
    assert_eq!(built.and([&hold(&child)]).shows("f"), "f0 f1 f2 f3");
}

#[test]
fn a_hold_splits_no_change_that_has_landed_and_stops_one_that_has_not() {
    let base = Set::new();
    let (edit, file) = (new(1_000, base.write("f", &[0], "edit")), new(1_000, create("new", "new\n")));
    let landed = base.and([&edit, &file]);
    let change = landed.claim(2_000, ["f", "new"].map(|path| landed.write(path, &[0], "change")));
    let held = landed.and([&change, &hold(&edit), &hold(&file)]);
    assert_eq!(held.verdict(&change).obstacles, [(base.read("f").file, Obstacle::Stale)].into());
    let published = held.and([&step(&change, Step::Publish)]);
    assert_eq!([published.shows("f"), published.shows("new")], ["change f1 f2 f3", "change"]);
    assert_eq!(published.conflicts(), [""; 0]);
}

#[test]
fn a_new_file_on_hold_takes_no_path_until_it_is_named_or_kept() {
    let base = Set::new();
    for path in ["f", "f/x", "free"] {
        let file = new(9_000, create(path, "new\n"));
        let held = base.and([&file, &hold(&file)]);
        assert_eq!((held.paths(), held.conflicts()), (base.paths(), vec!["path_taken"]));
        assert_eq!(held.shows("f"), "f0 f1 f2 f3");
    }
    let file = new(9_000, create("free", "new\n"));
    let (id, held) = (nth(&file, 0), base.and([&file, &hold(&file)]));
    for edit in [base.and([&file]).rename("free", Some("free")), deciding(Name, FileId(id), &[], &[id])] {
        let kept = held.and([&new(9_500, edit)]);
        assert_eq!((kept.read("free").file, kept.conflicts()), (FileId(id), vec![]));
    }
}

#[test]
fn a_delete_has_seen_what_the_edits_that_it_names_had_replaced() {
    let base = Set::new();
    let ada = new(1_000, base.write("f", &[0], "ada"));
    let bob = new(2_000, base.and([&ada]).write("f", &[0, 2], "bob"));
    let cy = new(3_000, base.and([&ada]).write("f", &[2], "cy"));
    let delete = base.and([&ada, &bob]).rename("f", None);
    for (delete, of_ada) in [(new(4_000, delete.clone()), "applied"), (edits(4_000, [delete]), "open")] {
        let all = base.and([&ada, &bob, &cy, &delete]);
        assert_eq!([all.fates(&ada), all.fates(&cy)], [[of_ada], ["open"]]);
    }
}
