//! Keys, and what each may sign.

use serde::{Deserialize, Serialize};

use crate::{
    Body, ClaimKind, Edit, Error, Manner, OpId, Operation, PublicKey, RepoPath, Result, Step, error, fail,
};

/// Binds a key to a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub key: PublicKey,
    pub name: String,
    pub kind: Kind,
    /// May grant and revoke any key, and change the layout.
    pub admin: bool,
    /// May set `vouched`.
    pub vouch: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Person,
    Agent,
    /// The cluster itself, which holds edits and drives claims.
    Node,
}

/// What a key may not do, beyond its grant. The default is no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedLimits", into = "EncodedLimits")]
pub struct Limits {
    /// The files and directories that it may change. With `Some` and no paths, it may only read.
    pub write: Option<Vec<RepoPath>>,
    /// When it stops working, in milliseconds since 1970.
    pub expires: Option<u64>,
    /// An agent that may grant keys to other agents, within its own limits.
    pub can_grant: bool,
    /// It may work on branches, but neither change main nor merge. Only in format 3.
    pub branches_only: bool,
}

/// The last field is 1 for `can_grant`, plus 2 for `branches_only`.
#[derive(Serialize, Deserialize)]
struct EncodedLimits(Option<Vec<RepoPath>>, Option<u64>, u8);

impl From<Limits> for EncodedLimits {
    fn from(Limits { write, expires, can_grant, branches_only }: Limits) -> Self {
        Self(write, expires, u8::from(can_grant) | u8::from(branches_only) << 1)
    }
}

impl TryFrom<EncodedLimits> for Limits {
    type Error = &'static str;
    fn try_from(EncodedLimits(write, expires, flags): EncodedLimits) -> Result<Self, Self::Error> {
        let limits = Self { write, expires, can_grant: flags & 1 != 0, branches_only: flags & 2 != 0 };
        (flags < 4).then_some(limits).ok_or("a key has a limit that is not known")
    }
}

impl Limits {
    pub fn may_write(&self, path: &RepoPath) -> bool {
        self.write.as_ref().is_none_or(|scopes| scopes.iter().any(|scope| path.is_within(scope)))
    }

    /// Why the key of `name` may not change `path`.
    pub fn refusal(&self, name: &str, path: &RepoPath) -> Error {
        let scopes = self.write.as_deref().unwrap_or_default();
        let mut named = Vec::from_iter(scopes.iter().take(5).map(|scope| format!("{scope:?}")));
        named.extend((scopes.len() > named.len()).then(|| format!("{} more", scopes.len() - named.len())));
        let named = named.join(", ");
        error!(Forbidden, "the key of {name:?} may not change {path:?}, as it is limited to {named}"; "ask for a wider one")
    }

    /// Fails if the key of `name` may change nothing, on main or else on a branch.
    pub fn require_writer(&self, name: &str, on_main: bool) -> Result<()> {
        if self.branches_only && on_main {
            fail!(
                Forbidden, "the key of {name:?} may only work on branches";
                "land on one with `--branch NAME`, and have another key submit it"
            );
        }
        if self.is_read_only() {
            fail!(Forbidden, "the key of {name:?} may only read"; "ask for one that may write");
        }
        Ok(())
    }

    pub fn is_read_only(&self) -> bool {
        self.write.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn has_expired(&self, now: u64) -> bool {
        self.expires.is_some_and(|end| now >= end)
    }

    /// Whether these allow nothing that `outer` does not.
    pub fn are_within(&self, outer: &Limits) -> bool {
        let paths = match &self.write {
            Some(paths) => paths.iter().all(|path| outer.may_write(path)),
            None => outer.write.is_none(),
        };
        paths
            && (self.branches_only || self.is_read_only() || !outer.branches_only)
            && self.expires.unwrap_or(u64::MAX) <= outer.expires.unwrap_or(u64::MAX)
    }
}

impl Grant {
    /// [`permits_within`](Self::permits_within), for a key that has no limits.
    pub fn permits(&self, op: &Operation) -> Result<()> {
        self.permits_within(&Limits::default(), op)
    }

    /// Refuses an operation that needs rights which this grant lacks, whatever else the repository holds.
    ///
    /// The paths that changed files have now, and the true time, are for admission to compare with `limits`.
    pub fn permits_within(&self, limits: &Limits, op: &Operation) -> Result<()> {
        let name = &self.name;
        if op.vouched.is_some() && !self.vouch {
            fail!(Forbidden, "{name:?} may not vouch for other authors"; "ask an admin for that right");
        }
        if limits.has_expired(op.stamp) {
            fail!(Forbidden, "the key of {name:?} has expired"; "ask for a new one");
        }
        if self.kind == Kind::Node {
            return permits_node(op);
        }
        match &op.body {
            Body::Genesis { .. } => fail!(WrongRepository, "this repository has its genesis already"),
            Body::Grant(new) => self.may_grant(limits, new, &Limits::default()),
            Body::LimitedGrant(new, narrower) => self.may_grant(limits, new, narrower),
            Body::Level(_) if self.admin => Ok(()),
            Body::Level(_) => fail!(Forbidden, "only an admin may change the feature level"),
            Body::Hold(_) => fail!(Forbidden, "only a node may hold an edit"),
            Body::Refuse { .. } => fail!(Forbidden, "only a node may refuse an attempt"),
            Body::Claim(_) if op.attempt().is_some() => fail!(Forbidden, "only a node may make an attempt"),
            // Whose keys these are is for admission to say.
            Body::Revoke(_) => Ok(()),
            Body::Protect(_) if self.admin => Ok(()),
            Body::Protect(_) => fail!(Forbidden, "only an admin may protect paths, or end their protection"),
            Body::Branch(_) | Body::Chunk(_) => self.may_change(limits, op),
            _ if limits.branches_only => limits.require_writer(name, true),
            Body::Tag(_) if limits.write.is_some() => {
                fail!(Forbidden, "the key of {name:?} is limited to paths, so it may not make tags")
            }
            Body::Tag(_)
            | Body::Edits(_)
            | Body::Staged(_)
            | Body::Publish(_)
            | Body::Part(_)
            | Body::Claim(_)
            | Body::Step { .. } => self.may_change(limits, op),
        }
    }

    fn may_change(&self, limits: &Limits, op: &Operation) -> Result<()> {
        let name = &self.name;
        limits.require_writer(name, false)?;
        match op.body.written().iter().filter_map(Edit::entry).find(|entry| !limits.may_write(&entry.path)) {
            Some(entry) => Err(limits.refusal(name, &entry.path)),
            None => Ok(()),
        }
    }

    fn may_grant(&self, own: &Limits, new: &Grant, limits: &Limits) -> Result<()> {
        let sponsors = self.kind == Kind::Person || own.can_grant;
        let is_agent = new.kind == Kind::Agent && !new.admin && (self.vouch || !new.vouch);
        if !(self.admin || sponsors && is_agent) {
            fail!(
                Forbidden,
                "only an admin may make this grant: a person may grant agents, and an agent nothing"
            );
        }
        if !limits.are_within(own) {
            fail!(
                Forbidden,
                "the new key would have more rights than that of {:?}", self.name;
                "give it the same limits, or narrower ones"
            );
        }
        Ok(())
    }

    /// Refuses a step that is not this key's to take. `own` is this grant's id, and `claim` the operation named.
    ///
    /// A `Void` by anyone but the driver must also wait until the claim is idle, which is for admission to say.
    pub fn permits_step(&self, own: OpId, step: Step, claim: &Claimant) -> Result<()> {
        let (is_author, is_node) = (own == claim.author, self.kind == Kind::Node);
        let Some(driver) = claim.driver else {
            fail!(Malformed, "the operation that a step names must be a claim");
        };
        let drives = if driver == ClaimKind::Author { is_author } else { is_node };
        let (may, who) = match step {
            Step::Publish if driver == ClaimKind::Change => (false, "an attempt at it"),
            Step::Publish | Step::Renew => (drives, "its driver"),
            Step::Withdraw => (drives || is_author, "its author or driver"),
            Step::Void => (is_author || is_node || self.admin, "its author, a node or an admin"),
        };
        if !may {
            fail!(Forbidden, "{:?} may not take the step {step:?} for this claim: only {who} may", self.name);
        }
        Ok(())
    }

    /// Refuses a claim by this key that goes on from someone else's work. `own` is this grant's id, and `earlier`
    /// is the claim's first attempt or an operation whose edits it lists.
    pub fn permits_listing(&self, own: OpId, earlier: &Claimant) -> Result<()> {
        if !earlier.is_claimed {
            fail!(Malformed, "a claim may list only the edits of parts and claims");
        }
        if own != earlier.author && self.kind != Kind::Node {
            fail!(Forbidden, "{:?} may not claim the edits of another key", self.name);
        }
        Ok(())
    }
}

/// What must be known of an operation to say who may take its steps or list its edits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimant {
    pub author: OpId,
    /// It is a part or a claim.
    pub is_claimed: bool,
    /// `None` unless it is a claim.
    pub driver: Option<ClaimKind>,
}

impl Operation {
    /// Whether it is a claim that may list the new files of `op` whoever wrote them, in order to [adopt](Edit::adopts) them.
    pub fn may_adopt_from(&self, op: OpId) -> bool {
        self.format >= crate::Format::Three
            && self.claim().is_some_and(|claim| claim.first.is_none_or(|age| age.first != op))
    }

    pub fn claimant(&self) -> Claimant {
        let driver = self.claim_kind();
        Claimant { author: self.author, is_claimed: self.is_claimed(), driver }
    }
}

/// A node writes no line of its own: it holds or keeps edits, and drives claims.
fn permits_node(op: &Operation) -> Result<()> {
    let decides = |edit: &Edit| {
        let credited = edit.terms().credits.iter().map(|credit| u64::from(credit.lines.count));
        let written = edit.pieces().filter(|piece| !matches!(piece, crate::Piece::Copy(_)));
        matches!(edit, Edit::Content { settles, terms, .. } if !settles.is_empty() && terms.manner == Manner::Plain)
            && written.map(|piece| u64::from(piece.line_count())).sum::<u64>() == credited.sum()
    };
    let only_keeps = |edit: &Edit| {
        matches!(edit, Edit::Content { .. } | Edit::Name { change: None, .. })
            && edit.hunks().is_empty()
            && edit.settles().is_empty()
    };
    let may = match &op.body {
        Body::Hold(_) | Body::Step { .. } | Body::Refuse { .. } => true,
        Body::Claim(claim) => {
            claim.first.is_some()
                && matches!(claim.driver.kind(), ClaimKind::Node | ClaimKind::Attempt)
                && claim.edits.is_empty()
        }
        Body::Edits(edits) if op.format >= crate::Format::Three => edits.iter().all(only_keeps),
        // Nodes of earlier releases kept the entries of lists, and a backup brings those decisions.
        Body::Edits(edits) => edits.iter().all(decides),
        Body::Genesis { .. }
        | Body::Grant(_)
        | Body::Revoke(_)
        | Body::Tag(_)
        | Body::Chunk(_)
        | Body::Staged(_)
        | Body::Publish(_)
        | Body::Level(_)
        | Body::Part(_)
        | Body::Branch(_)
        | Body::Protect(_)
        | Body::LimitedGrant(..) => false,
    };
    if !may {
        fail!(Forbidden, "a node's key may sign no edits, but only holds and what drives a claim");
    }
    Ok(())
}
