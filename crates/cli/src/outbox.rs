//! Signed changes that belong to no working copy, such as decisions, from before they are sent until they are saved.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use ogv_client::{Client, Home, Landed, write_private};
use ogv_core::api::Submission;
use ogv_core::{Code, Error, Hash, OpId, codec, fail};
use ogv_edit::{Draft, Sealed};
use serde::{Deserialize, Serialize};

use crate::output::hint;

const FORMAT: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Kept {
    /// Names what the command was asked to do.
    request: Hash,
    op: OpId,
    stages: Vec<Vec<Submission>>,
}

/// A file name for the client's cluster and key.
pub fn owner(client: &Client) -> String {
    format!("{:016x}-{}", client.cluster().layout().layout.cluster.0, client.signer().author)
}

/// One key's, in one cluster. Commands that share it may each send a change, which does no harm.
pub struct Outbox<'a> {
    client: &'a Client,
    directory: PathBuf,
}

impl<'a> Outbox<'a> {
    pub fn of(client: &'a Client) -> Result<Self> {
        Ok(Self { client, directory: Home::locate()?.0.join("unconfirmed").join(owner(client)) })
    }

    /// Lands the draft and message that `make` gives. If the same `request` was not confirmed before, it sends
    /// that operation again instead.
    pub async fn land(
        &self,
        request: &impl Serialize,
        make: impl AsyncFnOnce() -> Result<(Draft, String)>,
    ) -> Result<Landed> {
        let request = Hash::of(&codec::encode(request));
        if let Some((_, landed)) = self.resend().await?.into_iter().find(|(kept, _)| *kept == request) {
            return Ok(landed);
        }
        let (draft, message) = make().await?;
        let sealed = self.client.seal(draft, &message)?;
        let (file, kept) = (
            self.directory.join(sealed.op.to_string()),
            Kept { request, op: sealed.op, stages: sealed.submissions() },
        );
        if let Err(cause) = write_private(&file, &codec::append(&kept, vec![FORMAT])) {
            hint(format!("if this is not confirmed, it cannot be sent again: {cause}"));
            return Ok(self.client.land_sealed(&sealed).await?);
        }
        self.deliver(&file, &sealed).await
    }

    /// Sends every kept change again, and gives each with its request.
    pub async fn resend(&self) -> Result<Vec<(Hash, Landed)>> {
        let mut confirmed = Vec::new();
        for file in fs::read_dir(&self.directory).into_iter().flatten().flatten().map(|entry| entry.path()) {
            let Some(kept) = read(&file).with_context(|| format!("cannot use {}", file.display()))? else {
                continue;
            };
            let landed = self.deliver(&file, &Sealed::of_submissions(kept.op, &kept.stages)?).await?;
            hint(format!("the earlier operation {} is confirmed now", kept.op.short()));
            confirmed.push((kept.request, landed));
        }
        Ok(confirmed)
    }

    async fn deliver(&self, file: &Path, sealed: &Sealed) -> Result<Landed> {
        let (outcome, op) = (self.client.land_sealed(sealed).await, sealed.op.short());
        if let Some(cause) = outcome.as_ref().err().filter(|cause| cause.retryable()) {
            let next = "the next `ogv decide`, `undo`, `land` or `sync` sends it again";
            let message = format!("operation {op} is not confirmed, and is kept: {next}\ncause: {cause}");
            return Err(Error::new(Code::NotConfirmed, message).into());
        }
        fs::remove_file(file).ok();
        outcome.with_context(|| format!("operation {op} was refused"))
    }
}

/// `None` for a file that another command is still writing, or has just removed.
fn read(file: &Path) -> Result<Option<Kept>> {
    if file.file_name().is_none_or(|name| name.as_encoded_bytes().starts_with(b".")) {
        return Ok(None);
    }
    let bytes = match fs::read(file) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let Some((&FORMAT, rest)) = bytes.split_first() else {
        fail!(
            UnsupportedVersion,
            "it is not of format {FORMAT}; upgrade ogv, or remove it to give up that change"
        );
    };
    Ok(Some(codec::decode(rest).context("it is damaged; remove it to give up that change")?))
}
