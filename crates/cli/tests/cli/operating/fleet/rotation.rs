use ogv_core::{Body, Code, Grant, Kind, SecretKey};
use ogv_edit::About;
use serde_json::json;

use super::expiry::expired_after;
use super::{key, killed_at_each_step, names, now, public, while_landing, words, write};
use crate::harness::Cluster;
use crate::operating::{agreed, assert_refused, client, creating, wait};

#[test]
fn agents_land_all_through_a_rotation_and_their_branches_merge_after_it() {
    let cluster = Cluster::up(&["--nodes", "3", "--name", "ada"]);
    let admin = &cluster.ogv;
    let (old, bob) = (key(admin, "old.key", "--name grace"), key(admin, "bob.key", "--name bob"));
    let (bot, lead) = (
        key(&old, "bot.key", "--name bot --agent"),
        key(&old, "lead.key", "--name lead --agent --can-grant"),
    );
    let (scribe, fired) =
        (key(&lead, "scribe.key", "--name scribe --agent"), key(&old, "fired.key", "--name fired --agent"));
    old.ok(&["key", "revoke", "fired"]);
    admin.ok(&words("protect src --reviewer grace --reviewer bob"));
    write(&scribe, "by-scribe", "src/scribe", "1\n");
    write(&old, "by-grace", "src/grace", "1\n");
    write(&bot, "bad", "src/bad", "1\n");
    old.ok(&["reject", "bad", "-m", "No"]);
    expired_after(&old, "brief", |brief| _ = write(brief, "by-brief", "src/brief", "1\n"));

    let new = key(admin, "new.key", "--name grace --replaces grace");
    while_landing(&[&bot, &scribe], || {
        let done = killed_at_each_step(&new, admin, &words("key rotate grace --old-key old.key"));
        assert_eq!(
            (names(&done["regranted"]), &done["revoked"]),
            ("bot brief lead scribe".into(), &json!(true))
        );
        assert_eq!(names(&done["left"]), "by-grace src");
        let done = admin.json(&words("key rotate grace"));
        assert_eq!((names(&done["left"]), &done["rules"]), ("by-grace".into(), &json!(["src"])));
    });
    assert_refused(&old, &["ls"], "revoked_key", "");
    assert_refused(&fired, &["ls"], "revoked_key", "");
    assert_eq!(admin.json(&["protect"])["rules"][0]["reviewers"], json!(["bob", "grace"]));

    for name in ["by-scribe", "by-brief"] {
        new.ok(&["approve", name]);
        admin.ok(&["submit", name]);
    }
    bob.ok(&["approve", "bad"]);
    assert_refused(admin, &["submit", "bad"], "forbidden", "grace has rejected it");

    // Her approval answers for the old key's work, and is no review of it.
    write(&new, "by-grace", "src/grace", "2\n");
    new.ok(&["approve", "by-grace"]);
    assert_refused(admin, &["submit", "by-grace"], "forbidden", "merged: it needs 1 more approval");
    bob.ok(&["approve", "by-grace"]);
    admin.ok(&["submit", "by-grace"]);

    lead.ok(&["key", "revoke", "scribe"]);
    new.ok(&["key", "revoke", "bot"]);
    agreed(&cluster);
}

#[test]
fn neither_a_thief_nor_a_namesake_gains_by_a_rotation() {
    let cluster = Cluster::up(&["--nodes", "1", "--name", "ada"]);
    let admin = &cluster.ogv;
    let old = key(admin, "old.key", "--name grace");
    let (bot, stolen) = (key(&old, "bot.key", "--name bot --agent"), public(&old));
    let derived = wait(client(&old).own_agent(|_| "editor".into())).unwrap();
    write(&bot, "by-bot", "bot", "1\n");

    let theft = now();
    let lead = key(&old, "mole.key", "--name mole --agent --can-grant");
    let mole = key(&lead, "sub.key", "--name sub --agent");
    write(&mole, "by-mole", "mole", "1\n");
    write(&old, "by-thief", "thief", "1\n");
    let (thief, sleeper) = (client(&old), SecretKey::from_seed([7; 32]));
    let grant = Grant {
        key: sleeper.public(),
        name: "sleeper".into(),
        kind: Kind::Agent,
        admin: false,
        vouch: false,
    };
    let long_ago = About { stamp: thief.cluster().now() - 86_400_000, ..thief.about("") };
    wait(thief.submit(vec![thief.signer().sign(Body::Grant(grant), &long_ago).unwrap().submission()]))
        .unwrap();

    let namesake = key(admin, "namesake.key", "--name grace");
    let grant_bot = ["key", "grant", &public(&bot), "--name", "bot", "--agent"];
    assert_refused(&namesake, &["key", "rotate", &stolen], "not_found", "replaces");
    assert_refused(&namesake, &grant_bot, "forbidden", "someone else");
    assert_refused(
        &old,
        &["key", "new", "x.key", "--name", "grace", "--replaces", &stolen],
        "forbidden",
        "admin",
    );
    assert_refused(admin, &words("key new x.key --name grace --replaces grace"), "ambiguous", "");
    assert_refused(
        admin,
        &["key", "new", "x.key", "--name", "eve", "--replaces", &stolen],
        "invalid",
        "same person",
    );

    let new = key(admin, "new.key", &format!("--name grace --replaces {stolen}"));
    let fresh = public(&key(&new, "fresh.key", "--name fresh --agent"));
    assert_refused(&old, &["key", "revoke", &fresh], "forbidden", "only their own");
    assert_refused(
        &old,
        &["key", "grant", &fresh, "--name", "fresh", "--agent"],
        "forbidden",
        "someone else",
    );
    for other in [&old, &namesake] {
        assert_refused(other, &["key", "rotate", &stolen], "forbidden", "the key that replaces it");
    }

    admin.ok(&["key", "revoke", &stolen]);
    assert_refused(&new, &["key", "rotate", &stolen], "ambiguous", "a thief");
    assert!(new.run(&["key", "rotate", &stolen, "--before", "1h"]).stderr.contains("a second run"));
    let done = new.json(&["key", "rotate", &stolen, "--before", &theft]);
    assert_eq!(names(&done["regranted"]), "bot");
    assert_eq!(names(&done["left"]), "by-mole by-thief editor mole sleeper sub");

    assert_refused(&mole, &["ls"], "revoked_key", "");
    assert_eq!(wait(derived.latest()).unwrap_err().code, Code::RevokedKey);
    assert_refused(&namesake, &["key", "revoke", &public(&bot)], "forbidden", "only their own");
    namesake.ok(&["approve", "by-thief"]);
    new.ok(&["approve", "by-mole"]);
    for name in ["by-thief", "by-mole"] {
        assert_refused(admin, &["submit", name], "forbidden", "no longer in force");
    }
    bot.ok(&["submit", "by-bot"]);
}

#[test]
fn the_only_admin_rotates_her_own_key_in_one_command() {
    let cluster = Cluster::up(&["--nodes", "1", "--name", "ada"]);
    let (old, bot) = (&cluster.ogv, cluster.agent("bot"));
    old.ok(&words("protect src --test unit --tester ada"));
    let new = key(old, "new.key", "--name ada --admin --replaces ada");
    while_landing(&[&bot], || {
        let done = killed_at_each_step(&new, &bot, &words("key rotate ada"));
        assert_eq!(
            (names(&done["regranted"]), &done["rules"], &done["left"]),
            ("bot".into(), &json!(["src"]), &json!([]))
        );
    });
    assert_refused(old, &["ls"], "revoked_key", "");
    assert_eq!(new.json(&["protect"])["rules"].as_array().unwrap().len(), 1);

    let third = key(&new, "third.key", "--name ada --admin --replaces ada");
    assert_eq!(third.json(&words("key rotate ada"))["left"], json!([]));
    write(&bot, "main", "later", "1\n");
}

#[test]
fn the_old_key_is_kept_while_an_agent_would_stop_with_it() {
    let cluster = Cluster::single();
    let old = key(&cluster.ogv, "old.key", "--name grace");
    let bot = key(&old, "bot.key", "--name bot --agent");
    let new = key(&cluster.ogv, "new.key", "--name grace --replaces grace --write docs");
    let rotate = |more: &[&str]| {
        let done = new.json(&[&words("key rotate grace --old-key old.key"), more].concat());
        (names(&done["left"]), done["revoked"] == true)
    };
    assert_eq!(rotate(&[]), ("bot grace".into(), false));

    cluster.ogv.ok(&["key", "grant", &public(&new), "--name", "grace"]);
    let late = key(&old, "late.key", "--name late --agent");
    let first_grant = client(&bot).signer().author;
    assert_eq!(rotate(&[]), ("grace late".into(), false));
    assert_ne!(
        client(&bot).signer().author,
        first_grant,
        "a node tells it of the new grant before the revocation"
    );
    assert_eq!(rotate(&["--before", &now()]), ("".into(), true));
    assert_eq!([bot.ok(&["ls"]), late.ok(&["ls"])], ["", ""]);
}

#[test]
fn an_agent_of_a_region_that_missed_the_rotation_learns_its_new_grant_from_another() {
    let cluster = Cluster::up(&["--nodes", "3", "--name", "ada"]);
    let admin = &cluster.ogv;
    let bot = key(&key(admin, "old.key", "--name grace"), "bot.key", "--name bot --agent");
    let new = key(admin, "new.key", "--name grace --replaces grace");
    let bot = client(&bot.with("OGV_URL", cluster.at(2).variable("OGV_URL").unwrap()));
    wait(bot.land(creating("before", "1\n"), "")).unwrap();
    agreed(&cluster);
    admin.ok(&words("cluster cut cluster north"));
    new.ok(&words("key rotate grace --old-key old.key"));

    // The first is not signed anew if the north may have it.
    wait(bot.land(creating("first", "1\n"), "")).ok();
    wait(bot.resend()).ok();
    wait(bot.land(creating("second", "1\n"), "")).unwrap();
}
