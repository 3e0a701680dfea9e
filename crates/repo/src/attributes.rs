//! What a `.gitattributes` says of merging, as lines of `.ogvrules`.

use std::collections::BTreeMap;

use gix_attributes::glob::pattern::Mode;
use gix_attributes::parse::{Iter, Kind};
use gix_attributes::{AssignmentRef, StateRef};
use ogv_core::RepoPath;

/// Git's name for the file, in any directory.
pub const ATTRIBUTES_NAME: &str = ogv_core::api::RULE_PATHS[0];

/// Macros that name each other are followed so far.
const DEPTH: usize = 8;

/// Whether each macro has a file never merged, if it says.
pub struct Macros(BTreeMap<String, Option<bool>>);

impl Macros {
    /// Only the root's file defines any. They hold in every directory, and above their own lines too.
    pub fn of(root: &[u8]) -> Self {
        let mut known = Self([("binary".into(), Some(true))].into());
        for _ in 0..if memchr::memmem::find(root, b"[attr]").is_some() { DEPTH } else { 0 } {
            let before = known.0.clone();
            for (kind, attributes, _) in gix_attributes::parse(root).flatten() {
                if let Kind::Macro(name) = kind {
                    known.0.insert(name.as_str().into(), known.is_whole(attributes));
                }
            }
            if known.0 == before {
                break;
            }
        }
        known
    }

    /// By the last of a line's attributes that bears on merging.
    fn is_whole(&self, attributes: Iter) -> Option<bool> {
        let says = |it: AssignmentRef| match (it.name.as_str(), it.state) {
            ("merge", StateRef::Value(driver)) => Some(driver.as_bstr() == "binary"),
            ("merge", state) => Some(state == StateRef::Unset),
            (name, StateRef::Set) => *self.0.get(name)?,
            _ => None,
        };
        attributes.flatten().filter_map(says).last()
    }
}

/// The rules that stand for the attribute `merge` in the file of that `directory`, in order.
pub fn rules_of_attributes(directory: &RepoPath, text: &[u8], macros: &Macros) -> Vec<String> {
    let within = String::from_iter(directory.to_string().chars().map(|it| escaped(it, "\\*?[]{}")));
    let (within, mut rules) = (if within.is_empty() { within } else { format!("/{within}") }, Vec::new());
    for (kind, attributes, _) in gix_attributes::parse(text).flatten() {
        let (Kind::Pattern(pattern), Some(is_whole)) = (kind, macros.is_whole(attributes)) else { continue };
        let fits_files = !pattern.mode.contains(Mode::MUST_BE_DIR) && !pattern.text.contains(&b'\n');
        if fits_files && (is_whole || !rules.is_empty() || !within.is_empty()) {
            let is_at_any_depth =
                pattern.mode.contains(Mode::NO_SUB_DIR) && !pattern.mode.contains(Mode::ABSOLUTE);
            let depth = if is_at_any_depth { "**/" } else { "" };
            let glob = String::from_iter(pattern.text.to_string().chars().map(|it| escaped(it, "{}")));
            rules.push(format!("{}{within}/{depth}{glob}=whole", if is_whole { "" } else { "!" }));
        }
    }
    rules
}

fn escaped(letter: char, special: &str) -> String {
    if special.contains(letter) { format!("\\{letter}") } else { letter.into() }
}

#[test]
fn attributes_mark_the_files_that_git_would_not_merge() {
    let text = "* text=auto\n[attr]made -diff -merge\n*.lock -merge\nold.lock merge\n/top merge=binary\n\
        # c binary\n\"a b\" binary\nd/*.x made\ne/ binary\n{f} binary\nu -merge merge=union\n";
    let marked = |directory: &str, path: &str| {
        let rules =
            rules_of_attributes(&directory.into(), text.as_bytes(), &Macros::of(text.as_bytes())).join("\n");
        let (rules, faults) = crate::Rules::parse(rules.as_bytes());
        assert!(faults.is_empty(), "{faults:?}");
        rules.is_generated(&path.into())
    };
    for path in ["a.lock", "s/a.lock", "top", "a b", "d/1.x", "{f}"] {
        assert!(marked("", path) && marked("[s]", &format!("[s]/{path}")) && !marked("[s]", path), "{path}");
    }
    for path in ["old.lock", "s/top", "c", "s/d/1.x", "d/s/1.x", "e", "e/1", "f", "u"] {
        assert!(!marked("", path) && !marked("[s]", &format!("[s]/{path}")), "{path}");
    }
}
