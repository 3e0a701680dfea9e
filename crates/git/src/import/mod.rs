//! Turns commits into operations, one after another, on the tree as it stands.
//!
//! Commits are put in one line ([`order`]). An *exact* commit descends from all before it, so the tree can be
//! made its own. The *side* commits before it ([`side`]) and it ([`exact`]) are a [`stretch`], which is sent
//! as a whole, and acknowledged before the next is sent. Each exact commit therefore ends a pack, and has a token.

mod combine;
mod exact;
mod files;
mod order;
mod outbox;
mod rival;
mod side;
mod stretch;
mod weave;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gix::ObjectId;
use gix::bstr::ByteSlice;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Error, RepoPath, Result, Token, Wanted, WantedConflicts, fail};
use ogv_edit::{About, Draft};

use self::files::Files;
use self::outbox::Outbox;
use self::stretch::Stretch;
use crate::record::{self, Record};
use crate::source::{Changes, Git, Version};

/// Content in one draft. A larger commit is signed and sent in parts.
const DRAFT_BYTES: usize = 16 << 20;
/// Views kept between stretches.
const CACHE_BYTES: usize = 256 << 20;

/// Longer than a commit takes to be acknowledged across regions.
const SIGN_OF_LIFE: Duration = Duration::from_millis(250);

/// What one import did.
#[derive(Debug, Default)]
pub struct Imported {
    pub commits: u64,
    /// Those of `commits` that have a token of their own.
    pub exact: u64,
    pub authors: BTreeSet<String>,
    pub token: Token,
    /// Files that were changed both in Git and in ogv, in ways that clash.
    pub clashes: BTreeSet<RepoPath>,
    /// Files that Git deleted, and that were kept because people have other content there.
    pub not_deleted: BTreeSet<RepoPath>,
    pub submodules: BTreeSet<RepoPath>,
    /// Paths that no ogv tree may hold.
    pub refused: BTreeMap<RepoPath, Error>,
    /// The Git repository lacks the start of its history.
    pub shallow: bool,
    /// These commits put files in Git LFS, of which only the pointers came in.
    pub lfs: bool,
}

impl Imported {
    fn note(&mut self, git: &Git, changes: &Changes) -> Result<()> {
        for new in
            changes.files.iter().flat_map(|change| &change.after).filter(|_| !self.lfs).collect::<Vec<_>>()
        {
            if new.entry.path.0.rsplit_str("/").next() == Some(b".gitattributes") {
                let is_lfs = |line: &[u8]| !line.starts_with(b"#") && line.contains_str("filter=lfs");
                self.lfs |= git.blob(new.blob)?.lines().any(is_lfs);
            }
        }
        self.submodules.extend(changes.submodules.iter().map(|(path, _)| path.clone()));
        self.refused.extend(changes.refused.iter().map(|it| (it.path.clone(), it.cause.clone())));
        Ok(())
    }
}

struct Importer<'a> {
    git: &'a Git,
    client: &'a Client,
    /// Of the last exact commit.
    tree: ObjectId,
    files: Files,
    stretch: Stretch,
    outbox: Outbox,
    report: Imported,
}

/// Brings in the commits of `tip` that no import has brought yet. `progress` is told how many are done, of how many.
pub async fn import(
    client: &Client,
    git: &Git,
    tip: ObjectId,
    mut progress: impl FnMut(u64, u64),
) -> Result<Imported> {
    let caller = client.welcome().await?.caller;
    if !caller.grant.vouch {
        fail!(
            Forbidden,
            "an import vouches for Git's authors, and the key of {:?} may not; use an admin's key, or one \
             granted with `--vouch`",
            caller.grant.name
        );
    }
    client.everything().await?;
    let found = record::progress(client).await?;
    let steps = order::plan(git, found.last.as_ref().map(|last| last.commit), tip)?;
    if !steps.is_empty() || !found.unfinished.is_empty() {
        require_no_other(client, &found).await?;
    }
    let record::Progress { last, unfinished } = found;
    let mut outbox =
        Outbox::new(client, last.iter().chain(&unfinished).map(|record| record.summary.id).collect());
    take_back(client, &mut outbox, &unfinished, &caller.grant.name).await?;
    if steps.is_empty() {
        return Ok(Imported { token: client.token(), ..Imported::default() });
    }

    let mut importer = Importer {
        git,
        client,
        tree: git.tree(last.as_ref().map(|last| last.commit))?,
        files: Files::load(client, last.as_ref().map(|last| last.token(client))).await?,
        stretch: Stretch::default(),
        outbox,
        report: Imported::default(),
    };
    for (number, step) in (last.map_or(1, |last| last.number + 1)..).zip(&steps) {
        if let Err(error) = importer.commit(step.commit, number, step.exact).await {
            // The next run must find what this one sent. If that failed too, the first error says enough.
            importer.outbox.wait().await.ok();
            let message = format!("{error}. The import stopped at {}; run it again to go on", step.commit);
            return Err(Error { message, ..error });
        }
        progress(importer.report.commits, steps.len() as u64);
    }
    importer.outbox.drain().await?;
    Ok(Imported { token: client.token(), ..importer.report })
}

/// There are no locks, but a running import shows: its record grows.
async fn require_no_other(client: &Client, found: &record::Progress) -> Result<()> {
    let ops = |progress: &record::Progress| {
        BTreeSet::from_iter(progress.last.iter().chain(&progress.unfinished).map(|record| record.summary.id))
    };
    if !ops(found).is_empty() {
        tokio::time::sleep(SIGN_OF_LIFE).await;
        client.everything().await?;
        if ops(&record::progress(client).await?) != ops(found) {
            fail!(
                Unavailable,
                "another import is running, and the two would contend; try again when it ends"
            );
        }
    }
    Ok(())
}

impl Importer<'_> {
    async fn commit(&mut self, id: ObjectId, number: u64, exact: bool) -> Result<()> {
        let commit = self.git.commit(id)?;
        let part = record::about(&commit, number, false);
        if exact {
            self.exact_commit(&commit, &record::about(&commit, number, true), &part).await?;
            if self.files.cached_bytes() > CACHE_BYTES {
                self.outbox.drain().await?;
                self.files.forget_views();
            }
        } else {
            self.side_commit(&commit, &part).await?;
        }
        self.report.commits += 1;
        self.report.exact += u64::from(exact);
        self.report.authors.extend(part.vouched);
        self.report.shallow |= self.git.shallow.contains(&id);
        Ok(())
    }

    /// Returns the new file's size.
    fn create(&self, draft: &mut Draft, new: &Version) -> Result<usize> {
        let bytes = self.git.blob(new.blob)?;
        let size = bytes.len();
        draft.create(new.entry.clone(), bytes).map(|()| size)
    }
}

/// Undoes a stretch that was cut short, so that it can be made afresh. The undo is recorded as part of that
/// stretch, and is undone with it if the next attempt is cut short too.
async fn take_back(client: &Client, outbox: &mut Outbox, unfinished: &[Record], name: &str) -> Result<()> {
    let undone: ogv_edit::Undone =
        unfinished.iter().map(|record| (record.summary.id, record.summary.id)).collect();
    let files = unfinished.iter().flat_map(|record| &record.summary.files).map(|(file, _)| *file);
    let (client, mut draft) = (client.snapshot().await?, Draft::new());
    for file in BTreeSet::from_iter(files) {
        let wanted = Wanted {
            conflicts: WantedConflicts::Undoing(undone.keys().copied().collect()),
            ..Wanted::default()
        };
        let view = client.read(Target::File(file), wanted).await?;
        draft.undo(&view, &undone, &Default::default())?;
    }
    if let (Some(Record { summary, .. }), false) = (unfinished.first(), draft.is_empty()) {
        let about = About {
            stamp: summary.stamp,
            message: "Take back the part of a merge that an interrupted import left".into(),
            labels: summary.labels.clone(),
            vouched: Some(name.into()),
            ..client.about("")
        };
        let sealed = outbox.seal(draft, &about, Draft::seal_unstaged)?;
        outbox.follow(sealed).await?;
        outbox.drain().await?;
    }
    Ok(())
}
