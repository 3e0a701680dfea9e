//! One round of a chain, in which each suitable node is tried once.
//!
//! Nearly always the first answers in time. Until it is late or has failed, nothing is set up for the others.

use std::pin::{Pin, pin};
use std::time::Duration;

use futures::future::{Either, ready};
use ogv_core::api::{Answers, Approach, Call, Chain, Pace, Query, Reply};
use ogv_core::{Code, Error, NodeId, Placement, Result, fail};
use ogv_net::{Link, hedged_by, is_other_release};
use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::attempt::Errand;
use crate::overdue::Watch;
use crate::peer::{Attempt, Line, patience_for_poll};
use crate::request::admission_delay;
use crate::retry::Retry;
use crate::routes::{Candidates, Purpose, Routes, Turn};
use crate::tuning::WATCH;

struct Round<'a> {
    errand: Errand<'a>,
    routes: &'a Routes,
    nodes: Candidates,
    /// The first choice, if it was passed over for its silence.
    avoid: Option<NodeId>,
    trials: Mutex<SmallVec<[Trial<'a>; 4]>>,
}

/// What has become of one node in a round.
#[derive(Clone, Copy)]
enum Trial<'a> {
    Unasked,
    Asked(&'a Link),
    Failed,
    OfOtherRelease,
}

/// One node's part in a round.
#[derive(Clone, Copy)]
struct Asking<'a> {
    rank: usize,
    line: &'a Line,
    attempt: Attempt,
    sent: Instant,
}

type Answered = Result<(NodeId, Answers)>;

impl Client {
    /// Tries each suitable node once. `Later` or `Overloaded` ends the round, as to try the next would spread the load.
    pub(crate) async fn ask_in_turn(&self, chain: &Chain, retry: &Retry) -> Answered {
        let routes = self.cluster.routes();
        let round = Round::new(Errand { client: self, chain, plan: self.plan(chain), retry }, &routes)?;
        let (asking, watch) = round.begin(0);
        let mut first = pin!(round.ask(asking));
        let ended = match watch.late_at() {
            Some(late) => retry.until(late, first.as_mut()).await,
            None => None,
        };
        let first = match ended {
            Some(Ok(answered)) => return Ok(answered),
            Some(Err(error)) => Either::Left(ready(Err(error))),
            None => Either::Right(first),
        };
        Box::pin(async { round.hedge(pin!(first), watch).await }).await
    }
}

impl<'a> Round<'a> {
    fn new(errand: Errand<'a>, routes: &'a Routes) -> Result<Self> {
        let Errand { client, chain, plan, retry } = errand;
        let purpose = match chain.calls.first() {
            _ if plan.bytes_saved.is_some() => Purpose::Write,
            Some(Call::Query(Query::Notices(_))) => Purpose::Watch,
            _ => Purpose::Read,
        };
        let (nodes, avoid) = match client.node {
            Some(NodeId(node)) if usize::from(node) >= routes.peers.len() => {
                fail!(NotFound, "the cluster has no node {node}"; "its status lists those that it has")
            }
            Some(node) => (smallvec![node], None),
            None => routes.candidates(plan.route, purpose, Turn { round: retry.rounds, ..client.turn }),
        };
        if nodes.is_empty() {
            fail!(Unavailable, "no node can answer this now");
        }
        if retry.last.is_none() {
            client.cluster.0.hedges.earn();
        }
        let trials = Mutex::new(SmallVec::from_elem(Trial::Unasked, nodes.len()));
        Ok(Self { errand, routes, nodes, avoid, trials })
    }

    /// Goes on to the others, once the `first` node has failed or is overdue.
    async fn hedge(&self, first: Pin<&mut impl Future<Output = Answered>>, watch: Watch<'a>) -> Answered {
        let (retry, mut first) = (self.errand.retry, Some((first, watch)));
        let attempt = |rank| match first.take() {
            Some((call, watch)) => (Either::Left(call), watch.overdue(&retry.alarm)),
            None => {
                let (asking, watch) = self.begin(rank);
                (Either::Right(self.ask(asking)), watch.overdue(&retry.alarm))
            }
        };
        let transferred = || self.nodes.iter().filter_map(|&node| self.routes.peer(node).transferred()).max();
        match retry.bound(pin!(hedged_by(0..self.nodes.len(), attempt)), transferred).await {
            Err(error) if self.is_left_behind() => Err(Error { code: Code::UnsupportedVersion, ..error }),
            outcome => outcome,
        }
    }

    /// Whether no region has the client's release. A write is never refused for that, as an earlier copy may be saved.
    fn is_left_behind(&self) -> bool {
        let mut regions = 0..self.routes.regions.len();
        self.errand.plan.bytes_saved.is_none()
            && self.trials.lock().iter().all(|trial| matches!(trial, Trial::OfOtherRelease))
            && regions.all(|region| self.nodes.iter().any(|&node| self.routes.is_in(node, region)))
    }

    fn is_home(&self, node: NodeId) -> bool {
        self.routes.is_in(node, self.errand.client.turn.region)
    }

    fn is_regional(&self) -> bool {
        self.routes.layout.layout.placement == Placement::Regional
    }

    fn line_to(&self, node: NodeId) -> &'a Line {
        self.routes.peer(node).line(self.errand.client.key().public(), self.errand.chain)
    }

    fn begin(&self, rank: usize) -> (Asking<'a>, Watch<'a>) {
        let (&Errand { client, chain, plan, retry }, nodes) = (&self.errand, &self.nodes);
        let (node, sent) = (nodes[rank], Instant::now());
        let (peer, line) = (self.routes.peer(node), self.line_to(node));
        self.trials.lock()[rank] = Trial::Asked(&line.link);
        let patience = peer.load.patience(|| retry.left());
        let watch = Watch {
            peer,
            link: &line.link,
            hedges: &client.cluster.0.hedges,
            pace: plan.pace,
            bytes_saved: plan.bytes_saved,
            sent,
            is_first: rank == 0,
            is_detour: !self.is_home(node) && nodes.get(rank + 1).is_some_and(|&next| self.is_home(next)),
            poll: patience_for_poll(chain),
            may_queue: !patience.is_zero() && client.begins_work(chain),
        };
        let approach = Approach {
            waited_ms: (sent - retry.began).as_millis() as u32,
            has_choice: retry.rounds == 0 && rank + 1 < nodes.len(),
            lacks_authors: client.cluster.0.authors.lacks_some(),
            has_begun: client.has_begun,
            patience_ms: patience.as_millis() as u16,
        };
        let avoid = self.avoid.or((rank > 0).then(|| nodes[0])).filter(|&avoid| avoid != node);
        (Asking { rank, line, attempt: Attempt { approach, is_repeat: false, avoid }, sent }, watch)
    }

    async fn ask(&self, Asking { rank, line, attempt, sent }: Asking<'a>) -> Answered {
        let (node, plan) = (self.nodes[rank], &self.errand.plan);
        if self.is_regional() && plan.bytes_saved.is_some() && !self.is_home(node) {
            Box::pin(self.wait_while_in_hand(rank)).await;
        }
        let outcome = match self.errand.attempt((self.routes.peer(node), line), attempt).await {
            Ok(answers) => {
                let delay = admission_delay(&answers);
                if delay.is_none() && plan.pace == Pace::Quick {
                    self.routes.note_round_trip(node, sent.elapsed());
                }
                match delay.is_some() || self.is_regional() || !self.is_home(node) {
                    true => Box::pin(self.weigh(rank, answers, delay)).await,
                    false => Ok(answers),
                }
            }
            failed => failed,
        };
        outcome.map(|answers| (node, answers)).inspect_err(|error| {
            self.trials.lock()[rank] =
                if is_other_release(error) { Trial::OfOtherRelease } else { Trial::Failed }
        })
    }

    /// Both sides of a partition would save a write, and the other would never hear what became of it.
    async fn wait_while_in_hand(&self, rank: usize) {
        let is_in_hand = |(other, (&id, trial)): (usize, (&NodeId, &Trial))| {
            matches!(trial, Trial::Asked(link) if !link.is_silent()) && (self.is_home(id) || other < rank)
        };
        while self.nodes.iter().zip(&*self.trials.lock()).enumerate().any(is_in_hand) {
            sleep(WATCH).await;
        }
    }

    /// Holds `answers` back while another node may give better ones.
    async fn weigh(&self, rank: usize, answers: Answers, delay: Option<Duration>) -> Result<Answers> {
        let (node, retry, trials) = (self.nodes[rank], self.errand.retry, &self.trials);
        let copies = retry.copies.count();
        // An earlier node may still answer in that time.
        let is_asked = |trial: &Trial| matches!(trial, Trial::Asked(_));
        while delay.is_some_and(|it| retry.began.elapsed() < it) && trials.lock()[..rank].iter().any(is_asked)
        {
            sleep(WATCH).await;
        }
        // Both sides of a partition give up on each other, and the one whose token is taken keeps the client.
        let is_incomplete = answers.replies.iter().any(|reply| matches!(reply, Ok(Reply::Incomplete)));
        let may_answer = |(&node, trial): (&NodeId, &Trial)| match trial {
            _ if !self.is_home(node) => false,
            Trial::Unasked => self.line_to(node).link.current().is_some(),
            Trial::Asked(link) => !link.is_silent(),
            Trial::Failed | Trial::OfOtherRelease => false,
        };
        while is_incomplete && !self.is_home(node) && self.nodes.iter().zip(&*trials.lock()).any(may_answer) {
            sleep(WATCH).await;
        }
        if self.is_regional() {
            self.keep_to_one_side(node).await?;
        }
        retry.copies.unless_overtaken(answers, copies)
    }

    /// With regional placement both sides of a partition answer, and neither could serve a token with packs of both. So if
    /// another region has moved the session's token since the chain was sent, the answer of `node` counts only if it
    /// has those packs too.
    async fn keep_to_one_side(&self, node: NodeId) -> Result<()> {
        let (&Errand { client, chain, .. }, routes) = (&self.errand, self.routes);
        if chain.exact || matches!(chain.calls[..], [Call::Welcome | Call::Status]) {
            return Ok(());
        }
        let region = |id: NodeId| routes.layout.layout.nodes.get(usize::from(id.0)).map(|it| &it.region);
        let (token, last) = (client.session.token.lock().clone(), *client.session.last_node.lock());
        if last.is_some_and(|last| region(last) != region(node)) && !chain.token.packs.covers(&token.packs) {
            let check = async {
                let chain = &Chain { token, exact: false, calls: vec![Call::Authors { grants: Vec::new() }] };
                let (retry, peer) = (&Retry::new(client.timeout), routes.peer(node));
                let errand = Errand { client, chain, plan: client.plan(chain), retry };
                let to = (peer, peer.line(client.key().public(), chain));
                retry.alarm.waking(pin!(errand.attempt(to, Attempt::default()))).await
            };
            Box::pin(check).await?;
        }
        *client.session.last_node.lock() = Some(node);
        Ok(())
    }
}
