//! Two authors make the same change.

use ogv_core::Level;

use crate::story::{check, check_format_1};

#[test]
fn the_same_fix_twice_lands_once_and_format_2_says_so() {
    check(&[("f", "port=80")], |s| {
        let a = s.write("A", &[], "f", "port=90");
        let b = s.write("B", &[], "f", "port=90");
        s.create("C", &[a, b], "c", "one");
        s.create("D", &[a, b], "d", "two");
        if s.level >= Level::FORMAT_2 {
            s.expect_conflict(&[a, b]);
            s.keep("E", &s.latest(), a);
        }
        s.expect_one_of("f", &["port=90@A", "port=90@B"]);
    });
}

#[test]
fn backing_out_one_copy_does_not_lose_the_other() {
    check(&[("f", "cap=1")], |s| {
        let a = s.write("A", &[], "f", "cap=2");
        s.write("A", &[], "f", "cap=1");
        let b = s.write("B", &[], "f", "cap=2");
        s.expect_conflict(&[a, b]);
    });
}

#[test]
fn an_edit_to_one_twin_is_not_lost_to_the_other() {
    check(&[("f", "begin end")], |s| {
        let a = s.write("A", &[], "f", "begin init() end");
        let b = s.write("B", &[], "f", "begin init() end");
        s.write("C", &[a], "f", "begin init(5) end");
        s.expect_conflict(&[a, b]);
        assert_eq!(s.blame("f"), "begin init(5)@C end");
    });
}

#[test]
fn an_author_who_saw_both_twins_leaves_no_conflict() {
    check_format_1(&[("f", "begin end")], |s| {
        let a = s.write("A", &[], "f", "begin init() end");
        let b = s.write("B", &[], "f", "begin init() end");
        s.write("C", &[a, b], "f", "begin init(5) end");
        s.expect("f", "begin init(5)@C end");
    });
}
