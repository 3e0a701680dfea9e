//! Between packs and records. A run of packs shares one Zstandard stream, flushed after each pack: a small
//! pack compresses as part of a large block, and can still be synced and sent at once.

use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{Cut, Pack, Position, Result, StreamId, codec, fail};
use zstd::stream::raw::{self, CParameter, DParameter, InBuffer, Operation, OutBuffer};

use crate::record::{HEADER, Record};

/// The most that one pack may hold before compression.
const PACK_BYTES: usize = 32 << 20;
const WINDOW_LOG: u32 = 18;

/// Makes one stream's records, in order.
pub struct Packer {
    last: Position,
    /// Made on first use, since many streams never get a pack.
    zstd: Option<raw::Encoder<'static>>,
    run_bytes: usize,
    /// Bytes that the open run may still take.
    room: usize,
}

impl Packer {
    pub fn after(last: Position, run_bytes: usize) -> Self {
        Self { last, zstd: None, run_bytes, room: 0 }
    }

    /// The next record, and its pack in a buffer of its own.
    pub fn pack(&mut self, rests_on: &Cut, ops: &[Bytes], time: Option<u64>) -> Result<(Record, Arc<Pack>)> {
        let size: usize = ops.iter().map(|op| op.len() + 4).sum();
        let plain =
            codec::append(&(rests_on, ops), Vec::with_capacity(size + rests_on.iter().len() * 12 + 18));
        let plain = time.iter().fold(plain, |plain, time| codec::append(time, plain));
        if plain.len() > PACK_BYTES {
            fail!(TooLarge, "the pack has {} bytes, and the limit is {PACK_BYTES}; split it", plain.len());
        }
        // Until this pack is done there is no open run, so an error leaves none half written.
        let room = std::mem::take(&mut self.room);
        let starts_run = room == 0;
        let zstd = match &mut self.zstd {
            Some(zstd) => zstd,
            unmade => unmade.insert(encoder()?),
        };
        if starts_run {
            zstd.reinit()?;
        }
        let mut bytes = Vec::with_capacity(HEADER + zstd::zstd_safe::compress_bound(plain.len()) + 32);
        bytes.resize(HEADER, 0);
        let (mut input, mut output) = (InBuffer::around(&plain), OutBuffer::around_pos(&mut bytes, HEADER));
        zstd.run(&mut input, &mut output)?;
        let unwritten = zstd.flush(&mut output)?;
        assert!(unwritten == 0 && input.pos() == plain.len(), "the buffer has room for the worst case");
        self.room = if starts_run { self.run_bytes } else { room }.saturating_sub(plain.len());
        self.last.number += 1;
        Ok((Record::seal(self.last, starts_run, bytes), parse(self.last, plain)?))
    }
}

fn encoder() -> Result<raw::Encoder<'static>> {
    let mut zstd = raw::Encoder::new(1)?;
    for parameter in [CParameter::WindowLog(WINDOW_LOG), CParameter::HashLog(15), CParameter::MinMatch(5)] {
        zstd.set_parameter(parameter)?;
    }
    Ok(zstd)
}

/// Turns one stream's records back into packs.
pub struct Unpacker {
    stream: StreamId,
    zstd: Option<raw::Decoder<'static>>,
    /// The record that continues the open run.
    next: Option<u64>,
    /// The last record that [`Unpacker::follow`] was shown.
    followed: u64,
}

impl Unpacker {
    pub fn new(stream: StreamId) -> Self {
        Self { stream, zstd: None, next: None, followed: 0 }
    }

    /// A new one for `stream`, in the memory of this.
    pub fn turn_to(self, stream: StreamId) -> Self {
        Self { zstd: self.zstd, ..Self::new(stream) }
    }

    /// Whether it has seen all of the run before `record`.
    fn can_unpack(&self, record: &Record) -> bool {
        record.starts_run() || self.next == Some(record.number)
    }

    /// The first record that [`Unpacker::follow`] has not been shown.
    pub fn unfollowed(&self) -> u64 {
        self.followed + 1
    }

    /// Unpacks a record of the end of a log once, unless the start of its run went by unseen.
    pub fn follow(&mut self, record: &Record) -> Option<Arc<Pack>> {
        let is_new = record.number > self.followed;
        self.followed = self.followed.max(record.number);
        is_new.then(|| self.unpack(record).ok())?
    }

    pub fn unpack(&mut self, record: &Record) -> Result<Arc<Pack>> {
        let position = Position { stream: self.stream, number: record.number };
        if !self.can_unpack(record) {
            fail!(Corrupt, "{position:?} continues a run whose start is missing");
        }
        self.next = None;
        let zstd = match &mut self.zstd {
            Some(zstd) => zstd,
            unmade => unmade.insert(raw::Decoder::new()?),
        };
        if record.starts_run() {
            zstd.reinit()?;
            zstd.set_parameter(DParameter::WindowLogMax(WINDOW_LOG))?;
        }
        let (mut input, mut plain) = (InBuffer::around(record.payload()), Vec::new());
        while input.pos() < input.src.len() || plain.len() == plain.capacity() {
            let done = plain.len();
            if done > PACK_BYTES {
                fail!(Corrupt, "{position:?} is larger than any pack");
            }
            plain.reserve(input.src.len() * 3 + 64);
            zstd.run(&mut input, &mut OutBuffer::around_pos(&mut plain, done))?;
        }
        self.next = record.number.checked_add(1);
        plain.shrink_to_fit();
        parse(position, plain)
    }
}

/// The operations share the one buffer.
fn parse(position: Position, plain: Vec<u8>) -> Result<Arc<Pack>> {
    let plain = Bytes::from(plain);
    let ((rests_on, ops), rest) = codec::take::<(Cut, Vec<&[u8]>)>(&plain)?;
    let time = (!rest.is_empty()).then(|| codec::decode(rest)).transpose()?;
    Ok(Arc::new(Pack {
        position,
        rests_on,
        time,
        ops: ops.into_iter().map(|op| plain.slice_ref(op)).collect(),
    }))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_changed_payload_under_a_good_checksum_never_panics_or_hangs() {
        let (mut rng, stream, mut refused) = (StdRng::seed_from_u64(1), StreamId(1), 0);
        let ops = [
            Bytes::from("let x = 1;\n".repeat(40)),
            Bytes::from_iter((0..200).map(|_| rng.gen_range(0..16))),
        ];
        let (record, pack) =
            Packer::after(Position { stream, number: 0 }, 1).pack(&Cut::default(), &ops, None).unwrap();
        let mut unpacker = Unpacker::new(stream);
        for _ in 0..20_000 {
            let mut bytes = record.bytes.to_vec();
            let at = rng.gen_range(HEADER..bytes.len());
            bytes[at] = rng.r#gen();
            bytes.resize(if rng.r#gen() { bytes.len() } else { rng.gen_range(HEADER..2 * bytes.len()) }, 0);
            refused += usize::from(unpacker.unpack(&Record::seal(pack.position, true, bytes)).is_err());
        }
        assert!(refused > 5000);
        assert_eq!(unpacker.unpack(&record).unwrap(), pack);
    }
}
