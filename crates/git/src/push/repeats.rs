//! Keeps a push from making a change that main has got since its base, or that waits on another branch.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::{BranchAt, Client};
use ogv_core::api::Target;
use ogv_core::{Edit, FileId, FileView, OpId, Piece, Result, Token, Wanted, split_lines};
use ogv_edit::Sealed;

use super::history::{History, Own, short};
use super::{BRANCH, FOR_MAIN, Refusal, Step, is_own};
use crate::export::trailers;

/// What has become of the earlier pushes of a history's commits.
#[derive(Default)]
pub struct Earlier {
    /// The merge of this very push.
    pub merged_as: Option<OpId>,
    /// Those whose change the base has.
    pub landed: BTreeSet<ObjectId>,
    /// The branches that this key's pushes to main have left behind, as they were cut short.
    pub left: BTreeSet<String>,
}

/// For a push to `at`, which follows main.
pub async fn earlier(now: &Client, history: &History, at: &BranchAt) -> Step<Earlier> {
    let (mut found, then) = (Earlier::default(), now.at(history.base.token.clone()));
    let tip = history.own.last().map(|it| it.commit.id);
    for Own { commit, pushes } in history.own.iter().rev() {
        let (id, rebase) = (short(commit.id), format!("git rebase --onto origin/main {}", short(commit.id)));
        if let Some(copied) = trailers::copied_from(commit, now.signer().repository)
            && has(now, &copied).await?
            && !has(&then, &copied).await?
        {
            fail_with!(None, "{id} was made from a commit of the mirror, which main has already"; "make your change a commit of its own, on top of origin/main");
        }
        for work in pushes {
            let Some(name) = work.labels.get(BRANCH).filter(|it| ogv_core::branch::check_name(it).is_ok())
            else {
                continue;
            };
            let is_mine = is_own(now, work.author).await?;
            if let Some(merge) = now.merge_of_work(name, work.id).await? {
                if Some(commit.id) == tip && is_mine && name == at.name() {
                    return Ok(Earlier { merged_as: Some(merge), ..found });
                } else if !then.counts(&[merge]).await?[0] {
                    fail_with!(
                        Some(Refusal::Behind), "main has {id} already, as {}", merge.short();
                        "run `git fetch`, and once the mirror has that, `{rebase}`"
                    );
                }
                found.landed.insert(commit.id);
                continue;
            } else if name == at.name() {
                continue;
            }
            let other = now.branches_at(std::slice::from_ref(name)).await?.remove(0);
            match &other.facts().open {
                Some(open) if open.tag.is_some() || !open.works.contains(&work.id) => {}
                Some(_) if is_mine && name.starts_with(FOR_MAIN) => _ = found.left.insert(name.clone()),
                Some(_) => fail_with!(
                    None, "{id} is open on the branch {name}, and main would get it twice";
                    "push to that branch, or leave the commit out with `{rebase}`, or close it with `git push origin :refs/heads/{name}`"
                ),
                None => {}
            }
        }
    }
    Ok(found)
}

async fn has(exact: &Client, cut: &Token) -> Result<bool> {
    Ok(cut.cluster == exact.token().cluster && exact.cut().await?.0.covers(&cut.packs))
}

/// A commit that is amended or rebased has a new id. If main has got the old one since the base, the two clash, except in
/// a list, which takes both. So this refuses an entry that the same key has put there since.
pub async fn refuse_entries_twice(now: &Client, then: &Client, work: &Sealed) -> Step<()> {
    let mut entries = BTreeMap::<FileId, BTreeSet<&[u8]>>::new();
    for edit in work.operations().flat_map(|it| it.op.body.written()).filter(|it| it.is_entry()) {
        let Edit::Content { file, .. } = edit else { continue };
        let texts = edit.pieces().filter_map(|it| if let Piece::Text(text) = it { Some(text) } else { None });
        let lines =
            texts.flat_map(|text| split_lines(text)).map(<[u8]>::trim_ascii).filter(|it| !it.is_empty());
        entries.entry(FileId(*file)).or_default().extend(lines);
    }
    let reads = Vec::from_iter(entries.keys().map(|&file| (Target::File(file), Wanted::default())));
    let (old, new) = futures::try_join!(then.read_all(reads.clone()), now.read_each(reads))?;
    for ((old, new), lines) in old.iter().zip(new).zip(entries.values()) {
        let new = match new {
            Err(error) if error.code == ogv_core::Code::NotFound => continue,
            new => new?,
        };
        let before = own_copies(now, old, lines).await?;
        if let Some((line, _)) =
            own_copies(now, &new, lines).await?.iter().find(|(it, count)| before.get(*it) < Some(count))
        {
            fail_with!(
                Some(Refusal::Behind), "{:?} has got your line {:?} since the base of this push, which would add it again",
                new.last_entry.path, String::from_utf8_lossy(line);
                "once the mirror has that, run `git pull --rebase`"
            );
        }
    }
    Ok(())
}

/// How often the client's key has written each of these lines in a file.
async fn own_copies<'a>(
    client: &Client,
    view: &FileView,
    lines: &BTreeSet<&'a [u8]>,
) -> Result<BTreeMap<&'a [u8], u32>> {
    let (runs, mut counts) = (view.lines.origins.iter(), BTreeMap::new());
    let authors = runs.flat_map(|run| std::iter::repeat_n(view.source(run.edit).author, run.count as usize));
    for (line, author) in split_lines(&view.lines.text).zip(authors) {
        if let Some(line) = lines.get(line.trim_ascii())
            && is_own(client, author).await?
        {
            *counts.entry(*line).or_default() += 1;
        }
    }
    Ok(counts)
}
