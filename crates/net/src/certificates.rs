//! A cluster's own certificate authority, and the pin by which clients know it.

use std::fmt;

use ogv_core::{Code, Error, Result, fail};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rcgen::{ExtendedKeyUsagePurpose as Use, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};

/// Every node's certificate has this name. Nodes trust each other alike, so addresses can change.
pub(crate) const NODE_NAME: &str = "node.ogv.invalid";

/// The first 16 bytes of the SHA-256 of the authority's certificate, in DER.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pin([u8; 16]);

/// In PEM. Only whoever adds nodes needs the key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    pub certificate: String,
    pub key: String,
}

/// What one node needs, in PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    /// The authority's certificate.
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Authority {
    pub fn generate() -> Result<Self> {
        let key = new_key()?;
        let certificate = authority_params().self_signed(&key).map_err(unusable)?;
        Ok(Self { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    pub fn pin(&self) -> Result<Pin> {
        Ok(Pin::of(&certificate(&self.certificate)?))
    }

    /// A certificate for the node at `address` (`host:port`). It names the host for HTTP clients.
    pub fn issue(&self, address: &str) -> Result<Identity> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let mut params = CertificateParams::new([NODE_NAME.into(), host.into()]).map_err(unusable)?;
        params.distinguished_name.push(DnType::CommonName, "ogv node");
        params.extended_key_usages = vec![Use::ServerAuth, Use::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&self.key).map_err(unusable)?);
        let key = new_key()?;
        let certificate = params.signed_by(&key, &issuer).map_err(unusable)?.pem();
        Ok(Identity { authority: self.certificate.clone(), certificate, key: key.serialize_pem() })
    }
}

/// P-256 is as strong as the pin and the key exchange. With the library's default curve, handshakes can take
/// all of a busy node's time.
fn new_key() -> Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(unusable)
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "ogv cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

impl Identity {
    pub fn pin(&self) -> Result<Pin> {
        Ok(Pin::of(&self.root()?))
    }

    pub(crate) fn root(&self) -> Result<CertificateDer<'static>> {
        certificate(&self.authority)
    }

    /// The chain includes the authority, since clients have only its hash.
    pub(crate) fn chain(&self) -> Result<Vec<CertificateDer<'static>>> {
        Ok(vec![certificate(&self.certificate)?, self.root()?])
    }

    pub(crate) fn private_key(&self) -> Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(self.key.as_bytes()).map_err(unusable)
    }
}

fn certificate(pem: &str) -> Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(unusable)
}

pub(crate) fn unusable(cause: impl fmt::Display) -> Error {
    Error::new(Code::Malformed, format!("a certificate or its key cannot be used: {cause}"))
}

impl Pin {
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Self {
        Self(ring::digest::digest(&ring::digest::SHA256, certificate).as_ref().as_chunks().0[0])
    }
}

impl fmt::Display for Pin {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&hex::encode(self.0))
    }
}

impl std::str::FromStr for Pin {
    type Err = Error;
    fn from_str(text: &str) -> Result<Self> {
        match hex::FromHex::from_hex(text) {
            Ok(bytes) => Ok(Self(bytes)),
            Err(_) => fail!(Malformed, "the pin {text:?} is not 32 hexadecimal digits"; "copy the URL whole"),
        }
    }
}
