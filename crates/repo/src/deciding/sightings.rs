//! What a caller without a session has seen of conflicts, kept on its disk.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use ogv_core::{ConflictId, Token, codec};
use serde::{Deserialize, Serialize};

use crate::deciding::seen::{FORMAT, SIGHTINGS, Seen, Sight};
use crate::{Client, write_private};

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
