//! Names, moves and deletes.

use ogv_core::Level;
use ogv_core::{Code, Mode};
use ogv_edit::Decision;

use crate::story::{check, file, read, text};

#[test]
fn an_edit_follows_a_rename() {
    check(&[("a.txt", "n1 n2 n3 n4 n5")], |s| {
        s.act("A", &[], |draft, seen| {
            draft.rename(&read(seen, "a.txt"), "b.txt".into()).unwrap();
            draft.write(&read(seen, "a.txt"), text("m1 n2 n3 n4 n5")).unwrap();
        });
        s.write("B", &[], "a.txt", "n1 n2 n3 n4 m5");
        assert_eq!(s.paths(), ["b.txt"]);
        s.expect("b.txt", "m1@A n2 n3 n4 m5@B");
    });
}

#[test]
fn two_renames_are_a_conflict() {
    check(&[("a.txt", "u")], |s| {
        let a = s.rename("A", &[], "a.txt", "b.txt");
        let b = s.rename("B", &[], "a.txt", "c.txt");
        s.expect_conflict(&[a, b]);
        assert_eq!(s.paths().len(), 1);
        s.keep("C", &[a, b], b);
        s.expect("c.txt", "u");
    });
}

#[test]
fn a_file_added_to_a_moved_directory_exists_once() {
    check(&[("old/x", "x"), ("old/y", "y")], |s| {
        s.rename("A", &[], "old", "new");
        s.create("B", &[], "old/z", "z");
        assert_eq!(s.paths(), ["new/x", "new/y", "old/z"]);
        s.expect("old/z", "z@B");
    });
}

#[test]
fn directories_moved_into_each_other_lose_no_file() {
    check(&[("p/one", "1"), ("q/two", "2")], |s| {
        s.rename("A", &[], "p", "q/p");
        s.rename("B", &[], "q", "p/q");
        assert_eq!(s.paths(), ["p/q/two", "q/p/one"]);
        s.expect("q/p/one", "1");
    });
}

#[test]
fn a_file_against_a_directory_is_a_conflict() {
    for keep_file in [true, false] {
        check(&[], |s| {
            let a = s.create("A", &[], "docs", "a");
            let b = s.create("B", &[], "docs/intro", "b");
            s.expect_conflict(&[a, b]);
            assert_eq!(s.paths(), ["docs/intro"]);
            let (kept, path, blame) = if keep_file { (a, "docs", "a@A") } else { (b, "docs/intro", "b@B") };
            s.keep("C", &[a, b], kept);
            assert_eq!(s.paths(), [path]);
            s.expect(path, blame);
        });
    }
}

#[test]
fn a_delete_against_an_edit_is_a_conflict() {
    for keep_delete in [true, false] {
        check(&[("t", "u v w")], |s| {
            let a = s.delete("A", &[], "t");
            let b = s.write("B", &[], "t", "u z w");
            s.expect_conflict(&[a, b]);
            s.keep("C", &[a, b], if keep_delete { a } else { b });
            if keep_delete {
                assert!(s.paths().is_empty() && s.conflicts().is_empty());
            } else {
                s.expect("t", "u z@B w");
            }
        });
    }
}

#[test]
fn paths_that_differ_in_case_are_both_kept() {
    check(&[], |s| {
        s.create("A", &[], "Lib/a", "upper");
        s.create("B", &[], "lib/a", "lower");
        s.expect("Lib/a", "upper@A");
        s.expect("lib/a", "lower@B");
    });
}

#[test]
fn a_decision_keeps_the_executable_bit() {
    check(&[("run", "go")], |s| {
        s.act("base", &[], |draft, seen| draft.chmod(&read(seen, "run"), Mode::Executable).unwrap());
        s.sync();
        let a = s.write("A", &[], "run", "walk");
        let b = s.write("B", &[], "run", "jog");
        assert_eq!(read(&s.all, "run").entry.unwrap().mode, Mode::Executable);
        s.keep("C", &[a, b], b);
        assert_eq!(read(&s.all, "run").entry.unwrap().mode, Mode::Executable);
        s.expect("run", "jog@B");
    });
}

#[test]
fn a_rename_kept_over_a_delete_has_its_lines() {
    check(&[("a.txt", "u v w")], |s| {
        let a = s.rename("A", &[], "a.txt", "b.txt");
        let b = s.delete("B", &[], "a.txt");
        s.keep("C", &[a, b], a);
        s.expect("b.txt", "u v w");
    });
}

#[test]
fn an_edit_follows_its_file_and_not_its_path() {
    check(&[("a", "u v")], |s| {
        s.act("A", &[], |draft, seen| {
            draft.rename(&read(seen, "a"), "b".into()).unwrap();
            draft.create(file("a"), text("shim")).unwrap();
        });
        s.write("B", &[], "a", "u z");
        s.expect("b", "u z@B");
        s.expect("a", "shim@A");
    });
}

#[test]
fn opposite_decisions_on_a_path_leave_a_file() {
    check(&[], |s| {
        let a = s.create("A", &[], "n", "left");
        let b = s.create("B", &[], "n", "right");
        let c = s.keep("C", &[a, b], a);
        let d = s.keep("D", &[a, b], b);
        assert_eq!(s.paths(), ["n"]);
        s.expect_conflict(&[c, d]);
        for _ in 0..2 {
            s.keep("E", &s.latest(), d);
        }
        s.expect("n", "right@B");
    });
}

#[test]
fn two_new_files_at_one_path_can_be_joined() {
    check(&[], |s| {
        let a = s.create("A", &[], "n", "left");
        let b = s.create("B", &[], "n", "right");
        s.decide("C", &[a, b], a, Decision::All);
        match s.level {
            Level::FORMAT_1 => s.expect_one_of("n", &["left@A right@C", "right@B left@C"]),
            _ => s.expect_one_of("n", &["left@A right@B", "right@B left@A"]),
        }
    });
}

#[test]
fn two_renames_cannot_both_be_kept() {
    check(&[("a", "u")], |s| {
        let a = s.rename("A", &[], "a", "b");
        let b = s.rename("B", &[], "a", "c");
        assert_eq!(s.try_decide("C", &[a, b], a, Some(Decision::All)).unwrap_err().code, Code::Ambiguous);
    });
}
