//! Writers that run beside a test, and remember what they were promised.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{FileView, OpId, Placement};
use ogv_edit::Draft;
use tokio::task::JoinHandle;

use super::{RUNTIME, agreed, client, creating, wait};
use crate::harness::{Cluster, eventually};

const WRITERS: usize = 6;

/// Each writer appends to its own file, and every fifth time also rewrites a line that all of them share.
/// Every third time it then appends to a pair of files of its own, as a whole change. With regional placement those of
/// the last region do not, since a test cuts that off from the home.
pub struct Load {
    stopping: Arc<AtomicBool>,
    writers: Vec<(Arc<AtomicUsize>, JoinHandle<Written>)>,
}

#[derive(Default)]
struct Written {
    own: Vec<OpId>,
    /// How many changes to the pair were acknowledged. Each appends its number.
    pairs: usize,
}

impl Load {
    pub fn start(cluster: &Cluster) -> Self {
        let (admin, stopping) = (client(&cluster.ogv), Arc::new(AtomicBool::new(false)));
        let paths = (0..WRITERS).flat_map(|number| pair(number).into_iter().chain([format!("own/{number}")]));
        for path in paths.chain(["shared".into()]) {
            wait(admin.land(creating(&path, "start\n"), "")).unwrap();
        }
        let regions = admin.cluster().layout().layout.regions();
        let writer = |number: usize| {
            let own = admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author);
            own.observe(&admin.token()).unwrap();
            let (own, count) =
                (own.in_region(&regions[number % regions.len()]).unwrap(), Arc::<AtomicUsize>::default());
            (count.clone(), RUNTIME.spawn(write(own, number, count, stopping.clone())))
        };
        let writers = (0..WRITERS).map(writer).collect();
        let load = Self { stopping, writers };
        load.goes_on();
        load
    }

    /// Waits until every writer has landed several more edits.
    #[track_caller]
    pub fn goes_on(&self) {
        let goals = Vec::from_iter(self.writers.iter().map(|(count, _)| count.load(Relaxed) + 5));
        for ((count, task), goal) in self.writers.iter().zip(goals) {
            eventually("a writer lands more", || {
                (count.load(Relaxed) >= goal || task.is_finished()).then_some(())
            });
            assert!(!task.is_finished(), "a writer failed");
        }
    }

    /// Stops the writers, and checks that each acknowledged edit is in every region, once.
    #[track_caller]
    pub fn finish(mut self, cluster: &Cluster) -> serde_json::Value {
        self.goes_on();
        self.stopping.store(true, Relaxed);
        let landed = Vec::from_iter(self.writers.drain(..).map(|(_, task)| wait(task).unwrap()));
        let digests = agreed(cluster);
        for node in 0..cluster.nodes.len().min(3) {
            let reader = client(&cluster.at(node));
            wait(reader.latest()).unwrap();
            for (number, Written { own: ops, pairs }) in landed.iter().enumerate() {
                let view = wait(reader.read_path(&*format!("own/{number}"))).unwrap();
                let written = Vec::from_iter(view.authors(&view.lines).skip(1).map(|source| source.edit.op));
                assert_eq!((&written, view.open_conflicts), (ops, 0), "writer {number} at node {node}");
                wait(check_pair(&reader, number, *pairs));
            }
        }
        digests
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.writers.iter().for_each(|(_, task)| task.abort());
    }
}

/// Retryable errors are retried. Any other, or a read that lacks the writer's own edits, fails the test.
async fn write(client: Client, number: usize, count: Arc<AtomicUsize>, stopping: Arc<AtomicBool>) -> Written {
    let (path, mut written) = (format!("own/{number}"), Written::default());
    let layout = client.cluster().layout().layout.clone();
    let makes_changes =
        layout.placement == Placement::Global || !(number + 1).is_multiple_of(layout.regions().len());
    while !stopping.load(Relaxed) {
        let own = persist(|| client.read_path(&*path)).await;
        let (end, mut draft) = (own.total_lines, Draft::new());
        assert_eq!(end as usize, written.own.len() + 1, "writer {number} does not see its own edits");
        draft.splice(&own, end..end, format!("{end}\n")).unwrap();
        if end % 5 == 0 {
            let shared = persist(|| client.read_path("shared")).await;
            draft.splice(&shared, 0..1, format!("{number} {end}\n")).unwrap();
        }
        // Its own line must apply even when the shared one is contested.
        let mut plan = ogv_client::Plan::from(draft);
        plan.each_file = true;
        let sealed = client.seal(plan, "").unwrap();
        written.own.push(persist(|| client.land_sealed(&sealed)).await.op);
        if end % 3 == 0 && makes_changes {
            let mut draft = Draft::new();
            for view in read_pair(&client, number).await {
                draft
                    .splice(&view, view.total_lines..view.total_lines, format!("{}\n", written.pairs))
                    .unwrap();
            }
            let sealed = client.seal(ogv_client::Plan::from(draft), "").unwrap();
            persist(|| client.land_sealed(&sealed)).await;
            written.pairs += 1;
        }
        count.store(written.own.len(), Relaxed);
        // Leaves the cores to the nodes and the other tests.
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    written
}

fn pair(number: usize) -> [String; 2] {
    ["left", "right"].map(|side| format!("pair/{number}/{side}"))
}

/// Both files at one cut, which must have each change whole or not at all.
async fn read_pair(client: &Client, number: usize) -> [FileView; 2] {
    let (exact, [left, right]) = (persist(|| client.snapshot()).await, pair(number));
    let views = [persist(|| exact.read_path(&*left)).await, persist(|| exact.read_path(&*right)).await];
    assert_eq!(views[0].lines.text, views[1].lines.text, "a cut has half of a change of writer {number}");
    views
}

/// A fault may void a claim. So each change is either in the tree or held in a conflict, and only once.
async fn check_pair(client: &Client, number: usize, count: usize) {
    for view in read_pair(client, number).await {
        let in_tree = Vec::from_iter(view.authors(&view.lines).skip(1).map(|source| source.edit.op));
        let mut found = BTreeSet::from_iter(in_tree.iter().copied());
        assert_eq!(found.len(), in_tree.len(), "a change of writer {number} is there twice");
        found.extend(client.conflicts(Target::File(view.file), None).await.unwrap().operations.into_keys());
        assert_eq!(found.len(), count, "the changes of writer {number}");
    }
}

async fn persist<T, F: Future<Output = ogv_core::Result<T>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Err(error) if error.retryable() => {}
            outcome => return outcome.unwrap(),
        }
    }
}
