//! `.ogvrules`: the lists in which every insertion is kept, with no bot.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::Target;
use ogv_core::{Code, Error, Level, RepoPath, Result, Wanted};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::plan::Notes;
use crate::report::{Conflict, Suggested};
use crate::{Client, Landed, Left, Remedy, Rule};

/// The tracked file, at the root.
pub const RULES_PATH: &str = ".ogvrules";
/// Every node compiles the rules, so it takes no more than so many, from so many bytes at the file's start.
const RULES: usize = 1000;
const RULES_BYTES: usize = 64 << 10;
/// How long a client goes by the rules that it has read.
const FRESH: Duration = Duration::from_secs(2);
/// How long an author waits for a node to keep a held entry.
const KEEPING: Duration = Duration::from_secs(2);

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
pub(crate) struct KnownRules(Mutex<Option<(Instant, Arc<Rules>)>>);

impl KnownRules {
    /// However old.
    pub fn last(&self) -> Option<Arc<Rules>> {
        self.0.lock().as_ref().map(|(_, rules)| rules.clone())
    }
}

impl Client {
    /// The repository's rules, as they were at most two seconds ago.
    pub async fn rules(&self) -> Result<Arc<Rules>> {
        let known = self.session.rules.0.lock().clone();
        if let Some((_, rules)) = known.filter(|(read, _)| read.elapsed() < FRESH) {
            return Ok(rules);
        }
        let rules = Arc::new(self.live().read_rules().await?.0);
        *self.session.rules.0.lock() = Some((Instant::now(), rules.clone()));
        Ok(rules)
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

    /// If all that is held of a change is entries in lists, a node is about to keep them. Waits for that, so
    /// that the author is not asked to decide. At level 0 nodes cannot sign, so it keeps them itself, and any that the
    /// change has displaced.
    pub(crate) async fn once_listed(&self, landed: Landed, notes: &Notes) -> Landed {
        let only_adds = |it: &Conflict| it.suggested == Suggested::All && it.kind.track().is_some();
        let is_left_to_clients = self.level() < Level::FORMAT_2;
        if !landed.held && !is_left_to_clients || landed.met.is_empty() || !landed.met.iter().all(only_adds) {
            return landed;
        }
        let kept = async {
            let rules = self.rules().await.ok()?;
            landed.met.iter().all(|it| rules.keeps_all(&it.path)).then_some(())?;
            let keeping = async {
                for view in landed.files.iter().map(|it| &it.view).filter(|_| is_left_to_clients) {
                    while self.decide_by_rules(view.file, &view.last_entry.path).await?.is_some() {}
                }
                self.wait_with(landed.op, notes).await
            };
            timeout(KEEPING, keeping).await.ok()?.ok()
        };
        match Box::pin(kept).await {
            Some(kept) => Landed { left: landed.left, ..kept },
            None => landed,
        }
    }

    /// Tells whoever has changed the rules of each line that has no effect. Nobody else would notice.
    pub(crate) async fn check_rules(&self, landed: &mut Landed) {
        let is_rules = |path: &RepoPath| path.as_bytes() == RULES_PATH.as_bytes();
        if landed.files.iter().any(|file| is_rules(&file.path) && !file.is_held())
            && let Ok((_, faults)) = Box::pin(self.read_rules()).await
        {
            landed.left.extend(faults);
        }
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
