//! Which packs may have crossed one of this seat's own: been acknowledged, and followed by a question for all that was
//! acknowledged, whose answer lacks the own pack. See "Packs that cross" in `docs/replication.md` for why this is all.

use ogv_core::{Cut, Position};

use super::Replica;
use crate::message::{Report, Word};

/// What a seat knows of the packs that may have crossed one of its own.
#[derive(Debug, PartialEq)]
pub enum Crossing {
    /// They are all in this cut, though some may not be saved yet.
    Within(Cut),
    /// The answer that will tell is on its way.
    Awaited,
    Unknown,
}

impl Replica {
    /// `number` is of a pack of this node's own stream, which it knows to be saved.
    pub fn crossing(&self, number: u64) -> Crossing {
        if self.majority != 2 || !self.is_ready_witness() || self.links.iter().any(|link| !link.seated) {
            return Crossing::Unknown;
        }
        if self.links.iter().all(|link| link.session.vouched_for < number) {
            return Crossing::Awaited;
        }
        let here = self.streams.iter().map(|(&stream, it)| Position { stream, number: it.end.packs });
        let others =
            here.chain(self.claimed.iter()).filter(|it| it.stream != self.own.stream && it.number > 0);
        Crossing::Within(others.chain([Position { stream: self.own.stream, number }]).collect())
    }

    /// Takes any report, believed or not, since its sender may believe the reply.
    pub(super) fn note_claims(&mut self, link: usize, report: &Report) {
        let (holder, writes) = (self.links[link].holder, self.links[link].session.writes);
        let writes = writes.filter(|_| report.incarnations.get(holder) == Some(&self.incarnations[holder]));
        for claim in &report.claims {
            // Only its writer acknowledges a pack.
            let number = if writes == Some(claim.stream) { claim.saved } else { claim.saved.max(claim.held) };
            self.claimed.extend((number > 0).then_some(Position { stream: claim.stream, number }));
        }
    }

    /// Takes an answer of the current session.
    pub(super) fn note_answer(&mut self, link: usize, report: &Report, word: Word) {
        let own = report.claims.iter().find(|it| it.stream == self.own.stream && word >= Word::Ready);
        let session = &mut self.links[link].session;
        session.vouched_for = session.vouched_for.max(own.map_or(0, |claim| claim.held));
    }
}
