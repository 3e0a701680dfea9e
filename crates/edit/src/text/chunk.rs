//! Large and binary content, cut into content-defined chunks.

use std::io::Read;

use bytes::Bytes;
use fastcdc::v2020::StreamCDC;
use ogv_core::{Blob, Body, Code, Error, Hash, OpId, Operation, Result, fail, limits};
use rustc_hash::FxHashSet;

use crate::{Outgoing, Signer};

/// The largest binary file that travels inside its edit.
const INLINE_BINARY_BYTES: u64 = 64 << 10;
/// As far as Git looks for a NUL.
const SNIFFED_BYTES: usize = 8000;
/// Least, mean and most. The least keeps the largest file within [`limits::PARENTS`].
const CHUNK_BYTES: [usize; 3] = [192 << 10, 512 << 10, 1 << 20];

/// Whether content that starts like this is replaced whole, rather than line by line.
pub fn is_binary(start: &[u8]) -> bool {
    memchr::memchr(0, &start[..start.len().min(SNIFFED_BYTES)]).is_some()
}

/// Whether a file of `size` bytes is kept as a blob. `start` is its first 8,000 bytes, or all of a text.
pub fn is_blob(start: &[u8], size: u64) -> bool {
    size > limits::TEXT_FILE_BYTES as u64
        || crate::outgrows_an_edit(start)
        || (size > INLINE_BINARY_BYTES && is_binary(start))
}

/// As [`is_blob`], for a draft that may be signed as a claim, whose parts can hold much more text.
pub fn lacks_lines(start: &[u8], size: u64) -> bool {
    size > limits::CHAINED_TEXT_FILE_BYTES as u64 || (size > INLINE_BINARY_BYTES && is_binary(start))
}

/// The distinct `Chunk` operations of some content, signed one at a time, so that it is never all in memory.
pub struct Chunks<R: Read> {
    signer: Signer,
    cutter: StreamCDC<R>,
    hasher: blake3::Hasher,
    order: Vec<OpId>,
    yielded: FxHashSet<OpId>,
    ended: Option<Result<()>>,
}

impl Signer {
    /// Send every chunk, then give [`Chunks::finish`]'s blob to a draft.
    pub fn chunks<R: Read>(&self, content: R) -> Chunks<R> {
        let [least, mean, most] = CHUNK_BYTES;
        Chunks {
            signer: self.clone(),
            cutter: StreamCDC::new(content, least, mean, most),
            hasher: blake3::Hasher::new(),
            order: Vec::new(),
            yielded: FxHashSet::default(),
            ended: None,
        }
    }

    /// It has no stamp, message or parent, so that the same bytes from one author always have one id.
    pub(crate) fn chunk(&self, data: Bytes) -> Result<Outgoing> {
        let op = Operation::new(self.repository, self.author, 0, Body::Chunk(data), &[]);
        Ok(Outgoing { signed: op.sign(&self.key)?, receipts: Vec::new() })
    }
}

impl<R: Read> Chunks<R> {
    /// Fails unless the iterator has been run to its end without an error.
    pub fn finish(self) -> Result<Blob> {
        self.ended.unwrap_or_else(|| Err(Error::new(Code::Invalid, "take every chunk before its blob")))?;
        Ok(Blob { size: self.hasher.count(), hash: Hash(self.hasher.finalize().into()), chunks: self.order })
    }

    fn next_distinct(&mut self) -> Result<Option<Outgoing>> {
        for chunk in &mut self.cutter {
            let data = Bytes::from(chunk.map_err(std::io::Error::from)?.data);
            if self.hasher.update(&data).count() > limits::FILE_BYTES {
                fail!(TooLarge, "a file may have {} bytes; split it or leave it out", limits::FILE_BYTES);
            }
            let chunk = self.signer.chunk(data)?;
            self.order.push(chunk.signed.id);
            if self.yielded.insert(chunk.signed.id) {
                return Ok(Some(chunk));
            }
        }
        Ok(None)
    }
}

impl<R: Read> Iterator for Chunks<R> {
    type Item = Result<Outgoing>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.ended.is_some() {
            return None;
        }
        let next = self.next_distinct().transpose();
        self.ended = match &next {
            Some(Ok(_)) => None,
            Some(Err(error)) => Some(Err(error.clone())),
            None => Some(Ok(())),
        };
        next
    }
}
