//! What each call costs at a cut that is 1, 10 and 100 units old. Work that grows dearer the later it is makes a node later still.
//!
//! A unit is some work of each kind on other files than the call is about. What a file's own history costs is in `busy.rs`.

use ogv_core::api::{ConflictFilter, LogFilter, Removals, Subject};
use ogv_view::{Listing, Tally};

use super::*;
use crate::finding::{contest, decide};
use crate::scene::Scene;

/// A name, how much the call should find, and the call, which says how much it has.
type Call<'a> = (&'static str, usize, Box<dyn Fn() -> usize + 'a>);

/// A file with a conflict at the cut `then`, which has since been decided.
struct Aged {
    scene: Scene,
    file: FileId,
    conflict: ConflictId,
    held: EditId,
    /// It is pending, with a condition on the file's directory at that cut.
    attempt: OpId,
    condition: Basis,
    then: Snapshot,
    now: Snapshot,
}

fn pass_a_unit(scene: &mut Scene, unit: usize) {
    let [edited, contested, decided] =
        ["edited", "contested", "decided"].map(|it| scene.create(&format!("{unit}/{it}")));
    let edit = scene.edit(|draft| draft.splice(&scene.read(edited), 0..1, "new\n").unwrap());
    let [_, attempt] = scene.attempt(edit, None);
    scene.end(&attempt, Step::Publish);
    [contested, decided].into_iter().for_each(|file| contest(scene, file));
    scene.view.materialise(ALL).unwrap();
    decide(scene, decided);
    scene.create(&format!("moved{unit}/left"));
    let [_, moving] = scene.attempt(Edit::note(RepoPath::new(format!("moved{unit}")), "new".into()), None);
    scene.end(&moving, Step::Publish);
    scene.view.materialise(ALL).unwrap();
}

fn aged(units: usize) -> Aged {
    let mut scene = Scene::new();
    let [file, other] = ["own/file", "own/other"].map(|path| scene.create(path));
    contest(&mut scene, file);
    scene.view.materialise(ALL).unwrap();
    let then = scene.view.now().unwrap();
    let wanted = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
    let view = scene.model.read(&Target::File(file), &wanted).unwrap();
    let held = view.source(view.conflicts[0].contenders.iter().find(|it| !it.in_tree).unwrap().source).edit;
    let conflict = decide(&mut scene, file);
    (0..units).for_each(|unit| pass_a_unit(&mut scene, unit));
    let condition = Basis { cut: Cut::clone(&then.cut), paths: vec!["own".into()] };
    let edit = scene.edit(|draft| draft.splice(&scene.read(other), 0..1, "new\n").unwrap());
    let attempt = scene.attempt(edit, Some(condition.clone()))[1].id;
    scene.view.materialise(ALL).unwrap();
    Aged { now: scene.view.now().unwrap(), scene, file, conflict, held, attempt, condition, then }
}

impl Aged {
    fn read(&self, conflicts: WantedConflicts) -> usize {
        let wanted = Wanted { conflicts, ..Wanted::default() };
        let read =
            self.scene.view.read(&Target::Path("own/file".into()), &wanted, Some(&self.then), Effort::Full);
        read.unwrap().unwrap().1.conflicts.len()
    }

    fn list(&self, filter: ConflictFilter) -> usize {
        let (filter, shards) = (ConflictFilter { pending_before: u64::MAX, ..filter }, ShardSet::ALL);
        let listing =
            Listing { filter, shards, after: None, last: None, limit: 2, is_exact: true, is_live: false };
        self.scene.view.conflicts(&listing, &self.then).unwrap().items.len()
    }

    /// What each call takes.
    fn costs(&self) -> Vec<(&'static str, Tally)> {
        let Self { scene: Scene { view, world, .. }, file, conflict, held, attempt, condition, then, now } =
            self;
        let (own, all, author) = (RepoPath::from("own"), ShardSet::ALL, world.genesis.id);
        let (read, writers, authors, texts) = Default::default();
        let removals = Removals { file: *file, held: *held, read, signed: 0, writers, authors, texts };
        let log = LogFilter::default();
        let calls: Vec<Call> = vec![
            ("a read", 0, Box::new(|| self.read(WantedConflicts::None))),
            ("a file's outlines", 1, Box::new(|| self.read(WantedConflicts::Outline))),
            (
                "a conflict's sides",
                1,
                Box::new(|| self.read(WantedConflicts::Deciding { id: *conflict, first: Vec::new() })),
            ),
            ("a file of a checkout", 1, Box::new(|| view.content(*file, then).iter().count())),
            ("a directory", 2, Box::new(|| view.list(&own, true, None, 10, then).unwrap().items.len())),
            (
                "a file's log",
                2,
                Box::new(|| view.history(&Target::File(*file), u64::MAX, 2, then).unwrap().len()),
            ),
            ("the log", 2, Box::new(|| view.search(&log, None, 2, then).unwrap().operations.len().min(2))),
            (
                "removers",
                1,
                Box::new(|| view.removers(&removals, then, Effort::Full).unwrap().iter().count()),
            ),
            (
                "a conflict by its id",
                1,
                Box::new(|| {
                    self.list(ConflictFilter { ids: Some(*conflict..=*conflict), ..Default::default() })
                }),
            ),
            (
                "a directory's conflicts",
                1,
                Box::new(|| self.list(ConflictFilter { scope: own.clone(), ..Default::default() })),
            ),
            (
                "an author's conflicts",
                1,
                Box::new(|| self.list(ConflictFilter { author: Some(author), ..Default::default() })),
            ),
            ("all conflicts", 1, Box::new(|| self.list(ConflictFilter::default()))),
            (
                "a directory's changes",
                1,
                Box::new(|| view.changed(then, &own, None, 10, now).unwrap().items.len()),
            ),
            (
                "a page of all changes",
                1,
                Box::new(|| view.changed(then, &RepoPath::default(), None, 1, now).unwrap().items.len()),
            ),
            (
                "a directory's news",
                1,
                Box::new(|| {
                    view.files_with_news(&Subject::Scope(own.clone()), all, None, [then, now])
                        .unwrap()
                        .len()
                        .min(1)
                }),
            ),
            ("a condition", 0, Box::new(|| view.changed_within(condition, all, now).unwrap().len())),
            (
                "a trial",
                0,
                Box::new(|| {
                    view.trial(*attempt, all, None, now, Effort::Full).unwrap().unwrap().obstacles.len()
                }),
            ),
        ];
        let cost = |(name, expected, call): Call| {
            let (found, tally) = Tally::of(call);
            assert_eq!(found, expected, "{name}");
            (name, tally)
        };
        calls.into_iter().map(cost).collect()
    }
}

/// These are about every file, so each that has been contested or changed since the cut may bear on them.
const OF_ALL_FILES: [&str; 3] = ["an author's conflicts", "all conflicts", "a page of all changes"];

#[test]
fn only_a_call_about_all_files_takes_more_at_an_older_cut_and_no_more_than_in_proportion() {
    let [young, middle, old] = [1, 10, 100].map(|units| aged(units).costs());
    let mut growing = Vec::new();
    for (((name, young), (_, middle)), (_, old)) in young.into_iter().zip(middle).zip(old) {
        println!("{name}: {young:?}, {middle:?}, {old:?}");
        growing.extend((young != old || middle != old).then_some(name));
        assert!(old.links <= 10 * middle.links.max(10), "{name}");
        assert!(old.files <= 10 * middle.files && old.entries <= 10 * middle.entries, "{name}");
    }
    assert_eq!(growing, OF_ALL_FILES);
}
