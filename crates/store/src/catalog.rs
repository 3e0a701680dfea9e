//! How far each log is known to be synced and saved, so that a start scans only what came after.
//! It may be old or missing: that costs time, and no data.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Cut, Result, StreamId, codec, fail};
use ogv_disk::Disk;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::message::Incarnation;
use crate::record::Mark;

const NAME: &str = "packs/catalog";
const CLOSED: &str = "packs/closed";
const BEGAN_EMPTY: &str = "packs/began-empty";
const FORMAT: u8 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub streams: BTreeMap<StreamId, Kept>,
    /// By group.
    pub incarnations: BTreeMap<u16, Vec<Incarnation>>,
    /// All the packs of each group that is [closed](crate::message::Word::Closed). They have a file of their own.
    #[serde(skip)]
    pub closed: BTreeMap<u16, Cut>,
    /// Set if the disk began empty, so that it lasts only while it has the node's newest mark. It lists the groups in which
    /// it lasts all the same, because release 0.6 has counted on it there. It has a file of its own.
    #[serde(skip)]
    pub began_empty: Option<BTreeSet<u16>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub end: Mark,
    pub saved: u64,
}

impl Catalog {
    pub fn read(disk: &dyn Disk) -> Result<Self> {
        // Damage must not make a disk last.
        let mut began_empty: Option<_> = read(disk, BEGAN_EMPTY)?;
        began_empty = began_empty.or(disk.read(BEGAN_EMPTY)?.map(|_| BTreeSet::new()));
        Ok(Self { closed: read(disk, CLOSED)?, began_empty, ..read(disk, NAME)? })
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        write(disk, NAME, self)?;
        if !self.closed.is_empty() && self.closed != read(disk, CLOSED)? {
            write(disk, CLOSED, &self.closed)?;
        }
        Ok(())
    }

    /// This must be on an empty disk before any pack is.
    pub fn note_empty_beginning(disk: &dyn Disk) -> Result<()> {
        write(disk, BEGAN_EMPTY, &Some(BTreeSet::<u16>::new()))
    }

    /// Whether the disk lasts in this group only with a mark.
    pub fn needs_mark(&self, group: u16) -> bool {
        self.began_empty.as_ref().is_some_and(|lasting| !lasting.contains(&group))
    }
}

fn read<T: Default + DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<T> {
    let Some(bytes) = disk.read(name)? else { return Ok(T::default()) };
    match bytes.split_last_chunk() {
        Some((checked @ [format, body @ ..], sum)) if crc32fast::hash(checked).to_le_bytes() == *sum => {
            if *format != FORMAT {
                fail!(
                    UnsupportedVersion,
                    "{name} has format {format}, which is not supported: this release has {FORMAT}; upgrade ogv"
                );
            }
            codec::decode(body)
        }
        _ => {
            tracing::warn!("{name} is damaged; doing without it");
            Ok(T::default())
        }
    }
}

fn write(disk: &dyn Disk, name: &str, content: &impl Serialize) -> Result<()> {
    let mut bytes = codec::encode(&(FORMAT, content));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(disk.replace(name, &bytes)?)
}
