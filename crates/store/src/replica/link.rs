//! What a replica knows of one other holder.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ogv_core::periods::SEAT_SILENCE;
use ogv_core::{NodeId, Position, StreamId};

use super::Call;
use super::vouching::Witnesses;
use crate::message::Report;
use crate::record::Record;

/// A link that carries no packs gets a bare report this often.
const REPORT_PERIOD: Duration = Duration::from_millis(200);
const CALLS_IN_FLIGHT: usize = 1024;
const PROCESSES_REMEMBERED: usize = 16;

pub struct Link {
    pub node: NodeId,
    pub holder: usize,
    pub seated: bool,
    pub session: Session,
    pub witnesses: Witnesses,
    /// About the least round trip of late: it falls at once, and rises slowly.
    pub distance: Duration,
    /// Own records that wait to be pushed together, at `push_at`.
    pub gathered: Vec<Record>,
    pub push_at: Duration,
    pub pushed_at: Duration,
    /// The last own pack that was left for it to fetch.
    pub last_unpushed: u64,
    pub called_at: Duration,
    pub answered_at: Duration,
    /// When it last called this holder.
    pub heard_at: Duration,
    /// What the first report of its latest session listed.
    pub greeted_with: Option<Vec<Position>>,
    failed: bool,
    report_at: Duration,
    calls_in_flight: usize,
    bytes_in_flight: usize,
    /// The processes that have called as this node and been looked for at its address, by their random numbers.
    looked_for: VecDeque<u64>,
    /// One that has not been yet, and when it called.
    newcomer: Option<(u64, Duration)>,
}

/// What holds between two incarnations, and is forgotten when either ends.
#[derive(Default)]
pub struct Session {
    /// They have answered a call, so they are the process at that node's address, and not one it replaced.
    pub confirmed: bool,
    /// And we have answered one of theirs, so they do not still call a process that we replaced.
    pub mutual: bool,
    pub voting: bool,
    /// Their disk was blank when they were greeted.
    pub was_blank: bool,
    pub is_new_disk: bool,
    pub is_founded: bool,
    /// They have said that their disk is not [provisional](super::provisional).
    pub is_lasting: bool,
    /// As they last reported.
    pub is_full: bool,
    pub is_retired: bool,
    /// When it was confirmed.
    pub began: Duration,

    /// Their latest clock, and the latest of ours that they have.
    pub heard: u64,
    pub told: u64,
    /// Their own stream, once they have pushed a pack of it.
    pub writes: Option<StreamId>,
    /// How many of our own packs they held when they last answered as a ready seat.
    pub vouched_for: u64,
    held: BTreeMap<StreamId, u64>,
    /// What they knew to be saved when they last said what they hold.
    saved: BTreeMap<StreamId, u64>,
    /// What their first report listed and we still lack.
    pub to_copy: Option<Vec<Position>>,
    /// Its [`Report::unsynced`]. Those may yet be saved, and a ready seat has all that it has ever sealed which may be.
    pub unsynced: Vec<Position>,
}

impl Session {
    pub fn is_provisional(&self) -> bool {
        self.confirmed && !self.is_lasting
    }
}

impl Link {
    pub fn new(node: NodeId, holder: usize, seated: bool, now: Duration) -> Self {
        Self {
            node,
            holder,
            seated,
            session: Session::default(),
            witnesses: Witnesses::default(),
            distance: Duration::MAX,
            gathered: Vec::new(),
            push_at: now,
            pushed_at: now,
            last_unpushed: 0,
            called_at: now,
            answered_at: now,
            heard_at: now,
            greeted_with: None,
            failed: false,
            report_at: now,
            calls_in_flight: 0,
            bytes_in_flight: 0,
            looked_for: VecDeque::new(),
            newcomer: None,
        }
    }

    pub fn holds(&self, stream: StreamId) -> u64 {
        self.session.held.get(&stream).copied().unwrap_or(0)
    }

    /// The last that they hold of each stream which their node has written.
    pub fn own_packs(&self) -> impl Iterator<Item = Position> + Clone {
        let own = self.session.held.range(StreamId::new(self.node, 0)..=StreamId::new(self.node, u64::MAX));
        own.map(|(&stream, &number)| Position { stream, number })
    }

    /// Whether they lacked a pack even after it was saved. A report from before that proves nothing.
    pub fn lacks_saved(&self, pack: Position) -> bool {
        self.holds(pack.stream) < pack.number
            && self.session.saved.get(&pack.stream).is_some_and(|saved| *saved >= pack.number)
    }

    pub fn is_reachable(&self, now: Duration) -> bool {
        !self.failed && now < self.answered_at + SEAT_SILENCE
    }

    pub fn is_caught_up_with(&self) -> bool {
        self.session.to_copy.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn end_session(&mut self) {
        self.session = Session::default();
        // What it held then may be gone, and would never come.
        self.witnesses.forget_awaited();
        self.report_now();
    }

    pub fn report_now(&mut self) {
        self.report_at = Duration::ZERO;
    }

    /// Says whether that is sooner than it was due.
    pub fn report_by(&mut self, time: Duration) -> bool {
        let is_sooner = time < self.report_at;
        self.report_at = self.report_at.min(time);
        is_sooner
    }

    pub fn report_is_due(&self, now: Duration) -> bool {
        self.report_at <= now
    }

    /// Takes in a report of this session, and says whether the peer has just begun to vote.
    pub fn hear(&mut self, report: &Report) -> bool {
        let session = &mut self.session;
        session.to_copy.get_or_insert_with(|| {
            session.unsynced.clone_from(&report.unsynced);
            let held =
                report.claims.iter().map(|claim| Position { stream: claim.stream, number: claim.held });
            self.greeted_with.insert(held.collect()).clone()
        });
        session.heard = session.heard.max(report.clock);
        session.told = session.told.max(report.heard);
        for claim in &report.claims {
            let held = session.held.entry(claim.stream).or_default();
            *held = claim.held.max(*held);
            let saved = session.saved.entry(claim.stream).or_default();
            *saved = claim.saved.max(*saved);
        }
        session.was_blank |= report.is_blank;
        session.is_new_disk = report.is_new_disk;
        session.is_lasting |= !report.is_provisional;
        session.is_founded |= report.is_founded;
        (session.is_full, session.is_retired) = (report.is_full, report.is_retired);
        session.mutual |= report.confirmed;
        let began_voting = self.seated && report.confirmed && report.voting && !session.voting;
        session.voting |= began_voting;
        began_voting
    }

    /// Refuses packs for a peer that is out of reach or not keeping up. It will fetch them.
    pub fn start_call(&mut self, bytes: usize, window: usize, now: Duration) -> Option<Call> {
        let keeping_up = self.calls_in_flight < CALLS_IN_FLIGHT && self.bytes_in_flight < window;
        if bytes > 0 && !(keeping_up && self.is_reachable(now)) {
            return None;
        }
        (self.called_at, self.report_at) = (now, now + REPORT_PERIOD);
        self.calls_in_flight += 1;
        self.bytes_in_flight += bytes;
        Some(Call { to: self.node, sent_at: now, bytes })
    }

    pub fn called_by(&mut self, process: u64, now: Duration) {
        self.heard_at = now;
        if !self.looked_for.contains(&process) {
            self.newcomer.get_or_insert((process, now));
        }
    }

    /// Whether `call` was answered by another process than one that had called before it. The connection may
    /// then lead to one that was replaced. Says so once for each, as the caller may be the replaced one.
    pub fn may_be_stale(&mut self, call: Call, answered_by: u64) -> bool {
        let Some((newcomer, _)) = self.newcomer.take_if(|(_, called_at)| *called_at < call.sent_at) else {
            return false;
        };
        self.looked_for.push_front(newcomer);
        self.looked_for.truncate(PROCESSES_REMEMBERED);
        newcomer != answered_by
    }

    pub fn call_ended(&mut self, call: Call, answered: bool, now: Duration) {
        self.calls_in_flight -= 1;
        self.bytes_in_flight -= call.bytes;
        if answered {
            let risen = self.distance.saturating_add(self.distance / 64 + Duration::from_micros(10));
            (self.failed, self.answered_at, self.distance) = (false, now, risen.min(now - call.sent_at));
        } else if call.sent_at >= self.answered_at {
            self.failed = true;
        }
    }
}
