//! Which new grants are taken: one must do what it says, and must not pass for someone else.

use ogv_core::{Format, Grant, Kind, Limits, OpId, Operation, Result, fail};

use super::Catalog;
use super::grants::{Granted, List, granter};

/// Whether one grant allows all that another does, for as long.
pub fn covers((grant, limits): (&Grant, &Limits), (other, within): (&Grant, &Limits)) -> bool {
    let may_grant = |grant: &Grant, limits: &Limits| grant.kind == Kind::Person || limits.can_grant;
    within.are_within(limits)
        && (grant.kind == other.kind || (grant.kind, other.kind) == (Kind::Person, Kind::Agent))
        && grant.admin >= other.admin
        && grant.vouch >= other.vouch
        && may_grant(grant, limits) >= may_grant(other, within)
}

/// See [`Granted::has_leads`].
pub fn has_leads(op: &Operation) -> bool {
    op.format >= Format::Three && op.grant().is_some_and(|grant| grant.kind == Kind::Agent)
}

impl Catalog {
    /// Whether the key of `grant` has one in force at `now` that allows all the same, under the same name and sponsor.
    pub fn is_renewed(&self, grant: OpId, now: u64) -> bool {
        let Some(old) = self.grants.get(grant) else { return false };
        let holder = |it: &Granted| {
            (it.grant.name.clone(), self.grants.sponsors(it).last().map(|sponsor| sponsor.grant.name.clone()))
        };
        let all = self.of_key(old.grant.key).into_iter().filter_map(|id| self.grants.get(id));
        let mut in_force = all.filter(|it| !self.grants.is_revoked(it) && !it.limits.has_expired(now));
        in_force.any(|new| covers(new.rights(), old.rights()) && holder(&new) == holder(&old))
    }

    /// For an operation that is new at the time `now`, and whose author is authorised.
    pub fn check_grant(&self, op: &Operation, now: u64) -> Result<()> {
        let Some(new) = op.grant() else { return Ok(()) };
        self.check_name(op, new)?;
        if self.is_revoked(new.key) {
            fail!(Invalid, "the key {} is revoked, which is for good", new.key; "make a new key");
        }
        let mut leads = Default::default();
        self.grants.add_leads(new.key, &mut leads);
        if let Some((_, lead)) = leads.iter().find(|(key, _)| has_leads(op) && self.is_revoked(*key)) {
            fail!(Invalid, "the key {} has stopped with that of {lead:?}, which is for good", new.key; "make a new key");
        }
        // A grant is never replaced, so a later one can only add to those that are in force.
        let limits = op.limits().cloned().unwrap_or_default();
        let earlier = self.of_key(new.key).into_iter().filter_map(|id| self.grants.get(id));
        for old in earlier.filter(|it| !self.grants.is_revoked(it) && !it.limits.has_expired(now)) {
            let name = &old.grant.name;
            if *name != new.name || !covers((new, &limits), old.rights()) {
                fail!(
                    Invalid,
                    "the key is granted to {name:?}, and a further grant cannot rename it or take away rights or time";
                    "revoke it, and make a new key"
                );
            }
            // A second sponsor would keep the agent going after the first had stopped it.
            if let Some(sponsor) = self.grants.sponsors(&old).last().map(|it| it.grant.name.clone())
                && let Some(author) = self.author(op.author).filter(|_| new.kind == Kind::Agent)
                && author.sponsor.unwrap_or(author.grant.name) != sponsor
            {
                fail!(Invalid, "{name:?} is an agent of {sponsor:?}"; "have {sponsor} renew it, or make a new key");
            }
        }
        Ok(())
    }

    /// An agent's lines show its name and its sponsor's. So among one sponsor's agents, a name is for the agent who
    /// first gave it to give again, or for the sponsor.
    fn check_name(&self, op: &Operation, new: &Grant) -> Result<()> {
        let (name, Some(author)) = (&new.name, self.author(op.author)) else { return Ok(()) };
        if new.kind == Kind::Agent && !self.grants.listed(List::PeopleNamed(name), None, 1).is_empty() {
            fail!(Forbidden, "{name:?} is a person's name, so an agent cannot take it"; "choose another");
        }
        let Some(sponsor) = author.sponsor.filter(|_| *name != author.grant.name && !author.grant.admin)
        else {
            return Ok(());
        };
        let givers = List::Givers(&sponsor, name);
        if !self.grants.listed(givers, None, 1).is_empty()
            && !self.grants.has(givers, granter(&author.grant.name))
        {
            let own = &author.grant.name;
            fail!(Forbidden, "someone else has named an agent of {sponsor:?} {name:?}"; "choose another name, such as {own}-{name}");
        }
        Ok(())
    }
}
