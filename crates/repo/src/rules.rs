//! `.ogvrules`: the lists, in which an insertion is an entry and contends with nothing.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::RepoPath;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Left, Remedy, Rule};

/// The tracked file, at the root.
pub const RULES_PATH: &str = ".ogvrules";
/// Every node compiles the rules, so it takes no more than so many, from so many bytes at the file's start.
const RULES: usize = 1000;
pub(crate) const RULES_BYTES: usize = 64 << 10;

/// The paths in which insertions at one place are all kept.
#[derive(Clone, Default)]
pub struct Rules(Vec<Rule>);

impl Rules {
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
            let rule = match line.rsplit_once('=').map(|(glob, remedy)| (glob.trim(), remedy.trim())) {
                _ if line.contains('\0') => Err("it is not in UTF-8".into()),
                _ if line.is_empty() || line.starts_with('#') => continue,
                Some((glob, "all"))
                    if ['"', '\''].iter().any(|&it| glob.starts_with(it) && glob.ends_with(it)) =>
                {
                    Err("a glob takes no quotes; write `\\` before one that is in the path".into())
                }
                Some((glob, "all")) if glob.ends_with('/') => {
                    Err(format!("no file's path ends in `/`; write `{glob}**=all`"))
                }
                Some((glob, "all"))
                    if glob.contains("//") || glob.split('/').any(|it| matches!(it, "." | "..")) =>
                {
                    Err("no file's path has `.`, `..` or nothing between two slashes".into())
                }
                Some((glob, "all")) if !glob.is_empty() => {
                    Rule::new(glob, Remedy::All).map_err(|cause| cause.message)
                }
                _ => Err("it is not of the form GLOB=all".into()),
            };
            match rule {
                Ok(rule) => rules.push(rule),
                Err(fault) => faults.push(left(index, &fault)),
            }
        }
        (Self(rules), faults)
    }

    /// Whether this file is such a list.
    pub fn keeps_all(&self, path: &RepoPath) -> bool {
        self.0.iter().any(|rule| rule.matches(path))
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
