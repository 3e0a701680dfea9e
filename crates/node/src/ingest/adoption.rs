//! A claim may list another key's edits only to adopt the new files of a held change, and must decide all of that change.
//! Otherwise half of it could land under its author's name.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Reading, SetFacts, Target};
use ogv_core::filing::change_id;
use ogv_core::{Age, Edit, EditId, Fate, FileId, OpId, Result, Signed, Wanted, fail};

use crate::ingest::rights::{Context, fetch};
use crate::query::Query;

pub struct AdoptionCheck<'a> {
    pub query: &'a Query,
    pub context: Context<'a>,
}

impl AdoptionCheck<'_> {
    /// `foreign` are the operations of other keys that the claim lists.
    pub async fn of(&self, signed: &Signed, foreign: BTreeSet<OpId>) -> Result<()> {
        let (Some(claim), Some(age)) = (signed.op.claim(), signed.age()) else { return Ok(()) };
        let (mut adopted, mut settled) = (BTreeSet::new(), BTreeSet::new());
        let mut note = |edit: &Edit| {
            adopted.extend(edit.adopts().map(|file| file.0));
            settled.extend(edit.settles().iter().copied());
        };
        signed.op.edits().iter().for_each(&mut note);
        let parts = claim.lists.iter().map(|it| it.op).filter(|op| !foreign.contains(op));
        self.each(parts.collect(), |part| {
            numbered(part).filter(|it| claim.lists(it.0)).for_each(|it| note(it.1))
        })
        .await?;
        let listed = claim.lists.iter().filter(|it| foreign.contains(&it.op));
        let mut listed =
            listed.flat_map(|it| (it.start..it.start + it.count).map(|index| EditId { op: it.op, index }));
        if let Some(edit) = listed.find(|edit| !adopted.contains(edit)) {
            fail!(Forbidden, "a key may not claim the edits of another key, such as {edit}"; "decide their conflict");
        }

        let mut changes = BTreeSet::new();
        for op in foreign {
            match self.claims_of(op).await?.into_values().min() {
                Some(change) if change < age => changes.insert(change),
                _ => {
                    fail!(Forbidden, "the claim adopts a file of {op}, which is in no older change"; "decide its conflict")
                }
            };
        }
        for change in changes {
            let mut edits = self.edits_of(change).await?;
            edits.retain(|edit, _| !settled.contains(edit));
            for (edit, fate) in self.fates(&edits).await? {
                let waits = matches!(fate, Fate::Open(id) | Fate::Pending(id) if id == change_id(change));
                if adopted.contains(&edit) && (fate == Fate::Withdrawn || edits[&edit].0 != edit) {
                    fail!(Forbidden, "the claim adopts {edit}, which is no new file of a held change"; "list the conflicts again");
                } else if waits && !adopted.contains(&edit) {
                    fail!(
                        Forbidden, "the claim takes only part of the held change {}, and leaves its edit {edit}", change.first.short();
                        "look at the conflict, then decide again"
                    );
                }
            }
        }
        Ok(())
    }

    /// The claims that are `op`, list it or go on from it.
    async fn claims_of(&self, op: OpId) -> Result<BTreeMap<OpId, Age>> {
        let own = self.set(op).await?;
        let mut claims = BTreeMap::from_iter(own.age.map(|age| (op, age)));
        for claim in own.claims {
            claims.extend(self.set(claim).await?.age.map(|age| (claim, age)));
        }
        Ok(claims)
    }

    async fn set(&self, op: OpId) -> Result<SetFacts> {
        match self.query.set(op, &self.context.live.snapshot(self.context.token, false).await?.token).await? {
            Some(facts) => Ok(facts),
            None => fail!(Behind, "the change that this claim keeps is still being saved"; "try again"),
        }
    }

    /// The edits of all the attempts at a change and of their parts, each with its file.
    async fn edits_of(&self, change: Age) -> Result<BTreeMap<EditId, FileId>> {
        let attempts = self.claims_of(change.first).await?.into_iter().filter(|(_, age)| *age == change);
        let (attempts, mut parts, mut edits) =
            (BTreeSet::from_iter(attempts.map(|it| it.0)), BTreeSet::new(), BTreeMap::new());
        let mut note = |signed: &Signed| edits.extend(numbered(signed).map(|(id, edit)| (id, edit.file(id))));
        let with_parts = |attempt: &Signed| {
            note(attempt);
            parts.extend(attempt.op.claim().iter().flat_map(|claim| &claim.lists).map(|it| it.op));
        };
        self.each(attempts.clone(), with_parts).await?;
        self.each(&parts - &attempts, note).await?;
        Ok(edits)
    }

    /// A change may be too large to hold in memory.
    async fn each(&self, ops: BTreeSet<OpId>, mut visit: impl FnMut(&Signed)) -> Result<()> {
        let (beside, mut stored): (Vec<_>, Vec<_>) =
            ops.into_iter().partition(|op| self.context.beside.contains_key(op));
        beside.iter().for_each(|op| visit(&self.context.beside[op]));
        while !stored.is_empty() {
            let fetched = fetch(self.query, &stored, self.context).await?;
            stored.drain(..fetched.len());
            fetched.iter().for_each(&mut visit);
        }
        Ok(())
    }

    async fn fates(&self, edits: &BTreeMap<EditId, FileId>) -> Result<Vec<(EditId, Fate)>> {
        let readings = Vec::from_iter(edits.iter().map(|(edit, &file)| Reading {
            target: Target::File(file),
            wanted: Wanted { lines: Some(0..0), fates: vec![edit.op], ..Wanted::default() },
            known: None,
        }));
        let (mut rest, mut fates) = (&readings[..], Vec::new());
        while !rest.is_empty() {
            let answers = self.query.some_files(self.context.live, self.context.token, rest).await?;
            rest = &rest[answers.len()..];
            for answer in answers {
                match answer {
                    Ok(answer) => fates.extend(answer.unpack()?.0.fates),
                    // An edit may name what is no file.
                    Err(error) if error.code == ogv_core::Code::NotFound => {}
                    Err(error) => return Err(error),
                }
            }
        }
        fates.retain(|(edit, _)| edits.contains_key(edit));
        Ok(fates)
    }
}

fn numbered(signed: &Signed) -> impl Iterator<Item = (EditId, &Edit)> {
    (0..).map(|index| EditId { op: signed.id, index }).zip(signed.op.edits())
}
