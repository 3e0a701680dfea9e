//! Searching the tree for lines, or for files by name.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, FileId, RepoPath, Result, Source, codec, error, fail};

/// What to look for, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Searching {
    /// A regular expression that a line must match. Without one, every file is found, with no lines.
    pub pattern: Option<String>,
    /// The pattern is plain text.
    pub fixed: bool,
    /// It must match whole words.
    pub word: bool,
    /// This holds for the pattern, or without one for the globs.
    pub ignore_case: bool,
    /// Only files within these. None is the whole tree.
    #[serde(deserialize_with = "codec::cut_short::<{ Searching::PATHS }, _, _, _>")]
    pub paths: Vec<RepoPath>,
    /// Only files that fit one of these, and none of those that start with `!`. A glob with no slash is for the name.
    #[serde(deserialize_with = "codec::cut_short::<{ Searching::GLOBS }, _, _, _>")]
    pub globs: Vec<String>,
    /// Give the files that have a match, and no lines.
    pub files_only: bool,
    /// How many lines to give above and below each match.
    pub context: u32,
}

impl Searching {
    pub const PATTERN_BYTES: usize = 4096;
    pub const PATHS: usize = 1024;
    pub const GLOBS: usize = 32;
    pub const GLOB_BYTES: usize = 256;
    pub const CONTEXT: u32 = 100;
    /// The most matches in one answer.
    pub const PAGE: u32 = 5000;

    pub fn check(&self) -> Result<()> {
        let longest_glob = self.globs.iter().map(String::len).max().unwrap_or(0);
        let sizes = [
            (self.pattern.as_ref().map_or(0, String::len), Self::PATTERN_BYTES, "bytes in its pattern"),
            (self.paths.len(), Self::PATHS, "paths"),
            (self.globs.len(), Self::GLOBS, "globs"),
            (longest_glob, Self::GLOB_BYTES, "bytes in a glob"),
            (self.context as usize, Self::CONTEXT as usize, "lines of context"),
        ];
        match sizes.into_iter().find(|(size, most, _)| size > most) {
            Some((_, most, things)) => fail!(TooLarge, "a search may have at most {most} {things}"),
            None => Ok(()),
        }
    }
}

/// Where a search goes on. Files are searched in byte order of path. The default is the beginning.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SearchCursor {
    pub path: RepoPath,
    /// The first line of that file that is still to be searched, from 0.
    pub line: u32,
}

impl SearchCursor {
    /// Just after all of this file.
    pub fn past(path: RepoPath) -> Self {
        Self { path, line: u32::MAX }
    }

    pub fn is_past(&self, path: &[u8]) -> bool {
        (self.path.as_bytes(), self.line) >= (path, u32::MAX)
    }
}

impl fmt::Display for SearchCursor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{:x}", hex::encode(&self.path.0), self.line.wrapping_add(1))
    }
}

impl FromStr for SearchCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |(path, line)| {
            let line = u32::from_str_radix(line, 16).ok()?.wrapping_sub(1);
            Some(Self { path: RepoPath::new(hex::decode(path).ok()?), line })
        };
        let cursor = text.split_once('-').and_then(parse);
        cursor
            .ok_or_else(|| error!(Malformed, "that is no place in a search"; "give it as the last page did"))
    }
}

/// Some of a search's files, by path. A page that has a `next` may be empty, if its time ran out first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchPage {
    pub files: Vec<FileHits>,
    pub next: Option<SearchCursor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileHits {
    pub file: FileId,
    pub path: RepoPath,
    pub hits: Vec<Hit>,
    /// Why it could not be searched, if so. Then it has no hits.
    pub skipped: Option<Unsearched>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unsearched {
    /// It is too large to be kept as lines.
    TooLarge,
    /// One line alone could take this pattern many seconds.
    LongLine,
    /// It is text in another encoding.
    Utf16,
}

impl Unsearched {
    /// For a file with zero bytes, which is passed over in silence if it is no text. With no byte-order mark, UTF-16
    /// shows by a start that has no control character, and of which a quarter is ASCII.
    pub fn for_encoding(start: &[u8]) -> Option<Self> {
        let reads_as_text = |unit: fn([u8; 2]) -> u16| {
            let units = start.as_chunks().0.iter().take(256).map(|&pair| unit(pair));
            let ascii = units.clone().filter(|&unit| unit < 0x80);
            start[..start.len().min(512)].contains(&0)
                && ascii.clone().all(|unit| matches!(unit, 9..=13 | 0x20..))
                && ascii.count() >= (units.len() / 4).max(4)
        };
        let has_mark = matches!(start, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]);
        (has_mark || reads_as_text(u16::from_le_bytes) || reads_as_text(u16::from_be_bytes))
            .then_some(Self::Utf16)
    }

    pub fn words(self) -> &'static str {
        match self {
            Self::TooLarge => "it is too large to be kept as lines",
            Self::LongLine => "it has a line that is too long for so large a pattern",
            Self::Utf16 => "it is in UTF-16",
        }
    }
}

/// A line that matches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hit {
    /// Counted from 0.
    pub line: u32,
    /// With its line ending.
    pub text: Bytes,
    /// The bytes of `text` that match first.
    pub at: Range<u32>,
    /// The lines of context.
    pub above: Bytes,
    pub below: Bytes,
    /// The edit that wrote it.
    pub source: Source,
}

impl FileHits {
    /// How much it counts towards a page's limit.
    pub fn count(&self) -> usize {
        self.hits.len().max(1)
    }
}

impl Hit {
    pub fn bytes(&self) -> usize {
        self.text.len() + self.above.len() + self.below.len()
    }
}

impl SearchPage {
    /// Keeps at most `limit` matches, and no more once they have `bytes`.
    pub fn trim(&mut self, mut limit: usize, mut bytes: usize) {
        for (index, file) in self.files.iter_mut().enumerate() {
            let sizes = file.hits.iter().map(Hit::bytes).chain(file.hits.is_empty().then_some(0));
            let fits = |size: &usize| {
                let has_room = limit > 0 && bytes > 0;
                (limit, bytes) = (limit.saturating_sub(1), bytes.saturating_sub(size + file.path.0.len()));
                has_room
            };
            let kept = sizes.take_while(fits).count();
            if kept < file.count() {
                let line = file.hits.get(kept).map_or(0, |hit| hit.line);
                self.next = Some(SearchCursor { path: file.path.clone(), line });
                file.hits.truncate(kept);
                return self.files.truncate(index + usize::from(kept > 0));
            }
        }
    }
}
