//! The calls that sign.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use axum::Json;
use ogv_client::{BranchStatus, Choice, Client, Landed, Lost, Seen};
use ogv_core::{Code, ConflictId, Error, Result, error, fail};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;

use super::{Aimed, Shared};
use crate::wire::{Answer, Path, Who};

/// The decisions that are on their way or unconfirmed: each in words, with the client whose outbox has it.
/// While a conflict is here, no other choice is signed for it.
pub type Pending = Mutex<BTreeMap<ConflictId, (String, Client)>>;

#[derive(Deserialize)]
pub struct Decision {
    /// The conflict as the page showed it, so that later contenders stay open.
    seen: Seen,
    keep: Keep,
    /// The choice, as the page words it.
    words: String,
    message: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Keep {
    All,
    Tree,
    Edit(String),
    Text(String),
}

#[derive(Deserialize)]
pub struct Named {
    id: ConflictId,
}

pub async fn pending(session: Shared, Json(Named { id }): Json<Named>) -> Answer {
    Ok(Json(json!(session.pending.lock().get(&id).map(|(words, _)| words))))
}

pub async fn decide(
    session: Shared,
    Aimed(client): Aimed,
    Json(Decision { seen, keep, words, message }): Json<Decision>,
) -> Answer {
    let (id, client) = (seen.conflict, client.live().apart());
    match session.pending.lock().entry(id) {
        Entry::Vacant(free) => _ = free.insert((words, client.clone())),
        Entry::Occupied(earlier) => fail!(
            Invalid,
            "nothing was decided, as your earlier choice is not confirmed yet: {}",
            earlier.get().0
        ),
    }
    let choice = match keep {
        Keep::All => Choice::All,
        Keep::Tree => Choice::Drop,
        Keep::Edit(edit) => Choice::Keep(edit),
        Keep::Text(text) => Choice::File(text.into()),
    };
    settle(session, id, client.clone(), async move {
        // Whoever has closed it meanwhile would only get a rival decision.
        client.latest().await?;
        if let Err(error) = client.find_conflict(&id.to_string()).await {
            return Err(if error.code == Code::NotFound { gone(&client).await? } else { error });
        }
        client.choose(&seen, choice, message.trim()).await
    })
    .await
}

/// Says no more than is known of a conflict that is not found.
async fn gone(client: &Client) -> Result<Error> {
    let status = match client.branch_name() {
        Some(name) => client.branch(name).await?.status,
        None => BranchStatus::Open,
    };
    Ok(match status {
        BranchStatus::Open => error!(
            NotFound, "this conflict is no longer open";
            "someone has decided it or undone a side, which the file's history shows"
        ),
        BranchStatus::Merged | BranchStatus::Held => {
            error!(NotFound, "this conflict is no longer open, as its branch was merged")
        }
        BranchStatus::Closed => error!(NotFound, "this conflict is no longer open, as its branch was closed"),
    })
}

pub async fn resend(session: Shared, Json(Named { id }): Json<Named>) -> Answer {
    let pending = session.pending.lock().get(&id).map(|(_, client)| client.clone());
    let Some(client) = pending.filter(|client| client.unconfirmed().is_ok_and(|kept| !kept.is_empty()))
    else {
        fail!(Invalid, "that decision is on its way, or has arrived"; "look again in a moment");
    };
    settle(session, id, client.clone(), async move {
        let Some(landed) = client.resend().await?.pop() else {
            fail!(NotFound, "it has just been confirmed")
        };
        Ok(landed)
    })
    .await
}

/// In a task of its own, so that closing the tab cannot lose a signed decision half way.
async fn settle(
    session: Shared,
    id: ConflictId,
    client: Client,
    landing: impl Future<Output = Result<Landed>> + Send + 'static,
) -> Answer {
    let task = tokio::spawn(async move {
        let landed = landing.await;
        if client.unconfirmed()?.is_empty() {
            session.pending.lock().remove(&id);
        }
        landed
    });
    let Landed { op, saved, held, read_back, removed, dropped, left, .. } =
        task.await.map_err(|cause| ogv_core::Error::from(std::io::Error::from(cause)))??;
    let lost =
        |it: &Lost| json!({"path": Path::of(&it.path), "who": Who::from(&it.credit), "lines": it.lines});
    let [removed, dropped] = [removed, dropped].map(|all| Vec::from_iter(all.iter().map(lost)));
    let left = Vec::from_iter(left.iter().map(|it| format!("{}: {}", it.path, it.reason)));
    Ok(Json(json!({
        "op": op, "saved": saved, "held": held, "read_back": read_back, "removed": removed, "dropped": dropped, "left": left,
    })))
}
