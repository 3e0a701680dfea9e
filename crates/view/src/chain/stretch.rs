//! The links that follow one checkpoint, replayed once for all who read at cuts among them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use ogv_core::Result;
use parking_lot::Mutex;

use super::{Chain, Chains, Link, Reduced, TrackId};
use crate::timeline::Snapshot;

/// Versions are a link apart for each so many bytes of the track, which each has to copy in part.
const BYTES_PER_STEP: usize = 64 << 10;
const LEAST_STEP: usize = 16;
const MOST_STEP: usize = 256;
/// Each link copies about so many bytes of the version before.
const UNSHARED_PER_LINK: usize = 1 << 10;

#[derive(Default)]
pub struct Stretch {
    replayed: Mutex<Replayed>,
    weight: AtomicUsize,
}

#[derive(Default)]
struct Replayed {
    /// As far as anyone has asked, oldest first.
    links: Vec<Link>,
    /// The first is the checkpoint, and each has `step` more of those links than the one before.
    versions: Vec<Arc<Reduced>>,
    step: usize,
}

impl Stretch {
    pub fn weight(&self) -> usize {
        self.weight.load(Relaxed)
    }
}

impl Chains {
    /// As [`Chains::reduce_at`]. `stretch_of` gives what is kept for the checkpoint at some offset, which this adds to.
    pub fn reduce_in_stretch(
        &self,
        id: TrackId,
        chain: &Chain,
        snapshot: &Snapshot,
        stretch_of: impl FnOnce(u64) -> Arc<Stretch>,
    ) -> Result<Reduced> {
        let (head, tail) = self.head_at(id, chain, snapshot)?;
        let stretch = stretch_of(head.offset);
        // Whoever waits here would only have replayed the same links.
        let mut replayed = stretch.replayed.lock();
        let Replayed { links, versions, step } = &mut *replayed;
        let gain = |bytes| _ = stretch.weight.fetch_add(bytes, Relaxed);
        if versions.is_empty() {
            let first = self.restore(id, &self.saved(id, head, true)?)?;
            *step = (first.track.weight() / BYTES_PER_STEP).clamp(LEAST_STEP, MOST_STEP);
            gain(first.track.weight());
            versions.push(Arc::new(first));
        }
        let through = links.last().map_or(versions[0].progress.through, |last| last.offset);
        for link in self.links_between(id, through, tail, None)? {
            gain(size_of::<Link>() + link.body.len());
            // Its body is a part of a longer read.
            links.push(Link { body: Bytes::copy_from_slice(&link.body), ..link });
        }
        let steps = links.partition_point(|link| link.pack.tick <= snapshot.lower) / *step;
        for some in links.chunks(*step).take(steps).skip(versions.len() - 1) {
            let before = &versions[versions.len() - 1];
            let mut next = Reduced::clone(before);
            self.replay(&mut next, some)?;
            let grown = next.track.weight().saturating_sub(before.track.weight());
            gain(grown + next.track.copy_weight() + some.len() * UNSHARED_PER_LINK);
            versions.push(Arc::new(next));
        }
        let rest = links[steps * *step..].iter().take_while(|link| link.pack.tick <= snapshot.upper);
        let rest = Vec::from_iter(rest.filter(|link| snapshot.cut.contains(link.pack.position)).cloned());
        let start = versions[steps].clone();
        drop(replayed);
        let mut reduced = Arc::unwrap_or_clone(start);
        self.replay(&mut reduced, &rest)?;
        Ok(reduced)
    }
}
