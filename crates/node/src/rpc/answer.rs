//! Answers to clients' calls: here if this node can, and otherwise from another.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{Call, Reply, Request, Response, Welcome};
use ogv_core::{Code, OpId, PublicKey, Result, SignedLayout, Token, fail};
use tokio::time::timeout;

use crate::feed::Wait;
use crate::rpc::Service;
use crate::scheduler::Permit;
use crate::views::LiveView;

const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// How often a call may be passed on.
pub(super) const HOPS: u8 = 2;

impl Service {
    /// Answers for a key that the caller has proved.
    pub async fn answer(&self, key: PublicKey, request: Request) -> Result<Response> {
        let _permit = self.permit(key, &request.call)?;
        self.answer_after(self.scheduler.toll.for_call(&request.call), key, request, HOPS).await
    }

    pub fn permit(&self, key: PublicKey, call: &Call) -> Result<Permit> {
        self.vitals.requests.add(1);
        self.scheduler.limiter.admit(key, call).inspect_err(|_| self.vitals.overloads.add(1))
    }

    pub async fn answer_for_peer(&self, key: PublicKey, request: Request, hops: u8) -> Result<Response> {
        let _permit = self.permit(key, &request.call)?;
        self.answer_or_forward(key, request, hops).await
    }

    pub(super) async fn answer_or_forward(
        &self,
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

    async fn answer_here(&self, key: PublicKey, request: &Request) -> Result<Response> {
        let live = self.views.any()?;
        let caller = self.keys.authenticate(&live, key).await?;
        self.query.check_token(&request.token)?;
        match &request.call {
            Call::Submit(submissions) => self.admission.submit(&live, submissions, &request.token).await,
            Call::Read { target, wanted } => self.query.read(live, request, target, wanted).await,
            _ => Box::pin(self.answer_rarer(live, caller, request)).await,
        }
    }

    async fn answer_rarer(&self, live: Arc<LiveView>, caller: OpId, request: &Request) -> Result<Response> {
        if matches!(request.call, Call::Latest | Call::Everything) {
            return self.answer_latest(&live, request).await;
        }
        let is_wait = matches!(request.call, Call::Wait);
        if is_wait {
            let known = live.moment(&request.token, true).await?.cut;
            timeout(LONGEST_WAIT, live.until(|cut| !known.covers(cut))).await.ok();
        }
        let moment = live.moment(&request.token, request.exact && !is_wait).await?;
        let reply = match &request.call {
            Call::Wait => Reply::Done,
            Call::Status => Reply::Status(self.status.of_cluster().await),
            Call::Welcome => {
                let caller =
                    live.view.catalog().author(caller).expect("the caller's grant is in the catalog");
                let layout = SignedLayout::clone(&self.membership.layout());
                Reply::Welcome(Box::new(Welcome { layout, node: self.peers.me, caller }))
            }
            Call::SetLayout(layout) => self.set_layout(&live, caller, layout).await.map(|()| Reply::Done)?,
            _ => self.query.reply_at(live, request, &moment).await?,
        };
        Ok(Response { token: Token::clone(&moment.token), reply })
    }

    async fn answer_latest(&self, live: &Arc<LiveView>, request: &Request) -> Result<Response> {
        let (latest, mut token) = (self.feeds.latest(Wait::WhileAlive).await, request.token.clone());
        if matches!(request.call, Call::Everything) {
            latest.require_complete()?;
        }
        if !latest.is_complete {
            // A token with packs from both sides of a cut could be served nowhere until the heal.
            live.reach(&token.packs).await?;
        }
        token.packs.join(&latest.cut);
        token.cluster = self.peers.topology().layout().cluster;
        if live.reach(&token.packs).await.is_ok() {
            token = Token::clone(&live.moment(&token, false).await?.token);
        }
        Ok(Response { token, reply: if latest.is_complete { Reply::Done } else { Reply::Incomplete } })
    }

    async fn set_layout(&self, live: &LiveView, caller: OpId, layout: &SignedLayout) -> Result<()> {
        let signer = live.view.catalog().caller(layout.key)?;
        let is_admin = |id| live.view.catalog().author(id).is_some_and(|it| it.grant.admin);
        if !is_admin(caller) || !is_admin(signer) {
            fail!(Forbidden, "only an admin may change the layout");
        }
        self.feeds.latest(Wait::Briefly).await;
        self.membership.set_layout(layout.clone()).await
    }
}
