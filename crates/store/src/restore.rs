//! Fills an empty data directory from a backup.

use std::collections::BTreeMap;
use std::sync::Arc;

use ogv_core::{Pack, Position, Result, StreamId, fail};
use ogv_disk::Disk;

use crate::Tuning;
use crate::catalog::{Catalog, Kept};
use crate::log::Log;
use crate::message::Incarnation;
use crate::packing::Packer;
use crate::recent::weight;
use crate::record::Mark;

/// Writes packs as saved, before a node's first start. A stream's log must be the same bytes on each of
/// its holders, so restore them all with one release, or restore one and let the others copy it.
pub struct Restorer {
    disk: Arc<dyn Disk>,
    streams: BTreeMap<StreamId, Restoring>,
}

#[derive(Default)]
struct Restoring {
    end: Mark,
    /// Packs wait here until they fill a run, so that a stream holds no file or compressor open.
    run: Vec<Pack>,
    run_bytes: usize,
}

impl Restorer {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, streams: BTreeMap::new() }
    }

    /// Each stream's packs must come in order, from the first.
    pub fn add(&mut self, pack: &Pack) -> Result<()> {
        let Position { stream, number } = pack.position;
        let restoring = self.streams.entry(stream).or_default();
        let last = restoring.end.packs + restoring.run.len() as u64;
        if number != last + 1 {
            fail!(Invalid, "pack {number} of stream {stream:?} follows pack {last}; use a whole backup");
        }
        restoring.run.push(pack.clone());
        restoring.run_bytes += weight(pack);
        if restoring.run_bytes >= Tuning::default().run_bytes {
            restoring.write_run(&*Log::open(&self.disk, stream)?, stream)?;
        }
        Ok(())
    }

    /// The disk is then level with the `groups` that it holds, so even one that has got no stream has begun.
    pub async fn finish(self, groups: impl IntoIterator<Item = u16>) -> Result<()> {
        let incarnations = groups.into_iter().map(|group| (group, vec![Incarnation::default()])).collect();
        let mut catalog = Catalog { incarnations, ..Catalog::default() };
        for (stream, mut restoring) in self.streams {
            let log = Log::open(&self.disk, stream)?;
            restoring.write_run(&log, stream)?;
            log.sync().await?;
            catalog.streams.insert(stream, Kept { end: restoring.end, saved: restoring.end.packs });
        }
        catalog.write(&*self.disk)
    }
}

impl Restoring {
    fn write_run(&mut self, log: &Log, stream: StreamId) -> Result<()> {
        let mut packer = Packer::after(Position { stream, number: self.end.packs }, usize::MAX);
        let records = self.run.iter().map(|pack| Ok(packer.pack(&pack.rests_on, &pack.ops, pack.time)?.0));
        let records = records.collect::<Result<Vec<_>>>()?;
        log.write_unsynced(self.end, &records)?;
        *self = Self { end: self.end.past_all(&records), ..Self::default() };
        Ok(())
    }
}
