//! What a clone has written so far, so that one which was cut short goes on from there.
//!
//! The journal is never synced, so it only says which files are worth checking on the disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::api::Listed;
use ogv_core::{Entry, FileId, Hash, RepoPath, Result, Token};
use rayon::prelude::*;
use rustix::fs::AtFlags;
use serde::{Deserialize, Serialize};

use crate::Home;
use crate::sealed::{seal, unseal};
use crate::tracked::Tracked;
use crate::tree::{Tree, failed, split};

pub const JOURNAL: &str = "cloning";
/// A kill can cut a write short, and the files of a torn record are fetched again.
const FILES_A_RECORD: usize = 32;

/// The journal's first record. Each of the others lists some files that are written.
#[derive(Serialize, Deserialize)]
pub struct Goal {
    pub token: Token,
    pub scopes: Vec<RepoPath>,
    pub branch: Option<String>,
}

pub struct Journal(File);

/// What the journal of an earlier run says.
pub struct Earlier {
    pub goal: Goal,
    pub hashes: BTreeMap<FileId, Hash>,
}

impl Journal {
    /// Replaces any earlier one, which may have a torn end.
    pub fn begin(home: &Home, goal: &Goal, done: &[(FileId, Hash)]) -> Result<Self> {
        home.write(JOURNAL, &[record(goal), record(&done)].concat())?;
        File::options()
            .append(true)
            .open(home.file(JOURNAL))
            .map(Self)
            .map_err(failed("open", ".ogv/cloning"))
    }

    pub fn note(&mut self, done: &[(FileId, Hash)]) -> Result<()> {
        let records = Vec::from_iter(done.chunks(FILES_A_RECORD).flat_map(|files| record(&files)));
        self.0.write_all(&records).map_err(failed("write", ".ogv/cloning"))
    }

    pub fn read(home: &Home) -> Result<Option<Earlier>> {
        let Some(bytes) = home.read(JOURNAL)? else { return Ok(None) };
        let mut rest = &bytes[..];
        let mut records = std::iter::from_fn(|| {
            let length = u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?);
            rest.split_off(..length as usize)
        });
        let first = records.next().unwrap_or_default();
        // Version 0.3 named no branch.
        let goal = unseal(first)
            .or_else(|_| unseal(first).map(|(token, scopes)| Goal { token, scopes, branch: None }))?;
        let hashes =
            records.map_while(|record| unseal::<Vec<(FileId, Hash)>>(record).ok()).flatten().collect();
        Ok(Some(Earlier { goal, hashes }))
    }

    pub fn end(home: &Home) -> Result<()> {
        fs::remove_file(home.file(JOURNAL)).map_err(failed("remove", ".ogv/cloning"))
    }
}

fn record(value: &impl Serialize) -> Vec<u8> {
    let sealed = seal(value);
    [&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat()
}

/// A file of the cut, with its record if it is whole on the disk.
pub type Surveyed = (FileId, Entry, Option<Tracked>);

impl Earlier {
    /// Checks the files that the earlier run left in `incoming`, and removes those that are not whole.
    pub async fn survey(&self, exact: &Client, incoming: &Tree) -> Result<Vec<Surveyed>> {
        let listed = stream::iter(self.goal.scopes.clone()).flat_map(|scope| exact.list(scope, true));
        let listed: Vec<Listed> = listed.try_collect().await?;
        let files = listed.into_par_iter().filter_map(|Listed { path, file }| Some((path, file?)));
        let check = |(path, (file, mode)): (RepoPath, (FileId, _))| {
            path.check()?;
            let found = incoming.hash(&path)?;
            let whole = found.filter(|(local, hash)| {
                incoming.mode(local.mode, mode) == mode && self.hashes.get(&file) == Some(hash)
            });
            if found.is_some()
                && whole.is_none()
                && let Some(parent) = incoming.directory(&split(&path).0, false)?
            {
                rustix::fs::unlinkat(parent, split(&path).1, AtFlags::empty())
                    .map_err(failed("remove", &path))?;
            }
            let tracked = whole.map(|(local, hash)| Tracked { file, mode, hash, stamp: Some(local.stamp) });
            Ok((file, Entry { path, mode }, tracked))
        };
        files.map(check).collect()
    }
}
