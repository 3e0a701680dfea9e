//! A file's open conflicts, who is in each, and what became of an edit.

use alloc::collections::BTreeSet;
use alloc::{vec, vec::Vec};
use core::cmp::Reverse;
use core::ops::ControlFlow;

use ogv_core::{
    Cause, Conflict, ConflictId, ConflictKind, Contender, EditId, Fate, OpId, Proposal, Result, TrackKind,
    WantedConflicts,
};

use super::Reading;
use super::reader::{Reader, Sources};
use crate::track::ledger::Status;
use crate::track::record::{CREATE, Ref, Standing, right_of};
use crate::track::{Filed, Lookup, conflict_id};

/// One answer lists no further conflict once it has this many contenders.
const CONTENDERS: usize = 100_000;

/// An edit on either of a file's tracks.
pub type Member = (TrackKind, Ref);

/// An open conflict. Each list is by ascending id.
#[derive(Clone)]
pub struct Found {
    pub id: ConflictId,
    pub kind: ConflictKind,
    /// Empty when a path is taken: the winner is another file's edit.
    pub in_tree: Vec<Member>,
    pub waiting: Vec<Member>,
}

impl Reading<'_> {
    /// The conflict that lies between tracks or files. A file has at most one, as only a deleted file can have
    /// the first kind, and only another the second.
    pub fn find_clash(&mut self) -> Result<Option<Found>> {
        let naming = (TrackKind::Name, self.named_by);
        let (kind, in_tree, waiting) = match self.naming.shape.name.as_deref() {
            Some(name) if name.deletes => {
                let makers = self.content.track.runs.iter().map(|run| run.maker);
                let mut unseen = Vec::new();
                for maker in self.content.sorted(makers)? {
                    if name.seen.binary_search(&self.content.record(maker)?.id()).is_err() {
                        unseen.push((TrackKind::Content, maker));
                    }
                }
                (ConflictKind::DeletedAndEdited, vec![naming], unseen)
            }
            _ if self.rival.is_some() => (ConflictKind::PathTaken, Vec::new(), vec![naming]),
            _ => return Ok(None),
        };
        let id = conflict_id(self.file, kind, self.naming.id(), 0);
        Ok((!waiting.is_empty()).then_some(Found { id, kind, in_tree, waiting }))
    }

    pub fn open_conflicts(&self) -> u32 {
        let contended = [&self.content, &self.names].map(|reader| reader.track.ledger.conflicts.len() as u32);
        contended[0] + contended[1] + u32::from(self.clash.is_some())
    }

    /// By ascending id.
    /// Each is spelt out only when its turn comes: n held edits can all name the same m applied ones.
    pub fn each_conflict(
        &mut self,
        wanted: &WantedConflicts,
        mut visit: impl FnMut(&mut Self, Found) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        if *wanted == WantedConflicts::None || self.open_conflicts() == 0 {
            return Ok(());
        }
        let mut tracks = Vec::new();
        for reader in [&mut self.content, &mut self.names] {
            let ids = match wanted {
                WantedConflicts::Only(id) => BTreeSet::from([*id]),
                WantedConflicts::Naming(ops) => reader.conflicts_naming(ops, true)?,
                WantedConflicts::Holding(ops) | WantedConflicts::HoldingOutline(ops) => {
                    reader.conflicts_naming(ops, false)?
                }
                _ => reader.track.ledger.conflicts.keys().copied().collect(),
            };
            tracks.extend(ids.into_iter().map(|id| (id, Some(reader.kind()))));
        }
        if let Some(clash) = self.clash.clone() {
            let is_wanted = match wanted {
                WantedConflicts::Only(id) => *id == clash.id,
                WantedConflicts::Naming(ops)
                | WantedConflicts::Holding(ops)
                | WantedConflicts::HoldingOutline(ops) => {
                    let ops = BTreeSet::from_iter(ops);
                    self.ids(&clash)?.iter().flatten().any(|id| ops.contains(&id.op))
                }
                _ => true,
            };
            tracks.extend(is_wanted.then_some((clash.id, None)));
        }
        tracks.sort_unstable();
        for (id, track) in tracks {
            let found = match track {
                Some(track) => self.reader(track).contended(id)?,
                None => self.clash.clone(),
            };
            if let Some(found) = found
                && visit(self, found)?.is_break()
            {
                break;
            }
        }
        Ok(())
    }

    /// As many as one answer holds.
    fn find_conflicts(&mut self, wanted: &WantedConflicts) -> Result<Vec<Found>> {
        let (mut all, mut contenders) = (Vec::new(), 0);
        self.each_conflict(wanted, |_, found| {
            contenders += found.in_tree.len() + found.waiting.len();
            all.push(found);
            Ok(if contenders > CONTENDERS { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(all)
    }

    /// The contenders that are in the tree, and those that are not.
    pub fn ids(&mut self, found: &Found) -> Result<[Vec<EditId>; 2]> {
        let winner = self.rival.filter(|_| found.kind == ConflictKind::PathTaken);
        let mut ids = [winner.iter().map(|claim| claim.source.edit).collect(), Vec::new()];
        for (ids, members) in ids.iter_mut().zip([&found.in_tree, &found.waiting]) {
            for &(kind, edit) in members {
                ids.push(self.reader(kind).record(edit)?.id());
            }
        }
        Ok(ids)
    }

    pub fn conflicts(&mut self, wanted: &WantedConflicts, sources: &mut Sources) -> Result<Vec<Conflict>> {
        let (mut conflicts, mut with_hunks) = (Vec::new(), Vec::new());
        let named = match wanted {
            WantedConflicts::Naming(ops) | WantedConflicts::Holding(ops) => BTreeSet::from_iter(ops),
            _ => BTreeSet::new(),
        };
        for found in self.find_conflicts(wanted)? {
            let mut contenders = Vec::new();
            if let Some(claim) = self.rival.filter(|_| found.kind == ConflictKind::PathTaken) {
                let (source, proposal) =
                    (sources.push(claim.source.clone()), Proposal::Name(Some(claim.entry.clone())));
                let (settles, keeps, builds_on) = Default::default();
                contenders.push(Contender {
                    source,
                    file: claim.file,
                    track: TrackKind::Name,
                    in_tree: true,
                    claimed: false,
                    cause: Cause::Contended,
                    settles,
                    keeps,
                    builds_on,
                    proposal,
                });
            }
            for (members, in_tree) in [(&found.in_tree, true), (&found.waiting, false)] {
                for &(kind, edit) in members {
                    let contender = self.reader(kind).contender(edit, in_tree, sources)?;
                    if matches!(contender.proposal, Proposal::Hunks(_))
                        && !matches!(wanted, WantedConflicts::Outline | WantedConflicts::HoldingOutline(_))
                    {
                        let record = self.content.record(edit)?;
                        let named = named.contains(&record.id().op);
                        with_hunks.push((
                            Reverse((named, record.header.rank())),
                            edit,
                            conflicts.len(),
                            contenders.len(),
                        ));
                    }
                    contenders.push(contender);
                }
            }
            conflicts.push(Conflict {
                id: found.id,
                kind: found.kind,
                waiting: found.waiting.len() as u32,
                change: None,
                contenders,
                standing: Vec::new(),
            });
        }
        if let WantedConflicts::Holding(_) = wanted {
            let named = || with_hunks.iter().filter(|(Reverse((named, _)), ..)| *named);
            let theirs: BTreeSet<usize> = named().map(|&(_, _, conflict, _)| conflict).collect();
            let mut needed = self.content.carried(named().map(|&(_, edit, ..)| edit).collect())?;
            let is_rival =
                |at: usize, rank: usize| theirs.contains(&at) && conflicts[at].contenders[rank].in_tree;
            needed.extend(with_hunks.iter().filter(|it| is_rival(it.2, it.3)).map(|it| it.1));
            for (.., conflict, contender) in with_hunks.extract_if(.., |(_, edit, ..)| !needed.contains(edit))
            {
                conflicts[conflict].contenders[contender].proposal = Proposal::Omitted;
            }
        }
        with_hunks.sort_unstable();
        let edits: Vec<Ref> = with_hunks.iter().map(|&(_, edit, ..)| edit).collect();
        for ((.., conflict, contender), proposal) in
            with_hunks.into_iter().zip(self.content.proposals(&edits, sources)?)
        {
            conflicts[conflict].contenders[contender].proposal = proposal;
        }
        Ok(conflicts)
    }

    pub fn fates(&mut self, ops: &[OpId]) -> Result<Vec<(EditId, Fate)>> {
        let (mut fates, mut seen) = (Vec::new(), BTreeSet::new());
        for &op in ops.iter().filter(|op| ops.len() == 1 || seen.insert(**op)) {
            let first = fates.len();
            for kind in [TrackKind::Content, TrackKind::Name] {
                for edit in self.reader(kind).edits_of(op)? {
                    if (kind, edit) == (TrackKind::Name, CREATE) {
                        continue;
                    }
                    let is_this =
                        |&(track, other): &Member| other == edit && (track == kind || edit == CREATE);
                    let clash = self.clash.as_ref().filter(|clash| clash.waiting.iter().any(is_this));
                    let in_clash = clash.map(|clash| Fate::Open(clash.id));
                    let (id, fate) = self.reader(kind).fate(edit)?;
                    fates.push((id, in_clash.unwrap_or(fate)));
                }
            }
            fates[first..].sort_unstable_by_key(|(id, _)| id.index);
        }
        Ok(fates)
    }
}

impl Reader<'_> {
    fn edits_of(&mut self, op: OpId) -> Result<core::ops::Range<Ref>> {
        Ok(match self.track.records.group(op, self.archive)? {
            Some(group) if self.record(group.edits.start)?.standing != Standing::Withdrawn => group.edits,
            _ => 0..0,
        })
    }

    fn contended(&mut self, id: ConflictId) -> Result<Option<Found>> {
        let Some((slot, open)) = self.track.ledger.conflicts.get(&id) else { return Ok(None) };
        let mut in_tree = Vec::new();
        self.spenders([*slot], &mut in_tree)?;
        for &edit in open {
            let record = self.record(edit)?;
            self.spenders(record.shape.others_slots(), &mut in_tree)?;
        }
        let track = self.kind();
        let [in_tree, waiting] = [self.sorted(in_tree)?, self.sorted(open.iter().copied())?]
            .map(|edits| edits.into_iter().map(|edit| (track, edit)).collect());
        Ok(Some(Found { id, kind: ConflictKind::Contended(track), in_tree, waiting }))
    }

    /// May also give ids of conflicts that are not open.
    fn conflicts_naming(&mut self, ops: &[OpId], won: bool) -> Result<BTreeSet<ConflictId>> {
        let (ledger, mut ids) = (&self.track.ledger, BTreeSet::new());
        for &op in BTreeSet::from_iter(ops.iter().filter(|_| self.track.has_open_conflicts())) {
            for edit in self.edits_of(op)? {
                let record = self.record(edit)?;
                let attempted = record.shape.settles.iter().copied().chain([edit]);
                for original in attempted {
                    ids.extend(ledger.conflict_of(original));
                    ledger.spending(right_of(original), |attempt| ids.extend(ledger.conflict_of(attempt)));
                }
                for slots in record.shape.slots(edit).filter(|_| won && record.applied()) {
                    let among = |slot: ogv_core::Span<Ref>| {
                        slot.edit == slots.edit && slot.start.wrapping_sub(slots.start) < slots.count
                    };
                    let mut note = |held| {
                        let filing = ledger.entry(held).and_then(|entry| entry.filing);
                        ids.extend(
                            ledger.conflict_of(held).or(filing.filter(|it| among(it.slot)).map(|it| it.id)),
                        );
                    };
                    ledger.spending(slots, &mut note);
                    if slots == right_of(slots.edit) {
                        note(slots.edit);
                    }
                }
            }
        }
        Ok(ids)
    }

    /// `edits`, with the open edits that they are built on or are attempts at.
    fn carried(&mut self, mut edits: Vec<Ref>) -> Result<BTreeSet<Ref>> {
        let mut found = BTreeSet::new();
        while let Some(edit) = edits.pop() {
            if self.track.ledger.conflict_of(edit).is_some() && found.insert(edit) {
                let record = self.record(edit)?;
                edits.extend(record.shape.needs().chain(record.shape.settles.iter().copied()));
            }
        }
        Ok(found)
    }

    /// Hunks are left empty.
    fn contender(&mut self, edit: Ref, in_tree: bool, sources: &mut Sources) -> Result<Contender> {
        let record = self.record(edit)?;
        let (shape, source) = (&record.shape, sources.of(self, edit)?);
        let (mut settles, mut keeps, mut builds_on) = (Vec::new(), Vec::new(), Vec::new());
        for settled in self.sorted(shape.settles.iter().copied())? {
            settles.push((sources.of(self, settled)?, self.track.ledger.conflict_of(settled).is_some()));
        }
        for kept in self.sorted(shape.keeps.iter().copied())? {
            keeps.push(sources.of(self, kept)?);
        }
        for maker in self.sorted(shape.spends.iter().map(|span| span.edit))? {
            if !self.record(maker)?.applied() {
                builds_on.push(sources.of(self, maker)?);
            }
        }
        let proposal = match &shape.name {
            _ if record.malformed() => Proposal::Malformed,
            _ if shape.hunks.is_empty() => Proposal::Drop,
            Some(name) => Proposal::Name(name.live_entry().cloned()),
            None => Proposal::Hunks(Vec::new()),
        };
        Ok(Contender {
            source,
            file: self.track.records.file,
            track: self.kind(),
            claimed: false,
            cause: Cause::Contended,
            in_tree,
            settles,
            keeps,
            builds_on,
            proposal,
        })
    }

    fn fate(&mut self, edit: Ref) -> Result<(EditId, Fate)> {
        let (record, ledger) = (self.record(edit)?, &self.track.ledger);
        let fate = if record.applied() {
            Fate::Applied
        } else if let Some(decision) = record.settled_by {
            Fate::Settled(self.record(decision)?.id())
        } else if let Some(id) = ledger.conflict_of(edit) {
            Fate::Open(id)
        } else if let Some(Status::CopyOf(applied)) = ledger.entry(edit).map(|entry| entry.status) {
            Fate::Quiet(self.record(applied)?.id())
        } else {
            // A quiet drop gave way to whatever has the slot that it is filed under.
            let (mut filed, mut spenders) = (Filed::With(edit), Vec::new());
            while let Filed::With(held) = filed {
                let record = self.record(held)?;
                filed = self.filed(held, &record)?;
            }
            if let Filed::Under(slot) = filed {
                self.spenders([slot], &mut spenders)?;
            }
            Fate::Quiet(self.record(spenders.first().copied().unwrap_or(edit))?.id())
        };
        Ok((record.id(), fate))
    }
}
