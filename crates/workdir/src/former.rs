//! Keeps a land from taking back work because Git has put an old version of a file in place.
//!
//! A Git repository at the top of a working copy does not follow its syncs and lands. So `git checkout`, `stash` or
//! `clean` takes out all that has come since, and that looks like the user's own edit. In such a copy, this records what
//! each path held when Git's `HEAD` last moved, and a file that goes back to that lands only if it is named.

use std::collections::BTreeMap;
use std::ops::Range;

use ogv_core::api::Content;
use ogv_core::{Hash, Mode, RepoPath, Result, fail};
use ogv_edit::diff_lines;
use serde::{Deserialize, Serialize};

use crate::WorkingCopy;
use crate::changes::Change;
use crate::index::Updates;
use crate::own_git::{Head, OwnGit};
use crate::sealed::{seal, unseal};

const FILE: &str = "former";
/// A file that Git has put back stays so when its `HEAD` moves on, so the record before counts too.
/// Of older ones, those versions count that `HEAD` still has.
const KEPT: usize = 2;
/// How many paths a refusal names.
const NAMED: usize = 8;

#[derive(Serialize, Deserialize)]
struct Former {
    /// Stands for Git's `HEAD`.
    head: Hash,
    /// For each path that has changed under that, what it held before, if anything.
    paths: BTreeMap<RepoPath, Option<(Mode, Hash)>>,
}

impl WorkingCopy {
    /// Whether the copy is a working tree of Git's too.
    pub fn has_git(&self) -> bool {
        OwnGit::at(&self.home.root).is_some()
    }

    fn former(&self) -> Result<Vec<Former>> {
        let stored = if self.has_git() { self.home.read(FILE)? } else { None };
        Ok(stored.as_deref().map(unseal).transpose()?.unwrap_or_default())
    }

    /// The contents that the records need.
    pub(crate) fn former_hashes(&self) -> Result<Vec<Hash>> {
        Ok(self.former()?.iter().flat_map(|it| it.paths.values().flatten()).map(|it| it.1).collect())
    }

    /// Call it before the index gets what a sync has brought, or what has landed.
    pub(crate) fn note_former(&self, updates: &Updates) -> Result<()> {
        let Some(commit) = OwnGit::at(&self.home.root).map(|git| git.head()) else { return Ok(()) };
        let head = commit.as_ref().map(Head::name).unwrap_or_default();
        let (mut all, tracked) = (self.former()?, self.index.get(updates.keys().cloned())?);
        if all.len() >= KEPT && all.last().is_some_and(|last| last.head != head) {
            let has = commit.as_ref().and_then(Head::files);
            let older = all.drain(..=all.len() - KEPT).flat_map(|it| it.paths);
            let paths =
                older.filter(|(path, was)| has.as_ref().is_some_and(|has| has(path, was.map(|it| it.1))));
            let paths = paths.collect();
            all.insert(0, Former { head, paths });
        }
        let mut paths = all.pop_if(|last| last.head == head).map(|it| it.paths).unwrap_or_default();
        for path in updates.keys() {
            paths.entry(path.clone()).or_insert(tracked.get(path).map(|it| (it.mode, it.hash)));
        }
        all.push(Former { head, paths });
        self.home.write(FILE, &seal(&all))
    }

    /// Refuses changes that go back, unless `scopes` name them. A directory counts if it has no other change.
    pub(crate) fn refuse_going_back(&self, changes: &[Change], scopes: &[RepoPath]) -> Result<()> {
        let (all, mut back, mut others) = (self.former()?, Vec::new(), Vec::new());
        for change in changes.iter().filter(|_| !all.is_empty()) {
            let goes_back =
                all.iter().try_fold(false, |any, it| Result::<_>::Ok(any || self.goes_back(change, it)?))?;
            if goes_back { &mut back } else { &mut others }.push(change);
        }
        let is_within = |change: &Change, scope| change.entries().any(|it| it.path.is_within(scope));
        for scope in scopes.iter().filter(|scope| !scope.0.is_empty()) {
            if !others.iter().any(|it| is_within(it, scope)) {
                back.retain(|it| !is_within(it, scope));
            }
        }
        if back.is_empty() {
            return Ok(());
        }
        let mut paths = Vec::from_iter(back.iter().take(NAMED).map(|it| format!("{:?}", it.path())));
        paths.extend((back.len() > NAMED).then(|| format!("and {} more", back.len() - NAMED)));
        fail!(
            Invalid,
            "nothing has landed, as this takes back what an earlier sync or land did to {}, as `git checkout` would",
            paths.join(", ");
            "`ogv sync --discard PATH` brings that back; if you mean it, name each in `ogv land`"
        )
    }

    fn goes_back(&self, change: &Change, former: &Former) -> Result<bool> {
        let was_free = change.was.as_ref().is_none_or(|was| former.paths.get(&was.entry.path) == Some(&None));
        let Some(now) = &change.now else { return Ok(was_free) };
        let Some(&Some((mode, hash))) = former.paths.get(&now.entry.path) else { return Ok(false) };
        let Some(was) = change.was.as_ref().filter(|was| was.entry.path == now.entry.path) else {
            return Ok(was_free && self.tree.hash(&now.entry.path)?.is_some_and(|it| it.1 == hash));
        };
        if (now.entry.mode, now.hash) == (mode, Some(hash)) {
            return Ok(true);
        }
        // It may have been edited since it was put back.
        let kept = self.bases.find([hash, was.tracked.hash]);
        Ok(match (kept.get(&hash), kept.get(&was.tracked.hash), self.text(now)?) {
            (Some(Content::Text(former)), Some(Content::Text(base)), Some(text)) => {
                is_made_from(former, base, &text)
            }
            _ => false,
        })
    }
}

/// Whether `text` is still as `former` was, wherever `base` differs from that.
fn is_made_from(former: &[u8], base: &[u8], text: &[u8]) -> bool {
    let (brought, made) = (diff_lines(former, base), diff_lines(former, text));
    let is_changed = |lines: &Range<usize>| {
        let near = made[made.partition_point(|it| it.before.end < lines.start)..].iter().map(|it| &it.before);
        near.take_while(|it| it.start <= lines.end)
            .any(|it| lines.is_empty() || it.start < lines.end && lines.start < it.end)
    };
    !brought.is_empty() && !brought.iter().any(|it| is_changed(&it.before))
}

#[test]
fn an_edit_of_the_old_text_is_told_from_one_of_the_new() {
    let is_old = |text: &str| is_made_from(b"a\nb\nc\nd\n", b"a\nB\nc\nd\nfix\n", text.as_bytes());
    assert!(is_old("A\nb\nc\nd\n"));
    assert!(!is_old("A\nB\nc\nd\nfix\n"));
    assert!(!is_old("a\nb\nc\nd\nbetter fix\n"));
}
