//! Pack logs and their replication.
#![allow(unused_variables)]

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use ogv_core::api::Health;
use ogv_core::{Cut, Layout, NodeId, Pack, Position, Result, StreamId};
use ogv_disk::Disk;
use tokio::sync::Notify;

/// Carries a message to another node's [`Store::handle`], and its answer back.
pub trait Peers: Send + Sync {
    fn call(&self, to: NodeId, message: Bytes) -> BoxFuture<'static, Result<Bytes>>;
}

pub struct Config {
    pub me: NodeId,
    pub layout: Arc<Layout>,
    pub disk: Arc<dyn Disk>,
    pub peers: Arc<dyn Peers>,
    pub seed: u64,
}

pub struct Store;

impl Store {
    pub fn start(config: Config) -> Result<Arc<Store>> {
        todo!()
    }
    pub async fn handle(&self, from: NodeId, message: Bytes) -> Result<Bytes> {
        todo!()
    }
    pub fn set_layout(&self, layout: Arc<Layout>) {
        todo!()
    }
    pub fn health(&self) -> Health {
        todo!()
    }
    pub fn alarms(&self) -> Vec<String> {
        todo!()
    }
    pub fn metrics(&self) -> Vec<(&'static str, f64)> {
        todo!()
    }
    pub async fn writable(&self) -> Result<()> {
        todo!()
    }
    pub fn stream(&self) -> StreamId {
        todo!()
    }
    pub fn append(&self, rests_on: Cut, ops: Vec<Bytes>) -> Result<Position> {
        todo!()
    }
    pub async fn saved(&self, position: Position) -> Result<()> {
        todo!()
    }
    pub fn frontier(&self) -> Cut {
        todo!()
    }
    pub fn changed(&self) -> &Notify {
        todo!()
    }
    pub async fn read(
        &self,
        stream: StreamId,
        packs: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Arc<Pack>>> {
        todo!()
    }
}

pub struct Restorer;

impl Restorer {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        todo!()
    }
    pub fn add(&mut self, pack: &Pack) -> Result<()> {
        todo!()
    }
    pub async fn finish(self) -> Result<()> {
        todo!()
    }
}
