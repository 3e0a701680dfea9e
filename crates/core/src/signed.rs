//! An operation's canonical bytes, id and signature.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::edit::{ParentRef, decoding, encoding};
use crate::salt::{Salter, SealedText};
use crate::{
    Body, Cut, Edit, EditId, FileId, Format, Hash, OpId, Operation, Piece, Purpose, Result, SecretKey, Seed,
    Shard, Signature, codec, count_lines, fail, limits, v1,
};

const SIGNATURE_BYTES: usize = 64;

/// An operation in good form, with its id. Whether the signature is right is for admission to say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    pub id: OpId,
    pub op: Operation,
    pub signature: Signature,
    /// The format, the fields and the signature, as sent and stored.
    pub bytes: Bytes,
}

/// An operation that lacks only its signature of `id`, whose 64 bytes go after `bytes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsigned {
    pub id: OpId,
    pub bytes: Vec<u8>,
}

/// The fields of formats 2 and 3, as they are encoded.
#[derive(Serialize, Deserialize)]
struct Fields<'a> {
    head: Head<'a>,
    message: Cow<'a, str>,
    labels: Cow<'a, BTreeMap<String, String>>,
    body: Body<ParentRef>,
}

/// The fields that hold no text.
#[derive(Serialize, Deserialize)]
struct Head<'a> {
    repository: OpId,
    author: OpId,
    vouched: Cow<'a, Option<String>>,
    parents: Cow<'a, [OpId]>,
    rests_on: Cow<'a, Cut>,
    stamp: u64,
}

impl Operation {
    /// Signing the same operation with the same key gives the same bytes.
    pub fn sign(self, key: &SecretKey) -> Result<Signed> {
        let unsigned = self.encode(|fields| key.seed_for(fields))?;
        Ok(self.finish(unsigned, key))
    }

    fn finish(self, Unsigned { id, mut bytes }: Unsigned, key: &SecretKey) -> Signed {
        let signature = key.sign(Purpose::Operation, &id.0);
        bytes.extend(signature.as_bytes());
        Signed { id, op: self, signature, bytes: bytes.into() }
    }

    /// As [`Operation::sign`], with its nonce lengthened so that its first new files are in `shard`. That takes 256 hashes
    /// of its edits without their text, on average. Without a nonce, they may be in any.
    pub fn sign_into(mut self, shard: Shard, key: &SecretKey) -> Result<Signed> {
        let Some(nonce) = self.nonce.clone().filter(|_| self.format != Format::One) else {
            return self.sign(key);
        };
        let (mut fields, format) = (Fields::of(&self)?, self.format as u8);
        let seed = key.seed_for(&codec::encode(&(format, &fields)));
        // A nonce is one line, so the others keep their salts.
        let mut salter = Salter::new(seed, fields.lines()?);
        fields.sealed_words(&mut salter);
        let body = codec::encode(&fields.body.convert(&mut salter).expect("copying a reference cannot fail"));
        let is_aimed = |nonce: &String| {
            fields.labels.to_mut().insert(crate::NONCE_LABEL.into(), nonce.clone());
            let (message, labels) = fields.sealed_words(&mut Salter::new(seed, 0));
            let front = codec::encode(&(format, &fields.head, message, labels));
            let op = OpId(blake3::Hasher::new().update(&front).update(&body).finalize().into());
            Shard::of_file(FileId(EditId { op, index: 0 })) == shard
        };
        self.nonce = (0_u32..).map(|count| format!("{nonce}.{count:x}")).find(is_aimed);
        let unsigned = self.encode(|_| seed)?;
        Ok(self.finish(unsigned, key))
    }

    /// For a signer that is elsewhere. `seed` must be random, or its text could be guessed once it is erased.
    pub fn unsigned(&self, seed: Seed) -> Result<Unsigned> {
        self.encode(|_| seed)
    }

    /// All that its author has put into it but the text of files, in no format that is stored.
    pub fn without_text(&self) -> Result<Vec<u8>> {
        let body = self.body.convert(&mut crate::edit::blanking())?;
        Ok(codec::encode(&(&self.vouched, &self.message, &self.labels, body)))
    }

    fn encode(&self, seed_for: impl FnOnce(&[u8]) -> Seed) -> Result<Unsigned> {
        check_items(items_in(&self.body))?;
        self.check_form()?;
        let unsigned = match self.format {
            Format::One => v1::encode(self)?,
            format => {
                let fields = Fields::of(self)?;
                let (lines, room) = (fields.lines()?, Vec::with_capacity(self.likely_size()));
                let mut bytes = codec::append(&(format as u8, &fields), room);
                let seed = (lines > 0).then(|| seed_for(&bytes));
                bytes.extend(seed.iter().flat_map(|seed| seed.0));
                Unsigned { id: fields.id(format, seed, lines), bytes }
            }
        };
        check_size(unsigned.bytes.len() + SIGNATURE_BYTES)?;
        Ok(unsigned)
    }

    /// With its signature. A buffer that has to grow is copied each time.
    fn likely_size(&self) -> usize {
        let text = |piece: &Piece| if let Piece::Text(text) = piece { text.len() } else { 0 };
        let edits = self.body.written().iter().map(|edit| 64 + edit.pieces().map(text).sum::<usize>());
        let chunk = if let Body::Chunk(bytes) = &self.body { bytes.len() } else { 0 };
        256 + 40 * self.parents.len() + self.message.len() + edits.sum::<usize>() + chunk
    }
}

impl Signed {
    /// Reads an operation of any format, and refuses any spelling but the canonical one.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        Self::decode_known(bytes, None)
    }

    /// Only the message, of bytes that a node has decoded before. It reads no further than that.
    pub fn message_in(bytes: &Bytes) -> Result<Cow<'_, str>> {
        Ok(match &bytes[..] {
            [2 | 3, fields @ ..] => codec::take::<(Head, &str)>(fields)?.0.1.into(),
            _ => Self::decode(bytes.clone())?.op.message.into(),
        })
    }

    /// As [`Signed::decode`], in half the time if the caller has the `id` from a node that has decoded these very bytes.
    pub fn decode_known(bytes: Bytes, id: Option<OpId>) -> Result<Self> {
        check_size(bytes.len())?;
        let Some(([format, rest @ ..], signature)) = bytes.split_last_chunk::<SIGNATURE_BYTES>() else {
            fail!(Malformed, "{} bytes are too few for an operation", bytes.len());
        };
        let (id, op) = match format {
            1 => v1::decode(rest)?,
            2 => Fields::decode(Format::Two, rest, id)?,
            3 => Fields::decode(Format::Three, rest, id)?,
            _ => fail!(
                UnsupportedVersion,
                "operation format {format} is not supported: this release has 1 to 3";
                "upgrade ogv"
            ),
        };
        op.check_form()?;
        Ok(Self { id, op, signature: Signature::from_bytes(signature), bytes })
    }
}

impl<'a> Fields<'a> {
    fn of(op: &'a Operation) -> Result<Self> {
        let head = Head {
            repository: op.repository,
            author: op.author,
            vouched: Cow::Borrowed(&op.vouched),
            parents: Cow::Borrowed(&op.parents),
            rests_on: Cow::Borrowed(&op.rests_on),
            stamp: op.stamp,
        };
        let body = op.body.convert(&mut encoding(&op.parents))?;
        Ok(Self { head, message: Cow::Borrowed(&op.message), labels: op.all_labels(), body })
    }

    /// Gives the id of the fields that `bytes` start with, before `rest`.
    fn check(&self, format: Format, bytes: &[u8], rest: &[u8]) -> Result<OpId> {
        check_items(items_in(&self.body))?;
        check_canonical(self, &bytes[..bytes.len() - rest.len()])?;
        let lines = self.lines()?;
        let seed = match (lines, rest.try_into()) {
            (0, _) if rest.is_empty() => None,
            (1.., Ok(seed)) => Some(Seed(seed)),
            _ => fail!(Malformed, "an operation has a seed of 16 bytes if it has text, and otherwise none"),
        };
        Ok(self.id(format, seed, lines))
    }

    fn decode(format: Format, bytes: &[u8], known: Option<OpId>) -> Result<(OpId, Operation)> {
        let (fields, rest) = codec::take::<Fields>(bytes)?;
        let id = known.map_or_else(|| fields.check(format, bytes, rest), Ok)?;
        let Fields { head, message, labels, body } = fields;
        let body = body.convert(&mut decoding(&head.parents))?;
        let mut labels = labels.into_owned();
        let op = Operation {
            format,
            repository: head.repository,
            author: head.author,
            body,
            vouched: head.vouched.into_owned(),
            parents: head.parents.into_owned(),
            rests_on: head.rests_on.into_owned(),
            stamp: head.stamp,
            message: message.into_owned(),
            nonce: labels.remove(crate::NONCE_LABEL),
            labels,
        };
        Ok((id, op))
    }

    /// How many salts it takes.
    fn lines(&self) -> Result<usize> {
        let pieces = self.body.written().iter().flat_map(Edit::pieces);
        let written = pieces.filter(|piece| !matches!(piece, Piece::Copy(_))).map(Piece::line_count);
        let lines =
            written.chain([count_lines(self.message.as_bytes())]).map(|lines| lines as usize).sum::<usize>()
                + 2 * self.labels.len()
                + usize::from(matches!(self.body, Body::Chunk(_)));
        if lines > limits::LINES {
            let limit = limits::LINES;
            fail!(TooLarge, "the operation has {lines} lines of text, and the limit is {limit}"; "send it in parts");
        }
        Ok(lines)
    }

    /// The message and the labels, which take the first salts.
    fn sealed_words(&self, salter: &mut Salter) -> (SealedText, Vec<[SealedText; 2]>) {
        let message = salter.lines_of(self.message.as_bytes());
        let labels =
            self.labels.iter().map(|(key, value)| [key, value].map(|it| salter.whole(it.as_bytes())));
        (message, labels.collect())
    }

    fn id(&self, format: Format, seed: Option<Seed>, lines: usize) -> OpId {
        let mut salter = Salter::new(seed.unwrap_or(Seed([0; 16])), lines);
        let (message, labels) = self.sealed_words(&mut salter);
        let body = self.body.convert(&mut salter).expect("copying a reference cannot fail");
        let sealed = (format as u8, &self.head, message, labels, body);
        OpId(Hash::of(&codec::append(&sealed, Vec::with_capacity(1024))).0)
    }
}

fn check_size(size: usize) -> Result<()> {
    let limit = limits::OPERATION_BYTES;
    if size > limit {
        fail!(TooLarge, "the operation has {size} bytes, and the limit is {limit}"; "send it in parts");
    }
    Ok(())
}

pub(crate) fn check_canonical(decoded: &impl Serialize, bytes: &[u8]) -> Result<()> {
    if codec::append(decoded, Vec::with_capacity(bytes.len())) != bytes {
        fail!(NotCanonical, "the operation is not in its canonical encoding"; "encode it again");
    }
    Ok(())
}

fn items_in<R>(body: &Body<R>) -> usize {
    let rows = body.work().into_iter().flat_map(|work| &work.anchors).flat_map(|anchor| &anchor.rows);
    body.written().iter().map(items_of).chain(rows.map(|row| row.removes.len())).sum()
}

fn items_of<R>(edit: &Edit<R>) -> usize {
    let hunks = edit.hunks().iter().map(|hunk| 1 + hunk.spends.len() + hunk.lines.len());
    1 + edit.terms().credits.len() + hunks.sum::<usize>()
}

pub(crate) fn check_items(items: usize) -> Result<()> {
    if items > limits::ITEMS {
        let limit = limits::ITEMS;
        fail!(
            TooLarge,
            "the operation has {items} edits, hunks, spans and pieces, and the limit is {limit}";
            "send it in parts"
        );
    }
    Ok(())
}
