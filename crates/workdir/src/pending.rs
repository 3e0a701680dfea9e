//! A land, from when it is signed until the index knows what became of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Landed};
use ogv_core::api::{Ack, Submission, Target};
use ogv_core::{Code, ConflictKind, Entry, Error, Fate, FileId, Hash, OpId, RepoPath, Result, Signed};
use ogv_core::{TrackKind, Wanted, WantedConflicts};
use ogv_edit::{Draft, Outgoing, Sealed};
use serde::{Deserialize, Serialize};

use crate::index::{Tracked, Updates, seal, unseal};
use crate::land::hash_of_view;
use crate::state::Apart;
use crate::tree::failed;
use crate::{IN_FLIGHT, WorkingCopy};

const PENDING: &str = "pending";
/// Holds, by hash, the versions that were landed from here and that no cut has.
const LANDED: &str = "landed";

#[derive(Serialize, Deserialize)]
pub struct Pending {
    op: OpId,
    stages: Vec<Vec<Submission>>,
    outcomes: Vec<Outcome>,
}

/// What a land means for one file's record.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub was: Option<(RepoPath, FileId)>,
    pub now: Option<(RepoPath, Tracked)>,
    /// The bytes that were landed, if they are new and not large.
    pub text: Option<Bytes>,
    /// The operation that holds the file's edits, if it has any.
    pub ops: Vec<OpId>,
    /// Whether those replace the held edits of earlier lands.
    pub supersedes: bool,
}

impl Outcome {
    fn file(&self) -> FileId {
        self.was.as_ref().map(|was| was.1).or(self.now.as_ref().map(|now| now.1.file)).unwrap_or_default()
    }
}

impl Pending {
    pub fn new(sealed: &Sealed, mut outcomes: Vec<Outcome>) -> Self {
        let created = BTreeMap::from_iter(sealed.created());
        let ops = BTreeMap::from_iter(sealed.edits().map(|(id, edit)| (edit.file(id), id.op)));
        for outcome in &mut outcomes {
            if let (None, Some((path, tracked))) = (&outcome.was, &mut outcome.now) {
                tracked.file = created[&*path];
            }
            outcome.ops.extend(ops.get(&outcome.file()));
        }
        let stages = sealed.stages.iter().map(|stage| stage.iter().map(Outgoing::submission).collect());
        Self { op: sealed.op, stages: stages.collect(), outcomes }
    }

    fn sealed(&self) -> Result<Sealed> {
        let outgoing = |sent: &Submission| {
            Ok(Outgoing { signed: Signed::decode(sent.op.clone())?, receipts: sent.receipts.clone() })
        };
        let stages = self.stages.iter().map(|stage| stage.iter().map(outgoing).collect());
        Ok(Sealed { op: self.op, stages: stages.collect::<Result<_>>()? })
    }
}

impl WorkingCopy {
    fn pending(&self) -> Result<Option<Pending>> {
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
        self.deliver(client, &pending, &pending.sealed()?).await.map(Some)
    }

    pub(crate) async fn send(
        &mut self,
        client: &Client,
        pending: Pending,
        sealed: &Sealed,
    ) -> Result<Landed> {
        self.home.write(PENDING, &seal(&pending))?;
        self.deliver(client, &pending, sealed).await
    }

    async fn deliver(&mut self, client: &Client, pending: &Pending, sealed: &Sealed) -> Result<Landed> {
        let landed = match client.land_sealed(sealed).await {
            Ok(landed) => landed,
            Err(error) if error.retryable() => {
                let message = format!(
                    "land {} is not confirmed, and is kept: the next `ogv land` or `ogv sync` sends it again\ncause: {error}",
                    pending.op.short()
                );
                return Err(Error::new(Code::NotConfirmed, message));
            }
            // Sending it again cannot help. The changes are still in the files.
            Err(error) => return self.forget_pending().and(Err(error)),
        };
        let superseded = pending.outcomes.iter().filter(|outcome| outcome.supersedes);
        let superseded =
            Vec::from_iter(superseded.map(|each| (each.file(), self.state.ahead(each.file()).to_vec())));
        let ack = Ack { op: landed.op, receipt: Default::default() };
        self.record(client, &pending.outcomes, Some(ack)).await?;
        self.forget_pending()?;
        // Failing this leaves both attempts in the conflict, which loses nothing.
        withdraw(client, superseded).await.ok();
        Ok(landed)
    }

    fn forget_pending(&self) -> Result<()> {
        fs::remove_file(self.home.file(PENDING)).map_err(failed("remove", ".ogv/pending"))
    }

    /// Reads each file back. One that the tree has just as it was landed counts as seen there.
    pub(crate) async fn record(
        &mut self,
        client: &Client,
        outcomes: &[Outcome],
        ack: Option<Ack>,
    ) -> Result<()> {
        let exact = &client.at(client.token());
        let reads = stream::iter(outcomes).map(|outcome| async move {
            let wanted = Wanted { lines: outcome.now.is_none().then_some(0..0), ..Wanted::default() };
            let view = exact.read(Target::File(outcome.file()), wanted).await?;
            Result::<_>::Ok(outcome.now.as_ref().map_or(view.entry.is_none(), |(path, tracked)| {
                let entry = Entry { path: path.clone(), mode: tracked.mode };
                view.entry == Some(entry) && hash_of_view(&view) == tracked.hash
            }))
        });
        // Taking a file to be ahead is always safe, so a saved land does not fail for want of a read.
        let matches =
            reads.buffered(IN_FLIGHT).try_collect().await.unwrap_or_else(|_| vec![false; outcomes.len()]);
        let mut state = self.state.clone();
        let here = state.name(&exact.token());
        let mut updates =
            Updates::from_iter(outcomes.iter().filter_map(|each| Some((each.was.clone()?.0, None))));
        for (outcome, matches) in outcomes.iter().zip(matches) {
            let place = outcome.now.as_ref().map(|now| now.0.clone());
            place.iter().for_each(|path| state.cover(path));
            updates.extend(outcome.now.clone().map(|(path, tracked)| (path, Some(tracked))));
            let apart = state.set_apart(outcome.file(), place.clone());
            if matches {
                *apart = Apart { place, seen: Some(here), ..Apart::default() };
                continue;
            }
            (apart.moved_from, apart.seen) = (None, apart.seen.filter(|_| outcome.was.is_some()));
            apart.ahead.extend(&outcome.ops);
            if let Some(text) = &outcome.text {
                fs::create_dir_all(self.home.file(LANDED)).map_err(failed("create", ".ogv/landed"))?;
                self.home.write(format!("{LANDED}/{}", Hash::of(text)), text)?;
            }
        }
        (state.frontier, state.previous) = (exact.token(), ack.or(state.previous));
        self.commit(&updates, state)
    }

    /// The file's recorded version, if it is one that only this working copy has.
    pub(crate) fn landed_text(&self, tracked: &Tracked) -> Result<Option<Bytes>> {
        if self.state.ahead(tracked.file).is_empty() {
            return Ok(None);
        }
        let text = self.home.read(format!("{LANDED}/{}", tracked.hash))?;
        Ok(text.filter(|text| Hash::of(text) == tracked.hash).map(Bytes::from))
    }

    pub(crate) fn drop_unused_texts(&self) -> Result<()> {
        let ahead = self.state.apart.values().filter(|apart| !apart.ahead.is_empty());
        let tracked = self.index.get(ahead.filter_map(|apart| apart.place.clone()))?;
        let used = BTreeSet::from_iter(tracked.values().map(|tracked| tracked.hash.to_string()));
        for entry in fs::read_dir(self.home.file(LANDED)).into_iter().flatten().flatten() {
            if !used.contains(&*entry.file_name().to_string_lossy()) {
                fs::remove_file(entry.path()).map_err(failed("remove", entry.path().display()))?;
            }
        }
        Ok(())
    }
}

/// Drops these operations' held edits to each file, so that keeping every contender cannot double them.
async fn withdraw(client: &Client, superseded: Vec<(FileId, Vec<OpId>)>) -> Result<()> {
    let mut draft = Draft::new();
    for (file, fates) in superseded {
        let wanted = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, fates };
        let view = client.read(Target::File(file), wanted).await?;
        let on_lines =
            view.conflicts.iter().filter(|each| each.kind == ConflictKind::Contended(TrackKind::Content));
        let open = Vec::from_iter(on_lines.map(|conflict| Fate::Open(conflict.id)));
        for (edit, _) in view.fates.iter().filter(|(_, fate)| open.contains(fate)) {
            draft.give_up(&view, *edit)?;
        }
    }
    if !draft.is_empty() {
        client.land(draft, "Withdraw an attempt that a later one replaces").await?;
    }
    Ok(())
}
