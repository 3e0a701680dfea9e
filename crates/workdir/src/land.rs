//! Turns local changes into one signed change, each against the version of its file that was last seen.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Landed};
use ogv_core::api::Target;
use ogv_core::{Entry, FileId, FileView, Hash, RepoPath, Result, Wanted, fail};
use ogv_edit::{Draft, Grain, merge};

use crate::changes::{Change, Was};
use crate::index::Tracked;
use crate::pending::{Outcome, Pending};
use crate::tree::DiskTime;
use crate::upload::Upload;
use crate::{IN_FLIGHT, Progress, Skipped, WorkingCopy};

/// What `land` did. With neither land, nothing had changed.
#[derive(Default)]
pub struct Landing {
    /// An earlier land, which had not been confirmed.
    pub resent: Option<Landed>,
    pub landed: Option<Landed>,
    pub skipped: Vec<Skipped>,
}

/// What one change needs from the disk and the cluster.
struct Prepared<'a> {
    change: &'a Change,
    /// The file's new record, but for its id if it is new.
    tracked: Option<(RepoPath, Tracked)>,
    upload: Option<Upload>,
    /// The file at the last cut where it was as in the working copy.
    seen: Option<FileView>,
    /// The file now, if lands from here have run ahead of `seen`.
    current: Option<FileView>,
}

impl WorkingCopy {
    /// Lands the changes within `scopes`, or with none all of them. It never touches the files.
    ///
    /// The signed bytes are saved before they are sent. Until they are confirmed nothing new is signed,
    /// so that work which piles up meanwhile goes out as one edit a track.
    pub async fn land(
        &mut self,
        client: &Client,
        scopes: &[RepoPath],
        message: &str,
        progress: Progress<'_>,
    ) -> Result<Landing> {
        let resent = self.resend(client).await?;
        let mut changes = self.changes(scopes)?;
        self.find_moves(client, &mut changes).await?;
        let changes = changes.chosen();
        let (mut draft, mut outcomes, mut all_current) = (Draft::new(), Vec::new(), true);
        let began = DiskTime::now(&self.lock)?;
        let preparing = stream::iter(&changes.files).map(|change| self.prepare(client, change, began));
        let mut preparing = preparing.buffered(IN_FLIGHT);
        while let Some(prepared) = preparing.try_next().await? {
            all_current &= prepared.current.is_none();
            outcomes.push(self.draft(&mut draft, prepared)?);
            progress(outcomes.len(), changes.files.len());
        }
        drop(preparing);
        let mut about = client.about(message);
        // A parent lends its depth, which an edit of an older view must not borrow.
        about.after.extend(self.state.previous.filter(|_| all_current));
        let sealed = (!draft.is_empty()).then(|| draft.seal(client.signer(), &about)).transpose()?;
        let landed = match sealed {
            Some(sealed) => Some(self.send(client, Pending::new(&sealed, outcomes), &sealed).await?),
            None if outcomes.is_empty() => None,
            None => self.record(client, &outcomes, None).await.map(|()| None)?,
        };
        Ok(Landing { resent, landed, skipped: changes.skipped })
    }

    async fn prepare<'a>(
        &self,
        client: &Client,
        change: &'a Change,
        began: DiskTime,
    ) -> Result<Prepared<'a>> {
        let mut prepared = Prepared { change, tracked: None, upload: None, seen: None, current: None };
        if let Some(was) = &change.was {
            let (file, is_ahead) = (was.tracked.file, !self.state.ahead(was.tracked.file).is_empty());
            let needs_lines = change.changes_bytes() || is_ahead;
            let wanted = Wanted { lines: (!needs_lines).then_some(0..0), ..Wanted::default() };
            if let Some(token) = self.state.seen(file) {
                prepared.seen =
                    Some(client.at(token.clone()).read(Target::File(file), wanted.clone()).await?);
            }
            if is_ahead {
                prepared.current = Some(client.read(Target::File(file), wanted).await?);
            }
        }
        let Some(now) = &change.now else { return Ok(prepared) };
        let Entry { path, mode } = now.entry.clone();
        let file = change.was.as_ref().map_or(FileId::default(), |was| was.tracked.file);
        let mut tracked = Tracked { file, mode, hash: now.hash.unwrap_or_default(), stamp: None };
        if change.changes_bytes() {
            let (local, upload) = Upload::read(client, &self.tree, &path).await?;
            tracked =
                Tracked { file, mode: local.mode, hash: upload.hash(), stamp: local.stamp.settled(began) };
            prepared.upload = Some(upload);
        }
        Ok(Prepared { tracked: Some((path, tracked)), ..prepared })
    }

    fn draft(&self, draft: &mut Draft, prepared: Prepared) -> Result<Outcome> {
        let Prepared { change, tracked, upload, seen, current } = prepared;
        let entry = tracked.as_ref().map(|(path, tracked)| Entry { path: path.clone(), mode: tracked.mode });
        let text = upload.as_ref().and_then(Upload::text).cloned();
        let mut outcome = Outcome { was: None, now: tracked, text, ops: Vec::new(), supersedes: false };
        let Some(was) = &change.was else {
            upload.zip(entry).map_or(Ok(()), |(upload, entry)| upload.create(draft, entry))?;
            return Ok(outcome);
        };
        outcome.was = Some((was.place.clone(), was.tracked.file));
        if let Some(upload) = upload {
            outcome.supersedes = self.draft_content(draft, was, upload, seen.as_ref(), current.as_ref())?;
        }
        if entry.as_ref() == Some(&was.entry) {
            return Ok(outcome);
        }
        // The current name is spent only if the user has seen it, and for a delete, the current lines too.
        let is_known = |view: &&FileView| {
            let named = view.entry.as_ref() == Some(&was.entry);
            view.entry == entry || named && (entry.is_some() || hash_of_view(view) == was.tracked.hash)
        };
        let Some(view) = current.as_ref().filter(is_known).or(seen.as_ref()) else { return unseen(was) };
        match entry {
            Some(entry) => draft.restore(view, entry)?,
            None => draft.delete(view)?,
        }
        Ok(outcome)
    }

    /// Returns whether the edit repeats the earlier ones that are ahead, and so replaces any that are held.
    fn draft_content(
        &self,
        draft: &mut Draft,
        was: &Was,
        upload: Upload,
        seen: Option<&FileView>,
        current: Option<&FileView>,
    ) -> Result<bool> {
        if let Some(view) = current.or(seen).filter(|view| hash_of_view(view) == was.tracked.hash) {
            return upload.write(draft, view).map(|()| false);
        }
        // The last land left the tree different from the file here. Only what was changed since then is
        // carried over: to the tree as it is if that is clean, and else to where it will contend.
        let unchanged =
            seen.filter(|view| hash_of_view(view) == was.tracked.hash).map(|view| view.lines.text.clone());
        let base: Option<Bytes> = self.landed_text(&was.tracked)?.or(unchanged);
        for view in current.into_iter().chain(seen).filter(|view| view.lines.blob.is_none()) {
            let texts =
                base.as_ref().zip(upload.text()).filter(|_| was.tracked.mode != ogv_core::Mode::Symlink);
            if let Some(merged) =
                texts.and_then(|(base, ours)| merge(base, ours, &view.lines.text, Grain::Apart))
            {
                return draft.write(view, merged).map(|()| false);
            }
        }
        match seen {
            Some(view) => upload.write(draft, view).map(|()| true),
            None => unseen(was),
        }
    }
}

/// The file was made here, and others had changed it before its land was confirmed.
fn unseen<T>(was: &Was) -> Result<T> {
    let path = &was.entry.path;
    fail!(Invalid, "others changed {path:?} where you did; copy it aside, and run `ogv sync --discard` on it")
}

pub fn hash_of_view(view: &FileView) -> Hash {
    view.lines.blob.as_ref().map_or_else(|| Hash::of(&view.lines.text), |blob| blob.hash)
}
