//! One call, from start to finish: routing, hedging, retries and the token.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ogv_core::api::{Approach, Call, Reply, Request, Response, Target};
use ogv_core::{Code, Error, NodeId, OpId, Result, Shard, Token, fail};
use ogv_net::{HEDGE_DELAY, hedged};
use rand::Rng;
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::liveness::{LONG_DELAY, MEMORY, hold};
use crate::peer::{Peer, bytes_of};
use crate::retry::{Retry, overloaded};
use crate::routes::{Route, Routes, Turn};

/// A node's toll is waited out without asking it again, if it is this fresh.
const FRESH: Duration = Duration::from_millis(100);
/// A call goes to a node that has no toll, rather than wait 1 to 3 times this for the first.
const WORTH_A_DETOUR: Duration = Duration::from_millis(60);
/// The largest write whose time says how busy its node is.
const SMALL_WRITE: usize = 16 << 10;
/// How often the layout is fetched while calls succeed, and while they fail.
const LAYOUT_AGES: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(1)];

impl Client {
    /// Makes any call, at this client's token. The typed methods are built on this.
    pub async fn call(&self, call: Call) -> Result<Response> {
        self.call_within(call, &mut Retry::new(self.timeout)).await
    }

    pub(crate) async fn call_within(&self, call: Call, retry: &mut Retry) -> Result<Response> {
        let timeless = matches!(
            call,
            Call::Welcome
                | Call::Submit(_)
                | Call::Latest
                | Call::Everything
                | Call::Status
                | Call::SetLayout(_)
        );
        let request = match (&call, self.exact.clone().filter(|_| !timeless)) {
            // These must work on a node that is behind.
            (Call::Welcome | Call::Status, _) => Request { token: Token::default(), exact: false, call },
            (_, Some(token)) => Request { token, exact: true, call },
            (_, None) => Request { token: self.session.token.lock().clone(), exact: false, call },
        };
        let response = self.request(&request, retry).await?;
        if !request.exact && !matches!(request.call, Call::Welcome | Call::Status) {
            self.session.token.lock().advance(&request.token, &response.token);
        }
        Ok(response)
    }

    /// Leaves the session's token alone.
    pub(crate) async fn request(&self, request: &Request, retry: &mut Retry) -> Result<Response> {
        if let Some(answerer) = &self.answerer {
            return retry.bound(answerer(request.clone())).await;
        }
        loop {
            self.refresh_layout(LAYOUT_AGES[usize::from(retry.rounds > 0)]);
            match retry.bound(self.round(request, retry)).await {
                Ok(Response { reply: Reply::Later { waited_ms }, .. }) if self.retries => {
                    retry.wait_out(Duration::from_millis(waited_ms.into())).await?;
                }
                Ok(Response { reply: Reply::Later { .. }, .. }) => return Err(overloaded()),
                Err(error) if self.retries => retry.pause(error, self.chance()).await?,
                outcome => return outcome,
            }
        }
    }

    /// A number drawn evenly from 0 to 1, from [`Options::seed`](crate::Options::seed).
    pub fn chance(&self) -> f64 {
        self.cluster.0.random.lock().r#gen()
    }

    /// Tries each suitable node once. A node's `Later` ends the round, as to try the next would spread the load.
    async fn round(&self, request: &Request, retry: &Retry) -> Result<Response> {
        let (routes, (route, delay)) = (self.cluster.routes(), self.route(&request.call));
        let mut candidates = match self.node {
            Some(NodeId(node)) if usize::from(node) >= routes.peers.len() => {
                fail!(NotFound, "the cluster has no node {node}; see `ogv cluster status`")
            }
            Some(node) => vec![node],
            None => routes.candidates(route, Turn { round: retry.rounds, ..self.turn }),
        };
        if request.call.is_new_work()
            && let Some(toll) = self.avoid_toll(&routes, &mut candidates, retry)
        {
            return Ok(Response {
                token: Token::default(),
                reply: Reply::Later { waited_ms: toll.as_millis() as u32 },
            });
        }
        let (first, began, failed) = (routes.peer(candidates[0]), Instant::now(), &AtomicBool::new(false));
        self.cluster.0.hedges.earn();
        let attempt = |rank: usize| {
            let (routes, node) = (&routes, candidates[rank]);
            let has_choice = retry.rounds == 0 && rank + 1 < candidates.len();
            async move {
                if rank > 0 && delay < LONG_DELAY {
                    let may_go = || self.may_hedge(first, route, began, rank);
                    Box::pin(hold(began + delay * rank as u32, failed, may_go)).await;
                }
                let (sent, waited_ms) = (Instant::now(), retry.began.elapsed().as_millis() as u32);
                let outcome =
                    self.attempt(routes.peer(node), route, Approach { waited_ms, has_choice }, request).await;
                let response = outcome.inspect_err(|_| failed.store(true, Relaxed))?;
                routes.note_round_trip(node, sent.elapsed());
                // Both sides of a cut give up on each other at once, and the one whose token is taken keeps the client.
                if rank > 0
                    && matches!(response.reply, Reply::Incomplete)
                    && !routes.is_in(node, self.turn.region)
                {
                    sleep(LONG_DELAY).await;
                }
                Ok(response)
            }
        };
        hedged(0..candidates.len(), delay, attempt).await
    }

    /// If the first node has a high toll and another has none, puts that one first. Otherwise gives the
    /// toll, if it is sure to be asked.
    fn avoid_toll(&self, routes: &Routes, candidates: &mut [NodeId], retry: &Retry) -> Option<Duration> {
        let toll = routes.peer(candidates[0]).toll(FRESH).filter(|&toll| toll > retry.began.elapsed())?;
        // By client, so that the reads for one edit choose alike.
        let patience = WORTH_A_DETOUR.mul_f64(1.0 + 2.0 * self.turn.lot());
        let has_room = |peer: &Peer| peer.toll(3 * MEMORY).is_none() && !peer.reads.is_suspect();
        match candidates.iter().position(|&node| has_room(routes.peer(node))) {
            Some(other) if toll > patience && retry.last.is_none() => candidates[..=other].rotate_right(1),
            _ => return Some(toll).filter(|_| self.retries),
        }
        None
    }

    /// A second copy of a write is stored twice, so it goes only if the first node has stopped. A read may
    /// also leave one that is slow, unless that is from overload.
    fn may_hedge(&self, first: &Peer, route: Route, began: Instant, rank: usize) -> bool {
        let (liveness, enough) = (route.liveness(first), HEDGE_DELAY * rank as u32);
        let is_write = matches!(route, Route::Write);
        // A node that still answers reads is most likely waiting for another region, as would the next.
        let is_waiting = is_write && first.reads.silence(began) < HEDGE_DELAY / 2;
        if liveness.silence(began) >= enough * (1 + u32::from(is_waiting)) {
            liveness.suspect();
            return true;
        }
        !is_write && first.toll(MEMORY).is_none() && self.cluster.0.hedges.spend()
    }

    async fn attempt(
        &self,
        peer: &Peer,
        route: Route,
        approach: Approach,
        request: &Request,
    ) -> Result<Response> {
        let (sent, liveness) = (Instant::now(), route.liveness(peer));
        let member = self.cluster.0.crowd.join();
        let outcome = peer.call(self.key(), approach, request, member.spacing()).await;
        let outcome = outcome.and_then(unless_all_must_retry);
        match &outcome {
            Err(error) if error.code == Code::NoMajority => peer.writes.suspect(),
            Err(error) if error.code == Code::Untrusted => {
                fail!(
                    Unavailable,
                    "a server of another cluster has taken the address {}",
                    peer.link.address()
                )
            }
            Err(error) if error.code == Code::Unavailable => {
                if approach.has_choice {
                    liveness.note_absence();
                }
            }
            // A region that is cut off says so of call after call, each a second late.
            Err(error) if error.code == Code::Behind => {
                if matches!(route, Route::Write) {
                    liveness.suspect();
                }
            }
            _ => liveness.note_answer(),
        }
        match (outcome.as_ref().map(|response| &response.reply), &request.call) {
            (Ok(Reply::Later { waited_ms }), call) if call.is_new_work() => {
                peer.note_toll(Duration::from_millis((*waited_ms).into()));
            }
            (Ok(Reply::Submit(_)), Call::Submit(ops)) if bytes_of(ops) <= SMALL_WRITE => {
                liveness.note_latency(sent.elapsed())
            }
            _ => {}
        }
        outcome
    }

    /// Where a call is best sent, and how long it may be silent before it is sent elsewhere too.
    fn route(&self, call: &Call) -> (Route, Duration) {
        let of_target = |target: &Target| match target {
            Target::File(file) => Route::Shard(Shard::of_file(*file)),
            Target::Path(path) => self.cluster.shard_of(path).map_or(Route::Any, Route::Shard),
        };
        let of_op = |op: &OpId| Route::Shard(Shard::of_op(*op));
        match call {
            Call::Submit(ops) => {
                (Route::Write, HEDGE_DELAY + Duration::from_micros(2 * bytes_of(ops) as u64))
            }
            Call::Read { target, .. } | Call::History { target, .. } => (of_target(target), HEDGE_DELAY),
            Call::Contents { files } => {
                (files.first().map_or(Route::Any, |&file| of_target(&Target::File(file))), LONG_DELAY / 2)
            }
            Call::Operations { ids } => (ids.first().map_or(Route::Any, of_op), LONG_DELAY / 2),
            Call::Scan { stream, .. } | Call::Packs { stream, .. } => (Route::Stream(*stream), LONG_DELAY),
            Call::Digest | Call::OwnDigest => (Route::Home, 5 * LONG_DELAY),
            Call::Wait | Call::Status | Call::SetLayout(_) => (Route::Any, LONG_DELAY),
            Call::Changed { .. }
            | Call::Conflicts { .. }
            | Call::Contested { .. }
            | Call::Latest
            | Call::Everything => (Route::Any, LONG_DELAY / 2),
            _ => (Route::Any, HEDGE_DELAY),
        }
    }

    /// Fetches the layout in the background, if it was last asked for longer ago than `age`.
    fn refresh_layout(&self, age: Duration) {
        let Some(mut asked) = self.cluster.0.layout_asked.try_lock() else { return };
        if asked.elapsed() > age {
            *asked = Instant::now();
            let client = Client { node: None, ..self.without_retries() };
            tokio::spawn(async move { client.welcome().await });
        }
    }
}

/// A node that took none of a batch has failed, so that another is tried.
fn unless_all_must_retry(response: Response) -> Result<Response> {
    if let Reply::Submit(results) = &response.reply
        && let Some(Err(first)) = results.first()
        && results.iter().all(|result| result.as_ref().is_err_and(Error::retryable))
    {
        return Err(first.clone());
    }
    Ok(response)
}
