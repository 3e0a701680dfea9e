//! Decoders that need nothing but their bytes.

use bytes::Bytes;
use ogv_core::{
    ClusterId, Cut, EditId, Layout, OpId, Position, Receipt, RepoPath, Signed, StreamId, Token, TrackKind,
    codec,
};
use ogv_net::Url;
use ogv_reduce::{MemoryArchive, Track};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cluster::{self, ADMIN, GENESIS};
use crate::sample::{self, OPS};

/// What decodes must encode as something that decodes to the same.
pub fn round_trip<T: Serialize + DeserializeOwned>(input: &[u8]) {
    if let Ok(value) = codec::decode::<T>(input) {
        let encoded = codec::encode(&value);
        assert_eq!(codec::encode(&codec::decode::<T>(&encoded).unwrap()), encoded);
    }
}

/// An operation has one spelling.
pub fn operation(input: &[u8]) {
    let Ok(signed) = Signed::decode(Bytes::copy_from_slice(input)) else { return };
    signed.op.check_limits().ok();
    for patch in signed.patches().values() {
        assert_eq!(codec::decode(&codec::encode(patch)).as_ref(), Ok(patch));
    }
    let (again, fields) = (signed.op.sign(&ADMIN).unwrap(), ..input.len() - 64);
    assert_eq!((again.id, &again.bytes[fields], again.bytes.len()), (signed.id, &input[fields], input.len()));
}

pub fn operations() -> Vec<Vec<u8>> {
    OPS.iter().chain([&*GENESIS]).map(|signed| signed.bytes.to_vec()).collect()
}

pub fn patches() -> Vec<Vec<u8>> {
    let sound =
        OPS.iter().flat_map(|signed| signed.patches().into_values()).map(|patch| codec::encode(&patch));
    // With its parents out of order, it once decoded and could not be encoded again.
    let (ids, drop) = ([3, 2, 1].map(|byte| OpId([byte; 32])), [0u8, 1, 0, 0, 0, 0, 0]);
    sound.chain([codec::encode(&(ids[0], ids[0], None::<()>, 0u64, &ids[..], vec![drop]))]).collect()
}

pub fn layout(input: &[u8]) {
    let Ok(mut layout) = codec::decode::<Layout>(input) else { return };
    layout.check_follows(&cluster::layout(3)).ok();
    if layout.check().is_ok() {
        layout.add_nodes([("new".into(), "r0".into(), "new:1".into())]);
        layout.spread_shards();
        layout.check().unwrap();
    }
}

pub fn layouts() -> Vec<Vec<u8>> {
    [1, 3, 6].map(|nodes| codec::encode(&cluster::layout(nodes))).into()
}

/// Only the decoding. A track that was restored from wrong bytes with a right checksum may panic later.
pub fn checkpoint(input: &[u8]) {
    Track::restore(input).ok();
}

pub fn checkpoints() -> Vec<Vec<u8>> {
    let head = |kind| {
        let (mut track, mut archive) = (Track::new(sample::file(), kind), MemoryArchive::default());
        for patch in OPS.iter().filter_map(|signed| signed.patches().remove(&sample::file())) {
            track.add(&patch, Receipt::default(), archive.push(patch.clone()), &archive).unwrap();
        }
        track.checkpoint().head
    };
    [TrackKind::Content, TrackKind::Name].map(head).into()
}

/// What people type and paste: tokens, URLs, ids and paths.
pub fn word(input: &[u8]) {
    RepoPath::new(input).check().ok();
    round_trip::<Cut>(input);
    let text = String::from_utf8_lossy(input);
    reprint::<Token>(&text);
    reprint::<Url>(&text);
    reprint::<OpId>(&text);
    reprint::<EditId>(&text);
    Url::parse_list(&text).ok();
}

fn reprint<T: std::str::FromStr + std::fmt::Display + std::fmt::Debug + PartialEq>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

pub fn words() -> Vec<Vec<u8>> {
    let packs = Cut::from_iter((1..4).map(|number| Position { stream: StreamId(number), number }));
    let token = Token { cluster: ClusterId(1), packs: packs.clone() };
    let url = format!("https://{}@node:7000", ogv_net::Authority::generate().unwrap().pin().unwrap());
    let words =
        [token.to_string(), url, sample::file().to_string(), GENESIS.id.to_string(), "a/.Git. /b".into()];
    words.map(String::into_bytes).into_iter().chain([codec::encode(&packs)]).collect()
}
