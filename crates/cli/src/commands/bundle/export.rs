//! Writes a backup. The one that it replaces may be all that is left of some work, so it must have all of that.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use ogv_bundle::{Base, Reader, Writer};
use ogv_client::Client;
use ogv_core::{Code, Cut, Hash, Signed, fail};
use serde_json::json;

use crate::context::Context;
use crate::output;

pub async fn run(client: &Client, file: &Path, base: Option<&Path>, force: bool, cx: &Context) -> Result<()> {
    let writing = || format!("cannot write {}", file.display());
    let (genesis, (cut, _)) =
        (Signed::decode(client.cluster().layout().layout.genesis.clone())?, client.cut().await?);
    let base = base.map(|base| base_for(file, base, &genesis, &cut)).transpose()?;
    let writer = match &base {
        Some(base) => Writer::create_on(file, &genesis, base),
        None => Writer::create(file, &genesis),
    };
    let (mut writer, since) = (writer.with_context(writing)?, base.map(|it| it.cut).unwrap_or_default());
    let version = || fs::metadata(file).ok().map(|it| (it.ino(), it.modified().ok()));
    let first_seen = version();
    let mut unmatched =
        if force || !file.exists() { HashSet::new() } else { beyond(file, &genesis, &since, &cut)? };
    let (mut packs, bar) = (client.packs(since.clone()), output::progress("Exporting packs"));
    bar.set_length(cut.iter().map(|last| last.number - since.get(last.stream)).sum());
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
        unmatched = beyond(file, &genesis, &since, &cut)?;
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

/// Refuses a base with which the new `file` would not make just `cut`.
fn base_for(file: &Path, base: &Path, genesis: &Signed, cut: &Cut) -> Result<Base> {
    let (earlier, shown) = (Reader::open(base)?, base.display());
    if earlier.genesis.id != genesis.id {
        fail!(WrongRepository, "{shown} is a backup of another repository"; "give this one's last backup, or leave out --base");
    }
    let identity = |path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    if identity(file) == identity(base) {
        fail!(Invalid, "{shown} cannot be replaced by a bundle that goes on from it"; "give the new one another name");
    }
    let end = earlier.end()?;
    if !cut.covers(&end) {
        fail!(
            Invalid, "{shown} has packs that this export would lack, so it is no base for that";
            "give an earlier base, or leave out --base. If the cluster has lost work, keep that file and import it"
        );
    }
    Ok(Base { cut: end, name: base.file_name().unwrap_or_default().to_string_lossy().into() })
}

/// The hashes of the operations that an older bundle has outside `cut`, as far as it can be read. It must have none of `since`,
/// or it may be a link that the new one needs.
fn beyond(file: &Path, genesis: &Signed, since: &Cut, cut: &Cut) -> Result<HashSet<Hash>> {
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
        if since.contains(pack.position) {
            fail!(Invalid, "{} has operations that this export leaves to its base, so it stays as it is", file.display(); "give another name, or --force");
        }
        hashes.extend(pack.ops.iter().filter(|_| !cut.contains(pack.position)).map(|op| Hash::of(op)));
    }
    Ok(hashes)
}
