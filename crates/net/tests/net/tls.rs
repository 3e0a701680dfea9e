//! The real transport, on loopback.

use bytes::Bytes;
use ogv_core::{Code, Result, limits};
use ogv_net::{Accepted, Acceptor, Authority, Connection, Identity, Network, Rpc, Tls, Url, serve};
use tokio::net::TcpListener;

/// What each end makes of a connection to a node of `authority`.
async fn meet(authority: &Authority, tls: Tls) -> (Result<Connection>, Result<Accepted>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let acceptor = Acceptor::new(&authority.issue(&address).unwrap()).unwrap();
    tokio::join!(tls.connect(&address), async { acceptor.accept(listener.accept().await.unwrap().0).await })
}

async fn client_and_node() -> (Connection, Connection) {
    let authority = Authority::generate().unwrap();
    match meet(&authority, Tls::client(authority.pin().unwrap())).await {
        (Ok(near), Ok(Accepted::Client(far))) => (near, far),
        _ => panic!("a client with the pin is accepted as a client"),
    }
}

#[tokio::test]
async fn a_handshake_takes_one_round_trip() {
    let (authority, listener) =
        (Authority::generate().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, tls) =
        (listener.local_addr().unwrap().to_string(), Tls::http(authority.pin().unwrap(), "h2"));
    let acceptor = Acceptor::new(&authority.issue(&address).unwrap()).unwrap();
    let (stream, _) = tokio::join!(tls.stream(&address), async {
        acceptor.accept(listener.accept().await.unwrap().0).await
    });
    assert_eq!(stream.unwrap().get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
}

#[tokio::test]
async fn messages_of_every_size_arrive_whole() {
    let (near, far) = client_and_node().await;
    assert_eq!(near.binding, far.binding);
    assert_ne!(near.binding, client_and_node().await.0.binding);
    far.gate().open();
    tokio::spawn(serve(far, async |request| request));
    let rpc = Rpc::new(near);
    let sizes = [0, 1, 4095, 32 << 10, 70_001, 3 << 20, limits::FRAME_BYTES - 8, 5];
    let calls = sizes.map(async |size| {
        let request = Bytes::from_iter((0..size).map(|at| (at % 251) as u8));
        assert!(rpc.call(request.clone()).await.unwrap() == request, "{size} bytes");
    });
    futures::future::join_all(calls).await;
    assert_eq!(rpc.call(vec![0; limits::FRAME_BYTES].into()).await.unwrap_err().code, Code::TooLarge);
    assert!(!rpc.is_closed());
}

#[tokio::test]
async fn a_large_answer_that_has_arrived_excuses_no_silence() {
    let (near, far) = client_and_node().await;
    tokio::spawn(serve(far, async |_| vec![7; 1 << 20].into()));
    let rpc = Rpc::new(near);
    rpc.call(Bytes::new()).await.unwrap();
    assert!(rpc.transferred().is_some() && rpc.midway().is_none());
}

#[tokio::test]
async fn a_stranger_may_send_only_small_messages() {
    let (near, far) = client_and_node().await;
    tokio::spawn(serve(far, async |request| request));
    let rpc = Rpc::new(near);
    assert_eq!(rpc.call(vec![7; 200].into()).await.unwrap().len(), 200);
    assert_eq!(rpc.call(vec![7; 2000].into()).await.unwrap_err().code, Code::Unavailable);
}

#[tokio::test]
async fn a_client_refuses_another_cluster() {
    let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let refusal = meet(&theirs, Tls::client(ours.pin().unwrap())).await.0.err().unwrap();
    assert_eq!(refusal.code, Code::Untrusted);

    // The authority's certificate is public, so sending it along proves nothing.
    let borrowed = Authority { certificate: ours.certificate.clone(), key: theirs.key };
    assert_eq!(
        meet(&borrowed, Tls::client(ours.pin().unwrap())).await.0.err().unwrap().code,
        Code::Untrusted
    );
}

#[tokio::test]
async fn only_a_certificate_of_the_cluster_makes_a_peer() {
    let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let member = ours.issue("[::1]:1").unwrap();
    assert!(matches!(meet(&ours, Tls::peer(&member).unwrap()).await.1, Ok(Accepted::Peer(_))));

    let outsider = Identity { authority: ours.certificate.clone(), ..theirs.issue("a:1").unwrap() };
    assert!(meet(&ours, Tls::peer(&outsider).unwrap()).await.1.is_err());
    let without_certificate = Tls::http(ours.pin().unwrap(), ogv_net::PEER);
    assert_eq!(meet(&ours, without_certificate).await.1.err().unwrap().code, Code::Untrusted);
}

#[test]
fn urls_read_back_as_written() {
    for text in ["https://00112233445566778899aabbccddeeff@example.org:7000", "https://[::1]:1"] {
        assert_eq!(format!("{text}/").parse::<Url>().unwrap().to_string(), text);
    }
    for text in ["", "host:1", "http://host:1", "https://host", "https://ab@host:1", "https://host:1/x"] {
        assert_eq!(text.parse::<Url>().unwrap_err().code, Code::Malformed, "{text}");
    }
}
