//! The paths that two files have claimed, or that one has claimed and another has had as a directory, or at which a new
//! file has been held. Only the files at or beneath those can have a rival, at any cut.
//!
//! Two files beneath such a path are no rivals through it. So only one that has claimed the path itself bears on all.
//!
//! A file may be beneath hundreds of such paths, so it knows each by a number.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{RepoPath, Result};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::storage::{FileIx, Key, Rows};
use crate::timeline::Tick;

pub type ClashIx = u32;

/// What a file is to a clash. One that is both counts as a claimant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    Beneath,
    Claimant,
}

#[derive(Default)]
pub struct Clashes {
    numbers: BTreeMap<RepoPath, ClashIx>,
    all: Vec<Clash>,
    by_file: FxHashMap<FileIx, Member>,
    /// Each file that has had a new name since the tick `loaded`, by the last tick at which it has.
    by_tick: BTreeSet<(Tick, FileIx)>,
    loaded: Tick,
}

#[derive(Default)]
struct Member {
    /// Ascending.
    clashes: SmallVec<[(ClashIx, Part); 2]>,
    renamed: Tick,
}

#[derive(Default)]
struct Clash {
    files: Vec<FileIx>,
    /// Some of those.
    claimants: Vec<FileIx>,
    /// The name of no file has changed after this tick, and that of no claimant after the next.
    stirred: Tick,
    claimed: Tick,
}

impl Clashes {
    /// `tick` is that of the last commit.
    pub fn load(rows: &Rows, tick: Tick) -> Result<Self> {
        let mut clashes = Self { loaded: tick, ..Self::default() };
        rows.each(&Key::Clash(0).kind(), |_, path: RepoPath| _ = clashes.begin(&path, tick))?;
        rows.each(&Key::Clashing(0, 0).kind(), |_, (clash, ix, part)| _ = clashes.add(clash, ix, part))?;
        Ok(clashes)
    }

    pub fn at(&self, path: &RepoPath) -> Option<ClashIx> {
        self.numbers.get(path).copied()
    }

    /// For a path that has none.
    pub fn begin(&mut self, path: &RepoPath, stirred: Tick) -> ClashIx {
        let clash = self.all.len() as ClashIx;
        self.numbers.insert(RepoPath::new(&path.0), clash);
        self.all.push(Clash { stirred, claimed: stirred, ..Clash::default() });
        clash
    }

    /// Says whether that is new.
    pub fn add(&mut self, number: ClashIx, ix: FileIx, part: Part) -> bool {
        let (own, clash) = (&mut self.by_file.entry(ix).or_default().clashes, &mut self.all[number as usize]);
        match own.binary_search_by_key(&number, |it| it.0) {
            Ok(place) if own[place].1 >= part => return false,
            Ok(place) => own[place].1 = part,
            Err(place) => {
                own.insert(place, (number, part));
                clash.files.push(ix);
            }
        }
        clash.claimants.extend((part == Part::Claimant).then_some(ix));
        true
    }

    pub fn has(&self, ix: FileIx) -> bool {
        self.by_file.contains_key(&ix)
    }

    fn of(&self, ix: FileIx) -> impl Iterator<Item = (ClashIx, Part)> {
        self.by_file.get(&ix).into_iter().flat_map(|it| &it.clashes).copied()
    }

    /// Those of `files` that are in a clash, and all whose rival one of them may be. With repeats.
    pub fn around(&self, files: impl Iterator<Item = FileIx>) -> Vec<FileIx> {
        let mut around = Vec::from_iter(files.filter(|&ix| self.has(ix)));
        for (clash, part) in BTreeSet::from_iter(around.iter().flat_map(|&ix| self.of(ix))) {
            let Clash { files, claimants, .. } = &self.all[clash as usize];
            around.extend(if part == Part::Claimant { files } else { claimants });
        }
        around
    }

    /// Notes that these files have new names by `tick`, and gives those [around](Self::around) them.
    pub fn stir(&mut self, renamed: impl Iterator<Item = FileIx>, tick: Tick) -> Vec<FileIx> {
        let renamed = Vec::from_iter(renamed.filter(|&ix| self.has(ix)));
        for &ix in &renamed {
            let member = self.by_file.get_mut(&ix).expect("it is in a clash");
            self.by_tick.remove(&(std::mem::replace(&mut member.renamed, tick), ix));
            self.by_tick.insert((tick, ix));
            for &(clash, part) in &member.clashes {
                let clash = &mut self.all[clash as usize];
                (clash.stirred, clash.claimed) =
                    (tick, if part == Part::Claimant { tick } else { clash.claimed });
            }
        }
        self.around(renamed.into_iter())
    }

    /// A tick after which neither this file nor any that may be its rival has had a new name.
    pub fn stirred(&self, ix: FileIx) -> Option<Tick> {
        let of_rivals = self.of(ix).map(|(clash, part)| match (&self.all[clash as usize], part) {
            (clash, Part::Claimant) => clash.stirred,
            (clash, Part::Beneath) => clash.claimed,
        });
        of_rivals.chain(self.by_file.get(&ix).map(|it| it.renamed)).max()
    }

    /// The files [around](Self::around) those that may have had a new name after `tick`.
    pub fn stirred_after(&self, tick: Tick) -> Vec<FileIx> {
        match tick < self.loaded {
            true => self.all.iter().flat_map(|clash| &clash.files).copied().collect(),
            false => self.around(self.by_tick.range((tick + 1, 0)..).map(|&(_, ix)| ix)),
        }
    }
}

#[test]
fn a_file_beneath_a_clash_bears_only_on_the_claimants_however_many_are_beside_it() {
    for count in [300, 3000, 30_000] {
        let mut clashes = Clashes::default();
        let clash = clashes.begin(&"vendor".into(), 0);
        (0..count).for_each(|ix| _ = clashes.add(clash, ix, Part::Beneath));
        assert!(clashes.add(clash, 0, Part::Claimant) && !clashes.add(clash, 0, Part::Beneath));
        assert_eq!([clashes.stir([7].into_iter(), 1), clashes.around([7].into_iter())], [[7, 0]; 2]);
        assert_eq!([0, 7, 8].map(|ix| clashes.stirred(ix)), [1, 1, 0].map(Some));
        assert_eq!([0, 1].map(|tick| clashes.stirred_after(tick)), [vec![7, 0], vec![]]);
        let all = BTreeSet::from_iter(0..count);
        assert_eq!(BTreeSet::from_iter(clashes.stir([0].into_iter(), 2)), all);
        assert_eq!((BTreeSet::from_iter(clashes.stirred_after(1)), clashes.stirred(8)), (all, Some(2)));
    }
}
