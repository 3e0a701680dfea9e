//! Where a track finds what it has put out of memory.

use alloc::{collections::BTreeMap, format, vec::Vec};

use ogv_core::{OpId, Patch, Result, fail};

/// One track's past.
pub trait Archive {
    /// The newest record spilled under this key, by the track or by the one whose head it was restored from.
    fn spilled(&self, key: OpId) -> Result<Option<Vec<u8>>>;
    /// The patch that was added with this locator.
    fn patch(&self, locator: u64) -> Result<Patch>;
}

/// One track's archive, in memory.
#[derive(Clone, Debug, Default)]
pub struct MemoryArchive {
    patches: Vec<Patch>,
    spilled: BTreeMap<OpId, Vec<u8>>,
}

impl MemoryArchive {
    /// Keeps a patch, and returns its locator.
    pub fn push(&mut self, patch: Patch) -> u64 {
        self.patches.push(patch);
        self.patches.len() as u64 - 1
    }

    pub fn spill(&mut self, records: Vec<(OpId, Vec<u8>)>) {
        self.spilled.extend(records);
    }
}

impl Archive for MemoryArchive {
    fn spilled(&self, key: OpId) -> Result<Option<Vec<u8>>> {
        Ok(self.spilled.get(&key).cloned())
    }

    fn patch(&self, locator: u64) -> Result<Patch> {
        match self.patches.get(locator as usize) {
            Some(patch) => Ok(patch.clone()),
            None => fail!(Corrupt, "the archive has no patch {locator}"),
        }
    }
}
