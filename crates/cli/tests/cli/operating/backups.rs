use std::fs;

use ogv_core::api::{Driving, Saving};
use ogv_core::{NodeId, Operation, SecretKey};

use super::load::Load;
use super::{agreed, assert_refused, client, creating, wait, without_token};
use crate::harness::Cluster;

fn export(cluster: &Cluster, name: &str) -> String {
    cluster.ogv.ok(&["bundle", "export", name]);
    cluster.ogv.dir.join(name).display().to_string()
}

/// An agent writes a file, and is then revoked.
fn write_and_revoke(cluster: &Cluster, name: &str) {
    let bot = client(&cluster.agent(name));
    wait(bot.land(creating(name, "mine\n"), "")).unwrap();
    cluster.ogv.ok(&["key", "revoke", &bot.signer().key.public().to_string()]);
}

#[test]
fn a_backup_restores_into_another_shape_with_the_same_digests_and_tags() {
    let old = Cluster::up(&["--nodes", "6"]);
    let (load, admin) = (Load::start(&old), client(&old.ogv));
    wait(admin.latest()).unwrap();
    let (_, old_token) = wait(admin.tag("v1")).unwrap();
    write_and_revoke(&old, "bot");
    let digests = load.finish(&old);
    let tagged = without_token(old.ogv.json(&["digest", "--at", "v1"]));
    assert_ne!(tagged, digests);
    let backup = export(&old, "backup");
    assert_eq!(old.ogv.json(&["replay", &backup, &backup]), digests);

    for shape in [&["--nodes", "1"][..], &["--nodes", "6", "--regions", "2", "--placement", "regional"]] {
        let mut new = old.another(&[shape, &["--restore", &backup]].concat());
        assert_eq!(agreed(&new), digests);
        assert_eq!(without_token(new.ogv.json(&["verify", "--every-region", "--at", "v1"])), tagged);
        let revoked = new.ogv.with("OGV_KEY", old.ogv.dir.join("bot.key").display());
        assert_refused(&revoked, &["digest"], "revoked_key", "revoked");
        assert_refused(
            &new.ogv,
            &["digest", "--at", &old_token.to_string()],
            "foreign_token",
            "another cluster",
        );

        let writer = client(&new.ogv);
        let mut draft = ogv_edit::Draft::new();
        draft.write(&wait(writer.read_path("bot")).unwrap(), "mine\nand more\n").unwrap();
        wait(writer.land(draft, "")).unwrap();
        new.ogv.ok(&["cluster", "down", "cluster"]);
        new.start(&[]);
        assert_eq!(new.ogv.json(&["replay", &export(&new, "again")]), agreed(&new));
        assert_refused(&new.ogv, &["cluster", "up", "cluster", "--restore", &backup], "invalid", "already");
    }
}

#[test]
fn a_backup_of_many_nodes_restores_into_few_and_takes_a_load_at_once() {
    let old = Cluster::up(&["--nodes", "9"]);
    let admin = client(&old.ogv);
    for node in (0..9).map(NodeId).filter(|&id| admin.cluster().layout().layout.takes_writes(id)) {
        wait(admin.on_node(node).land(creating(&format!("from{}", node.0), "\n"), "")).unwrap();
    }
    let (digests, backup) = (agreed(&old), export(&old, "backup"));
    old.ogv.ok(&["cluster", "down", "cluster"]);
    for nodes in ["1", "3"] {
        let new = old.another(&["--nodes", nodes, "--restore", &backup]);
        assert_eq!(agreed(&new), digests);
        Load::start(&new).finish(&new);
    }
}

#[test]
fn nothing_that_is_kept_leaves_out_a_group_unless_its_cut_is_named() {
    let cluster = Cluster::up(&["--placement", "regional"]);
    let (east, north) = (cluster.at(0), client(&cluster.at(2)).on_node(NodeId(2)));
    agreed(&cluster);
    cluster.ogv.ok(&["cluster", "cut", "cluster", "north"]);
    wait(north.land(creating("far", "acknowledged\n"), "")).unwrap();
    cluster.nodes[2].signal("STOP");

    let partial = east.json(&["digest"]);
    for command in [
        &["bundle", "export", "backup"][..],
        &["tag", "v1"],
        &["verify"],
        &["git", "export", "out"],
        &["undo", "--author", "bot"],
    ] {
        let args = [&["--timeout", "3"], command].concat();
        assert_refused(&east, &args, "unavailable", "not every replica group was heard");
    }
    assert!(!east.dir.join("backup").exists());
    for option in ["--at", "--after"] {
        east.ok(&["bundle", "export", "backup", option, partial["token"].as_str().unwrap()]);
        assert_eq!(east.json(&["replay", "backup"])["tree"], partial["tree"]);
    }

    cluster.nodes[2].signal("CONT");
    cluster.ogv.ok(&["cluster", "heal", "cluster"]);
    east.ok(&["bundle", "export", "backup"]);
    let whole = east.json(&["replay", "backup"]);
    assert_ne!(whole["tree"], partial["tree"]);
    assert_eq!(whole, agreed(&cluster));
}

#[test]
fn an_import_brings_a_restored_copy_up_to_date_and_can_be_repeated() {
    let origin = Cluster::single();
    write_and_revoke(&origin, "early");
    let copy = origin.another(&["--restore", &export(&origin, "first")]);
    write_and_revoke(&origin, "late");
    let digests = Load::start(&origin).finish(&origin);
    let second = export(&origin, "second");
    for _ in 0..2 {
        copy.ogv.ok(&["bundle", "import", &second]);
        assert_eq!(agreed(&copy), digests);
    }
    assert_eq!(origin.ogv.json(&["bundle", "import", &second])["sent"], 0);

    let stranger = origin.another(&["--nodes", "1"]);
    assert_refused(&stranger.ogv, &["bundle", "import", &second], "wrong_repository", "--restore");
    assert_refused(
        &origin.ogv,
        &["replay", &second, &export(&stranger, "other")],
        "wrong_repository",
        "different",
    );
}

#[test]
fn imported_tags_can_be_read_at_unless_the_copy_has_gone_its_own_way() {
    let origin = Cluster::up(&[]);
    let first = export(&origin, "first");
    let [copy, strayed] = [(); 2].map(|()| origin.another(&["--nodes", "1", "--restore", &first]));
    wait(client(&strayed.ogv).land(creating("own", "\n"), "")).unwrap();
    let mut names = Vec::new();
    for round in 0..2 {
        for name in ["a", "b"].map(|name| format!("{name}{round}")) {
            for node in 0..3 {
                wait(client(&origin.at(node)).land(creating(&format!("{name}/{node}"), "\n"), "")).unwrap();
            }
            origin.at(round).ok(&["tag", &name]);
            names.push(name);
        }
        wait(client(&origin.ogv).land(creating(&format!("untagged{round}"), "\n"), "")).unwrap();
        copy.ogv.ok(&["bundle", "import", &export(&origin, "next")]);
        for name in &names {
            let [here, there] =
                [&copy, &origin].map(|it| it.ogv.json(&["digest", "--at", name])["frontier"].take());
            assert_eq!(here, there, "{name} in round {round}");
            assert_eq!(copy.ogv.ok(&["ls", "--at", name]), origin.ogv.ok(&["ls", "--at", name]));
        }
    }
    assert_eq!(agreed(&copy), agreed(&origin));
    assert!(strayed.ogv.run(&["bundle", "import", &export(&origin, "next")]).stderr.contains("\"b1\""));
    assert_refused(&strayed.ogv, &["ls", "--at", "b1"], "not_found", "restored");
}

#[test]
fn parts_of_a_verification_add_up_and_a_wrong_sum_fails() {
    let cluster = Cluster::single();
    Load::start(&cluster).finish(&cluster);
    let (ogv, digests) = (&cluster.ogv, cluster.ogv.json(&["digest"]));
    for part in ["1", "2", "3"] {
        ogv.write(
            part,
            ogv.ok(&["verify", "--at", digests["token"].as_str().unwrap(), "--part", &format!("{part}/3")]),
        );
    }
    wait(client(ogv).land(creating("later", "\n"), "")).unwrap();
    assert_eq!(ogv.json(&["verify", "--sum", "3", "1", "2"]), digests);
    assert_refused(ogv, &["verify", "--sum", "1", "2", "2"], "invalid", "do not make a whole");

    let mut part: serde_json::Value = serde_json::from_str(&ogv.read("1")).unwrap();
    part["sums"]["attribution"][0] = (part["sums"]["attribution"][0].as_u64().unwrap() ^ 1).into();
    ogv.write("1", part.to_string());
    assert_refused(ogv, &["verify", "--sum", "1", "2", "3"], "corrupt", "differs from a full replay");
}

#[test]
fn a_bundle_that_is_cut_short_restores_nothing() {
    let cluster = Cluster::single();
    write_and_revoke(&cluster, "bot");
    let (ogv, bytes) = (&cluster.ogv, fs::read(export(&cluster, "whole")).unwrap());
    ogv.write("short", &bytes[..bytes.len() - 3]);
    assert_refused(ogv, &["replay", "short"], "corrupt", "cut short");
    assert_refused(ogv, &["serve", "copy", "--restore", "short"], "corrupt", "cut short");
    assert_eq!(ogv.dir.join("copy").read_dir().unwrap().count(), 0);
}

#[test]
fn a_bundle_of_a_later_policy_is_refused_by_name() {
    let cluster = Cluster::single();
    let key = SecretKey::from_seed([1; 32]);
    let mut genesis =
        Operation::genesis_at(ogv_core::Level::FORMAT_1, key.public(), "ada", 1, 2).sign(&key).unwrap();
    let (mut bytes, policy) = (genesis.bytes.to_vec(), 73);
    bytes[policy] = 2;
    genesis.bytes = bytes.into();
    ogv_bundle::Writer::create(&cluster.ogv.dir.join("later"), &genesis).unwrap().finish().unwrap();
    for args in
        [&["replay", "later"][..], &["serve", "copy", "--restore", "later"], &["bundle", "import", "later"]]
    {
        assert_refused(&cluster.ogv, args, "unsupported_version", "policy version 2");
    }
}

#[test]
fn an_export_never_replaces_a_backup_that_has_more() {
    let origin = Cluster::single();
    let copy = origin.another(&["--nodes", "1", "--restore", &export(&origin, "first")]);
    wait(client(&origin.ogv).land(creating("later", "\n"), "")).unwrap();
    let backup = export(&origin, "backup");
    let bytes = fs::read(&backup).unwrap();
    assert_refused(
        &copy.ogv,
        &["bundle", "export", &backup],
        "invalid",
        "1 operations that this export lacks",
    );
    let stranger = origin.another(&["--nodes", "1"]);
    assert_refused(&stranger.ogv, &["bundle", "export", &backup], "wrong_repository", "another repository");
    assert_eq!(fs::read(&backup).unwrap(), bytes);

    copy.ogv.ok(&["bundle", "import", &backup]);
    copy.ogv.ok(&["bundle", "export", &backup]);
    assert_eq!(copy.ogv.json(&["replay", &backup]), agreed(&origin));
    stranger.ogv.ok(&["bundle", "export", &backup, "--force"]);
}

#[test]
fn an_import_stops_at_a_key_that_only_the_copy_has_revoked() {
    let origin = Cluster::single();
    let bot = client(&origin.agent("bot"));
    let copy = origin.another(&["--nodes", "1", "--restore", &export(&origin, "first")]);
    copy.ogv.ok(&["key", "revoke", "bot"]);
    wait(bot.land(creating("stolen", "\n"), "")).unwrap();
    assert_refused(&copy.ogv, &["bundle", "import", &export(&origin, "second")], "revoked_key", "\"bot\"");
    assert_eq!(copy.ogv.ok(&["ls"]), "");
}

#[test]
fn a_restored_claim_that_was_still_landing_is_voided_for_a_rival() {
    let origin = Cluster::single();
    let both = |text| {
        let mut draft = creating("a", text);
        draft
            .create(ogv_core::Entry { path: "b".into(), mode: ogv_core::Mode::File }, text.to_owned())
            .unwrap();
        draft
    };
    let author = client(&origin.ogv);
    let ops = author.seal(both("never published\n"), "").unwrap().submissions().concat();
    let driving = Some(Driving { pauses: true, ..Driving::default() });
    wait(author.save(Saving { ops, driving, ..Saving::default() })).remove(0).unwrap();
    origin.ogv.ok(&["bundle", "export", "backup", "--at", &author.token().to_string()]);
    let backup = origin.ogv.dir.join("backup").display().to_string();
    let copy = origin.another(&["--nodes", "3", "--restore", &backup]);
    assert!(!wait(client(&copy.ogv).land(both("rival\n"), "")).unwrap().held);
    assert_eq!(copy.ogv.ok(&["cat", "b"]), "rival\n");
}
