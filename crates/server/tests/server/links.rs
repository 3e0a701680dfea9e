//! Clients on slow links, and nodes that are short of memory.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_client::{Client, Options};
use ogv_core::api::Target;
use ogv_core::{Code, Wanted};
use ogv_net::{Need, Tls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::{Fixture, create, noise};

/// Carries about 400 KB a second.
async fn trickle(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> std::io::Result<()> {
    let mut piece = [0; 4096];
    while let count @ 1.. = from.read(&mut piece).await? {
        to.write_all(&piece[..count]).await?;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

async fn behind_a_slow_link(fixture: &Fixture) -> Client {
    let (listener, url) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), fixture.servers[0].url.clone());
    let (address, network) = (listener.local_addr().unwrap().to_string(), Tls::client(url.pin.unwrap()));
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (near, far) =
                (near.into_split(), TcpStream::connect(&url.address).await.unwrap().into_split());
            tokio::spawn(trickle(near.0, far.1));
            tokio::spawn(trickle(far.0, near.1));
        }
    });
    let key = fixture.admin.signer().key.clone();
    Client::connect(Arc::new(network), &[address], key, Options::default()).await.unwrap()
}

async fn bytes_of(client: &Client, path: &str) -> ogv_core::Result<Vec<u8>> {
    let view = client.read(Target::Path(path.into()), Wanted::default()).await?;
    Ok(client.bytes(&view.lines).await?.to_vec())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_that_makes_progress_outlasts_the_timeout() {
    let fixture = Fixture::start(1, 1).await;
    let (client, bytes) =
        (behind_a_slow_link(&fixture).await.with_timeout(Duration::from_secs(1)), noise(900_000));
    create(&client, "big", bytes.clone()).await;
    assert!(bytes_of(&client, "big").await.unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_no_memory_to_spare_refuses_and_then_serves_everyone() {
    let fixture = Fixture::start(1, 1).await;
    let (client, budget, bytes) = (&fixture.admin, fixture.servers[0].node.budget(), noise(3 << 20));
    create(client, "big", bytes.clone()).await;
    create(client, "small", "text\n").await;

    let all = budget.charge(budget.room());
    assert_eq!(bytes_of(&client.without_retries(), "small").await.unwrap_err().code, Code::Overloaded);
    drop(all);

    // Room is left for one large answer at a time, and small reads do not queue behind those.
    let most = budget.try_lease(Need::Small, budget.room() / 2 - (30 << 20)).unwrap();
    let (large, small) =
        tokio::join!(join_all((0..8).map(|_| bytes_of(client, "big"))), bytes_of(client, "small"));
    assert!(large.into_iter().all(|read| read.unwrap() == bytes) && small.unwrap() == b"text\n");
    drop(most);
}
