//! The driver of a claim: it looks for rivals, and then publishes the change, tries again, or leaves it held.
//!
//! A claim that meets nobody takes two calls and two operations. The first call saves it, waits for all that the
//! cluster has acknowledged, and tries it there. The second saves the `Publish` and reads the files back.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use ogv_core::api::{Ack, Answer, Call, Hindrance, Query, Reply, Saving, Verdict};
use ogv_core::{Age, Body, Code, FileId, OpId, Placement, Result, Signed, Step, Token, fail};
use ogv_edit::{About, Outgoing, Sealed};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attempt::{Attempts, is_stale};
use crate::land::{Sent, with_receipts};
use crate::outcome::ReadBack;
use crate::{Client, Plan, wrong_reply};

/// A claim that has been silent for two seconds may be voided by anyone.
const RENEWAL: Duration = Duration::from_millis(700);
/// A claim may push an ordinary edit out of the tree only if it has read that file so lately.
const FRESH_CHECK: Duration = Duration::from_millis(500);
/// A verdict that was asked for longer ago than this may lack edits that have landed since, which it would push out.
const FRESH_VERDICT: Duration = Duration::from_secs(1);
const ATTEMPTS: usize = 24;
/// Claims that were signed and never sent are forgotten, past this many.
const UNSENT: usize = 4096;

/// What a session knows of the claims that it has signed.
#[derive(Default)]
pub(crate) struct Claims(Mutex<BTreeMap<OpId, Known>>);

#[derive(Clone, Copy, PartialEq)]
enum Known {
    /// No `Publish` has been signed for it, so it may be voided at once, or listed again.
    Unpublished,
    BeingDriven,
}

impl Claims {
    pub fn signed(&self, claim: OpId) {
        let mut claims = self.0.lock();
        if claims.len() > UNSENT {
            claims.retain(|_, known| *known == Known::BeingDriven);
        }
        claims.entry(claim).or_insert(Known::Unpublished);
    }
}

/// What a driver may sign.
#[derive(Clone, Copy, PartialEq)]
enum Rights {
    All,
    /// An earlier driver may have a `Publish` on its way. Only a node may void the claim, once it is idle.
    Publish,
    /// Another task is driving it.
    None,
}

/// One change, on its way.
struct Driver<'a> {
    client: &'a Client,
    /// The first attempt.
    first: OpId,
    age: Age,
    rights: Rights,
    /// The latest attempt.
    claim: &'a Mutex<Ack>,
    /// Files that may end up in a conflict over their path or their deletion.
    tolerant: &'a BTreeSet<FileId>,
    /// The cut that its author worked on.
    seen: &'a Option<Token>,
    /// It leaves no conflict if it cannot land.
    withdraws: bool,
    /// `None` for a node, which cannot list another's edits.
    attempts: Option<Attempts<'a>>,
    /// When the latest attempt was sent.
    sent: Instant,
}

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        let mut claims = self.client.session.claims.0.lock();
        match self.rights {
            Rights::All if self.claim.lock().op == self.first => {
                _ = claims.insert(self.first, Known::Unpublished)
            }
            Rights::None => {}
            _ => _ = claims.remove(&self.first),
        }
    }
}

/// How a change ended, and the reply to the call that came with its last step.
struct End {
    step: Step,
    obstacles: Vec<(FileId, Hindrance)>,
    reply: Option<Result<Reply>>,
}

impl Client {
    /// Drives someone else's saved claim to its end, as a node does for a program that signs once and posts.
    pub async fn drive(&self, claim: &Signed) -> Result<Step> {
        let Some(body) = claim.op.claim() else { fail!(Invalid, "{} is not a claim", claim.id.short()) };
        let (client, tolerant) = (self.live(), BTreeSet::new());
        let latest = Mutex::new(Ack { op: claim.id, receipt: Default::default() });
        let mut driver = Driver {
            client: &client,
            first: claim.id,
            age: body.age(claim.op.stamp, claim.id),
            rights: Rights::All,
            claim: &latest,
            tolerant: &tolerant,
            seen: &None,
            withdraws: body.read.is_some(),
            attempts: None,
            sent: Instant::now(),
        };
        let driving = async { driver.run(client.look(claim.id, &None, Vec::new()).await?, None).await };
        Ok(client.renewing(&latest, driving).await?.step)
    }

    /// `saving` has the claim, whose parts are saved.
    pub(crate) async fn land_claim(
        &self,
        sealed: &Sealed,
        saving: Saving,
        mut read_back: ReadBack<'_>,
        plan: Option<&Plan>,
    ) -> Result<Sent> {
        let (signed, notes) = (sealed.claim().ok_or_else(wrong_reply)?, read_back.notes);
        let body = signed.op.claim().ok_or_else(wrong_reply)?;
        let latest = Mutex::new(Ack { op: signed.id, receipt: Default::default() });
        let known = self.session.claims.0.lock().insert(signed.id, Known::BeingDriven);
        let mut driver = Driver {
            client: self,
            first: signed.id,
            age: body.age(signed.op.stamp, signed.id),
            rights: known.map_or(Rights::Publish, |it| {
                if it == Known::Unpublished { Rights::All } else { Rights::None }
            }),
            claim: &latest,
            tolerant: &notes.tolerant,
            seen: &notes.seen,
            withdraws: notes.is_decision || body.read.is_some(),
            attempts: Some(Attempts::new(sealed, notes, plan)),
            sent: Instant::now(),
        };
        // A claim that nobody has saved can have no `Publish`.
        if known.is_none() && self.is_unsaved(signed.id).await? {
            driver.rights = Rights::All;
        }
        let reads = read_back.prepare(self);
        let driving = async {
            let (acks, replies) = match self.save_and(saving, self.look_calls(signed.id, &notes.seen)).await?
            {
                Ok(saved) => saved,
                Err(stale) => return Ok(Err(stale)),
            };
            *latest.lock() = *acks.last().ok_or_else(wrong_reply)?;
            driver
                .run(
                    self.look(signed.id, &notes.seen, replies).await?,
                    reads.as_ref().map(|it| it.call(false)),
                )
                .await
                .map(Ok)
        };
        let end = match self.renewing(&latest, driving).await.map_err(unconfirmed)? {
            Ok(end) => end,
            Err(stale) => return Ok(Sent::Stale(stale)),
        };
        if end.step == Step::Withdraw {
            // One that gave way to a rival has no obstacle to name, but that rival has ended by now.
            if let Some(basis) = body.read.as_ref().filter(|_| end.obstacles.is_empty()) {
                return Ok(Sent::Stale(Box::pin(self.changed_within(basis)).await?));
            }
            return Ok(Sent::Stale(end.obstacles.into_iter().map(|(file, _)| file).collect()));
        }
        let attempts = driver.attempts.take().expect("an author has them");
        let is_remade = read_back.add(&attempts);
        read_back.obstacles = end.obstacles.into_iter().collect();
        Ok(Sent::Landed(Box::new(
            self.read_back(read_back, reads.zip(end.reply).filter(|_| !is_remade)).await,
        )))
    }

    async fn is_unsaved(&self, op: OpId) -> Result<bool> {
        self.call(self.catch_up_call()).await?;
        match self.operation(op).await {
            Err(error) if error.code == Code::NotFound => Ok(true),
            found => found.map(|_| false),
        }
    }

    /// `regional` placement exists to keep writing in a cut, so there a look covers only the groups in reach.
    fn catch_up_call(&self) -> Call {
        match self.cluster().layout().layout.placement {
            Placement::Global => Call::Everything,
            Placement::Regional => Call::Latest,
        }
    }

    fn look_calls(&self, claim: OpId, seen: &Option<Token>) -> Vec<Call> {
        vec![self.catch_up_call(), Call::Query(Query::Trial { claim, after: Vec::new(), seen: seen.clone() })]
    }

    /// Each rival was saved before it looked, so of any two, one sees the other. `replies` are those to the
    /// look's calls, if they have been made.
    async fn look(
        &self,
        claim: OpId,
        seen: &Option<Token>,
        mut replies: Vec<Result<Reply>>,
    ) -> Result<Verdict> {
        if replies.is_empty() {
            replies = self.chain(self.look_calls(claim, seen)).await?;
        }
        match replies.pop().ok_or_else(wrong_reply)? {
            Ok(Reply::Answer(Answer::Trial(verdict))) => Ok(verdict),
            Err(error) if error.retryable() && !replies.is_empty() => {
                Ok(self.trial(claim, Vec::new(), seen.clone()).await?.0)
            }
            other => Err(other.err().unwrap_or_else(wrong_reply)),
        }
    }

    /// Says that the claim is not idle, for as long as `work` takes.
    async fn renewing<T>(&self, claim: &Mutex<Ack>, work: impl Future<Output = T>) -> T {
        let renewals = async {
            loop {
                sleep(RENEWAL).await;
                let claim = *claim.lock();
                if let (Ok(renewal), true) =
                    (self.sign_step(claim, Step::Renew, None), claim.op != OpId::default())
                {
                    self.with_timeout(RENEWAL).submit(vec![renewal.submission()]).await.ok();
                }
            }
        };
        match select(pin!(work), pin!(renewals)).await {
            Either::Left((done, _)) | Either::Right((done, _)) => done,
        }
    }

    fn sign_step(&self, claim: Ack, step: Step, after: Option<Ack>) -> Result<Outgoing> {
        let rests_on = if step == Step::Publish { self.token().packs } else { Default::default() };
        let about = About {
            after: [claim].into_iter().chain(after).collect(),
            rests_on,
            labels: Default::default(),
            ..self.about("")
        };
        self.signer().sign(Body::Step { claim: claim.op, step }, &about)
    }
}

impl Driver<'_> {
    /// From the look at the first attempt. `then` goes with the last step.
    async fn run(&mut self, mut verdict: Verdict, then: Option<Call>) -> Result<End> {
        let deadline = Instant::now().checked_add(self.client.timeout());
        for number in 1.. {
            verdict = self.wait_for_rivals(verdict, deadline).await?;
            if self.is_overtaken()
                && !self.is_lost(&verdict.obstacles)
                && verdict.steps.iter().all(|(step, _)| *step == Step::Renew)
            {
                let claim = self.claim.lock().op;
                verdict = self.client.look(claim, self.seen, Vec::new()).await?;
            }
            let is_voided = verdict.steps.iter().any(|(step, _)| matches!(step, Step::Void | Step::Withdraw));
            let is_published = verdict.steps.iter().any(|(step, _)| *step == Step::Publish);
            let older = Vec::from_iter(
                verdict.rivals.iter().filter(|(age, _)| *age < self.age).map(|(_, claim)| *claim),
            );
            let mut obstacles = std::mem::take(&mut verdict.obstacles);
            obstacles.retain(|(file, hindrance)| !self.allows(*file, hindrance));
            // Of those that are left, each file's last is its gravest.
            let obstacles = Vec::from_iter(BTreeMap::from_iter(obstacles));
            if is_published || is_voided && self.rights != Rights::All {
                self.rights = if self.rights == Rights::All { Rights::Publish } else { self.rights };
                let step = verdict.steps.iter().map(|(step, _)| *step).filter(|it| *it != Step::Renew).max();
                return Ok(End { step: step.unwrap_or(Step::Void), obstacles, reply: None });
            }
            if !is_voided && older.is_empty() && obstacles.is_empty() && self.rights != Rights::None {
                self.rights = Rights::Publish;
                return self.end(Step::Publish, obstacles, then).await;
            }
            if self.rights != Rights::All {
                verdict = self.wait_for_end(deadline).await?;
                continue;
            }
            let may_go_on = number < ATTEMPTS
                && deadline.is_none_or(|deadline| Instant::now() < deadline)
                && !self.is_lost(&obstacles);
            let Some(attempts) = self.attempts.as_mut().filter(|_| may_go_on && !self.withdraws) else {
                let end = self
                    .end(if self.withdraws { Step::Withdraw } else { Step::Void }, obstacles, then)
                    .await?;
                self.await_others(&older, deadline).await?;
                return Ok(end);
            };
            // It gives way first to an older rival, which may be waiting for it.
            let (client, claim, gives_way) =
                (self.client, *self.claim.lock(), is_voided || !older.is_empty());
            if gives_way && !is_voided {
                client.submit(vec![client.sign_step(claim, Step::Void, None)?.submission()]).await?;
                Self::await_claims(client, &older, deadline).await?;
            }
            let next = attempts.next(client, self.age, if gives_way { &[] } else { &obstacles }).await?;
            verdict = match next {
                Some(next) => self.try_again(&next, (!gives_way).then_some(claim)).await?,
                None if gives_way => return Ok(End { step: Step::Void, obstacles, reply: None }),
                None => return self.end(Step::Void, obstacles, then).await,
            };
        }
        unreachable!("the attempts are counted")
    }

    /// Whether to try the claim once more on a newer cut. Younger rivals that this finds are not waited for: they
    /// wait for this one. A wide change is spared, since its trial always takes long.
    fn is_overtaken(&self) -> bool {
        let is_wide = self.attempts.as_ref().is_some_and(Attempts::is_wide);
        self.sent.elapsed() > FRESH_VERDICT && self.rights != Rights::None && !is_wide
    }

    fn allows(&self, file: FileId, hindrance: &Hindrance) -> bool {
        match hindrance {
            // Either of two files at one path may be the one that loses it.
            Hindrance::PathTaken => !self.tolerant.is_empty(),
            Hindrance::Unseen | Hindrance::Moved(_) => self.tolerant.contains(&file),
            Hindrance::Displaces => self.attempts.as_ref().is_some_and(|attempts| {
                attempts.read_at(file).is_some_and(|read| read.elapsed() < FRESH_CHECK)
            }),
            _ => false,
        }
    }

    /// Whether the change cannot land, however its rivals end. To stay pending, or to try again, would only make
    /// others wait or give way, and on a busy file those would do the same to yet more.
    fn is_lost(&self, obstacles: &[(FileId, Hindrance)]) -> bool {
        let can_remake =
            |file| !self.withdraws && self.attempts.as_ref().is_some_and(|it| it.can_remake(file));
        let is_final = |(file, hindrance): &(FileId, Hindrance)| {
            is_stale(hindrance) && !self.allows(*file, hindrance) && !can_remake(*file)
        };
        self.rights == Rights::All && obstacles.iter().any(is_final)
    }

    /// Until each rival that was pending at the look has ended, or an older one is pending, or the change is lost.
    async fn wait_for_rivals(&self, mut verdict: Verdict, deadline: Option<Instant>) -> Result<Verdict> {
        let mut awaited = Vec::from_iter(verdict.rivals.iter().map(|(_, claim)| *claim));
        loop {
            awaited.retain(|claim| verdict.rivals.iter().any(|(_, rival)| rival == claim));
            let has_older = verdict.rivals.iter().any(|(age, _)| *age < self.age);
            if awaited.is_empty() || has_older || self.is_lost(&verdict.obstacles) {
                return Ok(verdict);
            }
            within(deadline)?;
            let claim = self.claim.lock().op;
            verdict = self.client.trial(claim, awaited.clone(), self.seen.clone()).await?.0;
        }
    }

    /// Whoever else drives it will end it, or a node will once it is idle. So it stops being renewed.
    async fn wait_for_end(&self, deadline: Option<Instant>) -> Result<Verdict> {
        let claim = std::mem::take(&mut self.claim.lock().op);
        Self::await_claims(self.client, &[claim], deadline).await?;
        Ok(self.client.trial(claim, Vec::new(), None).await?.0)
    }

    async fn await_others(&self, claims: &[OpId], deadline: Option<Instant>) -> Result<()> {
        // Only a decision is made again by its caller, which should see how the rival ended.
        if self.withdraws { Self::await_claims(self.client, claims, deadline).await } else { Ok(()) }
    }

    async fn await_claims(client: &Client, claims: &[OpId], deadline: Option<Instant>) -> Result<()> {
        for &claim in claims {
            while client
                .trial(claim, vec![claim], None)
                .await?
                .0
                .steps
                .iter()
                .all(|(step, _)| *step == Step::Renew)
            {
                within(deadline)?;
            }
        }
        Ok(())
    }

    /// Saves the next attempt, then voids the one before it unless that is done, and looks.
    async fn try_again(&mut self, next: &Sealed, voids: Option<Ack>) -> Result<Verdict> {
        let (client, (last, earlier)) = (self.client, next.stages.split_last().ok_or_else(wrong_reply)?);
        let receipts = client.save_stages(earlier).await?;
        self.sent = Instant::now();
        let after = Some(Ack { op: next.op, receipt: Default::default() });
        let void = voids.map(|claim| client.sign_step(claim, Step::Void, after)).transpose()?;
        let ops = last.iter().chain(&void).map(|outgoing| with_receipts(outgoing, &receipts)).collect();
        // The look makes the check.
        let saving = Saving { ops, checked_ms_ago: Some(0), ..Saving::default() };
        self.claim.lock().op = next.op;
        let (acks, replies) = client
            .save_and(saving, client.look_calls(next.op, self.seen))
            .await?
            .map_err(|_| wrong_reply())?;
        *self.claim.lock() = acks[0];
        client.look(next.op, self.seen, replies).await
    }

    async fn end(
        &mut self,
        step: Step,
        obstacles: Vec<(FileId, Hindrance)>,
        then: Option<Call>,
    ) -> Result<End> {
        let claim = *self.claim.lock();
        let saving = Saving::from(vec![self.client.sign_step(claim, step, None)?.submission()]);
        let then = Vec::from_iter(then.filter(|_| step != Step::Withdraw));
        let (acks, mut replies) = self.client.save_and(saving, then).await?.map_err(|_| wrong_reply())?;
        self.rights = Rights::Publish;
        *self.client.session.previous.lock() = acks.last().map(|&ack| (ack, BTreeSet::new()));
        Ok(End { step, obstacles, reply: replies.pop() })
    }
}

fn within(deadline: Option<Instant>) -> Result<()> {
    if deadline.is_some_and(|deadline| Instant::now() > deadline) {
        fail!(Unavailable, "a rival change has neither landed nor been held in time");
    }
    Ok(())
}

/// The claim may be saved, so its caller must send the same change again rather than make another.
fn unconfirmed(cause: ogv_core::Error) -> ogv_core::Error {
    if !cause.retryable() || cause.code == Code::NotConfirmed {
        return cause;
    }
    let message = format!("the change is not confirmed ({})", cause.message);
    ogv_core::Error::new(Code::NotConfirmed, message)
        .with_hint("it may still land: send the same change again, as it cannot apply twice")
}
