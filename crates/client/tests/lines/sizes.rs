//! What could be landed can be read, decided and undone.

use ogv_client::{Choice, Remedy, Wish};

use crate::story::*;
use crate::world::write;

fn row(number: usize) -> String {
    format!("{number:08} is a row of the table, and some words to fill it up")
}

#[test]
fn text_keeps_its_writers_and_merges_past_the_size_of_one_operation() {
    run(async |world| {
        let f = world.file("f", numbered(66_000, row)).await;
        let more = numbered(160_000, |number| row(number + 66_000));
        world.land('A', [write(&f, world.text("f").await + &more)]).await;
        assert!(!world.land('B', [splice(&f, 5..6, "b")]).await.held);
        let count = async |name| world.writers("f").await.iter().filter(|it| **it == name).count();
        assert_eq!([count("admin").await, count("A").await, count("B").await], [65_999, 160_000, 1]);

        let deleted = world.land('C', [to(&world.read("f").await, Wish::Delete)]).await;
        world.undo(deleted.op).await;
        world.undo_author("A").await.unwrap();
        assert_eq!(world.read("f").await.total_lines, 66_000);
    })
}

#[test]
fn a_change_to_every_third_row_leaves_the_others_alone_and_can_be_undone() {
    run(async |world| {
        let f = world.file("f", numbered(200_000, |number| number.to_string())).await;
        let changed =
            numbered(200_000, |number| format!("{number}{}", if number % 3 == 0 { "x" } else { "" }));
        let landed = world.land('A', [write(&f, changed)]).await;
        assert_eq!(world.writers("f").await.iter().filter(|it| **it == "A").count(), 66_667);
        world.undo(landed.op).await;
        assert!(world.read("f").await.lines.text == f.lines.text);
        assert!(world.writers("f").await.iter().all(|it| *it == "admin"));
    })
}

#[test]
fn a_reformat_of_lines_from_many_operations_can_be_undone() {
    run(async |world| {
        let paths = Vec::from_iter((0..16).map(|number| number.to_string()));
        world.land('A', Vec::from_iter(paths.iter().map(|path| crate::world::create(path, "")))).await;
        for path in &paths {
            let (b, mut view, mut parcels) = (world.by('B'), world.read(path).await, Vec::new());
            for line in 0..1100 {
                let plan = b.plan(vec![splice(&view, line..line, &format!("line{line}"))]).await.unwrap();
                let parcel = b.sign(plan, "").unwrap();
                view = parcel.applied_to(&view).unwrap().into();
                parcels.extend(parcel.sealed.submissions().into_iter().flatten());
            }
            b.submit(parcels).await.unwrap();
        }
        let (before, views) = (world.tree().await, world.files(&world.admin).await);
        let upper =
            Vec::from_iter(views.iter().map(|view| write(view, view.lines.text.to_ascii_uppercase())));
        world.undo(world.land('C', upper).await.op).await;
        assert!(world.tree().await == before);
    })
}

#[test]
fn one_of_thousands_of_conflicts_in_a_file_can_be_decided() {
    run(async |world| {
        let f = world.file("f", numbered(6000, |number| number.to_string())).await;
        for who in ['A', 'B'] {
            let mut ops = Vec::new();
            for at in (0..6000).step_by(2) {
                let mut draft = ogv_edit::Draft::new();
                draft.splice(&f, at..at + 1, format!("{who}{at}\n")).unwrap();
                ops.extend(world.by(who).seal(draft, "").unwrap().submissions().into_iter().flatten());
            }
            world.by(who).submit(ops).await.unwrap();
            world.now().await;
        }
        let page = world.admin.conflict_page(&Default::default(), None, 3).await.unwrap();
        for (conflict, choice) in page.conflicts.iter().zip([keep("A"), keep("B"), Choice::All]) {
            assert!(!world.admin.choose(&conflict.seen, choice, "").await.unwrap().held);
        }
        assert_eq!(world.read("f").await.open_conflicts, 2997);
    })
}

#[test]
fn the_lines_of_hundreds_of_appenders_are_all_kept_once() {
    for is_bot in [true, false] {
        run(async |world| {
            let [f] = world.start_with([("f", "log")]).await;
            for number in 0..300 {
                world.land('A', [splice(&f, 1..1, &number.to_string())]).await;
            }
            if is_bot {
                world.resolve('D', Remedy::All).await;
            } else {
                world.decide('D', Choice::All).await;
            }
            let text = world.text("f").await;
            assert_eq!(
                (text.lines().count(), std::collections::BTreeSet::from_iter(text.lines()).len()),
                (301, 301)
            );
            assert!(world.open().await.is_empty() && !world.writers("f").await.contains(&"D"));
        })
    }
}

#[test]
fn a_side_that_fits_in_no_answer_is_kept_in_place_of_all_the_parts_of_its_rival() {
    run(async |world| {
        let [f] = world.start_with([("f", "old")]).await;
        let text = |letter: &str, lines| numbered(lines, |number| format!("{letter}{number:0998}"));
        assert!(!world.land('A', [write(&f, text("a", 14_000))]).await.held);
        assert!(world.land('B', [write(&f, text("b", 44_000))]).await.held);
        let landed = world.decide('D', keep("B")).await;
        assert!(world.text("f").await == text("b", 44_000) && landed.dropped.is_empty());
        assert!(world.writers("f").await.iter().all(|it| *it == "B"));
    })
}

#[test]
fn a_conflicts_report_does_not_grow_with_its_contenders_times_later_edits() {
    run(async |world| {
        let [f] = world.start_with([("f", "log")]).await;
        for number in 0..200 {
            world.land('A', [splice(&f, 1..1, &number.to_string())]).await;
        }
        for line in 2..302 {
            world.land('B', [splice(&world.read("f").await, line..line, "later")]).await;
        }
        let conflict = world.only_conflict().await;
        let named = Vec::from_iter(conflict.contenders.iter().map(|each| each.sides[0].rewritten_by.len()));
        assert!(named[0] == 300 && !named.contains(&0) && named.iter().sum::<usize>() < 21_000);
    })
}
