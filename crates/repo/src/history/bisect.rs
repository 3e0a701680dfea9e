//! Finding where along the log a test begins to fail.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::TryStreamExt;
use ogv_core::api::LogFilter;
use ogv_core::{OpId, RepoPath, Result, Token, fail};

use crate::TreeToTest;
use crate::history::stepwise::Stepwise;
use crate::snapshot::Snapshot;

/// Two cuts of main. The tree of the first passes a test, and that of the second, which has more, fails it.
pub struct Bisection {
    /// It is exact.
    pub good: Snapshot,
    /// So is this.
    pub bad: Snapshot,
    /// The cuts that could not be tested.
    skipped: Vec<Token>,
}

/// The places in a list, newest first, that may yet pass or fail.
struct Halving {
    rest: Range<usize>,
    untestable: BTreeSet<usize>,
}

impl Halving {
    fn of(length: usize) -> Self {
        Self { rest: 0..length, untestable: BTreeSet::new() }
    }

    /// What cannot be tested tends to come in stretches, so it tries the place that is furthest from all known.
    fn next(&self) -> Option<usize> {
        let Self { rest, untestable } = self;
        let starts = [rest.start].into_iter().chain(untestable.range(rest.clone()).map(|place| place + 1));
        let ends = untestable.range(rest.clone()).copied().chain([rest.end]);
        let widest = starts.zip(ends).map(|(start, end)| start..end).max_by_key(|gap| gap.len());
        widest.filter(|gap| !gap.is_empty()).map(|gap| gap.start + gap.len() / 2)
    }

    fn learn(&mut self, place: usize, passes: Option<bool>) {
        match passes {
            Some(true) => self.rest.end = place,
            Some(false) => self.rest.start = place + 1,
            None => _ = self.untestable.insert(place),
        }
    }
}

impl Bisection {
    /// Tests both ends, and then brings them as near as cuts can be: a pack's operations are in a cut together or not at
    /// all. `passes` gives `None` for a tree that it cannot judge. The changes within `scopes` are tried first, which
    /// spares listing most of the others.
    pub async fn between(
        [good, bad]: [&Snapshot; 2],
        scopes: &[RepoPath],
        mut passes: impl AsyncFnMut(&Snapshot) -> Result<Option<bool>>,
    ) -> Result<Self> {
        good.require_main("a bisection").and(bad.require_main("a bisection"))?;
        let ((before, first), (after, last)) = (good.cut().await?, bad.cut().await?);
        let mut ends = Self { good: good.at(first), bad: bad.at(last), skipped: Vec::new() };
        if !after.covers(&before) {
            fail!(Invalid, "the good cut has work that the bad one lacks"; "give an earlier good one");
        } else if passes(&ends.good).await? != Some(true) {
            fail!(Invalid, "the test does not pass at the good cut"; "check the command, or give an earlier cut");
        } else if passes(&ends.bad).await? != Some(false) {
            fail!(Invalid, "the test does not fail at the bad cut"; "give a command that fails there");
        }
        for scope in scopes.iter().cloned().chain([RepoPath::default()]) {
            ends.narrow(scope, &mut passes).await?;
        }
        Ok(ends)
    }

    async fn narrow(
        &mut self,
        scope: RepoPath,
        passes: &mut impl AsyncFnMut(&Snapshot) -> Result<Option<bool>>,
    ) -> Result<()> {
        let log =
            self.bad.indexed(LogFilter { scope, since: Some(self.good.token()), ..LogFilter::default() });
        let newest_first: Vec<OpId> = log.map_ok(|op| op.id).try_collect().await?;
        let mut halving = Halving::of(newest_first.len());
        while let Some(middle) = halving.next() {
            let tree = self.just_after(newest_first[middle]).await?;
            let verdict = match () {
                () if self.skipped.contains(&tree.token()) || tree.is_on_a_visit().await? => None,
                () if have_same_files(&self.good, &tree).await? => Some(true),
                () if have_same_files(&tree, &self.bad).await? => Some(false),
                () => passes(&tree).await?,
            };
            halving.learn(middle, verdict);
            match verdict {
                Some(true) => self.good = tree,
                Some(false) => self.bad = tree,
                None => self.skipped.push(tree.token()),
            }
        }
        Ok(())
    }

    /// Goes on between operations that no cut parts, as far as it can work out their trees. Gives those that are not to
    /// blame.
    pub async fn acquit(
        &self,
        mut passes: impl AsyncFnMut(TreeToTest) -> Result<Option<bool>>,
    ) -> Result<BTreeSet<OpId>> {
        let Some(steps) = Stepwise::between(&self.good, &self.bad).await? else { return Ok(BTreeSet::new()) };
        let newest_first = Vec::from_iter(steps.operations().rev());
        let mut halving = Halving::of(newest_first.len());
        halving.learn(0, Some(false));
        while let Some(middle) = halving.next() {
            let verdict = match steps.tree_after(newest_first.len() - middle) {
                Some(tree) => passes(tree).await?,
                None => None,
            };
            halving.learn(middle, verdict);
        }
        let Range { start, end } = halving.rest;
        let suspects = newest_first.len() - end..newest_first.len() + 1 - start;
        // A tree that never was may fail for a cause of its own. Then the bad tree must pass without the suspects.
        let is_proved = start == 1
            || steps.is_real_after(suspects.end)
            || match steps.tree_without(suspects) {
                Some(tree) => passes(tree).await? == Some(true),
                None => false,
            };
        let later = if is_proved { start - 1 } else { 0 };
        Ok(newest_first[..later].iter().chain(&newest_first[end..]).copied().collect())
    }

    /// It has all of the good cut, and nothing that the bad one lacks.
    async fn just_after(&self, op: OpId) -> Result<Snapshot> {
        let (mut token, all) = (self.good.token(), self.bad.cut().await?.0);
        let packs = self.bad.packs_up_to(self.bad.listed_at(op).await?).await?;
        packs
            .into_iter()
            .filter(|&pack| pack.number > 0 && all.contains(pack))
            .for_each(|pack| token.packs.add(pack));
        Ok(self.bad.at(self.bad.at(token).cut().await?.1))
    }
}

async fn have_same_files(earlier: &Snapshot, later: &Snapshot) -> Result<bool> {
    Ok(later.changed(earlier.token(), RepoPath::default()).try_next().await?.is_none())
}
