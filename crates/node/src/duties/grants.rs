//! Keeps the nodes' grants and the raises of the feature level outside the packs. If a loss took one, it would take
//! each later hold and void with it, or each operation in a newer format.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{OpId, Result, Signed, codec};
use ogv_disk::{Disk, blocking};
use tokio::time::sleep;

use crate::duties::Duties;
use crate::duties::tuning::ROUND;

const FILE: &str = "grants";
const FORMAT: u8 = 1;
/// The most that are kept for one of them: itself, and what it needs.
const KEPT_OPERATIONS: usize = 256;

impl Duties {
    /// Each grant that the nodes have had or that is signed ahead, each raise of the level, and what those need.
    pub async fn kept_grants(&self) -> Result<Vec<Bytes>> {
        let (disk, spare) = (self.disk.clone(), self.signer.spare_grant.lock().await.clone());
        let kept = blocking(move || read(&*disk)).await?;
        Ok(kept.into_iter().map(|it| it.bytes).chain(spare).collect())
    }

    pub(super) async fn keep_grants(self: Arc<Self>) {
        let mut kept = BTreeSet::new();
        loop {
            sleep(ROUND).await;
            let wanted: Result<BTreeSet<_>> = self.views.any().map(|live| {
                let raises = live.view.catalog().raises().clone();
                raises.into_iter().chain(self.signer.granted(&live)).collect()
            });
            for op in &wanted.unwrap_or_default() - &kept {
                kept.extend(self.keep(op).await.map(|()| op));
            }
        }
    }

    async fn keep(&self, first: OpId) -> Result<()> {
        let (disk, now) = (self.disk.clone(), self.views.any()?.view.now()?);
        let mut kept = blocking(move || read(&*disk)).await?;
        let mut known = BTreeSet::from_iter(kept.iter().map(|it| it.id).chain([self.signer.repository]));
        let (before, mut wanted) = (kept.len(), vec![first]);
        while let Some(op) = wanted.pop().filter(|_| kept.len() < before + KEPT_OPERATIONS) {
            if known.insert(op) {
                for stored in self.query.operations(&[op], &now).await? {
                    let signed = Signed::decode(stored.op)?;
                    wanted.extend(signed.op.parents.iter().chain([&signed.op.author]));
                    kept.push(signed);
                }
            }
        }
        if kept.len() > before {
            let content = codec::encode(&(FORMAT, Vec::from_iter(kept.into_iter().map(|it| it.bytes))));
            let (disk, sum) = (self.disk.clone(), blake3::hash(&content));
            blocking(move || disk.replace(FILE, &[sum.as_bytes(), &content[..]].concat())).await?;
        }
        Ok(())
    }
}

/// A damaged file is as good as a lost one, and is written again.
fn read(disk: &dyn Disk) -> Result<Vec<Signed>> {
    let stored = disk.read(FILE)?.unwrap_or_default();
    let checked = stored.split_first_chunk().filter(|(sum, rest)| blake3::hash(rest) == **sum);
    match checked.and_then(|(_, rest)| codec::decode::<(u8, Vec<Bytes>)>(rest).ok()) {
        Some((FORMAT, ops)) => ops.into_iter().map(Signed::decode).collect(),
        _ => Ok(Vec::new()),
    }
}
