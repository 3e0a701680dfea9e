//! An author's changes around one of theirs, from the views of that author's grants. As a rule that is just this one.

use ogv_core::api::{Around, Maker};
use ogv_core::{OpId, Result, Token};
use ogv_net::HEDGE_DELAY;
use ogv_view::Nearby;

use crate::cluster::Ask;
use crate::query::Query;
use crate::views::LiveView;

impl Query {
    pub async fn around(&self, live: &LiveView, around: &Around, token: &Token) -> Result<Vec<OpId>> {
        let makers = match &around.maker {
            Maker::Grant(grant) => {
                let grants = live.view.catalog().of_same_key(*grant);
                live.watch(grants)?.into_iter().map(Maker::Grant).collect()
            }
            vouched => vec![vouched.clone()],
        };
        let ask =
            |items: &[usize]| Ask::Around(items.iter().map(|&at| makers[at].clone()).collect(), around.stamp);
        let found =
            self.ask_each::<Vec<Nearby>>(makers.iter().map(Maker::shard), token, HEDGE_DELAY, ask).await?;
        Ok(Nearby::nearest(found.into_iter().flat_map(|it| it.1).collect(), around))
    }

    pub(super) async fn around_here(
        &self,
        makers: Vec<Maker>,
        stamp: u64,
        token: &Token,
    ) -> Result<Vec<Nearby>> {
        let live = self.views.covering(makers.iter().map(Maker::shard).collect())?;
        let snapshot = live.snapshot(token, true).await?;
        live.slowly(move |view| view.around(&makers, stamp, &snapshot)).await
    }
}
