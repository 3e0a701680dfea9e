//! Lists a change where it is published, since that is where it enters the tree.
//!
//! Its rows are written again at each `Publish`. A row names the packs that supersede it, so every cut has just one.

use ogv_core::api::LogCursor;
use ogv_core::{OpId, Result};
use serde::{Deserialize, Serialize};

use super::{History, Term};
use crate::slice::ClaimOutline;
use crate::storage::Key;

/// The rows that the operation which is being applied has got so far, each with its stamp.
#[derive(Default)]
pub struct Rows {
    op: OpId,
    rows: Vec<(Term, u64, LogCursor)>,
}

impl Rows {
    pub(super) fn of(&mut self, op: OpId) -> &mut Vec<(Term, u64, LogCursor)> {
        if std::mem::replace(&mut self.op, op) != op {
            self.rows.clear();
        }
        &mut self.rows
    }
}

/// What is kept of a claim or a part.
#[derive(Default, Serialize, Deserialize)]
struct Listed {
    /// Of a claim, its change.
    change: Option<OpId>,
    /// The operations that land with it, if they are parts or of the same change.
    others: Vec<OpId>,
    rows: Vec<(Term, u64, LogCursor)>,
    /// Ascending.
    landings: Vec<LogCursor>,
}

impl History {
    fn listed(&self, op: OpId) -> Result<Option<Listed>> {
        self.storage.rows.get(Key::Landing(op))
    }

    fn save(&self, op: OpId, listed: &Listed) {
        let packs = Vec::from_iter(listed.landings.iter().map(|at| self.storage.shorten(at.position)));
        for (term, stamp, own) in listed.rows.iter().filter(|_| !packs.is_empty()) {
            self.put(term.clone(), *stamp, *own, &packs);
            for (earlier, at) in listed.landings.iter().enumerate() {
                let at = LogCursor {
                    place: own.place,
                    stored: Some(own.position).filter(|it| *it != at.position),
                    ..*at
                };
                self.put(term.clone(), *stamp, at, &packs[..earlier]);
            }
        }
        self.storage.rows.put(Key::Landing(op), listed);
    }

    pub fn add_part(&self, op: OpId, rows: &mut Rows) -> Result<()> {
        let mut listed = self.listed(op)?.unwrap_or_default();
        listed.rows.append(rows.of(op));
        self.save(op, &listed);
        Ok(())
    }

    pub fn add_claim(&self, claim: &ClaimOutline, rows: &mut Rows) -> Result<()> {
        let (mut listed, change) = (self.listed(claim.id)?.unwrap_or_default(), claim.age().first);
        listed.rows.append(rows.of(claim.id));
        listed.change = Some(change);
        listed.others =
            claim.lists.iter().map(|it| it.op).chain([change]).filter(|op| *op != claim.id).collect();
        listed.others.dedup();
        self.save(claim.id, &listed);
        Ok(())
    }

    pub fn add_publish(&self, claim: OpId, at: LogCursor) -> Result<()> {
        let Listed { change, others, .. } = self.listed(claim)?.unwrap_or_default();
        for op in others.into_iter().chain([claim]) {
            if let Some(mut listed) = self.listed(op)?.filter(|it| it.change.is_none() || it.change == change)
                && let Err(place) = listed.landings.binary_search(&at)
            {
                listed.landings.insert(place, at);
                self.save(op, &listed);
            }
        }
        Ok(())
    }
}
