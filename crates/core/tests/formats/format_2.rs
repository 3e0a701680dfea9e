use ogv_core::*;

use crate::{creating, entry, everything, genesis, key, operation};

pub fn edit(byte: u8, index: u32) -> EditId {
    EditId { op: OpId([byte; 32]), index }
}

pub fn inserting(text: &'static str, manner: Manner) -> Edit {
    let spends = vec![Span { edit: edit(2, 0), start: 1, count: 1 }];
    let hunks = vec![Hunk { spends, lines: vec![Piece::Text(text.into())] }];
    let terms = Terms { manner, after: vec![edit(3, 1)], ..Terms::default() };
    Edit::Content { file: edit(2, 0), hunks, settles: Vec::new(), keeps: Vec::new(), terms }
}

fn signed(body: Body) -> Result<Signed> {
    operation(body).at_level(Level::READ_CLAIMS).sign(&key())
}

fn every_kind() -> Vec<Body> {
    let grant =
        Grant { key: PublicKey([9; 32]), name: "bot".into(), kind: Kind::Agent, admin: false, vouch: false };
    let cut: Cut = [Position { stream: StreamId(5), number: 6 }].into_iter().collect();
    let mut credited = inserting("a\nb\n", Manner::Waits);
    let lines = Span { edit: edit(4, 2), start: 7, count: 1 };
    credited.terms_mut().credits.push(Credit {
        first: 1,
        lines,
        author: OpId([8; 32]),
        vouched: None,
        stamp: 9,
    });
    let change =
        Rename { spends: edit(2, 0), entry: None, seen: Vec::new(), seen_short: vec![edit(3, 1).short_id()] };
    let (settles, keeps, terms) = Default::default();
    let delete = Edit::Name { file: edit(2, 0), change: Some(change), settles, keeps, terms };
    let claim = Claim {
        first: Some(Age { stamp: 3, first: OpId([7; 32]) }),
        driver: Driver::Node,
        lists: Listing::covering([edit(7, 0), edit(7, 1), edit(7, 3)]),
        moves: vec![DirectoryMove { from: "a".into(), to: "b".into() }],
        read: Some(Basis { cut: cut.clone(), paths: vec!["".into()] }),
        ..Claim::new(vec![inserting("c\n", Manner::Loose), delete])
    };
    let limits = Limits {
        write: Some(vec!["docs".into()]),
        expires: Some(400),
        can_grant: true,
        branches_only: false,
    };
    vec![
        Body::Grant(Grant { kind: Kind::Node, ..grant.clone() }),
        Body::Revoke(PublicKey([9; 32])),
        Body::Tag(Tag { name: "v1".into(), cut, frontier: Hash([8; 32]) }),
        Body::Chunk("\0\n\u{ff}".into()),
        Body::Edits(vec![credited]),
        Body::Staged(everything().edits().to_vec()),
        Body::Publish(vec![OpId([7; 32])]),
        Body::Level(Raise { level: Level::CLAIMS, admits_format_1: true }),
        Body::Hold(vec![Held { file: FileId(edit(2, 0)), track: TrackKind::Content, edit: edit(3, 1) }]),
        Body::Part(everything().edits().to_vec()),
        Body::Claim(Box::new(claim)),
        Body::Step { claim: OpId([7; 32]), step: Step::Withdraw },
        Body::LimitedGrant(grant, limits),
    ]
}

/// The short ids of operations, each of which decodes to itself, as do its patches.
pub fn ids_of(ops: impl Iterator<Item = Signed>) -> String {
    let mut ids = Vec::new();
    for op in ops {
        assert_eq!(Signed::decode(op.bytes.clone()).as_ref(), Ok(&op));
        for patch in op.patches().into_values().flat_map(|patch| [patch.names_only(), patch]) {
            let encoded = codec::encode(&patch);
            let head = Patch { edits: Vec::new(), ..patch.clone() };
            assert_eq!(head.with_edits(&patch.encode_edits()).as_ref(), Ok(&patch));
            assert_eq!(codec::decode(&encoded), Ok(patch));
        }
        ids.push(op.id.short());
    }
    ids.join(" ")
}

pub fn assert_every_byte_counts(op: Signed) {
    for at in 0..op.bytes.len() - 64 {
        let mut bytes = op.bytes.to_vec();
        bytes[at] ^= 1;
        assert!(!Signed::decode(bytes.into()).is_ok_and(|other| other.id == op.id), "byte {at} of {op:?}");
    }
}

#[test]
fn every_kind_of_body_keeps_its_id_and_its_patches() {
    assert_eq!(
        ids_of(every_kind().into_iter().map(|body| signed(body).unwrap())),
        "d2a4e69e4dd6 dbf2dc40e2f2 1ea51bce5c09 5445f87aabeb a7a72c394b81 107d7047d11e 2e7dfaa34758 \
         13793ed700a0 c1ac7f4acfb7 1925a4c80c07 908de07f9099 f1d5302a648d dc1a67dd9de2"
    );
}

#[test]
fn a_patch_of_format_1_keeps_the_bytes_that_the_first_release_sends() {
    for op in [creating("a"), everything()] {
        for patch in op.sign(&key()).unwrap().patches().into_values() {
            let Patch { op, author, vouched, stamp, parents, .. } = &patch;
            let encoded = codec::encode(&patch);
            assert!(encoded.starts_with(&codec::encode(&(op, author, vouched, stamp, parents))));
            assert_eq!(codec::decode(&encoded), Ok(patch));
        }
    }
}

#[test]
fn a_patch_has_only_the_parents_that_its_own_file_names() {
    let mut other = inserting("b\n", Manner::Plain);
    let Edit::Content { file, hunks, terms, .. } = &mut other else { unreachable!() };
    (*file, hunks[0].spends[0].edit, terms.after) = (edit(5, 0), edit(6, 0), Vec::new());
    let patches = signed(Body::Edits(vec![inserting("a\n", Manner::Plain), other])).unwrap().patches();
    let parents =
        Vec::from_iter(patches.values().map(|patch| Vec::from_iter(patch.parents.iter().map(|op| op.0[0]))));
    assert_eq!(parents, [[2, 3], [5, 6]]);
}

#[test]
fn the_seed_changes_the_id_and_stands_only_beside_text() {
    let op = creating("a").at_level(Level::FORMAT_2);
    let [one, two] = [1, 2].map(|byte| op.unsigned(Seed([byte; 16])).unwrap());
    assert_ne!(one.id, two.id);
    assert_eq!(op.clone().sign(&key()), op.sign(&key()));

    let bare = signed(Body::Step { claim: OpId([7; 32]), step: Step::Void }).unwrap().bytes;
    let (fields, signature) = bare.split_at(bare.len() - 64);
    let seeded = Signed::decode([fields, &[0; 16], signature].concat().into());
    assert_eq!(seeded.unwrap_err().code, Code::Malformed);
    let seedless = Signed::decode([&one.bytes[..one.bytes.len() - 16], signature].concat().into());
    assert_eq!(seedless.unwrap_err().code, Code::Malformed);
}

#[test]
fn no_byte_before_the_signature_can_change_and_keep_the_id() {
    every_kind().into_iter().map(|body| signed(body).unwrap()).for_each(assert_every_byte_counts);
}

#[test]
fn format_1_takes_nothing_that_it_cannot_say() {
    let op = operation(Body::Edits(vec![inserting("a\n", Manner::Waits)]));
    assert_eq!(op.clone().sign(&key()).unwrap_err().code, Code::UnsupportedVersion);
    let lowered = op.at_level(Level::FORMAT_1).sign(&key()).unwrap();
    assert_eq!((lowered.bytes[0], lowered.op.edits()[0].terms()), (1, &Terms::default()));
    assert!(lowered.op.parents.contains(&edit(3, 1).op), "the deepest edit stays a parent");
}

#[test]
fn manners_and_credits_must_fit_their_edits() {
    let mut replacing = inserting("a\n", Manner::Loose);
    let Edit::Content { hunks, .. } = &mut replacing else { unreachable!() };
    hunks[0].spends[0].count = 2;
    let mut overcredited = inserting("a\n", Manner::Plain);
    let lines = Span { edit: edit(4, 0), start: 0, count: 2 };
    overcredited.terms_mut().credits.push(Credit {
        first: 0,
        lines,
        author: OpId([8; 32]),
        vouched: None,
        stamp: 9,
    });
    for body in [
        Body::Edits(vec![inserting("a\n", Manner::Loose)]),
        Body::Part(vec![inserting("a\n", Manner::Waits)]),
        Body::Part(vec![replacing]),
        Body::Edits(vec![overcredited]),
        Body::Claim(Box::new(Claim::new(Vec::new()))),
    ] {
        assert_eq!(signed(body).unwrap_err().code, Code::Malformed);
    }
}

#[test]
fn a_credit_holds_only_for_the_first_writer_of_the_same_lines() {
    let writer = creating("a").sign(&key()).unwrap();
    let source = |op: &Signed| Source {
        edit: EditId { op: op.id, index: 0 },
        author: op.op.author,
        vouched: None,
        stamp: op.op.stamp,
        receipt: Receipt::default(),
    };
    let crediting = |text: &'static str, credit: Credit| {
        let terms = Terms { credits: vec![credit], ..Terms::default() };
        signed(Body::Edits(vec![Edit::Create {
            entry: entry("b"),
            content: Some(Piece::Text(text.into())),
            terms,
        }]))
        .unwrap()
    };
    let check =
        |op: &Signed, writer: &Signed| Credited::new(&op.op).check(writer).map_err(|error| error.code);
    let both = Credit::new(1, &source(&writer), 0, 2);
    for text in ["w\nx\ny", "w\nx\ny\n", "w\nx\ny\r\nz", "w\nx\r\ny"] {
        assert_eq!(check(&crediting(text, both.clone()), &writer), Ok(()));
    }
    for (text, credit) in [
        ("w\nx\nz", both.clone()),
        ("w\nx \ny", both.clone()),
        ("w\nx\ny", Credit { stamp: 1, ..both.clone() }),
        ("w\nx\ny", Credit { vouched: Some("grace".into()), ..both.clone() }),
        ("w\ny\ny", Credit::new(1, &source(&writer), 1, 2)),
    ] {
        assert_eq!(check(&crediting(text, credit), &writer), Err(Code::Forbidden));
    }
    let carrier = crediting("w\nx\ny", both);
    assert_eq!(check(&crediting("w\n", Credit::new(0, &source(&carrier), 0, 1)), &carrier), Ok(()));
    assert_eq!(
        check(&crediting("x\n", Credit::new(0, &source(&carrier), 1, 1)), &carrier),
        Err(Code::Forbidden)
    );
}

#[test]
fn a_repository_admits_the_kinds_of_its_level() {
    let at = |level| {
        Features::of(&Operation::genesis_at(level, key().public(), "ada", 1, 2).sign(&key()).unwrap())
    };
    let ops = Vec::from_iter(every_kind().into_iter().map(|body| signed(body).unwrap().op));
    let needed = Vec::from_iter(ops.iter().map(|op| op.level().0));
    assert_eq!(needed, [1, 1, 1, 1, 1, 1, 1, 0, 1, 2, 4, 2, 3]);
    for (op, level) in ops.iter().zip(needed).filter(|(_, level)| *level > 0) {
        assert_eq!(at(Level(level)).admits(op), Ok(()));
        assert_eq!(at(Level(level - 1)).admits(op).unwrap_err().code, Code::UnsupportedVersion);
    }

    let mut features = Features::of(&genesis());
    for (stamp, admits_format_1) in [(5, false), (4, true)] {
        let raise = operation(Body::Level(Raise { level: Level(stamp as u8 - 3), admits_format_1 }));
        features.merge(Features::of(&Operation { stamp, ..raise }.sign(&key()).unwrap()));
    }
    assert_eq!(features.level(), Level::CLAIMS);
    assert_eq!(features.admits(&creating("a")).unwrap_err().code, Code::UnsupportedVersion);
}
