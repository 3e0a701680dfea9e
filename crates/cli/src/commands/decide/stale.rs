//! Refuses a decision that would cover more than its author has seen.

use std::collections::BTreeSet;

use anyhow::Result;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Code, ConflictId, EditId, FileView, fail};
use ogv_edit::changes_beside;

use super::{Choice, open, whole};
use crate::context::Context;
use crate::shown::Shown;

/// The most contenders that a refusal names.
const LISTED: usize = 10;

/// Fails unless the conflict has the contenders that it had when the user met it. Gives the file as they read it, if they did.
pub(super) async fn refuse_unseen(
    client: &Client,
    now: &FileView,
    id: ConflictId,
    choice: &Choice,
    cx: &Context,
) -> Result<Option<FileView>> {
    let contenders = |view: &FileView| -> BTreeSet<EditId> {
        let all = view.conflict(id).into_iter().flat_map(|it| &it.contenders);
        all.map(|it| view.source(it.source).edit).collect()
    };
    let (conflict, shown) = (open(now, id)?, Shown::of(client, cx)?);
    let (seen, trouble) = match shown.last(id) {
        Some(sighting) => {
            let then = match client.at(sighting.token.clone()).read(Target::File(now.file), whole()).await {
                Err(error) if error.code == Code::NotFound => None,
                read => Some(read?),
            };
            let seen = then.as_ref().map(contenders).unwrap_or_default();
            if seen == contenders(now) {
                return Ok(then.filter(|_| sighting.has_sides));
            }
            (seen, "has changed since you saw it")
        }
        // Wherever the id came from, a conflict has no fewer than two sides. And nobody's lines go if all are kept.
        None if conflict.contenders.len() <= 2 || choice.all => return Ok(None),
        None => (BTreeSet::new(), "has more than two contenders, and was not shown to you here"),
    };
    let authors = client.authors_of(now).await?;
    let unseen =
        conflict.contenders.iter().map(|it| now.source(it.source)).filter(|it| !seen.contains(&it.edit));
    let mut lines = Vec::from_iter(
        unseen.map(|it| format!("\n  not seen: {} by {}", it.edit.op.short(), authors.name(it))),
    );
    if lines.len() > LISTED {
        lines[LISTED] = format!("\n  and {} more", lines.len() - LISTED);
        lines.truncate(LISTED + 1);
    }
    fail!(
        Invalid,
        "nothing was decided: conflict {} {trouble}. Look at it with `ogv conflicts`, then decide again; \
         or give --at with the token at which you saw it{}",
        id.short(),
        lines.concat()
    );
}

/// A whole file says nothing of the version that it was made from, so it could undo work that its author never saw.
pub(super) fn refuse_stale_merge(
    view: &FileView,
    conflict: ConflictId,
    merged: &[u8],
    is_checked_out: bool,
) -> Result<()> {
    let changes = changes_beside(view, conflict, merged)?;
    // A working copy's file may be of any age.
    if let Some(change) = changes.iter().find(|change| is_checked_out || change.undoes_newer) {
        fail!(
            Invalid,
            "the file also differs from the tree at line {}, outside the conflict, and may undo work there; \
             merge again from `ogv cat`, or give --at with the token of the version that you started from",
            change.line + 1
        );
    }
    Ok(())
}
