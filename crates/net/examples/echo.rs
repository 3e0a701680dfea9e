//! The cost of the transport alone: calls that are echoed over TLS on loopback, with both ends in this process.
//!
//! `echo CALLERS BYTES`

use std::time::{Duration, Instant};

use bytes::Bytes;
use ogv_net::{Accepted, Acceptor, Authority, Network, Rpc, Tls, serve};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

const CONNECTIONS: usize = 4;
const RUN: Duration = Duration::from_secs(3);

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|arg| arg.parse()).collect::<Result<_, _>>()?;
    let [callers, bytes] = numbers[..] else { return Err("give CALLERS and BYTES".into()) };
    let (authority, listener) = (Authority::generate()?, TcpListener::bind("127.0.0.1:0").await?);
    let address = listener.local_addr()?.to_string();
    let (acceptor, tls) = (Acceptor::new(&authority.issue(&address)?)?, Tls::client(authority.pin()?));
    let mut rpcs = Vec::new();
    for _ in 0..CONNECTIONS {
        let accepting = async { acceptor.accept(listener.accept().await?.0).await };
        let (near, Accepted::Client(far)) = tokio::try_join!(tls.connect(&address), accepting)? else {
            return Err("a client was taken for something else".into());
        };
        far.gate().open();
        tokio::spawn(serve(far, async |request| request));
        rpcs.push(Rpc::new(near));
    }
    let (began, request) = (Instant::now(), Bytes::from(vec![7; bytes]));
    let caller = |rpc: &Rpc| {
        let (rpc, request) = (rpc.clone(), request.clone());
        async move {
            let mut calls = 0;
            while began.elapsed() < RUN {
                assert_eq!(rpc.call(request.clone()).await.as_ref(), Ok(&request));
                calls += 1;
            }
            calls
        }
    };
    let calls: u64 =
        JoinSet::from_iter(rpcs.iter().cycle().take(callers).map(caller)).join_all().await.iter().sum();
    println!("{:.0} calls a second", calls as f64 / began.elapsed().as_secs_f64());
    Ok(())
}
