use ogv_bundle::{Part, Reader, Writer, replay};
use ogv_core::*;
use ogv_reduce::Repository;

use crate::replays::{assert_refused, replayed};
use crate::{History, create, key, rewrite};

fn grant(seed: u8, kind: Kind) -> Grant {
    Grant { key: key(seed).public(), name: format!("key {seed}"), kind, admin: false, vouch: false }
}

fn claim(edits: Vec<Edit>, first: Option<Age>, listed: &[EditId]) -> Body {
    let lists = Listing::covering(listed.iter().copied());
    Body::Claim(Box::new(Claim { first, lists, ..Claim::new(edits) }))
}

fn step(claim: EditId, step: Step) -> Body {
    Body::Step { claim: claim.op, step }
}

impl History {
    /// A new file whose first line is credited to line `line` of `writer`.
    fn crediting(&self, path: &str, writer: EditId, line: u32) -> Body {
        let op = &self.ops.iter().find(|signed| signed.id == writer.op).unwrap().op;
        let lines = Span { edit: writer, start: line, count: 1 };
        let mut edit = create(path);
        edit.terms_mut().credits =
            vec![Credit { first: 0, lines, author: op.author, vouched: None, stamp: op.stamp }];
        Body::Edits(vec![edit])
    }

    /// Format 1, and then every kind that format 2 adds, with claims in every state.
    fn of_every_kind() -> Self {
        let mut history = Self::varied(12);
        history.add(Body::Level(Raise { level: Level::KNOWN, admits_format_1: true }));
        let node = history.add(Body::Grant(grant(2, Kind::Node))).op;
        let limits = Limits { write: Some(vec!["own".into()]), ..Limits::default() };
        let limited = history.add(Body::LimitedGrant(grant(3, Kind::Agent), limits)).op;
        history.add_by(limited, &key(3), Body::Edits(vec![create("own/a")]));
        let endings = [
            &[][..],
            &[Step::Publish],
            &[Step::Renew, Step::Void],
            &[Step::Withdraw],
            &[Step::Publish, Step::Void],
        ];
        for (number, steps) in endings.into_iter().enumerate() {
            let [file, other] =
                ["f", "g"].map(|name| history.add(Body::Edits(vec![create(&format!("{name}{number}"))])));
            let stale = history.add(Body::Edits(vec![rewrite(file, 1)]));
            let hold = Body::Hold(vec![Held { file: FileId(file), track: TrackKind::Content, edit: stale }]);
            history.add_by(node, &key(2), hold);
            let part = history.add(Body::Part(vec![rewrite(other, 2), create(&format!("n{number}"))]));
            let stamp = history.ops.len() as u64;
            let first =
                history.add(claim(vec![rewrite(file, 3)], None, &[part, EditId { index: 1, ..part }]));
            history.add(step(first, Step::Void));
            let again = history.add(claim(Vec::new(), Some(Age { stamp, first: first.op }), &[first, part]));
            steps.iter().for_each(|&each| _ = history.add(step(again, each)));
            history.add_new(history.crediting(&format!("c{number}"), file, 0));
        }
        history
    }

    fn add_new(&mut self, body: Body) {
        let op = Operation::new(self.genesis.id, self.genesis.id, self.ops.len() as u64, body, &[]);
        self.ops.push(op.at_level(Level::KNOWN).sign(&key(1)).unwrap());
    }
}

#[test]
fn a_replay_of_every_kind_equals_incremental_reduction() {
    let (mut history, mut repository) = (History::of_every_kind(), Repository::default());
    [&history.genesis].into_iter().chain(&history.ops).for_each(|op| repository.add(op).unwrap());
    history.ops.extend_from_within(30..70);
    for split in ["1/1", "1/5"] {
        let mut sums = Sums::default();
        split
            .parse::<Part>()
            .unwrap()
            .siblings()
            .for_each(|part| sums.merge(&replayed(&history, part).unwrap()));
        assert_eq!(sums.finish(), repository.sums().unwrap().finish(), "{split}");
    }
}

/// The fixture is never written again. `OGV_WRITE_FIXTURE=PATH` writes the same history as this release would.
#[test]
fn a_stored_bundle_of_every_kind_keeps_its_digests() {
    if let Some(path) = std::env::var_os("OGV_WRITE_FIXTURE") {
        let history = History::of_every_kind();
        let mut bundle = Writer::create(path.as_ref(), &history.genesis).unwrap();
        history.packs().into_iter().for_each(|pack| bundle.add(pack).unwrap());
        bundle.finish().unwrap();
    }
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/level-4.bundle");
    let packs = Reader::open(path.as_ref()).unwrap();
    let genesis = packs.genesis.clone();
    let Digests { frontier, tree, attribution, conflicts, operations } =
        replay(&genesis, packs, Part::WHOLE).unwrap().finish();
    let hashes = [frontier, tree, attribution, conflicts].map(|hash| hash.short());
    assert_eq!(
        (hashes.join(" ").as_str(), operations),
        ("5b7e04dac19a 5962e39bf827 4d458e87df9e a388150be04e", 88)
    );
}

#[test]
fn a_parent_that_a_claims_receipt_once_proved_does_not_stop_a_replay() {
    let mut history = History::at(Level::KNOWN);
    let (own, first) = (history.genesis.id, history.add(claim(vec![create("a")], None, &[])).op);
    let child = |driver| {
        let parents = [ogv_core::as_driven_by(first, driver)];
        Operation::new(own, own, 9, Body::Edits(vec![create("b")]), &parents).sign(&key(1)).unwrap()
    };
    history.ops.push(child(own));
    assert_eq!(replayed(&history, Part::WHOLE).unwrap().finish().operations, history.ops.len() as u64 + 1);
    history.ops.push(child(first));
    assert_refused(&history, Code::Corrupt);
}

#[test]
fn a_false_credit_is_refused() {
    for (index, line) in [(0, 1), (0, 2), (1, 0)] {
        let mut history = History::at(Level::FORMAT_2);
        let writer = history.add(Body::Edits(vec![create("a")]));
        history.add(history.crediting("b", EditId { index, ..writer }, line));
        assert_refused(&history, Code::Forbidden);
    }
}

#[test]
fn what_a_level_or_a_key_does_not_allow_is_refused() {
    let mut history = History::at(Level::FORMAT_2);
    history.add(claim(vec![create("a")], None, &[]));
    assert_refused(&history, Code::UnsupportedVersion);

    let start = || {
        let mut history = History::at(Level::KNOWN);
        let limits = Limits { write: Some(vec!["own".into()]), ..Limits::default() };
        let other = history.add(Body::LimitedGrant(grant(2, Kind::Agent), limits)).op;
        let [claimed, unclaimed] =
            [claim(vec![create("a")], None, &[]), Body::Edits(vec![create("b")])].map(|it| history.add(it));
        (history, other, claimed, unclaimed)
    };
    let (_, _, claimed, unclaimed) = start();
    for (body, code) in [
        (step(claimed, Step::Publish), Code::Forbidden),
        (step(unclaimed, Step::Void), Code::Malformed),
        (claim(Vec::new(), None, &[claimed]), Code::Forbidden),
        (claim(Vec::new(), None, &[unclaimed]), Code::Malformed),
        (Body::Edits(vec![create("elsewhere")]), Code::Forbidden),
    ] {
        let (mut history, other, ..) = start();
        history.add_by(other, &key(2), body);
        assert_refused(&history, code);
    }
}
