//! The cut at which this user was last shown each conflict, so that a decision covers nothing newer.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use ogv_client::{Client, Home, write_private};
use ogv_core::{ConflictId, Token, codec};
use serde::{Deserialize, Serialize};

use crate::context::Context;

const FORMAT: u8 = 1;
/// Older sightings are forgotten.
const SIGHTINGS: usize = 256;

/// What one command showed.
#[derive(Serialize, Deserialize)]
pub struct Sighting {
    pub token: Token,
    /// False if it gave only the ids, as `land` does.
    pub has_sides: bool,
    pub conflicts: BTreeSet<ConflictId>,
}

/// One key's, in one working copy or outside any. A sighting that is lost only makes a user look again.
pub struct Shown {
    file: PathBuf,
    /// Oldest first. No conflict is in two.
    sightings: Vec<Sighting>,
}

impl Shown {
    pub fn of(client: &Client, cx: &Context) -> Result<Self> {
        let directory = match cx.home()? {
            Some(home) => home.root.join(".ogv"),
            None => Home::locate()?.0,
        };
        let file = directory.join("shown").join(crate::outbox::owner(client));
        let bytes = std::fs::read(&file).unwrap_or_default();
        let sightings = bytes.strip_prefix(&[FORMAT]).and_then(|rest| codec::decode(rest).ok());
        Ok(Self { file, sightings: sightings.unwrap_or_default() })
    }

    pub fn last(&self, conflict: ConflictId) -> Option<&Sighting> {
        self.sightings.iter().find(|it| it.conflicts.contains(&conflict))
    }

    /// A bare id does not take the place of sides that were read.
    pub fn add(mut self, mut new: Sighting) {
        new.conflicts.retain(|&id| new.has_sides || self.last(id).is_none_or(|old| !old.has_sides));
        if !new.conflicts.is_empty() {
            self.sightings.iter_mut().for_each(|old| old.conflicts.retain(|id| !new.conflicts.contains(id)));
            self.sightings.push(new);
            self.save();
        }
    }

    pub fn forget(mut self, conflict: ConflictId) {
        if self.sightings.iter_mut().any(|old| old.conflicts.remove(&conflict)) {
            self.save();
        }
    }

    fn save(mut self) {
        self.sightings.retain(|it| !it.conflicts.is_empty());
        let newest = &self.sightings[self.sightings.len().saturating_sub(SIGHTINGS)..];
        // Conflicts can still be read on a read-only disk, and decided with --at.
        write_private(&self.file, &codec::append(&newest, vec![FORMAT])).ok();
    }
}
