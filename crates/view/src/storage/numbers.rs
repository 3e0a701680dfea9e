//! Short numbers for authors and streams, which records have in place of their ids. Only this view knows them.

use std::hash::Hash;

use ogv_core::{Result, fail};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Key, Rows};

pub struct Numbers<T> {
    rows: Rows,
    key: fn(u32) -> Key<'static>,
    known: RwLock<(Vec<T>, FxHashMap<T, u32>)>,
}

impl<T: Copy + Eq + Hash + Serialize + DeserializeOwned> Numbers<T> {
    pub fn load(rows: &Rows, key: fn(u32) -> Key<'static>) -> Result<Self> {
        let ids: Vec<T> = rows.all(key(0))?;
        let numbers = ids.iter().copied().zip(0..).collect();
        Ok(Self { rows: rows.clone(), key, known: RwLock::new((ids, numbers)) })
    }

    pub fn find(&self, id: T) -> Option<u32> {
        self.known.read().1.get(&id).copied()
    }

    /// A new row is put before its number is given out, so no commit has the one without the other.
    pub fn number(&self, id: T) -> u32 {
        self.find(id).unwrap_or_else(|| {
            let (ids, numbers) = &mut *self.known.write();
            *numbers.entry(id).or_insert_with(|| {
                self.rows.put((self.key)(ids.len() as u32), &id);
                ids.push(id);
                ids.len() as u32 - 1
            })
        })
    }

    pub fn id(&self, number: u32) -> Result<T> {
        match self.known.read().0.get(number as usize) {
            Some(&id) => Ok(id),
            None => fail!(Corrupt, "a record of the view has a number that stands for nothing"),
        }
    }
}
