//! The entries of lists.

use std::time::Duration;

use futures::future::join_all;
use ogv_core::*;

use crate::cluster::*;

fn append(file: &FileView, line: &str, manner: Manner) -> Body {
    let Edit::Content { file, mut hunks, settles, keeps, terms } = rewrite(file, line) else {
        unreachable!()
    };
    hunks[0].spends = vec![Span { edit: file, start: 3, count: 1 }];
    Body::Edits(vec![Edit::Content { file, hunks, settles, keeps, terms: Terms { manner, ..terms } }])
}

#[tokio::test(start_paused = true)]
async fn racing_entries_all_land_and_racing_insertions_wait() {
    let cluster = Cluster::at(Level::FORMAT_3).await;
    let files = [cluster.file("LIST").await, cluster.file("other").await];
    join_all((0..6).map(async |number| {
        let name = format!("agent {number}");
        let agent = cluster.agent(&name).await.in_region(&format!("r{}", number % 3)).unwrap();
        for (file, manner) in files.iter().zip([Manner::Entry, Manner::Plain]) {
            land(&agent, append(file, &name, manner)).await.unwrap();
        }
    }))
    .await;
    tokio::time::sleep(Duration::from_secs(3)).await;

    let mut lines = Vec::from_iter(cluster.text("LIST").await.lines().skip(3).map(String::from));
    lines.sort();
    assert_eq!(lines, Vec::from_iter((0..6).map(|number| format!("agent {number}"))));
    let open = async |path| cluster.admin.read_path(path).await.unwrap().open_conflicts;
    assert_eq!([open("LIST").await, open("other").await], [0, 1]);
    let settled = cluster.operations().await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.operations().await, settled);
}
