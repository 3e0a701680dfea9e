//! Patches and links as the logs have them.

use bytes::Bytes;
use ogv_core::{
    Age, Edit, EditId, Entry, Format, Manner, OpId, Patch, Result, Role, Step, codec, error, fail,
};
use rustc_hash::FxHashMap;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::TrackId;
use super::incoming::NO_EDITS;
use crate::storage::{Compressor, ShortPosition, Storage, take};
use crate::timeline::{Applied, Tick};

/// The entry that a patch gives its file, if it only creates that, in a way that nothing can contest.
pub fn plain_create(patch: &Patch) -> Option<&Entry> {
    match (&patch.role, &patch.edits[..]) {
        (Role::Edits, [(_, Edit::Create { entry, terms, .. })]) if terms.manner == Manner::Plain => {
            Some(entry)
        }
        _ => None,
    }
}

/// `edits` are as they were sent or logged.
pub fn with_edits(head: Patch, edits: &[u8], compressor: &Compressor) -> Result<Patch> {
    let patch = head.with_edits(&compressor.expanded(edits)?);
    patch.or_else(|cause| fail!(Corrupt, "a patch in the view is damaged: {cause}"))
}

/// An operation, as a record of some track names it.
#[derive(Clone, Copy)]
enum Named {
    /// The one that created the file.
    Creator,
    Id(OpId),
    /// That of a link of the track's log, which is so far before the one that this record's link follows.
    At(i64),
    /// The attempt that came with that one.
    AttemptAt(i64),
}

/// One number, whose lowest two bits tell the kinds apart, and then the id if it has one. A patch has five of these.
impl Serialize for Named {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match *self {
            Named::Creator => (0_i64,).serialize(out),
            Named::Id(op) => (1_i64, op).serialize(out),
            Named::At(back) => (back << 2 | 2,).serialize(out),
            Named::AttemptAt(back) => (back << 2 | 3,).serialize(out),
        }
    }
}

impl<'de> Deserialize<'de> for Named {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(2, NamedVisitor)
    }
}

struct NamedVisitor;

impl<'de> Visitor<'de> for NamedVisitor {
    type Value = Named;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("an operation")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Named, A::Error> {
        let cut_short = || serde::de::Error::custom("the name of an operation is cut short");
        let number: i64 = fields.next_element()?.ok_or_else(cut_short)?;
        Ok(match number & 3 {
            0 => Named::Creator,
            1 => Named::Id(fields.next_element()?.ok_or_else(cut_short)?),
            2 => Named::At(number >> 2),
            _ => Named::AttemptAt(number >> 2),
        })
    }
}

/// A [`Role`], without what the rest of its record says.
#[derive(Serialize, Deserialize)]
enum ShortRole {
    Edits,
    FirstClaim,
    /// A change that replaces none, with this attempt.
    Attempted(Named),
    Other(Role),
}

/// What comes first in a link: the link before, its pack's position and tick, and how far its height is below that.
type LinkHead = (u64, ShortPosition, Tick, u64);

/// What follows, or stands alone while a staged patch waits.
#[derive(Serialize, Deserialize)]
enum Body {
    /// Its compressed edits follow.
    Patch {
        op: Named,
        author: u32,
        vouched: Option<String>,
        stamp: u64,
        format: Format,
        role: ShortRole,
        parents: SmallVec<[Named; 3]>,
    },
    /// A staged patch was logged when it came, at this offset.
    Parked(u64),
    /// A step of a claim, with the one operation whose edits it names, and their indexes.
    Step { claim: Named, step: Step, of: Named, indexes: SmallVec<[u32; 2]> },
}

/// One step of a track's chain.
#[derive(Clone)]
pub struct Link {
    pub offset: u64,
    pub previous: u64,
    pub pack: Applied,
    /// Empty if it has been [let go](Link::without_body).
    pub(super) body: Bytes,
    /// The length of that.
    pub(super) size: usize,
}

impl Link {
    /// Whoever decodes it reads it again.
    pub(super) fn without_body(self) -> Self {
        Self { body: Bytes::new(), ..self }
    }
}

pub(super) fn link_head(storage: &Storage, previous: u64, pack: Applied) -> Vec<u8> {
    let head: LinkHead = (previous, storage.shorten(pack.position), pack.tick, pack.tick - pack.height);
    codec::encode(&head)
}

pub(super) fn read_link(storage: &Storage, id: TrackId, offset: u64) -> Result<Link> {
    let record = storage.logs.read(id.space(), offset)?;
    let ((previous, position, tick, below), body) = take::<LinkHead>(&record)?;
    let pack = Applied { height: tick - below, position: storage.position(position)?, tick };
    Ok(Link { offset, previous, pack, size: body.len(), body: record.slice_ref(body) })
}

pub(super) fn append_parked(out: Vec<u8>, offset: u64) -> Vec<u8> {
    codec::append(&Body::Parked(offset), out)
}

/// Logs `patch` with its compressed `edits` after `head`, which is that of a link that follows the one at `previous`, or
/// else empty. `locate` may know where the track has a link of an operation. The log has the ids of its change and
/// attempt already if it is given `attempted_at`, the offset of a link with both.
pub(super) fn log_patch(
    storage: &Storage,
    id: TrackId,
    (head, previous): (Vec<u8>, u64),
    (patch, edits): (&Patch, &[u8]),
    attempted_at: Option<u64>,
    locate: impl Fn(OpId) -> Option<u64>,
) -> u64 {
    let log = |body: &Body, edits| storage.logs.append(id.space(), &[&codec::append(body, head), edits]);
    let back = |offset: u64| previous.wrapping_sub(offset).cast_signed();
    let name = |&op: &OpId| {
        if op == id.file.0.op {
            Named::Creator
        } else {
            locate(op).map(back).map_or(Named::Id(op), Named::At)
        }
    };
    let attempted_at = attempted_at.map(back);
    let change = |op: &OpId| attempted_at.filter(|_| *op != id.file.0.op).map_or_else(|| name(op), Named::At);
    let role = match &patch.role {
        Role::Edits => ShortRole::Edits,
        Role::Claim(age) if *age == (Age { stamp: patch.stamp, first: patch.op }) => ShortRole::FirstClaim,
        Role::Attempted(age, attempt) if *age == (Age { stamp: patch.stamp, first: patch.op }) => {
            ShortRole::Attempted(attempted_at.map_or(Named::Id(*attempt), Named::AttemptAt))
        }
        &Role::Step(step, ref named)
            if !named.is_empty()
                && named.iter().all(|(track, edit)| (*track, edit.op) == (id.kind, named[0].1.op)) =>
        {
            let claim = attempted_at.map_or_else(|| name(&patch.op), Named::AttemptAt);
            let indexes = named.iter().map(|(_, edit)| edit.index).collect();
            return log(&Body::Step { claim, step, of: change(&named[0].1.op), indexes }, &[]);
        }
        other => ShortRole::Other(other.clone()),
    };
    let body = Body::Patch {
        op: match (&patch.role, attempted_at) {
            (Role::Step(..), Some(at)) => Named::AttemptAt(at),
            _ => change(&patch.op),
        },
        author: storage.authors.number(patch.author),
        vouched: patch.vouched.clone(),
        stamp: patch.stamp,
        format: patch.format,
        role,
        parents: patch.parents.iter().map(name).collect(),
    };
    log(&body, edits)
}

/// Decodes the patches of one track, and remembers the operations of the links that it has seen.
pub struct Decoder<'a> {
    storage: &'a Storage,
    id: TrackId,
    known: FxHashMap<u64, OpId>,
    attempts: FxHashMap<u64, OpId>,
}

impl<'a> Decoder<'a> {
    pub(super) fn new(storage: &'a Storage, id: TrackId) -> Self {
        Self { storage, id, known: Default::default(), attempts: Default::default() }
    }

    /// Tells it the operations of the links at these offsets.
    pub(super) fn know(&mut self, links: impl IntoIterator<Item = (u64, OpId)>) {
        self.known.extend(links);
    }

    /// A patch's record, and what follows that.
    fn body(&self, link: &Link) -> Result<(Body, Bytes)> {
        match link.body.is_empty() {
            true => self.follow(&read_link(self.storage, self.id, link.offset)?.body),
            false => self.follow(&link.body),
        }
    }

    fn follow(&self, bytes: &Bytes) -> Result<(Body, Bytes)> {
        match take(bytes)? {
            (Body::Parked(offset), _) => self.follow(&self.storage.logs.read_long(self.id.space(), offset)?),
            (body, edits) => Ok((body, bytes.slice_ref(edits))),
        }
    }

    /// `link` is the one whose record has `named`.
    fn resolve(&mut self, link: &Link, named: Named) -> Result<OpId> {
        let offset = |back: i64| link.previous.wrapping_sub(back.cast_unsigned());
        match named {
            Named::Creator => Ok(self.id.file.0.op),
            Named::Id(op) => Ok(op),
            Named::At(back) => match self.known.get(&offset(back)) {
                Some(&op) => Ok(op),
                None => self.op(&read_link(self.storage, self.id, offset(back))?),
            },
            Named::AttemptAt(back) => {
                if !self.attempts.contains_key(&offset(back)) {
                    self.op(&read_link(self.storage, self.id, offset(back))?)?;
                }
                self.attempts
                    .get(&offset(back))
                    .copied()
                    .ok_or_else(|| error!(Corrupt, "a link in the view names no attempt"))
            }
        }
    }

    /// The link's operation, if that has edits in it or lists some.
    pub fn editor(&mut self, link: &Link) -> Result<Option<OpId>> {
        match self.body(link)?.0 {
            Body::Step { .. }
            | Body::Patch { role: ShortRole::Other(Role::Step(..) | Role::Hold(_)), .. } => Ok(None),
            _ => self.op(link).map(Some),
        }
    }

    fn op(&mut self, link: &Link) -> Result<OpId> {
        match self.body(link)?.0 {
            Body::Patch { op, role, .. } => self.learn(link, op, &role),
            Body::Step { claim, .. } => self.resolve(link, claim),
            Body::Parked(_) => unreachable!("parked ones are followed"),
        }
    }

    /// Remembers the operations of a link, and gives its own.
    fn learn(&mut self, link: &Link, op: Named, role: &ShortRole) -> Result<OpId> {
        let op = self.resolve(link, op)?;
        self.known.insert(link.offset, op);
        let attempt = match *role {
            ShortRole::Attempted(attempt) => self.resolve(link, attempt)?,
            ShortRole::Other(Role::Attempted(_, attempt)) => attempt,
            _ => return Ok(op),
        };
        self.attempts.insert(link.offset, attempt);
        Ok(op)
    }

    /// The patch without its edits, and those as they are logged.
    pub fn head(&mut self, link: &Link) -> Result<(Patch, Bytes)> {
        let (body, edits) = self.body(link)?;
        let Body::Patch { op, author, vouched, stamp, format, role, parents } = body else {
            let Body::Step { claim, step, of, indexes } = body else {
                unreachable!("parked ones are followed")
            };
            let (claim, op) = (self.resolve(link, claim)?, self.resolve(link, of)?);
            let named = indexes.into_iter().map(|index| (self.id.kind, EditId { op, index }));
            return Ok((Patch::step(claim, step, named.collect()), NO_EDITS));
        };
        let (op, author) = (self.learn(link, op, &role)?, self.storage.authors.id(author)?);
        let parents = parents.into_iter().map(|parent| self.resolve(link, parent)).collect::<Result<_>>()?;
        let role = match role {
            ShortRole::Edits => Role::Edits,
            ShortRole::FirstClaim => Role::Claim(Age { stamp, first: op }),
            ShortRole::Attempted(attempt) => {
                Role::Attempted(Age { stamp, first: op }, self.resolve(link, attempt)?)
            }
            ShortRole::Other(role) => role,
        };
        Ok((Patch { op, author, vouched, stamp, format, role, parents, edits: Vec::new() }, edits))
    }

    pub fn patch(&mut self, link: &Link) -> Result<Patch> {
        let (head, edits) = self.head(link)?;
        with_edits(head, &edits, &self.storage.compressor)
    }
}
