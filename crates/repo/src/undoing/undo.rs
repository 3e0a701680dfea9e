//! Taking back one operation, one author's or one run's. This chooses them, and has the [planner](UndoPlanner) do the rest.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{Filter, OpKind, Summary, Whose};
use ogv_core::{Code, Edit, FileId, Kind, Level, OpId, RepoPath, Result, Signed, fail};
use ogv_edit::{Chosen, Draft, Facts, UNDO_KIND, UNDO_LABEL, UndoPlanner};
use serde::Serialize;

use crate::files::files_of;
use crate::history::moment::stamp_of;
use crate::landing::operations::{Whole, id_of};
use crate::{Client, Landed, Plan};

/// Operations that are in memory at once.
const BATCH: usize = 256;
/// What a refusal lists of what had to be left.
const LISTED: usize = 10;

/// Which operations to take back.
#[derive(Clone, Debug)]
pub enum Undone {
    /// A part of a large change stands for all of it.
    Operation(OpId),
    /// Every operation that passes this filter.
    Passing(Filter),
}

/// What to take back: an operation, or else all those of an author or with some labels.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Undo {
    /// The start of its id.
    pub op: Option<String>,
    /// A name, `SPONSOR/NAME` or a public key.
    pub author: Option<String>,
    /// Only the operations that have all of these labels.
    pub labels: BTreeMap<String, String>,
    /// With an author or labels: only those stamped from then on. An age such as `10m`, or a time with its zone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since: Option<String>,
    /// Only the files that are, or have been since those operations, within these. With none, all files.
    pub paths: Vec<RepoPath>,
}

impl Undo {
    /// The value of `paths` for a caller's list, if it gave one. An empty one must not stand for all files.
    pub fn only(paths: Option<Vec<RepoPath>>) -> Result<Vec<RepoPath>> {
        if paths.as_ref().is_some_and(Vec::is_empty) {
            fail!(Invalid, "`paths` is empty"; "leave it out to take back every path");
        }
        Ok(paths.unwrap_or_default())
    }
}

/// The last try of an undo with an age, if it is being repeated. The age counts from that. It must not choose the tries
/// themselves, since what they took back may be too old by now.
pub(crate) struct Tried(Option<Signed>);

impl Tried {
    /// Whether an operation is of that try, or of one before it.
    pub fn has(&self, author: OpId, stamp: u64, message: &str, labels: &BTreeMap<String, String>) -> bool {
        self.0.as_ref().is_some_and(|Signed { op, .. }| {
            (author, message, labels.get(UNDO_KIND.0)) == (op.author, &op.message, op.labels.get(UNDO_KIND.0))
                && stamp <= op.stamp
        })
    }
}

impl Client {
    /// What a repeat of `undo` has left to take back, after its first try has landed as `first`.
    #[ogv_core::boxed]
    pub async fn plan_rest_of(&self, undo: &Undo, first: OpId) -> Result<Plan> {
        let has_age = undo.since.as_ref().is_some_and(|it| it.parse::<jiff::Timestamp>().is_err());
        let tried = Tried(if has_age { Some(self.operation(first).await?) } else { None });
        Box::pin(self.snapshot().await?.plan_undo_after(undo, &tried)).await
    }

    /// The plan that takes back what is left of some operations, and lists what it has to leave. Everyone
    /// else's later work stays, and restored lines have their earlier authors.
    ///
    /// Unless the client reads at one cut, an undo by author or label fails rather than miss the operations
    /// of a group that is out of reach.
    #[ogv_core::boxed]
    pub async fn plan_undo(&self, undo: &Undo) -> Result<Plan> {
        self.plan_undo_after(undo, &Tried(None)).await
    }

    async fn plan_undo_after(&self, undo: &Undo, tried: &Tried) -> Result<Plan> {
        let Undo { op, author, labels, since, paths } = undo;
        match (op, author.is_some() || !labels.is_empty()) {
            (_, false) if since.is_some() => fail!(Invalid, "`since` goes with an author or labels"),
            (Some(prefix), false) => self.undoing_change(self.find(prefix).await?, paths).await,
            (None, true) => {
                let by = author.iter().map(|name| format!(" by {name}"));
                let with = labels.iter().map(|(key, value)| format!(" with {key}={value}"));
                let now = tried.0.as_ref().map_or(self.cluster().now(), |it| it.op.stamp);
                let from = since.as_deref().map(|text| stamp_of(text, now)).transpose()?;
                let (stamps, since) =
                    (from.map(|it| it..u64::MAX), since.iter().map(|it| format!(" since {it}")));
                let filter =
                    Filter { author: author.clone(), labels: labels.clone(), stamps, ..Filter::default() };
                let what = format!("the operations{}", String::from_iter(by.chain(with).chain(since)));
                self.undoing_passing(filter, tried, paths, &what).await
            }
            _ => fail!(Invalid, "an undo takes either an operation, or an author or labels"),
        }
    }

    /// Lands one change that takes back what is left of some operations.
    #[ogv_core::boxed]
    pub async fn undo(&self, undone: Undone, message: &str) -> Result<Landed> {
        let plan = match undone {
            Undone::Operation(op) => self.undoing_change(op, &[]).await?,
            Undone::Passing(filter) => {
                self.undoing_passing(filter, &Tried(None), &[], "some operations").await?
            }
        };
        self.land(plan, message).await
    }

    /// If the change is an undo that held others' changes again, those go too, but only if all else is as it was.
    /// It splits a change to several files only if `paths` ask for a part.
    async fn undoing_change(&self, op: OpId, paths: &[RepoPath]) -> Result<Plan> {
        if self.branch_name().is_some() {
            return Box::pin(self.undoing_on_branch(op, paths)).await;
        }
        let mut change = self.change_of(op).await?.share_of(op);
        if let Some(work) = change.operations.first().filter(|it| it.op.work().is_some()) {
            change = match Box::pin(self.undoing_merged(work, paths)).await? {
                Ok(part) => self.change_of(part).await?.share_of(part),
                Err(plan) => return Ok(plan),
            };
        }
        let with = async |mut chosen: Chosen| {
            change.operations.iter().for_each(|signed| chosen.add(signed, change.id));
            self.undoing(chosen, paths, &change.id.short()).await
        };
        let mut is_held = false;
        if let Some(first) = change.operations.iter().find(|it| it.id == change.id)
            && let Some(mark) = first.op.labels.get(UNDO_LABEL)
        {
            let labels = BTreeMap::from([(UNDO_LABEL.into(), mark.clone())]);
            let mut marked: Vec<Summary> =
                self.log(Filter { labels, ..Filter::default() }).try_collect().await?;
            marked.retain(|summary| summary.author == first.op.author);
            let is_own = |id| change.operations.iter().any(|it| it.id == id);
            let wide = marked.iter().filter(|it| it.files.len() > 1 && !is_own(it.id));
            let copies = BTreeSet::from_iter(wide.map(|it| it.id));
            let mut whole = with(self.choose_logged(marked, true).await?).await?;
            if whole.draft.account.left.is_empty() {
                self.name_lookalikes(&mut whole.draft).await?;
                return Ok(whole);
            }
            is_held = whole.draft.edits().flat_map(Edit::settles).any(|it| copies.contains(&it.op));
        }
        let mut plan = with(Chosen::default()).await?;
        if paths.is_empty()
            && (splits(&change, &plan.draft) || is_held && !plan.draft.account.left.is_empty())
        {
            let listed = self.listing(&plan.draft).await?;
            let first = if is_held { "decide it in its conflict" } else { "undo those later edits first" };
            fail!(
                Ambiguous, "this would take back only part of a change to several files:{listed}";
                "{first}, or take back the rest by naming paths, such as `.`"
            );
        }
        self.name_lookalikes(&mut plan.draft).await?;
        Ok(plan)
    }

    async fn name_lookalikes(&self, draft: &mut Draft) -> Result<()> {
        self.supplying(&mut Facts::default(), None, |facts| draft.name_lookalikes(facts)).await
    }

    /// What an undo has to leave, a row for each.
    pub(crate) async fn listing(&self, draft: &Draft) -> Result<String> {
        let left = self.accounted(&draft.account).await?.left;
        Ok(left.iter().take(LISTED).map(|it| format!("\n  {}: {}", it.path, it.reason)).collect())
    }

    async fn undoing_passing(
        &self,
        filter: Filter,
        tried: &Tried,
        paths: &[RepoPath],
        what: &str,
    ) -> Result<Plan> {
        if !self.is_exact() {
            self.everything().await?;
        }
        if self.branch_name().is_some() {
            return Box::pin(self.undoing_works(&filter, tried, paths, what)).await;
        }
        let (exact, has_labels) = (self.snapshot().await?, !filter.labels.is_empty());
        let mut merged = Box::pin(exact.merged_work(&filter)).await?;
        let mut logged = exact.passing_log(filter).await?;
        logged.retain(|it| !tried.has(it.author, it.stamp, &it.message, &it.labels));
        // A merge is the work of its branches' authors, and not of whoever has submitted them.
        let mut chosen = self.choose_logged(logged, false).await?;
        merged.parts.iter().for_each(|(part, merge)| chosen.add(part, *merge));
        // The log of a label lists its merges, so the caller may expect them to go.
        for (part, name) in &chosen.submitted {
            if has_labels && !chosen.ops.contains_key(part) && merged.left.iter().all(|it| it.0 != *part) {
                let left =
                    Box::pin(exact.left_merged(*part, name, "has the label only on its merge")).await?;
                merged.left.extend(left.map(|it| (*part, it)));
            }
        }
        if let (true, Some((_, left))) = (chosen.files.is_empty(), merged.left.first()) {
            fail!(Ambiguous, "nothing was undone: {}", left.reason; "or undo its works one at a time");
        }
        let merges = BTreeSet::from_iter(merged.parts.iter().map(|(_, merge)| merge.short().to_string()));
        let mut plan = self.undoing(chosen, paths, what).await?;
        // On a branch, an author's or a label's works are only that branch's own.
        if !merges.is_empty()
            && let Err(error) = Box::pin(self.refuse_the_forbidden(&plan)).await
        {
            let is_protected = error.hint.as_ref().is_some_and(|it| it.contains("--branch"));
            let hint = format!(
                "take back each merge on a branch, with `ogv undo OP --branch NAME`, and the rest here by naming its paths; the merges are {}",
                Vec::from_iter(merges).join(", ")
            );
            return Err(if is_protected { error.with_hint(hint) } else { error });
        }
        plan.draft.account.left.extend(merged.left.into_iter().map(|(_, left)| (left, None)));
        self.name_lookalikes(&mut plan.draft).await?;
        Ok(plan)
    }

    async fn choose_logged(&self, summaries: Vec<Summary>, with_merges: bool) -> Result<Chosen> {
        let mut chosen = Chosen::default();
        // One that edits a single file needs no closer look.
        let (plain, others): (Vec<_>, Vec<_>) =
            summaries.into_iter().partition(|it| it.kind == OpKind::Edits && it.files.len() == 1);
        let (mut rest, mut size) = (&others[..], BATCH);
        while !rest.is_empty() {
            let (batch, later) = rest.split_at(size.min(rest.len()));
            match self.choose_with_parts(&mut chosen, batch, with_merges).await {
                // A node may have no room for so many.
                Err(error) if error.code == Code::TooLarge && batch.len() > 1 => size = batch.len() / 2,
                outcome => rest = outcome.map(|()| later)?,
            }
        }
        for Summary { id, files, stamp, .. } in plain {
            chosen.add_stamp(stamp);
            if chosen.ops.insert(id, id).is_none() {
                chosen.add_file(files[0].0, id, false);
            }
        }
        Ok(chosen)
    }

    /// It adds nothing if it fails.
    async fn choose_with_parts(
        &self,
        chosen: &mut Chosen,
        batch: &[Summary],
        with_merges: bool,
    ) -> Result<()> {
        let mut heads = self.by_id(batch.iter().map(|summary| summary.id).collect()).await?;
        let submitted = if with_merges {
            Default::default()
        } else {
            Box::pin(self.leave_out_merges(&mut heads)).await?
        };
        let parts = heads.values().flat_map(|head| {
            crate::landing::operations::parts_of(head).into_iter().map(|it| (it, id_of(head)))
        });
        let wholes = BTreeMap::from_iter(parts);
        for signed in self.with_parts(heads.into_values()).await?.values() {
            let whole = wholes.get(&signed.id).copied().filter(|_| signed.op.claim().is_none());
            chosen.add(signed, whole.unwrap_or(id_of(signed)));
            chosen.ops.extend(whole.map(|whole| (signed.id, whole)));
        }
        chosen.submitted.extend(submitted);
        Ok(())
    }

    /// The operations of one person or agent, however many keys that has had, and never of two with one name.
    async fn passing_log(&self, filter: Filter) -> Result<Vec<Summary>> {
        let grants = match &filter.author {
            None => None,
            Some(who) => match self.who(who).await {
                Err(error) if error.code == Code::NotFound => Some(Vec::new()),
                found => Some(found?),
            },
        };
        let Some(grants) = grants else { return self.log(filter).try_collect().await };
        let (ids, vouched) = (BTreeSet::from_iter(grants.iter().map(|it| it.id)), filter.author.clone());
        let mut found = BTreeMap::new();
        for name in BTreeSet::from_iter(grants.iter().map(|it| it.grant.name.clone()).chain(vouched.clone()))
        {
            let mut log = self.log(Filter { author: Some(name), ..filter.clone() });
            while let Some(summary) = log.try_next().await? {
                // An import's own steps, such as its visits to tags, have no author in Git, and are nobody's work.
                let has = |label| summary.vouched.is_some() && summary.labels.contains_key(label);
                if has("git.import") && !has("git.email") || crate::history::logged::is_scaffold(&summary) {
                    continue;
                }
                // What an importer has vouched for is its author's work, and not the importer's.
                if summary
                    .vouched
                    .as_ref()
                    .map_or(ids.contains(&summary.author), |name| Some(name) == vouched.as_ref())
                {
                    found.insert(summary.id, summary);
                }
            }
        }
        let agent = grants
            .iter()
            .find(|it| it.grant.kind == Kind::Agent)
            .filter(|_| found.values().any(|it| it.vouched.is_some()));
        if let Some(agent) = agent {
            let (name, sponsor) = (&agent.grant.name, agent.sponsor.as_deref().unwrap_or_default());
            fail!(Ambiguous, "{name:?} is both an imported author and an agent"; "give {sponsor}/{name} for the agent");
        }
        Ok(found.into_values().collect())
    }

    async fn undoing(&self, chosen: Chosen, paths: &[RepoPath], what: &str) -> Result<Plan> {
        if chosen.files.is_empty() {
            fail!(NotFound, "no operation that changes a file was chosen"; "the log lists them");
        }
        let (client, since) = (self.snapshot().await?, chosen.since.unwrap_or_default());
        let mut planner = UndoPlanner::new(chosen, client.undos_since(since).await?, paths);
        client.supplying(&mut Facts::default(), None, |facts| planner.plan(facts)).await?;
        if let Some(path) = planner.unmet.first() {
            fail!(
                Invalid, "{path:?} is not the path of anything that {what} changed";
                "check the path, and undo one operation at a time"
            );
        }
        client.move_back(&mut planner.draft, &planner.returns).await?;
        let (mut draft, planned) = planner.finish();
        if draft.is_empty() {
            self.name_lookalikes(&mut draft).await?;
            let listed = self.listing(&draft).await?;
            fail!(Invalid, "nothing is left to undo: it was undone or replaced already{listed}"; "blame shows who has the lines now");
        }
        self.unmark_the_forbidden(&mut draft, &planned).await?;
        if draft.after_deletes > self.cluster().now()
            && let Some(own) = self.live().keys(Whose::Grant(self.signer().author)).await?.pop()
            && own.limits.has_expired(draft.after_deletes)
        {
            draft.after_deletes = 0;
        }
        draft.weigh(&client.by_id(draft.to_weigh(Level::SUPPORTED)).await?);
        let plan = Plan::undo(draft, format!("Undo {what}"));
        if plan.draft.all_edits().count() > plan.draft.edits().count() {
            Box::pin(self.refuse_the_forbidden(&plan)).await?;
        }
        Ok(plan)
    }

    /// A key takes back nothing in a file that it may not write, so it has no place to mark there.
    async fn unmark_the_forbidden(
        &self,
        draft: &mut Draft,
        paths: &BTreeMap<FileId, RepoPath>,
    ) -> Result<()> {
        let marked = draft.only_marked();
        if !marked.is_empty()
            && let Some(own) = self.live().keys(Whose::Grant(self.signer().author)).await?.pop()
        {
            let is_forbidden = |file: &FileId| paths.get(file).is_some_and(|it| !own.limits.may_write(it));
            for file in marked.into_iter().filter(is_forbidden) {
                draft.forget(file);
                draft.undoing.targets.remove(&file);
            }
        }
        Ok(())
    }
}

/// Whether an undo would take a change out of one file, and leave it in another because of later work.
fn splits(change: &Whole, undo: &Draft) -> bool {
    let files =
        BTreeSet::from_iter(change.operations.iter().filter(|it| it.op.is_claimed()).flat_map(files_of));
    let is_apart = |file: FileId| undo.undoing.outdone.iter().any(|other| *other != file);
    files.len() > 1 && undo.files().any(is_apart)
}
