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
#[derive(Default, PartialEq)]
pub struct Rule {
    /// Lines end in LF alone. Under `text=auto` Git leaves a file alone that was committed otherwise.
    is_text: bool,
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
        let text = if text.is_unspecified() { crlf } else { text };
        let filter = filter.as_bstr().map(ToString::to_string);
        Ok(Rule {
            is_text: match text {
                StateRef::Unspecified => eol.as_bstr().is_some(),
                StateRef::Value(value) => value.as_bstr() == "input",
                _ => text == StateRef::Set,
            },
            is_lfs: filter.as_deref() == Some("lfs"),
            filter: filter.filter(|name| name != "lfs"),
            has_ident: ident == StateRef::Set,
            has_encoding: encoding.as_bstr().is_some_and(|name| !name.eq_ignore_ascii_case(b"utf-8")),
        })
    }
}

impl Rule {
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
