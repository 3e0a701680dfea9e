//! An image as it was at some moment, only to be sent. Those of successive moments share nearly all their bytes.

use alloc::{sync::Arc, vec::Vec};

use bytes::Bytes;
use ogv_core::{ImageUpdate, ImageVersion};

use super::{HASH_BYTES, Image};

#[derive(Clone)]
pub struct Still {
    base: Bytes,
    /// As in the image.
    first_offset: u64,
    after_base: usize,
    version: ImageVersion,
    tail: Arc<Piece>,
}

/// The end of a tail. It has no more pieces than steps, as a fold starts it anew.
struct Piece {
    earlier: Option<Arc<Piece>>,
    start: usize,
    bytes: Bytes,
}

impl Piece {
    fn end(&self) -> usize {
        self.start + self.bytes.len()
    }

    fn from(&self, start: usize) -> Bytes {
        let all = core::iter::successors(Some(self), |piece| piece.earlier.as_deref());
        let pieces = Vec::from_iter(all.take_while(|piece| piece.end() > start));
        let mut bytes = Vec::with_capacity(self.end().saturating_sub(start));
        for piece in pieces.into_iter().rev() {
            bytes.extend_from_slice(&piece.bytes[start.saturating_sub(piece.start)..]);
        }
        bytes.into()
    }
}

impl Image {
    /// It shares what it can with `earlier`, which may be of any image. `None` if the file must be read from its track.
    pub fn still(&self, earlier: Option<&Still>) -> Option<Still> {
        let has_grown_from = |it: &&Still| {
            (it.first_offset, it.base.as_ptr()) == (self.first_offset, self.base.as_ptr())
                && self.steps_after(it.version).is_some()
        };
        let tail =
            match self.can_be_sent().then(|| earlier.filter(has_grown_from).map(|it| it.tail.clone()))? {
                Some(same) if same.end() == self.tail.len() => same,
                earlier => {
                    let start = earlier.as_deref().map_or(0, Piece::end);
                    Arc::new(Piece { earlier, start, bytes: Bytes::copy_from_slice(&self.tail[start..]) })
                }
            };
        let (base, first_offset, after_base) =
            (self.base.clone(), self.first_offset, self.after_base as usize);
        Some(Still { base, first_offset, after_base, version: self.version(), tail })
    }
}

impl Still {
    /// What [`Image::since_within`] gave at that moment.
    pub fn since_within(&self, known: Option<ImageVersion>, most: usize) -> Option<ImageUpdate> {
        let fits = |start: usize| self.tail.end().saturating_sub(start) <= most;
        let after = |known: ImageVersion| {
            let at = usize::try_from(known.offset.checked_sub(self.first_offset)?).ok()?;
            let steps = fits(at.saturating_add(HASH_BYTES)).then(|| self.tail.from(at))?;
            steps.starts_with(&known.hash).then(|| steps.slice(HASH_BYTES..))
        };
        let (base, steps) = match known.and_then(after) {
            Some(steps) => (None, steps),
            None if self.base.len() + self.tail.end() - self.after_base > most => return None,
            None => (Some(self.base.clone()), self.tail.from(self.after_base)),
        };
        Some(ImageUpdate { base, steps, version: self.version })
    }

    /// The bytes that it does not share with `earlier`.
    pub fn weight_beside(&self, earlier: Option<&Still>) -> usize {
        let has_base = earlier.is_some_and(|it| it.base.as_ptr() == self.base.as_ptr());
        self.tail.bytes.len() + if has_base { 0 } else { self.base.len() }
    }
}
