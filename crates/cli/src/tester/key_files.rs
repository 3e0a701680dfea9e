//! Finds every directory through which a key file can be reached.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::Metadata;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ogv_core::{Result, fail};

pub struct KeyFile {
    pub path: PathBuf,
    /// The file and the directories above it, wherever it is mounted.
    holders: BTreeSet<(u64, u64)>,
}

impl KeyFile {
    /// A pipe is none, and nor is a file that has been removed.
    pub fn find(path: &Path) -> Result<Option<Self>> {
        let Ok(path) = path.canonicalize() else { return Ok(None) };
        let Some(found) = path.metadata().ok().filter(Metadata::is_file) else { return Ok(None) };
        if found.nlink() > 1 {
            fail!(
                Forbidden, "no test is run, as the key file {path:?} has a hard link, which a test might read";
                "remove its other names, which `find / -xdev -samefile` lists"
            );
        }
        let mounts = std::fs::read("/proc/self/mountinfo")?;
        let mounts = Vec::from_iter(mounts.split(|&byte| byte == b'\n').filter_map(Mount::parse));
        let mut names = other_names(&path, &mounts);
        names.retain(|name| name.metadata().is_ok_and(|it| identity(&it) == identity(&found)));
        // An overlay shows a file of one of its layers under another identity.
        let layered =
            names.iter().chain([&path]).flat_map(|name| mounts.iter().flat_map(|it| it.across(name)));
        let layered = Vec::from_iter(layered.filter(|name| name.is_file()));
        names
            .extend(layered.iter().flat_map(|name| other_names(name, &mounts)).filter(|name| name.is_file()));
        let above = names.iter().chain([&path]).flat_map(|name| name.ancestors()).flat_map(Path::metadata);
        Ok(Some(Self { holders: above.map(|it| identity(&it)).collect(), path }))
    }

    /// Where a key file that is missing now would be, as while it is being renewed.
    pub fn awaited(path: &Path) -> Option<Self> {
        // Another process's open file, such as `/dev/fd/3`, does not come.
        let above =
            path.ancestors().flat_map(Path::canonicalize).next().filter(|it| !it.starts_with("/proc"))?;
        let holders = above.ancestors().flat_map(Path::metadata).map(|it| identity(&it)).collect();
        Some(Self { path: path.into(), holders })
    }

    pub fn is_within(&self, place: &Metadata) -> bool {
        self.holders.contains(&identity(place))
    }
}

/// Where each mount of a file's device would have it.
fn other_names(path: &Path, mounts: &[Mount]) -> Vec<PathBuf> {
    let mut names = Vec::new();
    for mount in mounts {
        let Ok(rest) = path.strip_prefix(&mount.point) else { continue };
        let on_disk = mount.root.join(rest);
        let others = mounts.iter().filter(|other| other.device == mount.device);
        names.extend(others.filter_map(|it| Some(below(&it.point, on_disk.strip_prefix(&it.root).ok()?))));
    }
    names
}

fn identity(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

/// Unlike `join`, it adds no slash for an empty `rest`, as a mount may be of one file.
fn below(point: &Path, rest: &Path) -> PathBuf {
    point.components().chain(rest.components()).collect()
}

/// A line of `/proc/self/mountinfo`.
struct Mount<'a> {
    device: &'a [u8],
    /// The part of the device that is mounted.
    root: PathBuf,
    point: PathBuf,
    /// Of an overlay, the directories that it is made of.
    layers: Vec<PathBuf>,
}

impl<'a> Mount<'a> {
    fn parse(line: &'a [u8]) -> Option<Self> {
        let mut fields = line.split(|&byte| byte == b' ').skip(2);
        let (device, root, point) = (fields.next()?, unescape(fields.next()?)?, unescape(fields.next()?)?);
        let options = fields.last()?.split(|&byte| byte == b',');
        let named = |option: &'a [u8]| {
            ["lowerdir=", "lowerdir+=", "upperdir="].iter().find_map(|it| option.strip_prefix(it.as_bytes()))
        };
        let layers = options.filter_map(named).flat_map(|list| list.split(|&byte| byte == b':'));
        let layers =
            layers.filter_map(unescape).filter(|it| it.is_absolute()).flat_map(|it| it.canonicalize());
        Some(Self { device, root, point, layers: layers.collect() })
    }

    /// The names in its layers of a file that this overlay shows, and its name for a file of one of those.
    fn across<'b>(&'b self, path: &'b Path) -> impl Iterator<Item = PathBuf> + 'b {
        self.layers
            .iter()
            .map(|layer| below(layer, self.root.strip_prefix("/").unwrap_or(&self.root)))
            .flat_map(move |layer| {
                let pairs = [(&self.point, &layer), (&layer, &self.point)];
                pairs.map(|(from, to)| Some(below(to, path.strip_prefix(from).ok()?))).into_iter().flatten()
            })
    }
}

/// Each backslash is followed by three octal digits.
fn unescape(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        bytes.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        bytes.extend(rest);
    }
    Some(OsString::from_vec(bytes).into())
}
