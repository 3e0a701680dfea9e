//! The machines of a cluster: read from a file, or made up on loopback.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use ogv_core::{Layout, fail};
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
                [name, region, address] => Host::reachable(name, region, address, None),
                [name, region, address, monitor] => Host::reachable(name, region, address, Some(monitor)),
                _ => Err(anyhow::anyhow!("give a name, a region and host:port, with spaces between them")),
            };
            hosts.push(host.with_context(|| format!("line {number} of {}", path.display()))?);
        }
        Ok(hosts)
    }

    /// A machine that others must call at `address`.
    pub fn reachable(name: &str, region: &str, address: &str, monitor: Option<&str>) -> Result<Host> {
        let (host, port) = endpoint(address)?;
        if port == 0 || host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified() || ip.is_multicast()) {
            fail!(
                Malformed,
                "other nodes cannot call {address}";
                "give the machine's own host and a fixed port, and set `listen` in its node.toml if that differs"
            );
        }
        if monitor.map(endpoint).transpose()? == Some((host, port)) {
            fail!(Invalid, "{name} would serve clients and metrics at {address}"; "give the monitor another port");
        }
        Host::new(name, region, address, monitor)
    }

    pub fn new(name: &str, region: &str, address: &str, monitor: Option<&str>) -> Result<Host> {
        for word in [name, region] {
            if word.is_empty() || !word.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)) {
                fail!(Malformed, "{word:?} cannot name a node or a region; use letters, digits, `-` and `_`");
            }
        }
        for address in [address].into_iter().chain(monitor) {
            endpoint(address)?;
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
        let name = |index: usize| format!("{}-{}", regions[index % regions.len()], index / regions.len() + 1);
        let host = |index: usize| {
            let address = free.next().context("this machine has too few free ports")?;
            Host::new(&name(index), &regions[index % regions.len()], &address, Some("127.0.0.1:0"))
        };
        let is_new = |&index: &usize| existing.iter().all(|node| node.name != name(index));
        (0..).filter(is_new).take(count).map(host).collect()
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

/// The host and port of an address, each in one spelling.
fn endpoint(address: &str) -> Result<(String, u16)> {
    if let Ok(socket) = address.parse::<SocketAddr>() {
        return Ok((socket.ip().to_canonical().to_string(), socket.port()));
    }
    // A name's last label is never a number, so a mistyped IP address is no name.
    let is_label = |label: &str| {
        (1..64).contains(&label.len())
            && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
            && label.trim_matches('-') == label
    };
    if let Some((host, port)) = address.rsplit_once(':')
        && let host = host.strip_suffix('.').unwrap_or(host)
        && host.split('.').all(is_label)
        && host.rsplit('.').next().is_some_and(|last| !last.bytes().all(|byte| byte.is_ascii_digit()))
        && let (Ok(port), false) = (port.parse(), port.starts_with('+'))
    {
        return Ok((host.to_lowercase(), port));
    }
    fail!(Malformed, "{address:?} is not an address"; "give it as host:port, with an IPv6 host in brackets")
}

/// Refuses two nodes with one name or address, and two spellings of one region. Names are folders, so their case
/// does not tell them apart.
pub fn check_distinct(layout: &Layout) -> Result<()> {
    let (mut names, mut addresses, mut regions) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for node in &layout.nodes {
        let place = endpoint(&node.address).unwrap_or_else(|_| (node.address.clone(), 0));
        let repeated = if !names.insert(node.name.to_lowercase()) {
            Some(&node.name)
        } else {
            (!node.is_removed() && !addresses.insert(place)).then_some(&node.address)
        };
        if let Some(word) = repeated {
            fail!(Invalid, "two nodes would have {word}"; "give each its own name and address");
        }
    }
    for region in layout.regions() {
        if let Some(other) = regions.insert(region.to_lowercase().replace('_', "-"), region.clone()) {
            fail!(Invalid, "{other} and {region} would be two regions"; "spell each region in one way");
        }
    }
    Ok(())
}
