//! Reads the undos that have landed since an operation.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use futures::future::try_join_all;
use ogv_core::api::{Answer, By, Call, LogFilter, OpKind, Query, Reply, Summary};
use ogv_core::{FileId, OpId, Result};
use ogv_edit::{SavedUndo, TARGETS_LABEL, TargetPage, UNDO_KIND, Undos};

use crate::{Snapshot, wrong_reply};

/// An undo that came after an operation may have a stamp this much lower, in milliseconds.
const SKEW: u64 = 3_600_000;

/// The nodes of so many files are asked whether those have had any.
const FEW_FILES: usize = 8;

impl Snapshot {
    /// As [`Snapshot::undos_since`], but it may leave out those that have edited none of `files`. As a rule none has, and
    /// that takes no search, which would ask every view.
    pub(crate) async fn undos_in(&self, files: &BTreeSet<FileId>, stamp: u64) -> Result<Undos> {
        let has_one = async |file: &FileId| match self.call(Call::Query(Query::LastUndo(*file))).await?.reply
        {
            Reply::Answer(Answer::LastUndo(last)) => {
                Ok(last.is_some_and(|it| it >= self.earliest_after(stamp)))
            }
            _ => Err(wrong_reply()),
        };
        match files.len() > FEW_FILES
            || try_join_all(Vec::from_iter(files.iter().map(has_one))).await?.contains(&true)
        {
            true => self.undos_since(stamp).await,
            false => Ok(Undos::new([])),
        }
    }

    /// The least stamp of an undo that has come after an operation with this one. One that is far in the future says nothing.
    fn earliest_after(&self, stamp: u64) -> u64 {
        Some(stamp.saturating_sub(SKEW)).filter(|it| *it <= self.cluster().now()).unwrap_or(0)
    }

    /// The undos that may have come after an operation with this stamp. Those of version 0.2 list no targets.
    pub(crate) async fn undos_since(&self, stamp: u64) -> Result<Undos> {
        let labels = BTreeMap::from([(UNDO_KIND.0.into(), UNDO_KIND.1.into())]);
        let filter =
            LogFilter { labels, stamps: Some(self.earliest_after(stamp)..u64::MAX), ..LogFilter::default() };
        let (mut found, mut parents) = (BTreeMap::<_, SavedUndo>::new(), BTreeSet::new());
        let mut log = self.indexed(filter);
        let mut carried = BTreeSet::new();
        while let Some(Summary { id, author, stamp, labels, parents: own, kind, files, .. }) =
            log.try_next().await?
        {
            let Some(page) = labels.get(TARGETS_LABEL).and_then(|page| page.parse::<OpId>().ok()) else {
                continue;
            };
            let is_carrier = kind == OpKind::Edits && files.is_empty();
            carried.extend(is_carrier.then_some((author, page, stamp)));
            let undo = found.entry((author, page)).or_default();
            undo.ops.extend((!is_carrier).then_some(id));
            undo.note(stamp, &labels, &own);
            parents.extend(own.into_iter().map(|parent| (author, page, parent)));
        }
        // An undo with no room for the labels has them on an operation of their own.
        for (author, page, stamp) in carried {
            let by = Some(By { grants: vec![author], vouched: None });
            let filter =
                LogFilter { by, stamps: Some(stamp..stamp.saturating_add(1)), ..LogFilter::default() };
            let (mut log, undo) = (self.indexed(filter), found.entry((author, page)).or_default());
            while let Some(Summary { id, parents, labels, .. }) = log.try_next().await? {
                if parents.contains(&page) && !labels.contains_key(TARGETS_LABEL) {
                    undo.ops.extend(self.change_of(id).await?.operations.iter().map(|it| it.id));
                }
            }
        }
        // Anyone can set a label, but a parent is sure to exist.
        let is_parent =
            |&((author, first), page): &((OpId, OpId), OpId)| parents.contains(&(author, first, page));
        let mut next = Vec::from_iter(found.keys().map(|&key| (key, key.1)).filter(is_parent));
        while !next.is_empty() {
            let pages = self.by_id(next.iter().map(|(_, page)| *page).collect()).await?;
            for (key, page) in std::mem::take(&mut next) {
                let Some((page, undo)) = TargetPage::of(&pages[&page]).zip(found.get_mut(&key)) else {
                    continue;
                };
                undo.list(&page);
                next.extend(page.next.map(|page| (key, page)).filter(is_parent));
            }
        }
        Ok(Undos::new(found.into_iter().map(|((_, page), undo)| (page, undo))))
    }
}
