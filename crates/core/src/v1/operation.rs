//! Operations of format 1.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::edit::{Form, ParentRef, Recast, decoding, each, encoding};
use crate::signed::{check_canonical, check_items};
use crate::{
    Blob, Cut, EditId, Entry, Format, Hash, Level, OpId, PublicKey, Result, Span, Tag, Terms, Unsigned,
    codec, count_lines, fail,
};

#[derive(Serialize, Deserialize)]
struct Operation<'a, T> {
    repository: OpId,
    author: OpId,
    vouched: Cow<'a, Option<String>>,
    parents: Cow<'a, [OpId]>,
    stamp: u64,
    message: Cow<'a, str>,
    labels: Cow<'a, BTreeMap<String, String>>,
    body: Body<T>,
}

#[derive(Serialize, Deserialize)]
enum Body<T> {
    Genesis { policy: u32, nonce: u64, admin: Grant },
    Grant(Grant),
    Revoke(PublicKey),
    Tag(Tag),
    Chunk(T),
    Edits(Vec<Edit<T>>),
    Staged(Vec<Edit<T>>),
    Publish(Vec<OpId>),
}

#[derive(Serialize, Deserialize)]
struct Grant {
    key: PublicKey,
    name: String,
    kind: Kind,
    admin: bool,
    vouch: bool,
}

#[derive(Serialize, Deserialize)]
enum Kind {
    Person,
    Agent,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Edit<T = Bytes> {
    Create { entry: Entry, content: Option<Piece<T>> },
    Content { file: ParentRef, hunks: Vec<Hunk<T>>, settles: Vec<ParentRef>, keeps: Vec<ParentRef> },
    Name { file: ParentRef, change: Option<Rename>, settles: Vec<ParentRef>, keeps: Vec<ParentRef> },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hunk<T> {
    spends: Vec<Span<ParentRef>>,
    lines: Vec<Piece<T>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Piece<T> {
    Text(T),
    Copy(Span<ParentRef>),
    Blob(Blob),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Rename {
    spends: ParentRef,
    entry: Option<Entry>,
    seen: Vec<ParentRef>,
}

pub(crate) fn encode(op: &crate::Operation) -> Result<Unsigned> {
    let bytes = codec::encode(&(Format::One as u8, Operation::of(op, &mut encoding(&op.parents))?));
    Ok(Unsigned { id: id_of(op)?, bytes })
}

/// Takes what stands between the format and the signature.
pub(crate) fn decode(fields: &[u8]) -> Result<(OpId, crate::Operation)> {
    let encoded: Operation<Bytes> = codec::decode(fields)?;
    if let Body::Edits(edits) | Body::Staged(edits) = &encoded.body {
        check_items(edits.iter().map(Edit::items).sum())?;
    }
    check_canonical(&encoded, fields)?;
    if !encoded.parents.is_sorted_by(|a, b| a < b) {
        fail!(NotCanonical, "parents must be ascending, without repeats and without the author's grant");
    }
    let op = encoded.into_model()?;
    Ok((id_of(&op)?, op))
}

/// Text enters the id as its count of lines and its hash.
fn id_of(op: &crate::Operation) -> Result<OpId> {
    let refer = |edit: &EditId| ParentRef::to(edit, &op.parents);
    let sealed = Operation::of(op, &mut Recast(refer, |text: &Bytes| (count_lines(text), Hash::of(text))))?;
    Ok(OpId(Hash::of(&codec::encode(&(Format::One as u8, sealed))).0))
}

fn too_new<T>(what: &str) -> Result<T> {
    fail!(UnsupportedVersion, "operation format 1 has no {what}"; "ask an admin to raise the feature level")
}

impl<'a, T> Operation<'a, T> {
    fn of(
        op: &'a crate::Operation,
        form: &mut impl Form<EditId, Bytes, Ref = ParentRef, Text = T>,
    ) -> Result<Self> {
        use crate::Body as Model;
        if !op.rests_on.is_empty() {
            return too_new("cut to rest on");
        }
        let body = match &op.body {
            &Model::Genesis { policy, nonce, ref admin, level: Level::FORMAT_1 } => {
                Body::Genesis { policy, nonce, admin: Grant::of(admin)? }
            }
            Model::Grant(grant) => Body::Grant(Grant::of(grant)?),
            Model::Revoke(key) => Body::Revoke(*key),
            Model::Tag(tag) => Body::Tag(tag.clone()),
            Model::Chunk(bytes) => Body::Chunk(form.text(bytes)),
            Model::Edits(edits) => Body::Edits(each(edits, |edit| Edit::of(edit, form))?),
            Model::Staged(edits) => Body::Staged(each(edits, |edit| Edit::of(edit, form))?),
            Model::Publish(parts) => Body::Publish(parts.clone()),
            _ => return too_new("such kind of operation"),
        };
        Ok(Self {
            repository: op.repository,
            author: op.author,
            vouched: Cow::Borrowed(&op.vouched),
            parents: Cow::Borrowed(&op.parents),
            stamp: op.stamp,
            message: Cow::Borrowed(&op.message),
            labels: op.all_labels(),
            body,
        })
    }
}

impl Operation<'_, Bytes> {
    fn into_model(self) -> Result<crate::Operation> {
        use crate::Body as Model;
        let edits = |edits: &[Edit]| each(edits, |edit| edit.to_model(&self.parents));
        let body = match self.body {
            Body::Genesis { policy, nonce, admin } => {
                Model::Genesis { policy, nonce, admin: admin.into_model(), level: Level::FORMAT_1 }
            }
            Body::Grant(grant) => Model::Grant(grant.into_model()),
            Body::Revoke(key) => Model::Revoke(key),
            Body::Tag(tag) => Model::Tag(tag),
            Body::Chunk(bytes) => Model::Chunk(bytes),
            Body::Edits(list) => Model::Edits(edits(&list)?),
            Body::Staged(list) => Model::Staged(edits(&list)?),
            Body::Publish(parts) => Model::Publish(parts),
        };
        let mut labels = self.labels.into_owned();
        Ok(crate::Operation {
            format: Format::One,
            repository: self.repository,
            author: self.author,
            vouched: self.vouched.into_owned(),
            parents: self.parents.into_owned(),
            rests_on: Cut::default(),
            stamp: self.stamp,
            message: self.message.into_owned(),
            nonce: labels.remove(crate::NONCE_LABEL),
            labels,
            body,
        })
    }
}

impl Grant {
    fn of(grant: &crate::Grant) -> Result<Self> {
        let kind = match grant.kind {
            crate::Kind::Person => Kind::Person,
            crate::Kind::Agent => Kind::Agent,
            crate::Kind::Node => return too_new("keys for nodes"),
        };
        Ok(Self { key: grant.key, name: grant.name.clone(), kind, admin: grant.admin, vouch: grant.vouch })
    }

    fn into_model(self) -> crate::Grant {
        let kind = match self.kind {
            Kind::Person => crate::Kind::Person,
            Kind::Agent => crate::Kind::Agent,
        };
        crate::Grant { key: self.key, name: self.name, kind, admin: self.admin, vouch: self.vouch }
    }
}

impl<T> Edit<T> {
    pub(crate) fn of(
        edit: &crate::Edit,
        form: &mut impl Form<EditId, Bytes, Ref = ParentRef, Text = T>,
    ) -> Result<Self> {
        if *edit.terms() != Terms::default() {
            return too_new("edits that wait, name their depth or credit lines");
        }
        Ok(match edit {
            crate::Edit::Create { entry, content, .. } => Edit::Create {
                entry: entry.clone(),
                content: content.as_ref().map(|piece| Piece::of(piece, form)).transpose()?,
            },
            crate::Edit::Content { file, hunks, settles, keeps, .. } => Edit::Content {
                file: form.refer(file)?,
                hunks: each(hunks, |hunk| {
                    let spends = each(&hunk.spends, |span| span.convert(form))?;
                    Ok(Hunk { spends, lines: each(&hunk.lines, |piece| Piece::of(piece, form))? })
                })?,
                settles: form.refer_all(settles)?,
                keeps: form.refer_all(keeps)?,
            },
            crate::Edit::Name { file, change, settles, keeps, .. } => Edit::Name {
                file: form.refer(file)?,
                change: match change {
                    Some(change) if !change.seen_short.is_empty() => return too_new("short ids"),
                    Some(crate::Rename { spends, entry, seen, .. }) => Some(Rename {
                        spends: form.refer(spends)?,
                        entry: entry.clone(),
                        seen: form.refer_all(seen)?,
                    }),
                    None => None,
                },
                settles: form.refer_all(settles)?,
                keeps: form.refer_all(keeps)?,
            },
        })
    }
}

impl Edit {
    fn items(&self) -> usize {
        let hunks = if let Edit::Content { hunks, .. } = self { &hunks[..] } else { &[] };
        1 + hunks.iter().map(|hunk| 1 + hunk.spends.len() + hunk.lines.len()).sum::<usize>()
    }

    pub(crate) fn to_model(&self, parents: &[OpId]) -> Result<crate::Edit> {
        let (form, terms) = (&mut decoding(parents), Terms::default());
        Ok(match self {
            Edit::Create { entry, content } => crate::Edit::Create {
                entry: entry.clone(),
                content: content.as_ref().map(|piece| piece.to_model(form)).transpose()?,
                terms,
            },
            Edit::Content { file, hunks, settles, keeps } => crate::Edit::Content {
                file: form.refer(file)?,
                hunks: each(hunks, |hunk| {
                    let spends = each(&hunk.spends, |span| span.convert(form))?;
                    Ok(crate::Hunk { spends, lines: each(&hunk.lines, |piece| piece.to_model(form))? })
                })?,
                settles: form.refer_all(settles)?,
                keeps: form.refer_all(keeps)?,
                terms,
            },
            Edit::Name { file, change, settles, keeps } => crate::Edit::Name {
                file: form.refer(file)?,
                change: match change {
                    Some(Rename { spends, entry, seen }) => Some(crate::Rename {
                        spends: form.refer(spends)?,
                        entry: entry.clone(),
                        seen: form.refer_all(seen)?,
                        seen_short: Vec::new(),
                    }),
                    None => None,
                },
                settles: form.refer_all(settles)?,
                keeps: form.refer_all(keeps)?,
                terms,
            },
        })
    }
}

impl<T> Piece<T> {
    fn of(
        piece: &crate::Piece,
        form: &mut impl Form<EditId, Bytes, Ref = ParentRef, Text = T>,
    ) -> Result<Self> {
        Ok(match piece {
            crate::Piece::Text(text) => Piece::Text(form.text(text)),
            crate::Piece::Copy(span) => Piece::Copy(span.convert(form)?),
            crate::Piece::Blob(blob) => Piece::Blob(blob.clone()),
        })
    }
}

impl Piece<Bytes> {
    fn to_model(&self, form: &mut impl Form<ParentRef, Bytes, Ref = EditId>) -> Result<crate::Piece> {
        Ok(match self {
            Piece::Text(text) => crate::Piece::Text(text.clone()),
            Piece::Copy(span) => crate::Piece::Copy(span.convert(form)?),
            Piece::Blob(blob) => crate::Piece::Blob(blob.clone()),
        })
    }
}
