//! Slices that a view has received, until all that they rest on has been applied.

use std::collections::{BTreeMap, VecDeque};

use ogv_core::{Cut, StreamId};
use ogv_view::Slice;

/// Each stream has its own bound, so the slice that the others wait for always finds room.
const STREAM_BYTES: usize = 8 << 20;
/// Readers wait while a batch is applied.
const BATCH_BYTES: usize = 256 << 10;

pub struct Inbox {
    pub received: Cut,
    /// What has been handed out to be applied.
    taken: Cut,
    streams: BTreeMap<StreamId, (VecDeque<Slice>, usize)>,
}

impl Inbox {
    pub fn new(applied: &Cut) -> Self {
        Self { received: applied.clone(), taken: applied.clone(), streams: BTreeMap::new() }
    }

    /// Ignores a slice that is not the next of its stream.
    pub fn add(&mut self, slice: Slice) {
        if slice.position.number == self.received.get(slice.position.stream) + 1 {
            self.received.add(slice.position);
            let (queue, bytes) = self.streams.entry(slice.position.stream).or_default();
            *bytes += slice.weight();
            queue.push_back(slice);
        }
    }

    pub fn full_streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.iter().filter(|(_, (_, bytes))| *bytes >= STREAM_BYTES).map(|(stream, _)| *stream)
    }

    /// Some slices, each after all that it rests on, and their weight. Streams take turns.
    pub fn take_ready(&mut self) -> (Vec<Slice>, usize) {
        let (mut ready, mut weight) = (Vec::new(), 0);
        loop {
            let before = ready.len();
            for (queue, bytes) in self.streams.values_mut() {
                if let Some(slice) = queue.pop_front_if(|slice| self.taken.covers(&slice.rests_on)) {
                    *bytes -= slice.weight();
                    weight += slice.weight();
                    self.taken.add(slice.position);
                    ready.push(slice);
                }
            }
            self.streams.retain(|_, (queue, _)| !queue.is_empty());
            if ready.len() == before || weight >= BATCH_BYTES {
                return (ready, weight);
            }
        }
    }
}
