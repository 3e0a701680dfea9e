//! Unified diffs, in the form that `git apply` reads.

use std::io::{self, Write};

use bytes::Bytes;
use ogv_core::{Entry, Mode, split_lines};
use ogv_edit::{Change, diff_lines, is_binary};

use crate::describe::{Names, count};
use crate::output::{Out, Safe, style};

const CONTEXT: usize = 3;
/// In place of a blob's id, which only Git knows.
const UNKNOWN: &str = "0000000";
/// The longest bar of `--stat`.
const BAR: usize = 40;

/// One file, before and after.
pub struct FileDiff {
    pub before: Option<Entry>,
    pub after: Option<Entry>,
    /// `None` if the bytes are the same. A side is `None` if it is too large to compare.
    pub texts: Option<[Option<Bytes>; 2]>,
}

impl FileDiff {
    pub fn names(&self) -> Names<'_> {
        Names(self.before.as_ref(), self.after.as_ref())
    }

    /// Lines that each end in a newline.
    pub fn patch(&self) -> Vec<u8> {
        let last = self.names().entry();
        let (old, new) = (self.before.as_ref().unwrap_or(last), last);
        // Git changes no file into a link or back: it deletes one, and adds the other.
        if let Some([before, after]) = &self.texts
            && (old.mode == Mode::Symlink) != (new.mode == Mode::Symlink)
        {
            let none = Some(Bytes::new());
            let deleted =
                Self { before: Some(old.clone()), after: None, texts: Some([before.clone(), none.clone()]) };
            let added = Self { before: None, after: Some(new.clone()), texts: Some([none, after.clone()]) };
            return [deleted.patch(), added.patch()].concat();
        }
        let mut patch = format!("diff --git {} {}\n", quoted("a/", old), quoted("b/", new));
        patch += &match (&self.before, &self.after) {
            (None, _) => format!("new file mode {}\n", octal(new.mode)),
            (_, None) => format!("deleted file mode {}\n", octal(old.mode)),
            _ if old.mode != new.mode => {
                format!("old mode {}\nnew mode {}\n", octal(old.mode), octal(new.mode))
            }
            _ => String::new(),
        };
        if old.path != new.path {
            patch += &format!("rename from {}\nrename to {}\n", quoted("", old), quoted("", new));
        }
        let label = |side, entry: &Option<Entry>| {
            entry.as_ref().map_or("/dev/null".into(), |entry| quoted(side, entry))
        };
        let (from, to) = (label("a/", &self.before), label("b/", &self.after));
        match &self.texts {
            Some([Some(before), Some(after)]) if before == after => patch.into_bytes(),
            Some([Some(before), Some(after)]) if !is_binary(before) && !is_binary(after) => {
                hunks(format!("{patch}--- {from}\n+++ {to}\n").into_bytes(), before, after)
            }
            // Without an `index` line, Git would take all this for a comment, and skip the file.
            Some(_) => format!("{patch}index {UNKNOWN}..{UNKNOWN}\nBinary files {from} and {to} differ\n")
                .into_bytes(),
            None => patch.into_bytes(),
        }
    }

    /// The lines added and removed, unless it is not compared by lines.
    pub fn counts(&self) -> Option<[usize; 2]> {
        let Some([before, after]) = &self.texts else { return Some([0, 0]) };
        let [before, after] = [before, after].map(|text| text.as_ref().filter(|text| !is_binary(text)));
        let add =
            |[added, removed]: [usize; 2], it: Change| [added + it.after.len(), removed + it.before.len()];
        Some(diff_lines(before?, after?).into_iter().fold([0, 0], add))
    }
}

fn hunks(mut patch: Vec<u8>, before: &[u8], after: &[u8]) -> Vec<u8> {
    let [old, new] = [before, after].map(|text| Vec::from_iter(split_lines(text)));
    for group in diff_lines(before, after).chunk_by(|a, b| b.before.start - a.before.end <= 2 * CONTEXT) {
        let (first, last) = (&group[0], &group[group.len() - 1]);
        let (above, below) = (first.before.start.min(CONTEXT), (old.len() - last.before.end).min(CONTEXT));
        let range = |start: usize, end: usize| {
            let (start, length) = (start - above, end + below + above - start);
            format!("{},{length}", start + usize::from(length > 0))
        };
        let (from, to) =
            (range(first.before.start, last.before.end), range(first.after.start, last.after.end));
        patch.extend(format!("@@ -{from} +{to} @@\n").bytes());
        let mut shown = first.before.start - above;
        for Change { before, after } in group {
            push_lines(&mut patch, b' ', &old[shown..before.start]);
            push_lines(&mut patch, b'-', &old[before.clone()]);
            push_lines(&mut patch, b'+', &new[after.clone()]);
            shown = before.end;
        }
        push_lines(&mut patch, b' ', &old[shown..shown + below]);
    }
    patch
}

pub fn push_lines(patch: &mut Vec<u8>, sign: u8, lines: &[impl AsRef<[u8]>]) {
    for line in lines.iter().map(AsRef::as_ref) {
        patch.push(sign);
        patch.extend(line);
        if !line.ends_with(b"\n") {
            patch.extend(b"\n\\ No newline at end of file\n");
        }
    }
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
    let name = |file: &FileDiff| match (&file.before, Safe::new(&file.names().entry().path.0)) {
        (Some(old), new) if old.path != file.names().entry().path => {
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

fn octal(mode: Mode) -> &'static str {
    match mode {
        Mode::File | Mode::Note => "100644",
        Mode::Executable => "100755",
        Mode::Symlink => "120000",
    }
}

/// As Git writes a path: in quotes, with octal escapes, unless it is plain ASCII.
fn quoted(prefix: &str, entry: &Entry) -> String {
    let is_plain = |byte: &u8| byte.is_ascii_graphic() && !matches!(byte, b'"' | b'\\');
    let spelled = |byte: &u8| {
        if is_plain(byte) || *byte == b' ' { char::from(*byte).into() } else { format!("\\{byte:03o}") }
    };
    let quote = if entry.path.0.iter().all(is_plain) { "" } else { "\"" };
    format!("{quote}{prefix}{}{quote}", String::from_iter(entry.path.0.iter().map(spelled)))
}
