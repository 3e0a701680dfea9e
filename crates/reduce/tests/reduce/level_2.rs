//! Claims. Most of these are the shortest histories in which a simpler rule would break the promise of a whole change.

use ogv_core::Step::{Publish, Void, Withdraw};
use ogv_core::TrackKind::{Content, Name};
use ogv_core::*;
use ogv_reduce::{Obstacle, Verdict};

use crate::authors::*;
use crate::world::sign_at;

/// A claim that writes `new` over the first line of each of these files.
fn claiming(set: &Set, stamp: u64, paths: &str, new: &str) -> Signed {
    set.claim(stamp, paths.split(' ').map(|path| set.write(path, &[0], new)))
}

fn published(set: &Set, claim: &Signed) -> Set {
    set.and([claim, &step(claim, Publish)])
}

fn first_lines(set: &Set) -> [String; 3] {
    ["f", "g", "h"].map(|path| set.shows(path).split(' ').next().unwrap().to_owned())
}

fn gravest(set: &Set, claim: &Signed) -> Option<Obstacle> {
    set.verdict(claim).obstacles.into_values().max()
}

/// Each finds the other, so the younger gives way and the older waits.
#[track_caller]
fn assert_rivals(set: &Set, a: &Signed, b: &Signed) {
    for (own, other) in [(a, b), (b, a)] {
        assert_eq!(set.and([a, b]).verdict(own).rivals, [(other.age().unwrap(), other.id)].into());
    }
}

fn again(stamp: u64, first: &Signed, edits: Vec<Edit>, listed: &[u32]) -> Signed {
    let lists = Listing::covering(listed.iter().map(|&index| nth(first, index)));
    sign_at(
        Level::CLAIMS,
        stamp,
        Body::Claim(Box::new(Claim { first: first.age(), lists, ..Claim::new(edits) })),
        &[],
    )
}

#[test]
fn a_change_is_whole_or_absent_and_one_conflict_names_it_in_every_file() {
    let base = Set::new();
    let claim = claiming(&base, 1, "f g", "new");
    let pending = base.and([&claim]);
    assert_eq!(pending.verdict(&claim), Verdict::default());
    for (steps, lines, conflicts, fate) in [
        (&[][..], ["f0", "g0", "h0"], &["pending_change"][..], "pending"),
        (&[Publish], ["new", "new", "h0"], &[], "applied"),
        (&[Void], ["f0", "g0", "h0"], &["held_change"], "open"),
        (&[Withdraw], ["f0", "g0", "h0"], &[], "withdrawn"),
        (&[Publish, Withdraw], ["f0", "g0", "h0"], &["held_change"], "open"),
    ] {
        let set = pending.and(&Vec::from_iter(steps.iter().map(|&each| step(&claim, each))));
        assert_eq!((first_lines(&set), set.conflicts()), (lines.map(String::from), conflicts.to_vec()));
        assert_eq!(set.fates(&claim)[..2], [fate; 2]);
    }
}

#[test]
fn a_retry_lists_the_good_edits_again_and_replaces_the_stale_one() {
    let base = Set::new();
    let (first, landed) = (claiming(&base, 1, "f g", "new"), edits(2, [base.write("f", &[0], "landed")]));
    let stale = base.and([&first, &landed]);
    assert_eq!(gravest(&stale, &first), Some(Obstacle::Displaces));
    let second =
        again(3, &first, vec![settling(stale.write("f", &[0], "remade"), &[nth(&first, 0)])], &[1, 2, 3]);
    let retrying = stale.and([&second, &step(&first, Void)]);
    assert_eq!(
        (retrying.conflicts(), retrying.verdict(&second)),
        (vec!["pending_change"], Verdict::default())
    );
    let done = retrying.and([&step(&second, Publish)]);
    assert_eq!((first_lines(&done), done.conflicts()), (["remade", "new", "h0"].map(String::from), vec![]));
}

#[test]
fn parts_build_on_each_other_and_show_nowhere_until_a_claim_lists_them() {
    let (base, part) = (Set::new(), |edit| sign_at(Level::CLAIMS, 1, Body::Part(vec![edit]), &[]));
    let created = part(create("big", "one\n"));
    let (file, hunks) = (nth(&created, 0), vec![crate::story::hunk(nth(&created, 0), 1..2, "two\n")]);
    let appended =
        part(Edit::Content { file, hunks, settles: Vec::new(), keeps: Vec::new(), terms: Terms::default() });
    let staged = base.and([&created, &appended]);
    assert_eq!((staged.paths(), staged.conflicts()), (base.paths(), vec![]));
    let lists = Listing::covering([file, nth(&appended, 0)]);
    let claim =
        sign_at(Level::CLAIMS, 2, Body::Claim(Box::new(Claim { lists, ..Claim::new(Vec::new()) })), &[]);
    assert_eq!(staged.and([&claim]).verdict(&claim), Verdict::default());
    assert_eq!(published(&staged, &claim).shows("big"), "one two");
}

#[test]
fn a_loose_insertion_is_tried_like_the_rest_and_is_an_ordinary_edit_once_published() {
    let base = Set::new();
    let [a, b] = [(1, "f"), (2, "g")].map(|(stamp, path)| {
        base.claim(
            stamp,
            [base.write(path, &[0], "new"), with_manner(base.insert("h", 0, path), Manner::Loose)],
        )
    });
    assert_eq!(gravest(&published(&base, &a).and([&b]), &b), Some(Obstacle::Stale));
    assert_eq!(base.and([&a, &b]).verdict(&a).rivals.len(), 1);
    let both = published(&published(&base, &a), &b);
    assert_eq!(
        (first_lines(&both), both.conflicts()),
        (["new", "new", "f"].map(String::from), vec!["content"])
    );
    let keep_both = edits(3, [settling(both.insert("h", 1, "g"), &[nth(&b, 1)])]);
    assert_eq!(both.and([&keep_both]).shows("h"), "f g h0 h1 h2 h3");
}

#[test]
fn a_publish_must_rest_on_the_publish_that_freed_its_path() {
    let firm = published(&Set::new(), &claiming(&Set::new(), 1, "f", "a"));
    let moving = firm.claim(2, [firm.rename("f", Some("p"))]);
    let moved = published(&firm, &moving);
    let reusing = moved.claim(3, [create("f", "c\n"), moved.write("h", &[1], "c")]);
    assert_eq!(gravest(&moved.and([&reusing]), &reusing), None);
    assert_eq!(gravest(&firm.and([&moving, &reusing]), &reusing), Some(Obstacle::PathTaken));
}

#[test]
fn a_publish_must_rest_on_the_void_that_freed_its_line() {
    let base = Set::new();
    let (a, c) = (claiming(&base, 1, "f g", "a"), claiming(&base, 3, "g h", "c"));
    assert_eq!(gravest(&published(&base, &a).and([&c, &step(&a, Void)]), &c), None);
    assert_eq!(gravest(&published(&base, &a).and([&c]), &c), Some(Obstacle::Stale));
}

#[test]
fn a_claim_that_would_apply_only_by_displacing_a_firm_edit_is_stale() {
    let base = Set::new();
    let (older, younger) = (claiming(&base, 1, "f g", "a"), claiming(&base, 2, "g h", "b"));
    assert_eq!(gravest(&published(&base, &younger).and([&older]), &older), Some(Obstacle::Stale));
}

#[test]
fn claims_on_one_line_are_rivals_whichever_is_older_and_claims_on_others_are_not() {
    let base = Set::new();
    let (a, b) = (claiming(&base, 1, "f g", "a"), claiming(&base, 2, "g h", "b"));
    assert_rivals(&base, &a, &b);
    let apart = base.claim(3, ["f", "g"].map(|path| base.write(path, &[2], "c")));
    assert_eq!(base.and([&a, &apart]).verdict(&apart), Verdict::default());
}

#[test]
fn claims_that_give_clashing_paths_are_rivals() {
    let base = Set::new();
    let creating = |stamp, new, path| base.claim(stamp, [create(new, "x\n"), base.write(path, &[0], "x")]);
    assert_rivals(&base, &creating(1, "p", "f"), &creating(2, "p", "g"));
    assert_rivals(&base, &creating(1, "p", "f"), &creating(2, "p/q", "g"));
}

#[test]
fn a_delete_is_a_rival_of_a_change_to_its_file() {
    let base = Set::new();
    let (changing, deleting) = (claiming(&base, 1, "f g", "a"), base.claim(2, [base.rename("f", None)]));
    assert_rivals(&base, &changing, &deleting);
    assert_eq!(gravest(&published(&base, &changing).and([&deleting]), &deleting), Some(Obstacle::Unseen));
    assert_eq!(gravest(&published(&base, &deleting).and([&changing]), &changing), Some(Obstacle::Deleted));
}

#[test]
fn claims_are_rivals_if_the_edits_that_they_need_are() {
    let base = Set::new();
    let ordinary = edits(1, [base.write("f", &[0, 2], "a")]);
    let seeing = base.and([&ordinary]);
    let building = seeing.claim(4, [seeing.write("f", &[2], "d"), seeing.write("h", &[0], "d")]);
    assert_rivals(&seeing, &claiming(&base, 3, "f g", "c"), &building);
}

#[test]
fn a_firm_file_keeps_its_path_against_an_earlier_stamp_and_against_a_directory() {
    let base = Set::new();
    let claim = base.claim(9, [create("p", "firm\n"), base.write("g", &[0], "b")]);
    for path in ["p", "p/q"] {
        let set = published(&base, &claim).and([&edits(1, [create(path, "other\n")])]);
        assert_eq!((set.shows("p").as_str(), set.conflicts()), ("firm", vec!["path_taken"]));
    }
}

#[test]
fn a_claim_makes_the_name_of_each_file_that_it_changes_firm() {
    let created = Set::new().and([&edits(2, [create("p", "b\n")])]);
    let claim = claiming(&created, 3, "p g", "c");
    assert_eq!(published(&created, &claim).and([&edits(1, [create("p", "a\n")])]).shows("p"), "c");
}

#[test]
fn a_held_change_with_a_new_file_can_be_dropped_but_only_by_a_claim() {
    let base = Set::new();
    let claim = base.claim(1, [base.write("f", &[0], "a"), create("p", "a\n")]);
    let (held, [f, p]) =
        (base.and([&claim, &step(&claim, Void)]), [base.read("f").file, FileId(nth(&claim, 1))]);
    let drops = [
        deciding(Content, f, &[nth(&claim, 0)], &[]),
        deciding(Content, p, &[p.0], &[]),
        deciding(Name, p, &[p.0], &[]),
    ];
    let decision = held.claim(2, drops.clone());
    assert_eq!(held.and([&decision]).verdict(&decision), Verdict::default());
    assert_eq!(published(&held, &decision).conflicts(), [""; 0]);

    let unclaimed = edits(2, drops);
    assert_eq!(held.and([&unclaimed]).fates(&unclaimed), ["open"; 3]);
    assert_eq!(held.and([&unclaimed]).fates(&claim)[..2], ["open"; 2]);
}

#[test]
fn two_takes_of_one_change_put_its_line_in_once_and_the_loser_says_what_it_tried_to_settle() {
    let base = Set::new();
    let claim = base.claim(1, [base.insert("f", 0, "a")]);
    let held = base.and([&claim, &step(&claim, Void)]);
    let taking = |stamp, at| held.claim(stamp, [settling(held.insert("f", at, "a"), &[nth(&claim, 0)])]);
    let (first, same, other) = (taking(2, 0), taking(3, 0), taking(4, 2));
    assert_rivals(&held, &first, &other);
    let taken = published(&held, &first);
    assert_eq!(gravest(&taken.and([&other]), &other), Some(Obstacle::Stale));
    assert_eq!(taken.and([&same, &step(&same, Void)]).conflicts(), [""; 0]);

    let view = taken.and([&other, &step(&other, Void)]).read("f");
    let loser = view.conflicts[0].contenders.last().unwrap();
    assert_eq!(
        (loser.cause, view.source(loser.settles[0].0).edit, loser.settles[0].1),
        (Cause::Overruled, nth(&claim, 0), false)
    );
}

#[test]
fn a_voided_drop_is_overruled_by_a_firm_take_and_quiet_beside_a_firm_drop() {
    let base = Set::new();
    let claim = claiming(&base, 1, "f", "a");
    let held = base.and([&claim, &step(&claim, Void)]);
    let dropping =
        |stamp| held.claim(stamp, [deciding(Content, base.read("f").file, &[nth(&claim, 0)], &[])]);
    let (take, loser) =
        (held.claim(2, [settling(held.write("f", &[0], "a"), &[nth(&claim, 0)])]), dropping(3));
    for (winner, fate) in [(take, "open"), (dropping(2), "quiet")] {
        assert_eq!(published(&held, &winner).and([&loser, &step(&loser, Void)]).fates(&loser), [fate]);
    }
}

/// The two are no rivals, so a look would not keep both from being published. That is why a driver that has signed a
/// `Publish` may not try again.
#[test]
fn an_edit_that_is_listed_again_brings_back_the_firm_edits_that_need_it() {
    let base = Set::new();
    let a = claiming(&base, 1, "f", "a");
    let b = published(&base, &a).claim(2, [published(&base, &a).write("f", &[0, 2], "b")]);
    let voided = published(&published(&base, &a), &b).and([&step(&a, Void)]);
    let (d, retry) = (voided.claim(4, [voided.write("f", &[2], "d")]), again(5, &a, Vec::new(), &[0, 1]));
    assert_eq!(voided.and([&d, &retry]).verdict(&retry), Verdict::default());
    assert_eq!(gravest(&published(&voided, &d).and([&retry]), &retry), Some(Obstacle::Stale));
    assert_eq!(published(&published(&voided, &d), &retry).fates(&d)[0], "open");
}

#[test]
fn a_void_that_raced_its_publish_takes_the_change_out_whole_and_names_what_was_built_on_it() {
    let base = Set::new();
    let a = claiming(&base, 1, "f g", "a");
    let b = claiming(&published(&base, &a), 2, "f h", "b");
    let split = published(&published(&base, &a), &b).and([&step(&a, Void)]);
    assert_eq!(first_lines(&split), ["f0", "g0", "b"]);
    assert_eq!((split.fates(&b)[0].as_str(), split.conflicts()), ("open", vec!["held_change"]));
}

#[test]
fn an_unclaimed_delete_can_take_a_firm_changes_file_away_but_is_named() {
    let base = Set::new();
    let set = published(&base, &claiming(&base, 1, "f g", "a")).and([&edits(2, [base.rename("f", None)])]);
    assert_eq!((set.paths(), set.conflicts()), (vec!["g".into(), "h".into()], vec!["deleted_and_edited"]));
}

#[test]
fn an_ordinary_edit_never_displaces_a_firm_one_however_deep_or_early() {
    let base = Set::new();
    let (claim, mut chain) = (claiming(&base, 9_000, "f g", "firm"), base.clone());
    for second in 1..5 {
        chain = chain.and([&edits(1_000 * second, [chain.write("f", &[0], "deep")])]);
    }
    let set = published(&chain, &claim);
    assert_eq!(
        (first_lines(&set), set.conflicts()),
        (["firm", "firm", "h0"].map(String::from), vec!["content"])
    );
}

#[test]
fn an_edit_that_is_built_on_a_barred_one_does_not_pull_it_in() {
    let base = Set::new();
    let claim = claiming(&base, 1, "f g", "a");
    let building = edits(5_000, [published(&base, &claim).write("f", &[0], "b")]);
    let early = base.and([&claim, &building]);
    assert_eq!(
        (first_lines(&early), early.fates(&building)),
        (["f0", "g0", "h0"].map(String::from), vec!["pending".into()])
    );
    assert_eq!(first_lines(&early.and([&step(&claim, Publish)])), ["b", "a", "h0"]);
}

#[test]
fn a_drop_is_overruled_only_once_what_it_keeps_is_in_the_tree() {
    let base = Set::new();
    let claim = claiming(&base, 1, "f", "kept");
    let waiting = edits(2, [with_manner(base.write("f", &[2], "other"), Manner::Waits)]);
    let take = edits(3, [settling(base.write("f", &[2], "other"), &[nth(&waiting, 0)])]);
    let drop = edits(4, [deciding(Content, base.read("f").file, &[nth(&waiting, 0)], &[nth(&claim, 0)])]);
    let pending = base.and([&claim, &waiting, &take, &drop]);
    assert_eq!(
        [pending.fates(&drop), pending.and([&step(&claim, Publish)]).fates(&drop)],
        [["quiet"], ["open"]]
    );
}
