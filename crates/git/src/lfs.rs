//! The pointers that stand in a tree for files in Git LFS.

use gix::bstr::ByteSlice;

const START: &str = "version https://git-lfs.github.com/spec/v1";

pub fn pointer(sha256: &str, size: usize) -> String {
    format!("{START}\noid sha256:{sha256}\nsize {size}\n")
}

pub fn is_pointer(bytes: &[u8]) -> bool {
    bytes.len() < 1024 && bytes.starts_with(START.as_bytes()) && bytes.contains_str("\noid ")
}
