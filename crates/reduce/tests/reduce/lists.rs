//! The entries of lists, which contend with nothing.

use std::collections::BTreeSet;

use ogv_core::api::Target;
use ogv_core::*;
use ogv_reduce::Repository;
use rand::prelude::*;

use crate::authors::{Set, create, nth, step, with_manner};
use crate::random::seeds;
use crate::story::text;
use crate::world::{sign_at, singly};

pub fn sign(stamp: u64, edit: Edit) -> Signed {
    sign_at(Level::FORMAT_3, stamp, Body::Edits(vec![edit]), &[])
}

/// Puts `lines` in place of some of a view's, as a client does: it names the maker of the gap above.
pub fn splice(view: &FileView, at: std::ops::Range<usize>, lines: Vec<Piece>) -> Edit {
    let gaps = singly(view, &view.gaps);
    let above = at.start.checked_sub(1).map(|gap| gaps[gap].edit);
    let after = [view.source(view.deepest_content).edit].into_iter().chain(above).collect();
    let (hunks, terms) =
        (vec![Hunk { spends: gaps[at.start..=at.end].into(), lines }], Terms { after, ..Terms::default() });
    Edit::Content { file: view.file.0, hunks, settles: Vec::new(), keeps: Vec::new(), terms }
}

fn entry(set: &Set, before: usize, line: &str) -> Edit {
    with_manner(splice(&set.read("f"), before..before, vec![text(&format!("{line}\n"))]), Manner::Entry)
}

#[test]
fn entries_at_one_place_all_apply_in_the_order_of_their_stamps() {
    let base = Set::new();
    let [a, b, c] =
        [(10, "a"), (20, "same"), (30, "same")].map(|(stamp, line)| sign(stamp, entry(&base, 4, line)));
    let all = base.and([&c, &a, &b]);
    assert_eq!((all.shows("f"), all.conflicts()), ("f0 f1 f2 f3 a same same".into(), vec![]));
}

#[test]
fn an_entry_goes_below_those_that_its_author_saw_whatever_the_clocks_say() {
    let mut set = Set::new();
    for (stamp, line) in [(u64::MAX, "a"), (u64::MAX, "b"), (5, "c")] {
        set = set.and([&sign(stamp, entry(&set, set.read("f").total_lines as usize, line))]);
    }
    assert_eq!(set.shows("f"), "f0 f1 f2 f3 a b c");
}

#[test]
fn an_entry_applies_without_its_neighbour_and_keeps_its_place_when_that_comes() {
    let base = Set::new();
    let body = Body::Claim(Box::new(Claim::new(vec![entry(&base, 1, "a\nc")])));
    let claim = sign_at(Level::FORMAT_3, 10, body, &[]);
    let publish = step(&claim, Step::Publish);
    let between = sign(20, entry(&base.and([&claim, &publish]), 2, "b"));
    let pending = base.and([&claim, &between]);
    assert_eq!(pending.shows("f"), "f0 b f1 f2 f3");
    assert_eq!(pending.and([&publish]).shows("f"), "f0 a b c f1 f2 f3");
}

#[test]
fn a_line_with_no_newline_keeps_its_place_and_is_lent_one_while_another_follows() {
    let base = Set::new();
    let unfinished = base.and([&sign(10, splice(&base.read("f"), 0..4, vec![text("a\r\nend")]))]);
    let crossed = unfinished.and([&sign(20, entry(&base, 4, "entry"))]);
    let view = crossed.read("f");
    assert_eq!((&view.lines.text[..], view.lent.len()), (&b"a\r\nend\r\nentry\n"[..], 1));
    let with = |at, lines| crossed.and([&sign(30, splice(&view, at, lines))]).read("f").lines.text;
    assert_eq!(with(3..3, vec![text("z")]), "a\r\nend\r\nentry\nz");
    assert_eq!(with(1..2, vec![]), "a\r\nentry\n");
    assert_eq!(with(2..3, vec![]), "a\r\nend");
}

#[test]
fn an_entry_within_a_contested_stretch_is_in_every_version_of_it() {
    let base = Set::new();
    let [won, lost] = [(10, "won\n"), (20, "lost\n")]
        .map(|(stamp, line)| sign(stamp, splice(&base.read("f"), 1..3, vec![text(line)])));
    let set = base.and([&sign(5, entry(&base, 2, "entry")), &won, &lost]);
    assert_eq!(set.shows("f"), "f0 won entry f3");
    let view = set.read("f");
    let Proposal::Hunks(sides) = &view.conflicts[0].contenders[1].proposal else { panic!("it has hunks") };
    let sides = Vec::from_iter(sides.iter().map(|it| (it.at.clone(), &it.base.text[..], &it.lines.text[..])));
    assert_eq!(sides, [(1..3, &b"f1\nentry\nf2\n"[..], &b"lost\nentry\n"[..])]);
}

#[test]
fn two_who_end_the_last_line_open_no_conflict() {
    let base = Set::default().and([&sign(0, create("f", "head"))]);
    let ending = with_manner(splice(&base.read("f"), 0..1, vec![text("head\n")]), Manner::Yields);
    let [first, second] = [10, 20].map(|stamp| sign(stamp, ending.clone()));
    let added = sign(30, entry(&base.and([&second]), 1, "entry"));
    let all = base.and([&second, &added, &first]);
    assert_eq!(
        (all.shows("f"), all.conflicts(), all.fates(&second)),
        ("head entry".into(), vec![], vec!["quiet".into()])
    );
}

#[test]
fn a_blob_holds_a_racing_entry_until_it_is_replaced() {
    let base = Set::new();
    let blob = Piece::Blob(Blob { size: 9, hash: Hash([1; 32]), chunks: Vec::new() });
    let both =
        base.and([&sign(10, entry(&base, 2, "entry")), &sign(20, splice(&base.read("f"), 0..4, vec![blob]))]);
    assert_eq!((both.read("f").total_lines, both.read("f").lines.blob.is_some()), (1, true));
    assert_eq!((both.fates(&both.log[1]), both.conflicts()), (vec!["open".into()], vec!["content"]));
    assert_eq!(
        both.and([&sign(30, splice(&both.read("f"), 0..1, vec![text("text\n")]))]).shows("f"),
        "text entry"
    );
}

#[test]
fn a_removed_line_is_traced_to_its_place_among_later_entries() {
    let mut set = Set::new();
    let (above, removal) =
        (sign(5, entry(&set, 3, "above")), sign(10, splice(&set.read("f"), 3..4, Vec::new())));
    set = set.and([&above, &removal]);
    set = set.and([&sign(20, entry(&set, 4, "below"))]);
    assert_eq!(set.shows("f"), "f0 f1 f2 above below");
    let mut repository = Repository::default();
    set.log.iter().for_each(|signed| repository.add(signed).unwrap());
    let wanted = Wanted { conflicts: WantedConflicts::Undoing(vec![removal.id]), ..Wanted::default() };
    let trace = repository.read(&Target::Path("f".into()), &wanted).unwrap().trace.unwrap();
    assert_eq!(Vec::from_iter(trace.gone.iter().map(|gone| gone.at)), [4]);
}

/// Three replicas meet now and then, so edits are displaced and come back. Clocks are seconds apart.
#[test]
fn every_entry_applies_as_it_was_meant_and_no_two_lines_ever_change_places() {
    for seed in seeds(150) {
        let (mut rng, first) = (StdRng::seed_from_u64(seed), sign(0, create("f", "a\nb\nc\n")));
        let (file, mut order) = (Target::File(FileId(nth(&first, 0))), BTreeSet::new());
        let mut replicas = [(); 3].map(|()| Repository::default());
        replicas.iter_mut().for_each(|replica| replica.add(&first).unwrap());
        let (mut log, mut states) = (vec![first], Vec::new());
        let mut read = |replica: &Repository, fates| {
            let view = replica.read(&file, &Wanted { fates, ..Wanted::default() }).unwrap();
            let lines = Vec::from_iter(String::from_utf8_lossy(&view.lines.text).lines().map(String::from));
            for (at, above) in lines.iter().enumerate() {
                for below in &lines[at + 1..] {
                    order.insert((above.clone(), below.clone()));
                    assert!(
                        !order.contains(&(below.clone(), above.clone())),
                        "seed {seed}: {above}, {below}"
                    );
                }
            }
            (view, lines)
        };
        for number in 0..30 {
            let [here, there] = [(); 2].map(|()| rng.gen_range(0..3));
            for signed in log.iter().filter(|it| replicas[there].contains(it.id)).collect::<Vec<_>>() {
                replicas[here].add(signed).unwrap();
            }
            let entries = log.iter().filter(|it| it.op.edits()[0].is_entry()).map(|it| it.id);
            let (view, mut meant) = read(&replicas[here], entries.collect());
            assert!(view.fates.iter().all(|(_, fate)| *fate == Fate::Applied), "seed {seed}");
            let start = *[0, meant.len(), rng.gen_range(0..=meant.len())].choose(&mut rng).unwrap();
            let is_entry = rng.gen_bool(0.5);
            let at = start..if is_entry { start } else { meant.len().min(start + rng.gen_range(0..4)) };
            let new =
                Vec::from_iter((0..rng.gen_range(is_entry.into()..3)).map(|line| format!("{number}.{line}")));
            let edit = splice(&view, at.clone(), new.iter().map(|line| text(&format!("{line}\n"))).collect());
            let manner = if is_entry { Manner::Entry } else { Manner::Plain };
            let signed = sign(number * 400 + rng.gen_range(0..6_000), with_manner(edit, manner));
            replicas[here].add(&signed).unwrap();
            meant.splice(at, new);
            assert_eq!(read(&replicas[here], Vec::new()).1, meant, "seed {seed}");
            log.push(signed);
            states.push(read(&replicas[here], log.iter().map(|it| it.id).collect()));
        }
        // Gone lines are traced to the order that they had on any replica. A state in which an edit that stays was
        // displaced cannot count: an entry above that edit's lines then stood below those that it replaces.
        for replica in &mut replicas {
            log.iter().for_each(|signed| replica.add(signed).unwrap());
            let lines = with_gone_lines(replica, &file, &log);
            let (last, _) = read(replica, log.iter().map(|it| it.id).collect());
            let is_displaced = |(edit, fate): &(EditId, Fate)| {
                *fate != Fate::Applied && last.fates.contains(&(*edit, Fate::Applied))
            };
            for (_, then) in states.iter().filter(|(view, _)| !view.fates.iter().any(is_displaced)) {
                let places = then.iter().filter_map(|line| lines.iter().position(|it| it == line));
                assert!(places.is_sorted(), "seed {seed}: {then:?} in {lines:?}");
            }
        }
    }
}

/// The lines of that test's file, with all those that are gone in their places.
fn with_gone_lines(replica: &Repository, file: &Target, log: &[Signed]) -> Vec<String> {
    let conflicts = WantedConflicts::Undoing(log.iter().map(|it| it.id).collect());
    let view = replica.read(file, &Wanted { conflicts, ..Wanted::default() }).unwrap();
    let mut lines = singly(&view, &view.lines.origins);
    for gone in view.trace.as_ref().unwrap().gone.iter().rev() {
        lines.splice(gone.at as usize..gone.at as usize, singly(&view, &[gone.lines]));
    }
    let text = |line: &Span| match log.iter().position(|it| it.id == line.edit.op).unwrap() {
        0 => ["a", "b", "c"][line.start as usize].into(),
        index => format!("{}.{}", index - 1, line.start),
    };
    lines.iter().map(text).collect()
}
