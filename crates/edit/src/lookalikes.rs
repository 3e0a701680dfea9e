//! The count at the end of an undo or a pick: which texts are in the file more often than its author may have meant.
//!
//! A moved line is a new line with an old text, and so is one that someone has typed again. Nothing tells those from a
//! line that only reads the same. So this changes no line, and names each such text.

use ogv_core::RepoPath;
use rustc_hash::FxHashSet;

use crate::Left;
use crate::count::counted;
use crate::line::is_worded;

/// How many texts a remark quotes, and how many characters of each.
const QUOTED: usize = 5;
const WIDTH: usize = 60;

/// The texts of a file's lines, by what a change does with them.
#[derive(Default)]
pub(crate) struct Count<'a> {
    /// What it puts in.
    pub placed: Vec<&'a [u8]>,
    /// What stays, and was there before the edits that it takes back or makes again.
    pub older: Vec<&'a [u8]>,
    /// What stays, and has been written since.
    pub newer: Vec<&'a [u8]>,
    /// What it would take out, had another edit not removed or moved it first.
    pub missed: Vec<&'a [u8]>,
    /// The same for earlier undos.
    pub missed_before: Vec<&'a [u8]>,
}

impl Count<'_> {
    pub fn remarks(&self, path: &RepoPath) -> Vec<Left> {
        let [older, newer, missed, missed_before] =
            [&self.older, &self.newer, &self.missed, &self.missed_before]
                .map(|texts| FxHashSet::from_iter(texts.iter().map(|it| counted(it))));
        let is_missed = |text: &[u8]| missed.contains(text) || missed_before.contains(text);
        // A `}` says something only if it was taken away alone, and not with a block.
        let is_alone = !missed.iter().any(|it| is_worded(it));
        let is_telling =
            |text: &[u8]| is_worded(text) || is_alone && !text.is_empty() && missed.contains(text);
        let remark = |what: &str, among: &[&[u8]], is_odd: &dyn Fn(&[u8]) -> bool| {
            let odd = among.iter().map(|it| counted(it)).filter(|it| is_odd(it) && is_telling(it));
            Some(Left { path: path.clone(), line: None, reason: format!("{what}: {}", quoted(odd)?) })
        };
        // A text that the file has had in other places all along is no sign of anything.
        let is_twice = |text: &[u8]| newer.contains(text) && (is_missed(text) || !older.contains(text));
        let remarks = [
            remark("there twice now, as another edit has written the same", &self.placed, &is_twice),
            remark("back, although an equal line was removed or undone", &self.placed, &|text| {
                is_missed(text) && !newer.contains(text)
            }),
            remark("still there, as another edit has moved it or written it again", &self.newer, &|text| {
                missed.contains(text)
            }),
        ];
        remarks.into_iter().flatten().collect()
    }
}

/// The first few of the distinct texts, if there are any.
fn quoted<'a>(texts: impl Iterator<Item = &'a [u8]>) -> Option<String> {
    let mut seen = FxHashSet::default();
    let texts = Vec::from_iter(texts.filter(|it| seen.insert(*it)));
    let quote = |text: &&[u8]| {
        format!("{:?}", String::from_iter(String::from_utf8_lossy(text).trim().chars().take(WIDTH)))
    };
    let first = Vec::from_iter(texts.iter().take(QUOTED).map(quote)).join(", ");
    match texts.len() {
        0 => None,
        1..=QUOTED => Some(first),
        all => Some(format!("{first} and {} more", all - QUOTED)),
    }
}
