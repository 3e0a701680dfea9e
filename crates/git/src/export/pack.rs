//! Writes one of Git's packs, and its index. Each object is stored whole.
//!
//! `gix` can only index a pack by unpacking and hashing all of it again, which would double an export's work.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use gix::ObjectId;
use gix::objs::Kind;
use gix::odb::pack::data::entry::Header;
use gix::odb::pack::data::{Version, header};
use gix::zlib::{Compression, stream::deflate};
use tempfile::NamedTempFile;

use super::sharing::Sharing;

/// From the directory of packs. It has an empty file for each pack that an export wrote, as their names do not tell.
pub const OWN: &str = "../info/ogv-packs";
/// An index has the offsets from this on in a table of their own.
const FAR: u64 = 1 << 31;

pub struct Pack {
    file: BufWriter<NamedTempFile>,
    sharing: Sharing,
    bytes: u64,
    /// The offset and the checksum of each object.
    entries: BTreeMap<ObjectId, (u64, u32)>,
}

/// An object as a pack has it.
pub fn encode(kind: Kind, size: u64, mut content: impl Read, mut out: impl Write) -> io::Result<()> {
    let header = match kind {
        Kind::Blob => Header::Blob,
        Kind::Tree => Header::Tree,
        Kind::Commit => Header::Commit,
        Kind::Tag => Header::Tag,
    };
    header.write_to(size, &mut out)?;
    // A tree is mostly hashes.
    let mut out = deflate::Write::new(
        out,
        if kind == Kind::Tree { Compression::NONE } else { Compression::BEST_SPEED },
    );
    io::copy(&mut content, &mut out).and_then(|_| out.flush())
}

impl Pack {
    pub fn begin(directory: &Path, sharing: Sharing) -> io::Result<Self> {
        let (mut file, start) = (
            BufWriter::with_capacity(1 << 20, sharing.scratch_in(directory)?),
            header::encode(Version::V2, 0),
        );
        file.write_all(&start)?;
        Ok(Self { file, sharing, bytes: start.len() as u64, entries: BTreeMap::new() })
    }

    /// `entry` is what [`encode`] wrote.
    pub fn add(&mut self, id: ObjectId, mut entry: impl io::BufRead) -> io::Result<()> {
        if self.entries.contains_key(&id) {
            return Ok(());
        }
        let (offset, mut checksum) = (self.bytes, crc32fast::Hasher::new());
        while let part @ [_, ..] = entry.fill_buf()? {
            let length = part.len();
            checksum.update(part);
            self.file.write_all(part)?;
            self.bytes += length as u64;
            entry.consume(length);
        }
        self.entries.insert(id, (offset, checksum.finalize()));
        Ok(())
    }

    /// Gives it its name, once all of it is on the disk, and returns its `.keep` file. Until that is removed,
    /// `git repack` leaves the pack alone, although no branch leads to its objects yet.
    pub fn finish(self, directory: &Path, hash: gix::hash::Kind) -> io::Result<PathBuf> {
        let mut pack = self.file.into_inner()?;
        pack.as_file().write_all_at(&header::encode(Version::V2, self.entries.len() as u32), 0)?;
        let id = end_with_hash(pack.as_file_mut(), hash)?;
        let mut index = self.sharing.scratch_in(directory)?;
        index.write_all(&index_of(&self.entries, id))?;
        end_with_hash(index.as_file_mut(), hash)?;
        let keep = directory.join(format!("pack-{id}.keep"));
        self.sharing.open(&directory.join(OWN).join(format!("pack-{id}")))?;
        self.sharing.open(&keep)?;
        pack.persist(keep.with_extension("pack"))?;
        index.persist(keep.with_extension("idx"))?;
        File::open(directory)?.sync_all().map(|()| keep)
    }
}

fn end_with_hash(file: &mut File, hash: gix::hash::Kind) -> io::Result<ObjectId> {
    let mut hashed = gix::hash::io::Write::new(io::sink(), hash);
    file.rewind()?;
    io::copy(&mut io::BufReader::with_capacity(1 << 20, &*file), &mut hashed)?;
    let id = hashed.hash.try_finalize().map_err(io::Error::other)?;
    file.write_all(id.as_bytes()).and_then(|()| file.sync_all()).map(|()| id)
}

/// Version 2 of `gitformat-pack`, up to its last hash.
fn index_of(entries: &BTreeMap<ObjectId, (u64, u32)>, pack: ObjectId) -> Vec<u8> {
    let (mut index, ids, mut far) =
        (b"\xfftOc\0\0\0\x02".to_vec(), Vec::from_iter(entries.keys()), Vec::new());
    let up_to = |first| ids.partition_point(|id| id.first_byte() <= first) as u32;
    index.extend((0..=u8::MAX).map(up_to).flat_map(u32::to_be_bytes));
    index.extend(ids.iter().flat_map(|id| id.as_bytes()));
    index.extend(entries.values().flat_map(|(_, checksum)| checksum.to_be_bytes()));
    for &(offset, _) in entries.values() {
        index.extend((if offset < FAR { offset } else { FAR + far.len() as u64 } as u32).to_be_bytes());
        far.extend((offset >= FAR).then_some(offset));
    }
    index.extend(far.into_iter().flat_map(u64::to_be_bytes));
    index.extend(pack.as_bytes());
    index
}

#[test]
fn an_index_has_offsets_of_any_size() {
    let ids = [0, 7, 7, 255].into_iter().zip(0..).map(|(first, last)| [[first; 10], [last; 10]].concat());
    let offsets = [5 << 31, 12, FAR, FAR - 1];
    let entries =
        BTreeMap::from_iter(ids.map(|id| ObjectId::from_bytes_or_panic(&id)).zip(offsets.map(|it| (it, 1))));
    let hash = gix::hash::Kind::Sha1;
    let bytes = [index_of(&entries, hash.null()), vec![0; 20]].concat();
    let index = gix::odb::pack::index::File::from_data(&bytes[..], PathBuf::new(), hash).unwrap();
    let found = entries.keys().map(|id| index.pack_offset_at_index(index.lookup(id).unwrap()).unwrap());
    assert_eq!(Vec::from_iter(found), offsets);
}
