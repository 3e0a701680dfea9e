//! Reducing a track along its chain, up to now or to a past cut, and saving checkpoints of it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use ogv_core::{Position, Result, TrackKind, codec};
use ogv_reduce::{ConflictChange, Recent, Track};
use serde::{Deserialize, Serialize};

use super::{Chain, Chains, Link, TrackId};
use crate::storage::{Key, decode};
use crate::timeline::{Snapshot, Tick};

/// A checkpoint waits until the patches since the last take this many times its size, which bounds the
/// disk that checkpoints take.
const PATCH_BYTES_PER_HEAD_BYTE: usize = 3;
/// Past this many, a read at a past cut would replay for too long, and it waits only for twice its size.
const MANY_PATCHES: u32 = 1024;
/// A rewind takes back at most this many links, and one more for so many bytes of the track's checkpoint. That
/// is about half of the links between two checkpoints.
const LEAST_REWIND: usize = 12;
const HEAD_BYTES_PER_REWOUND_LINK: usize = 256;
const PATCHES_PER_BATCH: usize = 4096;

/// The state of a track after the link at `through`, which has `tick`. It is logged at `state`.
#[derive(Serialize, Deserialize)]
struct Head {
    previous: u64,
    through: u64,
    tick: Tick,
    /// The least height of any link since the checkpoint before.
    lowest: u64,
    state: u64,
}

/// A reduced track, and how far along its chain that is.
#[derive(Clone)]
pub struct Reduced {
    pub track: Track,
    pub id: TrackId,
    pub through: u64,
    pub tick: Tick,
    /// The checkpoint that it grew from.
    pub head: u64,
    /// How many patches it has taken since, and their bytes.
    pub patches: u32,
    bytes: usize,
    lowest: u64,
    /// The size of that checkpoint, or else of the first patch.
    head_bytes: usize,
}

/// What has happened in the conflicts of some tracks, oldest first. `None` if that is not known.
pub type Changes = Option<Vec<(TrackKind, ConflictChange)>>;

/// A checkpoint that is in the log, and not yet in its chain.
pub struct Prepared {
    /// As it will be once the checkpoint is installed.
    pub reduced: Reduced,
    pub previous: u64,
    pub rows: Vec<Key<'static>>,
}

impl Reduced {
    /// Its chain, as far as it has got.
    pub fn chain(&self) -> Chain {
        Chain { tail: self.through, tick: self.tick, head: self.head }
    }
}

impl Chains {
    /// The track with every link of `chain`.
    pub fn reduce(&self, id: TrackId, chain: &Chain) -> Result<Reduced> {
        let mut reduced = self.restore(id, chain.head)?;
        self.advance(&mut reduced, chain.tail, |_| true, &mut None)?;
        reduced.track.rest();
        Ok(reduced)
    }

    /// Brings `reduced` to the end of `chain`, as a copy if others are reading it. After an error, it must be
    /// thrown away.
    pub fn update(&self, reduced: &mut Arc<Reduced>, chain: &Chain, changes: &mut Changes) -> Result<()> {
        if reduced.head != chain.head {
            (*reduced, *changes) = (Arc::new(self.reduce(reduced.id, chain)?), None);
        } else if reduced.through != chain.tail {
            let reduced = Arc::make_mut(reduced);
            reduced.track.warm();
            self.advance(reduced, chain.tail, |_| true, changes)?;
            reduced.track.rest();
        }
        Ok(())
    }

    /// The track as it was at `snapshot`, given one that has all of `chain`. A few links are taken back out, which
    /// reads far less of the log than starting from a checkpoint.
    pub fn rewind(&self, now: Arc<Reduced>, chain: &Chain, snapshot: &Snapshot) -> Result<Arc<Reduced>> {
        let most = LEAST_REWIND + now.head_bytes / HEAD_BYTES_PER_REWOUND_LINK;
        let links = self.links_after(now.id, *chain, snapshot.lower).take(most + 1).map(|link| {
            link.map(|link| Recent { locator: link.offset, stays: snapshot.cut.contains(link.pack.position) })
        });
        let links = links.collect::<Result<Vec<_>>>()?;
        if links.len() <= most {
            let recent = Vec::from_iter(links.into_iter().rev().skip_while(|link| link.stays));
            if recent.is_empty() {
                return Ok(now);
            }
            if let Some(track) = now.track.rewound(&recent, &self.archive(&now))? {
                return Ok(Arc::new(Reduced { track, ..*now }));
            }
        }
        self.reduce_at(now.id, chain, snapshot).map(Arc::new)
    }

    /// The track with those links of `chain` that are in `snapshot`: from the newest checkpoint inside it,
    /// up to the oldest checkpoint beyond it.
    pub fn reduce_at(&self, id: TrackId, chain: &Chain, snapshot: &Snapshot) -> Result<Reduced> {
        let (mut offset, mut tail) = (chain.head, chain.tail);
        while offset != 0 {
            let head = self.head(id, offset)?;
            if head.tick <= snapshot.lower {
                break;
            }
            if head.tick > snapshot.upper {
                tail = head.through;
            }
            offset = head.previous;
        }
        let mut reduced = self.restore(id, offset)?;
        self.advance(&mut reduced, tail, |position| snapshot.cut.contains(position), &mut None)?;
        Ok(reduced)
    }

    /// The links of `chain`, newest first, less most of those that are above the height `highest`.
    pub fn links_down_from(
        &self,
        id: TrackId,
        chain: &Chain,
        highest: u64,
    ) -> Result<impl Iterator<Item = Result<Link>>> {
        let (mut stretches, mut offset, mut tail) = (Vec::new(), chain.head, Some(chain.tail));
        // From a checkpoint on whose tick is that low, so are all heights.
        while offset != 0
            && let head = self.head(id, offset)?
            && let is_wanted = head.lowest <= highest
        {
            stretches.extend(tail.map(|tail| (tail, head.through)));
            (tail, offset) =
                (is_wanted.then_some(head.through), if head.tick <= highest { 0 } else { head.previous });
        }
        stretches.extend(tail.map(|tail| (tail, 0)));
        Ok(stretches.into_iter().flat_map(move |(tail, through)| self.links(id, tail, through)))
    }

    fn head(&self, id: TrackId, offset: u64) -> Result<Head> {
        decode(&self.storage.logs.read(id.space(), offset)?)
    }

    fn restore(&self, id: TrackId, head: u64) -> Result<Reduced> {
        let track = Track::new(id.file, id.kind);
        let empty = Reduced {
            track,
            id,
            through: 0,
            tick: 0,
            head,
            patches: 0,
            bytes: 0,
            lowest: u64::MAX,
            head_bytes: 0,
        };
        if head == 0 {
            return Ok(empty);
        }
        let Head { through, tick, state, .. } = self.head(id, head)?;
        let state = self.storage.logs.read(id.space(), state)?;
        let track = Track::restore(&self.storage.compressor.expand(&state)?)?;
        Ok(Reduced { track, through, tick, head_bytes: state.len(), ..empty })
    }

    /// Adds the wanted links up to `tail`. After an error, `reduced` must be thrown away.
    fn advance(
        &self,
        reduced: &mut Reduced,
        tail: u64,
        wanted: impl Fn(Position) -> bool,
        changes: &mut Changes,
    ) -> Result<()> {
        let (id, archive) = (reduced.id, self.archive(reduced));
        let links = self.links(id, tail, reduced.through);
        let links = links.filter(|link| link.as_ref().map_or(true, |link| wanted(link.pack.position)));
        let (mut links, mut decoder) = (links.collect::<Result<Vec<_>>>()?, self.decoder(id));
        links.reverse();
        // Rival chains that arrive interleaved swap places once a batch, and not once a patch.
        for batch in links.chunks(PATCHES_PER_BATCH) {
            let patches =
                batch.iter().map(|link| self.patch(id, link, &mut decoder)).collect::<Result<Vec<_>>>()?;
            let placed = patches.iter().zip(batch);
            let placed = placed
                .map(|(patch, link)| (patch, self.receipts.issue(patch.op, link.pack.position), link.offset));
            match changes {
                Some(changes) => changes
                    .extend(reduced.track.add_noting(placed, &archive)?.into_iter().map(|it| (id.kind, it))),
                None => reduced.track.add_all(placed, &archive)?,
            }
        }
        for link in &links {
            reduced.head_bytes += if link.previous == 0 { link.body.len() } else { 0 };
            (reduced.patches, reduced.bytes) = (reduced.patches + 1, reduced.bytes + link.body.len());
            (reduced.tick, reduced.lowest) = (link.pack.tick, reduced.lowest.min(link.pack.height));
        }
        reduced.through = tail;
        Ok(())
    }

    pub fn checkpoint_is_due(&self, reduced: &Reduced) -> bool {
        let ratio = if reduced.patches >= MANY_PATCHES { 2 } else { PATCH_BYTES_PER_HEAD_BYTE };
        reduced.patches >= self.checkpoint_patches && reduced.bytes / ratio >= reduced.head_bytes
    }

    /// The slow half of a checkpoint, which needs no lock. `reduced` must have every link up to its last.
    pub fn prepare_checkpoint(&self, mut reduced: Reduced) -> Prepared {
        let Reduced { id, head: previous, through, tick, lowest, .. } = reduced;
        let logs = &self.storage.logs;
        let checkpoint = reduced.track.checkpoint();
        let rows = self.write_pages(id, &checkpoint.spilled);
        let state = self.storage.compressor.compress(checkpoint.head);
        self.checkpoint_bytes.fetch_add(state.len() as u64, Ordering::Relaxed);
        let head = Head { previous, through, tick, lowest, state: logs.append(id.space(), &[&state]) };
        let head = logs.append(id.space(), &[&codec::encode(&head)]);
        Prepared {
            reduced: Reduced {
                head,
                patches: 0,
                bytes: 0,
                lowest: u64::MAX,
                head_bytes: state.len(),
                ..reduced
            },
            previous,
            rows,
        }
    }
}
