//! Brings each claim's listings and steps to the files that it lists, and checks who signed them.
//!
//! A step names only its claim, and a listing only an operation. So steps are first grouped with their claim, and
//! what the claim lists then with the operation that has those edits. Another key's edits are last grouped with the
//! claim again, which must adopt each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ogv_core::{
    Age, Body, ClaimKind, Claimant, Code, EditId, Error, FileId, Listing, OpId, Patch, Result, Signed, Step,
    TrackKind, codec,
};
use serde::{Deserialize, Serialize};

use super::authors::{Authors, about};
use super::files::{Files, Turn};
use super::spill::{Key, Spill, Values};

/// What is said of a claim.
#[derive(Serialize, Deserialize)]
enum OfClaim {
    /// With its first attempt among what it lists, as a listing of no edits, and its own edits too.
    Itself {
        claimant: Claimant,
        age: Age,
        /// Each with whether it may be of new files which the claim adopts.
        lists: Vec<(Listing, bool)>,
    },
    Step {
        op: OpId,
        author: OpId,
        step: Step,
    },
}

/// What is said of a part or a claim, as the operation that has some edits.
#[derive(Serialize, Deserialize)]
enum OfEdits {
    Itself(Claimant, Vec<Outline>),
    Listed {
        claim: OpId,
        author: OpId,
        age: Age,
        edits: Range<u32>,
        steps: BTreeSet<Step>,
        may_adopt: bool,
        /// A change must have the right to what it lists, though only its attempts put that anywhere.
        is_change: bool,
    },
}

/// What a listing needs to know of an edit.
#[derive(Serialize, Deserialize)]
struct Outline {
    file: FileId,
    /// For each of the tracks.
    is_on: [bool; 2],
    adopts: bool,
}

/// What a claim does with a new file that is not its own.
#[derive(Serialize, Deserialize)]
enum Adoption {
    Lists(FileId),
    Adopts(FileId),
}

pub struct Claims {
    claims: Spill,
    edits: Spill,
}

/// Stands for an operation that is neither a part nor a claim.
const UNCLAIMED: Claimant = Claimant { author: OpId([0; 32]), is_claimed: false, driver: None };

impl Claims {
    pub fn new() -> Result<Self> {
        Ok(Self { claims: Spill::new()?, edits: Spill::new()? })
    }

    pub fn push(&self, signed: &Signed) -> Result<()> {
        let Signed { id, op, .. } = signed;
        if let Body::Step { claim, step } = op.body {
            self.claims
                .push(&claim.0, &codec::encode(&OfClaim::Step { op: *id, author: op.author, step }))?;
        }
        if let Some(claim) = op.claim() {
            let own = Listing { op: *id, start: 0, count: claim.edits.len() as u32 };
            let first = claim.first.map(|age| Listing { op: age.first, start: 0, count: 0 });
            let lists = claim.lists.iter().copied().chain(first).chain([own]);
            let lists = lists.map(|it| (it, op.may_adopt_from(it.op))).collect();
            let itself = OfClaim::Itself { claimant: op.claimant(), age: claim.age(op.stamp, *id), lists };
            self.claims.push(&id.0, &codec::encode(&itself))?;
        }
        if op.is_claimed() {
            let edits = (0..).zip(op.edits()).map(|(index, edit)| Outline {
                file: edit.file(EditId { op: *id, index }),
                is_on: TrackKind::BOTH.map(|track| edit.is_on(track)),
                adopts: edit.adopts().is_some(),
            });
            self.edits.push(&id.0, &codec::encode(&OfEdits::Itself(op.claimant(), edits.collect())))?;
        }
        Ok(())
    }

    /// Call this once every operation has been pushed.
    pub fn reach_files(self, authors: &Authors, files: &Files, turn: Turn) -> Result<()> {
        let Self { claims, edits } = self;
        claims.fold(|(), claim, said| gather_steps(OpId(*claim), said, authors, &edits), |(), ()| ())?;
        let adoptions = Spill::new()?;
        let tell = |(): &mut (), op: &Key, said: Values| {
            tell_files(OpId(*op), said, authors, &adoptions, |file, patch| {
                files.push(turn, file, false, &patch)
            })
        };
        edits.fold(tell, |(), ()| ())?;
        adoptions.fold(|(), claim, said| check_adoptions(OpId(*claim), said), |(), ()| ())
    }
}

fn gather_steps(claim: OpId, said: Values, authors: &Authors, edits: &Spill) -> Result<()> {
    let (mut itself, mut signed) = (None, Vec::new());
    for each in said {
        match codec::decode(&each?)? {
            OfClaim::Itself { claimant, age, lists } => itself = Some((claimant, age, lists)),
            OfClaim::Step { op, author, step } => signed.push((op, author, step)),
        }
    }
    let claimant = itself.as_ref().map_or(UNCLAIMED, |(claimant, ..)| *claimant);
    for &(op, author, step) in &signed {
        authors.grant(author, op)?.0.permits_step(author, step, &claimant).map_err(about(op))?;
    }
    let (_, age, lists) = itself.expect("only a claim may have steps");
    let steps =
        BTreeSet::from_iter(signed.into_iter().map(|(.., step)| step).filter(|&step| step != Step::Renew));
    lists.into_iter().try_for_each(|(Listing { op, start, count }, may_adopt)| {
        let listed = OfEdits::Listed {
            claim,
            author: claimant.author,
            age,
            edits: start..start + count,
            steps: steps.clone(),
            may_adopt,
            is_change: claimant.driver == Some(ClaimKind::Change),
        };
        edits.push(&op.0, &codec::encode(&listed))
    })
}

/// The operation itself was pushed before any claim's listing of it.
fn tell_files(
    op: OpId,
    said: Values,
    authors: &Authors,
    adoptions: &Spill,
    tell: impl Fn(FileId, Patch) -> Result<()>,
) -> Result<()> {
    let (mut claimant, mut outlines) = (UNCLAIMED, Vec::new());
    for each in said {
        let (claim, author, age, edits, steps, may_adopt, is_change) = match codec::decode(&each?)? {
            OfEdits::Listed { claim, author, age, edits, steps, may_adopt, is_change } => {
                (claim, author, age, edits, steps, may_adopt, is_change)
            }
            OfEdits::Itself(its_claimant, its_outlines) => {
                (claimant, outlines) = (its_claimant, its_outlines);
                continue;
            }
        };
        let creates =
            |index: u32| outlines.get(index as usize).is_some_and(|it| it.file.0 == EditId { op, index });
        let is_foreign = match authors.grant(author, claim)?.0.permits_listing(author, &claimant) {
            Ok(()) => false,
            Err(_) if may_adopt && claimant.is_claimed && edits.clone().all(creates) => true,
            Err(error) => return Err(about(claim)(error)),
        };
        let mut listed = BTreeMap::<FileId, Vec<(TrackKind, EditId)>>::new();
        for (index, Outline { file, is_on, adopts }) in
            edits.map_while(|index| Some((index, outlines.get(index as usize)?)))
        {
            if is_foreign || *adopts {
                let said = if is_foreign { Adoption::Lists(*file) } else { Adoption::Adopts(*file) };
                adoptions.push(&claim.0, &codec::encode(&said))?;
            }
            if is_change {
                continue;
            }
            let tracks = TrackKind::BOTH.into_iter().zip(is_on).filter(|(_, is_on)| **is_on);
            listed.entry(*file).or_default().extend(tracks.map(|(track, _)| (track, EditId { op, index })));
        }
        for (file, edits) in listed {
            steps.iter().try_for_each(|&step| tell(file, Patch::step(claim, step, edits.clone())))?;
            if claim != op {
                tell(file, Patch::listing(claim, age, edits))?;
            }
        }
    }
    Ok(())
}

fn check_adoptions(claim: OpId, said: Values) -> Result<()> {
    let (mut listed, mut adopted) = (BTreeSet::new(), BTreeSet::new());
    for each in said {
        match codec::decode(&each?)? {
            Adoption::Lists(file) => listed.insert(file),
            Adoption::Adopts(file) => adopted.insert(file),
        };
    }
    let Some(FileId(edit)) = listed.difference(&adopted).next() else { return Ok(()) };
    let why = format!("a key may not claim the edits of another key, such as {edit}, unless it adopts them");
    Err(about(claim)(Error::new(Code::Forbidden, why)))
}
