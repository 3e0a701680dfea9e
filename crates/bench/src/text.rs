//! Source-like text. Every line is made afresh, so a larger window finds nothing more to compress.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// `@` is a name, `#` a number, and `~` a made-up word.
const SHAPES: [&str; 32] = [
    "",
    "",
    "",
    "    }",
    "        }",
    "}",
    "        } else {",
    "            return Ok(@);",
    "pub fn @(&self, @: usize) -> Result<Self> {",
    "    fn @(&mut self, @: &str) {",
    "pub struct @ {",
    "    pub @: Option<String>,",
    "        let @ = self.@(@)?;",
    "        let mut @ = Vec::new();",
    "        let @ = @.len() + #;",
    "        if @.is_empty() {",
    "        if let Some(@) = self.@.get(&@) {",
    "        for @ in self.@.iter() {",
    "            self.@.push(@);",
    "            @.insert(@, #);",
    "        assert_eq!(@.@(), #);",
    "        match @.@() {",
    "            Some(@) => @.clone(),",
    "            None => return Err(Error::@),",
    "    /// Returns the ~ of this ~.",
    "    // The ~ is ~ before it ~.",
    "use crate::@::@;",
    "const @: usize = #;",
    "        self.@ = @;",
    "        @(&@, \"~\");",
    "            @: @.into(),",
    "        Ok(())",
];

/// Letters, about as often as in English.
const LETTERS: &[u8; 32] = b"eeetttaaooiinnssrrhldcumfpgwybvk";
const NAMES: usize = 16;
/// Of 256 uses of a name, how many bring in a new one. It sets how far the text compresses.
const NEW_NAME_CHANCE: u8 = 176;

/// Writes lines that share a slowly changing set of names, as the lines of one file do.
pub struct Writer {
    rng: SmallRng,
    /// Each with its length.
    names: [([u8; 16], usize); NAMES],
}

impl Writer {
    pub fn new(seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed), names: Default::default() }
    }

    pub fn lines(&mut self, count: u32) -> Vec<u8> {
        let mut text = Vec::with_capacity(count as usize * 40 + 64);
        for _ in 0..count {
            self.line(&mut text);
            text.push(b'\n');
        }
        text
    }

    /// Appends one line, without its newline.
    pub fn line(&mut self, text: &mut Vec<u8>) {
        let mut dice = self.rng.next_u64();
        let mut shape = SHAPES[dice as usize % SHAPES.len()].as_bytes();
        while let Some(at) = memchr::memchr3(b'@', b'#', b'~', shape) {
            text.extend_from_slice(&shape[..at]);
            dice >>= 12;
            match shape[at] {
                b'@' => {
                    let (name, length) = &mut self.names[(dice >> 8) as usize % NAMES];
                    if *length == 0 || (dice as u8) < NEW_NAME_CHANCE {
                        (*name, *length) = word(&mut self.rng, 6);
                    }
                    text.extend_from_slice(&name[..*length]);
                }
                b'#' => text.extend([b'1' + dice as u8 % 9, b'0' + (dice >> 4) as u8 % 10]),
                _ => {
                    let (word, length) = word(&mut self.rng, 2);
                    text.extend_from_slice(&word[..length]);
                }
            }
            shape = &shape[at + 1..];
        }
        text.extend_from_slice(shape);
    }
}

fn word(rng: &mut SmallRng, shortest: usize) -> ([u8; 16], usize) {
    let dice = rng.next_u64();
    let letters = std::array::from_fn(|at| LETTERS[dice.rotate_right(5 * at as u32) as usize % 32]);
    (letters, shortest + (dice >> 61) as usize)
}

#[cfg(test)]
mod tests {
    #[test]
    fn text_compresses_to_about_a_third_and_no_further() {
        let text: Vec<u8> = (0..2000)
            .flat_map(|file| crate::tree::content(file, crate::tree::lines(file)))
            .take(2 << 20)
            .collect();
        let share = |level| zstd::bulk::compress(&text, level).unwrap().len() as f64 / text.len() as f64;
        let width = text.len() as f64 / f64::from(ogv_core::count_lines(&text));
        assert!((0.31..0.38).contains(&share(3)), "{}", share(3));
        assert!(share(19) > 0.27, "{}", share(19));
        assert!((33.0..37.0).contains(&width), "{width}");
    }
}
