//! Whether a branch has what the rules ask for. A node's gate and every client judge by this.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Protect, Review, Test};
use crate::api::{OpenBranch, Said, Signatory};
use crate::{Code, Error, Hash, OpId, PublicKey, RepoPath};

/// Something that keeps a branch from being merged. `path` is a protected path that asks for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// It starts from a tag, so it is never merged.
    ReleaseLine,
    /// An author's key is revoked or has expired.
    KeyInForce {
        author: String,
    },
    /// An author's key may not change this path.
    Right {
        author: String,
        path: RepoPath,
    },
    /// It moves a file into protected paths.
    MovesIn {
        from: RepoPath,
        to: RepoPath,
    },
    /// It makes room for a file that waits for this path on main, which would then enter the tree unreviewed.
    MakesRoom {
        path: RepoPath,
    },
    /// `stale` are those whose approvals are of an earlier state.
    Approvals {
        path: RepoPath,
        missing: u32,
        stale: Vec<String>,
    },
    Rejected {
        by: String,
        why: String,
    },
    /// It has not been run on this state, or main has changed within the rule's paths since.
    Test {
        path: RepoPath,
        name: String,
    },
    FailedTest {
        name: String,
        why: String,
    },
    /// It renames a protected path, whose files would then lose its rule.
    MovesOut {
        from: RepoPath,
        to: RepoPath,
    },
    /// It has so many more new files than one merge can name.
    FewerFiles {
        excess: usize,
    },
    /// It has a push from Git that another, which may have the same commits, has crossed.
    OnePush,
    /// It has a push with a list's entry, whose commit main has already, or would get first from that open branch.
    NewCommits {
        open_on: Option<String>,
    },
}

impl Need {
    /// `moves` has the old and the new paths of files. What was edited or approved where a file had been would follow it
    /// into a rule's paths.
    pub fn of_moves_in(rules: &[&Protect], moves: &[(RepoPath, RepoPath)]) -> Option<Need> {
        let (from, to) =
            moves.iter().find(|(from, to)| rules.iter().any(|it| it.covers(to) && !it.covers(from)))?;
        Some(Need::MovesIn { from: from.clone(), to: to.clone() })
    }

    /// The need of one file's move, if that renames a protected path to one of which no rule asks the same.
    /// `directories` are those that are moved whole.
    pub fn of_move_out(
        rules: &[&Protect],
        from: &RepoPath,
        to: &RepoPath,
        directories: &[RepoPath],
    ) -> Option<Need> {
        let ended =
            rules.iter().filter(|rule| !rules.iter().any(|it| it.covers(to) && it.asks_the_same_as(rule)));
        let mut left = ended.flat_map(|rule| &rule.paths).filter(|path| from.is_within(path));
        let path = left.find(|path| *path == from || directories.iter().any(|it| path.is_within(it)))?;
        let new = to.0.strip_suffix(&from.0[path.0.len()..])?;
        Some(Need::MovesOut { from: path.clone(), to: RepoPath(to.0.slice_ref(new)) })
    }

    /// The next step, for the branch of this name.
    pub fn hint(&self, branch: &str) -> String {
        match self {
            Need::ReleaseLine => format!("tag it with `ogv tag NAME --branch {branch}`"),
            Need::KeyInForce { .. } | Need::Right { .. } => {
                format!("land that work on another branch under a key that may, and run `ogv close {branch}`")
            }
            Need::MovesIn { .. } => {
                "on the branch, move that file out of there, land, and move it in again".into()
            }
            Need::MovesOut { from, to } => format!(
                "ask an admin to run `ogv protect {from} {to}` with that rule's options, or `ogv protect {from} --off`"
            ),
            Need::FewerFiles { .. } => "delete some on this branch, and add those on another".into(),
            Need::OnePush => {
                format!("push again, after a rebase if main has one of them, or run `ogv close {branch}`")
            }
            Need::NewCommits { open_on: Some(other) } => format!("close {other} or {branch}"),
            Need::NewCommits { .. } => {
                format!("rebase onto the mirror and push again, or run `ogv close {branch}`")
            }
            Need::MakesRoom { .. } => "see `ogv conflicts --branch main`, and decide that first".into(),
            Need::Approvals { .. } => {
                format!("ask a reviewer who wrote none of it to run `ogv approve {branch}`")
            }
            Need::Rejected { by, .. } => {
                format!("change the branch, or ask {by} to run `ogv approve {branch}`")
            }
            Need::Test { name, .. } => {
                format!(
                    "leave it to the queue, or have a tester run `ogv test {branch} --as {name} -- COMMAND`"
                )
            }
            Need::FailedTest { name, .. } => {
                format!(
                    "change the branch, or have a tester run `ogv test {branch} --as {name} -- COMMAND` again"
                )
            }
        }
    }

    /// Whether a test that passes would supply it.
    pub fn is_test(&self) -> bool {
        matches!(self, Need::Test { .. } | Need::FailedTest { .. })
    }

    /// The error for a merge of a branch that has these needs, if it has any.
    pub fn refusal(needs: &[Need], branch: &str) -> Option<Error> {
        let all = Vec::from_iter(needs.iter().map(Need::to_string)).join(", and ");
        let hint = needs.first()?.hint(branch);
        // No right would help with that.
        let code = if matches!(needs, [Need::MakesRoom { .. } | Need::OnePush | Need::NewCommits { .. }]) {
            Code::Invalid
        } else {
            Code::Forbidden
        };
        Some(Error::new(code, format!("the branch {branch} cannot be merged: {all}")).with_hint(hint))
    }
}

/// A protected path, for people.
pub fn scope_in_words(path: &RepoPath) -> String {
    if path.0.is_empty() { "the whole tree".into() } else { format!("{path:?}") }
}

/// The refusal of any other change to `path`.
pub fn only_by_a_merge(path: &RepoPath, protected: &RepoPath) -> Error {
    crate::error!(
        Forbidden, "{path:?} changes only by a merge, as {} is protected", scope_in_words(protected);
        "make the change on a branch, with `--branch NAME`, and then run `ogv submit NAME`"
    )
}

impl fmt::Display for Need {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let aside = |why: &str| why.lines().next().map(|line| format!(" ({line})")).unwrap_or_default();
        match self {
            Need::ReleaseLine => write!(out, "it is a release line"),
            Need::KeyInForce { author } => {
                write!(out, "the key of its author {author:?} is no longer in force")
            }
            Need::Right { author, path } => write!(out, "its author {author:?} may not change {path:?}"),
            Need::MovesIn { from, to } => write!(out, "it moves {from:?} to {to:?}, which is protected"),
            Need::MovesOut { from, to } => {
                write!(out, "it moves the protected {from:?} to {to:?}, which has no rule that asks the same")
            }
            Need::FewerFiles { excess } => write!(out, "it adds {excess} more files than one merge can"),
            Need::NewCommits { open_on: Some(other) } => {
                write!(out, "a commit of it is open on {other} too, and a list would get its entry twice")
            }
            Need::NewCommits { .. } => {
                write!(out, "main has a commit of it already, and a list would get its entry twice")
            }
            Need::OnePush => {
                write!(
                    out,
                    "two pushes have crossed there, or one was cut short, and main could get their commits twice"
                )
            }
            Need::MakesRoom { path } => write!(out, "it makes room for a file that waits for {path:?}"),
            Need::Approvals { path, missing, stale } => {
                let plural = if *missing == 1 { "" } else { "s" };
                write!(out, "it needs {missing} more approval{plural} for {}", scope_in_words(path))?;
                match stale.is_empty() {
                    true => Ok(()),
                    false => write!(out, " (it has changed since {} approved)", stale.join(" and ")),
                }
            }
            Need::Rejected { by, why } => write!(out, "{by} has rejected it{}", aside(why)),
            Need::Test { path, name } => {
                write!(out, "it needs the test {name:?} to pass with {} as it is now", scope_in_words(path))
            }
            Need::FailedTest { name, why } => write!(out, "it has failed the test {name:?}{}", aside(why)),
        }
    }
}

impl Signatory {
    /// Whether this is `other`, under any of its grants, or an agent that goes back to it.
    pub fn acts_for(&self, other: &Signatory) -> bool {
        self.goes_back_to(other.key, &other.name, other.person())
    }

    /// Whether `other` has ended, and this has its name and its sponsors' names.
    fn succeeds(&self, other: &Signatory) -> bool {
        let has_its_sponsors =
            || self.sponsors.iter().map(|it| &it.1).eq(other.sponsors.iter().map(|it| &it.1));
        !other.is_in_force && self.name == other.name && has_its_sponsors()
    }

    /// Its own name, or that of the person whose agent it is.
    fn person(&self) -> &str {
        self.sponsors.last().map_or(&self.name, |(_, name)| name)
    }

    /// An agent's name tells it only from the other agents of its `person`.
    fn goes_back_to(&self, key: PublicKey, name: &str, person: &str) -> bool {
        let is_it = |own: PublicKey, called: &str| own == key || called == name && self.person() == person;
        is_it(self.key, &self.name) || self.sponsors.iter().any(|it| is_it(it.0, &it.1))
    }

    /// Whether one agent may hold both keys, as it is behind `other`'s grant, and is this or behind this one's too.
    fn shares_an_agent_with(&self, other: &Signatory) -> bool {
        other.sponsors.iter().rev().skip(1).any(|(key, name)| self.goes_back_to(*key, name, other.person()))
    }
}

impl Protect {
    /// The first of its paths that one of these changed paths meets. With `None`, it asks nothing of that change.
    pub fn met_by<'a>(&self, changed: impl IntoIterator<Item = &'a RepoPath>) -> Option<&RepoPath> {
        changed.into_iter().find_map(|path| self.paths.iter().find(|protected| protected.clashes_with(path)))
    }

    fn asks_the_same_as(&self, other: &Protect) -> bool {
        *self == Protect { paths: self.paths.clone(), replaces: self.replaces.clone(), ..other.clone() }
    }

    /// Whether it only says again what `wider` does, for some of its paths.
    pub fn repeats_a_part_of(&self, wider: &Protect) -> bool {
        self.asks_the_same_as(wider)
            && self.replaces.is_empty()
            && self.paths.len() < wider.paths.len()
            && self.paths.iter().all(|it| wider.paths.contains(it))
    }

    pub fn takes_tests_of(&self, tester: &Signatory) -> bool {
        tester.is_in_force && self.names_tester(tester)
    }

    fn names_tester(&self, tester: &Signatory) -> bool {
        tester.admin || self.testers.contains(&tester.key)
    }

    /// A pass ends with its key. A failure does not, or an earlier pass would count again.
    pub fn takes_test(&self, test: &Said<Test>) -> bool {
        if test.what.passed { self.takes_tests_of(&test.by) } else { self.names_tester(&test.by) }
    }

    /// An approval ends with its key, and a rejection does not.
    fn takes_review(&self, review: &Said<Review>, changed: &BTreeSet<RepoPath>) -> bool {
        let Signatory { key, limits, is_in_force, .. } = &review.by;
        let may_write = || changed.iter().all(|path| limits.may_write(path) || !self.guards(path));
        (*is_in_force || !review.what.approves)
            && match self.reviewers.is_empty() {
                true => !limits.branches_only && may_write(),
                false => self.reviewers.contains(key),
            }
    }

    /// Those of `tests` that say that its test `name` has passed on just these states, and that no failure of the last
    /// state follows or ties with. One counts only if this rule's paths are as they were at its cut.
    pub fn passes<'a>(
        &self,
        name: &str,
        states: &[Hash],
        tests: &'a [Said<Test>],
    ) -> impl Iterator<Item = &'a Said<Test>> {
        let is_it = move |test: &Test| test.name == name && test.states.last() == states.last();
        let runs = tests.iter().filter(move |said| is_it(&said.what) && self.takes_test(said));
        let failed = runs.clone().filter(|said| !said.what.passed).map(|said| said.number).max();
        runs.filter(move |said| said.what.passed && said.what.states == states && Some(said.number) > failed)
    }
}

impl OpenBranch {
    /// Each key's last word on this state. A rejection of another state takes back an earlier approval of this one, and
    /// of two words with one number, the rejection stands.
    pub fn verdicts(&self) -> impl Iterator<Item = &Said<Review>> {
        let (mut reviews, mut last) = (Vec::from_iter(&self.reviews), BTreeMap::new());
        reviews.sort_by_key(|it| (it.number, !it.what.approves));
        for review in reviews {
            if review.what.state == self.state && review.what.approves {
                last.retain(|_, it: &mut &Said<Review>| it.what.approves || !review.by.succeeds(&it.by));
            }
            if review.what.state == self.state || !review.what.approves && last.contains_key(&review.by.key) {
                last.insert(review.by.key, review);
            }
        }
        last.into_values()
    }

    /// What it lacks, apart from fitting main and from [rights](Self::rights_needed). `changed` has the old and new path of each
    /// file that it changes. `has_passed` says whether a rule's test of some name [counts](Protect::passes), and `brings`
    /// whether it brings lines of some [credited](Self::credited) grant into a rule's paths.
    pub fn needs<'a>(
        &self,
        rules: impl IntoIterator<Item = &'a Protect>,
        changed: &BTreeSet<RepoPath>,
        mut has_passed: impl FnMut(&Protect, &str) -> bool,
        brings: impl Fn(&Protect, OpId) -> bool,
    ) -> Vec<Need> {
        let mut needs = Vec::from_iter(self.tag.map(|_| Need::ReleaseLine));
        let ended = self.authors.iter().filter(|it| !it.is_in_force);
        let mut found = Vec::from_iter(ended.map(|it| Need::KeyInForce { author: it.name.clone() }));
        for rule in rules {
            let Some(path) = rule.met_by(changed) else { continue };
            let credited = self.credited.iter().filter(|it| brings(rule, it.grant));
            let writers = Vec::from_iter(self.authors.iter().chain(credited));
            found.extend(self.reviews_needed(rule, path, changed, &writers));
            let untested = rule.tests.iter().filter(|name| !has_passed(rule, name));
            found.extend(untested.map(|name| match self.last_test(rule, name) {
                Some(last) if !last.what.passed => {
                    Need::FailedTest { name: name.clone(), why: last.message.clone() }
                }
                _ => Need::Test { path: path.clone(), name: name.clone() },
            }));
        }
        for need in found {
            if !needs.contains(&need) {
                needs.push(need);
            }
        }
        needs
    }

    /// One for each author who may not change one of the paths that go with their grant.
    pub fn rights_needed(&self, changed: &BTreeMap<OpId, BTreeSet<RepoPath>>) -> impl Iterator<Item = Need> {
        self.authors.iter().filter_map(|author| {
            let path = changed.get(&author.grant)?.iter().find(|path| !author.limits.may_write(path))?;
            Some(Need::Right { author: author.name.clone(), path: path.clone() })
        })
    }

    /// The latest test of this name on the present state, among those that `rule` takes.
    pub fn last_test(&self, rule: &Protect, name: &str) -> Option<&Said<Test>> {
        let taken = self.tests.iter().filter(|it| it.what.name == name && rule.takes_test(it));
        taken.max_by_key(|it| (it.number, !it.what.passed))
    }

    fn reviews_needed(
        &self,
        rule: &Protect,
        path: &RepoPath,
        changed: &BTreeSet<RepoPath>,
        writers: &[&Signatory],
    ) -> Vec<Need> {
        let counts = |review: &&Said<Review>| {
            let is_own = |author: &Signatory| {
                review.by.acts_for(author)
                    || rule.reviewers.is_empty() && review.by.shares_an_agent_with(author)
            };
            rule.takes_review(review, changed)
                && !(review.what.approves && writers.iter().copied().any(is_own))
        };
        let (approvals, rejections): (Vec<_>, Vec<_>) =
            self.verdicts().filter(counts).partition(|it| it.what.approves);
        // Whoever may grant keys could otherwise approve any number of times. An admin has chosen those that a rule names.
        let voice = |by: &Signatory| match rule.reviewers.is_empty() {
            true => (None, by.person().to_owned()),
            false => (Some(by.key), String::new()),
        };
        let voices = BTreeSet::from_iter(approvals.iter().map(|it| voice(&it.by)));
        let rejected =
            |it: &&Said<Review>| Need::Rejected { by: it.by.name.clone(), why: it.message.clone() };
        let mut needs = Vec::from_iter(rejections.iter().map(rejected));
        if let missing @ 1.. = rule.approvals.saturating_sub(voices.len() as u32) {
            let has_spoken = |key| approvals.iter().chain(&rejections).any(|it| it.by.key == key);
            let stale =
                self.reviews.iter().filter(counts).filter(|it| it.what.approves && !has_spoken(it.by.key));
            let stale = BTreeSet::from_iter(stale.map(|it| it.by.name.clone())).into_iter().collect();
            needs.push(Need::Approvals { path: path.clone(), missing, stale });
        }
        needs
    }
}
