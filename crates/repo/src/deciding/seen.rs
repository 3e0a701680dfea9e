//! What a decider was shown, which is all that a decision covers.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use ogv_core::{ConflictId, Cut, FileId, Token};
use serde::{Deserialize, Serialize};

use crate::deciding::reading::Reading;

/// A conflict at the cut where it was shown. It is small, and can be stored or sent to another process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seen {
    /// Its id.
    pub conflict: ConflictId,
    /// The cut at which it was shown.
    pub token: Token,
    /// How much of it was shown, which bounds what a decision may remove.
    pub sight: Sight,
    /// Spares a look-up.
    pub file: Option<FileId>,
    /// Spares reading it again, in the process that read it.
    #[serde(skip)]
    pub(crate) reading: Option<Arc<Reading>>,
    /// The version that a merge of each file started from, where that is known.
    #[serde(skip)]
    pub(crate) starts: BTreeMap<FileId, Cut>,
    /// It had been closed by the time its sides were read.
    #[serde(skip)]
    pub(crate) was_closed: bool,
}

/// How much of a conflict its decider had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sight {
    /// Its id and who contends. A decision then removes nobody else's lines.
    Outline,
    /// Its sides too. A merged file may then undo nothing that a held contender's author had not seen.
    Sides,
    /// The whole file too, so a merge is taken to start from that.
    File,
}

impl Seen {
    /// For a caller that gives the token at which it read the conflict and its file.
    pub fn at(conflict: ConflictId, token: Token) -> Self {
        Self {
            conflict,
            token,
            sight: Sight::File,
            file: None,
            reading: None,
            starts: BTreeMap::new(),
            was_closed: false,
        }
    }

    pub(crate) fn outline(conflict: ConflictId, token: Token, file: FileId) -> Self {
        Self { sight: Sight::Outline, file: Some(file), ..Self::at(conflict, token) }
    }

    /// For an interface that showed more or less than the report has.
    pub fn with_sight(&self, sight: Sight) -> Self {
        Self { sight, ..self.clone() }
    }
}

impl fmt::Debug for Seen {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?} of {} at {}", self.sight, self.conflict.short(), self.token)
    }
}

pub(crate) const FORMAT: u8 = 1;
/// Older sightings are forgotten.
pub(crate) const SIGHTINGS: usize = 256;
