//! Spares most lines of a large file a hash, when only a few texts are sought.

const MARKS: usize = 4096;

/// Lets through each text that it was made from, and few others.
pub(crate) struct Sieve([u64; MARKS / 64]);

fn mark(text: &[u8]) -> (usize, u64) {
    let byte = |eighth: usize| usize::from(*text.get(text.len() * eighth / 8).unwrap_or(&0));
    let mark = (text.len() * 521 + byte(5) * 29 + byte(6)) % MARKS;
    (mark / 64, 1 << (mark % 64))
}

impl Sieve {
    pub fn of<'a>(texts: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut marks = [0; _];
        texts.map(mark).for_each(|(word, bit)| marks[word] |= bit);
        Self(marks)
    }

    pub fn may_have(&self, text: &[u8]) -> bool {
        let (word, bit) = mark(text);
        self.0[word] & bit != 0
    }
}
