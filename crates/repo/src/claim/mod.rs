//! The driver of a claim: it looks for rivals, and then publishes the change, tries again, or leaves it held.
//!
//! A claim that meets nobody takes two calls and two operations. The first call saves it, waits for all that the
//! cluster has acknowledged, and tries it there. The second saves the `Publish` and reads the files back.

mod lease;
mod replacing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use lease::Lease;
use ogv_core::api::{Ack, Answer, Call, Hindrance, Query, Reply, Saving, Verdict};
use ogv_core::{
    Age, Body, Code, DirectoryMove, FileId, OpId, Placement, Position, RepoPath, Result, Signed, Step, Token,
    fail,
};
use ogv_edit::{About, Outgoing, Sealed};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attempt::{Attempts, is_stale, listing_again};
use crate::land::{Sent, with_receipts};
use crate::outcome::ReadBack;
use crate::plan::Notes;
use crate::strays::{Placed, only_move};
use crate::{Client, Landed, Plan, Standing, wrong_reply};

/// On the step that holds a change because it has a path in a directory whose move its author had not seen.
/// That step rests on the cut that its author had seen.
pub(crate) const MOVED_LABEL: &str = "ogv.moved";
/// A claim may push an ordinary edit out of the tree only if it has read that file so lately.
const FRESH_CHECK: Duration = Duration::from_millis(500);
/// A verdict that was asked for longer ago than this may lack edits that have landed since, which it would push out.
const FRESH_VERDICT: Duration = Duration::from_secs(1);
/// A rival from another region that has not ended in this time, while some group is out of reach, is beyond the cut.
const BEYOND_CUT: Duration = Duration::from_secs(4);
const ATTEMPTS: usize = 24;
/// Where a client's own region refuses every write, each attempt is sent to two regions, and more would not help.
const MOVES: usize = 2;
const OTHER_DRIVER_POLL: Duration = Duration::from_millis(10);
/// Claims that were signed and never sent are forgotten, past this many.
const UNSENT: usize = 4096;

/// What a session knows of the claims that it has signed, and the moves of those that it has yet to send.
#[derive(Default)]
pub(crate) struct Claims(Mutex<BTreeMap<OpId, Known>>, Mutex<BTreeMap<OpId, Vec<DirectoryMove>>>);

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

    pub fn signed_moves(&self, claim: OpId, moves: Vec<DirectoryMove>) {
        let mut unsent = self.1.lock();
        if unsent.len() > UNSENT {
            unsent.clear();
        }
        unsent.extend((!moves.is_empty()).then_some((claim, moves)));
    }

    /// The moves of those paths' directories that claims which are still to be sent make. They may never be.
    pub fn vacated_by_unsent<'a>(&self, paths: impl Iterator<Item = &'a RepoPath>) -> Vec<RepoPath> {
        let unsent = self.1.lock();
        let mut moves = Vec::new();
        for path in paths {
            let above = unsent.values().flatten().filter(|it| path.is_within(&it.from));
            moves.extend(above.map(|it| only_move(path, &path.moved(&it.from, &it.to))));
        }
        moves
    }

    /// Makes the caller the claim's driver, once no other task is, and says what was known of it.
    async fn take(&self, claim: OpId, deadline: Option<Instant>) -> Result<Option<Known>> {
        self.1.lock().remove(&claim);
        loop {
            let known = self.0.lock().insert(claim, Known::BeingDriven);
            if known != Some(Known::BeingDriven) {
                return Ok(known);
            }
            if deadline.is_some_and(|deadline| Instant::now() > deadline) {
                fail!(Unavailable, "another task is still sending it");
            }
            sleep(OTHER_DRIVER_POLL).await;
        }
    }
}

/// What a driver may sign.
#[derive(Clone, Copy, PartialEq)]
enum Rights {
    All,
    /// An earlier driver may have a `Publish` on its way. Only a node may void the claim, once it is idle.
    Publish,
}

/// One change, on its way.
struct Driver<'a> {
    client: &'a Client,
    /// The first attempt.
    first: &'a Signed,
    age: Age,
    rights: Rights,
    lease: &'a Lease,
    /// Whether it has made a new attempt because the lease had lapsed. One is enough, as more would feed an overload.
    has_relisted: bool,
    /// The session's crossings before this driver sent the latest attempt.
    crossings: u64,
    /// Whether that attempt may have been sent before, to any region.
    is_repeat: bool,
    /// How many attempts it has made for fear of a twin.
    moves: usize,
    /// It may land only while what it has read is unchanged.
    is_conditional: bool,
    /// Rivals on the other side of a cut, which it meets at the heal.
    beyond_cut: BTreeSet<OpId>,
    /// Files that may end up in a conflict over their path or their deletion.
    tolerant: &'a BTreeSet<FileId>,
    /// The cut that its author worked on.
    seen: &'a Option<Token>,
    /// Which files it knowingly puts in a directory that has moved since.
    placed: Option<Placed<'a>>,
    /// The files that it may leave without their paths. `None` stands for any.
    contending: Option<BTreeSet<FileId>>,
    /// What its last look found in the directories that it moves, and no attempt of its own can take along.
    left_behind: Vec<(FileId, RepoPath)>,
    /// It leaves no conflict if it cannot land.
    withdraws: bool,
    /// `None` for a node, which cannot make another's edits again.
    attempts: Option<Attempts<'a>>,
    /// When the latest attempt was sent.
    sent: Instant,
}

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        let mut claims = self.client.session.claims.0.lock();
        if self.rights == Rights::All && self.lease.claim().op == self.first.id {
            claims.insert(self.first.id, Known::Unpublished);
        } else {
            claims.remove(&self.first.id);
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
        let lease = Lease::new(claim);
        let packs = Some(claim.op.rests_on.clone()).filter(|cut| !cut.is_empty());
        let seen = packs.map(|packs| Token { cluster: self.cluster().layout().layout.cluster, packs });
        let mut driver = Driver {
            client: &client,
            first: claim,
            age: body.age(claim.op.stamp, claim.id),
            rights: Rights::All,
            lease: &lease,
            has_relisted: false,
            crossings: client.crossings(),
            is_repeat: true,
            moves: 0,
            is_conditional: body.read.is_some(),
            beyond_cut: BTreeSet::new(),
            tolerant: &tolerant,
            seen: &seen,
            placed: None,
            contending: Some(BTreeSet::new()),
            left_behind: Vec::new(),
            withdraws: body.read.is_some(),
            attempts: None,
            sent: Instant::now(),
        };
        let driving = async { driver.run(driver.look(Vec::new()).await?, None).await };
        Ok(lease.keep(&client, driving).await?.step)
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
        let known = self.session.claims.take(signed.id, Instant::now().checked_add(self.timeout())).await;
        let (known, lease) = (known.map_err(unconfirmed)?, Lease::new(signed));
        let mut driver = Driver {
            client: self,
            first: signed,
            age: body.age(signed.op.stamp, signed.id),
            rights: if known.is_some() { Rights::All } else { Rights::Publish },
            lease: &lease,
            has_relisted: false,
            crossings: self.crossings(),
            is_repeat: !read_back.is_new,
            moves: 0,
            is_conditional: body.read.is_some(),
            beyond_cut: BTreeSet::new(),
            tolerant: &notes.tolerant,
            seen: &notes.seen,
            placed: Some(Placed::by(sealed)),
            contending: contending(sealed, notes),
            left_behind: Vec::new(),
            withdraws: notes.is_decision || body.read.is_some(),
            attempts: Some(Attempts::new(sealed, notes, plan)),
            sent: Instant::now(),
        };
        // A claim that nobody has saved can have no `Publish`.
        if known.is_none() && self.is_unsaved(signed.id).await? {
            driver.rights = Rights::All;
        }
        let (reads, mut is_saved) = (read_back.prepare(self), false);
        lease.start_again(signed);
        let driving = async {
            let (acks, replies) = match driver.save(saving).await? {
                Ok(saved) => saved,
                Err(stale) => return Ok(Err(stale)),
            };
            lease.acknowledged(*acks.last().ok_or_else(wrong_reply)?);
            is_saved = true;
            let restored = Box::pin(self.restored_with_others(sealed, notes)).await?;
            driver.contending.iter_mut().for_each(|files| files.retain(|file| !restored.contains(file)));
            let (verdict, then) = (driver.look(replies).await?, reads.as_ref().map(|it| it.call(false)));
            match Box::pin(driver.withdraw_earlier(&notes.says_again, verdict)).await? {
                ControlFlow::Continue(verdict) => driver.run(verdict, then).await.map(Ok),
                ControlFlow::Break(end) => Ok(Ok(end)),
            }
        };
        let end = match lease.keep(self, driving).await {
            Ok(Ok(end)) => end,
            Ok(Err(stale)) => return Ok(Sent::Stale(stale)),
            // A node may have withdrawn it, which this key can no longer find out.
            Err(error) if is_saved && has_key_stopped(&error) && driver.is_conditional => {
                fail!(NotConfirmed, "the change is not confirmed ({})", error.message; "renew the key, and send the same change again")
            }
            // The key can take no step and read nothing. A node holds the change, unless it was published before.
            Err(error) if is_saved && has_key_stopped(&error) => {
                let landed = Landed {
                    op: sealed.op,
                    saved: true,
                    held: true,
                    token: self.token(),
                    ..Landed::default()
                };
                return Ok(Sent::Landed(Box::new(landed)));
            }
            // Another process has sent the same change, and its `Publish` came first.
            Err(error) if is_saved && error.code == Code::Invalid && self.is_published(signed.id).await? => {
                End { step: Step::Publish, obstacles: Vec::new(), reply: None }
            }
            Err(error) => return Err(unconfirmed(error)),
        };
        // While it was held, someone may have kept it.
        if end.step == Step::Withdraw && !(driver.is_conditional && Box::pin(self.is_kept(sealed.op)).await?)
        {
            // One that gave way to a rival has no obstacle to name, but that rival has ended by now.
            if let Some(basis) = body.read.as_ref().filter(|_| end.obstacles.is_empty()) {
                return Ok(Sent::Stale(Box::pin(self.changed_within(basis)).await?));
            }
            return Ok(Sent::Stale(end.obstacles.into_iter().map(|(file, _)| file).collect()));
        }
        let attempts = driver.attempts.take().expect("an author has them");
        let is_remade = read_back.add(&attempts);
        read_back.obstacles = end.obstacles.into_iter().collect();
        let mut landed = self.read_back(read_back, reads.zip(end.reply).filter(|_| !is_remade)).await;
        if end.step == Step::Publish && !driver.left_behind.is_empty() {
            landed.left.extend(self.take_along(&body.moves, std::mem::take(&mut driver.left_behind)).await);
            landed.token = self.token();
        }
        Ok(Sent::Landed(Box::new(landed)))
    }

    async fn is_unsaved(&self, op: OpId) -> Result<bool> {
        let found = async {
            self.call(self.catch_up_call()).await?;
            self.operation(op).await
        };
        match found.await {
            Err(error) if error.code == Code::NotFound => Ok(true),
            // It is acknowledged again all the same, if it is saved.
            Err(error) if has_key_stopped(&error) => Ok(false),
            found => found.map(|_| false),
        }
    }

    async fn is_kept(&self, change: OpId) -> Result<bool> {
        let outcome = self.outcome(change).await.map_err(unconfirmed)?;
        Ok(outcome.files.iter().any(|file| file.fate == Standing::Settled) && !outcome.is_dropped())
    }

    async fn is_published(&self, claim: OpId) -> Result<bool> {
        self.latest().await.map_err(unconfirmed)?;
        let later = self.set(claim).await.map_err(unconfirmed)?.map(|set| set.claims).unwrap_or_default();
        for attempt in later.into_iter().chain([claim]) {
            let (verdict, _) = self.trial(attempt, Vec::new(), None).await.map_err(unconfirmed)?;
            if verdict.steps.iter().any(|(step, _)| *step == Step::Publish) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `regional` placement exists to keep writing in a cut, so there a look covers only the groups in reach.
    fn catch_up_call(&self) -> Call {
        match self.cluster().layout().layout.placement {
            Placement::Global => Call::Everything,
            Placement::Regional => Call::Latest,
        }
    }

    /// The region whose seats have saved `op`.
    async fn origin_of(&self, op: OpId) -> Result<Option<String>> {
        Ok(self.operations(&[op]).await?.first().and_then(|(_, receipt)| self.region_of(receipt.position)))
    }

    fn region_of(&self, pack: Position) -> Option<String> {
        let layout = &self.cluster().layout().layout;
        layout.group_of(pack.stream).map(|group| layout.node(layout.groups[group].seats[0]).region.clone())
    }

    fn sign_step(&self, claim: Ack, step: Step, after: Option<Ack>) -> Result<Outgoing> {
        self.sign_step_after(claim, step, after, None)
    }

    /// `missed_since` is the cut that its author had seen, if a later move of a directory holds it.
    fn sign_step_after(
        &self,
        claim: Ack,
        step: Step,
        after: Option<Ack>,
        missed_since: Option<&Token>,
    ) -> Result<Outgoing> {
        let labels = missed_since.map(|_| (MOVED_LABEL.into(), "true".into())).into_iter().collect();
        let cut = if step == Step::Publish { Some(self.token()) } else { missed_since.cloned() };
        let rests_on = cut.map(|cut| cut.packs).unwrap_or_default();
        let about =
            About { after: [claim].into_iter().chain(after).collect(), rests_on, labels, ..self.about("") };
        self.signer().sign(Body::Step { claim: claim.op, step }, &about)
    }
}

impl Driver<'_> {
    /// A condition can be tested only on all that has been acknowledged anywhere.
    fn look_calls(&self) -> Vec<Call> {
        let catch_up = if self.is_conditional { Call::Everything } else { self.client.catch_up_call() };
        let trial = Query::Trial { claim: self.lease.claim().op, after: Vec::new(), seen: self.seen.clone() };
        vec![catch_up, Call::Query(trial)]
    }

    /// Saves the first attempt, with the look's calls. One with a condition goes with a spare `Withdraw`, which a node
    /// saves if this driver is gone and the condition has failed.
    async fn save(&self, saving: Saving) -> Result<Result<(Vec<Ack>, Vec<Result<Reply>>), Vec<FileId>>> {
        if self.is_conditional {
            let renewal = self.client.sign_step(self.lease.claim(), Step::Renew, None)?;
            let signed = renewal.signed.op.sign_with_spare(&self.client.signer().key)?;
            let spare = Outgoing { signed, receipts: renewal.receipts }.submission();
            // The look finds what is stale. If the claim were refused for that, the `Renew` would wait for it.
            let both = Saving { ops: [&saving.ops[..], &[spare]].concat(), ..Saving::default() };
            match self.client.save_and(both, self.look_calls()).await {
                Ok(Ok((mut acks, replies))) => {
                    acks.pop();
                    return Ok(Ok((acks, replies)));
                }
                // A claim that is saved already is acknowledged again, even if its key can sign nothing more.
                Err(error) if !error.retryable() => {}
                other => return other,
            }
        }
        self.client.save_and(saving, self.look_calls()).await
    }

    /// Each rival was saved before it looked, so of any two, one sees the other. `replies` are those to the
    /// look's calls, if they have been made.
    async fn look(&self, mut replies: Vec<Result<Reply>>) -> Result<Verdict> {
        if replies.is_empty() {
            replies = self.client.chain(self.look_calls()).await?;
        }
        match replies.pop().ok_or_else(wrong_reply)? {
            Ok(Reply::Answer(Answer::Trial(verdict))) => Ok(verdict),
            Err(error) if error.retryable() && !replies.is_empty() => self.trial(Vec::new()).await,
            other => Err(other.err().unwrap_or_else(wrong_reply)),
        }
    }

    async fn trial(&self, after: Vec<OpId>) -> Result<Verdict> {
        Ok(self.client.trial(self.lease.claim().op, after, self.seen.clone()).await?.0)
    }

    /// From the look at the first attempt. `then` goes with the last step.
    async fn run(&mut self, mut verdict: Verdict, then: Option<Call>) -> Result<End> {
        let deadline = Instant::now().checked_add(self.client.timeout());
        for number in 1.. {
            verdict = self.wait_for_rivals(verdict, deadline).await?;
            // With an older rival pending, the younger have not been waited for, so this verdict must stand.
            if self.is_overtaken()
                && verdict.rivals.iter().all(|(age, _)| *age > self.age)
                && !self.is_lost(&verdict.obstacles)
                && verdict.steps.iter().all(|(step, _)| *step == Step::Renew)
            {
                verdict = self.look(Vec::new()).await?;
            }
            verdict.rivals.retain(|(_, rival)| !self.beyond_cut.contains(rival));
            let is_voided = verdict.steps.iter().any(|(step, _)| matches!(step, Step::Void | Step::Withdraw));
            let is_published = verdict.steps.iter().any(|(step, _)| *step == Step::Publish);
            let older = Vec::from_iter(
                verdict.rivals.iter().filter(|(age, _)| *age < self.age).map(|(_, claim)| *claim),
            );
            let mut obstacles = std::mem::take(&mut verdict.obstacles);
            let allowed = obstacles.extract_if(.., |(file, hindrance)| self.allows(*file, hindrance));
            let behind =
                |(file, it)| if let Hindrance::LeftBehind(path) = it { Some((file, path)) } else { None };
            self.left_behind = allowed.filter_map(behind).collect();
            // Of those that are left, each file's last is its gravest.
            let obstacles = Vec::from_iter(BTreeMap::from_iter(obstacles));
            if is_published || is_voided && self.rights != Rights::All {
                self.rights = Rights::Publish;
                let step = verdict.steps.iter().map(|(step, _)| *step).filter(|it| *it != Step::Renew).max();
                // A node can only void it, which would leave a conflict.
                if self.is_conditional && !is_published && step == Some(Step::Void) {
                    return self.end(Step::Withdraw, obstacles, None).await;
                }
                return Ok(End { step: step.unwrap_or(Step::Void), obstacles, reply: None });
            }
            let may_go_on = number < ATTEMPTS
                && deadline.is_none_or(|deadline| Instant::now() < deadline)
                && !self.is_lost(&obstacles);
            if !is_voided && older.is_empty() && obstacles.is_empty() {
                let may_relist = self.rights == Rights::All && self.attempts.is_some() && !self.withdraws;
                if self.may_have_twin() && may_go_on && self.moves < MOVES {
                    self.moves += 1;
                    verdict = self.list_again().await?;
                    continue;
                }
                if !(self.lease.has_lapsed() && may_relist && may_go_on && !self.has_relisted) {
                    match self.publish(then.clone()).await {
                        Ok(Some(end)) => return Ok(end),
                        Ok(None) => {}
                        // Only the region that has saved the claim takes its `Publish`, and that may be out of reach.
                        Err(error) if error.retryable() && self.may_move() && may_go_on => {
                            verdict = self.look(Vec::new()).await?;
                            if verdict.steps.is_empty() && !(self.has_relisted && self.client.is_complete()) {
                                self.has_relisted = true;
                                verdict = self.list_again().await?;
                            }
                            continue;
                        }
                        Err(error) => return Err(error),
                    }
                }
                // A `Void` may be on its way, and cannot touch a new claim of the same edits.
                self.has_relisted = true;
            }
            if self.rights != Rights::All {
                verdict = self.wait_for_end(deadline).await?;
                continue;
            }
            if !may_go_on || self.withdraws || self.attempts.is_none() {
                let end = self
                    .end(if self.withdraws { Step::Withdraw } else { Step::Void }, obstacles, then)
                    .await?;
                // Only a decision is made again by its caller, which should see how the rival ended.
                if self.withdraws {
                    self.await_claims(&older, deadline).await?;
                }
                return Ok(end);
            }
            // It gives way first to an older rival, which may be waiting for it.
            let (client, claim, gives_way) =
                (self.client, self.lease.claim(), is_voided || !older.is_empty());
            if gives_way && !is_voided {
                client.submit(vec![client.sign_step(claim, Step::Void, None)?.submission()]).await?;
                self.await_claims(&older, deadline).await?;
            }
            let attempts = self.attempts.as_mut().expect("an author has them");
            let next = match attempts.next(client, self.age, if gives_way { &[] } else { &obstacles }).await {
                // The claim is saved, so a change that cannot be made again is held.
                Err(error) if !error.retryable() => None,
                next => next?,
            };
            verdict = match next {
                Some(next) => self.try_again(&next, (!gives_way).then_some(claim)).await?,
                None if gives_way => return Ok(End { step: Step::Void, obstacles, reply: None }),
                None => return self.end(Step::Void, obstacles, then).await,
            };
        }
        unreachable!("the attempts are counted")
    }

    /// Whether to try the claim once more on a newer cut. Younger rivals that this finds are not waited for: they
    /// wait for this one. A wide change is spared unless its driver has been held up, since its trial always takes long.
    fn is_overtaken(&self) -> bool {
        let is_wide = self.attempts.as_ref().is_some_and(Attempts::is_wide);
        self.sent.elapsed() > FRESH_VERDICT && (!is_wide || self.lease.has_lapsed())
    }

    /// Whether the latest attempt may have a copy in another region. That voids it if a cut keeps the `Publish` away,
    /// and one may be about to begin.
    fn may_have_twin(&self) -> bool {
        let has_crossed = self.crossings != self.client.crossings();
        self.may_move() && (has_crossed || self.is_repeat && !self.client.is_complete())
    }

    /// Whether the change can go on in another region, if that of its claim is lost.
    fn may_move(&self) -> bool {
        self.client.cluster().layout().layout.placement == Placement::Regional && !self.is_conditional
    }

    /// Puts a claim of the same edits in the place of the latest attempt, which may be published or voided elsewhere.
    async fn list_again(&mut self) -> Result<Verdict> {
        let next = match &mut self.attempts {
            Some(attempts) => attempts.next(self.client, self.age, &[]).await?.ok_or_else(wrong_reply)?,
            None => listing_again(self.client, self.first)?,
        };
        self.try_again(&next, (self.rights == Rights::All).then(|| self.lease.claim())).await
    }

    fn allows(&self, file: FileId, hindrance: &Hindrance) -> bool {
        match hindrance {
            Hindrance::PathTaken => self.contending.as_ref().is_none_or(|it| it.contains(&file)),
            Hindrance::Unseen => self.tolerant.contains(&file),
            Hindrance::Moved(to) => {
                self.tolerant.contains(&file)
                    || self.placed.as_ref().is_some_and(|it| it.stays(file, Some(to)))
            }
            Hindrance::LeftBehind(_) => !self.is_conditional && (self.withdraws || self.attempts.is_none()),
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
    async fn wait_for_rivals(&mut self, mut verdict: Verdict, deadline: Option<Instant>) -> Result<Verdict> {
        let (mut awaited, began) =
            (Vec::from_iter(verdict.rivals.iter().map(|(_, claim)| *claim)), Instant::now());
        loop {
            verdict.rivals.retain(|(_, rival)| !self.beyond_cut.contains(rival));
            awaited.retain(|claim| verdict.rivals.iter().any(|(_, rival)| rival == claim));
            let has_older = verdict.rivals.iter().any(|(age, _)| *age < self.age);
            if awaited.is_empty() || has_older || self.is_lost(&verdict.obstacles) {
                return Ok(verdict);
            }
            within(deadline)?;
            self.note_if_beyond_cut(awaited[0], began).await?;
            verdict = self.trial(awaited.clone()).await?;
        }
    }

    /// Whoever else drives it will end it, or a node will once it is idle. So it stops being renewed.
    async fn wait_for_end(&mut self, deadline: Option<Instant>) -> Result<Verdict> {
        self.lease.give_up();
        self.await_claims(&[self.lease.claim().op], deadline).await?;
        self.trial(Vec::new()).await
    }

    async fn await_claims(&mut self, claims: &[OpId], deadline: Option<Instant>) -> Result<()> {
        let began = Instant::now();
        for &claim in claims {
            while !self.beyond_cut.contains(&claim)
                && self
                    .client
                    .trial(claim, vec![claim], None)
                    .await?
                    .0
                    .steps
                    .iter()
                    .all(|(step, _)| *step == Step::Renew)
            {
                within(deadline)?;
                self.note_if_beyond_cut(claim, began).await?;
            }
        }
        Ok(())
    }

    /// Only its own region can end a claim during a cut, and this one would not hear of that.
    async fn note_if_beyond_cut(&mut self, rival: OpId, awaited_since: Instant) -> Result<()> {
        let client = self.client;
        if !client.is_complete()
            && awaited_since.elapsed() > BEYOND_CUT
            && client.origin_of(rival).await? != client.origin_of(self.lease.claim().op).await?
        {
            self.beyond_cut.insert(rival);
        }
        Ok(())
    }

    /// Saves the next attempt, then ends the one before it unless that is done, and looks.
    async fn try_again(&mut self, next: &Sealed, voids: Option<Ack>) -> Result<Verdict> {
        let (client, (last, earlier)) = (self.client, next.stages.split_last().ok_or_else(wrong_reply)?);
        let receipts = client.save_stages(earlier).await?;
        (self.sent, self.crossings, self.is_repeat) = (Instant::now(), client.crossings(), false);
        let after = Some(Ack { op: next.op, receipt: Default::default() });
        let step = if self.withdraws { Step::Withdraw } else { Step::Void };
        let void = voids.map(|claim| client.sign_step(claim, step, after)).transpose()?;
        let ops = last.iter().chain(&void).map(|outgoing| with_receipts(outgoing, &receipts)).collect();
        // The look makes the check.
        let saving = Saving { ops, checked_ms_ago: Some(0), ..Saving::default() };
        self.lease.start_again(next.claim().ok_or_else(wrong_reply)?);
        let (acks, replies) = client.save_and(saving, self.look_calls()).await?.map_err(|_| wrong_reply())?;
        self.lease.acknowledged(acks[0]);
        self.look(replies).await
    }

    /// The node tests a condition once more, and saves nothing if that has failed by now. The claim is then withdrawn,
    /// unless some other `Publish` may be on its way. In that case it has no end yet.
    async fn publish(&mut self, then: Option<Call>) -> Result<Option<End>> {
        let is_first = std::mem::replace(&mut self.rights, Rights::Publish) == Rights::All;
        match self.take_step(Step::Publish, &[], then).await? {
            Ok(reply) => Ok(Some(End { step: Step::Publish, obstacles: Vec::new(), reply })),
            Err(changed) if is_first && !changed.is_empty() => {
                let obstacles = changed.into_iter().map(|file| (file, Hindrance::Changed)).collect();
                self.end(Step::Withdraw, obstacles, None).await.map(Some)
            }
            Err(_) => Ok(None),
        }
    }

    async fn end(
        &mut self,
        step: Step,
        obstacles: Vec<(FileId, Hindrance)>,
        then: Option<Call>,
    ) -> Result<End> {
        let reply = self
            .take_step(step, &obstacles, then.filter(|_| step != Step::Withdraw))
            .await?
            .map_err(|_| wrong_reply())?;
        Ok(End { step, obstacles, reply })
    }

    /// Gives the reply to `then`, or else the files for which the node has refused the step.
    async fn take_step(
        &mut self,
        step: Step,
        obstacles: &[(FileId, Hindrance)],
        then: Option<Call>,
    ) -> Result<Result<Option<Result<Reply>>, Vec<FileId>>> {
        let has_moved = obstacles.iter().any(|(_, it)| matches!(it, Hindrance::Moved(_)));
        let missed_since = self.seen.as_ref().filter(|_| has_moved);
        let ops = vec![
            self.client
                .sign_step_after(self.lease.claim_to_end(self.client), step, None, missed_since)?
                .submission(),
        ];
        // To say how old its trial is lets the node refuse the step, for a failed condition or for the claim's region.
        let may_move = step == Step::Publish && self.may_move();
        let checked_ms_ago =
            (self.is_conditional || may_move).then(|| self.sent.elapsed().as_millis() as u32);
        let saving = Saving { ops, checked_ms_ago, ..Saving::default() };
        let timeout = self.client.timeout();
        let client = self.client.with_timeout(if may_move { timeout.min(BEYOND_CUT) } else { timeout });
        Ok(client.save_and(saving, Vec::from_iter(then)).await?.map(|(acks, mut replies)| {
            self.rights = Rights::Publish;
            *self.client.session.previous.lock() = acks.last().map(|&ack| (ack, BTreeSet::new()));
            replies.pop()
        }))
    }
}

/// Either of two files at one path may be the one that loses it. Only an undo, which sets them against each other
/// again, may cost a file its path that it does not change.
fn contending(sealed: &Sealed, Notes { tolerant, is_undo, .. }: &Notes) -> Option<BTreeSet<FileId>> {
    let edits = sealed.edits().filter(|_| !tolerant.is_empty());
    let changed = edits.filter(|(_, edit)| edit.entry().is_some() || !edit.hunks().is_empty());
    let files = changed.map(|(id, edit)| edit.file(id)).chain(tolerant.iter().copied());
    (!is_undo || tolerant.is_empty()).then(|| files.collect())
}

/// Whether it has been revoked, or has expired.
fn has_key_stopped(error: &ogv_core::Error) -> bool {
    matches!(error.code, Code::RevokedKey | Code::Forbidden)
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
