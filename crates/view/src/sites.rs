//! What a file would meet at a path: notes above it, and other files.

use std::collections::BTreeSet;

use ogv_core::api::Sites;
use ogv_core::{RepoPath, Result, limits};

use crate::{Snapshot, View};

/// An answer takes no further path once it has looked at so many directories and files.
const LOOKS: usize = 20_000;

impl View {
    /// For a prefix of the ascending `paths`, with up to `limit` of the files at or beneath each. Without a limit it
    /// lists no directory, and gives up if it would have to.
    pub fn sites(
        &self,
        paths: &[RepoPath],
        limit: Option<usize>,
        snapshot: &Snapshot,
    ) -> Result<Option<Sites>> {
        let (mut sites, mut within) = (Sites::default(), Vec::new());
        let (mut parents, mut above) = (BTreeSet::new(), BTreeSet::new());
        let occupant = |path: &RepoPath| {
            let found = self.namespace.at_path(path, snapshot)?;
            Result::<_>::Ok(found.map(|(ix, _)| (self.files.get(ix).id, path.clone())))
        };
        for path in paths {
            if above.len() + within.len() >= LOOKS {
                break;
            }
            sites.paths.push(path.clone());
            if path.0.len() > limits::PATH_BYTES {
                continue;
            }
            if path.directories().last().is_some_and(|parent| parents.insert(parent)) {
                above.extend(path.directories());
            }
            match (self.namespace.has_beneath(path, snapshot)?, limit) {
                (false, _) => within.extend(occupant(path)?),
                (true, None) => return Ok(None),
                (true, Some(limit)) => {
                    let listed = self.list(path, true, None, limit, snapshot)?.items.into_iter();
                    within.extend(listed.filter_map(|it| Some((it.file?.0, it.path))));
                }
            }
        }
        for directory in &above {
            sites.occupants.extend(occupant(directory)?);
        }
        sites.occupants.extend(within);
        sites.notes = self.notes(parents.into_iter().filter(|it| !it.0.is_empty()).collect(), snapshot)?;
        Ok(Some(sites))
    }
}
