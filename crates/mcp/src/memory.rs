//! What the agent has been shown, which is all that it may change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ogv_client::{Conflicts, Wish, rewritten};
use ogv_core::{ConflictId, FileView, RepoPath, Result, fail, split_lines};
use ogv_edit::{Grain, diff_lines, merge};

/// For files, and again for conflicts. Past it the oldest are forgotten, and must be read again.
const BYTES: usize = 128 << 20;

#[derive(Default)]
pub struct Memory {
    pub files: Recent<RepoPath, Seen>,
    pub conflicts: Recent<ConflictId, Arc<Conflicts>>,
    /// What the agent last called itself.
    pub model: Option<String>,
}

#[derive(Clone)]
pub struct Seen {
    /// The whole file, as last fetched.
    pub view: Arc<FileView>,
    /// Its text as the agent knows it: without others' changes that were fetched but never shown.
    pub known: Bytes,
    /// The first line of `view` that the agent has yet to be shown, if it has not seen them all.
    pub unread: Option<usize>,
}

impl Memory {
    pub fn seen(&self, path: &RepoPath) -> Result<&Seen> {
        match self.files.get(path) {
            Some(seen) => Ok(seen),
            None => fail!(Invalid, "a change is made against what you last read; read {path:?} first"),
        }
    }

    /// Notes that the agent was shown these lines of a whole file.
    pub fn show(&mut self, view: FileView, lines: Range<usize>) {
        let (text, before) = (&view.lines.text, self.files.get(&view.last_entry.path));
        let known = before.map_or_else(|| text.clone(), |it| learn(&it.known, text, lines.clone()));
        let unread = before.map_or(Some(0), |it| Some(follow(it.unread?, &it.view.lines.text, text)));
        let unread = unread.map(|line| if lines.contains(&line) { lines.end } else { line });
        let unread = unread.filter(|&line| line < view.total_lines as usize);
        self.keep(view, known, unread);
    }

    pub fn keep(&mut self, view: FileView, known: Bytes, unread: Option<usize>) {
        let (path, weight) = (view.last_entry.path.clone(), weight(&view) + known.len());
        self.files.insert(path, Seen { view: Arc::new(view), known, unread }, weight);
    }
}

/// Where `line` of `before` is in `now`: at the start of what replaced it, if anything has.
fn follow(line: usize, before: &[u8], now: &[u8]) -> usize {
    let changes = if before == now { Vec::new() } else { diff_lines(before, now) };
    match changes.iter().rfind(|change| change.before.start < line) {
        Some(change) if change.before.end > line => change.after.start,
        Some(change) => change.after.end + line - change.before.end,
        None => line,
    }
}

impl Seen {
    /// The text that the agent means the file to have, if `wishes` change it.
    pub fn meant(&self, wishes: &[Wish]) -> Result<Option<Bytes>> {
        if let Some(line) = self.unread.filter(|_| wishes.iter().any(|wish| matches!(wish, Wish::Write(_)))) {
            let (path, start) = (&self.view.last_entry.path, line + 1);
            fail!(
                Invalid,
                "you have not read all of {path:?}; read on from line {start}, or replace only a part"
            );
        }
        let new = rewritten(&self.view, &self.known, wishes)?;
        let marks = |text: &[u8]| text.windows(3).filter(|three| *three == "\u{fffd}".as_bytes()).count();
        if str::from_utf8(&self.known).is_err()
            && new.as_ref().is_some_and(|new| marks(new) > marks(&self.known))
        {
            fail!(
                Invalid,
                "the file is not UTF-8, and U+FFFD would replace its real bytes; edit around them"
            );
        }
        Ok(new)
    }

    /// `meant`, with the changes that the agent has not been shown, which it must not undo.
    pub fn onto(&self, now: &FileView, meant: &Bytes) -> Result<Bytes> {
        if self.known == now.lines.text && self.view.lines.blob == now.lines.blob {
            return Ok(meant.clone());
        }
        match merge(&self.known, meant, &now.lines.text, Grain::Apart).filter(|_| now.lines.blob.is_none()) {
            Some(merged) => Ok(merged.into()),
            None => self.refuse_unseen(now),
        }
    }

    pub fn refuse_unseen<T>(&self, now: &FileView) -> Result<T> {
        let changes = diff_lines(&self.known, &now.lines.text).into_iter();
        let lines = crate::page::some(changes.map(|it| (it.after.start + 1).to_string()));
        let path = &now.last_entry.path;
        fail!(
            Invalid,
            "nothing was saved: {path:?} has changes that you have not seen, from line {lines}; read it again"
        )
    }
}

/// `known`, with those differences from `now` that lie in the lines `shown` of `now`.
fn learn(known: &[u8], now: &Bytes, shown: Range<usize>) -> Bytes {
    if known == now {
        return now.clone();
    }
    let (old, new) = (Vec::from_iter(split_lines(known)), Vec::from_iter(split_lines(now)));
    let (mut lines, mut done): (Vec<&[u8]>, _) = (Vec::new(), 0);
    for change in diff_lines(known, now) {
        let (start, end) = (change.after.start.max(shown.start), change.after.end.min(shown.end));
        // Of a deletion, the agent sees only that its two neighbours have met.
        if start < end || (change.after.is_empty() && start == end) {
            lines.extend(old[done..change.before.start].iter().chain(&new[start..end]));
            done = change.before.end;
        }
    }
    lines.extend(&old[done..]);
    lines.concat().into()
}

/// Roughly the bytes that a view takes.
pub fn weight(view: &FileView) -> usize {
    1024 + view.lines.text.len()
        + 160 * view.sources.len()
        + 12 * (view.gaps.len() + view.lines.origins.len())
}

/// The most recently inserted values, up to [`BYTES`].
pub struct Recent<K, V> {
    values: BTreeMap<K, (V, u64)>,
    ages: BTreeMap<u64, (K, usize)>,
    bytes: usize,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), ages: BTreeMap::new(), bytes: 0 }
    }
}

impl<K: Ord + Clone, V> Recent<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key).map(|(value, _)| value)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.values.keys()
    }

    pub fn insert(&mut self, key: K, value: V, bytes: usize) {
        self.remove(&key);
        while self.bytes + bytes > BYTES
            && let Some((oldest, _)) = self.ages.values().next().cloned()
        {
            self.remove(&oldest);
        }
        let age = self.ages.keys().next_back().map_or(0, |last| last + 1);
        self.ages.insert(age, (key.clone(), bytes));
        self.values.insert(key, (value, age));
        self.bytes += bytes;
    }

    pub fn remove(&mut self, key: &K) {
        let removed = self.values.remove(key).and_then(|(_, age)| self.ages.remove(&age));
        self.bytes -= removed.map_or(0, |(_, bytes)| bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_shown_is_learnt() {
        let learnt = |shown| learn(b"a\nb\nc\nd\ne\n", &"A1\nA2\nb\nc\ne\nf\n".into(), shown);
        assert_eq!(learnt(0..6), "A1\nA2\nb\nc\ne\nf\n");
        assert_eq!(learnt(2..3), "a\nb\nc\nd\ne\n");
        assert_eq!(learnt(1..3), "A2\nb\nc\nd\ne\n");
        assert_eq!(learnt(3..5), "a\nb\nc\ne\n");
    }

    #[test]
    fn a_line_is_followed_through_changes() {
        let places = [0, 1, 2, 3, 4].map(|line| follow(line, b"a\nb\nc\nd\ne\n", b"b\nX\ne\n"));
        assert_eq!(places, [0, 0, 1, 1, 2]);
    }

    #[test]
    fn the_oldest_are_forgotten_first() {
        let mut recent = Recent::default();
        for key in [1, 2, 1, 3] {
            recent.insert(key, (), BYTES / 2);
        }
        assert_eq!(Vec::from_iter(recent.keys()), [&1, &3]);
    }
}
