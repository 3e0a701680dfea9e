//! All that the clients sent and were told.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Ack, Content, Target};
use ogv_core::{Digests, EditId, FileId, FileView, Mode, OpId, RepoPath, Signed, Token, Wanted};

use crate::process::Time;

#[derive(Default)]
pub struct History {
    pub sent: BTreeMap<OpId, Signed>,
    /// Each with the client's token just after it.
    pub acks: Vec<(Ack, Token)>,
    pub reads: Vec<Read>,
    /// What users were told of their changes.
    pub landings: Vec<Landing>,
    pub counts: Counts,
    /// Tells the agents to finish what they have begun.
    pub is_closing: bool,
}

impl History {
    /// Gives the new count.
    pub fn count(&mut self, what: &'static str) -> usize {
        self.counts.add(what, 1);
        self.counts.0[what]
    }
}

/// How often things happened. A run in which nothing did keeps every promise.
#[derive(Clone, Debug, Default)]
pub struct Counts(pub BTreeMap<&'static str, usize>);

impl Counts {
    pub fn add(&mut self, what: &'static str, count: usize) {
        *self.0.entry(what).or_default() += count;
    }

    pub fn merge(&mut self, other: &Counts) {
        other.0.iter().for_each(|(what, count)| self.add(what, *count));
    }
}

/// A change that is saved, and has been read back if the cluster could be read.
#[derive(Clone)]
pub struct Landing {
    pub op: OpId,
    pub token: Token,
    pub at: Time,
    /// The edits that were in the tree then.
    pub applied: Vec<(FileId, EditId)>,
    /// Whether it is to several files, and was to land whole.
    pub is_whole: bool,
}

pub struct Read {
    /// The token that was sent.
    pub asked: Token,
    pub exact: bool,
    /// The token that came back.
    pub at: Token,
    pub answer: Answer,
}

pub enum Answer {
    File(Target, Wanted, Box<FileView>),
    /// Nothing was found there.
    NoFile(Target),
    Tree(Vec<(RepoPath, FileId, Mode, Content)>),
    Conflicted(Vec<FileId>),
    /// The files that may differ since a token.
    Changed(Token, Vec<FileId>),
    Digests(Digests),
    /// The work of each open branch.
    Branches(BTreeMap<String, BTreeSet<OpId>>),
}
