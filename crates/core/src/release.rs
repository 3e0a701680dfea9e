//! Which programs can read each other's messages.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The first two numbers of a version. It travels as one number, whose meaning never changes: twice 100 × major + minor,
/// and one more for a build that only [plays](Release::played_next) another release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub u16);

impl Release {
    pub const BUILT: Release = Release(
        2 * (100 * number(env!("CARGO_PKG_VERSION_MAJOR")) + number(env!("CARGO_PKG_VERSION_MINOR"))),
    );

    /// For tests of an upgrade: one that follows this, and that no real release is taken for.
    pub fn played_next(self) -> Release {
        Release(self.0 | 1)
    }
}

const fn number(digits: &str) -> u16 {
    match u16::from_str_radix(digits, 10) {
        Ok(number @ ..100) => number,
        _ => panic!("each number of the version is below 100"),
    }
}

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (number, played) = (self.0 / 2, if self.0 % 2 == 1 { "+next" } else { "" });
        write!(out, "{}.{}{played}", number / 100, number % 100)
    }
}
