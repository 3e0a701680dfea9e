//! Compression of an image's text. Making a context costs more than using one, so each thread keeps its own, which is
//! all that this crate takes from the standard library.

extern crate std;

use alloc::vec::Vec;
use core::cell::RefCell;

use zstd::zstd_safe::{CCtx, DCtx, compress_bound};

/// Shorter text gains too little from compression to pay for it.
const WORTH_PACKING: usize = 1024;
const LEVEL: i32 = 1;

std::thread_local! {
    static PACKER: RefCell<CCtx<'static>> = RefCell::default();
    static UNPACKER: RefCell<DCtx<'static>> = RefCell::default();
}

/// `None` unless it is shorter so.
pub fn pack(text: &[u8]) -> Option<Vec<u8>> {
    let mut packed = (text.len() >= WORTH_PACKING).then(|| Vec::with_capacity(compress_bound(text.len())))?;
    PACKER
        .with_borrow_mut(|zstd| zstd.compress(&mut packed, text, LEVEL))
        .expect("the buffer is large enough");
    (packed.len() < text.len()).then_some(packed)
}

/// `None` unless it holds `size` bytes.
pub fn unpack(packed: &[u8], size: usize) -> Option<Vec<u8>> {
    let mut text = Vec::with_capacity(size);
    (UNPACKER.with_borrow_mut(|zstd| zstd.decompress(&mut text, packed)) == Ok(size)).then_some(text)
}
