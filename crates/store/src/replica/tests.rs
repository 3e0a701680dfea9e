//! Single steps that the simulator's faults seldom make matter.

use ogv_core::{Group, NodeId, Position, StreamId};

use super::*;
use crate::record::HEADER;

const CURRENT: u64 = 2;
const REPLACED: u64 = 1;

fn stream_of(node: u16) -> StreamId {
    StreamId::new(NodeId(node), 0)
}

fn first_record(node: u16) -> Record {
    Record::seal(Position { stream: stream_of(node), number: 1 }, true, vec![0; HEADER])
}

/// From a voting seat that takes node 1 to be at `generation`, and holds this much of node 0's stream.
fn report(generation: u64, held: u64) -> Report {
    let incarnations = [1, generation, 1].map(|generation| Incarnation { generation, random: 0 }).into();
    let claims = vec![Claim { stream: stream_of(0), held, saved: 0 }];
    Report {
        incarnations,
        confirmed: true,
        voting: true,
        is_blank: false,
        is_new_disk: false,
        is_provisional: false,
        is_founded: true,
        is_full: false,
        is_retired: false,
        is_assured: true,
        has_stalled: false,
        is_publishing: false,
        clock: 1,
        heard: 0,
        claims,
        unsynced: Vec::new(),
    }
}

/// Node 0 of three, once the others have answered its greeting so.
fn greeted(answer: Report) -> Replica {
    let group = &Group { seats: (0..3).map(NodeId).collect(), copies: Vec::new(), retired: false };
    let (incarnations, streams, tuning) = Default::default();
    let start = Start {
        group,
        stream: stream_of(0),
        random: 0,
        is_new_disk: true,
        is_provisional: false,
        incarnations,
        streams,
        left: None,
        tuning,
    };
    let mut replica = Replica::new(Duration::ZERO, start);
    for output in replica.step(TICK, Input::Tick) {
        if let Output::Tell { call, .. } = output {
            replica.step(TICK, Input::Answered { call, report: Some(answer.clone()), word: Word::Ready });
        }
    }
    replica
}

fn ready() -> Replica {
    let mut replica = greeted(report(CURRENT, 0));
    assert_eq!(replica.health(), ogv_core::api::Health::Starting);
    replica.step(TICK, Input::Catalogued);
    assert_eq!(replica.health(), ogv_core::api::Health::Ready);
    replica
}

#[test]
fn the_vote_of_a_replaced_process_saves_nothing() {
    let mut replica = ready();
    replica.step(TICK, Input::Sealed(first_record(0)));
    replica.step(TICK, Input::Written { stream: stream_of(0), synced: true });
    for generation in [REPLACED, CURRENT] {
        let vote = Input::Told { from: NodeId(1), ticket: 0, report: report(generation, 1), push: None };
        let is_saved = replica.step(TICK, vote).iter().any(|output| matches!(output, Output::Saved(_)));
        assert_eq!(is_saved, generation == CURRENT);
    }
}

#[test]
fn a_pack_may_have_crossed_if_any_seat_has_said_that_it_holds_it() {
    let all = [(0, 1), (2, 7)].map(|(node, number)| Position { stream: stream_of(node), number });
    // A seat that is recovering may have lost a pack that was acknowledged.
    for (word, known) in
        [(Word::Recovering, Crossing::Awaited), (Word::Ready, Crossing::Within(all.into_iter().collect()))]
    {
        let mut replica = ready();
        replica.step(TICK, Input::Sealed(first_record(0)));
        let pushes = replica.step(TICK, Input::Written { stream: stream_of(0), synced: true });
        let to_first = |output| match output {
            Output::Tell { call, .. } if call.to == NodeId(1) => Some(call),
            _ => None,
        };
        let call = pushes.into_iter().find_map(to_first).unwrap();
        // Node 2 asks how far this seat is, while the answer of node 1 is on its way.
        let claims = vec![Claim { stream: stream_of(2), held: 7, saved: 7 }];
        let asking = Report { claims, ..report(CURRENT, 0) };
        replica.step(TICK, Input::Told { from: NodeId(2), ticket: 0, report: asking, push: None });
        replica.step(TICK, Input::Answered { call, report: Some(report(CURRENT, 1)), word });
        assert_eq!(replica.crossing(1), known);
    }
}

#[test]
fn a_seat_that_has_stalled_in_publishing_is_sure_only_with_every_seats_answer() {
    let (mut replica, stalled) = (ready(), TICK + ogv_core::periods::PACK_STALLED);
    let hear = |replica: &mut Replica, now, seats: &[u16]| {
        for output in replica.step(now, Input::Hurry(Duration::ZERO)) {
            if let Output::Tell { call, .. } = output
                && seats.contains(&call.to.0)
            {
                replica
                    .step(now, Input::Answered { call, report: Some(report(CURRENT, 0)), word: Word::Ready });
            }
        }
        let as_of = replica.as_of(now);
        (as_of.acknowledged == Some(now), as_of.doubt.is_some())
    };
    replica.begin_publishing();
    replica.step(TICK, Input::Sealed(first_record(0)));
    replica.end_publishing(1);
    assert_eq!(hear(&mut replica, stalled, &[1, 2]), (true, false));
    replica.step(stalled, Input::Written { stream: stream_of(0), synced: true });
    assert_eq!(hear(&mut replica, stalled + TICK, &[1]), (false, false));
    assert_eq!(hear(&mut replica, stalled + 2 * TICK, &[1, 2]), (true, false));
    assert_eq!(hear(&mut replica, 2 * stalled, &[1]), (true, true));
}

#[test]
fn a_pack_is_lost_only_if_every_holder_lacks_it_after_hearing_that_it_was_saved() {
    let mut replica = ready();
    let mut lost_after = |from, held, saved| {
        let claims = vec![Claim { stream: stream_of(2), held, saved }];
        let report = Report { claims, ..report(CURRENT, 0) };
        replica.step(TICK, Input::Told { from: NodeId(from), ticket: 0, report, push: None });
        Vec::from_iter(replica.lost().map(|pack| pack.number))
    };
    assert_eq!(lost_after(2, 3, 3), [0; 0]);
    // Node 2 goes on writing, and only hearsay of that gets here.
    assert_eq!(lost_after(1, 3, 9), [0; 0]);
    assert_eq!(lost_after(2, 5, 5), [0; 0]);
    assert_eq!(lost_after(2, 5, 9), [6]);
    assert_eq!(lost_after(1, 9, 9), [0; 0]);
}

#[test]
fn the_pack_of_a_replaced_process_is_not_written() {
    let mut replica = ready();
    for generation in [REPLACED, CURRENT] {
        let push = Some(Push { stream: stream_of(1), records: vec![first_record(1)] });
        let told = Input::Told { from: NodeId(1), ticket: 0, report: report(generation, 0), push };
        let is_written = replica.step(TICK, told).iter().any(|output| matches!(output, Output::Write { .. }));
        assert_eq!(is_written, generation == CURRENT);
    }
}

#[test]
fn a_seat_is_not_ready_without_its_earlier_pack_that_waits_for_a_peers_disk() {
    let pack = Position { stream: StreamId::new(NodeId(0), 1 << 20), number: 1 };
    let mut replica = greeted(Report { unsynced: vec![pack], ..report(CURRENT, 0) });
    replica.step(TICK, Input::Catalogued);
    assert_eq!(replica.health(), ogv_core::api::Health::Recovering);

    let claims = vec![Claim { stream: pack.stream, held: 1, saved: 0 }];
    let (report, records) =
        (Report { claims, ..report(CURRENT, 0) }, vec![Record::seal(pack, true, vec![0; HEADER])]);
    replica.step(TICK, Input::Told { from: NodeId(1), ticket: 0, report, push: None });
    replica.step(TICK, Input::Fetched { stream: pack.stream, first: 1, records });
    replica.step(TICK, Input::Written { stream: pack.stream, synced: true });
    replica.step(TICK, Input::Catalogued);
    assert_eq!(replica.health(), ogv_core::api::Health::Ready);
}

#[test]
fn a_writers_successor_is_told_of_all_that_this_seat_may_yet_write_of_its_streams() {
    let (mut replica, stream) = (ready(), stream_of(1));
    let record = |number| Record::seal(Position { stream, number }, true, vec![0; HEADER]);
    let told =
        |generation, push| Input::Told { from: NodeId(1), ticket: 0, report: report(generation, 0), push };
    for number in [1, 3] {
        replica.step(TICK, told(CURRENT, Some(Push { stream, records: vec![record(number)] })));
    }
    let greeting = replica.step(TICK, told(CURRENT + 1, None)).into_iter().find_map(|output| match output {
        Output::Reply { report, .. } => Some(report),
        _ => None,
    });
    assert_eq!(greeting.unwrap().unsynced, [Position { stream, number: 1 }]);
    // The replaced process had answered a fetch.
    replica.step(TICK, Input::Fetched { stream, first: 2, records: vec![record(2)] });
    assert_eq!(replica.queued_from(stream, 1), [record(1)]);
}
