//! A track's checkpoints: a backward chain of saved tracks and saved images, by ascending link.
//!
//! The newest makes a load quick, and those of the last minutes a read of the recent past. So most are in the stash, which
//! uses their room again. The log keeps a few for good, which bound the work of reading any older cut.

use bytes::Bytes;
use ogv_core::{Result, codec, fail};
use serde::{Deserialize, Serialize};

use super::{Chain, Chains, Link, Reduced, TrackId};
use crate::storage::{Batch, Key, Owner, Slot, decode};
use crate::timeline::{Snapshot, Tick};

/// A checkpoint waits until the patches since the last take this many times its size, which bounds the
/// disk that checkpoints take.
const PATCH_BYTES_PER_HEAD_BYTE: usize = 3;
/// Past this many, a read at a past cut would replay for too long, and it waits only for twice its size.
const MANY_PATCHES: u32 = 1024;
/// Saving a track costs about as much as replaying so many links, or one for so many bytes of its checkpoint.
const DEAR_LINKS: usize = 12;
const HEAD_BYTES_PER_LINK: usize = 512;
/// An image waits for this many times as much. It spares no replay once any later patch needs the track.
const IMAGE_WAIT: u32 = 2;
/// One is kept for good once the patches since the last of those take this many times its size.
const PATCH_BYTES_PER_KEPT_BYTE: usize = 12;
/// A track that has taken so much bulk, and this part of its weight, is saved at once and for good. So no replay takes more.
pub(super) const MOST_BULK: usize = 32 << 20;
const BULK_SHARE: usize = 3;

/// The state of a track after the link at `through`, which has `tick`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Head {
    #[serde(skip)]
    pub offset: u64,
    previous: u64,
    /// The newest checkpoint before it that is a track, or 0.
    previous_track: u64,
    /// If not, it is an image.
    pub is_track: bool,
    pub through: u64,
    pub tick: Tick,
    /// No link since the checkpoint before is lower.
    lowest: u64,
    state: Option<State>,
    /// The bytes of the patches since the log last kept a checkpoint, and since it last kept a track.
    unkept: [usize; 2],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum State {
    Kept(u64),
    Stashed(Slot),
}

/// A checkpoint with what it has saved, as that is stored.
pub(super) struct Saved {
    pub head: Head,
    state: Bytes,
}

impl Head {
    fn track(&self) -> u64 {
        if self.is_track { self.offset } else { self.previous_track }
    }

    fn slot(&self) -> Option<Slot> {
        if let Some(State::Stashed(slot)) = self.state { Some(slot) } else { None }
    }
}

/// How far along its chain something has got, and what it has taken since the checkpoint that it grew from.
#[derive(Clone, Copy)]
pub struct Progress {
    pub id: TrackId,
    pub through: u64,
    pub tick: Tick,
    /// That checkpoint, or 0.
    pub head: u64,
    pub patches: u32,
    bytes: usize,
    /// What those [weigh](ogv_reduce::weight_of), if a track has taken them.
    pub(super) bulk: usize,
    lowest: u64,
    /// The size of that checkpoint, or else of the first patch.
    pub(super) head_bytes: usize,
}

impl Progress {
    pub(super) fn from(id: TrackId, head: &Head, head_bytes: usize) -> Self {
        let (through, tick) = (head.through, head.tick);
        Self {
            id,
            through,
            tick,
            head: head.offset,
            patches: 0,
            bytes: 0,
            bulk: 0,
            lowest: u64::MAX,
            head_bytes,
        }
    }

    pub(super) fn pass(&mut self, link: &Link) {
        self.head_bytes += if link.previous == 0 { link.size } else { 0 };
        (self.patches, self.bytes) = (self.patches + 1, self.bytes + link.size);
        (self.through, self.tick, self.lowest) =
            (link.offset, link.pack.tick, self.lowest.min(link.pack.height));
    }

    /// Takes it that a checkpoint of another kind has just been saved here.
    pub fn restart(&mut self, saved: &Progress) {
        if saved.through == self.through {
            *self = Progress { head_bytes: self.head_bytes, ..*saved };
        }
    }
}

fn owner(id: TrackId, through: u64, is_track: bool) -> Owner {
    (id.ix, through, (id.kind as u8) << 1 | u8::from(is_track))
}

/// A checkpoint that is in the log, and not yet in its chain.
pub struct Prepared {
    /// Of what was saved, once it is.
    pub progress: Progress,
    pub previous: u64,
    pub rows: Batch,
    /// Its own slot of the stash, and those of the checkpoints that it replaces.
    pub slot: Option<Slot>,
    pub replaced: Vec<Slot>,
}

impl Chains {
    /// The one at offset 0 is the empty track.
    fn head(&self, id: TrackId, offset: u64) -> Result<Head> {
        match offset {
            0 => Ok(Head { is_track: true, ..Head::default() }),
            _ => Ok(Head { offset, ..decode(&self.storage.logs.read(id.space(), offset)?)? }),
        }
    }

    /// The newest checkpoint, or the newest that is a track, that is not past the link at `through`.
    pub(super) fn head_by(&self, id: TrackId, chain: &Chain, through: u64, is_track: bool) -> Result<Head> {
        let mut head = self.head(id, chain.head)?;
        while head.through > through || is_track && !head.is_track {
            head = self.head(id, if is_track { head.previous_track } else { head.previous })?;
        }
        Ok(head)
    }

    /// The newest checkpoint inside `snapshot`, and the last link that may be in it.
    pub(super) fn head_at(&self, id: TrackId, chain: &Chain, snapshot: &Snapshot) -> Result<(Head, u64)> {
        let (mut head, mut tail) = (self.head(id, chain.head)?, chain.tail);
        while head.tick > snapshot.lower {
            tail = if head.tick > snapshot.upper { head.through } else { tail };
            head = self.head(id, head.previous)?;
        }
        Ok((head, tail))
    }

    /// What `head` has saved, or else the newest checkpoint before it that is not gone. With `is_track`, only a track will do.
    pub(super) fn saved(&self, id: TrackId, mut head: Head, is_track: bool) -> Result<Saved> {
        loop {
            if is_track && !head.is_track {
                head = self.head(id, head.previous_track)?;
            }
            let state = match head.state {
                None => Some(Bytes::new()),
                Some(State::Kept(at)) => Some(self.storage.logs.read_long(id.space(), at)?),
                Some(State::Stashed(slot)) => {
                    self.storage.stash.get(slot, owner(id, head.through, head.is_track))
                }
            };
            if let Some(state) = state {
                return Ok(Saved { head, state });
            }
            // A slow reader's own copy of the chain may end with one that has since been replaced.
            let newest = self.head(id, (self.newest_head)(id))?;
            if [newest.offset, newest.track()].contains(&head.offset) {
                fail!(Corrupt, "a checkpoint in the view's stash is damaged");
            }
            head = self.head(id, head.previous)?;
        }
    }

    /// Its state, and where that stands.
    pub(super) fn expand(&self, id: TrackId, Saved { head, state }: &Saved) -> Result<(Bytes, Progress)> {
        Ok((self.storage.compressor.expand(state)?, Progress::from(id, head, state.len())))
    }

    /// The slots of the checkpoints that no other has replaced. Unless `with_track`, that of a track is left out.
    pub fn slots_in_use(&self, id: TrackId, chain: &Chain, with_track: bool) -> Result<Vec<Slot>> {
        let last = self.head(id, chain.head)?;
        let track = self.head(id, if with_track { last.track() } else { 0 })?;
        Ok(last.slot().filter(|_| !last.is_track).into_iter().chain(track.slot()).collect())
    }

    /// The links of `chain`, newest first, less most of those that are above the height `highest`.
    pub fn links_down_from(
        &self,
        id: TrackId,
        chain: &Chain,
        highest: u64,
    ) -> Result<impl Iterator<Item = Result<Link>>> {
        let (mut stretches, mut offset, mut tail) = (Vec::new(), chain.head, Some(chain.tail));
        while offset != 0 {
            let head = self.head(id, offset)?;
            stretches.extend(tail.map(|tail| (tail, head.through)));
            // From a checkpoint on whose tick is that low, so are all heights.
            let is_low = head.tick <= highest;
            (tail, offset) = (
                (is_low || head.lowest <= highest).then_some(head.through),
                if is_low { 0 } else { head.previous },
            );
        }
        stretches.extend(tail.map(|tail| (tail, 0)));
        Ok(stretches.into_iter().flat_map(move |(tail, through)| self.links(id, tail, through)))
    }

    pub fn checkpoint_is_due(&self, progress: &Progress) -> bool {
        let ratio = if progress.patches >= MANY_PATCHES { 2 } else { PATCH_BYTES_PER_HEAD_BYTE };
        progress.patches >= self.checkpoint_patches && progress.bytes / ratio >= progress.head_bytes
    }

    /// Whether replaying the links that a track has taken costs more than saving it.
    pub fn is_dear_to_rebuild(&self, progress: &Progress) -> bool {
        progress.patches as usize >= DEAR_LINKS.max(progress.head_bytes / HEAD_BYTES_PER_LINK)
    }

    /// Whether a track must be saved before it takes more, as that alone puts its old edits out of memory.
    pub fn is_overdue(&self, Reduced { track, progress }: &Reduced) -> bool {
        progress.bulk > MOST_BULK && progress.bulk > track.weight() / BULK_SHARE
    }

    pub fn image_is_due(&self, progress: &Progress) -> bool {
        let (patches, bytes) = (progress.patches / IMAGE_WAIT, progress.bytes / IMAGE_WAIT as usize);
        self.checkpoint_is_due(&Progress { patches, bytes, ..*progress })
    }

    /// Stores what `save` gives: a state that has every link as far as `progress`, and the rows of what it has spilled.
    /// It does not if `chain` has a later checkpoint, or if a track did not grow from the newest that was saved.
    pub(super) fn prepare(
        &self,
        progress: &Progress,
        chain: &Chain,
        is_track: bool,
        save: impl FnOnce() -> (Vec<u8>, Vec<Key<'static>>),
    ) -> Result<Option<Prepared>> {
        let (&Progress { id, through, tick, lowest, .. }, logs) = (progress, &self.storage.logs);
        let last = self.head(id, chain.head)?;
        if last.through > through || is_track && last.track() != progress.head {
            return Ok(None);
        }
        let ((state, rows), (previous, previous_track)) = (save(), (last.offset, last.track()));
        self.counts.checkpoint_bytes[usize::from(is_track)].add(state.len());
        let replaced = self.slots_in_use(id, chain, is_track)?;
        let (kind, mut unkept) = (usize::from(is_track), last.unkept);
        unkept[kind] += progress.bytes;
        let is_kept = unkept[kind] >= PATCH_BYTES_PER_KEPT_BYTE * state.len() || progress.bulk > MOST_BULK;
        let slot = (!is_kept).then(|| self.storage.stash.put(owner(id, through, is_track), &state)).flatten();
        let stored = slot.map(State::Stashed).unwrap_or_else(|| {
            unkept[..=kind].fill(0);
            State::Kept(logs.append(id.space(), &[&state]))
        });
        let mut head = Head {
            offset: 0,
            previous,
            previous_track,
            is_track,
            through,
            tick,
            lowest,
            state: Some(stored),
            unkept,
        };
        head.offset = logs.append(id.space(), &[&codec::encode(&head)]);
        Ok(Some(Prepared {
            progress: Progress::from(id, &head, state.len()),
            previous,
            rows: Batch::of(rows.into_iter().map(Key::bytes).collect()),
            slot,
            replaced,
        }))
    }
}
