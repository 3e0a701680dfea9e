//! Answers to clients' calls: here if this node can, and otherwise from another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{Call, Reply, Request, Response, Target, Welcome};
use ogv_core::{Code, Error, NodeId, OpId, PublicKey, Result, Shard, Token, Wanted, fail};
use ogv_disk::blocking;
use ogv_net::HEDGE_DELAY;
use ogv_view::{Effort, Moment, Sought};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout};

use crate::Node;
use crate::follow::LiveView;
use crate::gather::Reach;
use crate::limiter::Permit;
use crate::peers::PeerCall;

/// The most items in a page, whatever limit is asked for.
const PAGE: u32 = 20_000;
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const LOAD_WAIT: Duration = Duration::from_millis(25);
/// How many other nodes are tried for a call that this one cannot answer.
const FORWARDS: usize = 4;
/// The silence after which a call that may take long anywhere is also sent elsewhere.
pub const SLOW_HEDGE_DELAY: Duration = Duration::from_secs(2);

pub fn page(limit: u32) -> usize {
    limit.clamp(1, PAGE) as usize
}

impl Node {
    /// Answers for a key that the caller has proved.
    pub async fn answer(self: &Arc<Self>, key: PublicKey, request: Request) -> Result<Response> {
        let _permit = self.permit(key, &request.call)?;
        self.answer_after(self.toll.for_call(&request.call), key, request).await
    }

    pub(crate) fn permit(&self, key: PublicKey, call: &Call) -> Result<Permit> {
        self.vitals.requests.add(1);
        self.limiter.admit(key, call).inspect_err(|_| self.vitals.overloads.add(1))
    }

    pub(crate) async fn answer_admitted(
        self: &Arc<Self>,
        key: PublicKey,
        request: Request,
    ) -> Result<Response> {
        self.answer_or_forward(key, request, 2).await
    }

    pub(crate) async fn answer_for_peer(
        self: &Arc<Self>,
        key: PublicKey,
        request: Request,
        hops: u8,
    ) -> Result<Response> {
        let _permit = self.permit(key, &request.call)?;
        self.answer_or_forward(key, request, hops).await
    }

    async fn answer_or_forward(
        self: &Arc<Self>,
        key: PublicKey,
        request: Request,
        hops: u8,
    ) -> Result<Response> {
        match self.answer_here(key, &request).await {
            Err(error) if hops > 0 && matches!(error.code, Code::Unavailable | Code::Behind) => {
                Box::pin(self.forward(key, request, hops, error)).await
            }
            answer => answer,
        }
    }

    async fn forward(
        self: &Arc<Self>,
        key: PublicKey,
        request: Request,
        hops: u8,
        own: Error,
    ) -> Result<Response> {
        let (route, is_aimed) = self.route_for(&request);
        let route: Vec<NodeId> = route.into_iter().filter(|&id| id != self.id).take(FORWARDS).collect();
        let is_quick = matches!(
            request.call,
            Call::Read { .. } | Call::Submit(_) | Call::Welcome | Call::Authors { .. }
        );
        let hops = if is_aimed { 0 } else { hops - 1 };
        let delay = if is_quick { HEDGE_DELAY } else { SLOW_HEDGE_DELAY };
        self.vitals.forwards.add(1);
        let mut answer: Result<Response> =
            self.call_any(&route, delay, &PeerCall::Answer { key, request, hops }).await;
        match &mut answer {
            Ok(Response { reply: Reply::Welcome(welcome), .. }) => welcome.node = self.id,
            Err(error) if error.code == Code::Unavailable => *error = own,
            _ => {}
        }
        answer
    }

    /// Who else may answer, and whether they can do so without passing it on.
    fn route_for(&self, request: &Request) -> (Vec<NodeId>, bool) {
        let topology = self.topology();
        let nearest = topology.nearest.iter().copied();
        let file = |target: &Target| match target {
            Target::File(file) => Ok(*file),
            Target::Path(_) => {
                let view = &self.views.any()?.view;
                view.resolve(target, &if request.exact { view.at(&request.token)? } else { view.now()? })
            }
        };
        match &request.call {
            Call::Read { target, .. } | Call::History { target, .. } => match file(target) {
                Ok(file) => (topology.serving(Shard::of_file(file)).to_vec(), true),
                Err(_) => (nearest.collect(), false),
            },
            Call::Scan { stream, .. } | Call::Packs { stream, .. } => {
                (topology.holding_stream(*stream).map_or(Vec::new(), |route| route.to_vec()), true)
            }
            Call::Submit(_) => (nearest.filter(|&id| topology.layout().takes_writes(id)).collect(), true),
            Call::OwnDigest => (nearest.filter(|&id| topology.is_near(id)).collect(), true),
            _ => (nearest.collect(), true),
        }
    }

    async fn answer_here(self: &Arc<Self>, key: PublicKey, request: &Request) -> Result<Response> {
        let live = self.views.any()?;
        let caller = self.authenticate(&live, key).await?;
        self.check_token(&request.token)?;
        match &request.call {
            Call::Submit(submissions) => self.submit(&live, submissions, &request.token).await,
            Call::Read { target, wanted } => self.read(live, request, target, wanted).await,
            _ => Box::pin(self.answer_rarer(live, caller, request)).await,
        }
    }

    pub(crate) fn check_token(&self, token: &Token) -> Result<()> {
        if *token != Token::default() && token.cluster != self.topology().layout().cluster {
            fail!(ForeignToken, "the token is from another cluster; leave it out, or use a tag");
        }
        Ok(())
    }

    /// The grant that `key` acts under.
    async fn authenticate(self: &Arc<Self>, live: &LiveView, key: PublicKey) -> Result<OpId> {
        let caller = live.view.catalog().caller(key);
        if caller.as_ref().is_err_and(|error| error.code == Code::UnknownKey) {
            Box::pin(self.learn_keys(live, || live.view.catalog().caller(key).is_ok())).await?;
            return live.view.catalog().caller(key);
        }
        caller
    }

    /// A key may have been granted a moment ago in another region. All who wait share one round of asking.
    /// Fails, retryably, if the wanted grant is still unknown and could be where this node cannot see.
    pub(crate) async fn learn_keys(
        self: &Arc<Self>,
        live: &LiveView,
        is_known: impl Fn() -> bool,
    ) -> Result<()> {
        let arrived = Instant::now();
        let mut asked = self.asked_for_keys.lock().await;
        if asked.is_none_or(|(began, _)| began <= arrived) {
            let (began, latest) = (Instant::now(), self.latest().await);
            *asked = Some((began, live.reach(&latest.cut).await.is_ok() && latest.is_complete));
        }
        if !asked.is_some_and(|(_, heard_all)| heard_all) && !is_known() {
            fail!(
                Unavailable,
                "this node knows no grant of the key, and cannot reach every replica group to be sure; try again"
            );
        }
        Ok(())
    }

    /// The view that has the content of `target`, once it has reached the request's token.
    async fn view_for(
        &self,
        any: Arc<LiveView>,
        request: &Request,
        target: &Target,
    ) -> Result<Arc<LiveView>> {
        let file = match target {
            Target::File(file) => *file,
            Target::Path(_) if self.views.is_alone() => return Ok(any),
            Target::Path(_) => {
                let moment = any.moment(&request.token, request.exact).await?;
                any.watch(any.view.resolve(target, &moment))?
            }
        };
        self.views.serving(Shard::of_file(file))
    }

    async fn read(
        &self,
        any: Arc<LiveView>,
        request: &Request,
        target: &Target,
        wanted: &Wanted,
    ) -> Result<Response> {
        let live = self.view_for(any, request, target).await?;
        if live.is_far_from(&request.token.packs) && self.topology().layout().regions().len() > 1 {
            fail!(Behind, "this node has a backlog to apply; try again, or ask another");
        }
        live.reach(&request.token.packs).await?;
        let moment = live.watch(request.exact.then(|| live.view.at(&request.token)).transpose())?;
        let mut read = live.watch(live.view.read(target, wanted, moment.as_ref(), Effort::Quick))?;
        if read.is_none() {
            let _turn = live.turn_for(target, wanted).await?;
            let _load = if live.view.is_cold(target) { self.turn_to_load(&live).await? } else { None };
            let (target, wanted) = (target.clone(), wanted.clone());
            read =
                live.slowly(move |view| view.read(&target, &wanted, moment.as_ref(), Effort::Full)).await?;
        }
        let (moment, view) = read.expect("a full effort does not give up");
        self.vitals.reads.add(1);
        Ok(Response { token: Token::clone(&moment.token), reply: Reply::Read(Box::new(view)) })
    }

    /// A node that has just started has most files to load. It passes on the reads that it has no time for.
    async fn turn_to_load<'a>(&self, live: &'a LiveView) -> Result<Option<SemaphorePermit<'a>>> {
        if self.topology().layout().regions().len() == 1 {
            return Ok(live.loads.acquire().await.ok());
        }
        match timeout(LOAD_WAIT, live.loads.acquire()).await {
            Ok(turn) => Ok(turn.ok()),
            Err(_) => fail!(Unavailable, "this node is busy loading files; try again, or ask another"),
        }
    }

    async fn answer_rarer(
        self: &Arc<Self>,
        live: Arc<LiveView>,
        caller: OpId,
        request: &Request,
    ) -> Result<Response> {
        let mut token = request.token.clone();
        match &request.call {
            Call::Latest | Call::Everything => {
                let latest = self.latest().await;
                if matches!(request.call, Call::Everything) {
                    latest.require_complete()?;
                }
                token.packs.join(&latest.cut);
                if live.reach(&token.packs).await.is_err() {
                    token.cluster = self.topology().layout().cluster;
                    return Ok(Response { token, reply: Reply::Done });
                }
            }
            Call::Wait => {
                let known = live.moment(&token, true).await?.cut;
                timeout(LONGEST_WAIT, live.until(|cut| !known.covers(cut))).await.ok();
            }
            _ => {}
        }
        let exact = request.exact && !matches!(request.call, Call::Latest | Call::Everything | Call::Wait);
        let moment = live.moment(&token, exact).await?;
        let reply = self.reply_at(live, caller, request, &moment).await?;
        Ok(Response { token: Token::clone(&moment.token), reply })
    }

    async fn reply_at(
        self: &Arc<Self>,
        live: Arc<LiveView>,
        caller: OpId,
        request: &Request,
        moment: &Moment,
    ) -> Result<Reply> {
        let at = moment.clone();
        let author = |id: OpId| live.view.catalog().author(id);
        Ok(match request.call.clone() {
            Call::Status => Reply::Status(self.cluster_status().await),
            Call::Submit(_) | Call::Read { .. } => unreachable!("answered before a moment is chosen"),
            Call::Latest | Call::Everything | Call::Wait => Reply::Done,
            Call::Welcome => {
                let caller = author(caller).expect("the caller's grant is in the catalog");
                Reply::Welcome(Box::new(Welcome { layout: (*self.layout()).clone(), node: self.id, caller }))
            }
            Call::Cut => Reply::Cut((*moment.cut).clone()),
            Call::Authors { grants: ids } => {
                Reply::Authors(BTreeSet::from_iter(ids).into_iter().filter_map(author).collect())
            }
            Call::Grants { after } => {
                Reply::Grants(blocking(move || live.view.catalog().authors(after, page(u32::MAX))).await)
            }
            Call::Tags { name, after } => {
                Reply::Tags(live.view.catalog().tags(name.as_deref(), after, page(1000), moment))
            }
            Call::List { scope, recursive, after, limit } => {
                let _turn = if recursive { Some(self.checking_out.acquire().await) } else { None };
                Reply::List(
                    live.slowly(move |view| view.list(&scope, recursive, after.as_ref(), page(limit), &at))
                        .await?,
                )
            }
            Call::Contents { files } => Reply::Contents(self.contents(&files, moment).await?),
            Call::Changed { since, scope, after, limit } => {
                self.check_token(&since)?;
                Reply::Changed(self.changed(since, scope, after, limit, moment).await?)
            }
            Call::Conflicts { scope, author, after, limit } => Reply::Conflicts(
                self.conflicts(Sought { scope, author, after, limit, exact: true }, moment).await?,
            ),
            Call::Contested { scope, author, after, limit } => Reply::Conflicts(
                self.conflicts(Sought { scope, author, after, limit, exact: false }, moment).await?,
            ),
            Call::Digest => Reply::Digest(self.digest(Reach::Anywhere, moment).await?),
            Call::OwnDigest => Reply::Digest(self.digest(Reach::OwnRegion, moment).await?),
            Call::History { target, skip, limit } => {
                let owner = self.view_for(live, request, &target).await?;
                Reply::History(self.history(&owner, target, skip, limit, &moment.token).await?)
            }
            Call::Scan { stream, packs, filter, limit } => {
                self.scan(&live, stream, packs, filter, limit, moment).await?
            }
            Call::Operations { ids } => Reply::Operations(self.operations(&ids, moment).await?),
            Call::Find { prefix } => Reply::Find(self.find(&prefix, moment).await?),
            Call::Packs { stream, packs } => Reply::Packs(self.packs(stream, packs, moment).await?),
            Call::SetLayout(layout) => {
                let signer = live.view.catalog().caller(layout.key)?;
                if ![caller, signer].into_iter().all(|id| author(id).is_some_and(|it| it.grant.admin)) {
                    fail!(Forbidden, "only an admin may change the layout");
                }
                self.set_layout(*layout).await?;
                Reply::Done
            }
        })
    }
}
