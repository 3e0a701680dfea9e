//! How text enters the id of a format-2 operation: as lengths and salted hashes, line by line.
//!
//! So a line could be erased without changing the id, and without leaving a hash to test guesses against.

use bytes::Bytes;
use serde::Serialize;

use crate::edit::{Form, ParentRef};
use crate::{Hash, Result, split_lines};

/// What an operation's salts are derived from. It is stored with the operation, outside its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seed(pub [u8; 16]);

/// What stands for a text in the id.
#[derive(Serialize)]
pub(crate) struct SealedText {
    lines: u32,
    /// Its last line ends in `\n`.
    is_finished: bool,
    hash: Hash,
}

const SALTS_AT_ONCE: usize = 32;
/// A line's length and its hash.
const ENTRY_BYTES: usize = 36;

/// Gives each line that it is shown the next salt.
pub(crate) struct Salter {
    stream: blake3::OutputReader,
    salts: [[u8; 32]; SALTS_AT_ONCE],
    /// The range of `salts` that is filled and unused.
    ready: std::ops::Range<usize>,
    /// How many more lines are to come.
    lines: usize,
    entries: Vec<u8>,
}

impl Salter {
    /// For an operation of this many lines, which saves deriving salts that no line will use.
    pub fn new(seed: Seed, lines: usize) -> Self {
        let stream = blake3::Hasher::new().update(b"ogv2 sl:").update(&seed.0).finalize_xof();
        let entries = Vec::with_capacity(ENTRY_BYTES * lines.min(4 * SALTS_AT_ONCE));
        Self { stream, salts: [[0; 32]; SALTS_AT_ONCE], ready: 0..0, lines, entries }
    }

    fn line(&mut self, line: &[u8]) -> Hash {
        if self.ready.is_empty() {
            self.ready = 0..self.lines.clamp(1, SALTS_AT_ONCE);
            self.lines = self.lines.saturating_sub(self.ready.end);
            self.stream.fill(self.salts[self.ready.clone()].as_flattened_mut());
        }
        let salt = self.ready.next().expect("it was just filled");
        Hash(blake3::keyed_hash(&self.salts[salt], line).into())
    }

    fn seal<'a>(&mut self, text: &[u8], lines: impl Iterator<Item = &'a [u8]>) -> SealedText {
        self.entries.clear();
        for line in lines {
            let hash = self.line(line);
            self.entries.extend((line.len() as u32).to_le_bytes());
            self.entries.extend(hash.0);
        }
        let lines = (self.entries.len() / ENTRY_BYTES) as u32;
        let hash = if lines == 0 { Hash::default() } else { Hash::of(&self.entries) };
        SealedText { lines, is_finished: text.ends_with(b"\n"), hash }
    }

    pub fn lines_of(&mut self, text: &[u8]) -> SealedText {
        self.seal(text, split_lines(text))
    }

    /// Seals bytes that count as one line, whatever they hold.
    pub fn whole(&mut self, bytes: &[u8]) -> SealedText {
        self.seal(&[], [bytes].into_iter())
    }
}

impl Form<ParentRef, Bytes> for Salter {
    type Ref = ParentRef;
    type Text = SealedText;

    fn refer(&mut self, edit: &ParentRef) -> Result<ParentRef> {
        Ok(*edit)
    }

    fn text(&mut self, text: &Bytes) -> SealedText {
        self.lines_of(text)
    }

    fn chunk(&mut self, bytes: &Bytes) -> SealedText {
        self.whole(bytes)
    }

    fn blob_hash(&mut self, hash: Hash) -> Hash {
        self.line(&hash.0)
    }
}
