//! A share of a replay, so that several machines can split one.

use std::fmt;

use ogv_core::{Error, Result, fail};
use serde::{Deserialize, Serialize};

use super::spill::Key;

/// Share `number` of `of`, from 1. The sums of all the shares add up to those of the whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    number: u32,
    of: u32,
}

impl Part {
    pub const WHOLE: Part = Part { number: 1, of: 1 };

    /// Its place, counted from 0, and how many there are.
    pub fn place(self) -> (u32, u32) {
        (self.number - 1, self.of)
    }

    /// Every share of the same split.
    pub fn siblings(self) -> impl Iterator<Item = Part> {
        (1..=self.of).map(move |number| Part { number, ..self })
    }

    /// Looks at a key's last bytes, as its first pick its bucket.
    pub(super) fn holds(self, key: &Key) -> bool {
        u32::from_le_bytes(key.as_chunks().0[7]) % self.of + 1 == self.number
    }
}

impl fmt::Display for Part {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}/{}", self.number, self.of)
    }
}

impl std::str::FromStr for Part {
    type Err = Error;
    fn from_str(text: &str) -> Result<Self> {
        match text.split_once('/').map(|(number, of)| (number.parse(), of.parse())) {
            Some((Ok(number), Ok(of))) if (1..=of).contains(&number) => Ok(Self { number, of }),
            _ => fail!(Malformed, "{text:?} is not a part; give one such as 2/8, counting from 1"),
        }
    }
}
