//! Short numbers for authors and streams, which records have in place of their ids. Only this view knows them.

use std::hash::Hash;
use std::sync::OnceLock;

use ogv_core::{Error, Result, codec, fail};
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::sync::Cache;
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Key, Rows};

/// So many are kept in memory, each way.
const CACHED: usize = 1 << 16;

pub struct Numbers<T> {
    rows: Rows,
    key: fn(u32) -> Key<'static>,
    ids: Cache<u32, T, UnitWeighter, FxBuildHasher>,
    numbers: Cache<T, u32, UnitWeighter, FxBuildHasher>,
    /// How many there are. It is locked while one is made.
    count: Mutex<u32>,
    /// After this, an id may have two numbers. Records are still right, but a search by one is not.
    failure: OnceLock<Error>,
}

fn cache<K: Eq + Hash, V: Clone>() -> Cache<K, V, UnitWeighter, FxBuildHasher> {
    Cache::with(CACHED / 64, CACHED as u64, UnitWeighter, FxBuildHasher, Default::default())
}

impl<T: Copy + Eq + Hash + Serialize + DeserializeOwned> Numbers<T> {
    pub fn load(rows: &Rows, key: fn(u32) -> Key<'static>) -> Result<Self> {
        let (mut count, failure) = (0, OnceLock::new());
        rows.each(&key(0).kind(), |_, _: T| count += 1)?;
        Ok(Self { rows: rows.clone(), key, ids: cache(), numbers: cache(), count: count.into(), failure })
    }

    /// Fails if a number was made without knowing whether its id had one. Nothing may be committed then.
    pub fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub fn find(&self, id: T) -> Result<Option<u32>> {
        self.check()?;
        if let Some(number) = self.numbers.get(&id) {
            return Ok(Some(number));
        }
        let number = self.rows.get(Key::Number((self.key)(0).kind(), &codec::encode(&id)))?;
        Ok(number.inspect(|&number| self.numbers.insert(id, number)))
    }

    /// New rows are put before their number is given out, so no commit has the one without the other.
    pub fn number(&self, id: T) -> u32 {
        self.numbers.get(&id).unwrap_or_else(|| {
            let mut count = self.count.lock();
            self.find(id).map_err(|error| self.failure.set(error)).unwrap_or_default().unwrap_or_else(|| {
                let number = *count;
                self.rows.put((self.key)(number), &id);
                self.rows.put(Key::Number((self.key)(0).kind(), &codec::encode(&id)), &number);
                self.numbers.insert(id, number);
                *count += 1;
                number
            })
        })
    }

    pub fn id(&self, number: u32) -> Result<T> {
        self.ids.get_or_insert_with(&number, || match self.rows.get((self.key)(number))? {
            Some(id) => Ok(id),
            None => fail!(Corrupt, "a record of the view has a number that stands for nothing"),
        })
    }
}
