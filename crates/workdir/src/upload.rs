//! Reads a file to be landed. A large one is sent ahead in chunks, and is never all in memory.

use std::io::Read;

use bytes::Bytes;
use ogv_client::Client;
use ogv_core::api::Submission;
use ogv_core::{Blob, Code, Entry, Error, FileView, Hash, RepoPath, Result, fail, limits};
use ogv_edit::Draft;

use crate::blocking;
use crate::tree::{Local, Reader, Tree, failed};

/// Chunks that are cut while as many are being sent.
const CHUNKS_AT_ONCE: usize = 16;
/// No file of keys that ogv writes is longer.
const SECRET_BYTES: usize = 4096;

pub enum Upload {
    Bytes(Bytes),
    /// Its chunks are saved.
    Blob(Blob),
}

impl Upload {
    /// The stamp is from before the reading.
    pub async fn read(client: &Client, tree: &Tree, path: &RepoPath) -> Result<(Local, Self)> {
        let (local, mut reader) = open(tree, path)?;
        if !is_large(local.stamp.size) {
            let mut bytes = Vec::with_capacity(local.stamp.size as usize);
            reader.read_to_end(&mut bytes).map_err(failed("read", path))?;
            refuse_secret(path, &bytes)?;
            return Ok((local, Self::Bytes(bytes.into())));
        }
        let (mut chunks, mut ready) = (client.signer().chunks(reader), Vec::<Submission>::new());
        loop {
            let cutting = blocking(move || {
                let next = chunks.by_ref().take(CHUNKS_AT_ONCE).map(|chunk| Ok(chunk?.submission()));
                (next.collect::<Result<Vec<_>>>(), chunks)
            });
            let ((next, rest), sent) = futures::join!(cutting, client.submit_unordered(ready));
            sent.map_err(unsent)?;
            (ready, chunks) = (next?, rest);
            if ready.is_empty() {
                return Ok((local, Self::Blob(chunks.finish()?)));
            }
        }
    }

    pub fn hash(&self) -> Hash {
        match self {
            Self::Bytes(bytes) => Hash::of(bytes),
            Self::Blob(blob) => blob.hash,
        }
    }

    pub fn create(self, draft: &mut Draft, entry: Entry) -> Result<()> {
        match self {
            Self::Bytes(bytes) => draft.create(entry, bytes),
            Self::Blob(blob) => draft.create_blob(entry, blob),
        }
    }

    pub fn write(self, draft: &mut Draft, view: &FileView) -> Result<()> {
        match self {
            Self::Bytes(bytes) => draft.write(view, bytes),
            Self::Blob(blob) => draft.write_blob(view, blob),
        }
    }
}

pub fn is_large(size: u64) -> bool {
    size > limits::TEXT_FILE_BYTES as u64
}

/// Our own commands write these where they are run. Landed, they would go to every reader, and for good.
fn refuse_secret(path: &RepoPath, bytes: &[u8]) -> Result<()> {
    if bytes.len() > SECRET_BYTES {
        return Ok(());
    }
    // Under any name, as an editor's backup has another.
    let text = || String::from_utf8_lossy(bytes);
    let is_of_cluster = bytes.strip_prefix(b"\xef\xbb\xbf").unwrap_or(bytes).starts_with(b"format = ")
        && ["\nsecret = ", "PRIVATE KEY"].iter().all(|mark| text().contains(mark));
    if is_of_cluster || ogv_client::is_key_file(bytes) {
        fail!(
            Invalid,
            "{path:?} holds a private key of ogv's, which every reader would get, so nothing has landed; move it \
             elsewhere, or name it in .gitignore"
        );
    }
    Ok(())
}

fn open(tree: &Tree, path: &RepoPath) -> Result<(Local, Reader)> {
    match tree.reader(path)? {
        Some((local, _)) if local.stamp.size > limits::FILE_BYTES => {
            let (size, limit) = (local.stamp.size, limits::FILE_BYTES);
            fail!(TooLarge, "{path:?} has {size} bytes, and the limit is {limit}; split it or leave it out")
        }
        Some(opened) => Ok(opened),
        None => fail!(Unavailable, "{path:?} vanished while it was being read; run the command again"),
    }
}

/// What goes ahead of a change is invisible, so failing to confirm it leaves no doubt about the change.
pub fn unsent(cause: Error) -> Error {
    match cause.code {
        Code::NotConfirmed => Error::new(
            Code::Unavailable,
            "the cluster stopped taking data, and nothing has landed; run the command again",
        ),
        _ => cause,
    }
}
