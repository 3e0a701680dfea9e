//! The synthetic monorepo. A file's path, size and first text follow from its number alone, so
//! machines agree on them without talking, and a larger tree contains every smaller one.

use std::fmt::Display;
use std::io::Write;
use std::ops::Range;

use ogv_core::RepoPath;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

use crate::text::Writer;

pub const ROOT: &str = "bench";
/// For the files that all share.
pub const HOT_ROOT: &str = "bench-hot";
/// A checkout takes one project.
pub const PROJECT_FILES: u32 = 500;
/// The import creates so many files in each change, and those share a node. So a change to several files of a project
/// meets about three nodes of eight, as in real histories. See `journal/locality.md`.
pub const BORN_TOGETHER: u32 = 100;
pub const HOT_LINES: u32 = 3000;

/// The files that many clients change.
#[derive(Clone, Copy, PartialEq)]
pub enum Shared {
    Hot,
    /// What the appenders append to.
    Log,
    Lock,
}

impl Shared {
    pub const ALL: [Self; 3] = [Self::Hot, Self::Log, Self::Lock];

    pub fn path(self) -> RepoPath {
        ["bench-hot/registry.rs", "bench-hot/log.txt", "bench-hot/packages.lock"][self as usize].into()
    }

    pub fn content(self) -> Vec<u8> {
        Writer::new(u64::MAX).lines([HOT_LINES, 1, 30_000][self as usize])
    }
}

pub fn projects(files: u32) -> u32 {
    files.div_ceil(PROJECT_FILES)
}

/// The numbers of a project's files, in a tree of `files`.
pub fn files_of(project: u32, files: u32) -> Range<u32> {
    project * PROJECT_FILES..files.min((project + 1) * PROJECT_FILES)
}

pub fn project_path(project: u32) -> RepoPath {
    RepoPath::new(format!("{ROOT}/p{project:04}"))
}

/// Where a file starts out.
pub fn path(file: u32) -> RepoPath {
    path_in(format_args!("m{:02}", file % PROJECT_FILES / 25), file)
}

/// A moved file keeps its project and its last part, so that a later run still knows it.
pub fn path_in(directory: impl Display, file: u32) -> RepoPath {
    let mut path = Vec::with_capacity(64);
    write!(path, "{ROOT}/p{:04}/{directory}/f{file}.rs", file / PROJECT_FILES)
        .expect("a vector takes any bytes");
    RepoPath(path.into())
}

/// The number of the file at `path`, unless it is one that the load created.
pub fn number(path: &RepoPath) -> Option<u32> {
    let name = path.as_bytes().rsplit(|&byte| byte == b'/').next()?;
    str::from_utf8(name.strip_prefix(b"f")?.strip_suffix(b".rs")?).ok()?.parse().ok()
}

pub fn lines(file: u32) -> u32 {
    draw_lines(&mut SmallRng::seed_from_u64(!u64::from(file)))
}

/// Log-normal in pieces, through a median of 50, a 90th percentile of 450 and a 99th of 2,300.
pub fn draw_lines(rng: &mut impl Rng) -> u32 {
    const Z90: f64 = 1.2816;
    const Z99: f64 = 2.3263;
    let lines = match rng.sample(StandardNormal) {
        z @ Z90.. => 450.0 * (2300.0_f64 / 450.0).powf((z - Z90) / (Z99 - Z90)),
        z @ 0.0.. => 50.0 * 9.0_f64.powf(z / Z90),
        z => 50.0 * f64::exp(z),
    };
    lines.round().clamp(1.0, 30_000.0) as u32
}

pub fn content(file: u32, lines: u32) -> Vec<u8> {
    Writer::new(file.into()).lines(lines)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_have_the_stated_percentiles() {
        let mut sizes: Vec<u32> = (0..200_000).map(lines).collect();
        sizes.sort_unstable();
        for (percent, expected) in [(50, 50.0), (90, 450.0), (99, 2300.0)] {
            let found = f64::from(sizes[sizes.len() * percent / 100]);
            assert!((found / expected - 1.0).abs() < 0.04, "percentile {percent} is {found}");
        }
    }

    #[test]
    fn a_file_is_known_wherever_it_moves() {
        assert_eq!(number(&path(1234)), Some(1234));
        assert_eq!(number(&path_in("elsewhere", 7)), Some(7));
        assert_eq!(number(&Shared::Hot.path()), None);
    }
}
