//! The account's checks can fail: each excuse is given one case that it covers, and a fault just beyond it.

use ogv_client::Left;
use ogv_core::OpId;

use crate::model::{Model, Record, State, Verdict, Words};
use crate::story::{put, run};
use crate::undone::{Taking, pairs};

fn set(words: &str) -> Words {
    words.split_whitespace().map(Into::into).collect()
}

/// Two states of one file.
fn states(before: &str, after: &str) -> [State; 2] {
    let mut states = None;
    run(async |world| {
        let [f] = world.start_with([("f", before)]).await;
        let first = State::read(&world).await;
        world.land('A', [put(&f, after)]).await;
        states = Some([first, State::read(&world).await]);
    });
    states.unwrap()
}

/// Record 0 has replaced `old` by `new`, and 1 has removed `cut`. Record 2 has written `undone`, and 3 has undone that.
/// Record 4 undoes the first, and leaves the file as `after`.
fn judge(after: &str, vary: impl Fn(&mut Model, &State)) -> Verdict {
    let [before, after] = states("a new b", after);
    let record = |(id, (wrote, gone)): (u8, (&str, &str))| Record {
        op: OpId([id; 32]),
        wrote: set(wrote),
        gave: set(wrote),
        gone: set(gone),
        took: set(gone),
        is_undo: id > 2,
        ..Record::default()
    };
    let taking =
        |(own, target)| Taking { own: Some(own), targets: vec![target], is_fresh: true, ..Taking::default() };
    let steps = [("new", "old"), ("", "cut"), ("undone", ""), ("", "undone"), ("", "new")];
    let mut model = Model {
        writers: set("a b old new cut undone").into_iter().map(|word| (word, vec!["A"])).collect(),
        records: (0..).zip(steps).map(record).collect(),
        takings: [(3, 2), (4, 0)].map(taking).into(),
        files: [(before.files[0].file, (["f".into()].into(), set("a b old new")))].into(),
        ..Model::default()
    };
    vary(&mut model, &before);
    model.check_undo(&before, &after)
}

type Variation<'a> = &'a dyn Fn(&mut Model, &State);

#[track_caller]
fn only_these_excuse(after: &str, fault: &str, excuses: &[Variation], others: &[Variation]) {
    assert_eq!(judge("a old b", |_, _| {}), Ok(()));
    for (at, vary) in excuses.iter().enumerate() {
        assert_eq!(judge(after, vary), Ok(()), "excuse {at}");
    }
    for (at, vary) in others.iter().enumerate() {
        assert!(judge(after, vary).is_err_and(|why| why.contains(fault)), "fault {at}");
    }
}

fn remark(reason: &'static str) -> impl Fn(&mut Model, &State) {
    move |model, before| {
        let left = Left { path: "f".into(), line: None, reason: reason.into() };
        model.takings[1].left = model.meant_by(&[left], before);
    }
}

fn late_for(words: &'static str) -> impl Fn(&mut Model, &State) {
    move |model, _| (model.takings[1].is_fresh, model.takings[1].unseen) = (false, set(words))
}

fn held(model: &mut Model, _: &State) {
    (model.takings[1].is_fresh, model.takings[1].is_held) = (false, true);
}

fn moved(word: &'static str) -> impl Fn(&mut Model, &State) {
    move |model, _| {
        model.records[2].moved = set(word);
        model.writers.insert(word.into(), vec!["A", "B"]);
    }
}

fn quoted(word: &'static str, vary: Variation) -> impl Fn(&mut Model, &State) {
    move |model, before| {
        vary(model, before);
        model.takings[1].quoted = set(word);
    }
}

fn undone(record: usize) -> impl Fn(&mut Model, &State) {
    move |model, _| model.takings.insert(0, Taking { targets: vec![record], ..Taking::default() })
}

fn restored(record: usize, lines: &'static str) -> impl Fn(&mut Model, &State) {
    move |model, before| {
        let file = before.files[0].file;
        (model.records[record].deleted, model.records[record].is_restored) = (vec![file], true);
        model.files.entry(file).or_default().1 = set(lines);
    }
}

#[test]
fn a_line_that_an_undo_leaves_is_found() {
    only_these_excuse(
        "a old new b",
        "an undo left new",
        &[
            &held,
            &late_for("new"),
            &quoted("new", &moved("new")),
            &remark("what its decision chose and dropped stays so"),
        ],
        &[
            &late_for("a"),
            &moved("new"),
            &quoted("new", &moved("a")),
            &remark("the file stays, as"),
            &remark("the file has been deleted"),
        ],
    );
}

#[test]
fn a_line_that_an_undo_keeps_out_is_found() {
    only_these_excuse(
        "a b",
        "an undo kept old out",
        &[&held, &late_for("old"), &remark("the file has been deleted"), &|it, _| {
            it.records[1].gone = set("old")
        }],
        &[
            &late_for("a"),
            &moved("old"),
            &remark("it is a regular file"),
            &|it, _| it.records[0].was_held = true,
            &|it, _| it.records[0].is_undo = true,
            &|it, _| it.records[0].decided = [OpId([9; 32])].into(),
        ],
    );
}

#[test]
fn a_removed_line_that_returns_is_found() {
    only_these_excuse(
        "a old b cut",
        "a removed line is back",
        &[
            &undone(1),
            &restored(1, "cut"),
            &|it, _| it.records[1].was_held = true,
            &late_for("cut"),
            &quoted("cut", &moved("cut")),
            &|it, _| it.records[1].displaced = set("cut"),
        ],
        &[
            &undone(2),
            &restored(1, "a"),
            &|it, _| it.records[2].was_held = true,
            &held,
            &late_for("a"),
            &moved("cut"),
            &quoted("cut", &moved("a")),
            &|it, _| it.records[1].displaced = set("a"),
        ],
    );
}

#[test]
fn an_undone_line_that_returns_is_found() {
    only_these_excuse(
        "a old b undone",
        "an undone line is back",
        &[&undone(3), &restored(3, "undone"), &|it, _| it.records[3].was_held = true],
        &[&undone(1), &restored(3, "a"), &held, &late_for("a"), &|it, _| it.records[2].was_held = true],
    );
}

#[test]
fn a_moved_line_that_is_doubled_in_silence_is_found() {
    let [before, after] = states("a b", "a b a");
    let mut model = Model { records: vec![Record::default(); 3], ..Model::default() };
    moved("a")(&mut model, &before);
    let saying = |reason: &str| {
        model.check_moved(&before, &after, &[Left { path: "f".into(), line: Some(2), reason: reason.into() }])
    };
    assert!(saying("it is now in the file twice").is_ok() && saying("line 3 stays").is_err());
}

#[test]
fn swapped_lines_are_found_unless_one_was_shown_or_has_been_moved() {
    let [_, before] = states("a", "a b");
    let mut after = before.clone();
    let lines = &mut std::sync::Arc::make_mut(&mut after.files[0]).lines;
    lines.text = "b\na\n".into();
    lines.origins.reverse();
    let orders = pairs(&before.files[0]).into_iter().collect();
    let mut model = Model { orders, takings: vec![Taking::default()], ..Model::default() };
    assert!(model.check_order(&before, &after, &set("a")).is_ok());
    assert!(model.check_order(&before, &after, &set("c")).is_err());
    assert!(model.check_undo(&before, &after).is_err_and(|why| why.contains("swapped")));
    model.orders.extend(pairs(&after.files[0]));
    assert!(model.check_undo(&before, &after).is_ok());
}
