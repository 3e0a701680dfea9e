//! Decisions, each on a conflict as its decider saw it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{Body, Code, Conflict, ConflictId, ConflictKind, EditId, FileId, FileView, OpId, Proposal};
use ogv_core::{RepoPath, Result, Source, Token, TrackKind, Wanted, fail};
use ogv_edit::{Decision, Draft, Grain, Versions, changes_beside, edits_to_merge, versions};

use crate::conflicts::{Reading, open};
use crate::{Client, Landed, Plan, Seen, Sight, Tool, Wish, rewritten};

/// The most contenders that a refusal names.
const LISTED: usize = 10;

/// How to close a conflict.
#[derive(Clone)]
pub enum Choice {
    /// Keeps one contender, and drops the others. Give its edit, the start of its operation's id, or its
    /// author's name.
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
    Replace { old: Bytes, new: Bytes },
    /// Has a tool merge in each held edit.
    Tool(Tool),
}

/// One decision of a plan.
#[derive(Clone)]
pub(crate) struct Deciding {
    pub seen: Seen,
}

impl Client {
    /// Closes a conflict as it was seen. Contenders that came since stay open. If the decision no longer fits,
    /// nothing is saved, and [`Landed::saved`] is false.
    pub async fn choose(&self, seen: &Seen, choice: Choice, message: &str) -> Result<Landed> {
        self.land(self.plan_decision(seen, choice).await?, message).await
    }

    /// The plan that [`Client::choose`] lands.
    pub async fn plan_decision(&self, seen: &Seen, choice: Choice) -> Result<Plan> {
        let mut plan = Plan::default();
        self.add_decision(&mut plan, seen, choice).await?;
        Ok(plan)
    }

    /// Adds a decision to a plan that does not change its files yet.
    pub async fn add_decision(&self, plan: &mut Plan, seen: &Seen, choice: Choice) -> Result<()> {
        let reading = self.as_seen(seen).await?;
        let (view, conflict) = (&reading.view, open(&reading.view, seen.conflict)?);
        let decision = self.decision(&reading, conflict, choice).await?;
        if let (Decision::File(merged), true) = (&decision, seen.sight < Sight::File) {
            self.refuse_stale_merge(view, conflict, merged).await?;
        }
        plan.draft.decide(view, &reading.others, conflict.id, &decision)?;
        if seen.sight == Sight::Outline {
            self.refuse_unseen_lines(view, conflict, &plan.draft).await?;
        }
        let how = match &decision {
            Decision::Keep(kept) => format!("Keep {}", kept.op.short()),
            Decision::All => "Keep every block".into(),
            _ => "Merge".into(),
        };
        plan.summary = format!("{how} in {}", view.last_entry.path);
        plan.decides.push(Deciding { seen: seen.clone() });
        Ok(())
    }

    async fn decision(&self, reading: &Reading, conflict: &Conflict, choice: Choice) -> Result<Decision> {
        let (view, tree) = (&reading.view, reading.others.last().unwrap_or(&reading.view));
        Ok(match choice {
            Choice::Keep(name) => Decision::Keep(self.contender(view, conflict, &name).await?),
            Choice::All => Decision::All,
            Choice::Merge(grain) => Decision::Merge(grain),
            Choice::File(bytes) => Decision::File(bytes),
            Choice::Files(mut files) => {
                match files.remove(&view.last_entry.path).filter(|_| files.is_empty()) {
                    Some(bytes) => Decision::File(bytes),
                    None => {
                        fail!(Invalid, "this conflict is in {:?} alone", view.last_entry.path; "give that file")
                    }
                }
            }
            Choice::Replace { old, new } => {
                let wish = Wish::Replace { old, new, every: false };
                Decision::File(rewritten(tree, &tree.lines.text, &[wish])?.unwrap_or_default())
            }
            Choice::Tool(tool) => match merge_with(&tool, view, conflict).await? {
                Some(merged) => Decision::File(merged),
                None => {
                    fail!(Invalid, "the merge tool failed, so nothing was decided"; "run it again, or keep a side")
                }
            },
        })
    }

    /// For an interface that remembers what it showed: the conflict as it is now, if it has the contenders
    /// that it had in `last`. One that was never shown passes if it has only two, or if all are to be kept.
    pub async fn unchanged(
        &self,
        file: FileId,
        id: ConflictId,
        last: Option<Seen>,
        choice: &Choice,
    ) -> Result<Seen> {
        let (reading, token) = self.read_conflict(file, id).await?;
        let now = Seen { reading: Some(reading.clone()), ..Seen::outline(id, token, file) };
        let contenders = |view: &FileView| -> BTreeMap<EditId, Source> {
            let all = view.conflict(id).into_iter().flat_map(|it| &it.contenders);
            all.map(|it| (view.source(it.source).edit, view.source(it.source).clone())).collect()
        };
        let mut unseen = contenders(&reading.view);
        let trouble = match (last, choice) {
            // A tool is shown each held edit as it is now.
            (_, Choice::Tool(_)) => return Ok(now.with_sight(Sight::File)),
            (Some(last), _) => {
                let then = match self.as_seen(&Seen { file: Some(file), ..last.clone() }).await {
                    Err(error) if error.code == Code::NotFound => None,
                    read => Some(read?),
                };
                let seen = then.as_ref().map(|then| contenders(&then.view)).unwrap_or_default();
                if seen.keys().eq(unseen.keys()) {
                    let last = Seen { file: Some(file), reading: then, ..last };
                    return self.still_as_seen(last, now, choice).await;
                }
                unseen.retain(|edit, _| !seen.contains_key(edit));
                "has changed since you saw it"
            }
            (None, Choice::All) => return Ok(now),
            (None, _) if unseen.len() <= 2 => return Ok(now),
            (None, _) => "has more than two contenders, and was not shown to you here",
        };
        let names = self.listed(unseen.values()).await?;
        fail!(Invalid, "nothing was decided: conflict {} {trouble}{names}", id.short(); "look at it, then decide again")
    }

    /// A merged file may be newer than what was shown, so it is compared with the file as it is now.
    async fn still_as_seen(&self, last: Seen, now: Seen, choice: &Choice) -> Result<Seen> {
        if !matches!(choice, Choice::File(_) | Choice::Files(_)) {
            return Ok(last);
        }
        let stretches = |report: crate::report::Conflict| {
            Vec::from_iter(report.contenders.into_iter().flat_map(|each| each.sides).map(|side| side.now))
        };
        let is_same = stretches(self.sides(&last).await?) == stretches(self.sides(&now).await?);
        Ok(now.with_sight(if is_same { last.sight } else { Sight::Outline }))
    }

    async fn listed<'a>(&self, unseen: impl IntoIterator<Item = &'a Source>) -> Result<String> {
        let unseen = Vec::from_iter(unseen);
        let authors = self.authors(Vec::from_iter(unseen.iter().map(|source| source.author))).await?;
        let line = |it: &&Source| format!("\n  not seen: {} by {}", it.edit.op.short(), authors.name(it));
        let more = (unseen.len() > LISTED).then(|| format!("\n  and {} more", unseen.len() - LISTED));
        Ok(unseen.iter().take(LISTED).map(line).chain(more).collect())
    }

    /// Whoever knows only the contenders may remove no lines that others have written since.
    async fn refuse_unseen_lines(&self, view: &FileView, conflict: &Conflict, draft: &Draft) -> Result<()> {
        let sides = conflict.contenders.iter().flat_map(|each| match &each.proposal {
            Proposal::Hunks(sides) => &sides[..],
            _ => &[],
        });
        let writers = sides.flat_map(|side| side.base.origins.iter().chain(&side.lines.origins));
        let known = writers.map(|run| run.edit).chain(conflict.contenders.iter().map(|each| each.source));
        let known = BTreeSet::from_iter(known.map(|source| view.source(source).edit));
        let removed = draft.account.removed.iter().map(|loss| &loss.source);
        let unseen = Vec::from_iter(removed.filter(|source| !known.contains(&source.edit)));
        if conflict.kind != ConflictKind::Contended(TrackKind::Content) || unseen.is_empty() {
            return Ok(());
        }
        let (id, names) = (conflict.id.short(), self.listed(unseen).await?);
        fail!(
            Invalid,
            "nothing was decided: others have since rewritten the lines of conflict {id}{names}";
            "look at it, then decide again"
        )
    }

    /// A whole file says nothing of the version that it was made from, so it could undo work that its author
    /// never saw. Away from the conflict, it may change only what has stood still since that opened.
    async fn refuse_stale_merge(&self, view: &FileView, conflict: &Conflict, merged: &[u8]) -> Result<()> {
        let beside = changes_beside(view, conflict.id, merged)?;
        if beside.is_empty() {
            return Ok(());
        }
        let mut opened = Token { cluster: self.token().cluster, ..Token::default() };
        let positions = conflict.contenders.iter().map(|each| view.source(each.source).receipt.position);
        positions.for_each(|position| opened.packs.add(position));
        let then = self.at(opened).read(Target::File(view.file), Wanted::default()).await?;
        if let Some(lines) = beside.iter().find(|lines| !ogv_edit::stood_in(view, lines, &then)) {
            fail!(
                Invalid,
                "the file also differs from the tree at line {}, outside the conflict, and may undo work there",
                lines.line + 1;
                "merge again from the file as it is, or give the token of the version that you started from"
            );
        }
        Ok(())
    }

    /// Closes a conflict as it stands now.
    pub async fn decide(
        &self,
        file: FileId,
        conflict: ConflictId,
        decision: &Decision,
        message: &str,
    ) -> Result<Landed> {
        self.decide_seen(&self.read_conflict(file, conflict).await?.0.view, conflict, decision, message).await
    }

    /// Closes a conflict as it stood in `view`, a whole file from [`Client::conflicts`].
    pub async fn decide_seen(
        &self,
        view: &FileView,
        conflict: ConflictId,
        decision: &Decision,
        message: &str,
    ) -> Result<Landed> {
        let seen = Seen::outline(conflict, self.token(), view.file);
        let draft = self.deciding(view, conflict, decision).await?;
        self.land(Plan { decides: vec![Deciding { seen }], ..draft.into() }, message).await
    }

    /// The draft that [`Client::decide_seen`] lands.
    pub async fn deciding(
        &self,
        view: &FileView,
        conflict: ConflictId,
        decision: &Decision,
    ) -> Result<Draft> {
        let others = self.other_files(view, conflict).await?;
        let mut draft = Draft::new();
        draft.decide(view, &others, conflict, decision)?;
        Ok(draft)
    }

    /// The contender that `name` means: its edit; the start of its operation's id, or of the id of the large change that
    /// it is a part of; or its author's name.
    pub async fn contender(&self, view: &FileView, conflict: &Conflict, name: &str) -> Result<EditId> {
        let mut edits = conflict.contenders.iter().map(|each| view.source(each.source).edit);
        if let Some(edit) = name.parse().ok().filter(|edit| edits.any(|each| each == *edit)) {
            return Ok(edit);
        }
        let (authors, digits) = (self.authors_of(view).await?, name.to_ascii_lowercase());
        let is_named = |source: &Source| {
            !name.is_empty() && source.edit.op.to_string().starts_with(&digits)
                || authors.name(source) == name
        };
        let is_listed = conflict.contenders.iter().any(|each| is_named(view.source(each.source)));
        let parts = if is_listed { Vec::new() } else { self.parts_of(name).await? };
        let is_meant = |source: &Source| is_named(source) || parts.contains(&source.edit.op);
        let named = conflict.contenders.iter().filter(|each| is_meant(view.source(each.source)));
        // The end of a held chain stands for all of it.
        let under = BTreeSet::from_iter(named.clone().flat_map(|each| &each.builds_on));
        let ends = named.filter(|each| !under.contains(&each.source));
        let mut meant =
            Vec::from_iter(ends.map(|each| (each.proposal == Proposal::Drop, view.source(each.source).edit)));
        // One operation may be here as a change and as the drops that go with it.
        meant.sort();
        match meant.first() {
            Some((_, first)) if meant.iter().all(|(_, other)| other.op == first.op) => Ok(*first),
            Some(_) => {
                fail!(
                    Ambiguous,
                    "{name:?} could be {} contenders; give more of an operation's id",
                    meant.len()
                )
            }
            None => fail!(NotFound, "{name:?} is no contender in this conflict; choose one that it lists"),
        }
    }

    /// The parts of the large change whose id starts with `prefix`, if there is one.
    async fn parts_of(&self, prefix: &str) -> Result<Vec<OpId>> {
        let op = match self.find(prefix).await {
            Err(error) if !error.retryable() => return Ok(Vec::new()),
            found => found?,
        };
        let (signed, _) = self.operations(&[op]).await?.remove(0);
        Ok(if let Body::Publish(parts) = signed.op.body { parts } else { Vec::new() })
    }
}

/// The file once the tool has merged in the held edits, or `None` if it fails.
pub(crate) async fn merge_with(tool: &Tool, view: &FileView, conflict: &Conflict) -> Result<Option<Bytes>> {
    let on_lines = conflict.kind == ConflictKind::Contended(TrackKind::Content);
    let held = if on_lines { edits_to_merge(view, conflict.id)? } else { Vec::new() };
    if held.is_empty() {
        fail!(Invalid, "this conflict has no lines for a tool to merge"; "keep a side, or give the file");
    }
    let mut ours = view.lines.text.clone();
    for edit in held {
        let versions = Versions { ours, ..versions(view, edit)? };
        let Some(merged) = tool(view.last_entry.path.clone(), versions).await? else { return Ok(None) };
        ours = merged;
    }
    Ok(Some(ours))
}
