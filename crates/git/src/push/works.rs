//! The pushes that a branch has, and which of them the next goes on from.

use std::collections::BTreeSet;
use std::sync::Arc;

use gix::ObjectId;
use ogv_client::{BranchAt, Client};
use ogv_core::branch::{PUSH_LABEL, incomplete};
use ogv_core::{OpId, Result, Signed};
use ogv_lay::{push_before, rival_pushes};

/// The works of one change on a branch, in order.
#[derive(Clone)]
pub struct Saved {
    pub works: Vec<Arc<Signed>>,
    /// Its tip, if it is a push by the client's key.
    pub tip: Option<ObjectId>,
}

impl Saved {
    pub fn first(&self) -> &Signed {
        &self.works[0]
    }

    pub fn last(&self) -> &Signed {
        &self.works[self.works.len() - 1]
    }

    pub fn is_whole(&self) -> bool {
        incomplete(self.works.iter().map(|it| &**it)).is_empty()
    }
}

pub fn ids<'a>(changes: impl IntoIterator<Item = &'a Saved>) -> BTreeSet<OpId> {
    changes.into_iter().flat_map(|it| &it.works).map(|it| it.id).collect()
}

pub async fn is_own(client: &Client, grant: OpId) -> Result<bool> {
    let own = client.signer();
    Ok(grant == own.author || client.authors([grant]).await?.get(grant).grant.key == own.key.public())
}

/// All but its starts.
pub fn works_on(at: &BranchAt) -> impl Iterator<Item = &Arc<Signed>> + Clone {
    let is_more =
        |it: &&Arc<Signed>| !it.op.body.written().is_empty() || it.op.labels.contains_key(PUSH_LABEL);
    at.branch().works().iter().filter(is_more)
}

/// In the order of laying.
pub async fn changes_on(client: &Client, at: &BranchAt) -> Result<Vec<Saved>> {
    let mut all = Vec::<Saved>::new();
    for work in works_on(at) {
        let is_series = work.op.series() > Some(1);
        if let Some(change) = all.iter_mut().rfind(|it| is_series && it.first().op.is_fellow_of(&work.op)) {
            change.works.push(work.clone());
            continue;
        }
        let tip = match work.op.labels.get(PUSH_LABEL).and_then(|it| it.parse().ok()) {
            Some(tip) if is_own(client, work.op.author).await? => Some(tip),
            _ => None,
        };
        all.push(Saved { works: vec![work.clone()], tip });
    }
    Ok(all)
}

/// Whether two of its pushes have crossed, or one has yet to close those that it replaces.
pub fn has_rivals(at: &BranchAt) -> bool {
    !rival_pushes(works_on(at).map(|it| &**it)).is_empty()
}

/// Parts a key's pushes into those that the next goes on from, each from the one before, and those that it replaces.
/// `kept` is the work that its base has.
pub fn part(pushes: Vec<Saved>, kept: &[Saved], is_ancestor: impl Fn(ObjectId) -> bool) -> [Vec<Saved>; 2] {
    let (mut line, mut replaced, in_base) = (Vec::<Saved>::new(), Vec::new(), ids(kept));
    let rivals = rival_pushes(kept.iter().chain(&pushes).map(Saved::first));
    for push in pushes {
        let follows = match (push_before(push.first()), line.last()) {
            (before, Some(last)) => before == Some(last.last().id),
            (before, None) => before.is_none_or(|it| in_base.contains(&it)),
        };
        // A rival that is still running may close it.
        let has_rival = rivals.contains(&push.first().id);
        let stays = follows && !has_rival && push.is_whole() && push.tip.is_some_and(&is_ancestor);
        if stays { &mut line } else { &mut replaced }.push(push);
    }
    [line, replaced]
}
