//! Gives each read to the part that answers it.

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::api::{Call, Reply, Request};
use ogv_core::{OpId, Result, Token, fail};
use ogv_disk::blocking;
use ogv_view::{Moment, Sought};

use crate::query::Query;
use crate::query::bounds::page;
use crate::query::gather::Reach;
use crate::views::LiveView;

impl Query {
    pub fn check_token(&self, token: &Token) -> Result<()> {
        if *token != Token::default() && token.cluster != self.peers.topology().layout().cluster {
            fail!(ForeignToken, "the token is from another cluster; leave it out, or use a tag");
        }
        Ok(())
    }

    pub async fn reply_at(&self, live: Arc<LiveView>, request: &Request, moment: &Moment) -> Result<Reply> {
        let at = moment.clone();
        let author = |id: OpId| live.view.catalog().author(id);
        Ok(match request.call.clone() {
            Call::Submit(_)
            | Call::Save(_)
            | Call::Read { .. }
            | Call::Latest
            | Call::Everything
            | Call::Wait
            | Call::Status
            | Call::Welcome
            | Call::SetLayout(_) => {
                unreachable!("`rpc` gives these to other parts")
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
        })
    }
}
