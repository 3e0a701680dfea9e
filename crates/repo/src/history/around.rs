//! The changes that an author has made just before and just after one of theirs.

use std::collections::BTreeSet;
use std::ops::Range;

use ogv_core::api::{Answer, By, Call, LogFilter, LogPage, OpKind, Query, Reply, Summary, Whose};
use ogv_core::{Result, Signed};
use ogv_edit::{MOST_FILES, NEAREST_CHANGES};

use crate::{Snapshot, wrong_reply};

/// Each page asks every view of a region, and reads each of its operations from a store. So pages are few and short.
const PAGE: usize = 3 * NEAREST_CHANGES;
/// A log is newest first. So to find the changes just after one, a span that has too many is cut to this part of it.
const NARROWING: u64 = 4;
/// A burst after a pause takes two pages for each quarter of the pause. With one of months, that is about 130.
const MOST_PAGES: usize = 200;

impl Snapshot {
    /// See [`Related::Around`](ogv_edit::Related::Around).
    pub(crate) async fn changes_around(&self, own: &Signed) -> Result<Vec<Signed>> {
        let (live, stamp) = (self.live(), own.op.stamp);
        let by = &live.by_author_of(own).await?;
        // Most conflicts are decided so soon that the author's newest page has both sides.
        let LogPage { items: mut found, next } = live.page_by(by, 0..u64::MAX, PAGE).await?;
        if let Some(oldest) = found.iter().map(|it| it.stamp).min().filter(|_| next.is_some()) {
            if oldest > stamp {
                found.extend(live.first_changes_in(by, stamp + 1..oldest + 1).await?);
            }
            if found.iter().filter(|it| it.stamp <= stamp).count() <= NEAREST_CHANGES {
                found.extend(live.page_by(by, 0..stamp + 1, NEAREST_CHANGES + 1).await?.items);
            }
        }
        found.retain(|it| it.id != own.id && it.kind != OpKind::Decision);
        found.sort_by_key(|it| (it.stamp, it.listed));
        found.dedup_by_key(|it| it.id);
        let (earlier, later) = found.split_at(found.partition_point(|it| it.stamp <= stamp));
        let nearest = earlier.iter().rev().take(NEAREST_CHANGES).chain(later.iter().take(NEAREST_CHANGES));
        let files = BTreeSet::from_iter(own.op.files(own.id));
        // The moves within one file are found there.
        let is_elsewhere = |it: &Summary| files.len() > 1 || it.files.iter().any(|it| !files.contains(&it.0));
        let wanted = nearest.filter(|it| it.files.len() <= MOST_FILES && is_elsewhere(it));
        Ok(live.by_id(wanted.map(|it| it.id).collect()).await?.into_values().collect())
    }

    /// Some changes with these stamps, among them the first few.
    async fn first_changes_in(&self, by: &By, mut unread: Range<u64>) -> Result<Vec<Summary>> {
        let (mut found, mut firsts, mut end) = (Vec::new(), 0, None);
        for _ in 0..MOST_PAGES {
            if unread.is_empty() || firsts >= NEAREST_CHANGES {
                break;
            }
            let until = end.take().unwrap_or(unread.start + (unread.end - unread.start).div_ceil(NARROWING));
            let LogPage { items, next } = self.page_by(by, unread.start..until, PAGE).await?;
            match items.iter().map(|it| it.stamp).min().filter(|_| next.is_some()) {
                // A page of one stamp cannot be narrowed.
                Some(oldest) if oldest == unread.start => {
                    (unread.start, firsts) = (oldest + 1, firsts + items.len())
                }
                Some(oldest) => unread.end = oldest + 1,
                None => (unread.start, firsts, end) = (until, firsts + items.len(), Some(unread.end)),
            }
            found.extend(items);
        }
        Ok(found)
    }

    /// A key that has been renewed has several grants.
    async fn by_author_of(&self, own: &Signed) -> Result<By> {
        if own.op.vouched.is_some() {
            return Ok(By { grants: Vec::new(), vouched: own.op.vouched.clone() });
        }
        let key = self.authors([own.op.author]).await?.get(own.op.author).grant.key;
        Ok(By {
            grants: self
                .keys(Whose::KeyStart(key.to_string()))
                .await?
                .iter()
                .map(|it| it.author.id)
                .collect(),
            vouched: None,
        })
    }

    async fn page_by(&self, by: &By, stamps: Range<u64>, limit: usize) -> Result<LogPage> {
        let filter =
            Box::new(LogFilter { by: Some(by.clone()), stamps: Some(stamps), ..LogFilter::default() });
        match self.call(Call::Query(Query::Log { filter, before: None, limit: limit as u32 })).await?.reply {
            Reply::Answer(Answer::Log(page)) => Ok(page),
            _ => Err(wrong_reply()),
        }
    }
}
