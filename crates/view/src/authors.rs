//! A short number for each author, which the log has in place of its id. Only this view knows what it means.

use ogv_core::{OpId, Result};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::rows::{Key, Rows};

pub struct Authors(RwLock<Numbered>);

struct Numbered {
    ids: Vec<OpId>,
    numbers: FxHashMap<OpId, u32>,
}

impl Authors {
    pub fn load(rows: &Rows) -> Result<Authors> {
        let ids = rows.committed(Key::Author(0), Key::Author(u32::MAX)).collect::<Result<Vec<OpId>>>()?;
        Ok(Authors(RwLock::new(Numbered { numbers: ids.iter().copied().zip(0..).collect(), ids })))
    }

    /// A new author's row is put before its number is given out, so no commit has the one without the other.
    pub fn number(&self, author: OpId, rows: &Rows) -> u32 {
        if let Some(&number) = self.0.read().numbers.get(&author) {
            return number;
        }
        let Numbered { ids, numbers } = &mut *self.0.write();
        *numbers.entry(author).or_insert_with(|| {
            let number = ids.len() as u32;
            rows.put(Key::Author(number), &author);
            ids.push(author);
            number
        })
    }

    pub fn id(&self, number: u32) -> Option<OpId> {
        self.0.read().ids.get(number as usize).copied()
    }
}
