//! Bytes are never altered, and only changed lines change author.

use bytes::Bytes;
use ogv_core::Level;
use ogv_core::{Body, Hash};
use ogv_edit::{Decision, Draft};
use rand::prelude::*;

use crate::story::{Story, check, file, read};

#[test]
fn a_missing_final_newline_stays_missing() {
    check(&[("f", "k\nv")], |s| {
        let a = s.write("A", &[], "f", "k\nva");
        let b = s.write("B", &[], "f", "k\nvb");
        s.expect_conflict(&[a, b]);
        s.keep("C", &[a, b], b);
        assert_eq!(s.bytes("f"), b"k\nvb");
        s.expect("f", "k vb@B");
    });
}

#[test]
fn keeping_two_unfinished_lines_does_not_run_them_together() {
    check(&[("f", "k\nv")], |s| {
        let a = s.write("A", &[], "f", "k\nva");
        let b = s.write("B", &[], "f", "k\nvb");
        s.decide("C", &[a, b], a, Decision::All);
        match s.level {
            Level::FORMAT_1 => s.expect_one_of("f", &["k va@C vb@B", "k vb@C va@A"]),
            _ => s.expect_one_of("f", &["k va@A vb@B", "k vb@B va@A"]),
        }
    });
}

#[test]
fn mixed_line_endings_survive() {
    check(&[("f", "a\r\nb\nc\r\nd\ne\r\n")], |s| {
        s.write("A", &[], "f", "x\r\nb\nc\r\nd\ne\r\n");
        s.write("B", &[], "f", "a\r\nb\nc\r\nd\ny\r\n");
        assert_eq!(s.bytes("f"), b"x\r\nb\nc\r\nd\ny\r\n");
        s.expect("f", "x@A b c d y@B");
    });
}

#[test]
fn text_like_conflict_markers_is_only_text() {
    check(&[("f", "intro")], |s| {
        s.write("A", &[], "f", "intro <<<<<<< left ======= right >>>>>>>");
        s.expect("f", "intro <<<<<<<@A left@A =======@A right@A >>>>>>>@A");
    });
}

#[test]
fn an_ambiguous_diff_is_settled_once_by_its_author() {
    check(&[("f", "one\n\ntwo\n")], |s| {
        s.write("A", &[], "f", "one\n\nmid\n\ntwo\n");
        s.expect("f", "one  mid@A @A two");
    });
}

fn write_bytes(s: &mut Story, author: &str, bytes: &[u8]) -> ogv_core::OpId {
    s.act(author, &[], |draft, seen| draft.write(&read(seen, "bin"), bytes.to_vec()).unwrap())
}

#[test]
fn each_side_of_a_binary_conflict_is_exact() {
    let base: Vec<u8> = (0..1024).map(|n| (n * 7) as u8).collect();
    let with = |at: usize, byte: u8| [&base[..at], &[byte], &base[at + 1..]].concat();
    // The same byte, and then bytes that a merge by lines would take to be far apart.
    for (left, right) in [(with(500, 1), with(500, 2)), (with(5, 1), with(1000, 2))] {
        check(&[], |s| {
            s.act("base", &[], |draft, _| draft.create(file("bin"), base.clone()).unwrap());
            s.sync();
            let (a, b) = (write_bytes(s, "A", &left), write_bytes(s, "B", &right));
            s.expect_conflict(&[a, b]);
            assert_eq!((&s.side("bin", a), &s.side("bin", b)), (&left, &right));
            assert!(s.try_decide("C", &[a, b], a, Some(Decision::All)).is_err());
            s.keep("C", &[a, b], b);
            assert_eq!((&s.bytes("bin"), s.conflicts()), (&right, vec![]));
        });
    }
}

#[test]
fn a_file_of_200_mib_comes_back_exact() {
    let mut content = vec![0; 200 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    let mut chunks = crate::story::signer("C").chunks(&content[..]);
    let mut rest = &content[..];
    let mut ids = Vec::new();
    for chunk in &mut chunks {
        let signed = chunk.unwrap().signed;
        let Body::Chunk(data) = &signed.op.body else { panic!("not a chunk") };
        rest = rest.strip_prefix(&data[..]).expect("chunks come in order");
        ids.push(signed.id);
    }
    let blob = chunks.finish().unwrap();
    assert!(rest.is_empty());
    assert_eq!((blob.size, blob.hash, blob.chunks), (200 << 20, Hash::of(&content), ids));
}

#[test]
fn a_held_blob_can_be_kept() {
    let mut rng = StdRng::seed_from_u64(1);
    let [left, right] = [(); 2].map(|()| Bytes::from_iter((0..70_000).map(|_| rng.r#gen::<u8>())));
    check(&[("bin", "small")], |s| {
        let (a, b) = (write_bytes(s, "A", &left), write_bytes(s, "B", &right));
        s.keep("C", &[a, b], b);
        assert_eq!(read(&s.all, "bin").lines.blob.unwrap().hash, Hash::of(&right));
        assert_eq!(s.conflicts(), []);
        let mut same = Draft::new();
        same.write(&read(&s.all, "bin"), right.clone()).unwrap();
        assert!(same.is_empty());
    });
}
