//! How values are kept in `.ogv`: encoded, and followed by a checksum.

use ogv_core::{Error, Result, codec, error};
use serde::{Deserialize, Serialize};

pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode(value);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

pub fn unseal<'a, T: Deserialize<'a>>(record: &'a [u8]) -> Result<T> {
    match record.split_last_chunk() {
        Some((bytes, sum)) if crc32fast::hash(bytes).to_le_bytes() == *sum => codec::decode(bytes),
        _ => Err(damaged("a record fails its checksum")),
    }
}

pub fn damaged(cause: impl std::fmt::Display) -> Error {
    error!(
        Corrupt, "the data in .ogv is damaged ({cause})";
        "your files are untouched: clone again, and copy over only the files that you changed"
    )
}
