//! Fills the gaps of a mailbox for one author, from the notices that views have kept.

use std::collections::BTreeMap;

use ogv_core::api::{Notice, Subscription};
use ogv_core::{Cut, NodeId, OpId, Result, Shard, ShardSet, Token, fail};
use ogv_view::{Making, Own};
use serde::{Deserialize, Serialize};

use crate::cluster::{Ask, PeerCall, Route, SLOW_HEDGE_DELAY};
use crate::mail::{Mail, tells_news};
use crate::query::Query;

/// An author who has missed more at one view has them worked out, which goes by pages.
const MOST_RECALLED: usize = 4096;

#[derive(Serialize, Deserialize)]
pub struct Recalled {
    by: NodeId,
    /// The shards for which this view cannot answer. It gives no notices of those.
    lacking: ShardSet,
    /// Oldest first.
    notices: Vec<Notice>,
    /// A cut that has their causes.
    causes: Cut,
}

impl Query {
    /// Asks for each missed shard at its views in turn, in any region. Those that none has stay missed, and the watcher
    /// has them worked out, which replays its files there.
    pub(super) async fn fill_gap(
        &self,
        mail: &mut Mail,
        author: OpId,
        Subscription { cursor, began, .. }: &Subscription,
    ) {
        self.vitals.watch_gaps.add(1);
        let (topology, mut until) = (self.peers.topology(), cursor.since.clone());
        until.packs.join(&mail.causes);
        let mut routes = BTreeMap::from_iter(mail.missed.iter().map(|it| (it, topology.serving(it).clone())));
        while !routes.is_empty() {
            let sought = Vec::from_iter(routes.keys().copied());
            let shards_of = |items: &[usize]| ShardSet::from_iter(items.iter().map(|&at| sought[at]));
            let ask = |items: &[usize]| {
                let (since, began) = (cursor.since.clone(), began.clone());
                PeerCall::Ask(until.clone(), Ask::Recall { author, since, began, shards: shards_of(items) })
            };
            let outcomes = self.peers.scatter(routes.values().collect(), SLOW_HEDGE_DELAY, &ask).await;
            let asked = std::mem::take(&mut routes);
            for (items, answer) in outcomes.into_iter().flat_map(|(_, answers)| answers).flatten() {
                let Recalled { by, lacking, notices, causes } = answer;
                let filled = shards_of(&items).without(&lacking);
                mail.notices.retain(|notice| !filled.contains(Shard::of_file(notice.file)));
                mail.notices.extend(notices);
                mail.causes.join(&causes);
                mail.missed = mail.missed.without(&filled);
                let others =
                    |shard| (shard, Route::from_iter(asked[&shard].iter().copied().filter(|&it| it != by)));
                routes.extend(lacking.iter().map(others).filter(|(_, route)| !route.is_empty()));
            }
        }
        self.vitals.watch_gaps_left.add((mail.missed != ShardSet::default()).into());
    }

    /// An author's notices of what has happened from one cut to another. As in a mailbox, some may be repeats.
    pub(super) async fn recall_here(
        &self,
        author: OpId,
        shards: ShardSet,
        began: Option<Token>,
        cuts: [&Token; 2],
    ) -> Result<Recalled> {
        let live = self.views.covering(shards)?;
        let (since, until) = (live.snapshot(cuts[0], true).await?, live.snapshot(cuts[1], true).await?);
        live.make_notices_by(&until).await?;
        let Own { mut notices, unborn, dropped } =
            live.watch(live.view.notices_for(&since, shards, author, MOST_RECALLED))?;
        if !live.is_ready() {
            fail!(Unavailable, "this node's view has closed"; "ask another node");
        }
        let too_many = if notices.len() == MOST_RECALLED { shards } else { ShardSet::default() };
        notices.retain(|(_, making)| !making.is_after(&until));
        let is_repeat =
            |it: &Making| began.iter().flat_map(|began| live.view.at(began)).any(|at| it.is_after(&at));
        let unsure = notices.iter().filter(|(_, it)| !tells_news(&live, it, &since) && !is_repeat(it));
        let unsure = unsure.map(|(notice, _)| Shard::of_file(notice.file)).collect();
        let (vitals, mut lacking, mut causes) = (&self.vitals, ShardSet::default(), Cut::default());
        for (shards, count) in [
            (unborn, &vitals.recalls_before_start),
            (dropped, &vitals.recalls_forgotten),
            (unsure, &vitals.recalls_unsure),
            (too_many, &vitals.recalls_too_many),
        ] {
            count.add((shards != ShardSet::default()).into());
            lacking = lacking.union(&shards);
        }
        notices.retain(|(notice, _)| !lacking.contains(Shard::of_file(notice.file)));
        notices.iter().for_each(|(_, making)| causes.join(&making.cut.packs));
        Ok(Recalled {
            by: self.peers.me,
            lacking,
            notices: notices.into_iter().map(|it| it.0).collect(),
            causes,
        })
    }
}
