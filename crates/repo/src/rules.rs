//! `.ogvrules`: the lists, in which an insertion is an entry and contends with nothing, and the generated files,
//! in which any two edits contend.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::RepoPath;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Left, Macros, Remedy, Rule, rules_of_attributes};

/// The tracked file, at the root.
pub const RULES_PATH: &str = ogv_core::api::RULE_PATHS[1];
/// Every node compiles the rules, so it takes no more than so many, from so many bytes at the file's start.
const RULES: usize = 1000;
pub(crate) const RULES_BYTES: usize = 64 << 10;
/// The same for `.gitattributes`, most of whose lines are of no concern here.
pub(crate) const ATTRIBUTES_BYTES: usize = 4 << 20;

/// What to do about a generated file that two have changed.
pub const GENERATE_AGAIN: &str = "it is a generated file, which is never merged; take the newest version, generate it again, and land that";

/// The paths that are not merged as others are.
#[derive(Clone, Default)]
pub struct Rules(Vec<(Rule, Kind)>);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    List,
    Generated,
    NotGenerated,
}

impl Rules {
    /// Those of the root's `.gitattributes`, and then those of `.ogvrules`, whose faults it gives.
    pub fn of(attributes: &[u8], text: &[u8]) -> (Self, Vec<Left>) {
        let mut start = attributes;
        if start.len() > ATTRIBUTES_BYTES {
            start = &start
                [..start[..ATTRIBUTES_BYTES].iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1)];
        }
        let gits = rules_of_attributes(&RepoPath::default(), start, &Macros::of(start));
        let ((Self(first), skipped), (Self(rest), mut faults)) =
            (Self::parse(gits.join("\n").as_bytes()), Self::parse(text));
        // At the limit, one fault stands for all that follow.
        let faulty = skipped.iter().filter_map(|it| gits.get(it.line? as usize));
        let mut unread = faulty.chain(gits.iter().skip(first.len() + skipped.len()));
        if let Some(rule) = unread.find(|it| !it.starts_with('!')) {
            let reason = format!(
                "it is saved, but its line for `{rule}` marks no file: that is no glob, or is past the limit of {RULES} lines and {RULES_BYTES} bytes about merging; put a rule in {RULES_PATH}"
            );
            faults.push(Left { path: crate::ATTRIBUTES_NAME.into(), line: None, reason });
        }
        if start.len() < attributes.len() {
            let index = ogv_core::count_lines(start);
            let reason = format!(
                "line {} is saved, but marks no file: it is past the limit of {ATTRIBUTES_BYTES} bytes, as are all after it",
                index + 1
            );
            faults.push(Left { path: crate::ATTRIBUTES_NAME.into(), line: Some(index), reason });
        }
        (Self([first, rest].concat()), faults)
    }

    /// Also gives what is wrong with each line that it has to skip.
    pub fn parse(text: &[u8]) -> (Self, Vec<Left>) {
        let start = String::from_utf8_lossy(&text[..text.len().min(RULES_BYTES)]);
        let lines = start.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
        let (mut rules, mut faults, mut lines) =
            (Vec::new(), Vec::new(), lines.map(str::trim).zip(0..).peekable());
        let left = |index: u32, fault: &str| Left {
            path: RULES_PATH.into(),
            line: Some(index),
            reason: format!("line {} is saved, but is no rule: {fault}", index + 1),
        };
        while let Some((line, index)) = lines.next() {
            let is_cut_short = text.len() > RULES_BYTES && lines.peek().is_none();
            if is_cut_short || rules.len() == RULES {
                let limits = format!("{RULES} rules and {RULES_BYTES} bytes");
                faults.push(left(index, &format!("it is past the limit of {limits}, as are all after it")));
                break;
            }
            let (glob, word) =
                line.rsplit_once('=').map_or(("", ""), |(glob, word)| (glob.trim(), word.trim()));
            let (glob, kind) = match (word, glob.strip_prefix('!')) {
                ("all", _) => (glob, Kind::List),
                ("whole", None) => (glob, Kind::Generated),
                ("whole", Some(glob)) => (glob, Kind::NotGenerated),
                _ => ("", Kind::List),
            };
            let rule = match () {
                _ if line.contains('\0') => Err("it is not in UTF-8".into()),
                _ if line.is_empty() || line.starts_with('#') => continue,
                _ if glob.is_empty() => Err("it is not of the form GLOB=all or GLOB=whole".into()),
                _ if ['"', '\''].iter().any(|&it| glob.starts_with(it) && glob.ends_with(it)) => {
                    Err("a glob takes no quotes; write `\\` before one that is in the path".into())
                }
                _ if glob.ends_with('/') => {
                    Err(format!("no file's path ends in `/`; write `{glob}**={word}`"))
                }
                _ if glob.contains("//") || glob.split('/').any(|it| matches!(it, "." | "..")) => {
                    Err("no file's path has `.`, `..` or nothing between two slashes".into())
                }
                _ => Rule::new(glob, Remedy::All).map_err(|cause| cause.message),
            };
            match rule {
                Ok(rule) => rules.push((rule, kind)),
                Err(fault) => faults.push(left(index, &fault)),
            }
        }
        (Self(rules), faults)
    }

    /// Whether this file is a list, in which insertions at one place are all kept.
    pub fn keeps_all(&self, path: &RepoPath) -> bool {
        self.0.iter().any(|(rule, kind)| *kind == Kind::List && rule.matches(path))
            && !self.is_generated(path)
    }

    /// Whether two versions of this file must never be blended. The last rule that fits says so.
    pub fn is_generated(&self, path: &RepoPath) -> bool {
        let rules = self.0.iter().skip_while(|(_, kind)| *kind != Kind::Generated);
        let last = rules.filter(|(rule, _)| rule.matches(path)).last();
        last.is_some_and(|(_, kind)| *kind == Kind::Generated)
    }
}

/// The rules as a session last read them.
#[derive(Default)]
pub(crate) struct KnownRules {
    read: Mutex<Option<(Instant, Arc<Rules>)>>,
    pub failed_at: Mutex<Option<Instant>>,
}

impl KnownRules {
    pub(crate) fn within(&self, age: Duration) -> Option<Arc<Rules>> {
        self.read.lock().as_ref().filter(|(read, _)| read.elapsed() < age).map(|(_, rules)| rules.clone())
    }

    pub(crate) fn last(&self) -> Option<Arc<Rules>> {
        self.read.lock().as_ref().map(|(_, rules)| rules.clone())
    }

    pub(crate) fn set(&self, rules: Rules) -> Arc<Rules> {
        self.read.lock().insert((Instant::now(), Arc::new(rules))).1.clone()
    }
}

#[test]
fn rules_that_are_too_intricate_or_too_many_are_skipped() {
    let nested = format!("{}{}=all\n", "{a,b".repeat(90), "}".repeat(90));
    let (rules, faults) = Rules::parse(format!("{nested}{}=all\nlist=all\n", "?".repeat(2000)).as_bytes());
    assert!(rules.keeps_all(&"list".into()) && faults.len() == 2);
    for line in ["a=all\n", &format!("# {}\n", "-".repeat(99))] {
        let (rules, faults) = Rules::parse(format!("first=all\n{}last=all\n", line.repeat(RULES)).as_bytes());
        assert!(rules.keeps_all(&"first".into()) && !rules.keeps_all(&"last".into()) && faults.len() == 1);
    }
}
