//! Prints unified diffs.

use std::io::{self, Write};

use ogv_core::split_lines;
pub use ogv_edit::{FileDiff, push_lines};
use serde_json::{Value, json};

use crate::describe::{Names, count, joined};
use crate::output::{Out, Safe, style};

/// The longest bar of `--stat`.
const BAR: usize = 40;

/// One file, with its patch or else only the counts of its lines.
pub fn as_json(file: &FileDiff, only_counts: bool) -> Value {
    let details = match only_counts.then(|| file.counts()) {
        Some(counts) => json!({"added": counts.map(|it| it[0]), "removed": counts.map(|it| it[1])}),
        None => json!({"patch": String::from_utf8_lossy(&file.patch())}),
    };
    joined(Names(file.before.as_ref(), file.after.as_ref()).json(), details)
}

/// Colours one file's patch: a heading, and then hunks.
pub fn write(out: &mut Out, patch: &[u8]) -> io::Result<()> {
    let mut in_hunks = false;
    for line in split_lines(patch) {
        in_hunks = line[0] == b'@' || in_hunks && line[0] != b'd';
        let colour = match line[0] {
            _ if !in_hunks => style::BOLD,
            b'@' => style::NAME,
            b'+' => style::GOOD,
            b'-' => style::BAD,
            _ => Default::default(),
        };
        let colour = out.palette.style(colour);
        write!(out, "{colour}")?;
        out.content(&line[..line.len() - 1])?;
        writeln!(out, "{colour:#}")?;
    }
    Ok(())
}

/// As `git diff --stat` does.
pub fn write_counts(out: &mut Out, files: &[FileDiff]) -> io::Result<()> {
    let name = |file: &FileDiff| match (&file.before, Safe::new(&file.entry().path.0)) {
        (Some(old), new) if old.path != file.entry().path => {
            format!("{} => {new}", Safe::new(&old.path.0))
        }
        (_, name) => name.to_string(),
    };
    let rows = Vec::from_iter(files.iter().map(|file| (name(file), file.counts())));
    let Some(width) = rows.iter().map(|row| row.0.chars().count()).max() else { return Ok(()) };
    let counts = || rows.iter().filter_map(|row| row.1);
    let most = counts().map(|[added, removed]| added + removed).max().unwrap_or(0);
    let (palette, digits) = (out.palette, most.to_string().len());
    for (name, counts) in &rows {
        let Some([added, removed]) = *counts else {
            writeln!(out, " {name:width$} | Bin")?;
            continue;
        };
        let bar = |sign: &str, lines: usize| sign.repeat((lines * BAR).div_ceil(most.max(BAR)));
        let (plus, minus) =
            (palette.paint(style::GOOD, bar("+", added)), palette.paint(style::BAD, bar("-", removed)));
        writeln!(out, " {name:width$} | {:digits$} {plus}{minus}", added + removed)?;
    }
    let [added, removed] = [0, 1].map(|side| counts().map(|it| it[side]).sum());
    let (files, added, removed) =
        (count(rows.len(), "file"), count(added, "insertion"), count(removed, "deletion"));
    writeln!(out, " {files} changed, {added}(+), {removed}(-)")
}
