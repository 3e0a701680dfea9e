//! Whole packs that a stand-in has fetched from another region, and not been pushed.
//!
//! With regional placement, a region that is cut off goes on writing on top of whatever any of its views has. So what
//! a view has taken from afar must stay within reach of the others.

use std::collections::{BTreeMap, VecDeque};

use ogv_core::{Position, ShardSet};

use crate::feed::parcel::Parcel;
use crate::feed::tuning::{FETCH_BYTES, STAND_IN_BYTES};

#[derive(Default)]
pub struct Borrowed {
    parcels: BTreeMap<Position, Parcel>,
    oldest_first: VecDeque<Position>,
    bytes: usize,
}

impl Borrowed {
    pub fn keep(&mut self, parcels: &[Parcel]) {
        for parcel in parcels {
            if self.parcels.insert(parcel.position, parcel.clone()).is_none() {
                self.oldest_first.push_back(parcel.position);
                self.bytes += parcel.weight();
            }
        }
        while self.bytes > STAND_IN_BYTES / 2
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.parcels.remove(&oldest).map_or(0, |parcel| parcel.weight());
        }
    }

    /// Some of those from `first` on, with no gap.
    pub fn from(&self, first: Position, shards: ShardSet) -> Vec<Parcel> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        while bytes < FETCH_BYTES / 4
            && let Some(parcel) =
                self.parcels.get(&Position { number: first.number + found.len() as u64, ..first })
        {
            bytes += parcel.weight();
            found.push(parcel.narrow(shards));
        }
        found
    }
}
