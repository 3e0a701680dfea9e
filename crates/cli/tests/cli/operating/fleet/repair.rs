use ogv_edit::About;
use serde_json::json;

use super::{key, killed_at_each_step, names, now, public, while_landing, words, write};
use crate::harness::{Cluster, Ogv};
use crate::operating::{agreed, assert_refused, client, creating, wait};

fn on(ogv: &Ogv, branch: &str, path: &str) -> String {
    ogv.ok(&["cat", path, "--branch", branch])
}

#[test]
fn all_that_a_rogue_did_is_taken_back_once_however_often_the_repair_is_killed() {
    let cluster = Cluster::up(&["--nodes", "3", "--name", "ada"]);
    let (admin, good, busy) = (&cluster.ogv, cluster.agent("good"), cluster.agent("busy"));
    let (rogue, bob) =
        (key(admin, "rogue.key", "--name rogue --agent --can-grant"), key(admin, "bob.key", "--name bob"));
    let helper = key(&rogue, "helper.key", "--name helper --agent");
    write(&good, "main", "notes", "a\nb\nc\n");
    write(&good, "main", "src/lib", "x\ny\nz\n");
    admin.ok(&words("protect src"));
    let merge = |name: &str, reviewer: &Ogv| (reviewer.ok(&["approve", name]), admin.ok(&["submit", name]));

    write(&rogue, "main", "notes", "a\nBAD\nc\n");
    write(&good, "main", "notes", "a\nBAD\nc\nd\n");
    write(&helper, "main", "junk", "BAD\n");
    for (name, text) in [("one", "x\nBAD\nz\n"), ("two", "x\nWORSE\nz\n")] {
        write(&rogue, name, "src/lib", text);
        write(&rogue, name, &format!("also-{name}"), "BAD\n");
        merge(name, &bob);
    }
    for (name, prefix) in [("mixed", ""), ("mixed-src", "src/")] {
        write(&good, name, &format!("{prefix}kept"), "good\n");
        write(&helper, name, &format!("{prefix}smuggled"), "BAD\n");
        write(&helper, name, &format!("{prefix}smuggled"), "WORSE\n");
        merge(name, &bob);
    }
    write(&good, "endorsed", "src/endorsed", "good\n");
    merge("endorsed", &rogue);
    write(&good, "shared", "shared", "good\n");
    write(&rogue, "shared", "extra", "BAD\n");
    write(&rogue, "own", "own", "BAD\n");
    for name in ["victim", "taken"] {
        ["1\n", "1\n2\n", "1\n3\n"].iter().for_each(|text| _ = write(&good, name, name, text));
        rogue.ok(&["close", name]);
    }
    write(&bob, "taken", "other", "bob's\n");
    write(&good, "refused", "src/refused", "good\n");
    rogue.ok(&["reject", "refused", "-m", "No"]);
    rogue.ok(&["tag", "v0"]);

    assert_refused(&bob, &words("repair rogue --yes"), "forbidden", "admin");
    let listed = admin.json(&words("repair rogue"));
    assert_eq!(names(&listed["revoked"]), "helper rogue");
    assert_eq!(listed["undone"], json!(["also-one", "also-two", "junk", "notes", "smuggled"]));
    assert_eq!(listed["removed_from"], json!(["own", "shared"]));
    let renamed = listed["reopened"][0].as_str().unwrap();
    assert_eq!(listed["reopened"][1], "victim");
    assert_eq!(rogue.ok(&["cat", "junk"]), "BAD\n");

    while_landing(&[&busy], || {
        let done = killed_at_each_step(admin, &bob, &words("repair rogue --yes"));
        assert_eq!(names(&done["left"]), "endorsed refused v0", "{done}");
    });
    assert_refused(&helper, &["ls"], "revoked_key", "");
    assert_eq!(admin.ok(&["cat", "notes"]), "a\nb\nc\nd\n");
    assert_eq!(admin.json(&words("branch own"))["status"], "closed");
    assert_eq!([on(admin, "victim", "victim"), on(admin, renamed, "taken")], ["1\n3\n"; 2]);
    assert_eq!(admin.ok(&words("blame victim --branch victim")).matches("good").count(), 2);

    assert_eq!(admin.ok(&["cat", "src/lib"]), "x\nWORSE\nz\n");
    merge(listed["revert_branch"].as_str().unwrap(), &bob);
    merge("shared", &bob);
    assert_eq!(admin.ok(&["cat", "src/lib"]), "x\ny\nz\n");
    let files = admin.ok(&["ls"]).replace('\n', " ");
    assert_eq!(files, "busy/0 kept notes shared src/endorsed src/kept src/lib ");

    let before = agreed(&cluster);
    let again = admin.json(&words("repair rogue --yes"));
    assert_eq!(
        (names(&again["left"]), &again["revert_branch"]),
        ("endorsed refused v0".into(), &json!(null)),
        "{again}"
    );
    assert_eq!(agreed(&cluster), before);
}

#[test]
fn a_thief_hides_nothing_behind_a_stamp_or_a_name_and_drags_nobody_else_in() {
    let cluster = Cluster::up(&["--nodes", "1", "--name", "ada"]);
    let admin = &cluster.ogv;
    let (stolen, bob) =
        (key(admin, "grace.key", "--name grace --admin --vouch"), key(admin, "bob.key", "--name bob"));
    let bot = key(&stolen, "bot.key", "--name bot --agent");
    write(&stolen, "main", "early", "good\n");
    let given_up = write(&bob, "given-up", "given-up", "1\n");
    bob.ok(&["close", "given-up"]);

    let theft = now();
    write(&bot, "main", "by-bot", "good\n");
    write(&key(&stolen, "eve.key", "--name eve --admin"), "main", "by-eve", "BAD\n");
    stolen.ok(&["key", "grant", &public(&bob), "--name", "bob", "--admin"]);
    write(&bob, "main", "by-bob", "good\n");
    stolen.ok(&words("protect docs"));
    let thief = client(&stolen);
    let long_ago = About { stamp: thief.cluster().now() - 86_400_000, ..thief.about("") };
    for (path, about) in
        [("backdated", long_ago), ("vouched", About { vouched: Some("bob".into()), ..thief.about("") })]
    {
        wait(thief.deliver(&creating(path, "BAD\n").seal(thief.signer(), &about).unwrap().into())).unwrap();
    }
    wait(thief.act("given-up", 100, ogv_core::branch::Act::Close(vec![given_up]), "")).unwrap();

    key(admin, "new.key", "--name grace --replaces grace");
    assert_refused(admin, &words("repair grace"), "ambiguous", "could be any of");
    assert_refused(admin, &words("repair ada"), "invalid", "your own key");
    let done = admin.json(&["repair", &public(&stolen), "--since", &theft, "--yes"]);
    assert_eq!((names(&done["revoked"]), names(&done["left"])), ("eve grace".into(), "bob bot docs".into()));
    assert_eq!(
        (&done["undone"], &done["reopened"]),
        (&json!(["backdated", "by-eve", "vouched"]), &json!([]))
    );
    assert_eq!(bob.ok(&["ls"]), "by-bob\nby-bot\nearly\n");
}

#[test]
fn moves_and_held_edits_are_taken_back_also_where_a_rule_has_come_since() {
    let cluster = Cluster::single();
    let (admin, good, rogue) = (&cluster.ogv, cluster.agent("good"), cluster.agent("rogue"));
    ["dir/x", "dir/y", "gone", "held", "src/p"].iter().for_each(|path| _ = write(&good, "main", path, path));
    rogue.ok(&["clone", admin.variable("OGV_URL").unwrap(), "copy"]);
    let copy = rogue.cd("copy");
    copy.ok(&words("mv dir moved"));
    copy.ok(&words("mv src/p p"));
    std::fs::remove_file(copy.dir.join("gone")).unwrap();
    copy.ok(&words("land -m Moves"));
    write(&good, "main", "moved/z", "");
    write(&good, "main", "held", "good");
    copy.write("held", "BAD");
    assert_eq!(copy.json(&words("land -m Held"))["held"], true);
    admin.ok(&words("protect src"));

    let done = admin.json(&words("repair rogue --yes"));
    assert_eq!(names(&done["left"]), "dir/z", "it goes back with its directory");
    let branch = done["revert_branch"].as_str().unwrap();
    key(admin, "bob.key", "--name bob").ok(&["approve", branch]);
    admin.ok(&["submit", branch]);
    assert_eq!(admin.ok(&["ls"]), "dir/x\ndir/y\ndir/z\ngone\nheld\nsrc/p\n");
    assert_eq!(admin.json(&["conflicts"])["conflicts"], json!([]));
}

#[test]
fn neither_a_repair_nor_a_rotation_acts_on_what_one_side_of_a_partition_knows() {
    let cluster = Cluster::up(&["--nodes", "3", "--name", "ada", "--placement", "regional"]);
    let (admin, rogue) = (cluster.at(0).with("OGV_TIMEOUT", 2), cluster.agent("rogue"));
    let new = key(&admin, "new.key", "--name ada --admin --replaces ada");
    cluster.nodes[2].signal("KILL");
    assert_eq!(admin.error(&words("repair rogue --yes"))["retryable"], true);
    assert_eq!(new.error(&words("key rotate ada"))["retryable"], true);
    for ogv in [admin, rogue] {
        assert_eq!(wait(client(&ogv).latest()).err(), None);
    }
}

#[test]
fn a_work_that_was_closed_alone_comes_back_and_a_branch_that_then_has_a_conflict_is_listed() {
    let cluster = Cluster::single();
    let (admin, good, rogue) = (&cluster.ogv, cluster.agent("good"), cluster.agent("rogue"));
    write(&good, "main", "f", "1\n2\n");
    for (name, closed) in [("first", 0), ("last", 1)] {
        let works = ["1\na\n2\n", "1\nb\n2\n"].map(|text| write(&good, name, "f", text));
        wait(client(&rogue).act(name, 10, ogv_core::branch::Act::Close(vec![works[closed]]), "")).unwrap();
    }
    let done = admin.json(&words("repair rogue --yes"));
    assert_eq!((&done["reopened"], names(&done["left"])), (&json!(["first", "last"]), "first".into()));
    assert_eq!(on(admin, "last", "f"), "1\nb\n2\n");
}

#[test]
fn an_edit_that_the_rogues_work_has_kept_out_is_listed_until_it_is_decided() {
    let cluster = Cluster::single();
    let (admin, good, rogue) = (&cluster.ogv, cluster.agent("good"), cluster.agent("rogue"));
    write(&good, "main", "f", "1\n");
    good.ok(&["clone", admin.variable("OGV_URL").unwrap(), "copy"]);
    write(&rogue, "main", "f", "BAD\n");
    let copy = good.cd("copy");
    copy.write("f", "good\n");
    let held = copy.json(&words("land -m Held"));

    for run in ["repair rogue", "repair rogue --yes", "repair rogue --yes"] {
        let left = &admin.json(&words(run))["left"];
        assert_eq!((names(left), &left[0]["op"]), ("f".into(), &held["op"]));
    }
    admin.ok(&["decide", admin.json(&["conflicts"])["conflicts"][0]["id"].as_str().unwrap(), "--drop"]);
    assert_eq!(admin.json(&words("repair rogue --yes"))["left"], json!([]));
}

#[test]
fn top_in_a_region_that_is_cut_off_names_the_rogue_or_warns() {
    let cluster = Cluster::up(&["--nodes", "3"]);
    let rogue = client(&cluster.agent("rogue"));
    agreed(&cluster);
    cluster.ogv.ok(&words("cluster cut cluster north"));
    wait(rogue.land(creating("junk", "BAD\n"), "")).unwrap();
    let top = cluster.at(2).run(&["top"]);
    assert!(top.stdout.contains("rogue") || top.stderr.contains("may be missing"), "{}", top.stdout);
}

#[test]
fn the_agents_that_a_key_has_taken_over_are_listed_as_stopping_with_it() {
    let cluster = Cluster::single();
    let admin = &cluster.ogv;
    let old = key(admin, "old.key", "--name grace");
    write(&key(&old, "bot.key", "--name bot --agent"), "main", "by-bot", "good\n");
    let (new, before) = (key(admin, "new.key", "--name grace --replaces grace"), now());
    new.ok(&words("key rotate grace --old-key old.key"));

    let (new, after) = (public(&new), now());
    assert_eq!(names(&admin.json(&["repair", &public(&old), "--since", &before])["left"]), "");
    assert_eq!(names(&admin.json(&["repair", &new, "--since", &after])["left"]), "bot");
    let done = admin.json(&["repair", &new, "--yes"]);
    assert_eq!((names(&done["left"]), &done["undone"]), ("bot".into(), &json!([])));
}
