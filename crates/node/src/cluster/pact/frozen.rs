//! Holds this build to the bytes that other releases send and expect, which are in `pact.txt`.
//!
//! `OGV_UPDATE_PACT=1` adds the samples that the file lacks. It changes no line.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    ClusterId, Code, EditId, Error, FileId, Group, Layout, Level, NodeInfo, Placement, Release, Result,
    SecretKey, ShardSet, StreamId, codec,
};
use ogv_store::Record;
use ogv_store::message::{self as store, Claim, Incarnation, Message, Push, Report, Telling};
use serde::de::DeserializeOwned;

use super::*;
use crate::cluster::ballot::{Ballot, Pledge};
use crate::cluster::{other_release, reply};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/pact.txt");
const TIME: Duration = Duration::new(300, 7);

/// No two fields of a sample are alike, so that fields cannot change places unseen.
#[derive(Default)]
struct Samples(Vec<(String, String)>);

fn op(byte: u8) -> OpId {
    OpId([byte; 32])
}

fn pack(number: u64) -> Position {
    Position { stream: StreamId(0x0102_0304_0506_0700 + number), number: 1000 * number }
}

fn cut() -> Cut {
    Cut::from_iter([pack(1), pack(2)])
}

fn layout(placement: Placement) -> Box<SignedLayout> {
    let node =
        NodeInfo { name: "n".into(), region: "r".into(), address: "a:1".into(), shards: ShardSet::ALL };
    let layout = Layout {
        version: 300,
        cluster: ClusterId(301),
        genesis: "genesis".into(),
        placement,
        nodes: vec![node],
        groups: vec![Group { seats: vec![NodeId(1)], copies: vec![NodeId(2)], retired: true }],
        adopted: vec![(pack(1).stream, 302)],
    };
    Box::new(layout.sign(&SecretKey::from_seed([7; 32])))
}

/// With only this flag set.
fn report(flag: usize) -> Report {
    Report {
        incarnations: vec![Incarnation { generation: 300, random: 301 }],
        confirmed: flag == 0,
        voting: flag == 1,
        is_blank: flag == 2,
        is_new_disk: flag == 3,
        is_founded: flag == 4,
        is_full: flag == 5,
        is_retired: flag == 6,
        is_assured: flag == 7,
        has_stalled: flag == 8,
        is_publishing: flag == 9,
        is_provisional: flag == 10,
        clock: 302,
        heard: 303,
        claims: vec![Claim { stream: pack(1).stream, held: 304, saved: 305 }],
        unsynced: vec![pack(2)],
    }
}

/// Fails unless these are of every variant of their enum.
fn every<T: Serialize + DeserializeOwned, const N: usize>(all: [T; N]) -> [T; N] {
    let tags = BTreeSet::from_iter(all.iter().map(|it| codec::encode(it)[0]));
    let next = [&[tags.len() as u8][..], &[0; 1024]].concat();
    let is_whole = tags.iter().copied().eq(0..tags.len() as u8) && codec::take::<T>(&next).is_err();
    assert!(is_whole, "a variant of {} has no sample", std::any::type_name::<T>());
    all
}

impl Samples {
    /// Samples of one kind are numbered in turn.
    fn add(&mut self, kind: &str, bytes: &[u8]) {
        let number = self.0.iter().filter(|(name, _)| name.starts_with(&format!("{kind}."))).count();
        self.0.push((format!("{kind}.{number}"), hex::encode(bytes)));
    }

    fn answer<T: Serialize + DeserializeOwned>(&mut self, kind: &str, wrap: fn(T) -> Answer, value: T) {
        let bytes = reply(Ok(wrap(value)));
        assert_eq!(reply(codec::decode::<Result<T>>(&bytes).unwrap()), bytes, "{kind}");
        self.add(&format!("answer.{kind}"), &bytes);
    }

    fn of_store<T: Serialize + DeserializeOwned>(&mut self, kind: &str, value: T) {
        let bytes = store::encode(&value);
        assert_eq!(store::encode(&store::decode::<T>(&bytes).unwrap()), bytes, "{kind}");
        self.add(&format!("store.{kind}"), &bytes);
    }

    fn add_calls(&mut self) {
        let ballot = Ballot { number: 301, process: 302 };
        let in_doubt = Some((NodeId(301), TIME));
        for call in every([
            Pact::Store("message".into()),
            Pact::Frontier,
            Pact::Lost(vec![pack(1)]),
            Pact::Reached,
            Pact::Synced(cut()),
            Pact::Condition,
            Pact::Clock,
            Pact::GetLayout,
            Pact::PutLayout(layout(Placement::Global)),
            Pact::Motion(Motion { after: 300, ballot, layout: Some(layout(Placement::Global)) }),
            Pact::Pledge,
            Pact::Publish(Plea { attempt: op(1), cut: cut(), tried_at: 300, has_condition: true, in_doubt }),
            Pact::Stages(vec![op(1)]),
            Pact::Word(op(1)),
            Pact::LastWord(op(1)),
            Pact::Defers { older: op(1), younger: op(2) },
            Pact::Awaited(vec![op(1)]),
            Pact::HasLongSaved(pack(1), TIME),
            Pact::HasStood(pack(1)),
            Pact::Mended(cut()),
            Pact::Applies(cut()),
            Pact::Silences(300, vec![op(1)]),
            Pact::Taking(op(1), TIME),
            Pact::Refusing(vec![op(1)]),
            Pact::Extends,
        ]) {
            let bytes = PeerCall::from(call).encode(NodeId(1), NodeId(300), Release(12));
            let (from, to, call, _) = PeerCall::decode(&bytes, Release(14)).unwrap();
            assert_eq!(call.encode(from, to, Release(14)), bytes);
            self.add("call", &bytes);
        }
    }

    fn add_answers(&mut self) {
        self.answer("done", Answer::Done, ());
        self.answer("store", Answer::Store, "message".into());
        self.answer("whether", Answer::Whether, true);
        self.answer("cut", Answer::Cut, cut());
        self.answer("operations", Answer::Operations, vec![op(1)]);
        for health in every([Health::Ready, Health::Recovering, Health::Starting, Health::Unreachable]) {
            self.answer("frontier", Answer::Frontier, Frontier { saved: cut(), health });
        }
        let (health, alarms, metrics) =
            (Health::Starting, vec!["alarm".into()], [("release".into(), 12.0)].into());
        let condition = Condition { health, layout_version: 300, cut: cut(), lag: 301, alarms, metrics };
        self.answer("condition", Answer::Condition, condition);
        self.answer("times", Answer::Times, Times { machine: 300, agreed: Some(301) });
        for placement in every([Placement::Global, Placement::Regional]) {
            self.answer("layout", Answer::Layout, layout(placement));
        }
        let accepted = Some((Ballot { number: 305, process: 306 }, layout(Placement::Global)));
        let pledge = Pledge { after: 302, promised: Ballot { number: 303, process: 304 }, accepted };
        self.answer("vote", Answer::Vote, Vote { process: 300, layout_version: 301, pledge });
        let file = FileId(EditId { op: op(1), index: 300 });
        for testimony in every([Testimony::Published, Testimony::Declined(vec![file])]) {
            self.answer("testimony", Answer::Testimony, testimony);
        }
        self.answer("stages", Answer::Stages, every([Stage::Driven, Stage::Lingering]).map(Some).into());
        for word in every([Word::Publish(Some(cut())), Word::Refuse]) {
            self.answer("word", Answer::Word, Some(word));
        }
        self.answer("silences", Answer::Silences, Some(vec![(NodeId(300), TIME)]));
        let error =
            Error { missing: vec![op(1)], ..Error::new(Code::NotConfirmed, "cause").with_hint("hint") };
        self.add("error", &reply::<()>(Err(error)));
        self.add("other_release", &reply::<()>(Err(other_release())));
    }

    fn add_messages_of_stores(&mut self) {
        use store::Word::*;
        let (stream, record) = (pack(1).stream, Record::seal(pack(1), true, b"(header!)payload".into()));
        let push = Some(Push { stream, records: vec![record.clone()] });
        let labels = vec![crate::feed::label_of(&[Some(op(1)), Option::None])];
        for message in every([
            Message::Fetch { stream, first: 300, max_bytes: 301 },
            Message::Tell(Telling { group: 306, report: report(0), push }, 307, labels),
        ]) {
            self.of_store("message", message);
        }
        self.of_store("records", vec![record]);
        for (flag, word) in (0..11).zip(every([None, Recovering, Ready, Last, Closed]).into_iter().cycle()) {
            self.of_store("answer", store::Answer { report: report(flag), word, layout_version: 306 });
        }
    }
}

#[test]
fn every_call_and_answer_of_the_pact_keeps_its_bytes() {
    let mut samples = Samples::default();
    samples.add_calls();
    samples.add_answers();
    samples.add_messages_of_stores();
    let mut text = std::fs::read_to_string(FILE).unwrap_or_default();
    let mut new = BTreeMap::from_iter(samples.0.iter().map(|(name, bytes)| (&**name, &**bytes)));
    for (name, bytes) in text.lines().map(|line| line.split_once(' ').unwrap()) {
        assert_eq!(new.remove(name), Some(bytes), "{name} has changed; see Compatibility in CONTRIBUTING.md");
    }
    if !new.is_empty() {
        assert!(
            std::env::var_os("OGV_UPDATE_PACT").is_some(),
            "set OGV_UPDATE_PACT=1 to add {:?}",
            new.keys()
        );
        let added = samples.0.iter().filter(|(name, _)| new.contains_key(&**name));
        text.extend(added.map(|(name, bytes)| format!("{name} {bytes}\n")));
        std::fs::write(FILE, text).unwrap();
    }
}

#[test]
fn any_other_call_is_refused_unread_by_another_release() {
    let mut call = PeerCall::Status.encode(NodeId(1), NodeId(2), Release(12)).to_vec();
    assert!(PeerCall::decode(&call, Release(12)).is_ok());
    call.extend(b"fields that only a later release has");
    assert_eq!(PeerCall::decode(&call, Release(14)).err(), Some(other_release()));
}

/// New clients work before `cluster upgrade` has run only if the repository takes what they sign.
#[test]
fn clients_sign_at_a_level_that_the_previous_release_has() {
    assert_eq!(Level::SUPPORTED, Level::FORMAT_3, "see Compatibility in CONTRIBUTING.md");
}
