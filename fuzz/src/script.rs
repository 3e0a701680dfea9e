//! Any bytes, as what a granted client does: well-signed operations that refer to anything, and requests with
//! any numbers. Afterwards the node's digests must be the plain replay of its packs, which must hold all that it
//! acknowledged, and those at
//! earlier tokens what they were then.

mod branches;

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use ogv_core::api::{
    Answer, Call, ConflictFilter, FileAnswer, Filter, Query, Reading, Reply, Request, Response, Saved,
    Submission, Target,
};
use ogv_core::*;
use ogv_reduce::Picture;
use ogv_reduce::plain::Replay;
use rand::{RngCore, SeedableRng};
use tokio::time::sleep;

use crate::cluster::{ADMIN, GENESIS, Running, simulate, unchecked};
use crate::sample::OPS;

const STEPS: usize = 100;

pub fn noise() -> Vec<Vec<u8>> {
    let mut random = rand::rngs::StdRng::seed_from_u64(0);
    let mut seeds = vec![vec![0; 1000]; 50];
    seeds.iter_mut().for_each(|seed| random.fill_bytes(seed));
    seeds
}

pub fn run(input: &[u8]) {
    simulate(async {
        let cluster = Running::new(1).await;
        let tokens = vec![cluster.save_all(&OPS).await];
        let mut script =
            Script { input: Unstructured::new(input), saved: OPS.clone(), tokens, earlier: Vec::new() };
        for _ in 0..STEPS {
            if script.input.is_empty() || script.step(&cluster).await.is_err() {
                break;
            }
        }
        sleep(Duration::from_secs(2)).await;
        let (token, digests) = digest(&cluster, None).await;
        for call in crate::messages::queries() {
            cluster.ask(&token, call).await.ok();
        }
        let stored = stored(&cluster, token).await;
        assert!(script.saved.iter().all(|signed| stored.iter().any(|it| it.id == signed.id)));
        assert_eq!(digests, Replay::sums(stored.iter().chain([&*GENESIS])).finish());
        for (token, then) in script.earlier {
            assert_eq!(digest(&cluster, Some(token)).await.1, then);
        }
    })
}

/// Exactly at a token, or else now.
async fn digest(cluster: &Running, at: Option<Token>) -> (Token, Digests) {
    let request = Request { exact: at.is_some(), token: at.unwrap_or_default(), call: Call::Digest };
    let answer = cluster.node(0).answer(ADMIN.public(), request).await;
    assert_eq!(cluster.node(0).status().alarms, [""; 0]);
    let Response { token, reply } = answer.unwrap();
    let Reply::Digest(digests) = reply else { panic!("a digest is answered as one") };
    (token, digests)
}

/// The operations at a token, which include those that the node has signed.
async fn stored(cluster: &Running, token: Token) -> Vec<Signed> {
    let ask = async |call| {
        let request = Request { exact: true, token: token.clone(), call };
        cluster.node(0).answer(ADMIN.public(), request).await.unwrap().reply
    };
    let (Reply::Cut(cut), mut ops) = (ask(Call::Cut).await, Vec::new()) else {
        panic!("a cut is answered as one")
    };
    for Position { stream, number: last } in cut.iter() {
        let mut next = 1;
        while next <= last {
            let Reply::Packs(packs) = ask(Call::Packs { stream, packs: next..last + 1 }).await else {
                panic!("no packs")
            };
            next += packs.len() as u64;
            ops.extend(
                packs.into_iter().flat_map(|pack| pack.ops).map(|bytes| Signed::decode(bytes).unwrap()),
            );
        }
    }
    ops
}

struct Script<'a> {
    input: Unstructured<'a>,
    saved: Vec<Signed>,
    tokens: Vec<Token>,
    /// The digests at each pause.
    earlier: Vec<(Token, Digests)>,
}

impl Script<'_> {
    async fn step(&mut self, cluster: &Running) -> Result<()> {
        let (call, sent) = match self.below(8)? {
            0 => {
                sleep(Duration::from_millis(300)).await;
                self.earlier.push(digest(cluster, None).await);
                return Ok(());
            }
            1..4 => (self.call()?, Vec::new()),
            _ => {
                let mut sent = Vec::new();
                for _ in 0..=self.below(2)? {
                    let previous = sent.last().map(|signed: &Signed| signed.id);
                    let others =
                        [self.list(Self::op)?, Vec::from_iter(self.either(previous, None)?)].concat();
                    let stamp = self.number()?.saturating_mul(600);
                    let op = Operation::new(GENESIS.id, GENESIS.id, stamp, self.body()?, &others);
                    let level =
                        if self.below(4)? == 0 { Level::FORMAT_1 } else { Features::of(&GENESIS).level() };
                    sent.extend(op.at_level(level).sign(&ADMIN));
                }
                let submission =
                    |signed: &Signed| Submission { op: signed.bytes.clone(), receipts: Vec::new() };
                let ops = Vec::from_iter(sent.iter().map(submission));
                (self.either(Call::Save(ops.clone().into()), unchecked(ops))?, sent)
            }
        };
        let request = Request { token: self.token()?, exact: self.input.arbitrary()?, call };
        match cluster.node(0).answer(ADMIN.public(), request).await {
            Ok(response) => {
                self.tokens.push(response.token);
                match response.reply {
                    Reply::Save(acks) => self.saved.extend(
                        sent.into_iter()
                            .zip(acks)
                            .filter(|it| it.1.as_ref().ok().and_then(Saved::ack).is_some())
                            .map(|it| it.0),
                    ),
                    Reply::Answer(Answer::Files(files)) => {
                        for file in files {
                            match file {
                                Ok(FileAnswer::Image { head, update }) => {
                                    drop(Picture::updated(None, &update).unwrap().fill(*head, None).unwrap())
                                }
                                Ok(_) => {}
                                Err(error) => {
                                    assert!(!error.retryable() && error.code != Code::Corrupt, "{error}")
                                }
                            }
                        }
                    }
                    _ => {}
                }
            }
            Err(error) => assert!(
                !matches!(error.code, Code::Corrupt | Code::Unavailable | Code::MissingParents),
                "{error}"
            ),
        }
        Ok(())
    }

    fn below(&mut self, count: usize) -> Result<usize> {
        self.input.choose_index(count)
    }

    fn either<T>(&mut self, one: T, other: T) -> Result<T> {
        Ok(if self.input.arbitrary()? { one } else { other })
    }

    fn maybe<T>(&mut self, make: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        (self.below(4)? > 0).then(|| make(self)).transpose()
    }

    /// Mostly empty.
    fn list<T>(&mut self, make: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (5..self.below(8)?).map(|_| make(self)).collect()
    }

    /// Mostly one.
    fn some<T>(&mut self, make: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..*self.input.choose(&[1, 1, 1, 1, 1, 2, 3, 0])?).map(|_| make(self)).collect()
    }

    /// Mostly small, or else at the edge of some type.
    fn number(&mut self) -> Result<u64> {
        const EDGES: [u64; 8] =
            [9, 255, 1 << 24, 0xffff_fffd, 0xffff_fffe, 0xffff_ffff, u64::MAX - 1, u64::MAX];
        let choice = self.below(64)?;
        Ok(EDGES.get(choice).copied().unwrap_or(choice as u64 % 3))
    }

    fn short(&mut self) -> Result<u32> {
        Ok(self.number()? as u32)
    }

    fn op(&mut self) -> Result<OpId> {
        Ok(match self.below(64)? {
            0 => GENESIS.id,
            1 => OpId::default(),
            _ => self.input.choose(&self.saved)?.id,
        })
    }

    /// Mostly an edit of `file`, if one is given, and otherwise mostly a creation.
    fn edit_id(&mut self, file: Option<EditId>) -> Result<EditId> {
        let edits = self
            .saved
            .iter()
            .flat_map(|it| (0..).map(|index| EditId { op: it.id, index }).zip(it.op.body.written()));
        let fitting = edits.filter(|(id, edit)| edit.file(*id).0 == file.unwrap_or(*id));
        match Vec::from_iter(fitting.map(|(id, _)| id)) {
            fitting if !fitting.is_empty() && self.below(16)? > 0 => self.input.choose(&fitting).copied(),
            _ => Ok(EditId { op: self.op()?, index: self.short()? }),
        }
    }

    fn file(&mut self) -> Result<FileId> {
        self.edit_id(None).map(FileId)
    }

    fn path(&mut self) -> Result<RepoPath> {
        let sound: [&[u8]; 7] = [b"b", b"d", b"d/a", b"d/a/e", b"d.", b"d0", b"\xff"];
        let odd: [&[u8]; 5] = [b"", b"/", b"d/", b"d\0", b"../d"];
        let paths: &[&[u8]] = if self.below(8)? > 0 { &sound } else { &odd };
        self.input.choose(paths).map(RepoPath::new)
    }

    fn entry(&mut self) -> Result<Entry> {
        Ok(Entry { path: self.path()?, mode: self.either(Mode::File, Mode::Symlink)? })
    }

    fn span(&mut self, file: Option<EditId>) -> Result<Span> {
        Ok(Span { edit: self.edit_id(file)?, start: self.short()?, count: self.short()?.max(1) })
    }

    fn piece(&mut self, file: Option<EditId>) -> Result<Piece> {
        Ok(match self.below(8)? {
            0 => Piece::Blob(Blob {
                size: self.number()?,
                hash: Hash::default(),
                chunks: self.list(Self::op)?,
            }),
            1 | 2 if file.is_some() => Piece::Copy(self.span(file)?),
            _ => Piece::Text((*self.input.choose(&["oak\n", "\n", "elm\nash\n\n", "end"])?).into()),
        })
    }

    fn edit(&mut self) -> Result<Edit> {
        let (kind, file) = (self.below(8)?, self.edit_id(None)?);
        let on_file = |script: &mut Self| script.edit_id(Some(file));
        let hunk = |script: &mut Self| {
            Ok(Hunk {
                spends: script.some(|it| it.span(Some(file)))?,
                lines: script.some(|it| it.piece(Some(file)))?,
            })
        };
        let rename = |script: &mut Self| {
            Ok(Rename {
                spends: on_file(script)?,
                entry: script.maybe(Self::entry)?,
                seen: script.list(on_file)?,
                seen_short: Vec::new(),
            })
        };
        let (settles, keeps) = (self.list(on_file)?, self.list(on_file)?);
        let manner = *[Manner::Waits, Manner::Loose].get(self.below(24)?).unwrap_or(&Manner::Plain);
        let after = if kind == 0 { Vec::new() } else { self.some(on_file)? };
        let terms = Terms {
            passes: Vec::new(),
            manner,
            after,
            credits: Vec::from_iter((self.below(16)? == 0).then(|| self.credit()).transpose()?),
        };
        Ok(match kind {
            0 => Edit::Create { entry: self.entry()?, content: self.maybe(|it| it.piece(None))?, terms },
            1 | 2 => Edit::Name { file, change: self.maybe(rename)?, settles, keeps, terms },
            _ => Edit::Content { file, hunks: self.some(hunk)?, settles, keeps, terms },
        })
    }

    /// True in all but the lines, which may be the same by chance.
    fn credit(&mut self) -> Result<Credit> {
        let lines = self.span(None)?;
        let stamp = self.saved.iter().find(|it| it.id == lines.edit.op).map_or(0, |it| it.op.stamp);
        Ok(Credit { first: self.short()?, lines, author: GENESIS.id, vouched: None, stamp })
    }

    /// Mostly one of the last parts or claims.
    fn claimed(&mut self) -> Result<Signed> {
        let claimed =
            Vec::from_iter(self.saved.iter().rev().filter(|it| it.op.is_claimed()).take(3).cloned());
        let among = if claimed.is_empty() || self.below(16)? == 0 { &self.saved } else { &claimed };
        self.input.choose(among).cloned()
    }

    fn claim(&mut self) -> Result<Claim> {
        let listing = |it: &mut Self| {
            Ok(Listing { op: it.claimed()?.id, start: it.short()?, count: it.short()?.max(1) })
        };
        let moving = |it: &mut Self| Ok(Edit::note(it.path()?, it.path()?));
        let reading = |it: &mut Self| Ok(Basis { cut: it.token()?.packs, paths: it.some(Self::path)? });
        Ok(Claim {
            first: self.list(Self::claimed)?.pop().and_then(|earlier| earlier.age()),
            driver: match self.below(8)? {
                0 => Driver::Node,
                1..4 => Driver::Change(Default::default()),
                _ => Driver::Author,
            },
            edits: [self.some(Self::edit)?, self.list(moving)?].concat(),
            lists: self.list(listing)?,
            moves: Vec::new(),
            read: self.list(reading)?.pop(),
        })
    }

    fn body(&mut self) -> Result<Body> {
        let key = SecretKey::from_seed([2 + self.below(2)? as u8; 32]).public();
        let grant = Grant { key, name: "other".into(), kind: Kind::Agent, admin: false, vouch: false };
        Ok(match self.below(48)? {
            0 => Body::Genesis { policy: 1, nonce: 0, admin: grant, level: Level::FORMAT_1 },
            1 => self.either(Body::Grant(grant), Body::Revoke(key))?,
            2 => Body::Tag(Tag {
                name: self.number()?.to_string(),
                cut: self.token()?.packs,
                frontier: Hash::default(),
            }),
            3 => Body::Chunk(Default::default()),
            4..7 => Body::Staged(self.some(Self::edit)?),
            7..10 => {
                let staged = self.saved.iter().filter(|it| matches!(it.op.body, Body::Staged(_)));
                let staged = Vec::from_iter(staged.map(|it| it.id));
                let mut parts =
                    [self.some(|it| it.input.choose(&staged).copied())?, self.list(Self::op)?].concat();
                parts.sort();
                parts.dedup();
                Body::Publish(parts)
            }
            10..12 => Body::Part(self.some(Self::edit)?),
            12..19 => Body::Claim(Box::new(self.claim()?)),
            19..26 => {
                let steps =
                    [Step::Publish, Step::Publish, Step::Publish, Step::Void, Step::Withdraw, Step::Renew];
                Body::Step { claim: self.claimed()?.id, step: *self.input.choose(&steps)? }
            }
            40.. => self.of_branches()?,
            _ => Body::Edits(self.some(Self::edit)?),
        })
    }

    fn position(&mut self) -> Result<Position> {
        let mut stream = self.tokens[0].packs.iter().next().unwrap().stream;
        stream.0 ^= self.either(0, 1)? * self.number()?;
        Ok(Position { stream, number: self.number()? })
    }

    fn token(&mut self) -> Result<Token> {
        let mut token = self.input.choose(&self.tokens)?.clone();
        match self.below(32)? {
            0 => token.packs.add(self.position()?),
            1 => token.packs = self.list(Self::position)?.into_iter().collect(),
            2 => token.cluster.0 = self.number()?,
            _ => {}
        }
        Ok(token)
    }

    fn call(&mut self) -> Result<Call> {
        let target =
            if self.input.arbitrary()? { Target::Path(self.path()?) } else { Target::File(self.file()?) };
        let (scope, limit, ids) = (self.path()?, self.short()?, self.some(Self::op)?);
        let (stream, packs) = (self.position()?.stream, self.number()?..self.number()?);
        Ok(match self.below(26)? {
            24.. => Call::Query(self.about_branches()?),
            0 => Call::List {
                scope,
                recursive: self.input.arbitrary()?,
                after: self.maybe(Self::path)?,
                limit,
            },
            1 => Call::Contents { files: self.some(Self::file)?, packed: false },
            2 => Call::Changed { since: self.token()?, scope, after: self.list(Self::file)?.pop(), limit },
            3 => Call::Conflicts { scope, author: self.list(Self::op)?.pop(), after: None, limit },
            4 => Call::History { target, skip: self.short()?, limit },
            5 => Call::Scan {
                stream,
                packs,
                filter: Filter { scope: Some(scope), ..Filter::default() },
                limit,
            },
            6 => Call::Operations { ids },
            7 => Call::Find {
                prefix: self.op()?.to_string()[..self.below(65)?].to_owned() + self.either("", "é")?,
            },
            8 => Call::Packs { stream, packs },
            9 => self
                .input
                .choose(&[
                    Call::Digest,
                    Call::Tags { name: None, after: None },
                    Call::Wait,
                    Call::Latest,
                    Call::Cut,
                ])?
                .clone(),
            10..12 => Call::Query(Query::Set(self.claimed()?.id)),
            12 => Call::Query(Query::Conflicts { filter: ConflictFilter::default(), after: None, limit }),
            kind => {
                use WantedConflicts::*;
                let kinds = [Naming, Holding, Own, Undoing].map(|kind| kind(ids.clone()));
                let conflicts = kinds.into_iter().chain([None]).nth(self.below(8)?).unwrap_or(All);
                let lines = self.maybe(|it| Ok(it.short()?..it.short()?))?;
                let wanted = Wanted { lines, conflicts, fates: ids };
                if kind < 16 {
                    return Ok(Call::read(target, wanted));
                }
                let readings = vec![Reading { target, wanted, known: Option::None }];
                Call::Query(Query::Files { readings, conflicts_at_one_cut: self.input.arbitrary()? })
            }
        })
    }
}
