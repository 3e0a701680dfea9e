//! Conflicts as a list sends them. A busy file's list has the same thousand again and again, so a node keeps each encoded.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::OpenConflict;
use crate::{Code, Conflict, ConflictId, Error, FileId, FileView, Result, Source, SourceIx, Token, codec};

/// An [`OpenConflict`] on its way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedConflict {
    pub id: ConflictId,
    pub files: Vec<Outline>,
    pub file_count: u32,
}

/// One conflict in one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub file: FileId,
    /// From [`Outline::encode_head`].
    pub head: Bytes,
    /// From [`Outline::encode_conflict`].
    pub conflict: Bytes,
}

impl Outline {
    /// The file with no lines and no conflicts, and the cut that it was read at if that is later than the page's.
    pub fn encode_head(view: &FileView, later: Option<&Token>) -> Bytes {
        codec::encode(&(view, later)).into()
    }

    /// A conflict without sides, and the edits that it refers to.
    pub fn encode_conflict(conflict: &Conflict, sources: &[Source]) -> Bytes {
        codec::encode(&(conflict, sources)).into_boxed_slice().into()
    }

    /// The file with this conflict, and the later cut if there is one.
    pub fn decode(&self) -> Result<(FileView, Option<Token>)> {
        let (mut view, later): (FileView, _) = codec::decode(&self.head)?;
        let (mut conflict, sources): (Conflict, Vec<Source>) = codec::decode(&self.conflict)?;
        let (in_head, mut numbers) = (view.sources.len(), Vec::with_capacity(sources.len()));
        for source in sources {
            let known = view.sources[..in_head].iter().position(|it| it.edit == source.edit);
            numbers.push(known.unwrap_or(view.sources.len()) as SourceIx);
            view.sources.extend(known.is_none().then_some(source));
        }
        for each in &mut conflict.contenders {
            let settled = each.settles.iter_mut().map(|(source, _)| source);
            for source in settled.chain(&mut each.keeps).chain(&mut each.builds_on).chain([&mut each.source])
            {
                let unknown = || Error::new(Code::Malformed, "an outline refers to an edit that it lacks");
                *source = *numbers.get(*source as usize).ok_or_else(unknown)?;
            }
        }
        view.conflicts = vec![conflict];
        Ok((view, later))
    }
}

impl ListedConflict {
    pub fn decode(&self) -> Result<OpenConflict> {
        let (mut files, mut token) = (Vec::with_capacity(self.files.len()), None);
        for outline in &self.files {
            let (view, later) = outline.decode()?;
            files.push(view);
            token = token.or(later);
        }
        Ok(OpenConflict { id: self.id, files, file_count: self.file_count, token })
    }
}
