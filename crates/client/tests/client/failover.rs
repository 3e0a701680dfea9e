//! Routing, hedging and retries, against scripted nodes on a paused clock.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use ogv_client::{Client, Options};
use ogv_core::api::*;
use ogv_core::*;
use ogv_edit::Draft;
use ogv_net::{Condition, Connection, Network, Shaped, serve};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

#[derive(Clone, Copy, PartialEq)]
enum Mood {
    Well,
    Frozen,
    Slow,
    /// It answers pings, and calls only after five seconds.
    Stalled,
    Refusing(Code),
    /// It has an admission delay of a second.
    Overloaded,
    /// Its line takes 20 seconds, and a call stands there for as long as its client allows.
    Swamped,
    /// It waits for groups beyond a cut, gives up on them at this time, and answers with a token of its own.
    CutOff(Instant),
}

/// Six nodes in three regions. A node's address is its number, and node `n` is in region `n % 3`.
#[derive(Clone)]
struct Script {
    layout: SignedLayout,
    admin: Author,
    moods: Arc<Mutex<[Mood; 6]>>,
    pressures: Arc<Mutex<[u8; 6]>>,
    heard: Arc<Mutex<Vec<(usize, Call)>>>,
    dialled: Arc<Mutex<Vec<usize>>>,
}

impl Script {
    async fn start() -> (Script, Client) {
        Self::placed(Placement::Global).await
    }

    async fn placed(placement: Placement) -> (Script, Client) {
        let key = SecretKey::from_seed([1; 32]);
        let genesis = Operation::genesis(key.public(), "ada", 1, 2).sign(&key).unwrap();
        let grant = genesis.op.grant().unwrap().clone();
        let nodes = (0..6).map(|n| (n.to_string(), format!("r{}", n % 3), n.to_string()));
        let mut layout = Layout::plan(ClusterId(7), genesis.bytes, placement, nodes);
        // A region's first node has the lower half of the shards.
        for (n, node) in (0..).zip(&mut layout.nodes) {
            node.shards = Shard::all().filter(|shard| shard.0 / 128 == n / 3).collect();
        }
        let script = Script {
            layout: layout.sign(&key),
            admin: Author { id: genesis.id, grant, sponsor: None, revoked: false },
            moods: Arc::new(Mutex::new([Mood::Well; 6])),
            pressures: Arc::default(),
            heard: Arc::default(),
            dialled: Arc::default(),
        };
        let options = Options { seed: 1, clock: Arc::new(|| 5), ..Options::default() };
        let client = Client::connect(Arc::new(script.clone()), &["1".into()], key, options).await.unwrap();
        (script, client)
    }

    fn asked(&self) -> Vec<usize> {
        self.heard.lock().drain(..).map(|(node, _)| node).collect()
    }

    /// Answers a chain's first call, and refuses a second.
    async fn answer(&self, node: usize, frame: Frame) -> Result<Answers> {
        let Frame(envelope, Chain { token, exact, mut calls }) = frame;
        let request = Request { token, exact, call: calls.remove(0) };
        let Response { token, reply } = self.answer_call(node, envelope.approach, request).await?;
        let refused = calls.first().map(|_| Err(Error::new(Code::NotFound, "scripted")));
        let replies = [Ok(reply)].into_iter().chain(refused).collect();
        Ok(Answers {
            token,
            replies,
            authors: Vec::new(),
            news: News { pressure: self.pressures.lock()[node], ..News::default() },
            ticket: Some(Ticket([0; 32])),
        })
    }

    async fn answer_call(&self, node: usize, approach: Approach, request: Request) -> Result<Response> {
        let reply = match &request.call {
            Call::Welcome => {
                let (layout, caller) = (self.layout.clone(), self.admin.clone());
                let welcome = Box::new(Welcome { layout, node: NodeId(node as u16), caller });
                return Ok(Response { token: request.token, reply: Reply::Welcome(welcome) });
            }
            Call::Save(Saving { ops: all, .. }) => {
                let ack = |signed: Signed| Saved::Acked(Ack { op: signed.id, receipt: Receipt::default() });
                Reply::Save(all.iter().map(|each| Signed::decode(each.op.clone()).map(ack)).collect())
            }
            _ => Reply::Done,
        };
        self.heard.lock().push((node, request.call));
        let mood = self.moods.lock()[node];
        match mood {
            Mood::Overloaded if approach.waited_ms < 1000 => {
                return Ok(Response { token: Token::default(), reply: Reply::Later { waited_ms: 1000 } });
            }
            Mood::Swamped => {
                sleep(Duration::from_millis(approach.patience_ms.into())).await;
                return Ok(Response { token: Token::default(), reply: Reply::Later { waited_ms: 20_000 } });
            }
            Mood::Well | Mood::Overloaded => sleep(Duration::from_millis(1)).await,
            Mood::Slow => sleep(Duration::from_millis(500)).await,
            Mood::Stalled => sleep(Duration::from_secs(5)).await,
            Mood::CutOff(until) => {
                tokio::time::sleep_until(until).await;
                let token = Token { cluster: ClusterId(node as u64), ..request.token };
                return Ok(Response { token, reply: Reply::Incomplete });
            }
            Mood::Frozen => std::future::pending().await,
            Mood::Refusing(code) => return Err(Error::new(code, "scripted")),
        }
        Ok(Response { token: request.token, reply })
    }
}

impl Network for Script {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>> {
        let (script, node, (near, far)) = (self.clone(), address.parse().unwrap(), Connection::pair([0; 32]));
        self.dialled.lock().push(node);
        tokio::spawn(serve(far, move |frame| {
            let script = script.clone();
            async move { codec::encode(&script.answer(node, codec::decode(&frame).unwrap()).await).into() }
        }));
        Box::pin(async { Ok(near) })
    }
}

fn read_in(shard: u8) -> Call {
    let file = FileId(EditId { op: OpId([shard; 32]), index: 0 });
    Call::read(Target::File(file), Wanted::default())
}

fn new_file(path: &str) -> Draft {
    let mut draft = Draft::new();
    draft.create(Entry { path: path.into(), mode: Mode::File }, "x\n").unwrap();
    draft
}

#[tokio::test(start_paused = true)]
async fn a_read_goes_straight_to_its_shard_in_the_clients_region() {
    let (script, client) = Script::start().await;
    client.call(read_in(0)).await.unwrap();
    client.call(read_in(255)).await.unwrap();
    client.in_region("r2").unwrap().call(read_in(255)).await.unwrap();
    client.on_node(NodeId(0)).call(read_in(255)).await.unwrap();
    assert_eq!(script.asked(), [1, 4, 5, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_checkout_gets_a_connection_of_its_own_only_where_keys_share_one() {
    let (script, client) = Script::start().await;
    let checkout = || Call::Contents { files: vec![FileId::default(); 100], packed: false };
    client.call(checkout()).await.unwrap();
    let other = client.cluster().client_for(SecretKey::from_seed([2; 32]), OpId::default());
    other.call(read_in(0)).await.unwrap();
    assert_eq!(*script.dialled.lock(), [1]);

    for each in [&client, &other] {
        each.call(checkout()).await.unwrap();
    }
    assert_eq!(*script.dialled.lock(), [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn busy_keys_are_spread_over_connections_and_still_leave_a_frozen_node_at_once() {
    let (script, client) = Script::start().await;
    let keys = (0..64).map(|n| client.cluster().client_for(SecretKey::from_seed([n; 32]), OpId::default()));
    let keys = Vec::from_iter(keys);
    let all_read = || join_all(keys.iter().map(async |each| each.call(read_in(0)).await.unwrap()));
    for _ in 0..200 {
        all_read().await;
    }
    let dialled = script.dialled.lock().clone();
    assert!(dialled.len() > 3 && dialled.iter().all(|&node| node == 1), "{dialled:?}");

    script.moods.lock()[1] = Mood::Frozen;
    let began = Instant::now();
    all_read().await;
    assert!(began.elapsed() < Duration::from_millis(300), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reaches_both_sides_of_a_cut_stays_on_its_own() {
    let (script, client) = Script::start().await;
    let after = |millis| Mood::CutOff(Instant::now() + Duration::from_millis(millis));
    *script.moods.lock() = [5000, 5300, 5000, 5000, 5400, 5000].map(after);
    assert_eq!(client.call(Call::Latest).await.unwrap().token.cluster, ClusterId(1));
    assert!(script.asked().iter().any(|node| node % 3 != 1));
}

#[tokio::test(start_paused = true)]
async fn the_other_side_of_a_cut_is_believed_only_when_no_node_at_home_can_answer() {
    let (script, client) = Script::start().await;
    let after = |millis| Mood::CutOff(Instant::now() + Duration::from_millis(millis));
    *script.moods.lock() = [0, 19_000, 0, 0, 19_000, 0].map(after);
    assert_eq!(client.call(Call::Latest).await.unwrap().token.cluster, ClusterId(1));

    for home in [1, 4] {
        script.moods.lock()[home] = Mood::Refusing(Code::Behind);
    }
    assert_ne!(client.call(Call::Latest).await.unwrap().token.cluster.0 % 3, 1);
}

#[tokio::test(start_paused = true)]
async fn with_regional_placement_a_write_leaves_home_only_when_no_node_there_has_it_in_hand() {
    let (script, client) = Script::placed(Placement::Regional).await;
    let sealed = client.seal(new_file("a"), "").unwrap();
    for (mood, goes_abroad) in [(Mood::Stalled, false), (Mood::Refusing(Code::NoMajority), true)] {
        [1, 4].into_iter().for_each(|home| script.moods.lock()[home] = mood);
        client.send(&sealed).await.unwrap();
        assert_eq!(script.asked().iter().any(|node| node % 3 != 1), goes_abroad);
    }
}

#[tokio::test(start_paused = true)]
async fn with_regional_placement_a_write_that_leaves_home_goes_to_one_region() {
    let (script, client) = Script::placed(Placement::Regional).await;
    let sealed = client.seal(new_file("a"), "").unwrap();
    *script.moods.lock() = [Mood::Stalled; 6];
    [1, 4].into_iter().for_each(|home| script.moods.lock()[home] = Mood::Refusing(Code::NoMajority));
    client.send(&sealed).await.unwrap();
    assert_eq!(script.asked().iter().filter(|&node| node % 3 != 1).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_frozen_node_costs_one_stall() {
    let (script, client) = Script::start().await;
    script.moods.lock()[4] = Mood::Frozen;
    let began = Instant::now();
    for _ in 0..5 {
        client.call(read_in(255)).await.unwrap();
    }
    assert_eq!((script.asked(), began.elapsed().as_millis()), (vec![4, 5, 5, 5, 5, 5], 205));

    script.moods.lock()[4] = Mood::Well;
    sleep(Duration::from_secs(3)).await;
    client.call(read_in(255)).await.unwrap();
    assert_eq!(script.asked(), [4]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_freezes_with_many_calls_in_hand_stalls_none_for_long() {
    let (script, client) = Script::start().await;
    script.moods.lock()[4] = Mood::Slow;
    let last_answered = client.on_node(NodeId(4));
    let caught = async {
        sleep(Duration::from_millis(490)).await;
        script.moods.lock()[4] = Mood::Frozen;
        let began = Instant::now();
        assert!(join_all((0..1000).map(|_| client.call(read_in(255)))).await.iter().all(Result::is_ok));
        began.elapsed().as_millis()
    };
    let (_, stall) = tokio::join!(biased; last_answered.call(read_in(255)), caught);
    assert!(stall < 300, "the longest stall was {stall} ms");
}

#[tokio::test(start_paused = true)]
async fn connecting_waits_for_a_node_that_is_only_slow() {
    let (script, client) = Script::start().await;
    let network = Shaped::new(Arc::new(script));
    network.set("1", Condition { cut: true, ..Condition::default() });
    let (key, addresses) = (client.signer().key.clone(), ["1".into()]);
    let connecting = Client::connect(Arc::new(network.clone()), &addresses, key, Options::default());
    let heal = async {
        sleep(Duration::from_secs(8)).await;
        network.set("1", Condition::default());
    };
    assert_eq!(tokio::join!(biased; connecting, heal).0.unwrap().region(), "r1");
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_cluster_is_not_sent_everything_twice() {
    let (script, client) = Script::start().await;
    *script.moods.lock() = [Mood::Slow; 6];
    let calls = (0..10_000).map(async |turn| {
        sleep(Duration::from_millis(2 * turn)).await;
        client.call(read_in(0)).await.unwrap();
    });
    join_all(calls).await;
    let sent = script.asked().len();
    assert!(sent < 11_500, "10,000 calls were sent {sent} times");
}

#[tokio::test(start_paused = true)]
async fn calls_that_a_node_is_long_late_with_are_not_all_sent_twice() {
    let (script, client) = Script::start().await;
    *script.moods.lock() = [Mood::Stalled; 6];
    // Every node is seen to answer, or it would be taken for dead.
    let beside = async |turn: u16| {
        sleep(Duration::from_millis(20) * turn.into()).await;
        client.on_node(NodeId(turn % 3)).call(Call::Cut).await.unwrap();
    };
    let read = async |turn: u64| {
        sleep(Duration::from_millis(11_000 + 2 * turn)).await;
        client.call(read_in(0)).await.unwrap();
    };
    tokio::join!(biased; join_all((0..1000).map(beside)), join_all((0..2000).map(read)));
    let sent = script.asked().len() - 1000;
    assert!(sent < 2400, "2,000 calls were sent {sent} times");
}

#[tokio::test(start_paused = true)]
async fn calls_that_every_node_refuses_are_soon_sent_seldom_whatever_the_reason() {
    for code in [Code::Behind, Code::Unavailable] {
        let (script, client) = Script::start().await;
        *script.moods.lock() = [Mood::Refusing(code); 6];
        let client = client.on_node(NodeId(4));
        assert!(join_all((0..1000).map(|_| client.call(read_in(255)))).await.iter().all(Result::is_err));
        let sent = script.asked().len();
        assert!(sent < 18_000, "{sent} were sent after {code:?}");
    }
}

/// How many of 1,000 clients of node 1 ask each region, once they have heard these pressures.
async fn clients_by_region(placement: Placement, pressures: [u8; 3]) -> [usize; 3] {
    let (script, client) = Script::placed(placement).await;
    script.pressures.lock()[..3].copy_from_slice(&pressures);
    for _ in 0..1000 {
        let each = client.cluster().client_for(client.signer().key.clone(), script.admin.id);
        each.call(read_in(0)).await.unwrap();
    }
    let asked = script.asked();
    assert_eq!(asked.len(), 1000);
    [0, 1, 2].map(|node| asked.iter().filter(|&&it| it == node).count())
}

#[tokio::test(start_paused = true)]
async fn clients_leave_a_node_by_how_much_more_pressure_it_has_than_another() {
    for (pressures, expected) in [
        ([0, 0, 0], [0, 1000, 0]),
        ([0, 40, 0], [400, 600, 0]),
        ([100, 100, 70], [0, 700, 300]),
        ([100, 100, 100], [0, 1000, 0]),
    ] {
        let mut found = clients_by_region(Placement::Global, pressures).await;
        // Both are as near.
        if pressures[0] == pressures[2] {
            found = [found[0] + found[2], found[1], 0];
        }
        assert!(
            (0..3).all(|at| found[at].abs_diff(expected[at]) <= 20 + expected[at] / 8),
            "{pressures:?}: {found:?}"
        );
    }
    assert_eq!(clients_by_region(Placement::Regional, [0, 100, 0]).await, [0, 1000, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_read_with_no_known_shard_leaves_too() {
    let (script, client) = Script::start().await;
    *script.pressures.lock() = [0, 100, 0, 0, 100, 0];
    for node in 0..6 {
        client.on_node(NodeId(node)).call(read_in(0)).await.unwrap();
    }
    script.asked();
    client.call(Call::read(Target::Path("unknown".into()), Wanted::default())).await.unwrap();
    assert!(matches!(script.asked()[..], [node] if node % 3 != 1));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_put_off_moves_at_once_to_a_node_with_room_and_its_client_comes_home_later() {
    let (script, client) = Script::start().await;
    client.on_node(NodeId(2)).call(read_in(0)).await.unwrap();
    (script.moods.lock()[1], script.pressures.lock()[1]) = (Mood::Overloaded, 100);
    let began = Instant::now();
    client.call(read_in(0)).await.unwrap();
    assert_eq!((script.asked(), began.elapsed().as_millis()), (vec![2, 1, 2], 1));

    (script.moods.lock()[1], script.pressures.lock()[1]) = (Mood::Well, 0);
    sleep(Duration::from_secs(5)).await;
    client.call(read_in(0)).await.unwrap();
    assert_eq!(script.asked(), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_left_its_node_stands_in_no_long_line_abroad() {
    let (script, client) = Script::start().await;
    client.on_node(NodeId(2)).call(read_in(0)).await.unwrap();
    script.pressures.lock()[1] = 100;
    client.call(read_in(0)).await.unwrap();
    *script.moods.lock() = [0, 1, 2, 3, 4, 5].map(|n| if n % 3 == 1 { Mood::Well } else { Mood::Swamped });
    script.asked();
    let began = Instant::now();
    client.call(read_in(0)).await.unwrap();
    // It is home again once its node's pressure has faded, which takes up to five seconds.
    let (asked, took) = (script.asked(), began.elapsed());
    assert!(asked.len() > 2 && asked.last() == Some(&1), "{asked:?}");
    assert!(took < Duration::from_secs(6), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_call_that_has_come_home_to_a_long_line_leaves_again() {
    let (script, client) = Script::start().await;
    client.on_node(NodeId(2)).call(read_in(0)).await.unwrap();
    script.pressures.lock()[1] = 100;
    *script.moods.lock() = [Mood::Swamped; 6];
    let began = Instant::now();
    // By then its node's pressure has faded once.
    let others_recover = async {
        sleep(Duration::from_secs(7)).await;
        [0, 2].into_iter().for_each(|node| script.moods.lock()[node] = Mood::Well);
    };
    tokio::join!(biased; client.call(read_in(0)), others_recover).0.unwrap();
    assert!(began.elapsed() < Duration::from_secs(14), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_put_off_comes_back_to_its_node_when_it_was_told_to() {
    let (script, client) = Script::start().await;
    script.moods.lock()[4] = Mood::Overloaded;
    let began = Instant::now();
    client.call(read_in(255)).await.unwrap();
    assert_eq!((script.asked(), began.elapsed().as_millis()), (vec![4, 4], 1001));

    let after = async |ms| {
        sleep(Duration::from_millis(ms)).await;
        client.call(read_in(255)).await.unwrap();
    };
    join_all((0..1000).map(after)).await;
    assert_eq!(script.asked(), [4; 2000]);
    let hasty = client.with_timeout(Duration::from_millis(500));
    assert_eq!(hasty.call(read_in(255)).await.unwrap_err().code, Code::Overloaded);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_refused_for_overload_goes_nowhere_else_and_comes_less_and_less_often() {
    let (script, client) = Script::start().await;
    script.moods.lock()[4] = Mood::Refusing(Code::Overloaded);
    let outcomes = join_all((0..1000).map(|_| client.call(read_in(255)))).await;
    assert!(outcomes.iter().all(|it| it.as_ref().is_err_and(|error| error.code == Code::Overloaded)));
    let asked = script.asked();
    assert!(asked.iter().all(|&node| node == 4) && asked.len() < 18_000, "{} were sent", asked.len());
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_node_that_falls_silent_is_left_as_soon_as_any_other() {
    let mut stalls = Vec::new();
    for mood in [Mood::Well, Mood::Overloaded] {
        let (script, client) = Script::start().await;
        let network = Shaped::new(Arc::new(script.clone()));
        let (key, addresses) = (client.signer().key.clone(), ["1".into()]);
        let client =
            Client::connect(Arc::new(network.clone()), &addresses, key, Options::default()).await.unwrap();
        script.moods.lock()[4] = mood;
        client.call(read_in(255)).await.unwrap();
        network.set("4", Condition { cut: true, ..Condition::default() });
        let began = Instant::now();
        client.call(read_in(255)).await.unwrap();
        stalls.push(began.elapsed().as_millis());
    }
    assert!(stalls[0] == stalls[1] && stalls[1] < 100, "{stalls:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_without_retries_gets_its_turn_at_an_overloaded_node() {
    let (script, client) = Script::start().await;
    *script.moods.lock() = [Mood::Overloaded; 6];
    script.asked();
    client.on_node(NodeId(4)).without_retries().call(read_in(255)).await.unwrap();
    assert_eq!(script.asked(), [4, 4]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_writer_is_left_and_its_writes_are_not_sent_twice() {
    let (script, client) = Script::start().await;
    let key = &client.signer().key;
    let clients = Vec::from_iter((0..50).map(|_| client.cluster().client_for(key.clone(), script.admin.id)));
    let sealed = client.seal(new_file("a"), "").unwrap();
    let write = async |turn: u64| {
        sleep(Duration::from_millis(10 * turn)).await;
        clients[turn as usize % clients.len()].send(&sealed).await.unwrap();
    };
    script.moods.lock()[4] = Mood::Slow;
    let steady = client.on_node(NodeId(4));
    let keep_answering = join_all((0..100).map(async |turn| {
        sleep(Duration::from_millis(20 * turn)).await;
        steady.send(&sealed).await.unwrap();
    }));
    tokio::join!(biased; keep_answering, join_all((60..160).map(write)));
    let asked = script.asked();
    // One write goes to the slow node before the other's speed is known.
    assert_eq!((asked.len(), asked.iter().filter(|&&node| node == 4).count()), (200, 101));
}

#[tokio::test(start_paused = true)]
async fn a_final_error_is_not_retried_and_a_digest_stays_in_its_region() {
    let (script, client) = Script::start().await;
    *script.moods.lock() = [Mood::Refusing(Code::NotFound); 6];
    assert_eq!(client.call(read_in(0)).await.unwrap_err().code, Code::NotFound);
    assert_eq!(script.asked(), [1]);

    *script.moods.lock() = [Mood::Refusing(Code::Behind); 6];
    assert_eq!(client.digest().await.unwrap_err().code, Code::Behind);
    assert!(script.asked().iter().all(|node| node % 3 == 1));
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_write_is_kept_and_sent_again_before_the_next() {
    let (script, client) = Script::start().await;
    let submitted = || {
        let calls = script.heard.lock().drain(..).map(|(_, call)| call).collect::<Vec<_>>();
        let ops = calls
            .into_iter()
            .filter_map(|call| if let Call::Save(all) = call { Some(all.ops) } else { None });
        let mut ops = Vec::from_iter(ops.flatten().map(|each| Signed::decode(each.op).unwrap()));
        ops.dedup();
        ops
    };
    *script.moods.lock() = [Mood::Refusing(Code::NoMajority); 6];
    assert_eq!(client.land(new_file("a"), "first").await.unwrap_err().code, Code::NotConfirmed);
    assert_eq!(client.land(new_file("b"), "second").await.unwrap_err().code, Code::Unavailable);
    let [first] = &submitted()[..] else { panic!("only the first change is sent") };

    *script.moods.lock() = [Mood::Well; 6];
    let landed = client.land(new_file("b"), "second").await.unwrap();
    let [again, second] = &submitted()[..] else { panic!("both changes are sent") };
    assert_eq!((again, &second.op.parents[..], second.id), (first, &[first.id][..], landed.op));
    assert!(!landed.read_back, "these nodes cannot be read, and the change is saved all the same");
    assert!(client.resend().await.unwrap().is_empty());
}
