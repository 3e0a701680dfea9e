//! What an agent's change must not do by mistake.

use futures::TryStreamExt;
use ogv_client::Wish;
use ogv_core::*;

use crate::story::*;
use crate::world::create;

#[test]
fn a_request_that_was_cancelled_and_repeated_applies_once() {
    run(async |world| {
        world.start_with([("f", "log")]).await;
        let (a, mut requests) = (world.by('A'), 0);
        let append = async || {
            let view = std::sync::Arc::new(a.live().read_path("f").await?);
            a.plan(vec![splice(&view, view.total_lines..view.total_lines, "entry")]).await
        };
        // It is cancelled one step later each time, until it is too late to cancel.
        for steps in 0.. {
            let mut landing = Box::pin(a.once(&steps, "", append()));
            let mut is_done = false;
            for _ in 0..steps {
                is_done = is_done || futures::poll!(&mut landing).is_ready();
                tokio::time::sleep(std::time::Duration::from_micros(300)).await;
            }
            drop(landing);
            if is_done {
                break;
            }
            a.once(&steps, "", append()).await.unwrap();
            requests += 1;
            assert_eq!(world.read("f").await.total_lines, 1 + requests);
        }
        assert!(requests > 2);
    })
}

#[test]
fn a_link_or_a_file_without_lines_is_not_garbled() {
    run(async |world| {
        let link =
            ogv_client::Change::Create(Entry { path: "link".into(), mode: Mode::Symlink }, "target".into());
        world
            .land('A', [link, create("wide", &b"\xff\xfea\0\n\0"[..]), create("png", &b"\x89PNG\0\n"[..])])
            .await;
        for path in ["link", "wide", "png"] {
            let refused = world.admin.plan(vec![splice(&world.read(path).await, 1..1, "more")]).await;
            assert_eq!(refused.err().map(|it| it.code), Some(Code::Invalid), "{path}");
        }
    })
}

#[test]
fn a_new_file_does_not_push_out_one_that_is_there() {
    run(async |world| {
        world.start_with([("a", "1"), ("d/f", "1")]).await;
        for path in ["a", "a/b", "d"] {
            assert!(world.admin.plan(vec![create(path, "")]).await.is_err(), "{path}");
        }
    })
}

#[test]
fn the_log_has_each_change_once_and_the_last_saved_first() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1"), ("g", "1")]).await;
        let whole = world.land('A', [put(&f, "2"), put(&g, "2")]).await.op;
        let held = world.land('B', [put(&f, "3")]).await.op;
        let (c, mut draft) = (world.by('C'), ogv_edit::Draft::new());
        draft.create(Entry { path: "old".into(), mode: Mode::File }, "").unwrap();
        let old = draft.seal(c.signer(), &ogv_edit::About { stamp: 5, ..c.about("") }).unwrap();
        c.send(&old).await.unwrap();
        world.now().await;
        let log: Vec<_> = world.admin.log(Default::default()).map_ok(|it| it.id).try_collect().await.unwrap();
        assert_eq!(log[..3], [old.op, held, whole]);
    })
}

#[test]
fn replacing_everywhere_names_a_place_that_came_after_the_read() {
    run(async |world| {
        let [f] = world.start_with([("f", "old() 1 2 3")]).await;
        world.land('B', [splice(&f, 4..4, "old()")]).await;
        let every = Wish::Replace { old: "old".into(), new: "new".into(), every: true };
        assert_eq!(world.land('A', [to(&f, every)]).await.left[0].line, Some(4));
    })
}

#[test]
fn a_name_is_not_taken_for_the_start_of_a_key() {
    run(async |world| {
        let agent = |seed, name: &str| {
            let key = SecretKey::from_seed([seed; 32]).public();
            Grant { key, name: name.into(), kind: Kind::Agent, admin: false, vouch: false }
        };
        let first = agent(20, "first");
        let name = first.key.to_string()[..2].to_owned();
        for grant in [first, agent(21, &name)] {
            world.admin.grant(grant).await.unwrap();
        }
        assert_eq!(world.admin.revoke_named(&name).await.unwrap_err().code, Code::Ambiguous);
        assert_eq!(world.admin.revoke_named("first").await.unwrap().0.grant.name, "first");
    })
}

#[test]
fn a_saved_change_can_be_sent_again_after_its_key_is_revoked() {
    run(async |world| {
        let parcel = world.by('A').sign(world.plan('A', [create("f", "1\n")]).await, "").unwrap();
        world.by('A').deliver(&parcel).await.unwrap();
        world.admin.revoke_named("A").await.unwrap();
        assert!(world.admin.deliver(&parcel).await.unwrap().saved);
    })
}

#[test]
fn the_author_of_a_rule_that_has_no_effect_is_told() {
    run(async |world| {
        let rules = "\u{feff}# Lists\rlog=all\r\n*.toml=words\n";
        let landed = world.land('A', [create(".ogvrules", rules)]).await;
        let left = Vec::from_iter(landed.left.iter().map(|it| (it.line, &*it.reason)));
        assert_eq!(
            left,
            [(Some(2), "line 3 is saved, but is no rule: it is not of the form GLOB=all or GLOB=whole")]
        );
        assert!(world.by('B').rules().await.unwrap().keeps_all(&"log".into()));
    })
}

/// As an import's do after the visit to a tag. Both wait for a parent, so the node checks each by itself.
#[test]
fn an_edit_that_comes_with_the_return_of_its_file_is_not_held() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2")]).await;
        world.land('A', [to(&f, Wish::Delete)]).await;
        let client = world.by('A');
        let deleted = client.read(api::Target::File(f.file), Wanted::default()).await.unwrap();
        let [mut late, mut back, mut edit] = [(); 3].map(|()| ogv_edit::Draft::new());
        late.create(Entry { path: "g".into(), mode: Mode::File }, "g\n").unwrap();
        back.restore(&deleted, f.last_entry.clone()).unwrap();
        edit.write(&f, lines("1 x 2")).unwrap();
        let mut after = Vec::new();
        let [late, back, edit] = [late, back, edit].map(|mut draft| {
            (draft.claiming.each_file, draft.claiming.is_import) = (true, true);
            let about = ogv_edit::About { after: after.clone(), ..client.about("") };
            let sealed = draft.seal_unstaged(client.signer(), &about).unwrap();
            after.push(api::Ack { op: sealed.op, receipt: Receipt::default() });
            sealed.submissions().concat()
        });
        let late = async {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            client.submit(late).await
        };
        futures::try_join!(client.submit([back, edit].concat()), late).unwrap();
        assert_eq!((world.text("f").await, world.open().await.len()), (lines("1 x 2"), 0));
    })
}
