//! Decisions, each on a conflict as its decider saw it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use ogv_core::api::{ConflictFilter, Target};
use ogv_core::{
    Code, Conflict, ConflictId, Edit, EditId, FileId, FileView, Lines, OpId, Proposal, RepoPath, Result,
    Side, Signed, Source, Wanted, WantedConflicts, fail,
};
use ogv_edit::predict::items;
use ogv_edit::{
    Case, Decision, Draft, Facts, Grain, Implied, Inquiry, Look, Versions, Why, edits_to_merge, held_name,
};

use crate::deciding::reading::{HOLDERS, Reading, open};
use crate::landing::landed::lacks_its_path;
use crate::landing::plan::{Deciding, Since};

use crate::{Client, Landed, Plan, Seen, Sight, Tool, Wish, rewritten};

/// How to close a conflict.
#[derive(Clone)]
pub enum Choice {
    /// Keeps one contender, and drops the others. Give its edit, the start of its operation's id, or its
    /// author's name. Either of the last two is refused if it fits two sides.
    Keep(String),
    /// Keeps every contender's lines, each block whole.
    All,
    /// Merges the contenders' changes, if they are to different lines or words.
    Merge(Grain),
    /// Records these bytes as the whole merged file.
    File(Bytes),
    /// As `File`, for a held change with several contested files. Its other files are taken as they are.
    Files(BTreeMap<RepoPath, Bytes>),
    /// Replaces text that stands once in the file. What the held contenders do elsewhere is taken as it is.
    Replace {
        /// The text to find.
        old: Bytes,
        /// What takes its place.
        new: Bytes,
    },
    /// Has a tool merge in each held edit.
    Tool(Tool),
    /// Drops every held contender, and leaves the tree as it is.
    Drop,
}

impl Client {
    /// Closes a conflict as it was seen. Contenders that came since stay open. If the decision no longer fits,
    /// nothing is saved, and [`Landed::saved`] is false.
    #[ogv_core::boxed]
    pub async fn choose(&self, seen: &Seen, choice: Choice, message: &str) -> Result<Landed> {
        if let Some(late) = self.still_closed(seen).await? {
            return Ok(late);
        }
        self.land(self.plan_decision(seen, choice).await?, message).await
    }

    /// What any decision would come to, if its conflict was closed when it was shown and is so now. A change may have been
    /// decided in only some of its files.
    async fn still_closed(&self, seen: &Seen) -> Result<Option<Landed>> {
        let is_alone = |it: &&Arc<Reading>| it.view.conflict(it.id).is_some_and(|it| it.change.is_none());
        let Some(reading) = seen.reading.as_ref().filter(|it| seen.was_closed && is_alone(it)) else {
            return Ok(None);
        };
        let file = reading.view.file;
        let mut landed = Box::pin(self.unsaved_beside(&[file], vec![(file, reading.id)])).await?;
        landed.files.iter_mut().for_each(|file| file.why = Some(Why::Decided));
        Ok(landed.conflicts.is_empty().then_some(landed))
    }

    /// The plan that [`Client::choose`] lands.
    #[ogv_core::boxed]
    pub async fn plan_decision(&self, seen: &Seen, choice: Choice) -> Result<Plan> {
        let mut plan = Plan::default();
        self.through(self.calls.finishing()).add_decision(&mut plan, seen, choice).await?;
        Ok(plan)
    }

    /// Adds a decision to a plan that does not change its files yet.
    #[ogv_core::boxed]
    pub async fn add_decision(&self, plan: &mut Plan, seen: &Seen, choice: Choice) -> Result<()> {
        if self.branch_name().is_some() {
            return Box::pin(self.decide_on_branch(plan, seen, choice)).await;
        }
        let reading = self.as_seen(seen).await?;
        self.remembering_for(&reading).add_decision_on(reading, plan, seen, choice).await
    }

    /// The same client, which fetches no operation that has come for this conflict before.
    fn remembering_for(&self, reading: &Reading) -> Client {
        self.through(self.calls.remembering(&reading.enclosed.operations))
    }

    async fn add_decision_on(
        &self,
        mut reading: Arc<Reading>,
        plan: &mut Plan,
        seen: &Seen,
        choice: Choice,
    ) -> Result<()> {
        let then = self.at(seen.token.clone());
        if let Choice::Tool(_) = choice {
            reading = then.unabridged(&reading, &Decision::All).await?.map_or(reading, Arc::new);
        }
        let (is_read, decision) = (matches!(choice, Choice::Tool(_)), self.decision(&reading, choice).await?);
        if !is_read {
            reading = then.unabridged(&reading, &decision).await?.map_or(reading, Arc::new);
        }
        if seen.sight < Sight::File {
            self.refuse_stale_merge(&reading, &decision, &seen.starts).await?;
        }
        self.refuse_keeping_what_has_gone(&reading, &decision).await?;
        let before = plan.draft.account.removed.len();
        self.decide_in(plan, reading.clone(), decision).await?;
        self.refuse_doubling(&reading, &plan.draft).await?;
        if seen.sight == Sight::Outline {
            self.refuse_unseen_lines(&reading, &plan.draft.account.removed[before..]).await?;
        }
        self.spare_occupants(plan).await
    }

    async fn decide_in(&self, plan: &mut Plan, reading: Arc<Reading>, decision: Decision) -> Result<()> {
        crate::secrets::refuse_merging_to_a_key(&reading.view.last_entry.path, &decision, self.own_key())?;
        self.refuse_half_of_another(&reading, &decision).await?;
        let mut facts = Facts::default();
        Box::pin(self.inform(&mut plan.draft, &reading, &decision, &mut facts)).await?;
        plan.decide(reading.clone(), decision)?;
        self.supplying(&mut facts, Some(&reading), |facts| plan.draft.count(facts)).await?;
        self.refuse_awaited_path(&reading, &plan.draft).await?;
        self.carry_moves(&mut plan.draft, &reading).await?;
        let added = plan.decides.last_mut().expect("it has been added");
        (added.edits, added.facts) = (plan.draft.edits().count(), facts.lasting());
        Ok(())
    }

    /// Gives a draft what a decision must know besides the files.
    async fn inform(
        &self,
        draft: &mut Draft,
        reading: &Reading,
        decision: &Decision,
        facts: &mut Facts,
    ) -> Result<()> {
        self.refuse_keeping_under_later_work(&reading.case(), decision).await?;
        let known = self.draft_for(reading.case().files().map(|(view, _)| view)).await?;
        draft.findings.keys.extend(&known.findings.keys);
        draft.findings.replaces.extend(self.replaces_around(reading).await?);
        let mut inquiry = Inquiry::new(reading.case(), decision);
        self.supplying(facts, Some(reading), |facts| inquiry.inform(facts, draft)).await
    }

    /// See [`Facts::undos_among`].
    pub(crate) async fn undos_among(&self, wanted: BTreeSet<OpId>) -> Result<BTreeMap<OpId, Signed>> {
        self.supplying(&mut Facts::default(), None, |facts| facts.undos_among(wanted.clone())).await
    }

    /// An empty draft that knows which of those involved in some files' conflicts have one key.
    pub(crate) fn draft_for<'a>(
        &self,
        views: impl IntoIterator<Item = &'a FileView>,
    ) -> impl Future<Output = Result<Draft>> {
        let grants = Vec::from_iter(views.into_iter().flat_map(ogv_edit::involved).map(|it| it.author));
        async move {
            let mut draft = Draft::new();
            draft
                .findings
                .keys
                .extend(self.authors(grants).await?.0.iter().map(|(grant, it)| (*grant, it.grant.key)));
            Ok(draft)
        }
    }

    /// A held change has the lines of any held change that it is built on, but only in its own files.
    async fn refuse_half_of_another(&self, reading: &Reading, decision: &Decision) -> Result<()> {
        let takes = match decision {
            Decision::Drop => false,
            Decision::Keep(kept) => {
                contenders(reading).any(|(source, it)| source.edit == *kept && !it.in_tree)
            }
            _ => true,
        };
        let is_orphan = |it: &ogv_core::Contender| {
            takes && it.claimed && !it.in_tree && it.settles.iter().any(|(_, is_open)| !is_open)
        };
        let orphans = contenders(reading).filter(|it| is_orphan(it.1)).map(|it| it.0.edit.op).collect();
        let is_remade = |it: &&Signed| it.op.claim().is_some_and(|claim| claim.first.is_some());
        if let Some(later) = self.operations_for(reading, orphans).await?.values().find(is_remade) {
            fail!(
                Ambiguous, "{} is a part of a change that was decided while it was being made again", later.id.short();
                "drop it, and make the change again if it is wanted"
            );
        }
        let mut lower = BTreeSet::new();
        for (view, conflict) in reading.case().files().filter(|(_, it)| takes && it.change.is_some()) {
            let all = conflict.contenders.iter().chain(&conflict.behind);
            let under = BTreeSet::from_iter(all.flat_map(|each| &each.builds_on));
            // A lost decision settles its subjects, in all of their files.
            let subjects = conflict.contenders.iter().flat_map(|each| &each.settles);
            let subjects = BTreeSet::from_iter(subjects.map(|(subject, _)| subject));
            let is_lower = |each: &&ogv_core::Contender| {
                each.claimed && under.contains(&each.source) && !subjects.contains(&each.source)
            };
            lower
                .extend(conflict.behind.iter().filter(is_lower).map(|each| view.source(each.source).edit.op));
            let open = conflict.contenders.iter().chain(&conflict.behind).map(|each| &each.source);
            let settled = &under - &open.collect();
            let settled = BTreeSet::from_iter(settled.into_iter().map(|it| view.source(*it).edit));
            lower.extend(self.holding_again(view.file, reading.id, &settled).await?);
        }
        for op in lower {
            if self.extent_of(op).await?.1.len() > 1 {
                fail!(
                    Ambiguous, "the change is built on {}, another held change to several files", op.short();
                    "decide that one first"
                );
            }
        }
        Ok(())
    }

    /// The held changes, besides `own`, that would do what these settled edits did: an undo's copy, or a lost decision.
    async fn holding_again(
        &self,
        file: FileId,
        own: ConflictId,
        settled: &BTreeSet<EditId>,
    ) -> Result<Vec<OpId>> {
        if settled.is_empty() {
            return Ok(Vec::new());
        }
        let view = self.read(Target::File(file), Look::Borrowing.wanted()).await?;
        let theirs = |lines: &Lines| {
            items(&lines.origins).filter(|(writer, _)| settled.contains(&view.source(*writer).edit)).count()
        };
        let brings = |each: &&ogv_core::Contender| {
            let is_more = |side: &Side| theirs(&side.lines) > theirs(&side.base);
            matches!(&each.proposal, Proposal::Hunks(sides) if sides.iter().any(is_more))
        };
        let others = view.conflicts.iter().filter(|it| it.id != own).flat_map(|it| &it.contenders);
        let others = Vec::from_iter(others.filter(|each| each.claimed && !each.in_tree));
        let undos =
            self.undos_among(others.iter().map(|each| view.source(each.source).edit.op).collect()).await?;
        let original =
            |id: &EditId| ogv_edit::held_again(undos.get(&id.op)?.op.edits().get(id.index as usize)?);
        let is_copy = |each: &ogv_core::Contender| {
            std::iter::successors(Some(view.source(each.source).edit), original)
                .any(|it| settled.contains(&it))
        };
        Ok(others
            .iter()
            .filter(|it| brings(it) || is_copy(it))
            .map(|each| view.source(each.source).edit.op)
            .collect())
    }

    /// A deleted file's lines may live on in another, as when two at one path were joined. It cannot then come back.
    async fn refuse_doubling(&self, reading: &Reading, draft: &Draft) -> Result<()> {
        let named = draft.edits().filter(|edit| {
            matches!(edit, Edit::Name { .. }) && edit.entry().is_some() && edit.adopts().is_none()
        });
        let named = BTreeSet::from_iter(named.map(|edit| edit.file(EditId::default())));
        for (view, _) in
            reading.case().files().filter(|(view, _)| view.entry.is_none() && named.contains(&view.file))
        {
            if let Some(heir) = self.joined_to(view).await? {
                fail!(
                    Ambiguous,
                    "this would restore {:?}, whose lines are in {:?} now", view.last_entry.path, heir.last_entry.path;
                    "drop what is held and make it again there, or first undo {}", view.source(view.named_by).edit.op.short()
                );
            }
        }
        Ok(())
    }

    /// A path that a held change frees for one of its files would go to a firm file that has waited for it longer.
    async fn refuse_awaited_path(&self, reading: &Reading, draft: &Draft) -> Result<()> {
        let is_change = open(&reading.view, reading.id)?.change.is_some();
        let given =
            draft.edits().filter_map(|edit| Some((&edit.entry()?.path, edit.file(EditId::default()))));
        let given =
            BTreeMap::from_iter(given.filter(|(_, file)| is_change && !draft.tolerant.contains(file)));
        for holder in [&reading.view].into_iter().chain(&reading.others).filter(|view| view.in_tree) {
            let path = &holder.last_entry.path;
            if given.get(path).is_none_or(|file| *file == holder.file) {
                continue;
            }
            let waits = |it: &FileView| {
                lacks_its_path(it) && it.firm && it.last_entry.path == *path && !draft.changes(it.file)
            };
            let mut conflicts = self
                .live()
                .open_conflicts(ConflictFilter { scope: path.clone(), ..ConflictFilter::default() });
            while let Some(open) = conflicts.try_next().await? {
                if open.files.iter().any(waits) {
                    fail!(
                        Ambiguous, "the change needs the path {path:?}, for which another file waits in conflict {}", open.id.short();
                        "decide that conflict first"
                    );
                }
            }
        }
        Ok(())
    }

    /// A file that is only given another mode keeps its path, although another waits for that.
    pub(crate) async fn keep_paths(&self, draft: &mut Draft) -> Result<()> {
        let restated = Vec::from_iter(draft.restated().map(|(file, path)| (file, path.clone())));
        let Some((_, first)) = restated.first() else {
            return Ok(());
        };
        let has_all = |scope: &RepoPath| restated.iter().all(|(_, path)| path.is_within(scope));
        let scope = first.directories().chain([first.clone()]).filter(has_all).last().unwrap_or_default();
        let mut conflicts = self.live().open_conflicts(ConflictFilter { scope, ..ConflictFilter::default() });
        let mut awaited = BTreeSet::from_iter(draft.contending().map(|(_, path)| path.clone()));
        while let Some(open) = conflicts.try_next().await? {
            let waiting =
                open.files.into_iter().filter(|view| lacks_its_path(view) && !draft.changes(view.file));
            awaited.extend(waiting.map(|view| view.last_entry.path));
        }
        restated
            .iter()
            .filter(|(_, path)| awaited.contains(path))
            .for_each(|(file, _)| draft.keep_ahead(*file));
        Ok(())
    }

    /// A decision or an undo may bring a file back to a path that another has taken. It is then the one that waits.
    pub(crate) async fn spare_occupants(&self, plan: &mut Plan) -> Result<()> {
        self.keep_paths(&mut plan.draft).await?;
        if plan.draft.tolerant.is_empty() || plan.decides.is_empty() && !plan.is_undo() {
            return Ok(());
        }
        let paths = plan.draft.edits().filter_map(|edit| Some(edit.entry()?.path.clone())).collect();
        let named = plan.draft.edits().filter(|edit| matches!(edit, Edit::Name { change: Some(_), .. }));
        let (named, live) = (named.map(|edit| edit.file(Default::default())).collect(), self.live());
        let outline = || Wanted { lines: Some(0..0), ..Wanted::default() };
        let occupants = live.occupants(paths, &named, HOLDERS).await?.into_iter();
        let reads = occupants.map(|(file, _)| (Target::File(file), outline())).collect();
        for occupant in live.read_all(reads).await?.iter().filter(|view| view.in_tree) {
            plan.refuse_restoring_at(&occupant.last_entry.path)?;
            plan.draft.yield_to(occupant);
        }
        Ok(())
    }

    async fn decision(&self, reading: &Reading, choice: Choice) -> Result<Decision> {
        Ok(match choice {
            Choice::Keep(name) => Decision::Keep(self.meant(reading, &name).await?),
            Choice::All => Decision::All,
            Choice::Drop => Decision::Drop,
            Choice::Merge(grain) => Decision::Merge(grain),
            Choice::File(bytes) => Decision::File(bytes),
            Choice::Files(files) => Decision::Files(files),
            Choice::Replace { old, new } => {
                // In a held change, it is in the first contested file that has the text.
                let (case, has_it) = (reading.case(), |view: &&FileView| {
                    memchr::memmem::find(&view.lines.text, &old).is_some()
                });
                let other =
                    case.files().map(|(view, _)| view).filter(|view| case.is_contested(view)).find(has_it);
                let other = other.filter(|_| !has_it(&reading.tree()));
                let (file, tree) =
                    other.map_or((reading.view.file, reading.tree()), |view| (view.file, view));
                let wish = Wish::Replace { old, new, every: false };
                Decision::Amend(file, rewritten(tree, &tree.lines.text, &[wish])?.unwrap_or_default())
            }
            Choice::Tool(tool) => {
                let (case, mut merged, mut known) = (reading.case(), BTreeMap::new(), Draft::new());
                Box::pin(self.inform(&mut known, reading, &Decision::All, &mut Facts::default())).await?;
                let is_change = open(&reading.view, reading.id)?.change.is_some();
                for (view, conflict) in case.files().filter(|(view, _)| !is_change || case.is_contested(view))
                {
                    let Some(file) =
                        merge_with(&tool, view, conflict, sides_to_merge(&known, view, conflict)?).await?
                    else {
                        fail!(Invalid, "the merge tool failed, so nothing was decided"; "run it again, or keep a side");
                    };
                    merged.insert(view.last_entry.path.clone(), file);
                }
                Decision::Files(merged)
            }
        })
    }

    /// Makes a stale decision again, on the conflict as it is now. It still covers only the contenders that its
    /// author saw, and removes only the lines that it did. Returns whether that is possible.
    pub(crate) async fn decide_again(&self, plan: &mut Plan) -> Result<bool> {
        let Some(first) = plan.decides.first() else { return Ok(false) };
        self.remembering_for(&first.reading).remake_decision(plan).await
    }

    async fn remake_decision(&self, plan: &mut Plan) -> Result<bool> {
        let [Deciding { reading: then, decision, edits, .. }] = &plan.decides[..] else { return Ok(false) };
        if !matches!(decision, Decision::Keep(_) | Decision::All | Decision::Merge(_) | Decision::Drop)
            || plan.is_mixed
            || plan.draft.edits().count() != *edits
        {
            return Ok(false);
        }
        let (then, decision) = (&then.clone(), &decision.clone());
        let now = match self
            .live()
            .read_conflict_as(then.view.file, then.id, keeping(then.id, decision), true)
            .await
        {
            Err(error) if error.code == Code::NotFound => {
                plan.decides[0].since = Since::Closed;
                return Ok(false);
            }
            read => Arc::new(read?.0),
        };
        plan.decides[0].since = Since::Open(now.clone());
        let now = self.at(now.cut.clone()).unabridged(&now, decision).await?.map_or(now, Arc::new);
        let place = |reading| {
            let kept = contenders(reading).find(|(source, _)| *decision == Decision::Keep(source.edit));
            kept.map(|(_, each)| each.in_tree)
        };
        let covered = BTreeSet::from_iter(
            contenders(then).filter(|(_, it)| !it.in_tree).map(|(source, _)| source.edit),
        );
        let (mut draft, known) = (Draft::new(), parties(then));
        let mut facts = std::mem::take(&mut plan.decides[0].facts);
        Box::pin(self.inform(&mut draft, &now, decision, &mut facts)).await?;
        if place(then) != place(&now)
            || draft.close(&Case { covered: Some(&covered), ..now.case() }, decision).is_err()
        {
            return Ok(false);
        }
        let was = BTreeMap::from_iter(
            plan.draft.account.removed.iter().map(|it| ((&it.path, it.source.edit.op), it.lines)),
        );
        let is_seen = |it: &ogv_edit::Loss| {
            was.get(&(&it.path, it.source.edit.op)).is_some_and(|&lines| it.lines <= lines)
        };
        // A held line that stood in the tree, between an undo's two steps, may be in no file by now.
        let dropped = |draft: &Draft| {
            let mut lines = BTreeMap::<_, u32>::new();
            draft
                .account
                .dropped
                .iter()
                .for_each(|it| *lines.entry(it.source.edit.op).or_default() += it.lines);
            lines
        };
        let were_omitted = contenders(then).any(|(_, each)| each.proposal == Proposal::Omitted);
        let meant = dropped(&plan.draft);
        let drops_more =
            !were_omitted && dropped(&draft).iter().any(|(op, lines)| lines > meant.get(op).unwrap_or(&0));
        let restored = |draft: &Draft, reading: &Reading| {
            BTreeSet::from_iter(reading.case().files().flat_map(|(view, _)| draft.restored(view)))
        };
        let restores_more = !were_omitted && !restored(&draft, &now).is_subset(&restored(&plan.draft, then));
        // A rival that has come since may have only deleted, and then no removed line shows it.
        let is_new = |(source, each): (&Source, &ogv_core::Contender)| {
            each.in_tree && !known.contains_key(&source.edit)
        };
        // Keeping all removes only what the contenders themselves did.
        if draft.is_empty()
            || renames_unseen(&draft, then, &now)
            || place(&now) == Some(false) && contenders(&now).any(is_new)
            || !matches!(decision, Decision::All | Decision::Merge(_))
                && (drops_more || restores_more || !draft.account.removed.iter().all(is_seen))
        {
            return Ok(false);
        }
        match self.supplying(&mut facts, Some(&now), |facts| draft.count(facts)).await {
            Err(error) if error.code == Code::Ambiguous => return Ok(false),
            counted => counted?,
        }
        self.refuse_half_of_another(&now, decision).await?;
        self.refuse_doubling(&now, &draft).await?;
        refuse_clash_within(&draft, &now)?;
        revert_type(&mut draft, &now, decision)?;
        self.carry_moves(&mut draft, &now).await?;
        plan.decides[0].is_partial = is_partial(&now, &plan.decides[0].decision);
        (plan.decides[0].edits, plan.decides[0].facts) = (draft.edits().count(), facts.lasting());
        (plan.draft, plan.decides[0].since) = (draft, Since::Unread);
        Ok(true)
    }

    /// After a decision on a conflict that is too crowded for one read, goes on with its other contenders.
    pub(crate) async fn decide_the_rest(
        &self,
        landed: Landed,
        plan: Option<Plan>,
        message: &str,
    ) -> Result<Landed> {
        let Some(mut plan) = plan.filter(|plan| !landed.held && plan.decides.iter().any(|it| it.is_partial))
        else {
            return Ok(landed);
        };
        if !self.decide_again(&mut plan).await? {
            return Ok(landed);
        }
        let mut rest = self.land_plan(plan, message, None).await?;
        rest.removed.extend(landed.removed);
        Ok(rest)
    }

    /// The result of a decision that no longer fits. If its conflict has been read again, `met` has that.
    pub(crate) async fn too_late(&self, plan: &Plan, stale: &[FileId]) -> Result<Landed> {
        let mut landed = match &plan.decides[..] {
            [Deciding { since: Since::Open(now), .. }] => {
                let seen = Seen::outline(now.id, now.cut.clone(), now.view.file);
                let met = vec![self.report(now, Seen { reading: Some(now.clone()), ..seen }, false).await?];
                Landed { conflicts: vec![now.id], met, ..self.unsaved(stale).await? }
            }
            // A change may have been decided in some of its files only.
            [Deciding { since: Since::Closed, reading, .. }] if reading.case().files().nth(1).is_none() => {
                self.unsaved(stale).await?
            }
            all => {
                let files = all.iter().flat_map(|it| it.reading.case().files());
                self.unsaved_beside(stale, files.map(|(view, it)| (view.file, it.id)).collect()).await?
            }
        };
        let why = if landed.conflicts.is_empty() { Why::Decided } else { Why::Contested };
        landed.files.iter_mut().for_each(|file| file.why = Some(why));
        Ok(landed)
    }

    /// Closes a conflict as it stands now.
    #[ogv_core::boxed]
    pub async fn decide(
        &self,
        file: FileId,
        conflict: ConflictId,
        decision: &Decision,
        message: &str,
    ) -> Result<Landed> {
        self.decide_read(self.read_to_decide(file, conflict, decision).await?, decision, message).await
    }

    async fn read_to_decide(&self, file: FileId, id: ConflictId, decision: &Decision) -> Result<Reading> {
        let (reading, token) = self.read_conflict_as(file, id, keeping(id, decision), false).await?;
        Ok(self.at(token).unabridged(&reading, decision).await?.unwrap_or(reading))
    }

    /// Closes a conflict as it stood in `view`, a whole file from [`Snapshot::conflicts`](crate::Snapshot::conflicts).
    #[ogv_core::boxed]
    pub async fn decide_seen(
        &self,
        view: &FileView,
        conflict: ConflictId,
        decision: &Decision,
        message: &str,
    ) -> Result<Landed> {
        self.decide_read(self.reading_of(view.clone(), conflict).await?, decision, message).await
    }

    async fn decide_read(&self, reading: Reading, decision: &Decision, message: &str) -> Result<Landed> {
        let mut plan = Plan::default();
        let reading = Arc::new(reading);
        self.decide_in(&mut plan, reading.clone(), decision.clone()).await?;
        self.refuse_doubling(&reading, &plan.draft).await?;
        self.land(plan, message).await
    }
}

impl Plan {
    /// Whether an edit is one by which a decision brings lines from one file into another.
    pub(crate) fn carries_by_deciding(&self, edit: &Edit) -> bool {
        let mut files = self.decides.iter().flat_map(|it| it.reading.others.iter().chain([&it.reading.view]));
        !edit.terms().credits.is_empty()
            && files
                .any(|view| matches!(edit, Edit::Create { .. }) || view.file == edit.file(EditId::default()))
    }

    /// A file that a decision brings back cannot wait for a path that is `taken` if the rest of its change would land
    /// without it, or if it needs a directory there, which would win.
    fn refuse_restoring_at(&self, taken: &RepoPath) -> Result<()> {
        let named = self.draft.edits().filter_map(|it| Some((it.file(EditId::default()), &it.entry()?.path)));
        let clashing = BTreeMap::from_iter(named.filter(|(_, path)| path.clashes_with(taken)));
        for Deciding { reading, .. } in &self.decides {
            let is_among_others = reading.case().files().nth(1).is_some();
            // Keeping all spares a file that the change replaces, and then the new one waits beside it.
            let is_spared =
                reading.case().files().any(|(view, _)| view.in_tree && view.last_entry.path == *taken);
            for (view, _) in reading.case().files().filter(|(view, _)| view.entry.is_none()) {
                if let Some(path) = clashing.get(&view.file)
                    && !(is_spared && view.gaps.is_empty())
                    && (is_among_others || !taken.is_within(path))
                {
                    fail!(
                        Ambiguous, "this would bring back {path:?}, and another file is at {taken:?} now";
                        "move or delete that file and decide again, or drop what is held"
                    );
                }
            }
        }
        // So would that of a file which the decision creates or moves.
        let is_beneath = |path: &RepoPath| path.is_within(taken) && path != taken;
        if !self.decides.is_empty()
            && self.draft.edits().filter_map(Edit::entry).any(|it| is_beneath(&it.path))
        {
            fail!(
                Ambiguous, "the change needs a directory at {taken:?}, and this would leave a file there";
                "keep another side, or move that file and decide again"
            );
        }
        Ok(())
    }

    fn decide(&mut self, reading: Arc<Reading>, decision: Decision) -> Result<()> {
        self.is_mixed |= !self.draft.is_empty();
        self.draft.close(&reading.case(), &decision)?;
        let takes = |edit: &Edit| matches!(edit, Edit::Create { .. } | Edit::Name { change: Some(_), .. });
        if let Some(path) = reading.crowded.as_ref().filter(|_| self.draft.edits().any(takes)) {
            fail!(
                TooLarge, "the change would take the place of more than {HOLDERS} files under {path:?}";
                "move or delete that directory first, or drop the change"
            );
        }
        refuse_clash_within(&self.draft, &reading)?;
        revert_type(&mut self.draft, &reading, &decision)?;
        let how = match &decision {
            Decision::Keep(kept) => format!("Keep {}", kept.op.short()),
            Decision::All => "Keep every block".into(),
            Decision::Drop => "Drop what is held".into(),
            _ => "Merge".into(),
        };
        self.summary = format!("{how} in {}", reading.view.last_entry.path);
        self.decides.push(Deciding {
            is_partial: is_partial(&reading, &decision),
            reading,
            decision,
            edits: self.draft.edits().count(),
            since: Since::Unread,
            facts: Facts::default(),
        });
        Ok(())
    }
}

/// Asks for a conflict, such that the side which `decision` keeps is the last to be left out.
fn keeping(id: ConflictId, decision: &Decision) -> WantedConflicts {
    let first = if let Decision::Keep(kept) = decision { vec![kept.op] } else { Vec::new() };
    WantedConflicts::Deciding { id, first }
}

/// Every contender in every file of a conflict.
pub(crate) fn contenders(reading: &Reading) -> impl Iterator<Item = (&Source, &ogv_core::Contender)> {
    reading
        .case()
        .files()
        .flat_map(|(view, conflict)| conflict.contenders.iter().map(|each| (view.source(each.source), each)))
}

/// Whether a draft gives a name to a file, or takes one, that has not the name that it was shown with.
fn renames_unseen(draft: &Draft, then: &Reading, now: &Reading) -> bool {
    let entries = |it: &Reading| {
        BTreeMap::from_iter(
            [&it.view].into_iter().chain(&it.others).map(|view| (view.file, view.entry.clone())),
        )
    };
    let (shown, entries) = (entries(then), entries(now));
    let named = draft.edits().filter(|edit| matches!(edit, Edit::Name { change: Some(_), .. }));
    // Keeping all joins a file to the one that has its path, and leaves that one's name alone.
    entries.keys().any(|file| !shown.contains_key(file) && draft.changes(*file))
        || named.map(|edit| edit.file(Default::default())).any(|file| shown.get(&file) != entries.get(&file))
}

/// A deleted file comes back at its last path. If the change gives that to another of its files, one would stay out.
fn refuse_clash_within(draft: &Draft, reading: &Reading) -> Result<()> {
    let named = draft.edits().filter_map(|it| Some((it.file(EditId::default()), it.entry()?)));
    let named = Vec::from_iter(named.filter(|(_, entry)| !entry.is_note()));
    let paths = BTreeMap::from_iter(named.iter().map(|(file, entry)| (*file, &entry.path)));
    let was_deleted = |view: &FileView| view.entry.is_none() && !view.gaps.is_empty();
    for (view, _) in reading.case().files().filter(|(view, it)| it.change.is_some() && was_deleted(view)) {
        let Some(path) = paths.get(&view.file).filter(|_| draft.tolerant.contains(&view.file)) else {
            continue;
        };
        if named.iter().any(|(file, entry)| *file != view.file && entry.path.clashes_with(path)) {
            fail!(
                Ambiguous, "this would bring back {path:?}, and the change needs that path for another of its files";
                "undo {}, move that file and decide again, or drop the change", view.source(view.named_by).edit.op.short()
            );
        }
    }
    Ok(())
}

fn is_partial(reading: &Reading, decision: &Decision) -> bool {
    matches!(decision, Decision::All | Decision::Merge(_))
        && contenders(reading).any(|(_, each)| !each.in_tree && each.proposal == Proposal::Omitted)
}

/// A file's type goes with its lines: if the contender that changed both is not kept, it has its old type again.
fn revert_type(draft: &mut Draft, reading: &Reading, decision: &Decision) -> Result<()> {
    let place_of =
        |kept: &EditId| contenders(reading).find(|(source, _)| source.edit == *kept).map(|it| it.1.in_tree);
    for (view, conflict) in reading.case().files().filter(|(view, _)| view.entry.is_some()) {
        let Some(&(op, before)) = reading.retyped.get(&view.file) else { continue };
        let is_in_tree =
            conflict.contenders.iter().any(|each| view.source(each.source).edit.op == op && each.in_tree);
        let has_lost = match decision {
            Decision::Keep(kept) => kept.op != op && (!is_in_tree || place_of(kept) == Some(false)),
            Decision::Drop => !is_in_tree,
            _ => false,
        };
        // A held change that names the file says itself what it is to be.
        if has_lost
            && held_name(view, reading.id).is_none()
            && (before != ogv_core::Mode::Symlink || draft.leaves_a_target(view))
        {
            draft.chmod(view, before)?;
        }
    }
    Ok(())
}

/// The file once the tool has merged in the held edits, or `None` if it fails.
pub(crate) async fn merge_with(
    tool: &Tool,
    view: &FileView,
    conflict: &Conflict,
    sides: Vec<Versions>,
) -> Result<Option<Bytes>> {
    let mut ours = view.lines.text.clone();
    for side in sides {
        let versions = Versions { ours, ..side };
        let Some(merged) = tool(view.last_entry.path.clone(), versions.clone()).await? else {
            return Ok(None);
        };
        versions.check_merge(&merged)?;
        ours = merged;
    }
    ogv_edit::check_moves(view, conflict, &ours)?;
    Ok(Some(ours))
}

pub(crate) fn sides_to_merge(known: &Draft, view: &FileView, conflict: &Conflict) -> Result<Vec<Versions>> {
    let on_lines = conflict.kind.track().is_some() || conflict.change.is_some() && !view.gaps.is_empty();
    let held = if on_lines { edits_to_merge(view, conflict.id)? } else { Vec::new() };
    if held.is_empty() {
        fail!(Invalid, "this conflict has no lines for a tool to merge"; "keep a side, or give the file");
    }
    known.versions(view, &Vec::from_iter(conflict.contenders.iter().filter(|it| it.in_tree)), &held)
}

/// The contenders, and whatever else stands in their way.
pub(crate) fn parties(reading: &Reading) -> BTreeMap<EditId, &Source> {
    let case = reading.case();
    let implied = case.files().flat_map(|(view, _)| case.implied(view)).map(Implied::source);
    contenders(reading).map(|(source, _)| source).chain(implied).map(|source| (source.edit, source)).collect()
}
