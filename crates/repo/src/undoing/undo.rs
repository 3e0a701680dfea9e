//! Taking back one operation, one author's or one run's. This chooses them, and reads what the [planner](Planner) needs.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{Filter, OpKind, Summary, Whose};
use ogv_core::{
    Body, Code, Edit, Fate, FileId, FileView, Format, Kind, Level, OpId, RepoPath, Result, Signed, fail,
};
use ogv_edit::{Draft, Left, UNDO_KIND, UNDO_LABEL, needs_operations};
use serde::Serialize;

use crate::files::files_of;
use crate::history::moment::stamp_of;
use crate::landing::operations::{Whole, id_of};
use crate::undoing::later_work::Undos;
use crate::undoing::planner::{Chosen, Planner, settler};
use crate::{Client, Landed, Plan};

/// Files, and operations, that are in memory at once.
const BATCH: usize = 2048;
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
        let operations = self.by_id(draft.to_count()).await?;
        draft.name_lookalikes(&operations);
        Ok(())
    }

    /// What an undo has to leave, a row for each.
    pub(crate) async fn listing(&self, draft: &Draft) -> Result<String> {
        let left = self.accounted(&draft.account).await?.left;
        Ok(left.iter().take(LISTED).map(|it| format!("\n  {}: {}", it.path, it.reason)).collect())
    }

    /// Format 1 applied a stale edit even to a deleted file, and its undos do not say what they made of that.
    async fn refuse_old_redos(&self, view: &FileView, chosen: &[OpId], undos: &Undos) -> Result<()> {
        let mut pairs = view.trace.iter().flat_map(|trace| trace.names.windows(2));
        let is_restored = pairs.any(|it| it[0].deletes && !it[1].deletes);
        let redone =
            self.by_id(chosen.iter().copied().filter(|&op| is_restored && undos.has(op)).collect()).await?;
        if let Some(old) = redone.values().find(|it| it.op.format == Format::One) {
            fail!(
                Invalid, "{} is an undo from feature level 0, which cannot be undone in {:?}, a restored file", old.id.short(), view.last_entry.path;
                "name its other paths, and take that file's lines from `ogv log -p`"
            );
        }
        Ok(())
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
        let mut plan = self.undoing(chosen, paths, what).await?;
        plan.draft.account.left.extend(merged.left.into_iter().map(|(_, left)| (left, None)));
        self.name_lookalikes(&mut plan.draft).await?;
        Ok(plan)
    }

    async fn choose_logged(&self, summaries: Vec<Summary>, with_merges: bool) -> Result<Chosen> {
        let mut chosen = Chosen::default();
        // One that edits a single file needs no closer look.
        let (plain, others): (Vec<_>, Vec<_>) =
            summaries.into_iter().partition(|it| it.kind == OpKind::Edits && it.files.len() == 1);
        let (mut rest, mut size) = (&others[..], BATCH / 8);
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
        let (mut planner, mut unmet) =
            (Planner::new(chosen, client.undos_since(since).await?), paths.to_vec());
        let files = Vec::from_iter(planner.chosen.files.keys().copied());
        planner.start(client.copies_of(&planner.undos, &planner.chosen.ops, &files).await?);
        while let Some(reads) = planner.next_batch(BATCH) {
            let mut views = client.within(client.traces(reads).await?, paths, since, &mut unmet).await?;
            planner.sift(&mut views);
            let leftovers = Box::pin(client.plan_files(&mut planner, &views)).await?;
            Box::pin(client.follow_work(&mut planner, &views, leftovers)).await?;
            if planner.end_batch() {
                let Planner { draft, unsettled, chosen, undos, .. } = &mut planner;
                let owed = client.hold_the_owed(draft, unsettled, &chosen.ops, undos).await?;
                planner.spare(owed);
            }
            planner.start_again_if_outdated();
        }
        if let Some(path) = unmet.first() {
            fail!(
                Invalid, "{path:?} is not the path of anything that {what} changed";
                "check the path, and undo one operation at a time"
            );
        }
        planner.reopen_paths();
        client.contest_paths(&mut planner.draft, &planner.over_paths).await?;
        client.leave_the_blocked(&mut planner.draft, &planner.in_place).await?;
        planner.spare_unreturned();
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

    /// Has some files planned, with their histories. Gives the operations that have to go too.
    async fn plan_files(&self, planner: &mut Planner, views: &[FileView]) -> Result<BTreeSet<OpId>> {
        let mut fuller = self.with_histories(views, &planner.chosen.ops, &planner.undos).await?;
        fuller.iter_mut().for_each(|(view, _)| planner.complete(view));
        let needed = fuller.iter().flat_map(|(view, _)| needs_operations(view, &planner.chosen.ops));
        let mut operations = self.with_claims(self.by_id(needed.collect()).await?).await?;
        while let lacking = ogv_edit::lacking_originals(&operations)
            && !lacking.is_empty()
        {
            operations.extend(self.by_id(lacking).await?);
        }
        let mut leftovers = BTreeSet::new();
        for (view, earlier) in &fuller {
            self.refuse_old_redos(view, &planner.chosen.files[&view.file], &planner.undos).await?;
            leftovers.extend(planner.plan_file(view, earlier, &operations)?);
        }
        Ok(leftovers)
    }

    /// Tells a planner where decisions and undos have taken the chosen work of some files.
    async fn follow_work(
        &self,
        planner: &mut Planner,
        views: &[FileView],
        leftovers: BTreeSet<OpId>,
    ) -> Result<()> {
        let mut placers = Vec::new();
        for view in views {
            for taken in self.taken_elsewhere(view, &planner.chosen.ops).await? {
                if planner.follow_taken(view.file, &taken)
                    && let Some(traced) = self.traces(vec![(view.file, taken.2.clone(), true)]).await?.pop()
                {
                    planner.join(traced, taken);
                }
            }
            placers.extend(Box::pin(self.placers(view)).await?);
        }
        let dropped = views.iter().filter(|view| settler(view).is_some());
        let dropped = BTreeSet::from_iter(dropped.map(|view| view.last_entry.path.clone()));
        let occupants = self.occupants(dropped.clone(), &BTreeSet::new(), 1).await?.into_iter();
        occupants.filter(|(_, path)| dropped.contains(path)).for_each(|(file, _)| planner.look_at(file));
        let takers = planner.takers(views, placers);
        self.by_id(leftovers).await?.values().for_each(|signed| planner.add_leftover(signed));
        self.by_id(takers).await?.values().for_each(|signed| planner.follow(signed));
        Ok(())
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

    /// The decisions that took `chosen` edits of a deleted file. Each comes with the file that it had been joined to, and
    /// all the operations that it took there.
    async fn taken_elsewhere(
        &self,
        view: &FileView,
        chosen: &ogv_edit::Undone,
    ) -> Result<Vec<(FileId, OpId, Vec<OpId>)>> {
        let fates = view.fates.iter().filter(|_| view.entry.is_none());
        let settlers =
            fates.filter_map(|(_, fate)| if let Fate::Settled(by) = fate { Some(by.op) } else { None });
        let mut found = Vec::new();
        for (id, decision) in self.by_id(settlers.collect()).await? {
            let taking = decision.op.edits().iter().filter(|edit| edit.keeps() == [view.file.0; 2]);
            let taken = Vec::from_iter(taking.flat_map(Edit::settles));
            // The change may have edited the other file too, and others' edits may have waited with it there.
            let taken_in = |file: FileId| {
                let there = files_of(&decision).zip(decision.op.edits()).filter(|(it, _)| *it == file);
                there
                    .flat_map(|(_, edit)| edit.settles())
                    .chain(taken.iter().copied())
                    .map(|it| it.op)
                    .collect()
            };
            if taken.iter().any(|edit| chosen.contains_key(&edit.op)) {
                found.extend(
                    (&self.carriers(view).await? & &decision.op.files(id))
                        .into_iter()
                        .map(|file| (file, id, taken_in(file))),
                );
            }
        }
        Ok(found)
    }

    /// Leaves each file whose old path another has taken where it is, rather than have the whole undo held for it.
    /// The files that are `in_place` have a path, so their lines can be taken back there.
    async fn leave_the_blocked(&self, draft: &mut Draft, in_place: &BTreeSet<FileId>) -> Result<()> {
        loop {
            let names = draft.edits().filter(|edit| matches!(edit, Edit::Name { change: Some(_), .. }));
            let names = BTreeMap::from_iter(names.map(|edit| {
                (
                    edit.file(Default::default()),
                    edit.entry().filter(|it| !it.is_note()).map(|it| it.path.clone()),
                )
            }));
            let mut wanted = BTreeMap::<RepoPath, Vec<FileId>>::new();
            for (file, path) in names.iter().filter(|(file, _)| !draft.tolerant.contains(file)) {
                path.iter().for_each(|path| wanted.entry(path.clone()).or_default().push(*file));
            }
            let contending = Vec::from_iter(draft.contending().map(|(file, path)| (file, path.clone())));
            let asked = wanted.keys().chain(contending.iter().map(|(_, path)| path)).cloned().collect();
            let held = self.occupants(asked, &names.keys().copied().collect(), 1).await?;
            let above = BTreeSet::from_iter(
                held.iter()
                    .flat_map(|(_, path)| path.directories())
                    .chain(wanted.keys().flat_map(RepoPath::directories)),
            );
            let held = BTreeSet::from_iter(held.into_iter().map(|(_, path)| path));
            let mut blocked = Vec::new();
            for (path, files) in &wanted {
                let is_taken = above.contains(path)
                    || path.directories().chain([path.clone()]).any(|it| held.contains(&it));
                blocked.extend(files.iter().skip(usize::from(!is_taken)).map(|file| (*file, path.clone())));
            }
            // A tolerant file waits for a taken path. But beneath another file it would win, and push that out.
            if blocked.is_empty() {
                let is_file = |path: RepoPath| held.contains(&path) || wanted.contains_key(&path);
                blocked.extend(contending.into_iter().filter(|(_, path)| path.directories().any(is_file)));
            }
            if blocked.is_empty() {
                return Ok(());
            }
            for (file, path) in blocked {
                draft.undoing.outdone.insert(file);
                if !(in_place.contains(&file) && draft.stay(file)) {
                    draft.forget(file);
                    draft.undoing.targets.remove(&file);
                }
                draft
                    .account
                    .left
                    .push((Left { path, line: None, reason: "another file has that path now".into() }, None));
            }
        }
    }

    /// Some operations, and for each part among them a claim that lists it.
    pub(crate) async fn with_claims(
        &self,
        mut operations: BTreeMap<OpId, Signed>,
    ) -> Result<BTreeMap<OpId, Signed>> {
        let is_part = |it: &&Signed| matches!(it.op.body, Body::Part(_));
        let mut parts = BTreeSet::from_iter(operations.values().filter(is_part).map(|it| it.id));
        while let Some(part) = parts.pop_first() {
            let head = self.operation(self.whole_of(part).await?).await?;
            crate::landing::operations::parts_of(&head).iter().for_each(|listed| _ = parts.remove(listed));
            operations.insert(head.id, head);
        }
        Ok(operations)
    }

    /// The files that are within `paths`, or have been at some time `since`. With no paths, all of them.
    /// It takes each path that has a file out of `unmet`.
    async fn within(
        &self,
        mut views: Vec<FileView>,
        paths: &[RepoPath],
        since: u64,
        unmet: &mut Vec<RepoPath>,
    ) -> Result<Vec<FileView>> {
        let is_within = |path: &RepoPath| paths.is_empty() || paths.iter().any(|it| path.is_within(it));
        let inside = views.iter().filter(|view| is_within(&view.last_entry.path));
        let mut inside = BTreeSet::from_iter(inside.map(|view| view.file));
        unmet.retain(|path| !views.iter().any(|view| view.last_entry.path.is_within(path)));
        let renamed = views.iter().filter(|view| view.source(view.named_by).stamp >= since);
        let renamed = renamed.filter(|view| !unmet.is_empty() || !inside.contains(&view.file));
        let mut namings = Vec::from_iter(renamed.map(|view| (view.file, view.source(view.named_by).edit)));
        while !namings.is_empty() {
            let operations = self.by_id(namings.iter().map(|(_, edit)| edit.op).collect()).await?;
            for (file, id) in std::mem::take(&mut namings) {
                let op = &operations[&id.op].op;
                let edit = op.edits().get(id.index as usize);
                if let Some(entry) = edit.and_then(Edit::entry).filter(|it| is_within(&it.path)) {
                    inside.insert(file);
                    unmet.retain(|path| !entry.path.is_within(path));
                }
                if let Some(Edit::Name { change: Some(change), .. }) = edit.filter(|_| op.stamp >= since) {
                    namings.push((file, change.spends));
                }
            }
        }
        views.retain(|view| inside.contains(&view.file));
        Ok(views)
    }
}

/// Whether an undo would take a change out of one file, and leave it in another because of later work.
fn splits(change: &Whole, undo: &Draft) -> bool {
    let files =
        BTreeSet::from_iter(change.operations.iter().filter(|it| it.op.is_claimed()).flat_map(files_of));
    let is_apart = |file: FileId| undo.undoing.outdone.iter().any(|other| *other != file);
    files.len() > 1 && undo.files().any(is_apart)
}
