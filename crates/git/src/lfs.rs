//! The pointers that stand in a tree for files in Git LFS.

use futures::TryStreamExt;
use ogv_client::Client;
use ogv_core::{FileView, Result};
use sha2::{Digest, Sha256};

/// The present one, and those that Git LFS still reads.
const VERSIONS: [&str; 3] =
    ["https://git-lfs.github.com/spec/v1", "https://hawser.github.com/spec/v1", "http://git-media.io/v/2"];
/// A pointer is shorter than this.
const POINTER_BYTES: usize = 1024;

pub fn pointer(sha256: &str, size: usize) -> String {
    format!("version {}\noid sha256:{sha256}\nsize {size}\n", VERSIONS[0])
}

/// Whether Git LFS takes these bytes for a pointer, and so stores them as they are.
pub fn is_pointer(bytes: &[u8]) -> bool {
    let Some(Ok(text)) = (bytes.len() < POINTER_BYTES).then(|| str::from_utf8(bytes)) else { return false };
    let fields = text.trim().lines().filter(|line| !line.is_empty()).map(|line| line.split_once(' '));
    let Some(fields) = fields.collect::<Option<Vec<_>>>() else { return false };
    let [fields @ .., ("size", size)] = &fields[..] else { return false };
    let plain = Vec::from_iter(fields.iter().filter(|(key, value)| !is_extension(key) || !is_oid(value)));
    matches!(plain[..], [("version", version), ("oid", oid)] if VERSIONS.contains(version) && is_oid(oid))
        && size.parse::<i64>().is_ok_and(|size| size >= 0)
}

fn is_extension(key: &str) -> bool {
    matches!(key.strip_prefix("ext-").map(str::as_bytes), Some([b'0'..=b'9', b'-', _, ..]))
}

fn is_oid(value: &str) -> bool {
    let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    value.strip_prefix("sha256:").is_some_and(|hash| hash.len() == 64 && hash.bytes().all(is_digit))
}

/// Whether `bytes` are the pointer that an export makes of this file.
pub(crate) async fn points_to(client: &Client, bytes: &[u8], view: &FileView) -> Result<bool> {
    if !is_pointer(bytes) {
        return Ok(false);
    }
    let (mut hasher, mut size) = (Sha256::new_with_prefix(&view.lines.text), view.lines.text.len());
    if let Some(blob) = &view.lines.blob {
        let mut chunks = client.blob(blob);
        (hasher, size) = (Sha256::new(), blob.size as usize);
        while let Some(chunk) = chunks.try_next().await? {
            hasher.update(chunk);
        }
    }
    Ok(pointer(&hex::encode(hasher.finalize()), size).as_bytes() == bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pointer_is_told_from_text_that_only_starts_like_one() {
        let (plain, extension) =
            (pointer(&"ab".repeat(32), 12), format!("ext-0-x sha256:{}\noid", "0".repeat(64)));
        for (old, new) in [("git-lfs", "hawser"), ("\n", "\r\n"), ("12\n", "12"), ("oid", &extension)] {
            assert!(is_pointer(plain.replace(old, new).as_bytes()), "{new:?}");
        }
        for (old, new) in
            [("v1", "v2"), ("12\n", "12\nand prose\n"), ("12", "-1"), ("ab\n", "\n"), ("size 12", "")]
        {
            assert!(!is_pointer(plain.replace(old, new).as_bytes()), "{new:?}");
        }
    }
}
