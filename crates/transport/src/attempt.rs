//! One copy of a chain on its way to one node, and what its answer says of that node.

use ogv_core::api::{Answers, Chain, Pace, Reply};
use ogv_core::{Code, Error, Result, fail};
use ogv_net::is_other_release;
use tokio::time::Instant;

use crate::Client;
use crate::peer::{Attempt, Line, Peer};
use crate::request::{Plan, admission_delay};
use crate::retry::Retry;
use crate::tuning::SMALL_WRITE;

/// A chain, and all that its copies share.
pub(crate) struct Errand<'a> {
    pub(crate) client: &'a Client,
    pub(crate) chain: &'a Chain,
    pub(crate) plan: Plan,
    pub(crate) retry: &'a Retry,
}

impl Errand<'_> {
    pub(crate) async fn attempt(&self, to: (&Peer, &Line), mut attempt: Attempt) -> Result<Answers> {
        let (client, retry, line) = (self.client, self.retry, to.1);
        let member = client.cluster.0.crowd.join();
        let rpc = match line.link.current().map(Ok) {
            Some(up) => up,
            None => Box::pin(line.link.rpc()).await,
        };
        let sent = Instant::now();
        let rpc = match rpc {
            Ok(rpc) => rpc,
            Err(error) => {
                let error =
                    retry.copies.unsent(absent_if_of_other_release(error), self.plan.bytes_saved.is_some());
                return self.take_in(Err(error), to, attempt, sent);
            }
        };
        attempt.is_repeat = retry.copies.begin();
        let outcome = line
            .call(&rpc, &client.session.bearer, attempt, self.chain, member.spacing(), &retry.alarm)
            .await;
        let outcome = retry.copies.end(outcome, self.plan.bytes_saved.is_some(), attempt.is_repeat);
        let outcome = self.take_in(outcome, to, attempt, sent);
        // A node that is down, or sends its clients away while it catches up, is left free of charge.
        let is_away =
            |it: &Error| it.code == Code::Unavailable && (attempt.approach.has_choice || rpc.is_closed());
        let has_cost = outcome.as_ref().is_err_and(|it| it.retryable() && !is_away(it));
        if has_cost && !client.cluster.0.hedges.spend(Instant::now()) {
            retry.exceed_budget();
        }
        outcome
    }

    fn take_in(
        &self,
        outcome: Result<Answers>,
        (peer, line): (&Peer, &Line),
        attempt: Attempt,
        sent: Instant,
    ) -> Result<Answers> {
        let &Self { client, chain, plan, .. } = self;
        match &outcome {
            Ok(answers) => peer.load.hear(&answers.news, admission_delay(answers).is_some()),
            Err(error) if error.code == Code::Overloaded => peer.load.note_refusal(),
            Err(_) => {}
        }
        let outcome = outcome.and_then(unless_all_must_retry);
        let health = if plan.bytes_saved.is_some() { &peer.writes } else { &peer.reads };
        match &outcome {
            Err(error) if error.code == Code::NoMajority => peer.writes.suspect(),
            Err(error) if error.code == Code::Untrusted => {
                fail!(
                    Unavailable,
                    "a server of another cluster has taken the address {}",
                    line.link.address()
                )
            }
            Err(error) if error.code == Code::Unavailable => {
                if attempt.approach.has_choice {
                    health.note_absence();
                }
            }
            // A region that is cut off says so of call after call, each a second late.
            Err(error) if error.code == Code::Behind => {
                if plan.bytes_saved.is_some() {
                    health.suspect();
                }
            }
            _ => health.note_answer(),
        }
        let (mut answers, took) = (outcome?, sent.elapsed());
        peer.note_answer();
        client.cluster.0.authors.learn(std::mem::take(&mut answers.authors));
        match (admission_delay(&answers), plan.bytes_saved) {
            // It may have waited to get in, which says nothing of how soon a ping is answered.
            _ if answers.news.is_overloaded && chain.calls[0].is_new_work(chain.exact) => {}
            (None, Some(..=SMALL_WRITE)) if plan.pace == Pace::Round => health.note_latency(took),
            (None, None) if plan.pace == Pace::Quick => health.note_latency(took),
            _ => {}
        }
        if client.cluster.hear(answers.news, took) {
            client.refresh_layout();
        }
        Ok(answers)
    }
}

/// Such a node counts as down, since another region may have the client's release.
pub(crate) fn absent_if_of_other_release(error: Error) -> Error {
    if is_other_release(&error) { Error { code: Code::Unavailable, ..error } } else { error }
}

/// A node that took none of a batch has failed, so that another is tried. If its store is what cannot keep up, that
/// is a fault of its disk or its group.
fn unless_all_must_retry(answers: Answers) -> Result<Answers> {
    fn failure<T>(outcomes: &[Result<T>]) -> Option<&Error> {
        let all = outcomes.iter().all(|outcome| outcome.as_ref().is_err_and(Error::retryable));
        outcomes.first()?.as_ref().err().filter(|_| all)
    }
    let failed = match answers.replies.first() {
        Some(Ok(Reply::Save(outcomes))) => failure(outcomes),
        _ => None,
    };
    match failed {
        Some(error) if error.code == Code::Overloaded => {
            Err(Error { code: Code::NoMajority, ..error.clone() })
        }
        Some(error) => Err(error.clone()),
        None => Ok(answers),
    }
}
