//! A small history with every kind of operation, piece and conflict, for the seeds.

use std::sync::LazyLock;

use ogv_core::branch::*;
use ogv_core::*;

use crate::cluster::{ADMIN, GENESIS, sign};

pub static OPS: LazyLock<Vec<Signed>> = LazyLock::new(history);

/// The file `d/a`, on which two edits contend.
pub fn file() -> FileId {
    FileId(EditId { op: OPS[1].id, index: 0 })
}

fn history() -> Vec<Signed> {
    let mut ops: Vec<Signed> = Vec::new();
    let mut add = |body| {
        ops.push(sign(ops.len() as u64, body, &[]).unwrap());
        EditId { op: ops[ops.len() - 1].id, index: 0 }
    };
    let entry = |path: &str| Entry { path: path.into(), mode: Mode::File };
    let create =
        |path, piece| Edit::Create { entry: entry(path), content: Some(piece), terms: Default::default() };
    let text = |text: &'static str| Piece::Text(text.into());

    let chunks = vec![add(Body::Chunk("\0\x01".into())).op];
    let blob = Piece::Blob(Blob { size: 2, hash: Hash::of(b"\0\x01"), chunks });
    let file = add(Body::Edits(vec![create("d/a", text("oak\nelm\nash")), create("b", blob)]));
    let write = |piece, settles| {
        let hunks = vec![Hunk { spends: vec![Span { edit: file, start: 1, count: 2 }], lines: vec![piece] }];
        Body::Edits(vec![Edit::Content {
            file,
            hunks,
            settles,
            keeps: Vec::new(),
            terms: Default::default(),
        }])
    };
    add(write(text("fir\n"), Vec::new()));
    let held = add(write(text("yew\n"), Vec::new()));
    add(write(Piece::Copy(Span { edit: held, start: 0, count: 1 }), vec![held]));
    let change =
        Some(Rename { spends: file, entry: Some(entry("d/a")), seen: vec![file], seen_short: Vec::new() });
    let rename =
        Edit::Name { file, change, settles: Vec::new(), keeps: vec![file], terms: Default::default() };
    let part = add(Body::Staged(vec![rename, create("d", text("in the way\n"))]));
    add(Body::Publish(vec![part.op]));
    let key = SecretKey::from_seed([2; 32]).public();
    add(Body::Grant(Grant { key, name: "agent".into(), kind: Kind::Agent, admin: false, vouch: false }));
    add(Body::Revoke(key));
    add(Body::Tag(Tag { name: "v1".into(), cut: Cut::default(), frontier: Hash::default() }));
    ops
}

/// The same history in each later format, but for the ids that it names, and each kind that the format adds. No node would
/// admit them all, so they are only for decoders.
pub fn of_later_formats() -> Vec<Signed> {
    let at = |level, body| Operation::new(GENESIS.id, GENESIS.id, 1, body, &[]).at_level(level).sign(&ADMIN);
    let history = || OPS.iter().map(|signed| signed.op.body.clone());
    let two = history().chain(new_in_format_2()).map(|body| at(Level::READ_CLAIMS, body));
    let three = history().chain(new_in_format_3()).chain(of_branches()).map(|body| at(Level::FORMAT_3, body));
    two.chain(three).collect::<Result<_>>().unwrap()
}

fn new_in_format_2() -> Vec<Body> {
    let (claim, file) = (OPS[2].id, file());
    let mut edits = OPS[2].op.edits().to_vec();
    let lines = Span { edit: file.0, start: 0, count: 1 };
    let credits = vec![Credit { first: 0, lines, author: GENESIS.id, vouched: Some("ada".into()), stamp: 1 }];
    *edits[0].terms_mut() = Terms { manner: Manner::Plain, after: vec![file.0], credits, passes: Vec::new() };
    let moves = vec![DirectoryMove { from: "d".into(), to: "e".into() }];
    let (first, read) =
        (Some(Age { stamp: 1, first: claim }), Some(Basis { cut: Cut::default(), paths: vec!["d".into()] }));
    let limits =
        Limits { write: Some(vec!["d".into()]), expires: Some(9), can_grant: true, branches_only: false };
    vec![
        Body::Level(Raise { level: Level::READ_CLAIMS, admits_format_1: true }),
        Body::Hold(vec![Held { file, track: TrackKind::Content, edit: EditId { op: claim, index: 0 } }]),
        Body::Part(edits.clone()),
        Body::Claim(Box::new(Claim {
            first,
            lists: Listing::covering([file.0]),
            moves,
            read,
            ..Claim::new(edits)
        })),
        Body::Step { claim, step: Step::Publish },
        Body::LimitedGrant(OPS[7].op.grant().unwrap().clone(), limits),
    ]
}

fn new_in_format_3() -> Vec<Body> {
    let (change, known, file) = (OPS[2].id, vec![file().0.short_id()], file());
    let inserting = |manner| {
        let spends = vec![Span { edit: file.0, start: 1, count: 1 }];
        let hunks = vec![Hunk { spends, lines: vec![Piece::Text("fir\n".into())] }];
        let terms = Terms { manner, ..Terms::default() };
        Body::Edits(vec![Edit::Content {
            file: file.0,
            hunks,
            settles: Vec::new(),
            keeps: Vec::new(),
            terms,
        }])
    };
    let mut note = Edit::note("d".into(), "e".into());
    note.terms_mut().passes = known.clone();
    let allowance =
        Allowance { merging: None, withdraws: true, pathless: vec![file], deletes: vec![(file, known)] };
    let (cluster, driver, witnesses) = (ClusterId(1), NodeId(0), [NodeId(1), NodeId(2)]);
    let attempt =
        Attempt { change, author: GENESIS.id, withdraws: false, cluster, driver, witnesses, nonce: 1 };
    let (first, lists) =
        (Some(Age { stamp: 1, first: change }), Listing::covering([EditId { op: change, index: 0 }]));
    vec![
        inserting(Manner::Entry),
        inserting(Manner::Yields),
        Body::Claim(Box::new(Claim { driver: Driver::Change(allowance), ..Claim::new(vec![note]) })),
        Body::Claim(Box::new(Claim {
            first,
            driver: Driver::Attempt(attempt),
            lists,
            ..Claim::new(Vec::new())
        })),
        Body::Refuse { attempt: change, seat: driver },
    ]
}

fn of_branches() -> Vec<Body> {
    let (ops, file, state) = (vec![OPS[2].id], file(), Hash::default());
    let hunks = vec![Hunk { spends: Vec::new(), lines: vec![Piece::Text("fir\n".into())] }];
    let edits = vec![Edit::Content {
        file: file.0,
        hunks,
        settles: Vec::new(),
        keeps: Vec::new(),
        terms: Terms::default(),
    }];
    let rows = vec![Row {
        above: Some((file.0, 0)),
        removes: vec![Span { edit: file.0, start: 1, count: 2 }],
        below: None,
    }];
    let acts = [
        Act::Work(Work { tag: Some(OPS[9].id), edits, anchors: vec![Anchor { rows, ..Anchor::default() }] }),
        Act::Close(ops.clone()),
        Act::Review(Review { state, approves: true }),
        Act::Test(Test { name: "unit".into(), states: vec![state], cut: Cut::default(), passed: true }),
    ];
    let merges = vec![Merge {
        name: "fix".into(),
        works: ops.clone(),
        parts: vec![OPS[3].id],
        made: vec![(file, file)],
    }];
    let read = Basis { cut: Cut::default(), paths: vec!["d".into()] };
    let (keys, tests) = (vec![ADMIN.public()], vec!["unit".into()]);
    let rule = Protect {
        paths: read.paths.clone(),
        approvals: 1,
        reviewers: keys.clone(),
        tests,
        testers: keys,
        replaces: ops.clone(),
    };
    let others = [
        Body::Claim(Box::new(Claim::merge(Merging { merges, tests: ops }, [&OPS[3]], read))),
        Body::Protect(Box::new(rule)),
        Body::LimitedGrant(
            OPS[7].op.grant().unwrap().clone(),
            Limits { branches_only: true, ..Limits::default() },
        ),
    ];
    acts.map(|act| Body::Branch(Box::new(Branch { name: "fix".into(), number: 1, act })))
        .into_iter()
        .chain(others)
        .collect()
}
