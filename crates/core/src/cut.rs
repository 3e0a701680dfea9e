//! Names for sets of operations: positions, cuts, tokens and receipts.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::{NodeId, OpId, codec};

/// The packs that one incarnation of one node wrote: the node in the top 16 bits, the rest random.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(#[serde(with = "postcard::fixint::le")] pub u64);

impl StreamId {
    pub fn new(writer: NodeId, random: u64) -> Self {
        Self(u64::from(writer.0) << 48 | random >> 16)
    }

    pub fn writer(self) -> NodeId {
        NodeId((self.0 >> 48) as u16)
    }
}

impl fmt::Debug for StreamId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

/// A pack. Numbers start at 1; number 0 is in every cut, and is where the genesis stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub stream: StreamId,
    pub number: u64,
}

/// A prefix of each of some streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<Position>")]
pub struct Cut(Vec<Position>);

impl Cut {
    /// The last pack of `stream` in this cut, or 0.
    pub fn get(&self, stream: StreamId) -> u64 {
        self.find(stream).map_or(0, |at| self.0[at].number)
    }

    pub fn contains(&self, position: Position) -> bool {
        position.number <= self.get(position.stream)
    }

    pub fn covers(&self, other: &Cut) -> bool {
        self.lacks_of(other).next().is_none()
    }

    pub fn add(&mut self, position: Position) {
        match self.find(position.stream) {
            Ok(at) => self.0[at].number = self.0[at].number.max(position.number),
            Err(at) if position.number > 0 => self.0.insert(at, position),
            Err(_) => {}
        }
    }

    pub fn join(&mut self, other: &Cut) {
        if self.is_empty() {
            return self.0.clone_from(&other.0);
        }
        self.join_ascending(other.iter());
    }

    /// Adds packs that come by ascending stream, with at most one of each.
    pub fn join_ascending(&mut self, positions: impl Iterator<Item = Position>) {
        // Two cuts mostly list the same streams, so each is first looked for just after the last.
        let mut next = 0;
        for position in positions.filter(|position| position.number > 0) {
            if self.0.get(next).is_none_or(|own| own.stream != position.stream) {
                next += self.0[next..].partition_point(|own| own.stream < position.stream);
            }
            match self.0.get_mut(next) {
                Some(own) if own.stream == position.stream => own.number = own.number.max(position.number),
                _ => self.0.insert(next, position),
            }
            next += 1;
        }
    }

    /// What both cuts hold.
    pub fn meet(&self, other: &Cut) -> Cut {
        self.iter().map(|at| Position { number: at.number.min(other.get(at.stream)), ..at }).collect()
    }

    /// The entries that `other` does not contain.
    pub fn beyond(&self, other: &Cut) -> Cut {
        Cut(other.lacks_of(self).collect())
    }

    /// The entries of `other` that this cut does not contain. Two cuts mostly list the same streams, so each is first
    /// looked for just after the last.
    fn lacks_of<'a>(&'a self, other: &'a Cut) -> impl Iterator<Item = Position> + 'a {
        let mut rest = &self.0[..];
        other.iter().filter(move |position| {
            if rest.first().is_some_and(|own| own.stream < position.stream) {
                rest = &rest[rest.partition_point(|own| own.stream < position.stream)..];
            }
            match rest.split_first() {
                Some((own, later)) if own.stream == position.stream => {
                    rest = later;
                    own.number < position.number
                }
                _ => true,
            }
        })
    }

    /// The last pack of each stream, by ascending stream.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Position> + '_ {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find(&self, stream: StreamId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&stream, |position| position.stream)
    }
}

impl Extend<Position> for Cut {
    fn extend<I: IntoIterator<Item = Position>>(&mut self, positions: I) {
        positions.into_iter().for_each(|position| self.add(position));
    }
}

impl FromIterator<Position> for Cut {
    fn from_iter<I: IntoIterator<Item = Position>>(positions: I) -> Self {
        let mut positions = Vec::from_iter(positions.into_iter().filter(|position| position.number > 0));
        positions.sort_unstable_by_key(|position| (position.stream, !position.number));
        positions.dedup_by_key(|position| position.stream);
        Cut(positions)
    }
}

impl TryFrom<Vec<Position>> for Cut {
    type Error = &'static str;
    fn try_from(positions: Vec<Position>) -> Result<Self, Self::Error> {
        let ordered = positions.is_sorted_by(|a, b| a.stream < b.stream);
        let sound = ordered && positions.iter().all(|position| position.number > 0);
        sound.then_some(Self(positions)).ok_or("a cut lists each stream once, in order")
    }
}

/// Random, and new for each cluster, also one that is restored from a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Some packs of one cluster, standing for those and all that they rest on. The default, which names
/// nothing, is good in every cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token {
    pub cluster: ClusterId,
    pub packs: Cut,
}

const TOKEN_PREFIX: &str = "ogv1_";

impl Token {
    /// As text that also names a branch, for a tag's tree. Where only a cut is wanted, the name is passed over.
    pub fn text_on(&self, branch: Option<&str>) -> String {
        format!(
            "{self}{}",
            String::from_iter(branch.map(|name| format!("~{}", URL_SAFE_NO_PAD.encode(name))))
        )
    }

    /// As text that tells which branch was read at it. Unlike a tag's, it leads no later read there.
    pub fn text_read_on(&self, branch: Option<&str>) -> String {
        self.text_on(branch).replace('~', "~~")
    }

    /// The branch that either kind of text names.
    pub fn read_on(text: &str) -> Option<String> {
        Self::split_branch(&text.replace("~~", "~")).1
    }

    /// Parts such text into the token's own, and the branch of a tag.
    pub fn split_branch(text: &str) -> (&str, Option<String>) {
        let text = text.split_once("~~").map_or(text, |(own, _)| own);
        let name = |encoded| String::from_utf8(URL_SAFE_NO_PAD.decode(encoded).ok()?).ok();
        text.split_once('~').and_then(|(own, rest)| Some((own, Some(name(rest)?)))).unwrap_or((text, None))
    }

    /// Takes in `reply`, which a node gave for a request that carried `sent`, and which therefore stands
    /// for all of `sent`. Entries that the node dropped are dropped here too.
    pub fn advance(&mut self, sent: &Token, reply: &Token) {
        let newer = self.packs.beyond(&sent.packs);
        self.clone_from(reply);
        self.packs.join(&newer);
    }
}

impl fmt::Display for Token {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(codec::encode(self)))
    }
}

impl std::str::FromStr for Token {
    type Err = crate::Error;
    fn from_str(text: &str) -> crate::Result<Self> {
        let bytes = Token::split_branch(text)
            .0
            .strip_prefix(TOKEN_PREFIX)
            .and_then(|rest| URL_SAFE_NO_PAD.decode(rest).ok());
        match bytes.and_then(|bytes| codec::decode(&bytes).ok()) {
            Some(token) => Ok(token),
            None => {
                crate::fail!(Malformed, "{text:?} is not a token; copy one whole, from `{TOKEN_PREFIX}` on")
            }
        }
    }
}

/// A node's word that an operation is saved at a position. Sent back with a child of that operation,
/// it spares admission a look-up. A wrong or default receipt costs only that look-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub position: Position,
    #[serde(with = "postcard::fixint::le")]
    pub seal: u64,
}

impl Receipt {
    /// For a staged part. A sealed one would let a child name it before it is published.
    pub fn unsealed(position: Position) -> Self {
        Self { position, seal: 0 }
    }
}

/// The secret that a cluster's nodes seal receipts with.
#[derive(Clone, Copy)]
pub struct ReceiptKey(pub [u8; 32]);

impl ReceiptKey {
    pub fn issue(&self, op: OpId, position: Position) -> Receipt {
        let mut message = [0; 48];
        message[..32].copy_from_slice(&op.0);
        message[32..40].copy_from_slice(&position.stream.0.to_le_bytes());
        message[40..].copy_from_slice(&position.number.to_le_bytes());
        let hash = blake3::keyed_hash(&self.0, &message);
        Receipt { position, seal: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) }
    }

    pub fn accepts(&self, op: OpId, receipt: &Receipt) -> bool {
        self.issue(op, receipt.position) == *receipt
    }
}
