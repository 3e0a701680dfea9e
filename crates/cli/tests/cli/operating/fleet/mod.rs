//! Keys that expire, are replaced or go wrong, while agents land.

mod expiry;
mod repair;
mod rotation;

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use ogv_client::{Change, Client, Wish};
use ogv_core::api::{By, LogFilter};
use ogv_core::{Entry, Mode, OpId};
use serde_json::Value;

use super::{client, wait};
use crate::harness::Ogv;

/// Gives a file this text, on main or on a branch, which it starts if need be.
#[track_caller]
fn write(ogv: &Ogv, branch: &str, path: &str, text: &str) -> OpId {
    let client = client(ogv);
    wait(async {
        client.latest().await?;
        if branch != "main" && client.branch(branch).await.map_or(true, |it| it.state.is_none()) {
            client.start_branch(branch, None, "").await?;
        }
        write_with(&client.on_branch(branch)?, path, text).await
    })
    .unwrap()
}

async fn write_with(client: &Client, path: &str, text: &str) -> ogv_core::Result<OpId> {
    let change = match client.has(&path.into()).await? {
        true => Change::To(client.read_path(path).await?.into(), Wish::Write(text.to_owned().into())),
        false => Change::Create(Entry { path: path.into(), mode: Mode::File }, text.to_owned().into()),
    };
    let landed = client.land(client.plan(vec![change]).await?, "").await?;
    assert!(!landed.held, "{path}");
    Ok(landed.op)
}

/// A key that `granter` has made, with these options of `key new`.
#[track_caller]
fn key(granter: &Ogv, file: &str, options: &str) -> Ogv {
    granter.ok(&[&["key", "new", file], &words(options)[..]].concat());
    granter.with("OGV_KEY", granter.dir.join(file).display())
}

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn public(ogv: &Ogv) -> String {
    ogv.ok(&["key", "show"]).trim().into()
}

/// The `name` of each, sorted.
fn names(list: &Value) -> String {
    let mut names = Vec::from_iter(list.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()));
    names.sort();
    names.join(" ")
}

/// A time that is after all that has been done, and before all that will be.
fn now() -> String {
    std::thread::sleep(Duration::from_millis(20));
    let now = jiff::Timestamp::now().to_string();
    std::thread::sleep(Duration::from_millis(20));
    now
}

/// Runs a command again and again, and kills it as soon as `watcher` sees one more operation that it has signed, until it
/// gets to its end. Gives its answer.
#[track_caller]
fn killed_at_each_step(ogv: &Ogv, watcher: &Ogv, args: &[&str]) -> Value {
    let (watcher, by) = (client(watcher), Some(By::signers(vec![client(ogv).signer().author])));
    let count = |on_branches| {
        let pages =
            watcher.log_pages(LogFilter { by: by.clone(), on_branches, ..LogFilter::default() }, None);
        wait(pages.try_fold(0, async |count, page| Ok(count + page.items.len()))).unwrap()
    };
    let signed = || wait(watcher.latest()).map(|_| count(false) + count(true)).unwrap();
    for kills in 0.. {
        let before = signed();
        let mut child = ogv.command(&[&["--json"], args].concat()).stdout(Stdio::piped()).spawn().unwrap();
        while child.try_wait().unwrap().is_none() && signed() == before {}
        child.kill().unwrap();
        let output = child.wait_with_output().unwrap();
        if output.status.code().is_some() {
            assert!(output.status.success() && kills > 0, "after {kills} kills: {output:?}");
            return serde_json::from_slice(&output.stdout).unwrap();
        }
        assert!(kills < 100, "it never runs out of things to sign");
    }
    unreachable!()
}

/// Each agent adds lines to a file of its own, through one client, before `scene`, all through it, and after it.
/// No land may fail, and each line must be there once.
fn while_landing(agents: &[&Ogv], scene: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let is_over = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = Stop(is_over);
        for (number, &agent) in agents.iter().enumerate() {
            let (client, path, mut text) = (client(agent), format!("busy/{number}"), String::from("0\n"));
            wait(write_with(&client, &path, &text)).unwrap();
            scope.spawn(move || {
                for line in 1.. {
                    let is_last = is_over.load(Ordering::Relaxed);
                    text += &format!("{line}\n");
                    wait(write_with(&client, &path, &text)).unwrap();
                    if is_last {
                        break;
                    }
                }
                assert_eq!(agent.ok(&["cat", &path]), text);
            });
        }
        scene();
    });
}
