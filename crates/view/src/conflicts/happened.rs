//! Makes notices: from how the edits that wait differ between two looks at a file, and from what began and ended
//! in between, by a decision or by a rival's giving way.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Notice, Subject};
use ogv_core::{
    ConflictId, EditId, Fate, FileId, OpId, Result, Role, Shard, ShardSet, Source, Step, Token, TrackKind,
    Wanted,
};
use ogv_reduce::Settlement;

use super::index::{Move, Party, Seat, moved};
use super::{Conflicts, update_for};
use crate::chain::Link;
use crate::content::Seen;
use crate::history::Work;
use crate::storage::FileIx;
use crate::timeline::{Snapshot, Tick};

/// Those of `edits` that no move or decision tells of. The edits of a claim are left out, as each waits while it lands.
fn untold(
    seen: &Seen,
    edits: Vec<Source>,
    moves: &[Move],
    settlements: &[Settlement],
) -> Result<BTreeMap<EditId, Source>> {
    let mut left = BTreeMap::from_iter(edits.into_iter().map(|edit| (edit.edit, edit)));
    let settled = settlements.iter().flat_map(|it| &it.settled).map(|it| it.edit);
    moves.iter().map(|it| it.0.1).chain(settled).for_each(|told| _ = left.remove(&told));
    for id in Vec::from_iter(left.keys().copied()) {
        for (track, archive) in TrackKind::BOTH.map(|kind| seen.track(kind)) {
            if track.is_claimed(id, archive)? {
                left.remove(&id);
            }
        }
    }
    Ok(left)
}

/// At least the edits that wait in one version of a file, and not in the same conflict in the `other`.
fn parties(seen: &Seen, other: Option<&Seen>) -> Result<BTreeMap<Seat, Party>> {
    Ok(update_for(seen, None, other)?
        .parties
        .into_iter()
        .filter_map(|(seat, party)| Some((seat, party?)))
        .collect())
}

impl Conflicts {
    /// `seen` is the later look. `waited` may have the conflicts in which edits were between the two.
    /// `released` has edits that ceased to wait between them, of which some may have come back with no decision.
    pub(super) fn tell_of(
        &self,
        file: FileId,
        seen: &Seen,
        moves: Vec<Move>,
        settlements: Vec<Settlement>,
        waited: &BTreeMap<EditId, ConflictId>,
        released: Vec<Source>,
    ) -> Result<Vec<Notice>> {
        if moves.is_empty() && settlements.is_empty() && released.is_empty() {
            return Ok(Vec::new());
        }
        let (state, mut notices, mut told) = (seen.state(), Vec::new(), BTreeSet::new());
        let path = state.names.last_path().unwrap_or_default();
        let closed = moves.iter().filter(|(.., [_, after])| after.is_none()).map(|((_, edit), ..)| edit.op);
        let released = untold(seen, released, &moves, &settlements)?;
        let closed = closed.chain(released.keys().map(|edit| edit.op));
        let wanted = Wanted { lines: Some(0..0), fates: closed.collect(), ..Wanted::default() };
        let fates = if wanted.fates.is_empty() { Vec::new() } else { state.view(&wanted)?.fates };
        let (fates, moved) = (BTreeMap::from_iter(fates), BTreeSet::from_iter(moves.iter().map(|it| it.0.1)));
        // A file that waits for its path is applied, and stays so when a decision drops it.
        let ousting = settlements.iter().find(|it| it.ousts).map(|it| Fate::Settled(it.by.edit));
        let released =
            Vec::from_iter(released.into_values().filter(|it| fates.get(&it.edit) == Some(&Fate::Applied)));
        let mut ousted =
            BTreeSet::from_iter(released.iter().filter(|_| ousting.is_some()).map(|it| it.edit.op));
        let mut tell = |edit: Source, before, fate, holder: Option<(EditId, OpId)>| {
            let decision =
                if let Fate::Settled(by) = fate { state.decision(by)?.map(Box::new) } else { None };
            let are_whole = [
                self.sets.is_whole(edit.edit.op)?,
                holder.map_or(Ok(false), |(it, _)| self.sets.is_whole(it.op))?,
            ];
            let mut is_stopped = false;
            if let (None, Fate::Open(id)) = (before, fate) {
                for (track, archive) in TrackKind::BOTH.map(|kind| seen.track(kind)) {
                    is_stopped |= track.has_conflict(id) && track.is_stopped(edit.edit, archive)?;
                }
            }
            notices.push(Notice {
                file,
                path: path.clone(),
                edit,
                before,
                fate,
                holder,
                decision,
                are_whole,
                is_stopped,
            });
            Result::<_>::Ok(())
        };
        for ((track, id), Party { edit, holder, .. }, [before, after]) in moves {
            let fate = match after.map(Fate::Open).or_else(|| fates.get(&id).copied()) {
                Some(Fate::Applied) if let Some(fate) = ousting => {
                    ousted.insert(id.op);
                    fate
                }
                fate => fate.unwrap_or(Fate::Withdrawn),
            };
            if told.insert((id, [before, after])) {
                tell(edit.clone(), before, fate, holder)?;
            }
            if before.is_some() || after.is_none() {
                continue;
            }
            let rivals =
                track.map(|kind| seen.track(kind)).map(|(track, archive)| track.rivals_of(id, archive));
            let mut rivals = rivals.transpose()?.unwrap_or_default();
            if let Some(conflict) = after.filter(|_| track.is_some()) {
                rivals.extend(self.hinderers(seen, conflict)?);
            }
            let rivals = rivals.into_iter().map(|it| (it.edit, it.author));
            let mut authors = BTreeSet::from_iter(holder.map(|(_, author)| author));
            for (rival, signer) in holder.into_iter().chain(rivals.filter(|it| Some(*it) != holder)) {
                let all = self.purposes.merged_authors(seen, rival)?.into_iter().chain([signer]);
                for author in all.filter(|&it| authors.insert(it)) {
                    tell(edit.clone(), after, fate, Some((rival, author)))?;
                }
            }
        }
        for Settlement { by, settled, removed, .. } in settlements {
            let fate = Fate::Settled(by.edit);
            for edit in settled.iter().filter(|it| !moved.contains(&it.edit)) {
                let conflict = waited.get(&edit.edit).copied();
                conflict.map(|id| tell(edit.clone(), None, Fate::Open(id), None)).transpose()?;
                tell(edit.clone(), conflict, fate, None)?;
            }
            let is_news = |it: &Source| it.author != by.author && !ousted.contains(&it.edit.op);
            for writer in removed.into_iter().filter(is_news) {
                tell(settled.first().unwrap_or(&by).clone(), None, fate, Some((writer.edit, writer.author)))?;
            }
        }
        for edit in released {
            tell(edit, None, ousting.unwrap_or(Fate::Applied), None)?;
        }
        Ok(notices)
    }

    /// The subject's files in `shards` whose conflicts may have changed between two cuts, with repeats.
    pub fn files_with_news(
        &self,
        subject: &Subject,
        grants: &[OpId],
        shards: ShardSet,
        [since, now]: [&Snapshot; 2],
    ) -> Result<Vec<FileIx>> {
        let both =
            Snapshot { lower: since.lower.min(now.lower), upper: since.upper.max(now.upper), ..now.clone() };
        let few = match subject {
            Subject::Scope(scope) => self.few_within(scope, super::list::SMALL_SCOPE)?,
            Subject::Author(_) => None,
        };
        let mut unsure = match few {
            Some(few) => self.index.lock().unsure_among(&few, &both),
            None => self.index.lock().unsure_at(&both),
        };
        let table = self.files.read();
        unsure.retain(|&ix| shards.contains(Shard::of_file(table.get(ix).id)));
        drop(table);
        let scope = match subject {
            Subject::Author(_) => {
                let files = BTreeSet::from_iter(unsure);
                let each = grants.iter().map(|&grant| self.concerning(grant, &files));
                return Ok(each.collect::<Result<Vec<_>>>()?.concat());
            }
            Subject::Scope(scope) => scope,
        };
        let mut within = Vec::new();
        for ix in unsure {
            crate::go_on()?;
            within.extend(self.is_ever_within(ix, scope, [since, now])?.then_some(ix));
        }
        Ok(within)
    }

    /// Those of `files` whose conflicts may name the author, with repeats. The winner of a path is named in another's.
    pub(super) fn concerning(&self, author: OpId, files: &BTreeSet<FileIx>) -> Result<Vec<FileIx>> {
        let [created, edited] =
            [Work::Created, Work::Edited].map(|work| self.history.among(files, work, author));
        let clashing = files.iter().copied().filter(|&ix| self.namespace.paths.may_clash(ix));
        Ok([created?, edited?, clashing.collect()].concat())
    }

    /// The notices for the subject, of what has happened in a file from one cut to another. Only the time before the
    /// view's own begin is worked out, so this costs no more for being asked late.
    pub fn happened(
        &self,
        subject: &Subject,
        grants: &[OpId],
        ix: FileIx,
        [since, now]: [&Snapshot; 2],
    ) -> Result<Vec<Notice>> {
        let Some(begun) = self.stored.begun(Shard::of_file(self.files.get(ix).id)) else {
            return self.worked_out(subject, grants, ix, [since, now]);
        };
        let mut packs = self.timeline.cut_at(begun)?.meet(&now.cut);
        packs.join(&since.cut);
        let middle = self.timeline.at(&Token { cluster: now.token.cluster, packs })?;
        let mut notices = self.worked_out(subject, grants, ix, [since, &middle])?;
        let mut listed = self.stored.between(&self.stored.addressees(grants, &middle)?, [&middle, now])?;
        notices.extend(self.recall_file(ix, listed.remove(&ix).unwrap_or_default(), [&middle, now])?);
        Ok(notices)
    }

    /// The same by comparing the file at the two cuts.
    fn worked_out(
        &self,
        subject: &Subject,
        grants: &[OpId],
        ix: FileIx,
        [since, now]: [&Snapshot; 2],
    ) -> Result<Vec<Notice>> {
        if self.has_only_moved(ix, [since, now])? {
            return Ok(Vec::new());
        }
        let is_meant = |author| matches!(subject, Subject::Scope(_)) || grants.contains(&author);
        let (seen, then) = (self.contents.visit(ix, now)?, self.contents.visit_conflicted(ix, since, false)?);
        let mut before = then.as_ref().map(|it| parties(it, Some(&seen))).transpose()?.unwrap_or_default();
        let after = parties(&seen, then.as_ref())?;
        let is_between =
            |link: &Link| now.cut.contains(link.pack.position) && !since.cut.contains(link.pack.position);
        let mut operations = self.operations_after(ix, since.lower, is_between)?;
        // A decision that was held may have been applied since.
        operations.extend(before.keys().map(|(_, edit)| edit.op));
        let ousts = |op| self.purposes.ousts(ix, op);
        let mut settlements = seen.state().settlements(operations, ousts)?;
        settlements.retain(|it| it.settled.iter().chain(&it.removed).any(|edit| is_meant(edit.author)));
        if !settlements.is_empty() {
            // A retry stores a decision again.
            let then = then.map_or_else(|| self.contents.visit(ix, since), Ok)?;
            let known = then.state().settlements(settlements.iter().map(|it| it.by.edit.op), ousts)?;
            let known = BTreeSet::from_iter(known.iter().map(|it| it.by.edit.op));
            settlements.retain(|it| !known.contains(&it.by.edit.op));
        }
        let mut moves = Vec::from_iter(
            after.into_iter().filter_map(|(seat, party)| moved(seat, before.remove(&seat), Some(party))),
        );
        let own = before.into_iter().filter(|(_, party)| is_meant(party.edit.author));
        moves.extend(own.filter_map(|(seat, party)| moved(seat, Some(party), None)));
        let mut released = Vec::new();
        // Only an author is told of those, and it takes a replay to find them.
        for kind in TrackKind::BOTH.into_iter().filter(|_| !grants.is_empty()) {
            released.extend(self.released(ix, kind, [since, now])?);
        }
        released.retain(|edit| is_meant(edit.author));
        let mut notices =
            self.tell_of(self.files.get(ix).id, &seen, moves, settlements, &BTreeMap::new(), released)?;
        notices.retain(|it| is_meant(it.edit.author) || it.addressees().any(is_meant));
        Ok(notices)
    }

    /// The edits that ceased to wait on a track at some pack between two cuts.
    pub(super) fn released(&self, ix: FileIx, kind: TrackKind, cuts: [&Snapshot; 2]) -> Result<Vec<Source>> {
        let at_hand = |tick| self.contents.version_until(ix, tick).filter(|_| kind == TrackKind::Content);
        let file = self.files.get(ix);
        self.chains.released(file.track(ix, kind), file.chain(kind), cuts, at_hand)
    }

    /// Whether a file is known to have no news, without loading its content. A large move has a great many such.
    fn has_only_moved(&self, ix: FileIx, cuts: [&Snapshot; 2]) -> Result<bool> {
        let since = cuts[0].lower.min(cuts[1].lower);
        Ok(self.files.get(ix).content.tick <= since
            && self.has_its_path(ix, cuts[0])?
            && self.has_its_path(ix, cuts[1])?
            && !self.has_name_decision(ix, since)?)
    }

    /// The operations whose edits the wanted links after `tick` add to a file or publish in it.
    pub(super) fn operations_after(
        &self,
        ix: FileIx,
        tick: Tick,
        is_wanted: impl Fn(&Link) -> bool,
    ) -> Result<BTreeSet<OpId>> {
        let (file, mut operations) = (self.files.get(ix), BTreeSet::new());
        for kind in TrackKind::BOTH {
            let id = file.track(ix, kind);
            let mut decoder = self.chains.decoder(id);
            let links = self.chains.links_after(id, *file.chain(kind), tick);
            for link in links.filter(|link| link.as_ref().map_or(true, &is_wanted)) {
                let patch = decoder.head(&link?)?.0;
                match patch.role {
                    Role::Edits => _ = operations.insert(patch.op),
                    Role::Step(Step::Publish, edits) => operations.extend(edits.iter().map(|(_, it)| it.op)),
                    _ => {}
                }
            }
        }
        Ok(operations)
    }
}
