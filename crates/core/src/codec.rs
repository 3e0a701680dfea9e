//! The one binary encoding: Postcard.

use serde::{Deserialize, Serialize};

use crate::{Code, Error, Result};

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append(value, Vec::with_capacity(256))
}

/// Encodes `value` after what `buffer` holds already.
pub fn append<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("every format is made of types that Postcard supports")
}

/// Decodes a value that takes up all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(Error::new(Code::Malformed, format!("{} stray bytes at the end", rest.len()))),
        Err(cause) => Err(Error::new(Code::Malformed, format!("the bytes cannot be decoded: {cause}"))),
    }
}
