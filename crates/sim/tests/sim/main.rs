//! A quick share of the seeds. `ogv sim --runs N` tries more.

use ogv_sim::{Cast, Counts};
use rayon::prelude::*;

#[test]
fn the_promises_hold() {
    let runs: Vec<_> = (0..200).into_par_iter().map(|seed| ogv_sim::run(seed, Cast::Untidy)).collect();
    for (seed, run) in runs.iter().enumerate() {
        assert!(run.broken.is_none(), "seed {seed}:\n{}\n{:?}", run.story.join("\n"), run.broken);
    }
    // Agents that got nothing done would keep every promise.
    assert!(runs.iter().map(|run| run.acknowledged).sum::<usize>() > 30 * runs.len());
    assert!(runs.iter().map(|run| run.reads_checked).sum::<usize>() > 30 * runs.len());
}

#[test]
fn the_promises_hold_for_users() {
    let (runs, mut counts): (Vec<_>, _) =
        ((0..60).into_par_iter().map(|seed| ogv_sim::run(seed, Cast::Users)).collect(), Counts::default());
    for (seed, run) in runs.iter().enumerate() {
        assert!(run.broken.is_none(), "seed {seed}:\n{}\n{:?}", run.story.join("\n"), run.broken);
        counts.merge(&run.counts);
    }
    for (what, fewest) in [("landings", 15), ("clients killed", 1)] {
        assert!(counts.0[what] > fewest * runs.len(), "{counts:?}");
    }
    assert!(counts.0["overloads"] > 2 && counts.0["upgrades"] > 2, "{counts:?}");
    for what in ["starts on snapshots", "starts on mount points", "disks with a pending attempt"] {
        assert!(counts.0[what] > 10, "{counts:?}");
    }
    assert!(counts.0["disks replaced with no admin"] > 5, "{counts:?}");
}

#[test]
fn the_promises_hold_for_branches() {
    let (runs, mut counts): (Vec<_>, _) = (
        (0..40).into_par_iter().map(|seed| ogv_sim::run(seed, Cast::Reviewers)).collect(),
        Counts::default(),
    );
    for (seed, run) in runs.iter().enumerate() {
        assert!(run.broken.is_none(), "seed {seed}:\n{}\n{:?}", run.story.join("\n"), run.broken);
        counts.merge(&run.counts);
    }
    for what in ["branches merged", "merges withdrawn", "lines merged into protected paths"] {
        assert!(counts.0[what] > runs.len(), "{counts:?}");
    }
}

#[test]
fn a_seed_replays_its_run_exactly() {
    let traces = || {
        let runs =
            (1000..1020).map(|seed| (seed, Cast::Untidy)).chain((1000..1004).map(|seed| (seed, Cast::Users)));
        Vec::from_iter(runs.chain((1000..1004).map(|seed| (seed, Cast::Reviewers))))
            .into_par_iter()
            .map(|(seed, cast)| ogv_sim::run(seed, cast).trace)
            .collect::<Vec<_>>()
    };
    let first = traces();
    assert_eq!(first, traces());
    assert_ne!(first[0], first[1]);
}

/// The group's one seat is paused, and the only other node confirms a layout and then loses its disk.
#[test]
fn a_layout_is_not_confirmed_by_a_node_with_no_seat() {
    assert_eq!(ogv_sim::run(1_064_680, Cast::Untidy).broken, None);
}

/// A view's table is damaged where it has a grant, and a client then asks who that author is.
#[test]
fn a_damaged_view_does_not_deny_a_grant() {
    assert_eq!(ogv_sim::run(9_190_384, Cast::Users).broken, None);
}

/// One call meets damage among a view's grants, while a write is being admitted there.
#[test]
fn a_damaged_view_refuses_no_write_for_good() {
    assert_eq!(ogv_sim::run(941_031_954, Cast::Untidy).broken, None);
}

/// Round trips are long, so clients send their stale changes to one node after another, and each of those drives.
#[test]
fn many_drivers_of_a_stale_change_do_not_take_turns() {
    assert_eq!(ogv_sim::run(520_010_193, Cast::Users).broken, None);
}

/// Both nodes are replaced while clients are connected to them, and both old processes wake.
#[test]
fn clients_leave_a_process_that_has_been_replaced() {
    assert_eq!(ogv_sim::run(73_010_171, Cast::Untidy).broken, None);
}

/// A witness has sealed a `Publish` on a slow disk when its group is retired.
#[test]
fn an_attempt_is_not_voided_while_a_retired_witness_may_publish_it() {
    assert_eq!(ogv_sim::run(73_420_679, Cast::Users).broken, None);
}

/// A seat repairs a pack while its syncs fail. Later it loses power, and the other seat its disk.
#[test]
fn a_repair_that_was_not_synced_does_not_count() {
    assert_eq!(ogv_sim::run(771_000_094, Cast::Users).broken, None);
}

/// A client with a short timeout sends its tag again and again.
#[test]
fn copies_of_a_tag_do_not_pile_up() {
    assert_eq!(ogv_sim::run(771_001_061, Cast::Untidy).broken, None);
}

/// A seat of a group that has just been added loses its disk before the group has begun.
#[test]
fn a_new_group_begins_on_a_disk_that_has_been_replaced() {
    assert_eq!(ogv_sim::run(81_000_229, Cast::Untidy).broken, None);
}
