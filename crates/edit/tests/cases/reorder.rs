//! Decisions on lines that an edit has moved within their file.

use ogv_core::{Code, Level, OpId};
use ogv_edit::{Decision, Grain, outlives_a_removal};

use crate::story::{Story, file, text};

const BASE: &str = "a b c d e f g h i";

/// A's edit is in the tree, and B's is held.
fn contested(a: &str, b: &str) -> (Story, OpId) {
    let mut story = Story::new(1000);
    story.level = Level::FORMAT_2;
    story.act("base", &[], |draft, _| draft.create(file("f"), text(BASE)).unwrap());
    story.sync();
    story.write("A", &[], "f", a);
    let held = story.write("B", &[], "f", b);
    story.hold_last();
    (story, held)
}

#[test]
fn keeping_a_side_takes_its_rivals_move_back_at_both_ends() {
    let moves = [
        ("a c d e b f g h i", "a c d e b@B f g h i"),
        ("a c d e f g h i", "a c d e f g h i"),
        ("a x c d e f g h i", "a x@B c d e f g h i"),
        ("a b x d e f g h i", "a b x@B d e f g h i"),
        ("a b c d e f x h i", "a b c d e f x@B h i"),
    ];
    for (held, kept) in moves {
        let (mut story, held) = contested("a c d e f g b h i", held);
        story.keep("C", &story.latest(), held);
        story.expect("f", kept);
    }
    let (mut story, held) = contested("a h c d e f g b i", "a x c d e f g h i");
    story.keep("C", &story.latest(), held);
    story.expect("f", "a x@B c d e f g h i");
}

#[test]
fn keeping_a_side_spares_a_block_that_only_has_some_of_its_lines() {
    let (mut story, held) = contested("a call c d e f g fn b end h i", "a x c d e f g h i");
    story.keep("C", &story.latest(), held);
    story.expect("f", "a x@B c d e f g fn@A b@A end@A h i");
}

#[test]
fn keeping_a_side_takes_a_move_back_from_among_later_lines() {
    let (down, up) = ("a c d e f g b h i", "a b h c d e f g i");
    let cases = [
        (up, "a b x c d e f g h i", "a b h c d e f g mine i", "a b x@B c d e f g h mine@C i"),
        (up, "a b x c d e f g h i", "a b h c d e f G i", "a b x@B c d e f G@C h i"),
        (up, "a b x c d e f g h i", "a b h c d e f g I", "a b x@B c d e f g h I@C"),
        (down, "a c d b e f g h i", "a c d e f g b mine h i", "a c d b@B e f g mine@C h i"),
        (down, "a c d b e f g h i", "a c d e f G b h i", "a c d b@B e f G@C h i"),
        (down, "a c d b e f g h i", "a c d e f g mine h i", "a c d b@B e f g mine@C h i"),
    ];
    for (moved, held, later, kept) in cases {
        let (mut story, held) = contested(moved, held);
        story.write("C", &story.latest(), "f", later);
        story.keep("D", &story.latest(), held);
        story.expect("f", kept);
    }
}

#[test]
fn a_removal_does_not_merge_with_a_move() {
    let (moved, removed) = ("a c d e f g b h i", "a c d e f g h i");
    for (a, b) in [(moved, removed), (removed, moved), (moved, "a c d e b f g h i")] {
        let (mut story, held) = contested(a, b);
        let merged = story.try_decide("C", &story.latest(), held, Some(Decision::Merge(Grain::Lines)));
        assert_eq!(merged.unwrap_err().code, Code::Ambiguous);
    }
    assert!(outlives_a_removal(&text(BASE), &text(moved), &text(removed), &text(moved)));
    assert!(!outlives_a_removal(&text(BASE), &text(moved), &text(moved), &text(moved)));
}
