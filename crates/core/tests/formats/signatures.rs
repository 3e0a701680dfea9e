use ogv_core::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::{creating, key};

type Item = (PublicKey, OpId, Signature);

fn good(number: u8) -> Item {
    let (key, id) = (SecretKey::from_seed([number % 3; 32]), OpId([number; 32]));
    (key.public(), id, key.sign(Purpose::Operation, &id.0))
}

fn bytes(hex: &str) -> [u8; 32] {
    hex::FromHex::from_hex(hex).unwrap()
}

/// Checks `item` alone, and first, last and in the middle of a batch of good ones.
#[track_caller]
fn assert_verdict(item: Item, expected: bool) {
    assert_eq!(item.0.verifies(Purpose::Operation, &item.1.0, &item.2), expected, "alone");
    for (others, at) in [(0, 0), (1, 1), (8, 0), (8, 4), (8, 8)] {
        let mut batch: Vec<Item> = (0..others).map(good).collect();
        batch.insert(at, item);
        let wanted: Vec<bool> = (0..batch.len()).map(|index| index != at || expected).collect();
        assert_eq!(verify_batch(&batch, StdRng::seed_from_u64(at as u64)), wanted, "at {at}");
    }
}

#[test]
fn a_damaged_signature_fails_alone_and_spares_its_batch() {
    let (key, id, signature) = good(9);
    assert_verdict((key, id, signature), true);
    assert_verdict((good(10).0, id, signature), false);
    assert_verdict((key, good(10).1, signature), false);
    for (half, byte) in [(0, 0), (0, 31), (1, 0), (1, 31)] {
        let mut damaged = signature;
        damaged.0[half][byte] ^= 0x80;
        assert_verdict((key, id, damaged), false);
    }
}

#[test]
fn a_scalar_raised_by_the_group_order_is_refused() {
    let order = bytes("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
    let (key, id, mut signature) = good(9);
    let mut carry = 0;
    for (byte, add) in signature.0[1].iter_mut().zip(order) {
        carry = u16::from(*byte) + u16::from(add) + (carry >> 8);
        *byte = carry as u8;
    }
    assert_verdict((key, id, signature), false);
}

/// Rules other than ZIP 215 accept some of these alone and others, by chance, in a batch.
#[test]
fn points_of_small_order_pass_in_every_encoding_and_cannot_be_granted() {
    let points = [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000080",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    ]
    .map(bytes);
    assert!(!key().public().is_weak());
    for key in points.into_iter().chain([[0; 32]]) {
        let granting = Operation::genesis(PublicKey(key), "anyone", 1, 2);
        assert_eq!(granting.check_limits().unwrap_err().code, Code::Malformed);
        for commitment in points {
            assert_verdict((PublicKey(key), OpId([7; 32]), Signature([commitment, [0; 32]])), true);
        }
    }
}

#[test]
fn a_key_that_is_no_point_is_refused() {
    let mut key = [0; 32];
    key[0] = 2;
    assert_verdict((PublicKey(key), good(9).1, good(9).2), false);
}

#[test]
fn two_signatures_of_one_operation_share_its_id() {
    let [one, other] = [key(), SecretKey::from_seed([2; 32])].map(|key| creating("a").sign(&key).unwrap());
    assert_ne!(one.bytes, other.bytes);
    assert_eq!(Signed::decode(one.bytes).unwrap().id, Signed::decode(other.bytes).unwrap().id);
}

#[test]
fn a_signature_serves_one_purpose() {
    let (key, id, signature) = good(9);
    for purpose in [Purpose::Layout, Purpose::Connection, Purpose::Request] {
        assert!(!key.verifies(purpose, &id.0, &signature));
    }
}
