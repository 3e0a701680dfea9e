//! Brings each claim's listings and steps to the files that it lists, and checks who signed them.
//!
//! A step names only its claim, and a listing only an operation. So steps are first grouped with their claim, and
//! what the claim lists then with the operation that has those edits.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ogv_core::{
    Age, Body, Claimant, EditId, FileId, Listing, OpId, Patch, Result, Signed, Step, TrackKind, codec,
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
        /// Each with the listing as it was signed, if that may be of new files which the claim adopts.
        lists: Vec<(Listing, Option<Listing>)>,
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
    /// With each edit's file, and whether it is on each of the tracks.
    Itself(Claimant, Vec<(FileId, [bool; 2])>),
    Listed {
        claim: OpId,
        author: OpId,
        age: Age,
        edits: Range<u32>,
        steps: BTreeSet<Step>,
        adopted: Option<Listing>,
    },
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
            // A change must have the right to what it lists, though only its attempts put that anywhere.
            let is_change = claim.driver.kind() == ogv_core::ClaimKind::Change;
            let lists = claim.lists.iter().copied().chain(first).chain([own]);
            let lists = lists
                .map(|it| {
                    (
                        if is_change { Listing { count: 0, ..it } } else { it },
                        op.may_adopt_from(it.op).then_some(it),
                    )
                })
                .collect();
            let itself = OfClaim::Itself { claimant: op.claimant(), age: claim.age(op.stamp, *id), lists };
            self.claims.push(&id.0, &codec::encode(&itself))?;
        }
        if op.is_claimed() {
            let edits = (0..).zip(op.edits()).map(|(index, edit)| {
                (edit.file(EditId { op: *id, index }), TrackKind::BOTH.map(|track| edit.is_on(track)))
            });
            self.edits.push(&id.0, &codec::encode(&OfEdits::Itself(op.claimant(), edits.collect())))?;
        }
        Ok(())
    }

    /// Call this once every operation has been pushed.
    pub fn reach_files(self, authors: &Authors, files: &Files, turn: Turn) -> Result<()> {
        let Self { claims, edits } = self;
        claims.fold(|(), claim, said| gather_steps(OpId(*claim), said, authors, &edits), |(), ()| ())?;
        let tell = |(): &mut (), op: &Key, said: Values| {
            tell_files(OpId(*op), said, authors, |file, patch| files.push(turn, file, false, &patch))
        };
        edits.fold(tell, |(), ()| ())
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
    lists.into_iter().try_for_each(|(Listing { op, start, count }, adopted)| {
        let listed = OfEdits::Listed {
            claim,
            author: claimant.author,
            age,
            edits: start..start + count,
            steps: steps.clone(),
            adopted,
        };
        edits.push(&op.0, &codec::encode(&listed))
    })
}

/// The operation itself was pushed before any claim's listing of it.
fn tell_files(
    op: OpId,
    said: Values,
    authors: &Authors,
    tell: impl Fn(FileId, Patch) -> Result<()>,
) -> Result<()> {
    let (mut claimant, mut files) = (UNCLAIMED, Vec::new());
    for each in said {
        let (claim, author, age, edits, steps, adopted) = match codec::decode(&each?)? {
            OfEdits::Listed { claim, author, age, edits, steps, adopted } => {
                (claim, author, age, edits, steps, adopted)
            }
            OfEdits::Itself(its_claimant, its_files) => {
                (claimant, files) = (its_claimant, its_files);
                continue;
            }
        };
        let creates =
            |index: u32| files.get(index as usize).is_some_and(|(file, _)| file.0 == EditId { op, index });
        if !adopted.is_some_and(|it| (it.start..it.start + it.count).all(creates)) {
            authors.grant(author, claim)?.0.permits_listing(author, &claimant).map_err(about(claim))?;
        }
        let mut listed = BTreeMap::<FileId, Vec<(TrackKind, EditId)>>::new();
        for (index, (file, is_on)) in edits.map_while(|index| Some((index, files.get(index as usize)?))) {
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
