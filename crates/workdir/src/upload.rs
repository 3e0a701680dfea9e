//! Reads a file to be landed. A large one is sent ahead in chunks, and is never all in memory.

use std::io::Read;

use ogv_client::{Client, secrets};
use ogv_core::api::{Content, Submission};
use ogv_core::{Blob, Code, Error, Mode, RepoPath, Result, error, fail, limits};
use ogv_edit::lacks_lines;

use crate::blocking;
use crate::tree::{self, Local, Reader, Tree, failed};

/// Chunks that are cut while as many are being sent.
const CHUNKS_AT_ONCE: usize = 16;
/// How often a file that changes while it is read is read again.
const ATTEMPTS: usize = 3;
/// Enough of a file to tell whether it is text.
const START: u64 = 8 << 10;

/// Gives bytes that the file really had at one moment, with a stamp from before that. A blob's chunks are saved,
/// unless there is no client.
///
/// Times cannot show that nothing changed: a program may be within one long write, or write through a mapping. So the
/// file is read a second time, and must be the same.
pub async fn read(client: Option<&Client>, tree: &Tree, path: &RepoPath) -> Result<(Local, Content)> {
    for _ in 0..ATTEMPTS {
        let (local, content) = read_once(client, tree, path).await?;
        let is_same = match &content {
            Content::Text(bytes) => tree.read(path)?.is_some_and(|again| again == *bytes),
            Content::Blob(blob) => tree.hash(path)?.is_some_and(|again| again.1 == blob.hash),
        };
        if is_same && tree.look(path)? == Some(local) {
            return Ok((local, content));
        }
        // Each reading of a blob leaves chunks in the repository.
        if matches!(content, Content::Blob(_)) {
            break;
        }
    }
    fail!(
        Unavailable, "{path:?} changed while it was being read, so nothing has landed";
        "wait until it is written, and run the command again"
    )
}

async fn read_once(client: Option<&Client>, tree: &Tree, path: &RepoPath) -> Result<(Local, Content)> {
    let (local, mut reader) = open(tree, path)?;
    let (size, own) = (local.stamp.size, client.map(Client::own_key).unwrap_or_default());
    if size <= limits::TEXT_FILE_BYTES as u64 || has_lines(tree, path, local)? {
        let mut bytes = Vec::with_capacity(size as usize);
        reader.read_to_end(&mut bytes).map_err(failed("read", path))?;
        secrets::refuse_our_own(path, &bytes, own)?;
        return Ok((local, Content::Text(bytes.into())));
    }
    secrets::refuse_our_own_in(path, open(tree, path)?.1, own)?;
    let Some(client) = client else {
        let hash = tree::hash(reader).map_err(failed("read", path))?;
        return Ok((local, Content::Blob(Blob { size, hash, chunks: Vec::new() })));
    };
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
            return Ok((local, Content::Blob(chunks.finish()?)));
        }
    }
}

/// Whether a file is text that has line authors.
pub fn has_lines(tree: &Tree, path: &RepoPath, local: Local) -> Result<bool> {
    let mut start = Vec::new();
    open(tree, path)?.1.take(START).read_to_end(&mut start).map_err(failed("read", path))?;
    Ok(local.mode != Mode::Symlink && !lacks_lines(&start, local.stamp.size))
}

/// Whether it is too large to compare by lines.
pub fn is_large(size: u64) -> bool {
    size > limits::CHAINED_TEXT_FILE_BYTES as u64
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
        Code::NotConfirmed => {
            error!(Unavailable, "the cluster stopped taking data, and nothing has landed"; "run the command again")
        }
        _ => cause,
    }
}
