//! The notes that directory moves leave.

use ogv_core::*;
use ogv_reduce::Obstacle;
use rand::prelude::*;

use crate::authors::*;
use crate::world::sign_at;

fn claim(stamp: u64, edits: impl IntoIterator<Item = Edit>) -> Signed {
    sign_at(Level::FORMAT_3, stamp, Body::Claim(Box::new(Claim::new(Vec::from_iter(edits)))), &[])
}

fn landed(set: &Set, claim: &Signed) -> Set {
    set.and([claim, &step(claim, Step::Publish)])
}

fn adding(stamp: u64, path: &str, passes: &[EditId]) -> Signed {
    let mut edit = create(path, "new\n");
    edit.terms_mut().passes = passes.iter().map(EditId::short_id).collect();
    sign_at(Level::FORMAT_3, stamp, Body::Edits(vec![edit]), &[])
}

fn naming(file: EditId, spends: EditId, entry: Option<(&str, Mode)>) -> Edit {
    let entry = entry.map(|(path, mode)| Entry { path: path.into(), mode });
    let change = Some(Rename { spends, entry, seen: Vec::new(), seen_short: Vec::new() });
    Edit::Name { file, change, settles: Vec::new(), keeps: Vec::new(), terms: Terms::default() }
}

/// A tree with `src/a`, a move of `src` to `lib`, and its note.
fn moving() -> (Set, Signed, EditId) {
    let base = Set::default().and([&adding(0, "src/a", &[])]);
    let moved = claim(5, [base.rename("src/a", Some("lib/a")), Edit::note("src".into(), "lib".into())]);
    let note = nth(&moved, 1);
    (base, moved, note)
}

#[test]
fn a_file_that_missed_a_move_waits_until_the_note_is_deleted() {
    let (base, moved, note) = moving();
    let set = landed(&base, &moved).and([&adding(9, "src/new", &[])]);
    assert_eq!((set.paths(), set.conflicts()), (vec!["lib/a".into()], vec!["path_taken"]));
    let set = landed(&set, &claim(10, [naming(note, note, None)]));
    assert_eq!((set.paths(), set.conflicts()), (vec!["lib/a".into(), "src/new".into()], vec![]));
}

#[test]
fn neither_a_note_nor_a_waiting_file_keeps_anyone_from_the_old_name() {
    let (base, moved, note) = moving();
    let set = landed(&base, &moved).and([&adding(1, "src/new", &[])]);
    assert_eq!(set.and([&adding(9, "src/new", &[note])]).paths(), ["lib/a", "src/new"]);
    assert_eq!(set.and([&adding(9, "src", &[])]).paths(), ["lib/a", "src"]);
    assert_eq!(set.and([&adding(moved.op.stamp, "src/own", &[])]).paths(), ["lib/a", "src/own"]);
}

#[test]
fn a_move_and_a_change_in_its_directory_meet() {
    let (base, moved, _) = moving();
    let change = claim(6, [create("src/new", "new\n")]);
    assert_eq!(base.and([&moved, &change]).verdict(&change).rivals.len(), 1);
    let taken = [(FileId(nth(&change, 0)), Obstacle::PathTaken)].into();
    assert_eq!(landed(&base, &moved).and([&change]).verdict(&change).obstacles, taken);
    assert_eq!(landed(&base, &change).and([&moved]).verdict(&moved).obstacles, taken);
}

#[test]
fn the_conflict_of_a_held_move_does_not_name_its_note() {
    let (base, moved, _) = moving();
    assert_eq!(base.and([&moved, &step(&moved, Step::Void)]).fates(&moved), ["open", "quiet"]);
}

/// Each step compares the two reductions. Some of the edits are malformed.
#[test]
fn both_reductions_agree_on_random_notes() {
    const PATHS: [&str; 6] = ["a", "a/b", "a/b/c", "a/d", "a.b", "e/f"];
    let mut waited = 0;
    for seed in 0..20 {
        let (rng, mut set) = (&mut StdRng::seed_from_u64(seed), Set::default());
        // Each edit with its file and that file's first entry.
        let mut names = Vec::<(EditId, EditId, (&str, Mode))>::new();
        for _ in 0..25 {
            let any =
                (*PATHS.choose(rng).unwrap(), *[Mode::File, Mode::File, Mode::Note].choose(rng).unwrap());
            let earlier = names.choose(rng).copied().filter(|_| rng.gen_bool(0.5));
            let mut edit = match (earlier, any) {
                (Some((spent, file, first)), _) => {
                    naming(file, spent, *[None, Some(any), Some(first)].choose(rng).unwrap())
                }
                (None, (path, Mode::Note)) => Edit::note(path.into(), "z".into()),
                (None, (path, _)) => create(path, "new\n"),
            };
            let notes =
                names.iter().filter(|it| it.2.1 == Mode::Note && edit.entry().is_some() && rng.gen_bool(0.5));
            edit.terms_mut().passes =
                Vec::from_iter(std::collections::BTreeSet::from_iter(notes.map(|it| it.1.short_id())));
            let (stamp, is_claimed) =
                (rng.gen_range(0..12), edit.entry().is_some_and(Entry::is_note) || rng.gen_bool(0.6));
            let signed = match earlier {
                _ if is_claimed => claim(stamp, [edit]),
                None => sign_at(Level::FORMAT_3, stamp, Body::Edits(vec![edit]), &[]),
                Some(_) => {
                    edit.terms_mut().passes.clear();
                    edits(stamp, [edit])
                }
            };
            let end =
                is_claimed.then(|| step(&signed, if rng.gen_bool(0.8) { Step::Publish } else { Step::Void }));
            set = set.and([&signed].into_iter().chain(&end));
            let own = nth(&signed, 0);
            names.push(earlier.map_or((own, own, any), |(_, file, first)| (own, file, first)));
        }
        waited += set.conflicts().iter().filter(|kind| **kind == "path_taken").count();
    }
    assert!(waited > 20, "{waited}");
}
