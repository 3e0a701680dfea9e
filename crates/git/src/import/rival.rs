//! Lands a clash that is no matter of lines, such as over a name, a delete or a binary, as what it is: a concurrent
//! edit, made on an older view.

use std::collections::BTreeSet;

use ogv_client::Client;
use ogv_core::api::{OpKind, Target};
use ogv_core::{Body, Cut, FileId, Result, Step, Wanted, WantedConflicts};
use ogv_edit::{About, Draft, Sealed, Signer};

use super::combine::{Outcome, Snapshot, combine, has_part};
use super::past::{Past, RECENT};
use crate::remote;

/// A draft that reduction will set against the edits that Git's author had not seen. It must travel as an operation of
/// its own: any newer parent would lend it the depth to displace them. `export` is the cut of the newest export that
/// Git has.
pub(super) async fn draft(
    client: &Client,
    file: FileId,
    export: Option<&Cut>,
    [before, after]: &[Snapshot; 2],
) -> Result<Draft> {
    let (history, past) = (remote::history(client, file).await?, Past::new(client, file, None));
    let packs = Vec::from_iter(history.chunk_by(|a, b| a.position == b.position));
    // Git has had each of these versions, or what it brought to them.
    let imports = (0..packs.len()).filter(|&age| packs[age].iter().any(|op| op.vouched.is_some()));
    let exported = export.and_then(|cut| packs.iter().position(|pack| cut.contains(pack[0].position)));
    let shared = BTreeSet::from_iter(imports.take(RECENT).chain(exported));
    let (mut draft, mut untouched, mut oldest) = (Draft::new(), None, None);
    let new_name =
        before.as_ref().zip(after.as_ref()).filter(|(old, new)| old.1 == new.1).map(|(_, new)| &new.0);
    for (age, pack) in packs.iter().enumerate() {
        if age > RECENT && !age.is_power_of_two() && age + 1 < packs.len() && !shared.contains(&age) {
            continue;
        }
        // The parts of a commit are published in a later pack.
        let cut = match age
            .checked_sub(1)
            .filter(|_| pack[0].vouched.is_some() && pack[0].kind == OpKind::Staged)
        {
            Some(newer) => past.cut_before(packs[newer][0].position).await?,
            None => remote::token_at(client, pack[0].position),
        };
        // Its creation may be held, or be in a claim that has yet to be published.
        let Some(view) = past.view_at(cut).await? else { continue };
        // A view that has the change already would leave it out, though people have gone on from there.
        if let Some(outcome) = combine(&view, before, after)
            && (age == 0 || !has_part(&view, before, after))
        {
            return outcome.draft(&mut draft, &view).map(|()| draft);
        }
        let is_gits = view.entry.is_some() && view.sources.iter().all(|edit| edit.vouched.is_some());
        if untouched.is_none() && is_gits {
            untouched = Some(view);
        } else if view.entry.is_some()
            && (exported.is_some() || view.source(0).vouched.is_some() || new_name.is_some())
            && exported.is_none_or(|exported| age <= exported)
        {
            oldest = Some(view);
        }
    }
    // No view fits, as when the change builds on one that is held, or that people have dropped.
    let wanted = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
    let now = client.read(Target::File(file), wanted).await?;
    if now.gaps.is_empty() && before.is_some() {
        // Git's version of a new file takes the place of its earlier one, which is held too.
        draft.give_up(&now, file.0)?;
    }
    match (untouched.or(oldest.filter(|_| after.is_some())).filter(|_| before.is_some()), new_name, after) {
        (Some(view), Some(entry), _) => draft.restore(&view, entry.clone())?,
        (Some(view), ..) => Outcome::exactly(after).draft(&mut draft, &view)?,
        (.., Some((entry, bytes))) => draft.create(entry.clone(), bytes.clone())?,
        (.., None) => {}
    }
    Ok(draft)
}

/// A file that becomes a link, or stops being one, needs its mode and its lines together. So those are held as one change.
pub(super) fn seal(mut draft: Draft, signer: &Signer, about: &About) -> Result<Sealed> {
    draft.claiming.each_file = true;
    if !draft.is_claimed(about.level) {
        return draft.seal_unstaged(signer, about);
    }
    draft.claiming.is_held = true;
    let mut sealed = draft.seal(signer, about)?;
    let void = Body::Step { claim: sealed.op, step: Step::Void };
    sealed.stages.push(vec![
        signer.sign(void, &About { stamp: about.stamp, level: about.level, ..About::default() })?,
    ]);
    Ok(sealed)
}
