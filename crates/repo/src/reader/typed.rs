//! From the text that a model types to a file's bytes. Bytes that it cannot see are kept.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use encoding_rs::{BIG5, EUC_KR, Encoding, GBK, SHIFT_JIS};
use memchr::memmem::find_iter;
use memchr::{memchr, memrchr};
use ogv_core::{FileView, Mode, Result, fail, split_lines};
use ogv_edit::{BYTE_ORDER_MARK, diff_lines, is_binary};

use crate::landing::wish::{Wish, is_word};

/// UTF-16 has no NUL if its text has no Latin letters and no line ends.
pub fn is_shown_as_text(view: &FileView) -> bool {
    let text = &view.lines.text;
    let is_utf_16 = text.starts_with(b"\xff\xfe") || text.starts_with(b"\xfe\xff");
    view.lines.blob.is_none() && !is_binary(text) && !is_utf_16
}

/// Refuses a file whose bytes are not the document that a model would take them for.
pub fn require_text(view: &FileView) -> Result<()> {
    let path = &view.last_entry.path;
    if view.last_entry.mode == Mode::Symlink {
        let target = String::from_utf8_lossy(&view.lines.text);
        fail!(Invalid, "{path:?} is a link to {target:?}"; "change the file that it points to, or delete the link first");
    }
    if !is_shown_as_text(view) {
        fail!(Invalid, "{path:?} is large, binary or UTF-16, so its text was not shown"; "to replace all of it, delete it first");
    }
    Ok(())
}

/// Models write `\n`, also among lines that end in `\r\n`.
pub fn replacement(known: &[u8], old: String, new: String) -> [Bytes; 2] {
    let converts = !old.contains('\r') && !new.contains('\r') && is_among_crlf(known, &old);
    [old, new].map(|text| if converts { text.replace('\n', "\r\n") } else { text }.into())
}

/// `content`, with the byte-order mark of `known`. If it has no `\r`, lines that stay keep their endings.
pub fn rewrite(known: &[u8], mut content: String) -> Bytes {
    if known.starts_with(BYTE_ORDER_MARK.as_bytes()) && !content.starts_with(BYTE_ORDER_MARK) {
        content.insert_str(0, BYTE_ORDER_MARK);
    }
    if content.contains('\r') || !known.contains(&b'\r') {
        return content.into();
    }
    if is_crlf(known) {
        return content.replace('\n', "\r\n").into();
    }
    let (old, new) = (Vec::from_iter(split_lines(known)), Vec::from_iter(split_lines(content.as_bytes())));
    let (mut lines, mut done): (Vec<&[u8]>, _) = (Vec::new(), 0);
    for change in diff_lines(&plain(known), content.as_bytes()) {
        lines.extend(old[done..change.before.start].iter().chain(&new[change.after]));
        done = change.before.end;
    }
    lines.extend(&old[done..]);
    lines.concat().into()
}

/// Whether each place of `old`, which has plain newlines, is in lines that end in `\r\n`.
fn is_among_crlf(known: &[u8], old: &str) -> bool {
    if !known.contains(&b'\r') || is_crlf(known) {
        return is_crlf(known);
    }
    let sought = old.replace('\n', "\r\n");
    // The last line may have no ending, and then goes by the one above.
    let has_crlf = |&at: &usize| {
        let end = memchr(b'\n', &known[at..]).map(|it| at + it).or_else(|| memrchr(b'\n', known));
        end.is_some_and(|end| known[..end].ends_with(b"\r"))
    };
    find_iter(known, &sought).filter(has_crlf).count() == find_iter(&plain(known), old).count()
}

/// With `\n` for each `\r\n`.
fn plain(text: &[u8]) -> Vec<u8> {
    let parts =
        split_lines(text).flat_map(|line| line.strip_suffix(b"\r\n").map_or([line, b""], |it| [it, b"\n"]));
    Vec::from_iter(parts).concat()
}

fn is_crlf(text: &[u8]) -> bool {
    let mut lines = split_lines(text).filter(|line| line.ends_with(b"\n")).peekable();
    lines.peek().is_some() && lines.all(|line| line.ends_with(b"\r\n"))
}

/// A file that is not UTF-8 was shown with U+FFFD for some bytes. It must not get that character, nor come to
/// have two encodings.
pub fn keep_encoding(known: &Bytes, meant: &Bytes) -> Result<()> {
    if str::from_utf8(known).is_ok() {
        return Ok(());
    }
    let characters = |text: &Bytes| {
        BTreeSet::from_iter(
            text.utf8_chunks().flat_map(|chunk| chunk.valid().chars()).filter(|it| !it.is_ascii()),
        )
    };
    let new = &characters(meant) - &characters(known);
    if new.contains(&char::REPLACEMENT_CHARACTER) {
        fail!(Invalid, "the file is not UTF-8, and U+FFFD would replace its real bytes"; "edit around them");
    }
    match new.first().filter(|_| str::from_utf8(meant).is_err()) {
        Some(new) => {
            fail!(Invalid, "the file is not UTF-8, so {new:?} would be garbled in it"; "write only ASCII there")
        }
        None => Ok(()),
    }
}

/// The encodings in which the second byte of a character can look like ASCII, and so is shown as that.
const DOUBLE_BYTE: [&Encoding; 4] = [SHIFT_JIS, GBK, BIG5, EUC_KR];

/// Refuses a replacement that would split a character, in any of those encodings that the whole file fits.
/// One of all places is refused at any doubt, since its author may not have looked at each.
pub fn keep_characters(known: &[u8], wish: &Wish) -> Result<()> {
    let (Wish::Replace { old, new, .. } | Wish::Rename { old, new }) = wish else { return Ok(()) };
    if str::from_utf8(known).is_ok() {
        return Ok(());
    }
    let places = find_iter(known, old).map(|at| at..at + old.len());
    let places =
        Vec::from_iter(places.filter(|at| matches!(wish, Wish::Replace { .. }) || is_word(known, at)));
    // What is quoted only to find the place stays as it is.
    let same = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    let ends = Vec::from_iter(places.iter().flat_map(|at| [at.start + same, at.end]));
    let fits = |encoding: &'static Encoding, text| {
        encoding.decode_without_bom_handling_and_without_replacement(text).is_some()
    };
    let pieces = [0].iter().chain(&ends).zip(&ends).map(|(&start, &end)| &known[start..end]);
    let is_split = |&it: &&'static Encoding| fits(it, known) && !pieces.clone().all(|piece| fits(it, piece));
    if let Some(encoding) = DOUBLE_BYTE.into_iter().find(is_split) {
        fail!(
            Invalid, "the file is not UTF-8, and if it is {}, that would split a character", encoding.name();
            "leave what follows a U+FFFD as it is, or edit the file in a working copy, which keeps its bytes"
        );
    }
    let may_split = |at: &Range<usize>| matches!(known[..=at.start], [.., 0x81..=0xff, b'@'..=0xff]);
    if matches!(wish, Wish::Replace { every: true, .. }) && places.iter().any(may_split) {
        fail!(
            Invalid, "the file is not UTF-8, and one place of that text may be half of a character";
            "quote more before it, or replace each place by itself"
        );
    }
    Ok(())
}

#[test]
fn an_edit_is_refused_only_if_it_may_split_a_character() {
    let passes = |known: &[u8], old: &'static str, new: &'static str| {
        keep_characters(known, &Wish::Replace { old: old.into(), new: new.into(), every: false }).is_ok()
    };
    for (encoding, text) in
        [(SHIFT_JIS, "rem 表 日本語x\n"), (GBK, "rem 乗 中文x\n"), (BIG5, "rem 功 中文x\n")]
    {
        let known = encoding.encode(text).0;
        assert!(!passes(&known, "\\", ""));
        assert!(!passes(&known, "\\ ", "new \\ "));
        assert!(passes(&known, "\\ ", "\\ new "));
        assert!(passes(&known, "rem", "echo"));
    }
    assert!(passes(&SHIFT_JIS.encode("日本語x\n").0, "x", "y"));
    assert!(passes(b"M\xfcller's caf\xe9\n", "ller", "hle"));
    assert!(!passes(b"name=on\xe0xair\n", "xair", "air"));
    assert!(!passes(&SHIFT_JIS.encode("abアcd\n").0, "Acd", "x"));
    assert!(!passes(b"M\xfciler \xd6\xd0\xce\xc4\n", "iler", "ller"));
}
