//! Compression of single records, with dictionaries that the view learns from its own patches.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::Cursor;
use std::sync::OnceLock;

use bytes::Bytes;
use ogv_core::{PatchParts, Result, codec, fail};
use parking_lot::Mutex;
use serde::{Serialize, Serializer};
use zstd::zstd_safe::{CCtx, CDict, DCtx, DDict, compress_bound, get_frame_content_size};

use crate::View;

/// The last byte of a record says how the rest is stored. Each dictionary takes the next number.
const PLAIN: u8 = 0;
const ZSTD: u8 = 1;
/// Added for a patch of which only the edits are compressed, behind its id, its author's number and its parents.
const APART: u8 = 128;
const LEVEL: i32 = 1;
/// A shorter record gains too little.
const WORTH_TRYING: usize = 100;
/// A longer one gains little from a dictionary, so its sender compresses it.
const LONG: usize = 4096;
/// A dictionary is learnt as the log passes each of these sizes, so that it follows what is written now.
const LEARNT_AT: [u64; 4] = [1 << 20, 32 << 20, 1 << 30, 32 << 30];
const SAMPLE_BYTES: usize = 512 << 10;
const DICTIONARY_BYTES: usize = 16 << 10;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

#[derive(Default)]
pub struct Squeezer {
    dictionaries: [OnceLock<(CDict<'static>, DDict<'static>)>; LEARNT_AT.len()],
    /// While a dictionary is due: the edits of some short patches end to end, and their lengths.
    samples: Mutex<Option<(Vec<u8>, Vec<usize>)>>,
}

/// As a patch travels to a view.
pub fn for_sending(bytes: Vec<u8>) -> Vec<u8> {
    compress(bytes, LONG, None)
}

fn compress(mut bytes: Vec<u8>, shortest: usize, dictionary: Option<(u8, &CDict)>) -> Vec<u8> {
    if bytes.len() < shortest {
        bytes.push(PLAIN);
        return bytes;
    }
    let mut stored = Vec::new();
    let how = compress_onto(&mut stored, &bytes, shortest, dictionary);
    stored.push(how);
    stored
}

/// Appends `bytes`, compressed if that is shorter, and says how.
fn compress_onto(out: &mut Vec<u8>, bytes: &[u8], shortest: usize, dictionary: Option<(u8, &CDict)>) -> u8 {
    let start = out.len();
    if bytes.len() >= shortest {
        out.reserve(compress_bound(bytes.len()) + 1);
        let mut end = Cursor::new(&mut *out);
        end.set_position(start as u64);
        let done = COMPRESSOR.with_borrow_mut(|zstd| match dictionary {
            Some((_, dictionary)) => zstd.compress_using_cdict(&mut end, bytes, dictionary),
            None => zstd.compress(&mut end, bytes, LEVEL),
        });
        if done.expect("the buffer is large enough") < bytes.len() {
            return dictionary.map_or(ZSTD, |(number, _)| number);
        }
    }
    out.truncate(start);
    out.extend_from_slice(bytes);
    PLAIN
}

/// Is encoded in one copy, where a slice would go byte by byte.
struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(self.0)
    }
}

impl Squeezer {
    pub fn add_dictionary(&self, index: usize, bytes: &[u8]) {
        self.dictionaries[index].get_or_init(|| (CDict::create(bytes, LEVEL), DDict::create(bytes)));
    }

    pub fn squeeze(&self, bytes: Vec<u8>) -> Vec<u8> {
        compress(bytes, WORTH_TRYING, self.newest())
    }

    fn newest(&self) -> Option<(u8, &CDict<'static>)> {
        (ZSTD + 1..).zip(&self.dictionaries).map_while(|(number, it)| Some((number, &it.get()?.0))).last()
    }

    fn sample(&self, edits: &[u8]) {
        if let Some((samples, lengths)) = &mut *self.samples.lock()
            && samples.len() < SAMPLE_BYTES
        {
            samples.extend_from_slice(edits);
            lengths.push(edits.len());
        }
    }

    pub fn expand<'a>(&self, stored: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        let bytes = stored.split_last().and_then(|(&how, rest)| self.expand_as(how, rest));
        bytes.map_or_else(|| fail!(Corrupt, "a record of the view cannot be decompressed"), Ok)
    }

    fn expand_as<'a>(&self, how: u8, stored: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if how == PLAIN {
            return Some(stored.into());
        }
        let mut bytes = Vec::with_capacity(get_frame_content_size(stored).ok()?? as usize);
        let done = DECOMPRESSOR.with_borrow_mut(|zstd| match (how - ZSTD).checked_sub(1) {
            Some(index) => {
                let (_, dictionary) = self.dictionaries.get(usize::from(index))?.get()?;
                zstd.decompress_using_ddict(&mut bytes, stored, dictionary).ok()
            }
            None => zstd.decompress(&mut bytes, stored).ok(),
        });
        done.map(|_| bytes.into())
    }
}

impl View {
    /// Finishes what [`for_sending`] began. A short patch's hashes are kept out of the compressor: among so little
    /// text they would spoil its code for the letters.
    pub(crate) fn squeeze_patch(&self, sent: Bytes) -> Result<Bytes> {
        let [plain @ .., PLAIN] = &sent[..] else { return Ok(sent) };
        if plain.len() >= LONG {
            return Ok(sent);
        }
        let PatchParts { op, author, hashes, edits } = PatchParts::split(plain)?;
        self.squeezer.sample(edits);
        let head = (op, self.authors.number(author, &self.rows), Raw(hashes));
        let mut stored = codec::append(&head, Vec::with_capacity(compress_bound(plain.len())));
        let how = compress_onto(&mut stored, edits, WORTH_TRYING, self.squeezer.newest());
        stored.push(how | APART);
        Ok(stored.into())
    }

    /// The encoding of a patch, as it was sent or as it is logged.
    pub(crate) fn expand_patch<'a>(&self, stored: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        let [parts @ .., how @ APART..=u8::MAX] = stored else { return self.squeezer.expand(stored) };
        let join = || {
            let ((op, author, hashes), edits) = codec::take(parts).ok()?;
            let (author, edits) = (self.authors.id(author)?, &self.squeezer.expand_as(how - APART, edits)?);
            Some(PatchParts { op, author, hashes, edits }.join().into())
        };
        join().map_or_else(|| fail!(Corrupt, "a patch in the view cannot be decompressed"), Ok)
    }

    /// Whether [`View::learn`] has anything to do.
    pub fn can_learn(&self) -> bool {
        let due = LEARNT_AT.get(self.state.read().dictionaries.len()).is_some_and(|&at| self.log.end() >= at);
        due && self.squeezer.samples.lock().get_or_insert_default().0.len() >= SAMPLE_BYTES
    }

    /// Learns the next dictionary, which takes a fraction of a second. One call at a time.
    pub fn learn(&self) {
        let (samples, lengths) = self.squeezer.samples.lock().take().unwrap_or_default();
        // Samples that have nothing in common give none, and an empty one is as good.
        let mut dictionary =
            zstd::dict::from_continuous(&samples, &lengths, DICTIONARY_BYTES).unwrap_or_default();
        // These bytes are its id, which every frame would repeat unless it is 0.
        dictionary.iter_mut().skip(4).take(4).for_each(|byte| *byte = 0);
        // Under the lock, so that no commit has a record without its dictionary.
        let mut state = self.state.write();
        self.squeezer.add_dictionary(state.dictionaries.len(), &dictionary);
        state.dictionaries.push(self.log.append(&Bytes::from(dictionary)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dictionary_that_could_not_be_learnt_is_empty_and_works() {
        assert!(zstd::dict::from_continuous(&[0; 4], &[2, 2], DICTIONARY_BYTES).is_err());
        let squeezer = Squeezer::default();
        squeezer.add_dictionary(0, &[]);
        for length in [WORTH_TRYING, LONG, 1 << 20] {
            let small = squeezer.squeeze(vec![7; length]);
            assert_eq!(small.last(), Some(&(ZSTD + 1)));
            assert_eq!(squeezer.expand(&small).unwrap(), vec![7; length]);
        }
    }
}
