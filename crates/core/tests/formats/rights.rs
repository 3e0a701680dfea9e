use ogv_core::*;

use crate::format_2::{edit, inserting};
use crate::{creating, operation};

fn grant(kind: Kind, admin: bool) -> Grant {
    Grant { key: PublicKey([9; 32]), name: "someone".into(), kind, admin, vouch: false }
}

/// Whether an admin, a person, an agent and a node may sign it.
fn signers(body: Body) -> [bool; 4] {
    let keys = [(Kind::Person, true), (Kind::Person, false), (Kind::Agent, false), (Kind::Node, false)];
    keys.map(|(kind, admin)| {
        let verdict = grant(kind, admin).permits(&operation(body.clone()));
        verdict.inspect_err(|error| assert_eq!(error.code, Code::Forbidden)).is_ok()
    })
}

#[test]
fn each_kind_of_operation_has_its_signers() {
    let held = Held { file: FileId(edit(2, 0)), track: TrackKind::Content, edit: edit(3, 0) };
    let write = inserting("a\n", Manner::Plain);
    let decide = |piece| {
        let hunks = vec![Hunk { spends: write.hunks()[0].spends.clone(), lines: vec![piece] }];
        let (keeps, terms) = Default::default();
        Body::Edits(vec![Edit::Content { file: edit(2, 0), hunks, settles: vec![edit(3, 0)], keeps, terms }])
    };
    let again = Claim {
        first: Some(Age { stamp: 1, first: OpId([7; 32]) }),
        driver: Driver::Node,
        lists: Listing::covering([edit(7, 0)]),
        ..Claim::new(Vec::new())
    };
    for (body, expected) in [
        (Body::Level(Raise { level: Level::FORMAT_2, admits_format_1: true }), [true, false, false, false]),
        (Body::Grant(grant(Kind::Node, false)), [true, false, false, false]),
        (Body::Grant(grant(Kind::Agent, false)), [true, true, false, false]),
        (Body::Hold(vec![held]), [false, false, false, true]),
        (Body::Edits(vec![write.clone()]), [true, true, true, false]),
        (Body::Claim(Box::new(Claim::new(vec![write.clone()]))), [true, true, true, false]),
        (Body::Claim(Box::new(again)), [true; 4]),
        (decide(Piece::Copy(Span { edit: edit(3, 0), start: 0, count: 1 })), [true; 4]),
        (decide(Piece::Text("mine\n".into())), [true, true, true, false]),
    ] {
        assert_eq!(signers(body.clone()), expected, "{body:?}");
    }
}

#[test]
fn only_its_driver_publishes_a_claim() {
    let (author, other) = (OpId([1; 32]), OpId([2; 32]));
    let keys = [
        (grant(Kind::Agent, false), author),
        (grant(Kind::Agent, false), other),
        (grant(Kind::Person, true), other),
        (grant(Kind::Node, false), other),
    ];
    for (driver, step, expected) in [
        (ClaimKind::Author, Step::Publish, [true, false, false, false]),
        (ClaimKind::Node, Step::Publish, [false, false, false, true]),
        (ClaimKind::Author, Step::Withdraw, [true, false, false, false]),
        (ClaimKind::Author, Step::Void, [true, false, true, true]),
        (ClaimKind::Change, Step::Publish, [false; 4]),
        (ClaimKind::Attempt, Step::Publish, [false, false, false, true]),
    ] {
        let claim = Claimant { author, is_claimed: true, driver: Some(driver) };
        assert_eq!(keys.each_ref().map(|(key, id)| key.permits_step(*id, step, &claim).is_ok()), expected);
    }
}

#[test]
fn a_limited_key_stays_within_its_paths_and_time_and_so_do_the_keys_that_it_grants() {
    let agent = grant(Kind::Agent, false);
    let limits = |path: &str, expires| Limits {
        write: Some(vec![path.into()]),
        expires: Some(expires),
        can_grant: true,
        branches_only: false,
    };
    let may = |op| agent.permits_within(&limits("docs", 301), &op).is_ok();
    assert_eq!([creating("docs/a"), creating("docs2/a")].map(may), [true, false]);
    assert!(!may(Operation { stamp: 301, ..creating("docs/a") }));
    let granting = |limits| operation(Body::LimitedGrant(agent.clone(), limits));
    assert_eq!(
        [limits("docs/api", 301), limits("src", 301), limits("docs", 302)].map(granting).map(may),
        [true, false, false]
    );
    assert!(!may(operation(Body::Grant(agent.clone()))));
}
