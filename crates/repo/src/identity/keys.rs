//! Whom a user means by a name, and the keys that are made and stopped for them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ogv_core::api::{Ack, Author, Call, KeyFacts, Query, Whose};
use ogv_core::limits;
use ogv_core::{Body, Code, Grant, Hash, Kind, Level, Limits, OpId, PublicKey, Result, SecretKey, fail};
use ogv_edit::Outgoing;
use ogv_transport::{PARALLEL, answer};

use crate::{Client, Snapshot, create_key, read_key};

/// A shorter start of a key is too easily a misspelt name, such as `a7` or `cafe`.
const KEY_DIGITS: usize = 6;
/// After a person's name, it means all their agents.
const EVERY_AGENT: &str = "/*";
/// The most keys that a refusal lists.
const LISTED: usize = 10;

/// `SPONSOR/NAME` for an agent, and otherwise the name.
fn full_name(author: &Author) -> String {
    let sponsor = author.sponsor.iter().map(|sponsor| format!("{sponsor}/"));
    String::from_iter(sponsor) + &author.grant.name
}

fn is_named(author: &Author, who: &str) -> bool {
    let is_sponsored =
        || who.strip_suffix(EVERY_AGENT).is_some_and(|sponsor| author.sponsor.as_deref() == Some(sponsor));
    author.grant.name == who || who.contains('/') && (full_name(author) == who || is_sponsored())
}

fn key_starts_with(author: &Author, digits: &str) -> bool {
    !digits.is_empty() && author.grant.key.to_string().starts_with(&digits.to_ascii_lowercase())
}

fn refuse_several<T>(who: &str, found: &[Author]) -> Result<T> {
    let each = found.iter().map(|author| format!("{} (key {})", full_name(author), author.grant.key.short()));
    let mut listed = Vec::from_iter(BTreeSet::from_iter(each));
    if listed.len() > LISTED {
        listed[LISTED] = format!("and {} more", listed.len() - LISTED);
        listed.truncate(LISTED + 1);
    }
    fail!(Ambiguous, "{who:?} could be any of {}", listed.join(", "); "give SPONSOR/NAME, or the key")
}

impl Snapshot {
    /// Some grants as they stand now, with their limits.
    #[ogv_core::boxed]
    pub async fn keys(&self, whose: Whose) -> Result<Vec<KeyFacts>> {
        let call = move |last: Option<&KeyFacts>, _| {
            Call::Query(Query::Keys { whose: whose.clone(), after: last.map(|it| it.author.id) })
        };
        self.pages(call, |reply| Ok(answer!(reply, Keys))).try_concat().await
    }

    /// The grants that `who` fits as a name or as `SPONSOR/NAME`, or as the start of a key if it has so many digits.
    #[ogv_core::boxed]
    pub async fn keys_called(&self, who: &str, digits: usize) -> Result<Vec<KeyFacts>> {
        if who.len() > 2 * limits::NAME_BYTES + 1 {
            fail!(
                TooLarge,
                "that name has {} bytes, and none has more than {}",
                who.len(),
                limits::NAME_BYTES
            );
        }
        let is_key = who.len() >= digits && who.bytes().all(|byte| byte.is_ascii_hexdigit());
        let tails = who.match_indices('/').map(|(at, _)| &who[at + 1..]);
        let mut lists = Vec::from_iter(tails.chain([who]).map(|name| Whose::Named(name.into())));
        lists.extend(who.strip_suffix(EVERY_AGENT).map(|sponsor| Whose::AgentsOf(sponsor.into())));
        lists.extend(is_key.then(|| Whose::KeyStart(who.to_ascii_lowercase())));
        let asked = stream::iter(Vec::from_iter(lists.into_iter().map(|whose| self.keys(whose))));
        let found = asked.buffered(PARALLEL).try_concat().boxed().await?;
        let fits = |it: &KeyFacts| is_named(&it.author, who) || is_key && key_starts_with(&it.author, who);
        Ok(BTreeMap::from_iter(found.into_iter().filter(fits).map(|it| (it.author.id, it)))
            .into_values()
            .collect())
    }
}

impl Client {
    /// What `limits` leaves open is as for this key.
    async fn granting(&self, grant: Grant, mut limits: Limits) -> Result<Body> {
        if self.level() >= Level::LIMITED_KEYS
            && let Some(own) = self.live().keys(Whose::Grant(self.signer().author)).await?.pop()
        {
            (limits.write, limits.expires) =
                (limits.write.or(own.limits.write), limits.expires.or(own.limits.expires));
            limits.branches_only |= own.limits.branches_only && !limits.is_read_only();
        }
        // A grant with no limits keeps the form that every feature level admits.
        Ok(if limits == Limits::default() { Body::Grant(grant) } else { Body::LimitedGrant(grant, limits) })
    }

    /// The operation of [`Client::grant_within`], for a caller that sends it itself.
    #[ogv_core::boxed]
    pub async fn sign_grant(&self, grant: Grant, limits: Limits, message: &str) -> Result<Outgoing> {
        self.signer().sign(self.granting(grant, limits).await?, &self.about_keys(message))
    }

    /// The operation of [`Client::revoke`], likewise.
    pub fn sign_revocation(&self, key: PublicKey, message: &str) -> Result<Outgoing> {
        self.signer().sign(Body::Revoke(key), &self.about_keys(message))
    }
}

impl Snapshot {
    /// The name of the person whom `who` means.
    #[ogv_core::boxed]
    pub async fn sponsor_named(&self, who: &str) -> Result<String> {
        match self.who(who).await?.swap_remove(0) {
            Author { grant: Grant { name, kind: Kind::Person, .. }, .. } => Ok(name),
            _ => {
                fail!(Invalid, "a sponsor is a person, and {who:?} is not"; "revoking an agent's own key also stops those that it has granted")
            }
        }
    }
}

impl Client {
    /// Stops all the agents of one person, and gives those that were still in force. If a region is out of reach, it
    /// stops those that it knows of, and fails.
    #[ogv_core::boxed]
    pub async fn revoke_agents(&self, sponsor: &str) -> Result<Vec<Author>> {
        let sponsor = self.sponsor_named(sponsor).await?;
        let in_force = || Whose::UnexpiredAgentsOf(sponsor.clone(), self.cluster().now());
        let mut stopped = self.revoke_known_agents(in_force()).await?;
        self.acknowledged().await?;
        stopped.extend(self.revoke_known_agents(in_force()).await?);
        // An expired key could be renewed. Those come last, as there may be millions.
        let now = self.cluster().now();
        let rest = self.revoke_known_agents(Whose::AgentsOf(sponsor)).await?;
        stopped.extend(rest.into_iter().filter(|it| !it.limits.has_expired(now)));
        Ok(stopped.into_iter().map(|it| it.author).collect())
    }

    async fn revoke_known_agents(&self, whose: Whose) -> Result<Vec<KeyFacts>> {
        let mut agents = self.keys(whose).await?;
        agents.retain(|it| !it.author.revoked);
        // An agent stops with whoever granted it, and that one can then grant no more.
        let ids = BTreeSet::from_iter(agents.iter().map(|it| it.author.id));
        let first = BTreeSet::from_iter(
            agents.iter().filter(|it| !ids.contains(&it.by)).map(|it| it.author.grant.key),
        );
        let revocations = first.into_iter().map(|key| Ok(self.sign_revocation(key, "")?.submission()));
        self.submit(revocations.collect::<Result<_>>()?).await?;
        Ok(agents)
    }

    /// As [`Client::grant`], for a key that may change only some paths, or only for a time.
    #[ogv_core::boxed]
    pub async fn grant_within(&self, grant: Grant, limits: Limits) -> Result<Ack> {
        self.write(self.granting(grant, limits).await?).await
    }
}

impl Snapshot {
    /// Every grant that `who` fits, as a name, as `SPONSOR/NAME`, or as a public key or its start.
    #[ogv_core::boxed]
    pub async fn all_called(&self, who: &str) -> Result<Vec<Author>> {
        Ok(self.keys_called(who, KEY_DIGITS).await?.into_iter().map(|it| it.author).collect())
    }

    /// As [`Snapshot::all_called`], but they must be the grants of one person, or of one sponsor's agent, unless
    /// `SPONSOR/*` asks for all of those.
    #[ogv_core::boxed]
    pub async fn who(&self, who: &str) -> Result<Vec<Author>> {
        let found = self.all_called(who).await?;
        match BTreeSet::from_iter(found.iter().map(|author| (&author.sponsor, &author.grant.name))).len() {
            0 => fail!(NotFound, "no granted key is called {who:?}"; "check its spelling"),
            1 => Ok(found),
            _ if who.ends_with(EVERY_AGENT) => Ok(found),
            _ => refuse_several(who, &found),
        }
    }
}

impl Client {
    /// Revokes the one key that `who` means. That is for good, so any doubt is refused. If the last
    /// `latest` was incomplete, a name may have a key that is not known here. Then it revokes the known one, and fails.
    #[ogv_core::boxed]
    pub async fn revoke_named(&self, who: &str) -> Result<(Author, Ack)> {
        let (mut found, now) = (self.keys_called(who, 1).await?, self.cluster().now());
        // Of one holder's keys, those that have stopped already are not meant.
        let works = |it: &KeyFacts| !it.author.revoked && !it.limits.has_expired(now);
        let in_force =
            BTreeSet::from_iter(found.iter().filter(|it| works(it)).map(|it| full_name(&it.author)));
        found.retain(|it| works(it) || !in_force.contains(&full_name(&it.author)));
        let found = Vec::from_iter(found.into_iter().map(|it| it.author));
        let is_complete = self.is_complete();
        let Some(author) = found.first().cloned() else {
            if !is_complete {
                fail!(Unavailable, "no key that is known here is called {who:?}, but some nodes are out of reach"; "try again when they are back");
            }
            fail!(NotFound, "no granted key is called {who:?}, or starts with that"; "check its spelling");
        };
        let Grant { key, name, .. } = &author.grant;
        if found.iter().any(|other| other.grant.key != *key) {
            return refuse_several(who, &found);
        }
        if who.len() < KEY_DIGITS && !is_named(&author, who) {
            fail!(Ambiguous, "no key is called {who:?}, though that of {name:?} starts so"; "if you mean that one, give its name");
        }
        let outlasts = |it: &Author| it.grant.key != *key && it.sponsor.as_ref() != Some(name);
        if !self.keys(Whose::Admins).await?.iter().any(|it| works(it) && outlasts(&it.author)) {
            fail!(Invalid, "that would leave the repository with no admin"; "grant another admin first");
        }
        let ack = self.revoke(*key).await?;
        if !is_complete && is_named(&author, who) {
            fail!(
                Unavailable, "{key} is revoked, but nodes that are out of reach may know another key of {who:?}";
                "try again when they are back, or give that key if you mean no other"
            );
        }
        Ok((author, ack))
    }

    /// Makes a key file and grants its key. After `NotConfirmed`, the same call sends the same grant again.
    pub async fn new_key(
        &self,
        file: &Path,
        grant: impl FnOnce(PublicKey) -> Grant,
        limits: Limits,
    ) -> Result<(PublicKey, OpId)> {
        let (mut is_made, grant) = (false, grant(PublicKey([0; 32])));
        // A life that is counted from now ends later at each repeat.
        let rights = Limits { expires: limits.expires.map(|_| 0), ..limits.clone() };
        let request = ("new key", std::path::absolute(file)?.into_os_string(), grant.clone(), rights);
        let (end, now) = (limits.expires, self.cluster().now());
        let body = async {
            let key = create_key(file)?.public();
            is_made = true;
            self.granting(Grant { key, ..grant }, limits).await
        };
        match self.write_once(&request, body).await {
            Ok(signed) if !is_made && outlives(&signed.op, end, now) => {
                let file = file.display();
                fail!(Invalid, "an earlier call has granted {file}, for longer"; "revoke it, and choose another file")
            }
            Ok(signed) => Ok((read_key(file)?.public(), signed.id)),
            Err(refusal) if is_made && self.sent_for(&request)?.is_none() => {
                std::fs::remove_file(file).ok();
                Err(refusal)
            }
            Err(error) => Err(error),
        }
    }

    /// A client for a program that acts for this one. If this key is a person's, it is that of an agent of theirs,
    /// granted on first use, whose name `name` makes from the person's. Its key is derived from the person's key and
    /// that name, so it needs no file and is the same on every machine.
    pub async fn own_agent(&self, name: impl FnOnce(&str) -> String) -> Result<Client> {
        let own = self.signer().author;
        let person = self.authors([own]).await?.get(own).grant.clone();
        if person.kind != Kind::Person {
            return Ok(self.clone());
        }
        let name = name(&person.name);
        let material = [b"ogv own agent:", &self.signer().key.seed()[..], name.as_bytes()].concat();
        let key = SecretKey::from_seed(Hash::of(&material).0);
        let agent = match self.cluster().client(key.clone()).await {
            // It expires with the person's key, and is renewed after that.
            Err(error) if matches!(error.code, Code::UnknownKey | Code::Forbidden) => {
                let grant = Grant { key: key.public(), name, kind: Kind::Agent, admin: false, vouch: false };
                self.cluster().client_for(key, self.grant_within(grant, Limits::default()).await?.op)
            }
            known => {
                let agent = known?;
                match self.share_limits(&agent).await {
                    // An admin has given it more than the person has.
                    Err(error) if matches!(error.code, Code::Invalid | Code::Forbidden) => agent,
                    shared => shared.map(|()| agent)?,
                }
            }
        };
        agent.observe(&self.token())?;
        Ok(agent)
    }
}

/// Whether a grant both ends later and lasts longer than one that is asked for `now`, to last until `end`.
fn outlives(grant: &ogv_core::Operation, end: Option<u64>, now: u64) -> bool {
    const SLACK: u64 = 1000;
    let ends = grant.limits().and_then(|limits| limits.expires).zip(end);
    ends.is_some_and(|(own, end)| {
        own > end && own.saturating_sub(grant.stamp) > end.saturating_sub(now) + SLACK
    })
}
