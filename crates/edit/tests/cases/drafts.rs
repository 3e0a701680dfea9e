//! How a draft becomes operations.

use ogv_core::api::Target;
use ogv_core::{Body, Code, Level, Shard, Signed, Wanted};
use ogv_edit::{About, Draft};
use rand::prelude::*;

use crate::story::{check, check_format_1, file, read, seal_both_ways, signer, text};

#[test]
fn a_splice_needs_only_its_own_lines() {
    check(&[("f", "p q r s t")], |s| {
        s.write("A", &[], "f", "p q a s t");
        let wanted = Wanted { lines: Some(1..4), ..Wanted::default() };
        let (view, mut draft) = (s.all.read(&Target::Path("f".into()), &wanted).unwrap(), Draft::new());
        assert_eq!(draft.splice(&view, 0..2, "x\n").unwrap_err().code, Code::Invalid);
        assert_eq!(draft.splice(&view, 1..2, "x").unwrap_err().code, Code::Invalid);
        assert_eq!(draft.write(&view, "x\n").unwrap_err().code, Code::Invalid);
        assert_eq!(draft.delete(&view).unwrap_err().code, Code::Invalid);
        draft.splice_all(&view, [(4..4, "y\n".into()), (1..3, "x\n".into())]).unwrap();
        assert_eq!(draft.splice(&view, 3..3, "z\n").unwrap_err().code, Code::Invalid);
        s.send("B", draft, &[]);
        s.expect("f", "p x@B s y@B t");
    });
}

#[test]
fn appending_finishes_the_last_line() {
    check(&[("f", "k\nv")], |s| {
        s.act("A", &[], |draft, seen| draft.splice(&read(seen, "f"), 2..2, "w\n").unwrap());
        assert_eq!(s.bytes("f"), b"k\nv\nw\n");
    });
}

#[test]
fn any_bytes_written_are_read_back() {
    check(&[("f", "")], |s| {
        let mut rng = StdRng::seed_from_u64(3);
        let mut bytes = Vec::new();
        for _ in 0..300 {
            let at = rng.gen_range(0..=bytes.len());
            let cut = at..bytes.len().min(at + rng.gen_range(0..6));
            let added =
                Vec::from_iter((0..rng.gen_range(0..8)).map(|_| b"ab\n\n\r\xff\n"[rng.gen_range(0..7)]));
            bytes.splice(cut, added);
            bytes.insert(0, b"x\n"[rng.gen_range(0..2)]);
            let mut draft = Draft::new();
            draft.write(&read(&s.all, "f"), bytes.clone()).unwrap();
            if !draft.is_empty() {
                s.send("A", draft, &[]);
            }
            assert_eq!((&s.bytes("f"), s.conflicts()), (&bytes, vec![]));
        }
    });
}

#[test]
fn a_change_to_many_files_is_staged_and_then_published() {
    let paths = Vec::from_iter((0..40).map(|n| format!("f{n}")));
    check_format_1(&Vec::from_iter(paths.iter().map(|path| (path.as_str(), "old"))), |s| {
        let mut draft = Draft::new();
        paths.iter().for_each(|path| draft.write(&read(&s.all, path), text("new")).unwrap());
        let sealed = s.seal("A", draft, &[]);
        let [parts, last] = &sealed.stages[..] else { panic!("two stages") };
        assert!(parts.iter().all(|part| matches!(&part.signed.op.body, Body::Staged(it) if it.len() <= 16)));
        assert!(matches!(&last[0].signed.op.body, Body::Publish(listed) if listed.len() == 3));
        paths.iter().for_each(|path| s.expect(path, "new@A"));
    });
}

#[test]
fn an_import_goes_as_operations_of_about_a_megabyte() {
    let mut draft = Draft::new();
    (0..500).for_each(|n| draft.create(file(&format!("f{n}")), "line\n".repeat(2000)).unwrap());
    let sealed = draft.seal_unstaged(&signer("A"), &About::default()).unwrap();
    assert_eq!((sealed.stages.len(), sealed.operations().count(), sealed.created().count()), (1, 5, 500));
    assert!(sealed.operations().all(|it| matches!(it.op.body, Body::Edits(_)) && it.bytes.len() < 1 << 20));
}

#[test]
fn a_small_change_to_a_blob_reuses_its_chunks() {
    let mut content = vec![0; 8 << 20];
    StdRng::seed_from_u64(2).fill_bytes(&mut content);
    let chunks = |content: Vec<u8>, stamp| {
        let mut draft = Draft::new();
        draft.create(file("big"), content).unwrap();
        let sealed = draft.seal(&signer("A"), &About { stamp, ..About::default() }).unwrap();
        let blob = sealed.edits().flat_map(|(_, edit)| edit.blobs()).next().unwrap();
        let data = |id| match &sealed.operations().find(|signed| signed.id == id).unwrap().op.body {
            Body::Chunk(data) => data.to_vec(),
            _ => panic!("not a chunk"),
        };
        assert_eq!(
            ogv_core::Hash::of(&Vec::from_iter(blob.chunks.iter().flat_map(|&id| data(id)))),
            blob.hash
        );
        blob.chunks.clone()
    };
    let before = chunks(content.clone(), 1);
    content.insert(3 << 20, 0);
    assert_eq!(chunks(content, 2).iter().filter(|id| !before.contains(id)).count(), 1);
}

#[test]
fn a_plain_draft_is_signed_as_any_other_would_be() {
    let (mut s, mut rng, mut plain) = (crate::story::Story::new(1), StdRng::seed_from_u64(9), 0);
    s.level = ogv_core::Level::SUPPORTED;
    let ops = ["f", "g"].map(|path| s.create("A", &[], path, "a b c d e f g h"));
    for round in 0..400 {
        let (mut draft, views) = (Draft::new(), ["f", "g"].map(|path| read(&s.all, path)));
        let at = rng.gen_range(0..8);
        let lines = if round % 100 == 0 { 300_000 } else { rng.gen_range(1..4) };
        draft.splice(&views[0], at..at + rng.gen_range(0..2), "new\n".repeat(lines)).unwrap();
        for _ in 0..rng.gen_range(0..3) {
            match rng.gen_range(0..9) {
                0 => drop(draft.splice(&views[1], 0..1, "other\n")),
                1 => draft.create(file(&format!("new{}", rng.r#gen::<u32>())), text("x")).unwrap(),
                2 => draft.rename(&views[0], "moved".into()).unwrap(),
                3 => draft.claiming.each_file = true,
                4 => draft.claiming.always = true,
                5 => draft.claiming.withdraws = true,
                6 => draft.wait(views[0].file),
                7 => draft.enter_lists(|_| true).unwrap(),
                _ => drop(draft.splice(&views[0], 8..8, "last\n")),
            }
        }
        let position = ogv_core::Position { number: round, ..Default::default() };
        let receipt = ogv_core::Receipt { position, ..Default::default() };
        let after = vec![ogv_core::api::Ack { op: ops[rng.gen_range(0..2)], receipt }];
        let about = About { stamp: round, level: s.level, after, ..About::default() };
        plain += u32::from(seal_both_ways(draft, &signer("A"), &about).1);
    }
    assert!((100..300).contains(&plain), "{plain}");
}

#[test]
fn new_files_share_shards_in_runs_however_many_parts_those_take() {
    let mut draft = Draft::new();
    for number in 0..1500 {
        draft.create(file(&format!("{number:04}")), "a line of some length\n".repeat(300)).unwrap();
    }
    let about = About { nonce: Some("n".into()), level: Level::SUPPORTED, ..About::default() };
    let sealed = draft.seal_unstaged(&signer("A"), &about).unwrap();
    assert!(sealed.operations().all(|it| Signed::decode(it.bytes.clone()).unwrap() == *it));
    let shards = Vec::from_iter(sealed.created().map(|(_, file)| Shard::of_file(file)));
    let runs = Vec::from_iter(shards.chunk_by(|a, b| a == b).map(<[_]>::len));
    assert!(sealed.operations().count() > 8 && runs.len() <= 4, "{runs:?}");
    assert!(runs.iter().all(|&files| files <= Shard::RUN as usize), "{runs:?}");
}
