use std::os::unix::fs::PermissionsExt;

use serde_json::json;

use super::assert_refused;
use crate::harness::Cluster;

#[test]
fn a_person_sponsors_agents_and_they_stop_with_her() {
    let cluster = Cluster::up(&["--nodes", "1", "--name", "ada"]);
    let (ada, grace) = (&cluster.ogv, cluster.ogv.with("OGV_HOME", cluster.ogv.dir.join("grace").display()));
    assert_refused(&grace, &["digest"], "unknown_key", "ogv key grant");
    let public = grace.ok(&["key", "show"]);
    ada.ok(&["key", "grant", public.trim(), "--name", "grace"]);

    grace.ok(&["key", "new", "bot.key", "--name", "bot", "--agent"]);
    assert_eq!(ada.dir.join("bot.key").metadata().unwrap().permissions().mode() & 0o077, 0);
    assert_refused(
        &grace,
        &["key", "new", "bot.key", "--name", "bot", "--agent"],
        "invalid",
        "never overwritten",
    );
    assert_refused(&grace, &["key", "new", "friend.key", "--name", "friend"], "forbidden", "only an admin");
    assert!(!ada.dir.join("friend.key").exists());
    let bot = ada.with("OGV_KEY", "bot.key");
    bot.ok(&["digest"]);

    ada.ok(&["key", "revoke", &public[..10]]);
    assert_refused(&bot, &["digest"], "revoked_key", "sponsor");
    let keys = ada.json(&["key", "list"]);
    let rows = keys["keys"]
        .as_array()
        .unwrap()
        .iter()
        .map(|key| json!([key["name"], key["sponsor"], key["revoked"]]));
    assert_eq!(
        json!(Vec::from_iter(rows)),
        json!([["ada", null, false], ["bot", "grace", true], ["grace", null, true]])
    );
}

#[test]
fn the_last_admin_stays_and_a_weak_key_is_not_granted() {
    let cluster = Cluster::single();
    let ogv = &cluster.ogv;
    assert_refused(ogv, &["key", "revoke", ogv.ok(&["key", "show"]).trim()], "invalid", "no admin");
    assert_refused(ogv, &["key", "grant", &"0".repeat(64), "--name", "zero"], "malformed", "anyone can sign");
}
