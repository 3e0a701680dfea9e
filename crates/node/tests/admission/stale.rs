//! The node's check.

use ogv_core::api::*;
use ogv_core::*;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn a_stale_edit_of_either_format_waits_although_it_would_have_won() {
    for format in [Level::FORMAT_1, Level::FORMAT_2] {
        let cluster = Cluster::at(Level::FORMAT_2).await;
        let (file, late) = (cluster.file("f").await, cluster.agent("late").await);
        // The first by its stamp, and by its format.
        let edit = Operation { stamp: 1, ..operation(&late, Body::Edits(vec![rewrite(&file, "stale")])) };
        let stale = edit.at_level(format).sign(late.key()).unwrap();
        let hotfix = sign(&cluster.admin, Body::Edits(vec![rewrite(&file, "hotfix")]));
        send(&cluster.admin, &hotfix).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;

        let wanted = Wanted { fates: vec![stale.id], ..Wanted::default() };
        let read = Call::read(Target::File(file.file), wanted);
        let (saved, response) = late.in_region("r1").unwrap().save_then(saving(&stale), Some(read)).await;
        let reply = response.map(|it| it.map(|it| it.reply));
        let ([Ok(Saved::Acked(_))], Some(Ok(Reply::Answer(Answer::Files(files))))) = (&saved[..], &reply)
        else {
            panic!("{saved:?}")
        };
        let [Ok(FileAnswer::View(view) | FileAnswer::Image { head: view, .. })] = &files[..] else {
            panic!("{files:?}")
        };
        assert!(matches!(view.fates[..], [(_, Fate::Open(_))]));
        assert_eq!(cluster.text("f").await, "a\nhotfix\nc\n");

        // The edit in the tree is contested now, but it is saved, so sending it again holds nothing.
        let before = cluster.operations().await;
        send(&cluster.admin.in_region("r2").unwrap(), &hotfix).await.unwrap();
        assert_eq!((cluster.text("f").await, cluster.operations().await), ("a\nhotfix\nc\n".into(), before));
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_may_have_a_stale_edit_refused_and_an_admin_may_skip_the_check() {
    let cluster = Cluster::at(Level::FORMAT_2).await;
    let (file, late) = (cluster.file("f").await, cluster.agent("late").await);
    let stale = sign(&late, Body::Edits(vec![rewrite(&file, "stale")]));
    land(&cluster.admin, Body::Edits(vec![rewrite(&file, "hotfix")])).await.unwrap();
    let before = cluster.operations().await;
    late.latest().await.unwrap();

    let with = |if_stale| Saving { if_stale, ..saving(&stale) };
    assert_eq!(late.save(with(IfStale::Refuse)).await, [Ok(Saved::Stale(vec![file.file]))]);
    let said_to_be_checked = Saving { checked_ms_ago: Some(0), ..with(IfStale::Refuse) };
    assert_eq!(late.save(said_to_be_checked).await, [Ok(Saved::Stale(vec![file.file]))]);
    assert_refused(late.save(with(IfStale::Ignore)).await.remove(0), Code::Forbidden, "only an admin");
    assert_eq!(cluster.operations().await, before);
    cluster.admin.save(with(IfStale::Ignore)).await.remove(0).unwrap();
    assert_eq!(cluster.operations().await, before + 1, "no hold and no grant come with it");
}

#[tokio::test(start_paused = true)]
async fn a_pack_ends_where_its_caller_says() {
    let cluster = Cluster::at(Level::FORMAT_2).await;
    let ops =
        ["a", "b", "c"].map(|path| saving(&sign(&cluster.admin, Body::Edits(vec![creation(path)]))).ops);
    let saved =
        cluster.admin.save(Saving { ops: ops.concat(), pack_ends: vec![0], ..Saving::default() }).await;
    let pack = |saved: &Result<Saved>| {
        if let Ok(Saved::Acked(ack)) = saved { ack.receipt.position.number } else { 0 }
    };
    assert!(saved.iter().map(pack).eq([1, 2, 2]), "{saved:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stale_edit_of_a_staged_part_waits_whether_or_not_its_publish_comes_with_it() {
    for is_together in [true, false] {
        let cluster = Cluster::at(Level::FORMAT_2).await;
        let (file, late) = (cluster.file("f").await, cluster.agent("late").await);
        let old = |body| operation(&late, body).at_level(Level::FORMAT_1);
        let part = Operation { stamp: 1, ..old(Body::Staged(vec![rewrite(&file, "stale")])) }
            .sign(late.key())
            .unwrap();
        let publish = old(Body::Publish(vec![part.id])).sign(late.key()).unwrap();
        let ops = [saving(&part).ops, saving(&publish).ops].concat();
        if !is_together {
            send(&late, &part).await.unwrap();
        }
        land(&cluster.admin, Body::Edits(vec![rewrite(&file, "hotfix")])).await.unwrap();
        late.latest().await.unwrap();
        late.submit(ops[usize::from(!is_together)..].to_vec()).await.unwrap();
        let holds: f64 = cluster.nodes.iter().map(|node| node.status().metrics["holds_total"]).sum();
        assert_eq!((cluster.text("f").await, holds), ("a\nhotfix\nc\n".into(), 1.0));
    }
}

#[tokio::test(start_paused = true)]
async fn edits_that_are_built_on_a_stale_one_wait_with_it_however_they_are_sent() {
    for (regions, is_one_call) in [(["r0"; 3], true), (["r0"; 3], false), (["r0", "r1", "r2"], false)] {
        let cluster = Cluster::at(Level::FORMAT_3).await;
        let (file, late) = (cluster.file("f").await, cluster.agent("late").await);
        let mut chain = Vec::<Signed>::new();
        for depth in 1..=3 {
            let mut edit = rewrite(&file, "stale");
            if let (Edit::Content { hunks, .. }, Some(last)) = (&mut edit, chain.last()) {
                hunks[0].spends = vec![Span { edit: EditId { op: last.id, index: 0 }, start: 0, count: 2 }];
            }
            let op = Operation { stamp: 1000 * depth, ..operation(&late, Body::Edits(vec![edit])) };
            chain.push(op.sign(late.key()).unwrap());
        }
        land(&cluster.admin, Body::Edits(vec![rewrite(&file, "hotfix")])).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        if is_one_call {
            late.submit(chain.iter().flat_map(|it| saving(it).ops).collect()).await.unwrap();
        } else {
            let sending = async |(signed, region)| send(&late.in_region(region).unwrap(), signed).await;
            futures::future::try_join_all(chain.iter().zip(regions).map(sending)).await.unwrap();
        }
        assert_eq!(cluster.text("f").await, "a\nhotfix\nc\n", "{regions:?} {is_one_call}");
    }
}
