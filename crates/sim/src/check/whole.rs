//! At every cut, a claimed change is in the tree whole or not at all. Each exception is one that the rule states, and
//! is named in a conflict.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use ogv_core::api::Target;
use ogv_core::{
    Body, ClaimKind, ConflictKind, Cut, Edit, EditId, Fate, FileId, Format, Manner, OpId, Position, Rename,
    Signed, Step, Wanted, WantedConflicts,
};

use super::{Truth, is_decision_or_undo};
use crate::history::{Counts, History};

const WAITS_FOR_PATH: &str = "put in a path conflict by a decision or undo";

/// The kind of each, with its claim and file.
type Exceptions = BTreeSet<(&'static str, OpId, FileId)>;

/// One attempt, and what has followed it in a cut.
#[derive(Default)]
struct Attempt<'a> {
    edits: Vec<(EditId, &'a Edit)>,
    steps: BTreeSet<Step>,
    /// Where its `Publish` is, and the cut that it was tried on.
    published_at: Vec<Position>,
    tried_on: Cut,
}

impl Attempt<'_> {
    fn is_voided(&self) -> bool {
        self.steps.contains(&Step::Void) || self.steps.contains(&Step::Withdraw)
    }

    fn is_firm(&self) -> bool {
        self.steps.contains(&Step::Publish) && !self.is_voided()
    }

    fn is_crossed(&self) -> bool {
        self.steps.contains(&Step::Publish) && self.is_voided()
    }
}

pub fn is_drop(edit: &Edit) -> bool {
    matches!(edit, Edit::Name { change: None, .. })
        || matches!(edit, Edit::Content { hunks, .. } if hunks.is_empty())
}

fn seen_by_delete(edit: &Edit) -> Option<&[EditId]> {
    match edit {
        Edit::Name { change: Some(Rename { entry: None, seen, .. }), .. } => Some(seen),
        _ => None,
    }
}

/// What one cut holds.
struct Scene<'a> {
    ops: BTreeMap<OpId, &'a Signed>,
    attempts: BTreeMap<OpId, Attempt<'a>>,
    fates: BTreeMap<EditId, Fate>,
    /// The files that are not deleted, and have lost their paths, each with the files in that conflict.
    pathless: BTreeMap<FileId, BTreeSet<FileId>>,
}

/// Checks the cut of every pack and every read, and last the whole.
pub fn check(truth: &mut Truth, history: &History, counts: &mut Counts) -> Result<()> {
    let mut cuts = Vec::from_iter(truth.closures.values().cloned());
    for read in &history.reads {
        cuts.push(truth.cut_of(&read.at)?);
    }
    cuts.sort_by_cached_key(|cut| {
        (cut.iter().map(|last| last.number).sum::<u64>(), Vec::from_iter(cut.iter()))
    });
    cuts.dedup();
    let all: Cut = truth.closures.keys().copied().collect();
    let mut exceptions = Exceptions::new();
    for cut in &cuts {
        Scene::at(truth, cut)?.check(&mut exceptions).with_context(|| format!("at {cut:?}"))?;
    }
    let scene = Scene::at(truth, &all)?;
    let firm = scene.attempts.values().filter(|attempt| attempt.is_firm());
    let firm = BTreeSet::from_iter(firm.flat_map(|attempt| &attempt.edits).map(|(id, _)| *id));
    for (_, edit) in history.landings.iter().flat_map(|landing| &landing.applied) {
        ensure!(
            firm.contains(edit) || !scene.ops[&edit.op].op.is_claimed(),
            "Lasting: {edit:?} was reported as landed, and is voided{}",
            scene.story_of_claim(truth, edit.op)
        );
    }
    scene.check(&mut exceptions).context("at the end")?;
    for (id, attempt) in &scene.attempts {
        ensure!(
            attempt.is_firm() || attempt.is_voided(),
            "Whole: the claim {id:?} is still pending at the end{}",
            scene.story_of_claim(truth, *id)
        );
        counts.add(if attempt.is_firm() { "claims published" } else { "claims voided" }, 1);
        ensure!(
            !attempt.is_crossed(),
            "Whole: the claim {id:?} is both published and voided{}",
            scene.story_of_claim(truth, *id)
        );
    }
    let exceptions = BTreeSet::from_iter(exceptions.into_iter().map(|(kind, claim, _)| (kind, claim)));
    exceptions.iter().for_each(|(kind, _)| counts.add(kind, 1));
    let refusals = scene.ops.values().filter(|it| matches!(it.op.body, Body::Refuse { .. }));
    counts.add("attempts refused by a witness", refusals.count());
    Ok(())
}

impl<'a> Scene<'a> {
    fn at(truth: &mut Truth<'a>, cut: &Cut) -> Result<Self> {
        let packs = truth.packs.iter().filter(|(at, _)| cut.contains(*at));
        let ops = BTreeMap::from_iter(packs.flat_map(|(_, ops)| ops).map(|&signed| (signed.id, signed)));
        let mut attempts = BTreeMap::<OpId, Attempt>::new();
        let attempted = BTreeSet::from_iter(ops.values().filter_map(|it| Some(it.op.attempt()?.change)));
        for signed in ops.values() {
            match &signed.op.body {
                Body::Step { claim, .. } if ops[claim].op.claim_kind() == Some(ClaimKind::Change) => {}
                Body::Step { claim, step } => _ = attempts.entry(*claim).or_default().steps.insert(*step),
                Body::Claim(claim) if claim.driver.kind() == ClaimKind::Change => {
                    ensure!(
                        attempted.contains(&signed.id),
                        "Nothing dropped: {:?} has no attempt",
                        signed.id
                    );
                }
                Body::Claim(claim) => {
                    let own = (signed.id, 0..claim.edits.len() as u32);
                    let listed =
                        claim.lists.iter().map(|it| (it.op, it.start..it.start + it.count)).chain([own]);
                    let ids = listed.flat_map(|(op, range)| range.map(move |index| EditId { op, index }));
                    attempts.entry(signed.id).or_default().edits =
                        ids.map(|id| (id, &ops[&id.op].op.edits()[id.index as usize])).collect();
                }
                _ => {}
            }
        }
        for signed in ops.values() {
            if let Body::Step { claim, step: Step::Publish } = signed.op.body {
                let attempt = attempts.entry(claim).or_default();
                attempt.published_at.extend(&truth.places[&signed.id]);
                attempt.tried_on.join(&truth.close(&signed.op.rests_on)?);
            }
        }
        let mut asked = BTreeMap::<FileId, BTreeSet<OpId>>::new();
        for (id, edit) in attempts.values().flat_map(|attempt| &attempt.edits) {
            let seen = seen_by_delete(edit).into_iter().flatten().map(|it| it.op);
            asked.entry(edit.file(*id)).or_default().extend(seen.chain([id.op]));
        }
        let (mut fates, mut pathless) = (BTreeMap::new(), BTreeMap::new());
        for (file, ops) in asked {
            let wanted = Wanted { lines: Some(0..0), fates: Vec::from_iter(ops), ..Wanted::default() };
            let view = truth.repository(cut)?.read(&Target::File(file), &wanted)?;
            if view.entry.is_some() && !view.in_tree {
                let wanted = Wanted { conflicts: WantedConflicts::All, ..wanted };
                let open = truth.repository(cut)?.read(&Target::File(file), &wanted)?.conflicts;
                let over_path = open.into_iter().filter(|conflict| conflict.kind == ConflictKind::PathTaken);
                pathless.insert(file, over_path.flat_map(|it| it.contenders).map(|it| it.file).collect());
            }
            let twins = view
                .fates
                .iter()
                .filter_map(|it| if let Fate::Quiet(by) = it.1 { Some(by.op) } else { None });
            let twins = Vec::from_iter(BTreeSet::from_iter(twins));
            if !twins.is_empty() {
                let wanted = Wanted { lines: Some(0..0), fates: twins, ..Wanted::default() };
                fates.extend(truth.repository(cut)?.read(&Target::File(file), &wanted)?.fates);
            }
            fates.extend(view.fates);
        }
        Ok(Self { ops, attempts, fates, pathless })
    }

    fn check(&self, exceptions: &mut Exceptions) -> Result<()> {
        let firm = self.attempts.values().filter(|attempt| attempt.is_firm());
        let firm = BTreeSet::from_iter(firm.flat_map(|attempt| &attempt.edits).map(|(id, _)| *id));
        for (&claim, attempt) in &self.attempts {
            for &(id, edit) in &attempt.edits {
                let fate =
                    *self.fates.get(&id).with_context(|| format!("Nothing dropped: {id:?} has no fate"))?;
                if !firm.contains(&id) {
                    ensure!(fate != Fate::Applied, "Whole: {id:?} is applied, and no firm claim lists it");
                    let is_withdrawn = attempt.steps.contains(&Step::Withdraw) && !attempt.is_crossed();
                    ensure!(
                        fate != Fate::Withdrawn || is_withdrawn,
                        "Nothing dropped: nobody withdrew {id:?}"
                    );
                }
                let is_out = fate != Fate::Applied && edit.terms().manner != Manner::Loose;
                // A drop does not change its file, which may have had no path all along.
                let has_lost_path = !is_drop(edit) && self.pathless.contains_key(&edit.file(id));
                if attempt.is_firm() && (is_out || has_lost_path) {
                    let has_waited = exceptions.contains(&(WAITS_FOR_PATH, claim, edit.file(id)));
                    let Some(kind) = self
                        .exception(edit.file(id), fate)
                        .or_else(|| self.later_delete(attempt, edit.file(id), has_waited))
                    else {
                        bail!(
                            "Whole: the claim {claim:?} is firm, and {id:?} is {fate:?} or its file has no path{}",
                            self.story_of(edit.file(id))
                        );
                    };
                    let is_named =
                        matches!(fate, Fate::Applied | Fate::Open(_) | Fate::Pending(_) | Fate::Settled(_));
                    // A decision's twin stands for it, also in the conflict of a file that is deleted or has no path.
                    let is_named = is_named
                        || !edit.settles().is_empty()
                            && matches!(fate, Fate::Quiet(by) if matches!(self.fates.get(&by), Some(Fate::Open(_))));
                    ensure!(is_named || is_drop(edit), "Whole: {id:?} is {fate:?}, and so in no conflict");
                    exceptions.insert((kind, claim, edit.file(id)));
                }
            }
        }
        Ok(())
    }

    /// Which of the rule's exceptions could have split a firm claim.
    fn exception(&self, file: FileId, fate: Fate) -> Option<&'static str> {
        let unclaimed = self.ops.values().filter(|signed| signed.op.format == Format::One);
        let mut unclaimed_names =
            unclaimed.flat_map(|signed| signed.op.edits()).filter_map(|edit| match edit {
                Edit::Name { file, .. } => Some(FileId(*file)),
                _ => None,
            });
        let is_party =
            |other| other == file || self.pathless.get(&file).is_some_and(|it| it.contains(&other));
        // A file can lose its path, or be deleted unseen, through a change that this one knew nothing of.
        let is_about_name = matches!(fate, Fate::Applied | Fate::Open(_));
        match () {
            () if unclaimed_names.any(is_party) => Some("split by a Name edit of format 1"),
            () if is_about_name && self.pathless.contains_key(&file) && self.contends_on_purpose(file) => {
                Some(WAITS_FOR_PATH)
            }
            () => None,
        }
    }

    /// A change is no less whole if a later one, which was tried with it, deletes its file. Its lines then count as unseen
    /// only if the file was out of the tree.
    fn later_delete(&self, earlier: &Attempt, file: FileId, has_waited: bool) -> Option<&'static str> {
        let is_later = |it: &&Attempt| earlier.published_at.iter().any(|at| it.tried_on.contains(*at));
        let edits = self.attempts.values().filter(is_later).flat_map(|it| &it.edits);
        let is_applied = |id: &EditId| self.fates.get(id) == Some(&Fate::Applied);
        let mut deletes = edits.filter(|(id, edit)| edit.file(*id) == file && is_applied(id));
        let is_deleted = deletes.any(|(_, edit)| seen_by_delete(edit).is_some());
        (is_deleted && has_waited).then_some("deleted by a later change, and in a conflict")
    }

    /// Whether a firm decision or undo has named `file`. Those may bring a file back to wait for a path that is taken.
    fn contends_on_purpose(&self, file: FileId) -> bool {
        let firm = self.attempts.iter().filter(|(_, attempt)| attempt.is_firm());
        let mut deliberate = firm.filter(|(id, _)| {
            is_decision_or_undo(self.ops[&self.ops[*id].op.attempt().map_or(**id, |it| it.change)])
        });
        deliberate.any(|(_, attempt)| {
            attempt.edits.iter().any(|(id, edit)| edit.entry().is_some() && edit.file(*id) == file)
        })
    }

    /// A claim, and all that names it.
    fn story_of_claim(&self, truth: &Truth, claim: OpId) -> String {
        let naming = self.ops.values().filter(|it| it.id == claim || it.op.parents.contains(&claim));
        naming
            .map(|it| {
                format!("\n  {} {:?} in {:?}: {:?}", it.op.stamp, it.id, truth.places[&it.id], it.op.body)
            })
            .collect()
    }

    /// Every edit of a file, by its author's clock, with the steps that its operation has had.
    fn story_of(&self, file: FileId) -> String {
        let mut ops = Vec::from_iter(self.ops.values());
        ops.sort_by_key(|signed| signed.op.stamp);
        let mut story = String::new();
        for Signed { id, op, .. } in ops.into_iter().copied() {
            let steps = self.attempts.get(id).map(|attempt| &attempt.steps);
            for (edit, index) in op.edits().iter().zip(0..) {
                if edit.file(EditId { op: *id, index }) == file {
                    story += &format!(
                        "\n  {} {id:?}.{index} {:?} {:?} {steps:?} {edit:?}",
                        op.stamp, op.format, op.message
                    );
                }
            }
        }
        story
    }
}
