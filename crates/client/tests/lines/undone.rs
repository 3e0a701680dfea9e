//! What the model asks of an undo. It goes by what each step was seen to do, and knows nothing of how undo works.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use ogv_client::Left;
use ogv_client::report::Contender;
use ogv_core::*;

use crate::model::{Model, Record, State, Verdict, Words, new_lines, words};
use crate::require;

/// The remarks with no line number that are about lines. Any other is about a file's path or mode.
const OF_ABSENT_LINES: [&str; 5] = [
    "the file has been deleted",
    "the file stays deleted",
    "another file has that path",
    "any line that it removed stays out",
    "a line that it removed stays out",
];
const OF_ANY_LINES: [&str; 1] = ["what its decision chose and dropped stays so"];

/// An undo that has landed, or that found nothing left to do.
#[derive(Default)]
pub struct Taking {
    /// Places in [`Model::records`].
    pub own: Option<usize>,
    pub targets: Vec<usize>,
    /// The [other operations](Record::apart) of its targets.
    pub apart: BTreeSet<OpId>,
    /// It was made from the newest cut, and was not held.
    pub is_fresh: bool,
    pub is_held: bool,
    /// The lines that anyone has written, removed or brought back since the cut that it was made from.
    pub unseen: Words,
    /// The lines of which it said that they stay in, or may stay out.
    pub left: Words,
    /// The texts that it quoted, as they do not add up.
    pub quoted: Words,
}

impl Model {
    /// The lines that an undo's remarks are about. One that names a line which stays is about no other.
    pub fn meant_by(&self, left: &[Left], before: &State) -> Words {
        let about = |left: &Left| {
            let file = before.files.iter().find(|view| view.last_entry.path == left.path);
            let line = file
                .zip(left.line)
                .and_then(|(view, line)| words(&view.lines.text).into_iter().nth(line as usize));
            match line.filter(|_| left.reason.contains(" stays, as")) {
                Some(word) => Words::from([word]),
                None => {
                    let files = self.files.values().filter(|(paths, _)| paths.contains(&left.path));
                    let all = Words::from_iter(files.flat_map(|(_, words)| words).cloned());
                    let says = |starts: &[&str]| starts.iter().any(|it| left.reason.starts_with(it));
                    if left.line.is_some() || says(&OF_ABSENT_LINES) {
                        &all - &before.in_tree()
                    } else if says(&OF_ANY_LINES) {
                        all
                    } else {
                        Words::new()
                    }
                }
            }
        };
        left.iter().flat_map(about).collect()
    }

    /// The undos of a record that did all that they could, and have not been pushed out of the tree since.
    fn undos_of(&self, record: usize) -> impl Iterator<Item = &Taking> {
        let counts = |it: &&Taking| it.is_fresh && it.own.is_some_and(|own| !self.records[own].was_held);
        self.takings.iter().filter(move |it| it.targets.contains(&record)).filter(counts)
    }

    /// Whether anyone has chosen to be without a line, and that choice has not been taken back.
    pub fn excuses(&self, word: &String) -> bool {
        let mut choices = self.records.iter().enumerate().filter(|(_, record)| record.gone.contains(word));
        choices.any(|(at, _)| self.undos_of(at).all(|undo| undo.left.contains(word)))
    }

    /// The held lines that an undo's copies replace if they are kept, as their originals did. No side shows that, since
    /// it goes from the tree to what the whole chain makes of it.
    pub fn struck_by_copies<'a>(&self, kept: impl Iterator<Item = &'a Contender>, state: &State) -> Words {
        let mut struck = Words::new();
        for held in kept.filter(|each| !each.in_tree) {
            let made_it = |it: &&Record| it.op == held.edit.op || it.copies.contains(&held.credit.op);
            let originals =
                BTreeSet::from_iter(self.records.iter().filter(made_it).flat_map(|it| &it.originals));
            let offered = new_lines(held);
            let is_it = |it: &&Record| originals.contains(&it.op) && !it.wrote.is_disjoint(&offered);
            struck.extend(self.records.iter().filter(is_it).flat_map(|it| &it.gone - &offered));
        }
        &struck - &state.in_tree()
    }

    /// Whether no undo has ever named a record, nor any of the edits that it decided between.
    fn stands(&self, record: usize) -> bool {
        let Record { op, decided, was_held, .. } = &self.records[record];
        let named = self.takings.iter().flat_map(|it| &it.targets).map(|&at| self.records[at].op);
        let mut named = named.chain(self.takings.iter().flat_map(|it| it.apart.iter().copied()));
        // What an undo holds again has the undo's id.
        let mut undos = self.records.iter().filter(|it| it.is_undo);
        !was_held
            && undos.all(|it| !decided.contains(&it.op))
            && named.all(|it| it != *op && !decided.contains(&it))
    }

    /// Whether a word is one line, though that may have been moved.
    pub fn is_written_once(&self, word: &String) -> bool {
        self.writers[word].len() == 1 + self.records.iter().filter(|it| it.moved.contains(word)).count()
    }

    /// Whether a record has deleted the file of a line, and one that it deleted has come back.
    fn is_restored(&self, record: usize, word: &String) -> bool {
        let Record { is_restored, deleted, .. } = &self.records[record];
        *is_restored && deleted.iter().any(|file| self.files[file].1.contains(word))
    }

    fn writer_of(&self, word: &String) -> Option<usize> {
        self.records.iter().position(|record| record.wrote.contains(word))
    }

    /// Judges the last of [`Model::takings`].
    pub fn check_undo(&self, before: &State, after: &State) -> Verdict {
        let undo = self.takings.last().expect("it has been noted");
        let past = &self.records[..undo.own.unwrap_or(self.records.len())];
        let is_unique = |word: &&String| self.is_written_once(word) && !undo.unseen.contains(*word);
        let (was, is) = (before.in_tree(), after.in_tree());
        // A line that was moved is its mover's work, so an undo can only name it.
        let is_named =
            |word: &String| undo.quoted.contains(word) && past.iter().any(|it| it.moved.contains(word));
        for &at in undo.targets.iter().filter(|_| !undo.is_held) {
            let Record { wrote, took, gone, .. } = &past[at];
            for word in wrote.iter().filter(is_unique).filter(|word| is.contains(*word)) {
                require!(
                    is_named(word) || undo.left.contains(word),
                    "an undo left {word}, and did not say so"
                );
            }
            for word in took.intersection(gone).filter(is_unique).filter(|word| !is.contains(*word)) {
                let mut others = past.iter().enumerate().filter(|(other, it)| *other != at && !it.is_undo);
                let is_its_doing = others.all(|(_, it)| !it.gone.contains(word) && !it.took.contains(word))
                    && self.writer_of(word).is_none_or(|writer| self.stands(writer));
                require!(
                    !is_its_doing || undo.left.contains(word) || after.reachable().contains(word),
                    "an undo kept {word} out, and did not say so"
                );
            }
        }
        for word in is.difference(&was).filter(is_unique).filter(|word| !is_named(word)) {
            let last = past.iter().rposition(|it| it.took.contains(word) || it.gave.contains(word));
            let remover = last.filter(|&at| !past[at].is_undo && past[at].gone.contains(word));
            let remover =
                remover.filter(|&at| !self.is_restored(at, word) && !past[at].displaced.contains(word));
            // What took it out may have been an equal edit, another of a bot's round, or one that had been held until then.
            let is_twin = |at: usize, it: usize| match it.cmp(&at) {
                Ordering::Less => past[it].was_held || past[it].took == past[at].took,
                Ordering::Equal => true,
                Ordering::Greater => !past[it].was_held || past[it].gone == past[at].gone,
            };
            let is_lifted = |at| {
                let mut others =
                    (0..past.len()).filter(|&it| !past[it].is_undo && past[it].gone.contains(word));
                others.any(|it| is_twin(at, it) && !self.stands(it))
            };
            // Or a decision took it out for a held undo, or for a copy, and this takes back that undo or the original.
            let is_for_an_undo = |at: usize| {
                let Record { decided, closed, .. } = &past[at];
                let mut copiers = past.iter().filter(|it| !it.copies.is_disjoint(decided));
                let is_target = |op: &OpId| undo.targets.iter().any(|&it| past[it].op == *op);
                copiers.any(|it| is_target(&it.op) || it.originals.iter().any(is_target))
                    || past.iter().any(|it| it.is_undo && closed.contains(&it.op) && is_target(&it.op))
            };
            // Or it went as the rival of a lost decision, and this takes back every line that was kept from that.
            let lost_to_targets = |at: usize| {
                let written = Words::from_iter(undo.targets.iter().flat_map(|&it| &past[it].wrote).cloned());
                !past[at].carried.is_empty() && past[at].carried.is_subset(&written)
            };
            require!(
                remover.is_none_or(|at| is_lifted(at) || is_for_an_undo(at) || lost_to_targets(at)),
                "a removed line is back: {word}"
            );
            let keeps_it_out = |it: &Taking| {
                let Some(own) = it.own.filter(|&own| self.stands(own) && !self.is_restored(own, word)) else {
                    return false;
                };
                !it.left.contains(word)
                    && past.iter().skip(own).all(|it| !it.gave.contains(word) && !it.put_back.contains(word))
            };
            let writer = self.writer_of(word);
            let mut undos = writer.into_iter().flat_map(|writer| self.undos_of(writer));
            require!(!undos.any(keeps_it_out), "an undone line is back: {word}");
        }
        // Any other edit may do more, or less, than its step showed.
        let is_plain =
            |it: &Record| !it.reends && !it.was_held && !it.is_undo && it.decided.is_empty() && it.is_fresh;
        if undo.is_fresh && undo.targets.iter().all(|&at| is_plain(&past[at])) {
            let now = after.ends();
            let stays = before.ends().iter().all(|(file, was)| now.get(file).is_none_or(|is| is == was));
            require!(stays, "an undo changed a final newline");
        }
        // No place is right for a line that has been moved, or that something undone has put back.
        let placed = (0..past.len()).filter(|&at| !past[at].decided.is_empty() && !self.stands(at));
        let placed = Words::from_iter(placed.flat_map(|at| &past[at].gave - &past[at].wrote));
        let is_reversed = |a: &Line, b: &Line| self.orders.contains(&(b.clone(), a.clone()));
        let moved =
            BTreeSet::from_iter(self.orders.iter().filter(|(a, b)| is_reversed(a, b)).map(|(a, _)| a));
        let is_fixed = |line: &Line| !moved.contains(line) && !placed.contains(&line.0);
        // Nor for one that returns from between two lines which a decision has since put the other way round.
        let standing = before.files.iter().flat_map(|view| pairs(view));
        let swapped =
            Vec::from_iter(standing.map(|(a, b)| (b, a)).filter(|it| self.former_orders.contains(it)));
        let has_no_place = |line: &Line, beside: &Line| {
            let mut around = swapped.iter().filter(|(above, below)| above == beside || below == beside);
            !was.contains(&line.0)
                && around.any(|(above, below)| is_reversed(line, above) && is_reversed(below, line))
        };
        // To undo a move or a removal may give the line the place that it was taken from, whatever a decision has moved meanwhile.
        let is_moved_back = |a: &Line, b: &Line| {
            // Its author may have seen an equal edit's line there.
            let mut stood = undo.targets.iter().flat_map(|&at| &past[at].stood);
            self.former_orders.contains(&(a.clone(), b.clone()))
                && stood.any(|(x, y)| x.0 == a.0 && y.0 == b.0)
        };
        for (a, b) in after.files.iter().flat_map(|view| pairs(view)) {
            require!(
                !(is_fixed(&a) && is_fixed(&b) && is_reversed(&a, &b))
                    || is_moved_back(&a, &b)
                    || has_no_place(&a, &b)
                    || has_no_place(&b, &a),
                "an undo swapped two lines: {} and {}",
                a.0,
                b.0
            );
        }
        Ok(())
    }
}

/// A word, and where it was first written, which tells equal ones apart.
pub type Line = (String, EditId, u32);

pub fn lines_in(view: &FileView, lines: &Lines) -> Vec<Line> {
    let origins =
        lines.origins.iter().flat_map(|run| (run.start..run.start + run.count).map(|it| (run.edit, it)));
    let lines = words(&lines.text).into_iter().zip(origins);
    lines.map(|(word, (source, number))| (word, view.source(source).edit, number)).collect()
}

/// Each line of a file with each that is below it.
pub fn pairs(view: &FileView) -> Vec<(Line, Line)> {
    let lines = lines_in(view, &view.lines);
    let below = |at: usize| lines[at + 1..].iter().map(move |b| (at, b));
    (0..lines.len()).flat_map(below).map(|(at, b)| (lines[at].clone(), b.clone())).collect()
}

/// The texts that some remarks quote.
pub fn quoted_in(left: &[Left]) -> Words {
    left.iter().flat_map(|it| it.reason.split('"').skip(1).step_by(2)).map(str::to_owned).collect()
}

/// What a refusal lists as left.
pub fn listed_in(refusal: &Error) -> Vec<Left> {
    let left = |row: &str| {
        let (path, reason) = row.trim().split_once(": ")?;
        let line = reason.split_once("line ").and_then(|it| it.1.split(' ').next()?.parse::<u32>().ok());
        Some(Left { path: path.into(), line: line.map(|it| it - 1), reason: reason.into() })
    };
    refusal.message.lines().skip(1).filter_map(left).collect()
}
