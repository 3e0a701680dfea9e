//! A pack on its way to views. Its holder decodes it once, and whoever passes it on only leaves bytes out. The holder's
//! own view takes its pieces as they were cut.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ogv_core::{Cut, Pack, Position, Result, Shard, ShardSet, Signed, codec};
use ogv_view::{Piece, Slice};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::feed::tuning::OFFERED;
use crate::feed::{bytes_of, places};

/// An operation's pieces seldom take more than this beyond its own bytes.
const ROOM_PER_OPERATION: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "(Position, Bytes)", into = "(Position, Bytes)")]
pub struct Parcel {
    pub position: Position,
    entries: Entries,
    ready: Option<Ready>,
}

/// For the first view of just these shards that asks.
type Ready = Arc<(ShardSet, Mutex<Option<Slice>>)>;

/// The slices that new parcels keep ready, oldest first. They may take many times a parcel's weight, and no cache counts
/// them. So they do not wait long for a view that is behind or has no room.
#[derive(Default)]
pub struct Offers(VecDeque<(Instant, Ready)>);

impl Offers {
    pub fn add(&mut self, parcels: &[Parcel], now: Instant) {
        self.0.extend(parcels.iter().filter_map(|it| Some((now + OFFERED, it.ready.clone()?))));
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some((_, ready)) = self.0.pop_front_if(|(end, _)| *end <= now) {
            let untaken = ready.1.lock().take();
            drop(untaken);
        }
    }
}

/// End to end. The first is the pack's time and what it rests on, and the rest are a view's pieces.
#[derive(Clone, Debug)]
enum Entries {
    Encoded(Bytes),
    PutOff(Arc<PutOff>),
}

/// What it takes to make the entries, if anyone should want them after all.
#[derive(Debug)]
struct PutOff {
    pack: Arc<Pack>,
    label: Bytes,
    audiences: Vec<Shard>,
    entries: OnceLock<Bytes>,
}

/// The shard that it is for, unless it is for every view, and its encoding.
type Entry<'a> = (Option<Shard>, &'a [u8]);

impl From<(Position, Bytes)> for Parcel {
    fn from((position, entries): (Position, Bytes)) -> Self {
        Self { position, entries: Entries::Encoded(entries), ready: None }
    }
}

impl From<Parcel> for (Position, Bytes) {
    fn from(parcel: Parcel) -> Self {
        (parcel.position, parcel.bytes().clone())
    }
}

fn time_of(pack: &Pack, ops: &[Signed]) -> u64 {
    pack.time.unwrap_or_else(|| Pack::time_by_stamps(ops))
}

/// The entries for `shards`. Each piece goes on to `take`.
fn encode(
    pack: &Pack,
    ops: Vec<Signed>,
    shards: ShardSet,
    mut take: impl FnMut(Option<Shard>, Piece),
) -> Bytes {
    let mut encoded = codec::encode(&(time_of(pack, &ops), &pack.rests_on));
    let mut entries = Vec::with_capacity(encoded.len() + bytes_of(pack) + ROOM_PER_OPERATION * ops.len());
    let mut put = |audience: Option<Shard>, encoded: &[u8]| {
        entries = codec::append(&(audience, encoded.len()), std::mem::take(&mut entries));
        entries.extend_from_slice(encoded);
    };
    put(None, &encoded);
    ogv_view::pieces(pack.position, ops, shards, |audience, piece| {
        encoded.clear();
        encoded = codec::append(&piece, std::mem::take(&mut encoded));
        put(audience, &encoded);
        take(audience, piece);
    });
    entries.shrink_to_fit();
    entries.into()
}

impl Parcel {
    /// What views of `shards` need of a pack.
    pub fn cut(pack: &Pack, shards: ShardSet) -> Result<Parcel> {
        Ok((pack.position, encode(pack, places::decode(pack, &[])?, shards, |_, _| {})).into())
    }

    /// For all shards, of a pack that has just been saved. This node's view has the shards `own`. Unless it `is_wanted`
    /// by other nodes, nothing is encoded until one asks.
    pub fn of_news(
        pack: Arc<Pack>,
        label: Bytes,
        ops: Vec<Signed>,
        own: ShardSet,
        is_wanted: bool,
    ) -> Parcel {
        let (position, time, rests_on) = (pack.position, time_of(&pack, &ops), pack.rests_on.clone());
        let (mut pieces, mut audiences) = (Vec::with_capacity(3 * ops.len()), Vec::new());
        let mut take = |audience: Option<Shard>, piece| {
            if audience.is_none_or(|it| own.contains(it)) {
                pieces.push(piece);
            }
        };
        let entries = if is_wanted {
            Entries::Encoded(encode(&pack, ops, ShardSet::ALL, take))
        } else {
            ogv_view::pieces(position, ops, ShardSet::ALL, |audience, piece| {
                audiences.extend(audience);
                take(audience, piece);
            });
            Entries::PutOff(Arc::new(PutOff { pack, label, audiences, entries: OnceLock::new() }))
        };
        let slice = Mutex::new(Some(Slice::of(position, time, rests_on, pieces)));
        Parcel { position, entries, ready: Some(Arc::new((own, slice))) }
    }

    fn bytes(&self) -> &Bytes {
        match &self.entries {
            Entries::Encoded(entries) => entries,
            Entries::PutOff(it) => it.entries.get_or_init(|| {
                let ops = places::decode(&it.pack, &it.label).expect("it has been decoded before");
                encode(&it.pack, ops, ShardSet::ALL, |_, _| {})
            }),
        }
    }

    /// Each entry, with the bytes that it takes up.
    fn entries(&self) -> impl Iterator<Item = (Entry<'_>, &[u8])> {
        let mut rest = &self.bytes()[..];
        std::iter::from_fn(move || {
            let (entry, after) = codec::take(rest).ok()?;
            let whole = &rest[..rest.len() - after.len()];
            rest = after;
            Some((entry, whole))
        })
    }

    /// Each entry that is for `shards`: as it is stored, and its content.
    fn entries_for(&self, shards: ShardSet) -> impl Iterator<Item = (&[u8], &[u8])> {
        let wanted =
            self.entries().filter(move |((audience, _), _)| audience.is_none_or(|it| shards.contains(it)));
        wanted.map(|((_, content), whole)| (whole, content))
    }

    /// The shard of each piece that has one.
    pub fn audiences(&self) -> Vec<Shard> {
        match &self.entries {
            Entries::Encoded(_) => self.entries().filter_map(|((audience, _), _)| audience).collect(),
            Entries::PutOff(it) => it.audiences.clone(),
        }
    }

    pub fn narrow(&self, shards: ShardSet) -> Parcel {
        let kept = Vec::from_iter(self.entries_for(shards).map(|(whole, _)| whole));
        let is_whole = kept.iter().map(|entry| entry.len()).sum::<usize>() == self.bytes().len();
        (self.position, if is_whole { self.bytes().clone() } else { kept.concat().into() }).into()
    }

    pub fn slice(&self, shards: ShardSet) -> Result<Slice> {
        if let Some(slice) = self.ready.as_ref().filter(|it| it.0 == shards).and_then(|it| it.1.lock().take())
        {
            return Ok(slice);
        }
        let mut contents = self.entries_for(shards).map(|(_, content)| content);
        let (time, rests_on): (u64, Cut) = codec::decode(contents.next().unwrap_or_default())?;
        Ok(Slice::of(self.position, time, rests_on, contents.map(codec::decode).collect::<Result<_>>()?))
    }

    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        128 + match &self.entries {
            Entries::Encoded(entries) => entries.len(),
            Entries::PutOff(it) => bytes_of(&it.pack) + ROOM_PER_OPERATION * it.pack.ops.len(),
        }
    }
}

#[cfg(test)]
mod tests {
    use ogv_core::{Body, Edit, Entry, Mode, OpId, Operation, SecretKey, StreamId};

    use super::*;

    fn pack() -> Arc<Pack> {
        let create = |number: u8| {
            let entry = Entry { path: format!("file-{number}").as_str().into(), mode: Mode::File };
            let content =
                Some(ogv_core::Piece::Text("a line\n".repeat(100 * usize::from(number) + 1).into()));
            let body = Body::Edits(vec![Edit::Create { entry, content, terms: Default::default() }]);
            let op = Operation::new(OpId([1; 32]), OpId([2; 32]), number.into(), body, &[]);
            op.sign(&SecretKey::from_seed([3; 32])).unwrap().bytes
        };
        let position = Position { stream: StreamId(7), number: 1 };
        Arc::new(Pack {
            position,
            rests_on: Cut::default(),
            ops: (0..12).map(create).collect(),
            time: Some(5),
        })
    }

    #[test]
    fn pieces_that_no_view_has_taken_soon_are_freed_and_can_be_cut_again() {
        let (pack, mut offers, now) = (pack(), Offers::default(), Instant::now());
        let ops = places::decode(&pack, &[]).unwrap();
        let news = Parcel::of_news(pack.clone(), Bytes::new(), ops, ShardSet::ALL, false);
        offers.add(std::slice::from_ref(&news), now);
        for (later, is_kept) in [(OFFERED / 2, true), (OFFERED, false)] {
            offers.expire(now + later);
            assert_eq!(news.ready.as_ref().unwrap().1.lock().is_some(), is_kept);
        }
        let pieces = |parcel: &Parcel| codec::encode(&parcel.slice(ShardSet::ALL).unwrap());
        assert_eq!(pieces(&news), pieces(&Parcel::cut(&pack, ShardSet::ALL).unwrap()));
    }

    #[test]
    fn a_view_gets_the_same_pieces_whether_they_were_kept_for_it_encoded_at_once_or_encoded_later() {
        let (pack, half) = (pack(), ShardSet::from_iter(Shard::all().step_by(2)));
        let plain = Parcel::cut(&pack, ShardSet::ALL).unwrap();
        let pieces = |parcel: &Parcel, shards| codec::encode(&parcel.slice(shards).unwrap());
        assert_ne!(pieces(&plain, half), pieces(&plain, ShardSet::ALL));
        for (own, is_wanted) in [(ShardSet::ALL, false), (half, false), (half, true)] {
            let ops = places::decode(&pack, &[]).unwrap();
            let news = Parcel::of_news(pack.clone(), Bytes::new(), ops, own, is_wanted);
            assert_eq!(news.audiences(), plain.audiences());
            for shards in [ShardSet::ALL, half, half, ShardSet::ALL] {
                assert_eq!(pieces(&news, shards), pieces(&plain, shards));
            }
            assert_eq!(codec::encode(&news), codec::encode(&plain));
            assert_eq!(codec::encode(&news.narrow(half)), codec::encode(&Parcel::cut(&pack, half).unwrap()));
        }
    }
}
