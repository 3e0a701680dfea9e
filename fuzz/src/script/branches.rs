//! A script's operations on branches, its merges and rules, and its questions about them.

use std::collections::BTreeSet;

use arbitrary::Result;
use ogv_core::api::{BranchFilter, BranchReading, Query};
use ogv_core::branch::*;
use ogv_core::*;

use super::Script;

impl Script<'_> {
    pub(super) fn of_branches(&mut self) -> Result<Body> {
        let (name, works) = (self.name()?, self.latest(|op| op.work().is_some())?);
        let (state, yes) = (hash_of_state(works.iter().copied()), self.below(4)? > 0);
        let act = match self.below(16)? {
            0 => return self.rule(),
            1..6 => return self.merge(name, works),
            6 => Act::Close(works),
            7 => Act::Review(Review { state, approves: yes }),
            8 => Act::Test(Test {
                name: self.name()?,
                states: vec![state],
                cut: self.token()?.packs,
                passed: yes,
            }),
            _ => {
                let (edits, anchors) = self.some(Self::anchored)?.into_iter().unzip();
                Act::Work(Work {
                    tag: (self.below(16)? == 0).then(|| self.op()).transpose()?,
                    edits,
                    anchors,
                })
            }
        };
        Ok(Body::Branch(Box::new(Branch { name, number: self.number()?, act })))
    }

    pub(super) fn about_branches(&mut self) -> Result<Query> {
        let reading = |it: &mut Self| {
            Ok(BranchReading {
                name: it.name()?,
                known: it.list(Self::op)?,
                all_merges: it.input.arbitrary()?,
            })
        };
        let filter = BranchFilter { approved: self.input.arbitrary()?, ..BranchFilter::default() };
        Ok(match self.below(4)? {
            0 => Query::Rules,
            1 => Query::Branches { filter, after: self.list(Self::name)?.pop(), limit: self.short()? },
            _ => Query::Branch(self.some(reading)?),
        })
    }

    fn name(&mut self) -> Result<String> {
        self.either("fix", "fix/a").map(Into::into)
    }

    /// Mostly one of the last operations of some kind. They ascend.
    fn latest(&mut self, is_it: fn(&Operation) -> bool) -> Result<Vec<OpId>> {
        let fitting =
            Vec::from_iter(self.saved.iter().rev().filter(|it| is_it(&it.op)).take(3).map(|it| it.id));
        let one = |it: &mut Self| {
            if fitting.is_empty() || it.below(16)? == 0 {
                it.op()
            } else {
                it.input.choose(&fitting).copied()
            }
        };
        Ok(BTreeSet::from_iter(self.some(one)?).into_iter().collect())
    }

    fn rule(&mut self) -> Result<Body> {
        let (paths, approvals, tests) = (self.some(Self::path)?, self.either(0, 1)?, self.list(Self::name)?);
        let replaces = self.latest(|op| matches!(op.body, Body::Protect(_)))?;
        Ok(Body::Protect(Box::new(Protect { paths, approvals, tests, replaces, ..Protect::default() })))
    }

    fn merge(&mut self, name: String, works: Vec<OpId>) -> Result<Body> {
        let (parts, made) = (self.some(Self::claimed)?, self.list(|it| Ok((it.file()?, it.file()?)))?);
        let merges = vec![Merge { name, works, parts: parts.iter().map(|it| it.id).collect(), made }];
        let merging = Merging { merges, tests: self.latest(|op| op.branch().is_some())? };
        let read = Basis { cut: self.token()?.packs, paths: self.list(Self::path)? };
        Ok(Body::Claim(Box::new(Claim::merge(merging, &parts, read))))
    }

    fn anchored(&mut self) -> Result<(Edit, Anchor)> {
        let (mut edit, mut anchor) =
            (self.edit()?, Anchor { seen: self.token()?.packs, ..Anchor::default() });
        match &mut edit {
            Edit::Create { .. } => {}
            &mut Edit::Content { file, ref mut hunks, ref mut keeps, .. } => {
                keeps.clear();
                for hunk in hunks {
                    let origin = |it: &mut Self| Ok((it.edit_id(Some(file))?, it.short()?));
                    let removes = self.either(std::mem::take(&mut hunk.spends), Vec::new())?;
                    anchor.rows.push(Row { above: self.maybe(origin)?, removes, below: self.maybe(origin)? });
                }
            }
            Edit::Name { file, change, keeps, .. } => {
                keeps.clear();
                if let Some(change) = change {
                    (change.spends, change.seen) = (*file, Vec::new());
                    let holds = hash_of_origins((0..self.below(4)? as u32).map(|line| (*file, line)));
                    (anchor.was, anchor.holds) = (self.maybe(Self::entry)?, Some(holds));
                }
            }
        }
        Ok((edit, anchor))
    }
}
