//! Editing for a language model, which is shown files a page at a time and answers with plain text.
//!
//! A model may change only what it was shown. Several conversations can share one [`Reader`], so each read
//! gives a *version*: a name for what that conversation knows of the file. It follows the conversation's
//! own changes. A change that names no version is made against the newest, and is refused if it would undo
//! something that the holder of an older one has not seen.

mod conflicts;
mod gaps;
mod plan;
mod recent;
mod typed;
mod version;

use std::collections::BTreeMap;
use std::ops::Range;

use ogv_core::{ConflictId, FileId, FileView, RepoPath, Result, fail};

pub use self::conflicts::{Verdict, state_of};
pub use self::plan::{Intended, Intent, Remarks, Step};
use self::recent::Recent;
pub use self::typed::is_shown_as_text;
use self::version::Version;
use crate::report::Conflict;

/// Of one file. Past this, the oldest stays, since it has seen the least, and the next is forgotten.
const VERSIONS: usize = 32;

/// What has been shown of each file and each conflict.
#[derive(Default)]
pub struct Reader {
    /// Kept when a file's versions are forgotten.
    paths: BTreeMap<RepoPath, FileId>,
    files: Recent<FileId, Versions>,
    conflicts: Recent<ConflictId, Vec<Look>>,
}

#[derive(Default)]
struct Versions {
    /// Oldest first.
    all: Vec<Version>,
    /// Whether a change that names no version may use the last.
    has_default: bool,
    /// After a change whose answer was lost, the first line that has not been shown since.
    doubted: Option<usize>,
}

impl Reader {
    /// Notes that these lines of a whole file were shown, to the holder of `version` if one is named.
    /// Gives the version that this reader holds now.
    pub fn show(&mut self, view: FileView, lines: Range<usize>, version: Option<&str>) -> String {
        let path = view.last_entry.path.clone();
        let mut versions = self.files.remove(&view.file).unwrap_or_else(|| {
            let was_forgotten = self.paths.get(&path) == Some(&view.file);
            Versions {
                all: Vec::from_iter(was_forgotten.then(|| Version::unknown(&view))),
                ..Versions::default()
            }
        });
        let before = match versions.all.iter().position(|it| Some(&*it.name) == version) {
            Some(place) => Some(versions.all.remove(place)),
            None => versions.all.last().filter(|_| versions.has_default).map(Version::fork),
        };
        let doubted = versions.doubted.map(|first| if lines.contains(&first) { lines.end } else { first });
        versions.doubted = doubted.filter(|&first| first < view.total_lines as usize);
        let now = Version::shown(before, view, lines);
        let name = now.name.clone();
        self.put(versions, now);
        name
    }

    /// From now on, a change within this path needs another read, or a version.
    pub fn forget(&mut self, path: &RepoPath) {
        let within = self.paths.range(path.clone()..).take_while(|(each, _)| each.0.starts_with(&path.0));
        for (each, file) in within.filter(|(each, _)| each.is_within(path)) {
            // A file that has been read at another path since is not forgotten.
            let is_there =
                |versions: &&mut Versions| versions.all.last().is_none_or(|last| last.path() == each);
            if let Some(versions) = self.files.get_mut(file).filter(is_there) {
                versions.has_default = false;
            }
        }
    }

    /// From now on, every change needs another read. Whoever asks for it may still know only what was read before.
    pub fn leave(&mut self) {
        self.conflicts = Recent::default();
        for file in Vec::from_iter(self.files.keys().copied()) {
            if let Some(versions) = self.files.get_mut(&file) {
                *versions =
                    Versions { all: versions.all.iter().map(Version::past).collect(), ..Versions::default() };
            }
        }
    }

    /// Whether all of the file at this path has been read or written since it was last forgotten.
    pub fn knows(&self, path: &RepoPath) -> bool {
        let versions = self.paths.get(path).and_then(|file| self.files.get(file));
        versions.is_some_and(|it| it.doubted.is_none())
            && self.base(path, None).is_ok_and(|(base, _)| base.is_read_whole())
    }

    /// As [`Reader::forget`], after a change whose answer was lost. Its version has that change, though its holder has not seen it.
    pub fn doubt(&mut self, path: &RepoPath) {
        self.forget(path);
        if let Some(versions) = self.paths.get(path).and_then(|file| self.files.get_mut(file)) {
            versions.doubted = Some(0);
        }
    }

    fn put(&mut self, mut versions: Versions, version: Version) {
        let file = version.view.file;
        // A change to this path may come from one who has read another file there.
        if let Some(former) = self.paths.insert(version.path().clone(), file).filter(|&it| it != file) {
            let unknown = [Version::unknown(&version.view)];
            let all = self.files.get(&former).map_or(&unknown[..], |it| &it.all);
            versions.all.splice(..0, all.iter().filter(|it| it.path() == version.path()).map(Version::past));
        }
        versions.all.push(version);
        versions.has_default = true;
        while versions.all.len() > VERSIONS {
            versions.all.remove(1);
        }
        let weight = Version::weight(&versions.all);
        self.files.insert(file, versions, weight);
    }

    /// The version that a change to `path` is made against, and the others that its author may really hold.
    fn base(&self, path: &RepoPath, name: Option<&str>) -> Result<(&Version, &[Version])> {
        let versions = self.paths.get(path).and_then(|file| self.files.get(file));
        let base = versions.and_then(|versions| match name {
            Some(name) => versions.all.iter().find(|it| it.name == name),
            None => versions.all.last().filter(|_| versions.has_default),
        });
        match (base.filter(|base| base.path() == path), versions) {
            (Some(base), _) if name.is_some() && base.is_surely_known() => Ok((base, &[])),
            (Some(base), Some(versions)) => Ok((base, &versions.all)),
            _ if name.is_some() => {
                fail!(Invalid, "that is no version of {path:?} that can be changed"; "read it again")
            }
            _ => fail!(Invalid, "a change is made against what you last read"; "read {path:?} first"),
        }
    }
}

/// One state of a conflict.
pub struct Look {
    conflict: Conflict,
    /// The first of its rows that has yet to be shown, if a decision needs any more.
    unread: Option<usize>,
}
