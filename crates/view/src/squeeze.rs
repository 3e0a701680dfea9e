//! Compression of single records, with dictionaries that the view learns from its own patches.

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::OnceLock;

use bytes::Bytes;
use ogv_core::{Result, fail};
use parking_lot::Mutex;
use zstd::zstd_safe::{CCtx, CDict, DCtx, DDict, compress_bound, get_frame_content_size};

use crate::View;

/// The last byte of a record says how the rest is stored. Each dictionary takes the next number.
const PLAIN: u8 = 0;
const ZSTD: u8 = 1;
const LEVEL: i32 = 1;
/// A shorter record is mostly hashes.
const WORTH_TRYING: usize = 300;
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
    /// While a dictionary is due: some short patches end to end, and their lengths.
    samples: Mutex<Option<(Vec<u8>, Vec<usize>)>>,
}

/// As a patch travels to a view.
pub fn for_sending(bytes: Vec<u8>) -> Vec<u8> {
    compress(bytes, LONG, None)
}

fn compress(mut bytes: Vec<u8>, shortest: usize, dictionary: Option<(u8, &CDict)>) -> Vec<u8> {
    if bytes.len() >= shortest {
        let mut small = Vec::with_capacity(compress_bound(bytes.len()) + 1);
        let done = COMPRESSOR.with_borrow_mut(|zstd| match dictionary {
            Some((_, dictionary)) => zstd.compress_using_cdict(&mut small, &bytes, dictionary),
            None => zstd.compress(&mut small, &bytes, LEVEL),
        });
        if done.expect("the buffer is large enough") < bytes.len() {
            small.push(dictionary.map_or(ZSTD, |(number, _)| number));
            return small;
        }
    }
    bytes.push(PLAIN);
    bytes
}

impl Squeezer {
    pub fn add_dictionary(&self, index: usize, bytes: &[u8]) {
        self.dictionaries[index].get_or_init(|| (CDict::create(bytes, LEVEL), DDict::create(bytes)));
    }

    pub fn squeeze(&self, bytes: Vec<u8>) -> Vec<u8> {
        let known =
            (ZSTD + 1..).zip(&self.dictionaries).map_while(|(number, it)| Some((number, &it.get()?.0)));
        compress(bytes, WORTH_TRYING, known.last())
    }

    /// Finishes what [`for_sending`] began.
    pub fn squeeze_sent(&self, sent: Bytes) -> Bytes {
        let [plain @ .., PLAIN] = &sent[..] else { return sent };
        if let Some((samples, lengths)) = &mut *self.samples.lock()
            && samples.len() < SAMPLE_BYTES
            && plain.len() < LONG
        {
            samples.extend_from_slice(plain);
            lengths.push(plain.len());
        }
        if (WORTH_TRYING..LONG).contains(&plain.len()) { self.squeeze(plain.to_vec()).into() } else { sent }
    }

    pub fn expand<'a>(&self, stored: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        let decompress = |small: &[u8], number: u8| {
            let mut bytes = Vec::with_capacity(get_frame_content_size(small).ok()?? as usize);
            let done = DECOMPRESSOR.with_borrow_mut(|zstd| match (number - ZSTD).checked_sub(1) {
                Some(index) => {
                    let (_, dictionary) = self.dictionaries.get(usize::from(index))?.get()?;
                    zstd.decompress_using_ddict(&mut bytes, small, dictionary).ok()
                }
                None => zstd.decompress(&mut bytes, small).ok(),
            });
            done.map(|_| Cow::from(bytes))
        };
        let bytes = match stored {
            [plain @ .., PLAIN] => Some(plain.into()),
            [small @ .., number] => decompress(small, *number),
            [] => None,
        };
        bytes.map_or_else(|| fail!(Corrupt, "a record of the view cannot be decompressed"), Ok)
    }
}

impl View {
    /// Whether [`View::learn`] has anything to do.
    pub fn can_learn(&self) -> bool {
        let due = LEARNT_AT.get(self.state.read().dictionaries.len()).is_some_and(|&at| self.log.end() >= at);
        due && self.squeezer.samples.lock().get_or_insert_default().0.len() >= SAMPLE_BYTES
    }

    /// Learns the next dictionary, which takes a fraction of a second. One call at a time.
    pub fn learn(&self) {
        let (samples, lengths) = self.squeezer.samples.lock().take().unwrap_or_default();
        // Samples that have nothing in common give none, and an empty one is as good.
        let dictionary =
            zstd::dict::from_continuous(&samples, &lengths, DICTIONARY_BYTES).unwrap_or_default();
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
