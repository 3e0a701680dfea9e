//! Fixed-size ids: raw bytes in the binary encoding, hexadecimal in text.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; 32]);

        impl $name {
            /// The first twelve digits, for people.
            pub fn short(&self) -> String {
                hex::encode(&self.0[..6])
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
                out.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
                out.pad(&self.short())
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::Error;
            fn from_str(text: &str) -> crate::Result<Self> {
                match hex::FromHex::from_hex(text) {
                    Ok(bytes) => Ok(Self(bytes)),
                    Err(_) => crate::fail!(Malformed, "{text:?} is not 64 hexadecimal digits"),
                }
            }
        }

        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                if out.is_human_readable() { out.collect_str(self) } else { out.serialize_bytes(&self.0) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                use serde::de::Error;
                if input.is_human_readable() {
                    String::deserialize(input)?.parse().map_err(D::Error::custom)
                } else {
                    <&[u8]>::deserialize(input)?.try_into().map(Self).map_err(D::Error::custom)
                }
            }
        }
    };
}

id! {
    /// Hash of an operation's fields. Sorts the same on every replica.
    OpId
}
id! {
    /// Hash of the track and slot that a conflict is filed under.
    ConflictId
}
id! {
    /// A BLAKE3 hash: of a file's bytes, or a finished digest.
    Hash
}
id! {
    /// An Ed25519 verification key.
    PublicKey
}

impl Hash {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// An edit: its operation, and its index there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EditId {
    pub op: OpId,
    pub index: u32,
}

/// Eight bytes that stand for an edit where a rare false match does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShortId(#[serde(with = "postcard::fixint::le")] pub u64);

impl EditId {
    /// The first eight bytes of its operation's id, little-endian, plus its index.
    pub fn short_id(&self) -> ShortId {
        ShortId(u64::from_le_bytes(self.op.0.as_chunks().0[0]).wrapping_add(self.index.into()))
    }
}

/// A file is known by the edit that created it, whatever its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub EditId);

impl fmt::Display for EditId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}.{}", self.op, self.index)
    }
}

impl std::str::FromStr for EditId {
    type Err = crate::Error;
    fn from_str(text: &str) -> crate::Result<Self> {
        match text.split_once('.').map(|(op, index)| (op.parse(), index.parse())) {
            Some((Ok(op), Ok(index))) => Ok(Self { op, index }),
            _ => crate::fail!(Malformed, "{text:?} is not an operation's id, a dot and an index"),
        }
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}
