//! Whose lines should be where. Nearly every line is a word of its own, so one that is lost or doubled shows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use ogv_client::Left;
use ogv_client::report::{Conflict, Contender, Side};
use ogv_core::*;

use crate::undone::{Line, Taking, lines_in, pairs};
use crate::world::World;

/// The one line that a file has many of, which a diff can mistake for each other.
pub const BRACE: &str = "}";

pub type Words = BTreeSet<String>;
pub type Verdict<T = ()> = std::result::Result<T, String>;

#[macro_export]
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err(format!($($message)+));
        }
    };
}

/// A saved operation, as its author meant it.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub op: OpId,
    pub who: usize,
    /// The place of the first state that has it.
    pub step: usize,
    /// Lines that undoing it may take away.
    pub brought: Words,
    /// Lines that its author saw, and chose to be without.
    pub gone: Words,
    /// The lines that it was the first to write.
    pub wrote: Words,
    /// How many of those are braces.
    pub braces: usize,
    /// The lines that it wrote again in another place.
    pub moved: Words,
    /// Each of those, and each that it removed, with each line that was above or below it until then.
    pub stood: BTreeSet<(Line, Line)>,
    /// Each file that it changed, as its author wrote it.
    pub meant: Vec<Vec<String>>,
    /// The lines that left the tree in its step, and those that entered it.
    pub took: Words,
    pub gave: Words,
    /// Of a decision, the lines that it put in a file which is out of the tree.
    pub put_back: Words,
    /// Of a late decision, the lines that had come since its read, and that it only pushed into a conflict.
    pub displaced: Words,
    /// Of a decision, the contenders.
    pub decided: BTreeSet<OpId>,
    /// Of a decision, the lines that it took from lost decisions. Those only carried them for their writers.
    pub carried: Words,
    pub is_undo: bool,
    /// Of a change that landed file by file, its other operations.
    pub apart: BTreeSet<OpId>,
    /// Of an undo, the edits that it holds again.
    pub reopened: BTreeSet<EditId>,
    /// Of an undo, the operations in which it does so.
    pub copies: BTreeSet<OpId>,
    /// Of an undo, the operations that those may stand for.
    pub originals: BTreeSet<OpId>,
    /// Of a decision, the operations that ceased to be held in its step. It may have carried those with a contender.
    pub closed: BTreeSet<OpId>,
    /// The files that left the tree in its step, and whether one has come back.
    pub deleted: Vec<FileId>,
    pub is_restored: bool,
    /// Its step changed whether some file ends in a newline, or whether it has lines.
    pub reends: bool,
    /// It was made from the newest cut.
    pub is_fresh: bool,
    /// Some of it has been out of the tree.
    pub was_held: bool,
}

#[derive(Default)]
pub struct Model {
    /// Who wrote each word. Only equal edits and moves give a word more than one writer, and many write [`BRACE`].
    pub writers: BTreeMap<String, Vec<&'static str>>,
    pub records: Vec<Record>,
    pub takings: Vec<Taking>,
    /// Every path and every line that each file has been seen with.
    pub files: BTreeMap<FileId, (BTreeSet<RepoPath>, Words)>,
    /// Each line with each that has been below it.
    pub orders: BTreeSet<(Line, Line)>,
    /// Those that `orders` has lost, because a decision was to give one of the two its place.
    pub former_orders: BTreeSet<(Line, Line)>,
    /// The pairs of a list that stand together only because an edit is displaced. Once that applies again, no operation
    /// shows that they ever did, and a replica that heard of things in another order has never had them.
    pub met_by_chance: BTreeSet<(Line, Line)>,
    /// `.ogvrules` names every file.
    pub are_lists: bool,
}

/// All that a reader can see at one cut.
#[derive(Clone)]
pub struct State {
    pub token: Token,
    pub files: Vec<Arc<FileView>>,
    pub conflicts: Vec<Conflict>,
    /// The files that are out of the tree and have conflicts. Keeping a line in one brings it back whole.
    pub deleted: Vec<FileView>,
    /// The very lines that held edits would add, and that their files do not have.
    pub offered: BTreeSet<Line>,
    /// Whether the base or the text of some side is shown with one line twice.
    pub is_side_doubled: bool,
}

pub fn words(text: &[u8]) -> Vec<String> {
    String::from_utf8_lossy(text).split_whitespace().map(str::to_owned).collect()
}

/// Every line that a conflict shows.
pub fn shown(conflict: &Conflict) -> Words {
    let sides = conflict.contenders.iter().flat_map(|each| &each.sides);
    sides
        .flat_map(|side| [&side.base, &side.text, &side.now])
        .flatten()
        .flat_map(|text| words(text))
        .collect()
}

pub fn new_lines(contender: &Contender) -> Words {
    let of = |text: &Option<Bytes>| Words::from_iter(words(text.as_deref().unwrap_or_default()));
    contender.sides.iter().flat_map(|side| &of(&side.text) - &of(&side.base)).collect()
}

pub fn removed_by(contender: &Contender) -> Words {
    let of = |text: &Option<Bytes>| Words::from_iter(words(text.as_deref().unwrap_or_default()));
    let all = |text: fn(&Side) -> &Option<Bytes>| {
        Words::from_iter(contender.sides.iter().flat_map(|it| of(text(it))))
    };
    &all(|side| &side.base) - &all(|side| &side.text)
}

/// The lines that its held contenders remove.
pub fn struck(conflict: &Conflict) -> Words {
    conflict.contenders.iter().filter(|each| !each.in_tree).flat_map(removed_by).collect()
}

fn offered(view: &FileView) -> BTreeSet<Line> {
    let of = |lines| BTreeSet::from_iter(lines_in(view, lines));
    let held = view.conflicts.iter().flat_map(|it| &it.contenders).filter(|each| !each.in_tree);
    let sides =
        held.flat_map(|each| if let Proposal::Hunks(sides) = &each.proposal { &sides[..] } else { &[] });
    &sides.flat_map(|side| &of(&side.lines) - &of(&side.base)).collect() - &of(&view.lines)
}

impl State {
    pub async fn read(world: &World) -> Self {
        let token = world.now().await;
        let reader = world.admin.at(token.clone());
        let open: Vec<_> = reader.open_conflicts(Default::default()).try_collect().await.unwrap();
        let deleted = open.iter().flat_map(|it| &it.files).filter(|view| !view.in_tree);
        let reads = Vec::from_iter(deleted.map(|view| (api::Target::File(view.file), Wanted::default())));
        let deleted = reader.read_all(reads).await.unwrap();
        let sided = || Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
        let contested = BTreeSet::from_iter(open.iter().flat_map(|it| &it.files).map(|view| view.file));
        let reads = contested.into_iter().map(|file| (api::Target::File(file), sided())).collect();
        let contested = reader.read_all(reads).await.unwrap();
        let offered = contested.iter().flat_map(offered).collect();
        let conflicts = world.conflicts(&reader).await;
        let shown = conflicts.iter().flat_map(|it| &it.contenders).flat_map(|it| &it.sides);
        let shown = Vec::from_iter(shown.flat_map(|it| [&it.base, &it.text]).flatten());
        let is_side_doubled = contested.iter().any(|view| {
            let all = view.conflicts.iter().flat_map(|it| &it.contenders);
            let sides =
                all.flat_map(|it| if let Proposal::Hunks(sides) = &it.proposal { &sides[..] } else { &[] });
            let texts = sides.flat_map(|it| [&it.base, &it.lines]).filter(|it| shown.contains(&&it.text));
            texts.map(|it| lines_in(view, it)).any(|lines| BTreeSet::from_iter(&lines).len() < lines.len())
        });
        let mut files = world.files(&reader).await;
        files.retain(|view| view.last_entry.path != ".ogvrules".into());
        Self { token, offered, is_side_doubled, files, conflicts, deleted }
    }

    /// As it is once the last lines of some files have been ended, each like the line above it. An only line
    /// ends like the `new` lines that are written with it.
    pub fn with_newlines(&self, files: &BTreeSet<FileId>, new: &str) -> Self {
        let mut state = self.clone();
        for view in state.files.iter_mut().filter(|view| files.contains(&view.file)) {
            let text = &mut Arc::make_mut(view).lines.text;
            if !text.ends_with(b"\n") {
                let is_crlf = Vec::from_iter(split_lines(text))
                    .iter()
                    .rev()
                    .nth(1)
                    .map_or(new == "\r\n", |it| it.ends_with(b"\r\n"));
                *text = [&text[..], if is_crlf { &b"\r\n"[..] } else { b"\n" }].concat().into();
            }
        }
        state
    }

    pub fn in_tree(&self) -> Words {
        self.files.iter().flat_map(|view| words(&view.lines.text)).collect()
    }

    /// Whether each file that has lines ends in a newline. A link has none to have.
    pub fn ends(&self) -> BTreeMap<FileId, bool> {
        let files = self.files.iter().filter(|it| it.total_lines > 0 && it.last_entry.mode != Mode::Symlink);
        files.map(|view| (view.file, view.lines.text.ends_with(b"\n"))).collect()
    }

    pub fn held(&self) -> impl Iterator<Item = &Contender> {
        self.conflicts.iter().flat_map(|it| &it.contenders).filter(|each| !each.in_tree)
    }

    /// The lines that a held undo puts back in a file which it then deletes. They are for whoever restores that.
    pub fn deleted_by(&self, held: &Contender) -> Words {
        let deletes = held.does.as_ref().is_some_and(|it| it.contains("deleted"));
        let empties = |side: &&Side| {
            let files = self.files.iter().map(|it| &**it).chain(&self.deleted);
            let mut files = files.filter(|it| it.last_entry.path == side.path);
            side.text.as_deref() == Some(b"") && files.any(|it| (side.start, side.end) == (0, it.total_lines))
        };
        let paths = Vec::from_iter(held.sides.iter().filter(empties).map(|side| &side.path));
        let sides = held.sides.iter().filter(|side| deletes && paths.contains(&&side.path));
        sides.flat_map(|side| words(side.text.as_deref().unwrap_or_default())).collect()
    }

    /// The paths that two files want, or that one wants as a directory.
    pub fn contested_paths(&self) -> BTreeSet<RepoPath> {
        let over_paths = self.conflicts.iter().filter(|it| it.kind == ConflictKind::PathTaken);
        let of_sides = |it: &Conflict| {
            Vec::from_iter(it.contenders.iter().flat_map(|each| &each.sides).map(|side| side.path.clone()))
        };
        over_paths.flat_map(|it| [of_sides(it), it.paths.clone(), vec![it.path.clone()]].concat()).collect()
    }

    /// Each file's name and bytes, and who wrote each line.
    pub fn tree(&self, except: &BTreeSet<RepoPath>) -> Vec<(&Entry, &Bytes, Vec<OpId>)> {
        let writers = |view: &FileView| view.authors(&view.lines).map(|it| it.edit.op).collect();
        self.files
            .iter()
            .filter(|view| !except.contains(&view.last_entry.path))
            .map(|view| (&view.last_entry, &view.lines.text, writers(view)))
            .collect()
    }

    /// The lines that a step has brought back into the tree, and that go again if it is undone: those of a deleted
    /// file, and any that were not held. What was held must then be held again.
    pub fn returned(&self, after: &State) -> Words {
        let deleted = Words::from_iter(self.deleted.iter().flat_map(|view| words(&view.lines.text)));
        &(&after.in_tree() - &self.in_tree()) - &(&self.held().flat_map(new_lines).collect() - &deleted)
    }

    /// In the tree, or on a side of an open conflict.
    pub fn reachable(&self) -> Words {
        let sides = self.conflicts.iter().flat_map(|it| &it.contenders).flat_map(|each| &each.sides);
        let edited = self
            .conflicts
            .iter()
            .filter(|it| it.kind == ConflictKind::DeletedAndEdited)
            .flat_map(|it| &it.text);
        // To keep a drop that was overruled is to put back what its subject replaced.
        let overruled = self.conflicts.iter().filter(|it| matches!(it.kind, ConflictKind::Overruled(_)));
        let reverted =
            overruled.flat_map(|it| &it.contenders).flat_map(|each| &each.sides).flat_map(|side| &side.base);
        sides
            .flat_map(|side| &side.text)
            .chain(edited)
            .chain(reverted)
            .flat_map(|text| words(text))
            .chain(self.in_tree())
            .collect()
    }
}

impl Model {
    /// Notes where lines are, and which edits are held.
    pub fn observe(&mut self, state: &State) {
        let standing =
            BTreeSet::from_iter(state.files.iter().map(|view| &**view).chain(&state.deleted).flat_map(pairs));
        let is_displaced = |it: &&Record| !it.was_held && state.held().any(|held| held.credit.op == it.op);
        for Record { took, .. } in
            self.records.iter().filter(|it| self.are_lists && !it.is_undo).filter(is_displaced)
        {
            let beside =
                standing.difference(&self.orders).filter(|(a, b)| took.contains(&a.0) != took.contains(&b.0));
            self.met_by_chance
                .extend(beside.filter(|(a, b)| !self.orders.contains(&(b.clone(), a.clone()))).cloned());
        }
        // Likewise, only the displaced edit showed where the entries since stood among the lines that have gone with it.
        let (since, tree) = (
            self.records.iter().skip_while(|it| !self.are_lists || !is_displaced(it)).skip(1),
            state.in_tree(),
        );
        let entries =
            Words::from_iter(since.filter(|it| it.gone.is_empty()).flat_map(|it| &it.wrote & &tree));
        let went = |line: &Line| self.records.last().is_some_and(|it| it.took.contains(&line.0));
        let is_parted =
            |(a, b): &(Line, Line)| entries.contains(&a.0) && went(b) || entries.contains(&b.0) && went(a);
        self.former_orders.extend(self.orders.extract_if(.., is_parted));
        self.met_by_chance.retain(|pair| standing.contains(pair));
        self.orders.extend(&standing - &self.met_by_chance);
        let mut note = |file, path: &RepoPath, lines: Vec<String>| {
            let (paths, words) = self.files.entry(file).or_default();
            paths.insert(path.clone());
            words.extend(lines);
        };
        for view in state.files.iter().map(|view| &**view).chain(&state.deleted) {
            note(view.file, &view.last_entry.path, words(&view.lines.text));
        }
        // It is for a decision to give a held line its place.
        let waiting = &state.held().flat_map(new_lines).collect::<Words>() - &state.in_tree();
        // An equal edit may have put the same word in the tree, so such a line is told by its origin.
        let is_equal = |line: &Line| state.offered.contains(line) && self.writers[&line.0].len() > 1;
        let waits = |line: &Line| waiting.contains(&line.0) || is_equal(line);
        self.former_orders.extend(self.orders.extract_if(.., |(a, b)| waits(a) || waits(b)));
        for record in &mut self.records {
            // A decision may put a line back while its file is out of the tree.
            for view in state.deleted.iter().filter(|view| !record.deleted.contains(&view.file)) {
                words(&view.lines.text).iter().for_each(|word| _ = record.took.remove(word));
            }
            record.is_restored |= state.files.iter().any(|view| record.deleted.contains(&view.file));
        }
        for conflict in &state.conflicts {
            for side in conflict.contenders.iter().flat_map(|each| &each.sides) {
                let known = state.files.iter().find(|view| view.last_entry.path == side.path);
                let file =
                    known.filter(|_| side.path != conflict.path).map_or(conflict.file, |view| view.file);
                note(file, &side.path, words(side.text.as_deref().unwrap_or_default()));
            }
            for held in conflict.contenders.iter().filter(|each| !each.in_tree) {
                let own = self.records.iter_mut().filter(|it| it.op == held.credit.op);
                own.for_each(|record| record.was_held |= !record.reopened.contains(&held.edit));
            }
        }
    }

    /// A moved line has a second writer, so [`Model::check`] lets it be there twice. No result may pass that over.
    pub fn check_moved(&self, before: &State, after: &State, left: &[Left]) -> Verdict {
        let count = |state: &State, word: &String| {
            let each =
                state.files.iter().map(|it| words(&it.lines.text).iter().filter(|it| *it == word).count());
            each.max().unwrap_or(0)
        };
        let is_told = left.iter().any(|it| it.reason.contains("twice"));
        for word in self.records.iter().flat_map(|it| &it.moved).filter(|it| self.is_written_once(it)) {
            let is_doubled = count(after, word) > count(before, word).max(1);
            require!(is_told || !is_doubled, "a moved line is doubled in silence: {word}");
        }
        Ok(())
    }

    /// A decision swaps no two lines unless it has `shown` one of them.
    pub fn check_order(&self, before: &State, after: &State, shown: &Words) -> Verdict {
        let were = BTreeSet::from_iter(before.files.iter().flat_map(|view| pairs(view)));
        for (a, b) in after.files.iter().flat_map(|view| pairs(view)) {
            let is_shown = shown.contains(&a.0) || shown.contains(&b.0);
            require!(
                is_shown || !were.contains(&(b.clone(), a.clone())),
                "a decision swapped {} and {}",
                a.0,
                b.0
            );
        }
        Ok(())
    }

    /// The rules that hold at every cut.
    pub fn check(&self, world: &World, state: &State, is_crlf: bool) -> Verdict {
        for view in &state.files {
            let (path, text) = (&view.last_entry.path, String::from_utf8_lossy(&view.lines.text));
            let mut unused = self.writers.clone();
            let origins = view.lines.origins.iter().flat_map(|run| {
                (run.start..run.start + run.count).map(|number| (view.source(run.edit).edit, number))
            });
            let is_doubled = BTreeSet::from_iter(origins).len() < view.total_lines as usize;
            require!(!is_doubled, "a line is there twice: {path} is {text:?}");
            for (line, source) in split_lines(&view.lines.text).zip(view.authors(&view.lines)) {
                let ([word], author) = (&words(line)[..], world.name(source.author)) else {
                    return Err(format!("two lines have run together: {path} is {text:?}"));
                };
                let Some(writers) = unused.get_mut(word) else { return Err(format!("nobody wrote {word}")) };
                require!(!writers.is_empty(), "a line is there twice: {word}, and {path} is {text:?}");
                let Some(at) = writers.iter().position(|writer| *writer == author) else {
                    return Err(format!(
                        "a line has lost its writer: {word} is by {writers:?}, not {author}"
                    ));
                };
                writers.remove(at);
                let is_bare = line.ends_with(b"\n") && !line.ends_with(b"\r\n");
                let has_others = text.contains("\r\n");
                require!(
                    !(is_crlf && is_bare && has_others),
                    "a line has the wrong ending: {path} is {text:?}"
                );
            }
            let is_named = state.conflicts.iter().any(|conflict| conflict.paths.contains(path));
            let is_link = view.last_entry.mode == Mode::Symlink;
            require!(
                !is_link || is_named || !text.contains('\n'),
                "a link is a document: {path} is {text:?}"
            );
        }
        let sides = state.conflicts.iter().flat_map(|it| &it.contenders).flat_map(|it| &it.sides);
        for text in sides.flat_map(|it| [&it.base, &it.text]).flatten().map(|it| words(it)) {
            let count = |word| text.iter().filter(|it| *it == word).count();
            require!(text.iter().all(|it| count(it) <= self.writers[it].len()), "a side has a line twice");
        }
        let reachable = state.reachable();
        match self.writers.keys().find(|word| !reachable.contains(*word) && !self.excuses(word)) {
            Some(word) => Err(format!("a line is lost: {word}, by {:?}", self.writers[word])),
            None => Ok(()),
        }
    }
}
