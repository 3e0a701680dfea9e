//! A track in the log: a backward chain of patches, and another of checkpoints.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use ogv_core::{FileId, Patch, Position, Result, TrackKind};
use ogv_reduce::{Recent, Track};
use serde::{Deserialize, Serialize};

use crate::feed::PatchBytes;
use crate::files::FileIx;
use crate::rows::Key;
use crate::timeline::Placed;
use crate::{Moment, View};

/// A checkpoint waits until the patches since the last take this many times its size, which bounds the
/// disk that checkpoints take.
const PATCH_BYTES_PER_HEAD_BYTE: u32 = 3;
/// Past this many, a read at a past cut would replay for too long, and it waits only for twice its size.
const MANY_PATCHES: u32 = 1024;
/// A rewind takes back at most this many links, and one more for so many bytes of the track's checkpoint. That
/// is about half of the links between two checkpoints.
const LEAST_REWIND: usize = 12;
const HEAD_BYTES_PER_REWOUND_LINK: u32 = 256;
const PATCHES_PER_BATCH: usize = 4096;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    /// The offset of the newest [`Link`], or 0.
    pub tail: u64,
    /// The offset of the newest [`Head`], or 0.
    pub head: u64,
    /// The patches since that checkpoint, and their bytes.
    pub patches: u32,
    bytes: u32,
    head_bytes: u32,
    /// The greatest height of any link.
    highest: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    previous: u64,
    pub position: Position,
    pub height: u64,
    /// How far above it the highest link before it is.
    pub overhang: u64,
    pub body: Stored,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Stored {
    Here(PatchBytes),
    /// A staged patch was logged when it came, at this offset.
    Parked(u64),
}

/// A patch that is about to be linked.
pub struct Incoming {
    pub body: Stored,
    /// Its size in the log.
    pub bytes: usize,
    /// As it was before it was compressed, if it is likely to be reduced soon.
    pub plain: Option<PatchBytes>,
}

/// The state of a track after the link at `through`, which is logged at `state`.
#[derive(Serialize, Deserialize)]
struct Head {
    previous: u64,
    through: u64,
    state: u64,
}

/// A reduced track, and how far along its chain that is.
#[derive(Clone)]
pub struct Reduced {
    pub track: Track,
    pub id: TrackId,
    pub through: u64,
    /// How many patches it has taken since it was restored.
    pub added: u32,
    /// The checkpoint that it grew from.
    pub head: u64,
}

#[derive(Clone, Copy)]
pub struct TrackId {
    pub ix: FileIx,
    pub file: FileId,
    pub kind: TrackKind,
}

/// A checkpoint that is in the log, and not yet in its chain.
pub struct Prepared {
    head: u64,
    bytes: u32,
    rows: Vec<Key>,
}

impl Chain {
    pub fn is_single(&self) -> bool {
        self.patches == 1 && self.head == 0
    }

    pub fn checkpoint_is_due(&self, least_patches: u32) -> bool {
        let ratio = if self.patches >= MANY_PATCHES { 2 } else { PATCH_BYTES_PER_HEAD_BYTE };
        self.patches >= least_patches && self.bytes / ratio >= self.head_bytes
    }
}

impl View {
    pub(crate) fn link(
        &self,
        chain: &mut Chain,
        Placed { height, position }: Placed,
        Incoming { body, bytes, plain }: Incoming,
    ) {
        if chain.tail == 0 {
            chain.head_bytes = bytes as u32;
        }
        chain.highest = chain.highest.max(height);
        let link = Link { previous: chain.tail, position, height, overhang: chain.highest - height, body };
        chain.tail = self.log.append(&link);
        if let Some(plain) = plain {
            let bytes = plain.0.len();
            self.recent.keep(chain.tail, Link { body: Stored::Here(plain), ..link }, bytes);
        }
        chain.patches = chain.patches.saturating_add(1);
        chain.bytes = chain.bytes.saturating_add(bytes as u32);
    }

    /// The links from `tail` back, with their offsets, while those are at least `first`.
    pub(crate) fn links(&self, tail: u64, first: u64) -> impl Iterator<Item = Result<(u64, Link)>> {
        let mut next = tail;
        std::iter::from_fn(move || {
            let offset = Some(std::mem::take(&mut next)).filter(|&offset| offset >= first.max(1))?;
            Some(self.recent.get(offset).map_or_else(|| self.log.read(offset), Ok).map(|link| {
                next = link.previous;
                (offset, link)
            }))
        })
    }

    pub(crate) fn patch(&self, body: &Stored) -> Result<Patch> {
        match body {
            Stored::Here(bytes) => self.decode_patch(bytes),
            Stored::Parked(offset) => self.decode_patch(&self.log.read(*offset)?),
        }
    }

    pub(crate) fn decode_patch(&self, bytes: &PatchBytes) -> Result<Patch> {
        crate::decode(&self.expand_patch(&bytes.0)?)
    }

    /// Whether every link of `chain` is in `moment`, so that the track is now as it was then.
    pub(crate) fn is_whole_at(&self, chain: &Chain, moment: &Moment) -> Result<bool> {
        if chain.tail >= moment.upper {
            return Ok(false);
        }
        for link in self.links(chain.tail, moment.lower) {
            if !moment.cut.contains(link?.1.position) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The track with every link of `chain`.
    pub(crate) fn reduce(&self, id: TrackId, chain: &Chain) -> Result<Reduced> {
        let mut reduced = self.restore(id, chain.head)?;
        self.advance(&mut reduced, chain.tail, |_| true)?;
        reduced.track.rest();
        Ok(reduced)
    }

    /// Brings `reduced` to the end of `chain`, as a copy if others are reading it. After an error, it must be
    /// thrown away.
    pub(crate) fn update(&self, reduced: &mut Arc<Reduced>, id: TrackId, chain: &Chain) -> Result<()> {
        if reduced.head != chain.head {
            *reduced = Arc::new(self.reduce(id, chain)?);
        } else if reduced.through != chain.tail {
            let reduced = Arc::make_mut(reduced);
            reduced.track.warm();
            self.advance(reduced, chain.tail, |_| true)?;
            reduced.track.rest();
        }
        Ok(())
    }

    /// The track as it was at `moment`, given one that has all of `chain`. A few links are taken back out, which
    /// reads far less of the log than starting from a checkpoint.
    pub(crate) fn rewind(&self, now: Arc<Reduced>, chain: &Chain, moment: &Moment) -> Result<Arc<Reduced>> {
        let most = LEAST_REWIND + (chain.head_bytes / HEAD_BYTES_PER_REWOUND_LINK) as usize;
        let links = self.links(chain.tail, moment.lower).take(most + 1).map(|link| {
            link.map(|(locator, link)| Recent { locator, stays: moment.cut.contains(link.position) })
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
        self.reduce_at(now.id, chain, moment).map(Arc::new)
    }

    /// The track with those links of `chain` that are in `moment`: from the newest checkpoint inside it,
    /// up to the oldest checkpoint beyond it.
    pub(crate) fn reduce_at(&self, id: TrackId, chain: &Chain, moment: &Moment) -> Result<Reduced> {
        let (mut offset, mut tail) = (chain.head, chain.tail);
        while offset != 0 {
            let head: Head = self.log.read(offset)?;
            if head.through < moment.lower {
                break;
            }
            if head.through >= moment.upper {
                tail = head.through;
            }
            offset = head.previous;
        }
        let mut reduced = self.restore(id, offset)?;
        self.advance(&mut reduced, tail, |position| moment.cut.contains(position))?;
        Ok(reduced)
    }

    fn restore(&self, id: TrackId, offset: u64) -> Result<Reduced> {
        let (track, through) = if offset == 0 {
            (Track::new(id.file, id.kind), 0)
        } else {
            let head: Head = self.log.read(offset)?;
            (Track::restore(&self.squeezer.expand(&self.log.read::<Bytes>(head.state)?)?)?, head.through)
        };
        Ok(Reduced { track, id, through, added: 0, head: offset })
    }

    /// Adds the wanted links up to `tail`. After an error, `reduced` must be thrown away.
    pub(crate) fn advance(
        &self,
        reduced: &mut Reduced,
        tail: u64,
        wanted: impl Fn(Position) -> bool,
    ) -> Result<()> {
        let links = self.links(tail, reduced.through + 1);
        let links = links.filter(|link| link.as_ref().map_or(true, |(_, link)| wanted(link.position)));
        let archive = self.archive(reduced);
        let links = links.collect::<Result<Vec<_>>>()?;
        // Rival chains that arrive interleaved swap places once a batch, and not once a patch.
        for batch in links.rchunks(PATCHES_PER_BATCH) {
            let patches = batch.iter().map(|(_, link)| self.patch(&link.body)).collect::<Result<Vec<_>>>()?;
            let oldest_first = patches.iter().zip(batch).rev().map(|(patch, (offset, link))| {
                (patch, self.config.receipts.issue(patch.op, link.position), *offset)
            });
            reduced.track.add_all(oldest_first, &archive)?;
        }
        reduced.added = reduced.added.wrapping_add(links.len() as u32);
        reduced.through = tail;
        Ok(())
    }

    /// The slow half of a checkpoint, which needs no lock. `reduced` is unusable until [`View::install`].
    pub(crate) fn prepare_checkpoint(&self, reduced: &mut Reduced) -> Prepared {
        let checkpoint = reduced.track.checkpoint();
        let rows = self.write_pages(reduced.id, &checkpoint.spilled);
        let state = Bytes::from(self.squeezer.squeeze(checkpoint.head));
        self.head_bytes.fetch_add(state.len() as u64, Ordering::Relaxed);
        let head = Head { previous: reduced.head, through: reduced.through, state: self.log.append(&state) };
        Prepared { head: self.log.append(&head), bytes: state.len() as u32, rows }
    }

    /// Call with the state locked for writing, so that a commit has all of a checkpoint or none.
    /// `covered` is the chain as it was when `reduced` had all of it.
    pub(crate) fn install(
        &self,
        reduced: &mut Reduced,
        prepared: Prepared,
        covered: &Chain,
        chain: &mut Chain,
    ) {
        self.rows.put_keys(prepared.rows);
        reduced.head = prepared.head;
        (chain.head, chain.head_bytes) = (prepared.head, prepared.bytes);
        chain.patches -= covered.patches;
        chain.bytes -= covered.bytes;
    }
}
