//! Who wrote each line, by name.

use std::ops::Range;

use ogv_core::api::{Author, Target};
use ogv_core::{FileView, Result, Source, Token, Wanted, split_lines};

use crate::{Authors, Snapshot};

/// A file with the author of each line, from [`Snapshot::blame`].
#[derive(Clone, Debug)]
pub struct Blame {
    /// The file, with the lines that were asked for.
    pub view: FileView,
    /// The grants of those who wrote them.
    pub authors: Authors,
    /// The cut that was read.
    pub token: Token,
}

/// One line, and who wrote it.
#[derive(Clone, Copy, Debug)]
pub struct BlameLine<'a> {
    /// Counted from 0.
    pub number: u32,
    /// With its line ending. Empty for a blob, which counts as one line.
    pub text: &'a [u8],
    /// The vouched name if there is one, or else the signer's.
    pub name: &'a str,
    /// The edit that first wrote it.
    pub source: &'a Source,
    /// The grant of the key that signed that edit.
    pub signer: &'a Author,
}

impl Blame {
    /// Each line, in order.
    pub fn lines(&self) -> impl Iterator<Item = BlameLine<'_>> {
        let texts = split_lines(&self.view.lines.text).chain([&[][..]]);
        let lines = self.view.authors(&self.view.lines).zip(texts).zip(self.view.first_line..);
        lines.map(|((source, text), number)| {
            let (name, signer) = (self.authors.name(source), self.authors.get(source.author));
            BlameLine { number, text, name, source, signer }
        })
    }
}

impl Snapshot {
    /// `lines` is counted from 0, and `None` is the whole file.
    #[ogv_core::boxed]
    pub async fn blame(&self, target: Target, lines: Option<Range<u32>>) -> Result<Blame> {
        let (view, token) = self.read_with_token(target, Wanted { lines, ..Wanted::default() }).await?;
        Ok(Blame { token, authors: self.authors_of(&view).await?, view })
    }
}
