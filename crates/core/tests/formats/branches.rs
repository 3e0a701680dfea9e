use std::collections::BTreeSet;

use ogv_core::api::{OpenBranch, Said, Signatory};
use ogv_core::branch::*;
use ogv_core::*;

use crate::format_2::{assert_every_byte_counts, edit, ids_of};
use crate::{entry, key, operation};

fn signed(body: Body) -> Result<Signed> {
    operation(body).at_level(Level::FORMAT_3).sign(&key())
}

fn on_branch(act: Act) -> Result<Signed> {
    signed(Body::Branch(Box::new(Branch { name: "fix/a".into(), number: 3, act })))
}

/// It replaces a line, and deletes a file.
fn work() -> Work {
    let (file, other, seen) =
        (edit(2, 0), edit(4, 0), Cut::from_iter([Position { stream: StreamId(7), number: 8 }]));
    let hunks = vec![Hunk { spends: Vec::new(), lines: vec![Piece::Text("x\n".into())] }];
    let change = Some(Rename { spends: other, entry: None, seen: Vec::new(), seen_short: Vec::new() });
    let row = Row {
        above: Some((file, 0)),
        removes: vec![Span { edit: edit(3, 1), start: 0, count: 2 }],
        below: None,
    };
    Work {
        tag: Some(edit(5, 0).op),
        edits: vec![
            Edit::Content { file, hunks, settles: Vec::new(), keeps: Vec::new(), terms: Terms::default() },
            Edit::Name {
                file: other,
                change,
                settles: Vec::new(),
                keeps: Vec::new(),
                terms: Terms::default(),
            },
        ],
        anchors: vec![
            Anchor { rows: vec![row], seen, ..Anchor::default() },
            Anchor { was: Some(entry("b")), holds: Some(hash_of_origins([(other, 0)])), ..Anchor::default() },
        ],
    }
}

fn merge_of(work: OpId, parts: &[&Signed], listed: &[&Signed]) -> Result<Signed> {
    let (parts, made) =
        (parts.iter().map(|it| it.id).collect(), vec![(FileId(edit(6, 0)), FileId(edit(7, 0)))]);
    let merges = vec![Merge { name: "fix/a".into(), works: vec![work], parts, made }];
    let (merging, read) =
        (Merging { merges, tests: vec![edit(8, 0).op] }, Basis { cut: Cut::default(), paths: Vec::new() });
    signed(Body::Claim(Box::new(Claim::merge(merging, listed.iter().copied(), read))))
}

fn part(path: &str) -> Signed {
    signed(Body::Part(vec![Edit::Create { entry: entry(path), content: None, terms: Terms::default() }]))
        .unwrap()
}

fn every_kind() -> Vec<Signed> {
    let (work, part) = (on_branch(Act::Work(work())).unwrap(), part("c"));
    let (state, keys) = (hash_of_state([work.id]), vec![key().public()]);
    let (paths, tests, replaces) = (vec!["a".into()], vec!["unit".into()], vec![edit(9, 0).op]);
    let grant = Grant { key: keys[0], name: "bot".into(), kind: Kind::Agent, admin: false, vouch: false };
    let all = [
        on_branch(Act::Close(vec![work.id])),
        on_branch(Act::Review(Review { state, approves: true })),
        on_branch(Act::Test(Test {
            name: "unit".into(),
            states: vec![state],
            cut: Cut::default(),
            passed: true,
        })),
        merge_of(work.id, &[&part], &[&part]),
        signed(Body::Protect(Box::new(Protect {
            paths,
            approvals: 2,
            reviewers: keys.clone(),
            tests,
            testers: keys,
            replaces,
        }))),
        signed(Body::LimitedGrant(grant, Limits { branches_only: true, ..Limits::default() })),
        Ok(work),
    ];
    all.into_iter().map(Result::unwrap).collect()
}

#[test]
fn every_kind_keeps_its_id() {
    assert_eq!(
        ids_of(every_kind().into_iter()),
        "078f6c3d6457 75a02aaaed54 ac99dc1a49a2 6fc45bc2229d d7a723e5d66c 2f1f2f8a2c7a 4c6c18ccf8f3"
    );
    every_kind().into_iter().for_each(assert_every_byte_counts);
}

#[test]
fn work_changes_no_file_and_can_be_credited() {
    let work = on_branch(Act::Work(work())).unwrap();
    assert!(work.op.edits().is_empty() && work.patches().is_empty());
    let crediting = |text: &'static str| {
        let (lines, op) = (Span { edit: EditId { op: work.id, index: 0 }, start: 0, count: 1 }, &work.op);
        let credits = vec![Credit { first: 0, lines, author: op.author, vouched: None, stamp: op.stamp }];
        let (content, terms) = (Some(Piece::Text(text.into())), Terms { credits, ..Terms::default() });
        Credited::new(&operation(Body::Part(vec![Edit::Create { entry: entry("a"), content, terms }])))
            .check(&work)
    };
    assert!(crediting("x\n").is_ok() && crediting("y\n").is_err());
}

#[test]
fn work_and_merges_have_one_form() {
    let faults: [fn(&mut Work); 5] = [
        |it| _ = it.anchors.pop(),
        |it| it.anchors[0].rows.clear(),
        |it| it.anchors[0].rows[0].removes[0].count = 0,
        |it| it.anchors[1].holds = None,
        |it| it.edits[0].terms_mut().manner = Manner::Entry,
    ];
    for fault in faults {
        let mut work = work();
        fault(&mut work);
        assert!(on_branch(Act::Work(work)).is_err());
    }
    let (work, [one, other]) = (edit(1, 0).op, ["a", "b"].map(part));
    assert!(
        merge_of(work, &[&one], &[&one, &other]).is_err() && merge_of(work, &[&one, &one], &[&one]).is_err()
    );
    for name in ["", "Main", "a b", "a//b", "-a", "a/..", "é", &"a".repeat(201)] {
        assert!(check_name(name).is_err(), "{name}");
    }
}

/// An agent is named after its sponsors, as in `ada.bot`.
fn signatory(name: &str) -> Signatory {
    let key = |name: &str| PublicKey(Hash::of(name.as_bytes()).0);
    let sponsors = name.rmatch_indices('.').map(|(end, _)| (key(&name[..end]), name[..end].into())).collect();
    let limits = Limits { branches_only: name.ends_with("drafter"), ..Limits::default() };
    Signatory {
        grant: OpId(key(name).0),
        key: key(name),
        name: name.into(),
        admin: false,
        limits,
        is_in_force: name != "gone",
        sponsors,
    }
}

/// Each review is a name after `+`, `-`, or `~` for an approval of another state.
fn needs(rule: &Protect, reviews: &str) -> Vec<Need> {
    let review = |(number, word): (u64, &str)| {
        let what =
            Review { state: Hash([u8::from(word.starts_with('~')); 32]), approves: !word.starts_with('-') };
        Said {
            op: OpId::default(),
            by: signatory(&word[1..]),
            number,
            stamp: 0,
            message: String::new(),
            what,
        }
    };
    let (name, state, works, tag, title, opened, changed, tests) = Default::default();
    let (authors, reviews) =
        (vec![signatory("ada.bot")], (0..).zip(reviews.split_whitespace()).map(review).collect());
    let branch = OpenBranch {
        name,
        state,
        works,
        tag,
        title,
        opened,
        changed,
        authors,
        credited: Vec::new(),
        reviews,
        tests,
    };
    branch.needs([rule], &BTreeSet::from(["src/a".into()]), |_, _| false, |_, _| false)
}

#[test]
fn only_the_last_word_of_someone_who_wrote_none_of_it_counts() {
    let rule = Protect { paths: vec!["src".into()], approvals: 1, ..Protect::default() };
    for enough in ["+bob", "+ada", "+ada.critic", "-bob +bob"] {
        assert_eq!(needs(&rule, enough), [], "{enough}");
    }
    for lacking in [
        "",
        "+ada.bot",
        "+ada.bot.helper",
        "~bob",
        "+gone",
        "+bob.drafter",
        "+bob -bob",
        "-eve +bob",
        "+bob -gone",
        "+bob -ada.bot",
    ] {
        assert_ne!(needs(&rule, lacking), [], "{lacking}");
    }
    assert!(needs(&rule, "~bob")[0].to_string().contains("changed since bob approved"));
    assert_eq!(needs(&Protect { paths: vec!["srcs".into()], ..rule }, "-eve"), []);
}

#[test]
fn a_person_and_their_agents_are_one_voice_unless_the_rule_names_them() {
    let rule = Protect { paths: vec![RepoPath::default()], approvals: 2, ..Protect::default() };
    assert_ne!(needs(&rule, "+bob +bob.one +bob.two"), []);
    assert_eq!(needs(&rule, "+bob.one +eve"), []);
    let named = Protect { reviewers: vec![signatory("bob.one").key, signatory("bob.drafter").key], ..rule };
    assert_eq!(needs(&named, "+bob.one +bob.drafter"), []);
    assert_ne!(needs(&named, "+bob.one +eve"), []);
}

#[test]
fn agents_of_one_name_are_one_only_under_one_person() {
    let [own, renewed, others] =
        ["ada.one", "ada.two", "bob.one"].map(|it| Signatory { name: "bot".into(), ..signatory(it) });
    assert!(renewed.acts_for(&own) && !others.acts_for(&own));
}
