//! The layout and a seat's ballot, which must be saved even on a full disk: a change of layout is the cure for one.
//!
//! Each has a spare file, whose blocks exist already. That is written in place when the file cannot be replaced.

use std::sync::Arc;

use ogv_core::{Result, codec};
use ogv_disk::{Disk, blocking};

/// Room for a layout that has grown by some hundreds of nodes.
const SLACK: usize = 32 << 10;

fn spare(name: &str) -> String {
    format!("{name}.spare")
}

/// The contents of the file and of its spare. Either may be the newer, or damaged.
pub fn read(disk: &dyn Disk, name: &str) -> Result<Vec<Vec<u8>>> {
    let spared = disk.read(&spare(name))?.and_then(|bytes| {
        let (length, rest) = bytes.split_first_chunk()?;
        codec::decode(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()
    });
    Ok(disk.read(name)?.into_iter().chain(spared).collect())
}

pub async fn write(disk: &Arc<dyn Disk>, name: &'static str, bytes: Vec<u8>) -> Result<()> {
    let (content, replacing) = (codec::encode(&bytes), disk.clone());
    let Err(cause) = blocking(move || replacing.replace(name, &bytes)).await else {
        make_room(disk, name, content.len()).await.ok();
        return Ok(());
    };
    let spare = disk.open(&spare(name))?;
    let (file, content) = (spare.clone(), [&(content.len() as u32).to_le_bytes(), &content[..]].concat());
    Ok(spare.sync_after(Box::new(move || file.write_at(0, &content))).await.map_err(|_| cause)?)
}

/// Grows the spare file until it has room for more than so many `bytes`.
pub async fn make_room(disk: &Arc<dyn Disk>, name: &str, bytes: usize) -> Result<()> {
    let spare = disk.open(&spare(name))?;
    let (file, size) = (spare.clone(), spare.size()?);
    if size < (bytes + SLACK) as u64 {
        let zeros = vec![0; bytes + 2 * SLACK - size as usize];
        spare.sync_after(Box::new(move || file.write_at(size, &zeros))).await?;
    }
    Ok(())
}
