//! The real network: TLS 1.3 over TCP. One port serves clients, peers and HTTP, told apart by ALPN.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use ogv_core::{Code, Error, Result, fail};
use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig,
};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::certificates::{NODE_NAME, unusable};
use crate::proxy::Proxy;
use crate::tuning::HANDSHAKE;
use crate::{Connection, Identity, Network, Pin, other_release, release, unavailable};

/// Nodes of every release meet, as each of their messages says which releases can read it.
pub const PEER: &str = "ogv-pact/1";
/// Clients before 0.4 would take a failed handshake for a node that is down, so they are let in and told.
const EARLIER_CLIENT: &[u8] = b"ogv/1";
const BINDING_LABEL: &[u8] = b"EXPORTER-ogv-binding";

/// A client and its node have the release in common, as their messages change with it.
fn client_protocol() -> Vec<u8> {
    format!("ogv/{}", release()).into()
}

pub type TlsStream = tokio_rustls::TlsStream<TcpStream>;

/// Connects to the nodes of one cluster.
#[derive(Clone)]
pub struct Tls {
    connector: TlsConnector,
    /// By address. Attempts to connect overlap, but a node that takes the socket is only busy, and more
    /// sockets would make it busier. So they wait here for the first.
    turns: Arc<Mutex<BTreeMap<String, Weak<Semaphore>>>>,
}

impl Tls {
    /// For a client of the cluster with this pin.
    pub fn client(pin: Pin) -> Self {
        Self::speaking(&client_protocol(), trusting(pin).with_no_client_auth())
    }

    /// For a node, to reach the others.
    pub fn peer(identity: &Identity) -> Result<Self> {
        let config =
            trusting(identity.pin()?).with_client_auth_cert(identity.chain()?, identity.private_key()?);
        Ok(Self::speaking(PEER.as_bytes(), config.map_err(unusable)?))
    }

    /// For the HTTP API of the cluster with this pin, through [`Tls::stream`]: `h2` or `http/1.1`.
    pub fn http(pin: Pin, protocol: &str) -> Self {
        Self::speaking(protocol.as_bytes(), trusting(pin).with_no_client_auth())
    }

    fn speaking(protocol: &[u8], mut config: ClientConfig) -> Self {
        config.alpn_protocols = vec![protocol.into()];
        Self { connector: Arc::new(config).into(), turns: Arc::default() }
    }

    pub async fn stream(&self, address: &str) -> Result<TlsStream> {
        self.stream_in_turn(address, &Semaphore::new(1)).await
    }

    async fn stream_in_turn(&self, address: &str, turns: &Semaphore) -> Result<TlsStream> {
        drop(turns.acquire().await);
        let proxy = if self.is_peer() { None } else { Proxy::of(address)? };
        let socket = match proxy {
            Some(proxy) => Ok(proxy.connect(address).await?),
            None => TcpStream::connect(address).await,
        };
        let connecting = async {
            let socket = prepare(socket?)?;
            let _turn = turns.acquire().await;
            self.connector.connect(ServerName::try_from(NODE_NAME).expect("it is a DNS name"), socket).await
        };
        connecting.await.map(TlsStream::Client).map_err(|cause| self.explain(address, cause))
    }

    fn is_peer(&self) -> bool {
        self.connector.config().alpn_protocols == [PEER.as_bytes()]
    }

    fn explain(&self, address: &str, cause: io::Error) -> Error {
        // To a node, a stranger at a peer's address only means that the peer is not there.
        let is_peer = self.is_peer();
        match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => {
                let message = format!(
                    "the server at {address} is not of the cluster that the pin names; \
                     if the cluster was made anew, use the URL that it printed"
                );
                Error::new(if is_peer { Code::Unavailable } else { Code::Untrusted }, message)
            }
            Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => match is_peer {
                true => unavailable(format!("the node at {address} runs a release before 0.6")),
                false => other_release(release(), address),
            },
            _ => unavailable(format!("cannot connect to {address}: {cause}"))
                .with_hint("check that the node is running"),
        }
    }
}

impl Network for Tls {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>> {
        let mut by_address = self.turns.lock();
        let known = by_address.entry(address.to_owned()).or_default();
        let turns = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(1)));
        *known = Arc::downgrade(&turns);
        let (tls, address) = (self.clone(), address.to_owned());
        Box::pin(async move { connection(tls.stream_in_turn(&address, &turns).await?, true) })
    }
}

/// Who has connected.
pub enum Accepted {
    /// Anyone. It has yet to prove a key.
    Client(Connection),
    /// It holds a certificate of this cluster.
    Peer(Connection),
    /// It can read nothing but an error.
    EarlierClient(Connection),
    Http(Box<TlsStream>),
}

#[derive(Clone)]
pub struct Acceptor(TlsAcceptor);

impl Acceptor {
    pub fn new(identity: &Identity) -> Result<Self> {
        let roots = Arc::new(roots(identity.root()?).map_err(unusable)?);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider()).allow_unauthenticated();
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(unusable)?
            .with_client_cert_verifier(verifier.build().map_err(unusable)?)
            .with_single_cert(identity.chain()?, identity.private_key()?)
            .map_err(unusable)?;
        config.alpn_protocols =
            [&client_protocol(), PEER.as_bytes(), EARLIER_CLIENT, b"h2", b"http/1.1"].map(Vec::from).into();
        // Resuming saves little, and a ticket costs every connection a packet.
        config.send_tls13_tickets = 0;
        Ok(Self(Arc::new(config).into()))
    }

    /// Shakes hands, for ten seconds at most. Run it in the connection's own task.
    pub async fn accept(&self, socket: TcpStream) -> Result<Accepted> {
        let shaking = tokio::time::timeout(HANDSHAKE, async {
            // A backlog is mostly of callers that have given up. Signing for them would keep it from clearing.
            if socket.ready(Interest::READABLE).await?.is_read_closed() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.0.accept(prepare(socket)?).await
        });
        let stream = TlsStream::Server(shaking.await.map_err(io::Error::from)??);
        let session = stream.get_ref().1;
        Ok(match session.alpn_protocol() {
            Some(EARLIER_CLIENT) => Accepted::EarlierClient(connection(stream, false)?),
            Some(name) if name.starts_with(b"ogv/") => Accepted::Client(connection(stream, false)?),
            Some(name) if name == PEER.as_bytes() => match session.peer_certificates() {
                Some(_) => Accepted::Peer(connection(stream, true)?),
                None => fail!(Untrusted, "a peer connected without a certificate of this cluster"),
            },
            _ => Accepted::Http(Box::new(stream)),
        })
    }
}

fn prepare(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    // Frees the idle connections of machines that lost power.
    let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(60));
    socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    Ok(socket)
}

fn connection(stream: TlsStream, authenticated: bool) -> Result<Connection> {
    let binding = match &stream {
        TlsStream::Client(stream) => stream.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None),
        TlsStream::Server(stream) => stream.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None),
    };
    Ok(Connection::from_socket(binding.map_err(unusable)?, stream, authenticated))
}

#[allow(deprecated)] // For lacking post-quantum key exchange. The provider that has it is a far larger build.
fn provider() -> Arc<CryptoProvider> {
    use ring::kx_group::{SECP256R1, X25519};
    // These are as strong as the pin and the certificates. A server that has P-384 too asks for it whatever the
    // order, which costs each connection a round trip and a millisecond.
    Arc::new(CryptoProvider { kx_groups: vec![X25519, SECP256R1], ..ring::default_provider() })
}

fn roots(authority: CertificateDer<'_>) -> Result<RootCertStore, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(authority).map(|()| roots)
}

fn trusting(pin: Pin) -> rustls::ConfigBuilder<ClientConfig, rustls::client::WantsClientCert> {
    let provider = provider();
    let verifier = Pinned { pin, algorithms: provider.signature_verification_algorithms };
    ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
}

/// The usual check, whose one root is the certificate in the chain that has the pin.
#[derive(Debug)]
struct Pinned {
    pin: Pin,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let authority = chain.iter().find(|certificate| Pin::of(certificate) == self.pin);
        let roots = roots(authority.ok_or(CertificateError::UnknownIssuer)?.clone())?;
        let own = ParsedCertificate::try_from(own)?;
        rustls::client::verify_server_cert_signed_by_trust_anchor(
            &own,
            &roots,
            &[],
            now,
            self.algorithms.all,
        )?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<rustls::SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
