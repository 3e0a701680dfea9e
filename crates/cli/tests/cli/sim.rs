use crate::harness::Ogv;

#[test]
fn the_simulator_reports_its_runs_and_replays_a_seed() {
    let directory = tempfile::tempdir().unwrap();
    let ogv = Ogv::new(directory.path());
    let report = ogv.json(&["sim", "--seed", "500", "--runs", "3"]);
    assert_eq!((&report["runs"], &report["failed"]), (&3.into(), &0.into()));
    assert_eq!(ogv.ok(&["sim", "--seed", "7"]), ogv.ok(&["sim", "--seed", "7"]));
}
