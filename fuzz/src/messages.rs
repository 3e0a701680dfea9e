//! Any bytes, as a message that reaches a running node from a granted client or another node.

use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::*;
use ogv_core::{Purpose, Release, RepoPath, Shard, ShardSet, Token, Wanted, WantedConflicts, codec};
use ogv_net::{Network, Rpc};
use tokio::time::sleep;

use crate::cluster::{ADMIN, Door, GENESIS, Running, frame, layout, simulate};
use crate::sample::{self, OPS};

/// The first and the last share a region, so that each asks the other for its files.
const PEERS: u8 = 4;
/// It starts each message of a feed link. The protocol, the sender and the receiver follow.
const FEED_MARK: &[u8] = b"ogv feed\xff\xff\xff";

/// One of each kind, about the sample history.
pub fn queries() -> impl Iterator<Item = Call> {
    let (file, scope, limit) = (sample::file(), || RepoPath::from("d"), 9);
    let (since, paths, subject) = (Token::default, || vec!["d/a".into()], || Subject::Scope(scope()));
    let log = LogFilter {
        by: Some(By { grants: vec![GENESIS.id], vouched: None }),
        stamps: Some(1..9),
        scope: scope(),
        since: Some(since()),
        phrases: Some(Phrases(vec!["oak".into()])),
        ..LogFilter::default()
    };
    let (pattern, globs) = (Some("o.k|(ash)+".into()), vec!["**/[a-c]".into()]);
    let searching = Searching { pattern, globs, paths: paths(), context: 1, ..Searching::default() };
    let (home, cursor) = (Shard(0), NoticeCursor::default());
    let queries = [
        Query::Dossier(Inquiry {
            file,
            conflict: WantedConflicts::All,
            with_messages: true,
            known: Vec::new(),
            has: Vec::new(),
        }),
        Query::Sites { paths: paths(), limit },
        Query::Conflicts { filter: ConflictFilter::default(), after: None, limit },
        Query::Notices(Subscription {
            subject: subject(),
            home,
            cursor,
            scope: Default::default(),
            is_catching_up: false,
            wants_outlines: true,
            knows_own: false,
        }),
        Query::Set(OPS[2].id),
        Query::Log { filter: log.into(), before: None, limit },
        Query::Log { filter: Box::default(), before: Some(LogCursor::default()), limit },
        Query::Log {
            filter: LogFilter { commit: Some("abcde".into()), ..LogFilter::default() }.into(),
            before: None,
            limit,
        },
        Query::FileLog { target: Target::File(file), before: None, limit },
        Query::Changes { since: since(), scope: scope(), after: None, limit },
        Query::Search { searching, from: SearchCursor::default(), limit },
        Query::Keys { whose: Whose::KeyStart("ab".into()), after: None },
        Query::Happened { subject: subject(), since: since(), shards: ShardSet::ALL, after: None },
        Query::Counts(vec![OPS[2].id]),
        Query::Notes(paths()),
        Query::Branch(vec![BranchReading { name: "fix".into(), known: vec![OPS[2].id], all_merges: true }]),
        Query::Branches { filter: Default::default(), after: Some("f".into()), limit },
        Query::Rules,
    ];
    queries.into_iter().map(Call::Query)
}

/// One of each, which the sample history can answer.
fn calls(token: &Token) -> Vec<Call> {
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
    let calls = [
        Call::Welcome,
        Call::Save(vec![Submission { op: OPS[3].bytes.clone(), receipts: vec![Default::default()] }].into()),
        read(Target::Path("d/a".into()), WantedConflicts::All),
        read(Target::File(file), WantedConflicts::Naming(vec![ids[3]])),
        Call::List { scope: scope.clone(), recursive: false, after: Some("b".into()), limit },
        Call::Contents { files: vec![file], packed: true },
        Call::Contents { files: vec![file], packed: false },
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
        Call::Shards { paths: vec!["d/a".into()], directories: vec!["d".into()] },
        Call::UpTo(token.packs.iter().collect()),
        Call::Everything,
        Call::Reach,
        Call::Digest,
        Call::Status,
        Call::SetLayout(Box::new(layout(1).sign(&ADMIN))),
    ];
    queries().chain(calls).collect()
}

async fn sample_cluster(nodes: usize) -> (Running, Token) {
    let cluster = Running::new(nodes).await;
    let token = cluster.save_all(&OPS).await;
    (cluster, token)
}

pub fn frames() -> Vec<Vec<u8>> {
    let token = simulate(async { sample_cluster(1).await.1 });
    let (calls, mut frame) = (calls(&token), admins(&token, Call::Welcome));
    let encode = |chain: &[Call]| {
        frame.1.calls = chain.to_vec();
        codec::encode(&frame)
    };
    calls.chunks(1).chain(calls.chunks(Chain::CALLS)).map(encode).collect()
}

/// What a node sends a client. A list of conflicts in it is decoded in a second step.
pub fn response(input: &[u8]) {
    crate::formats::round_trip::<Answers>(input);
    for reply in codec::decode::<Answers>(input).into_iter().flat_map(|answers| answers.replies) {
        if let Ok(Reply::Answer(Answer::Conflicts(page))) = reply {
            ListedConflict::decode_all(&page.items).ok();
        }
    }
}

pub fn responses() -> Vec<Vec<u8>> {
    let frames = frames();
    simulate(async {
        let ((cluster, _), mut responses) = (sample_cluster(1).await, Vec::new());
        let rpc = Rpc::new(Door(cluster.node(0)).connect("").await.unwrap());
        for frame in frames {
            let response = rpc.call(frame.into()).await.unwrap();
            let answers = codec::decode::<ogv_core::Result<Answers>>(&response).unwrap().unwrap();
            assert!(answers.replies.iter().all(Result::is_ok), "{answers:?}");
            responses.push(codec::encode(&answers));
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
        let (cluster, _) = sample_cluster(PEERS.into()).await;
        as_a_peer(&cluster, input).await;
        sleep(Duration::from_millis(600)).await;
    })
}

async fn as_a_peer(cluster: &Running, message: &[u8]) -> Bytes {
    let to = message.get(1).map_or(0, |to| to % PEERS);
    let rpc = Rpc::new(cluster.0.connect(&to.to_string()).await.unwrap());
    rpc.call(Bytes::copy_from_slice(message)).await.unwrap()
}

/// What nodes say while they start, write and answer, one of each kind and size, and the calls that a node makes to itself.
pub fn peer_calls() -> Vec<Vec<u8>> {
    simulate(async {
        let (cluster, token) = sample_cluster(PEERS.into()).await;
        for call in queries() {
            cluster.ask(&token, call).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
        let asked = cluster.0.asked.lock().clone();
        let calls = asked.iter().filter(|message| !message.starts_with(FEED_MARK));
        let mut seeds = Vec::from_iter(calls.map(|numbered| numbered[size_of::<u64>()..].to_vec()));
        // The release tells the pact from the other calls, and each numbers its own kinds.
        let shape = |seed: &Vec<u8>| {
            let ((_, _, release, kind), _) = codec::take::<(u16, u16, Release, u8)>(seed).unwrap();
            (release, kind, seed.len())
        };
        seeds.sort_by_key(shape);
        seeds.dedup_by_key(|seed| shape(seed));
        for seed in spelt_out(&token) {
            let answer = as_a_peer(&cluster, &seed).await;
            if let Ok(Err(error)) = codec::decode::<ogv_core::Result<()>>(&answer) {
                let is_unread = error.code == ogv_core::Code::Malformed || error.message.contains("release");
                assert!(!is_unread, "this is no longer a call: {seed:?}");
            }
            seeds.push(seed);
        }
        seeds
    })
}

/// Each starts with its sender, its receiver, its release and its number in `PeerCall`. The pact has the release 0.
fn spelt_out(token: &Token) -> Vec<Vec<u8>> {
    let (op, at) = (OPS[9].id, token.packs.iter().next().unwrap());
    let head = |number: u8| (1u16, 0u16, Release::BUILT, number);
    let answer = |call| (head(0), ADMIN.public(), Request { token: token.clone(), exact: false, call }, 1u8);
    let others = [
        codec::encode(&(head(1), vec![op], token, true)),
        codec::encode(&(head(2), op, op, token)),
        // A range that runs backwards once ended the process.
        codec::encode(&(head(2), op, ogv_core::OpId::default(), token)),
        codec::encode(&(head(3), vec![(op, at)])),
        codec::encode(&(head(4), vec![(op, at)])),
        codec::encode(&(head(5), vec![sample::file()], token)),
        codec::encode(&([1u8, 0, 0, 0], codec::encode(&(0u8, at, 1000u32)))),
    ];
    calls(token).into_iter().map(|call| codec::encode(&answer(call))).chain(others).collect()
}

/// As [`peer`], on a feed link.
pub fn feed(input: &[u8]) {
    simulate(async {
        let (cluster, _) = sample_cluster(PEERS.into()).await;
        let to = input.get(2).map_or(0, |to| to % PEERS);
        let mut link = cluster.0.connect(&to.to_string()).await.unwrap();
        link.sender.send([FEED_MARK, input].concat().into()).await.unwrap();
        sleep(Duration::from_millis(600)).await;
    })
}

/// One of each size.
pub fn feed_messages() -> Vec<Vec<u8>> {
    let cluster = simulate(async { sample_cluster(PEERS.into()).await.0.0.clone() });
    let sent = [cluster.asked.lock().clone(), cluster.answered.lock().clone()].concat();
    let mut seeds = Vec::from_iter(sent.iter().filter_map(|it| it.strip_prefix(FEED_MARK)).map(Vec::from));
    seeds.sort_by_key(Vec::len);
    seeds.dedup_by_key(|seed| seed.len());
    assert!(!seeds.is_empty(), "feed links have another mark");
    // A sender that would speak again only after the end of time once ended the process.
    seeds.push(codec::encode(&([1u8, 3, 0, 0, 0, 0], Duration::MAX, [0u8; 6])));
    seeds
}
