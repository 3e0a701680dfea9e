//! Moves a person's agents and rules to the key that replaces theirs, and revokes the old one.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{BranchFilter, KeyFacts, OpKind, OpenBranch, Summary, Whose};
use ogv_core::branch::Protect;
use ogv_core::{Kind, OpId, PublicKey, Result, SecretKey, covers, fail};
use serde::Serialize;

use super::{Leftover, LeftoverKind, NamedKey, goes_back_to, name_of_rule};
use crate::identity::keys::{DERIVED_LABEL, KEY_DIGITS, derived_key, grant_with, mcp_name};
use crate::{Client, Snapshot};

/// So many grants go in one call.
const BATCH: usize = 256;
const LATE: &str =
    "the old key granted it, or its lead, too late to be trusted; if it is yours, give a later `--before`";

/// Which key to rotate.
#[derive(Clone, Default)]
pub struct Rotation {
    /// The old key, six or more of its first digits, or its person's name.
    pub old: String,
    /// What the old key has granted from this time on is not moved. By default that is when the new key was granted.
    pub before: Option<u64>,
    /// Lets someone who is no admin revoke the old key, and shows which agents' keys are derived from it.
    pub old_secret: Option<SecretKey>,
}

/// How far a rotation has come, over all its runs.
#[derive(Clone, Debug, Serialize)]
pub struct Rotated {
    /// The key that is replaced.
    pub old: PublicKey,
    /// The one that replaces it.
    pub new: PublicKey,
    /// The agents that go on under the new key.
    pub regranted: Vec<NamedKey>,
    /// The paths of each rule that names the new key beside the old.
    pub rules: Vec<String>,
    /// Whether the old key is revoked.
    pub revoked: bool,
    /// What is not moved.
    pub left: Vec<Leftover>,
}

/// An old key and its successor, as an admin has paired them.
struct Succession<'a> {
    old: PublicKey,
    new: KeyFacts,
    before: u64,
    asked: &'a Rotation,
}

/// The old key's agents, by what is to become of them.
#[derive(Default)]
struct Agents {
    moved: Vec<NamedKey>,
    to_move: Vec<KeyFacts>,
    /// The keys that whoever has the old one may have too.
    distrusted: Vec<Leftover>,
    /// Whether some are distrusted only for the time of their grants.
    has_late: bool,
}

impl Client {
    /// Signed by the new key, it does all that this key has the right to. Any other admin can see to the rules and the
    /// revocation. It fails while a replica group is out of reach, and can be called again after any failure.
    #[ogv_core::boxed]
    pub async fn rotate_key(&self, asked: &Rotation) -> Result<Rotated> {
        let client = self.live().on_main();
        client.resend().await?;
        client.acknowledged().await?;
        let own = client.facts_of_grant(client.signer().author).await?.author.grant;
        let succession = client.succession(asked, own.key).await?;
        let (old, new) = (succession.old, succession.new.author.grant.key);
        if own.key == old || own.key != new && !own.admin {
            fail!(Forbidden, "only the key that replaces it, or another admin's, can rotate that key"; "sign with the new key, by `--key FILE`");
        }
        let mut revoked = client.grants_of_key(old).await?.iter().all(|it| it.author.revoked);
        let mut agents = client.agents_in(&succession).await?;
        if own.key == new && revoked && asked.before.is_none() && !agents.to_move.is_empty() {
            fail!(
                Ambiguous, "the old key is revoked already, so a thief may have granted some of its agents";
                "give `--before TIME`, with a time at which only its owner had it"
            );
        }
        let mut left = client.regrant(new, &mut agents).await?;
        // A stolen key must stop whatever is left. Any other waits, as it would stop those agents too.
        let may_revoke = left.is_empty() && !agents.has_late || asked.before.is_some();
        if !revoked && may_revoke {
            revoked = client.revoke_replaced(&succession, own.admin).await?;
            if revoked {
                // Leads may have granted more meanwhile.
                client.acknowledged().await?;
                agents = client.agents_in(&succession).await?;
                left = client.regrant(new, &mut agents).await?;
            }
        }
        if !revoked {
            let reason = match may_revoke {
                true => {
                    "the old key still works; run this again with `--old-key FILE`, or have an admin run it"
                }
                false => {
                    "the old key still works, as agents that are not moved would stop with it; to let them, give `--before TIME`"
                }
            };
            left.push(LeftoverKind::Key.left(&succession.new.author.grant.name, None, reason));
        }
        left.extend(agents.distrusted);
        let rules = client.move_rules(old, new, own.admin && revoked, &mut left).await?;
        left.extend(client.stuck_branches(old).await?);
        agents.moved.sort();
        Ok(Rotated { old, new, regranted: agents.moved, rules, revoked, left })
    }

    /// Grants the agents that are still to be moved, if this is the new key. Gives those that it could not.
    async fn regrant(&self, new: PublicKey, agents: &mut Agents) -> Result<Vec<Leftover>> {
        let left =
            |it: &KeyFacts, why: &str| LeftoverKind::Key.left(&it.author.grant.name, it.author.id, why);
        if self.signer().key.public() != new {
            let reason = "only the new key can grant it again; run this with that key";
            return Ok(agents.to_move.iter().map(|it| left(it, reason)).collect());
        }
        let (about, mut refused) = (self.about_keys("Rotate the sponsor's key"), Vec::new());
        for some in agents.to_move.chunks(BATCH) {
            let sign = |it: &KeyFacts| {
                Ok(self
                    .signer()
                    .sign(grant_with(it.author.grant.clone(), it.limits.clone()), &about)?
                    .submission())
            };
            let grants = some.iter().map(sign).collect::<Result<Vec<_>>>()?;
            for (agent, saved) in some.iter().zip(self.submit_each(grants).await) {
                match saved {
                    Ok(_) => agents.moved.push(agent.into()),
                    Err(error) if error.retryable() => return Err(error),
                    Err(error) => {
                        refused.push(left(agent, &format!("its grant was refused: {}", error.message)))
                    }
                }
            }
        }
        Ok(refused)
    }

    /// Whether it has the means to.
    async fn revoke_replaced(&self, succession: &Succession<'_>, is_admin: bool) -> Result<bool> {
        let revoker = match &succession.asked.old_secret {
            _ if is_admin => self.clone(),
            Some(secret) => self.cluster().client(secret.clone()).await?,
            None => return Ok(false),
        };
        // A node that had the revocation without the new grants would refuse the agents.
        self.await_every_node().await;
        revoker.observe(&self.token())?;
        revoker.revoke_named(&succession.old.to_string()).await?;
        self.observe(&revoker.token())?;
        self.await_every_node().await;
        Ok(true)
    }

    /// The old key stays in each rule, so that its rejections and failed tests stand. The new one joins only once that is
    /// revoked, or one person would have two voices.
    async fn move_rules(
        &self,
        old: PublicKey,
        new: PublicKey,
        may_move: bool,
        left: &mut Vec<Leftover>,
    ) -> Result<Vec<String>> {
        let with_new = |keys: &[PublicKey]| {
            let all = keys.iter().copied().chain(keys.contains(&old).then_some(new));
            Vec::from_iter(BTreeSet::from_iter(all))
        };
        let mut moved = BTreeSet::new();
        for found in self.protections().await? {
            let (rule, name) = (&found.rule, name_of_rule(&found.rule));
            if !rule.reviewers.contains(&old) && !rule.testers.contains(&old) {
                continue;
            }
            let remade = Protect {
                reviewers: with_new(&rule.reviewers),
                testers: with_new(&rule.testers),
                ..rule.clone()
            };
            if remade != *rule && !may_move {
                let reason = "it names only the old key; an admin can run this to add the new one, once the old is revoked";
                left.push(LeftoverKind::Rule.left(name, found.op, reason));
                continue;
            } else if remade != *rule {
                self.replace_rule(found.op, remade, "Rotate a key").await?;
            }
            moved.insert(name);
        }
        Ok(moved.into_iter().collect())
    }
}

impl Snapshot {
    async fn succession<'a>(&self, asked: &'a Rotation, own: PublicKey) -> Result<Succession<'a>> {
        let (who, mut pairs) = (&asked.old, BTreeMap::new());
        let mut called = self.keys_called(who, KEY_DIGITS).await?;
        called.retain(|it| it.author.grant.kind == Kind::Person);
        for name in BTreeSet::from_iter(called.iter().map(|it| it.author.grant.name.clone())) {
            for new in self.keys(Whose::Named(name)).await?.into_iter().filter(|it| !it.author.revoked) {
                if let Some(old) =
                    new.replaces.filter(|old| called.iter().any(|it| it.author.grant.key == *old))
                {
                    pairs.entry((old, new.author.grant.key)).or_insert(new);
                }
            }
        }
        if pairs.keys().any(|it| it.1 == own) {
            pairs.retain(|it, _| it.1 == own);
        }
        let Some(((old, _), new)) = pairs.pop_first() else {
            fail!(
                NotFound, "no key in force replaces a person's key that is called {who:?}";
                "have an admin grant the new one, with `--name NAME --replaces OLD`"
            );
        };
        if !pairs.is_empty() {
            fail!(Ambiguous, "{who:?} could mean several old keys, or one that several replace"; "give the old key, and sign with the new one");
        }
        if asked.old_secret.as_ref().is_some_and(|it| it.public() != old) {
            fail!(Invalid, "that file does not have the old key, {old}"; "give the right one, or none");
        }
        let before = match asked.before {
            Some(time) => time,
            None => self.saved(new.author.id).await?.time,
        };
        Ok(Succession { old, new, before, asked })
    }

    async fn open_under(&self, old: PublicKey) -> Result<Vec<OpenBranch>> {
        let has_one =
            move |open: &OpenBranch| std::future::ready(open.authors.iter().any(|it| goes_back_to(it, old)));
        self.open_branches(BranchFilter::default()).try_filter(has_one).try_collect().await
    }

    /// The grants of the person's agents that have not expired or have work on a branch, and all that are above those.
    async fn grants_at_stake(&self, succession: &Succession<'_>) -> Result<BTreeMap<OpId, KeyFacts>> {
        let (name, now) = (succession.new.author.grant.name.clone(), self.cluster().now());
        let mut found = self.keys(Whose::UnexpiredAgentsOf(name, now)).await?;
        let authors = self.open_under(succession.old).await?.into_iter().flat_map(|it| it.authors);
        let expired = authors.filter(|it| goes_back_to(it, succession.old) && it.limits.has_expired(now));
        for key in BTreeSet::from_iter(expired.map(|it| it.key)) {
            found.extend(self.grants_of_key(key).await?);
        }
        let mut all = BTreeMap::from_iter(found.iter().map(|it| (it.author.id, it.clone())));
        while let Some(below) = found.pop() {
            if below.author.grant.kind == Kind::Agent && !all.contains_key(&below.by) {
                let above = self.facts_of_grant(below.by).await?;
                all.insert(below.by, above.clone());
                found.push(above);
            }
        }
        Ok(all)
    }

    async fn agents_in(&self, succession: &Succession<'_>) -> Result<Agents> {
        let (all, new) = (self.grants_at_stake(succession).await?, succession.new.author.grant.key);
        let old = self.grants_of_key(succession.old).await?.iter().map(|it| it.author.id).collect();
        let granted =
            self.signed_by(old, false).try_filter(|it| std::future::ready(it.kind == OpKind::Grant));
        let granted: BTreeMap<_, _> = granted.map_ok(|it| (it.id, it)).try_collect().await?;
        let mut agents = Agents::default();
        let (mut trusted, mut distrusted, mut moved) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let derived = succession.derived(&all, &granted);
        for facts in all.values().filter(|it| it.author.grant.kind == Kind::Agent && !it.has_stopped) {
            let above = |it: &&KeyFacts| all.get(&it.by).filter(|it| it.author.grant.kind == Kind::Agent);
            let first = std::iter::successors(Some(facts), above).last().unwrap_or(facts);
            let key = facts.author.grant.key;
            match granted.get(&first.author.id) {
                None if all[&first.by].author.grant.key == new => {
                    moved.entry(key).or_insert(Vec::new()).push(facts)
                }
                None => {}
                Some(_) if derived.contains(&key) => {
                    distrusted.insert(
                        key,
                        (facts, "its key is derived from the old one; `ogv mcp` makes another from the new"),
                    );
                }
                Some(grant) if grant.listed.time >= succession.before => {
                    distrusted.insert(key, (facts, LATE));
                }
                Some(_) => trusted.entry(key).or_insert(Vec::new()).push(facts),
            }
        }
        distrusted.retain(|key, _| !trusted.contains_key(key) && !moved.contains_key(key));
        agents.has_late = distrusted.values().any(|it| it.1 == LATE);
        for (key, grants) in trusted {
            // Each grant of a key has all the rights of those that were in force before it.
            let end = |it: &KeyFacts| it.limits.expires.unwrap_or(u64::MAX);
            let widest =
                grants.into_iter().reduce(|a, b| if end(b) > end(a) || allows_all(b, a) { b } else { a });
            let Some(widest) = widest else { continue };
            match moved.get(&key).is_some_and(|again| again.iter().any(|it| allows_all(it, widest))) {
                true => agents.moved.push(widest.into()),
                false => agents.to_move.push(widest.clone()),
            }
        }
        let left =
            |(it, why): (&KeyFacts, &str)| LeftoverKind::Key.left(&it.author.grant.name, it.author.id, why);
        agents.distrusted.extend(distrusted.into_values().map(left));
        for late in
            granted.values().filter(|it| it.listed.time >= succession.before && !all.contains_key(&it.id))
        {
            let Some(facts) = self.keys(Whose::Grant(late.id)).await?.pop() else { continue };
            if facts.author.grant.kind == Kind::Person
                && !facts.author.revoked
                && facts.author.grant.key != new
            {
                let reason = "the old key granted this person too late to be trusted, and they do not stop with it; see `ogv repair`";
                agents.distrusted.push(left((&facts, reason)));
            }
        }
        Ok(agents)
    }

    /// The open branches that cannot be merged without the old key.
    async fn stuck_branches(&self, old: PublicKey) -> Result<Vec<Leftover>> {
        let mut left = Vec::new();
        for open in self.open_under(old).await?.into_iter().filter(|it| it.tag.is_none()) {
            let name = &open.name;
            for author in open.authors.iter().filter(|it| goes_back_to(it, old) && !open.is_adopted(it)) {
                let reason = match author.key == old {
                    true => format!(
                        "it has work of the old key; if that is yours, run `ogv approve {name}` with the new one"
                    ),
                    false if author.is_revoked => {
                        format!(
                            "it has work of {:?}, which has stopped; pick what you trust onto another branch",
                            author.name
                        )
                    }
                    false => continue,
                };
                left.push(LeftoverKind::Branch.left(name, None, reason));
            }
        }
        Ok(left)
    }
}

fn allows_all(one: &KeyFacts, other: &KeyFacts) -> bool {
    covers((&one.author.grant, &one.limits), (&other.author.grant, &other.limits))
}

impl Succession<'_> {
    /// The agents' keys that can be worked out from the old one. Earlier releases did not label their grants.
    fn derived(
        &self,
        all: &BTreeMap<OpId, KeyFacts>,
        granted: &BTreeMap<OpId, Summary>,
    ) -> BTreeSet<PublicKey> {
        let is_derived = |it: &&KeyFacts| {
            let grant = &it.author.grant;
            match &self.asked.old_secret {
                Some(secret) => derived_key(secret, &grant.name).public() == grant.key,
                None => {
                    grant.name == mcp_name(&self.new.author.grant.name)
                        || granted.get(&it.author.id).is_some_and(|it| it.labels.contains_key(DERIVED_LABEL))
                }
            }
        };
        all.values().filter(is_derived).map(|it| it.author.grant.key).collect()
    }
}
