//! A bot that decides routine conflicts, by a rule for each path, and leaves the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use globset::{GlobBuilder, GlobMatcher};
use ogv_core::api::{Conflicted, Target};
use ogv_core::{Code, Conflict, ConflictKind, EditId, Error, FileId, FileView, Hash, RepoPath, Result};
use ogv_core::{TrackKind, Wanted, WantedConflicts, codec};
use ogv_edit::{
    Decision, Draft, Grain, Outgoing, TieWatch, Versions, edits_to_merge, is_written_merge, lines_needed,
    versions,
};
use ogv_transport::PARALLEL;

use crate::{Client, Landed};

/// Marks a bot's operations, which any bot may drop once they have lost.
const LABEL: (&str, &str) = ("resolved-by", "ogv");

/// Merges one file three ways, or gives `None` to leave the conflict open.
pub type Tool = Arc<dyn Fn(RepoPath, Versions) -> BoxFuture<'static, Result<Option<Bytes>>> + Send + Sync>;

#[derive(Clone)]
pub enum Remedy {
    /// Keeps every block.
    All,
    Merge(Grain),
    Tool(Tool),
}

#[derive(Clone)]
pub struct Rule {
    paths: GlobMatcher,
    remedy: Remedy,
}

impl Rule {
    /// A glob with no `/` matches a file's name in any directory; any other, its path from the root.
    pub fn new(glob: &str, remedy: Remedy) -> Result<Self> {
        let rooted =
            if glob.contains('/') { glob.trim_start_matches('/').into() } else { format!("**/{glob}") };
        match GlobBuilder::new(&rooted).literal_separator(true).build() {
            Ok(glob) => Ok(Self { paths: glob.compile_matcher(), remedy }),
            Err(cause) => Err(Error::new(Code::Invalid, format!("{glob:?} is not a glob: {}", cause.kind()))),
        }
    }
}

/// What one look at the repository came to.
#[derive(Debug, Default)]
pub struct Round {
    /// One operation for each file in which something was decided.
    pub landed: Vec<(RepoPath, Landed)>,
    /// Files that could not be read or decided, and why.
    pub failed: Vec<(RepoPath, Error)>,
    /// Conflicts that were open at the start, under any rule or none.
    pub open: u64,
}

pub struct Resolver {
    client: Client,
    rules: Vec<Rule>,
    /// Only of files that had conflicts in the last round.
    notes: BTreeMap<FileId, Notes>,
}

#[derive(Default)]
struct Notes {
    /// No conflict reached above this line, so a growing log need not be read from its start.
    first_line: u32,
    /// The state in which the file had nothing to decide. It is not tried again until that changes.
    given_up: Option<Hash>,
    ties: TieWatch,
}

impl Resolver {
    /// The first rule that matches a path applies.
    pub fn new(client: &Client, rules: Vec<Rule>) -> Self {
        let mut labels = (*client.labels).clone();
        labels.insert(LABEL.0.into(), LABEL.1.into());
        Self { client: client.live().with_labels(labels), rules, notes: BTreeMap::new() }
    }

    /// Decides what it can of the conflicts that are open now.
    pub async fn round(&mut self) -> Result<Round> {
        let mut outlines = self.client.contested(RepoPath::default(), None);
        let (mut round, mut jobs, mut before) =
            (Round::default(), Vec::new(), std::mem::take(&mut self.notes));
        while let Some(Conflicted { path, view }) = outlines.try_next().await? {
            round.open += u64::from(view.open_conflicts);
            let Some(rule) = self.rules.iter().find(|rule| rule.paths.is_match(path.to_string())) else {
                continue;
            };
            let (mut notes, state) = (before.remove(&view.file).unwrap_or_default(), state_of(&view));
            let job = Job { client: self.client.clone(), remedy: rule.remedy.clone(), path, file: view.file };
            let work = async move {
                let outcome =
                    if notes.given_up == Some(state) { Ok(None) } else { job.run(&mut notes).await };
                let hopeless = outcome.as_ref().map_or_else(|error| !error.retryable(), Option::is_none);
                notes.given_up = hopeless.then_some(state);
                (job, notes, outcome)
            };
            jobs.push(work.boxed());
        }
        let mut finished = stream::iter(jobs).buffer_unordered(PARALLEL);
        while let Some((Job { path, file, .. }, notes, outcome)) = finished.next().await {
            self.notes.insert(file, notes);
            match outcome {
                Ok(landed) => round.landed.extend(landed.map(|landed| (path, landed))),
                Err(error) => round.failed.push((path, error)),
            }
        }
        Ok(round)
    }
}

/// Changes whenever the file's conflicts or the text around them may have.
fn state_of(outline: &FileView) -> Hash {
    let edits = Vec::from_iter(outline.sources.iter().map(|source| source.edit));
    Hash::of(&codec::encode(&(edits, &outline.conflicts, outline.total_lines)))
}

/// One file, in one round.
struct Job {
    client: Client,
    remedy: Remedy,
    path: RepoPath,
    file: FileId,
}

impl Job {
    async fn run(&self, notes: &mut Notes) -> Result<Option<Landed>> {
        let view = self.read(notes).await?;
        let mut draft = Draft::new();
        for lost in self.lost_decisions(&view).await? {
            draft.give_up(&view, lost)?;
        }
        for conflict in
            view.conflicts.iter().filter(|it| it.kind == ConflictKind::Contended(TrackKind::Content))
        {
            let decision = match &self.remedy {
                Remedy::All => Some(Decision::All),
                Remedy::Merge(grain) => Some(Decision::Merge(*grain)),
                // A tool's answer is the whole file, so there is room for one in a round.
                Remedy::Tool(tool) if draft.is_empty() => {
                    self.ask(tool, &view, conflict).await?.map(Decision::File)
                }
                Remedy::Tool(_) => None,
            };
            // One that cannot be merged stays open, and one that touches another's lines waits a round.
            decision.map(|decision| draft.decide(&view, &[], conflict.id, &decision).ok());
        }
        if draft.is_empty() {
            return Ok(None);
        }
        if notes.ties.sees_tie(&view) {
            let (steps, about) =
                (2 + (self.client.chance() * 32.0) as usize, self.client.about("End a tie between regions"));
            let leap = self.client.signer().leap(&view, steps, &about)?;
            self.client.submit(leap.iter().map(Outgoing::submission).collect()).await?;
        }
        self.client.land(draft, &format!("Resolve conflicts in {}", self.path)).await.map(Some)
    }

    async fn read(&self, notes: &mut Notes) -> Result<FileView> {
        let mut from = if matches!(self.remedy, Remedy::Tool(_)) { 0 } else { notes.first_line };
        loop {
            let wanted =
                Wanted { lines: Some(from..u32::MAX), conflicts: WantedConflicts::All, fates: Vec::new() };
            let view = self.client.read(Target::File(self.file), wanted).await?;
            let needed = lines_needed(&view);
            if view.first_line <= needed.start {
                notes.first_line = needed.start;
                return Ok(view);
            }
            from = needed.start.saturating_sub(view.total_lines - needed.start).min(from.saturating_sub(1));
        }
    }

    /// Held decisions that a rule would not drop by itself, and that hold nothing but a bot's own work.
    async fn lost_decisions(&self, view: &FileView) -> Result<Vec<EditId>> {
        let attempts = view.conflicts.iter().flat_map(|conflict| &conflict.contenders).filter(|each| {
            let in_tools_way =
                matches!(self.remedy, Remedy::Tool(_)) && !each.in_tree && !each.settles.is_empty();
            in_tools_way || is_written_merge(each)
        });
        let mut edits = Vec::from_iter(attempts.map(|each| view.source(each.source).edit));
        let ops = Vec::from_iter(BTreeSet::from_iter(edits.iter().map(|edit| edit.op)));
        let signed = self.client.operations(&ops).await?.into_iter().map(|(signed, _)| signed);
        let by_bots =
            BTreeSet::from_iter(signed.filter(|it| it.op.labels.contains_key(LABEL.0)).map(|it| it.id));
        edits.retain(|edit| by_bots.contains(&edit.op));
        Ok(edits)
    }

    /// The file once the tool has merged in the held edits.
    async fn ask(&self, tool: &Tool, view: &FileView, conflict: &Conflict) -> Result<Option<Bytes>> {
        if conflict.contenders.iter().any(is_written_merge) {
            return Ok(None);
        }
        let mut ours = view.lines.text.clone();
        for edit in edits_to_merge(view, conflict.id)? {
            let Ok(versions) = versions(view, edit) else { return Ok(None) };
            let Some(merged) = tool(self.path.clone(), Versions { ours, ..versions }).await? else {
                return Ok(None);
            };
            ours = merged;
        }
        Ok(Some(ours))
    }
}
