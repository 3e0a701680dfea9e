//! A quick read runs on its connection's task, which shows no life meanwhile. So it gives up on what may take long.

use super::*;

/// Whether a quick read gives the one conflict of a loaded file, in which so many edits wait.
fn is_quick(waiting: usize) -> bool {
    let mut world = World::new(&mut StdRng::seed_from_u64(0), 0);
    let (signer, mut model) = (world::signer(&world.genesis), world.repository(&Cut::default()));
    let seal =
        |draft: Draft| Vec::from_iter(draft.seal(&signer, &About::default()).unwrap().operations().cloned());
    let (path, mut draft) = (RepoPath::new("f"), Draft::new());
    draft.create(Entry { path: path.clone(), mode: Mode::File }, "old\n").unwrap();
    let (target, mut ops) = (Target::Path(path), seal(draft));
    ops.iter().for_each(|op| model.add(op).unwrap());
    let file = model.read(&target, &Wanted::default()).unwrap();
    for number in 0..=waiting {
        let mut draft = Draft::new();
        draft.splice(&file, 0..1, format!("{number}\n")).unwrap();
        ops.extend(seal(draft));
    }
    let position = Position { stream: StreamId(1), number: 1 };
    world.packs.push(Written {
        position,
        rests_on: Cut::default(),
        ops,
        closure: Cut::from_iter([position]),
    });
    let config = Config { cache_bytes: 1 << 30, shards: ShardSet::ALL, ..config(&world, 0) };
    let view = View::open(Arc::new(MemoryDisk::new(0)), "view", config).unwrap();
    feed(&view, &world, 1);
    let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
    let read = |effort| view.read(&target, &wanted, None, effort).unwrap();
    assert_eq!(read(Effort::Full).unwrap().1.conflicts.len(), 1);
    read(Effort::Quick).is_some()
}

#[test]
fn a_conflict_in_which_hundreds_of_edits_wait_is_no_quick_read() {
    assert_eq!([3, 300].map(is_quick), [true, false]);
}
