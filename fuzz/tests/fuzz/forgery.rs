//! Proofs and rights that an honest client never makes up, so no test with one tries them.

use ogv_core::api::{Answers, Call, Request};
use ogv_core::{Body, Code, Grant, Kind, Operation, Purpose, Receipt, Result, SecretKey, Signed, codec};
use ogv_fuzz::cluster::{ADMIN, Door, GENESIS, Running, frame, sign, simulate};
use ogv_net::{Network, Rpc};

fn empty(stamp: u64, parents: &[&Signed]) -> Signed {
    sign(stamp, Body::Edits(Vec::new()), &Vec::from_iter(parents.iter().map(|parent| parent.id))).unwrap()
}

#[test]
fn a_hello_needs_the_keys_signature_of_this_connection() {
    simulate(async {
        let cluster = Running::new(1).await;
        let rpc = Rpc::new(Door(cluster.node(0)).connect("").await.unwrap());
        let greet = async |signer: &SecretKey, purpose, binding: &[u8; 32]| {
            let hello = frame(
                signer.sign(purpose, binding),
                Request { token: Default::default(), exact: false, call: Call::Welcome },
            );
            let answer = rpc.call(codec::encode(&hello).into()).await.unwrap();
            codec::decode::<Result<Answers>>(&answer).unwrap().err().map(|error| error.code)
        };
        let (refused, stranger) = (Some(Code::BadSignature), SecretKey::from_seed([9; 32]));
        assert_eq!(greet(&stranger, Purpose::Connection, rpc.binding()).await, refused);
        assert_eq!(greet(&ADMIN, Purpose::Connection, &[9; 32]).await, refused);
        assert_eq!(greet(&ADMIN, Purpose::Operation, rpc.binding()).await, refused);
        assert_eq!(greet(&ADMIN, Purpose::Connection, rpc.binding()).await, None);
    })
}

#[test]
fn a_receipt_proves_only_its_own_operation() {
    simulate(async {
        let cluster = Running::new(1).await;
        let (_, real) = cluster.submit(&empty(1, &[]), Vec::new()).await.unwrap();
        let orphan = empty(3, &[&empty(2, &[])]);
        for receipt in [real, Receipt { seal: 1, ..real }, Receipt::default()] {
            assert_eq!(cluster.submit(&orphan, vec![receipt]).await.unwrap_err().code, Code::MissingParents);
        }
    })
}

#[test]
fn a_staged_part_is_no_parent_until_it_is_published() {
    simulate(async {
        let (cluster, part) = (Running::new(1).await, sign(1, Body::Staged(Vec::new()), &[]).unwrap());
        let ((_, receipt), child) = (cluster.submit(&part, Vec::new()).await.unwrap(), empty(2, &[&part]));
        assert_eq!(cluster.submit(&child, vec![receipt]).await.unwrap_err().code, Code::MissingParents);
        cluster.save(&sign(3, Body::Publish(vec![part.id]), &[]).unwrap()).await.unwrap();
        cluster.submit(&child, vec![receipt]).await.unwrap();
    })
}

#[test]
fn an_agent_may_not_grant_vouch_or_revoke_others() {
    simulate(async {
        let (cluster, [agent, other]) = (Running::new(1).await, [[2; 32], [3; 32]].map(SecretKey::from_seed));
        let grant = |key: &SecretKey, admin| {
            Body::Grant(Grant { key: key.public(), name: "a".into(), kind: Kind::Agent, admin, vouch: false })
        };
        let granted = sign(1, grant(&agent, false), &[]).unwrap();
        cluster.save(&granted).await.unwrap();
        let own = |body| Operation::new(GENESIS.id, granted.id, 2, body, &[]);
        let vouching = Operation { vouched: Some("ada".into()), ..own(Body::Edits(Vec::new())) };
        for op in
            [own(grant(&other, false)), own(grant(&other, true)), vouching, own(Body::Revoke(ADMIN.public()))]
        {
            assert_eq!(cluster.save(&op.sign(&agent).unwrap()).await.unwrap_err().code, Code::Forbidden);
        }
        cluster.save(&own(Body::Edits(Vec::new())).sign(&agent).unwrap()).await.unwrap();
    })
}
