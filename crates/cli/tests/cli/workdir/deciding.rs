use ogv_edit::Draft;

use super::*;

/// Ann's `low` is in the tree, and Bob's `high` is held.
fn contested() -> (Cluster, Ogv, String) {
    let (cluster, ann, bob) = story(&[("f", "top off end")]);
    ann.put("f", "top low end").ok(&["land", "-m", "Go slowly", "--label", "model=small"]);
    let id = bob.put("f", "top high end").land().remove(0);
    (cluster, bob, id)
}

#[test]
fn a_conflict_shows_each_side_and_keep_closes_it() {
    let (cluster, bob, id) = contested();
    let shown = bob.ok(&["conflicts"]);
    for part in
        ["in tree", "ann (agent of", "Go slowly", "model=small", "1   top", "- off", "+ low", "+ high"]
    {
        assert!(shown.contains(part), "{part} in {shown}");
    }
    assert_eq!(cluster.ogv.json(&["conflicts", "--mine"])["conflicts"], serde_json::json!([]));
    let contenders = &bob.open_conflicts()[0]["contenders"];
    assert_eq!([&contenders[0]["in_tree"], &contenders[1]["in_tree"]], [true, false]);
    assert_eq!(bob.error(&["decide", &id, "--keep", "nobody"])["code"], "not_found");
    assert_eq!(bob.run(&["decide", &id]).code, Some(2));
    cluster.ogv.ok(&["decide", &id[..6], "--keep", &strings(contenders, "op")[1][..8]]);
    assert_eq!(bob.credited("f"), "top high@bob end");
    assert_eq!(bob.ok(&["conflicts"]), "No open conflicts\n");
}

#[test]
fn a_file_records_a_merge() {
    let (_cluster, bob, id) = contested();
    bob.put("f", "top middle end").ok(&["decide", &id, "--file", "f"]);
    assert_eq!(bob.credited("f"), "top middle@bob end");
    assert_eq!(bob.json(&["land", "-m", "Nothing new"])["op"], Value::Null);
    bob.ok(&["sync"]);
    bob.assert_clean();
    assert!(bob.open_conflicts().is_empty());
}

#[test]
fn a_merged_file_does_not_undo_work_that_came_since() {
    let (cluster, ann, bob) = story(&[("f", "a b c off d e f")]);
    ann.put("f", "a b c low d e f").land();
    let id = bob.put("f", "a b c high d e f").land().remove(0);
    let seen = bob.json(&["conflicts"])["token"].as_str().unwrap().to_owned();
    bob.put("f", "a b c middle d e f");
    cluster.ogv.put("merged", "a b c middle d e f");

    ann.put("f", "b c low d e f").land();
    assert_eq!(bob.error(&["decide", &id, "--file", "f"])["code"], "invalid");
    ann.put("f", "b c low d e F").land();
    assert_eq!(cluster.ogv.error(&["decide", &id, "--file", "merged"])["code"], "invalid");
    bob.ok(&["decide", &id, "--file", "f", "--at", &seen]);
    assert_eq!(bob.credited("f"), "b c middle@bob d e F@ann");
    assert!(bob.open_conflicts().is_empty());
}

#[test]
fn a_tool_gets_three_versions_and_only_its_success_decides() {
    let (_cluster, bob, id) = contested();
    for idle in ["echo half > $MERGED; false", "true"] {
        assert_eq!(bob.error(&["decide", &id, "--tool", idle])["code"], "invalid");
    }
    bob.json(&[
        "decide",
        &id,
        "--tool",
        "echo chatter; for v in $BASE $OURS $THEIRS; do sed -n 2p $v; done > $MERGED",
    ]);
    assert_eq!(bob.ok(&["cat", "f"]), lines("off low high"));
}

#[test]
fn three_hundred_contenders_fit_on_a_screen() {
    let (cluster, _, bob) = story(&[("f", "top off end")]);
    with_client(&cluster, async |client| {
        let view = client.read_path("f").await.unwrap();
        let rivals = (0..299).map(|number| {
            let mut draft = Draft::new();
            draft.splice(&view, 1..2, format!("value={number}\n")).unwrap();
            draft.seal(client.signer(), &client.about("Try")).unwrap().stages[0][0].submission()
        });
        client.submit(rivals.collect()).await.unwrap();
    });
    let id = bob.put("f", "top mine end").land().remove(0);
    let shown = bob.ok(&["conflicts"]);
    assert!(shown.lines().count() < 45 && shown.contains("300 edits") && shown.contains("+ mine"), "{shown}");
    assert_eq!(bob.ok(&["conflicts", "--full"]).matches("+ value=").count(), 299);
    bob.ok(&["decide", &id, "--keep", "bob"]);
    assert_eq!(bob.credited("f"), "top mine@bob end");
    assert!(bob.open_conflicts().is_empty());
}

#[test]
fn a_decision_covers_no_contender_that_its_author_has_not_seen() {
    let (cluster, ann, bob) = story(&[("f", "top off end")]);
    let [cy, di] = ["cy", "di"].map(|name| copy(&cluster, name));
    ann.put("f", "top low end").land();
    let id = bob.put("f", "top high end").land().remove(0);
    cy.put("f", "top max end").land();
    cluster.ogv.put("merged", "top middle end");
    let refusal =
        |who: &Ogv, choice: &[&str]| who.error(&[&["decide", &id], choice].concat())["message"].to_string();
    assert!(refusal(&bob, &["--keep", "bob"]).contains("by cy"), "it came after his land");
    assert!(refusal(&cluster.ogv, &["--keep", "bob"]).contains("not shown to you"));

    cluster.ogv.ok(&["conflicts"]);
    di.put("f", "top eco end").land();
    ann.ok(&["conflicts"]);
    for choice in [&["--keep", "bob"][..], &["--all"], &["--file", "merged"]] {
        let message = refusal(&cluster.ogv, choice);
        assert!(message.contains("by di") && !message.contains("by cy"), "{message}");
    }
    cluster.ogv.ok(&["conflicts"]);
    cluster.ogv.ok(&["decide", &id, "--keep", "bob"]);
    assert_eq!((bob.credited("f"), bob.open_conflicts()), ("top high@bob end".into(), vec![]));
}

#[test]
fn a_decision_does_not_erase_a_rewrite_that_its_author_has_not_seen() {
    let (_cluster, ann, bob) = story(&[("f", "top off end")]);
    ann.put("f", "top low end").land();
    let id = bob.put("f", "top high end").land().remove(0);
    bob.ok(&["conflicts"]);
    ann.put("f", "top eco end").land();
    bob.ok(&["decide", &id, "--keep", "bob"]);
    let shown = bob.ok(&["conflicts"]);
    assert!(shown.contains("+ eco") && shown.contains("+ high"), "{shown}");
}
