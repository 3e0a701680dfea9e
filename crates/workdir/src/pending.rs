//! A land, from when it is signed until the index knows what became of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Landed};
use ogv_core::api::{Ack, Submission, Target};
use ogv_core::{Code, Edit, EditId, Entry, Error, FileId, FileView, OpId, RepoPath, Result, Token, Wanted};
use ogv_edit::Sealed;
use serde::{Deserialize, Serialize};

use crate::index::{Tracked, Updates};
use crate::own::is_version;
use crate::sealed::{seal, unseal};
use crate::state::Apart;
use crate::tree::failed;
use crate::{IN_FLIGHT, WorkingCopy};

const PENDING: &str = "pending";

#[derive(Serialize, Deserialize)]
pub struct Pending {
    op: OpId,
    stages: Vec<Vec<Submission>>,
    outcomes: Vec<Outcome>,
    /// The cut at which it was drafted.
    pub drafted_at: Token,
}

/// What a land means for one file's record.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    pub was: Option<(RepoPath, FileId)>,
    pub now: Option<(RepoPath, Tracked)>,
    /// Its edits in this land, without drops.
    edits: Vec<EditId>,
    /// Held edits from earlier lands, which these take the place of.
    pub replaced: BTreeSet<EditId>,
    /// Whether the edits are made against the cut at which the land was drafted.
    pub caught_up: bool,
}

impl Outcome {
    fn file(&self) -> FileId {
        self.was.as_ref().map(|was| was.1).or(self.now.as_ref().map(|now| now.1.file)).unwrap_or_default()
    }

    pub fn entry(&self) -> Option<Entry> {
        self.now.as_ref().map(|(path, tracked)| Entry { path: path.clone(), mode: tracked.mode })
    }

    pub fn is_in(&self, view: &FileView) -> bool {
        is_version(view, self.entry().as_ref().zip(self.now.as_ref().map(|now| now.1.hash)))
    }
}

impl Pending {
    pub fn new(sealed: &Sealed, mut outcomes: Vec<Outcome>, drafted_at: Token) -> Self {
        let (created, mut edits) = (BTreeMap::from_iter(sealed.created()), BTreeMap::<_, Vec<_>>::new());
        for (id, edit) in sealed.edits() {
            if matches!(edit, Edit::Create { .. } | Edit::Name { change: Some(_), .. })
                || !edit.hunks().is_empty()
            {
                edits.entry(edit.file(id)).or_default().push(id);
            }
        }
        for outcome in &mut outcomes {
            if let (None, Some((path, tracked))) = (&outcome.was, &mut outcome.now) {
                tracked.file = created[&*path];
            }
            outcome.edits = edits.remove(&outcome.file()).unwrap_or_default();
        }
        Self { op: sealed.op, stages: sealed.submissions(), outcomes, drafted_at }
    }
}

impl WorkingCopy {
    pub(crate) fn pending(&self) -> Result<Option<Pending>> {
        let pending: Option<Pending> = self.home.read(PENDING)?.as_deref().map(unseal).transpose()?;
        // The file outlives its land if a command is killed at the last moment.
        Ok(pending.filter(|pending| self.state.previous.is_none_or(|ack| ack.op != pending.op)))
    }

    /// A land that was signed, and may or may not be saved.
    pub fn unconfirmed(&self) -> Result<Option<OpId>> {
        Ok(self.pending()?.map(|pending| pending.op))
    }

    /// What every command that changes the index's cuts does first.
    pub(crate) async fn resend(&mut self, client: &Client) -> Result<Option<Landed>> {
        client.observe(&self.state.frontier)?;
        let Some(pending) = self.pending()? else { return Ok(None) };
        client.observe(&pending.drafted_at)?;
        self.deliver(client, &pending, &Sealed::of_submissions(pending.op, &pending.stages)?).await.map(Some)
    }

    pub(crate) async fn send(
        &mut self,
        client: &Client,
        pending: Pending,
        sealed: &Sealed,
    ) -> Result<Landed> {
        self.keep_pending(&pending)?;
        self.deliver(client, &pending, sealed).await
    }

    async fn deliver(&mut self, client: &Client, pending: &Pending, sealed: &Sealed) -> Result<Landed> {
        let landed = match client.land_sealed(sealed).await {
            Ok(landed) => landed,
            Err(error) if error.retryable() => {
                let (op, next) = (pending.op.short(), "the next `ogv land` or `ogv sync` sends it again");
                let message = format!("land {op} is not confirmed, and is kept: {next}\ncause: {error}");
                return Err(Error::new(Code::NotConfirmed, message));
            }
            // Sending it again cannot help. The changes are still in the files.
            Err(error) => return self.forget_pending().and(Err(error)),
        };
        let ack = Ack { op: landed.op, receipt: Default::default() };
        self.record(client, &pending.outcomes, &pending.drafted_at, Some(ack)).await?;
        self.forget_pending()?;
        Ok(landed)
    }

    pub(crate) fn keep_pending(&self, pending: &Pending) -> Result<()> {
        self.home.write(PENDING, &seal(pending))
    }

    fn forget_pending(&self) -> Result<()> {
        fs::remove_file(self.home.file(PENDING)).map_err(failed("remove", ".ogv/pending"))
    }

    /// Reads each file back. One that the tree has just as it was landed counts as seen there.
    pub(crate) async fn record(
        &mut self,
        client: &Client,
        outcomes: &[Outcome],
        drafted_at: &Token,
        ack: Option<Ack>,
    ) -> Result<()> {
        if outcomes.is_empty() {
            return Ok(());
        }
        let exact = &client.at(client.token());
        let reads = stream::iter(outcomes).map(|outcome| async move {
            let wanted = Wanted { lines: outcome.now.is_none().then_some(0..0), ..Wanted::default() };
            exact.read(Target::File(outcome.file()), wanted).await.map(|view| outcome.is_in(&view))
        });
        // Taking a file to be ahead is always right, so a saved land does not fail for want of a read.
        let in_tree =
            reads.buffered(IN_FLIGHT).try_collect().await.unwrap_or_else(|_| vec![false; outcomes.len()]);
        let mut state = self.state.clone();
        let (here, drafted_at) = (state.name(&exact.token()), state.name(drafted_at));
        let mut updates =
            Updates::from_iter(outcomes.iter().filter_map(|each| Some((each.was.clone()?.0, None))));
        for (outcome, in_tree) in outcomes.iter().zip(in_tree) {
            let place = outcome.now.as_ref().map(|now| now.0.clone());
            place.iter().for_each(|path| state.cover(path));
            updates.extend(outcome.now.clone().map(|(path, tracked)| (path, Some(tracked))));
            state.marked.remove(&outcome.file());
            let apart = state.set_apart(outcome.file(), None);
            let (seen, mut ahead) = match outcome {
                _ if in_tree => (Some(here), Vec::new()),
                Outcome { was: None, .. } => (None, Vec::new()),
                Outcome { caught_up: true, .. } => (Some(drafted_at), Vec::new()),
                _ => (apart.seen, std::mem::take(&mut apart.ahead)),
            };
            ahead.retain(|edit| !outcome.replaced.contains(edit));
            ahead.extend(outcome.edits.iter().filter(|_| !in_tree));
            *apart = Apart { place, moved_from: None, seen, ahead };
        }
        (state.frontier, state.previous) = (exact.token(), ack.or(state.previous));
        self.commit(&updates, state)
    }
}
