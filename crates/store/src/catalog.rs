//! How far each log is known to be synced and saved, so that a start scans only what came after.
//! It may be old or missing: that costs time, and no data.

use std::collections::BTreeMap;

use ogv_core::{Result, StreamId, codec, fail};
use ogv_disk::Disk;
use serde::{Deserialize, Serialize};

use crate::message::Incarnation;
use crate::record::Mark;

const NAME: &str = "packs/catalog";
const FORMAT: u8 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub streams: BTreeMap<StreamId, Kept>,
    /// By group.
    pub incarnations: BTreeMap<u16, Vec<Incarnation>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub end: Mark,
    pub saved: u64,
}

impl Catalog {
    pub fn read(disk: &dyn Disk) -> Result<Self> {
        let Some(bytes) = disk.read(NAME)? else { return Ok(Self::default()) };
        match bytes.split_last_chunk() {
            Some((checked @ [format, body @ ..], sum)) if crc32fast::hash(checked).to_le_bytes() == *sum => {
                if *format != FORMAT {
                    fail!(
                        UnsupportedVersion,
                        "{NAME} has format {format}, which is not supported: this release has {FORMAT}; upgrade ogv"
                    );
                }
                codec::decode(body)
            }
            _ => {
                tracing::warn!("{NAME} is damaged; scanning every log instead");
                Ok(Self::default())
            }
        }
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        let mut bytes = codec::encode(&(FORMAT, self));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        Ok(disk.replace(NAME, &bytes)?)
    }
}
