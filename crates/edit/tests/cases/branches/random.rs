//! Random histories of main and three branches, often made on stale copies, and judged by what a user expects.
//!
//! Most lines have a text of their own, so the judge knows each one's writer without asking the code.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::*;
use ogv_edit::branch::{OnClash, Sides};
use ogv_edit::{Draft, Grain};
use rand::prelude::*;

use super::world::{Moment, World, move_directory, tree};
use crate::story::{file, signer};

const BRANCHES: [&str; 3] = ["x", "y", "z"];
const PATHS: [&str; 9] = ["a", "b", "c", "c/d", "c/e", "c/k/x", "m/d", "m/y", "n/z"];

type Texts = BTreeMap<String, usize>;

/// How often each line stands, but for the one that many have written.
fn texts<'a>(all: impl IntoIterator<Item = &'a [u8]>) -> Texts {
    let mut counts = Texts::new();
    for line in all.into_iter().flat_map(split_lines).filter(|line| line[0] != b'}') {
        *counts.entry(String::from_utf8_lossy(line).trim_end().into()).or_default() += 1;
    }
    counts
}

fn texts_of<'a>(views: impl IntoIterator<Item = &'a FileView>) -> Texts {
    texts(views.into_iter().map(|view| &view.lines.text[..]))
}

fn written(edit: &Edit) -> Texts {
    let pieces = edit.pieces().filter(|_| edit.leads_to().is_none());
    texts(pieces.filter_map(|it| if let Piece::Text(text) = it { Some(&text[..]) } else { None }))
}

struct Trial {
    world: World,
    random: StdRng,
    /// Many renames, deletes and odd edits.
    is_wild: bool,
    writers: BTreeMap<String, OpId>,
    /// Lines that an author has removed knowingly.
    given_up: BTreeSet<String>,
    /// The new lines of each branch's works.
    fresh: BTreeMap<OpId, Vec<String>>,
    past: Vec<Moment>,
    /// Working copies, which may not have synced.
    copies: BTreeMap<(&'static str, &'static str), Moment>,
    done: BTreeMap<&'static str, usize>,
}

impl Trial {
    fn chance(&mut self, usual: f64, wild: f64) -> bool {
        self.random.gen_bool(if self.is_wild { wild } else { usual })
    }

    fn any<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).unwrap().clone()
    }

    fn count(&mut self, what: &'static str) {
        *self.done.entry(what).or_default() += 1;
    }

    fn recent(&mut self) -> Moment {
        let back = self.any(&[0, 0, 0, 1, 2, 5]);
        self.past[self.past.len().saturating_sub(1 + back)].clone()
    }

    fn lines(&mut self, author: &str, count: usize) -> Vec<String> {
        let mut line = || {
            let text = format!("line{}", self.writers.len());
            self.writers.insert(text.clone(), signer(author).author);
            if self.chance(0.1, 0.1) { "}".into() } else { text }
        };
        (0..count).map(|_| line()).collect()
    }

    fn entry(&mut self) -> Entry {
        Entry {
            mode: if self.chance(0.1, 0.1) { Mode::Executable } else { Mode::File },
            ..file(self.any(&PATHS))
        }
    }

    /// Also gives the bytes that each rewritten file is meant to have.
    fn draft(&mut self, author: &str, views: &[FileView]) -> (Draft, Vec<(FileId, String)>) {
        let (mut draft, mut meant) = (Draft::new(), Vec::new());
        if self.chance(0.02, 0.1) {
            let [from, to] = self.any(&[["c", "m"], ["m", "c"], ["m", "n"], ["c/k", "n"], ["n", "c/k"]]);
            return (move_directory(views, from, to), meant);
        }
        if views.is_empty() || self.chance(0.08, 0.2) {
            draft.create(self.entry(), self.lines(author, 5).join("\n") + "\n").unwrap();
        }
        let (mut views, count) = (views.to_vec(), self.any(&[1, 1, 2]));
        views.shuffle(&mut self.random);
        for view in views.iter().take(count) {
            if self.chance(0.02, 0.08) {
                self.given_up.extend(texts_of([view]).into_keys());
                draft.delete(view).unwrap();
                continue;
            }
            if self.chance(0.04, 0.15) {
                draft.restore(view, self.entry()).unwrap();
            }
            let mut lines =
                Vec::from_iter(String::from_utf8_lossy(&view.lines.text).lines().map(String::from));
            let (is_list, mut removed) = (view.last_entry.path == "list".into(), Vec::new());
            for _ in 0..self.any(&[1, 1, 2]) {
                let at =
                    if self.chance(0.2, 0.3) { lines.len() } else { self.random.gen_range(0..=lines.len()) };
                let [old, new] =
                    [self.any(if is_list { &[0, 0, 0, 1] } else { &[0, 1, 1, 2] }), self.any(&[0, 1, 1, 2])];
                let new = self.lines(author, new);
                removed.extend(lines.splice(at..lines.len().min(at + old), new));
            }
            let ending = if lines.is_empty() || !is_list && self.chance(0.02, 0.15) { "" } else { "\n" };
            let mut own = Draft::new();
            own.write(view, lines.join("\n") + ending).unwrap();
            // Among equal lines, a diff may take an old line for a new one, which then has another writer on main too.
            let again = own.edits().flat_map(written).filter(|it| texts_of([view]).contains_key(&it.0));
            let credited = own.edits().flat_map(|it| &it.terms().credits).map(|it| it.lines.count as usize);
            if again.map(|it| it.1).sum::<usize>() > credited.sum() {
                self.count("edits skipped");
                continue;
            }
            self.count("edits");
            self.given_up.extend(removed);
            draft.write(view, lines.join("\n") + ending).unwrap();
            meant.push((view.file, lines.join("\n") + ending));
        }
        (draft, meant)
    }

    fn edit_main(&mut self, author: &str) {
        let views = self.world.now.views("");
        let mut draft = Draft::new();
        match views.choose(&mut self.random) {
            // An undo, which brings lines back.
            Some(now) if self.chance(0.15, 0.15) => {
                let ours =
                    self.any(&self.past.clone()).file(now.file).filter(|it| it.in_tree).or(Some(now.clone()));
                self.given_up
                    .extend(texts_of([now]).into_keys().filter(|it| !texts_of(&ours).contains_key(it)));
                draft
                    .take_change(&Sides { base: Some(now.clone()), ours }, Some(now), &OnClash::Ours)
                    .unwrap();
            }
            // Lines are doubled, as a faulty decision may do.
            Some(now) if now.total_lines > 3 && self.chance(0.0, 0.06) => {
                let Span { edit, start, count } = now.copyable(now.lines.origins[0]);
                let lines = Span { edit: now.source(edit).edit, start, count: count.min(3) };
                draft.splice_pieces(now, [(0..0, vec![Piece::Copy(lines)])]).unwrap();
            }
            _ => draft = self.draft(author, &views).0,
        }
        self.world.land(author, draft);
    }

    fn edit_branch(&mut self, author: &'static str, name: &'static str) {
        let copy = self.copies.remove(&(author, name));
        let mut seen = copy.filter(|_| self.chance(0.4, 0.4)).unwrap_or_else(|| self.recent());
        let known = self.writers.clone();
        let (draft, meant) = self.draft(author, &seen.views(name));
        let fresh = draft
            .edits()
            .flat_map(|it| written(it).into_keys())
            .filter(|it| !known.contains_key(it))
            .collect();
        let op = self.world.work(author, name, &mut seen, draft);
        let laid = seen.laid(name);
        assert!(
            laid.files.values().flat_map(|it| &it.stuck).all(|it| it.op != op),
            "an edit does not fit its own view"
        );
        for (file, text) in meant {
            assert_eq!(
                laid.view(file).cloned().or(seen.file(file)).unwrap().lines.text,
                text,
                "an edit does not do what its author meant"
            );
        }
        self.fresh.insert(op, fresh);
        self.copies.insert((author, name), seen);
    }

    fn decide(&mut self, author: &str, name: &'static str) {
        let (mut seen, mut draft) = (self.recent(), Draft::new());
        let laid = seen.laid(name);
        let Some((id, file)) = laid.conflicts().choose(&mut self.random) else { return };
        if file.is_pathless {
            draft.restore(file.view.as_ref().unwrap(), self.entry()).unwrap();
            self.world.work(author, name, &mut seen, draft);
            return self.count("paths decided");
        }
        let (sides, covers) = self.world.sides(name, &file.stuck).expect("a stuck edit has no sides");
        let on_clash = self.any(&[OnClash::Ours, OnClash::Both, OnClash::Refuse(Grain::Lines)]);
        let drops = self.chance(0.15, 0.15);
        if !drops && draft.take_change(&sides, file.view.as_ref(), &on_clash).is_err() {
            return assert_ne!(on_clash, OnClash::Ours);
        }
        draft.settle_work(id, covers.clone());
        self.world.work(author, name, &mut seen, draft);
        let after = seen.laid(name);
        let left = Vec::from_iter(file.stuck.iter().copied().filter(|it| !covers.contains(it)));
        assert_eq!(after.files[&id].stuck, left, "a decision does not close just its edits");
        let [base, ours, theirs] = [&sides.base, &sides.ours, &file.view].map(texts_of);
        let has = texts_of(after.views().filter(|it| it.entry.is_some()));
        for line in ours.keys().chain(theirs.keys()).filter(|line| !has.contains_key(*line)) {
            let may_go = if ours.contains_key(line) { drops } else { on_clash == OnClash::Ours };
            let is_deleted =
                [&sides.ours, &file.view].iter().any(|it| it.as_ref().is_none_or(|it| it.entry.is_none()));
            assert!(base.contains_key(line) || may_go || is_deleted, "a decision loses {line}");
            self.given_up.insert(line.clone());
        }
        self.count("decisions");
    }

    /// On a branch, an undo gives up a work's edits.
    fn undo(&mut self, author: &str, name: &'static str) {
        let (mut seen, mut draft) = (self.recent(), Draft::new());
        let branch = seen.branch(name);
        let Some(work) = branch.works().choose(&mut self.random) else { return };
        for file in branch.files() {
            for each in branch.edits(file).filter(|it| it.id.op == work.id && it.edit.settles().is_empty()) {
                self.given_up.extend(written(each.edit).into_keys());
                draft.settle_work(file, [each.id]);
            }
        }
        self.world.work(author, name, &mut seen, draft);
    }

    /// Merges some states as they were a moment ago, so that later work stays on the branch.
    fn submit(&mut self) {
        let (then, before, mut names) = (self.recent(), self.world.now.clone(), BRANCHES);
        names.shuffle(&mut self.random);
        let state = |name| {
            let works = Vec::from_iter(then.branch(name).works().iter().map(|it| it.id));
            Some((name, before.branch(name).only(&works).filter(|_| !works.is_empty())?))
        };
        let states = Vec::from_iter(names.into_iter().take(self.any(&[1, 1, 2, 3])).filter_map(state));
        if states.is_empty() || !self.world.merge(&states) {
            return;
        }
        self.count(if states.len() > 1 { "batches" } else { "merges" });
        let (now, (name, state)) = (self.world.now.clone(), &states[0]);
        let has = texts_of(&now.views(""));
        for line in texts_of(&before.views("")).keys() {
            assert!(has.contains_key(line) || self.given_up.contains(line), "a merge removes {line}");
        }
        let whole = before.branch(name);
        let (first, later) = whole.works().split_at(state.works().len());
        let mut edits = later.iter().flat_map(|work| work.op.body.written());
        if states.len() == 1
            && !later.is_empty()
            && first.iter().map(|it| it.id).eq(state.works().iter().map(|it| it.id))
            && edits.all(|edit| edit.settles().is_empty())
            && before.laid(name).is_clean()
        {
            assert!(now.laid(name).is_clean(), "later work is stuck by a merge");
            assert_eq!(tree(&now.views(name)), tree(&before.views(name)), "a merge changes its branch");
            self.count("merges under later work");
        }
    }

    fn judge(&self, name: &str) {
        let now = &self.world.now;
        let (branch, laid, main) = (now.branch(name), now.laid(name), texts_of(&now.views("")));
        let views = now.views_with(laid.views());
        for view in laid.views().chain(&views).filter(|view| !view.last_entry.is_note()) {
            let old = texts_of(&now.file(view.file));
            for (line, count) in texts_of([view]) {
                assert!(count <= old.get(&line).copied().unwrap_or(1), "a branch doubles {line}");
            }
            assert_eq!(count_lines(&view.lines.text), view.total_lines, "two lines are joined");
            assert_eq!(view.gaps.iter().map(|run| run.count).sum::<u32>(), view.total_lines + 1);
            for (line, by) in String::from_utf8_lossy(&view.lines.text).lines().zip(view.authors(&view.lines))
            {
                assert!(line == "}" || self.writers[line] == by.author, "{line} has another writer");
            }
        }
        for (index, view) in views.iter().enumerate() {
            let (path, mut others) =
                (&view.last_entry.path, views[..index].iter().map(|it| &it.last_entry.path));
            assert_eq!(others.find(|it| it.clashes_with(path)), None, "{path:?} clashes");
        }
        let mut kept = texts_of(views.iter().chain(laid.views().filter(|view| view.entry.is_some())));
        for line in main.keys() {
            assert!(kept.contains_key(line) || self.given_up.contains(line), "a branch hides {line}");
        }
        let edits = Vec::from_iter(branch.files().flat_map(|file| branch.edits(file)));
        let own = Texts::from_iter(edits.iter().flat_map(|it| written(it.edit)));
        let restored = Texts::from_iter(branch.files().flat_map(|file| texts_of(&now.file(file))));
        for line in texts_of(&views).keys() {
            assert!(
                [&main, &own, &restored].iter().any(|it| it.contains_key(line)),
                "nobody put {line} there"
            );
        }
        let stuck = BTreeSet::from_iter(laid.files.values().flat_map(|it| &it.stuck));
        kept.extend(edits.iter().filter(|it| stuck.contains(&it.id)).flat_map(|it| written(it.edit)));
        for line in branch.works().iter().filter_map(|work| self.fresh.get(&work.id)).flatten() {
            assert!(kept.contains_key(line) || self.given_up.contains(line), "a branch loses {line}");
        }
        let mut other = now.clone();
        other.works.values_mut().for_each(|works| works.reverse());
        assert_eq!(other.laid(name), laid, "the order of arrival matters");
    }

    fn run(seed: u64) -> BTreeMap<&'static str, usize> {
        let (world, writers, given_up, fresh, past, copies, done) = Default::default();
        let random = StdRng::seed_from_u64(seed);
        let mut trial =
            Self { world, random, is_wild: seed % 2 == 1, writers, given_up, fresh, past, copies, done };
        let mut draft = Draft::new();
        for path in ["a", "c/d", "c/k/x", "list"] {
            let count = trial.any(&[4, 12, 24]);
            draft.create(file(path), trial.lines("admin", count).join("\n") + "\n").unwrap();
        }
        assert!(trial.world.land("admin", draft));
        for _ in 0..60 {
            trial.past.push(trial.world.now.clone());
            let (author, name) = (trial.any(&["ada", "bob"]), trial.any(&["x", "x", "x", "y", "y", "z"]));
            match trial.random.gen_range(0..100) {
                0..15 => trial.edit_main(author),
                15..45 => trial.edit_branch(author, name),
                45..78 => trial.decide(author, name),
                78..81 => trial.undo(author, name),
                _ => trial.submit(),
            }
            BRANCHES.iter().for_each(|name| trial.judge(name));
        }
        trial.done
    }
}

#[test]
fn no_history_of_branches_loses_doubles_or_misattributes_a_line() {
    let seeds = std::env::var("OGV_SEEDS").map_or(60, |count| count.parse().unwrap());
    let (mut done, mut failed) = (BTreeMap::<_, usize>::new(), Vec::new());
    for seed in 0..seeds {
        match std::panic::catch_unwind(|| Trial::run(seed)) {
            Ok(counts) => {
                counts.into_iter().for_each(|(what, count)| *done.entry(what).or_default() += count)
            }
            Err(_) => failed.push(seed),
        }
    }
    println!("{done:?}");
    assert_eq!(failed, [0_u64; 0], "these seeds fail");
    let skipped = done.remove("edits skipped").unwrap_or(0);
    assert!(50 * skipped < done["edits"], "too many edits are skipped");
    assert_eq!(done.len(), 6, "some kind of step never happens");
}
