//! Conflicts as a list sends them. A busy file's list has the same thousand again and again, so a node keeps each encoded.

use std::collections::HashMap;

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
    /// From [`Outline::encode_head`]. It may be [left out](ListedConflict::leave_out_repeats).
    pub head: Bytes,
    /// From [`Outline::encode_conflict`].
    pub conflict: Bytes,
}

type Head = (FileView, Option<Token>);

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
        self.decode_onto(codec::decode(&self.head)?)
    }

    fn decode_onto(&self, (mut view, later): Head) -> Result<(FileView, Option<Token>)> {
        let (mut conflict, sources): (Conflict, Vec<Source>) = codec::decode(&self.conflict)?;
        let (in_head, mut numbers) = (view.sources.len(), Vec::with_capacity(sources.len()));
        view.sources.reserve_exact(sources.len());
        for source in sources {
            let known = view.sources[..in_head].iter().position(|it| it.edit == source.edit);
            numbers.push(known.unwrap_or(view.sources.len()) as SourceIx);
            view.sources.extend(known.is_none().then_some(source));
        }
        renumber(&mut conflict, &numbers)?;
        view.conflicts = vec![conflict];
        Ok((view, later))
    }
}

fn renumber(conflict: &mut Conflict, numbers: &[SourceIx]) -> Result<()> {
    for each in &mut conflict.contenders {
        let settled = each.settles.iter_mut().map(|(source, _)| source);
        for source in settled.chain(&mut each.keeps).chain(&mut each.builds_on).chain([&mut each.source]) {
            let unknown = || Error::new(Code::Malformed, "an outline refers to an edit that it lacks");
            *source = *numbers.get(*source as usize).ok_or_else(unknown)?;
        }
    }
    Ok(())
}

/// Conflicts of one file, one after another, each from [`Outline::encode_conflict`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outlines(pub Bytes);

impl Outlines {
    /// Puts them among the conflicts of their file's view.
    pub fn add_to(&self, view: &mut FileView) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let is_credit = |number: &SourceIx| view.carried.binary_search_by_key(number, |it| it.writer).is_ok();
        let own = (0..).zip(&view.sources).filter(|(number, _)| !is_credit(number));
        let mut known = HashMap::<_, _>::from_iter(own.map(|(number, source)| (source.edit, number)));
        let (mut rest, mut numbers) = (&self.0[..], Vec::new());
        while !rest.is_empty() {
            let (mut conflict, sources): (Conflict, Vec<Source>);
            ((conflict, sources), rest) = codec::take(rest)?;
            numbers.clear();
            numbers.extend(sources.into_iter().map(|source| {
                *known.entry(source.edit).or_insert_with(|| {
                    view.sources.push(source);
                    view.sources.len() as SourceIx - 1
                })
            }));
            renumber(&mut conflict, &numbers)?;
            view.conflicts.push(conflict);
        }
        view.conflicts.sort_by_key(|conflict| conflict.id);
        Ok(())
    }
}

impl ListedConflict {
    /// Empties each head that is the same as the one before, as all are in a list of one file.
    pub fn leave_out_repeats(page: &mut [Self]) {
        let mut last = Bytes::new();
        for Outline { head, .. } in page.iter_mut().flat_map(|it| &mut it.files) {
            if *head == last { *head = Bytes::new() } else { last = head.clone() }
        }
    }

    pub fn decode_all(page: &[Self]) -> Result<Vec<OpenConflict>> {
        let (mut later_heads, mut repeated) = (page.iter().flat_map(|it| &it.files).skip(1), None::<Head>);
        let decode = |&Self { id, files: ref outlines, file_count }: &Self| {
            let (mut files, mut token) = (Vec::with_capacity(outlines.len()), None);
            for outline in outlines {
                let head = repeated.take().map_or_else(|| codec::decode(&outline.head), Ok)?;
                repeated = later_heads.next().filter(|next| next.head.is_empty()).map(|_| head.clone());
                let (view, later) = outline.decode_onto(head)?;
                files.push(view);
                token = token.or(later);
            }
            Ok(OpenConflict { id, files, file_count, token })
        };
        page.iter().map(decode).collect()
    }
}
