use ogv_core::{Grant, Kind, Limits};

use super::{while_landing, write};
use crate::harness::{Cluster, Ogv, eventually};
use crate::operating::{assert_refused, client, wait};

/// An agent whose key lasts long enough for `work`, and has then expired.
pub fn expired_after(sponsor: &Ogv, name: &str, work: impl FnOnce(&Ogv)) {
    let client = client(sponsor);
    let file = sponsor.dir.join(format!("{name}.key"));
    let limits = Limits { expires: Some(client.cluster().now() + 8000), ..Limits::default() };
    let grant = |key| Grant { key, name: name.into(), kind: Kind::Agent, admin: false, vouch: false };
    wait(client.new_key(&file, grant, limits)).unwrap();
    let agent = sponsor.with("OGV_KEY", file.display());
    work(&agent);
    eventually("the key has expired", || agent.run(&["ls"]).stderr.contains("expired").then_some(()));
}

#[test]
fn finished_work_outlasts_its_key_but_not_a_revocation_and_an_approval_does_not() {
    let cluster = Cluster::single();
    let (admin, steady) = (&cluster.ogv, cluster.agent("steady"));
    admin.ok(&["protect", "src"]);
    write(&steady, "reviewed", "src/reviewed", "by steady\n");
    expired_after(admin, "brief", |brief| {
        write(brief, "done", "src/done", "by brief\n");
        write(brief, "late", "src/late", "by brief\n");
        brief.ok(&["approve", "reviewed"]);
    });

    while_landing(&[&steady], || {
        assert_refused(admin, &["submit", "reviewed"], "forbidden", "1 more approval");
        steady.ok(&["approve", "done"]);
        admin.ok(&["submit", "done"]);
        assert!(admin.ok(&["blame", "src/done"]).contains("brief"));

        steady.ok(&["approve", "late"]);
        admin.ok(&["key", "revoke", "brief"]);
        assert_refused(admin, &["submit", "late"], "forbidden", "no longer in force");
    });
}
