//! The cut that a time names. Stamps are by the authors' clocks, and a pack rests on all that was saved before it, so
//! an operation that was saved late would bring later work with it.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, future, stream};
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use ogv_core::api::{Filter, LogFilter, OpKind, Summary};
use ogv_core::{Position, Result, Token, fail};

use crate::{Snapshot, Stream};

/// The operations whose packs make up a cut at a time. Each pack rests on all that is a second older.
const JUST_BEFORE: usize = 256;
/// An operation that is saved at once may rest on others that were signed so many milliseconds after it.
const IN_FLIGHT: u64 = 1000;

/// For an operation that is stamped after `time`. If its pack is not, that stamp is wrong.
fn is_work_after(op: &Summary, time: u64) -> bool {
    op.listed.time > time && matches!(op.kind, OpKind::Edits | OpKind::Decision | OpKind::Publish)
}

/// The nodes' clocks may have passed `time`, been set back, and come to it again. Nothing tells which of the two was right.
/// `packs` are those of `newest` that the first would give.
fn check_came_once(newest: &[Summary], packs: &[Position], time: u64) -> Result<()> {
    let is_of_second = |op: &&Summary| {
        op.vouched.is_none() && (1..=time).contains(&op.listed.set_back) && !packs.contains(&op.position)
    };
    match newest.iter().find(is_of_second) {
        Some(op) => fail!(
            Ambiguous, "that time came twice, as the cluster's clocks were set back";
            "give an operation or a token; by the clocks since, the last operation before that time was {}", op.id.short()
        ),
        None => Ok(()),
    }
}

/// The stamp of a time with its zone, or of an age at `now`.
pub(crate) fn stamp_of(text: &str, now: u64) -> Result<u64> {
    let time = text.parse::<Timestamp>().or_else(|_| {
        let now = Timestamp::from_millisecond(now as i64)?.to_zoned(TimeZone::UTC);
        now.checked_sub(text.parse::<Span>()?.abs()).map(|then| then.timestamp())
    });
    match time {
        Ok(time) => Ok(time.as_millisecond().max(0) as u64),
        Err(_) => {
            fail!(Malformed, "{text:?} is no time"; "write an age as 10m, or a time as 2026-01-31T12:00Z")
        }
    }
}

impl Snapshot {
    /// The last packs of the cut at `time`. This client reads at one cut.
    pub(crate) async fn packs_by(&self, time: u64) -> Result<Vec<Position>> {
        // With the steps that end claims.
        let log = self.by_date(0..time.saturating_add(1));
        let mut batches =
            log.try_filter(|op| future::ready(op.kind != OpKind::Genesis)).try_chunks(JUST_BEFORE);
        let (mut packs, mut has_imports) = (Vec::new(), false);
        while packs.is_empty()
            && let Some(newest) = batches.try_next().await.map_err(|failed| failed.1)?
        {
            has_imports |= newest.iter().any(|op| op.vouched.is_some());
            let first = newest.iter().find(|op| !op.kind.is_step()).unwrap_or(&newest[0]);
            let last = self.counts_from(first.id).await?;
            // An import's stamps are old, though it rests on all that was there when it was made.
            packs = match first.vouched {
                Some(_) => {
                    // A branch's commits come after all that its base had at the merge. Only a wrong clock is beyond now.
                    let later = self.at_packs(&[last]).by_date(time.saturating_add(1)..self.cluster().now());
                    let later =
                        later.try_filter(|op| future::ready(op.vouched.is_some())).map_ok(|op| op.position);
                    let imported = newest.iter().filter(|op| op.vouched.is_some()).map(|op| op.position);
                    match &later.try_collect::<Vec<_>>().await?[..] {
                        [] => vec![last],
                        later => self.without(later, &Vec::from_iter(BTreeSet::from_iter(imported))).await?,
                    }
                }
                None => {
                    let later =
                        self.first_after(time.saturating_add(IN_FLIGHT), |op| op.vouched.is_none()).await?;
                    let native = newest.iter().filter(|op| op.vouched.is_none()).map(|op| op.position);
                    let packs = self
                        .without(&later, &Vec::from_iter(BTreeSet::from_iter(native.chain([last]))))
                        .await?;
                    check_came_once(&newest, &packs, time).map(|()| packs)?
                }
            };
        }
        if has_imports {
            packs.extend(self.before_later_work(time).await?);
        }
        Ok(packs)
    }

    /// The packs of some of the earliest work after `time` that passes `is_wanted`, newest first.
    async fn first_after(&self, time: u64, is_wanted: fn(&Summary) -> bool) -> Result<Vec<Position>> {
        let (mut start, mut width) = (time.saturating_add(1), IN_FLIGHT);
        let horizon = self.horizon();
        while start < horizon {
            let end = horizon.min(start.saturating_add(width));
            let log = self.by_date(start..end).take(16 * JUST_BEFORE);
            let found = log
                .try_filter(|op| future::ready(is_work_after(op, time) && is_wanted(op)))
                .map_ok(|op| op.position);
            if let found @ [_, ..] = &found.try_collect::<Vec<_>>().await?[..] {
                return Ok(found.to_vec());
            }
            (start, width) = (end, 4 * width);
        }
        Ok(Vec::new())
    }

    /// Only a wrong clock gives a stamp from here on, and that says nothing of what rests on it.
    fn horizon(&self) -> u64 {
        self.cluster().now().saturating_add(IN_FLIGHT)
    }

    fn by_date(&self, dates: Range<u64>) -> Stream<Summary> {
        let pages =
            self.log_pages(LogFilter { stamps: Some(dates), by_date: true, ..LogFilter::default() }, None);
        pages.map_ok(|page| stream::iter(page.items).map(Ok)).try_flatten().boxed()
    }

    /// The last packs of all that `pack` rests on.
    pub(crate) async fn packs_before(&self, pack: Position) -> Result<Vec<Position>> {
        let mut packs = Vec::from_iter(self.at_packs(&[pack]).cut().await?.0.iter());
        packs.iter_mut().filter(|it| **it == pack).for_each(|it| it.number -= 1);
        Ok(packs)
    }

    pub(crate) fn at_packs(&self, packs: &[Position]) -> Snapshot {
        self.at(Token { cluster: self.token().cluster, packs: packs.iter().copied().collect() })
    }

    /// Those of `packs` that rest on none of `later`.
    async fn without(&self, later: &[Position], packs: &[Position]) -> Result<Vec<Position>> {
        let cut = self.at_packs(packs).cut().await?.0;
        match packs.split_at(packs.len() / 2) {
            _ if !later.iter().any(|&pack| cut.contains(pack)) => Ok(packs.to_vec()),
            ([], _) => Ok(Vec::new()),
            (one, other) => {
                let [one, other] = [one, other].map(|half| Box::pin(self.without(later, half)));
                futures::try_join!(one, other).map(|(one, other)| [one, other].concat())
            }
        }
    }

    /// All that was saved before the first work after `time`, if none of that is later still. A rebased commit is older
    /// than those that it rests on, so the newest stamp need not be the last.
    async fn before_later_work(&self, time: u64) -> Result<Vec<Position>> {
        let Some(&first) = self.first_after(time, |_| true).await?.last() else {
            return Ok(self.token().packs.iter().collect());
        };
        let (packs, after) = (self.packs_before(first).await?, time + 1..self.horizon());
        let log = self.at_packs(&packs).log(Filter { stamps: Some(after), ..Filter::default() });
        let has_later = log.try_any(|op| future::ready(is_work_after(&op, time))).await?;
        Ok(if has_later { Vec::new() } else { packs })
    }
}
