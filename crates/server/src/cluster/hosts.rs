//! The machines of a cluster: read from a file, or made up on loopback.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use ogv_core::{Layout, fail};
use ogv_net::Url;
use rand::seq::SliceRandom;
use tokio::net::TcpSocket;

const REGIONS: [&str; 3] = ["east", "west", "north"];
/// Below the ports that Linux hands to outgoing connections, so that none takes a stopped node's.
const PORTS: std::ops::Range<u16> = 10_000..32_768;

#[derive(Clone, Debug)]
pub struct Host {
    pub name: String,
    pub region: String,
    pub address: String,
    pub monitor: Option<String>,
}

impl Host {
    /// Each line is a name, a region, an address and perhaps a monitor's address. `#` starts a comment.
    pub fn read_all(path: &Path) -> Result<Vec<Host>> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (text, mut hosts) = (text.replace("\r\n", "\n"), Vec::new());
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').split(['\n', '\r'])) {
            let fields: Vec<&str> = line.split('#').next().unwrap_or_default().split_whitespace().collect();
            let host = match fields[..] {
                [] => continue,
                [name, region, address] => Host::new(name, region, address, None),
                [name, region, address, monitor] => Host::new(name, region, address, Some(monitor)),
                _ => Err(anyhow::anyhow!("give a name, a region and host:port, with spaces between them")),
            };
            hosts.push(host.with_context(|| format!("line {number} of {}", path.display()))?);
        }
        Ok(hosts)
    }

    pub fn new(name: &str, region: &str, address: &str, monitor: Option<&str>) -> Result<Host> {
        for word in [name, region] {
            if word.is_empty() || !word.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)) {
                fail!(Malformed, "{word:?} cannot name a node or a region; use letters, digits, `-` and `_`");
            }
        }
        for address in [address].into_iter().chain(monitor) {
            if !format!("https://{address}").parse::<Url>().is_ok_and(|url| url.address == address) {
                fail!(Malformed, "{address:?} is not an address; give it as host:port");
            }
        }
        Ok(Host {
            name: name.into(),
            region: region.into(),
            address: address.into(),
            monitor: monitor.map(Into::into),
        })
    }

    /// Names for the regions of a local cluster.
    pub fn regions(count: usize) -> Vec<String> {
        let name =
            |index: usize| REGIONS.get(index).map_or(format!("region{}", index + 1), |&name| name.into());
        (0..count).map(name).collect()
    }

    /// `count` nodes on free loopback ports, dealt out to `regions` in turn after those of `existing`.
    pub fn local(count: usize, regions: &[String], existing: Option<&Layout>) -> Result<Vec<Host>> {
        let existing = existing.map_or(&[][..], |layout| &layout.nodes);
        crate::process::raise_file_limit();
        let mut ports: Vec<u16> = PORTS.collect();
        ports.shuffle(&mut rand::thread_rng());
        let mut free = (ports.iter().map(|port| format!("127.0.0.1:{port}")))
            .filter(|address| existing.iter().all(|node| node.address != *address))
            .filter(|address| reserve(address).is_ok());
        let host = |index: usize| {
            let (region, rank) = (&regions[index % regions.len()], index / regions.len() + 1);
            let address = free.next().context("this machine has too few free ports")?;
            Host::new(&format!("{region}-{rank}"), region, &address, Some("127.0.0.1:0"))
        };
        (existing.len()..existing.len() + count).map(host).collect()
    }

    pub fn entries(hosts: &[Host]) -> impl Iterator<Item = (String, String, String)> {
        hosts.iter().map(|host| (host.name.clone(), host.region.clone(), host.address.clone()))
    }
}

/// Fails if any socket has the port, even one that a stopped node left closing. On Linux this process then
/// keeps it from other callers until it exits, in a way that still lets the node listen there.
fn reserve(address: &str) -> Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(address.parse()?)?;
    if cfg!(target_os = "linux") {
        socket.set_reuseaddr(true)?;
        std::mem::forget(socket);
    }
    Ok(())
}

/// Refuses two nodes with one name or address. Names are folders, so their case does not tell them apart.
pub fn check_distinct(layout: &Layout) -> Result<()> {
    let mut seen = BTreeSet::new();
    let addresses = layout.members().map(|id| &layout.node(id).address);
    let mut words = layout.nodes.iter().map(|node| &node.name).chain(addresses);
    match words.find(|word| !seen.insert(word.to_lowercase())) {
        Some(word) => fail!(Invalid, "two nodes would have {word}; give each its own name and address"),
        None => Ok(()),
    }
}
