//! Overlaps of threads that chance seldom arranges, played out on one.

use ogv_core::*;
use ogv_disk::MemoryDisk;
use ogv_edit::{About, Draft, Signer};

use crate::feed::PatchBytes;
use crate::{Config, Slice, View};

/// A view whose only file has this text.
fn view_of(text: String) -> (View, Signer) {
    let key = SecretKey::from_seed([1; 32]);
    let genesis = Operation::genesis(key.public(), "admin", 0, 0).sign(&key).unwrap();
    let (signer, mut draft) = (Signer { repository: genesis.id, author: genesis.id, key }, Draft::new());
    let config = Config {
        cluster: ClusterId(1),
        genesis: genesis.into(),
        shards: Shard::all().collect(),
        receipts: ReceiptKey([0; 32]),
        cache_bytes: 1 << 30,
        checkpoint_patches: 1,
    };
    let view = View::open(&MemoryDisk::new(1), "view", config).unwrap();
    draft.create(Entry { path: "f".into(), mode: Mode::File }, text).unwrap();
    land(&view, &signer, draft);
    (view, signer)
}

fn land(view: &View, signer: &Signer, draft: Draft) {
    let ops = Vec::from_iter(draft.seal(signer, &About::default()).unwrap().operations().cloned());
    let position = Position { stream: StreamId(1), number: view.cut().get(StreamId(1)) + 1 };
    view.apply(vec![Slice::new(position, Cut::default(), &ops, view.shards())]).unwrap();
}

#[test]
fn of_two_checkpoints_from_the_same_head_only_the_first_is_installed() {
    let (view, _) = view_of("text\n".into());
    let (id, covered) = view.snapshot_now(0).unwrap().0.content;
    let heads = [(); 2].map(|()| {
        view.checkpoint(&view.cached(0), view.reduce(id, &covered).unwrap().into(), &covered).unwrap();
        view.snapshot_now(0).unwrap().0.content.1.head
    });
    assert!(heads[0] != 0 && heads[0] == heads[1], "{heads:?}");
}

#[test]
fn a_large_file_moves_on_while_it_is_being_read() {
    const LINES: u32 = 50_000;
    let (view, signer) = view_of("a line\n".repeat(LINES as usize));
    for added in 0..8 {
        let outer = view.visit_now(0, |seen| {
            let (before, mut draft) = (seen.state.view(&Wanted::default())?, Draft::new());
            draft.splice(&before, 0..0, format!("{added}\n"))?;
            land(&view, &signer, draft);
            let after = view.visit_now(0, |seen| seen.state.view(&Wanted::default()))?;
            assert_eq!((before.total_lines, after.total_lines), (LINES + added, LINES + added + 1));
            assert_eq!(seen.state.view(&Wanted::default())?, before);
            Ok(())
        });
        outer.unwrap();
    }
}

#[tokio::test]
async fn a_logged_patch_is_the_one_that_was_sent_whoever_signs_after_a_restart() {
    let (config, mut disk, mut logged) = (view_of(String::new()).0.config, MemoryDisk::new(1), Vec::new());
    for start in 0..4u8 {
        let view = std::sync::Arc::new(View::open(&disk, "view", config.clone()).unwrap());
        let log = |author: u8, lines: usize| {
            let entry = Entry { path: "f".into(), mode: Mode::File };
            let content = Some(Piece::Text("a line\n".repeat(lines).into()));
            let patch = Patch {
                op: OpId([start; 32]),
                author: OpId([author; 32]),
                vouched: author.is_multiple_of(2).then(|| "ada".into()),
                stamp: u64::MAX,
                parents: (0..author).map(|byte| OpId([byte; 32])).collect(),
                edits: vec![(0, Edit::Create { entry, content, terms: Default::default() })],
                format: ogv_core::Format::One,
                role: ogv_core::Role::Edits,
            };
            (view.for_log(PatchBytes::new(&patch)).unwrap(), patch)
        };
        logged.extend(
            [(0, 1), (start + 1, 50), (start + 50, 1), (200, 1000)].map(|(by, lines)| log(by, lines)),
        );
        view.commit().await.unwrap();
        // This author's number is lost, and goes to another.
        log(start + 20, 1);
        logged.iter().for_each(|(bytes, patch)| assert_eq!(view.decode_patch(bytes).unwrap(), *patch));
        disk = disk.after_power_loss();
    }
}
