//! What a file must have for a pattern to match in it.

use ogv_view::{FOLDED_INTO_ASCII, Needs};
use regex_syntax::hir::{Class, Hir, HirKind};

pub fn needs(pattern: &Hir) -> Needs {
    match pattern.kind() {
        HirKind::Literal(text) => Needs::text(&text.0),
        HirKind::Repetition(it) if it.min > 0 => needs(&it.sub),
        HirKind::Alternation(parts) => Needs::Any(parts.iter().map(needs).collect()),
        HirKind::Concat(parts) => {
            // The plain parts are spelled out, with a space for each other part.
            let (mut spelled, mut all) = (Vec::new(), Vec::new());
            for part in parts {
                match part.kind() {
                    HirKind::Literal(text) => spelled.extend_from_slice(&text.0),
                    HirKind::Class(class) => spelled.push(one_letter(class).unwrap_or(b' ')),
                    _ => (spelled.push(b' '), all.push(needs(part))).1,
                }
            }
            Needs::All([Needs::text(&spelled)].into_iter().chain(all).collect())
        }
        _ => Needs::NOTHING,
    }
}

/// The letter of ASCII that a class has, if it has only that, in any cases.
fn one_letter(class: &Class) -> Option<u8> {
    let Class::Unicode(class) = class else { return None };
    let letters = class.iter().flat_map(|range| range.start()..=range.end());
    let mut letters = letters.filter(|it| !FOLDED_INTO_ASCII.contains(it)).map(|it| it.to_ascii_lowercase());
    let first = letters.next().filter(char::is_ascii)?;
    letters.all(|other| other == first).then_some(first as u8)
}
