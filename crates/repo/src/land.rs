//! The main job: sign a change, have it acknowledged, and read back what became of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{TryStreamExt, future};
use ogv_core::api::{Ack, Target};
use ogv_core::{Body, Code, ConflictId, Error, Fate, FileId, FileView, Grant, OpId, PublicKey, RepoPath};
use ogv_core::{Result, Token, Wanted, WantedConflicts, fail};
use ogv_edit::{About, Draft, Sealed};
use ogv_transport::in_order;
use rustc_hash::FxHashMap;

use crate::{Client, wrong_reply};

/// The files of a change that are each read back. Of a larger one, only those with conflicts are.
const READ_BACK_FILES: usize = 64;

/// A change that is saved. If it is contested, it is saved too.
#[derive(Clone, Debug)]
pub struct Landed {
    pub op: OpId,
    pub token: Token,
    /// The open conflicts that name one of its edits, in the tree or held.
    pub conflicts: Vec<ConflictId>,
    /// Every file that it changed, or past 64 files, those that have a conflict.
    pub files: Vec<Outcome>,
    /// False if the cluster could not be read in time afterwards. The two lists are then empty.
    pub read_back: bool,
}

/// What became of a change in one file.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// With `fates`, the conflicts that name the change, and no lines.
    pub view: FileView,
}

impl Outcome {
    /// Whether one of its edits is out of the tree and waits for a decision.
    pub fn is_held(&self) -> bool {
        self.view.fates.iter().any(|(_, fate)| matches!(fate, Fate::Open(_)))
    }
}

/// What a session remembers of its writes.
#[derive(Default)]
pub(crate) struct Writes {
    /// The last acknowledged operation, and the files that it changed.
    previous: Option<(Ack, BTreeSet<FileId>)>,
    unconfirmed: BTreeMap<OpId, Arc<Sealed>>,
}

impl Client {
    /// The time, `message` and this client's labels.
    pub fn about(&self, message: &str) -> About {
        let (stamp, labels) = (self.cluster().now(), (*self.labels).clone());
        About { stamp, message: message.into(), labels, ..About::default() }
    }

    /// Signs a draft, as a child of this client's previous operation. If both change one file it is not
    /// named: the draft's view may be older than it, and must not borrow its depth.
    pub fn seal(&self, draft: Draft, message: &str) -> Result<Sealed> {
        let mut about = self.about(message);
        if let Some((ack, files)) = &self.session.writes.lock().previous {
            about.after.extend((!files.iter().any(|&file| draft.changes(file))).then_some(*ack));
        }
        draft.seal(self.signer(), &about)
    }

    /// Signs and saves a draft, and reads back its outcome. After `NotConfirmed` the client keeps the
    /// signed bytes: call [`Client::resend`], and do not make the change again. The next `land` does so first.
    pub async fn land(&self, draft: Draft, message: &str) -> Result<Landed> {
        self.resend().await.map_err(|cause| match cause.code {
            Code::NotConfirmed => {
                let message = format!("this change was not sent, because of an earlier one: {cause}");
                Error::new(Code::Unavailable, message)
            }
            _ => Error { message: format!("an earlier change was refused: {cause}"), ..cause },
        })?;
        self.land_kept(Arc::new(self.seal(draft, message)?)).await
    }

    /// Sends again each change that [`Client::land`] could not confirm.
    pub async fn resend(&self) -> Result<Vec<Landed>> {
        let kept = || self.session.writes.lock().unconfirmed.values().next().cloned();
        let mut landed = Vec::new();
        while kept().is_some() {
            let Ok(_turn) = tokio::time::timeout(self.timeout(), self.session.resending.lock()).await else {
                fail!(NotConfirmed, "a write is still being sent again; it may yet land");
            };
            if let Some(sealed) = kept() {
                landed.push(self.land_kept(sealed).await?);
            }
        }
        Ok(landed)
    }

    async fn land_kept(&self, sealed: Arc<Sealed>) -> Result<Landed> {
        let outcome = self.land_sealed(&sealed).await;
        let mut writes = self.session.writes.lock();
        match &outcome {
            Err(error) if error.retryable() => writes.unconfirmed.insert(sealed.op, sealed),
            _ => writes.unconfirmed.remove(&sealed.op),
        };
        outcome
    }

    /// As [`Client::land`], for a caller that keeps the signed bytes itself.
    pub async fn land_sealed(&self, sealed: &Sealed) -> Result<Landed> {
        let ack = self.send(sealed).await?;
        let files = sealed.operations().last().map(|last| last.op.files(last.id)).unwrap_or_default();
        self.session.writes.lock().previous = Some((ack, files));
        Ok(self.outcome(sealed, self.live().read_back(sealed).await.ok()))
    }

    /// Saves a sealed draft stage by stage, and gives the acknowledgement of [`Sealed::op`].
    pub async fn send(&self, sealed: &Sealed) -> Result<Ack> {
        let mut receipts = FxHashMap::default();
        for stage in &sealed.stages {
            let submissions = stage.iter().map(|outgoing| {
                let mut submission = outgoing.submission();
                for (receipt, parent) in submission.receipts.iter_mut().zip(&outgoing.signed.op.parents) {
                    *receipt = receipts.get(parent).copied().unwrap_or(*receipt);
                }
                submission
            });
            let acks = self.submit_unordered(submissions.collect()).await?;
            receipts.extend(acks.into_iter().map(|ack| (ack.op, ack.receipt)));
        }
        Ok(Ack { op: sealed.op, receipt: *receipts.get(&sealed.op).ok_or_else(wrong_reply)? })
    }

    /// Waits until no open conflict names a change that has landed, and gives its outcome then.
    pub async fn decided(&self, sealed: &Sealed) -> Result<Landed> {
        loop {
            let since = self.live().token();
            let landed = self.outcome(sealed, Some(self.live().read_back(sealed).await?));
            if landed.conflicts.is_empty() {
                return Ok(landed);
            }
            futures::join!(self.wait_past(since), tokio::time::sleep(crate::watch::PACE)).0?;
        }
    }

    fn outcome(&self, sealed: &Sealed, views: Option<Vec<FileView>>) -> Landed {
        let files = Vec::from_iter(views.iter().flatten().cloned().map(|view| Outcome { view }));
        let own = BTreeSet::from_iter(sealed.operations().map(|signed| signed.id));
        let conflicts = BTreeSet::from_iter(files.iter().flat_map(|file| naming(&file.view, &own)));
        let (conflicts, token) = (conflicts.into_iter().collect(), self.live().token());
        Landed { op: sealed.op, token, conflicts, files, read_back: views.is_some() }
    }

    async fn read_back(&self, sealed: &Sealed) -> Result<Vec<FileView>> {
        let mut files: BTreeMap<FileId, BTreeSet<OpId>> = BTreeMap::new();
        for (id, edit) in sealed.edits() {
            files.entry(edit.file(id)).or_default().insert(id.op);
        }
        if files.len() > READ_BACK_FILES {
            let mine = self.conflicted(RepoPath::default(), Some(self.signer().author));
            let changed = mine.try_filter_map(|each| future::ok(files.remove_entry(&each.view.file)));
            files = changed.try_collect().await?;
        }
        let read = |(place, (file, ops)): (usize, (FileId, BTreeSet<OpId>))| {
            let (client, fates) = (self.clone(), Vec::from_iter(ops));
            let wanted =
                Wanted { lines: Some(0..0), conflicts: WantedConflicts::Naming(fates.clone()), fates };
            async move { Ok(vec![(place, client.read(Target::File(file), wanted).await?)]) }
        };
        in_order(files.into_iter().enumerate().map(read).collect()).await
    }

    /// Binds a key to a name. The new key's client needs no token to start.
    pub async fn grant(&self, grant: Grant) -> Result<Ack> {
        self.write(Body::Grant(grant)).await
    }

    /// Stops a key's new reads and writes. What it wrote stays.
    pub async fn revoke(&self, key: PublicKey) -> Result<Ack> {
        self.write(Body::Revoke(key)).await
    }

    pub(crate) async fn write(&self, body: Body) -> Result<Ack> {
        let outgoing = self.signer().sign(body, &self.about(""))?;
        Ok(self.submit(vec![outgoing.submission()]).await?[0])
    }
}

/// The open conflicts in which one of `ops` contends, or under which one of their edits is filed.
fn naming<'a>(view: &'a FileView, ops: &'a BTreeSet<OpId>) -> impl Iterator<Item = ConflictId> + 'a {
    let filed = view.fates.iter().filter_map(|(_, fate)| match fate {
        Fate::Open(conflict) => Some(*conflict),
        _ => None,
    });
    let contended = view.conflicts.iter().filter(|conflict| {
        conflict.contenders.iter().any(|contender| ops.contains(&view.source(contender.source).edit.op))
    });
    filed.chain(contended.map(|conflict| conflict.id))
}
