//! What version 0.1 wrote must open for good. Never make the archive again: add another for a new format.
//!
//! It has a served repository, its bundle, its digests, and a working copy with a held edit and a local one.
//! Its keys and certificates were made for it, and guard nothing.

use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use super::processes::Process;
use super::{assert_refused, without_token};
use crate::harness::Ogv;

const SERVE: [&str; 4] = ["serve", "repo", "--listen", "127.0.0.1:0"];

fn unpack() -> (TempDir, Ogv) {
    let dir = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/operating/stored-v1.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&dir).status().unwrap().success());
    let ogv = Ogv::new(dir.path());
    (dir, ogv)
}

#[test]
fn a_data_directory_a_bundle_and_a_working_copy_of_version_1_open() {
    let (_dir, ogv) = unpack();
    let digests: Value = serde_json::from_str(&ogv.read("digests.json")).unwrap();
    let mut node = Process::start(&ogv, &SERVE);
    let ogv = ogv.with("OGV_URL", node.url());
    assert_eq!(ogv.json(&["verify"]), digests);
    assert_eq!(without_token(ogv.json(&["replay", "backup.bundle"])), without_token(digests));
    assert_eq!(ogv.ok(&["cat", "notes", "--at", "start"]), "a\r\nb");

    let work = ogv.cd("work");
    work.ok(&["land", "-m", "Wait longer"]);
    work.ok(&["decide", "15a8224faab3", "--keep", "f6a35bdbd8aa"]);
    work.ok(&["sync"]);
    assert_eq!([work.read("settings.toml"), work.read("NOTES")], ["retries = 5\n\ntimeout = 60\n", "a\r\nb"]);
}

#[test]
fn a_data_directory_or_working_copy_of_a_later_version_is_refused() {
    let (_dir, ogv) = unpack();
    let (owner, settings) = ("repo/nodes/main/data/owner.toml", "work/.ogv/settings.json");
    ogv.write(owner, ogv.read(owner).replace("format = 1", "format = 2"));
    ogv.write(settings, ogv.read(settings).replace(r#""format": 1"#, r#""format": 3"#));
    assert_refused(&ogv, &SERVE, "unsupported_version", "2");
    assert_refused(&ogv.cd("work"), &["status"], "unsupported_version", "3");
}
