//! Keeps exports from littering the directory of packs. A mirror adds several packs a second, and Git opens them all.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use gix::odb::pack::multi_index;
use rustix::process::{Pid, test_kill_process};

use super::pack::{OWN, Pack};
use super::sharing::{Sharing, UNFINISHED};

/// Git's index of many packs, and the directory of one that is in layers.
const INDEX: &str = "multi-pack-index";
const LAYERS: &str = "multi-pack-index.d";
/// So many packs of one class become one.
const TOGETHER: usize = 16;
/// The sizes that end the classes. To join larger packs would hold up a mirror, so those are left to `git repack`.
const CLASSES: [u64; 3] = [64 << 10, 1 << 20, 16 << 20];

/// Removes what killed exports have left, and joins small packs. No other export may be writing.
pub fn tidy(directory: &Path, hash: gix::hash::Kind, sharing: Sharing) -> io::Result<()> {
    for (path, _) in list(directory)?.into_iter().filter(|(_, name)| name.starts_with(UNFINISHED)) {
        fs::remove_file(path)?;
    }
    let indexed = indexed(directory)?;
    let mut classes = CLASSES.map(|_| Vec::new());
    for (mark, name) in list(&directory.join(OWN))? {
        let (pack, index) =
            (directory.join(&name).with_extension("pack"), Path::new(&name).with_extension("idx"));
        unless_absent(fs::remove_file(pack.with_extension("keep")))?;
        if !directory.join(&index).try_exists()? {
            unless_absent(fs::remove_file(pack)).and_then(|()| fs::remove_file(mark))?;
        } else if !indexed.contains(&index) {
            // Git's index of many packs must not name one that is gone.
            let size = pack.metadata()?.len();
            if let Some(class) = classes.get_mut(CLASSES.partition_point(|&end| end <= size)) {
                class.push(pack);
            }
        }
    }
    let mut full = classes.iter().filter(|packs| packs.len() >= TOGETHER && !is_git_at_work(directory));
    full.try_for_each(|packs| join(directory, packs, hash, sharing))
}

/// The packs that Git's index of many packs names.
fn indexed(directory: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let layers = list(&directory.join(LAYERS))?.into_iter().filter(|(_, name)| name.ends_with(".midx"));
    let mut indexed = BTreeSet::new();
    for path in layers.map(|(path, _)| path).chain(Some(directory.join(INDEX)).filter(|it| it.exists())) {
        indexed.extend(multi_index::File::at(path).map_err(io::Error::other)?.index_names().to_vec());
    }
    Ok(indexed)
}

/// Removes that index if it names a pack that has been joined. `git multi-pack-index write` lists the packs before it takes
/// its lock, so no export can always know of it. The index holds nothing that the packs lack.
pub fn drop_outdated_index(directory: &Path) -> io::Result<()> {
    if indexed(directory)?.iter().all(|name| directory.join(name).exists()) {
        return Ok(());
    }
    unless_absent(fs::remove_dir_all(directory.join(LAYERS)))?;
    let mut files =
        list(directory)?.into_iter().filter(|(_, name)| name.starts_with(INDEX) && !name.ends_with(".lock"));
    files.try_for_each(|(path, _)| unless_absent(fs::remove_file(path)))
}

/// `git gc` lists the packs as it starts, and fails if one has gone by its end. Its file is judged as Git judges it.
fn is_git_at_work(directory: &Path) -> bool {
    let is_recent = |file: &Path| {
        let age = file.metadata().and_then(|it| it.modified()).map(|time| time.elapsed().unwrap_or_default());
        age.is_ok_and(|age| age < Duration::from_secs(12 * 3600))
    };
    let file = directory.join("../../gc.pid");
    let has_ended =
        fs::read_to_string(&file).unwrap_or_default().split_once(' ').is_some_and(|(pid, host)| {
            let process = pid.parse::<u32>().ok().and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
            host.trim().as_bytes() == rustix::system::uname().nodename().to_bytes()
                && process.is_some_and(|it| test_kill_process(it) == Err(rustix::io::Errno::SRCH))
        });
    is_recent(&file) && !has_ended || is_recent(&directory.join("multi-pack-index.lock"))
}

fn list(directory: &Path) -> io::Result<Vec<(PathBuf, String)>> {
    let named = |it: fs::DirEntry| (it.path(), it.file_name().to_string_lossy().into_owned());
    unless_absent(fs::read_dir(directory).and_then(|all| all.map(|entry| entry.map(named)).collect()))
}

fn unless_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

fn join(directory: &Path, packs: &[PathBuf], hash: gix::hash::Kind, sharing: Sharing) -> io::Result<()> {
    let mut joined = Pack::begin(directory, sharing)?;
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
