//! One call, from start to finish: routing, hedging, retries and the token.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use ogv_core::api::{Call, Reply, Request, Response, Target};
use ogv_core::{Code, Error, NodeId, OpId, Result, Shard, Token, fail};
use ogv_net::{HEDGE_DELAY, hedged};
use rand::Rng;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Client;
use crate::peer::{Liveness, Peer};
use crate::routes::{Route, Turn};

/// Before hedging a call that is slow by nature, or any call once the budget for hedges is spent.
const LONG_DELAY: Duration = Duration::from_secs(2);
/// A new grant may take this long to reach every node.
const GRANT_TRAVEL: Duration = Duration::from_secs(1);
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
            match retry.bound(self.round(request, retry.rounds)).await {
                Err(error) if self.retries => retry.pause(error, self.chance()).await?,
                outcome => return outcome,
            }
        }
    }

    /// A number drawn evenly from 0 to 1, from [`Options::seed`](crate::Options::seed).
    pub fn chance(&self) -> f64 {
        self.cluster.0.random.lock().r#gen()
    }

    /// Tries each suitable node once.
    async fn round(&self, request: &Request, round: usize) -> Result<Response> {
        let (routes, (route, delay)) = (self.cluster.routes(), self.route(&request.call));
        let turn = Turn { round, ..self.turn };
        let candidates = match self.node {
            Some(NodeId(node)) if usize::from(node) >= routes.peers.len() => {
                fail!(NotFound, "the cluster has no node {node}; see `ogv cluster status`")
            }
            Some(node) => vec![node],
            None => routes.candidates(route, turn),
        };
        let first = route.liveness(routes.peer(candidates[0]));
        let (answers, failed, hedges) = (first.answers(), &AtomicBool::new(false), &self.cluster.0.hedges);
        hedges.earn();
        let attempt = |rank: usize| {
            let (routes, node) = (&routes, candidates[rank]);
            async move {
                if rank > 0 && delay < LONG_DELAY {
                    hedges.hold(first, answers, failed).await;
                }
                let sent = Instant::now();
                let outcome = self.attempt(routes.peer(node), route, request).await;
                outcome
                    .inspect(|_| routes.note_round_trip(node, sent.elapsed()))
                    .inspect_err(|_| failed.store(true, Relaxed))
            }
        };
        hedged(0..candidates.len(), delay, attempt).await
    }

    async fn attempt(&self, peer: &Peer, route: Route, request: &Request) -> Result<Response> {
        let outcome = peer.call(&self.signer().key, request).await.and_then(unless_all_must_retry);
        match &outcome {
            Err(error) if error.code == Code::NoMajority => peer.writes.suspect(),
            Err(error) if error.code == Code::Untrusted => {
                fail!(
                    Unavailable,
                    "a server of another cluster has taken the address {}",
                    peer.link.address()
                )
            }
            Err(error) if error.code == Code::Unavailable => {}
            _ => route.liveness(peer).note_answer(),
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
                let bytes: usize = ops.iter().map(|submission| submission.op.len()).sum();
                (Route::Write, HEDGE_DELAY + Duration::from_micros(2 * bytes as u64))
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

/// Keeps hedges against nodes that are slow but answering to one call in twenty, as more would turn
/// an overload into a collapse. Hedges against silent nodes are free.
pub(crate) struct HedgeBudget(AtomicU32);

impl HedgeBudget {
    const PRICE: u32 = 20;
    const FULL: u32 = 200 * Self::PRICE;

    fn earn(&self) {
        if self.0.load(Relaxed) < Self::FULL {
            self.0.fetch_add(1, Relaxed);
        }
    }

    /// Returns once a hedge may go. `answers` is what the first node had given when the call began.
    /// A node that froze with many calls in hand looks merely slow at first, so it is watched.
    async fn hold(&self, first: &Liveness, mut answers: u64, failed: &AtomicBool) {
        let deadline = Instant::now() + LONG_DELAY;
        while !failed.load(Relaxed) && Instant::now() < deadline {
            if std::mem::replace(&mut answers, first.answers()) == answers {
                return first.suspect();
            } else if self.spend() {
                return;
            }
            sleep(HEDGE_DELAY / 4).await;
        }
    }

    fn spend(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(Self::PRICE)).is_ok()
    }
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self(Self::FULL.into())
    }
}

/// A deadline, and the pauses between rounds.
pub(crate) struct Retry {
    began: Instant,
    timeout: Duration,
    rounds: usize,
    last: Option<Error>,
}

impl Retry {
    pub(crate) fn new(timeout: Duration) -> Self {
        Self {
            began: Instant::now(),
            timeout: timeout.min(Duration::from_secs(1 << 24)),
            rounds: 0,
            last: None,
        }
    }

    /// At the deadline, the error is the last that a node gave, as it says more than the silence.
    pub(crate) async fn bound<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        match (timeout_at(self.began + self.timeout, work).await, &self.last) {
            (Ok(outcome), _) => outcome,
            (Err(_), Some(last)) => Err(last.clone()),
            (Err(_), None) => {
                fail!(Unavailable, "no node answered within {:?}; check `ogv cluster status`", self.timeout)
            }
        }
    }

    /// Waits before the next round, or gives `error` back if there is to be none.
    pub(crate) async fn pause(&mut self, error: Error, chance: f64) -> Result<()> {
        let pause = Duration::from_millis((20 << self.rounds.min(5)).min(400)).mul_f64(0.5 + chance);
        let patience = match error.code {
            Code::UnknownKey => self.timeout.min(GRANT_TRAVEL),
            code if code.retryable() => self.timeout,
            _ => Duration::ZERO,
        };
        if self.began.elapsed() + pause >= patience {
            return Err(error);
        }
        (self.rounds, self.last) = (self.rounds + 1, Some(error).filter(Error::retryable));
        sleep(pause).await;
        Ok(())
    }
}
