//! Compression of single records, with dictionaries that the view learns from its own patches.

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use ogv_core::{Result, fail};
use parking_lot::Mutex;
use zstd::zstd_safe::{
    CCtx, CDict, DCtx, DDict, compress_bound, find_frame_compressed_size, get_frame_content_size,
};

use super::{Key, Rows};

/// The last byte of a record says how the rest is stored. Each dictionary takes the next number.
const PLAIN: u8 = 0;
const ZSTD: u8 = 1;
const LEVEL: i32 = 1;
/// How a frame starts that decompression passes over. Its length follows.
const SKIPPABLE: [u8; 4] = 0x184d_2a50_u32.to_le_bytes();
/// How a frame starts that states no size and names no dictionary, and has a window of 128 KiB.
const FRAME_START: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, 0x38];
/// The lowest of the three bytes before a block, if that is compressed and the last. Its length is in the other bits.
const LAST_BLOCK: u32 = 0b101;
/// A shorter record gains too little.
const WORTH_TRYING: usize = 100;
/// The same with a dictionary.
const WORTH_TRYING_WITH_DICTIONARY: usize = 40;
/// A longer one gains little from a dictionary, so its sender compresses it.
const LONG: usize = 4096;
/// A dictionary is learnt as the logs pass each of these sizes, so that it follows what is written now.
const LEARNT_AT: [u64; 4] = [1 << 20, 32 << 20, 1 << 30, 32 << 30];
const SAMPLE_BYTES: usize = 512 << 10;
const DICTIONARY_BYTES: usize = 16 << 10;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

pub struct Compressor {
    rows: Rows,
    dictionaries: [OnceLock<(CDict<'static>, DDict<'static>)>; LEARNT_AT.len()],
    is_sampling: AtomicBool,
    /// While a dictionary is due: the edits of some short patches end to end, and their lengths.
    samples: Mutex<(Vec<u8>, Vec<usize>)>,
}

/// As the edits of a patch travel to a view. If that takes a frame, `note` is given the bytes and the frame, and what it
/// says [stays with](noted) that.
pub fn with_note(bytes: Vec<u8>, note: impl FnOnce(&[u8], &[u8]) -> Option<Vec<u8>>) -> Bytes {
    let Some(mut sent) = compressed(&bytes, LONG) else { return uncompressed(bytes).into() };
    let end = sent.len() - 1;
    if let Some(note) = note(&bytes, &sent[..end]) {
        sent.splice(end..end, [&SKIPPABLE, &(note.len() as u32).to_le_bytes(), &note[..]].concat());
    }
    sent.into()
}

/// The frame and the note of a record that has one. The frame needs no dictionary.
pub fn noted(stored: &[u8]) -> Option<(&[u8], &[u8])> {
    let frames = stored.strip_suffix(&[ZSTD])?;
    let (frame, rest) = frames.split_at(find_frame_compressed_size(frames).ok()?);
    Some((frame, rest.strip_prefix(&SKIPPABLE)?.get(size_of::<u32>()..)?))
}

fn uncompressed(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.push(PLAIN);
    bytes
}

/// The size of what [`with_note`] was given.
pub fn expanded_size(sent: &[u8]) -> u64 {
    match sent.split_last() {
        Some((&ZSTD, body)) => get_frame_content_size(body).ok().flatten().unwrap_or(0),
        _ => sent.len() as u64,
    }
}

/// `None` unless it is shorter so.
fn compressed(bytes: &[u8], shortest: usize) -> Option<Vec<u8>> {
    let mut out = (bytes.len() >= shortest).then(|| Vec::with_capacity(compress_bound(bytes.len()) + 1))?;
    let done = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&mut out, bytes, LEVEL));
    out.push(ZSTD);
    (done.expect("the buffer is large enough") < bytes.len()).then_some(out)
}

/// The one block of a short record's frame. The ten bytes before it would be a twenty-fifth of the whole.
fn block_of(bytes: &[u8], dictionary: &CDict) -> Option<Vec<u8>> {
    let mut frame = Vec::with_capacity(compress_bound(bytes.len()));
    let done = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress_using_cdict(&mut frame, bytes, dictionary));
    let start = FRAME_START.len() + usize::from(bytes.len() >= 256);
    let length = done.expect("the buffer is large enough").checked_sub(start + 3)?;
    let is_one_block = frame.drain(..start + 3).as_slice()[start..] == block_header(length);
    is_one_block.then_some(frame)
}

fn block_header(length: usize) -> [u8; 3] {
    let [header @ .., _] = ((length as u32) << 3 | LAST_BLOCK).to_le_bytes();
    header
}

fn expand_block(block: &[u8], dictionary: &DDict) -> Option<Vec<u8>> {
    let (frame, mut bytes) =
        ([&FRAME_START[..], &block_header(block.len()), block].concat(), Vec::with_capacity(LONG));
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_using_ddict(&mut bytes, &frame, dictionary)).ok()?;
    Some(bytes)
}

impl Compressor {
    pub fn load(rows: &Rows) -> Result<Self> {
        let (dictionaries, is_sampling, samples) = Default::default();
        let compressor = Self { rows: rows.clone(), dictionaries, is_sampling, samples };
        rows.all::<Bytes>(Key::Dictionary(0))?.iter().for_each(|bytes| compressor.add(bytes));
        Ok(compressor)
    }

    fn count(&self) -> usize {
        self.dictionaries.iter().take_while(|it| it.get().is_some()).count()
    }

    fn add(&self, bytes: &[u8]) {
        self.dictionaries[self.count()].get_or_init(|| (CDict::create(bytes, LEVEL), DDict::create(bytes)));
    }

    /// For what is not like a patch.
    pub fn compress(&self, bytes: Vec<u8>) -> Vec<u8> {
        compressed(&bytes, WORTH_TRYING).unwrap_or_else(|| uncompressed(bytes))
    }

    /// Finishes what [`with_note`] began, unless that is best left as it is.
    pub fn compress_sent(&self, sent: &[u8]) -> Option<Vec<u8>> {
        let ([edits @ .., PLAIN], WORTH_TRYING_WITH_DICTIONARY..=LONG) = (sent, sent.len()) else {
            return None;
        };
        if self.is_sampling.load(Relaxed)
            && let (samples, lengths) = &mut *self.samples.lock()
            && samples.len() < SAMPLE_BYTES
        {
            samples.extend_from_slice(edits);
            lengths.push(edits.len());
        }
        let numbered =
            (ZSTD + 1..).zip(&self.dictionaries).map_while(|(number, it)| Some((number, &it.get()?.0)));
        let Some((number, dictionary)) = numbered.last() else { return compressed(edits, WORTH_TRYING) };
        let mut block = block_of(edits, dictionary)?;
        block.push(number);
        Some(block)
    }

    pub fn expand(&self, stored: &Bytes) -> Result<Bytes> {
        Ok(match self.expanded(stored)? {
            Cow::Borrowed(plain) => stored.slice_ref(plain),
            Cow::Owned(bytes) => bytes.into(),
        })
    }

    pub fn expanded<'a>(&self, stored: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        let expand = || {
            let (&how, body) = stored.split_last()?;
            match how {
                PLAIN => Some(body.into()),
                ZSTD => {
                    let mut bytes = Vec::with_capacity(get_frame_content_size(body).ok()?? as usize);
                    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&mut bytes, body)).ok()?;
                    Some(bytes.into())
                }
                number => {
                    let (_, dictionary) = self.dictionaries.get(usize::from(number - ZSTD - 1))?.get()?;
                    expand_block(body, dictionary).map(Cow::Owned)
                }
            }
        };
        expand().map_or_else(|| fail!(Corrupt, "a record of the view cannot be decompressed"), Ok)
    }

    /// Whether [`Compressor::learn`] has anything to do, once so much has been logged.
    pub fn can_learn(&self, logged_bytes: u64) -> bool {
        let is_due = LEARNT_AT.get(self.count()).is_some_and(|&at| logged_bytes >= at);
        self.is_sampling.store(is_due, Relaxed);
        is_due && self.samples.lock().0.len() >= SAMPLE_BYTES
    }

    /// Learns the next dictionary, which takes a fraction of a second. One call at a time.
    pub fn learn(&self) {
        self.is_sampling.store(false, Relaxed);
        let (samples, lengths) = std::mem::take(&mut *self.samples.lock());
        // Samples that have nothing in common give none, and an empty one is as good.
        let mut dictionary =
            zstd::dict::from_continuous(&samples, &lengths, DICTIONARY_BYTES).unwrap_or_default();
        // These bytes are its id, which every frame would repeat unless it is 0.
        dictionary.iter_mut().skip(4).take(4).for_each(|byte| *byte = 0);
        // Its row comes first, so that no commit has a record without its dictionary.
        self.rows.put(Key::Dictionary(self.count() as u32), &dictionary);
        self.add(&dictionary);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::storage::Storage;

    #[test]
    fn a_dictionary_that_could_not_be_learnt_is_empty_and_works() {
        let (storage, _) = Storage::open::<()>(Arc::new(ogv_disk::MemoryDisk::new(1)), "view", 0).unwrap();
        storage.compressor.learn();
        for length in WORTH_TRYING..LONG {
            let text = Vec::from_iter(b"a line\n".iter().copied().cycle().take(length));
            let small = storage.compressor.compress_sent(&with_note(text.clone(), |_, _| None)).unwrap();
            assert_eq!(small.last(), Some(&(ZSTD + 1)));
            assert_eq!(storage.compressor.expanded(&small).unwrap(), text);
        }
    }
}
