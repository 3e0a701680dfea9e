//! The load's files, and where this process last saw each.

use std::collections::VecDeque;
use std::ops::Range;

use ogv_core::{FileId, FileView, RepoPath, Token};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use crate::agent::Sought;
use crate::tree::{self, Shared};

pub struct Files {
    numbered: Vec<FileId>,
    /// In the order of [`Shared::ALL`].
    shared: Vec<FileId>,
    /// The paths of the numbered files that are not where they started.
    moved: RwLock<FxHashMap<u32, RepoPath>>,
    /// Files that this process created, oldest first, each with a token that has it. Its deletes take
    /// them, so the tree keeps its size.
    pub created: Mutex<VecDeque<(Sought, Token)>>,
}

impl Files {
    pub fn new(numbered: Vec<FileId>, shared: Vec<FileId>, moved: FxHashMap<u32, RepoPath>) -> Self {
        Self { numbered, shared, moved: RwLock::new(moved), created: Mutex::default() }
    }

    pub fn numbered(&self, number: u32) -> Sought {
        let path = self.moved.read().get(&number).cloned().unwrap_or_else(|| tree::path(number));
        Sought { file: self.numbered[number as usize], path, lines: None }
    }

    pub fn shared(&self, which: Shared, lines: Option<Range<u32>>) -> Sought {
        Sought { file: self.id(which), path: which.path(), lines }
    }

    pub fn id(&self, which: Shared) -> FileId {
        self.shared[which as usize]
    }

    /// Notes a file's path.
    pub fn saw(&self, view: &FileView) {
        let path = &view.last_entry.path;
        self.moved.write().extend(tree::number(path).map(|number| (number, path.clone())));
    }
}
