//! One writer, whose changes and attempts a test makes step by step.

use ogv_core::api::Verdict;

use super::*;

/// A view and the model, which get the same packs.
pub struct Scene {
    pub world: World,
    pub model: Repository,
    pub view: View,
    pub stamp: u64,
}

impl Scene {
    pub fn new() -> Self {
        Self::with_cache(1 << 30)
    }

    pub fn with_cache(cache_bytes: u64) -> Self {
        let world = World::new(&mut StdRng::seed_from_u64(0), 0);
        let (shards, checkpoint_patches) = (ShardSet::ALL, 64);
        let config = Config { cache_bytes, shards, checkpoint_patches, ..config(&world, 0) };
        let view = View::open(Arc::new(MemoryDisk::new(0)), "view", config).unwrap();
        Self { model: world.repository(&Cut::default()), world, view, stamp: 0 }
    }

    pub fn sign(&mut self, body: Body, parents: Vec<OpId>) -> Signed {
        self.stamp += 1;
        let genesis = &self.world.genesis;
        let op = Operation::new(genesis.id, genesis.id, self.stamp, body, &parents);
        op.at_level(Level::FORMAT_3).sign(&world::signer(genesis).key).unwrap()
    }

    pub fn save(&mut self, ops: Vec<Signed>) {
        ops.iter().for_each(|op| self.model.add(op).unwrap());
        let position = Position { stream: StreamId(1), number: self.world.packs.len() as u64 + 1 };
        let (rests_on, closure) = (Cut::default(), Cut::from_iter([position]));
        self.world.packs.push(Written { position, rests_on, ops, closure });
        feed(&self.view, &self.world, self.world.packs.len());
    }

    pub fn read(&self, file: FileId) -> FileView {
        self.model.read(&Target::File(file), &Wanted::default()).unwrap()
    }

    /// Saves a change with its attempt, and gives those two.
    pub fn attempt(&mut self, edit: Edit, read: Option<Basis>) -> [Signed; 2] {
        let parents = Vec::from_iter(edit.spends().map(|it| it.edit.op).chain(match &edit {
            Edit::Name { change: Some(change), .. } => Some(change.spends.op),
            _ => None,
        }));
        let driver = Driver::Change(Allowance::default());
        let change =
            self.sign(Body::Claim(Box::new(Claim { driver, read, ..Claim::new(vec![edit]) })), parents);
        let (withdraws, cluster, driver, witnesses, nonce) = Default::default();
        let author = change.op.author;
        let attempt = Attempt { change: change.id, author, withdraws, cluster, driver, witnesses, nonce };
        let both = [change.clone(), self.sign(Body::Claim(Box::new(attempt.claim(&change))), Vec::new())];
        self.save(both.to_vec());
        both
    }

    pub fn end(&mut self, attempt: &Signed, step: Step) {
        let step = self.sign(Body::Step { claim: attempt.id, step }, vec![attempt.id]);
        self.save(vec![step]);
    }

    pub fn create(&mut self, path: &str) -> FileId {
        let entry = Entry { path: RepoPath::new(path), mode: Mode::File };
        let edit = self.edit(|draft| draft.create(entry, "a\nb\nc\nd\ne\nf\ng\n").unwrap());
        let [change, attempt] = self.attempt(edit, None);
        assert_eq!(self.trial(&attempt, &self.view.now().unwrap()), Verdict::default());
        self.end(&attempt, Step::Publish);
        FileId(EditId { op: change.id, index: 0 })
    }

    pub fn edit(&self, make: impl FnOnce(&mut Draft)) -> Edit {
        let mut draft = Draft::new();
        make(&mut draft);
        let sealed = draft.seal(&world::signer(&self.world.genesis), &About::default()).unwrap();
        sealed.operations().next().unwrap().op.edits()[0].clone()
    }

    pub fn trial(&self, attempt: &Signed, snapshot: &Snapshot) -> Verdict {
        self.view.trial(attempt.id, ShardSet::ALL, None, snapshot, Effort::Full).unwrap().unwrap()
    }

    pub fn reduced_patches(&self) -> f64 {
        metric(&self.view, "view_reduced_patches_total")
    }

    /// How many patches are reduced in each quarter of some rounds.
    pub fn costs(&mut self, rounds: usize, mut round: impl FnMut(&mut Self)) -> [f64; 4] {
        [(); 4].map(|()| {
            let before = self.reduced_patches();
            for _ in 0..rounds / 4 {
                round(self);
                self.view.materialise(ALL).unwrap();
            }
            self.reduced_patches() - before
        })
    }
}
