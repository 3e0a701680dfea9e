//! The files that differ between two cuts.

use ogv_core::api::{Changed, Content};
use ogv_core::{Entry, RepoPath, Result, Token};

use crate::Snapshot;

/// One file at two cuts. It is `None` where it was not in the tree.
#[derive(Clone, Debug)]
pub struct Difference {
    /// At the earlier cut.
    pub before: Option<(Entry, Content)>,
    /// At the later cut.
    pub after: Option<(Entry, Content)>,
}

/// The lines of a diff between two texts, with three that are the same around each change. Each is a sign, and a place
/// from 0 in the old text and in the new. `-` is a line of the old, `+` of the new, a space of both, and `@` starts a stretch.
#[doc(hidden)]
pub fn in_context(old: &[u8], new: &[u8]) -> Vec<(char, [usize; 2])> {
    const CONTEXT: usize = 3;
    let (mut rows, total) = (Vec::new(), ogv_core::count_lines(old) as usize);
    for group in ogv_edit::diff_lines(old, new).chunk_by(|a, b| b.before.start - a.before.end <= 2 * CONTEXT)
    {
        let above = group[0].before.start.min(CONTEXT);
        let [mut was, mut is] = [group[0].before.start - above, group[0].after.start - above];
        rows.push(('@', [was, is]));
        for ogv_edit::Change { before, after } in group {
            rows.extend((was..before.start).zip(is..).map(|places| (' ', places.into())));
            rows.extend(before.clone().map(|line| ('-', [line, after.start])));
            rows.extend(after.clone().map(|line| ('+', [before.end, line])));
            [was, is] = [before.end, after.end];
        }
        rows.extend((was..total.min(was + CONTEXT)).zip(is..).map(|places| (' ', places.into())));
    }
    rows
}

impl Snapshot {
    /// The files within `scope` whose path, mode or bytes differ between `since` and this client's cut, by path.
    #[ogv_core::boxed]
    pub async fn differences(&self, since: Token, scope: RepoPath) -> Result<Vec<Difference>> {
        self.differences_from(&self.at(since), scope).await
    }

    /// What this branch changes in its base.
    #[ogv_core::boxed]
    pub async fn branch_differences(&self, scope: RepoPath) -> Result<Vec<Difference>> {
        let at = self.branch_at().await?;
        self.at(at.token().clone()).differences_from(&at.base, scope).await
    }

    /// As [`Snapshot::differences`], from any other tree, which may be another branch's.
    #[ogv_core::boxed]
    pub async fn differences_from(&self, old: &Snapshot, scope: RepoPath) -> Result<Vec<Difference>> {
        let from = old.snapshot().await?;
        self.observe(&from.token())?;
        let to = self.snapshot().await?;
        let changed = to.changed_from(&from, scope).await?;
        let old = Vec::from_iter(changed.iter().filter(|each| each.before.is_some()).map(|each| each.file));
        let new = Vec::from_iter(changed.iter().filter(|each| each.after.is_some()).map(|each| each.file));
        let (old, new) = futures::try_join!(from.contents(&old), to.contents(&new))?;
        let (mut old, mut new) = (old.into_iter(), new.into_iter());
        let all = changed.into_iter().map(|Changed { before, after, .. }| Difference {
            before: before.and_then(|entry| Some((entry, old.next()?))),
            after: after.and_then(|entry| Some((entry, new.next()?))),
        });
        let mut files = Vec::from_iter(all.filter(|file| match (&file.before, &file.after) {
            (Some((was, Content::Blob(old))), Some((is, Content::Blob(new)))) => {
                (was, old.hash) != (is, new.hash)
            }
            (before, after) => before != after,
        }));
        // A deleted file comes before the one that has taken its path, or their patches would not apply in turn.
        files.sort_by_cached_key(|file| {
            (file.after.as_ref().or(file.before.as_ref()).map(|it| it.0.path.clone()), file.after.is_some())
        });
        Ok(files)
    }
}
