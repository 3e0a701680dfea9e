//! Whole parcels that were fetched for one view, and are kept for the others of its region.

use std::collections::{BTreeMap, VecDeque};

use ogv_core::{Position, ShardSet};

use crate::feed::parcel::Parcel;
use crate::feed::tuning::FETCH_BYTES;

#[derive(Default)]
pub struct Shelf {
    parcels: BTreeMap<Position, Parcel>,
    oldest_first: VecDeque<Position>,
    bytes: usize,
}

impl Shelf {
    /// The oldest go once there are more than `room` bytes.
    pub fn keep(&mut self, parcels: &[Parcel], room: usize) {
        for parcel in parcels {
            if self.parcels.insert(parcel.position, parcel.clone()).is_none() {
                self.oldest_first.push_back(parcel.position);
                self.bytes += parcel.weight();
            }
        }
        while self.bytes > room
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.parcels.remove(&oldest).map_or(0, |parcel| parcel.weight());
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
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
