//! Merging lines.

use ogv_edit::Decision;

use crate::story::check;

#[test]
fn edits_far_apart_both_apply() {
    check(&[("f", "oak elm fir yew ash")], |s| {
        s.write("A", &[], "f", "pine elm fir yew ash");
        s.write("B", &[], "f", "oak elm fir yew teak");
        s.expect("f", "pine@A elm fir yew teak@B");
    });
}

#[test]
fn an_edit_stays_with_its_line_when_a_copy_is_put_above() {
    check(&[("f", "open lock read free close")], |s| {
        s.write("A", &[], "f", "-- open lock read free close");
        s.write("A", &[], "f", "open lock read free close -- open lock read free close");
        s.write("B", &[], "f", "open lock peek free close");
        s.expect("f", "open@A lock@A read@A free@A close@A --@A open lock peek@B free close");
    });
}

#[test]
fn an_insertion_in_a_deleted_block_is_a_conflict() {
    check(&[("f", "top if one two end tail")], |s| {
        let a = s.write("A", &[], "f", "top tail");
        let b = s.write("B", &[], "f", "top if one log two end tail");
        s.expect_conflict(&[a, b]);
        s.keep("C", &[a, b], b);
        s.expect("f", "top if one log@B two end tail");
    });
}

#[test]
fn one_line_moved_twice_is_a_conflict() {
    check(&[("f", "red tan sky ink ice fog")], |s| {
        let a = s.write("A", &[], "f", "tan sky ink red ice fog");
        let b = s.write("B", &[], "f", "tan sky ink ice fog red");
        s.expect_conflict(&[a, b]);
        assert_eq!(s.blame("f").matches("red").count(), 1);
    });
}

#[test]
fn runs_built_upwards_are_never_interleaved() {
    check(&[("f", "head foot")], |s| {
        let a1 = s.write("A", &[], "f", "head a2 foot");
        let a2 = s.write("A", &[], "f", "head a1 a2 foot");
        let b1 = s.write("B", &[], "f", "head b2 foot");
        let b2 = s.write("B", &[], "f", "head b1 b2 foot");
        s.expect_conflict(&[a1, b1]);
        s.decide("C", &[a2, b2], a1, Decision::All);
        s.expect_one_of("f", &["head a1@A a2@A b1@B b2@B foot", "head b1@B b2@B a1@A a2@A foot"]);
    });
}

#[test]
fn blocks_never_share_their_equal_lines() {
    check(&[("f", "log")], |s| {
        let a = s.write("A", &[], "f", "log == apples end");
        let b = s.write("B", &[], "f", "log == pears end");
        s.expect_conflict(&[a, b]);
        s.decide("C", &[a, b], a, Decision::All);
        let (apples, pears) = ("==@A apples@A end@A", "==@B pears@B end@B");
        s.expect_one_of("f", &[&format!("log {apples} {pears}"), &format!("log {pears} {apples}")]);
    });
}

#[test]
fn edits_in_turn_never_conflict() {
    check(&[("f", "p q r s")], |s| {
        let a = s.write("A", &[], "f", "p q x s");
        let b = s.write("B", &[a], "f", "p x s");
        s.write("C", &[b], "f", "p x y s");
        s.expect("f", "p x@A y@C s");
    });
}
