//! Part of the Rust test binaries: saves their histories for the second implementation to reduce.

use ogv_core::{Digests, Operation, Pack, Position, SecretKey, Signed, StreamId, Sums};

/// If `OGV_BUNDLES` names a directory, writes `ops` there as a bundle, beside the digests that it must give.
pub fn export(ops: &[Signed], mut sums: Sums) {
    let Some(directory) = std::env::var_os("OGV_BUNDLES") else { return };
    // A bundle holds the parents of its operations, and a test may make one up.
    let ids: std::collections::BTreeSet<_> = ops.iter().map(|signed| signed.id).collect();
    if !ops.iter().flat_map(|signed| &signed.op.parents).all(|parent| ids.contains(parent)) {
        return;
    }
    let directory = std::path::Path::new(&directory).join(env!("CARGO_CRATE_NAME"));
    std::fs::create_dir_all(&directory).unwrap();

    let key = SecretKey::from_seed([1; 32]);
    let genesis = Operation::genesis(key.public(), "admin", 0, 0).sign(&key).unwrap();
    sums.add_operation(genesis.id);
    let digests: Digests = sums.finish();
    let test = std::thread::current().name().unwrap().replace("::", "-");
    let path = directory.join(format!("{test}-{}.bundle", digests.frontier.short()));

    let mut bundle = ogv_bundle::Writer::create(&path, &genesis).unwrap();
    for (number, ops) in (1..).zip(ops.chunks(7)) {
        let (position, rests_on) = (Position { stream: StreamId(1), number }, Default::default());
        bundle
            .add(Pack {
                time: None,
                position,
                rests_on,
                ops: ops.iter().map(|op| op.bytes.clone()).collect(),
            })
            .unwrap();
    }
    bundle.finish().unwrap();
    std::fs::write(path.with_extension("json"), serde_json::to_vec(&digests).unwrap()).unwrap();
}
