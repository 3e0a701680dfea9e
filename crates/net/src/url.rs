//! `https://PIN@host:port`: where a node is, and how to recognise its cluster.

use std::fmt;

use ogv_core::{Error, Result, fail};

use crate::Pin;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Url {
    pub pin: Option<Pin>,
    /// `host:port`
    pub address: String,
}

impl Url {
    /// Reads one or more URLs with commas between them.
    pub fn parse_list(text: &str) -> Result<Vec<Url>> {
        text.split(',').map(|url| url.trim().parse()).collect()
    }
}

impl std::str::FromStr for Url {
    type Err = Error;
    fn from_str(text: &str) -> Result<Self> {
        let rest = text.strip_prefix("https://").unwrap_or_default().trim_end_matches('/');
        let (pin, address) = match rest.split_once('@') {
            Some((pin, address)) => (Some(pin.parse()?), address),
            None => (None, rest),
        };
        match address.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
                Ok(Self { pin, address: address.into() })
            }
            _ => fail!(Malformed, "{text:?} is not a node's URL"; "give it as https://PIN@host:port"),
        }
    }
}

impl fmt::Display for Url {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.pin {
            Some(pin) => write!(out, "https://{pin}@{}", self.address),
            None => write!(out, "https://{}", self.address),
        }
    }
}
