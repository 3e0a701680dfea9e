//! Merges a cluster's streams into one causal order, as they are downloaded.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ogv_core::{Cut, Pack, Position, Result, StreamId, fail};
use tokio::task::JoinSet;

/// Yields every pack of a cut, each after all that it rests on. It holds two pages of each stream that it
/// is in the middle of: one being used and one on its way.
pub struct CausalPacks<F> {
    fetch: F,
    cut: Cut,
    done: Cut,
    /// Packs to reach. Each waits for those after it.
    goals: Vec<Position>,
    streams: BTreeMap<StreamId, Pages>,
}

#[derive(Default)]
struct Pages {
    ready: VecDeque<Pack>,
    coming: JoinSet<Result<Vec<Pack>>>,
}

impl<F, P> CausalPacks<F>
where
    F: Fn(StreamId, Range<u64>) -> P,
    P: Future<Output = Result<Vec<Pack>>> + Send + 'static,
{
    /// `fetch` gives one or more packs from the start of a range.
    pub fn new(cut: Cut, fetch: F) -> Self {
        let goals = cut.iter().collect();
        Self { fetch, cut, done: Cut::default(), goals, streams: BTreeMap::new() }
    }

    pub async fn next(&mut self) -> Result<Option<Pack>> {
        while let Some(&goal) = self.goals.last() {
            if self.done.contains(goal) {
                self.goals.pop();
                continue;
            }
            self.fill(goal.stream).await?;
            let ready = &mut self.streams.get_mut(&goal.stream).expect("it was just filled").ready;
            let Some(needed) = ready[0].rests_on.iter().find(|&position| !self.done.contains(position))
            else {
                self.done.add(ready[0].position);
                return Ok(ready.pop_front());
            };
            // Each stream is among the goals once for the cut, and at most once for a pack that waits.
            if !self.cut.contains(needed) || self.goals.len() > 2 * self.cut.iter().len() {
                fail!(Corrupt, "a pack rests on {needed:?}, which is outside the cut or rests on it in turn");
            }
            self.goals.push(needed);
        }
        Ok(None)
    }

    async fn fill(&mut self, stream: StreamId) -> Result<()> {
        let pages = self.streams.entry(stream).or_default();
        if !pages.ready.is_empty() {
            return Ok(());
        }
        let wanted = self.done.get(stream) + 1..self.cut.get(stream) + 1;
        let page = match pages.coming.join_next().await {
            Some(page) => page.expect("fetching does not panic")?,
            None => (self.fetch)(stream, wanted.clone()).await?,
        };
        let got = wanted.start..wanted.end.min(wanted.start + page.len() as u64);
        let expected = got.clone().map(|number| Position { stream, number });
        if page.is_empty() || !page.iter().map(|pack| pack.position).eq(expected) {
            fail!(Corrupt, "asked for packs {wanted:?} of stream {stream:?}, a node sent others");
        }
        if got.end < wanted.end {
            pages.coming.spawn((self.fetch)(stream, got.end..wanted.end));
        }
        pages.ready = page.into();
        Ok(())
    }
}
