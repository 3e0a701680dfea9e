//! The lanes that compress patches of content and log them. Each has files of its own.

use std::sync::Arc;

use ogv_core::Result;
use rustc_hash::FxHashMap;

use super::lane::Worker;
use crate::chain::{Chain, Chains, Incoming, TrackId};
use crate::storage::FileIx;
use crate::timeline::Applied;

pub struct Linker {
    pub chains: Arc<Chains>,
    /// Where the chains that it has added to end now.
    pub ends: FxHashMap<FileIx, Chain>,
}

pub struct Linking {
    pub id: TrackId,
    /// As it was before this batch.
    pub chain: Chain,
    pub pack: Applied,
    pub patch: Linked,
}

pub enum Linked {
    /// With whether it will soon be reduced.
    New(Box<Incoming>, bool),
    /// A staged one, at this offset.
    Parked(u64),
}

impl Linked {
    pub fn add_to(self, chains: &Chains, id: TrackId, chain: &mut Chain, pack: Applied) {
        match self {
            Linked::New(mut patch, is_due) => {
                chains.link(id, chain, pack, &mut patch);
                if is_due {
                    chains.keep_fresh(id, chain.tail, patch);
                }
            }
            Linked::Parked(at) => chains.link_parked(id, chain, pack, at),
        }
    }
}

impl Worker for Linker {
    type Job = Linking;

    fn run(&mut self, Linking { id, chain, pack, patch }: Linking) -> Result<()> {
        patch.add_to(&self.chains, id, self.ends.entry(id.ix).or_insert(chain), pack);
        Ok(())
    }
}
