//! Calls about many things that different nodes have.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, OptionFuture, join_all};
use ogv_core::{NodeId, Result};
use ogv_net::{Apart, hedged_by};
use serde::de::DeserializeOwned;

use crate::cluster::message::PeerCall;
use crate::cluster::peers::{Peers, SLOW_HEDGE_DELAY};
use crate::cluster::topology::Route;

/// Some items' indexes, and one node's answer about them.
pub type Answer<T> = (Vec<usize>, T);

/// The items that went to one node first, and their answers from wherever those came.
pub type Outcome<T> = Answer<Result<Vec<Answer<T>>>>;

/// What to ask about the items with these indexes.
type Ask<'a> = &'a (dyn Fn(&[usize]) -> PeerCall + Sync);

/// The rest of a route, and the items that have it.
type Bound<'a> = (&'a [NodeId], &'a [usize]);

/// Fewer nodes could all be slow by chance.
const MANY_NODES: usize = 4;

/// The calls that are made at once, each to another node.
struct Round {
    asked: usize,
    answered: AtomicUsize,
    delay: Duration,
}

impl Round {
    fn new(asked: usize, delay: Duration) -> Self {
        Self { asked, answered: AtomicUsize::new(0), delay }
    }

    /// A long read that most nodes are late with would be as slow in the next region. Each region deals its shards
    /// differently, so asking there too takes eight nodes' calls to 64, and then to hundreds.
    fn is_slow_anywhere(&self) -> bool {
        self.delay >= SLOW_HEDGE_DELAY
            && self.asked >= MANY_NODES
            && 2 * self.answered.load(Relaxed) < self.asked
    }
}

impl Peers {
    /// Asks about each item along its route, with one call for all that go to the same node next.
    pub async fn scatter<'a, T: DeserializeOwned + Send>(
        &self,
        routes: Vec<&'a Route>,
        delay: Duration,
        ask: Ask<'a>,
    ) -> Vec<Outcome<T>> {
        let mut by_route: BTreeMap<&Route, Vec<usize>> = BTreeMap::new();
        routes
            .into_iter()
            .enumerate()
            .for_each(|(index, route)| by_route.entry(route).or_default().push(index));
        let routes = Vec::from_iter(by_route.keys().map(|route| self.in_order_to_ask(route)));
        let bound = routes.iter().zip(by_route.values()).map(|(route, items)| (&route[..], &items[..]));
        self.scatter_on(bound.collect(), delay, ask).await
    }

    fn scatter_on<'a, T: DeserializeOwned + Send + 'a>(
        &'a self,
        bound: Vec<Bound<'a>>,
        delay: Duration,
        ask: Ask<'a>,
    ) -> BoxFuture<'a, Vec<Outcome<T>>> {
        let mut by_node: BTreeMap<Option<NodeId>, Vec<Bound>> = BTreeMap::new();
        for (route, items) in bound {
            let rest = route.get(1..).unwrap_or_default();
            by_node.entry(route.first().copied()).or_default().push((rest, items));
        }
        Box::pin(async move {
            let round = &Round::new(by_node.len(), delay);
            let calls =
                by_node.into_iter().map(|(next, rest)| Box::pin(self.ask_from(next, rest, round, ask)));
            // Each of these may branch out along the rest of its routes.
            join_all(calls.map(|call| Apart::among(round.asked, call))).await
        })
    }

    /// Asks the `next` node, and then whoever comes after it for each item.
    async fn ask_from<T: DeserializeOwned + Send>(
        &self,
        next: Option<NodeId>,
        rest: Vec<Bound<'_>>,
        round: &Round,
        ask: Ask<'_>,
    ) -> Outcome<T> {
        let (mut items, delay) =
            (Vec::from_iter(rest.iter().flat_map(|(_, items)| items.iter().copied())), round.delay);
        items.sort_unstable();
        let attempts = next.into_iter().flat_map(|next| [Some(next), None]).collect::<Vec<_>>();
        let outcome = hedged_by(attempts, |to| {
            let (items, rest) = (&items, &rest);
            let call = async move {
                if let Some(to) = to {
                    return Ok(vec![(items.clone(), self.call_timed(to, delay, &ask(items)).await?)]);
                }
                all_of(self.scatter_on(rest.clone(), delay, ask).await)
            };
            let overdue = to.map(|to| self.overdue_unless(to, delay, || round.is_slow_anywhere()));
            (call, OptionFuture::from(overdue).map(drop))
        });
        let outcome = outcome.await;
        round.answered.fetch_add(1, Relaxed);
        (items, outcome)
    }
}

/// Every answer of a scatter, or its first failure.
pub fn all_of<T>(outcomes: Vec<Outcome<T>>) -> Result<Vec<Answer<T>>> {
    let answers = outcomes.into_iter().map(|(_, outcome)| outcome).collect::<Result<Vec<_>>>()?;
    Ok(answers.into_iter().flatten().collect())
}

#[test]
fn a_long_read_is_taken_to_be_slow_anywhere_only_while_most_of_many_nodes_are_late() {
    let is_slow = |asked, answered: usize, delay| {
        Round { answered: answered.into(), ..Round::new(asked, delay) }.is_slow_anywhere()
    };
    let long = |(asked, answered)| is_slow(asked, answered, SLOW_HEDGE_DELAY);
    assert_eq!([(8, 0), (8, 3), (8, 4), (8, 7), (3, 0)].map(long), [true, true, false, false, false]);
    assert!(!is_slow(8, 0, ogv_net::HEDGE_DELAY));
}
