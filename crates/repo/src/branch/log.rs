//! A branch's own history, which comes before its base's in a log, and one work of it in full.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use ogv_core::api::{LogCursor, LogFilter, OpKind, Summary, Target};
use ogv_core::{EditId, Fate, FileId, OpId, Position, RepoPath, Result, Signed, Token};
use ogv_edit::branch::conflict_id;

use super::BranchAt;
use super::at::{edits_of, if_found};
use crate::history::explained::what;
use crate::history::log::no_lines;
use crate::{Snapshot, Stream, Telling, ToldEdit, Tracer};

impl BranchAt {
    /// Its works that pass `filter`, newest first.
    async fn own_log(&self, filter: &LogFilter) -> Result<Vec<Summary>> {
        let ((base, laid), mut found) = (self.laid().await?, Vec::new());
        let works =
            Vec::from_iter(self.facts().open.iter().flat_map(|open| open.works.iter().rev().copied()));
        let old = match &filter.since {
            Some(since) => self.base.at(since.clone()).counts(&works).await?,
            None => vec![false; works.len()],
        };
        for (id, _) in works.into_iter().zip(old).filter(|(_, is_old)| !is_old) {
            let (signed, receipt) = &self.state.works.signed[&id];
            let (op, mut files, mut paths) = (&signed.op, BTreeMap::new(), BTreeSet::<&RepoPath>::new());
            for (file, edit) in edits_of(signed, self.branch()).filter(|(_, edit)| edit.leads_to().is_none())
            {
                let views =
                    laid.files.get(&file).and_then(|it| it.view.as_ref()).into_iter().chain(base.file(file));
                let entries = Vec::from_iter(views.map(|view| &view.last_entry).chain(edit.entry()));
                files.extend(entries.first().map(|entry| (file, entry.path.clone())));
                paths.extend(entries.into_iter().map(|entry| &entry.path));
            }
            if filter.by.as_ref().is_none_or(|by| by.grants.contains(&op.author))
                && filter.labels.iter().all(|(key, value)| op.labels.get(key) == Some(value))
                && filter.stamps.as_ref().is_none_or(|stamps| stamps.contains(&op.stamp))
                && filter.file.is_none_or(|file| files.contains_key(&file))
                && (filter.scope.0.is_empty() || paths.iter().any(|path| path.is_within(&filter.scope)))
            {
                let decides = op.body.written().iter().any(|edit| !edit.settles().is_empty());
                found.push(Summary {
                    is_claimed: false,
                    id,
                    position: receipt.position,
                    listed: LogCursor { position: receipt.position, ..LogCursor::default() },
                    author: op.author,
                    vouched: op.vouched.clone(),
                    parents: op.parents.clone(),
                    stamp: op.stamp,
                    message: op.message.clone(),
                    labels: op.labels.clone(),
                    kind: if decides { OpKind::Decision } else { OpKind::Edits },
                    files: files.into_iter().collect(),
                });
            }
        }
        Ok(found)
    }
}

impl Snapshot {
    /// The branch's works and then its base's log, from after the operation `after` on.
    pub(crate) async fn branch_log(
        &self,
        mut filter: LogFilter,
        since_is_elsewhere: bool,
        mut after: Option<OpId>,
    ) -> Result<Stream<Summary>> {
        let at = self.branch_at().await?;
        let since = filter.since.clone().filter(|_| !since_is_elsewhere);
        let mut own = at.own_log(&LogFilter { since, ..filter.clone() }).await?;
        if let Some(last) = after {
            let works = at.facts().open.as_ref().map_or(&[][..], |open| &open.works);
            let place = works.iter().position(|work| *work == last);
            own.retain(|it| works[..place.unwrap_or(0)].contains(&it.id));
            if place.is_some() {
                (after, filter.up_to) = (None, Vec::new());
            }
        }
        let own = stream::iter(own).map(Ok);
        if let Some(file) = filter.file {
            match if_found(at.base.read(Target::File(file), no_lines()).await)? {
                Some(view) => filter.scope = view.last_entry.path,
                None => return Ok(own.boxed()),
            }
        }
        Ok(own.chain(at.base.log_after(filter, after).await?).boxed())
    }

    /// The edits of a work that `telling` asks for, and how many it has.
    pub(crate) async fn tell_work(
        &self,
        signed: &Signed,
        saved: Position,
        telling: &Telling,
    ) -> Result<(Vec<ToldEdit>, usize)> {
        let Some((branch, work)) = signed.op.branch().zip(signed.op.work()) else {
            return Ok((Vec::new(), 0));
        };
        let then = self.at(Token {
            cluster: self.token().cluster,
            packs: self.packs_up_to(vec![saved]).await?.into_iter().collect(),
        });
        let (then, now) =
            futures::try_join!(then.branch_named(&branch.name), self.branch_named(&branch.name))?;
        let is_open = now.state.works.signed.contains_key(&signed.id);
        let is_dropped = !is_open && now.merge_of(&[signed.id]).await?.is_none();
        let at = if is_open { &now } else { &then };
        let all = (0..).zip(edits_of(signed, at.branch()).zip(&work.anchors));
        let all = Vec::from_iter(all.filter(|(_, ((_, edit), _))| edit.leads_to().is_none()));
        let some = &all[telling.edits.start.min(all.len())..telling.edits.end.min(all.len())];
        let files: Vec<FileId> = some.iter().map(|(_, ((file, _), _))| *file).collect();
        let (mut tracer, mut told) = (Tracer::new(self), Vec::new());
        for (&(index, ((file, edit), anchor)), laid) in some.iter().zip(at.files(&files).await?) {
            let id = EditId { op: signed.id, index };
            let fate = match now.branch().settler(id) {
                _ if is_dropped => Fate::Withdrawn,
                Some(by) if is_open => Fate::Settled(by),
                _ if is_open && (laid.is_pathless || laid.stuck.contains(&id)) => {
                    Fate::Open(conflict_id(&branch.name, file))
                }
                _ => Fate::Applied,
            };
            let entry = laid.view.as_ref().map(|view| &view.last_entry).or(edit.entry());
            let path = entry.map(|entry| entry.path.clone()).unwrap_or_default();
            let hunks =
                if telling.with_lines { tracer.anchored_hunks(edit, anchor).await? } else { Vec::new() };
            told.push(ToldEdit { file, path, what: what(edit), fate: Some(fate), hunks });
        }
        Ok((told, all.len()))
    }
}
