//! What a user keeps on disk: key files, and the pins and nodes of the clusters that they have used.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ogv_core::{Code, Error, Layout, PublicKey, Result, SecretKey, fail};
use ogv_net::{Pin, Tls, Url, hedged};
use rand::Rng;
use rand::rngs::OsRng;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::{Client, Options};

const KEY_FORMAT: u32 = 1;
/// How long the nodes that were named may be silent before remembered ones are tried too.
const STAND_IN_DELAY: Duration = Duration::from_secs(1);
const STAND_INS_PER_REGION: usize = 2;

#[derive(Serialize, Deserialize)]
struct KeyFile {
    format: u32,
    public: PublicKey,
    /// The Ed25519 seed, in hexadecimal.
    secret: String,
}

/// Reads a key file, and refuses one that other users could read too.
pub fn read_key(path: &Path) -> Result<SecretKey> {
    let (name, text) = (path.display(), std::fs::read(path).map_err(io_error("read the key file", path))?);
    let json = without_mark(&text);
    let fields: serde_json::Value = serde_json::from_slice(json).unwrap_or_default();
    if let Some(format) = fields["format"].as_u64().filter(|&format| format != u64::from(KEY_FORMAT)) {
        fail!(
            UnsupportedVersion,
            "{name} has key format {format}, and this release has {KEY_FORMAT}; upgrade ogv"
        );
    }
    let Some(key) = key_in(json) else {
        // Only the place, as the parser's own words may quote the secret.
        let cause = match serde_json::from_slice::<KeyFile>(json) {
            Err(cause) => format!("its JSON is wrong at line {}, column {}", cause.line(), cause.column()),
            Ok(_) => "`secret` is not that of `public`".into(),
        };
        fail!(
            Malformed,
            "{name} is not a key file, or is damaged: {cause}; mend it, or make one with `ogv key new`"
        );
    };
    #[cfg(unix)]
    if ogv_net::is_open_to_others(&std::fs::metadata(path)?) {
        fail!(Forbidden, "other users have access to the key file {name}; run `chmod 600` on it");
    }
    Ok(key)
}

fn without_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

fn key_in(json: &[u8]) -> Option<SecretKey> {
    let file: KeyFile = serde_json::from_slice(json).ok()?;
    let key = SecretKey::from_seed(hex::FromHex::from_hex(file.secret).ok()?);
    (key.public() == file.public).then_some(key)
}

/// Makes a new key in a file that only its owner can read. It never overwrites one.
pub fn create_key(path: &Path) -> Result<SecretKey> {
    // A forked process inherits the state of any generator but the system's.
    let key = SecretKey::from_seed(OsRng.r#gen());
    let file = KeyFile { format: KEY_FORMAT, public: key.public(), secret: hex::encode(key.seed()) };
    let text = serde_json::to_string_pretty(&file).expect("these fields are plain") + "\n";
    let write = || {
        beside(path, text.as_bytes())?.persist_noclobber(path)?;
        sync_directory_of(path)
    };
    match write() {
        Err(cause) if cause.kind() == ErrorKind::AlreadyExists && path.exists() => {
            fail!(Invalid, "{} exists, and a key is never overwritten; choose another file", path.display())
        }
        written => written.map(|()| key).map_err(io_error("write the key file", path)),
    }
}

/// Replaces a file, all at once and durably, by one that only its owner can read.
pub fn write_private(path: &Path, bytes: &[u8]) -> Result<()> {
    write_locked(path, bytes).map(drop)
}

/// The same, and the file is locked from its first moment until the result is dropped.
pub(crate) fn write_locked(path: &Path, bytes: &[u8]) -> Result<std::fs::File> {
    let write = || {
        let file = beside(path, bytes)?;
        // Some file systems have no locks, which is no reason to write nothing.
        file.as_file().lock().ok();
        let file = file.persist(path)?;
        sync_directory_of(path).map(|()| file)
    };
    write().map_err(io_error("write", path))
}

/// The user's own directory: `OGV_HOME`, or `ogv` in the platform's configuration directory.
#[derive(Clone, Debug)]
pub struct Home(pub PathBuf);

impl Home {
    /// Finds it, without creating anything.
    pub fn locate() -> Result<Self> {
        let chosen = std::env::var_os("OGV_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
        match chosen.or_else(|| Some(dirs::config_dir()?.join("ogv"))) {
            Some(path) => Ok(Self(path)),
            None => fail!(Io, "this user has no configuration directory; set OGV_HOME"),
        }
    }

    /// Where the user's own key is kept.
    pub fn key_path(&self) -> PathBuf {
        self.0.join("key.json")
    }

    /// The user's own key, made on first use.
    pub fn key(&self) -> Result<SecretKey> {
        let path = self.key_path();
        match (!path.exists()).then(|| create_key(&path)) {
            Some(made) if made.is_ok() || !path.exists() => made,
            _ => read_key(&path),
        }
    }

    /// Connects to one or more URLs with commas between them, and remembers their pin. If none of them answers,
    /// it goes through another node that the cluster had last time.
    #[ogv_core::boxed]
    pub async fn connect(&self, urls: &str, key: SecretKey, options: Options) -> Result<Client> {
        let urls = Url::parse_list(urls)?;
        let (pin, addresses) = (self.pin(&urls)?, Vec::from_iter(urls.into_iter().map(|url| url.address)));
        let known = std::fs::read_to_string(self.nodes_path(pin)).unwrap_or_default();
        let (network, others) = (Arc::new(Tls::client(pin)), stand_ins(&known, &addresses));
        let choices = std::iter::once(addresses.clone()).chain((!others.is_empty()).then_some(others));
        let connect = |through: Vec<String>| {
            let (network, key, options) = (network.clone(), key.clone(), options.clone());
            async move { Client::connect(network, &through, key, options).await }
        };
        let client = hedged(choices, STAND_IN_DELAY, connect).await?;
        // A home that is read-only costs only the short form of the URL, and the stand-ins.
        for address in &addresses {
            self.remember(address, pin).ok();
        }
        let nodes = list_nodes(&client.cluster().layout().layout);
        if nodes != known {
            write_private(&self.nodes_path(pin), nodes.as_bytes()).ok();
        }
        Ok(client)
    }

    /// The pin that the URLs give, or else the one remembered for their addresses.
    pub fn pin(&self, urls: &[Url]) -> Result<Pin> {
        let mut given = urls.iter().filter_map(|url| url.pin);
        match given.next().or_else(|| urls.iter().find_map(|url| self.remembered(&url.address))) {
            Some(pin) if given.all(|other| other == pin) => Ok(pin),
            Some(_) => fail!(Invalid, "the URLs have different pins; give nodes of one cluster"),
            None => fail!(
                Untrusted,
                "this server is not known here yet; give its whole URL once, as https://PIN@host:port, \
                 which it printed when it started"
            ),
        }
    }

    /// Lets `https://address` stand for the URL with this pin.
    pub fn remember(&self, address: &str, pin: Pin) -> Result<()> {
        if self.remembered(address) != Some(pin) {
            write_private(&self.pin_path(address), format!("{pin}\n").as_bytes())?;
        }
        Ok(())
    }

    fn remembered(&self, address: &str) -> Option<Pin> {
        std::fs::read_to_string(self.pin_path(address)).ok()?.trim().parse().ok()
    }

    fn pin_path(&self, address: &str) -> PathBuf {
        self.0.join("pins").join(address.replace([':', '/', '\\'], "_"))
    }

    fn nodes_path(&self, pin: Pin) -> PathBuf {
        self.0.join("nodes").join(pin.to_string())
    }
}

/// A line for each node, with its address and region. Empty for one node, which has no stand-in.
fn list_nodes(layout: &Layout) -> String {
    let nodes = layout.nodes.iter().filter(|node| layout.nodes.len() > 1 && !node.is_removed());
    nodes.map(|node| format!("{} {}\n", node.address, node.region)).collect()
}

/// A few of the `known` nodes from each region, those beside the first of `named` first.
fn stand_ins(known: &str, named: &[String]) -> Vec<String> {
    let nodes = Vec::from_iter(known.lines().filter_map(|line| line.split_once(' ')));
    let home = nodes.iter().find(|(address, _)| *address == named[0]).map(|(_, region)| region);
    let mut regions: BTreeMap<_, Vec<String>> = BTreeMap::new();
    for (address, region) in nodes.iter().filter(|(address, _)| !named.iter().any(|it| it == address)) {
        regions.entry((Some(region) != home, region)).or_default().push((*address).into());
    }
    regions.into_values().flat_map(|addresses| addresses.into_iter().take(STAND_INS_PER_REGION)).collect()
}

fn directory_of(path: &Path) -> std::io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.parent().ok_or(ErrorKind::IsADirectory)?.into())
}

fn sync_directory_of(path: &Path) -> std::io::Result<()> {
    if cfg!(unix) { std::fs::File::open(directory_of(path)?)?.sync_all() } else { Ok(()) }
}

/// A synced file with these bytes that only its owner can read, ready to be moved to `path`.
fn beside(path: &Path, bytes: &[u8]) -> std::io::Result<NamedTempFile> {
    let directory = directory_of(path)?;
    let missing = Vec::from_iter(directory.ancestors().take_while(|above| !above.exists()));
    std::fs::create_dir_all(&directory)?;
    missing.into_iter().try_for_each(sync_directory_of)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn io_error(doing: &str, path: &Path) -> impl FnOnce(std::io::Error) -> Error {
    move |cause| Error::new(Code::Io, format!("cannot {doing} {}: {cause}", path.display()))
}
