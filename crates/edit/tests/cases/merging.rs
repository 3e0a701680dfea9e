//! Three-way merges of bytes.

use ogv_edit::{Grain, merge};
use rand::prelude::*;

use crate::story::text;

fn merged(base: &str, ours: &str, theirs: &str, grain: Grain) -> Option<Vec<u8>> {
    let result = merge(&text(base), &text(ours), &text(theirs), grain);
    assert_eq!(result, merge(&text(base), &text(theirs), &text(ours), grain), "sides are alike");
    result
}

#[test]
fn the_grain_says_how_close_changes_may_be() {
    assert_eq!(merged("p q r", "x q r", "p q z", Grain::Apart), Some(text("x q z")));
    assert_eq!(merged("p q r", "x q r", "p y r", Grain::Apart), None);
    assert_eq!(merged("p q r", "x q r", "p y r", Grain::Lines), Some(text("x y r")));
    assert_eq!(merged("f(a,b)", "f(x,b)", "f(a,y)", Grain::Lines), None);
    assert_eq!(merged("f(a,b)", "f(x,b)", "f(a,y)", Grain::Words), Some(text("f(x,y)")));
    assert_eq!(merged("n=10", "n=20", "n=11", Grain::Words), None);
}

#[test]
fn a_change_that_both_made_appears_once() {
    assert_eq!(merged("p q r s", "p n q r x", "p n q r s", Grain::Apart), Some(text("p n q r x")));
    assert_eq!(merged("p", "x n", "p n", Grain::Lines), None);
}

#[test]
fn lines_are_never_run_together_and_binaries_never_mixed() {
    assert_eq!(merged("p\nq\n", "p\nx", "p\nq\nr\n", Grain::Lines), None);
    assert_eq!(merged("\0\nq\nr\ns\n", "\0\nx\nr\ns\n", "\0\nq\nr\ny\n", Grain::Words), None);
}

#[test]
fn changes_to_different_lines_all_arrive() {
    let mut rng = StdRng::seed_from_u64(5);
    for _ in 0..500 {
        let [mut base, mut ours, mut theirs, mut both] = [const { String::new() }; 4];
        for n in 0..rng.gen_range(1..12) {
            let old = format!("old{n} ").repeat(rng.gen_range(0..2));
            let new = format!("new{n} ").repeat(rng.gen_range(0..3));
            let (by_us, by_them) = (rng.r#gen::<bool>(), rng.r#gen::<bool>());
            let versions = [
                (&mut base, false),
                (&mut ours, by_us),
                (&mut theirs, by_them),
                (&mut both, by_us | by_them),
            ];
            for (version, changed) in versions {
                *version += &format!("{} kept{n} ", if changed { &new } else { &old });
            }
        }
        assert_eq!(merged(&base, &ours, &theirs, Grain::Apart), Some(text(&both)));
    }
}
