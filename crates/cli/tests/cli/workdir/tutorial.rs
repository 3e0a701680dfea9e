use std::path::Path;
use std::process::Command;

use crate::harness::Ogv;

const TUTORIAL: &str = include_str!("../../../../../docs/tutorial.md");

/// Runs the `sh` blocks as one script. Each line of a `text` block must be printed, in order, where
/// `…` stands for anything.
#[test]
fn the_tutorial_works_as_written() {
    let blocks = |kind| TUTORIAL.split("```").filter_map(move |block: &'static str| block.strip_prefix(kind));
    let dir = tempfile::tempdir().unwrap();
    let programs = Path::new(env!("CARGO_BIN_EXE_ogv")).parent().unwrap();
    let output = Command::new("bash")
        .args(["-euo", "pipefail", "-c", &format!("exec 2>&1\n{}", String::from_iter(blocks("sh\n")))])
        .current_dir(&dir)
        .env_clear()
        .env("OGV_HOME", dir.path().join("home"))
        .env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()))
        .output()
        .unwrap();
    Ogv::new(dir.path()).run(&["cluster", "down", "tour/cluster"]);
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{printed}");
    let mut rest = &*printed;
    for part in blocks("text\n").flat_map(str::lines).flat_map(|line| line.split('…')).map(str::trim) {
        let at = rest.find(part).unwrap_or_else(|| panic!("{part:?} is not in what follows:\n{rest}"));
        rest = &rest[at + part.len()..];
    }
}
