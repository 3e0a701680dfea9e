//! The patterns of one ignore file, with the meaning that Git gives them.

use std::path::Path;

use gix_ignore::glob::Pattern;
use gix_ignore::glob::pattern::Case;
use gix_ignore::glob::wildmatch::Mode;
use ogv_core::{Result, error};

#[derive(Default)]
pub struct Rules(Vec<Pattern>);

impl Rules {
    /// Also takes UTF-16, and lines that end in a lone CR. Git finds no rule in those, which their author did not mean.
    pub fn parse(bytes: &[u8]) -> Self {
        let mut text = match encoding_rs::Encoding::for_bom(bytes) {
            Some((encoding, _)) if encoding != encoding_rs::UTF_8 => {
                encoding.decode(bytes).0.as_bytes().to_vec()
            }
            _ => bytes.to_vec(),
        };
        // Among other line endings a CR is part of a name, as in macOS's `Icon\r`.
        if !text.contains(&b'\n') {
            text.iter_mut().filter(|byte| **byte == b'\r').for_each(|byte| *byte = b'\n');
        }
        Self(gix_ignore::parse(&text, false).map(|(pattern, ..)| pattern).collect())
    }

    /// A file outside the tree, which need not exist. One in a directory that is closed to this user is not theirs.
    pub fn read(file: &Path) -> Result<Self> {
        match std::fs::read(file) {
            Err(_) if !file.exists() => Ok(Self::default()),
            read => Ok(Self::parse(&read.map_err(|cause| error!(Io, "cannot read {file:?}: {cause}"))?)),
        }
    }

    pub fn overruled_by(mut self, stronger: Self) -> Self {
        self.0.extend(stronger.0);
        self
    }

    /// Whether `path`, counted from where the patterns start, is ignored. `None` if no pattern matches it.
    pub fn verdict(&self, path: &[u8], is_directory: bool, folds_case: bool) -> Option<bool> {
        let name = path.iter().rposition(|&byte| byte == b'/').map(|slash| slash + 1);
        let (case, mode) =
            (if folds_case { Case::Fold } else { Case::Sensitive }, Mode::NO_MATCH_SLASH_LITERAL);
        let matches =
            |it: &&Pattern| it.matches_repo_relative_path(path.into(), name, Some(is_directory), case, mode);
        self.0.iter().rev().find(matches).map(|pattern| !pattern.is_negative())
    }
}
