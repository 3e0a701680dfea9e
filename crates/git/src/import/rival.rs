//! Lands a change that clashes with work done in ogv as what it is: a concurrent edit, made on an older view.

use ogv_client::Client;
use ogv_core::{Code, FileId, Result};
use ogv_edit::Draft;

use super::blame::{has_text, is_text};
use super::combine::{Outcome, Snapshot, combine, has_part};
use super::lines;
use crate::remote;

/// How many of a file's newest views are all tried. Further back, the steps grow.
const RECENT: usize = 16;

/// A draft that reduction will set against the edits that Git's author had not seen. It must travel as an
/// operation of its own: any newer parent would lend it the depth to displace them.
pub(super) async fn draft(
    client: &Client,
    file: FileId,
    before: &Snapshot,
    after: &Snapshot,
) -> Result<Draft> {
    let history = remote::history(client, file).await?;
    let packs = Vec::from_iter(history.chunk_by(|a, b| a.position == b.position));
    let last_import = packs.iter().position(|pack| pack.iter().any(|op| op.vouched.is_some()));
    let (mut draft, mut untouched) = (Draft::new(), None);
    for (age, pack) in packs.iter().enumerate() {
        if age > RECENT && !age.is_power_of_two() && age + 1 < packs.len() {
            continue;
        }
        let view = match remote::view(&client.at(remote::token_at(client, pack[0].position)), file).await {
            Err(error) if error.code == Code::NotFound => continue,
            view => view?,
        };
        // People who had the change and went on from it need not be asked. But if an import has edited the
        // file since, it may be Git that took the change out, and now brings it back.
        if let Some(outcome) = combine(&view, before, after)
            && (last_import.is_none_or(|last| age <= last) || !has_part(&view, before, after))
        {
            outcome.draft(&mut draft, &view)?;
            return Ok(draft);
        }
        let is_gits = view.entry.is_some() && view.sources.iter().all(|edit| edit.vouched.is_some());
        if untouched.is_none() && is_gits {
            untouched = Some(view);
        }
    }
    // No view fits, as when the change builds on one that is itself held. Offer Git's version instead.
    match (untouched, before, after) {
        (Some(view), Some((_, old)), Some((entry, new))) if has_text(&view) && is_text(new) => {
            draft.restore(&view, entry.clone())?;
            lines::restate(&mut draft, &view, old, new)?;
        }
        (Some(view), Some(_), _) => Outcome::exactly(after).draft(&mut draft, &view)?,
        (.., Some((entry, bytes))) => draft.create(entry.clone(), bytes.clone())?,
        (.., None) => {}
    }
    Ok(draft)
}
