//! Lands a change that clashes with work done in ogv as what it is: a concurrent edit, made on an older view.

use ogv_client::Client;
use ogv_core::{Code, FileId, Result};
use ogv_edit::Draft;

use super::combine::{Outcome, Snapshot, combine};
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
    let mut positions = Vec::from_iter(remote::history(client, file).await?.iter().map(|op| op.position));
    positions.dedup();
    let (mut draft, mut untouched) = (Draft::new(), None);
    for (age, &position) in positions.iter().enumerate() {
        if age > RECENT && !age.is_power_of_two() && age + 1 < positions.len() {
            continue;
        }
        let view = match remote::view(&client.at(remote::token_at(client, position)), file).await {
            Err(error) if error.code == Code::NotFound => continue,
            view => view?,
        };
        if let Some(outcome) = combine(&view, before, after) {
            outcome.draft(&mut draft, &view)?;
            return Ok(draft);
        }
        if untouched.is_none() && before.is_some() && view.sources.iter().all(|edit| edit.vouched.is_some()) {
            untouched = Some(view);
        }
    }
    // No view fits, as when the change builds on one that is itself held. Offer Git's whole file instead.
    match (untouched, after) {
        (Some(view), _) => Outcome::exactly(after).draft(&mut draft, &view)?,
        (None, Some((entry, bytes))) => draft.create(entry.clone(), bytes.clone())?,
        (None, None) => {}
    }
    Ok(draft)
}
