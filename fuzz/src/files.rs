//! Any bytes, in the files that `ogv` reads. Checksums are made right first, where the decoder lies behind one.

use std::fs;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Unstructured;
use ogv_bundle::{Part, Reader, Writer};
use ogv_client::{Client, Options};
use ogv_core::api::{Call, Reply};
use ogv_core::{Cut, Pack, Position, RepoPath, StreamId, Token, codec};
use ogv_disk::{Disk, MemoryDisk};
use ogv_reduce::plain::Replay;
use ogv_workdir::{Home, Settings, WorkingCopy};
use tempfile::{TempDir, tempdir};
use tokio::time::sleep;

use crate::cluster::{ADMIN, Door, GENESIS, Running, simulate};
use crate::sample::{self, OPS};

pub fn bundle(input: &[u8]) {
    let (mut bytes, directory) = (input.to_vec(), tempdir().unwrap());
    let mut rest = bytes.get_mut(9..).unwrap_or_default();
    while let Some((header, after)) = rest.split_first_chunk_mut::<8>()
        && let Some((record, after)) =
            after.split_at_mut_checked(u32::from_le_bytes(header.as_chunks().0[0]) as usize)
    {
        header[4..].copy_from_slice(&crc32fast::hash(record).to_le_bytes());
        rest = after;
    }
    let path = directory.path().join("bundle");
    fs::write(&path, bytes).unwrap();
    if let Ok(reader) = Reader::open(&path) {
        ogv_bundle::replay(&reader.genesis.clone(), reader, Part::WHOLE).ok();
    }
}

pub fn bundles() -> Vec<Vec<u8>> {
    let directory = tempdir().unwrap();
    let path = directory.path().join("bundle");
    let mut writer = Writer::create(&path, &GENESIS).unwrap();
    for (number, ops) in (1..).zip(OPS.chunks(4)) {
        let (position, rests_on) = (Position { stream: StreamId(1), number }, Cut::default());
        writer
            .add(Pack {
                time: Some(1),
                position,
                rests_on,
                ops: ops.iter().map(|op| op.bytes.clone()).collect(),
            })
            .unwrap();
    }
    writer.finish().unwrap();
    vec![fs::read(path).unwrap()]
}

/// The files that people edit: a key, a list of hosts, `node.toml` and a working copy's settings.
pub fn settings(input: &[u8]) {
    let directory = tempdir().unwrap();
    let path = directory.path().join(".ogv/settings.json");
    fs::create_dir(directory.path().join(".ogv")).unwrap();
    fs::write(&path, input).unwrap();
    ogv_client::read_key(&path).ok();
    ogv_server::Host::read_all(&path).ok();
    ogv_server::Config::load(&path).ok();
    Home::find(directory.path()).ok();
}

pub fn sound_settings() -> Vec<Vec<u8>> {
    let files = [
        &format!(r#"{{"format": 1, "public": "{}", "secret": "{}"}}"#, ADMIN.public(), "01".repeat(32)),
        "\u{feff}# name region address\r\na east a:7000 a:9000\nb west [::1]:7000\n",
        "format = 1\nname = \"a\"\nlisten = \"a:7000\"\ndata = \"data\"\ncache_mib = 9\n",
        r#"{"format": 1, "url": "https://a:7000", "key": null}"#,
    ];
    files.map(Vec::from).into()
}

fn clone_sample() -> (TempDir, Home) {
    let directory = tempdir().unwrap();
    let settings = Settings { url: String::new(), key: None };
    let home = Home { root: directory.path().join("copy"), settings };
    simulate(async {
        let cluster = Running::new(1).await;
        let (token, door) = (cluster.save_all(&OPS).await, Arc::new(Door(cluster.node(0))));
        let client = Client::connect(door, &["0".into()], ADMIN.clone(), Options::default()).await.unwrap();
        client.observe(&token).unwrap();
        ogv_workdir::clone(&client, &home, Default::default(), &|_, _| ()).await.unwrap();
    });
    (directory, home)
}

/// As the index, and as the journal of a land.
pub fn working_copy(input: &[u8]) {
    let (_directory, home) = clone_sample();
    let open = || WorkingCopy::open(home.clone(), Duration::ZERO, |_| Ok(Vec::new()));
    fs::write(home.root.join(".ogv/landing"), [input, &crc32fast::hash(input).to_le_bytes()].concat())
        .unwrap();
    open().unwrap().unconfirmed().ok();
    fs::write(home.root.join(".ogv/index"), input).unwrap();
    open().and_then(|mut copy| copy.survey(&[], false)).ok();
}

pub fn working_copy_records() -> Vec<Vec<u8>> {
    let record = fs::read(clone_sample().1.root.join(".ogv/index")).unwrap();
    let (file, parcels) = (sample::file(), [None, Some(OPS[2].bytes.clone())]);
    let outcome = (Some((RepoPath::from("d/a"), file)), None::<()>, vec![file], vec![file], true);
    vec![record, codec::encode(&(Some(OPS[2].id), parcels, vec![outcome], Token::default(), false))]
}

/// A stopped node's disk, with the sample on it.
static SAVED: LazyLock<(MemoryDisk, Token)> = LazyLock::new(|| {
    simulate(async {
        let disk = MemoryDisk::new(0);
        let cluster = Running::on(std::slice::from_ref(&disk), 0).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let token = cluster.save_all(&OPS).await;
        sleep(Duration::from_secs(5)).await;
        (disk, token)
    })
});

/// Overwrites parts of a node's pack logs, indexes, catalog, layout and view log, and leaves their checksums.
/// It may then refuse to start or to answer, but never gives other digests.
pub fn disk(input: &[u8]) {
    let (disk, mut input) = (SAVED.0.after_power_loss(), Unstructured::new(input));
    let within =
        |directory| disk.list(directory).unwrap().into_iter().map(move |name| format!("{directory}/{name}"));
    let logs = within("views").map(|view| format!("{view}/log"));
    let names = Vec::from_iter(within("packs").chain(logs).chain(["layout".into()]));
    for _ in 0..input.int_in_range(1..=3).unwrap() {
        let file = disk.open(input.choose(&names).unwrap()).unwrap();
        let at = input.int_in_range(0..=file.size().unwrap()).unwrap();
        match input.int_in_range(0..=8).unwrap() {
            0 => file.truncate(at).unwrap(),
            length => file.write_at(at, input.bytes(length).unwrap_or(&[0xff])).unwrap(),
        }
    }
    simulate(async {
        let Ok(cluster) = Running::on(&[disk], 1).await else { return };
        for _ in 0..2 {
            sleep(Duration::from_secs(2)).await;
            if let Ok(Reply::Digest(digests)) = cluster.ask(&SAVED.1, Call::Digest).await.map(|it| it.reply) {
                assert_eq!(digests, Replay::sums(OPS.iter().chain([&*GENESIS])).finish());
            }
        }
    })
}
