mod chains;
mod files;
mod format_2;
mod replays;

use ogv_core::*;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn position(stream: u64, number: u64) -> Position {
    Position { stream: StreamId(stream), number }
}

/// A repository's operations, parents first, without the genesis.
struct History {
    genesis: Signed,
    ops: Vec<Signed>,
}

impl History {
    fn new() -> Self {
        Self::at(Level::FORMAT_1)
    }

    fn at(level: Level) -> Self {
        let genesis = Operation::genesis_at(level, key(1).public(), "ada", 1, 2).sign(&key(1)).unwrap();
        Self { genesis, ops: Vec::new() }
    }

    fn add_by(&mut self, author: OpId, key: &SecretKey, body: Body) -> EditId {
        let op = Operation::new(self.genesis.id, author, self.ops.len() as u64, body, &[]);
        let op = op.at_level(Features::of(&self.genesis).level()).sign(key).unwrap();
        let first = EditId { op: op.id, index: 0 };
        self.ops.push(op);
        first
    }

    fn add(&mut self, body: Body) -> EditId {
        self.add_by(self.genesis.id, &key(1), body)
    }

    /// Has rival edits, clashing paths, deletes, and staged parts that are published and are not.
    fn varied(files: usize) -> Self {
        let mut history = Self::new();
        for number in 0..files {
            let path = if number % 7 == 0 {
                format!("d{}", number % 5)
            } else {
                format!("d{}/{number}", number % 9)
            };
            let file = history.add(Body::Edits(vec![create(&path)]));
            for rival in 0..number % 3 {
                history.add(Body::Edits(vec![rewrite(file, rival)]));
            }
            if number % 4 == 0 {
                let change =
                    Some(Rename { spends: file, entry: None, seen: vec![file], seen_short: Vec::new() });
                history.add(Body::Edits(vec![Edit::Name {
                    file,
                    change,
                    settles: vec![],
                    keeps: vec![],
                    terms: Default::default(),
                }]));
            }
            if number % 5 == 0 {
                let part = history.add(Body::Staged(vec![create(&format!("s{number}")), rewrite(file, 9)]));
                if number % 2 == 0 {
                    history.add(Body::Publish(vec![part.op]));
                }
            }
        }
        history
    }

    /// Three operations a pack, in two streams that take turns.
    fn packs(&self) -> Vec<Pack> {
        let at = |index: u64| position(index % 2, index / 2 + 1);
        let pack = |(index, ops): (u64, &[Signed])| Pack {
            time: (index > 1).then_some(index),
            position: at(index),
            rests_on: index.checked_sub(1).map(at).into_iter().collect(),
            ops: ops.iter().map(|op| op.bytes.clone()).collect(),
        };
        (0..).zip(self.ops.chunks(3)).map(pack).collect()
    }
}

fn create(path: &str) -> Edit {
    Edit::Create {
        entry: Entry { path: path.into(), mode: Mode::File },
        content: Some(Piece::Text("a\nb\n".into())),
        terms: Default::default(),
    }
}

fn rewrite(file: EditId, value: usize) -> Edit {
    let lines = vec![Piece::Text(format!("{value}\n").into())];
    let hunks = vec![Hunk { spends: vec![Span { edit: file, start: 0, count: 2 }], lines }];
    Edit::Content { file, hunks, settles: vec![], keeps: vec![], terms: Default::default() }
}
