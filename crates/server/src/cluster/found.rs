//! Makes a new cluster's directory: for a new repository, or from a backup.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use ogv_bundle::{Chain, Part, replay};
use ogv_core::{
    Body, ClusterId, Cut, Hash, Layout, Operation, Pack, Placement, SecretKey, Signed, StreamId, fail,
};
use ogv_disk::{RealDisk, blocking};
use ogv_net::Authority;
use ogv_store::Restorer;

use super::{AUTHORITY, CERTIFICATE, ClusterDir, Host, NODES, Root};
use crate::config::LAYOUT;
use crate::{data, files};

const DRAFT: &str = "unfinished";

pub enum Origin {
    /// A new repository, whose first admin has this name.
    New(String),
    /// A full backup, and any that go on from it.
    Bundles(Vec<PathBuf>),
}

pub struct Founding {
    pub origin: Origin,
    /// Signs the first layout, and the genesis of a new repository.
    pub key: SecretKey,
    pub placement: Placement,
    pub outlive: ogv_core::Outlive,
    pub hosts: Vec<Host>,
    pub runner: Runner,
}

/// What will run the nodes.
#[derive(Clone, Copy, PartialEq)]
pub enum Runner {
    /// `ogv node`, on disks that are yet to be called new.
    Machines,
    /// This process, on the folders' own data directories.
    Here,
    /// `cluster up`, on those too.
    Up,
}

impl ClusterDir {
    /// Builds everything aside and moves it in, so that a failed restore leaves no half of a repository.
    #[ogv_core::boxed]
    pub async fn found(path: &Path, founding: Founding) -> Result<Self> {
        files::make_private_directory(path)?;
        let (lock, draft) = (File::open(path)?, path.join(DRAFT));
        if lock.try_lock().is_err() {
            fail!(Unavailable, "another process is making a repository in {}; wait for it", path.display());
        }
        if Self::exists(path) {
            fail!(Invalid, "{} holds a repository already; give a new directory", path.display());
        } else if draft.join(NODES).is_dir() {
            fs::remove_dir_all(&draft)?;
        } else if !files::is_blank(path)? {
            let advice = "give a new or empty directory, and bring files in with `ogv import`";
            fail!(Invalid, "{} holds other files; {advice}", path.display());
        }
        if let Err(failure) = build(&draft, founding).await {
            let _ = fs::remove_dir_all(&draft);
            return Err(failure);
        }
        for name in [AUTHORITY, CERTIFICATE, LAYOUT, NODES] {
            fs::rename(draft.join(name), path.join(name))?;
        }
        fs::remove_dir(draft)?;
        let cluster = Self::open(path)?;
        files::sync_directory(&cluster.path)?;
        ogv_disk::sync_name(&cluster.path)?;
        Ok(cluster)
    }
}

async fn build(
    path: &Path,
    Founding { origin, key, placement, outlive, hosts, runner }: Founding,
) -> Result<()> {
    files::make_private_directory(&path.join(NODES))?;
    if hosts.is_empty() || hosts.len() > usize::from(u16::MAX) {
        fail!(Invalid, "a cluster has from 1 to {} nodes; list them, one on each line", u16::MAX);
    }
    let mut layout =
        Layout::plan(ClusterId(rand::random()), Default::default(), placement, Host::entries(&hosts));
    layout.check()?;
    super::hosts::check_distinct(&layout)?;
    match origin {
        Origin::New(name) => {
            let genesis = Operation::genesis(
                key.public(),
                &name,
                UNIX_EPOCH.elapsed()?.as_millis() as u64,
                rand::random(),
            );
            genesis.check_limits()?;
            layout.genesis = genesis.sign(&key)?.bytes;
        }
        Origin::Bundles(files) => restore(&path.join(NODES), &mut layout, &files).await?,
    }
    layout.set_outlive(outlive);
    // After a restore this key may not be the first admin's. The nodes then ask for `ogv cluster upgrade`.
    let (secret, first) = (Hash(rand::random()), Signed::decode(layout.genesis.clone())?);
    let grant = Body::Grant(ogv_node::node_grant(&secret.0));
    let grant = Operation::new(first.id, first.id, UNIX_EPOCH.elapsed()?.as_millis() as u64, grant, &[])
        .sign(&key)?;
    let grant =
        first.op.grant().is_some_and(|admin| admin.key == key.public()).then(|| hex::encode(grant.bytes));
    let root = Root { local: runner == Runner::Up, secret, grant, authority: Authority::generate()? };
    files::write_toml(&path.join(AUTHORITY), &root)?;
    files::write(&path.join(CERTIFICATE), root.authority.certificate.as_bytes())?;
    for id in layout.ids().filter(|_| runner != Runner::Machines) {
        data::call_new(&path.join(NODES).join(&layout.node(id).name).join(super::DATA), &layout, id)?;
    }
    files::write_layout(&path.join(LAYOUT), &layout.sign(&key))?;
    ClusterDir::open(path)?.write_folders(&hosts)
}

/// Gives each stream, as it is, to the holders of one group. The same pass replays the bundle, so that no
/// node starts on operations that admission would have refused.
async fn restore(nodes: &Path, layout: &mut Layout, files: &[PathBuf]) -> Result<()> {
    let chain = Chain::open(files)?;
    chain.require_one_line()?;
    let genesis = chain.genesis.clone();
    let mut restorers = Vec::new();
    for id in layout.ids() {
        let directory = nodes.join(&layout.node(id).name).join(super::DATA);
        data::claim(&directory, layout, id)?;
        restorers.push(Restorer::new(Arc::new(RealDisk::new(&directory)?)));
    }
    layout.genesis = genesis.bytes.clone();
    let (groups, mut adopted) = (layout.groups.clone(), BTreeSet::<(StreamId, u16)>::new());
    let copied = blocking(move || {
        let mut given = Cut::default();
        let copy = |pack: ogv_core::Result<Pack>| {
            let pack = pack?;
            if given.contains(pack.position) {
                return Ok(pack);
            }
            given.add(pack.position);
            let group = (pack.position.stream.0 % groups.len() as u64) as u16;
            adopted.insert((pack.position.stream, group));
            groups[usize::from(group)]
                .holders()
                .try_for_each(|id| restorers[usize::from(id.0)].add(&pack))?;
            Ok(pack)
        };
        replay(&genesis, chain.packs().map(copy), Part::WHOLE).map(|_| (restorers, adopted))
    });
    let (restorers, adopted) = copied.await?;
    for (id, restorer) in layout.ids().zip(restorers) {
        let held = (0..).zip(&layout.groups).filter(|(_, group)| group.holders().any(|it| it == id));
        restorer.finish(Vec::from_iter(held.map(|(index, _)| index))).await?;
    }
    layout.adopted = adopted.into_iter().collect();
    Ok(())
}
