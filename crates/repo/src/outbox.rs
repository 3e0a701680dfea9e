//! Signed changes, from before they are sent until they are known to be saved.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ogv_core::api::Submission;
use ogv_core::{Code, Error, Hash, OpId, Result, codec, error, fail};
use ogv_edit::Sealed;
use parking_lot::Mutex;
use serde::Serialize;

use crate::{Client, Landed, Parcel, Plan, write_private};

/// A change that is signed, and may or may not be saved.
#[derive(Clone, Debug)]
pub struct Unconfirmed {
    /// The signed change.
    pub parcel: Arc<Parcel>,
    /// From [`Client::once`]: names what its caller was asked to do.
    pub request: Option<Hash>,
}

/// The changes of one session that were sent and never answered.
#[derive(Default)]
pub(crate) struct Outbox {
    kept: Mutex<BTreeMap<OpId, Unconfirmed>>,
    /// So that changes made at once after an outage do not each send all the kept ones.
    resending: tokio::sync::Mutex<()>,
}

/// Keeps a change in the outbox unless it is answered, also when its future is dropped.
pub(crate) struct InFlight<'a> {
    client: &'a Client,
    change: Option<Unconfirmed>,
}

impl InFlight<'_> {
    /// Sending it again could help only after a retryable error.
    pub fn answered<T>(mut self, answer: Result<T>) -> Result<T> {
        if !answer.as_ref().is_err_and(Error::retryable)
            && let Some(change) = self.change.take()
        {
            self.client.session.outbox.kept.lock().remove(&change.parcel.op());
            self.client.file_of(change.parcel.op()).map(fs::remove_file);
        }
        answer
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.client.session.outbox.kept.lock().extend(self.change.take().map(|it| (it.parcel.op(), it)));
    }
}

impl Client {
    /// Also keeps unconfirmed changes under `directory`, so that they outlive the process. Programs that
    /// share it may each send one, which does no harm.
    pub fn with_outbox(&self, directory: &Path) -> Client {
        let mut client = self.clone();
        client.outbox = Some(directory.join("unconfirmed").join(self.owner()).into());
        client
    }

    /// A file name for this client's cluster and key.
    pub(crate) fn owner(&self) -> String {
        format!("{:016x}-{}", self.cluster().layout().layout.cluster.0, self.signer().author)
    }

    /// Lands what `plan` gives. If the same `request` was sent before and never confirmed, it sends that
    /// change again instead, so a repeat applies once.
    pub async fn once(
        &self,
        request: &impl Serialize,
        message: &str,
        plan: impl Future<Output = Result<Plan>>,
    ) -> Result<Landed> {
        let request = Hash::of(&codec::encode(request));
        self.unless_sent(Some(request), async { self.land_plan(plan.await?, message, Some(request)).await })
            .await
    }

    /// As [`Client::once`], for what is not made of edits, such as a tag or a grant.
    pub async fn once_signed(
        &self,
        request: &impl Serialize,
        signed: impl Future<Output = Result<Sealed>>,
    ) -> Result<Landed> {
        let request = Some(Hash::of(&codec::encode(request)));
        let landing =
            async { self.send_kept(Unconfirmed { parcel: Arc::new(signed.await?.into()), request }).await };
        self.unless_sent(request, landing).await
    }

    /// Sends the unconfirmed changes, and then makes `landing` unless one of them was for `request`.
    pub(crate) async fn unless_sent(
        &self,
        request: Option<Hash>,
        landing: impl Future<Output = Result<Landed>>,
    ) -> Result<Landed> {
        let mut earlier = Vec::new();
        while let Some((change, sent)) = self.resend_one().await? {
            match sent {
                _ if request.is_some() && change.request == request => {
                    return Ok(Landed { earlier, ..sent? });
                }
                Ok(landed) => earlier.push(landed),
                Err(cause) if cause.retryable() => {
                    fail!(Unavailable, "this change was not sent, because of an earlier one: {cause}")
                }
                Err(cause) => {
                    return Err(Error {
                        message: format!("an earlier change was refused: {}", cause.message),
                        ..cause
                    });
                }
            }
        }
        Ok(Landed { earlier, ..landing.await? })
    }

    /// Sends again each change that could not be confirmed.
    pub async fn resend(&self) -> Result<Vec<Landed>> {
        let mut landed = Vec::new();
        while let Some((_, sent)) = self.resend_one().await? {
            landed.push(sent?);
        }
        Ok(landed)
    }

    async fn resend_one(&self) -> Result<Option<(Unconfirmed, Result<Landed>)>> {
        if self.unconfirmed()?.is_empty() {
            return Ok(None);
        }
        let Ok(_turn) = tokio::time::timeout(self.timeout(), self.session.outbox.resending.lock()).await
        else {
            fail!(Unavailable, "this change was not sent, as an earlier one is still being sent again");
        };
        let Some(change) = self.unconfirmed()?.into_iter().next() else { return Ok(None) };
        Ok(Some((change.clone(), Box::pin(self.send_kept(change)).await)))
    }

    /// The changes that the next landing sends again first.
    pub fn unconfirmed(&self) -> Result<Vec<Unconfirmed>> {
        let mut kept = self.session.outbox.kept.lock().clone();
        for entry in self.outbox.iter().flat_map(fs::read_dir).flatten().flatten() {
            let found = read(&entry.path()).map_err(|cause| {
                let message = format!("cannot use {}: {}", entry.path().display(), cause.message);
                Error::new(cause.code, message).with_hint("remove it to give up that change")
            })?;
            kept.extend(found.map(|change| (change.parcel.op(), change)));
        }
        Ok(kept.into_values().collect())
    }

    pub(crate) async fn send_kept(&self, change: Unconfirmed) -> Result<Landed> {
        self.in_flight(change.clone()).answered(self.deliver(&change.parcel).await)
    }

    pub(crate) fn in_flight(&self, change: Unconfirmed) -> InFlight<'_> {
        if let Some(file) = self.file_of(change.parcel.op()).filter(|file| !file.exists()) {
            let bytes = codec::append(&(change.request, change.parcel.to_bytes()), vec![FORMAT]);
            // On a read-only disk a change can still land, and is kept in memory.
            write_private(&file, &bytes).ok();
        }
        InFlight { client: self, change: Some(change) }
    }

    fn file_of(&self, op: OpId) -> Option<PathBuf> {
        Some(self.outbox.as_ref()?.join(op.to_string()))
    }
}

const FORMAT: u8 = 2;

/// `None` for a file that another program is still writing, or has just removed.
fn read(file: &Path) -> Result<Option<Unconfirmed>> {
    if file.file_name().is_none_or(|name| name.as_encoded_bytes().starts_with(b".")) {
        return Ok(None);
    }
    let bytes = match fs::read(file) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let damaged = |_| error!(Corrupt, "it is damaged");
    let (request, parcel) = match bytes.split_first() {
        Some((1, rest)) => {
            let (request, op, stages): (Hash, OpId, Vec<Vec<Submission>>) =
                codec::decode(rest).map_err(damaged)?;
            (Some(request), Sealed::of_submissions(op, &stages)?.into())
        }
        Some((&FORMAT, rest)) => {
            let (request, parcel): (Option<Hash>, Vec<u8>) = codec::decode(rest).map_err(damaged)?;
            (request, Parcel::from_bytes(&parcel)?)
        }
        _ => return Err(Error::new(Code::UnsupportedVersion, "a later release of ogv wrote it")),
    };
    Ok(Some(Unconfirmed { parcel: Arc::new(parcel), request }))
}
