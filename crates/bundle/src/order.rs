//! Bundles' packs in the order of the log. A file has them only after what they rest on, which says little of how
//! the work of two nodes took turns.

use std::collections::BTreeMap;

use ogv_core::{Cut, Pack, Position, Result, Signed, StreamId};

use crate::Chain;

/// What is known of a stream's packs so far.
#[derive(Default)]
struct Timed {
    /// None is before that of a pack which it rests on.
    times: Vec<u64>,
    rests_on: Cut,
}

/// Each pack once. It reads the bundles to their ends first, so it fails at once if one is damaged.
pub fn in_log_order(chain: Chain) -> Result<impl Iterator<Item = Result<Pack>>> {
    let mut readers = chain.links;
    let (mut streams, mut places) = (BTreeMap::<StreamId, Timed>::new(), Vec::new());
    for (file, reader) in readers.iter_mut().enumerate() {
        while let (offset, Some(pack)) = (reader.offset()?, reader.next().transpose()?) {
            let time_of = |it: Position| {
                streams.get(&it.stream)?.times.get(it.number.checked_sub(1)? as usize).copied()
            };
            if time_of(pack.position).is_some() {
                continue;
            }
            let previous = Position { number: pack.position.number - 1, ..pack.position };
            let time =
                pack.rests_on.iter().chain([previous]).filter_map(time_of).fold(own_time(&pack)?, u64::max);
            let stream = streams.entry(pack.position.stream).or_default();
            stream.times.push(time);
            stream.rests_on.join(&pack.rests_on);
            stream.rests_on.add(pack.position);
            let height: u64 = stream.rests_on.iter().map(|last| last.number).sum();
            places.push((time, height, pack.position, file, offset));
        }
    }
    places.sort_unstable();
    Ok(places.into_iter().map(move |(.., file, offset)| readers[file].pack_at(offset)))
}

fn own_time(pack: &Pack) -> Result<u64> {
    if let Some(time) = pack.time {
        return Ok(time);
    }
    let ops = pack.ops.iter().cloned().map(Signed::decode).collect::<Result<Vec<_>>>()?;
    Ok(Pack::time_by_stamps(&ops))
}
