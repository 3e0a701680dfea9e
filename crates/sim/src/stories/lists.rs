//! Lists of conflicts that several views have parts of.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use ogv_client::Listing;
use ogv_core::WantedConflicts;

use super::*;

/// Holds so many changes, each with one line of all of some new files, and gives their conflicts.
async fn contest(client: &Client, paths: &[String], count: u32) -> Result<BTreeSet<ogv_core::ConflictId>> {
    let (mut views, mut rival) = (Vec::new(), Draft::new());
    for path in paths {
        let mut draft = Draft::new();
        let text = String::from_iter((0..2 * count).map(|line| format!("line {line}\n")));
        draft.create(Entry { path: path.as_str().into(), mode: Mode::File }, text)?;
        client.land(draft, "").await?;
        let view = client.read_path(path.as_str()).await?;
        rival.splice_all(&view, (0..count).map(|at| (2 * at..2 * at + 1, Bytes::from("first\n"))))?;
        views.push(view);
    }
    client.land(rival, "").await?;
    let hold = async |at: u32| {
        let mut draft = Draft::new();
        views.iter().try_for_each(|view| {
            draft.splice(view, 2 * at..2 * at + 1, format!("second {at}\n")).map(drop)
        })?;
        client.land(draft, "").await
    };
    try_join_all(Vec::from_iter((0..count).map(hold))).await?;
    let wanted = ogv_core::Wanted { conflicts: WantedConflicts::Outline, ..Default::default() };
    let view = client.read(ogv_core::api::Target::File(views[0].file), wanted).await?;
    Ok(view.conflicts.iter().map(|it| it.id).collect())
}

#[test]
fn pages_are_full_and_miss_nothing_though_one_file_has_most_conflicts_or_each_is_in_many() {
    for (crowd, wide) in [(120, 4), (4, 24)] {
        let (mut world, clients) = cluster(4, 1, Placement::Global, |_| {});
        let client = clients[0].clone();
        world.wait(0, async move {
            let mut open = contest(&client, &["crowded".into()], crowd).await?;
            open.extend(contest(&client, &Vec::from_iter((0..6).map(|it| format!("wide{it}"))), wide).await?);
            assert_eq!(open.len() as u32, crowd + wide);
            for limit in [1, 7, 1000] {
                let (mut after, mut listed) = (None, Vec::new());
                loop {
                    let page = client.conflict_page(&Listing::default(), after.as_deref(), limit).await?;
                    assert_eq!(page.conflicts.len(), (limit as usize).min(open.len() - listed.len()));
                    listed.extend(page.conflicts.iter().map(|it| it.id));
                    after = page.next;
                    if after.is_none() {
                        break;
                    }
                }
                assert!(listed.iter().eq(&open));
            }
            for id in open.iter().step_by(5) {
                assert_eq!(client.find_conflict(&id.to_string()).await?.1, *id);
            }
            Ok(())
        });
    }
}
