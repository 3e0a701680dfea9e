//! Runs the target that `OGV_FUZZ` names under libFuzzer, with its seeds added to `corpus/TARGET`.

#![no_main]

use std::sync::LazyLock;

use ogv_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("OGV_FUZZ").unwrap_or_default();
    let names = Vec::from_iter(TARGETS.iter().map(|target| target.name));
    &TARGETS[names.iter().position(|it| *it == name).unwrap_or_else(|| panic!("choose one of {names:?}"))]
});

libfuzzer_sys::fuzz_target!(
    init: for (number, seed) in (TARGET.seeds)().into_iter().enumerate() {
        std::fs::write(format!("corpus/{}/seed-{number}", TARGET.name), seed).unwrap();
    },
    |input: &[u8]| (TARGET.run)(input)
);
