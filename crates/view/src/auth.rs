//! Keys, tags and the feature level. They are few, so every view has them all, in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use ogv_core::api::{Author, Page, Tagged};
use ogv_core::{
    Body, Features, Grant, Kind, Limits, OpId, Position, PublicKey, Result, Signed, Tag, Token, fail,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::storage::{Key, Rows};
use crate::timeline::Snapshot;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Event {
    op: OpId,
    author: OpId,
    stamp: u64,
    position: Position,
    change: Change,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Change {
    Grant(Grant, Limits),
    Level(Features),
    Revoke(PublicKey),
    Tag(Tag),
}

impl Event {
    pub fn of(signed: &Signed, position: Position) -> Option<Event> {
        let change = match &signed.op.body {
            Body::Genesis { admin: grant, .. } | Body::Grant(grant) => {
                Change::Grant(grant.clone(), Limits::default())
            }
            Body::LimitedGrant(grant, limits) => Change::Grant(grant.clone(), limits.clone()),
            Body::Level(_) => Change::Level(Features::of(signed)),
            Body::Revoke(key) => Change::Revoke(*key),
            Body::Tag(tag) => Change::Tag(tag.clone()),
            _ => return None,
        };
        Some(Event { op: signed.id, author: signed.op.author, stamp: signed.op.stamp, position, change })
    }
}

struct Granted {
    grant: Grant,
    limits: Limits,
    by: OpId,
    stamp: u64,
    position: Position,
}

#[derive(Default)]
pub struct Catalog {
    grants: FxHashMap<OpId, Granted>,
    by_key: FxHashMap<PublicKey, Vec<OpId>>,
    by_name: FxHashMap<String, Vec<OpId>>,
    revoked: BTreeSet<PublicKey>,
    features: Features,
    /// By stamp and id, with the author and every copy's position.
    tags: BTreeMap<(u64, OpId), (Tag, OpId, Vec<Position>)>,
    tags_by_name: BTreeMap<String, BTreeSet<(u64, OpId)>>,
    events: u64,
}

impl Catalog {
    pub(crate) fn load(genesis: &Signed, rows: &Rows) -> Result<Catalog> {
        let mut catalog = Catalog { features: Features::of(genesis), ..Catalog::default() };
        catalog.add(Event::of(genesis, Position::default()).expect("a genesis grants a key"));
        rows.each(&Key::Event(0).kind(), |_, event| catalog.add(event))?;
        Ok(catalog)
    }

    pub(crate) fn record(&mut self, event: Event, rows: &Rows) {
        rows.put(Key::Event(self.events), &event);
        self.add(event);
    }

    fn add(&mut self, Event { op, author, stamp, position, change }: Event) {
        self.events += 1;
        match change {
            Change::Grant(..) if self.grants.contains_key(&op) => {}
            Change::Grant(grant, limits) => {
                self.by_name.entry(grant.name.clone()).or_default().push(op);
                self.by_key.entry(grant.key).or_default().push(op);
                self.grants.insert(op, Granted { grant, limits, by: author, stamp, position });
            }
            Change::Level(features) => self.features.merge(features),
            Change::Revoke(key) => drop(self.revoked.insert(key)),
            Change::Tag(tag) => {
                self.tags_by_name.entry(tag.name.clone()).or_default().insert((stamp, op));
                self.tags.entry((stamp, op)).or_insert((tag, author, Vec::new())).2.push(position)
            }
        }
    }

    pub fn features(&self) -> Features {
        self.features
    }

    /// Those for whom a grant acts: whoever granted it if it is an agent's, and so on up to a person.
    fn sponsors<'a>(&'a self, granted: &'a Granted) -> impl Iterator<Item = &'a Granted> {
        let above = |it: &Granted| self.grants.get(&it.by).filter(|_| it.grant.kind == Kind::Agent);
        std::iter::successors(above(granted), move |it| above(it))
    }

    fn sponsor<'a>(&'a self, granted: &'a Granted) -> Option<&'a Grant> {
        self.sponsors(granted).last().map(|it| &it.grant)
    }

    /// An agent acts for its sponsors, so it stops when one of them does.
    fn is_revoked(&self, granted: &Granted) -> bool {
        let mut all = self.sponsors(granted).chain([granted]);
        !self.revoked.is_empty() && all.any(|it| self.revoked.contains(&it.grant.key))
    }

    pub fn limits(&self, id: OpId) -> Option<&Limits> {
        self.grants.get(&id).map(|granted| &granted.limits)
    }

    /// The grants of this name, revoked or not.
    pub fn named(&self, name: &str) -> &[OpId] {
        self.by_name.get(name).map_or(&[], |ids| ids)
    }

    /// The grants of this key, revoked or not.
    pub fn of_key(&self, key: PublicKey) -> &[OpId] {
        self.by_key.get(&key).map_or(&[], |ids| ids)
    }

    pub fn author(&self, id: OpId) -> Option<Author> {
        let granted = self.grants.get(&id)?;
        let sponsor = self.sponsor(granted).map(|sponsor| sponsor.name.clone());
        Some(Author { id, grant: granted.grant.clone(), sponsor, revoked: self.is_revoked(granted) })
    }

    /// By ascending id.
    pub fn authors(&self, after: Option<OpId>, limit: usize) -> Page<Author> {
        let ids = BTreeSet::from_iter(self.grants.keys().copied().filter(|id| Some(*id) > after));
        Page::of(ids.into_iter().take(limit + 1).filter_map(|id| self.author(id)).collect(), limit)
    }

    pub fn name(&self, id: OpId) -> Option<&str> {
        self.grants.get(&id).map(|granted| granted.grant.name.as_str())
    }

    /// The grant that `key` acts under: of those in force, the one with most rights, then the oldest.
    pub fn caller(&self, key: PublicKey) -> Result<OpId> {
        let Some(ids) = self.by_key.get(&key) else {
            fail!(
                UnknownKey,
                "the key {key} has no grant in this repository"; "ask an admin to grant it"
            );
        };
        let in_force =
            ids.iter().map(|id| (&self.grants[id], *id)).filter(|(granted, _)| !self.is_revoked(granted));
        match in_force.min_by_key(|(it, id)| (!it.grant.admin, it.grant.kind == Kind::Agent, it.stamp, *id)) {
            Some((_, id)) => Ok(id),
            None => fail!(
                RevokedKey,
                "the key {key}, or its sponsor's, is revoked; ask an admin to grant a new one"
            ),
        }
    }

    /// Checks that the author of `signed` may make it. Gives the key that must have signed it, and where
    /// its grant is stored.
    pub fn authorise(&self, signed: &Signed) -> Result<(PublicKey, Position)> {
        let id = signed.op.author;
        let Some(author) = self.grants.get(&id) else {
            fail!(
                UnknownKey,
                "the operation's author, {id}, is no grant in this repository; have the key granted first"
            );
        };
        let Grant { key, name, admin, .. } = &author.grant;
        if self.is_revoked(author) {
            fail!(
                RevokedKey,
                "the key of {name:?}, or its sponsor's, is revoked; ask an admin to grant a new one"
            );
        }
        author.grant.permits_within(&author.limits, &signed.op)?;
        match &signed.op.body {
            Body::Grant(new) | Body::LimitedGrant(new, _)
                if !admin && self.of_key(new.key).iter().any(|other| self.grants[other].by != id) =>
            {
                fail!(Forbidden, "someone else has granted the key {} already; make a new key", new.key)
            }
            Body::Revoke(target) if !admin && target != key => {
                let is_theirs = |other| self.sponsors(&self.grants[other]).any(|it| it.grant.key == *key);
                if self.of_key(*target).is_empty() || !self.of_key(*target).iter().all(is_theirs) {
                    fail!(
                        Forbidden,
                        "{name:?} may revoke only their own key and their own agents'; ask an admin"
                    );
                }
            }
            Body::Tag(new) if self.tag_is_taken(&new.name, signed.id) => {
                fail!(
                    Invalid,
                    "the tag {:?} exists already, and a tag never moves; choose another name",
                    new.name
                )
            }
            _ => {}
        }
        Ok((*key, author.position))
    }

    fn tag_is_taken(&self, name: &str, by_other_than: OpId) -> bool {
        self.tags_by_name.get(name).is_some_and(|same| same.iter().all(|(_, op)| *op != by_other_than))
    }

    /// Oldest first.
    pub fn tags(
        &self,
        name: Option<&str>,
        after: Option<(u64, OpId)>,
        limit: usize,
        snapshot: &Snapshot,
    ) -> Page<Tagged> {
        let later = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let all = name.is_none().then(|| self.tags.range(later).map(|(key, _)| key));
        let named = name.and_then(|name| self.tags_by_name.get(name)).map(|keys| keys.range(later));
        let tagged =
            all.into_iter().flatten().chain(named.into_iter().flatten()).filter_map(|&(stamp, op)| {
                let (tag, author, copies) = &self.tags[&(stamp, op)];
                let copies =
                    Vec::from_iter(copies.iter().copied().filter(|copy| snapshot.cut.contains(*copy)));
                let token = Token { cluster: snapshot.token.cluster, packs: tag.cut.clone() };
                let is_here = snapshot.cut.covers(&tag.cut);
                (!copies.is_empty()).then(|| Tagged {
                    op,
                    author: *author,
                    stamp,
                    tag: tag.clone(),
                    token,
                    is_here,
                    copies,
                })
            });
        Page::of(tagged.take(limit + 1).collect(), limit)
    }
}
