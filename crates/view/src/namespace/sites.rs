//! The directories that have ever had a note, and the files that have ever been beneath those.
//!
//! They are kept apart from clashing paths, where any file's new name may change the rival of every other. Here only a
//! note's can, so a new file costs the same however many have been moved away from beside it.

use ogv_core::RepoPath;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::storage::FileIx;
use crate::timeline::Tick;

#[derive(Default)]
pub struct Sites {
    by_path: FxHashMap<RepoPath, Site>,
    /// The path of each note.
    notes: FxHashMap<FileIx, RepoPath>,
    /// Each file beneath a site, and a tick after which no note above it has changed.
    beneath: FxHashMap<FileIx, Tick>,
}

#[derive(Default)]
struct Site {
    notes: Vec<FileIx>,
    files: FxHashSet<FileIx>,
    /// None of its notes has changed after this tick.
    stirred: Tick,
}

impl Sites {
    /// `beneath` are the files that have claimed a path there so far.
    pub fn add_note(&mut self, ix: FileIx, path: &RepoPath, beneath: Vec<FileIx>) {
        let path = RepoPath::new(&path.0);
        beneath.iter().for_each(|&file| _ = self.beneath.entry(file).or_default());
        let site = self.by_path.entry(path.clone()).or_default();
        site.notes.push(ix);
        site.files.extend(beneath);
        self.notes.insert(ix, path);
    }

    pub fn add_file(&mut self, ix: FileIx, path: &RepoPath) {
        for directory in path.directories() {
            if let Some(site) = self.by_path.get_mut(&directory) {
                site.files.insert(ix);
                self.beneath.entry(ix).or_default();
            }
        }
    }

    pub fn notes(&self) -> impl Iterator<Item = FileIx> {
        self.notes.keys().copied()
    }

    pub fn notes_within(&self, scope: &RepoPath) -> impl Iterator<Item = FileIx> {
        self.notes.iter().filter(|(_, path)| path.is_within(scope)).map(|(&ix, _)| ix)
    }

    pub fn is_note(&self, ix: FileIx) -> bool {
        self.notes.contains_key(&ix)
    }

    pub fn notes_above(&self, path: &[u8]) -> Vec<FileIx> {
        let ends = (0..path.len()).filter(|&end| !self.by_path.is_empty() && path[end] == b'/');
        ends.filter_map(|end| self.by_path.get(&path[..end])).flat_map(|site| &site.notes).copied().collect()
    }

    pub fn files_beneath(&self, note: FileIx) -> impl Iterator<Item = FileIx> {
        self.notes.get(&note).into_iter().flat_map(|path| &self.by_path[path].files).copied()
    }

    /// A tick after which no note above the file has changed, if it has ever been beneath one.
    pub fn stirred(&self, ix: FileIx) -> Option<Tick> {
        self.beneath.get(&ix).copied()
    }

    /// Notes that these files have new names by `tick`, and gives those that may have begun or ceased to wait.
    pub fn stir(&mut self, renamed: &[FileIx], tick: Tick) -> Vec<FileIx> {
        let mut stirred = Vec::from_iter(renamed.iter().copied().filter(|ix| self.beneath.contains_key(ix)));
        for path in renamed.iter().filter_map(|ix| self.notes.get(ix)) {
            let site = self.by_path.get_mut(path).expect("each note has a site");
            if std::mem::replace(&mut site.stirred, tick) != tick {
                self.beneath.extend(site.files.iter().map(|&ix| (ix, tick)));
                stirred.extend(&site.files);
            }
        }
        stirred
    }

    /// The files that may have begun or ceased to wait after `tick` by no edit of their own, with repeats.
    pub fn stirred_after(&self, tick: Tick) -> Vec<FileIx> {
        self.by_path
            .values()
            .filter(|site| site.stirred > tick)
            .flat_map(|site| &site.files)
            .copied()
            .collect()
    }
}
