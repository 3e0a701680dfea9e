//! Holds an edit that was saved long after its check, and so has displaced work that landed in between.
//!
//! Its pack was sealed just before a cut, a freeze or a crash. No node can take a sealed pack back, as another may have
//! it. But the nodes that worked on meanwhile know that they had the other edit while this one was not saved yet.
//! The ranking spares most such work by itself. A `Hold` can stall too, and take out a copy of its edit that has landed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use ogv_core::api::Target;
use ogv_core::{
    Body, Code, Conflict, ConflictKind, Contender, Cut, Edit, Fate, FileId, FileView, Held, Level, OpId,
    Position, codec,
};
use ogv_core::{Result, StreamId, Terms, Token, TrackKind, Wanted};
use ogv_disk::{Disk, blocking};
use ogv_transport::Client;
use ogv_view::{Snapshot, View};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::Pact;
use crate::duties::Duties;
use crate::duties::tuning::{
    GLANCE, LATELY, MENDED_AT_ONCE, MOMENTS, PAST_KEPT_EVERY, ROUND, SAVED_KEPT, STOOD,
};
use crate::views::{Late, LiveView, Moment, Past};

async fn read(client: &Client, file: FileId, wanted: Wanted) -> Result<FileView> {
    client.read_files(vec![(Target::File(file), wanted)]).await?.remove(0)
}

/// The file that has two [`Moment`]s for the next start, the older of which had stood by the time of the newer.
const KEPT_PAST: &str = "stood";
pub type KeptPast = [(Token, Vec<usize>); 2];

pub fn read_past(disk: &dyn Disk) -> Option<KeptPast> {
    codec::decode(&disk.read(KEPT_PAST).ok()??).ok()
}

/// How far this node's own stream was saved, at each of the last moments when that had changed. Oldest first.
#[derive(Default)]
pub struct Saved(Mutex<VecDeque<(Instant, Position)>>);

/// The late packs that bear on a file: those of each stream from some one on.
type Lates = Vec<Arc<Late>>;

/// How far the view has been looked at, and what is left to do about that.
#[derive(Default)]
struct Mending {
    seen: Arc<Token>,
    /// The last packs of these were late.
    streams: BTreeSet<StreamId>,
    /// A file stays here until it has been dealt with, so that an error costs no other file its turn again.
    left: BTreeMap<FileId, Lates>,
    /// The files in which a late edit has been held, each with when that was last done. An edit that was checked just
    /// before may be built on it, and bring it back.
    mended: Vec<(FileId, Lates, Instant)>,
}

impl Duties {
    pub(super) async fn keep_holding_late_edits(self: Arc<Self>) {
        let past = &self.views.past;
        *past.moments.lock() = self.recall_past().await.unwrap_or_default();
        let recalled = past.moments.lock().back().map(|it| it.token.clone());
        let noting = async {
            let mut away = BTreeMap::new();
            loop {
                sleep(ROUND).await;
                self.note_present(past, self.apart(&mut away)).await.ok();
            }
        };
        let holding = async {
            let mut mending = Mending { seen: recalled.unwrap_or_default(), ..Mending::default() };
            loop {
                sleep(GLANCE).await;
                let Ok(live) = self.views.any() else { continue };
                match self.hold_late(&live, &mut mending).await {
                    Ok(cut) => *past.mended.lock() = cut,
                    Err(error) => tracing::debug!(%error, "cannot tell yet whether an edit was saved late"),
                }
            }
        };
        let saving = async {
            loop {
                sleep(GLANCE).await;
                self.note_saved();
            }
        };
        tokio::join!(noting, holding, saving, self.keep_past(past));
    }

    /// With these moments from before the start, a restart is only an outage.
    async fn recall_past(&self) -> Option<VecDeque<Moment>> {
        let kept = self.kept_past.clone()?;
        let live = loop {
            match self.views.any() {
                Ok(live) => break live,
                Err(_) => sleep(GLANCE).await,
            }
        };
        let recall = |((token, apart), age)| {
            let Snapshot { cut, token, .. } = live.view.at(&token).ok()?;
            Some(Moment { at: Instant::now().checked_sub(age)?, cut, token, apart })
        };
        kept.into_iter().zip([LATELY + STOOD, LATELY]).map(recall).collect()
    }

    async fn keep_past(&self, past: &Past) {
        let newest = || {
            let past = past.moments.lock();
            let last = past.back()?;
            let stood = past.iter().rev().find(|it| it.at + STOOD <= last.at)?;
            // These list every stream, so that they can be read without a view.
            let whole = |it: &Moment| Token { cluster: it.token.cluster, packs: Cut::clone(&it.cut) };
            Some(codec::encode(&[stood, last].map(|it| (whole(it), &it.apart))))
        };
        let mut written = newest();
        loop {
            sleep(PAST_KEPT_EVERY).await;
            if let Some(bytes) = newest().filter(|it| written.as_ref() != Some(it)) {
                let disk = self.disk.clone();
                written = blocking(move || disk.replace(KEPT_PAST, &bytes).ok().map(|()| bytes)).await;
            }
        }
    }

    fn note_saved(&self) {
        let (store, mut saved) = (&self.query.store, self.saved.0.lock());
        let last = Position { stream: store.stream(), number: store.frontier().get(store.stream()) };
        if saved.back().is_none_or(|(_, known)| *known != last) {
            saved.push_back((Instant::now(), last));
        }
        while saved.get(1).is_some_and(|(at, _)| at.elapsed() >= SAVED_KEPT) {
            saved.pop_front();
        }
    }

    pub fn has_long_saved(&self, pack: Position, time: Duration) -> bool {
        let has_it = |last: &Position| last.stream == pack.stream && last.number >= pack.number;
        self.saved.0.lock().iter().any(|(at, last)| at.elapsed() >= time.min(SAVED_KEPT) && has_it(last))
    }

    /// A cut that has this node's holds of the late edits in `packs`, unless those take long.
    pub async fn mended(&self, packs: &Cut) -> Result<Cut> {
        let began = Instant::now();
        while !self.views.past.mended.lock().covers(packs) && began.elapsed() < STOOD {
            self.views.any()?;
            sleep(GLANCE / 2).await;
        }
        Ok(Cut::clone(&self.views.any()?.view.cut()))
    }

    pub fn has_stood(&self, pack: Position) -> bool {
        let past = self.views.past.moments.lock();
        past.iter().rev().find(|it| it.at.elapsed() >= LATELY).is_some_and(|it| it.cut.contains(pack))
            || self.kept_past.as_ref().is_some_and(|[_, (last, _)]| last.packs.contains(pack))
    }

    /// Whether `first` and the rest of its stream may have displaced work that landed while they were not saved.
    async fn find_late(&self, live: &LiveView, first: Position, follows_late: bool) -> Result<Option<Late>> {
        if self.has_stood(first) {
            return Ok(None);
        }
        let topology = self.peers.topology();
        let group = topology.layout().group_of(first.stream);
        let Some(mut late) = self.views.past.late(live, (first, group), follows_late)? else {
            return Ok(None);
        };
        if let Some(group) = group.filter(|_| late.was_away && !late.was_apart) {
            let call = Pact::HasStood(first).into();
            late.is_just_saved = match self.peers.ask_most(&topology.layout().groups[group], &call).await {
                Err(_) if self.feeds.unheard_for(STOOD).contains(&group) => false,
                answers => !answers?.contains(&true),
            };
        }
        Ok((late.has_missed || late.is_just_saved).then_some(late))
    }

    /// Whether `pack` was saved before the pack `lost_at` had stood for long. Then only the news of it is late, as when
    /// both parts of a split network have gone on writing.
    async fn was_in_time(
        &self,
        live: &LiveView,
        pack: Position,
        lost_at: Position,
        late: &Late,
    ) -> Result<bool> {
        let since =
            late.earlier.iter().find(|(_, cut)| cut.contains(lost_at) && late.stood.contains(lost_at));
        let time = match since {
            Some((at, _)) => at.elapsed().saturating_sub(STOOD),
            // This node was out of touch, so it goes by when that was sealed.
            None => {
                Duration::from_millis(self.signer.clock.now().saturating_sub(live.view.time_of(lost_at)?))
            }
        };
        let call = Pact::HasLongSaved(pack, time).into();
        Ok(self.peers.call_within(STOOD, pack.stream.writer(), &call).await.unwrap_or(false))
    }

    /// For [`Moment::apart`]. `away` has those groups, each with when it was found to be back. It stays a while
    /// longer, as the news at hand may still lack all that it did meanwhile.
    fn apart(&self, away: &mut BTreeMap<usize, Option<Instant>>) -> Vec<usize> {
        away.retain(|_, back| back.get_or_insert_with(Instant::now).elapsed() < STOOD);
        let (unheard, topology) = (self.feeds.unheard_for(STOOD / 2), self.peers.topology());
        away.extend(unheard.into_iter().filter(|&group| topology.is_abroad(group)).map(|it| (it, None)));
        away.keys().copied().collect()
    }

    async fn note_present(&self, past: &Past, apart: Vec<usize>) -> Result<()> {
        let (began, news, live) = (Instant::now(), self.feeds.news().await?, self.views.any()?);
        live.reach(&news).await?;
        let (Snapshot { cut, token, .. }, mut past) = (live.view.now()?, past.moments.lock());
        // A slow look says little of when the view had what.
        if began.elapsed() < STOOD / 2 {
            if past.len() == MOMENTS {
                past.pop_front();
            }
            past.push_back(Moment { at: Instant::now(), cut, token, apart });
        }
        Ok(())
    }

    /// Deals with what has come since it last did, and gives the cut that has it.
    async fn hold_late(&self, live: &LiveView, mending: &mut Mending) -> Result<Arc<Cut>> {
        let now = live.view.now()?;
        // A view that has been opened anew may lack what was seen.
        let is_defended = live.view.catalog().features().level() >= Level::FORMAT_2;
        let Some(seen) = live.view.at(&mending.seen).ok().filter(|_| is_defended) else {
            mending.seen = now.token;
            return Ok(now.cut);
        };
        mending.mended.retain(|(.., at)| at.elapsed() < LATELY);
        for (file, lates, at) in &mut mending.mended {
            let has_changed = !live.watch(live.view.operations_between(*file, &seen, &now))?.is_empty();
            if has_changed && self.restore(live, *file, lates).await? {
                *at = Instant::now();
            }
        }
        let lates = self.lates_between(live, [&seen, &now], &mut mending.streams).await?;
        let has_lates = !lates.is_empty();
        // Their edits have stood too by now.
        mending.left.retain(|_, lates| {
            lates.retain(|late| !self.has_stood(late.first));
            !lates.is_empty()
        });
        if has_lates {
            let until = now.clone();
            for (file, lates) in live.slowly(move |view| borne_on(view, &lates, [&seen, &until])).await? {
                let known = mending.left.entry(file).or_default();
                let is_new = |late: &Arc<Late>| !known.iter().any(|it| it.has(late.first));
                let new = Vec::from_iter(lates.into_iter().filter(is_new));
                known.extend(new);
            }
        }
        mending.seen = now.token;
        let outcome = self.mend(live, mending).await;
        if has_lates {
            *self.views.past.last_late.lock() = Some(Instant::now());
        }
        outcome.map(|()| now.cut)
    }

    /// Those among the packs between two cuts. It brings `streams` up to the second.
    async fn lates_between(
        &self,
        live: &LiveView,
        [seen, now]: [&Snapshot; 2],
        streams: &mut BTreeSet<StreamId>,
    ) -> Result<Lates> {
        let first_of = |last: Position| Position { number: seen.cut.get(last.stream) + 1, ..last };
        let firsts = Vec::from_iter(now.cut.beyond(&seen.cut).iter().map(first_of));
        // A node that has been away asks about every stream, and changes to its files wait meanwhile.
        let find = async |&first: &Position| -> Result<_> {
            let Some(late) = self.find_late(live, first, streams.contains(&first.stream)).await? else {
                return Ok(None);
            };
            Ok(Some((late, self.is_history(first).await.unwrap_or(false))))
        };
        let (found, mut lates) = (join_all(Vec::from_iter(firsts.iter().map(find))).await, Lates::new());
        for (Position { stream, .. }, late) in firsts.into_iter().zip(found) {
            let Some((late, is_history)) = late? else {
                streams.remove(&stream);
                continue;
            };
            streams.extend(late.has_missed.then_some(stream));
            lates.extend((!is_history).then(|| Arc::new(late)));
        }
        if lates.iter().any(|late| late.was_away) {
            live.reach(&*self.feeds.news().await?).await?;
        }
        Ok(lates)
    }

    /// Goes through the files that are left. Changes to several files wait meanwhile.
    async fn mend(&self, live: &LiveView, Mending { left, mended, .. }: &mut Mending) -> Result<()> {
        let mend = |(file, lates): (FileId, Lates)| async move {
            let has_held = async {
                for late in &lates {
                    self.keep_copies(live, file, late).await?;
                }
                self.restore(live, file, &lates).await
            };
            (has_held.await, file, lates)
        };
        let all = Vec::from_iter(std::mem::take(left).into_iter().map(mend));
        let (mut each, mut outcome) = (stream::iter(all).buffer_unordered(MENDED_AT_ONCE), Ok(()));
        while let Some((has_held, file, lates)) = each.next().await {
            match has_held {
                Ok(has_held) => mended.extend(has_held.then(|| (file, lates, Instant::now()))),
                Err(error) => (outcome, _) = (Err(error), left.insert(file, lates)),
            }
        }
        outcome
    }

    /// Puts back what `lates` have displaced in a file. To hold one edit may let in another that is as late.
    /// Says whether it has held any.
    async fn restore(&self, live: &LiveView, file: FileId, lates: &Lates) -> Result<bool> {
        let (client, mut done) = (self.clients.under(live, OpId::default()), BTreeSet::new());
        let mut recent = Vec::new();
        for late in lates {
            recent.extend((!is_built_on(live, file, late)?).then_some(late));
        }
        while !recent.is_empty() {
            let now = live.view.now()?;
            let (packs, at) =
                (Vec::from_iter(recent.iter().map(|it| (it.first, it.without.clone()))), now.clone());
            let view = live.slowly(move |view| view.won_by(file, &packs, &at)).await?;
            let (mut held, mut late_edits) = (BTreeSet::new(), BTreeSet::new());
            for late in &recent {
                let before = client.at(Token::clone(&late.without));
                for (winner, lost_at) in intruders(live, &client, &view, late).await? {
                    let (&Contender { file, track, .. }, source) = (winner, view.source(winner.source));
                    let edit = Held { file, track, edit: source.edit };
                    // Another copy of it may have been saved in time.
                    if !late_edits.contains(&edit)
                        && fates(&before, file, [source.edit.op])
                            .await?
                            .is_none_or(|then| then.fates.is_empty())
                        && !self.was_in_time(live, source.receipt.position, lost_at, late).await?
                    {
                        late_edits.insert(edit);
                    }
                }
            }
            for edit in late_edits {
                let now = now.clone();
                held.extend(live.slowly(move |view| view.to_hold(edit, &now)).await?);
            }
            // A `Hold` does nothing to a claim's loose edit.
            held.retain(|it| done.insert(*it));
            if held.is_empty() {
                break;
            }
            let ops = Vec::from_iter(BTreeSet::from_iter(held.iter().map(|it| it.edit.op)));
            let (hold, _) = self.signer.sign(live, Body::Hold(Vec::from_iter(held)), &ops).await?;
            self.signer.vitals.holds.add(1);
            self.signer.save(live, hold, Cut::clone(&now.cut)).await?;
        }
        Ok(!done.is_empty())
    }

    /// Puts back each edit that had stood until a `Hold` in `late` named it. An edit that keeps it does that.
    async fn keep_copies(&self, live: &LiveView, file: FileId, late: &Late) -> Result<()> {
        let mut held = live.watch(live.view.held_since(file, &live.view.at(&late.without)?))?;
        held.retain(|(it, pack)| late.has(*pack) && (it.track == TrackKind::Name || it.edit != file.0));
        let stood = Token { cluster: late.without.cluster, packs: Cut::clone(&late.stood) };
        for (Held { track, edit, .. }, _) in held {
            let (client, now) = (self.clients.under(live, OpId::default()), live.view.now()?);
            let fate_at = async |token: &Token| -> Result<_> {
                let view = fates(&client.at(token.clone()), file, [edit.op]).await?;
                Ok(view.and_then(|view| view.fates.into_iter().find(|it| it.0 == edit)).map(|it| it.1))
            };
            if fate_at(&stood).await? == Some(Fate::Applied)
                && fate_at(&late.without).await? == Some(Fate::Applied)
                && matches!(fate_at(&now.token).await?, Some(Fate::Open(_)))
            {
                let (file, settles, keeps, terms) = (file.0, Vec::new(), vec![edit], Terms::default());
                let keep = match track {
                    TrackKind::Content => Edit::Content { file, hunks: Vec::new(), settles, keeps, terms },
                    TrackKind::Name => Edit::Name { file, change: None, settles, keeps, terms },
                };
                let (keep, _) = self.signer.sign(live, Body::Edits(vec![keep]), &[]).await?;
                self.signer.save(live, keep, Cut::clone(&now.cut)).await?;
            }
        }
        Ok(())
    }
}

/// The files in which some of `lates` may have displaced work between two cuts, each with those. What was displaced is in a conflict.
fn borne_on(view: &View, lates: &Lates, [since, until]: [&Snapshot; 2]) -> Result<Vec<(FileId, Lates)>> {
    let mut files = Vec::new();
    for file in view.contested_since(since, until) {
        let packs = view.packs_bearing_on(file, since)?;
        let bears = |late: &&Arc<Late>| packs.as_ref().is_none_or(|packs| packs.contains(late.first));
        let bearing = Vec::from_iter(lates.iter().filter(bears).cloned());
        files.extend((!bearing.is_empty()).then_some((file, bearing)));
    }
    Ok(files)
}

/// Whether others have long gone on from `late` in this file.
fn is_built_on(live: &LiveView, file: FileId, late: &Late) -> Result<bool> {
    if !late.is_old || late.is_just_saved {
        return Ok(false);
    }
    let since = live.watch(live.view.packs_since(file, &live.view.at(&late.without)?))?;
    let others = since.iter().filter(|&pack| !late.has(pack));
    Ok(live.view.at(&late.without_but(others))?.cut.contains(late.first))
}

/// The edits in the tree that are of `late` and not claimed, each with the pack of one that had stood in its place.
async fn intruders<'a>(
    live: &LiveView,
    client: &Client,
    view: &'a FileView,
    late: &Late,
) -> Result<Vec<(&'a Contender, Position)>> {
    let mut found = Vec::new();
    let takes_the_file =
        |it: &Conflict| matches!(it.kind, ConflictKind::PathTaken | ConflictKind::DeletedAndEdited);
    for conflict in view.conflicts.iter().filter(|it| it.kind.track().is_some() || takes_the_file(it)) {
        let side = |in_tree| {
            let contenders = conflict.contenders.iter().filter(move |it| it.in_tree == in_tree);
            contenders.map(|it| (it, view.source(it.source)))
        };
        for (winner, won) in
            side(true).filter(|(it, source)| !it.claimed && late.has(source.receipt.position))
        {
            for (_, lost) in side(false) {
                let (edit, pack) = (lost.edit, lost.receipt.position);
                if let Some(token) = late.standing_of(live, pack, won.receipt.position)?
                    && let Some(then) = fates(&client.at(token), view.file, [edit.op]).await?
                    && then.fates.contains(&(edit, Fate::Applied))
                    && (then.in_tree || !takes_the_file(conflict))
                {
                    found.push((winner, pack));
                }
            }
        }
    }
    Ok(found)
}

async fn fates(
    client: &Client,
    file: FileId,
    ops: impl IntoIterator<Item = OpId>,
) -> Result<Option<FileView>> {
    let wanted =
        Wanted { lines: Some(0..0), fates: Vec::from_iter(BTreeSet::from_iter(ops)), ..Wanted::default() };
    match read(client, file, wanted).await {
        Err(error) if error.code == Code::NotFound => Ok(None),
        view => view.map(Some),
    }
}
