//! Holds an edit that was saved long after its check, and so has displaced work that landed in between.
//!
//! Its pack was sealed just before a cut, a freeze or a crash. No node can take a sealed pack back, as another may have
//! it. But the nodes that worked on meanwhile know that they had the other edit while this one was not saved yet.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::Target;
use ogv_core::{Body, Code, ConflictKind, Cut, EditId, Fate, FileId, FileView, Held, Level, OpId, Position};
use ogv_core::{RepoPath, Result, Shard, Signed, StreamId, Token, TrackKind, Wanted, WantedConflicts};
use ogv_repo::Client;
use ogv_view::Snapshot;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::duties::Duties;
use crate::duties::tuning::{GLANCE, LATELY, MENDED_AT_ONCE, ROUND, STOOD};
use crate::views::LiveView;

/// Recent moments, oldest first.
type Past = Mutex<VecDeque<Moment>>;

/// What the view had when that was all that an edit would be checked against.
struct Moment {
    at: Instant,
    cut: Arc<Cut>,
    token: Arc<Token>,
    /// The groups that may have been writing on the other side of a cut. What they have landed is not late.
    apart: Vec<usize>,
}

/// Packs of one stream that were saved late.
struct Late {
    first: Position,
    /// The last cut without them, and what had been in the tree for long by then.
    without: Arc<Token>,
    stood: Arc<Cut>,
}

impl Duties {
    pub(super) async fn keep_holding_late_edits(self: Arc<Self>) {
        let past = Past::default();
        let noting = async {
            loop {
                sleep(ROUND).await;
                self.note_present(&past).await.ok();
            }
        };
        let holding = async {
            let (mut seen, mut streams) = (Arc::<Token>::default(), BTreeSet::new());
            loop {
                sleep(GLANCE).await;
                let Ok(live) = self.views.any() else { continue };
                match self.hold_late(&live, &past, &seen, &mut streams).await {
                    Ok(now) => seen = now,
                    Err(error) => tracing::debug!(%error, "cannot tell yet whether an edit was saved late"),
                }
            }
        };
        tokio::join!(noting, holding);
    }

    async fn note_present(&self, past: &Past) -> Result<()> {
        let mut apart = self.feeds.unheard_for(STOOD / 2);
        apart.retain(|&group| self.peers.topology().is_abroad(group));
        let (began, news, live) = (Instant::now(), self.feeds.news().await?, self.views.any()?);
        live.reach(&news).await?;
        let (Snapshot { cut, token, .. }, mut past) = (live.view.now()?, past.lock());
        // A slow look says little of when the view had what.
        if began.elapsed() < STOOD / 2 {
            past.retain(|it| it.at.elapsed() < 2 * LATELY);
            past.push_back(Moment { at: Instant::now(), cut, token, apart });
        }
        Ok(())
    }

    /// Looks at what has come since `seen`, and gives the token that has it. The last packs of `streams` were late.
    async fn hold_late(
        &self,
        live: &LiveView,
        past: &Past,
        seen: &Arc<Token>,
        streams: &mut BTreeSet<StreamId>,
    ) -> Result<Arc<Token>> {
        let now = live.view.now()?;
        // A view that has been opened anew may lack what was seen.
        let Some(seen) =
            live.view.at(seen).ok().filter(|_| live.view.catalog().features().level() >= Level::FORMAT_2)
        else {
            return Ok(now.token);
        };
        for Position { stream, .. } in Vec::from_iter(now.cut.beyond(&seen.cut).iter()) {
            let first = Position { stream, number: seen.cut.get(stream) + 1 };
            let group = self.peers.topology().layout().group_of(stream);
            let Some(late) = late(live, past, (first, group), streams.contains(&stream))? else {
                streams.remove(&stream);
                continue;
            };
            streams.insert(stream);
            if self.is_history(first).await.unwrap_or(false) {
                continue;
            }
            let (since, until) = (seen.clone(), now.clone());
            let changed = live
                .slowly(move |view| view.changed(&since, &RepoPath::default(), None, usize::MAX - 1, &until));
            let files = changed.await?.items.into_iter().map(|it| it.file);
            let own = files.filter(|&file| live.shards.contains(Shard::of_file(file)));
            stream::iter(Vec::from_iter(own.map(|file| self.restore(live, file, &late))))
                .buffer_unordered(MENDED_AT_ONCE)
                .try_collect::<()>()
                .await?;
        }
        Ok(now.token)
    }

    /// Puts back what `late` has displaced in a file. To hold one edit may let in another that is as late.
    async fn restore(&self, live: &LiveView, file: FileId, late: &Late) -> Result<()> {
        let (client, mut done) = (self.client(live, OpId::default()), BTreeSet::new());
        loop {
            let now = live.view.now()?;
            let wanted =
                Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() };
            let view = client.at(Token::clone(&now.token)).read(Target::File(file), wanted).await?;
            let is_list =
                !view.conflicts.is_empty() && client.rules().await?.keeps_all(&view.last_entry.path);
            let mut held = intruders(&client.at(Token::clone(&late.without)), &view, is_list, late).await?;
            // A `Hold` does nothing to a claim's loose edit.
            held.retain(|it| done.insert(*it));
            if held.is_empty() {
                return Ok(());
            }
            let ops = Vec::from_iter(BTreeSet::from_iter(held.iter().map(|it| it.edit.op)));
            let (hold, _) = self.signer.sign(live, Body::Hold(Vec::from_iter(held)), &ops).await?;
            self.signer.vitals.holds.add(1);
            self.signer.save(live, hold, Cut::clone(&now.cut)).await?;
        }
    }
}

/// Whether `first`, a pack of `group`, was sealed without work that had been in the view for long before it was saved.
fn late(
    live: &LiveView,
    past: &Past,
    (first, group): (Position, Option<usize>),
    follows_late: bool,
) -> Result<Option<Late>> {
    let past = past.lock();
    let together = || past.iter().rev().filter(|it| group.is_none_or(|group| !it.apart.contains(&group)));
    let found = together().find(|it| it.at.elapsed() < LATELY && !it.cut.contains(first));
    let Some(Moment { at: then, token: without, .. }) = found else { return Ok(None) };
    let Some(Moment { cut: stood, .. }) = together().find(|it| it.at + STOOD <= *then) else {
        return Ok(None);
    };
    // A stream that has not been silent has not stalled.
    if !follows_late && stood.get(first.stream) + 1 < first.number {
        return Ok(None);
    }
    let sealed_on = live.view.at(&Token { cluster: without.cluster, packs: Cut::from_iter([first]) })?.cut;
    Ok((!sealed_on.covers(stood)).then(|| Late { first, without: without.clone(), stood: stood.clone() }))
}

/// The edits of `late` that are in the tree, in the place of one that had stood there. `before` reads without them.
async fn intruders(before: &Client, view: &FileView, is_list: bool, late: &Late) -> Result<BTreeSet<Held>> {
    let mut held = BTreeSet::new();
    for conflict in
        view.conflicts.iter().filter(|it| it.kind.track().is_some() || it.kind == ConflictKind::PathTaken)
    {
        let side = |in_tree| {
            let contenders = conflict.contenders.iter().filter(move |it| it.in_tree == in_tree);
            contenders.map(|it| (it, view.source(it.source)))
        };
        let is_late = |at: Position| at.stream == late.first.stream && at.number >= late.first.number;
        let winners =
            Vec::from_iter(side(true).filter(|(it, source)| !it.claimed && is_late(source.receipt.position)));
        let losers = side(false).filter(|(_, source)| late.stood.contains(source.receipt.position));
        let losers = BTreeSet::from_iter(losers.map(|(_, source)| source.edit));
        if winners.is_empty() || losers.is_empty() {
            continue;
        }
        // Every entry of a list is kept anyway, by a decision that builds on the late edit.
        if is_list
            && conflict.kind.track() == Some(TrackKind::Content)
            && only_insert(before, &losers).await?
        {
            continue;
        }
        let had_stood =
            fates(before, view.file, losers.iter().map(|edit| edit.op)).await?.is_some_and(|then| {
                (then.in_tree || conflict.kind != ConflictKind::PathTaken)
                    && then.fates.iter().any(|(edit, fate)| *fate == Fate::Applied && losers.contains(edit))
            });
        for (winner, source) in winners.into_iter().filter(|_| had_stood) {
            // Another copy of it may have been saved in time.
            if fates(before, winner.file, [source.edit.op]).await?.is_none_or(|then| then.fates.is_empty()) {
                held.insert(Held { file: winner.file, track: winner.track, edit: source.edit });
            }
        }
    }
    Ok(held)
}

async fn only_insert(client: &Client, edits: &BTreeSet<EditId>) -> Result<bool> {
    let ops = client.operations(&Vec::from_iter(BTreeSet::from_iter(edits.iter().map(|it| it.op)))).await?;
    let own = ops.iter().flat_map(|(Signed { id, op, .. }, _)| {
        (0..).zip(op.edits()).filter(|&(index, _)| edits.contains(&EditId { op: *id, index }))
    });
    Ok(own
        .flat_map(|(_, edit)| edit.hunks())
        .all(|hunk| hunk.spends.iter().map(|it| it.count).sum::<u32>() == 1))
}

async fn fates(
    client: &Client,
    file: FileId,
    ops: impl IntoIterator<Item = OpId>,
) -> Result<Option<FileView>> {
    let wanted =
        Wanted { lines: Some(0..0), fates: Vec::from_iter(BTreeSet::from_iter(ops)), ..Wanted::default() };
    match client.read(Target::File(file), wanted).await {
        Err(error) if error.code == Code::NotFound => Ok(None),
        view => view.map(Some),
    }
}
