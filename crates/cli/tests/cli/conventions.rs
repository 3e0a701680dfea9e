//! What holds for every command.

use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use crate::harness::Cluster;

#[test]
fn a_message_may_start_with_a_dash() {
    let cluster = Cluster::single();
    cluster.ogv.write("tree/f", "one\n");
    let op = cluster.ogv.json(&["import", "tree", "-m", "- first"])["op"].take();
    cluster.ogv.ok(&["undo", op.as_str().unwrap(), "--message", "--oops"]);
    let log = cluster.ogv.json(&["log"]);
    assert_eq!([0, 1].map(|row| log["operations"][row]["message"].as_str().unwrap()), ["--oops", "- first"]);
}

#[test]
fn output_that_would_block_is_waited_for() {
    let (cluster, text) = (Cluster::single(), "a line of some length\n".repeat(100_000));
    cluster.ogv.write("tree/f", &text);
    cluster.ogv.ok(&["import", "tree"]);
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    theirs.set_nonblocking(true).unwrap();
    let mut cat = cluster.ogv.command(&["cat", "f"]).stdout(OwnedFd::from(theirs)).spawn().unwrap();
    // A little at a time, so that the writer finds the socket full.
    let (mut got, mut piece) = (Vec::new(), [0; 16]);
    while let count @ 1.. = ours.read(&mut piece).unwrap() {
        got.extend_from_slice(&piece[..count]);
    }
    assert!(cat.wait().unwrap().success() && got == text.as_bytes());
}

#[test]
fn a_timeout_waits_for_a_node_that_is_starting() {
    let mut cluster = Cluster::single();
    cluster.ogv.ok(&["cluster", "down", "cluster"]);
    let mut waiting = cluster.ogv.command(&["ls", "--timeout", "120"]).spawn().unwrap();
    assert_eq!(cluster.ogv.error(&["ls"])["code"], "unavailable");
    cluster.start(&[]);
    assert!(waiting.wait().unwrap().success());
}

#[test]
fn a_key_is_revoked_by_name_and_never_by_a_guess() {
    let cluster = Cluster::single();
    let key_of =
        |agent: &str| cluster.agent(agent).json(&["key", "show"])["key"].as_str().unwrap().to_owned();
    let first = key_of("first");
    let (lookalike, typo) = (&first[..2], &first[..4]);
    key_of(lookalike);
    for (who, code) in
        [(lookalike, "ambiguous"), (typo, "ambiguous"), ("", "not_found"), ("firs", "not_found")]
    {
        assert_eq!(cluster.ogv.error(&["key", "revoke", who])["code"], code, "{who}");
    }
    let keys = cluster.ogv.json(&["key", "list"])["keys"].take();
    assert!(keys.as_array().unwrap().iter().all(|key| key["revoked"] == false));
    let sponsor = keys.as_array().unwrap().iter().find_map(|key| key["sponsor"].as_str()).unwrap();
    assert_eq!(cluster.ogv.json(&["key", "revoke", &format!("{sponsor}/{lookalike}")])["name"], lookalike);
    for who in ["first", &first[..12]] {
        assert_eq!(cluster.ogv.json(&["key", "revoke", who])["key"], first);
    }
}
