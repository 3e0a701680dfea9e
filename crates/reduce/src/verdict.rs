//! What the driver of a claim must know beyond any one file: which paths clash.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use ogv_core::{Age, FileId, OpId, RepoPath, Result};

use crate::{Obstacle, PathClaim, Paths};

/// Claims with their ages, oldest first.
pub type Rivals = BTreeSet<(Age, OpId)>;

/// Is given each rival as that is found, and says whether to stop.
pub type IsEnough<'a> = &'a mut dyn FnMut((Age, OpId)) -> bool;

/// What stands between a pending claim and its `Publish`, at one cut.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// The pending claims that are its rivals, oldest first.
    pub rivals: Rivals,
    pub obstacles: BTreeMap<FileId, Obstacle>,
}

/// Whether two claims give or keep clashing paths for different files. A note clashes only with the files beneath it.
pub fn claims_clash(
    a: &[(RepoPath, FileId)],
    b: &[(RepoPath, FileId)],
    is_note: impl Fn(FileId) -> bool,
) -> bool {
    let has_above = |lower: &[(RepoPath, FileId)], upper: &[(RepoPath, FileId)]| {
        let upper = BTreeSet::from_iter(upper.iter().map(|(path, file)| (path.clone(), *file)));
        lower.iter().filter(|(_, file)| !is_note(*file)).any(|(path, file)| {
            path.directories().chain([path.clone()]).any(|above| {
                let mut same_path =
                    upper.range((above.clone(), FileId::default())..).take_while(|it| it.0 == above);
                same_path.any(|(_, other)| other != file && (above != *path || !is_note(*other)))
            })
        })
    };
    has_above(a, b) || has_above(b, a)
}

/// The files that would be without their paths if a claim were published, and must not be.
///
/// `now` has every file's claim on its path, and `then` the same with the claim published. Give at least the files
/// that the claim lists and those whose paths clash with theirs: each with its claim now, its claim then, and
/// whether the claim [changes](crate::Trial::changes) it.
pub fn path_obstacles(
    now: &impl Paths,
    then: &impl Paths,
    files: impl IntoIterator<Item = (Option<PathClaim>, PathClaim, bool)>,
) -> Result<Vec<(FileId, Obstacle)>> {
    let mut obstacles = Vec::new();
    for (before, after, is_changed) in files {
        if then.rival(&after)?.is_some()
            && (is_changed || before.map(|it| now.rival(&it)).transpose()?.flatten().is_none())
        {
            obstacles.push((after.file, Obstacle::PathTaken));
        }
    }
    Ok(obstacles)
}
