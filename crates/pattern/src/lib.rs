//! A search's pattern and globs, compiled, and the lines of one text that match.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use globset::{Glob, GlobBuilder};
use memchr::{memchr, memchr_iter, memrchr};
use ogv_core::api::{Hit, Searching};
use ogv_core::{Result, Source, error, fail};
use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::WhichCaptures;
use regex_syntax::hir::{
    Class, ClassBytes, ClassBytesRange, ClassUnicode, ClassUnicodeRange, Hir, HirKind, Look, Repetition,
};

/// A search stops after this long, and says how far it came. That is well before its caller would ask another.
pub const PAGE_TIME: Duration = Duration::from_millis(750);
/// The largest compiled pattern, and what each thread may learn about one.
const AUTOMATON_BYTES: usize = 10 << 20;
const CACHE_BYTES: usize = 2 << 20;
/// The clock is looked at after at most about this many steps of matching, each of some nanoseconds.
const SLICE_STEPS: usize = 1 << 22;
/// A line cannot be left halfway, so one that may take more steps than this is not begun.
const LINE_STEPS: usize = 1 << 27;
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// Whether a search is for the file at a path.
pub type Names = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

pub struct Pattern {
    regex: Regex,
    pub parsed: Hir,
    /// The most steps that a byte of text can take: how many places in the pattern a match may have reached at once.
    width: usize,
}

/// A line that matches, as its number from 0 and its bytes, and the bytes of it that match first.
pub struct Match {
    pub number: u32,
    pub line: Range<usize>,
    pub at: Range<usize>,
}

/// How far a text was searched.
#[derive(PartialEq)]
pub enum Reached {
    End,
    Line(u32),
    /// A line that might take too long.
    LongLine,
}

impl Match {
    /// With so many lines of `context` from the text that it was found in.
    pub fn hit(&self, text: &[u8], context: u32, writer: &Source) -> Hit {
        let [above, below] = around(text, &self.line, context as usize).map(Bytes::copy_from_slice);
        let (text, at) =
            (Bytes::copy_from_slice(&text[self.line.clone()]), self.at.start as u32..self.at.end as u32);
        Hit { line: self.number, text, at, above, below, source: writer.clone() }
    }
}

/// The `count` lines above a line, and those below it.
fn around<'a>(text: &'a [u8], line: &Range<usize>, count: usize) -> [&'a [u8]; 2] {
    let (above, below) = (&text[..line.start], &text[line.end..]);
    let start = memchr::memrchr_iter(b'\n', above).nth(count).map_or(0, |end| end + 1);
    let mut ends = [0].into_iter().chain(memchr::memchr_iter(b'\n', below).map(|end| end + 1));
    [&above[start..], &below[..ends.nth(count).unwrap_or(below.len())]]
}

impl Pattern {
    pub fn new(text: &str, &Searching { fixed, word, ignore_case, .. }: &Searching) -> Result<Self> {
        let refusal = |cause: &dyn std::fmt::Display| {
            let cause = cause.to_string();
            let cause = cause.lines().last().unwrap_or_default().trim_start_matches("error: ");
            error!(Invalid, "the pattern cannot be used: {cause}"; "mend it, or search for it as fixed text")
        };
        let text = if fixed { regex_syntax::escape(text) } else { text.into() };
        let mut parser = regex_syntax::ParserBuilder::new();
        let parsed = parser.utf8(false).case_insensitive(ignore_case).build().parse(&text);
        let parsed = within_a_line(parsed.map_err(|cause| refusal(&cause))?)?;
        let [start, end] = [Look::WordStartHalfUnicode, Look::WordEndHalfUnicode].map(Hir::look);
        let whole = if word { Hir::concat(vec![start, parsed.clone(), end]) } else { parsed.clone() };
        // Building a whole automaton ahead can take a small pattern seconds, and cannot be stopped.
        let config = Regex::config()
            .dfa(false)
            .utf8_empty(false)
            .which_captures(WhichCaptures::Implicit)
            .nfa_size_limit(Some(AUTOMATON_BYTES))
            .hybrid_cache_capacity(CACHE_BYTES);
        let regex = Regex::builder().configure(config).build_from_hir(&whole);
        let regex = regex.map_err(|_| refusal(&"it is too large"))?;
        // Plain text is found in one pass, however long it is.
        let width = if whole.properties().is_literal() { 1 } else { width(&parsed).max(1) };
        Ok(Self { regex, parsed, width })
    }

    /// Up to `most` matches from line `first` on. Now and then, but not before its first line, it asks whether to stop.
    pub fn find(
        &self,
        text: &[u8],
        first: u32,
        most: usize,
        is_late: impl Fn() -> bool,
    ) -> (Vec<Match>, Reached) {
        let end_of_line = |at: usize| memchr(b'\n', &text[at..]).map_or(text.len(), |end| at + end + 1);
        let mut start =
            (0..first).try_fold(0, |at, _| (at < text.len()).then(|| end_of_line(at))).unwrap_or(text.len());
        let (mut found, mut number, mut end) = (Vec::new(), first, start);
        while start < text.len() {
            if found.len() == most || start == end && number > first && is_late() {
                return (found, Reached::Line(number));
            }
            if start == end {
                end = end_of_line(text.len().min(start + SLICE_STEPS / self.width));
                if (end - start).saturating_mul(self.width) > LINE_STEPS {
                    // Only the slice's last line can be so long.
                    let Some(before) = memrchr(b'\n', &text[start..end - 1]) else {
                        return (found, Reached::LongLine);
                    };
                    end = start + before + 1;
                }
            }
            let from =
                if start == 0 && text.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { start };
            // Without its last newline, or there would be an empty line after that.
            let lines = &text[from..end];
            let Some(matched) = self.regex.find(lines.strip_suffix(b"\n").unwrap_or(lines)) else {
                let passed = if end < text.len() { memchr_iter(b'\n', lines).count() } else { 0 };
                (start, number) = (end, number + passed as u32);
                continue;
            };
            let at = from + matched.start()..from + matched.end();
            let line = memrchr(b'\n', &text[..at.start]).map_or(0, |end| end + 1)..end_of_line(at.end);
            number += memchr_iter(b'\n', &text[start..line.start]).count() as u32;
            found.push(Match { number, at: at.start - line.start..at.end - line.start, line: line.clone() });
            (start, number) = (line.end, number + 1);
        }
        (found, Reached::End)
    }
}

/// The same pattern, but that it matches no newline, and takes each line for the whole text.
fn within_a_line(pattern: Hir) -> Result<Hir> {
    let each = |parts: Vec<Hir>| parts.into_iter().map(within_a_line).collect::<Result<Vec<_>>>();
    Ok(match pattern.into_kind() {
        HirKind::Empty => Hir::empty(),
        HirKind::Literal(text) if text.0.contains(&b'\n') => {
            fail!(Invalid, "a pattern matches within one line, and this one has a newline")
        }
        HirKind::Literal(text) => Hir::literal(text.0),
        HirKind::Class(mut class) => {
            match &mut class {
                Class::Unicode(it) => it.difference(&ClassUnicode::new([ClassUnicodeRange::new('\n', '\n')])),
                Class::Bytes(it) => it.difference(&ClassBytes::new([ClassBytesRange::new(b'\n', b'\n')])),
            }
            Hir::class(class)
        }
        HirKind::Look(Look::Start) => Hir::look(Look::StartLF),
        HirKind::Look(Look::End) => Hir::look(Look::EndLF),
        HirKind::Look(look) => Hir::look(look),
        HirKind::Capture(group) => within_a_line(*group.sub)?,
        HirKind::Repetition(it) => Hir::repetition(Repetition { sub: within_a_line(*it.sub)?.into(), ..it }),
        HirKind::Concat(parts) => Hir::concat(each(parts)?),
        HirKind::Alternation(parts) => Hir::alternation(each(parts)?),
    })
}

fn width(pattern: &Hir) -> usize {
    match pattern.kind() {
        HirKind::Empty | HirKind::Look(_) | HirKind::Class(_) => 1,
        HirKind::Literal(text) => text.0.len(),
        HirKind::Capture(group) => width(&group.sub),
        HirKind::Repetition(it) => width(&it.sub).saturating_mul(it.max.unwrap_or(it.min).max(1) as usize),
        HirKind::Concat(parts) | HirKind::Alternation(parts) => {
            parts.iter().map(width).fold(0, usize::saturating_add)
        }
    }
}

/// Which paths a search's globs let through.
pub fn names(searching: &Searching) -> Result<Names> {
    let ignore_case = searching.ignore_case && searching.pattern.is_none();
    let [mut wanted, mut unwanted] = [Vec::new(), Vec::new()];
    for given in &searching.globs {
        let (set, glob) = match given.strip_prefix('!') {
            Some(glob) => (&mut unwanted, glob),
            None => (&mut wanted, &given[..]),
        };
        let glob = glob.trim_end_matches('/');
        let glob =
            if glob.contains('/') { glob.trim_start_matches('/').into() } else { format!("**/{glob}") };
        // As in `.gitignore`, leaving out a directory leaves out all that is in it.
        let beneath = (given.starts_with('!') || given.ends_with('/')).then(|| format!("{glob}/**"));
        for glob in beneath.into_iter().chain((!given.ends_with('/')).then_some(glob)) {
            let built = GlobBuilder::new(&glob).literal_separator(true).case_insensitive(ignore_case).build();
            set.push(by_letters(
                &built.map_err(|cause| error!(Invalid, "{given:?} is no glob: {}", cause.kind()))?,
            ));
        }
    }
    let build = |set: &[String]| {
        let syntax = regex_automata::util::syntax::Config::new().dot_matches_new_line(true);
        let config = Regex::config().dfa(false).nfa_size_limit(Some(10 * AUTOMATON_BYTES));
        let built = Regex::builder().syntax(syntax).configure(config).build_many(set);
        built.map_err(|cause| error!(Invalid, "the globs cannot be used: {cause}"))
    };
    let (wants_all, wanted, unwanted) = (wanted.is_empty(), build(&wanted)?, build(&unwanted)?);
    if searching.globs.is_empty() {
        return Ok(Box::new(|_| true));
    }
    Ok(Box::new(move |path| {
        let path = String::from_utf8_lossy(path);
        (wants_all || wanted.is_match(&*path)) && !unwanted.is_match(&*path)
    }))
}

/// A glob as a regular expression over letters. The library's own is over bytes, and spells out all that are not ASCII.
fn by_letters(glob: &Glob) -> String {
    let (mut rest, mut letters) = (glob.regex().trim_start_matches("(?-u)").as_bytes(), Vec::new());
    while !rest.is_empty() {
        let (token, after) = rest.split_at(match rest {
            [b'\\', b'x', ..] => 4,
            [b'\\', ..] => 2,
            _ => 1,
        });
        let byte =
            token.get(2..).and_then(|digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok());
        letters.extend_from_slice(byte.as_ref().map_or(token, std::slice::from_ref));
        rest = after;
    }
    String::from_utf8_lossy(&letters).into()
}
