//! A sieve for each file, which rules out most files for a search without reading them.
//!
//! A *gram* is three or four letters of one word, in lower case. A sieve has a bit set for each gram of its file, in
//! about twice as many bits. Sieves are in memory only, and are made when a search first needs them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ogv_core::ImageVersion;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::storage::FileIx;
use crate::timeline::Tick;

/// The two letters outside ASCII that match one inside it when case is ignored: the long s and the Kelvin sign.
pub const FOLDED_INTO_ASCII: [char; 2] = ['\u{17f}', '\u{212a}'];
/// A new sieve has this many bits for ten grams, so that under half are set.
const BITS_PER_TEN_GRAMS: usize = 18;
/// One that edits have filled further is made anew.
const FULLEST_PERCENT: u32 = 56;
const MAPS: usize = 64;

/// Each byte in lower case, or 0 if it is no part of a word.
const LETTERS: [u8; 256] = {
    let (mut letters, mut at) = ([0; 256], 0);
    while at < 256 {
        let byte = at as u8;
        if byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii() {
            letters[at] = byte.to_ascii_lowercase();
        }
        at += 1;
    }
    letters
};

/// Gives the hash of each gram, with repeats.
fn each_gram(text: &[u8], mut visit: impl FnMut(u32)) {
    let hash = |gram: u32| (u64::from(gram).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
    let mut last = 0u32;
    for &byte in text {
        let letter = LETTERS[usize::from(byte)];
        last = if letter == 0 { 0 } else { last << 8 | u32::from(letter) };
        if last > 0xffff {
            visit(hash(last & 0xff_ffff));
            if last > 0xff_ffff {
                visit(hash(last));
            }
        }
    }
}

/// What a file must have for a pattern to match in it.
#[derive(Clone, Debug, PartialEq)]
pub enum Needs {
    Gram(u32),
    All(Vec<Needs>),
    Any(Vec<Needs>),
}

impl Needs {
    pub const NOTHING: Needs = Needs::All(Vec::new());

    /// These bytes, in either case.
    pub fn text(bytes: &[u8]) -> Needs {
        let mut grams = Vec::new();
        each_gram(bytes, |gram| grams.push(Needs::Gram(gram)));
        Needs::All(grams)
    }

    /// Whether any file can be ruled out.
    pub fn is_selective(&self) -> bool {
        !self.are_met(&[0])
    }

    fn are_met(&self, bits: &[u64]) -> bool {
        match self {
            Needs::Gram(gram) => {
                let (word, bit) = place(*gram, bits);
                bits[word] & bit != 0
            }
            Needs::All(all) => all.iter().all(|each| each.are_met(bits)),
            Needs::Any(any) => any.iter().any(|each| each.are_met(bits)),
        }
    }
}

fn place(gram: u32, bits: &[u64]) -> (usize, u64) {
    let at = (u64::from(gram) * 64 * bits.len() as u64) >> 32;
    (at as usize / 64, 1 << (at % 64))
}

/// Says whether that is new.
fn set(gram: u32, bits: &mut [u64]) -> bool {
    let (word, bit) = place(gram, bits);
    let old = bits[word];
    bits[word] |= bit;
    old & bit == 0
}

fn defies_folding(text: &[u8]) -> bool {
    let has =
        |letter: &char| memchr::memmem::find(text, letter.encode_utf8(&mut [0; 4]).as_bytes()).is_some();
    !text.is_ascii() && FOLDED_INTO_ASCII.iter().any(has)
}

#[derive(Clone)]
pub struct Sieve {
    /// It is for the file's content up to the link with this tick.
    pub tick: Tick,
    /// Of the image that it was made from, if any.
    pub version: Option<ImageVersion>,
    bits: Box<[u64]>,
}

impl Sieve {
    /// One that every search passes.
    pub fn open(tick: Tick) -> Sieve {
        Sieve { tick, version: None, bits: [u64::MAX].into() }
    }

    pub fn of(texts: &[impl AsRef<[u8]>], tick: Tick, version: Option<ImageVersion>) -> Sieve {
        let texts = || texts.iter().map(AsRef::as_ref);
        if texts().any(defies_folding) {
            return Sieve::open(tick);
        }
        // A roomy sieve comes first, to count the grams that differ.
        let (mut roomy, mut grams) = (vec![0; texts().map(<[u8]>::len).sum::<usize>() / 16 + 1], 0);
        texts().for_each(|text| each_gram(text, |gram| grams += usize::from(set(gram, &mut roomy))));
        let mut bits = vec![0; grams * BITS_PER_TEN_GRAMS / 640 + 1].into_boxed_slice();
        texts().for_each(|text| each_gram(text, |gram| _ = set(gram, &mut bits)));
        Sieve { tick, version, bits }
    }

    /// The same with the grams of some more text, unless that would fill it.
    pub fn with(mut self, texts: &[impl AsRef<[u8]>], tick: Tick, version: ImageVersion) -> Option<Sieve> {
        texts.iter().for_each(|text| each_gram(text.as_ref(), |gram| _ = set(gram, &mut self.bits)));
        let ones = self.bits.iter().map(|word| u64::from(word.count_ones())).sum::<u64>();
        let is_useful = 100 * ones <= u64::from(FULLEST_PERCENT) * 64 * self.bits.len() as u64;
        (is_useful && !texts.iter().any(|text| defies_folding(text.as_ref()))).then_some(Sieve {
            tick,
            version: Some(version),
            ..self
        })
    }

    fn weight(&self) -> u64 {
        (size_of::<(FileIx, Sieve)>() * 3 / 2 + size_of_val(&*self.bits)) as u64
    }
}

pub struct Sieves {
    maps: [RwLock<FxHashMap<FileIx, Sieve>>; MAPS],
    bytes: AtomicU64,
    /// They may take so many eighths of this. Past that, a file gets none, and every search reads it.
    most_bytes: u64,
    eighths: AtomicU64,
}

impl Sieves {
    pub fn new(most_bytes: u64) -> Self {
        Self {
            maps: std::array::from_fn(|_| RwLock::default()),
            bytes: 0.into(),
            most_bytes,
            eighths: 8.into(),
        }
    }

    fn map(&self, ix: FileIx) -> &RwLock<FxHashMap<FileIx, Sieve>> {
        &self.maps[(ix as usize >> 10) % MAPS]
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn has_room(&self) -> bool {
        self.bytes() < self.most_bytes / 8 * self.eighths()
    }

    pub fn eighths(&self) -> u64 {
        self.eighths.load(Relaxed)
    }

    /// Forgets sieves until they fit.
    pub fn limit(&self, eighths: u64) {
        self.eighths.store(eighths, Relaxed);
        let room = self.most_bytes / 8 * eighths;
        for map in self.maps.iter().take_while(|_| self.bytes() > room + room / 8) {
            let old = std::mem::take(&mut *map.write());
            self.bytes.fetch_sub(old.values().map(Sieve::weight).sum(), Relaxed);
        }
    }

    pub fn get(&self, ix: FileIx) -> Option<Sieve> {
        self.map(ix).read().get(&ix).cloned()
    }

    /// Whether the file may meet `needs`, if it has a sieve for that tick.
    pub fn passes(&self, ix: FileIx, tick: Tick, needs: &Needs) -> Option<bool> {
        let map = self.map(ix).read();
        map.get(&ix).filter(|sieve| sieve.tick == tick).map(|sieve| needs.are_met(&sieve.bits))
    }

    pub fn put(&self, ix: FileIx, sieve: Option<Sieve>) {
        self.bytes.fetch_add(sieve.as_ref().map_or(0, Sieve::weight), Relaxed);
        let old = match sieve {
            Some(sieve) => self.map(ix).write().insert(ix, sieve),
            None => self.map(ix).write().remove(&ix),
        };
        self.bytes.fetch_sub(old.as_ref().map_or(0, Sieve::weight), Relaxed);
    }
}

#[test]
fn a_sieve_passes_every_part_of_its_text_in_any_case_and_little_else() {
    let text = "fn parse_Header(größe: usize) -> 文字列 { x.y }\n".as_bytes();
    let sieve = Sieve::of(&[text], 0, None);
    for (start, end) in (0..text.len()).flat_map(|start| (start..text.len()).map(move |end| (start, end))) {
        assert!(Needs::text(&text[start..end].to_ascii_uppercase()).are_met(&sieve.bits));
    }
    let others =
        (0..1000).filter(|number| Needs::text(format!("other_{number}").as_bytes()).are_met(&sieve.bits));
    assert!(others.count() < 10);
    assert!(!Needs::text(b"x.y ab").is_selective());
}
