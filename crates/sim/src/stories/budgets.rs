//! What the commonest things cost, counted and not timed. Each count is for one of them, over all nodes, less what the
//! cluster does in the same time when it is idle. If you lower a count, lower its budget to about 15% above it.
//! Every run gives the same counts, but for a few allocations in ten thousand, which follow the seeds of hash maps.

mod decisions;
mod regions;

use std::array::from_fn;

use futures::TryStreamExt;
use futures::future::try_join_all;
use ogv_client::{Choice, Watching};
use ogv_core::{Grant, Kind, Level, SecretKey};

use super::*;
use crate::scenario::found_at;

const NAMES: [&str; 7] = [
    "clients' calls",
    "calls between nodes, but for replication",
    "messages between nodes",
    "bytes on the network",
    "nodes' allocations",
    "clients' allocations",
    "reduced patches",
];
type Counts = [f64; NAMES.len()];

/// Each does everything once, and watches its own edits.
const AGENTS: usize = 24;
/// For each agent, to tell what a watcher adds.
const MORE_WATCHERS: usize = 200;
const FILES_PER_CHANGE: usize = 4;
const ROUND: Time = 3000;
const QUIET: Time = 30_000;

#[derive(Clone, Copy, Debug)]
enum Work {
    /// A read, and an edit of one file.
    Edit,
    Change,
    /// An edit of lines that another has changed, and its author's decision to keep it.
    HeldEdit,
    /// One more, from its start and for [`QUIET`].
    IdleWatcher,
    /// The whole cluster with its watchers, for a second.
    Nothing,
}

impl World {
    fn totals(&self) -> Counts {
        let all = Vec::from_iter(self.layout().ids().filter_map(|id| self.status(id)));
        let sum = |name: &str| all.iter().map(|status| status.metrics[name]).sum();
        let (messages, bytes) = (self.network.between_nodes as f64, self.network.bytes as f64);
        let asked = all.iter().flat_map(|status| &status.calls);
        let asked = asked.filter(|(kind, _)| kind.starts_with("peer_") && *kind != "peer_store");
        let asked = asked.map(|(_, figures)| figures.calls() as f64).sum();
        [sum("client_calls_total"), asked, messages, bytes, 0.0, 0.0, sum("view_reduced_patches_total")]
    }

    /// Lets the world run, and counts.
    fn count(&mut self, time: Time) -> Counts {
        let (before, end, mut allocations) = (self.totals(), self.now + time, [0; 2]);
        while self.now < end {
            self.network.step(self.now, &self.processes);
            for process in self.processes.values_mut() {
                let counted = allocation_counter::measure(|| process.run(self.now, self.now + self.step));
                allocations[usize::from(process.node.is_none())] += counted.count_total;
            }
            self.now += self.step;
        }
        let mut after = self.totals();
        [after[4], after[5]] = allocations.map(|count| count as f64);
        from_fn(|at| after[at] - before[at])
    }

    /// Has every agent do something at once, within a round.
    fn count_each<F: Future<Output = Result<()>> + Send + 'static>(
        &mut self,
        agents: &[Client],
        mut work: impl FnMut(usize, Client) -> F,
    ) -> Counts {
        let spawn = |(number, agent): (usize, &Client)| self.spawn(number % 3, work(number, agent.clone()));
        let tasks = Vec::from_iter(agents.iter().enumerate().map(spawn));
        let counts = self.count(ROUND);
        for task in tasks {
            assert!(task.is_finished(), "it takes more than a round");
            self.finish("an agent's work", task).unwrap();
        }
        counts
    }
}

fn path(agent: usize, file: usize) -> String {
    format!("src/{agent}/{file}")
}

fn text(mark: &str) -> String {
    String::from_iter(
        (0..50).map(|line| format!("line {line} of a file{}\n", if line == 20 { mark } else { "" })),
    )
}

async fn rewriting(client: &Client, agent: usize, files: usize, mark: &str) -> Result<Draft> {
    let mut draft = Draft::new();
    for file in 0..files {
        draft.write(&client.read_path(path(agent, file).as_str()).await?, text(mark))?;
    }
    Ok(draft)
}

fn hire(world: &mut World, admins: &[Client]) -> Vec<Client> {
    let hire = |number: usize| {
        let (admin, key) = (admins[number % 3].clone(), SecretKey::from_seed([number as u8; 32]));
        let name = format!("agent{number}");
        let grant = Grant { key: key.public(), name, kind: Kind::Agent, admin: false, vouch: false };
        world.wait(number % 3, async move {
            let agent = admin.cluster().client_for(key, admin.grant(grant).await?.op);
            agent.observe(&admin.token())?;
            let create = |file| {
                let (mut draft, entry) =
                    (Draft::new(), Entry { path: path(number, file).as_str().into(), mode: Mode::File });
                draft.create(entry, text("")).unwrap();
                agent.land(draft, "")
            };
            try_join_all((0..FILES_PER_CHANGE).map(create)).await?;
            Ok(agent)
        })
    };
    (0..AGENTS).map(hire).collect()
}

fn measure(nodes: usize) -> Vec<(Work, Counts)> {
    let (mut world, admins) = cluster(nodes, 3, Placement::Global, |world| {
        found_at(world, Level::SUPPORTED, 0).unwrap();
        (world.step, world.tuning.audit_interval) = (10, Duration::from_secs(24 * 60 * 60));
    });
    let agents = hire(&mut world, &admins);
    let land = |files, mark| {
        move |number, agent: Client| async move {
            anyhow::ensure!(!agent.land(rewriting(&agent, number, files, mark).await?, "").await?.held);
            Ok(())
        }
    };
    // This opens the connections and fills the caches.
    world.count_each(&agents, land(FILES_PER_CHANGE, " warm"));
    let watch = |world: &mut World, each: usize| {
        for (number, agent) in agents.iter().cloned().enumerate().cycle().take(each * AGENTS) {
            world.spawn(number % 3, async move {
                let watching = Watching { author: Some(agent.signer().author), ..Watching::default() };
                agent.watch_for(agent.token(), watching).try_for_each(async |_| Ok(())).await.unwrap()
            });
        }
    };
    watch(&mut world, 1);
    world.run_for(2 * ROUND);
    let quiet = world.count(QUIET);
    let idle = quiet.map(|count| count * ROUND as f64 / QUIET as f64);

    world.count_each(&agents, land(FILES_PER_CHANGE, " again"));
    let change = world.count_each(&agents, land(FILES_PER_CHANGE, " changed"));
    let read = |(number, agent): (usize, &Client)| {
        let (agent, other) = (agent.clone(), (number + 1) % AGENTS);
        world.wait(number % 3, async move {
            agent.latest().await?;
            rewriting(&agent, other, 1, " too late").await
        })
    };
    let mut stale = Vec::from_iter(agents.iter().enumerate().map(read)).into_iter();
    world.run_for(ROUND);
    let edit = world.count_each(&agents, land(1, " edited"));
    let held = world.count_each(&agents, |number, agent| {
        let draft = stale.next().unwrap();
        async move {
            let landed = agent.land(draft, "").await?;
            let keep = Choice::Keep(format!("agent{number}"));
            anyhow::ensure!(landed.held && !agent.choose(&landed.met[0].seen, keep, "").await?.held);
            Ok(())
        }
    });
    // Views commit what the work has left.
    world.run_for(QUIET / 2);
    watch(&mut world, MORE_WATCHERS);
    let crowded = world.count(QUIET);
    let each = |busy: Counts, idle: Counts, count: usize| from_fn(|at| (busy[at] - idle[at]) / count as f64);
    vec![
        (Work::Edit, each(edit, idle, AGENTS)),
        (Work::Change, each(change, idle, AGENTS)),
        (Work::HeldEdit, each(held, idle, AGENTS)),
        (Work::IdleWatcher, each(crowded, quiet, MORE_WATCHERS * AGENTS)),
        (Work::Nothing, each(quiet, Counts::default(), QUIET as usize / 1000)),
    ]
}

/// The budgets are in the order of [`Work`], and each in that of [`NAMES`].
fn check(nodes: usize, budgets: [Counts; 5]) {
    let (measured, mut excesses) = (measure(nodes), Vec::new());
    for ((work, counts), budget) in measured.iter().zip(budgets) {
        println!("{work:?}: {counts:.1?}");
        let over = (0..NAMES.len()).filter(|&at| counts[at] > budget[at]);
        excesses
            .extend(over.map(|at| format!("{work:?}: {:.1} {}, of {}", counts[at], NAMES[at], budget[at])));
    }
    assert!(excesses.is_empty(), "on {nodes} nodes:\n{}", excesses.join("\n"));
    let is_counted = |at: usize| measured.iter().any(|(_, counts)| counts[at] > 0.0);
    assert!((0..NAMES.len()).all(is_counted), "a counter is dead");
}

#[test]
fn three_nodes_keep_to_their_budgets() {
    check(
        3,
        [
            [2.3, 0.7, 3.4, 2870.0, 300.0, 260.0, 3.4],
            [5.8, 1.5, 6.4, 7750.0, 1530.0, 895.0, 27.6],
            [5.8, 0.5, 2.1, 9600.0, 2490.0, 1050.0, 50.0],
            [1.1, 0.5, 1.0, 193.0, 10.3, 20.7, 0.0],
            [0.1, 1.3, 72.7, 3750.0, 1920.0, 1.3, 0.0],
        ],
    );
}

#[test]
fn twelve_nodes_keep_to_their_budgets() {
    check(
        12,
        [
            [2.3, 0.5, 114.0, 8650.0, 1190.0, 260.0, 3.4],
            [5.8, 5.8, 165.0, 23800.0, 3700.0, 895.0, 27.6],
            [5.8, 5.9, 141.0, 27700.0, 4210.0, 1060.0, 50.0],
            [1.1, 0.5, 1.0, 293.0, 10.7, 20.8, 0.0],
            [0.1, 29.3, 856.0, 38000.0, 12600.0, 2.2, 0.0],
        ],
    );
}

#[test]
fn a_process_is_sent_a_file_once_for_all_its_agents_and_an_operation_once_for_a_piece_of_work() {
    let (mut world, admins) =
        cluster(3, 3, Placement::Global, |world| found_at(world, Level::SUPPORTED, 0).unwrap());
    let agents = hire(&mut world, &admins);
    let noise = |line: u32| format!("{}\n", ogv_core::Hash::of(&line.to_le_bytes()));
    let long = String::from_iter((0..2000).map(noise));
    let write = |world: &mut World, text: String| {
        let author = agents[1].clone();
        world.wait(1, async move {
            let mut draft = Draft::new();
            draft.write(&author.read_path(path(1, 0).as_str()).await?, text)?;
            Ok(author.land(draft, "").await?)
        })
    };
    let bytes_to_read = |world: &mut World, number: usize, landed: &ogv_client::Landed, text: &str| {
        let (reader, before) = (agents[number].clone(), world.network.bytes);
        reader.observe(&landed.token).unwrap();
        let read = world.wait(number % 3, async move { Ok(reader.cat(path(1, 0).as_str()).await?) });
        assert_eq!(read, text);
        world.network.bytes - before
    };
    let landed = write(&mut world, long.clone());
    world.run_for(ROUND);
    assert!(bytes_to_read(&mut world, 0, &landed, &long) > 60_000);
    assert!(bytes_to_read(&mut world, 3, &landed, &long) < 6000);
    let longer = long + "one more\n";
    let edited = write(&mut world, longer.clone());
    world.run_for(ROUND);
    assert!(bytes_to_read(&mut world, 6, &edited, &longer) < 6000);

    let client = agents[0].remembering(&Default::default());
    let bytes = [(); 2].map(|()| {
        let (client, before) = (client.clone(), world.network.bytes);
        assert_eq!(world.wait(0, async move { Ok(client.operation(landed.op).await?) }).id, landed.op);
        world.network.bytes - before
    });
    assert!(bytes[0] > 60_000 && bytes[1] < 6000, "{bytes:?}");
}
