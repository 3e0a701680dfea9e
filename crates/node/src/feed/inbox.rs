//! Slices that a view has received, until all that they rest on has been applied.

use std::collections::{BTreeMap, VecDeque};

use ogv_core::{Cut, Position, StreamId};
use ogv_view::Slice;

/// Each stream has its own bound, so the slice that the others wait for always finds room.
const STREAM_BYTES: usize = 8 << 20;

pub struct Inbox {
    pub received: Cut,
    /// Where many streams have slices waiting, they share so many bytes.
    pub room: usize,
    /// What has been handed out to be applied.
    taken: Cut,
    streams: BTreeMap<StreamId, Queue>,
}

#[derive(Default)]
struct Queue {
    /// Each with its weight. One that is being worked on ahead leaves its place empty.
    places: VecDeque<(Option<Slice>, usize)>,
    bytes: usize,
}

impl Inbox {
    pub fn new(applied: &Cut, room: usize) -> Self {
        Self { received: applied.clone(), room, taken: applied.clone(), streams: BTreeMap::new() }
    }

    /// Keeps a place for a slice, if it is the next of its stream.
    pub fn expect(&mut self, slice: &Slice) -> bool {
        let is_next = slice.position.number == self.received.get(slice.position.stream) + 1;
        if is_next {
            self.received.add(slice.position);
            let (queue, weight) = (self.streams.entry(slice.position.stream).or_default(), slice.weight());
            queue.bytes += weight;
            queue.places.push_back((None, weight));
        }
        is_next
    }

    /// Puts an expected slice in its place.
    pub fn fill(&mut self, slice: Slice) {
        let Position { stream, number } = slice.position;
        // An empty place is never taken, but its stream may have been abandoned.
        if let Some(queue) = self.streams.get_mut(&stream) {
            queue.places[(number - self.taken.get(stream) - 1) as usize].0 = Some(slice);
        }
    }

    /// The next slice of each stream, where that is at hand.
    pub fn heads(&self) -> impl Iterator<Item = &Slice> {
        self.streams.values().filter_map(|queue| queue.places.front()?.0.as_ref())
    }

    /// Drops the slices of a stream that has no more to apply.
    pub fn abandon(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }

    pub fn full_streams(&self) -> impl Iterator<Item = StreamId> {
        let room = STREAM_BYTES.min(self.room / self.streams.len().max(1));
        self.streams.iter().filter(move |(_, queue)| queue.bytes >= room).map(|(stream, _)| *stream)
    }

    pub fn bytes(&self) -> usize {
        self.streams.values().map(|queue| queue.bytes).sum()
    }

    /// Slices until they weigh `enough`, each of which `is_ready` after those taken before, and their weight.
    /// Streams take turns.
    pub fn take_ready(
        &mut self,
        enough: usize,
        is_ready: impl Fn(&Slice, &Cut) -> bool,
    ) -> (Vec<Slice>, usize) {
        let (mut ready, mut weight) = (Vec::new(), 0);
        loop {
            let before = ready.len();
            for queue in self.streams.values_mut() {
                let is_ready = |slice: &Slice| is_ready(slice, &self.taken);
                let next = queue.places.pop_front_if(|(slice, _)| slice.as_ref().is_some_and(is_ready));
                if let Some((Some(slice), bytes)) = next {
                    queue.bytes -= bytes;
                    weight += bytes;
                    self.taken.add(slice.position);
                    ready.push(slice);
                }
            }
            self.streams.retain(|_, queue| !queue.places.is_empty());
            if ready.len() == before || weight >= enough {
                return (ready, weight);
            }
        }
    }
}
