//! Many agents on one file, in three regions that hear of each other's operations late.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ogv_core::api::Target;
use ogv_core::*;
use ogv_edit::{About, Draft, Routine, Signer};
use ogv_reduce::Repository;
use ogv_reduce::plain::Replay;
use rand::prelude::*;

use crate::story::{everything, file, signer};

/// An operation lands in a few ticks, and other regions see it a tick after that.
const TICK_MS: u64 = 50;
const TICKS_A_SECOND: u64 = 1000 / TICK_MS;

struct Fleet {
    regions: [Repository; 3],
    /// By tick and region.
    arrivals: BTreeMap<(u64, usize), Vec<usize>>,
    ops: Vec<Signed>,
    agents: Vec<Signer>,
    /// For each agent, the tick at which its last operation lands.
    busy_until: Vec<u64>,
    tick: u64,
    /// For each region, the tick at which what it is sent now will land.
    landing: [u64; 3],
    /// How many ticks that takes.
    latency: RangeInclusive<u64>,
    rng: StdRng,
}

impl Fleet {
    fn new(agents: usize, base: String, latency: RangeInclusive<u64>) -> Self {
        let agents = Vec::from_iter((0..agents).map(|n| signer(&format!("agent {n}"))));
        let ((regions, arrivals, ops), busy_until) = (Default::default(), vec![0; agents.len()]);
        let mut fleet = Self {
            regions,
            arrivals,
            ops,
            agents,
            busy_until,
            tick: 0,
            landing: [1; 3],
            latency,
            rng: StdRng::seed_from_u64(11),
        };
        let mut draft = Draft::new();
        draft.create(file("hot"), base).unwrap();
        fleet.send(0, draft);
        fleet.advance();
        fleet
    }

    fn send(&mut self, agent: usize, draft: Draft) -> Option<EditId> {
        let stamp = self.tick * TICK_MS + self.rng.gen_range(0..TICK_MS);
        let about = About { stamp, level: Level::FORMAT_2, ..About::default() };
        let sealed = (!draft.is_empty()).then(|| draft.seal(&self.agents[agent], &about).unwrap())?;
        for region in 0..3 {
            let due = self.landing[agent % 3] + u64::from(region != agent % 3);
            self.arrivals.entry((due, region)).or_default().push(self.ops.len());
        }
        self.busy_until[agent] = self.landing[agent % 3];
        self.ops.extend(sealed.operations().cloned());
        sealed.edits().next().map(|(id, _)| id)
    }

    fn advance(&mut self) {
        self.tick += 1;
        self.landing =
            self.landing.map(|last| last.max(self.tick + self.rng.gen_range(self.latency.clone())));
        for (index, region) in self.regions.iter_mut().enumerate() {
            for op in self.arrivals.remove(&(self.tick, index)).unwrap_or_default() {
                region.add(&self.ops[op]).unwrap();
            }
        }
    }

    /// Each region's view after the next tick, and the edits that are open in it.
    fn poll(&mut self) -> [(FileView, BTreeSet<EditId>); 3] {
        self.advance();
        self.regions.each_ref().map(|region| {
            let view = region.read(&Target::Path("hot".into()), &everything()).unwrap();
            let held = view.conflicts.iter().flat_map(|it| &it.contenders).filter(|each| !each.in_tree);
            let open = held.map(|each| view.source(each.source).edit).collect();
            (view, open)
        })
    }

    /// The agents with nothing in flight who see edits of their own held, and those edits.
    fn waiting(&self, polled: &[(FileView, BTreeSet<EditId>); 3]) -> BTreeMap<usize, Vec<EditId>> {
        let numbers: BTreeMap<OpId, usize> = self.agents.iter().map(|agent| agent.author).zip(0..).collect();
        let mut waiting: BTreeMap<usize, Vec<EditId>> = BTreeMap::new();
        for (region, (view, open)) in polled.iter().enumerate() {
            for source in view.sources.iter().filter(|source| open.contains(&source.edit)) {
                let agent = numbers[&source.author];
                if agent % 3 == region && self.busy_until[agent] <= self.tick {
                    waiting.entry(agent).or_default().push(source.edit);
                }
            }
        }
        waiting
    }

    /// Runs `step` each tick under load for `seconds`, and then until no conflict is open or operation in
    /// flight. Checks that conflicts stay level and drain within ten seconds, and returns the last view.
    fn run(
        &mut self,
        seconds: u64,
        mut step: impl FnMut(&mut Self, &[(FileView, BTreeSet<EditId>); 3], bool),
    ) -> FileView {
        let (stop, mut open) = (self.tick + seconds * TICKS_A_SECOND, Vec::new());
        loop {
            let polled = self.poll();
            let loaded = self.tick < stop;
            open.push(polled[0].1.len());
            if !loaded && self.arrivals.is_empty() && polled[0].1.is_empty() {
                let thirds = Vec::from_iter(open[..stop as usize - 1].chunks(stop as usize / 3));
                let [middle, last] = [1, 2].map(|n| thirds[n].iter().sum::<usize>() / thirds[n].len());
                let drained = (self.tick - stop) * TICK_MS;
                println!(
                    "{} operations; {middle} then {last} edits open; drained in {drained} ms",
                    self.ops.len()
                );
                assert!(last <= middle * 3 / 2 + 10, "conflicts grow: {open:?}");
                let digests = self.regions.each_ref().map(|region| region.sums().unwrap().finish());
                assert_eq!(digests, [Replay::sums(&self.ops).finish(); 3]);
                crate::export::export(&self.ops, self.regions[0].sums().unwrap());
                let [(view, _), ..] = polled;
                return view;
            }
            assert!(self.tick < stop + 10 * TICKS_A_SECOND, "conflicts do not drain: {open:?}");
            step(self, &polled, loaded);
        }
    }
}

fn distinct_lines(view: &FileView) -> BTreeSet<&[u8]> {
    let lines = BTreeSet::from_iter(split_lines(&view.lines.text));
    assert_eq!(lines.len(), view.total_lines as usize, "a line is doubled");
    lines
}

fn three_hundred_agents(latency: RangeInclusive<u64>) {
    let mut fleet = Fleet::new(300, (0..3000).map(|n| format!("base {n}\n")).collect(), latency);
    let mut written = 0;
    let end = fleet.run(6, |fleet, polled, loaded| {
        for _ in 0..if loaded { 1000 / TICKS_A_SECOND } else { 0 } {
            let agent = fleet.rng.gen_range(0..300);
            let (view, mut draft) = (&polled[agent % 3].0, Draft::new());
            let place = view.total_lines / 8 * fleet.rng.gen_range(0..8) + fleet.rng.gen_range(0..40);
            let at =
                if fleet.rng.gen_bool(0.8) { place } else { fleet.rng.gen_range(0..view.total_lines - 2) };
            let lines = (0..fleet.rng.gen_range(1..3)).map(|n| format!("edit {written} line {n}\n"));
            draft.splice(view, at..at + fleet.rng.gen_range(1..3), lines.collect::<String>()).unwrap();
            fleet.send(agent, draft);
            written += 1;
        }
        // Each author takes or withdraws their held edits, and one in ten is also decided the other way.
        for (agent, held) in fleet.waiting(polled) {
            let (view, mut own, mut rival) = (&polled[agent % 3].0, Draft::new(), Draft::new());
            for edit in held {
                let (take, opposed) = (fleet.rng.gen_bool(0.5), fleet.rng.gen_bool(0.1));
                for (draft, take) in
                    [(&mut own, take), (&mut rival, !take)].into_iter().take(1 + opposed as usize)
                {
                    // Two that touch cannot be taken at once, so one waits.
                    let decided = if take { draft.take(view, edit) } else { draft.give_up(view, edit) };
                    assert!(decided.is_ok() || decided.unwrap_err().code == Code::Invalid);
                }
            }
            fleet.send(agent, own);
            fleet.send((agent + 3) % 300, rival);
        }
    });
    distinct_lines(&end);
}

#[test]
fn three_hundred_agents_and_rival_decisions_drain_without_doubling() {
    three_hundred_agents(1..=2);
}

#[test]
fn three_hundred_agents_drain_with_regions_in_lockstep() {
    three_hundred_agents(1..=1);
}

/// Each agent appends a line, waits until it is in the tree, and appends another. `bots`, each in its own
/// region, keep every block.
fn append_at_one_place(bots: usize, latency: RangeInclusive<u64>) {
    const AGENTS: usize = 1200;
    const SECONDS: u64 = 3;

    let mut fleet = Fleet::new(AGENTS + bots, "log\n".into(), latency);
    let mut waiting: Vec<Option<String>> = vec![None; AGENTS];
    let (mut written, mut landed) = (Vec::new(), 0);
    let end = fleet.run(SECONDS, |fleet, polled, loaded| {
        let standing = polled.each_ref().map(|(view, _)| distinct_lines(view));
        for (agent, waits) in waiting.iter_mut().enumerate() {
            let (view, mut draft) = (&polled[agent % 3].0, Draft::new());
            if waits.as_ref().is_some_and(|line| standing[agent % 3].contains(line.as_bytes())) {
                landed += u64::from(loaded);
                *waits = None;
            }
            if waits.is_none() && loaded {
                let line = format!("line {}\n", written.len());
                draft.splice(view, view.total_lines..view.total_lines, line.clone()).unwrap();
                fleet.send(agent, draft);
                *waits = Some(line.clone());
                written.push(line);
            }
        }
        for (region, (view, _)) in polled.iter().enumerate().take(bots) {
            if fleet.busy_until[AGENTS + region] <= fleet.tick {
                fleet.send(AGENTS + region, resolved(view));
            }
        }
    });
    println!("{bots} bots: {} appends landed a simulated second", landed / SECONDS);
    assert!(landed / SECONDS >= 1500);
    let expected = written.iter().map(String::as_bytes).chain([&b"log\n"[..]]);
    assert!(distinct_lines(&end) == expected.collect(), "a line is lost");
}

/// What a bot decides in one round. It knows every lost decision for a bot's.
fn resolved(view: &FileView) -> Draft {
    let mut draft = Draft::new();
    for conflict in &view.conflicts {
        // One that touches another's lines waits for the next round.
        draft.resolve(view, conflict, Routine::All).ok();
    }
    let lost =
        view.conflicts.iter().flat_map(|it| &it.contenders).filter(|each| each.proposal == Proposal::Drop);
    draft.give_up_all(view, lost.map(|each| view.source(each.source).edit));
    draft
}

#[test]
fn twelve_hundred_appenders_are_absorbed_in_each_region() {
    append_at_one_place(3, 1..=2);
}

#[test]
fn twelve_hundred_appenders_are_absorbed_by_two_bots() {
    append_at_one_place(2, 1..=2);
}

#[test]
fn twelve_hundred_appenders_with_regions_in_lockstep() {
    append_at_one_place(3, 1..=1);
}

/// The appenders read no conflicts, and each region hears of its own first. Depth ticks too slowly for that to matter.
#[test]
fn regions_in_lockstep_do_not_tie() {
    const AGENTS: usize = 300;

    for bots in [1, 3] {
        let mut fleet = Fleet::new(AGENTS + bots, "log\n".into(), 1..=1);
        let mut written = 0;
        let mut longest_chain = 0;
        let end = fleet.run(3, |fleet, polled, loaded| {
            for (region, (view, _)) in polled.iter().enumerate() {
                let blind = FileView { conflicts: Vec::new(), ..view.clone() };
                for agent in (region..AGENTS).step_by(3).take(if loaded { 20 } else { 0 }) {
                    let mut draft = Draft::new();
                    draft.splice(&blind, view.total_lines..view.total_lines, format!("{written}\n")).unwrap();
                    fleet.send(agent, draft);
                    written += 1;
                }
                let held = view.conflicts.iter().flat_map(|it| &it.contenders).filter(|each| !each.in_tree);
                let lengths = held.filter_map(|each| match &each.proposal {
                    Proposal::Hunks(sides) if each.settles.is_empty() => {
                        Some(count_lines(&sides[0].lines.text))
                    }
                    _ => None,
                });
                longest_chain = lengths.fold(longest_chain, u32::max);
                if region < bots {
                    fleet.send(AGENTS + region, resolved(view));
                }
            }
            assert!(longest_chain < 30, "{bots} bots: the regions stay apart");
        });
        println!("{bots} bots: the longest held chain had {longest_chain} lines");
        assert_eq!(distinct_lines(&end).len(), written + 1, "a line is lost");
    }
}
