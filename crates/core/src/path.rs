//! Paths in the tree, and which of them are safe to check out.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Result, fail, limits};

/// Parts joined by `/`. Any bytes, never normalised. The empty path is the root directory.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RepoPath(pub Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    File,
    Executable,
    /// The content is the link's target.
    Symlink,
    /// No file of the tree. It stands where a directory was, and its content is the path that this has moved to.
    Note,
}

/// What a file's name track holds, unless the file is deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub path: RepoPath,
    pub mode: Mode,
}

impl RepoPath {
    pub fn new(bytes: impl AsRef<[u8]>) -> Self {
        Self(Bytes::copy_from_slice(bytes.as_ref()))
    }

    /// A path to look up, as people and models write one: `.`, `./src` and `src/` lose their `.` and empty parts.
    pub fn as_typed(bytes: impl AsRef<[u8]>) -> Self {
        let parts = bytes.as_ref().split(|&byte| byte == b'/').filter(|part| !matches!(*part, b"" | b"."));
        Self(Vec::from_iter(parts).join(&b'/').into())
    }

    /// The same for a new path. An absolute one stays so, for [`check`](Self::check) to refuse.
    pub fn as_typed_anew(bytes: impl AsRef<[u8]>) -> Self {
        if bytes.as_ref().starts_with(b"/") { Self::new(bytes) } else { Self::as_typed(bytes) }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether this is `scope` itself or lies beneath it.
    pub fn is_within(&self, scope: &RepoPath) -> bool {
        scope.0.is_empty() || matches!(self.0.strip_prefix(&scope.0[..]), Some([] | [b'/', ..]))
    }

    /// Whether two files cannot both have these paths: they are equal, or one lies beneath the other.
    pub fn clashes_with(&self, other: &RepoPath) -> bool {
        self.is_within(other) || other.is_within(self)
    }

    /// Where this path is once `from`, which it lies within, has been moved to `to`. Neither is the root.
    pub fn moved(&self, from: &RepoPath, to: &RepoPath) -> RepoPath {
        Self::new([to.as_bytes(), &self.0[from.0.len()..]].concat())
    }

    /// The directories above this path, outermost first, without the root.
    pub fn directories(&self) -> impl Iterator<Item = RepoPath> {
        memchr::memchr_iter(b'/', &self.0).map(|end| Self(self.0.slice(..end)))
    }

    /// Refuses a path that could leave a working copy, or reach Git's or our own metadata.
    pub fn check(&self) -> Result<()> {
        let parts = || self.0.split(|&byte| byte == b'/');
        if self.0.len() > limits::PATH_BYTES
            || parts().count() > limits::PATH_DEPTH
            || parts().any(|part| part.len() > limits::PATH_PART_BYTES)
        {
            let (whole, depth, part) = (limits::PATH_BYTES, limits::PATH_DEPTH, limits::PATH_PART_BYTES);
            fail!(TooLarge, "a path may have {whole} bytes, in {depth} parts of {part} bytes; shorten it");
        }
        let cause = if self.0.contains(&0) {
            "it holds a NUL byte"
        } else if parts().any(|part| matches!(part, b"" | b"." | b"..")) {
            "it must be relative, with no empty, `.` or `..` part"
        } else if self.0.split(|&byte| byte == b'/' || byte == b'\\').any(is_metadata) {
            "`.git` and `.ogv` are reserved, in any spelling that a disk may take for them"
        } else {
            return Ok(());
        };
        fail!(UnsafePath, "the path {self:?} is unsafe: {cause}; rename the file")
    }
}

/// NTFS ignores case, trailing dots and spaces and a `:stream` suffix, and has short names.
/// HFS+ ignores case and some invisible characters.
fn is_metadata(part: &[u8]) -> bool {
    if part.first().is_some_and(u8::is_ascii) && !matches!(part[0], b'.' | b'g' | b'G' | b'o' | b'O') {
        return false;
    }
    let invisible = |c: &char| matches!(c, '\u{200c}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{206a}'..='\u{206f}' | '\u{feff}');
    let text = String::from_utf8_lossy(part);
    let seen: String = text.chars().take_while(|&c| c != ':').filter(|c| !invisible(c)).collect();
    let name = seen.trim_end_matches(['.', ' ']);
    [".git", ".ogv", "git~1", "ogv~1"].iter().any(|reserved| name.eq_ignore_ascii_case(reserved))
}

impl From<&str> for RepoPath {
    fn from(text: &str) -> Self {
        Self::new(text)
    }
}

impl std::borrow::Borrow<[u8]> for RepoPath {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for RepoPath {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&String::from_utf8_lossy(&self.0))
    }
}

impl fmt::Debug for RepoPath {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:?}", String::from_utf8_lossy(&self.0))
    }
}
