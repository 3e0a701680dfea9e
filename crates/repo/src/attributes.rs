//! What a `.gitattributes` says of merging, as lines of `.ogvrules`.

use std::collections::BTreeMap;

use ogv_core::RepoPath;

/// Git's name for the file, in any directory.
pub const ATTRIBUTES_NAME: &str = ogv_core::api::RULE_PATHS[0];

/// The rules that stand for the attribute `merge` in the file of that `directory`, in order.
pub fn rules_of_attributes(directory: &RepoPath, text: &[u8]) -> Vec<String> {
    let (text, mut rules) = (String::from_utf8_lossy(text), Vec::new());
    let mut macros = BTreeMap::from([("binary", true)]);
    let within = String::from_iter(directory.to_string().chars().map(|it| escaped(it, "\\*?[]{}")));
    let within = if within.is_empty() { within } else { format!("/{within}") };
    for line in text.trim_start_matches('\u{feff}').lines().map(str::trim) {
        let (pattern, attributes) = match line.strip_prefix('"') {
            Some(quoted) => quoted.split_once('"').unwrap_or_default(),
            None => line.split_once([' ', '\t']).unwrap_or_default(),
        };
        let is_whole = attributes.split_whitespace().rev().find_map(|attribute| match attribute {
            "-merge" | "merge=binary" => Some(true),
            "merge" | "!merge" => Some(false),
            _ if attribute.starts_with("merge=") => Some(false),
            _ => macros.get(attribute).copied(),
        });
        // Git skips a negated pattern, and one that ends in `/` fits no file.
        let fits_files = !pattern.starts_with(['#', '!']) && !pattern.ends_with('/');
        let Some(is_whole) = is_whole.filter(|_| fits_files) else { continue };
        if let Some(name) = pattern.strip_prefix("[attr]") {
            macros.insert(name, is_whole);
        } else if is_whole || !rules.is_empty() || !within.is_empty() {
            let depth = if pattern.contains('/') { "" } else { "**/" };
            let glob = String::from_iter(pattern.trim_start_matches('/').chars().map(|it| escaped(it, "{}")));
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
        let rules = rules_of_attributes(&directory.into(), text.as_bytes()).join("\n");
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
