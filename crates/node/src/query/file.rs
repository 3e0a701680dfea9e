//! Reads one file, on the caller's thread if that is quick.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{Reply, Request, Response, Target};
use ogv_core::{Result, Shard, Token, Wanted, fail};
use ogv_view::Effort;
use tokio::sync::SemaphorePermit;
use tokio::time::timeout;

use crate::query::Query;
use crate::views::LiveView;

const LOAD_WAIT: Duration = Duration::from_millis(25);

impl Query {
    pub async fn read(
        &self,
        any: Arc<LiveView>,
        request: &Request,
        target: &Target,
        wanted: &Wanted,
    ) -> Result<Response> {
        let live = self.view_for(any, request, target).await?;
        if live.is_far_from(&request.token.packs) && self.peers.topology().layout().regions().len() > 1 {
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

    /// The view that has the content of `target`, once it has reached the request's token.
    pub async fn view_for(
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

    /// A node that has just started has most files to load. It passes on the reads that it has no time for.
    async fn turn_to_load<'a>(&self, live: &'a LiveView) -> Result<Option<SemaphorePermit<'a>>> {
        if self.peers.topology().layout().regions().len() == 1 {
            return Ok(live.loads.acquire().await.ok());
        }
        match timeout(LOAD_WAIT, live.loads.acquire()).await {
            Ok(turn) => Ok(turn.ok()),
            Err(_) => fail!(Unavailable, "this node is busy loading files; try again, or ask another"),
        }
    }
}
