//! Turns a look at a file into notices, and keeps them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::{ConflictId, Cut, EditId, Position, Result, Role, Shard, Source, TrackKind};
use ogv_reduce::Settlement;

use super::index::Move;
use super::{Conflicts, update_for};
use crate::content::Seen;
use crate::storage::FileIx;
use crate::timeline::{Applied, Tick};

/// A look takes in its packs at once. If it has no more links than this, and its track weighs no more, they are also
/// added one by one, which shows the holds that came and went among them.
const STEPPED_LINKS: usize = 64;
const STEPPED_WEIGHT: usize = 64 << 10;

/// What a look has found.
pub(super) struct Findings {
    pub moves: Vec<Move>,
    pub settlements: Vec<Settlement>,
    /// The conflicts in which edits were since the last look, as far as is known.
    pub waited: BTreeMap<EditId, ConflictId>,
    /// Edits that ceased to wait since then.
    pub released: Vec<Source>,
    /// The file was not in memory at the last look.
    pub is_first: bool,
}

impl Conflicts {
    /// Whether a file's conflicts may have changed after a tick.
    pub(super) fn may_differ(&self, ix: FileIx, tick: Tick) -> bool {
        self.files.get(ix).tick() > tick || self.namespace.paths.may_clash(ix)
    }

    /// Gives the index a restored file as it was when its notices were last made, so that the next look goes on from there.
    pub(super) fn resume(&self, ix: FileIx, told: Tick) -> Result<()> {
        let file = self.files.get(ix);
        if self.stored.begun(Shard::of_file(file.id)).is_none() {
            return Ok(());
        }
        match self.contents.visit_conflicted(ix, &self.timeline.at_tick(told)?, false)? {
            Some(then) => {
                let update = update_for(&then, None, None)?;
                self.index.lock().update(ix, [0, told], update);
            }
            None => self.index.lock().close_all(ix, [0, told]),
        }
        // Its checkpoint may already have a decision, which then leaves no trace.
        let id = file.track(ix, TrackKind::Content);
        let mut decoder = self.chains.decoder(id);
        for link in self.chains.links_after(id, file.content, told) {
            if decoder.patch(&link?)?.edits.iter().any(|(_, edit)| !edit.settles().is_empty()) {
                self.contents.note_contested(ix);
                break;
            }
        }
        Ok(())
    }

    /// Makes the notices of what has happened in a file `after` a tick.
    pub(super) fn make_notices(&self, ix: FileIx, after: Tick, seen: &Seen, found: Findings) -> Result<()> {
        let Findings { moves, settlements, waited, mut released, is_first } = found;
        let (file, made) = (self.files.get(ix), seen.snapshot.lower);
        if moves.is_empty() && settlements.is_empty() && released.is_empty()
            || self.stored.begun(Shard::of_file(file.id)).is_none()
        {
            return Ok(());
        }
        let mut packs = Vec::new();
        for kind in TrackKind::BOTH {
            for link in self.chains.links_after(file.track(ix, kind), *file.chain(kind), after) {
                packs.extend(Some(link?.pack).filter(|pack| pack.tick <= made));
            }
        }
        if packs.len() <= STEPPED_LINKS && has_new_hold(&moves, &settlements) {
            for kind in TrackKind::BOTH {
                let is_cheap = is_first || seen.track(kind).0.weight() <= STEPPED_WEIGHT;
                if is_cheap
                    && packs.iter().any(|it| *it != packs[0])
                    && self.may_have_raced(ix, kind, after)?
                {
                    released.extend(self.released(
                        ix,
                        kind,
                        [&self.timeline.at_tick(after)?, &seen.snapshot],
                    )?);
                }
            }
        }
        // A contest over a path can begin or end by another file's pack.
        let firsts = match packs.is_empty() || moves.iter().any(|((track, _), ..)| track.is_none()) {
            true => self.firsts_of_all(after, &seen.snapshot.cut)?,
            false => firsts_of(packs),
        };
        let (notices, firsts) =
            (self.tell_of(file.id, seen, moves, settlements, &waited, released)?, Arc::new(firsts));
        notices.iter().for_each(|notice| self.stored.add(ix, notice, &firsts, [after, made]));
        let mut latest = self.notices.lock();
        notices.into_iter().for_each(|notice| latest.push(notice, firsts.clone(), &seen.snapshot));
        Ok(())
    }

    /// Whether two packs after a tick have unclaimed edits or holds for a track. It takes one to hold an edit, and another
    /// to release it.
    fn may_have_raced(&self, ix: FileIx, kind: TrackKind, after: Tick) -> Result<bool> {
        let (file, mut packs) = (self.files.get(ix), BTreeSet::new());
        let mut decoder = self.chains.decoder(file.track(ix, kind));
        for link in self.chains.links_after(file.track(ix, kind), *file.chain(kind), after) {
            let link = link?;
            if matches!(decoder.head(&link)?.0.role, Role::Edits | Role::Hold(_)) {
                packs.insert(link.pack);
            }
        }
        Ok(packs.len() > 1)
    }

    /// Of each stream, the first pack of `cut` that was applied `after` a tick.
    fn firsts_of_all(&self, after: Tick, cut: &Cut) -> Result<Cut> {
        let before = self.timeline.cut_at(after)?;
        Ok(cut
            .beyond(&before)
            .iter()
            .map(|last| Position { number: before.get(last.stream) + 1, ..last })
            .collect())
    }
}

/// The first of each stream.
fn firsts_of(mut packs: Vec<Applied>) -> Cut {
    packs.sort_unstable_by_key(|it| it.position);
    packs.chunk_by(|a, b| a.position.stream == b.position.stream).map(|same| same[0].position).collect()
}

/// Whether an edit has begun to wait since the last look, as the rival does of one that has come back.
fn has_new_hold(moves: &[Move], settlements: &[Settlement]) -> bool {
    let moved = BTreeSet::from_iter(moves.iter().map(|((_, edit), ..)| *edit));
    moves.iter().any(|(.., [before, _])| before.is_none())
        || settlements.iter().flat_map(|it| &it.settled).any(|it| !moved.contains(&it.edit))
}
