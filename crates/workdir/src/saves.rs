//! Tells a file that an editor is saving from one that is deleted.
//!
//! Many editors rename a file to its backup, or remove it, and then write it anew. A land in that gap would delete it
//! for everyone, and the next would make a new file whose lines have lost their authors.

use std::time::Duration;

use ogv_core::{RepoPath, Result, fail};
use tokio::time::{Instant, sleep};

use crate::changes::{Change, Changes, Was};
use crate::stamp::{DiskTime, Stamp};
use crate::tree::split;
use crate::{Skipped, WorkingCopy};

/// What Vim, Emacs and JetBrains' editors add to the old file's name.
const ENDINGS: [&str; 2] = ["~", "___jb_old___"];
/// No save takes longer, in nanoseconds.
const LONGEST: i64 = 60_000_000_000;
/// A file that has been missing for this long is deleted, unless it has a backup.
const GAP: Duration = Duration::from_millis(200);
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

    /// Looks again for the missing files, just before their land is signed. One look can fall in the gap of another
    /// save, so it watches those whose directories have just changed.
    pub(crate) async fn refuse_returned(&self, changes: &[Change]) -> Result<()> {
        let mut gone = Vec::from_iter(changes.iter().filter(|it| it.now.is_none()).filter_map(missing));
        let began = Instant::now();
        while !gone.is_empty() && began.elapsed() < GAP {
            let now = DiskTime::now(&self.lock)?;
            for was in std::mem::take(&mut gone) {
                if self.tree.look(&was.place)?.is_some() {
                    fail!(
                        Unavailable, "{:?} was missing and is back, so nothing has landed", was.place;
                        "wait until it is written, and run the command again"
                    );
                }
                let directory = self.tree.directory(&split(&was.place).0, false).ok().flatten();
                let age =
                    directory.and_then(|it| rustix::fs::fstat(&it).ok()).map(|it| Stamp::of(&it).age(now));
                gone.extend(age.filter(|age| *age < GAP.as_nanos() as i64).map(|_| was));
            }
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }
}
