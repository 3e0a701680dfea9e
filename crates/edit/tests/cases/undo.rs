//! Undo takes back what is left, and restores the earlier authors.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Target;
use ogv_core::{Level, Mode, OpId, Piece, Span, Wanted, WantedConflicts};
use ogv_edit::{Decision, Draft, lines_needed, witnesses};
use ogv_reduce::Repository;

use crate::story::{Story, check, check_deepening, everything, read};

/// The draft that takes back some operations, for one who has `seen` them.
pub fn undoing(s: &Story, seen: &Repository, undone: &[OpId]) -> Draft {
    let operations = BTreeMap::from_iter(s.ops.iter().map(|signed| (signed.id, signed.clone())));
    let mut draft = Draft::new();
    for file in BTreeSet::from_iter(undone.iter().flat_map(|op| operations[op].op.files(*op))) {
        let traced = |ops| {
            let wanted = Wanted { conflicts: WantedConflicts::Undoing(ops), ..Wanted::default() };
            seen.read(&Target::File(file), &wanted).unwrap()
        };
        let others = witnesses(&traced(undone.to_vec()), |op| undone.contains(&op));
        let view = traced(undone.iter().copied().chain(others).collect());
        draft.undo(&view, &undone.iter().map(|&op| (op, op)).collect(), &operations).unwrap();
    }
    draft
}

/// `None` if nothing was left to take back.
pub fn undo(s: &mut Story, undone: &[OpId]) -> Option<OpId> {
    let draft = undoing(s, &s.all, undone);
    (!draft.is_empty()).then(|| s.send("U", draft, &[]))
}

#[test]
fn later_work_stays_and_earlier_authors_return() {
    check(&[("f", "p q r s")], |s| {
        let a = s.write("A", &[], "f", "p a r s");
        let b = s.write("B", &[a], "f", "p b1 b2 r");
        s.write("C", &[b], "f", "c p b1 b2 d r");
        let u = undo(s, &[b]).unwrap();
        s.expect("f", "c@C p a@A d@C r s");
        assert_eq!(undo(s, &[b]), None);
        undo(s, &[u]);
        s.expect("f", "c@C p b1@B b2@B d@C r");
        undo(s, &[b]);
        s.expect("f", "c@C p a@A d@C r s");
    });
}

#[test]
fn a_line_that_another_has_rewritten_is_theirs() {
    check(&[("f", "p q")], |s| {
        let a = s.write("A", &[], "f", "a1 a2");
        s.write("B", &[a], "f", "b a2");
        undo(s, &[a]);
        s.expect("f", "b@B q");
    });
}

#[test]
fn a_whole_run_goes_at_once() {
    check(&[("f", "p q r")], |s| {
        let first = s.write("A", &[], "f", "a1 q r");
        let b = s.write("B", &[first], "f", "a1 q r b");
        let second = s.write("A", &[b], "f", "a2 a3 r b");
        undo(s, &[first, second]);
        s.expect("f", "p q r b@B");
    });
}

#[test]
fn a_restored_last_line_does_not_run_into_the_next() {
    check(&[("f", "k\nv")], |s| {
        let a = s.write("A", &[], "f", "k\nw\n");
        s.write("B", &[a], "f", "k\nw\nb\n");
        undo(s, &[a]);
        assert_eq!(s.bytes("f"), b"k\nv\nb\n");
    });
}

#[test]
fn a_held_edit_is_dropped_and_an_absorbed_one_is_removed() {
    for absorbed in [false, true] {
        check(&[("f", "log")], |s| {
            s.write("A", &[], "f", "log a");
            let a = s.write("A", &[], "f", "log a a2");
            let b = s.write("B", &[], "f", "log b");
            if absorbed {
                s.decide("C", &[a, b], b, Decision::All);
            }
            undo(s, &[b]);
            s.expect("f", "log a@A a2@A");
        });
    }
}

#[test]
fn undoing_one_twin_does_not_silently_lose_the_other() {
    check(&[("f", "cap=1")], |s| {
        let a = s.write("A", &[], "f", "cap=2");
        let b = s.write("B", &[], "f", "cap=2");
        undo(s, &[a]);
        if s.conflicts().is_empty() { s.expect("f", "cap=2@B") } else { s.expect_conflict(&[b]) }
    });
}

#[test]
fn a_new_file_goes_unless_others_have_written_in_it() {
    check(&[], |s| {
        let lone = s.create("A", &[], "lone", "a");
        let shared = s.create("A", &[], "shared", "a");
        s.write("B", &[shared], "shared", "a b");
        undo(s, &[lone, shared]);
        assert_eq!(s.paths(), ["shared"]);
        s.expect("shared", "b@B");
    });
}

#[test]
fn a_deleted_file_returns_with_its_authors() {
    check(&[("f", "p")], |s| {
        let a = s.write("A", &[], "f", "p a");
        let b = s.delete("B", &[a], "f");
        undo(s, &[b]);
        s.expect("f", "p a@A");
    });
}

#[test]
fn moves_are_taken_back_one_by_one() {
    check(&[("f", "p")], |s| {
        let a = s.rename("A", &[], "f", "g");
        let b = s.rename("B", &[a], "g", "h");
        undo(s, &[b]);
        assert_eq!(s.paths(), ["g"]);
        undo(s, &[a]);
        assert_eq!(s.paths(), ["f"]);
    });
}

#[test]
fn a_delete_that_won_a_conflict_can_be_taken_back() {
    check(&[("f", "p")], |s| {
        let (deletion, _) = (s.delete("A", &[], "f"), s.write("B", &[], "f", "p b"));
        let after = s.latest();
        s.keep("C", &after, deletion);
        assert!(s.paths().is_empty() && s.conflicts().is_empty());
        undo(s, &[deletion]);
        s.expect("f", "p b@B");
    });
}

#[test]
fn a_move_is_taken_back_and_a_later_mode_stays() {
    check(&[("f", "p")], |s| {
        let a = s.rename("A", &[], "f", "g");
        s.act("B", &[a], |draft, seen| draft.chmod(&read(seen, "g"), Mode::Executable).unwrap());
        undo(s, &[a]);
        assert_eq!(read(&s.all, "f").entry.unwrap().mode, Mode::Executable);
    });
}

#[test]
fn two_undos_do_not_restore_one_line_in_two_places() {
    for is_moved in [false, true] {
        check(&[("f", "p gone q r s")], |s| {
            let first = s.write("A", &[], "f", "p q r s");
            s.sync();
            let back = s.act("A", &[], |draft, seen| {
                let (now, at) = (read(seen, "f"), if is_moved { 4 } else { 1 });
                let gone = Piece::Copy(Span { edit: now.file.0, start: 1, count: 1 });
                draft.splice_pieces(&now, [(at..at, vec![gone])]).unwrap();
            });
            let second = s.write("A", &[back], "f", "p q r s");
            let seen = s.all.clone();
            let rivals = [("B", vec![first, back, second]), ("C", vec![second])].map(|(author, undone)| {
                let draft = undoing(s, &seen, &undone);
                s.send(author, draft, &[])
            });
            assert_eq!(s.blame("f").matches("gone").count(), 1);
            if s.level >= Level::FORMAT_2 {
                s.expect_conflict(&rivals);
            }
        });
    }
}

#[test]
fn a_second_removal_stands_whatever_becomes_of_the_first() {
    check(&[("f", "p gone q")], |s| {
        let first = s.write("A", &[], "f", "p q");
        let back = undo(s, &[first]).unwrap();
        s.write("A", &[back], "f", "p gone a q");
        s.write("A", &[], "f", "p a q");
        assert_eq!(undo(s, &[first]), None);
    });
}

#[test]
fn keeping_all_from_the_lines_needed_sees_a_line_that_is_back_elsewhere() {
    check_deepening(&[("f", "p gone q r s t")], |s| {
        let removal = s.write("A", &[], "f", "p q r s t");
        s.sync();
        let draft = undoing(s, &s.all, &[removal]);
        s.write("B", &[], "f", "p b q r s t");
        s.act("B", &[], |draft, seen| {
            let now = read(seen, "f");
            let gone = Piece::Copy(Span { edit: now.file.0, start: 1, count: 1 });
            draft.splice_pieces(&now, [(6..6, vec![gone])]).unwrap();
        });
        s.write("B", &[], "f", "p b2 q r s t gone");
        s.send("C", draft, &[]);

        let wanted = Wanted { lines: Some(lines_needed(&read(&s.all, "f"))), ..everything() };
        let (view, mut draft) = (s.all.read(&Target::Path("f".into()), &wanted).unwrap(), Draft::new());
        draft.decide(&view, &[], view.conflicts[0].id, &Decision::All).unwrap();
        s.send("D", draft, &[]);
        s.expect("f", "p b2@B q r s t gone");
    });
}
