//! What an operation costs in each format.

use ogv_core::*;

use crate::file::File;
use crate::{median, timed};

pub fn run() {
    println!(
        "| Operation | Format | Bytes | Encode and hash, µs | Decode and hash, µs |\n|---|---|---|---|---|"
    );
    let (mut file, key) = (File::new(1, 20_000), SecretKey::from_seed([1; 32]));
    for lines in [1, 16, 10_000] {
        let edit = file.rewrite(5..5 + lines);
        for level in [Level::FORMAT_1, Level::FORMAT_2] {
            let op = Operation::new(
                OpId([1; 32]),
                OpId([2; 32]),
                file.now,
                Body::Edits(vec![edit.clone()]),
                &[OpId([3; 32])],
            );
            let op = Operation { message: "Fix the retry loop".into(), ..op }.at_level(level);
            let bytes = op.clone().sign(&key).unwrap().bytes;
            let encode = median((0..301).map(|_| timed(|| op.unsigned(Seed([1; 16]))).0));
            let decode = median((0..301).map(|_| timed(|| Signed::decode(bytes.clone())).0));
            println!(
                "| An edit of {lines} lines | {} | {} | {encode:.1} | {decode:.1} |",
                bytes[0],
                bytes.len()
            );
        }
    }
}
