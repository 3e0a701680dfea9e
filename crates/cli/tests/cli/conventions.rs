//! What holds for every command.

use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use crate::harness::{Cluster, Ogv};

#[test]
fn a_message_may_start_with_a_dash() {
    let cluster = Cluster::single();
    cluster.ogv.write("tree/f", "one\n");
    let op = cluster.ogv.json(&["import", "tree", "-m", "- first"])["op"].take();
    cluster.ogv.ok(&["undo", op.as_str().unwrap(), "--message", "--oops"]);
    let log = cluster.ogv.json(&["log"]);
    // Between them is the nodes' grant.
    assert_eq!([0, 2].map(|row| log["operations"][row]["message"].as_str().unwrap()), ["--oops", "- first"]);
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

#[test]
fn a_tag_or_a_new_key_that_was_not_confirmed_succeeds_when_it_is_run_again() {
    let cluster = Cluster::up(&[]);
    let (ogv, others) = (cluster.at(0), &cluster.nodes[1..]);
    let token = ogv.json(&["digest"])["token"].take();
    let new_key = |name| vec!["key", "new", name, "--name", name, "--agent"];
    let commands = [vec!["tag", "v1", "--at", token.as_str().unwrap()], new_key("first"), new_key("second")];
    others.iter().for_each(|node| node.signal("STOP"));
    let hasty = ogv.with("OGV_TIMEOUT", 2);
    let codes = std::thread::scope(|scope| {
        commands
            .each_ref()
            .map(|command| scope.spawn(|| hasty.error(command)))
            .map(|run| run.join().unwrap()["code"].take())
    });
    others.iter().for_each(|node| node.signal("CONT"));
    assert_eq!(codes, ["not_confirmed"; 3]);
    commands.iter().for_each(|command| drop(ogv.ok(command)));
    assert_eq!(ogv.json(&["tag"])["tags"].as_array().unwrap().len(), 1);
    assert_eq!(ogv.json(&["key", "list"])["keys"].as_array().unwrap().len(), 3);
    ogv.with("OGV_KEY", "first").ok(&["ls"]);
    commands.iter().for_each(|command| assert_eq!(ogv.error(command)["code"], "invalid"));
}

#[test]
fn a_watch_that_times_out_during_an_outage_fails() {
    let cluster = Cluster::single();
    let mut watch = cluster.ogv.command(&["watch", "--timeout", "2"]).stderr(Stdio::piped()).spawn().unwrap();
    watch.stderr.as_mut().unwrap().read_exact(&mut [0; b"hint: watching".len()]).unwrap();
    cluster.nodes[0].signal("STOP");
    let status = watch.wait().unwrap();
    cluster.nodes[0].signal("CONT");
    assert_eq!(status.code(), Some(75));
}

#[test]
fn history_is_read_at_an_operation_or_a_time_and_between_two() {
    let cluster = Cluster::single();
    cluster.ogv.write("tree/f", "0\n");
    cluster.ogv.ok(&["import", "tree"]);
    cluster.ogv.ok(&["clone", &cluster.nodes[0].url, "copy"]);
    let copy = cluster.ogv.cd("copy");
    let ops = ["One", "Two", "Three"].map(|word| {
        ["f", "g"].into_iter().for_each(|file| copy.write(file, format!("{word}\n")));
        copy.json(&["land", "-m", word])["op"].as_str().unwrap().to_owned()
    });
    let stamp = copy.json(&["show", &ops[1]])["stamp"].as_i64().unwrap();
    let time = jiff::Timestamp::from_millisecond(stamp).unwrap().to_string();
    for (cut, text) in [(&ops[0][..8], "One\n"), (&time, "Two\n"), ("0s", "Three\n")] {
        assert_eq!(copy.ok(&["cat", "f", "--at", cut]), text, "{cut}");
    }
    assert_eq!(copy.ok(&["ls", "--at", "2001-01-01"]), "");
    let messages = |options: &[&str]| {
        let log = copy.json(&[&["log"], options].concat())["operations"].take();
        Vec::from_iter(log.as_array().unwrap().iter().map(|op| op["message"].as_str().unwrap().to_owned()))
    };
    assert_eq!(messages(&["--from", &ops[0], "--to", &ops[1]]), ["Two"]);
    assert_eq!(messages(&["-2"]), ["Three", "Two"]);
    assert_eq!(messages(&["--grep", "^(one|three)", "-i"]), ["Three", "One"]);
    assert!(copy.ok(&["log", "-p", "-1", "f"]).contains("f: changed\n@@ line 1\n-Two\n+Three\n"));

    copy.ok(&["mv", "f", "moved"]);
    copy.ok(&["land", "-m", "Move"]);
    assert!(copy.error(&["cat", "f"])["message"].as_str().unwrap().contains("is at \"moved\""));
}

#[test]
fn a_key_keeps_to_its_limits_and_a_sponsor_answers_for_all_their_agents() {
    let cluster = Cluster::single();
    let (admin, url) = (&cluster.ogv, &cluster.nodes[0].url);
    ["tree/docs/a", "tree/src/b", "tree/other/c"].into_iter().for_each(|file| admin.write(file, "0\n"));
    admin.ok(&["import", "tree"]);
    let grant = |by: &Ogv, name: &str, options: &[&str]| {
        by.ok(&[&["key", "new", name, "--name", name], options].concat());
        admin.with("OGV_KEY", admin.dir.join(name).display())
    };
    let ada = grant(admin, "ada", &[]);
    let lead = grant(&ada, "lead", &["--agent", "--can-grant", "--write", "docs", "src"]);
    let scribe = grant(&lead, "scribe", &["--agent", "--write", "docs", "--expires", "8h"]);
    let reader = grant(&lead, "reader", &["--agent", "--read-only"]);
    let heir = grant(&lead, "heir", &["--agent"]);
    assert_eq!(
        lead.error(&["key", "new", "wide", "--name", "wide", "--agent", "--write", "other"])["code"],
        "forbidden"
    );
    assert!(!admin.dir.join("wide").exists());
    assert_eq!(grant(&ada, "brief", &["--agent", "--expires", "0s"]).error(&["ls"])["retryable"], false);

    let attempts = [
        (&scribe, "docs/a", true),
        (&scribe, "src/b", false),
        (&reader, "src/b", false),
        (&lead, "src/b", true),
        (&heir, "other/c", false),
    ];
    for (number, (agent, path, may)) in attempts.into_iter().enumerate() {
        let name = format!("copy{number}");
        agent.ok(&["clone", url, &name]);
        agent.cd(&name).write(path, "1\n");
        assert_eq!(agent.cd(&name).run(&["land", "-m", "Try"]).code, Some(i32::from(!may)), "{number}");
    }
    assert_eq!(admin.json(&["key", "list", "--sponsor", "ada"])["keys"].as_array().unwrap().len(), 5);
    let log = admin.json(&["log", "--sponsor", "ada"])["operations"].take();
    assert_eq!(log.as_array().unwrap().iter().filter(|op| op["message"] == "Try").count(), 2);
    admin.ok(&["undo", "--sponsor", "ada"]);
    assert_eq!(["docs/a", "src/b"].map(|path| admin.ok(&["cat", path])), ["0\n"; 2]);
}

#[test]
fn an_option_that_only_git_has_gets_a_hint() {
    let dir = tempfile::tempdir().unwrap();
    for (command, hint) in [
        (["log", "--follow"], "always follows"),
        (["land", "--amend"], "ogv undo"),
        (["log", "--format=%h"], "--json"),
    ] {
        let ran = Ogv::new(dir.path()).run(&command);
        assert!(ran.code == Some(2) && ran.stderr.contains(hint), "{ran:?}");
    }
}
