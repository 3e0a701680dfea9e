use ogv_core::*;

use crate::format_2::{assert_every_byte_counts, edit, ids_of, inserting};
use crate::{entry, key, operation};

fn signed(body: Body) -> Signed {
    operation(body).at_level(Level::FORMAT_3).sign(&key()).unwrap()
}

/// All that format 3 adds.
fn every_kind() -> Vec<Signed> {
    let known = vec![edit(3, 1).short_id()];
    let change =
        Rename { spends: edit(2, 0), entry: Some(entry("a/b")), seen: Vec::new(), seen_short: Vec::new() };
    let terms = Terms { manner: Manner::Defers, passes: known.clone(), ..Terms::default() };
    let deferring =
        Edit::Name { file: edit(2, 0), change: Some(change), settles: Vec::new(), keeps: Vec::new(), terms };
    let allowance = Allowance {
        withdraws: true,
        pathless: vec![FileId(edit(4, 0))],
        deletes: vec![(FileId(edit(5, 0)), known)],
        merging: None,
    };
    let edits = vec![inserting("c\n", Manner::Plain), Edit::note("a".into(), "b".into())];
    let change =
        signed(Body::Claim(Box::new(Claim { driver: Driver::Change(allowance), ..Claim::new(edits) })));
    let attempt = Attempt {
        change: change.id,
        author: change.op.author,
        withdraws: true,
        cluster: ClusterId(6),
        driver: NodeId(1),
        witnesses: [NodeId(2), NodeId(3)],
        nonce: 9,
    };
    let attempt = signed(Body::Claim(Box::new(attempt.claim(&change))));
    vec![
        signed(Body::Edits(vec![inserting("a\n", Manner::Entry)])),
        signed(Body::Edits(vec![inserting("a\n", Manner::Yields)])),
        signed(Body::Edits(vec![deferring])),
        signed(Body::Hold(vec![Held { file: FileId(edit(2, 0)), track: TrackKind::Name, edit: edit(3, 1) }])),
        signed(Body::Refuse { attempt: attempt.id, seat: NodeId(2) }),
        signed(Body::Step { claim: attempt.id, step: Step::Publish }),
        change,
        attempt,
    ]
}

#[test]
fn every_kind_of_body_keeps_its_id_and_its_patches() {
    assert!(every_kind().iter().all(|op| op.bytes[0] == 3));
    assert_eq!(
        ids_of(every_kind().into_iter()),
        "52fac843a89d a8df130a2ee2 cfade31765f1 9fc4c0603913 5d1ea3de269b a8c96b00b075 756491285318 \
         253f7adc70cc"
    );
}

#[test]
fn no_byte_before_the_signature_can_change_and_keep_the_id() {
    every_kind().into_iter().for_each(assert_every_byte_counts);
}
