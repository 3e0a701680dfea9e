//! Decoders that need nothing but their bytes.

use bytes::Bytes;
use ogv_core::*;
use ogv_net::Url;
use ogv_reduce::{FileState, Image, MemoryArchive, Picture, Track};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cluster::{self, GENESIS};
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
    let bytes = Bytes::copy_from_slice(input);
    let message = Signed::message_in(&bytes);
    let Ok(signed) = Signed::decode(bytes.clone()) else { return };
    assert_eq!(message.unwrap(), signed.op.message);
    signed.op.check_limits().ok();
    for patch in signed.patches().values() {
        assert_eq!(codec::decode(&codec::encode(patch)).as_ref(), Ok(patch));
    }
    let fields = &input[..input.len() - 64];
    let again = signed.op.unsigned(Seed(*fields.last_chunk().unwrap())).unwrap();
    assert_eq!((again.id, &again.bytes[..]), (signed.id, fields));
}

pub fn operations() -> Vec<Vec<u8>> {
    OPS.iter()
        .chain([&*GENESIS])
        .chain(&sample::of_later_formats())
        .map(|signed| signed.bytes.to_vec())
        .collect()
}

pub fn patches() -> Vec<Vec<u8>> {
    let (claim, listed) = (OPS[2].id, vec![(TrackKind::Content, sample::file().0)]);
    let marking = [
        Patch::listing(claim, Age { stamp: 1, first: claim }, listed.clone()),
        Patch::step(claim, Step::Void, listed),
    ];
    let own = OPS
        .iter()
        .cloned()
        .chain(sample::of_later_formats())
        .flat_map(|signed| signed.patches().into_values());
    let sound = own.chain(marking).map(|patch| codec::encode(&patch));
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

/// A track of the sample's file after its first patches, and an image that has followed it.
fn reduced(kind: TrackKind, patches: usize) -> (Track, MemoryArchive, Image) {
    let (mut track, mut archive) = (Track::new(sample::file(), kind), MemoryArchive::default());
    let mut image = Image::of(&Track::new(sample::file(), TrackKind::Content), &archive).unwrap();
    for patch in OPS.iter().filter_map(|signed| signed.patches().remove(&sample::file())).take(patches) {
        let added = [(&patch, Receipt::default(), archive.push(patch.clone()))];
        match kind {
            TrackKind::Content => drop(track.add_with_image(&mut image, added, &archive).unwrap()),
            TrackKind::Name => track.add_all(added, &archive).unwrap(),
        }
    }
    (track, archive, image)
}

pub fn checkpoints() -> Vec<Vec<u8>> {
    TrackKind::BOTH.map(|kind| reduced(kind, usize::MAX).0.checkpoint().head).into()
}

/// What a node sends a client of a file's lines. A picture that comes of it has a gap around each line.
pub fn image(input: &[u8]) {
    static READ: std::sync::LazyLock<(FileView, Picture)> = std::sync::LazyLock::new(|| {
        let [(content, archive, image), (names, ..)] = TrackKind::BOTH.map(|kind| reduced(kind, 1));
        let state = FileState {
            names: &names,
            content: &content,
            rival: None,
            names_archive: &archive,
            content_archive: &archive,
        };
        (
            state.view(&Wanted::default()).unwrap(),
            Picture::updated(None, &image.since(None).unwrap()).unwrap(),
        )
    });
    let (Ok(update), (head, old)) = (codec::decode::<ImageUpdate>(input), &*READ) else { return };
    let Ok(picture) = Picture::updated(Some(old), &update) else { return };
    for view in [None, Some(1..2)].into_iter().flat_map(|lines| picture.fill(head.clone(), lines)) {
        assert!(
            view.gaps.iter().chain(&view.lines.origins).all(|run| (run.edit as usize) < view.sources.len())
        );
        let count = |runs: &[Span<SourceIx>]| runs.iter().map(|run| u64::from(run.count)).sum::<u64>();
        assert_eq!(count(&view.gaps).saturating_sub(1), count(&view.lines.origins));
    }
    Picture::updated(Some(&picture), &update).ok();
}

pub fn images() -> Vec<Vec<u8>> {
    let first = reduced(TrackKind::Content, 1).2.since(None).map(|update| update.version);
    let image = reduced(TrackKind::Content, usize::MAX).2;
    [None, first].map(|known| codec::encode(&image.since(known).unwrap())).into()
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
