//! Gives the log of a tag on a Git branch the commits that Git gives it.
//!
//! An import shows such a tag's tree only after the branch's merge, so its cut holds commits that are not among the
//! tag's ancestors. The operation that ends the cut lists those by their numbers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, future};
use ogv_core::Result;
use ogv_core::api::{LogFilter, Summary};

use crate::{Snapshot, Stream};

/// Ranges of the numbers of imported commits.
#[derive(Clone, Default)]
struct Lacked(Vec<RangeInclusive<u64>>);

impl Lacked {
    fn has(&self, op: &Summary) -> bool {
        number(op).is_some_and(|number| self.0.iter().any(|range| range.contains(&number)))
    }
}

fn number(op: &Summary) -> Option<u64> {
    op.labels.get("git.number").filter(|_| op.vouched.is_some())?.parse().ok()
}

impl Snapshot {
    /// As [`Snapshot::indexed`], by Git's ancestry where this client's cut, or the filter's, is that of such a tag.
    pub(crate) async fn indexed_by_ancestry(&self, filter: LogFilter) -> Result<Stream<Summary>> {
        let start = filter.since.clone().map(|since| self.at(since));
        let (own, earlier) =
            futures::join!(self.lacked(), OptionFuture::from(start.as_ref().map(Snapshot::lacked)));
        let (own, earlier, mut log) =
            (own?, earlier.transpose()?.unwrap_or_default(), self.indexed(filter.clone()));
        if let Some((start, first)) = start.zip(earlier.0.iter().map(|range| *range.start()).min()) {
            let (cut, older) = (self.cut().await?.0, start.indexed(LogFilter { since: None, ..filter }));
            let older = older.try_take_while(move |op| future::ok(number(op).is_none_or(|it| it >= first)));
            log = log
                .chain(
                    older.try_filter(move |op| future::ready(earlier.has(op) && cut.contains(op.position))),
                )
                .boxed();
        }
        Ok(log.try_filter(move |op| future::ready(!own.has(op))).boxed())
    }

    /// Whether the tree is that of such a tag, or is on its way there or back.
    pub(crate) async fn is_on_a_visit(&self) -> Result<bool> {
        let labels = BTreeMap::from([("git.import".into(), "1".into())]);
        let imported = self.indexed(LogFilter { labels, ..LogFilter::default() });
        let last = imported.try_filter(|op| future::ready(op.vouched.is_some())).try_next().await?;
        Ok(last.is_some_and(|op| op.labels.get("git.visit").is_some_and(|step| step != "back")))
    }

    async fn lacked(&self) -> Result<Lacked> {
        let labels = BTreeMap::from([("git.visit".into(), "there".into())]);
        let visit = self.indexed(LogFilter { labels, ..LogFilter::default() }).try_next().await?;
        let ends_the_cut =
            |op: &Summary| op.vouched.is_some() && self.token().packs.iter().any(|end| end == op.position);
        let labels = visit.filter(ends_the_cut).into_iter().flat_map(|op| op.labels);
        let lists =
            Vec::from_iter(labels.filter(|(key, _)| key.starts_with("git.lacks")).map(|(_, list)| list));
        let range = |text: &str| {
            let (first, last) = text.split_once('-')?;
            Some(first.parse().ok()?..=last.parse().ok()?)
        };
        Ok(Lacked(lists.iter().flat_map(|list| list.split(' ')).filter_map(range).collect()))
    }
}
