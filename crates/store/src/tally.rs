//! What the machine's memory knows of a seat's disk.
//!
//! No disk can show that it is not an older copy of itself. So a seat that has all that was ever counted on its behalf notes,
//! outside the disk, how far each log goes, before it tells anyone. That note outlasts the process. If the next start finds
//! as much on the disk, the restart was no more than a pause. Without the note it must meet its whole group.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use ogv_core::{Cut, Position, StreamId};
use ogv_disk::{Disk, File};

use crate::message::Incarnation;
use crate::replica::{Assurance, Replica};

/// Pairs of numbers: the format, and the group with the assurance above it; the incarnation; and then each stream with its last pack.
const NAME: &str = "tally";
const FORMAT: u64 = 1;
const PAIR: usize = 16;
const HEAD: usize = 2;
const ASSURANCES: [Assurance; 3] = [Assurance::None, Assurance::OneCopy, Assurance::Full];

/// What the last process of this node has left.
pub struct Left {
    pub group: u16,
    pub incarnation: Incarnation,
    pub assurance: Assurance,
    pub held: Cut,
}

pub struct Tally {
    /// It stays open, so that it can be emptied whatever becomes of its directory.
    file: Arc<dyn File>,
    /// Whose it is. `None` until this process has replaced or emptied what was left.
    of: Option<Option<(Incarnation, Assurance)>>,
    /// The number of each stream's pair, unless it is empty.
    places: Option<BTreeMap<StreamId, usize>>,
}

fn encode((first, second): (u64, u64)) -> [u8; PAIR] {
    (u128::from(second) << 64 | u128::from(first)).to_le_bytes()
}

impl Tally {
    pub fn open(memory: &dyn Disk) -> io::Result<Self> {
        Ok(Self { file: memory.open(NAME)?, of: None, places: None })
    }

    pub fn left(&self) -> Option<Left> {
        let mut bytes = vec![0; self.file.size().ok()? as usize];
        self.file.read_at(0, &mut bytes).ok()?;
        let (pairs, []) = bytes.as_chunks::<PAIR>() else { return None };
        let mut pairs =
            pairs.iter().map(|it| u128::from_le_bytes(*it)).map(|it| (it as u64, (it >> 64) as u64));
        let ((FORMAT, group), (generation, random)) = (pairs.next()?, pairs.next()?) else { return None };
        let held = pairs.map(|(stream, number)| Position { stream: StreamId(stream), number });
        Some(Left {
            group: group as u16,
            incarnation: Incarnation { generation, random },
            assurance: *ASSURANCES.get((group >> u16::BITS) as usize)?,
            held: held.filter(|last| last.number > 0).collect(),
        })
    }

    /// Call it after each step of the seat, before anything that it says is sent.
    pub fn follow(&mut self, group: u16, seat: &Replica, written: Option<StreamId>) {
        let whole = seat.whole_incarnation();
        let is_noted = match (self.of.replace(whole) == Some(whole), whole) {
            (true, _) => written.is_none_or(|stream| self.note(stream, seat).is_ok()),
            (false, Some((incarnation, assurance))) => {
                self.begin(group, incarnation, assurance, seat).is_ok()
            }
            (false, None) => false,
        };
        if !is_noted {
            self.places = None;
            self.file.truncate(0).expect("a tally that is behind must not stay");
        }
    }

    /// The format is written last, so that half a tally is none.
    fn begin(
        &mut self,
        group: u16,
        incarnation: Incarnation,
        assurance: Assurance,
        seat: &Replica,
    ) -> io::Result<()> {
        let streams = seat.all_kept().map(|(stream, kept)| (stream.0, kept.end.packs));
        let pairs = [(incarnation.generation, incarnation.random)].into_iter().chain(streams);
        self.file.truncate(0)?;
        self.file.write_at(PAIR as u64, &Vec::from_iter(pairs.flat_map(encode)))?;
        self.places = Some(seat.all_kept().map(|(stream, _)| stream).zip(HEAD..).collect());
        self.file.write_at(0, &encode((FORMAT, (assurance as u64) << u16::BITS | u64::from(group))))
    }

    fn note(&mut self, stream: StreamId, seat: &Replica) -> io::Result<()> {
        let (Some(places), Some(kept)) = (&mut self.places, seat.kept(stream)) else { return Ok(()) };
        let next = HEAD + places.len();
        let place = *places.entry(stream).or_insert(next);
        self.file.write_at((place * PAIR) as u64, &encode((stream.0, kept.end.packs)))
    }
}
