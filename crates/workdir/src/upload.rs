//! Reads a file to be landed. A large one is sent ahead in chunks, and is never all in memory.

use std::io::Read;

use bytes::Bytes;
use ogv_client::Client;
use ogv_core::api::{Content, Submission};
use ogv_core::{Blob, Code, Entry, Error, FileView, Hash, RepoPath, Result, fail, limits};
use ogv_edit::Draft;

use crate::tree::{Local, Reader, Tree, failed};
use crate::{blocking, secrets};

/// Chunks that are cut while as many are being sent.
const CHUNKS_AT_ONCE: usize = 16;
/// How often a file that changes while it is read is read again.
const ATTEMPTS: usize = 3;

pub enum Upload {
    Bytes(Bytes),
    /// Its chunks are saved.
    Blob(Blob),
}

impl Upload {
    /// Gives bytes that the file really had at one moment, with a stamp from before that.
    ///
    /// Times cannot show that: a program may be within one long write, or write through a mapping. So the file is
    /// read a second time, and must be the same.
    pub async fn read(client: &Client, tree: &Tree, path: &RepoPath) -> Result<(Local, Self)> {
        for _ in 0..ATTEMPTS {
            let (local, upload) = Self::read_once(client, tree, path).await?;
            let is_same = match &upload {
                Self::Bytes(bytes) => tree.read(path)?.is_some_and(|again| again == *bytes),
                Self::Blob(blob) => tree.hash(path)?.is_some_and(|again| again.1 == blob.hash),
            };
            if is_same && tree.look(path)? == Some(local) {
                return Ok((local, upload));
            }
            // Each reading of a large file leaves chunks in the repository.
            if is_large(local.stamp.size) {
                break;
            }
        }
        fail!(
            Unavailable, "{path:?} changed while it was being read, so nothing has landed";
            "wait until it is written, and run the command again"
        )
    }

    async fn read_once(client: &Client, tree: &Tree, path: &RepoPath) -> Result<(Local, Self)> {
        let (local, mut reader) = open(tree, path)?;
        if !is_large(local.stamp.size) {
            let mut bytes = Vec::with_capacity(local.stamp.size as usize);
            reader.read_to_end(&mut bytes).map_err(failed("read", path))?;
            secrets::refuse_our_own(path, &bytes)?;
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

    pub fn content(&self) -> Content {
        match self {
            Self::Bytes(bytes) => Content::Text(bytes.clone()),
            Self::Blob(blob) => Content::Blob(blob.clone()),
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
