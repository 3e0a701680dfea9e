//! Which branch a copy is on, and going to another.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::{BranchStatus, Client, MAIN};
use ogv_core::{FileId, Result, fail};

use crate::index::Updates;
use crate::stage::{Candidate, Verdict};
use crate::state::State;
use crate::{SyncTo, WorkingCopy};

/// How many paths a refusal names.
const NAMED: usize = 8;

async fn is_namesake(state: &State, client: &Client) -> Result<bool> {
    client.branch_at().await?.is_namesake(client.signer().key.public(), state.frontier.clone()).await
}

/// The copy's branch may have ended, and others may have started another of that name. Only a switch joins that.
pub(crate) async fn refuse_namesake(state: &State, client: &Client) -> Result<()> {
    match client.branch_name() {
        Some(name) if is_namesake(state, client).await? => fail!(
            Invalid, "the branch {name} that this copy was on has ended, and others have started a new one of that name";
            "leave it with `ogv switch main`, or join theirs with `ogv switch {name}`"
        ),
        _ => Ok(()),
    }
}

impl WorkingCopy {
    /// The branch that it is on, unless that is main.
    pub fn branch(&self) -> Option<&str> {
        self.state.branching.name.as_deref()
    }

    /// A client of the tree that the copy is on.
    pub(crate) fn aim(&self, client: &Client) -> Result<Client> {
        if client.branch_name() == self.branch() {
            Ok(client.clone())
        } else {
            client.following(self.branch().unwrap_or(MAIN))
        }
    }

    /// Whether a sync to the client's tree takes the copy to another branch.
    pub(crate) fn switches(&self, exact: &Client) -> bool {
        exact.branch_name() != self.branch()
    }

    /// Local changes that stand for saved work belong where that work is.
    pub(crate) fn require_free_to_switch(&self) -> Result<()> {
        let own = self.branch().unwrap_or(MAIN);
        let merged = self.state.branching.settles.values().map(|it| &it.path);
        if let Some(path) = self.state.recalled.paths.iter().chain(merged).next() {
            fail!(
                Invalid, "this copy stays on {own}, as you are merging a conflict of that in {path:?}";
                "land it first, or give the merge up with `ogv sync --discard`, which leaves the conflict open"
            );
        }
        Ok(())
    }

    /// A closed branch has no conflicts, so what was merged for one is an ordinary local change.
    pub(crate) async fn forget_closed_merge(&mut self, client: &Client) -> Result<()> {
        if self.state.branching.settles.is_empty() {
            return Ok(());
        }
        let own = self.aim(client)?.live();
        let at = own.branch_at().await?;
        if at.facts().open.is_some() && !is_namesake(&self.state, &own).await?
            || at.ending().await?.0 == BranchStatus::Merged
        {
            return Ok(());
        }
        let mut state = self.state.clone();
        state.branching.settles.clear();
        self.commit(&Updates::new(), state)
    }

    /// A switch brings all files or none.
    pub(crate) fn refuse_half_a_switch(&self, verdicts: &[(Candidate, Verdict)], to: &SyncTo) -> Result<()> {
        let left = verdicts.iter().filter_map(|(it, verdict)| match verdict {
            Verdict::Leave(reason) => Some((it.path(), reason)),
            _ => None,
        });
        let (left, own) = (BTreeMap::from_iter(left), self.branch().unwrap_or(MAIN));
        let Some((path, reason)) = left.first_key_value() else { return Ok(()) };
        self.clear_staging()?;
        if !matches!(to.merging, crate::Merging::Never) {
            fail!(Invalid, "this copy stays on {own}, as {path:?} cannot be replaced: {reason}");
        }
        let mut paths = Vec::from_iter(left.keys().take(NAMED).map(|path| format!("{path:?}")));
        paths.extend((left.len() > NAMED).then(|| format!("and {} more", left.len() - NAMED)));
        fail!(
            Invalid, "this copy stays on {own}, as your changes are in the way: {}", paths.join(", ");
            "land them first, or give --merge to take them along with conflict markers"
        )
    }

    /// A closed branch reads as main, and a sync would take its work out of the files.
    pub(crate) async fn refuse_closed(&self, exact: &Client) -> Result<()> {
        let Some(name) = exact.branch_name() else { return Ok(()) };
        let at = exact.branch_at().await?;
        match Box::pin(at.ending()).await?.0 {
            BranchStatus::Closed if at.facts().open.is_none() => fail!(
                NotFound, "the branch {name} has been closed, and your files stay as they are";
                "leave it with `ogv switch main`"
            ),
            BranchStatus::Held => fail!(
                NotFound, "the merge of the branch {name} is held in a conflict, and your files stay as they are";
                "decide that on main, or leave the branch with `ogv switch main`"
            ),
            _ => Ok(()),
        }
    }

    /// A merge gives each file that its branch has created another id. Makes one candidate of the two.
    pub(crate) async fn follow_made(
        &self,
        exact: &Client,
        candidates: &mut BTreeMap<FileId, Candidate>,
    ) -> Result<()> {
        let gone = candidates.values().filter(|it| it.here.is_some() && it.entry.is_none());
        for name in BTreeSet::from_iter(gone.filter_map(|it| self.state.trail(it.file).branch)) {
            for (own, made) in exact.files_made_by(name).await? {
                if candidates.get(&made).is_some_and(|it| it.here.is_none())
                    && let Some(Candidate { here, moved_from, .. }) = candidates.remove(&own)
                {
                    candidates.entry(made).and_modify(|it| {
                        (it.here, it.moved_from, it.made_of) = (here, moved_from, Some(own))
                    });
                }
            }
        }
        Ok(())
    }

    /// Refuses to move to another branch with the files as they are, unless that had them so wherever the copy saw them.
    pub(crate) async fn require_same_on(&self, client: &Client, name: &str) -> Result<()> {
        self.require_free_to_switch()?;
        let own = self.branch().unwrap_or(MAIN);
        if self.state.apart.values().any(|it| !it.ahead.is_empty()) {
            fail!(Invalid, "nothing has landed, as this copy has not synced since a land on {own} that met other work"; "run `ogv sync` first");
        }
        let names = Vec::from_iter([name, own].into_iter().filter(|it| *it != MAIN).map(String::from));
        client.latest().await?;
        let mut how = "";
        if name != MAIN {
            let (at, key) = (client.branches_at(&names[..1]).await?.remove(0), client.signer().key.public());
            match &at.facts().open {
                None => how = " --new",
                Some(open)
                    if open.tag.is_some()
                        || at.branch().files().next().is_some()
                            && open.authors.iter().all(|it| it.key != key) =>
                {
                    fail!(Invalid, "nothing has landed, as the branch {name} has files that this copy has not seen"; "join it with `ogv switch {name}`, or choose another name")
                }
                Some(_) => {}
            }
        }
        for token in Vec::from_iter(self.state.tokens.values().chain([&self.state.token])) {
            let then = client.at(token.clone()).branches_at(&names).await?;
            if let Some(at) =
                then.iter().find(|at| at.branch().files().next().is_some() || at.branch().tag().is_some())
            {
                fail!(
                    Invalid, "nothing has landed, as this copy is on {own}, and the branch {} has files of its own", at.name();
                    "run `ogv switch {name}{how}`, which takes your changes along, and land there"
                );
            }
        }
        Ok(())
    }

    /// After a land has failed, takes [`WorkingCopy::join`] back, unless some of the land is saved or is kept to be sent.
    pub(crate) fn undo_join(&mut self, before: State) -> Result<()> {
        if self.state.branching.name == before.branching.name
            || self.state.previous.map(|it| it.op) != before.previous.map(|it| it.op)
            || self.unconfirmed()?.is_some()
        {
            return Ok(());
        }
        let mut state = self.state.clone();
        (state.branching.name, state.missed, state.dropped) =
            (before.branching.name, before.missed, before.dropped);
        self.commit(&Updates::new(), state)
    }

    /// Opens the client's branch if need be, and puts the copy on it with its files as they are.
    pub(crate) async fn join(&mut self, client: &Client) -> Result<()> {
        if let Some(name) = client.branch_name()
            && client.branch_at().await?.facts().open.is_none()
        {
            client.start_branch(name, None, "").await?;
        }
        if self.switches(client) {
            let mut state = self.state.clone();
            (state.branching.name, state.frontier) = (client.branch_name().map(Into::into), client.token());
            state.dropped.clear();
            // What it knows of main holds for a branch that has no files of its own.
            if self.branch().is_some() || client.branch_at().await?.branch().files().next().is_some() {
                state.missed = Default::default();
            }
            self.commit(&Updates::new(), state)?;
        }
        Ok(())
    }
}
