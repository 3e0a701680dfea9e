//! Replays each real merge as concurrent operations on its base, beside `git merge-tree`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result};
use bytes::Bytes;
use ogv_core::api::{Content, Target};
use ogv_core::{Hash, Operation, RepoPath, SecretKey, Signed, Wanted, split_lines};
use ogv_edit::{About, Draft, Signer, diff_lines};
use ogv_git::{Change, Git, ObjectId};
use ogv_reduce::Repository;
use rayon::prelude::*;

use crate::oracle::{Listing, Oracle, blob_id, differences, share};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Same,
    SameButWithAConflict,
    Conflict,
    CleanButDifferent,
    BothConflict,
    OnlyGitConflicts,
}

struct Replayed {
    merge: ObjectId,
    /// Both sides changed some file.
    overlaps: bool,
    /// Of the files named in the verdicts, those in which the sides share no change.
    unexplained: BTreeSet<RepoPath>,
    /// With each side as one operation, and as one for each commit.
    verdicts: [(Verdict, Vec<RepoPath>); 2],
}

pub fn replay(oracle: &Oracle) -> Result<()> {
    // `merge-tree` writes objects, so it gets a repository of its own.
    let scratch = tempfile::tempdir()?;
    oracle.run(&["clone".as_ref(), "--bare".as_ref(), "--shared".as_ref(), ".".as_ref(), scratch.path()])?;
    let oracle = &Oracle(scratch.path().into());
    let merges = oracle.ids(&["rev-list", "--merges", "--parents", "HEAD"])?;
    let replayed = merges.par_iter().map(|ids| one(oracle, ids).with_context(|| format!("merge {}", ids[0])));
    let replayed = Vec::from_iter(replayed.collect::<Result<Vec<_>>>()?.into_iter().flatten());
    println!("merges: {} of {} have two parents and one base", replayed.len(), merges.len());

    for (way, title) in ["each side as one operation", "one operation a commit"].into_iter().enumerate() {
        let mut found: BTreeMap<Verdict, Vec<&Replayed>> = BTreeMap::new();
        replayed.iter().for_each(|merge| found.entry(merge.verdicts[way].0).or_default().push(merge));
        let clean = found.range(..Verdict::BothConflict).map(|(_, merges)| merges.len()).sum();
        println!("  {title}; Git merges {clean} cleanly");
        for (&verdict, merges) in &found {
            let whole = if verdict < Verdict::BothConflict { clean } else { replayed.len() - clean };
            let overlapping = merges.iter().filter(|merge| merge.overlaps).count();
            println!(
                "    {verdict:?}: {}, {overlapping} with a file that both sides changed",
                share(merges.len(), whole)
            );
            for merge in merges.iter().filter(|_| !matches!(verdict, Verdict::Same | Verdict::BothConflict)) {
                let paths = &merge.verdicts[way].1;
                let odd = Vec::from_iter(
                    paths
                        .iter()
                        .filter(|path| verdict > Verdict::Conflict || merge.unexplained.contains(*path)),
                );
                let cause = if odd.is_empty() {
                    "both sides made one change".into()
                } else {
                    format!("look at {odd:?}")
                };
                println!("      {:.10} in {} files: {cause}", merge.merge.to_string(), paths.len());
            }
        }
    }
    Ok(())
}

fn one(oracle: &Oracle, ids: &[ObjectId]) -> Result<Option<Replayed>> {
    let &[merge, left, right] = ids else { return Ok(None) };
    let (git, names) = (Git::open(&oracle.0)?, [left.to_string(), right.to_string()]);
    let bases = String::from_utf8(oracle.output(&["merge-base", "--all", &names[0], &names[1]])?.stdout)?;
    let Ok(base) = bases.trim_end().parse::<ObjectId>() else { return Ok(None) };
    let output = oracle.output(&[
        "merge-tree",
        "--write-tree",
        "--name-only",
        "--no-messages",
        &names[0],
        &names[1],
    ])?;
    let text = String::from_utf8_lossy(&output.stdout);
    let expected = oracle.listing(text.lines().next().context("merge-tree printed nothing")?.parse()?)?;
    let start = oracle.listing(base)?;

    let judge = |sides: [Vec<ObjectId>; 2]| -> Result<_> {
        let (ours, conflicts, overlaps) = reduce(&git, &start, sides)?;
        let different = Vec::from_iter(differences(&ours, &expected).into_iter().cloned());
        let verdict = match (output.status.success(), conflicts.is_empty(), different.is_empty()) {
            (true, true, true) => (Verdict::Same, different),
            (true, true, false) => (Verdict::CleanButDifferent, different),
            (true, false, true) => (Verdict::SameButWithAConflict, conflicts),
            (true, false, false) => (Verdict::Conflict, conflicts),
            (false, false, _) => (Verdict::BothConflict, conflicts),
            (false, true, _) => {
                (Verdict::OnlyGitConflicts, text.lines().skip(1).map(RepoPath::from).collect())
            }
        };
        Ok((verdict, overlaps))
    };
    let (squashed, overlaps) = judge([vec![base, left], vec![base, right]])?;
    let (stepwise, _) = judge([line(oracle, base, left)?, line(oracle, base, right)?])?;
    let mut unexplained = BTreeSet::new();
    for path in squashed.1.iter().chain(&stepwise.1) {
        unexplained.extend((!share_a_change(&git, path, [base, left, right])?).then(|| path.clone()));
    }
    Ok(Some(Replayed { merge, overlaps, unexplained, verdicts: [squashed, stepwise] }))
}

/// Whether both sides have the same file at `path`, or one hunk in common there.
fn share_a_change(git: &Git, path: &RepoPath, commits: [ObjectId; 3]) -> Result<bool> {
    let read = |commit| {
        git.find(git.tree(Some(commit))?, path)?.map_or(Ok(Bytes::new()), |file| git.blob(file.blob))
    };
    let (base, left, right) = (read(commits[0])?, read(commits[1])?, read(commits[2])?);
    let [ours, theirs] = [&left, &right].map(|side| {
        let lines = Vec::from_iter(split_lines(side));
        Vec::from_iter(
            diff_lines(&base, side).into_iter().map(|hunk| (hunk.before, lines[hunk.after].concat())),
        )
    });
    Ok(left == right || ours.iter().any(|hunk| theirs.contains(hunk)))
}

/// The commits from `base` to `tip`, by first parents where those lead there.
fn line(oracle: &Oracle, base: ObjectId, tip: ObjectId) -> Result<Vec<ObjectId>> {
    let between = oracle.ids(&["rev-list", "--ancestry-path", "--parents", &format!("{base}..{tip}")])?;
    let parents: HashMap<_, _> = between.iter().map(|ids| (ids[0], &ids[1..])).collect();
    let leads = |parent: &ObjectId| *parent == base || parents.contains_key(parent);
    let mut line =
        Vec::from_iter(std::iter::successors(Some(tip), |id| parents.get(id)?.iter().copied().find(leads)));
    line.reverse();
    Ok(line)
}

/// The tree, the files with open conflicts, and whether both sides changed some file.
fn reduce(git: &Git, start: &Listing, sides: [Vec<ObjectId>; 2]) -> Result<(Listing, Vec<RepoPath>, bool)> {
    let steps = |line: &[ObjectId]| -> Result<Vec<Vec<Change>>> {
        let step = |[from, to]: &[ObjectId; 2]| {
            git.with_moves(git.changes(git.tree(Some(*from))?, git.tree(Some(*to))?)?.files)
        };
        Ok(line.array_windows().map(step).collect::<ogv_core::Result<_>>()?)
    };
    let steps = [steps(&sides[0])?, steps(&sides[1])?];
    let [left, right] = steps.each_ref().map(|steps| {
        let versions = steps.iter().flatten().flat_map(|change| change.before.iter().chain(&change.after));
        BTreeSet::from_iter(versions.map(|version| &version.entry.path))
    });

    // Only the files that a side changes need to be there.
    let key = SecretKey::from_seed([7; 32]);
    let genesis = Operation::genesis(key.public(), "replay", 0, 0).sign(&key)?;
    let signer = Signer::new(genesis.id, genesis.id, key);
    let (mut tree, mut draft, mut blobs) = (start.clone(), Draft::new(), HashMap::new());
    let mut read = |id| git.blob(id).inspect(|bytes| blobs.extend([(Hash::of(bytes), id)]));
    for &path in left.union(&right) {
        if let Some((mode, blob)) = tree.remove(path) {
            draft.create(ogv_core::Entry { path: path.clone(), mode }, read(blob)?)?;
        }
    }
    let mut stamp = 0;
    let mut land = |repository: &mut Repository, draft: Draft| -> Result<Vec<Signed>> {
        stamp += 1;
        let sealed = (!draft.is_empty())
            .then(|| draft.seal(&signer, &About { stamp, ..About::default() }))
            .transpose()?;
        let signed = Vec::from_iter(sealed.iter().flat_map(|sealed| sealed.operations().cloned()));
        signed.iter().try_for_each(|signed| repository.add(signed))?;
        Ok(signed)
    };
    let mut base = Repository::default();
    base.add(&genesis)?;
    land(&mut base, draft)?;

    let mut merged = base.clone();
    for steps in &steps {
        let mut own = base.clone();
        for changes in steps {
            let mut draft = Draft::new();
            for Change { before, after } in changes {
                let path = before.as_ref().map(|old| Target::Path(old.entry.path.clone()));
                match (path.map(|path| own.read(&path, &Wanted::default())).transpose()?, after) {
                    (Some(view), Some(new)) => {
                        draft.restore(&view, new.entry.clone())?;
                        draft.write(&view, read(new.blob)?)?;
                    }
                    (Some(view), None) => draft.delete(&view)?,
                    (None, Some(new)) => draft.create(new.entry.clone(), read(new.blob)?)?,
                    (None, None) => {}
                }
            }
            land(&mut own, draft)?.iter().try_for_each(|signed| merged.add(signed))?;
        }
    }
    for (file, entry) in merged.list(&RepoPath::default()) {
        let id = match merged.content(&Target::File(file))? {
            Content::Text(text) => blob_id(sides[0][0], &text)?,
            Content::Blob(blob) => blobs[&blob.hash],
        };
        tree.insert(entry.path, (entry.mode, id));
    }
    Ok((tree, merged.conflicts()?.into_iter().map(|file| file.path).collect(), !left.is_disjoint(&right)))
}
