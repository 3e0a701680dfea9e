//! Keeps exports from littering the directory of packs. A mirror adds several packs a second, and Git opens them all.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use super::pack::{FINISHED, Pack, UNFINISHED};

/// So many packs of one class become one.
const TOGETHER: usize = 16;
/// The sizes that end the classes. To join larger packs would hold up a mirror, so those are left to `git repack`.
const CLASSES: [u64; 3] = [64 << 10, 1 << 20, 16 << 20];

/// Removes what killed exports have left, and joins small packs. No other export may be writing.
pub fn tidy(directory: &Path, hash: gix::hash::Kind) -> io::Result<()> {
    // `git gc` lists the packs as it starts, and fails if one has gone by its end.
    let (mut classes, mut is_listed) = (CLASSES.map(|_| Vec::new()), directory.join("../../gc.pid").exists());
    for entry in fs::read_dir(directory)? {
        let (path, name) = entry.map(|it| (it.path(), it.file_name().to_string_lossy().into_owned()))?;
        // Git's index of all packs must not name one that is gone.
        is_listed |= name.starts_with("multi-pack-index");
        let is = |ending| name.starts_with(FINISHED) && name.ends_with(ending);
        if name.starts_with(UNFINISHED)
            || is(".keep")
            || is(".pack") && !path.with_extension("idx").try_exists()?
        {
            fs::remove_file(path)?;
        } else if is(".pack") {
            let size = path.metadata()?.len();
            classes
                .get_mut(CLASSES.partition_point(|&end| end <= size))
                .into_iter()
                .for_each(|it| it.push(path.clone()));
        }
    }
    let mut full = classes.iter().filter(|packs| packs.len() >= TOGETHER && !is_listed);
    full.try_for_each(|packs| join(directory, packs, hash))
}

fn join(directory: &Path, packs: &[PathBuf], hash: gix::hash::Kind) -> io::Result<()> {
    let mut joined = Pack::begin(directory)?;
    for path in packs {
        let index =
            gix::odb::pack::index::File::at(path.with_extension("idx"), hash).map_err(io::Error::other)?;
        let mut entries = index.iter().collect::<Result<Vec<_>, _>>().map_err(io::Error::other)?;
        entries.sort_by_key(|entry| entry.pack_offset);
        let bytes = fs::read(path)?;
        let starts = entries.iter().map(|entry| entry.pack_offset as usize);
        let ends = starts.clone().skip(1).chain([bytes.len().saturating_sub(hash.len_in_bytes())]);
        for (entry, (start, end)) in entries.iter().zip(starts.zip(ends)) {
            let sound = bytes.get(start..end).filter(|it| Some(crc32fast::hash(it)) == entry.crc32);
            joined.add(entry.oid, sound.ok_or(io::ErrorKind::InvalidData)?)?;
        }
    }
    let keep = joined.finish(directory, hash)?;
    for path in packs.iter().filter(|path| **path != keep.with_extension("pack")) {
        fs::remove_file(path.with_extension("idx")).and_then(|()| fs::remove_file(path))?;
    }
    fs::remove_file(keep)
}
