//! Merged work in main's log. A merge has its submitter's name and labels, so a search by those must find the works.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{LogFilter, Merged, OpKind, Summary, Target};
use ogv_core::{EditId, Result};

use super::at::if_found;
use crate::history::log::no_lines;
use crate::{Snapshot, Stream};

impl Snapshot {
    /// Adds the merged works that pass its filter to a log of main, each at its own place.
    pub(crate) fn with_merged_work(&self, log: Stream<Summary>, filter: &LogFilter) -> Stream<Summary> {
        if filter.by.is_none() && filter.labels.is_empty() {
            return log;
        }
        let (scope, file, since) = Default::default();
        let works = self.indexed(LogFilter { on_branches: true, scope, file, since, ..filter.clone() });
        let state =
            ([log, works].map(|it| Box::pin(it.peekable())), self.clone(), filter.clone(), BTreeMap::new());
        let next = stream::try_unfold(state, |([mut log, mut works], main, filter, mut merges)| async move {
            let found = loop {
                let is_work = match (log.as_mut().peek().await, works.as_mut().peek().await) {
                    (_, None) | (Some(Err(_)), _) => false,
                    (Some(Ok(own)), Some(Ok(work))) => work.listed > own.listed,
                    _ => true,
                };
                if !is_work {
                    break log.try_next().await?;
                }
                if let Some(work) = works.try_next().await?
                    && let Some(work) = main.as_merged(work, &filter, &mut merges).await?
                {
                    break Some(work);
                }
            };
            Ok(found.map(|it| (it, ([log, works], main, filter, merges))))
        });
        next.boxed()
    }

    /// A work with its files on main, if it is merged and passes the filter. `merges` has those of each name so far.
    async fn as_merged(
        &self,
        work: Summary,
        filter: &LogFilter,
        merges: &mut BTreeMap<String, Vec<Merged>>,
    ) -> Result<Option<Summary>> {
        let op = self.operation(work.id).await?.op;
        let (Some(of), edits @ [_, ..]) = (op.branch(), op.body.written()) else { return Ok(None) };
        if !merges.contains_key(&of.name) {
            merges.insert(of.name.clone(), self.merges_of(&of.name).await?);
        }
        let merges = &merges[&of.name];
        let Some(merged) = merges.iter().find(|it| it.merge.works.contains(&work.id)) else {
            return Ok(None);
        };
        if let Some(since) = &filter.since
            && self.at(since.clone()).counts(&[merged.change]).await?[0]
        {
            return Ok(None);
        }
        let made = BTreeMap::from_iter(merges.iter().flat_map(|it| it.merge.made.iter().copied()));
        let files = (0..).zip(edits).map(|(index, edit)| edit.file(EditId { op: work.id, index }));
        let files = BTreeSet::from_iter(files.map(|file| *made.get(&file).unwrap_or(&file)));
        let reads = Vec::from_iter(files.into_iter().map(|file| (Target::File(file), no_lines())));
        let mut files = Vec::new();
        for view in self.read_each(reads).await? {
            files.extend(
                if_found(view)?.filter(|it| !it.last_entry.is_note()).map(|it| (it.file, it.last_entry.path)),
            );
        }
        let passes = match filter.file {
            Some(file) => files.iter().any(|it| it.0 == file),
            None => {
                let given = edits.iter().filter_map(|it| Some(&it.entry()?.path));
                files.iter().map(|it| &it.1).chain(given).any(|it| it.is_within(&filter.scope))
            }
        };
        let kind =
            if edits.iter().all(|it| it.settles().is_empty()) { OpKind::Edits } else { OpKind::Decision };
        Ok(passes.then_some(Summary { kind, files, ..work }))
    }
}
