//! Work that whoever applies packs sets aside, and that other threads may do meanwhile.
//!
//! A lane's jobs are done in order, by one thread at a time. No thread is waited for until it has begun: whatever is
//! left at the end is done in place. So a lane gives the same outcome with any help, or with none.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::Result;
use parking_lot::Mutex;

pub trait Worker: Send + 'static {
    type Job: Send;

    fn run(&mut self, job: Self::Job) -> Result<()>;
}

pub struct Lane<W: Worker> {
    jobs: Vec<W::Job>,
    /// So many jobs are offered to another thread at a time.
    lot: usize,
    /// Until the first are, and from then on.
    own: Option<W>,
    shared: Option<Arc<Shared<W>>>,
}

struct Shared<W: Worker> {
    /// The lots that nobody has begun, and whether a helper will come to them.
    waiting: Mutex<(VecDeque<Vec<W::Job>>, bool)>,
    /// Held while jobs run. After a failure, or at the end, no more do.
    worker: Mutex<Option<Result<W>>>,
}

fn run<W: Worker>(mut worker: W, jobs: Vec<W::Job>) -> Result<W> {
    jobs.into_iter().try_for_each(|job| worker.run(job)).map(|()| worker)
}

impl<W: Worker> Shared<W> {
    fn next(&self) -> Option<Vec<W::Job>> {
        let (lots, has_helper) = &mut *self.waiting.lock();
        *has_helper &= !lots.is_empty();
        lots.pop_front()
    }

    /// Does all that waits, and leaves the worker locked.
    fn drain(&self) -> parking_lot::MutexGuard<'_, Option<Result<W>>> {
        let mut worker = self.worker.lock();
        while let Some(jobs) = self.next() {
            *worker = worker.take().map(|worker| run(worker?, jobs));
        }
        worker
    }
}

impl<W: Worker> Lane<W> {
    /// It will have about so many `jobs`.
    pub fn new(worker: W, lot: usize, jobs: usize) -> Self {
        Self { jobs: Vec::with_capacity(jobs.min(lot)), lot, own: Some(worker), shared: None }
    }

    pub fn push(&mut self, job: W::Job) {
        self.jobs.push(job);
        if self.jobs.len() < self.lot {
            return;
        }
        let shared = self.shared.get_or_insert_with(|| {
            Arc::new(Shared { waiting: Mutex::default(), worker: Mutex::new(self.own.take().map(Ok)) })
        });
        let mut waiting = shared.waiting.lock();
        waiting.0.push_back(std::mem::replace(&mut self.jobs, Vec::with_capacity(self.lot)));
        if !std::mem::replace(&mut waiting.1, true) {
            drop(waiting);
            let shared = shared.clone();
            ogv_disk::aside(move || drop(shared.drain()));
        }
    }

    /// Gives the worker, once it has done every job.
    pub fn finish(mut self) -> Result<W> {
        let worker = match self.shared.take() {
            Some(shared) => shared.drain().take(),
            None => self.own.take().map(Ok),
        };
        run(worker.expect("a lane has its worker until the end")?, std::mem::take(&mut self.jobs))
    }
}

/// No job runs after its batch has been given up.
impl<W: Worker> Drop for Lane<W> {
    fn drop(&mut self) {
        self.shared.take().and_then(|shared| shared.worker.lock().take());
    }
}

#[cfg(test)]
mod tests {
    use ogv_core::error;

    use super::*;

    impl Worker for Vec<u32> {
        type Job = Option<u32>;

        fn run(&mut self, job: Option<u32>) -> Result<()> {
            job.map(|number| self.push(number)).ok_or_else(|| error!(Corrupt, "a bad job"))
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn every_job_is_done_once_and_in_order_and_a_failure_is_never_lost() {
        for (lot, count) in
            [1, 3, 64, usize::MAX].into_iter().flat_map(|lot| (0..200).map(move |it| (lot, it)))
        {
            let [mut sound, mut failing] = [(); 2].map(|()| Lane::new(Vec::new(), lot, 0));
            for number in 0..=count {
                sound.push(Some(number));
                failing.push(Some(number).filter(|&it| it != count / 2));
            }
            assert_eq!(sound.finish().unwrap(), Vec::from_iter(0..=count));
            assert_eq!(failing.finish().unwrap_err().code, ogv_core::Code::Corrupt);
        }
    }
}
