//! What `.gitattributes` asks `git add` to do to a file. An export does the same, or Git would see a modified file
//! as soon as it is checked out.

use std::borrow::Cow;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use gix::bstr::ByteSlice;
use gix::glob::pattern::Case;
use gix::glob::search::pattern::List;
use gix_attributes::search::{Attributes as Syntax, MetadataCollection, Outcome};
use gix_attributes::{Search, StateRef};
use ogv_core::{RepoPath, Result};
use rustc_hash::FxHashSet;

pub const FILE: &str = ".gitattributes";
const NAMES: [&str; 6] = ["text", "crlf", "eol", "filter", "ident", "working-tree-encoding"];

/// The attribute files of the directories that have been asked about.
pub struct Attributes {
    search: Search,
    names: MetadataCollection,
    loaded: FxHashSet<RepoPath>,
}

/// What holds for one path.
#[derive(Clone, Default, PartialEq)]
pub struct Rule {
    /// Lines end in LF alone.
    is_text: bool,
    /// The same if it looks like text, unless it was committed otherwise.
    is_auto: bool,
    pub is_lfs: bool,
    /// A filter that only a program can apply.
    filter: Option<String>,
    has_ident: bool,
    has_encoding: bool,
}

impl Attributes {
    pub fn new() -> Result<Self> {
        let mut names = MetadataCollection::default();
        let search = Search::new_globals(None::<&Path>, &mut Vec::new(), &mut names)?;
        Ok(Self { search, names, loaded: FxHashSet::default() })
    }

    /// `read` gives the attribute file at a path, if the tree has one.
    pub fn rule(
        &mut self,
        path: &RepoPath,
        read: impl Fn(&RepoPath) -> Result<Option<Bytes>>,
    ) -> Result<Rule> {
        for directory in [RepoPath::default()].into_iter().chain(path.directories()) {
            if self.loaded.insert(directory.clone()) {
                let file = Path::new(OsStr::from_bytes(&directory.0)).join(FILE);
                if let Some(bytes) = read(&RepoPath::new(file.as_os_str().as_bytes()))? {
                    let list = List::from_bytes(&bytes, file, Some(Path::new("")), Syntax)?;
                    self.search.add_pattern_list(list, &mut self.names, directory.0.is_empty());
                }
            }
        }
        let mut outcome = Outcome::default();
        outcome.initialize_with_selection(&self.names, NAMES);
        self.search.pattern_matching_relative_path(
            path.0.as_bstr(),
            Case::Sensitive,
            Some(false),
            &mut outcome,
        );
        let states = Vec::from_iter(outcome.iter_selected().map(|found| found.assignment.state));
        let [text, crlf, eol, filter, ident, encoding] = states[..] else {
            unreachable!("each name has a state")
        };
        // Git passes over any other value.
        let is_known = |it: &StateRef| {
            !it.is_unspecified() && it.as_bstr().is_none_or(|it| it == "auto" || it == "input")
        };
        let text = [text, crlf].into_iter().find(is_known).unwrap_or(StateRef::Unspecified);
        let filter = filter.as_bstr().map(ToString::to_string);
        Ok(Rule {
            is_text: match text {
                StateRef::Unspecified => eol.as_bstr().is_some_and(|it| it == "lf" || it == "crlf"),
                StateRef::Value(value) => value.as_bstr() == "input",
                _ => text == StateRef::Set,
            },
            is_auto: text.as_bstr().is_some_and(|value| value == "auto"),
            is_lfs: filter.as_deref() == Some("lfs"),
            filter: filter.filter(|name| name != "lfs"),
            has_ident: ident == StateRef::Set,
            has_encoding: encoding.as_bstr().is_some_and(|name| !name.eq_ignore_ascii_case(b"utf-8")),
        })
    }
}

/// As Git guesses it: no NUL, no lone CR, and few control characters.
fn looks_like_text(bytes: &[u8]) -> bool {
    let is_control = |byte: &&u8| **byte == 127 || **byte < 32 && !b"\x08\t\n\x0c\r\x1b".contains(byte);
    let controls = bytes.strip_suffix(b"\x1a").unwrap_or(bytes).iter().filter(is_control).count();
    let printable = bytes.iter().filter(|byte| !is_control(byte) && !b"\r\n".contains(byte)).count();
    !bytes.contains(&0)
        && bytes.find_iter("\r").all(|at| bytes.get(at + 1) == Some(&b'\n'))
        && printable >> 7 >= controls
}

impl Rule {
    /// What holds for a file that has these bytes, whatever its others are.
    pub fn given_part(&self, part: &[u8]) -> Self {
        Self { is_auto: self.is_auto && !part.contains(&0), ..self.clone() }
    }

    /// What holds for a file with these bytes. `committed` gives the version that Git has at its path.
    pub fn given(&self, bytes: &[u8], committed: impl FnOnce() -> Result<Option<Bytes>>) -> Result<Self> {
        let has_crlf = |text: &[u8]| text.contains_str("\r\n") && looks_like_text(text);
        let converts = self.is_auto && has_crlf(bytes) && !committed()?.is_some_and(|old| has_crlf(&old));
        Ok(Self { is_text: self.is_text || converts, is_auto: false, ..self.clone() })
    }

    /// The bytes that Git would store, apart from LFS, or why that cannot be told.
    pub fn clean<'a>(&self, bytes: &'a [u8]) -> Result<Cow<'a, [u8]>, String> {
        if let Some(name) = &self.filter {
            return Err(format!("{FILE} gives it the filter {name:?}, and ogv runs no filter"));
        }
        if self.has_encoding && (bytes.contains(&0) || str::from_utf8(bytes).is_err()) {
            return Err(format!("{FILE} gives it a `working-tree-encoding`, so Git must have it as UTF-8"));
        }
        if self.has_ident && bytes.contains_str("$Id:") {
            return Err(format!("{FILE} gives it `ident`, so Git must have `$Id$` with nothing filled in"));
        }
        match self.is_text && bytes.contains_str("\r\n") {
            true if bytes.contains_str("\r\r\n") => {
                Err(format!("{FILE} calls it text, and a line ends in two CRs"))
            }
            true => Ok(bytes.replace("\r\n", "\n").into()),
            false => Ok(bytes.into()),
        }
    }
}
