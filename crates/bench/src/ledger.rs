//! The ids of the operations that were acknowledged, as a file of 32 bytes each, and the search for them afterwards.

use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::OpId;
use ogv_core::api::FILES_PER_READ;
use parking_lot::Mutex;
use serde::Serialize;

const CALLS_AT_ONCE: usize = 4;
const EXAMPLES: usize = 8;

/// Ids wait here for the next write, so that no client waits for the disk.
pub struct Ledger {
    file: File,
    unwritten: Mutex<Vec<u8>>,
}

impl Ledger {
    /// Runs on one repository may share a file, one after another.
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("opening {path:?}"))?;
        // A process that was killed may have written part of an id.
        let length = file.metadata()?.len();
        file.set_len(length - length % size_of::<OpId>() as u64)?;
        Ok(Self { file, unwritten: Mutex::default() })
    }

    pub fn add(&self, op: OpId) {
        self.unwritten.lock().extend(op.0);
    }

    pub fn write(&self) -> std::io::Result<()> {
        let ids = std::mem::take(&mut *self.unwritten.lock());
        (&self.file).write_all(&ids)
    }
}

#[derive(Default, Serialize)]
pub struct Search {
    /// Each operation counts once for each region.
    pub sought: u64,
    pub missing: u64,
    pub missing_examples: Vec<String>,
}

impl Search {
    /// Looks in every region for each operation of these ledgers.
    pub async fn of(client: &Client, ledgers: &[PathBuf]) -> Result<Self> {
        client.everything().await?;
        let mut search = Self::default();
        for region in client.cluster().layout().layout.regions() {
            for path in ledgers {
                search.add(&client.in_region(&region)?, path).await?;
            }
        }
        Ok(search)
    }

    async fn add(&mut self, client: &Client, path: &Path) -> Result<()> {
        let mut file = BufReader::new(File::open(path).with_context(|| format!("opening {path:?}"))?);
        let batches = std::iter::from_fn(|| {
            let mut bytes = Vec::new();
            let read =
                file.by_ref().take((FILES_PER_READ * size_of::<OpId>()) as u64).read_to_end(&mut bytes);
            let ids = Vec::from_iter(bytes.as_chunks().0.iter().map(|id| OpId(*id)));
            read.map(|_| (!ids.is_empty()).then_some(ids)).transpose()
        });
        let look_up = async |ids: std::io::Result<Vec<OpId>>| {
            let ids = ids?;
            anyhow::Ok((client.counts(&ids).await?, ids))
        };
        let mut answers = stream::iter(batches).map(look_up).buffered(CALLS_AT_ONCE);
        while let Some((counts, ids)) = answers.try_next().await? {
            self.sought += ids.len() as u64;
            for (_, id) in ids.iter().enumerate().filter(|(at, _)| counts.get(*at) != Some(&true)) {
                self.missing += 1;
                self.missing_examples.extend(
                    (self.missing_examples.len() < EXAMPLES).then(|| format!("{id} in {}", client.region())),
                );
            }
        }
        Ok(())
    }
}
