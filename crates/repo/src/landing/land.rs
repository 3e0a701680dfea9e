//! The main job: sign a change, have it acknowledged, and read back what became of it.

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ogv_core::api::{Ack, IfStale, Saved, Saving, Submission};
use ogv_core::{Body, EditId, Error, FileId, Grant, Hash, Level, OpId, PublicKey, Receipt, Result};
use ogv_edit::{About, Draft, Outgoing, Sealed};
use ogv_transport::FileReads;
use rustc_hash::FxHashMap;

use crate::files::files_of;
use crate::landing::outcome::ReadBack;
use crate::landing::plan::{Intent, Notes};
use crate::session::Unconfirmed;
use crate::{Client, Landed, Parcel, Plan, Staged, wrong_reply};

/// A node answers for a claim only once it has tried every file, so a wide one has this much longer than its timeout.
const PATIENCE_PER_EDIT: Duration = Duration::from_micros(500);

/// How a signed change is sent.
#[derive(Clone, Copy, Default)]
pub(crate) struct Manner<'a> {
    pub if_stale: IfStale,
    /// It has not been sent before.
    pub is_new: bool,
    /// What can make its stale files again.
    pub plan: Option<&'a Plan>,
}

/// What came of sending a change.
pub(crate) enum Sent {
    Landed(Box<Landed>),
    /// Nothing is saved.
    Stale(Vec<FileId>),
    /// It is in the log, but in neither the tree nor a conflict.
    Withdrawn(Vec<FileId>),
}

impl Client {
    /// The time, `message` and this client's labels. A repository below this release's level refuses what has these.
    pub fn about(&self, message: &str) -> About {
        let (labels, level) = ((*self.labels).clone(), Level::SUPPORTED);
        About { stamp: self.cluster().now(), message: message.into(), labels, level, ..About::default() }
    }

    /// Keys are granted and revoked at any level, since an upgrade or a rescue may need that first.
    pub(crate) fn about_keys(&self, message: &str) -> About {
        About { level: self.level(), ..self.about(message) }
    }

    /// Lands a [`Plan`] or a [`Draft`], and reads back its outcome. An empty message stands for the plan's own.
    ///
    /// After `NotConfirmed` the client keeps the signed bytes: call [`Client::resend`], and do not make the
    /// change again. The next `land` does so first.
    pub async fn land(&self, plan: impl Into<Plan>, message: &str) -> Result<Landed> {
        self.unless_sent(None, self.land_plan(plan.into(), message, None)).await
    }

    /// The node checks a plan as it saves it. If it is stale and can be made again, the node refuses it instead.
    /// It is boxed, or every caller would have its own copy of the code.
    pub(crate) fn land_plan<'a>(
        &'a self,
        plan: Plan,
        message: &'a str,
        request: Option<Hash>,
    ) -> BoxFuture<'a, Result<Landed>> {
        Box::pin(
            async move { self.through(self.calls.finishing()).keep_landing(plan, message, request).await },
        )
    }

    async fn keep_landing(&self, mut plan: Plan, message: &str, request: Option<Hash>) -> Result<Landed> {
        let mut tries = 0;
        plan.claim_if_lone();
        if !plan.knows_notes {
            Box::pin(self.heed_notes(&mut plan)).await?;
        }
        if self.branch_name().is_some() {
            return Box::pin(self.land_work(plan, message, request)).await;
        }
        loop {
            self.know_rules(&plan).await?;
            self.spend_other_generated(&mut plan).await?;
            self.enter_lists(&mut plan)?;
            self.place_entries(&mut plan).await?;
            let ((if_stale, is_kept), grant) =
                (self.provide_for_staleness(&plan, tries), self.signer().author);
            let mut parcel = match plan.draft.contends_for_paths() || plan.on_branch.onto.is_some() {
                true => Box::pin(self.sign_sparing_occupants(&plan, message)).await?,
                false => {
                    self.refuse_unfit(&plan)?;
                    self.seal_draft(&plan, Cow::Borrowed(&plan.draft), message)?
                }
            };
            // A stale claim is withdrawn instead.
            parcel.notes.must_fit =
                parcel.notes.is_decision && if_stale == IfStale::Refuse && parcel.sealed.claim().is_none();
            let change = Unconfirmed { parcel: Arc::new(parcel), request };
            let manner = Manner { if_stale, is_new: true, plan: is_kept.then_some(&plan) };
            let (in_flight, Parcel { sealed, notes }) = (self.in_flight(change.clone()), &*change.parcel);
            let stale = match in_flight.answered(self.send_change(sealed, notes, manner).await, true) {
                Ok(Sent::Landed(landed)) if plan.decides.is_empty() => return Ok(*landed),
                Ok(Sent::Landed(landed)) => {
                    return Box::pin(self.decide_the_rest(*landed, Some(plan), message)).await;
                }
                Ok(Sent::Withdrawn(files)) if plan.draft.claiming.read.is_some() => {
                    return Box::pin(self.withdrawn(sealed.op, &files)).await;
                }
                Ok(Sent::Stale(files) | Sent::Withdrawn(files)) => files,
                Err(refusal) if self.needs_only_the_new_grant(&refusal, grant, sealed).await => continue,
                Err(error) => return Err(error),
            };
            plan = match Box::pin(self.after_stale(is_kept.then_some(plan), &stale, &mut tries)).await? {
                ControlFlow::Continue(remade) => remade,
                ControlFlow::Break(landed) => return Ok(landed),
            };
            plan.claim_if_lone();
        }
    }

    /// Who has the paths is asked anew for each try, so `plan` itself learns nothing of that.
    async fn sign_sparing_occupants(&self, plan: &Plan, message: &str) -> Result<Parcel> {
        let mut plan = plan.clone();
        self.spare_occupants(&mut plan).await?;
        self.sign(plan, message)
    }

    /// Whether `sealed` was refused for a grant that has been renewed, and no copy of it is saved.
    async fn needs_only_the_new_grant(&self, refusal: &Error, grant: OpId, sealed: &Sealed) -> bool {
        Box::pin(self.is_renewed(grant, refusal)).await && Box::pin(self.is_nowhere(sealed)).await
    }

    /// Signs a plan as it is, for a caller that keeps the bytes and gives them to [`Client::deliver`].
    /// If it is stale by then, it is held.
    pub fn sign(&self, plan: impl Into<Plan>, message: &str) -> Result<Parcel> {
        let mut plan = plan.into();
        plan.claim_if_lone();
        self.refuse_unfit(&plan)?;
        self.enter_lists(&mut plan)?;
        if self.branch_name().is_some() || plan.on_branch.onto.is_some() {
            return self.sign_work(plan, message);
        }
        let draft = std::mem::take(&mut plan.draft);
        self.seal_draft(&plan, Cow::Owned(draft), message)
    }

    fn refuse_unfit(&self, plan: &Plan) -> Result<()> {
        self.require_chosen_tree()?;
        // Without its nonce, it could be taken for an equal change. Equal undos do the same.
        if !plan.is_undo() && self.labels.len() >= ogv_core::limits::LABELS {
            ogv_core::fail!(TooLarge, "nothing is saved, as the change has no room for ogv's own labels"; "give at most 62 labels");
        }
        // What a decision or an undo writes again is in history already.
        if plan.intent == Intent::Change {
            crate::secrets::refuse_keys_in(
                &plan.draft,
                |edit| !plan.carries_by_deciding(edit),
                self.own_key(),
            )?;
        }
        Ok(())
    }

    /// Signs the `draft` of a plan for main. One that is borrowed is copied only if it is not plain.
    fn seal_draft(&self, plan: &Plan, draft: Cow<Draft>, message: &str) -> Result<Parcel> {
        let mut about = self.about(if message.is_empty() { &plan.summary } else { message });
        about.stamp = about.stamp.max(draft.least_stamp());
        about.nonce = Some(self.cluster().nonce());
        about.after.extend(*self.session.previous.lock());
        let notes = Notes {
            account: draft.account.clone(),
            is_decision: plan.withdraws(),
            is_undo: plan.is_undo(),
            reads_lines: plan.reads_lines,
            windows: plan.windows.clone(),
            staged: plan.staged.clone(),
            sweeps: plan.sweeps.clone(),
            ..Notes::default()
        };
        let is_as_drafted = plan.staged.is_empty() && !plan.each_file;
        if let Some(sealed) = is_as_drafted.then(|| draft.seal_plain(self.signer(), &about)).flatten() {
            return Ok(Parcel { sealed: sealed?, notes });
        }
        let mut draft = draft.into_owned();
        // A move that this session has signed may land before this does.
        if draft.paths().next().is_some() {
            draft.pass(&self.session.notes.all());
        }
        let edits =
            |&Staged { op, ref files, .. }| (0..files.len() as u32).map(move |index| EditId { op, index });
        draft.claiming.listed.extend(plan.staged.iter().flat_map(edits));
        draft.claiming.each_file |= plan.each_file && plan.staged.iter().all(|part| !part.is_claimed);
        draft.claiming.withdraws = notes.is_decision;
        let sealed = draft.seal(self.signer(), &about)?;
        self.session.notes.signed(&sealed);
        Ok(Parcel { sealed, notes })
    }

    /// The operations of [`Client::sign`].
    pub fn seal(&self, plan: impl Into<Plan>, message: &str) -> Result<Sealed> {
        Ok(self.sign(plan, message)?.sealed)
    }

    /// Saves a part of a change outside the tree. It counts once a plan that lists it in `staged` lands.
    /// If that will not be claimed, set `claiming.each_file` here too.
    #[ogv_core::boxed]
    pub async fn stage(&self, draft: Draft) -> Result<Vec<Staged>> {
        self.require_main("a change in staged parts")?;
        crate::secrets::refuse_keys_in(&draft, |_| true, self.own_key())?;
        let mut plan = Plan::from(draft);
        self.heed_notes(&mut plan).await?;
        let draft = plan.draft;
        let about = About { nonce: Some(self.cluster().nonce()), ..self.about("") };
        self.stage_sealed(&draft.seal_parts(self.signer(), &about)?).await
    }

    pub(crate) async fn stage_sealed(&self, sealed: &Sealed) -> Result<Vec<Staged>> {
        self.send(sealed).await?;
        let parts = sealed.operations().filter(|signed| !signed.op.edits().is_empty());
        Ok(parts
            .map(|part| Staged {
                op: part.id,
                files: files_of(part).collect(),
                is_claimed: part.op.is_claimed(),
            })
            .collect())
    }

    /// Lands a signed change, and reads back its outcome. After a retryable error, call it again.
    #[ogv_core::boxed]
    pub async fn deliver(&self, parcel: &Parcel) -> Result<Landed> {
        self.resending().deliver_first(parcel).await
    }

    /// As [`Client::deliver`], by the first call that sends it. So a refusal waits for no node that is out of reach.
    #[ogv_core::boxed]
    pub async fn deliver_first(&self, parcel: &Parcel) -> Result<Landed> {
        self.deliver_with(&parcel.sealed, &parcel.notes, false).await
    }

    /// As [`Client::deliver`], for a change that has never been sent. If its condition has failed, nothing is saved.
    #[ogv_core::boxed]
    pub async fn deliver_new(&self, parcel: &Parcel) -> Result<Landed> {
        self.deliver_with(&parcel.sealed, &parcel.notes, true).await
    }

    /// As [`Client::deliver`].
    #[ogv_core::boxed]
    pub async fn land_sealed(&self, sealed: &Sealed) -> Result<Landed> {
        self.deliver_with(sealed, &Notes::default(), false).await
    }

    fn deliver_with<'a>(
        &'a self,
        sealed: &'a Sealed,
        notes: &'a Notes,
        is_new: bool,
    ) -> BoxFuture<'a, Result<Landed>> {
        Box::pin(async move {
            let may_refuse = notes.must_fit && Box::pin(self.is_nowhere(sealed)).await;
            let if_stale = if may_refuse { IfStale::Refuse } else { IfStale::Hold };
            let manner = Manner { if_stale, is_new, plan: None };
            match self.noting_renewal(sealed, self.send_change(sealed, notes, manner)).await? {
                Sent::Landed(landed) => Ok(*landed),
                Sent::Stale(files) => Box::pin(self.unsaved(&files)).await,
                Sent::Withdrawn(files) => Box::pin(self.withdrawn(sealed.op, &files)).await,
            }
        })
    }

    async fn send_change(&self, sealed: &Sealed, notes: &Notes, manner: Manner<'_>) -> Result<Sent> {
        if let Some(branch) =
            sealed.operations().last().and_then(|last| last.op.branch().filter(|it| it.work().is_some()))
        {
            return Ok(Sent::Landed(Box::new(Box::pin(self.send_work(&branch.name, sealed, notes)).await?)));
        }
        let live = self.is_exact().then(|| Box::new(self.live()));
        let client = live.as_deref().unwrap_or(self);
        let (last, earlier) = sealed.stages.split_last().ok_or_else(wrong_reply)?;
        let receipts = if earlier.is_empty() {
            FxHashMap::default()
        } else {
            Box::pin(client.save_stages(earlier)).await?
        };
        let saving = Saving {
            ops: last.iter().map(|outgoing| with_receipts(outgoing, &receipts)).collect(),
            if_stale: manner.if_stale,
            ..Saving::default()
        };
        let mut read_back = ReadBack::of(sealed, notes);
        read_back.is_new = manner.is_new;
        if let Some(claim) = sealed.claim().and_then(|signed| signed.op.claim()) {
            let edits = claim.lists.iter().fold(0, |sum: u32, listing| sum.saturating_add(listing.count));
            let client = client.with_timeout(client.timeout().saturating_add(PATIENCE_PER_EDIT * edits));
            return Box::pin(client.land_claim(sealed, saving, read_back, manner.plan)).await;
        }
        let reads = read_back.prepare(self);
        let (results, response) = client.save_then(saving, reads.as_ref().map(FileReads::call)).await;
        let mut ack = None;
        for result in results {
            match result? {
                Saved::Stale(files) => return Ok(Sent::Stale(files)),
                saved => ack = Some(saved.acked()?),
            }
        }
        *self.session.previous.lock() = ack;
        let landed = client.read_back(read_back, reads.zip(response)).await;
        Ok(Sent::Landed(Box::new(landed)))
    }

    /// Saves a sealed draft stage by stage and, if it is a claim, sees it to its end. Gives the acknowledgement
    /// of [`Sealed::op`].
    #[ogv_core::boxed]
    pub async fn send(&self, sealed: &Sealed) -> Result<Ack> {
        let receipts = self.noting_renewal(sealed, self.save_stages(&sealed.stages)).await?;
        Ok(Ack { op: sealed.op, receipt: *receipts.get(&sealed.op).ok_or_else(wrong_reply)? })
    }

    pub(crate) async fn save_stages(&self, stages: &[Vec<Outgoing>]) -> Result<FxHashMap<OpId, Receipt>> {
        let mut receipts = FxHashMap::default();
        for stage in stages {
            let acks =
                self.submit_unordered(stage.iter().map(|it| with_receipts(it, &receipts)).collect()).await?;
            receipts.extend(acks.into_iter().map(|ack| (ack.op, ack.receipt)));
        }
        Ok(receipts)
    }

    /// Binds a key to a name. The new key's client needs no token to start.
    #[ogv_core::boxed]
    pub async fn grant(&self, grant: Grant) -> Result<Ack> {
        self.write(Body::Grant(grant)).await
    }

    /// Stops a key's new reads and writes. What it wrote stays.
    #[ogv_core::boxed]
    pub async fn revoke(&self, key: PublicKey) -> Result<Ack> {
        self.write(Body::Revoke(key)).await
    }

    pub(crate) async fn write(&self, body: Body) -> Result<Ack> {
        loop {
            let outgoing = self.signer().sign(body.clone(), &self.about_keys(""))?;
            match self.submit(vec![outgoing.submission()]).await {
                Err(refusal) if self.is_renewed(outgoing.signed.op.author, &refusal).await => {}
                acks => return Ok(acks?[0]),
            }
        }
    }
}

/// With the receipts of its parents from earlier stages, which spare the node a look-up.
pub(crate) fn with_receipts(outgoing: &Outgoing, receipts: &FxHashMap<OpId, Receipt>) -> Submission {
    let mut submission = outgoing.submission();
    for (receipt, parent) in submission.receipts.iter_mut().zip(&outgoing.signed.op.parents) {
        *receipt = receipts.get(parent).copied().unwrap_or(*receipt);
    }
    submission
}
