//! An operation's canonical bytes, id and signature.

use bytes::Bytes;

use crate::edit::ParentRef;
use crate::{Hash, OpId, Operation, Purpose, Result, SecretKey, Signature, codec, count_lines, fail, limits};

/// The first byte of every encoded operation.
pub const OPERATION_FORMAT: u8 = 1;

/// An operation in good form, with its id. Whether the signature is right is for admission to say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    pub id: OpId,
    pub op: Operation,
    pub signature: Signature,
    /// The format, the fields and the signature, as sent and stored.
    pub bytes: Bytes,
}

impl Operation {
    pub fn sign(self, key: &SecretKey) -> Result<Signed> {
        check_items(&self)?;
        self.check_form()?;
        let encoded = self.convert(|edit| ParentRef::to(edit, &self.parents), Bytes::clone)?;
        let id = id_of(&encoded);
        let signature = key.sign(Purpose::Operation, &id.0);
        let mut bytes = codec::encode(&(OPERATION_FORMAT, encoded));
        bytes.extend(signature.as_bytes());
        check_size(&bytes)?;
        Ok(Signed { id, op: self, signature, bytes: bytes.into() })
    }
}

impl Signed {
    /// Reads an operation, and refuses any spelling but the canonical one.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        check_size(&bytes)?;
        let Some(([format, fields @ ..], signature)) = bytes.split_last_chunk() else {
            fail!(Malformed, "{} bytes are too few for an operation", bytes.len());
        };
        if *format != OPERATION_FORMAT {
            fail!(
                UnsupportedVersion,
                "operation format {format} is not supported: this release has {OPERATION_FORMAT}"
            );
        }
        let encoded: Operation<ParentRef, Bytes> = codec::decode(fields)?;
        check_items(&encoded)?;
        if codec::append(&encoded, Vec::with_capacity(fields.len())) != fields {
            fail!(NotCanonical, "the operation is not in its canonical encoding; encode it again");
        }
        let op = encoded.convert(|edit| edit.resolve(&encoded.parents), Bytes::clone)?;
        op.check_form()?;
        Ok(Self { id: id_of(&encoded), op, signature: Signature::from_bytes(signature), bytes })
    }
}

fn check_size(bytes: &[u8]) -> Result<()> {
    let (size, limit) = (bytes.len(), limits::OPERATION_BYTES);
    if size > limit {
        fail!(TooLarge, "the operation has {size} bytes, and the limit is {limit}; send it in parts");
    }
    Ok(())
}

fn check_items<R>(op: &Operation<R, Bytes>) -> Result<()> {
    let hunks = op.edits().iter().flat_map(|edit| edit.hunks());
    let items = op.edits().len() + hunks.map(|hunk| 1 + hunk.spends.len() + hunk.lines.len()).sum::<usize>();
    if items > limits::ITEMS {
        let limit = limits::ITEMS;
        fail!(
            TooLarge,
            "the operation has {items} edits, hunks, spans and pieces, and the limit is {limit}; send it in parts"
        );
    }
    Ok(())
}

/// Text enters the id as its count of lines and its hash, so it could be erased without changing the id.
fn id_of(encoded: &Operation<ParentRef, Bytes>) -> OpId {
    let sealed = encoded.convert(|edit| Ok(*edit), |text| (count_lines(text), Hash::of(text)));
    let sealed = sealed.expect("copying a reference cannot fail");
    OpId(Hash::of(&codec::encode(&(OPERATION_FORMAT, sealed))).0)
}
