//! Turns local changes into one signed change, each against the version of its file that was last seen.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Landed};
use ogv_core::api::Target;
use ogv_core::{
    ConflictKind, EditId, Entry, FileId, FileView, RepoPath, Result, Token, TrackKind, Wanted,
    WantedConflicts, fail,
};
use ogv_edit::{Draft, diff_lines, is_binary, predict};

use crate::changes::{Change, Now, Was};
use crate::index::Tracked;
use crate::own::is_version;
use crate::pending::{Outcome, Pending};
use crate::stamp::DiskTime;
use crate::upload::Upload;
use crate::{IN_FLIGHT, Progress, Skipped, WorkingCopy};

const WITHDRAWAL: &str = "Withdraw an attempt that a later one replaces";

/// What `land` did. With neither land, nothing had changed.
pub struct Landing {
    /// An earlier land, which had not been confirmed.
    pub resent: Option<Landed>,
    pub landed: Option<Landed>,
    /// The files that `landed` is the first to have.
    pub added: Vec<RepoPath>,
    pub skipped: Vec<Skipped>,
}

/// One change, with what it needs from the disk and the cluster.
#[derive(Default)]
struct Prepared {
    outcome: Outcome,
    upload: Option<Upload>,
    /// What an existing file's edits are made against.
    view: Option<FileView>,
    /// The file in the tree, if it has not come to agree with this copy.
    contested: Option<FileView>,
}

impl WorkingCopy {
    /// Lands the changes within `scopes`, or with none all of them. It never touches the files. With `even_ignored`,
    /// ignore rules hide nothing within them.
    ///
    /// The signed bytes are saved before they are sent. Until they are confirmed nothing new is signed,
    /// so that work which piles up meanwhile goes out as one edit a track.
    pub async fn land(
        &mut self,
        client: &Client,
        scopes: &[RepoPath],
        even_ignored: bool,
        message: &str,
        progress: Progress<'_>,
    ) -> Result<Landing> {
        let resent = self.resend(client).await?;
        if self.state.is_pinned {
            fail!(
                Invalid, "nothing has landed, as this copy is at an older cut, and a land would change the newest tree";
                "run `ogv sync`, which keeps your changes, then test and land again"
            );
        }
        let mut survey = self.survey(scopes, even_ignored)?;
        self.find_moves(client, &mut survey).await?;
        let changes = self.choose(survey)?;
        if let Some(Skipped { path, reason }) = changes.skipped.iter().find(|it| scopes.contains(&it.path)) {
            fail!(Invalid, "nothing has landed, as {path:?} cannot: {reason}");
        }
        let mut existing = changes.files.iter().flat_map(|change| &change.was);
        let any_ahead = existing.any(|was| !self.state.ahead(was.tracked.file).is_empty());
        if any_ahead {
            client.latest().await?;
        }
        let (current, began) = (client.token(), DiskTime::now(&self.lock)?);
        let (mut draft, mut withdrawal, mut outcomes) = (Draft::new(), Draft::new(), Vec::new());
        let preparing =
            stream::iter(&changes.files).map(|change| self.prepare(client, &current, change, began));
        let mut preparing = preparing.buffered(IN_FLIGHT);
        while let Some(prepared) = preparing.try_next().await? {
            outcomes.push(prepared.draft(&mut draft, &mut withdrawal)?);
            progress(outcomes.len(), changes.files.len());
        }
        drop(preparing);
        self.bases.finish();
        let mut about = client.about(message);
        // A parent lends its depth, which an edit of an older view must not borrow.
        about.after.extend(self.state.previous.filter(|_| !any_ahead));
        let withdrawal = (!withdrawal.is_empty())
            .then(|| withdrawal.seal(client.signer(), &client.about(WITHDRAWAL)))
            .transpose()?;
        let landed = if draft.is_empty() {
            if let Some(withdrawal) = &withdrawal {
                client.send(withdrawal).await?;
            }
            self.record(client, &outcomes, &current, None).await.map(|()| None)?
        } else {
            let mut sealed = draft.seal(client.signer(), &about)?;
            // Just before the change shows, so that no conflict names both attempts.
            let last = sealed.stages.len() - 1;
            sealed.stages.splice(last..last, withdrawal.into_iter().flat_map(|it| it.stages));
            Some(self.send(client, Pending::new(&sealed, outcomes, current), &sealed).await?)
        };
        if !scopes.is_empty() {
            // The land is saved, and an entry too many only holds a file back.
            self.trim_withheld().ok();
        }
        self.tidy_bases();
        let added = changes.files.iter().filter(|it| it.was.is_none()).map(|it| it.path().clone()).collect();
        Ok(Landing { resent, landed, added, skipped: changes.skipped })
    }

    async fn prepare(
        &self,
        client: &Client,
        current: &Token,
        change: &Change,
        began: DiskTime,
    ) -> Result<Prepared> {
        let mut prepared = Prepared::default();
        if let Some(Now { entry: Entry { path, mode }, hash, .. }) = &change.now {
            let file = change.was.as_ref().map_or(FileId::default(), |was| was.tracked.file);
            let mut tracked = Tracked { file, mode: *mode, hash: hash.unwrap_or_default(), stamp: None };
            if change.changes_bytes() {
                let (local, upload) = Upload::read(client, &self.tree, path).await?;
                tracked = Tracked {
                    file,
                    mode: self.tree.mode(local.mode, *mode),
                    hash: upload.hash(),
                    stamp: local.stamp.settled(began),
                };
                if let Upload::Bytes(bytes) = &upload {
                    self.refuse_markers(change, bytes)?;
                }
                self.bases.keep(&tracked.hash, upload.content());
                prepared.upload = Some(upload);
            }
            prepared.outcome.now = Some((path.clone(), tracked));
        }
        let Some(was) = &change.was else { return Ok(prepared) };
        let file = was.tracked.file;
        prepared.outcome.was = Some((was.place.clone(), file));
        let lineage = self.lineage(client, file, change.changes_bytes()).await?;
        let mut view = lineage.view(&mut BTreeSet::new())?;
        if !self.state.ahead(file).is_empty() {
            let wanted = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
            let now = client.at(current.clone()).read(Target::File(file), wanted).await?;
            if is_version(&now, Some((&was.entry, was.tracked.hash))) || prepared.outcome.is_in(&now) {
                // The tree has come to agree with this copy, by a decision say.
                (view, prepared.outcome.caught_up) = (now, true);
            } else {
                let (held, built_on) = (held_in(&now), prepared.built_on(was, &view));
                let own = |edit: &&EditId| held.contains_key(edit) && self.state.ahead(file).contains(edit);
                let mut replaced = BTreeSet::from_iter(built_on.iter().filter(own).copied());
                let mut without = lineage.view(&mut replaced)?;
                // A line that two edits wrote could be kept twice, so the change then builds on the first.
                if prepared.keeps_lines_of(&replaced, &view) {
                    replaced.retain(|edit| held.get(edit) == Some(&TrackKind::Name));
                    without = lineage.view(&mut replaced)?;
                }
                (view, prepared.outcome.replaced, prepared.contested) = (without, replaced, Some(now));
            }
        }
        Ok(Prepared { view: Some(view), ..prepared })
    }
}

impl Prepared {
    /// The lines of `view` that this change replaces.
    fn replaced_lines(&self, view: &FileView) -> Vec<Range<usize>> {
        let has_lines =
            |text: &[u8]| view.lines.blob.is_none() && !is_binary(&view.lines.text) && !is_binary(text);
        match &self.upload {
            Some(Upload::Bytes(text)) if has_lines(text) => {
                diff_lines(&view.lines.text, text).into_iter().map(|change| change.before).collect()
            }
            whole => whole.iter().map(|_| 0..view.total_lines as usize).collect(),
        }
    }

    fn keeps_lines_of(&self, edits: &BTreeSet<EditId>, view: &FileView) -> bool {
        if edits.is_empty() {
            return false;
        }
        let mut theirs = Vec::from_iter(view.authors(&view.lines).map(|author| edits.contains(&author.edit)));
        self.replaced_lines(view).into_iter().for_each(|lines| theirs[lines].fill(false));
        theirs.contains(&true)
    }

    /// The edits whose gaps or name this change would spend.
    fn built_on(&self, was: &Was, view: &FileView) -> BTreeSet<EditId> {
        let gaps = Vec::from_iter(predict::items(&view.gaps).map(|(maker, _)| maker));
        let spent = self.replaced_lines(view).into_iter().flat_map(|lines| &gaps[lines.start..=lines.end]);
        let mut makers = Vec::from_iter(spent.copied());
        makers.extend((self.outcome.entry().as_ref() != Some(&was.entry)).then_some(view.named_by));
        makers.into_iter().map(|maker| view.source(maker).edit).collect()
    }

    fn draft(self, draft: &mut Draft, withdrawal: &mut Draft) -> Result<Outcome> {
        match (&self.view, self.outcome.entry(), self.upload) {
            (Some(view), Some(entry), upload) => {
                upload.map_or(Ok(()), |upload| upload.write(draft, view))?;
                draft.restore(view, entry)?;
            }
            (Some(view), None, _) => draft.delete(view)?,
            (None, Some(entry), Some(upload)) => upload.create(draft, entry)?,
            (None, ..) => unreachable!("a new file has a path and bytes"),
        }
        if let Some(contested) = &self.contested {
            withdrawal.give_up_all(contested, self.outcome.replaced.iter().copied());
            draft.wait_with_held(contested);
        }
        Ok(self.outcome)
    }
}

fn held_in(view: &FileView) -> BTreeMap<EditId, TrackKind> {
    let mut held = BTreeMap::new();
    for conflict in &view.conflicts {
        let ConflictKind::Contended(track) = conflict.kind else { continue };
        let waiting = conflict.contenders.iter().filter(|contender| !contender.in_tree);
        held.extend(waiting.map(|contender| (view.source(contender.source).edit, track)));
    }
    held
}
