//! Saves signed operations.

use std::collections::BTreeSet;

use axum::Json;
use axum::body::Bytes;
use axum::response::{IntoResponse, Response};
use ogv_core::api::{self, Ack, Saving, Submission};
use ogv_core::{Body, OpId, Result, Signed, codec};
use ogv_edit::Outgoing;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{Failure, Problem, malformed, refusal};
use crate::json::{from_base64, to_base64};
use crate::outcomes::Outcome;
use crate::query::{Caller, QUICK_BYTES, When, parse_body};

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Envelope {
    /// The operation's id, as a draft gives it. The node works it out again.
    #[serde(default)]
    id: String,
    /// The encoded operation without its signature, in Base64.
    bytes: String,
    /// Yours to add, in hexadecimal: Ed25519 over the 8 bytes `ogv1 op:` and the 32 bytes of `id`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    signature: String,
    /// From a draft. It spares the node looking up the parents.
    receipts: Option<String>,
}

impl Envelope {
    pub fn unsigned(outgoing: &Outgoing) -> Self {
        let signed = &outgoing.signed;
        Self {
            id: signed.id.to_string(),
            bytes: to_base64(&signed.bytes[..signed.bytes.len() - signed.signature.as_bytes().len()]),
            signature: String::new(),
            receipts: Some(to_base64(&codec::encode(&outgoing.receipts))),
        }
    }

    fn submission(&self) -> Result<Submission> {
        let signature: [u8; 64] = hex::FromHex::from_hex(&self.signature)
            .map_err(|_| malformed("each operation needs a `signature` of 128 hexadecimal digits"))?;
        let mut op = from_base64(&self.bytes)?;
        op.extend(signature);
        let receipts = self.receipts.as_deref().map(|text| codec::decode(&from_base64(text)?));
        Ok(Submission { op: op.into(), receipts: receipts.transpose()?.unwrap_or_default() })
    }
}

#[derive(Deserialize, ToSchema)]
pub struct Batch {
    /// Parents first, and 4,096 at most.
    operations: Vec<Envelope>,
    /// Also reads back what became of the change that they end with, which saves a call.
    #[serde(default)]
    outcome: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Saved {
    /// For each operation, in order.
    results: Vec<Verdict>,
    /// Has `after` and the saved operations. Pass it as `after` to read them back.
    token: String,
    /// If it was asked for, and could be read in time.
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<Outcome>,
    /// The first refusal, if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Problem>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    /// Its id. It is durable on a majority of a replica group.
    Op(String),
    Error(Problem),
}

/// Saves signed operations.
///
/// The status is 200 only if all are saved. Otherwise it is that of the first refusal, and `results`, if
/// present, says which were saved all the same. Sending an operation again does no harm.
#[utoipa::path(post, path = "/v1/operations", params(When), request_body = Batch, responses((status = OK, body = Saved)))]
pub async fn submit(Caller(client): Caller, body: Bytes) -> Result<Response, Failure> {
    let batch: Batch = parse_body(body).await?;
    let ops: Vec<_> = batch.operations.iter().map(Envelope::submission).collect::<Result<_>>()?;
    let last = ops.last().filter(|_| batch.outcome);
    let last = last.map(|last| last.op.clone());
    let sent = Vec::from_iter(ops.iter().map(|it| it.op.clone()));
    let saving = Saving { driving: Some(api::Driving::default()), is_resent: true, ..ops.into() };
    // With `branch`, a change to main is refused, unless it is the merge that a `submit` has drafted.
    let is_merge =
        |last: &Submission| Signed::decode(last.op.clone()).is_ok_and(|it| it.op.merging().is_some());
    let client = if client.branch_name().is_some() && saving.ops.last().is_some_and(is_merge) {
        client.on_main()
    } else {
        client
    };
    let mut acts = Vec::new();
    for bytes in &sent {
        acts.extend(decode(bytes.clone()).await.ok().filter(|it| it.op.branch().is_some()));
    }
    Box::pin(client.refuse_late_beginning(&acts)).await?;
    acts.retain(|it| it.op.work().is_none());
    let mut saved = client.live().save(saving).await;
    for result in &mut saved {
        if let Ok(api::Saved::Acked(Ack { op, .. })) = *result
            && let Some(act) = acts.iter().find(|it| it.id == op).and_then(|it| it.op.branch())
            && let Err(error) = Box::pin(client.require_in_time(op, act)).await
        {
            *result = Err(error);
        }
    }
    // A change whose condition has failed is not saved, and its outcome says so.
    let has_refusal = saved.iter().flatten().any(|it| it.clone().acked().is_err());
    let own = if has_refusal { of_last_change(&sent) } else { vec![None; sent.len()] };
    let changed = saved.iter().zip(&own).find_map(|it| {
        if let (Ok(api::Saved::Stale(files)), Some(_)) = it { Some(files.clone()) } else { None }
    });
    let has_outcome = saved.iter().all(|it| it.as_ref().is_ok_and(|it| *it != api::Saved::NoHome));
    let outcome = match last.filter(|_| has_outcome) {
        Some(last) => {
            let last = Signed::decode(last)?;
            let outcome = async {
                match &changed {
                    Some(files) => client.unsaved(files).await,
                    None => client.with_condition(client.outcome_of(&last).await?).await,
                }
            };
            Box::pin(outcome).await.ok().map(Outcome::from)
        }
        None => None,
    };
    // With no outcome to say that it has not landed, it is refused.
    let id = |(saved, own): (Result<api::Saved>, Option<OpId>)| match saved?.acked() {
        Err(refusal) if outcome.is_some() => own.ok_or(refusal),
        acked => Ok(acked?.op),
    };
    let results: Vec<Result<_>> = saved.into_iter().zip(own).map(id).collect();
    let error = results.iter().find_map(|result| result.as_ref().err()).cloned();
    let verdicts = results.into_iter().map(|result| match result {
        Ok(op) => Verdict::Op(op.to_string()),
        Err(error) => Verdict::Error(error.into()),
    });
    let saved = Saved {
        results: verdicts.collect(),
        token: client.live().token().text_read_on(client.branch_name()),
        outcome,
        error: error.clone().map(Problem::from),
    };
    Ok(match error {
        Some(error) => refusal(error.code, saved),
        None => Json(saved).into_response(),
    })
}

async fn decode(bytes: Bytes) -> Result<Signed> {
    match bytes.len() > QUICK_BYTES {
        true => ogv_disk::blocking(move || Signed::decode(bytes)).await,
        false => Signed::decode(bytes),
    }
}

/// For each operation, its id if it belongs to the change that they end with.
fn of_last_change(sent: &[Bytes]) -> Vec<Option<OpId>> {
    let (mut own, mut parents) = (vec![None; sent.len()], BTreeSet::new());
    for (place, bytes) in sent.iter().enumerate().rev() {
        let Ok(Signed { id, op, .. }) = Signed::decode(bytes.clone()) else { continue };
        let is_change = matches!(op.body, Body::Edits(_) | Body::Claim(_) | Body::Publish(_));
        if place + 1 == sent.len() || parents.contains(&id) && !is_change {
            own[place] = Some(id);
            parents.extend(op.parents);
        }
    }
    own
}
