//! Whether a decision cuts up a paragraph, such as a function, that nobody has changed.
//!
//! A diff may give one function's first or last lines to another, so a choice by ids can leave a line too many or too few
//! at a seam. But a paragraph that reads the same wherever any version has it can only come out whole.

use ogv_core::{RepoPath, Result, fail};
use rustc_hash::FxHashMap;

use crate::counting::merged_file::{counted, quoted};
use crate::moves::company::indent;
use crate::text::line::{Line, is_worded};

type Paragraph<'v, 'l> = &'v [&'l [u8]];

/// What the versions show of one text.
#[derive(Clone, Copy)]
enum Seen<'v, 'l> {
    /// Only at this place of this paragraph, and last in the version with this number.
    In(Paragraph<'v, 'l>, usize, usize),
    /// In paragraphs that differ, but once in each version, and last in this one.
    Changed(usize),
    Repeated,
}

fn paragraphs<'v, 'l>(texts: &'v [&'l [u8]]) -> impl Iterator<Item = Paragraph<'v, 'l>> {
    texts.split(|it| it.is_empty()).filter(|it| !it.is_empty())
}

fn survey<'v, 'l>(versions: &'v [Vec<&'l [u8]>]) -> FxHashMap<&'l [u8], Seen<'v, 'l>> {
    let mut seen = FxHashMap::default();
    for (number, paragraph) in
        versions.iter().enumerate().flat_map(|(at, it)| paragraphs(it).map(move |it| (at, it)))
    {
        // The lines of a paragraph have mostly been met together.
        let mut last = (&[][..], false);
        for (at, text) in paragraph.iter().enumerate().filter(|it| is_worded(it.1)) {
            let next = match seen.get(text).copied() {
                Some(Seen::Repeated) => Seen::Repeated,
                Some(Seen::In(.., version) | Seen::Changed(version)) if version == number => Seen::Repeated,
                Some(Seen::In(other, ..)) => {
                    last = if std::ptr::eq(last.0, other) { last } else { (other, other == paragraph) };
                    if last.1 { Seen::In(paragraph, at, number) } else { Seen::Changed(number) }
                }
                Some(Seen::Changed(_)) => Seen::Changed(number),
                None => Seen::In(paragraph, at, number),
            };
            seen.insert(*text, next);
        }
    }
    seen
}

/// Refuses a `merged` file that has only a part of such a paragraph, or has it beside repeated lines that belong to no other.
/// The `versions` are those of all sides and of their bases, in whole paragraphs.
pub(crate) fn refuse_cutting_up(versions: &[Vec<&Line>], merged: &[&Line], path: &RepoPath) -> Result<()> {
    fn texts<'l>(lines: &[&'l Line]) -> Vec<&'l [u8]> {
        lines.iter().map(|it| counted(&it.text)).collect()
    }
    let (versions, merged) = (Vec::from_iter(versions.iter().map(|it| texts(it))), texts(merged));
    if !versions.iter().flatten().any(|it| it.is_empty()) {
        return Ok(());
    }
    let (seen, mut verdicts) = (survey(&versions), FxHashMap::default());
    let own = |paragraph: Paragraph| {
        paragraph.iter().filter(|it| matches!(seen.get(*it), Some(Seen::In(..)))).count()
    };
    let is_changed = |text: &&[u8]| matches!(seen.get(text), Some(Seen::Changed(_)));
    let mut is_intact = |paragraph: Paragraph| {
        *verdicts.entry(paragraph.as_ptr().addr()).or_insert_with(|| {
            let has_head = indent(paragraph[0]) == 0 && paragraph.iter().any(|it| indent(it) > 0);
            has_head && own(paragraph) > 1 && !paragraph.iter().any(is_changed)
        })
    };
    for paragraph in paragraphs(&merged) {
        let (mut done, mut at, mut whole) = (0, 0, None);
        let is_stray = |rest: Paragraph| !rest.is_empty() && own(rest) == 0 && !rest.iter().any(is_changed);
        let mut fault = None;
        while at < paragraph.len() && fault.is_none() {
            match seen.get(paragraph[at]) {
                Some(&Seen::In(known, place, _)) if is_intact(known) => {
                    let start =
                        at.checked_sub(place).filter(|it| *it >= done && paragraph[*it..].starts_with(known));
                    whole = Some(paragraph[at]);
                    fault = whole.filter(|_| start.is_none_or(|start| is_stray(&paragraph[done..start])));
                    done = at + known.len() - place;
                    at = done;
                }
                _ => at += 1,
            }
        }
        if let Some(text) = fault.or_else(|| whole.filter(|_| is_stray(&paragraph[done..]))) {
            fail!(
                Ambiguous, "this would cut up the block with the line {:?} of {path:?}, which may have been moved", quoted(text);
                "give the merged file"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use ogv_core::split_lines;

    use super::*;

    const A: &str = "#[test]\nfn a() {\n    one();\n}\n";
    const B: &str = "#[test]\nfn b() {\n    two();\n}\n";

    fn passes(versions: &[&str], merged: &str) -> bool {
        let all = Vec::from_iter(
            versions
                .iter()
                .chain([&merged])
                .map(|it| Vec::from_iter(split_lines(it.as_bytes()).map(Line::new))),
        );
        let mut all = Vec::from_iter(all.iter().map(Vec::from_iter));
        let merged = all.pop().unwrap();
        refuse_cutting_up(&all, &merged, &"f".into()).is_ok()
    }

    #[test]
    fn a_function_that_nobody_has_changed_comes_out_whole() {
        let (ab, ba) = (format!("{A}\n{B}"), format!("{B}\n{A}"));
        assert!(passes(&[&ab, &ba], &ba) && passes(&[&ab, &ba], &format!("{A}{B}")));
        assert!(!passes(&[&ab, &ba], &format!("{A}\n#[test]\n{B}")));
        assert!(!passes(&[&ab, &ba], &ab.replacen("#[test]\n", "", 1)));
        assert!(!passes(&[&ab, &ba], &A.replace("    one", &format!("{B}    one"))));
    }

    #[test]
    fn one_that_two_have_changed_may_have_both_changes() {
        let with = |lines: &str| format!("{}\n{B}", A.replace("}\n", &format!("{lines}}}\n")));
        assert!(passes(
            &[&with(""), &with("    x();\n"), &with("    y();\n")],
            &with("    x();\n    y();\n")
        ));
    }
}
