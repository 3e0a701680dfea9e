use ogv_core::*;

use crate::{creating, everything, genesis, key, operation};

/// The manual is the one home of the examples, so it cannot drift from the code.
#[track_caller]
fn assert_in_manual(value: impl ToString) {
    let manual: String = include_str!("../../../../docs/formats.md").split_whitespace().collect();
    let value = value.to_string();
    assert!(manual.contains(&format!("`{value}`")), "docs/formats.md lacks {value}");
}

#[test]
fn the_example_operations_have_their_bytes_and_ids() {
    for op in [genesis(), creating("a").sign(&key()).unwrap()] {
        assert_in_manual(hex::encode(&op.bytes));
        assert_in_manual(op.id);
        assert_eq!(Signed::decode(op.bytes.clone()), Ok(op));
    }
}

#[test]
fn the_example_of_format_2_has_its_bytes_and_id() {
    let Unsigned { id, mut bytes } = creating("a").at_level(Level::FORMAT_2).unsigned(Seed([5; 16])).unwrap();
    bytes.extend(key().sign(Purpose::Operation, &id.0).as_bytes());
    assert_in_manual(hex::encode(&bytes));
    assert_in_manual(id);
    assert_eq!(Signed::decode(bytes.into()).unwrap().id, id);
}

#[test]
fn every_kind_of_body_keeps_its_id() {
    let grant =
        Grant { key: PublicKey([9; 32]), name: "bot".into(), kind: Kind::Agent, admin: false, vouch: true };
    let cut = [Position { stream: StreamId(5), number: 6 }].into_iter().collect();
    let bodies = [
        Body::Grant(grant),
        Body::Revoke(PublicKey([9; 32])),
        Body::Tag(Tag { name: "v1".into(), cut, frontier: Hash([8; 32]) }),
        Body::Chunk("\0\n\u{ff}".into()),
        Body::Staged(everything().edits().to_vec()),
        Body::Publish(vec![OpId([7; 32])]),
    ];
    let ops = bodies.map(operation).into_iter().chain([everything()]).map(|op| op.sign(&key()).unwrap());
    let ids: Vec<String> = ops
        .inspect(|op| assert_eq!(Signed::decode(op.bytes.clone()).as_ref(), Ok(op)))
        .map(|op| op.id.short())
        .collect();
    assert_eq!(
        ids,
        [
            "c2894d544dda",
            "81b1aee986a0",
            "8614518a153f",
            "8bf1c365e16d",
            "bf8ba27c569b",
            "e9f871fd3826",
            "fc06eaad5c9e"
        ]
    );
}

#[test]
fn multiset_hashes_have_their_values_and_add_up_in_any_order() {
    let (first, second) = (genesis().id, creating("a").sign(&key()).unwrap().id);
    let mut sum = LtHash::default();
    assert_in_manual(sum.finish());
    sum.insert(&first.0);
    let mut other = LtHash::default();
    other.insert(&second.0);
    other.merge(&sum);
    sum.insert(&second.0);
    assert_eq!(sum, other);
    assert_in_manual(sum.finish());
    sum.remove(&first.0);
    sum.remove(&second.0);
    assert_eq!(sum, LtHash::default());
}

#[test]
fn the_example_token_has_its_text() {
    let packs = [Position { stream: StreamId(0x0001_0000_0000_0002), number: 300 }].into_iter().collect();
    let token = Token { cluster: ClusterId(7), packs };
    assert_in_manual(&token);
    assert_eq!(token.to_string().parse(), Ok(token));
}
