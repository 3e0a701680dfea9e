//! Lands a change that clashes with work done in ogv as what it is: a concurrent edit, made on an older view.

use std::collections::BTreeSet;

use ogv_client::Client;
use ogv_core::api::{Summary, Target};
use ogv_core::{
    Body, Code, Cut, Edit, EditId, Fate, FileId, FileView, Level, Result, Signed, Step, Wanted,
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
    let now = client
        .read(Target::File(file), Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() })
        .await?;
    let (mut draft, mut untouched, held) = (Draft::new(), None, held_imports(client, &now).await?);
    if only_on_held && held.is_empty() {
        return Ok(Vec::new());
    }
    let may_wait = client.level() >= Level::FORMAT_2;
    // An old view with the edits that imports have made since, and what the change makes of that, if it fits.
    let caught_up = async |view: &FileView| {
        if !may_wait || after.is_none() {
            return Ok(None);
        }
        let view = with_held(view, &later_imports(client, view, &history).await?);
        let view = view.filter(|view| !has_part(view, before, after));
        Result::<_>::Ok(view.and_then(|view| combine(&view, before, after).map(|outcome| (view, outcome))))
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
        Ok(Vec::from_iter(is_wanted.then_some(draft)))
    };
    let mut oldest = None;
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
        for fitting in with_held(&view, &held).iter().chain([&view]) {
            if let Some(outcome) = combine(fitting, before, after)
                && (!only_on_held && is_recent || !has_part(fitting, before, after))
            {
                // Git may have replaced some of its lines since, and then brought their text back.
                let later = if is_recent { None } else { caught_up(&view).await? };
                return later.map_or_else(|| made_on(fitting, outcome), |(view, it)| made_on(&view, it));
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
    // Git's later commits may have come in beside people's edits, so that no cut has them without those.
    if let Some(view) = untouched.as_ref().or(oldest.as_ref())
        && let Some((view, outcome)) = caught_up(view).await?
    {
        return made_on(&view, outcome);
    }
    if only_on_held {
        return Ok(Vec::new());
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

/// The edits of a file's lines that imports have made since `view`, and that no decision has settled, in Git's order.
async fn later_imports(
    client: &Client,
    view: &FileView,
    history: &[Summary],
) -> Result<Vec<(EditId, Signed)>> {
    let known = BTreeSet::from_iter(view.sources.iter().map(|it| it.edit.op));
    let later = history.iter().take_while(|op| !known.contains(&op.id)).filter(|op| op.vouched.is_some());
    let ops = Vec::from_iter(BTreeSet::from_iter(later.take(LATER).map(|op| op.id)));
    let wanted = Wanted { lines: Some(0..0), fates: ops.clone(), ..Wanted::default() };
    let mut fates = client.read(Target::File(view.file), wanted).await?.fates;
    fates.retain(|(_, fate)| matches!(fate, Fate::Applied | Fate::Open(_)));
    let mut edits = Vec::new();
    for (signed, _) in client.operations(&ops).await?.into_iter().filter(|(it, _)| !it.op.is_claimed()) {
        let own =
            fates.iter().map(|(edit, _)| *edit).filter(|edit| edit.op == signed.id && *edit != view.file.0);
        edits.extend(own.map(|edit| (edit, signed.clone())));
    }
    edits.sort_by_key(|(edit, signed)| (record::commit_of(&signed.op.labels), edit.index));
    Ok(edits)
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
    let mut view = held.first().map(|_| view.clone())?;
    let fitting = held.iter().filter(|(edit, signed)| apply_signed(&mut view, signed, edit.index).is_ok());
    (fitting.count() > 0).then_some(view)
}
