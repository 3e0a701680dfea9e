//! Who has taken lines with some texts out of a file since a held edit's author read it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{EditId, FileId, OpId};

/// An edit may reach a reader so much later than one with a later stamp.
pub const UNDER_WAY_MS: u64 = 1000;

/// A later edit may have wiped out every mark of such a removal, so no view of the file shows it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Removals {
    pub file: FileId,
    /// The held edit, as its author made it.
    pub held: EditId,
    /// Edits that the author had seen. The search starts [`UNDER_WAY_MS`] before the last of them.
    pub read: Vec<EditId>,
    /// Its stamp. Its author cannot have read a line that was both written and saved later.
    pub signed: u64,
    /// Their lines do not count. One that has been removed and brought back has not moved.
    pub writers: Vec<EditId>,
    /// For [`Remover::Telling`].
    pub authors: Vec<OpId>,
    /// Lines without their endings, each with the edits that count for it.
    pub texts: Vec<(Bytes, Remover)>,
}

/// Which applied edits count, of those that have removed a line which has not come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remover {
    /// Any, if the held edit's author may have read the line.
    Any,
    /// Of those, one that has put nothing in its place, or that is by one of the authors.
    Telling,
    /// A change to several files, or one that has put nothing in its place, whoever wrote the line.
    Wide,
    /// Instead: an edit of any fate whose line stands, by the held edit's author and shortly before that.
    /// With `is_bare`, it has put nothing in its place. A question has only texts of this kind, or none.
    Own { is_bare: bool },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Removers {
    /// A few for each text, by its place in the question.
    pub edits: Vec<(u32, EditId)>,
    /// The file has had so many edits since that only the first of those were searched.
    pub is_partial: bool,
}
