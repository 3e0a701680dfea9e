//! A bot that decides routine conflicts, by a rule for each path, and leaves the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use ogv_core::api::{ConflictFilter, Notices, Subject, Target};
use ogv_core::{ConflictKind, Contender, EditId, Error, Fate, FileId, FileView, RepoPath, Result, TrackKind};
use ogv_core::{SourceIx, Wanted, WantedConflicts};
use ogv_edit::{Decision, Routine, is_routine_attempt, is_written_merge, lines_needed};
use ogv_transport::PARALLEL;
use tokio::sync::Semaphore;

use crate::deciding::decide::{merge_with, sides_to_merge};
use crate::deciding::remedy::{Remedy, Rule, Tool};
use crate::{Client, Landed, Plan, Stream};

/// Marks a bot's operations, which any bot may drop once they have lost.
const LABEL: (&str, &str) = ("resolved-by", "ogv");
/// The files for which a session remembers where their conflicts were.
const REMEMBERED: usize = 4096;

/// What one look at the repository came to.
#[derive(Debug, Default)]
pub struct Round {
    /// One operation for each file in which something was decided.
    pub landed: Vec<(RepoPath, Landed)>,
    /// Files that could not be read or decided, and why.
    pub failed: Vec<(RepoPath, Error)>,
    /// Files that changed while they were decided, so that nothing was saved. A later round tries them again.
    pub overtaken: Vec<RepoPath>,
    /// Conflicts that were open when the bot last listed them, under any rule or none.
    pub open: u64,
}

/// The bot behind `ogv resolve`. It decides routine conflicts by rules, and leaves the rest.
pub struct Resolver {
    client: Client,
    rules: Vec<Rule>,
    /// Of conflicts that have opened since the last listing.
    news: Option<Stream<Notices>>,
    /// Files that may have more to decide, whatever the news.
    unfinished: BTreeMap<FileId, RepoPath>,
    /// A merge tool may take any time, so its job outlasts a round. Those of other rules do not.
    jobs: FuturesUnordered<BoxFuture<'static, Job>>,
    /// The files of those jobs, and whether each runs a tool.
    busy: BTreeMap<FileId, bool>,
    /// For each rule, so that one whose tool hangs takes no other's turns.
    turns: Vec<Arc<Semaphore>>,
    open: u64,
}

type Job = (FileId, RepoPath, Result<Option<Landed>>);

/// How one file's conflicts are decided.
#[derive(Clone)]
enum Means {
    Routine(Routine),
    Tool(Tool),
}

impl Resolver {
    /// The first rule that matches a path applies, and also any [`Remedy::Once`] that does.
    pub fn new(client: &Client, rules: Vec<Rule>) -> Self {
        let turns = rules.iter().map(|_| Arc::new(Semaphore::new(PARALLEL))).collect();
        let (unfinished, jobs, busy) = Default::default();
        Self { client: client.as_bot(), rules, news: None, unfinished, jobs, busy, turns, open: 0 }
    }

    /// Lists the open conflicts, and decides what it can of them.
    #[ogv_core::boxed]
    pub async fn round(&mut self) -> Result<Round> {
        let files = self.list().await?;
        Ok(self.decide(files, true).await)
    }

    async fn list(&mut self) -> Result<BTreeMap<FileId, RepoPath>> {
        let (exact, mut files, mut open) = (self.client.snapshot().await?, BTreeMap::new(), 0);
        let mut conflicts = exact.open_conflicts(ConflictFilter::default());
        while let Some(conflict) = conflicts.try_next().await? {
            open += 1;
            files.extend(conflict.files.into_iter().take(1).map(|view| (view.file, view.last_entry.path)));
        }
        (self.news, self.open) =
            (Some(self.client.notices(Subject::Scope(RepoPath::default()), exact.token())), open);
        Ok(files)
    }

    /// Waits until a conflict opens where a rule applies, and decides what it can there. The first lists those that are
    /// open. It does not wait for merge tools: each ends a later round.
    #[ogv_core::boxed]
    pub async fn next_round(&mut self) -> Result<Round> {
        let mut files =
            BTreeMap::from_iter(self.unfinished.extract_if(.., |it, _| !self.busy.contains_key(it)));
        while let Some(news) = &mut self.news {
            let heard = match files.is_empty() {
                true => tokio::select! {
                    biased;
                    Some(job) = self.jobs.next() => {
                        let mut round = Round { open: self.open, ..Round::default() };
                        self.finish(job, &mut round);
                        return Ok(round);
                    }
                    heard = news.next() => Some(heard),
                },
                false => news.next().now_or_never(),
            };
            match heard {
                None => return Ok(self.decide(files, false).await),
                Some(Some(Ok(heard))) if heard.is_complete => {
                    let opened = heard.notices.into_iter().filter(|it| matches!(it.fate, Fate::Open(_)));
                    let ruled = opened.filter(|it| self.rules.iter().any(|rule| rule.matches(&it.path)));
                    files.extend(ruled.map(|it| (it.file, it.path)));
                }
                Some(_) => self.news = None,
            }
        }
        let files = self.list().await?;
        Ok(self.decide(files, false).await)
    }

    async fn decide(&mut self, files: BTreeMap<FileId, RepoPath>, waits_for_tools: bool) -> Round {
        files.into_iter().for_each(|(file, path)| self.begin(file, path));
        let mut round = Round { open: self.open, ..Round::default() };
        while self.busy.values().any(|has_tool| waits_for_tools || !has_tool)
            && let Some(job) = self.jobs.next().await
        {
            self.finish(job, &mut round);
        }
        round
    }

    fn begin(&mut self, file: FileId, path: RepoPath) {
        if self.busy.contains_key(&file) {
            self.unfinished.insert(file, path);
            return;
        }
        let matching = Vec::from_iter(self.rules.iter().zip(&self.turns).filter(|(it, _)| it.matches(&path)));
        let is_once = |(rule, _): &&(&Rule, _)| matches!(rule.remedy, Remedy::Once);
        let rules = [matching.iter().find(is_once), matching.iter().find(|it| !is_once(it))];
        let Some((_, turns)) = rules.iter().flatten().last() else { return };
        let means = Vec::from_iter(rules.iter().flatten().map(|(rule, _)| match &rule.remedy {
            Remedy::All => Means::Routine(Routine::All),
            Remedy::Merge(grain) => Means::Routine(Routine::Merge(*grain)),
            Remedy::Tool(tool) => Means::Tool(tool.clone()),
            Remedy::Once => Means::Routine(Routine::Once),
        }));
        self.busy.insert(file, means.iter().any(|it| matches!(it, Means::Tool(_))));
        let (client, turns) = (self.client.clone(), Arc::clone(turns));
        self.jobs.push(Box::pin(async move {
            let _turn = turns.acquire().await;
            (file, path, client.resolve_file(file, &means).await)
        }));
    }

    fn finish(&mut self, (file, path, outcome): Job, round: &mut Round) {
        self.busy.remove(&file);
        if outcome.as_ref().map_or_else(Error::retryable, Option::is_some) {
            self.unfinished.insert(file, path.clone());
        }
        match outcome {
            Ok(Some(landed)) if landed.saved => round.landed.push((path, landed)),
            Ok(Some(_)) => round.overtaken.push(path),
            Ok(None) => {}
            Err(error) => round.failed.push((path, error)),
        }
    }
}

impl Client {
    fn as_bot(&self) -> Client {
        let mut labels = (*self.labels).clone();
        labels.insert(LABEL.0.into(), LABEL.1.into());
        self.live().with_labels(labels)
    }

    async fn resolve_file(&self, file: FileId, means: &[Means]) -> Result<Option<Landed>> {
        let view = self.read_contested(file, means.iter().any(|it| matches!(it, Means::Tool(_)))).await?;
        self.know_rules_for_edits().await?;
        // A tool may generate it again, and a change that two have made is kept as it is.
        let blends = |means: &&Means| matches!(means, Means::Routine(Routine::All | Routine::Merge(_)));
        let means = means.iter().filter(|it| !blends(it) || !self.is_generated(&view.last_entry.path));
        let means = Vec::from_iter(means);
        let mut draft = self.draft_for([&view]).await?;
        draft.findings.undos =
            self.undos_among(BTreeSet::from_iter(ogv_edit::may_be_lost_undos(&view))).await?;
        draft.note_waiting(&view);
        draft.findings.replaces = self.replaces_in(&[&view]).await?;
        draft.give_up_all(&view, self.lost_by_bots(&view).await?);
        let spared = self.entries_of_held_changes(&view).await?;
        // One that cannot be merged stays open, and one that touches another's lines waits a round.
        let mut tasks = Vec::new();
        means
            .into_iter()
            .for_each(|means| tasks.extend(view.conflicts.iter().map(|conflict| (means, conflict))));
        for (means, conflict) in tasks {
            match means {
                Means::Routine(routine) => _ = draft.resolve_sparing(&view, conflict, *routine, &spared),
                // A tool's answer is the whole file, so there is room for one in a round.
                Means::Tool(tool)
                    if draft.is_empty()
                        && view.entry.is_some()
                        && conflict.kind == ConflictKind::Contended(TrackKind::Content)
                        && !conflict.contenders.iter().any(|each| is_written_merge(&view, each)) =>
                {
                    if let Ok(sides) = sides_to_merge(&draft, &view, conflict)
                        && let Some(merged) = merge_with(tool, &view, conflict, sides).await?
                    {
                        _ = draft.decide(&view, &[], conflict.id, &Decision::File(merged));
                    }
                }
                Means::Tool(_) => {}
            }
        }
        if draft.is_empty() {
            return Ok(None);
        }
        let plan = Plan::routine(draft);
        self.land(plan, &format!("Resolve conflicts in {}", view.last_entry.path)).await.map(Some)
    }

    /// With all its conflicts, and its lines from the first that they reach. So a growing log is not read from its start.
    async fn read_contested(&self, file: FileId, is_whole: bool) -> Result<FileView> {
        let mut from = self.session.lists.lock().get(&file).copied().filter(|_| !is_whole).unwrap_or(0);
        loop {
            let wanted =
                Wanted { lines: Some(from..u32::MAX), conflicts: WantedConflicts::All, fates: Vec::new() };
            let view = self.read(Target::File(file), wanted).await?;
            let needed = lines_needed(&view);
            if view.first_line <= needed.start || needed.is_empty() && view.conflicts.is_empty() {
                let mut lists = self.session.lists.lock();
                if lists.len() >= REMEMBERED {
                    lists.clear();
                }
                lists.insert(file, if view.conflicts.is_empty() { from } else { needed.start });
                return Ok(view);
            }
            from = needed.start.saturating_sub(view.total_lines - needed.start).min(from.saturating_sub(1));
        }
    }

    /// The loose edits of changes of format 2 that are not published. To keep one would put part of its change in the tree.
    async fn entries_of_held_changes(&self, view: &FileView) -> Result<BTreeSet<SourceIx>> {
        let conflicts = view.conflicts.iter().filter(|it| it.kind.track().is_none());
        let waiting =
            Vec::from_iter(conflicts.flat_map(|it| &it.contenders).filter(|it| !it.in_tree && !it.claimed));
        let op_of = |each: &Contender| view.source(each.source).edit.op;
        let mut held = BTreeSet::new();
        for (op, signed) in self.by_id(waiting.iter().map(|each| op_of(each)).collect()).await? {
            if signed.op.is_claimed() && self.published_claims([op].into()).await?.is_empty() {
                held.insert(op);
            }
        }
        Ok(waiting.into_iter().filter(|each| held.contains(&op_of(each))).map(|each| each.source).collect())
    }

    /// Held decisions that a rule would not drop by itself, and that hold nothing but a bot's own work.
    async fn lost_by_bots(&self, view: &FileView) -> Result<Vec<EditId>> {
        let held = view
            .conflicts
            .iter()
            .flat_map(|conflict| &conflict.contenders)
            .filter(|each| !each.in_tree && !each.claimed);
        let attempts = held.filter(|each| !each.settles.is_empty() && !is_routine_attempt(view, each));
        let mut edits = Vec::from_iter(attempts.map(|each| view.source(each.source).edit));
        let operations = self.by_id(BTreeSet::from_iter(edits.iter().map(|edit| edit.op))).await?;
        edits.retain(|edit| operations[&edit.op].op.labels.contains_key(LABEL.0));
        Ok(edits)
    }
}
