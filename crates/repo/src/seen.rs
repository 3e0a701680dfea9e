//! What a decider was shown, which is all that a decision covers.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ogv_core::{ConflictId, Cut, FileId, Token, codec};
use serde::{Deserialize, Serialize};

use crate::reading::Reading;
use crate::{Client, write_private};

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
        Self { conflict, token, sight: Sight::File, file: None, reading: None, starts: BTreeMap::new() }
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

const FORMAT: u8 = 1;
/// Older sightings are forgotten.
const SIGHTINGS: usize = 256;

/// What one command showed.
#[derive(Serialize, Deserialize)]
struct Sighting {
    token: Token,
    has_sides: bool,
    conflicts: BTreeSet<ConflictId>,
}

/// What one key was last shown of each conflict, on disk, for programs that do not outlive a command.
/// A sighting that is lost only makes its user look again.
pub struct Sightings {
    file: PathBuf,
    /// Oldest first. No conflict is in two.
    sightings: Vec<Sighting>,
}

impl Sightings {
    /// The client's own, among those under `directory`.
    pub fn open(directory: &Path, client: &Client) -> Self {
        let file = directory.join("shown").join(client.owner());
        let bytes = std::fs::read(&file).unwrap_or_default();
        let sightings = bytes.strip_prefix(&[FORMAT]).and_then(|rest| codec::decode(rest).ok());
        Self { file, sightings: sightings.unwrap_or_default() }
    }

    /// How it was last shown, if it was.
    pub fn last(&self, conflict: ConflictId) -> Option<Seen> {
        let found = self.sightings.iter().find(|it| it.conflicts.contains(&conflict))?;
        let sight = if found.has_sides { Sight::Sides } else { Sight::Outline };
        Some(Seen { sight, ..Seen::at(conflict, found.token.clone()) })
    }

    /// An outline does not take the place of sides that were read.
    pub fn note<'a>(&mut self, shown: impl IntoIterator<Item = &'a Seen>) {
        let mut is_changed = false;
        for seen in shown {
            let has_sides = seen.sight > Sight::Outline;
            if !has_sides && self.last(seen.conflict).is_some_and(|old| old.sight > Sight::Outline) {
                continue;
            }
            self.sightings.iter_mut().for_each(|old| _ = old.conflicts.remove(&seen.conflict));
            match self.sightings.last_mut() {
                Some(last) if last.token == seen.token && last.has_sides == has_sides => {
                    last.conflicts.insert(seen.conflict);
                }
                _ => {
                    let conflicts = BTreeSet::from([seen.conflict]);
                    self.sightings.push(Sighting { token: seen.token.clone(), has_sides, conflicts });
                }
            }
            is_changed = true;
        }
        if is_changed {
            self.save();
        }
    }

    /// For a conflict that has been decided.
    pub fn forget(&mut self, conflict: ConflictId) {
        if self.sightings.iter_mut().any(|old| old.conflicts.remove(&conflict)) {
            self.save();
        }
    }

    fn save(&mut self) {
        self.sightings.retain(|it| !it.conflicts.is_empty());
        let newest = &self.sightings[self.sightings.len().saturating_sub(SIGHTINGS)..];
        // Conflicts can still be read on a read-only disk, and decided at a token.
        write_private(&self.file, &codec::append(&newest, vec![FORMAT])).ok();
    }
}
