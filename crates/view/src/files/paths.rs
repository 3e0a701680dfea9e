//! Every path that each file has claimed, and so which files may have a rival.

use std::ops::Bound::{Included, Unbounded};

use ogv_core::RepoPath;
use smallvec::{SmallVec, smallvec};

use super::{FileIx, Files, Slot};
use crate::naming::Naming;

impl Files {
    /// Call after each new link of a file's name chain.
    pub fn rename(&mut self, ix: FileIx, Naming { entry, tip, mut claimed }: Naming) {
        let file = self.change(ix);
        file.later_tip = tip.map(Box::new);
        let mut paths = std::mem::take(&mut file.other_paths).into_vec();
        paths.reserve_exact(usize::from(file.entry.is_some()));
        paths.extend(file.entry.take().map(|entry| entry.path));
        claimed.sort_unstable();
        claimed.dedup();
        let mut is_new: SmallVec<[bool; 8]> = smallvec![true; claimed.len()];
        paths.iter().filter_map(|path| claimed.binary_search(path).ok()).for_each(|at| is_new[at] = false);
        let is_other = |path: &RepoPath| entry.as_ref().is_none_or(|entry| entry.path != *path);
        paths.retain(is_other);
        for (path, _) in claimed.into_iter().zip(is_new).filter(|(_, is_new)| *is_new) {
            if self.slots.at_mut(ix).early.take_if(|early| **early == path).is_none() {
                self.claim(ix, &path);
            }
            paths.extend(Some(path).filter(is_other));
        }
        let file = self.change(ix);
        (file.entry, file.other_paths) = (entry, paths.into());
    }

    /// Does the slow half of a rename that is yet to come. That changes no answer, as a claimant is only a file
    /// that may have the path.
    pub fn claim_early(&mut self, ix: FileIx, path: &RepoPath) {
        let Slot { file, early, .. } = self.slots.at_mut(ix);
        if early.is_none() && file.paths().all(|known| known != path) {
            *early = Some(Box::new(path.clone()));
            self.claim(ix, path);
        }
    }

    fn claim(&mut self, ix: FileIx, path: &RepoPath) {
        let before = self.claimants.range::<RepoPath, _>(..=path).next_back();
        let here = before.filter(|(other, _)| *other == path).map(|(_, files)| files[0]);
        // A directory that has a claim beneath it already has had its claimants marked, and so has each claimant
        // of a path but the first.
        let alike =
            before.map_or(0, |(other, _)| other.0.iter().zip(&path.0).take_while(|(a, b)| a == b).count());
        let above = path.directories().filter(|directory| directory.0.len() >= alike);
        let mut shared: Vec<FileIx> =
            above.filter_map(|path| self.claimants(&path).first().copied()).chain(here).collect();
        if here.is_some() || self.beneath(path).next().is_some() {
            shared.push(ix);
        }
        for other in shared {
            if !self.get(other).shared {
                self.change(other).shared = true;
                self.shared.extend(Some(other).filter(|&other| self.serves(other)));
            }
        }
        self.claimants.entry(path.clone()).or_default().push(ix);
    }

    /// The files that have ever claimed `path`.
    pub fn claimants(&self, path: &RepoPath) -> &[FileIx] {
        self.claimants.get(path).map_or(&[], |files| files)
    }

    /// The paths ever claimed from `start` on, in byte order.
    pub fn from(&self, start: &[u8]) -> impl Iterator<Item = (&RepoPath, &[FileIx])> + use<'_> {
        self.claimants.range::<[u8], _>((Included(start), Unbounded)).map(|(path, files)| (path, &files[..]))
    }

    /// The paths ever claimed beneath `directory`, in byte order.
    pub fn beneath(&self, directory: &RepoPath) -> impl Iterator<Item = (&RepoPath, &[FileIx])> + use<'_> {
        let prefix = prefix_of(directory);
        self.from(&prefix).take_while(move |(path, _)| path.0.starts_with(&prefix))
    }

    pub fn shared(&self) -> &[FileIx] {
        &self.shared
    }
}

/// What every path beneath `directory` starts with.
pub fn prefix_of(directory: &RepoPath) -> Vec<u8> {
    if directory.0.is_empty() { Vec::new() } else { [directory.as_bytes(), b"/"].concat() }
}
