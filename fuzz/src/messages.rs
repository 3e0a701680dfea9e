//! Any bytes, as a message that reaches a running node from a granted client or another node.

use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{BranchReading, Call, Filter, Frame, Query, Request, Submission, Target};
use ogv_core::{Purpose, RepoPath, Token, Wanted, WantedConflicts, codec};
use ogv_net::{Network, Rpc};
use tokio::time::sleep;

use crate::cluster::{ADMIN, Door, Running, frame, layout, simulate};
use crate::sample::{self, OPS};

/// One of each, which the sample history can answer.
pub fn calls(token: &Token) -> Vec<Call> {
    let (file, stream) = (sample::file(), token.packs.iter().next().unwrap().stream);
    let (ids, scope, limit) = (Vec::from_iter(OPS.iter().map(|signed| signed.id)), RepoPath::from("d"), 9);
    let read = |target, conflicts| {
        Call::read(target, Wanted { lines: Some(1..3), conflicts, fates: ids[2..5].to_vec() })
    };
    let labels = [("k".into(), "v".into())].into();
    let filter = Filter {
        author: Some("admin".into()),
        labels,
        stamps: Some(1..9),
        scope: Some(scope.clone()),
        skips_paths: false,
    };
    vec![
        Call::Welcome,
        Call::Save(vec![Submission { op: OPS[3].bytes.clone(), receipts: vec![Default::default()] }].into()),
        read(Target::Path("d/a".into()), WantedConflicts::All),
        read(Target::File(file), WantedConflicts::Naming(vec![ids[3]])),
        Call::List { scope: scope.clone(), recursive: false, after: Some("b".into()), limit },
        Call::Contents { files: vec![file], packed: true },
        Call::Changed { since: Token::default(), scope: scope.clone(), after: None, limit },
        Call::Conflicts { scope, author: None, after: None, limit },
        Call::History { target: Target::File(file), skip: 1, limit },
        Call::Scan { stream, packs: 0..u64::MAX, filter, limit },
        Call::Operations { ids: ids[..2].to_vec() },
        Call::Find { prefix: ids[0].short() },
        Call::Packs { stream, packs: 1..4 },
        Call::Cut,
        Call::Latest,
        Call::Wait,
        Call::Authors { grants: vec![ids[7]] },
        Call::Grants { after: Some(ids[7]) },
        Call::Tags { name: Some("v1".into()), after: Some((1, ids[7])) },
        Call::Query(Query::Branch(vec![BranchReading {
            name: "fix".into(),
            known: vec![ids[2]],
            all_merges: true,
        }])),
        Call::Query(Query::Branches { filter: Default::default(), after: Some("f".into()), limit }),
        Call::Query(Query::Rules),
        Call::Digest,
        Call::Status,
        Call::SetLayout(Box::new(layout(1).sign(&ADMIN))),
    ]
}

async fn sample_cluster(nodes: usize) -> (Running, Token) {
    let cluster = Running::new(nodes).await;
    let token = cluster.save_all(&OPS).await;
    (cluster, token)
}

pub fn frames() -> Vec<Vec<u8>> {
    let token = simulate(async { sample_cluster(1).await.1 });
    calls(&token).into_iter().map(|call| codec::encode(&admins(&token, call))).collect()
}

pub fn responses() -> Vec<Vec<u8>> {
    simulate(async {
        let ((cluster, token), mut responses) = (sample_cluster(1).await, Vec::new());
        for call in calls(&token) {
            responses.push(codec::encode(&cluster.ask(&token, call).await.unwrap()));
        }
        responses
    })
}

fn admins(token: &Token, call: Call) -> Frame {
    frame(ADMIN.sign(Purpose::Connection, &[0; 32]), Request { token: token.clone(), exact: true, call })
}

/// It is answered, and the node goes on answering.
pub fn client(input: &[u8]) {
    simulate(async {
        let (cluster, token) = sample_cluster(1).await;
        let rpc = Rpc::new(Door(cluster.node(0)).connect("").await.unwrap());
        rpc.call(codec::encode(&admins(&token, Call::Welcome)).into()).await.unwrap();
        rpc.call(Bytes::copy_from_slice(input)).await.unwrap();
        cluster.ask(&token, Call::Digest).await.unwrap();
    })
}

/// Nodes trust each other, so a false message may do harm. It must still not end the process.
pub fn peer(input: &[u8]) {
    simulate(async {
        let (cluster, _) = sample_cluster(3).await;
        let to = input.get(1).map_or(0, |to| to % 3);
        let rpc = Rpc::new(cluster.0.connect(&to.to_string()).await.unwrap());
        rpc.call(Bytes::copy_from_slice(input)).await.unwrap();
        sleep(Duration::from_millis(600)).await;
    })
}

/// What nodes say while they start and write, one of each size, and the calls that a node makes to itself.
pub fn peer_calls() -> Vec<Vec<u8>> {
    let (overheard, token) = simulate(async {
        let (cluster, token) = sample_cluster(3).await;
        sleep(Duration::from_secs(5)).await;
        (cluster.0.overheard.lock().clone(), token)
    });
    let mut seeds = Vec::from_iter(overheard.iter().map(|message| message.to_vec()));
    seeds.sort_by_key(Vec::len);
    seeds.dedup_by_key(|seed| seed.len());

    // Each starts with its sender, its receiver and its number in `PeerCall`.
    let (op, at) = (OPS[9].id, token.packs.iter().next().unwrap());
    let answer =
        |call| (1u16, 0u16, 2u8, ADMIN.public(), Request { token: token.clone(), exact: false, call }, 1u8);
    seeds.extend(calls(&token).into_iter().map(|call| codec::encode(&answer(call))));
    seeds.extend([
        codec::encode(&([1u8, 0, 3], vec![op], &token, true)),
        codec::encode(&([1u8, 0, 4], op, op, &token)),
        // A range that runs backwards once ended the process.
        codec::encode(&([1u8, 0, 4], op, ogv_core::OpId::default(), &token)),
        codec::encode(&([1u8, 0, 5], vec![(op, at)])),
        codec::encode(&([1u8, 0, 6], vec![(op, at)])),
        codec::encode(&([1u8, 0, 7], vec![sample::file()], &token)),
        codec::encode(&([1u8, 0, 0], codec::encode(&([1u8, 1], at, 1000u32)))),
    ]);
    seeds
}
