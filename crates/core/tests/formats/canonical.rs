use ogv_core::*;

use crate::{creating, everything, genesis, key, operation};

/// The verdict on `op` once the first `from` in its bytes is replaced by `to`.
fn respelled(op: Operation, from: &[u8], to: &[u8]) -> Code {
    let mut bytes = op.sign(&key()).unwrap().bytes.to_vec();
    let at = memchr::memmem::find(&bytes, from).expect("the bytes to replace");
    bytes.splice(at..at + from.len(), to.iter().copied());
    Signed::decode(bytes.into()).unwrap_err().code
}

#[test]
fn another_spelling_of_the_same_value_is_refused() {
    let stamp = b"\xac\x02\x01m";
    assert_eq!(respelled(creating("a"), stamp, b"\xac\x82\x00\x01m"), Code::NotCanonical);
    assert_eq!(respelled(creating("a"), b"\x03x\ny", b"\x83\x00x\ny"), Code::NotCanonical);
    let labels = b"\x01\x01k\x01v";
    assert_eq!(respelled(creating("a"), labels, b"\x02\x01k\x01v\x01a\x01v"), Code::NotCanonical);
    assert_eq!(respelled(creating("a"), labels, b"\x02\x01k\x01v\x01k\x01v"), Code::NotCanonical);
    assert_eq!(respelled(creating("a"), b"\x03x\ny", b"\x00"), Code::NotCanonical);
    assert_eq!(respelled(creating("a"), b"x\ny", b"x\ny\0"), Code::Malformed);
}

#[test]
fn parents_ascend_and_hold_all_that_is_referred_to() {
    assert_eq!(respelled(everything(), &[2; 32], &[0xfe; 32]), Code::NotCanonical);
    assert_eq!(respelled(everything(), &[2; 32], &[3; 32]), Code::NotCanonical);
    assert_eq!(respelled(everything(), &[5; 32], &[4; 32]), Code::Malformed, "a chunk that is no parent");
    assert_eq!(respelled(everything(), b"\x01\xc8\x01", b"\x09\xc8\x01"), Code::Malformed);
    let mut twice = creating("a");
    twice.parents.push(twice.author);
    assert_eq!(twice.sign(&key()).unwrap_err().code, Code::NotCanonical);
}

#[test]
fn an_unknown_format_or_policy_is_named() {
    let mut bytes = genesis().bytes.to_vec();
    bytes[0] = 4;
    assert_eq!(Signed::decode(bytes.clone().into()).unwrap_err().code, Code::UnsupportedVersion);
    bytes[0] = 1;
    let policy = 1 + 2 * 33 + 6;
    bytes[policy] = 2;
    let error = Signed::decode(bytes.into()).unwrap_err();
    assert_eq!(error.code, Code::UnsupportedVersion);
    assert!(error.message.contains("policy version 2"), "{error}");
}

#[test]
fn any_change_before_the_signature_is_refused_or_changes_the_id() {
    let op = everything().sign(&key()).unwrap();
    for at in 0..op.bytes.len() - 64 {
        assert!(Signed::decode(op.bytes.slice(..at)).is_err());
        for byte in (0..=u8::MAX).filter(|&byte| byte != op.bytes[at]) {
            let mut bytes = op.bytes.to_vec();
            bytes[at] = byte;
            assert!(Signed::decode(bytes.into()).map_or(true, |changed| changed.id != op.id), "byte {at}");
        }
    }
}

#[test]
fn an_oversized_operation_is_refused_with_the_limit() {
    let error = operation(Body::Chunk(vec![0; limits::OPERATION_BYTES].into())).sign(&key()).unwrap_err();
    assert_eq!(error.code, Code::TooLarge);
    assert!(error.message.contains(&limits::OPERATION_BYTES.to_string()), "{error}");

    let hunks = vec![Hunk { spends: vec![], lines: vec![] }; limits::ITEMS];
    let edit = Edit::Content {
        file: EditId::default(),
        hunks,
        settles: vec![],
        keeps: vec![],
        terms: Default::default(),
    };
    assert_eq!(operation(Body::Edits(vec![edit])).sign(&key()).unwrap_err().code, Code::TooLarge);
}

#[test]
fn a_cut_lists_each_stream_once_and_in_order() {
    let decode = |entries: &[(u64, u64)]| {
        let positions = entries.iter().map(|&(stream, number)| Position { stream: StreamId(stream), number });
        codec::decode::<Cut>(&codec::encode(&positions.collect::<Vec<_>>())).is_ok()
    };
    assert!(decode(&[(1, 9), (2, 1)]));
    assert!(!decode(&[(2, 1), (1, 9)]) && !decode(&[(1, 1), (1, 2)]) && !decode(&[(1, 0)]));
}
