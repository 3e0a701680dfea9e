//! Unified diffs, in the form that `git apply` reads.

use bytes::Bytes;
use ogv_core::{Entry, Mode, split_lines};

use crate::text::chunk::is_binary;
use crate::text::diff::{Change, diff_lines};

const CONTEXT: usize = 3;
/// In place of a blob's id, which only Git knows.
const UNKNOWN: &str = "0000000";

/// One file, before and after.
pub struct FileDiff {
    pub before: Option<Entry>,
    pub after: Option<Entry>,
    /// `None` if the bytes are the same. A side is `None` if it is too large to compare.
    pub texts: Option<[Option<Bytes>; 2]>,
}

impl FileDiff {
    /// Its last name.
    pub fn entry(&self) -> &Entry {
        self.after.as_ref().or(self.before.as_ref()).expect("a diff has a file")
    }

    /// Lines that each end in a newline.
    pub fn patch(&self) -> Vec<u8> {
        let last = self.entry();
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
