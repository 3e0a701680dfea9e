//! The ways to decide a conflict, and what each comes to in one file.

use std::collections::BTreeMap;

use bytes::Bytes;
use ogv_core::{Contender, EditId, FileId, RepoPath};

use crate::Grain;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Keeps this contender, with what it is built on, and drops the others.
    Keep(EditId),
    /// Keeps every contender's lines, each block whole.
    All,
    /// Records these bytes as the merged file.
    File(Bytes),
    /// Merges every contender three ways.
    Merge(Grain),
    /// Drops every held contender.
    Drop,
    /// As `File`, but what the held contenders change away from the contest is taken too.
    Amend(FileId, Bytes),
    /// As `File`, for some files of a held change. Its others are taken as they are.
    Files(BTreeMap<RepoPath, Bytes>),
}

/// What to do with the held edits of one file's content.
#[derive(Clone)]
pub(crate) enum Treatment<'a> {
    /// Takes these, and drops the others.
    Take(Vec<&'a Contender>),
    /// Drops them all, and puts back what stood before their rivals.
    Revert,
    /// With `revives`, a lost decision also brings the lines of subjects that another has settled.
    Combine {
        grain: Option<Grain>,
        revives: bool,
    },
    Write {
        merged: &'a Bytes,
        takes_the_rest: bool,
    },
}
