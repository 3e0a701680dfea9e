//! Answers to clients' calls: here if this node can, and otherwise from another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{Call, Reply, Request, Response, Welcome};
use ogv_core::{Code, OpId, PublicKey, Result, Token, fail};
use ogv_disk::blocking;
use ogv_view::{Moment, Sought};
use tokio::time::{Instant, timeout};

use crate::Node;
use crate::cluster::gossip::Wait;
use crate::read::bounds::page;
use crate::read::gather::Reach;
use crate::requests::limiter::Permit;
use crate::views::live::LiveView;

const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// How often a call may be passed on.
pub(super) const HOPS: u8 = 2;

impl Node {
    /// Answers for a key that the caller has proved.
    pub async fn answer(self: &Arc<Self>, key: PublicKey, request: Request) -> Result<Response> {
        let _permit = self.permit(key, &request.call)?;
        self.answer_after(self.toll.for_call(&request.call), key, request, HOPS).await
    }

    pub(crate) fn permit(&self, key: PublicKey, call: &Call) -> Result<Permit> {
        self.vitals.requests.add(1);
        self.limiter.admit(key, call).inspect_err(|_| self.vitals.overloads.add(1))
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

    pub(super) async fn answer_or_forward(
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
            let (began, latest) = (Instant::now(), self.latest(Wait::Briefly).await);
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

    async fn answer_rarer(
        self: &Arc<Self>,
        live: Arc<LiveView>,
        caller: OpId,
        request: &Request,
    ) -> Result<Response> {
        if matches!(request.call, Call::Latest | Call::Everything) {
            return self.answer_latest(&live, request).await;
        }
        let is_wait = matches!(request.call, Call::Wait);
        if is_wait {
            let known = live.moment(&request.token, true).await?.cut;
            timeout(LONGEST_WAIT, live.until(|cut| !known.covers(cut))).await.ok();
        }
        let moment = live.moment(&request.token, request.exact && !is_wait).await?;
        let reply = self.reply_at(live, caller, request, &moment).await?;
        Ok(Response { token: Token::clone(&moment.token), reply })
    }

    async fn answer_latest(self: &Arc<Self>, live: &Arc<LiveView>, request: &Request) -> Result<Response> {
        let (latest, mut token) = (self.latest(Wait::WhileAlive).await, request.token.clone());
        if matches!(request.call, Call::Everything) {
            latest.require_complete()?;
        }
        if !latest.is_complete {
            // A token with packs from both sides of a cut could be served nowhere until the heal.
            live.reach(&token.packs).await?;
        }
        token.packs.join(&latest.cut);
        token.cluster = self.topology().layout().cluster;
        if live.reach(&token.packs).await.is_ok() {
            token = Token::clone(&live.moment(&token, false).await?.token);
        }
        Ok(Response { token, reply: if latest.is_complete { Reply::Done } else { Reply::Incomplete } })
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
            Call::Submit(_) | Call::Read { .. } | Call::Latest | Call::Everything => {
                unreachable!("answered before a moment is chosen")
            }
            Call::Wait => Reply::Done,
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
