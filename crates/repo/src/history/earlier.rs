//! The versions that a file had before a copy saw it.

use futures::{StreamExt, TryStreamExt, future};
use ogv_core::api::{Content, OpKind, Target};
use ogv_core::{Code, Result, Wanted};

use crate::copies::unsynced::content_of;
use crate::{Logged, Search, Snapshot, Trail};

impl Snapshot {
    /// The file's bytes before each of the last `most` operations that the copy had seen on it, newest first.
    #[ogv_core::boxed]
    pub async fn earlier_versions<'a>(&'a self, trail: Trail<'a>, most: usize) -> Result<Vec<Content>> {
        let Some(seen) = trail.seen else { return Ok(Vec::new()) };
        let log = self.at(seen.clone()).search_log(Search { file: Some(trail.file), ..Search::default() });
        let log: Vec<Logged> = log.take(most).try_collect().await?;
        let before = async |op: &Logged| {
            let tree = if op.kind == OpKind::Branch { self.clone() } else { self.on_main() };
            let packs = self.packs_before(self.counts_from(op.credit.op).await?).await?;
            match tree.at_packs(&packs).read(Target::File(trail.file), Wanted::default()).await {
                Err(absent) if absent.code == Code::NotFound => Ok(None),
                view => view.map(|view| view.entry.is_some().then(|| content_of(view))),
            }
        };
        Ok(future::try_join_all(log.iter().map(before)).await?.into_iter().flatten().collect())
    }
}
