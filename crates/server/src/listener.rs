//! Accepts connections, within bounds, and hands each to the node.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ogv_core::{codec, error};
use ogv_net::{Accepted, Acceptor, release};
use ogv_node::Node;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::accept::next_socket;
use crate::http::Api;

/// More wait in the kernel's queue.
const HANDSHAKES: u64 = 1024;
const BACKLOG: u32 = 4096;
/// More are closed at once. Other nodes do not count, so that clients cannot shut them out.
const CLIENTS: u64 = 32_768;
/// How long a client may take to prove a granted key.
const STRANGER_TIME: Duration = Duration::from_secs(10);

pub async fn bind(address: &str) -> Result<TcpListener> {
    let bind = async {
        let address = lookup_host(address).await?.next().context("the name has no address")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        anyhow::Ok(socket.listen(BACKLOG)?)
    };
    bind.await.with_context(|| format!("cannot listen on {address} (choose a free address with --listen)"))
}

pub async fn serve(listener: TcpListener, acceptor: Acceptor, node: Arc<Node>, api: Api) {
    let http = Arc::new(api);
    // Three eighths of the files are kept for the disk and for other nodes.
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let clients = Arc::new(Semaphore::new(CLIENTS.min(files / 2) as usize));
    let handshakes = Arc::new(Semaphore::new(HANDSHAKES.min(files / 8) as usize));
    let mut connections = JoinSet::new();
    while let Ok(handshake) = handshakes.clone().acquire_owned().await {
        let socket = next_socket(&listener).await;
        while connections.try_join_next().is_some() {}
        let (acceptor, node, http, clients) = (acceptor.clone(), node.clone(), http.clone(), clients.clone());
        connections.spawn(async move {
            let accepted = Box::pin(acceptor.accept(socket)).await;
            drop(handshake);
            match accepted {
                Ok(accepted) => attend(accepted, node, &http, &clients).await,
                Err(cause) => tracing::debug!(%cause, "refused a connection"),
            }
        });
    }
}

async fn attend(accepted: Accepted, node: Arc<Node>, api: &Api, clients: &Semaphore) {
    match (accepted, clients.try_acquire()) {
        (Accepted::Peer(connection), room) => {
            drop(room);
            node.serve_peer(connection).await;
        }
        (_, Err(_)) => tracing::warn!("refused a client: too many connections"),
        (Accepted::Client(connection), Ok(_room)) => {
            let gate = connection.gate();
            let still_a_stranger = async {
                sleep(STRANGER_TIME).await;
                if gate.is_open() {
                    std::future::pending::<()>().await;
                }
            };
            tokio::select! {
                _ = node.serve_client(connection) => {}
                () = still_a_stranger => {}
            }
        }
        (Accepted::EarlierClient(connection), Ok(_room)) => {
            let refusal = error!(
                UnsupportedVersion,
                "this node runs ogv {}, and the client is of an earlier release", release();
                "upgrade the client"
            );
            let refusal = codec::encode(&Err::<(), _>(refusal));
            timeout(
                STRANGER_TIME,
                ogv_net::serve(connection, |_| std::future::ready(refusal.clone().into())),
            )
            .await
            .ok();
        }
        (Accepted::Http(stream), Ok(_room)) => Box::pin(api.serve(stream)).await,
    }
}
