//! Compression of single records.

use std::borrow::Cow;
use std::cell::RefCell;

use ogv_core::{Result, fail};
use zstd::bulk::{Compressor, Decompressor};

const PLAIN: u8 = 0;
const ZSTD: u8 = 1;
/// A shorter record is mostly hashes.
const WORTH_TRYING: usize = 400;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("level 1 exists"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The last byte says how the rest is stored.
pub fn squeeze(mut bytes: Vec<u8>) -> Vec<u8> {
    if bytes.len() >= WORTH_TRYING {
        let mut small =
            COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&bytes)).expect("the buffer is large enough");
        if small.len() < bytes.len() {
            small.push(ZSTD);
            return small;
        }
    }
    bytes.push(PLAIN);
    bytes
}

pub fn expand(stored: &[u8]) -> Result<Cow<'_, [u8]>> {
    let bytes = match stored {
        [plain @ .., PLAIN] => Some(plain.into()),
        [small @ .., ZSTD] => {
            zstd::zstd_safe::get_frame_content_size(small).ok().flatten().and_then(|size| {
                DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(small, size as usize)).ok().map(Cow::from)
            })
        }
        _ => None,
    };
    bytes.map_or_else(|| fail!(Corrupt, "a record of the view cannot be decompressed"), Ok)
}
