//! With `regional` placement, rival claims can be published on both sides of a cut. When they meet, the loser is
//! voided, so that it is held whole. So is each change that was built on it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{ConflictFilter, Target};
use ogv_core::{
    Age, Body, Code, Conflict, ConflictKind, Contender, Cut, Edit, EditId, FileId, FileView, OpId, Position,
    Result,
};
use ogv_core::{Shard, Signed, Step, Token, Wanted, WantedConflicts, fail};
use ogv_repo::{Client, Outcome, Published};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::duties::Duties;
use crate::duties::tuning::{CUT_OFF, MENDED_AT_ONCE, PATCHES, ROUND, SWEEP, SWEEPS, TIMEOUT};
use crate::feed::Wait;
use crate::views::LiveView;

#[derive(Default)]
pub struct Splits {
    /// The files in which a change may be split. Each stays until it has been looked at.
    suspects: Mutex<BTreeSet<FileId>>,
    /// The groups whose changes have met the others', and whose losers have been voided.
    met: Mutex<BTreeSet<usize>>,
    /// The packs that each group had here when it was last among those.
    met_packs: Mutex<Cut>,
}

/// A claim that is published and not voided.
pub(super) struct Firm {
    pub claim: OpId,
    age: Age,
    /// Where its `Publish` is, and the cut that it was tried on.
    pub published_at: Position,
    pub tried_on: Arc<Cut>,
}

impl Duties {
    /// Notices can be missed, and a lost path gives none. So after a start or a heal, every conflict is looked at.
    pub(super) async fn keep_changes_whole(self: Arc<Self>) {
        let first_cut = loop {
            match self.feeds.first_cut().await {
                Ok(cut) => break cut,
                Err(_) => sleep(ROUND).await,
            }
        };
        let (mut sweeps, mut swept_at) = (SWEEPS, Instant::now());
        let (mut unheard, mut changed_at) = (Vec::new(), Instant::now());
        let mut arrived = Cut::default();
        loop {
            sleep(ROUND).await;
            let now = self.feeds.unheard_for(CUT_OFF);
            if now != unheard {
                (unheard, changed_at, sweeps) = (now, Instant::now(), SWEEPS);
                self.splits.met.lock().retain(|group| !unheard.contains(group));
            }
            // A group that is back stays unheard until its backlog has come.
            let now = self.work_of(&unheard, &self.feeds.known());
            if now != arrived {
                (arrived, changed_at) = (now, Instant::now());
            }
            // Groups come back one by one. Those that have not by then are taken to be down.
            if !unheard.is_empty() && changed_at.elapsed() < CUT_OFF {
                continue;
            }
            if sweeps > 0 && swept_at.elapsed() >= SWEEP {
                // A `Void` may split the next change, perhaps by a path.
                match self.sweep(&unheard).await {
                    Ok(true) if changed_at.elapsed() < TIMEOUT => sweeps = sweeps.max(2) - 1,
                    swept => sweeps -= usize::from(swept.is_ok()),
                }
                swept_at = Instant::now();
            }
            if self.splits.suspects.lock().is_empty() {
                if sweeps == 0 {
                    let groups = 0..self.peers.topology().layout().groups.len();
                    let heard = Vec::from_iter(groups.filter(|group| !unheard.contains(group)));
                    if let Ok(live) = self.views.any() {
                        self.splits.met_packs.lock().join(&self.work_of(&heard, &live.view.cut()));
                    }
                    self.splits.met.lock().extend(heard);
                }
                continue;
            }
            if self.catch_up(&unheard).await.is_err() {
                continue;
            }
            let files = std::mem::take(&mut *self.splits.suspects.lock());
            let mend = async |file| match self.void_split(file, &first_cut, (&unheard, &arrived)).await {
                Ok(has_voided) => has_voided,
                Err(error) => {
                    tracing::debug!(%error, "cannot tell yet whether a change is split");
                    self.splits.suspects.lock().extend(error.retryable().then_some(file));
                    false
                }
            };
            let mended =
                stream::iter(Vec::from_iter(files.into_iter().map(mend))).buffer_unordered(MENDED_AT_ONCE);
            if mended.collect::<Vec<_>>().await.contains(&true) {
                sweeps = sweeps.max(1);
            }
        }
    }

    /// A `Void` is for good, and a change may seem to lose while only part of its side's work has come.
    /// The groups that are `down` are waited for only while more of their work arrives.
    async fn catch_up(&self, down: &[usize]) -> Result<()> {
        let (latest, live) = (self.feeds.latest(Wait::WhileAlive).await, self.views.any()?);
        if latest.unheard.is_empty() || latest.unheard != down {
            latest.require_complete()?;
        }
        let (before, known) = (live.reach(&latest.cut).await?, self.feeds.known());
        match live.reach(&known).await {
            Err(behind) if live.view.cut().meet(&known) != before.meet(&known) => Err(behind),
            _ if self.feeds.unheard_for(CUT_OFF) != down => {
                fail!(Behind, "a group has just come or gone"; "try again")
            }
            _ => Ok(()),
        }
    }

    /// Says whether a change is plainly split, in any node's files.
    async fn sweep(&self, down: &[usize]) -> Result<bool> {
        self.catch_up(down).await?;
        let live = self.views.any()?;
        let (client, shards, mut is_split) = (self.client(&live, OpId::default()), live.shards, false);
        drop(live);
        let mut conflicts =
            client.open_conflicts(ConflictFilter { skips_closed: true, ..ConflictFilter::default() });
        while let Some(conflict) = conflicts.try_next().await? {
            let mut each = conflict.files.iter().flat_map(|view| &view.conflicts);
            is_split |= each.any(|it| ogv_repo::splitting(it).next().is_some());
            let files = conflict.files.iter().map(|view| view.file);
            self.splits.suspects.lock().extend(files.filter(|&file| shards.contains(Shard::of_file(file))));
        }
        Ok(is_split)
    }

    fn work_of(&self, groups: &[usize], cut: &Cut) -> Cut {
        let topology = self.peers.topology();
        cut.iter()
            .filter(|last| topology.layout().group_of(last.stream).is_some_and(|it| groups.contains(&it)))
            .collect()
    }

    /// Says whether it has voided any. The groups that are `down` have been quiet since these packs of theirs `arrived`.
    async fn void_split(
        &self,
        file: FileId,
        first_cut: &Cut,
        (down, arrived): (&[usize], &Cut),
    ) -> Result<bool> {
        let live = self.views.any()?;
        let token = Token::clone(&live.view.now()?.token);
        if self.work_of(down, &self.feeds.known()) != *arrived {
            fail!(Behind, "more work of a group that was down is arriving"; "try again");
        }
        let client = self.client(&live, OpId::default()).at(token.clone());
        let (view, mut split) = (client.read(Target::File(file), outline()).await?, BTreeSet::new());
        for conflict in &view.conflicts {
            for firm in self.split_by(&live, &client, &view, conflict).await? {
                let Firm { claim, published_at, .. } = firm;
                // An earlier release, another cluster or an import has left it split. Any amount of work may be built on it.
                let is_old = self.is_history(published_at).await.unwrap_or(false)
                    || self.has_met_an_import(&firm, &view, conflict).await
                    || first_cut.contains(published_at)
                        && was_open(&client, first_cut.meet(&live.view.cut()), file, conflict).await?;
                split.extend((!is_old).then_some(claim));
            }
        }
        if split.is_empty() || self.ends_in_history(&live, file).await? {
            return Ok(false);
        }
        for claim in split {
            let (void, _) = self.signer.sign(&live, Body::Step { claim, step: Step::Void }, &[]).await?;
            self.signer.vitals.voided_claims.add(1);
            self.signer.save(&live, void, token.packs.clone()).await?;
        }
        Ok(true)
    }

    /// Whether `conflict` has history that came after the claim was tried.
    async fn has_met_an_import(&self, firm: &Firm, view: &FileView, conflict: &Conflict) -> bool {
        let packs = conflict.contenders.iter().map(|it| view.source(it.source).receipt.position);
        let unseen = BTreeSet::from_iter(packs.filter(|&pack| !firm.tried_on.contains(pack)));
        let asked = join_all(Vec::from_iter(unseen.into_iter().map(|pack| self.is_history(pack))));
        asked.await.into_iter().any(|it| it.unwrap_or(false))
    }

    /// The published claims of which `conflict` keeps a part out of the tree.
    async fn split_by(
        &self,
        live: &LiveView,
        client: &Client,
        view: &FileView,
        conflict: &Conflict,
    ) -> Result<Vec<Firm>> {
        let ops_of = |contenders: &mut dyn Iterator<Item = &Contender>| {
            BTreeSet::from_iter(
                contenders.filter(|each| each.claimed).map(|each| view.source(each.source).edit.op),
            )
        };
        let of_side = |in_tree| conflict.contenders.iter().filter(move |each| each.in_tree == in_tree);
        let losers = match conflict.kind {
            ConflictKind::PathTaken | ConflictKind::DeletedAndEdited => {
                let winners = firm_claims(live, client, ops_of(&mut of_side(true))).await?;
                // Nothing says what a delete that is not claimed has seen.
                if winners.is_empty() && conflict.kind == ConflictKind::DeletedAndEdited {
                    return Ok(Vec::new());
                }
                return self.bereft(live, client, view, &winners).await;
            }
            ConflictKind::HeldChange => ops_of(&mut of_side(false).filter(|each| !each.builds_on.is_empty())),
            _ => ops_of(&mut ogv_repo::splitting(conflict)),
        };
        let losers = firm_claims(live, client, losers).await?;
        // If each of two rivals has won a file, only the younger goes.
        if let Some(oldest) = losers.iter().map(|it| it.age).min().filter(|_| conflict.kind.track().is_some())
        {
            for winner in firm_claims(live, client, ops_of(&mut of_side(true))).await? {
                if winner.age > oldest && has_lost_a_file(client, winner.claim).await? {
                    return Ok(vec![winner]);
                }
            }
        }
        Ok(losers)
    }

    /// The firm claims that left a file in the tree, which it has since lost to `winners` that had not seen them. A
    /// decision or an undo may knowingly take a path or delete lines, and may name a file at a path that is taken.
    async fn bereft(
        &self,
        live: &LiveView,
        client: &Client,
        view: &FileView,
        winners: &[Firm],
    ) -> Result<Vec<Firm>> {
        let is_seen = |pack: Position| winners.iter().any(|winner| winner.tried_on.contains(pack));
        let (target, now) = (Target::File(view.file), live.snapshot(&client.token(), true).await?);
        let patches = live.watch(live.view.history(&target, u64::MAX, PATCHES, &now))?;
        // A winner may have seen a claim while that was pending.
        let waiting =
            view.conflicts.iter().flat_map(|it| &it.contenders).filter(|it| it.claimed && !it.in_tree);
        let unseen = patches.into_iter().filter(|(.., pack)| !is_seen(*pack)).map(|(op, ..)| op);
        let mut ops = BTreeSet::from_iter(unseen.chain(waiting.map(|it| view.source(it.source).edit.op)));
        for (signed, _) in client.operations(&Vec::from_iter(ops.iter().copied())).await? {
            if only_drops(client, &signed, view.file).await? {
                ops.remove(&signed.id);
            }
        }
        let (naming, mut losers) = (view.source(view.named_by).edit, Vec::new());
        for firm in firm_claims(live, client, ops).await? {
            let Firm { claim, published_at, ref tried_on, .. } = firm;
            if is_seen(published_at) {
                continue;
            }
            let published =
                Token { packs: tried_on.iter().chain([published_at]).collect(), ..client.token() };
            let no_lines = Wanted { lines: Some(0..0), ..Wanted::default() };
            let then = client.at(published).read(target.clone(), no_lines).await?;
            // One that left it at another path is whole if the file goes back there.
            let is_same_name = view.entry.is_none() || then.source(then.named_by).edit == naming;
            // Its `Publish` may have been saved just after the heal, and so have a cut with the winner.
            let has_met_late =
                winners.iter().any(|it| it.claim != claim && !tried_on.contains(it.published_at))
                    || !then.in_tree && has_come_since(client, view, tried_on).await?;
            if is_same_name && (then.in_tree || has_met_late) && winners.iter().all(|it| it.claim != claim) {
                losers.push(firm);
            }
        }
        // Without the claim that gave it this path, the file has its earlier one, and the others may be whole.
        let namers = firm_claims(live, client, [naming.op].into()).await?;
        let namer = namers.into_iter().find(|namer| losers.iter().any(|it| it.claim == namer.claim));
        Ok(namer.map_or(losers, |namer| vec![namer]))
    }
}

/// Such a claim has put nothing in the file, and so loses nothing with it.
async fn only_drops(client: &Client, signed: &Signed, file: FileId) -> Result<bool> {
    let Some(claim) = signed.op.claim().filter(|it| it.lists.is_empty() || it.first.is_some()) else {
        return Ok(false);
    };
    // A later attempt lists the edits of earlier ones.
    let listed = Vec::from_iter(BTreeSet::from_iter(claim.lists.iter().map(|it| it.op)));
    let listed = if listed.is_empty() { Vec::new() } else { client.operations(&listed).await? };
    Ok(!changes(signed, file) && !listed.iter().any(|(it, _)| changes(it, file)))
}

fn changes(Signed { id, op, .. }: &Signed, file: FileId) -> bool {
    let mut own =
        (0..).zip(op.edits()).filter(|(index, edit)| edit.file(EditId { op: *id, index: *index }) == file);
    own.any(|(_, edit)| {
        !edit.hunks().is_empty()
            || edit.entry().is_some()
            || matches!(edit, Edit::Name { change: Some(_), .. })
    })
}

/// Whether this file's delete, or the file that has its path, has come after `cut`, perhaps by a `Void`.
async fn has_come_since(client: &Client, view: &FileView, cut: &Cut) -> Result<bool> {
    let then = client.at(Token { packs: cut.clone(), ..client.token() });
    let read = async |file| match then
        .read(Target::File(file), Wanted { lines: Some(0..0), ..Wanted::default() })
        .await
    {
        Err(error) if error.code == Code::NotFound => Ok(None),
        then => then.map(Some),
    };
    if view.entry.is_none() {
        return Ok(read(view.file).await?.is_some_and(|then| then.in_tree));
    }
    let over_path = view.conflicts.iter().filter(|it| it.kind == ConflictKind::PathTaken);
    let Some(winner) = over_path.flat_map(|it| &it.contenders).find(|it| it.in_tree) else {
        return Ok(false);
    };
    let is_new = |then: FileView| then.source(then.named_by).edit != view.source(winner.source).edit;
    Ok(read(winner.file).await?.is_some_and(is_new))
}

async fn was_open(client: &Client, packs: Cut, file: FileId, conflict: &Conflict) -> Result<bool> {
    let then = client.at(Token { packs, ..client.token() }).read(Target::File(file), outline()).await?;
    Ok(then.conflicts.iter().any(|it| (it.id, it.kind) == (conflict.id, conflict.kind)))
}

async fn has_lost_a_file(client: &Client, claim: OpId) -> Result<bool> {
    Ok(client.outcome_then(claim).await?.files.iter().any(|Outcome { view, .. }| {
        let mut waiting = view.conflicts.iter().flat_map(ogv_repo::splitting);
        waiting.any(|it| view.fates.iter().any(|(own, _)| *own == view.source(it.source).edit))
    }))
}

fn outline() -> Wanted {
    Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() }
}

/// The firm claims that have edits of `ops`.
pub(super) async fn firm_claims(live: &LiveView, client: &Client, ops: BTreeSet<OpId>) -> Result<Vec<Firm>> {
    let mut firm = Vec::new();
    for Published { claim, age, publish } in client.published_claims(ops).await? {
        for (publish, receipt) in client.operations(&[publish]).await? {
            // An imported one names packs of another cluster.
            let packs = publish.op.rests_on.meet(&live.view.cut());
            let tried_on = live.snapshot(&Token { packs, ..client.token() }, true).await?.cut;
            firm.push(Firm { claim, age, published_at: receipt.position, tried_on });
        }
    }
    Ok(firm)
}
