//! All that the clients sent and were told.

use std::collections::BTreeMap;

use ogv_core::api::{Ack, Content, Target};
use ogv_core::{Digests, FileId, FileView, Mode, OpId, RepoPath, Signed, Token, Wanted};

#[derive(Default)]
pub struct History {
    pub sent: BTreeMap<OpId, Signed>,
    /// Each with the client's token just after it.
    pub acks: Vec<(Ack, Token)>,
    pub reads: Vec<Read>,
    /// Tells the agents to finish what they have begun.
    pub is_closing: bool,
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
}
