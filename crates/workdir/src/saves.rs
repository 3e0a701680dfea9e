//! Tells a file that an editor is saving from one that is deleted.
//!
//! Many editors rename a file to its backup, or remove it, and then write it anew. A land in that gap would delete it
//! for everyone, and the next would make a new file whose lines have lost their authors.

use ogv_core::{RepoPath, Result, fail};

use crate::changes::{Change, Changes, Was};
use crate::stamp::DiskTime;
use crate::{Skipped, WorkingCopy};

/// What Vim, Emacs and JetBrains' editors add to the old file's name.
const ENDINGS: [&str; 2] = ["~", "___jb_old___"];
/// No save takes longer, in nanoseconds.
const LONGEST: i64 = 60_000_000_000;
const SAVING: &str =
    "it has just become an editor's backup, as in a save; to delete or move it, name it in `ogv land`";

/// The file, if it is missing from where the index has it.
fn missing(change: &Change) -> Option<&Was> {
    change.was.as_ref().filter(|was| change.has_left(&was.place))
}

impl WorkingCopy {
    /// Skips each missing file that has just been renamed to its backup, unless `scopes` name either.
    pub(crate) fn pass_over_saves(&self, changes: &mut Changes, scopes: &[RepoPath]) -> Result<()> {
        let is_named = |change: &Change| change.entries().any(|it| scopes.contains(&it.path));
        for change in std::mem::take(&mut changes.files) {
            match missing(&change) {
                Some(was) if self.has_fresh_backup(&was.place)? && !is_named(&change) => {
                    changes.skipped.push(Skipped { path: was.place.clone(), reason: SAVING.into() })
                }
                _ => changes.files.push(change),
            }
        }
        Ok(())
    }

    fn has_fresh_backup(&self, path: &RepoPath) -> Result<bool> {
        for ending in ENDINGS {
            // With its ending, the name may be too long for the disk.
            if let Ok(Some(backup)) = self.tree.look(&RepoPath::new([&path.0, ending.as_bytes()].concat()))
                && backup.stamp.age(DiskTime::now(&self.lock)?) < LONGEST
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Looks again for the missing files, just before their land is signed.
    pub(crate) fn refuse_returned(&self, changes: &[Change]) -> Result<()> {
        for was in changes.iter().filter(|it| it.now.is_none()).filter_map(missing) {
            if self.tree.look(&was.place)?.is_some() {
                fail!(
                    Unavailable, "{:?} was missing and is back, so nothing has landed", was.place;
                    "wait until it is written, and run the command again"
                );
            }
        }
        Ok(())
    }
}
