//! Decisions, and decisions that meet.

use ogv_core::{Code, Level, OpId};
use ogv_edit::{Decision, Draft, Grain, edits_to_merge, versions};

use crate::story::{Story, check, check_deepening, read, signer, text};

fn contested(tell: impl Fn(&mut Story, OpId, OpId)) {
    check(&[("f", "mode=off")], |s| {
        let a = s.write("A", &[], "f", "mode=low");
        let b = s.write("B", &[], "f", "mode=high");
        s.expect_conflict(&[a, b]);
        tell(s, a, b);
    });
}

#[test]
fn decisions_that_agree_leave_no_conflict() {
    contested(|s, a, b| {
        s.keep("C", &[a, b], a);
        s.keep("D", &[a, b], a);
        s.expect("f", "mode=low@A");
    });
}

#[test]
fn opposite_decisions_pick_one_or_are_a_conflict_that_one_more_closes() {
    contested(|s, a, b| {
        let c = s.keep("C", &[a, b], a);
        let d = s.keep("D", &[a, b], b);
        if s.level == Level::FORMAT_1 && s.conflicts().is_empty() {
            return s.expect_one_of("f", &["mode=low@A", "mode=high@B"]);
        }
        s.expect_conflict(&[c, d]);
        s.keep("E", &[c, d], d);
        s.expect("f", "mode=high@B");
    });
    contested(|s, a, b| {
        let (c, d) = (s.keep("C", &[a, b], a), s.keep("D", &[a, b], b));
        if s.level >= Level::FORMAT_2 {
            s.keep("E", &[c, d], c);
            s.expect("f", "mode=low@A");
        }
    });
}

#[test]
fn a_decision_does_not_cover_a_contender_that_it_never_saw() {
    contested(|s, a, b| {
        s.keep("C", &[a, b], a);
        let e = s.write("E", &[], "f", "mode=max");
        s.expect_conflict(&[e]);
        assert_eq!(s.blame("f"), "mode=low@A");
        s.keep("F", &s.latest(), e);
        s.expect("f", "mode=max@E");
    });
}

#[test]
fn an_old_parent_rolls_nothing_back() {
    contested(|s, a, b| {
        let c = s.keep("C", &[a, b], a);
        s.write("F", &[c], "f", "mode=eco");
        s.create("G", &[b], "g", "new");
        s.expect("f", "mode=eco@F");
        s.expect("g", "new@G");
    });
}

#[test]
fn a_long_fight_ends_with_the_decision_and_rounds_stay_small() {
    check_deepening(&[("f", "mode=off")], |s| {
        let (a, b) = (s.write("A", &[], "f", "mode=low"), s.write("B", &[], "f", "mode=high"));
        s.keep("C", &[a, b], a);
        let (mut apart, mut first) = (s.seen_by("B", &[]), None);
        for round in 0..200 {
            let mut draft = Draft::new();
            draft.write(&read(&apart, "f"), text(&format!("mode={round}"))).unwrap();
            s.send("B", draft, &[]);
            apart.add(s.ops.last().unwrap()).unwrap();
            s.hold_last();

            let (view, mut draft) = (read(&s.all, "f"), Draft::new());
            let b = s.ops.iter().rfind(|it| it.op.author == signer("B").author).unwrap().id;
            let [conflict] = &view.conflicts[..] else { panic!("round {round}: {:?}", view.conflicts) };
            let mut edits = conflict.contenders.iter().map(|each| view.source(each.source).edit);
            let kept = Decision::Keep(edits.find(|edit| edit.op != b).unwrap());
            draft.decide(&view, &[], conflict.id, &kept).unwrap();
            s.send("C", draft, &[]);
            s.expect("f", "mode=low@A");
            let work = (conflict.contenders.len(), s.ops.last().unwrap().bytes.len());
            let first = *first.get_or_insert(work);
            assert!(
                work.0 <= first.0 + 1 && work.1 <= 2 * first.1,
                "round {round}: {work:?} after {first:?}"
            );
        }
    });
}

#[test]
fn three_hundred_contenders_are_one_conflict_and_one_decision() {
    contested(|s, a, b| {
        let mut all = vec![a, b];
        all.extend((0..298).map(|n| s.write(&format!("W{n}"), &[], "f", &format!("mode={n}"))));
        assert_eq!(s.conflicts(), [all.iter().copied().collect()]);
        s.keep("C", &all, all[100]);
        s.expect("f", "mode=98@W98");
    });
}

#[test]
fn a_line_absorbed_twice_lands_once() {
    check(&[("f", "log")], |s| {
        let a = s.write("A", &[], "f", "log a");
        let b = s.write("B", &[], "f", "log b");
        let c = s.decide("C", &[a, b], a, Decision::All);
        // X adds a line at the gap that C uses, twice over, so that C loses whatever the clocks say.
        let mut x = c;
        for _ in 0..2 {
            x = s.act("X", &[a, b], |draft, seen| {
                let view = read(seen, "f");
                let replaced = if view.total_lines == 2 { 1..1 } else { 1..2 };
                draft.splice(&view, replaced, "x\n").unwrap();
            });
        }
        s.expect_conflict(&[c]);
        s.decide("D", &[c, x], c, Decision::All);
        s.expect_one_of("f", &["log a@A x@X b@B", "log b@B x@X a@A"]);
    });
}

#[test]
fn rival_absorbers_and_an_appender_leave_each_line_once() {
    check(&[("f", "log")], |s| {
        let a = s.write("A", &[], "f", "log a");
        let b = s.write("B", &[], "f", "log b");
        let y = s.write("Y", &[], "f", "log y");
        s.decide("C", &[a, b], a, Decision::All);
        s.act("X", &[a, b], |draft, seen| draft.splice(&read(seen, "f"), 2..2, "x\n").unwrap());
        s.decide("D", &[a, b, y], a, Decision::All);
        while let Some(open) = s.conflicts().first() {
            s.decide("E", &s.latest(), *open.first().unwrap(), Decision::All);
            assert!(s.ops.len() < 11, "the conflicts do not drain");
        }
        let blame = s.blame("f");
        let mut lines = Vec::from_iter(blame.split(' '));
        lines.sort_unstable();
        assert_eq!(lines, ["a@A", "b@B", "log", "x@X", "y@Y"]);
    });
}

#[test]
fn keeping_a_held_block_spares_the_lines_added_after_its_rival() {
    check(&[("f", "log")], |s| {
        s.write("A", &[], "f", "log a");
        let x = s.write("X", &s.latest(), "f", "log a x");
        let b = s.write("B", &[], "f", "log b");
        s.keep("C", &[x, b], b);
        s.expect("f", "log b@B x@X");
    });
}

#[test]
fn keeping_the_end_of_a_held_chain_brings_all_of_it() {
    check_deepening(&[("f", "p q r s t")], |s| {
        for words in ["a q r s t", "a1 q r s t", "a2 q r s t"] {
            s.write("A", &[], "f", words);
        }
        s.write("B", &[], "f", "b q r s u");
        let b = s.write("B", &[], "f", "b c q r s u");
        s.keep("C", &s.latest(), b);
        s.expect("f", "b@B c@B q r s u@B");
    });
}

#[test]
fn a_recorded_merge_credits_each_line_to_its_writer() {
    contested(|s, a, b| {
        s.decide("C", &[a, b], a, Decision::File(text("mode=low or mode=high").into()));
        s.expect("f", "mode=low@A or@C mode=high@B");
    });
}

#[test]
fn keeping_all_keeps_a_merge_that_someone_wrote() {
    contested(|s, a, b| {
        let c = s.decide("C", &[a, b], a, Decision::File(text("mode=mid").into()));
        let d = s.decide("D", &[a, b], a, Decision::File(text("mode=auto").into()));
        s.decide("E", &[c, d], c, Decision::All);
        s.expect_one_of("f", &["mode=mid@C mode=auto@D", "mode=auto@D mode=mid@C"]);
    });
}

#[test]
fn neighbouring_lines_merge_by_lines() {
    check(&[("f", "p q r")], |s| {
        let a = s.write("A", &[], "f", "x q r");
        let b = s.write("B", &[], "f", "p y r");
        s.decide("C", &[a, b], a, Decision::Merge(Grain::Lines));
        s.expect("f", "x@A y@B r");
    });
}

#[test]
fn one_line_merges_only_by_words() {
    check(&[("f", "call(a,b,c)")], |s| {
        let a = s.write("A", &[], "f", "call(x,b,c)");
        let b = s.write("B", &[], "f", "call(a,b,z)");
        let by_lines = s.try_decide("C", &[a, b], a, Some(Decision::Merge(Grain::Lines)));
        assert_eq!(by_lines.unwrap_err().code, Code::Ambiguous);
        s.decide("C", &[a, b], a, Decision::Merge(Grain::Words));
        s.decide("D", &[a, b], a, Decision::Merge(Grain::Words));
        s.expect_one_of("f", &["call(x,b,z)@C", "call(x,b,z)@D"]);
    });
}

#[test]
fn a_merge_tool_is_given_a_held_chain_once_and_whole() {
    check_deepening(&[("f", "p q r s t")], |s| {
        for words in ["a q r s t", "a1 q r s t", "a2 q r s t"] {
            s.write("A", &[], "f", words);
        }
        s.write("B", &[], "f", "b q r s u");
        s.write("B", &[], "f", "b c q r s u");
        let view = read(&s.all, "f");
        let [end] = &edits_to_merge(&view, view.conflicts[0].id).unwrap()[..] else { panic!("one edit") };
        let three = versions(&view, std::slice::from_ref(end)).unwrap().remove(0);
        assert_eq!(
            [three.base, three.ours, three.theirs],
            ["p q r s t", "a2 q r s t", "b c q r s u"].map(text)
        );
    });
}

#[test]
fn keeping_an_edit_spares_what_was_kept_against_the_same_rival() {
    for is_reversed in [false, true] {
        let mut s = Story::new(1000);
        s.level = Level::FORMAT_2;
        s.create("base", &[], "f", "a b c d e");
        s.sync();
        s.write("A", &[], "f", "mine e");
        let mut held = [("B", "x b c d e"), ("C", "a b c y e")].map(|(author, words)| {
            let op = s.write(author, &[], "f", words);
            s.hold_last();
            op
        });
        held.rotate_left(usize::from(is_reversed));
        held.into_iter().for_each(|op| _ = s.keep("D", &s.latest(), op));
        s.expect("f", "x@B b c y@C e");
    }
}
