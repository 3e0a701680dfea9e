//! Which decisions and copies have had to do with some lines, so that an undo need not read all edits since its own.
//!
//! A *thread* lists those of some lines by one writer, newest first. The writer's record leads to the newest, and each
//! to the one before. An edit that is only written and applied is on none, as the gaps that it spends lead to it.

use alloc::{collections::BTreeSet, vec::Vec};

use ogv_core::{EditId, Result, Span};
use serde::{Deserialize, Serialize};

use super::Lookup;
use super::record::{CREATE, Record, Ref};
use super::work::Work;

/// The record that leads to it, and its number there.
pub type Thread = (Ref, u32);

const LINES_PER_THREAD: u32 = 256;
/// An edit that would be on more is on `WIDE` alone.
const MOST_THREADS: usize = 32;
pub const WIDE: Thread = (CREATE, u32::MAX);

/// That of a line whose bytes its writer has in this track.
pub fn thread_of_own(writer: Ref, line: u32) -> Thread {
    (writer, line / LINES_PER_THREAD)
}

/// That of the lines which are credited to a writer. The track may lack that one.
pub fn thread_of_credited(writer: EditId) -> Thread {
    (CREATE, u32::MAX - 1 - u32::from(writer.op.0[0]))
}

/// What one record has of threads. Both lists ascend.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Threads {
    /// The newest edit on each that it leads to.
    newest: Vec<(u32, Ref)>,
    /// The edit before it, on each of its own that has one.
    earlier: Vec<(Thread, Ref)>,
}

fn value_of<K: Ord + Copy>(pairs: &[(K, Ref)], key: K) -> Option<Ref> {
    pairs.binary_search_by_key(&key, |it| it.0).ok().map(|at| pairs[at].1)
}

impl Threads {
    /// Gives the edit that was the newest.
    fn push(&mut self, number: u32, edit: Ref) -> Option<Ref> {
        match self.newest.binary_search_by_key(&number, |it| it.0) {
            Ok(at) => return Some(core::mem::replace(&mut self.newest[at].1, edit)),
            Err(at) => self.newest.insert(at, (number, edit)),
        }
        None
    }
}

/// Adds the edits on a thread that came after `first`, and those after it that they settle.
pub fn follow(
    records: &mut impl Lookup,
    thread: Thread,
    first: Ref,
    found: &mut BTreeSet<Ref>,
) -> Result<()> {
    let mut next = records.record(thread.0)?.threads.as_ref().and_then(|it| value_of(&it.newest, thread.1));
    while let Some(edit) = next.filter(|&it| it > first) {
        let record = records.record(edit)?;
        found.extend(record.shape.settles.iter().copied().filter(|&it| it > first).chain([edit]));
        next = record.threads.as_ref().and_then(|it| value_of(&it.earlier, thread));
    }
    Ok(())
}

impl Record {
    /// Whether it has lines that others wrote.
    pub fn borrows(&self, own: Ref) -> bool {
        !self.header.credits.is_empty() || self.shape.pieces.iter().any(|it| it.1.edit != own)
    }
}

impl Work<'_> {
    /// Puts a new edit of the content on its threads, and on those of the edits that it settles.
    pub(super) fn thread(&mut self, edit: Ref) -> Result<()> {
        let record = self.load(edit)?;
        if record.shape.settles.is_empty() && !record.borrows(edit) {
            return Ok(());
        }
        let mut threads = BTreeSet::new();
        for &each in [&edit].into_iter().chain(&record.shape.settles) {
            if !self.add_threads(each, &mut threads)? {
                threads = [WIDE].into();
                break;
            }
        }
        drop(record);
        let mut earlier = Vec::new();
        for thread @ (writer, number) in threads {
            let before = self.change(writer)?.threads.get_or_insert_default().push(number, edit);
            earlier.extend(before.map(|before| (thread, before)));
        }
        if !earlier.is_empty() {
            self.change(edit)?.threads.get_or_insert_default().earlier = earlier;
        }
        Ok(())
    }

    /// Adds those of the lines that an edit removes, adds or has beside it. Says whether they are few.
    fn add_threads(&mut self, edit: Ref, threads: &mut BTreeSet<Thread>) -> Result<bool> {
        let (shape, mut runs) = (&self.load(edit)?.shape, Vec::new());
        if shape.hunks.len().max(shape.spends.len()).max(shape.pieces.len()) > MOST_THREADS {
            return Ok(false);
        }
        for &gaps in &shape.spends {
            self.load(gaps.edit)?.shape.lay_out(gaps, &mut runs);
        }
        let beside = shape.hunks.iter().flat_map(|hunk| [hunk.before, hunk.after]).flatten();
        let beside = beside.map(|line| Span { edit: line.origin.0, start: line.origin.1, count: 1 });
        let spent = runs.iter().filter(|run| run.has_lines()).map(|run| run.lines());
        for Span { edit: origin, start, count } in
            spent.chain(beside).chain(shape.pieces.iter().map(|it| it.1))
        {
            for (credit, lines) in self.load(origin)?.header.writers(start..start + count) {
                let own = lines.clone().step_by(LINES_PER_THREAD as usize).take(MOST_THREADS + 1);
                match credit {
                    Some(credit) => _ = threads.insert(thread_of_credited(credit.lines.edit)),
                    None => threads.extend(own.chain([lines.end - 1]).map(|it| thread_of_own(origin, it))),
                }
                if threads.len() > MOST_THREADS {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
