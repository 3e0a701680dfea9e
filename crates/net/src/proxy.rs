//! A client's way to the nodes through the HTTP proxy that `HTTPS_PROXY` names. TLS runs through it from end to end.

use std::io;
use std::net::SocketAddr;

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use ogv_core::{Code, Error, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::unavailable;

/// The most bytes and headers of a proxy's answer.
const HEAD_BYTES: usize = 16 << 10;
const HEADERS: usize = 64;
const HINT: &str = "correct HTTPS_PROXY, or name the nodes in NO_PROXY to reach them directly";

pub struct Proxy(Intercept);

impl Proxy {
    /// The one that the environment has for the node at `address`.
    pub fn of(address: &str) -> Result<Option<Self>> {
        let setting = |names: [&str; 2]| names.into_iter().flat_map(std::env::var).find(|it| !it.is_empty());
        let Some(url) = setting(["https_proxy", "HTTPS_PROXY"]) else { return Ok(None) };
        let direct = setting(["no_proxy", "NO_PROXY"]).unwrap_or_default();
        // It may hold a password, so no message repeats it.
        let unusable =
            || Error::new(Code::Malformed, "HTTPS_PROXY is not of the form http://[USER:PASSWORD@]HOST:PORT");
        let Ok(node) = format!("https://{address}").parse() else { return Ok(None) };
        // The library parts it at the first `@`, and would take the rest of a password for the host.
        let (user, host) = url.rsplit_once('@').map_or((None, &url[..]), |(user, host)| (Some(user), host));
        let is_cut =
            user.is_some_and(|it| it.split_once("://").map_or(it, |it| it.1).contains(['#', '/', '?']));
        let url = user.map_or(host.into(), |user| format!("{}@{host}", user.replace('@', "%40")));
        // The library takes `*` for any name, but for no address.
        let matcher = Matcher::builder().https(url).no(direct.as_str()).build_strict();
        match matcher.map(|it| it.intercept(&node)) {
            _ if direct.trim() == "*" => Ok(None),
            Ok(None) => Ok(None),
            // A `#`, `/` or `?` in the password makes a host of what stands before it.
            _ if is_cut => {
                Err(unusable().with_hint("write `#`, `/` and `?` in the password as `%23`, `%2F` and `%3F`"))
            }
            Ok(Some(proxy)) if proxy.uri().scheme_str() == Some("http") => Ok(Some(Self(proxy))),
            _ => Err(unusable().with_hint(HINT)),
        }
    }

    /// A node on this machine needs no proxy, unless a sandbox keeps it out of reach.
    pub async fn connect(&self, address: &str) -> Result<TcpStream> {
        let is_local = address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
            || address.starts_with("localhost:");
        if is_local && let Ok(socket) = TcpStream::connect(address).await {
            return Ok(socket);
        }
        let (uri, doing) = (self.0.uri(), format!("cannot connect to {address} through the proxy"));
        let proxy = format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
        let failed = match self.ask(&proxy, address).await {
            Ok((socket, 200..300)) => return Ok(socket),
            Ok((_, 407)) => {
                let message = format!("{doing} at {proxy}, which wants another user or password");
                return Err(Error::new(Code::Forbidden, message).with_hint(HINT));
            }
            Ok((_, status)) => format!("it answered with status {status}"),
            Err(cause) => cause.to_string(),
        };
        let hint = format!("check that the node is running and that the proxy allows its port; or {HINT}");
        Err(unavailable(format!("{doing} at {proxy}: {failed}")).with_hint(hint))
    }

    /// Gives the status of the answer. The node sends nothing before it is spoken to, so nothing of its is read here.
    async fn ask(&self, proxy: &str, address: &str) -> io::Result<(TcpStream, u16)> {
        let mut request = format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n").into_bytes();
        if let Some(password) = self.0.basic_auth() {
            request.extend([b"Proxy-Authorization: ", password.as_bytes(), b"\r\n"].concat());
        }
        request.extend(b"\r\n");
        let (mut socket, mut head) = (TcpStream::connect(proxy).await?, Vec::new());
        socket.write_all(&request).await?;
        while head.len() < HEAD_BYTES && socket.read_buf(&mut head).await? > 0 {
            let mut headers = [httparse::EMPTY_HEADER; HEADERS];
            let mut answer = httparse::Response::new(&mut headers);
            if answer.parse(&head).map_err(io::Error::other)?.is_complete() {
                return Ok((socket, answer.code.unwrap_or_default()));
            }
        }
        Err(io::Error::other("it gave no whole answer"))
    }
}
