//! The one binary encoding: Postcard.

use std::marker::PhantomData;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Code, Error, Result};

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append(value, Vec::with_capacity(256))
}

/// Encodes `value` after what `buffer` holds already.
pub fn append<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_io(value, buffer).expect("every format is made of types that Postcard supports")
}

/// Decodes a value that takes up all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    match take(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Error::new(Code::Malformed, format!("{} stray bytes at the end", rest.len()))),
    }
}

/// Decodes the value that `bytes` start with, and gives what follows it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes)
        .map_err(|cause| Error::new(Code::Malformed, format!("the bytes cannot be decoded: {cause}")))
}

/// The length of `value`'s encoding.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value)
        .expect("every format is made of types that Postcard supports")
}

/// Decodes a list or map, and keeps one item more than `LIMIT`: enough to refuse it by. Items that take far more
/// memory than bytes would otherwise turn one frame into gigabytes.
pub(crate) fn cut_short<'de, const LIMIT: usize, D, T, C>(input: D) -> Result<C, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
    C: IntoIterator<Item = T> + FromIterator<T>,
{
    struct First<T>(usize, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for First<T> {
        type Value = Vec<T>;

        fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
            out.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let mut kept = Vec::with_capacity(items.size_hint().unwrap_or(0).min(self.0));
            while let Some(item) = items.next_element()? {
                kept.extend((kept.len() < self.0).then_some(item));
            }
            Ok(kept)
        }
    }

    input.deserialize_seq(First(LIMIT + 1, PhantomData)).map(C::from_iter)
}
