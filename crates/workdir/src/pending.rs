//! A land, from when it is signed until the index knows what became of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Landed, Parcel, is_version};
use ogv_core::api::{Ack, Target};
use ogv_core::{EditId, Entry, FileId, Hash, OpId, RepoPath, Result, Token, Wanted, error};
use serde::{Deserialize, Serialize};

use crate::index::{Tracked, Updates};
use crate::sealed::{seal, unseal};
use crate::state::{Apart, State};
use crate::tree::failed;
use crate::{Home, WorkingCopy};

const FILE: &str = "landing";
/// The files that are read back at a time.
const READ_BACK: usize = 1024;

/// What withdraws earlier attempts, and the change itself.
type Parcels = [Option<Parcel>; 2];

#[derive(Serialize, Deserialize)]
pub struct Pending {
    /// `None` if it only withdraws.
    pub op: Option<OpId>,
    pub parcels: [Option<Bytes>; 2],
    pub outcomes: Vec<Outcome>,
    /// The cut at which it was drafted.
    pub drafted_at: Token,
    pub moves_directory: bool,
    /// Whether it says the copy's recalled edits again.
    pub replaces_recalled: bool,
}

/// What a land means for one file's record.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    pub was: Option<(RepoPath, FileId)>,
    pub now: Option<(RepoPath, Tracked)>,
    /// Its edits in this land.
    pub edits: Vec<EditId>,
    /// Held edits from earlier lands, which these take the place of.
    pub replaced: BTreeSet<EditId>,
    /// Whether the edits are made against the cut at which the land was drafted.
    pub caught_up: bool,
}

impl Outcome {
    fn file(&self) -> FileId {
        self.was.as_ref().map(|was| was.1).or(self.now.as_ref().map(|now| now.1.file)).unwrap_or_default()
    }

    fn path(&self) -> Option<&RepoPath> {
        self.now.as_ref().map(|now| &now.0).or(self.was.as_ref().map(|was| &was.0))
    }

    pub fn version(&self) -> Option<(Entry, Hash)> {
        self.now
            .as_ref()
            .map(|(path, tracked)| (Entry { path: path.clone(), mode: tracked.mode }, tracked.hash))
    }
}

impl Pending {
    pub fn new(parcels: &Parcels, outcomes: Vec<Outcome>, drafted_at: Token) -> Self {
        let (op, parcels) = (parcels[1].as_ref().map(Parcel::op), parcels.each_ref());
        let parcels = parcels.map(|parcel| parcel.as_ref().map(|it| it.to_bytes().into()));
        Self { op, parcels, outcomes, drafted_at, moves_directory: false, replaces_recalled: false }
    }

    /// Gives each outcome its edits, and a new file its id. New files are signed in the order of the outcomes.
    pub fn signed(parcels: &Parcels, mut outcomes: Vec<Outcome>, drafted_at: Token) -> Self {
        let (mut created, mut edits) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (id, file) in parcels[1].iter().flat_map(Parcel::edits) {
            created.extend((file.0 == id).then_some(file));
            edits.entry(file).or_default().push(id);
        }
        let new = outcomes.iter_mut().filter(|it| it.was.is_none()).flat_map(|it| &mut it.now);
        new.zip(created).for_each(|((_, tracked), file)| tracked.file = file);
        outcomes
            .iter_mut()
            .for_each(|outcome| outcome.edits = edits.remove(&outcome.file()).unwrap_or_default());
        Self::new(parcels, outcomes, drafted_at)
    }

    pub fn keep(&self, home: &Home) -> Result<()> {
        home.write(FILE, &seal(self))
    }
}

impl WorkingCopy {
    pub(crate) fn pending(&self) -> Result<Option<Pending>> {
        let pending: Option<Pending> = self.home.read(FILE)?.as_deref().map(unseal).transpose()?;
        // The file outlives its land if a command is killed at the last moment.
        Ok(pending.filter(|pending| pending.op != self.state.previous.map(|ack| ack.op)))
    }

    /// A land that was signed, and may or may not be saved.
    pub fn unconfirmed(&self) -> Result<Option<OpId>> {
        Ok(self.pending()?.and_then(|pending| pending.op))
    }

    /// What every command that changes the index's cuts does first.
    pub(crate) async fn resend(&mut self, client: &Client) -> Result<Option<Landed>> {
        client.observe(&self.state.frontier)?;
        let Some(pending) = self.pending()? else { return Ok(None) };
        client.observe(&pending.drafted_at)?;
        let [first, second] =
            pending.parcels.each_ref().map(|it| it.as_deref().map(Parcel::from_bytes).transpose());
        Ok(self.deliver(client, &pending, [first?, second?]).await?.filter(|landed| landed.saved))
    }

    pub(crate) async fn send(
        &mut self,
        client: &Client,
        pending: Pending,
        parcels: Parcels,
    ) -> Result<Option<Landed>> {
        if pending.op.is_some() {
            pending.keep(&self.home)?;
        }
        self.deliver(client, &pending, parcels).await
    }

    async fn deliver(
        &mut self,
        client: &Client,
        pending: &Pending,
        parcels: Parcels,
    ) -> Result<Option<Landed>> {
        let mut results = [None, None];
        for ((parcel, result), is_withdrawal) in parcels.iter().zip(&mut results).zip([true, false]) {
            *result = match (
                OptionFuture::from(parcel.as_ref().map(|it| client.deliver(it))).await.transpose(),
                pending.op,
            ) {
                (Ok(Some(withdrawal)), _) if !withdrawal.saved && is_withdrawal => {
                    return self.forget(pending).and(Client::decided_meanwhile());
                }
                (Ok(landed), _) => landed,
                (Err(cause), Some(op)) if cause.retryable() => {
                    return Err(error!(
                        NotConfirmed, "land {} is not confirmed, and is kept: {}", op.short(), cause.message;
                        "the next `ogv land` or `ogv sync` sends it again"
                    ));
                }
                // Sending it again cannot help. The changes are still in the files.
                (Err(cause), _) => return self.forget(pending).and(Err(cause)),
            };
        }
        let [_, landed] = results;
        if landed.as_ref().is_none_or(|landed| landed.saved) && !pending.outcomes.is_empty() {
            self.record(client, pending).await?;
        } else if pending.replaces_recalled {
            self.commit(&Updates::new(), State { recalled: Default::default(), ..self.state.clone() })?;
        }
        self.forget(pending).map(|()| landed)
    }

    fn forget(&self, pending: &Pending) -> Result<()> {
        pending
            .op
            .map_or(Ok(()), |_| fs::remove_file(self.home.file(FILE)))
            .map_err(failed("remove", ".ogv/landing"))
    }

    /// Reads each file back. One that the tree has just as it was landed counts as seen there.
    async fn record(&mut self, client: &Client, pending: &Pending) -> Result<()> {
        let (exact, outcomes) = (&client.at(client.token()), &pending.outcomes);
        let own = BTreeSet::from_iter(outcomes.iter().map(Outcome::file));
        let (in_tree, missed) = futures::join!(
            read_back(exact, outcomes),
            self.state.missed_by(exact, |file| own.contains(&file))
        );
        // Taking a file to be ahead is always right, so a saved land does not fail for want of a read.
        let in_tree = in_tree.unwrap_or_else(|_| vec![false; outcomes.len()]);
        let mut state = State { missed, ..self.state.clone() };
        if pending.replaces_recalled {
            state.recalled = Default::default();
        }
        let (here, drafted_at) = (state.name(&exact.token()), state.name(&pending.drafted_at));
        let mut updates =
            Updates::from_iter(outcomes.iter().filter_map(|each| Some((each.was.clone()?.0, None))));
        for (outcome, in_tree) in outcomes.iter().zip(in_tree) {
            let place = outcome.now.as_ref().map(|now| now.0.clone());
            place.iter().for_each(|path| state.cover(path));
            updates.extend(outcome.now.clone().map(|(path, tracked)| (path, Some(tracked))));
            state.marked.remove(&outcome.file());
            match outcome.path() {
                Some(path) if in_tree => drop(state.missed.paths.remove(path)),
                path => state.missed.paths.extend(path.cloned()),
            }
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
        state.moved_at = pending.moves_directory.then(|| exact.token()).or(state.moved_at);
        let ack = pending.op.map(|op| Ack { op, receipt: Default::default() });
        (state.frontier, state.previous) = (exact.token(), ack.or(state.previous));
        self.commit(&updates, state)
    }
}

/// Whether each file is in the tree just as it was landed.
async fn read_back(exact: &Client, outcomes: &[Outcome]) -> Result<Vec<bool>> {
    let batch = async |outcomes: &[Outcome]| {
        let wanted = |it: &Outcome| Wanted { lines: it.now.is_none().then_some(0..0), ..Wanted::default() };
        let views =
            exact.read_all(outcomes.iter().map(|it| (Target::File(it.file()), wanted(it))).collect()).await?;
        let is_in = |(outcome, view): (&Outcome, _)| {
            is_version(&view, outcome.version().as_ref().map(|it| (&it.0, it.1)))
        };
        Ok(Vec::from_iter(outcomes.iter().zip(views).map(is_in)))
    };
    stream::iter(outcomes.chunks(READ_BACK)).map(batch).buffered(4).try_concat().await
}
