//! The paths that two files have claimed, or that one has claimed and another has had as a directory, or at which a new
//! file has been held. Only the files at or beneath those can have a rival, at any cut.
//!
//! A file may be beneath hundreds of such paths, so it knows each by a number.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{RepoPath, Result};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::storage::{FileIx, Key, Rows};
use crate::timeline::Tick;

pub type ClashIx = u32;

#[derive(Default)]
pub struct Clashes {
    numbers: BTreeMap<RepoPath, ClashIx>,
    all: Vec<Clash>,
    /// Each list ascends.
    by_file: FxHashMap<FileIx, SmallVec<[ClashIx; 2]>>,
}

struct Clash {
    files: Vec<FileIx>,
    /// The name of none of those has changed after this tick.
    stirred: Tick,
}

impl Clashes {
    /// `tick` is that of the last commit.
    pub fn load(rows: &Rows, tick: Tick) -> Result<Self> {
        let mut clashes = Self::default();
        rows.each(&Key::Clash(0).kind(), |_, path: RepoPath| _ = clashes.begin(&path, tick))?;
        rows.each(&Key::Clashing(0, 0).kind(), |_, (clash, ix)| _ = clashes.add(clash, ix))?;
        Ok(clashes)
    }

    pub fn at(&self, path: &RepoPath) -> Option<ClashIx> {
        self.numbers.get(path).copied()
    }

    /// For a path that has none.
    pub fn begin(&mut self, path: &RepoPath, stirred: Tick) -> ClashIx {
        let clash = self.all.len() as ClashIx;
        self.numbers.insert(RepoPath::new(&path.0), clash);
        self.all.push(Clash { files: Vec::new(), stirred });
        clash
    }

    /// Says whether that is new.
    pub fn add(&mut self, clash: ClashIx, ix: FileIx) -> bool {
        let own = self.by_file.entry(ix).or_default();
        let Err(place) = own.binary_search(&clash) else { return false };
        own.insert(place, clash);
        self.all[clash as usize].files.push(ix);
        true
    }

    pub fn has(&self, ix: FileIx) -> bool {
        self.by_file.contains_key(&ix)
    }

    fn of(&self, ix: FileIx) -> impl Iterator<Item = usize> {
        self.by_file.get(&ix).into_iter().flatten().map(|&clash| clash as usize)
    }

    /// The files that are in a clash with any of `files`.
    pub fn around(&self, files: impl Iterator<Item = FileIx>) -> BTreeSet<FileIx> {
        let (mut clashes, mut around) = (BTreeSet::new(), BTreeSet::new());
        clashes.extend(files.flat_map(|ix| self.of(ix)));
        around.extend(clashes.into_iter().flat_map(|clash| &self.all[clash].files));
        around
    }

    /// Notes that these files have new names by `tick`, and gives those in their clashes, with repeats.
    pub fn stir(&mut self, renamed: impl Iterator<Item = FileIx>, tick: Tick) -> Vec<FileIx> {
        let mut stirred = Vec::new();
        for &clash in renamed.filter_map(|ix| self.by_file.get(&ix)).flatten() {
            let clash = &mut self.all[clash as usize];
            if std::mem::replace(&mut clash.stirred, tick) != tick {
                stirred.extend(&clash.files);
            }
        }
        stirred
    }

    /// A tick after which no file in a clash with this one has had a new name.
    pub fn stirred(&self, ix: FileIx) -> Option<Tick> {
        self.of(ix).map(|clash| self.all[clash].stirred).max()
    }

    /// With repeats.
    pub fn stirred_after(&self, tick: Tick) -> impl Iterator<Item = FileIx> {
        self.all.iter().filter(move |clash| clash.stirred > tick).flat_map(|clash| &clash.files).copied()
    }
}
