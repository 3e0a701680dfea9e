//! A Bloom filter that keeps all of a key's bits in one cache line.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

const LINE_BYTES: usize = 64;
/// With these, about one absent key in four thousand passes. Each that does is a read of the disk while packs wait.
const BITS_PER_KEY: u64 = 20;
const PROBES: u32 = 10;

#[derive(Serialize, Deserialize)]
pub struct Filter(Bytes);

pub struct FilterBuilder(Vec<u8>);

pub fn hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// The byte and the mask of each of a hash's bits.
fn bits(hash: u64, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let line = (((hash >> 32) * (bytes / LINE_BYTES) as u64) >> 32) as usize * LINE_BYTES;
    let spread = u128::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    (0..PROBES)
        .map(move |probe| (spread >> (38 + 9 * probe)) as usize % (8 * LINE_BYTES))
        .map(move |bit| (line + bit / 8, 1 << (bit % 8)))
}

impl FilterBuilder {
    pub fn new(most_keys: u64) -> Self {
        Self(vec![0; ((most_keys * BITS_PER_KEY / 8) as usize + 1).next_multiple_of(LINE_BYTES)])
    }

    pub fn add(&mut self, hash: u64) {
        bits(hash, self.0.len()).for_each(|(byte, mask)| self.0[byte] |= mask);
    }

    pub fn finish(self) -> Filter {
        Filter(self.0.into())
    }
}

impl Filter {
    pub fn may_hold(&self, hash: u64) -> bool {
        bits(hash, self.0.len()).all(|(byte, mask)| self.0[byte] & mask != 0)
    }
}

#[test]
fn a_filter_has_its_keys_and_few_others() {
    let (mut builder, hashes) = (FilterBuilder::new(100_000), (0u32..).map(|key| hash(&key.to_le_bytes())));
    hashes.clone().take(100_000).for_each(|hash| builder.add(hash));
    let filter = builder.finish();
    assert!(hashes.clone().take(100_000).all(|hash| filter.may_hold(hash)));
    assert!(hashes.skip(100_000).take(400_000).filter(|&hash| filter.may_hold(hash)).count() < 150);
}
