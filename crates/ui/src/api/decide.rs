//! The one call that signs.

use axum::Json;
use ogv_core::api::Target;
use ogv_core::{ConflictId, Wanted, WantedConflicts, fail};
use ogv_edit::Decision;
use serde::Deserialize;
use serde_json::json;

use super::Shared;
use super::conflicts::{Seen, open_conflict};
use crate::wire::Answer;

#[derive(Deserialize)]
pub struct Choice {
    file: String,
    id: ConflictId,
    /// The cut that the page showed. The decision is made against it, so later contenders stay open.
    token: String,
    keep: Keep,
    message: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Keep {
    All,
    Edit(String),
}

pub async fn decide(session: Shared, Json(choice): Json<Choice>) -> Answer {
    // In a task of its own, so that closing the tab cannot lose a signed decision half way.
    match tokio::spawn(land(session, choice)).await {
        Ok(answer) => answer,
        Err(cause) => {
            fail!(NotConfirmed, "the decision was interrupted ({cause}); look at the conflict again")
        }
    }
}

async fn land(session: Shared, Choice { file, id, token, keep, message }: Choice) -> Answer {
    let (client, _turn) = (&session.client, session.deciding.lock().await);
    let seen = Seen::read(&client.at(token.parse()?), &file, id).await?;
    // Whoever has closed it meanwhile, an earlier click included, would only get a rival decision.
    client.resend().await?;
    client.latest().await?;
    let outline = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() };
    open_conflict(&client.read(Target::File(seen.view.file), outline).await?, id)?;

    let (decision, how) = match keep {
        Keep::All => (Decision::All, "every block".into()),
        Keep::Edit(edit) => edit.parse().map(|edit| (Decision::Keep(edit), edit.op.short()))?,
    };
    let message = match message.trim() {
        "" => format!("Keep {how} in {}", seen.view.last_entry.path),
        given => given.into(),
    };
    let landed = client.land(seen.draft(&decision)?, &message).await?;
    let held = landed.files.iter().any(|file| file.is_held());
    Ok(Json(json!({"op": landed.op, "held": held, "read_back": landed.read_back})))
}
