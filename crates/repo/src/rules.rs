//! `.ogvrules`: the lists, in which an insertion is an entry and contends with nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::Target;
use ogv_core::{Code, EditId, Error, FileId, RepoPath, Result, Wanted};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Landed, Left, Plan, Remedy, Rule, Snapshot};

/// The tracked file, at the root.
pub const RULES_PATH: &str = ".ogvrules";
/// Every node compiles the rules, so it takes no more than so many, from so many bytes at the file's start.
const RULES: usize = 1000;
const RULES_BYTES: usize = 64 << 10;
/// How long a client goes by the rules that it has read, unless an insertion turns out to be stale.
const KNOWN: Duration = Duration::from_secs(60);
/// The same for a stale one, and for one that is signed for another to send.
const FRESH: Duration = Duration::from_secs(2);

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
    failed_at: Mutex<Option<Instant>>,
}

impl KnownRules {
    fn within(&self, age: Duration) -> Option<Arc<Rules>> {
        self.read.lock().as_ref().filter(|(read, _)| read.elapsed() < age).map(|(_, rules)| rules.clone())
    }

    fn set(&self, rules: Rules) -> Arc<Rules> {
        self.read.lock().insert((Instant::now(), Arc::new(rules))).1.clone()
    }
}

impl Plan {
    /// An undo or a bot puts lines back where they were, and has to hear if that has changed.
    fn follows_rules(&self) -> bool {
        !self.is_undo && !self.is_routine
    }
}

impl Snapshot {
    /// The repository's rules, as they were at most two seconds ago.
    pub async fn rules(&self) -> Result<Arc<Rules>> {
        match self.known.rules.within(FRESH) {
            Some(rules) => Ok(rules),
            None => Ok(self.known.rules.set(Box::pin(self.live().on_main().read_rules()).await?.0)),
        }
    }

    /// Reads the rules, if the plan depends on them and this session has not done so lately.
    pub(crate) async fn know_rules(&self, plan: &Plan) -> Result<()> {
        match self.known.rules.within(KNOWN) {
            Some(_) => Ok(()),
            None => self.know_fresh_rules(plan).await,
        }
    }

    /// If the rules are out of reach, it goes by those that it read last. At worst an insertion then contends as in
    /// any other file.
    pub(crate) async fn know_fresh_rules(&self, plan: &Plan) -> Result<()> {
        let failed_at = &self.known.rules.failed_at;
        let has_just_failed = failed_at.lock().is_some_and(|it| it.elapsed() < FRESH);
        if plan.follows_rules() && plan.draft.depends_on_rules() && !has_just_failed {
            match Box::pin(self.rules()).await {
                Err(error) if error.retryable() => *failed_at.lock() = Some(Instant::now()),
                read => _ = read?,
            }
        }
        Ok(())
    }

    /// Makes entries of a plan's insertions in lists, by the rules that this session read last.
    pub(crate) fn enter_lists(&self, plan: &mut Plan) -> Result<()> {
        let rules = self.known.rules.within(Duration::MAX).filter(|_| plan.follows_rules());
        rules.map_or(Ok(()), |rules| plan.draft.enter_lists(|path| rules.keeps_all(path)))
    }

    /// Whether the plan has an insertion of which a rule that this session has not read yet would make an entry.
    pub(crate) fn may_miss_a_rule(&self, plan: &Plan) -> bool {
        plan.follows_rules() && self.known.rules.within(FRESH).is_none() && !unlisted(plan).is_empty()
    }

    /// Reads the rules again, and gives the files in which that has made entries.
    pub(crate) async fn enter_new_lists(&self, plan: &mut Plan) -> Result<BTreeSet<FileId>> {
        let before = unlisted(plan);
        self.know_fresh_rules(plan).await?;
        self.enter_lists(plan)?;
        Ok(&before - &unlisted(plan))
    }

    async fn read_rules(&self) -> Result<(Rules, Vec<Left>)> {
        let start = Wanted { lines: Some(0..RULES_BYTES as u32 + 1), ..Wanted::default() };
        match self.read(Target::Path(RULES_PATH.into()), start).await {
            Ok(view) => Ok(Rules::parse(&view.lines.text)),
            Err(Error { code: Code::NotFound | Code::Invalid | Code::TooLarge, .. }) => {
                Ok(Default::default())
            }
            Err(error) => Err(error),
        }
    }

    /// Tells whoever has changed the rules of each line that has no effect. Nobody else would notice.
    pub(crate) async fn check_rules(&self, landed: &mut Landed) {
        let is_rules = |path: &RepoPath| path.as_bytes() == RULES_PATH.as_bytes();
        if landed.files.iter().any(|file| is_rules(&file.path) && !file.is_held())
            && let Ok((rules, faults)) = Box::pin(self.read_rules()).await
        {
            self.known.rules.set(rules);
            landed.left.extend(faults);
        }
    }
}

/// The files that a plan only adds to, and not by an entry.
fn unlisted(plan: &Plan) -> BTreeSet<FileId> {
    let plain = plan.draft.edits().filter(|edit| !edit.hunks().is_empty() && !edit.is_entry());
    plain.map(|edit| edit.file(EditId::default())).filter(|&file| plan.draft.only_inserts(file)).collect()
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
