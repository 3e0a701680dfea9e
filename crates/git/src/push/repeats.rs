//! Keeps a push from making a change that main has got since its base, or that waits on another branch.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::{TryFutureExt, TryStreamExt};
use gix::ObjectId;
use ogv_client::{BranchAt, Client};
use ogv_core::api::{BranchFilter, Summary, Target};
use ogv_core::branch::check_name;
use ogv_core::{
    Code, Edit, FileId, FileView, Hash, OpId, Piece, RepoPath, Result, Signed, Source, Token, Wanted,
    split_lines,
};
use ogv_lay::{as_oldest, works_with};

use super::history::{History, short};
use super::pulls::Landing;
use super::works::{is_own, works_on};
use super::{BRANCH, FOR_MAIN, Refusal, Step, branch};
use crate::export::trailers;
use crate::source::Commit;

/// Picks are followed for so many authors of one push.
const AUTHORS: usize = 8;

/// What has become of the earlier pushes of a history's commits.
#[derive(Default)]
pub struct Earlier {
    /// The merge of this very push.
    pub merged_as: Option<OpId>,
    /// Those whose change the base has.
    pub landed: BTreeMap<ObjectId, Landing>,
    /// The branches that this key's pushes to main have left behind, as they were cut short.
    pub left: BTreeSet<String>,
}

/// For a push to `at`, which follows main.
pub async fn earlier<'a>(now: &Client, history: &'a History, at: &BranchAt) -> Step<Earlier> {
    let (mut found, then) = (Earlier::default(), now.at(history.base.token.clone()));
    let tip = history.own.last().map(|it| it.commit.id);
    // The pushes of each commit as a tip come first, newest first, since they show which commits are the oldest new ones.
    let mut to_check = Vec::from_iter(history.own.iter().map(|it| (&it.commit, it.pushes.clone())));
    let (mut asked, mut merges) = (BTreeSet::new(), BTreeMap::new());
    loop {
        if to_check.is_empty() {
            let oldest = history
                .oldest(&found.landed.keys().copied().collect())
                .into_iter()
                .filter(|it| asked.insert(it.id));
            let pushes_of =
                |commit: &'a Commit| works_with(now, as_oldest(commit.id)).map_ok(move |it| (commit, it));
            to_check = try_join_all(oldest.map(pushes_of)).await?;
        }
        let Some((commit, pushes)) = to_check.pop() else { return Ok(found) };
        let (id, rebase) = (short(commit.id), format!("git rebase --onto origin/main {}", short(commit.id)));
        if let Some(copied) = trailers::copied_from(commit, now.signer().repository)
            && has(now, &copied).await?
            && !has(&then, &copied).await?
        {
            fail_with!(None, "{id} was made from a commit of the mirror, which main has already"; "make your change a commit of its own, on top of origin/main");
        }
        // Each work that has this commit's change, with its branch, and whether it is this key's push.
        let mut works = Vec::new();
        for work in &pushes {
            if let Some(name) = work.labels.get(BRANCH).filter(|it| check_name(it).is_ok()) {
                works.push((name.as_str(), work.id, is_own(now, work.author).await?));
            }
        }
        if let Some((name, cut)) = trailers::copied_from_branch(commit, now.signer().repository)
            && check_name(name).is_ok()
            && has(now, &cut).await?
        {
            let copied = branch(&now.at(Token { packs: cut.packs, ..now.token() }), name).await?;
            works.extend(works_on(&copied).map(|work| (name, work.id, false)));
        }
        for (name, work, is_mine) in works {
            if !merges.contains_key(name) {
                merges.insert(name.to_owned(), now.merges_of(name).await?);
            }
            if let Some(merge) =
                merges[name].iter().find(|it| it.merge.works.contains(&work)).map(|it| it.change)
            {
                if Some(commit.id) == tip && is_mine && name == at.name() {
                    return Ok(Earlier { merged_as: Some(merge), ..found });
                } else if !then.counts(&[merge]).await?[0] {
                    fail_with!(
                        Some(Refusal::Behind), "main has {id} already, as {}", merge.short();
                        "run `git fetch`, and once the mirror has that, `{rebase}`"
                    );
                }
                found.landed.insert(commit.id, Landing::Merge(merge));
                continue;
            } else if name == at.name() {
                continue;
            }
            let other = branch(now, name).await?;
            match &other.facts().open {
                Some(open) if open.tag.is_some() || !open.works.contains(&work) => {}
                Some(_) if is_mine && name.starts_with(FOR_MAIN) => _ = found.left.insert(name.into()),
                Some(_) => fail_with!(
                    None, "{id} is open on the branch {name}, and main would get it twice";
                    "push to that branch, or leave the commit out with `{rebase}`, or close it with `git push origin :refs/heads/{name}`"
                ),
                None => {}
            }
        }
    }
}

async fn has(exact: &Client, cut: &Token) -> Result<bool> {
    Ok(exact.cut().await?.0.covers(&cut.packs))
}

/// The label of a push that has a pick of this author's commit.
fn as_pick_of(commit: &Commit) -> (String, String) {
    (format!("git.picks.{}", Hash::of(commit.author.email.as_bytes()).short()), "author".into())
}

/// The labels for the commits of a push that others than their authors have committed, as with `git cherry-pick`.
pub fn picked(history: &History) -> BTreeMap<String, String> {
    let picks = history.own.iter().map(|it| &it.commit).filter(|it| it.author.email != it.committer.email);
    BTreeSet::from_iter(picks.map(as_pick_of)).into_iter().take(AUTHORS).collect()
}

/// Whose entries a push may repeat, besides those of its own key.
struct Twins {
    /// It has picked commits, which their authors may have pushed with any key.
    is_anyone: bool,
    /// The pushes that have picked a commit of one of its authors.
    picks: Vec<Summary>,
}

impl Twins {
    async fn of(now: &Client, history: &History) -> Result<Self> {
        let labels = BTreeSet::from_iter(history.own.iter().map(|it| as_pick_of(&it.commit)));
        let picks =
            try_join_all(labels.into_iter().take(AUTHORS).map(|label| works_with(now, label))).await?;
        Ok(Self { is_anyone: !picked(history).is_empty(), picks: picks.concat() })
    }

    async fn wrote(&self, client: &Client, writer: &Source) -> Result<bool> {
        let is_pick = self.picks.iter().any(|it| it.id == writer.edit.op);
        Ok(self.is_anyone || is_pick || is_own(client, writer.author).await?)
    }

    /// Those that may be merged, and that they have worked on.
    async fn branches(&self, now: &Client) -> Result<Vec<BranchAt>> {
        let grant = now.signer().author;
        let author = now.authors([grant]).await?.get(grant).grant.name.clone();
        let filter = BranchFilter { author: (!self.is_anyone).then_some(author), ..BranchFilter::default() };
        let open: Vec<_> = now.branches(filter, None).try_collect().await?;
        let picks =
            self.picks.iter().filter_map(|it| it.labels.get(BRANCH)).filter(|it| check_name(it).is_ok());
        let names = open.into_iter().filter(|it| !it.release_line).map(|it| it.name).chain(picks.cloned());
        let names = BTreeSet::from_iter(names);
        let mut found = now.branches_at(&Vec::from_iter(names)).await?;
        found.retain(|it| it.facts().open.as_ref().is_some_and(|open| open.tag.is_none()));
        Ok(found)
    }
}

/// What some works add to lists.
pub struct Entries<'a> {
    added: BTreeMap<FileId, Vec<Lines<'a>>>,
    lists: BTreeMap<FileId, RepoPath>,
}

impl<'a> Entries<'a> {
    pub async fn of(now: &Client, then: &Client, works: &[&'a Signed]) -> Result<Self> {
        let (mut added, name_only) =
            (additions(works.iter().copied()), Wanted { lines: Some(0..0), ..Wanted::default() });
        let reads = Vec::from_iter(added.keys().map(|&file| (Target::File(file), name_only.clone())));
        let (rules, views) = futures::try_join!(now.rules(), then.read_each(reads))?;
        let mut lists = BTreeMap::new();
        for view in views.into_iter().filter_map(|it| if_found(it).transpose()) {
            let FileView { file, last_entry, .. } = view?;
            lists.extend(rules.keeps_all(&last_entry.path).then_some((file, last_entry.path)));
        }
        added.retain(|file, _| lists.contains_key(file));
        Ok(Self { added, lists })
    }

    pub fn is_empty(&self) -> bool {
        self.added.is_empty()
    }

    /// A commit that is amended, rebased or picked has a new id. The two clash if both come to main, except in a list, which takes
    /// both. So this refuses an entry that its [`Twins`] have put there since the base, or have on another open branch than `name`.
    /// It gives the branches of this key's pushes to main that have one, which are to be closed.
    pub async fn refuse_twice(
        &self,
        now: &Client,
        then: &Client,
        history: &History,
        name: &str,
    ) -> Step<BTreeSet<String>> {
        let (Self { added, lists }, mut left) = (self, BTreeSet::new());
        if added.is_empty() {
            return Ok(left);
        }
        let reads = Vec::from_iter(added.keys().map(|&file| (Target::File(file), Wanted::default())));
        let twins = Twins::of(now, history).await?;
        let (old, new, others) =
            futures::try_join!(then.read_all(reads.clone()), now.read_each(reads), twins.branches(now))?;
        for ((old, new), hunks) in old.iter().zip(new).zip(added.values()) {
            let (Some(new), lines) = (if_found(new)?, hunks.iter().flatten().copied().collect()) else {
                continue;
            };
            let before = own_copies(now, &twins, old, &lines).await?;
            if let Some((line, _)) = own_copies(now, &twins, &new, &lines)
                .await?
                .iter()
                .find(|(it, count)| before.get(*it) < Some(count))
            {
                fail_with!(
                    Some(Refusal::Behind), "{:?} has got your line {:?} since the base of this push, which would add it again",
                    new.last_entry.path, String::from_utf8_lossy(line);
                    "once the mirror has that, run `git pull --rebase origin main`"
                );
            }
        }
        for other in others.iter().filter(|it| it.name() != name) {
            let theirs = additions(other.branch().works().iter().map(|it| &**it));
            for (file, ours) in added {
                // Different entries may share lines, such as a closing bracket.
                let is_like = |it: &Lines| ours.iter().any(|own| own.is_subset(it) || it.is_subset(own));
                if !theirs.get(file).is_some_and(|hunks| hunks.iter().any(is_like)) {
                    continue;
                } else if other.name().starts_with(FOR_MAIN)
                    && is_own(now, other.branch().works()[0].op.author).await?
                {
                    left.insert(other.name().into());
                } else {
                    fail_with!(
                        None, "the same entry of {:?} is open on the branch {}, and main would get it twice", lists[file], other.name();
                        "push to that branch, or close it with `git push origin :refs/heads/{}`", other.name()
                    );
                }
            }
        }
        Ok(left)
    }
}

/// Without their white space, and none is blank.
type Lines<'a> = BTreeSet<&'a [u8]>;

/// The lines of each hunk that adds any to a file.
fn additions<'a>(works: impl Iterator<Item = &'a Signed>) -> BTreeMap<FileId, Vec<Lines<'a>>> {
    let mut added = BTreeMap::<_, Vec<_>>::new();
    for edit in works.flat_map(|it| it.op.body.written()) {
        for hunk in edit.hunks() {
            let texts =
                hunk.lines.iter().filter_map(|it| if let Piece::Text(text) = it { Some(text) } else { None });
            let lines =
                texts.flat_map(|text| split_lines(text)).map(<[u8]>::trim_ascii).filter(|it| !it.is_empty());
            if let (Edit::Content { file, .. }, Some(lines)) =
                (edit, Some(Lines::from_iter(lines)).filter(|it| !it.is_empty()))
            {
                added.entry(FileId(*file)).or_default().push(lines);
            }
        }
    }
    added
}

fn if_found(read: Result<FileView>) -> Result<Option<FileView>> {
    match read {
        Err(error) if error.code == Code::NotFound => Ok(None),
        read => read.map(Some),
    }
}

/// How often the client's key and its twins have written each of these lines in a file.
async fn own_copies<'a>(
    client: &Client,
    twins: &Twins,
    view: &FileView,
    lines: &Lines<'a>,
) -> Result<BTreeMap<&'a [u8], u32>> {
    let (runs, mut counts) = (view.lines.origins.iter(), BTreeMap::new());
    let writers = runs.flat_map(|run| std::iter::repeat_n(view.source(run.edit), run.count as usize));
    for (line, writer) in split_lines(&view.lines.text).zip(writers) {
        if let Some(line) = lines.get(line.trim_ascii())
            && twins.wrote(client, writer).await?
        {
            *counts.entry(*line).or_default() += 1;
        }
    }
    Ok(counts)
}
