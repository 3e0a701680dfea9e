//! Calls about many things that different nodes have.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, OptionFuture, join_all};
use ogv_core::{NodeId, Result};
use ogv_net::{Apart, hedged_by};
use serde::de::DeserializeOwned;

use crate::cluster::message::PeerCall;
use crate::cluster::peers::Peers;
use crate::cluster::topology::Route;

/// Some items' indexes, and one node's answer about them.
pub type Answer<T> = (Vec<usize>, T);

/// The items that went to one node first, and their answers from wherever those came.
pub type Outcome<T> = Answer<Result<Vec<Answer<T>>>>;

/// What to ask about the items with these indexes.
type Ask<'a> = &'a (dyn Fn(&[usize]) -> PeerCall + Sync);

/// The rest of a route, and the items that have it.
type Bound<'a> = (&'a [NodeId], &'a [usize]);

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
        let count = by_node.len();
        let calls = by_node.into_iter().map(move |(next, rest)| async move {
            let mut items = Vec::from_iter(rest.iter().flat_map(|(_, items)| items.iter().copied()));
            items.sort_unstable();
            // That node, and then whoever comes after it for each item.
            let attempts = next.into_iter().flat_map(|next| [Some(next), None]).collect::<Vec<_>>();
            let outcome = hedged_by(attempts, |to| {
                let (items, rest) = (&items, &rest);
                let call = async move {
                    if let Some(to) = to {
                        return Ok(vec![(items.clone(), self.call_timed(to, delay, &ask(items)).await?)]);
                    }
                    all_of(self.scatter_on(rest.clone(), delay, ask).await)
                };
                (call, OptionFuture::from(to.map(|to| self.overdue(to, delay))).map(drop))
            });
            let outcome = outcome.await;
            (items, outcome)
        });
        // When nodes are slow, each of these branches out along the rest of its routes, to hundreds of calls in all.
        Box::pin(join_all(calls.map(|call| Apart::among(count, Box::pin(call)))))
    }
}

/// Every answer of a scatter, or its first failure.
pub fn all_of<T>(outcomes: Vec<Outcome<T>>) -> Result<Vec<Answer<T>>> {
    let answers = outcomes.into_iter().map(|(_, outcome)| outcome).collect::<Result<Vec<_>>>()?;
    Ok(answers.into_iter().flatten().collect())
}
