//! A view that is let go while it writes.

use std::io;
use std::sync::{Arc, Barrier};

use ogv_disk::{Disk, File, MemoryDisk};

use super::*;

/// Meets the test twice whenever it replaces the list of runs.
struct Stalling(MemoryDisk, Arc<Barrier>);

impl Disk for Stalling {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.0.read(name)
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if name.ends_with("/runs") {
            self.1.wait();
            self.1.wait();
        }
        self.0.replace(name, bytes)
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list(directory)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn its_files_are_in_use_until_a_step_that_was_given_up_has_ended() {
    let (world, meeting) = (World::new(&mut StdRng::seed_from_u64(0), 10), Arc::new(Barrier::new(2)));
    let disk = Arc::new(Stalling(MemoryDisk::new(0), meeting.clone()));
    let view = Arc::new(View::open(disk, "view", config(&world, 0)).unwrap());
    feed(&view, &world, 10);
    let (is_in_use, itself) = (view.watch_use(), Arc::downgrade(&view));
    let commit = tokio::spawn(async move { view.commit().await });
    meeting.wait();
    commit.abort();
    assert!(commit.await.unwrap_err().is_cancelled());
    let seen = (itself.strong_count(), is_in_use());
    meeting.wait();
    assert_eq!(seen, (0, true));
    while is_in_use() {
        tokio::task::yield_now().await;
    }
}
