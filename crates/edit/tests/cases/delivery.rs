//! Late operations, many heads, and claims that cannot be trusted.

use ogv_edit::Draft;

use crate::story::{check, read, text};

#[test]
fn one_key_on_two_machines_conflicts_with_itself() {
    check(&[("f", "x=0")], |s| {
        let first = s.write("A", &[], "f", "x=1");
        s.forget("A");
        let second = s.write("A", &[], "f", "x=2");
        s.expect_conflict(&[first, second]);
    });
}

#[test]
fn edits_that_arrive_under_a_checkpoint_count_as_in_a_replay() {
    for (heads, open_already) in [1, 2, 3, 5].into_iter().flat_map(|heads| [(heads, false), (heads, true)]) {
        check(&[("f", "c1 c2 c3 c4 c5")], |s| {
            for head in 1..heads {
                s.create(&format!("H{head}"), &[], &format!("h{head}"), "new");
            }
            let a = s.write("A", &[], "f", "a c2 c3 c4 c5");
            let early = open_already.then(|| s.write("C", &[], "f", "c c2 c3 c4 c5"));
            s.all.restart(0).unwrap();
            s.write("B", &[], "f", "c1 c2 c3 c4 b");
            let c = early.unwrap_or_else(|| s.write("C", &[], "f", "c c2 c3 c4 c5"));
            s.expect_conflict(&[a, c]);
            assert!(s.blame("f").ends_with("c2 c3 c4 b@B"));
        });
    }
}

#[test]
fn operations_stay_small_among_many_heads() {
    check(&[("f", "n=0")], |s| {
        for n in 0..9000 {
            s.create(&format!("H{n}"), &[], &format!("h{n}"), "new");
        }
        for n in 1..=100 {
            let mut draft = Draft::new();
            draft.write(&read(&s.all, "f"), text(&format!("n={n}"))).unwrap();
            s.send("A", draft, &[]);
            assert_eq!(s.blame("f"), format!("n={n}@A"));
            assert!(s.ops.last().unwrap().op.parents.len() <= 2 + usize::from(s.level.0));
        }
        assert_eq!(s.paths().len(), 9001);
    });
}

#[test]
fn the_largest_clock_wins_nothing() {
    check(&[("f", "v=0")], |s| {
        s.stamp = u64::MAX;
        let a = s.write("A", &[], "f", "v=1");
        s.stamp = 1000;
        let b = s.write("B", &[a], "f", "v=2");
        s.expect("f", "v=2@B");
        s.write("C", &[b], "f", "v=3");
        s.expect("f", "v=3@C");
    });
}
