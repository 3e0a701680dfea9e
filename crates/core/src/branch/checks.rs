//! The checks on an act, a merge or a rule that need no other operation.

use std::collections::BTreeSet;

use super::{Act, Anchor, Branch, Merging, Protect, Work};
use crate::checks::ascends;
use crate::{Allowance, Claim, Edit, Manner, Piece, Result, fail, limits};

/// Refuses a name that a branch cannot have.
pub fn check_name(name: &str) -> Result<()> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-+@".contains(&byte);
    let is_part =
        |part: &str| !part.is_empty() && !part.starts_with(['.', '-']) && part.bytes().all(is_plain);
    if name.eq_ignore_ascii_case("main") {
        fail!(Malformed, "a branch cannot be called {name:?}, which is the tree itself"; "choose another name");
    }
    if name.len() > limits::BRANCH_NAME_BYTES || !name.split('/').all(is_part) {
        fail!(
            Malformed, "{name:?} cannot be the name of a branch";
            "use up to {} ASCII letters, digits and `._-+@`, in parts that `/` joins and that start with neither `.` nor `-`",
            limits::BRANCH_NAME_BYTES
        );
    }
    Ok(())
}

impl Branch {
    pub(crate) fn check(&self) -> Result<()> {
        check_name(&self.name)?;
        match &self.act {
            Act::Work(Work { edits, anchors, .. }) if edits.len() != anchors.len() => {
                fail!(Malformed, "each edit on a branch has one anchor")
            }
            Act::Work(work) => work.edits.iter().zip(&work.anchors).try_for_each(|(edit, it)| it.check(edit)),
            Act::Close(works) if works.is_empty() || !ascends(works) => {
                fail!(NotCanonical, "a close names one work or more, ascending and without repeats")
            }
            Act::Test(test) if test.states.is_empty() => fail!(Malformed, "a test must name a state"),
            Act::Close(_) | Act::Review(_) | Act::Test(_) => Ok(()),
        }
    }
}

impl Anchor {
    fn check(&self, edit: &Edit) -> Result<()> {
        let rename =
            if let Edit::Name { file, change: Some(it), .. } = edit { Some((file, it)) } else { None };
        if edit.hunks().iter().any(|hunk| !hunk.spends.is_empty())
            || !edit.keeps().is_empty()
            || edit.pieces().any(|piece| matches!(piece, Piece::Copy(_)))
            || rename.is_some_and(|(file, it)| it.spends != *file || it.seen.len() + it.seen_short.len() > 0)
        {
            fail!(NotCanonical, "an edit on a branch spends, keeps and copies nothing"; "give it an anchor, and credits");
        }
        if self.rows.len() != edit.hunks().len()
            || rename.is_none() && (self.was.is_some() || self.holds.is_some())
        {
            fail!(NotCanonical, "an anchor has one row for each hunk, and says more only of a rename");
        }
        if rename.is_some_and(|(_, it)| it.entry.is_none() || self.was.is_none()) && self.holds.is_none() {
            fail!(Malformed, "a delete or a restore on a branch must say which lines the file holds");
        }
        let mut removed = self.rows.iter().flat_map(|row| &row.removes);
        if removed.clone().any(|run| run.count == 0 || run.start.checked_add(run.count).is_none()) {
            fail!(NotCanonical, "a row holds an empty or overflowing run");
        }
        let is_whole = |piece: &Piece| matches!(piece, Piece::Text(text) if text.ends_with(b"\n"));
        let only_inserts = !self.rows.is_empty()
            && removed.next().is_none()
            && edit.settles().is_empty()
            && edit.hunks().iter().all(|hunk| !hunk.lines.is_empty())
            && edit.pieces().all(is_whole);
        match edit.terms().manner {
            Manner::Plain => Ok(()),
            Manner::Entry if only_inserts => Ok(()),
            _ => fail!(Malformed, "an edit on a branch is plain, or an entry that only inserts whole lines"),
        }
    }
}

impl Merging {
    pub(crate) fn check(&self, claim: &Claim, allowance: &Allowance) -> Result<()> {
        if !allowance.withdraws || allowance.pathless.len() + allowance.deletes.len() > 0 {
            fail!(Malformed, "a merge leaves no conflict");
        }
        if claim.read.is_none() || claim.first.is_some() || !claim.edits.is_empty() {
            fail!(Malformed, "a merge has a condition, and neither an earlier form nor edits of its own");
        }
        let names = BTreeSet::from_iter(self.merges.iter().map(|merge| merge.name.as_str()));
        names.iter().copied().try_for_each(check_name)?;
        if names.len() < self.merges.len() || self.merges.iter().any(|merge| merge.works.is_empty()) {
            fail!(Malformed, "a merge names each of its branches once, with some work");
        }
        if !ascends(&self.tests)
            || !self.merges.iter().all(|it| ascends(&it.works) && it.made.is_sorted_by(|a, b| a.0 < b.0))
        {
            fail!(NotCanonical, "the works, files and tests of a merge must ascend, without repeats");
        }
        let mut parts = Vec::from_iter(self.merges.iter().flat_map(|merge| &merge.parts).map(|&op| (op, 0)));
        parts.sort_unstable();
        if !parts.into_iter().eq(claim.lists.iter().map(|it| (it.op, it.start))) {
            fail!(Malformed, "a merge lists just its branches' parts, each once and from its first edit on");
        }
        Ok(())
    }
}

impl Protect {
    pub(crate) fn check(&self) -> Result<()> {
        let Self { paths, reviewers, tests, testers, replaces, .. } = self;
        if !(ascends(paths) && ascends(reviewers) && ascends(tests) && ascends(testers) && ascends(replaces))
        {
            fail!(NotCanonical, "the lists of a rule must ascend, without repeats");
        }
        if paths.is_empty()
            && (replaces.is_empty() || *self != Self { replaces: replaces.clone(), ..Self::default() })
        {
            fail!(Malformed, "a rule that has no paths does nothing but replace others");
        }
        Ok(())
    }
}
