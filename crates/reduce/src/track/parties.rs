//! A crowded track's conflicts by those who have a part in them, so that a list of one's own passes over no others.
//!
//! Patches do not touch it. A reader brings it to its own version of the track, at a cost that follows how far that is
//! from the last reader's.

extern crate std;

use alloc::{sync::Arc, vec::Vec};
use std::sync::Mutex;

use ogv_core::{ConflictId, OpId, Result};

use super::ledger::{Open, Parties};
use super::shared::{SharedMap, SharedSet};

/// With fewer conflicts, it is as quickly made anew.
pub const MANY_CONFLICTS: usize = 16;
/// Stands for every author. A grant that starts so only makes others look at its conflicts.
const ANYONE: u64 = 0;
/// The same for those that [may borrow](Parties::may_borrow).
const BORROWERS: u64 = 1;

/// Which conflicts are wanted. Seldom, others come with them.
#[derive(Clone, Copy)]
pub enum Sought {
    Naming(OpId),
    Borrowing,
}

type Conflicts = SharedMap<ConflictId, Arc<Open>>;

/// Copies of a track share it.
#[derive(Clone, Debug, Default)]
pub struct ByParty(Arc<Mutex<Index>>);

#[derive(Debug, Default)]
struct Index {
    of: Conflicts,
    /// By the start of a grant.
    ids: SharedSet<(u64, ConflictId)>,
}

fn start_of(author: &OpId) -> u64 {
    u64::from_le_bytes(author.0.as_chunks().0[0])
}

fn keys(id: ConflictId, parties: &Parties) -> impl Iterator<Item = (u64, ConflictId)> {
    let grants = parties.authors.iter().chain(parties.credited.iter().map(|it| &it.0));
    let marks = [parties.may_name_others.then_some(ANYONE), parties.may_borrow.then_some(BORROWERS)];
    grants.map(start_of).chain(marks.into_iter().flatten()).map(move |start| (start, id))
}

impl ByParty {
    /// Those of `conflicts` from `first` on that are sought, ascending.
    pub fn find<'a, F: Fn(&'a Open) -> Result<&'a Parties>>(
        &self,
        (sought, first): (Sought, ConflictId),
        conflicts: &'a Conflicts,
        parties_of: F,
    ) -> Result<impl Iterator<Item = ConflictId> + use<F>> {
        let mut index = self.0.lock().expect("nobody panics with it");
        let Index { of, ids } = &mut *index;
        let come = conflicts.unshared_with(of).map(|(&id, open)| Ok((id, parties_of(open)?)));
        let come = come.collect::<Result<Vec<_>>>()?;
        for (&id, open) in of.unshared_with(conflicts) {
            keys(id, open.memo.authors.get().expect("it has been indexed"))
                .for_each(|key| _ = ids.remove(&key));
        }
        ids.extend(come.into_iter().flat_map(|(id, parties)| keys(id, parties)).map(|key| (key, ())));
        let (ids, _old) = (ids.clone(), core::mem::replace(of, conflicts.clone()));
        drop(index);
        let starts = match sought {
            Sought::Naming(author) => [Some(start_of(&author)), Some(ANYONE)],
            Sought::Borrowing => [Some(BORROWERS), None],
        };
        let next = move |from: ConflictId, skip: bool| {
            let each = starts.iter().flatten().filter_map(|&start| {
                let mut own = ids.range((start, from)..).map(|(key, ())| key).take_while(|it| it.0 == start);
                own.find(|it| !skip || it.1 != from).map(|it| it.1)
            });
            each.min()
        };
        Ok(core::iter::successors(next(first, false), move |&last| next(last, true)))
    }
}
