//! Lands a change that clashes with work done in ogv as what it is: a concurrent edit, made on an older view.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::Client;
use ogv_core::api::{Summary, Target};
use ogv_core::{
    Body, Code, Cut, Edit, EditId, Fate, FileId, FileView, Level, OpId, Result, Signed, Step, Wanted,
    WantedConflicts,
};
use ogv_edit::{About, Draft, Sealed, Signer, apply_signed};

use super::blame::{has_text, is_text};
use super::combine::{Outcome, Snapshot, combine, converted_like, has_part};
use super::transplant;
use crate::{record, remote};

/// How many of a file's newest views are all tried, and how many of those that imports have left. Further back, the
/// steps grow.
const RECENT: usize = 16;
/// How many imported operations are made again on an old view.
const LATER: usize = 256;

/// Drafts that reduction will set against the edits that Git's author had not seen. Each must travel as an
/// operation of its own: any newer parent would lend it the depth to displace them. `export` is the cut of the
/// newest export that Git has. With `only_on_held`, there are none unless the change is to lines of Git's that are held.
pub(super) async fn drafts(
    client: &Client,
    file: FileId,
    export: Option<&Cut>,
    before: &Snapshot,
    after: &Snapshot,
    only_on_held: bool,
) -> Result<Vec<Draft>> {
    let history = remote::history(client, file).await?;
    let packs = Vec::from_iter(history.chunk_by(|a, b| a.position == b.position));
    // Git has had each of these versions, or what it brought to them.
    let imports = (0..packs.len()).filter(|&age| packs[age].iter().any(|op| op.vouched.is_some()));
    let exported = export.and_then(|cut| packs.iter().position(|pack| cut.contains(pack[0].position)));
    let shared = BTreeSet::from_iter(imports.take(RECENT).chain(exported));
    let now = with_conflicts(client, file).await?;
    let (mut draft, mut untouched, held) = (Draft::new(), None, held_imports(client, &now).await?);
    if only_on_held && held.is_empty() {
        return Ok(Vec::new());
    }
    let may_wait = client.level() >= Level::FORMAT_2;
    let (mut later, known) = (Later::new(client, &history, &held), transplant::known_to_git(&now, export));
    let is_stale = |view: &FileView| match (before, after) {
        (Some((_, old)), Some((_, new))) if has_text(view) && has_text(&now) => {
            let [old, new] = &converted_like(&view.lines.text, [old, new]);
            transplant::is_stale(view, (&now, &known), &held, [old, new])
        }
        _ => false,
    };
    let made_on = |view: &FileView, outcome: Outcome| {
        let mut draft = Draft::new();
        outcome.draft(&mut draft, view)?;
        let mut spent = draft.edits().flat_map(Edit::hunks).flat_map(|hunk| &hunk.spends);
        let is_wanted = !only_on_held || spent.any(|span| held.iter().any(|(edit, _)| *edit == span.edit));
        drop(spent);
        // Keeping it then takes Git's earlier commits in that conflict too.
        if may_wait {
            draft.wait_with_held(view, &now);
        }
        Result::<_>::Ok(is_wanted.then_some(draft))
    };
    let (mut oldest, mut second_best) = (None, None);
    for (age, pack) in packs.iter().enumerate() {
        if age > RECENT && !age.is_power_of_two() && age + 1 < packs.len() && !shared.contains(&age) {
            continue;
        }
        let view = match remote::view(&client.at(remote::token_at(client, pack[0].position)), file).await {
            Err(error) if error.code == Code::NotFound => continue,
            view => view?,
        };
        // Its creation is held, or is in a claim that has yet to be published.
        if view.gaps.is_empty() {
            continue;
        }
        // People who had the change and went on from it need not be asked. But a view may be older than
        // the version that Git built on, and then it is Git that goes back to it.
        let is_recent = shared.first().is_none_or(|last| age <= *last);
        // Git's commits may have come in beside people's edits, so that no cut has them without those.
        let (caught_up, has_all) = if after.is_some() { later.made_on(&view).await? } else { (None, true) };
        for fitting in caught_up.iter().chain(&with_held(&view, &held)).chain([&view]) {
            if let Some(outcome) = combine(fitting, before, after)
                && (!only_on_held && is_recent || !has_part(fitting, before, after))
                && !is_stale(fitting)
                && let Some(draft) = made_on(fitting, outcome)?
            {
                if has_all {
                    return Ok(vec![draft]);
                }
                // An older view may take all of Git's edits, and so have the very lines that this one goes on from.
                second_best.get_or_insert(draft);
            }
        }
        let is_gits = view.entry.is_some() && view.sources.iter().all(|edit| edit.vouched.is_some());
        if untouched.is_none() && is_gits {
            untouched = Some(view);
        } else if view.entry.is_some()
            && (exported.is_some() || view.source(0).vouched.is_some())
            && exported.is_none_or(|exported| age <= exported)
        {
            oldest = Some(view);
        }
    }
    if second_best.is_some() || only_on_held {
        return Ok(Vec::from_iter(second_best));
    }
    // No view fits, as when the change builds on one that people have decided.
    if now.gaps.is_empty() && before.is_some() {
        // Git's version of a new file takes the place of its earlier one, which is held too.
        draft.give_up(&now, file.0)?;
    }
    let mut rest = Draft::new();
    match (untouched.or(oldest.filter(|_| after.is_some())), before, after) {
        (Some(view), Some((was, old)), Some((entry, new)))
            if has_text(&view) && is_text(old) && is_text(new) =>
        {
            let view = later.made_on(&view).await?.0.unwrap_or(view);
            let [old, new] = &converted_like(&view.lines.text, [old, new]);
            let present = with_held(&now, &held).unwrap_or(now);
            let known = transplant::known_to_git(&present, export);
            let is_plain = was == entry && present.entry.is_some() && has_text(&present);
            // Only an edit of the old view contends with what people have put in the place of Git's lines.
            let parts = transplant::split(&known, &view.lines.text, old, new);
            let beside = |new| transplant::beside([&present.lines.text, &known], &view.lines.text, old, new);
            if is_plain
                && beside(new).is_some()
                && let Some(text) = beside(parts.as_ref().map_or(new, |[fitting, _]| fitting))
            {
                draft.write(&present, text)?;
                if let Some([_, clashing]) = &parts {
                    transplant::onto(&mut rest, &view, (&present, &known), [old, clashing], may_wait)?;
                }
            } else {
                if was != entry {
                    draft.restore(&view, entry.clone())?;
                }
                transplant::onto(&mut draft, &view, (&present, &known), [old, new], may_wait)?;
            }
        }
        (Some(view), Some(_), _) => Outcome::exactly(after).draft(&mut draft, &view)?,
        (.., Some((entry, bytes))) => draft.create(entry.clone(), bytes.clone())?,
        (.., None) => {}
    }
    Ok(vec![draft, rest])
}

/// The edits that imports have made to one file, as far back as they have been needed.
struct Later<'a> {
    client: &'a Client,
    history: &'a [Summary],
    held: &'a [(EditId, Signed)],
    /// Without those that a decision has dropped.
    edits: BTreeMap<OpId, Vec<(EditId, Signed)>>,
}

impl<'a> Later<'a> {
    fn new(client: &'a Client, history: &'a [Summary], held: &'a [(EditId, Signed)]) -> Self {
        Self { client, history, held, edits: BTreeMap::new() }
    }

    /// An old view with Git's held edits and those since, if any fits, and whether all do.
    async fn made_on(&mut self, view: &FileView) -> Result<(Option<FileView>, bool)> {
        if self.client.level() < Level::FORMAT_2 {
            return Ok((None, true));
        }
        let known = BTreeSet::from_iter(view.sources.iter().map(|it| it.edit.op));
        let later = self.history.iter().take_while(|op| !known.contains(&op.id));
        let ops = BTreeSet::from_iter(later.filter(|op| op.vouched.is_some()).take(LATER).map(|op| op.id));
        let new = Vec::from_iter(ops.iter().copied().filter(|op| !self.edits.contains_key(op)));
        if !new.is_empty() {
            self.fetch(view.file, new).await?;
        }
        let held = self.held.iter().filter(|(edit, _)| !ops.contains(&edit.op));
        let mut edits = Vec::from_iter(ops.iter().flat_map(|op| &self.edits[op]).chain(held).cloned());
        edits.sort_by_key(|(edit, signed)| (record::commit_of(&signed.op.labels), edit.index));
        let (view, fitting) = with_edits(view, &edits);
        Ok(((fitting > 0).then_some(view), fitting == edits.len()))
    }

    async fn fetch(&mut self, file: FileId, ops: Vec<OpId>) -> Result<()> {
        let wanted = Wanted { lines: Some(0..0), fates: ops.clone(), ..Wanted::default() };
        let mut fates = self.client.read(Target::File(file), wanted).await?.fates;
        let decisions = fates.iter().filter_map(|(_, fate)| match fate {
            Fate::Settled(by) => Some(by.op),
            _ => None,
        });
        let wanted = Vec::from_iter(BTreeSet::from_iter(decisions.chain(ops.iter().copied())));
        let found = self.client.operations(&wanted).await?;
        let signed = BTreeMap::from_iter(found.into_iter().map(|(signed, _)| (signed.id, signed)));
        fates.retain(|(_, fate)| match fate {
            // The edit that settles those whose lines it places has hunks, and a drop has none.
            Fate::Settled(by) => !signed[&by.op].op.edits()[by.index as usize].hunks().is_empty(),
            _ => matches!(fate, Fate::Applied | Fate::Open(_)),
        });
        for op in ops {
            let own = fates.iter().map(|(edit, _)| *edit).filter(|edit| edit.op == op && *edit != file.0);
            let own = own.filter(|_| !signed[&op].op.is_claimed());
            self.edits.insert(op, own.map(|edit| (edit, signed[&op].clone())).collect());
        }
        Ok(())
    }
}

/// Whether the change, made on the file as it is, would contend with one of Git's own held edits. So it may once a
/// held revert has made Git's text the same as the tree's again.
pub(super) async fn meets_held(
    client: &Client,
    file: FileId,
    before: &Snapshot,
    after: &Snapshot,
) -> Result<bool> {
    let (now, mut draft) = (with_conflicts(client, file).await?, Draft::new());
    let Some(outcome) = combine(&now, before, after).filter(|_| !now.gaps.is_empty()) else {
        return Ok(false);
    };
    outcome.draft(&mut draft, &now)?;
    let own = Vec::from_iter(draft.edits().flat_map(Edit::hunks).flat_map(|hunk| &hunk.spends));
    let held = held_imports(client, &now).await?;
    let hunks = held.iter().flat_map(|(edit, signed)| signed.op.edits()[edit.index as usize].hunks());
    Ok(hunks.flat_map(|hunk| &hunk.spends).any(|a| {
        own.iter().any(|b| a.edit == b.edit && a.start < b.start + b.count && b.start < a.start + a.count)
    }))
}

async fn with_conflicts(client: &Client, file: FileId) -> Result<FileView> {
    let wanted = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
    client.read(Target::File(file), wanted).await
}

/// A file that becomes a link, or stops being one, needs its mode and its lines together. So those are held as one change.
pub(super) fn seal(mut draft: Draft, signer: &Signer, about: &About) -> Result<Sealed> {
    draft.claiming.each_file = true;
    if !draft.is_claimed(about.level) {
        return draft.seal_unstaged(signer, about);
    }
    let mut sealed = draft.seal(signer, about)?;
    let void = Body::Step { claim: sealed.op, step: Step::Void };
    sealed.stages.push(vec![
        signer.sign(void, &About { stamp: about.stamp, level: about.level, ..About::default() })?,
    ]);
    Ok(sealed)
}

/// The file's held edits that came from Git, in the order of their commits. At level 0 an edit cannot be made to wait,
/// and one that is built on them would displace their rivals.
async fn held_imports(client: &Client, now: &FileView) -> Result<Vec<(EditId, Signed)>> {
    let contenders = now.conflicts.iter().flat_map(|it| it.contenders.iter().chain(&it.behind));
    let held = contenders
        .filter(|it| !it.in_tree && client.level() >= Level::FORMAT_2)
        .map(|it| now.source(it.source));
    let edits = Vec::from_iter(BTreeSet::from_iter(held.filter(|it| it.vouched.is_some()).map(|it| it.edit)));
    let operations = client.operations(&Vec::from_iter(edits.iter().map(|edit| edit.op))).await?;
    let mut held = Vec::from_iter(edits.into_iter().zip(operations.into_iter().map(|(signed, _)| signed)));
    held.retain(|(edit, _)| *edit != now.file.0);
    held.sort_by_key(|(_, signed)| record::commit_of(&signed.op.labels));
    Ok(held)
}

/// The view with those of the edits that fit it, if any does.
fn with_held(view: &FileView, held: &[(EditId, Signed)]) -> Option<FileView> {
    held.first()?;
    let (view, fitting) = with_edits(view, held);
    (fitting > 0).then_some(view)
}

/// The view with those of the edits that fit it, and how many do.
fn with_edits(view: &FileView, edits: &[(EditId, Signed)]) -> (FileView, usize) {
    let mut view = view.clone();
    let fitting =
        edits.iter().filter(|(edit, signed)| apply_signed(&mut view, signed, edit.index).is_ok()).count();
    (view, fitting)
}
