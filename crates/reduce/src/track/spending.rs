//! Which applied hunks spend one edit's gaps.

use alloc::{boxed::Box, vec::Vec};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::record::Ref;
use super::shared::SharedMap;

/// A longer list would be slow to change, and to copy.
const LONGEST_LIST: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Spent {
    pub start: u32,
    pub count: u32,
    pub by: Ref,
    pub hunk: u32,
}

impl Spent {
    fn end(&self) -> u32 {
        self.start + self.count
    }
}

/// By ascending gap. A list, until that grows slow to change; then a tree, by where each ends.
#[derive(Clone, Debug, Default)]
pub struct Spending {
    list: Vec<Spent>,
    tree: Option<Box<SharedMap<u32, Spent>>>,
}

impl Spending {
    pub fn len(&self) -> usize {
        self.tree.as_ref().map_or(self.list.len(), |tree| tree.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Those that spend this gap or later ones.
    pub fn from(&self, gap: u32) -> impl Iterator<Item = &Spent> {
        let in_tree = self.tree.iter().flat_map(move |tree| tree.range(gap + 1..).map(|(_, spent)| spent));
        self.list[self.place(gap)..].iter().chain(in_tree)
    }

    pub fn insert(&mut self, spent: Spent) {
        let at = self.place(spent.start);
        match self.tree_for_change() {
            Some(tree) => drop(tree.insert(spent.end(), spent)),
            None => self.list.insert(at, spent),
        }
    }

    pub fn remove(&mut self, start: u32, count: u32) {
        let at = self.place(start);
        match self.tree_for_change() {
            Some(tree) => drop(tree.remove(&(start + count))),
            None => drop(self.list.remove(at)),
        }
    }

    fn place(&self, gap: u32) -> usize {
        self.list.partition_point(|spent| spent.end() <= gap)
    }

    fn tree_for_change(&mut self) -> Option<&mut SharedMap<u32, Spent>> {
        if self.list.len() > LONGEST_LIST {
            let list = core::mem::take(&mut self.list);
            self.tree = Some(Box::new(list.into_iter().map(|spent| (spent.end(), spent)).collect()));
        }
        self.tree.as_deref_mut()
    }
}

impl Serialize for Spending {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.tree {
            Some(tree) => Vec::from_iter(tree.values()).serialize(serializer),
            None => self.list.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Spending {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self { list: Vec::deserialize(deserializer)?, tree: None })
    }
}
