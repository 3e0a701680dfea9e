//! The text in an update of an image, for a reader who does not care where it goes.

use alloc::{borrow::Cow, vec::Vec};

use ogv_core::{Blob, ImageUpdate, Result};

use super::HASH_BYTES;
use super::step::{ROOM, Step, damaged};

#[derive(Default)]
pub struct Unpacked<'a> {
    /// Every line that the file has gained is in one of these. So may be some that it has lost again.
    pub texts: Vec<Cow<'a, [u8]>>,
    /// The blob of the base, if the update has one.
    pub blob: Option<Blob>,
}

impl<'a> Unpacked<'a> {
    pub fn of(update: &'a ImageUpdate) -> Result<Self> {
        let (mut unpacked, mut room, mut rest) = (Self::default(), ROOM, &update.steps[..]);
        if let Some(base) = &update.base {
            let Step { text, blob, .. } = Step::read(base, &mut room)?.0;
            unpacked = Self { texts: [text].into(), blob };
        }
        while !rest.is_empty() {
            let (step, after) = Step::read(rest, &mut room)?;
            rest = after.get(HASH_BYTES..).ok_or_else(damaged)?;
            unpacked.texts.push(step.text);
        }
        Ok(unpacked)
    }
}
