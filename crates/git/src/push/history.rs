//! What a pushed commit rests on: the newest ancestor that names a cut, and the commits since.

use std::collections::{BTreeSet, HashMap, HashSet};

use futures::future::try_join_all;
use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::Summary;
use ogv_core::{Code, Result, Signed, Token, fail};
use ogv_lay::{as_oldest, as_tip, pushed_commits, works_with};

use super::local::Local;
use crate::export::trailers::{self, OWN_EMAIL};
use crate::record::token_of;
use crate::source::Commit;

/// So many commits are asked about at once.
const AHEAD: usize = 32;
/// An operation has only so many labels.
const MOST_OLDEST: usize = 16;

/// A commit that says that it has a tree of ogv's. Each file that a push changes is checked against that.
pub struct Base {
    pub commit: Commit,
    pub token: Token,
    /// Unless it is main's.
    pub branch: Option<String>,
}

/// A commit that was made in Git.
pub struct Own {
    pub commit: Commit,
    /// The works that say that they have pushed it as their tip.
    pub pushes: Vec<Summary>,
}

pub struct History {
    pub base: Base,
    pub tip: ObjectId,
    /// Parents first.
    pub own: Vec<Own>,
    /// The base, and the older such commits that are parents of its own.
    pub ends: HashMap<ObjectId, End>,
}

pub struct End {
    pub token: Token,
    pub is_of_branch: bool,
}

enum Kind {
    Base(Base),
    /// The cluster has its change, but never had its tree.
    Part,
    Own(Own),
}

impl History {
    /// `now` is exact. With `given`, that is the base, whatever the commits since say of themselves.
    pub async fn of(now: &Client, local: &Local, tip: ObjectId, given: Option<ObjectId>) -> Result<Self> {
        if let Some(base) = given.filter(|it| *it != tip)
            && local.newest(vec![base, tip])? != [tip]
        {
            fail!(Invalid, "{} is no ancestor of what is pushed", short(base); "give a commit of the mirror that is");
        }
        let (mut known, mut seen, mut ends) = (HashMap::new(), HashSet::new(), HashMap::new());
        let (mut own, mut stack) = (Vec::new(), vec![(tip, None)]);
        while let Some((id, finished)) = stack.pop() {
            if finished.is_some() || !seen.insert(id) {
                own.extend(finished);
                continue;
            }
            if !known.contains_key(&id) {
                known.extend(classify(now, local, id).await?);
            }
            let kind = match (known.remove(&id).expect("it is classified"), given) {
                (_, Some(base)) if id != base && local.newest(vec![base, id])? == [base] => continue,
                (Kind::Base(_) | Kind::Part, Some(base)) if id != base => {
                    Kind::Own(Own { commit: local.commit(id)?, pushes: Vec::new() })
                }
                (kind, _) => kind,
            };
            match kind {
                Kind::Own(made) if given != Some(id) => {
                    let parents = Vec::from_iter(made.commit.parents.iter().rev().map(|it| (*it, None)));
                    stack.extend([(id, Some(made))].into_iter().chain(parents));
                }
                Kind::Base(base) => _ = ends.insert(id, Some(base)),
                _ => _ = ends.insert(id, None),
            }
        }
        let end = |Base { commit, token, branch }: &Base| {
            // A restored cluster has the same packs.
            let token = Token { cluster: now.token().cluster, packs: token.packs.clone() };
            (commit.id, End { token, is_of_branch: branch.is_some() })
        };
        let cuts = HashMap::from_iter(ends.values().flatten().map(end));
        const REBASE: &str = "rebase it onto the mirror, as with `git rebase origin/main`";
        let mut base = match local.newest(Vec::from_iter(BTreeSet::from_iter(ends.keys().copied())))?[..] {
            [] => {
                fail!(Invalid, "it descends from no commit of this repository's mirror or imports"; "{REBASE}, or deepen a shallow clone")
            }
            [only] => match ends.remove(&only).flatten() {
                Some(base) => base,
                None => fail!(Invalid, "it rests on {}, whose tree ogv never had", short(only); "{REBASE}"),
            },
            [one, other, ..] => {
                fail!(Invalid, "it rests on both {} and {}, and neither has the other", short(one), short(other); "{REBASE}")
            }
        };
        base.token = cuts[&base.commit.id].token.clone();
        if !now.cut().await?.0.covers(&base.token.packs) {
            let base = short(base.commit.id);
            if !now.is_complete() {
                fail!(Unavailable, "it rests on {base}, whose work is out of reach"; "push again once the cluster is whole");
            }
            fail!(
                Invalid, "it rests on {base}, whose cut this cluster lacks";
                "{REBASE}; after a loss, `git push -o base=COMMIT` pushes all since that commit of the mirror again, as yours"
            );
        }
        Ok(Self { base, tip, own, ends: cuts })
    }

    /// Whether a commit is an export of main, or was imported.
    pub async fn is_of_main(now: &Client, local: &Local, id: ObjectId) -> Result<bool> {
        let is_it = |(of, kind): &(ObjectId, Kind)| {
            *of == id && matches!(kind, Kind::Base(Base { branch: None, .. }))
        };
        Ok(classify(now, local, id).await?.iter().any(is_it))
    }

    /// Whether a commit is the tip, or one of those since the base.
    pub fn has(&self, id: ObjectId) -> bool {
        id == self.tip || self.own.iter().any(|it| it.commit.id == id)
    }

    /// The commits, parents first, but for those of `landed` and their ancestors.
    pub fn new_commits(&self, landed: &BTreeSet<ObjectId>) -> Vec<&Commit> {
        let (mut landed, mut new) = (landed.clone(), Vec::new());
        for Own { commit, .. } in self.own.iter().rev() {
            if landed.contains(&commit.id) {
                landed.extend(&commit.parents);
            } else {
                new.push(commit);
            }
        }
        new.reverse();
        new
    }

    /// The new commits that follow no other but merges. Two pushes that share any new commit share one of these.
    pub fn oldest(&self, landed: &BTreeSet<ObjectId>) -> Vec<&Commit> {
        let (mut reached, mut oldest) = (HashSet::new(), Vec::new());
        for commit in self.new_commits(landed) {
            let follows = commit.parents.iter().any(|it| reached.contains(it));
            let is_oldest = !follows && commit.parents.len() < 2;
            reached.extend((follows || is_oldest).then_some(commit.id));
            oldest.extend(is_oldest.then_some(commit));
        }
        oldest.truncate(MOST_OLDEST);
        oldest
    }

    /// They name the tip and the oldest commits.
    pub fn labels(&self, landed: &BTreeSet<ObjectId>) -> Vec<(String, String)> {
        let tip = self.tip;
        let others = self.oldest(landed).into_iter().map(|it| it.id).filter(|it| *it != tip);
        others.map(as_oldest).chain([as_tip(tip)]).collect()
    }

    /// The messages of the new commits. A merge's says nothing of the change.
    pub fn message(&self, landed: &BTreeSet<ObjectId>) -> String {
        let said =
            self.new_commits(landed).into_iter().filter(|it| it.parents.len() < 2 || self.own.len() == 1);
        let mut messages = Vec::from_iter(said.map(|it| trailers::without_ours(&it.message)));
        messages.retain(|it| !it.is_empty());
        let all = messages.join("\n\n");
        all[..all.floor_char_boundary(ogv_core::limits::MESSAGE_BYTES / 2)].into()
    }
}

/// The commits that have brought a work's lines, if it is a push. Those of one that was replaced came with the next merge.
pub async fn commits_behind(client: &Client, work: &Signed) -> Result<Vec<ObjectId>> {
    let mut commits = Vec::from_iter(commits_of(work));
    let Some(own) = work.op.branch().filter(|_| !commits.is_empty()) else { return Ok(commits) };
    let merges = client.merges_of(&own.name).await?;
    if merges.iter().all(|it| !it.merge.works.contains(&work.id)) {
        for merged in merges.iter().rev() {
            let later = client.operations(&merged.merge.works).await?.into_iter().map(|it| it.0);
            let later =
                Vec::from_iter(later.filter(|it| it.op.branch().is_some_and(|it| it.number > own.number)));
            if later.is_empty() {
                break;
            }
            commits = later.iter().flat_map(commits_of).collect();
        }
    }
    Ok(commits)
}

fn commits_of(work: &Signed) -> impl Iterator<Item = ObjectId> {
    pushed_commits(work).filter_map(|it| it.parse().ok())
}

pub fn short(id: ObjectId) -> String {
    id.to_hex_with_len(12).to_string()
}

/// What a commit is, and some of its first parents too.
async fn classify(now: &Client, local: &Local, id: ObjectId) -> Result<Vec<(ObjectId, Kind)>> {
    let (mut unknown, mut next, mut exported) = (Vec::new(), Some(id), None);
    while let Some(id) = next.take().filter(|_| unknown.len() < AHEAD) {
        let (commit, repository) = (local.commit(id)?, now.signer().repository);
        // A commit that Git has made from an export keeps its trailers, and perhaps its tree, but not its committer.
        match trailers::origin(&commit, repository).filter(|_| commit.committer.email == OWN_EMAIL) {
            Some(origin) if origin.is_whole => {
                exported = Some((id, Kind::Base(Base { commit, token: origin.token, branch: origin.branch })))
            }
            Some(_) => exported = Some((id, Kind::Part)),
            None => next = unknown.push_mut(commit).parents.first().copied(),
        }
    }
    let ask = async |commit: Commit| {
        let (id, hex) = (commit.id, commit.id.to_string());
        match futures::join!(token_of(now, &hex), works_with(now, as_tip(id))) {
            (Ok((_, token)), _) => Ok((id, Kind::Base(Base { commit, token, branch: None }))),
            (Err(error), _) if error.code == Code::Invalid => Ok((id, Kind::Part)),
            (Err(error), pushes) if error.code == Code::NotFound => {
                Ok((id, Kind::Own(Own { commit, pushes: pushes? })))
            }
            (Err(error), _) => Err(error),
        }
    };
    Ok(try_join_all(unknown.into_iter().map(ask)).await?.into_iter().chain(exported).collect())
}
