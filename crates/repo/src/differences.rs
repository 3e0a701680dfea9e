//! The files that differ between two cuts.

use futures::TryStreamExt;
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

impl Snapshot {
    /// The files within `scope` whose path, mode or bytes differ between `since` and this client's cut, by path.
    pub async fn differences(&self, since: Token, scope: RepoPath) -> Result<Vec<Difference>> {
        self.observe(&since)?;
        let (from, to) = (self.at(since.clone()), self.snapshot().await?);
        let changed: Vec<Changed> = to.changed(since, scope).try_collect().await?;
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
        files.sort_by_cached_key(|file| {
            file.after.as_ref().or(file.before.as_ref()).map(|it| it.0.path.clone())
        });
        Ok(files)
    }
}
