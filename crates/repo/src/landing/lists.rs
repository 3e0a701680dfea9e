//! Reads `.ogvrules`, and makes entries of a plan's insertions into lists.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{RULE_PATHS, Target};
use ogv_core::{Code, EditId, Error, FileId, RepoPath, Result, Wanted};
use tokio::time::Instant;

use crate::rules::{ATTRIBUTES_BYTES, RULES_BYTES, Rules};
use crate::{Landed, Left, Plan, Snapshot};

/// How long a client goes by the rules that it has read, unless an insertion turns out to be stale.
const KNOWN: Duration = Duration::from_secs(60);
/// The same for one that is signed for another to send.
const FRESH: Duration = Duration::from_secs(2);
/// Nearly all files of rules have fewer.
const FIRST_LINES: u32 = 1024;

impl Plan {
    /// An undo or a bot puts lines back where they were, and has to hear if that has changed.
    pub(super) fn follows_rules(&self) -> bool {
        self.intent == crate::landing::plan::Intent::Change
    }
}

impl Snapshot {
    /// The repository's rules, as they were at most two seconds ago.
    #[ogv_core::boxed]
    pub async fn rules(&self) -> Result<Arc<Rules>> {
        self.rules_within(FRESH).await
    }

    async fn rules_within(&self, age: Duration) -> Result<Arc<Rules>> {
        match self.known.rules.within(age) {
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

    pub(crate) async fn know_fresh_rules(&self, plan: &Plan) -> Result<()> {
        self.know_rules_within(plan, FRESH).await
    }

    /// Only an insertion is worth fresh ones. Any other edit of lines goes by those of the last minute.
    async fn know_rules_within(&self, plan: &Plan, age: Duration) -> Result<()> {
        match plan.follows_rules() {
            true if plan.draft.depends_on_rules() => self.try_rules_within(age).await,
            true if plan.draft.partly_rewritten().next().is_some() => self.know_rules_for_edits().await,
            _ => Ok(()),
        }
    }

    /// For a caller that is about to change the lines of files. Every answer says whether there are rules to read.
    pub(crate) async fn know_rules_for_edits(&self) -> Result<()> {
        if self.calls.has_rules() { self.try_rules_within(KNOWN).await } else { Ok(()) }
    }

    /// If the rules are out of reach, it goes by those that it read last. At worst an edit then lands as in any other file.
    async fn try_rules_within(&self, age: Duration) -> Result<()> {
        let failed_at = &self.known.rules.failed_at;
        let has_just_failed = failed_at.lock().is_some_and(|it| it.elapsed() < FRESH);
        if !has_just_failed && self.known.rules.within(age).is_none() {
            match Box::pin(self.rules_within(age)).await {
                Err(error) if error.retryable() => *failed_at.lock() = Some(Instant::now()),
                read => _ = read?,
            }
        }
        Ok(())
    }

    /// Makes entries of a plan's insertions in lists, by the rules that this session read last.
    pub(crate) fn enter_lists(&self, plan: &mut Plan) -> Result<()> {
        let rules = self.known.rules.last().filter(|_| plan.follows_rules());
        rules.map_or(Ok(()), |rules| plan.draft.enter_lists(|path| rules.keeps_all(path)))
    }

    /// Reads each list in which a plan has an entry between two lines, and has that follow them. If the lists are out
    /// of reach, the entries land as they were made.
    pub(crate) async fn place_entries(&self, plan: &mut Plan) -> Result<()> {
        let lists = Vec::from_iter(plan.views.values().filter(|it| plan.draft.enters_between_lines(it.file)));
        if lists.is_empty() {
            return Ok(());
        }
        let reads = lists.iter().map(|it| (Target::File(it.file), Wanted::default())).collect();
        match Box::pin(self.live().read_all(reads)).await {
            Err(error) if error.retryable() || matches!(error.code, Code::NotFound | Code::TooLarge) => {}
            now => lists.iter().zip(now?).for_each(|(then, now)| plan.draft.follow_neighbours(then, &now)),
        }
        Ok(())
    }

    /// Whether the plan has an insertion of which a rule that this session has not read yet would make an entry.
    pub(crate) fn may_miss_a_rule(&self, plan: &Plan) -> bool {
        plan.follows_rules() && !unlisted(plan).is_empty()
    }

    /// Reads the rules again, and gives the files in which that has made entries.
    pub(crate) async fn enter_new_lists(&self, plan: &mut Plan) -> Result<BTreeSet<FileId>> {
        let before = unlisted(plan);
        self.know_rules_within(plan, Duration::ZERO).await?;
        self.enter_lists(plan)?;
        Ok(&before - &unlisted(plan))
    }

    #[ogv_core::boxed]
    pub async fn read_rules(&self) -> Result<(Rules, Vec<Left>)> {
        let reads = RULE_PATHS.map(|path| (Target::Path(path.into()), lines(0..FIRST_LINES)));
        let mut texts = Vec::new();
        for (read, most) in
            self.read_each(reads.into()).await?.into_iter().zip([ATTRIBUTES_BYTES, RULES_BYTES])
        {
            texts.push(match read {
                Ok(view) if view.total_lines <= FIRST_LINES => view.lines.text,
                Ok(view) => self.start_of(view.file, most).await?,
                Err(Error { code: Code::NotFound | Code::Invalid | Code::TooLarge, .. }) => Bytes::new(),
                Err(error) => return Err(error),
            });
        }
        Ok(Rules::of(&texts[0], &texts[1]))
    }

    /// A file's first lines, until they have more than so many `bytes`. A node reads these for each draft.
    async fn start_of(&self, file: FileId, bytes: usize) -> Result<Bytes> {
        let (exact, mut text, mut next) = (self.snapshot().await?, Vec::new(), 0..FIRST_LINES);
        loop {
            let view = exact.read(Target::File(file), lines(next.clone())).await?;
            text.extend_from_slice(&view.lines.text);
            if text.len() > bytes || next.end >= view.total_lines {
                return Ok(text.into());
            }
            let enough = (bytes - text.len()) * next.end as usize / text.len().max(1);
            next = next.end..next.end + next.end.min(enough as u32 + 1);
        }
    }

    /// Tells whoever has changed the rules of each line that has no effect. Nobody else would notice.
    pub(crate) async fn check_rules(&self, landed: &mut Landed) {
        let is_rules = |path: &RepoPath| RULE_PATHS.map(str::as_bytes).contains(&path.as_bytes());
        if landed.files.iter().any(|file| is_rules(&file.path) && !file.is_held())
            && let Ok((rules, faults)) = Box::pin(self.read_rules()).await
        {
            self.known.rules.set(rules);
            landed.left.extend(faults);
        }
        self.tell_of_generated(landed);
    }
}

fn lines(range: std::ops::Range<u32>) -> Wanted {
    Wanted { lines: Some(range), ..Wanted::default() }
}

/// The files that a plan only adds to, and not by an entry.
fn unlisted(plan: &Plan) -> BTreeSet<FileId> {
    let plain = plan.draft.edits().filter(|edit| !edit.hunks().is_empty() && !edit.is_entry());
    plain.map(|edit| edit.file(EditId::default())).filter(|&file| plan.draft.only_inserts(file)).collect()
}
