//! Writes a backup. The one that it replaces may be all that is left of some work, so it must have all of that.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use ogv_bundle::{Reader, Writer};
use ogv_client::Client;
use ogv_core::{Code, Cut, Hash, Signed, fail};
use serde_json::json;

use crate::context::Context;
use crate::output;

pub async fn run(client: &Client, file: &Path, force: bool, cx: &Context) -> Result<()> {
    let writing = || format!("cannot write {}", file.display());
    let (genesis, (cut, _)) =
        (Signed::decode(client.cluster().layout().layout.genesis.clone())?, client.cut().await?);
    let mut writer = Writer::create(file, &genesis).with_context(writing)?;
    let version = || fs::metadata(file).ok().map(|it| (it.ino(), it.modified().ok()));
    let first_seen = version();
    let mut unmatched = if force || !file.exists() { HashSet::new() } else { beyond(file, &genesis, &cut)? };
    let (mut packs, bar) = (client.packs(Cut::default()), output::progress("Exporting packs"));
    bar.set_length(cut.iter().map(|last| last.number).sum());
    while let Some(pack) = packs.try_next().await? {
        // An import gives operations other packs.
        if !unmatched.is_empty() {
            pack.ops.iter().for_each(|op| _ = unmatched.remove(&Hash::of(op)));
        }
        writer.add(pack).with_context(writing)?;
        bar.inc(1);
    }
    // Another export may have ended meanwhile, or be about to. Not every file system has locks.
    let folder = std::path::absolute(file)?.parent().map(File::open).and_then(Result::ok);
    folder.as_ref().map(File::lock);
    if !force && version().is_some_and(|now| Some(now) != first_seen) {
        unmatched = beyond(file, &genesis, &cut)?;
    }
    if !unmatched.is_empty() {
        fail!(
            Invalid,
            "{} has {} operations that this export lacks, so it stays as it is", file.display(), unmatched.len();
            "if the cluster has lost them, import that file; otherwise give another name, or --force"
        );
    }
    let (bytes, token) = (writer.finish().with_context(writing)?, client.token().to_string());
    drop((bar, folder));
    cx.print(&json!({"bytes": bytes, "token": token}), |out| {
        Ok(writeln!(out, "Wrote {}, at {token}.", HumanBytes(bytes))?)
    })
}

/// The hashes of the operations that an older bundle has outside `cut`, as far as it can be read.
fn beyond(file: &Path, genesis: &Signed, cut: &Cut) -> Result<HashSet<Hash>> {
    let is_unsound = |error: &ogv_core::Error| matches!(error.code, Code::Malformed | Code::Corrupt);
    let older = match Reader::open(file) {
        Err(error) if error.code == Code::Malformed && fs::metadata(file)?.len() > 0 => {
            fail!(Invalid, "{} is not a bundle, so it stays as it is", file.display(); "give another name, or --force")
        }
        Err(error) if is_unsound(&error) => return Ok(HashSet::new()),
        older => older?,
    };
    if older.genesis.id != genesis.id {
        fail!(WrongRepository, "{} is a backup of another repository", file.display(); "give another name, or --force");
    }
    let mut hashes = HashSet::new();
    for pack in older.take_while(|pack| !pack.as_ref().is_err_and(is_unsound)) {
        let pack = pack?;
        hashes.extend(pack.ops.iter().filter(|_| !cut.contains(pack.position)).map(|op| Hash::of(op)));
    }
    Ok(hashes)
}
