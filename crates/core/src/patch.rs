//! What one operation does to one file: the unit that views store and reduction takes.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, de::Error as _, ser::Error as _};

use crate::edit::{ParentRef, decoding, each, encoding};
use crate::{Age, Body, Edit, EditId, FileId, Format, OpId, Signed, Step, Terms, TrackKind, codec, v1};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Patch {
    pub op: OpId,
    pub author: OpId,
    pub vouched: Option<String>,
    pub stamp: u64,
    /// A `Listing` or a `Step` counts as format 2, whatever its operation's is.
    pub format: Format,
    pub role: Role,
    /// The parents that can lend its edits depth, ascending. In format 1 that is all of them, unless this creates
    /// the file. In later formats it is those that the operation's edits of this file name.
    pub parents: Vec<OpId>,
    /// Each with its index in the operation, ascending.
    pub edits: Vec<(u32, Edit)>,
}

/// What a patch is to its file. A `Listing`, a `Step` and a `Hold` have no edits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Its edits are unclaimed.
    Edits,
    /// Its edits are claimed, and it does not list them.
    Part,
    /// Its operation is a claim of this age, and lists its edits.
    Claim(Age),
    /// Its operation is a claim of this age, which lists these edits of other operations.
    Listing(Age, Vec<(TrackKind, EditId)>),
    /// Its operation is a claim that lists these edits, its own included, and has been given this step.
    Step(Step, Vec<(TrackKind, EditId)>),
    /// These edits wait.
    Hold(Vec<(TrackKind, EditId)>),
    /// A `Part` and its `Listing` in one: its operation is a change, and this attempt, of this age, lists all its edits.
    Attempted(Age, OpId),
}

impl Signed {
    /// What its own edits and holds do to each file. What a claim lists of other operations, and what a step does,
    /// takes those operations too: see [`Patch::listing`] and [`Patch::step`].
    pub fn patches(&self) -> BTreeMap<FileId, Patch> {
        self.patches_of(self.op.edits().to_vec()).into_iter().collect()
    }

    /// The same, by ascending file. It moves the edits, and so leaves the operation without them.
    pub fn take_patches(&mut self) -> Vec<(FileId, Patch)> {
        let edits = match &mut self.op.body {
            Body::Edits(edits) | Body::Staged(edits) | Body::Part(edits) => std::mem::take(edits),
            Body::Claim(claim) => std::mem::take(&mut claim.edits),
            other => other.edits().to_vec(),
        };
        self.patches_of(edits)
    }

    fn patches_of(&self, edits: Vec<Edit>) -> Vec<(FileId, Patch)> {
        let role = match &self.op.body {
            Body::Hold(held) => return self.holds(held).into_iter().collect(),
            Body::Part(_) => Role::Part,
            Body::Claim(claim) if claim.driver.kind() == crate::ClaimKind::Change => Role::Part,
            Body::Claim(claim) => Role::Claim(claim.age(self.op.stamp, self.id)),
            _ => Role::Edits,
        };
        let file_of = |(index, edit): &(u32, Edit)| edit.file(EditId { op: self.id, index: *index });
        let (mut edits, mut patches) = (Vec::from_iter((0..).zip(edits)), Vec::with_capacity(1));
        edits.sort_by_cached_key(file_of);
        while let Some(file) = edits.last().map(file_of) {
            let own = match edits.iter().rposition(|other| file_of(other) != file) {
                Some(before) => edits.split_off(before + 1),
                None => std::mem::take(&mut edits),
            };
            let mut parents = Vec::new();
            if self.op.format != Format::One {
                own.iter().for_each(|(_, edit)| edit.each_named(|it| parents.push(it.op)));
                parents.sort_unstable();
                parents.dedup();
            } else if !matches!(own[0].1, Edit::Create { .. }) {
                parents.clone_from(&self.op.parents);
            }
            patches.push((file, Patch { parents, edits: own, ..self.patch(role.clone()) }));
        }
        patches.reverse();
        patches
    }

    /// Of a claim, its change's age.
    pub fn age(&self) -> Option<Age> {
        Some(self.op.claim()?.age(self.op.stamp, self.id))
    }

    /// The role in which the patches of this change can stand for those of `attempt` too, if that lists them whole.
    pub fn attempted_by(&self, attempt: &Signed) -> Option<Role> {
        let is_whole =
            |it: &crate::Listing| (it.op, it.start, it.count as usize) == (self.id, 0, self.op.edits().len());
        let is_own =
            self.op.claim_kind()? == crate::ClaimKind::Change && attempt.op.attempt()?.change == self.id;
        (is_own && attempt.op.claim()?.lists.iter().any(is_whole))
            .then_some(Role::Attempted(attempt.age()?, attempt.id))
    }

    /// Of a claim, the edits that it lists in each file, its own included. `find` gives its parents.
    pub fn listed<'a>(
        &self,
        find: impl Fn(OpId) -> Option<&'a Signed>,
    ) -> BTreeMap<FileId, Vec<(TrackKind, EditId)>> {
        let mut listed = BTreeMap::<_, Vec<_>>::new();
        let Some(claim) = self.op.claim().filter(|it| it.driver.kind() != crate::ClaimKind::Change) else {
            return listed;
        };
        let mut list = |signed: &Signed, start: u32, count: usize| {
            for (index, edit) in
                (start..=u32::MAX).zip(signed.op.edits().iter().skip(start as usize).take(count))
            {
                let id = EditId { op: signed.id, index };
                let tracks = TrackKind::BOTH.into_iter().filter(|&track| edit.is_on(track));
                listed.entry(edit.file(id)).or_default().extend(tracks.map(|track| (track, id)));
            }
        };
        list(self, 0, claim.edits.len());
        for listing in &claim.lists {
            if let Some(part) = find(listing.op).filter(|part| part.op.is_claimed()) {
                list(part, listing.start, listing.count as usize);
            }
        }
        listed
    }

    fn holds(&self, held: &[crate::Held]) -> BTreeMap<FileId, Patch> {
        let of_file = |held: &[crate::Held]| {
            let edits = held.iter().flat_map(|it| {
                let tracks =
                    TrackKind::BOTH.into_iter().filter(|&track| track == it.track || it.edit == it.file.0);
                tracks.map(|track| (track, it.edit))
            });
            (held[0].file, self.patch(Role::Hold(edits.collect())))
        };
        held.chunk_by(|a, b| a.file == b.file).map(of_file).collect()
    }

    fn patch(&self, role: Role) -> Patch {
        let crate::Operation { author, stamp, format, .. } = self.op;
        Patch { author, vouched: self.op.vouched.clone(), stamp, format, ..Patch::bare(self.id, role) }
    }
}

impl Patch {
    fn bare(op: OpId, role: Role) -> Self {
        let (author, vouched, stamp, parents, edits) = Default::default();
        Self { op, author, vouched, stamp, format: Format::Two, role, parents, edits }
    }

    /// Tells a file that `claim` lists these of its edits, which are in other operations. A `Create` is on both tracks.
    pub fn listing(claim: OpId, age: Age, edits: Vec<(TrackKind, EditId)>) -> Self {
        Self::bare(claim, Role::Listing(age, edits))
    }

    /// The listing that an [`Attempted`](Role::Attempted) patch has in it.
    pub fn own_listing(&self) -> Option<Self> {
        let Role::Attempted(age, attempt) = self.role else { return None };
        Some(Self::listing(attempt, age, self.edits_on_tracks().collect()))
    }

    /// Tells a file of a step of `claim`, which lists these of its edits: the claim's own, and those of its listing.
    pub fn step(claim: OpId, step: Step, edits: Vec<(TrackKind, EditId)>) -> Self {
        Self::bare(claim, Role::Step(step, edits))
    }

    /// Its own edits, each once for each track that it is on.
    pub fn edits_on_tracks(&self) -> impl Iterator<Item = (TrackKind, EditId)> {
        self.edits.iter().flat_map(|(index, edit)| {
            let tracks = TrackKind::BOTH.into_iter().filter(|&track| edit.is_on(track));
            tracks.map(|track| (track, EditId { op: self.op, index: *index }))
        })
    }

    /// Whether its edits enter the tree only when a claim is published.
    pub fn is_claimed(&self) -> bool {
        matches!(self.role, Role::Part | Role::Claim(_) | Role::Attempted(..))
    }

    pub fn touches(&self, track: TrackKind) -> bool {
        match &self.role {
            Role::Edits | Role::Part | Role::Claim(_) | Role::Attempted(..) => {
                self.edits.iter().any(|(_, edit)| edit.is_on(track))
            }
            Role::Listing(..) | Role::Step(..) | Role::Hold(_) => self.marked(track).next().is_some(),
        }
    }

    /// The edits on this track that it lists, holds or gives a step, without holding them itself.
    pub fn marked(&self, track: TrackKind) -> impl Iterator<Item = EditId> {
        let edits = match &self.role {
            Role::Edits | Role::Part | Role::Claim(_) | Role::Attempted(..) => &[][..],
            Role::Listing(_, edits) | Role::Step(_, edits) | Role::Hold(edits) => edits,
        };
        edits.iter().filter(move |(on, _)| *on == track).map(|(_, edit)| *edit)
    }

    /// The part that the name track needs, with no text but a note's.
    pub fn names_only(&self) -> Patch {
        let edits = self.edits.iter().filter_map(|(index, edit)| match edit {
            Edit::Create { entry, content, terms } => {
                let bare =
                    || Terms { manner: terms.manner, passes: terms.passes.clone(), ..Terms::default() };
                let terms = edit.held_again().map_or_else(bare, |_| terms.clone());
                let content = content.as_ref().filter(|_| entry.is_note()).cloned();
                Some((*index, Edit::Create { entry: entry.clone(), content, terms }))
            }
            Edit::Name { .. } => Some((*index, edit.clone())),
            Edit::Content { .. } => None,
        });
        let creates =
            matches!(&self.edits[..], [(_, edit @ Edit::Create { .. })] if edit.held_again().is_none());
        Patch {
            vouched: self.vouched.clone(),
            role: self.role.clone(),
            parents: if creates { Vec::new() } else { self.parents.clone() },
            edits: edits.collect(),
            ..*self
        }
    }
}

/// What stands between a patch's author and its edits. The first two are format 1, as the first release encoded it.
#[derive(Serialize, Deserialize)]
enum Head<'a> {
    Own(u64, Cow<'a, [OpId]>),
    Vouched(Cow<'a, str>, u64, Cow<'a, [OpId]>),
    /// With no role, it is a claim's first attempt, whose age would repeat its stamp and id.
    Two(Cow<'a, Option<String>>, u64, Cow<'a, [OpId]>, Option<Cow<'a, Role>>),
    /// An edit with no operation is the claim's own.
    Step(Step, Vec<(TrackKind, Option<OpId>, u32)>),
    /// As `Two`.
    Three(Cow<'a, Option<String>>, u64, Cow<'a, [OpId]>, Option<Cow<'a, Role>>),
}

impl Patch {
    /// Its edits alone, which compress far better than the hashes around them.
    pub fn encode_edits(&self) -> Vec<u8> {
        let form = &mut encoding(&self.parents);
        let edits = each(&self.edits, |(index, edit)| Ok((*index, edit.convert(form)?)));
        let edits = edits.expect("a patch's edits name only its parents");
        codec::append(&edits, Vec::with_capacity(codec::size(&edits) + 1))
    }

    /// The same with the edits that [`Patch::encode_edits`] gave.
    pub fn with_edits(self, encoded: &[u8]) -> crate::Result<Patch> {
        let edits: Vec<(u32, Edit<ParentRef>)> = codec::decode(encoded)?;
        let edits = each(&edits, |(index, edit)| Ok((*index, edit.convert(&mut decoding(&self.parents))?)))?;
        Ok(Patch { edits, ..self })
    }
}

impl Serialize for Patch {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let (form, parents) = (&mut encoding(&self.parents), Cow::Borrowed(&self.parents[..]));
        if self.format == Format::One {
            let edits = each(&self.edits, |(index, edit)| Ok((*index, v1::Edit::of(edit, form)?)));
            let head = match &self.vouched {
                None => Head::Own(self.stamp, parents),
                Some(name) => Head::Vouched(name.into(), self.stamp, parents),
            };
            return (self.op, self.author, head, edits.map_err(S::Error::custom)?).serialize(out);
        }
        let edits = each(&self.edits, |(index, edit)| Ok((*index, edit.convert(form)?)));
        let is_first = self.role == Role::Claim(Age { stamp: self.stamp, first: self.op });
        let role = (!is_first).then_some(Cow::Borrowed(&self.role));
        let head = match &self.role {
            Role::Step(step, listed) => {
                let short = |&(track, EditId { op, index })| (track, (op != self.op).then_some(op), index);
                Head::Step(*step, listed.iter().map(short).collect())
            }
            _ if self.format == Format::Three => {
                Head::Three(Cow::Borrowed(&self.vouched), self.stamp, parents, role)
            }
            _ => Head::Two(Cow::Borrowed(&self.vouched), self.stamp, parents, role),
        };
        (self.op, self.author, head, edits.map_err(S::Error::custom)?).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Patch {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(4, PatchVisitor)
    }
}

struct PatchVisitor;

impl<'de> serde::de::Visitor<'de> for PatchVisitor {
    type Value = Patch;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("a patch")
    }

    fn visit_seq<A: serde::de::SeqAccess<'de>>(self, mut fields: A) -> Result<Patch, A::Error> {
        fn next<'de, T: Deserialize<'de>, A: serde::de::SeqAccess<'de>>(
            fields: &mut A,
        ) -> Result<T, A::Error> {
            fields.next_element()?.ok_or_else(|| A::Error::custom("a patch is cut short"))
        }
        let (op, author) = (next(&mut fields)?, next(&mut fields)?);
        let head = next(&mut fields)?;
        let newer = if matches!(head, Head::Three(..)) { Format::Three } else { Format::Two };
        let (format, vouched, stamp, parents, role) = match head {
            Head::Own(stamp, parents) => (Format::One, None, stamp, parents, Role::Edits),
            Head::Vouched(name, stamp, parents) => {
                (Format::One, Some(name.into_owned()), stamp, parents, Role::Edits)
            }
            Head::Two(vouched, stamp, parents, role) | Head::Three(vouched, stamp, parents, role) => {
                let role = role.map_or(Role::Claim(Age { stamp, first: op }), Cow::into_owned);
                (newer, vouched.into_owned(), stamp, parents, role)
            }
            Head::Step(step, listed) => {
                let whole = |(track, other, index): (_, Option<_>, _)| {
                    (track, EditId { op: other.unwrap_or(op), index })
                };
                (
                    Format::Two,
                    None,
                    0,
                    Cow::default(),
                    Role::Step(step, listed.into_iter().map(whole).collect()),
                )
            }
        };
        if !parents.is_sorted_by(|a, b| a < b) {
            return Err(A::Error::custom("a patch's parents ascend"));
        }
        let edits = if format == Format::One {
            let edits: Vec<(u32, v1::Edit)> = next(&mut fields)?;
            each(&edits, |(index, edit)| Ok((*index, edit.to_model(&parents)?)))
        } else {
            let edits: Vec<(u32, Edit<ParentRef>)> = next(&mut fields)?;
            each(&edits, |(index, edit)| Ok((*index, edit.convert(&mut decoding(&parents))?)))
        };
        let edits = edits.map_err(A::Error::custom)?;
        Ok(Patch { op, author, vouched, stamp, format, role, parents: parents.into_owned(), edits })
    }
}
