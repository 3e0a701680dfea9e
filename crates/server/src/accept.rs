//! Taking a connection, for every listener.

use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

/// Outlasts failures such as running out of files, which pass as connections close.
pub async fn next_socket(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(cause) => tracing::warn!(%cause, "cannot accept a connection"),
        }
        sleep(Duration::from_millis(100)).await;
    }
}
