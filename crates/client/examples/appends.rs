//! Agents that all append to one file: `appends URL AGENTS SECONDS`, with your own key as the admin's, beside
//! one or more of `ogv resolve '*.log=all'`. Each waits until its line is in the tree, and then adds another.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use ogv_client::{Client, Home, Options};
use ogv_core::api::Target;
use ogv_core::{Entry, Fate, FileId, Grant, Kind, Mode, Result, SecretKey, Wanted, split_lines};
use ogv_edit::Draft;

const POLL: Duration = Duration::from_millis(100);

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, url, agents, seconds] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: appends URL AGENTS SECONDS".into());
    };
    let home = Home::locate()?;
    let admin = home.connect(url, home.key()?, Options::default()).await?;
    let run = admin.cluster().now();
    let mut draft = Draft::new();
    draft.create(Entry { path: format!("{run}.log").as_str().into(), mode: Mode::File }, "log\n")?;
    let file = admin.land(draft, "Start a log").await?.files[0].view.file;
    let regions =
        BTreeSet::from_iter(admin.cluster().layout().layout.nodes.iter().map(|it| it.region.clone()));
    let enrol = async |(number, region): (usize, &String)| {
        let key = SecretKey::from_seed(rand::random());
        let name = format!("appender-{run}-{number}");
        let grant = Grant { key: key.public(), name, kind: Kind::Agent, admin: false, vouch: false };
        let agent = admin.cluster().client_for(key, admin.grant(grant).await?.op).in_region(region)?;
        agent.observe(&admin.token()).map(|()| agent)
    };
    let agents = try_join_all((0..agents.parse()?).zip(regions.iter().cycle()).map(enrol)).await?;

    let (start, seconds) = (Instant::now(), seconds.parse()?);
    let end = start + Duration::from_secs(seconds);
    let tasks =
        agents.into_iter().zip(0..).map(|(agent, number)| tokio::spawn(append(agent, number, file, end)));
    let (mut lines, mut waits) = (BTreeSet::from(["log\n".to_owned()]), Vec::new());
    for appended in try_join_all(tasks).await? {
        for (line, wait) in appended? {
            lines.insert(line);
            waits.push(wait);
        }
    }
    admin.latest().await?;
    while admin.read(Target::File(file), no_lines()).await?.open_conflicts > 0 {
        admin.wait().await?;
    }
    let took = start.elapsed().as_secs_f64();
    let text = admin.read(Target::File(file), Wanted::default()).await?.lines.text;
    let mut found = Vec::from_iter(split_lines(&text));
    found.sort_unstable();
    assert!(found.into_iter().eq(lines.iter().map(String::as_bytes)), "a line is lost or doubled");
    waits.sort_unstable();
    let (count, [median, p99]) = (waits.len(), [50, 99].map(|share| waits[waits.len() * share / 100]));
    println!(
        "{count} appends in {took:.1} s, until no conflict was open: {:.0} a second",
        count as f64 / took
    );
    println!("each is in the file once; in the tree after {median:.0?} (median) and {p99:.0?} (p99)");
    Ok(())
}

fn no_lines() -> Wanted {
    Wanted { lines: Some(0..0), ..Wanted::default() }
}

/// Each line that it added, and how long that took.
async fn append(agent: Client, number: u32, file: FileId, end: Instant) -> Result<Vec<(String, Duration)>> {
    let (mut appended, mut known) = (Vec::new(), 1);
    while Instant::now() < end {
        let (began, line) = (Instant::now(), format!("agent {number} line {}\n", appended.len()));
        let view = loop {
            let wanted = Wanted { lines: Some(known - 1..u32::MAX), ..Wanted::default() };
            let view = agent.read(Target::File(file), wanted).await?;
            known = view.total_lines;
            if view.first_line < known {
                break view;
            }
        };
        let mut draft = Draft::new();
        draft.splice(&view, known..known, line.clone())?;
        let op = agent.send(&agent.seal(draft, "Append")?).await?.op;
        loop {
            let view = agent.read(Target::File(file), Wanted { fates: vec![op], ..no_lines() }).await?;
            known = view.total_lines;
            if !matches!(view.fates[0].1, Fate::Open(_)) {
                break;
            }
            tokio::time::sleep(POLL).await;
        }
        appended.push((line, began.elapsed()));
    }
    Ok(appended)
}
