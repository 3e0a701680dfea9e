//! The tip that this clone has last pushed to each branch. Git's tracking reference has that too, until a fetch prunes it.

use std::fs;
use std::path::{Path, PathBuf};

use gix::ObjectId;
use ogv_core::Hash;

pub struct Leases(PathBuf);

impl Leases {
    pub fn of(clone: &Path) -> Self {
        Self(clone.join("ogv-tips"))
    }

    fn file(&self, name: &str) -> PathBuf {
        self.0.join(Hash::of(name.as_bytes()).to_string())
    }

    pub fn get(&self, name: &str) -> Option<ObjectId> {
        fs::read_to_string(self.file(name)).ok()?.parse().ok()
    }

    /// If that fails, a later lease is only stale.
    pub fn set(&self, name: &str, tip: Option<ObjectId>) {
        let _ = match tip {
            Some(tip) => {
                fs::create_dir_all(&self.0).and_then(|()| fs::write(self.file(name), tip.to_string()))
            }
            None => fs::remove_file(self.file(name)),
        };
    }
}
