//! Keys and tags. They are few, so every view has them all, in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use ogv_core::api::{Author, Page, Tagged};
use ogv_core::{Body, Grant, Kind, OpId, Position, PublicKey, Result, Signed, Tag, Token, fail};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Moment;
use crate::rows::{Key, Rows};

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
    Grant(Grant),
    Revoke(PublicKey),
    Tag(Tag),
}

impl Event {
    pub fn of(signed: &Signed, position: Position) -> Option<Event> {
        let change = match &signed.op.body {
            Body::Genesis { admin: grant, .. } | Body::Grant(grant) => Change::Grant(grant.clone()),
            Body::Revoke(key) => Change::Revoke(*key),
            Body::Tag(tag) => Change::Tag(tag.clone()),
            _ => return None,
        };
        Some(Event { op: signed.id, author: signed.op.author, stamp: signed.op.stamp, position, change })
    }
}

struct Granted {
    grant: Grant,
    by: OpId,
    stamp: u64,
    position: Position,
}

#[derive(Default)]
pub struct Catalog {
    grants: FxHashMap<OpId, Granted>,
    by_key: FxHashMap<PublicKey, Vec<OpId>>,
    revoked: BTreeSet<PublicKey>,
    /// By stamp and id, with the author and every copy's position.
    tags: BTreeMap<(u64, OpId), (Tag, OpId, Vec<Position>)>,
    tags_by_name: BTreeMap<String, BTreeSet<(u64, OpId)>>,
    events: u64,
}

impl Catalog {
    pub(crate) fn load(genesis: &Signed, rows: &Rows) -> Result<Catalog> {
        let mut catalog = Catalog::default();
        catalog.add(Event::of(genesis, Position::default()).expect("a genesis grants a key"));
        for event in rows.committed(Key::Event(0), Key::Event(u64::MAX)) {
            catalog.add(event?);
        }
        Ok(catalog)
    }

    pub(crate) fn record(&mut self, event: Event, rows: &Rows) {
        rows.put(Key::Event(self.events), &event);
        self.add(event);
    }

    fn add(&mut self, Event { op, author, stamp, position, change }: Event) {
        self.events += 1;
        match change {
            Change::Grant(_) if self.grants.contains_key(&op) => {}
            Change::Grant(grant) => {
                self.by_key.entry(grant.key).or_default().push(op);
                self.grants.insert(op, Granted { grant, by: author, stamp, position });
            }
            Change::Revoke(key) => drop(self.revoked.insert(key)),
            Change::Tag(tag) => {
                self.tags_by_name.entry(tag.name.clone()).or_default().insert((stamp, op));
                self.tags.entry((stamp, op)).or_insert((tag, author, Vec::new())).2.push(position)
            }
        }
    }

    fn sponsor(&self, granted: &Granted) -> Option<&Grant> {
        self.grants.get(&granted.by).filter(|_| granted.grant.kind == Kind::Agent).map(|by| &by.grant)
    }

    /// An agent acts for its sponsor, so it stops when the sponsor does.
    fn is_revoked(&self, granted: &Granted) -> bool {
        [Some(&granted.grant), self.sponsor(granted)]
            .iter()
            .flatten()
            .any(|grant| self.revoked.contains(&grant.key))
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
                "the key {key} has no grant in this repository; ask an admin to run `ogv key grant`"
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
        author.grant.permits(&signed.op)?;
        let grants_of = |key: &PublicKey| self.by_key.get(key).into_iter().flatten();
        match &signed.op.body {
            Body::Grant(new) if !admin && grants_of(&new.key).any(|other| self.grants[other].by != id) => {
                fail!(Forbidden, "someone else has granted the key {} already; make a new key", new.key)
            }
            Body::Revoke(target) if !admin && target != key => {
                let mut sponsors =
                    grants_of(target).map(|other| self.sponsor(&self.grants[other])).peekable();
                if sponsors.peek().is_none()
                    || !sponsors.all(|sponsor| sponsor.is_some_and(|it| it.key == *key))
                {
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
        moment: &Moment,
    ) -> Page<Tagged> {
        let later = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let all = name.is_none().then(|| self.tags.range(later).map(|(key, _)| key));
        let named = name.and_then(|name| self.tags_by_name.get(name)).map(|keys| keys.range(later));
        let tagged =
            all.into_iter().flatten().chain(named.into_iter().flatten()).filter_map(|&(stamp, op)| {
                let (tag, author, copies) = &self.tags[&(stamp, op)];
                let copies = Vec::from_iter(copies.iter().copied().filter(|copy| moment.cut.contains(*copy)));
                let token = Token { cluster: moment.token.cluster, packs: tag.cut.clone() };
                let is_here = moment.cut.covers(&tag.cut);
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
