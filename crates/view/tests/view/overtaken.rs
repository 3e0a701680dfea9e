//! A reader so slow that its checkpoint is replaced, and the room used again, before it has read it.

use std::pin::Pin;
use std::sync::Mutex;
use std::{io, thread};

use ogv_disk::{Disk, File, Writes};

use super::*;
use crate::busy::check_at;
use crate::crowd::Crowd;

/// What happens just before the next read of the stash.
type Meanwhile = Arc<Mutex<Option<Box<dyn FnOnce() + Send>>>>;

struct Slow<T>(T, Meanwhile);

impl Disk for Slow<MemoryDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.0.open(name)?;
        Ok(if name.ends_with("/stash") { Arc::new(Slow(file, self.1.clone())) } else { file })
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.0.read(name)
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.replace(name, bytes)
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list(directory)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

impl File for Slow<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let meanwhile = self.1.lock().unwrap().take();
        meanwhile.into_iter().for_each(|it| thread::spawn(it).join().unwrap());
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync_after(&self, writes: Writes) -> Pin<Box<dyn Future<Output = io::Result<()>> + Send>> {
        self.0.sync_after(writes)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn go_on(view: &Arc<View>, crowd: &Crowd, packs: std::ops::Range<usize>) {
    for count in packs {
        feed(view, &crowd.world, count + 1);
        view.materialise(ALL).unwrap();
        view.commit().await.unwrap();
    }
}

#[test]
fn a_reader_whose_checkpoint_has_gone_starts_from_an_earlier_one() {
    const STRETCH: usize = 30;
    let mut overtaken = 0;
    for seed in 0..seeds(4) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (crowd, meanwhile) = (Arc::new(Crowd::new(random, 5 * STRETCH, 10, 0)), Meanwhile::default());
        let config = Config { shards: ShardSet::ALL, cache_bytes: 1, ..config(&crowd.world, 0) };
        let disk = Arc::new(Slow(MemoryDisk::new(seed), meanwhile.clone()));
        let view = Arc::new(View::open(disk, "view", config).unwrap());
        go_on(&view, &crowd, 0..STRETCH);
        for first in (STRETCH..crowd.world.packs.len()).step_by(STRETCH) {
            let (own_view, own_crowd) = (view.clone(), crowd.clone());
            *meanwhile.lock().unwrap() =
                Some(Box::new(move || go_on(&own_view, &own_crowd, first..first + STRETCH)));
            let file = random.gen_range(0..crowd.busy.len());
            // Whoever reads a file as it is now has it locked, so no other can overtake him.
            let has_changed = |&pack: &usize| crowd.at_pack[pack][file] != crowd.after_pack[first - 1][file];
            let pack = (0..first).rev().filter(has_changed).take(8).choose(random).unwrap();
            check_at(&view, &crowd, file, pack);
            let unused = meanwhile.lock().unwrap().take();
            unused.map_or_else(|| overtaken += 1, |it| it());
        }
    }
    assert!(overtaken > 8, "{overtaken}");
}
