//! The image of a new file, made without a look at its text.

use alloc::{borrow::Cow, vec};

use bytes::Bytes;
use ogv_core::{Edit, Entry, FileId, Patch, Piece, Receipt, Role, Span, Terms, count_lines};
use serde::{Deserialize, Serialize};

use super::packing::{Margins, Packed, margins_in, pack};
use super::step::{Known, Splice, Step};
use super::{FirstName, Image, MOST_TEXT};
use crate::source_of;
use crate::track::record::{Depth, Ending, ending_of};

/// All that an image needs of a patch that just creates a file with some text, besides the patch's head and that text
/// as it is packed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outset {
    index: u32,
    entry: Entry,
    size: usize,
    lines: u32,
    ending: Ending,
    margins: Margins,
}

impl Outset {
    fn with_text(patch: &Patch) -> Option<(Outset, &Bytes)> {
        let (Role::Edits, [(index, Edit::Create { entry, content: Some(Piece::Text(text)), terms })]) =
            (&patch.role, &patch.edits[..])
        else {
            return None;
        };
        if *terms != Terms::default() || entry.is_note() || !(1..=MOST_TEXT).contains(&(text.len() as u64)) {
            return None;
        }
        let (size, lines, ending) = (text.len(), count_lines(text), ending_of(text));
        Some((Outset { index: *index, entry: entry.clone(), size, lines, ending, margins: (0, 0) }, text))
    }

    /// With the text that goes with it. `None` if the patch does more, or less.
    pub fn of(patch: &Patch) -> Option<(Outset, Cow<'_, [u8]>)> {
        Self::with_text(patch).map(|(outset, text)| (outset, pack(text).bytes))
    }

    /// One that goes with `frame`, which is `plain` as a Zstandard frame with no dictionary. That must hold the text and
    /// little else.
    pub fn for_frame(patch: &Patch, plain: &[u8], frame: &[u8]) -> Option<Outset> {
        let (outset, text) = Self::with_text(patch).filter(|(_, text)| frame.len() < text.len())?;
        Some(Outset { margins: margins_in(plain, text)?, ..outset })
    }

    /// What [`Image::of`] gives for a track that has had only that patch, and what [`FirstName::of`] gives.
    pub fn begin(self, head: &Patch, receipt: Receipt, packed: &[u8]) -> (Image, Option<FirstName>) {
        let Outset { index, entry, size, lines, ending, margins } = self;
        let source = source_of(head, index, receipt);
        let (mut image, name) =
            (Image::empty(FileId(source.edit)), FirstName::new(source.clone(), head.format, entry));
        (image.ending, image.created, image.latest) = (ending, head.stamp, head.stamp);
        image.set_deepest(source.clone(), Depth::of(0, false, &source));
        let [gaps, origins] = [lines + 1, lines].map(|count| vec![Span { edit: 0, start: 0, count }]);
        let (sources, splices) =
            ([Known { source, depth: 0, is_alone: true }], vec![Splice { at: 0, spent: 0, gaps, origins }]);
        let base = Step { sources: Cow::Borrowed(&sources), splices, ..Step::default() };
        image.set_base(&base, Packed { bytes: packed.into(), size, margins }, true);
        (image, name)
    }
}
