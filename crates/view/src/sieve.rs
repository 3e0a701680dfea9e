//! A sieve for each file, which rules out most files for a search without reading them.
//!
//! A *gram* is three or four letters of one word, in lower case. A sieve has a bit set for each gram of its file, in
//! about twice as many bits. Sieves are in memory only, and are made when a search first needs them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ogv_core::ImageVersion;
use parking_lot::RwLock;

use crate::storage::FileIx;
use crate::timeline::Tick;

/// The two letters outside ASCII that match one inside it when case is ignored: the long s and the Kelvin sign.
pub const FOLDED_INTO_ASCII: [char; 2] = ['\u{17f}', '\u{212a}'];
/// A new sieve has this many bits for ten grams, so that under half are set.
const BITS_PER_TEN_GRAMS: usize = 18;
/// One that edits have filled further is made anew.
const FULLEST_PERCENT: u32 = 56;
/// Sieves are spread over so many maps, with so many files in a row in the same one.
const MAPS: usize = 512;
const FILES_IN_A_ROW: FileIx = 4096;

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

    /// Keeps the sieves that meet them. One gram is looked for in all before the next, and with no branch, so that
    /// the reads of memory overlap.
    fn keep_met(&self, sieves: &mut Vec<(usize, &[u64])>) {
        match self {
            Needs::Gram(_) => {
                let mut kept = 0;
                for at in 0..sieves.len() {
                    sieves[kept] = sieves[at];
                    kept += usize::from(self.are_met(sieves[at].1));
                }
                sieves.truncate(kept);
            }
            Needs::All(all) => all.iter().for_each(|each| each.keep_met(sieves)),
            Needs::Any(_) => sieves.retain(|(_, bits)| self.are_met(bits)),
        }
    }

    #[inline]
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

/// Such a file must be looked at whatever is sought.
fn defies_sifting(text: &[u8]) -> bool {
    let has =
        |letter: &char| memchr::memmem::find(text, letter.encode_utf8(&mut [0; 4]).as_bytes()).is_some();
    ogv_core::api::Unsearched::for_encoding(text).is_some()
        || !text.is_ascii() && FOLDED_INTO_ASCII.iter().any(has)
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
        if texts().any(defies_sifting) {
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
        (is_useful && !texts.iter().any(|text| defies_sifting(text.as_ref()))).then_some(Sieve {
            tick,
            version: Some(version),
            ..self
        })
    }

    fn weight(&self) -> u64 {
        (size_of::<(FileIx, Sieve)>() * 3 / 2 + size_of_val(&*self.bits)) as u64
    }
}

/// By file. A sweep reads these in order, where a hash map would have it jump about in memory.
type Sorted = Vec<(FileIx, Sieve)>;

fn position(sorted: &Sorted, ix: FileIx) -> Result<usize, usize> {
    sorted.binary_search_by_key(&ix, |(ix, _)| *ix)
}

pub struct Sieves {
    maps: Vec<RwLock<Sorted>>,
    bytes: AtomicU64,
    /// They may take so many eighths of this. Past that, a file gets none, and every search reads it.
    most_bytes: u64,
    eighths: AtomicU64,
}

impl Sieves {
    pub fn new(most_bytes: u64) -> Self {
        Self {
            maps: (0..MAPS).map(|_| RwLock::default()).collect(),
            bytes: 0.into(),
            most_bytes,
            eighths: 8.into(),
        }
    }

    fn map(&self, ix: FileIx) -> &RwLock<Sorted> {
        &self.maps[(ix / FILES_IN_A_ROW) as usize % MAPS]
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
            self.bytes.fetch_sub(old.iter().map(|(_, sieve)| sieve.weight()).sum(), Relaxed);
        }
    }

    pub fn get(&self, ix: FileIx) -> Option<Sieve> {
        let map = self.map(ix).read();
        position(&map, ix).ok().map(|at| map[at].1.clone())
    }

    /// Whether the file may meet `needs`, if it has a sieve for that tick.
    pub fn passes(&self, ix: FileIx, tick: Tick, needs: &Needs) -> Option<bool> {
        let map = self.map(ix).read();
        let sieve = &map[position(&map, ix).ok()?].1;
        (sieve.tick == tick).then(|| needs.are_met(&sieve.bits))
    }

    /// The same for many files, by ascending number.
    pub fn pass_each(&self, files: &[(FileIx, Tick)], needs: &Needs) -> impl Iterator<Item = Option<bool>> {
        files.chunk_by(|a, b| a.0 / FILES_IN_A_ROW == b.0 / FILES_IN_A_ROW).flat_map(|files| {
            let (map, mut verdicts) = (self.map(files[0].0).read(), vec![None; files.len()]);
            let (mut rest, mut sieves) = (map.iter().peekable(), Vec::with_capacity(files.len()));
            for (at, &(ix, tick)) in files.iter().enumerate() {
                while let Some((other, sieve)) = rest.next_if(|(other, _)| *other <= ix) {
                    if (*other, sieve.tick) == (ix, tick) {
                        verdicts[at] = Some(false);
                        sieves.push((at, &*sieve.bits));
                    }
                }
            }
            needs.keep_met(&mut sieves);
            sieves.iter().for_each(|&(at, _)| verdicts[at] = Some(true));
            verdicts
        })
    }

    pub fn put(&self, ix: FileIx, sieve: Option<Sieve>) {
        self.bytes.fetch_add(sieve.as_ref().map_or(0, Sieve::weight), Relaxed);
        let mut map = self.map(ix).write();
        let old = match (position(&map, ix), sieve) {
            (Ok(at), Some(sieve)) => std::mem::replace(&mut map[at].1, sieve),
            (Ok(at), None) => map.remove(at).1,
            (Err(at), Some(sieve)) => return map.insert(at, (ix, sieve)),
            (Err(_), None) => return,
        };
        self.bytes.fetch_sub(old.weight(), Relaxed);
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
