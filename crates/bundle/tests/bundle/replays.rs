use ogv_bundle::{Part, replay};
use ogv_core::*;
use ogv_reduce::Repository;

use crate::{History, create, key};

pub fn replayed(history: &History, part: Part) -> Result<Sums> {
    replay(&history.genesis, history.packs().into_iter().map(Ok), part)
}

/// Checks that the whole replay fails with `code`, and that a split one does not miss the fault.
#[track_caller]
pub fn assert_refused(history: &History, code: Code) {
    assert_eq!(replayed(history, Part::WHOLE).unwrap_err().code, code);
    let parts = "1/3".parse::<Part>().unwrap().siblings();
    assert!(parts.filter_map(|part| replayed(history, part).err()).any(|error| error.code == code));
}

#[test]
fn a_replay_equals_incremental_reduction_with_repeats_and_in_parts() {
    let (mut history, mut repository) = (History::varied(300), Repository::default());
    [&history.genesis].into_iter().chain(&history.ops).for_each(|op| repository.add(op).unwrap());
    let expected = repository.sums().unwrap().finish();
    assert_ne!(expected.conflicts, Sums::default().finish().conflicts);
    history.ops.extend_from_within(100..200);
    for split in ["1/1", "1/2", "1/7"] {
        let mut sums = Sums::default();
        for part in split.parse::<Part>().unwrap().siblings() {
            sums.merge(&replayed(&history, part).unwrap());
        }
        assert_eq!(sums.finish(), expected, "{split}");
    }
}

#[test]
fn a_missing_parent_is_refused() {
    let mut history = History::varied(10);
    history.ops.remove(0);
    assert_refused(&history, Code::Corrupt);
}

#[test]
fn a_parent_that_comes_after_its_child_is_refused() {
    let mut history = History::varied(10);
    history.ops.swap(0, 1);
    assert_refused(&history, Code::Corrupt);
}

#[test]
fn a_bad_signature_or_path_is_refused() {
    let mut history = History::varied(10);
    history.add_by(history.genesis.id, &key(2), Body::Edits(vec![create("forged")]));
    assert_refused(&history, Code::BadSignature);
    history.ops.pop();
    history.add(Body::Edits(vec![create("../out")]));
    assert_refused(&history, Code::UnsafePath);
}

#[test]
fn grants_are_checked_and_revocations_rewrite_nothing() {
    let agent = |seed| {
        Body::Grant(Grant {
            key: key(seed).public(),
            name: "bot".into(),
            kind: Kind::Agent,
            admin: false,
            vouch: false,
        })
    };
    let mut history = History::new();
    let bot = history.add(agent(2)).op;
    history.add(Body::Revoke(key(2).public()));
    history.add_by(bot, &key(2), Body::Edits(vec![create("kept")]));
    assert_eq!(replayed(&history, Part::WHOLE).unwrap().operations, 4);
    history.add_by(bot, &key(2), agent(3));
    assert_refused(&history, Code::Forbidden);
    history.ops.remove(0);
    assert_refused(&history, Code::UnknownKey);
}
