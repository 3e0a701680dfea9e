//! Operations that come early, or with odd signatures, across restarts and replication.

use std::str::FromStr;

use bytes::Bytes;
use curve25519_dalek::Scalar;
use curve25519_dalek::scalar::clamp_integer;
use ogv_client::Client;
use ogv_core::api::Submission;
use ogv_core::*;
use sha2::{Digest, Sha512};

use super::{agreed, client, creating, wait};
use crate::harness::Cluster;

/// The neutral point, in its usual encoding and in two that only ZIP 215 allows.
const NEUTRAL: [&str; 3] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "0100000000000000000000000000000000000000000000000000000000000080",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

fn sign(client: &Client, body: Body) -> Signed {
    let signer = client.signer();
    Operation::new(signer.repository, signer.author, 1, body, &[]).sign(&signer.key).unwrap()
}

fn creation(client: &Client, path: &str) -> Signed {
    client.seal(creating(path, "m\n"), "").unwrap().operations().next().unwrap().clone()
}

fn submission(op: &Bytes) -> Submission {
    Submission { op: op.clone(), receipts: Vec::new() }
}

/// Another good signature: its nonce is zero, so its commitment is the neutral point.
fn signed_again(signed: &Signed, key: &SecretKey, commitment: &str) -> Bytes {
    let commitment = Hash::from_str(commitment).unwrap().0;
    let secret =
        Scalar::from_bytes_mod_order(clamp_integer(*Sha512::digest(key.seed()).first_chunk().unwrap()));
    let challenge = Sha512::digest([&commitment[..], &key.public().0, b"ogv1 op:", &signed.id.0].concat());
    let response = Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
    [&signed.bytes[..signed.bytes.len() - 64], &commitment, response.as_bytes()].concat().into()
}

#[test]
fn a_child_that_comes_first_is_unseen_across_a_restart() {
    let mut cluster = Cluster::single();
    let admin = client(&cluster.ogv);
    let parent = creation(&admin, "f");
    let file = EditId { op: parent.id, index: 0 };
    let spends = vec![Span { edit: file, start: 1, count: 1 }];
    let hunks = vec![Hunk { spends, lines: vec![Piece::Text("n\n".into())] }];
    let child = sign(
        &admin,
        Body::Edits(vec![Edit::Content {
            file,
            hunks,
            settles: vec![],
            keeps: vec![],
            terms: Default::default(),
        }]),
    );

    for restart in [true, false] {
        let once = client(&cluster.ogv).without_retries();
        let refusal = wait(once.submit(vec![submission(&child.bytes)])).unwrap_err();
        assert!(refusal.retryable() && refusal.missing == [parent.id], "{refusal}");
        assert_eq!(cluster.ogv.json(&["digest"])["operations"], 1);
        if restart {
            cluster.ogv.ok(&["cluster", "down", "cluster"]);
            cluster.start(&[]);
        }
    }
    for op in [&parent, &parent, &child] {
        wait(admin.submit(vec![submission(&op.bytes)])).unwrap();
    }
    assert_eq!(cluster.ogv.ok(&["cat", "f"]), "m\nn\n");
    assert_eq!(agreed(&cluster)["operations"], 3);
}

#[test]
fn odd_encodings_have_one_verdict_on_every_node_and_after_replication() {
    let mut cluster = Cluster::up(&[]);
    let admin = client(&cluster.ogv);
    let (key, [good, odd, bad]) =
        (&admin.signer().key, ["good", "odd", "bad"].map(|it| creation(&admin, it)));
    let mut damaged = signed_again(&bad, key, NEUTRAL[2]).to_vec();
    *damaged.iter_mut().nth_back(20).unwrap() ^= 1;

    // Each node stores the one operation under another signature.
    for (node, encoding) in (0..).zip(NEUTRAL) {
        let weak = PublicKey(Hash::from_str(encoding).unwrap().0);
        let grant = Grant { key: weak, name: "weak".into(), kind: Kind::Agent, admin: false, vouch: false };
        let cases = [
            (signed_again(&odd, key, encoding), None),
            (damaged.clone().into(), Some(Code::BadSignature)),
            (sign(&admin, Body::Grant(grant)).bytes, Some(Code::Malformed)),
        ];
        for (op, verdict) in cases {
            let verdicts = |ops: &[&Bytes]| {
                let ops = ops.iter().map(|op| submission(op)).collect();
                let answers = wait(admin.on_node(NodeId(node)).submit_each(ops));
                Vec::from_iter(answers.into_iter().map(|it| it.err().map(|error| error.code)))
            };
            assert_eq!(verdicts(&[&op]), [verdict]);
            assert_eq!(verdicts(&[&good.bytes, &op, &good.bytes]), [None, verdict, None]);
        }
    }
    let digests = agreed(&cluster);
    assert_eq!(digests["operations"], 3);

    cluster.ogv.ok(&["cluster", "down", "cluster"]);
    std::fs::remove_dir_all(&cluster.nodes[0].dir).unwrap();
    cluster.start(&[]);
    assert_eq!(agreed(&cluster), digests);
    assert_eq!(cluster.at(0).ok(&["cat", "odd"]), "m\n");
}
