//! What users do. Numbers choose among whatever is there, so that any part of a history is a history too.

use proptest::prelude::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub who: usize,
    /// How many steps ago its author read.
    pub age: usize,
    /// It passes every check, as it would in a region that has not heard of the steps since.
    pub races: bool,
    /// How far the clock moves first.
    pub tick: i64,
    pub action: Action,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// One change, to one file or several.
    Change {
        parts: Vec<(usize, Deed)>,
        each_file: bool,
    },
    /// Makes the last change again, with the very same text.
    Repeat,
    Decide {
        conflict: usize,
        how: How,
    },
    /// A bot's round.
    Resolve {
        merges: bool,
    },
    Undo {
        target: usize,
    },
    UndoAuthor {
        author: usize,
    },
    /// An undo, and at once the undo of that.
    UndoTwice {
        target: usize,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Deed {
    /// Each is a place, how many lines to remove there, and how many to write.
    Edit(Vec<(usize, usize, usize)>),
    /// Moves the line at one place to another.
    Reorder(usize, usize),
    Append(usize),
    /// As one of those, where each new line that is `true` is a brace.
    Braces(usize, usize, Vec<bool>),
    /// Adds or takes away the final newline.
    Newline,
    Create {
        path: usize,
        lines: usize,
    },
    Move {
        path: usize,
    },
    Delete,
    Link,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum How {
    Keep(usize),
    All,
    Merge,
    Drop,
    /// Merges by hand: each bit says whether a contested line goes in.
    Hand {
        lines: u16,
        writes: bool,
    },
    /// Rewrites one contested line.
    Replace,
}

fn deed(has_credit: bool) -> impl Strategy<Value = Deed> {
    prop_oneof![
        16 => prop::collection::vec((0..12usize, 0..3usize, 0..3usize), 1..4).prop_map(Deed::Edit),
        5 => (1..3usize).prop_map(Deed::Append),
        4 => (0..12usize, 0..3usize, prop::collection::vec(any::<bool>(), 1..4))
            .prop_map(|(at, removed, lines)| Deed::Braces(at, removed, lines)),
        1 => Just(Deed::Newline),
        2 => (0..5usize, 0..3usize).prop_map(|(path, lines)| Deed::Create { path, lines }),
        1 => (0..5usize).prop_map(|path| Deed::Move { path }),
        1 => Just(Deed::Delete),
        1 => Just(Deed::Link),
    ]
    .prop_filter("it needs credit", move |deed| {
        has_credit || matches!(deed, Deed::Edit(_) | Deed::Append(_) | Deed::Braces(..) | Deed::Delete)
    })
}

fn action(has_credit: bool) -> impl Strategy<Value = Action> {
    let how = prop_oneof![
        4 => (0..4usize).prop_map(How::Keep),
        3 => Just(How::All),
        1 => Just(How::Merge),
        1 => Just(How::Drop),
        2 => (any::<u16>(), any::<bool>()).prop_map(|(lines, writes)| How::Hand { lines, writes }),
        1 => Just(How::Replace),
    ];
    // Most work is on the first file, so that it collides.
    let file = prop_oneof![3 => Just(0usize), 1 => 0..4usize];
    let several = prop::collection::vec((0..4usize, deed(has_credit)), 2..4);
    prop_oneof![
        10 => (file, deed(has_credit)).prop_map(|part| Action::Change { parts: vec![part], each_file: false }),
        2 => (several, prop::bool::weighted(0.2)).prop_map(|(parts, each_file)| Action::Change { parts, each_file }),
        1 => Just(Action::Repeat),
        8 => (0..4usize, how).prop_map(|(conflict, how)| Action::Decide { conflict, how }),
        1 => any::<bool>().prop_map(|merges| Action::Resolve { merges }),
        3 => (0..8usize).prop_map(|target| Action::Undo { target }),
        1 => (0..4usize).prop_map(|author| Action::UndoAuthor { author }),
        1 => (0..8usize).prop_map(|target| Action::UndoTwice { target }),
    ]
}

/// How the first files end their lines, and then the steps.
pub fn history(steps: usize, has_credit: bool) -> impl Strategy<Value = (u8, Vec<Step>)> {
    let age = prop_oneof![3 => Just(0usize), 3 => 1..4usize, 1 => 4..12usize];
    let tick = prop::sample::select(&[1, 0, 400, 1500, -700][..]);
    let step = (0..4usize, age, any::<bool>(), tick, action(has_credit))
        .prop_map(|(who, age, races, tick, action)| Step { who, age, races, tick, action });
    (0..if has_credit { 4u8 } else { 2 }, prop::collection::vec(step, 1..=steps))
}

/// Turns each edit of two places into the move of a line from one to the other.
pub fn with_moved_lines(mut steps: Vec<Step>) -> Vec<Step> {
    for step in &mut steps {
        let Action::Change { parts, .. } = &mut step.action else { continue };
        for (_, deed) in parts {
            if let Deed::Edit(hunks) = deed
                && let [(from, ..), (to, ..)] = hunks[..]
            {
                *deed = Deed::Reorder(from, to);
            }
        }
    }
    steps
}
