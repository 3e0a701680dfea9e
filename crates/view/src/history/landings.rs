//! Lists a change where it is published, since that is where it enters the tree.
//!
//! Its rows are written again at each `Publish`. A row names the change's landings. Those before its own supersede it, so
//! every cut has just one.

use std::borrow::Cow;

use ogv_core::api::LogCursor;
use ogv_core::{OpId, Result};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{History, Term};
use crate::slice::ClaimOutline;
use crate::storage::{Key, ShortPosition};

/// The rows that the operation which is being applied has got so far.
#[derive(Default)]
pub struct Rows {
    op: OpId,
    rows: Copies,
}

/// The copies of an operation, each with its stamp, its place and the terms of its rows.
#[derive(Default)]
pub(super) struct Copies(Vec<(u64, LogCursor, Vec<Term>)>);

impl Copies {
    /// Says whether the row differs from the last. The two tracks of a file give the same.
    pub(super) fn add(&mut self, term: &Term, stamp: u64, at: LogCursor) -> bool {
        match self.0.last_mut().filter(|(_, place, _)| *place == at) {
            Some((.., terms)) if terms.last() == Some(term) => return false,
            Some((.., terms)) => terms.push(term.clone()),
            None => self.0.push((stamp, at, vec![term.clone()])),
        }
        true
    }

    fn rows(&self) -> impl Iterator<Item = (&Term, &u64, &LogCursor)> {
        self.0.iter().flat_map(|(stamp, at, terms)| terms.iter().map(move |term| (term, stamp, at)))
    }
}

impl Rows {
    pub(super) fn of(&mut self, op: OpId) -> &mut Copies {
        if std::mem::replace(&mut self.op, op) != op {
            self.rows.0.clear();
        }
        &mut self.rows
    }
}

/// What a claim would put in the tree.
pub struct Lands {
    claim: OpId,
    /// The first version of its change, and the version at which it is an attempt.
    change: OpId,
    attempted: Option<OpId>,
    others: Vec<OpId>,
}

impl Lands {
    pub fn of(claim: &ClaimOutline) -> Self {
        let (change, attempted) = (claim.age().first, claim.attempt().map(|it| it.change));
        let others = claim.lists.iter().map(|it| it.op).chain([change]);
        let mut others = Vec::from_iter(others.filter(|op| *op != claim.id));
        others.dedup();
        Self { claim: claim.id, change, attempted, others }
    }
}

/// What is kept of a claim or a part.
#[derive(Default)]
struct Listed {
    /// Of a claim, its change.
    change: Option<OpId>,
    /// The operations that land with it, if they are parts or of the same change.
    others: Vec<OpId>,
    rows: Copies,
    /// Ascending.
    landings: Vec<LogCursor>,
}

/// A [`LogCursor`] that is not of a landing's row: its times, height, pack and place.
type ShortCursor = (u64, u64, u64, ShortPosition, u32);

/// A [`Listed`] as its row has it.
#[derive(Serialize, Deserialize)]
struct Row<'a> {
    /// With no id if that is its own.
    change: Option<Option<OpId>>,
    others: Cow<'a, [OpId]>,
    rows: SmallVec<[(u64, ShortCursor, Terms<'a>); 1]>,
    landings: SmallVec<[ShortCursor; 1]>,
}

type Terms<'a> = Cow<'a, [Term]>;

impl History {
    fn listed(&self, op: OpId) -> Result<Option<Listed>> {
        let Some(Row { change, others, rows, landings }) = self.storage.rows.get(Key::Landing(op))? else {
            return Ok(None);
        };
        let whole = |(time, set_back, height, position, place): ShortCursor| -> Result<_> {
            Ok(LogCursor {
                time,
                set_back,
                height,
                position: self.storage.position(position)?,
                place,
                stored: None,
            })
        };
        let rows = rows.into_iter().map(|(stamp, at, terms)| Ok((stamp, whole(at)?, terms.into_owned())));
        Ok(Some(Listed {
            change: change.map(|other| other.unwrap_or(op)),
            others: others.into_owned(),
            rows: Copies(rows.collect::<Result<_>>()?),
            landings: landings.into_iter().map(whole).collect::<Result<_>>()?,
        }))
    }

    fn save(&self, op: OpId, listed: &Listed) {
        let packs = Vec::from_iter(listed.landings.iter().map(|at| self.storage.shorten(at.position)));
        for (term, stamp, own) in listed.rows.rows().filter(|_| !packs.is_empty()) {
            self.put(term.clone(), *stamp, *own, &packs);
            for at in &listed.landings {
                let at = LogCursor {
                    place: own.place,
                    stored: Some(own.position).filter(|it| *it != at.position),
                    ..*at
                };
                self.put(term.clone(), *stamp, at, if packs.len() > 1 { &packs } else { &[] });
            }
        }
        let short =
            |at: &LogCursor| (at.time, at.set_back, at.height, self.storage.shorten(at.position), at.place);
        let row = Row {
            change: listed.change.map(|change| Some(change).filter(|it| *it != op)),
            others: Cow::Borrowed(&listed.others),
            rows: listed.rows.0.iter().map(|(stamp, at, terms)| (*stamp, short(at), terms.into())).collect(),
            landings: listed.landings.iter().map(short).collect(),
        };
        self.storage.rows.put(Key::Landing(op), &row);
    }

    pub fn add_part(&self, op: OpId, rows: &mut Rows) -> Result<()> {
        let mut listed = self.listed(op)?.unwrap_or_default();
        listed.rows.0.append(&mut rows.of(op).0);
        self.save(op, &listed);
        Ok(())
    }

    pub fn add_claim(
        &self,
        Lands { claim, change, others, attempted }: Lands,
        rows: &mut Rows,
    ) -> Result<()> {
        let mut listed = self.listed(claim)?.unwrap_or_default();
        listed.rows.0.append(&mut rows.of(claim).0);
        (listed.change, listed.others) = (Some(change), others);
        // In a large region, most views have no row of it or of what it lands. Nor does an attempt need one to say
        // that it lands just its own change.
        let mut has_rows = !listed.rows.0.is_empty();
        if !has_rows && attempted == Some(change) && listed.others == [change] {
            return Ok(());
        }
        for &other in listed.others.iter().chain(&attempted) {
            has_rows = has_rows || self.storage.rows.has(&Key::Landing(other).bytes())?;
        }
        if has_rows {
            self.save(claim, &listed);
        }
        Ok(())
    }

    /// If `claim` is a node's attempt, `attempted` is its change.
    pub fn add_publish(&self, claim: OpId, attempted: Option<OpId>, at: LogCursor) -> Result<()> {
        let plain = || Listed { change: attempted, others: Vec::from_iter(attempted), ..Listed::default() };
        let Listed { change, others, .. } = self.listed(claim)?.unwrap_or_else(plain);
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
