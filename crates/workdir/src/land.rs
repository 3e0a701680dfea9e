//! Turns local changes into one signed change, each against the version of its file that was last seen.

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Landed, Local, Recall, Succession};
use ogv_core::api::Content;
use ogv_core::{Entry, Level, RepoPath, Result, Token, fail};

use crate::changes::{Change, Changes, Now, hash_of};
use crate::index::Tracked;
use crate::pending::{Outcome, Pending};
use crate::stamp::DiskTime;
use crate::upload::{self, unsent};
use crate::{Progress, Skipped, WorkingCopy};

/// The files that are read from the cluster at a time, and about how many bytes of them.
const BATCH_FILES: usize = 4096;
const BATCH_BYTES: u64 = 16 << 20;
/// Large files whose chunks are on their way.
const UPLOADS: usize = 4;

/// What to land, and how.
#[derive(Default)]
pub struct Land<'a> {
    pub message: &'a str,
    /// With none, every change.
    pub scopes: &'a [RepoPath],
    /// Takes the files within `scopes` that would be left out.
    pub even_ignored: bool,
    /// Lets each file apply or be held alone.
    pub each_file: bool,
    /// Only says what would happen.
    pub dry_run: bool,
    /// Lands only if nobody else has changed anything there since the last sync. No paths stand for the whole copy.
    pub if_unchanged: Option<&'a [RepoPath]>,
}

/// What `land` did. With neither land, nothing had changed.
#[derive(Default)]
pub struct Landing {
    /// An earlier land, which had not been confirmed.
    pub resent: Option<Landed>,
    pub landed: Option<Landed>,
    /// The files that `landed` is the first to have.
    pub added: Vec<RepoPath>,
    pub skipped: Vec<Skipped>,
    /// Some or all of the files that others have changed since the last sync.
    pub missed: Vec<RepoPath>,
    /// Whether those kept it from landing.
    pub is_refused: bool,
}

impl WorkingCopy {
    /// Never touches the files.
    ///
    /// The signed bytes are saved before they are sent. Until they are confirmed nothing new is signed,
    /// so that work which piles up meanwhile goes out as one edit a track.
    pub async fn land(&mut self, client: &Client, how: &Land<'_>, progress: Progress<'_>) -> Result<Landing> {
        let resent = match self.unconfirmed()? {
            Some(op) if how.dry_run => {
                fail!(Invalid, "land {} is not confirmed", op.short(); "run `ogv sync` first")
            }
            _ => self.resend(client).await?,
        };
        let which = match self.land_changes(client, how, true, progress).await? {
            Ok(landing) => return Ok(Landing { resent, ..landing }),
            Err(which) => which,
        };
        let state = self.state.clone();
        let records = self.recall(&client.at(client.latest().await?), which).await?;
        let landing = self.land_changes(client, how, false, progress).await;
        if how.dry_run {
            self.commit(&records, state)?;
        }
        match landing? {
            Ok(landing) => Ok(Landing { resent, ..landing }),
            Err(_) => Client::decided_meanwhile(),
        }
    }

    /// Lands nothing if held edits must be recalled first, and says which.
    async fn land_changes(
        &mut self,
        client: &Client,
        how: &Land<'_>,
        is_first_try: bool,
        progress: Progress<'_>,
    ) -> Result<Result<Landing, Recall>> {
        let Changes { files, skipped } = self.changes_to_land(client, how).await?;
        if how.each_file && files.is_empty() && is_first_try {
            return Ok(Err(Recall::Changes));
        }
        let replaces_recalled = self.replaces_recalled(&files)?;
        let mut landing = Landing { skipped, ..Landing::default() };
        let mut land = Succession { previous: self.state.previous, ..Succession::new(how.each_file) };
        if let Some(paths) = how.if_unchanged.filter(|_| !files.is_empty()) {
            if client.level() < Level::READ_CLAIMS {
                fail!(UnsupportedVersion, "this repository cannot land on a condition yet"; "ask an admin to raise its feature level");
            }
            match self.basis(paths) {
                Ok(basis) => land.plan.draft.claiming.read = Some(basis),
                Err(missed) => return Ok(Ok(Landing { missed, is_refused: true, ..landing })),
            }
        }
        if replaces_recalled
            || files
                .iter()
                .flat_map(|change| &change.was)
                .any(|was| !self.state.ahead(was.tracked.file).is_empty())
        {
            client.latest().await?;
        }
        let (current, moves) = (client.token(), self.moved_directories(&files, how.scopes)?);
        let outcomes = self.draft(client, how, &mut land, &current, &files, progress).await?;
        if !land.on_held_change.is_empty() {
            return Ok(Err(Recall::Of(land.on_held_change)));
        }
        if replaces_recalled {
            client.withdraw_recalled(&mut land, &self.state.recalled.edits).await?;
        }
        let moves_directory = !moves.is_empty();
        land.plan.draft.claiming.moves = moves;
        land.plan.seen = Some(self.state.moved_at.as_ref().unwrap_or(&self.state.token).clone());
        if how.dry_run {
            return self.foresee(client, how, land, landing).await.map(Ok);
        }

        let parcels = client.sign_succession(land, how.message).await?;
        let pending =
            Pending { moves_directory, replaces_recalled, ..Pending::signed(&parcels, outcomes, current) };
        match self.send(client, pending, parcels).await? {
            Some(unsaved) if !unsaved.saved => {
                let missed = unsaved.files.into_iter().map(|file| file.path).collect();
                return Ok(Ok(Landing { missed, is_refused: true, ..landing }));
            }
            landed => landing.landed = landed,
        }
        if !how.scopes.is_empty() {
            // The land is saved, and an entry too many only holds a file back.
            self.trim_withheld().ok();
        }
        self.tidy_bases();
        let added = files.iter().filter(|it| it.was.is_none()).map(|it| it.path().clone()).collect();
        let missed =
            self.state.missed.paths.iter().filter(|_| landing.landed.as_ref().is_some_and(|it| !it.held));
        Ok(Ok(Landing { added, missed: missed.cloned().collect(), ..landing }))
    }

    async fn changes_to_land(&mut self, client: &Client, how: &Land<'_>) -> Result<Changes> {
        if self.state.is_pinned {
            fail!(
                Invalid, "nothing has landed, as this copy is at an older cut, and a land would change the newest tree";
                "run `ogv sync`, which keeps your changes, then test and land again"
            );
        }
        let mut survey = self.survey(how.scopes, how.even_ignored)?;
        self.find_moves(client, &mut survey).await?;
        let changes = self.choose(survey)?;
        if let Some(Skipped { path, reason }) =
            changes.skipped.iter().find(|it| how.scopes.contains(&it.path))
        {
            fail!(Invalid, "nothing has landed, as {path:?} cannot: {reason}");
        }
        if let Some(path) = self.unmerged(&changes.files)?.first() {
            fail!(Invalid, "nothing has landed, as {path:?} still has conflict markers"; "merge it, and land again");
        }
        Ok(changes)
    }

    /// Adds the changes to `land`, a batch at a time. Much text is saved ahead in parts, and is never all in memory.
    async fn draft(
        &self,
        client: &Client,
        how: &Land<'_>,
        land: &mut Succession,
        current: &Token,
        changes: &[Change],
        progress: Progress<'_>,
    ) -> Result<Vec<Outcome>> {
        let (began, mut outcomes, mut rest) = (DiskTime::now(&self.lock)?, Vec::new(), changes);
        while !rest.is_empty() {
            let mut bytes = 0;
            let has_room = |change: &&Change| {
                let size = change.now.as_ref().filter(|_| change.changes_bytes()).map_or(0, |now| now.size);
                bytes += size;
                bytes - size < BATCH_BYTES
            };
            let batch = rest
                .split_off(..rest.iter().take(BATCH_FILES).take_while(has_room).count())
                .expect("it has those");
            let reads =
                stream::iter(batch).map(|change| self.read((!how.dry_run).then_some(client), change, began));
            let read: Vec<_> = reads.buffered(UPLOADS).try_collect().await?;
            let (locals, records): (Vec<Local>, Vec<Outcome>) = read.into_iter().unzip();
            let footings = client.add_local(land, current, locals).await?;
            let with_footing = |(record, footing): (Outcome, ogv_client::Footing)| Outcome {
                replaced: footing.replaced,
                caught_up: footing.caught_up,
                ..record
            };
            outcomes.extend(records.into_iter().zip(footings).map(with_footing));
            if bytes >= BATCH_BYTES && !rest.is_empty() && !how.dry_run && land.on_held_change.is_empty() {
                client.stage_succession(land).await.map_err(unsent)?;
            }
            progress(outcomes.len(), changes.len());
        }
        self.bases.finish();
        Ok(outcomes)
    }

    /// With no client, nothing is saved.
    async fn read<'a>(
        &'a self,
        client: Option<&Client>,
        change: &'a Change,
        began: DiskTime,
    ) -> Result<(Local<'a>, Outcome)> {
        let (was, mut content, mut outcome) = (change.was.as_ref(), None::<Content>, Outcome::default());
        outcome.was = was.map(|was| (was.place.clone(), was.tracked.file));
        if let Some(Now { entry: Entry { path, mode }, hash, .. }) = &change.now {
            let file = was.map(|was| was.tracked.file).unwrap_or_default();
            let mut tracked = Tracked { file, mode: *mode, hash: hash.unwrap_or_default(), stamp: None };
            if change.changes_bytes() {
                let (local, read) = upload::read(client, &self.tree, path).await?;
                let (mode, hash, stamp) =
                    (self.tree.mode(local.mode, *mode), hash_of(&read), local.stamp.settled(began));
                client.inspect(|_| self.bases.keep(&hash, read.clone()));
                (tracked, content) = (Tracked { file, mode, hash, stamp }, Some(read));
            }
            outcome.now = Some((path.clone(), tracked));
        }
        Ok((Local { was: was.map(|was| self.own(was)), now: outcome.version(), content }, outcome))
    }

    async fn foresee(
        &self,
        client: &Client,
        how: &Land<'_>,
        land: Succession,
        landing: Landing,
    ) -> Result<Landing> {
        if land.plan.is_empty() {
            return Ok(landing);
        }
        let exact = client.at(client.latest().await?);
        let (landed, missed) =
            futures::join!(client.dry_run(land.plan), self.state.missed_by(&exact, |_| false));
        let mut missed = Vec::from_iter(missed.paths);
        let matters = |path: &RepoPath| {
            how.if_unchanged.is_some_and(|it| it.is_empty() || it.iter().any(|it| path.is_within(it)))
        };
        let is_refused = missed.iter().any(matters);
        missed.retain(|path| !is_refused || matters(path));
        Ok(Landing { landed: Some(landed?), missed, is_refused, ..landing })
    }
}
