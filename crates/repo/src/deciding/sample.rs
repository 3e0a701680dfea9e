//! A few of the open conflicts, for deciders who work side by side.

use std::time::Duration;

use ogv_core::{ConflictId, Hash, Result};

use crate::report::Conflict;
use crate::{Listing, Snapshot};

/// A page has so many times the conflicts that are wanted, as some are too young.
const SPARE: usize = 2;

impl Snapshot {
    /// Up to `most` open conflicts in which an edit has waited for at least `age`, in outline and picked by chance, so that
    /// deciders seldom take the same ones. Unlike a whole list, it costs the same however many are open.
    #[ogv_core::boxed]
    pub async fn sample_conflicts(
        &self,
        listing: &Listing,
        most: usize,
        age: Duration,
    ) -> Result<Vec<Conflict>> {
        if most == 0 {
            return Ok(Vec::new());
        }
        let signed_by = self.cluster().now().saturating_sub(age.as_millis().try_into().unwrap_or(u64::MAX));
        let is_old = |it: &Conflict| {
            age.is_zero() || it.contenders.iter().any(|each| !each.in_tree && each.credit.stamp <= signed_by)
        };
        let mut limit = u32::try_from(most.saturating_mul(SPARE)).unwrap_or(u32::MAX);
        let page = async |after: Option<ConflictId>, limit| {
            self.page_of(listing, after.map(|id| id.to_string()).as_deref(), limit, !self.is_exact()).await
        };
        // Ids are hashes, so those that follow a random one have nothing else in common.
        let dice = self.cluster().nonce();
        let (start, first) = (ConflictId(Hash::of(dice.as_bytes()).0), page(None, limit).await?);
        let end = first.conflicts.last().map(|it| it.id);
        let mut found = Vec::from_iter(first.conflicts.into_iter().filter(is_old));
        if first.next.is_some() {
            // It goes from the start to the last id, and round again through the first page.
            let (before, later): (Vec<_>, Vec<_>) = found.into_iter().partition(|it| it.id <= start);
            found = later;
            let mut ranges = [(end.max(Some(start)), None), (end, Some(start))].into_iter();
            let (mut range, mut before) = (ranges.next(), Some(before));
            while let Some((after, until)) = range.filter(|_| found.len() < most) {
                let some = page(after, limit).await?;
                let is_within = |id| until.is_none_or(|until| id <= until);
                let last =
                    some.conflicts.last().map(|it| it.id).filter(|&id| some.next.is_some() && is_within(id));
                found.extend(some.conflicts.into_iter().filter(|it| is_within(it.id) && is_old(it)));
                (range, limit) = (last.map(|id| (Some(id), until)), limit.saturating_mul(2));
                if range.is_none() {
                    found.extend(before.take().into_iter().flatten());
                    range = ranges.next();
                }
            }
        }
        found.sort_by_cached_key(|it| Hash::of(&[dice.as_bytes(), &it.id.0].concat()));
        found.truncate(most);
        Ok(found)
    }
}
