//! Small, well-signed inputs that once cost a node gigabytes or hours. Each now takes a moment.

use std::time::Duration;

use ogv_core::api::{Answer, Call, FileAnswer, Reply, Submission, Target};
use ogv_core::{
    Body, Code, Edit, EditId, Entry, FileId, FileView, Hunk, Mode, Piece, Rename, Signed, Span, Token,
    Wanted, WantedConflicts, codec, limits,
};
use ogv_fuzz::cluster::{GENESIS, Running, sign, simulate};
use ogv_reduce::Picture;

fn entry(path: &str) -> Entry {
    Entry { path: path.into(), mode: Mode::File }
}

fn edits(stamp: u64, edits: impl IntoIterator<Item = Edit>) -> Signed {
    sign(stamp, Body::Edits(edits.into_iter().collect()), &[]).unwrap()
}

fn empty_file(path: &str) -> Edit {
    Edit::Create { entry: entry(path), content: None, terms: Default::default() }
}

async fn with_blank_lines(lines: u32) -> (Running, EditId) {
    let content = Some(Piece::Text("\n".repeat(lines as usize).into()));
    let (cluster, create) = (
        Running::new(1).await,
        edits(0, [Edit::Create { entry: entry("f"), content, terms: Default::default() }]),
    );
    cluster.save(&create).await.unwrap();
    (cluster, EditId { op: create.id, index: 0 })
}

fn write(file: EditId, gaps: std::ops::Range<u32>, piece: Piece) -> Edit {
    let spends = vec![Span { edit: file, start: gaps.start, count: gaps.len() as u32 }];
    Edit::Content {
        file,
        hunks: vec![Hunk { spends, lines: vec![piece] }],
        settles: vec![],
        keeps: vec![],
        terms: Default::default(),
    }
}

async fn read(cluster: &Running, token: &Token, file: EditId, wanted: Wanted) -> FileView {
    let reply =
        cluster.ask(token, Call::read(Target::File(FileId(file)), wanted.clone())).await.unwrap().reply;
    let Reply::Answer(Answer::Files(mut files)) = reply else { panic!("{reply:?}") };
    match files.remove(0).unwrap() {
        FileAnswer::View(view) => *view,
        FileAnswer::Image { head, update } => {
            Picture::updated(None, &update).unwrap().fill(*head, wanted.lines).unwrap()
        }
        FileAnswer::Crowded { .. } => panic!("these files have few conflicts"),
    }
}

#[test]
fn the_audit_passes_over_a_file_that_copies_have_blown_up() {
    simulate(async {
        let (cluster, file) = with_blank_lines(1 << 20).await;
        for gap in 0..64 {
            let copy = Piece::Copy(Span { edit: file, start: 0, count: 1 << 20 });
            cluster.save(&edits(1, [write(file, gap..gap + 1, copy)])).await.unwrap();
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
        let view =
            read(&cluster, &Token::default(), file, Wanted { lines: Some(0..1), ..Wanted::default() }).await;
        assert_eq!(view.total_lines, 65 << 20);
        assert_eq!(cluster.node(0).status().metrics["sampled_files_total"], 0.0);
    })
}

#[test]
fn an_id_that_is_repeated_is_answered_once() {
    simulate(async {
        let (cluster, file) = with_blank_lines(5000).await;
        let many = edits(1, (0..5000).map(|gap| write(file, gap..gap + 1, Piece::Text("x\n".into()))));
        let token = cluster.save(&many).await.unwrap();
        let view =
            read(&cluster, &token, file, Wanted { fates: vec![many.id; 5000], ..Wanted::default() }).await;
        assert_eq!(view.fates.len(), 5000);
        let authors = cluster.ask(&token, Call::Authors { grants: vec![GENESIS.id; 5000] }).await;
        assert!(matches!(authors.unwrap().reply, Reply::Authors(authors) if authors.len() == 1));
    })
}

#[test]
fn a_frame_of_empty_submissions_is_refused_without_being_spelt_out() {
    let call = Call::Save(vec![Submission { op: Default::default(), receipts: vec![] }; 100_000].into());
    let call: Call = codec::decode(&codec::encode(&call)).unwrap();
    assert!(call.submissions().unwrap().len() < 5000);
    let answer = simulate(async { Running::new(1).await.ask(&Token::default(), call).await });
    assert_eq!(answer.unwrap_err().code, Code::TooLarge);
}

#[test]
fn an_error_does_not_repeat_a_huge_path_or_prefix() {
    simulate(async {
        let (cluster, huge) = (Running::new(1).await, "\x01".repeat(1 << 20));
        let read = Call::read(Target::Path(huge.as_str().into()), Wanted::default());
        for call in [read, Call::Find { prefix: huge }] {
            let error = match cluster.ask(&Token::default(), call).await.map(|it| it.reply) {
                Ok(Reply::Answer(Answer::Files(mut files))) => files.remove(0).unwrap_err(),
                other => other.unwrap_err(),
            };
            assert!(error.message.len() < 1000);
        }
    })
}

#[test]
fn conflicts_that_all_name_the_same_winners_fit_in_an_answer() {
    const EDITS: u32 = 2500;
    simulate(async {
        let (cluster, file) = with_blank_lines(EDITS).await;
        let line = || Piece::Text("x\n".into());
        let winners = edits(1, (0..EDITS).map(|gap| write(file, gap..gap + 1, line())));
        let losers = edits(2, (0..EDITS - 1).map(|gap| write(file, gap..EDITS, line())));
        let token = cluster.save_all(&[winners, losers]).await;
        let outline = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
        let view = read(&cluster, &token, file, outline).await;
        assert_eq!(view.open_conflicts, EDITS - 1);
        assert!(!view.conflicts.is_empty() && codec::encode(&view).len() < limits::FRAME_BYTES);
    })
}

#[test]
fn a_listing_of_long_paths_fits_in_an_answer() {
    simulate(async {
        let (cluster, directory) = (Running::new(1).await, format!("{}/", "d".repeat(250)).repeat(16));
        let creates = |op| edits(0, (0..1700).map(|file| empty_file(&format!("{directory}{op}-{file}"))));
        let token = cluster.save_all(&Vec::from_iter((0..10).map(creates))).await;
        let (scope, limit) = (Default::default, u32::MAX);
        let list = Call::List { scope: scope(), recursive: true, after: None, limit };
        let page = cluster.ask(&token, list).await.unwrap();
        assert!(codec::encode(&page).len() < limits::FRAME_BYTES);
        let (mut after, mut seen) = (None, 0);
        loop {
            let changed = Call::Changed { since: Token::default(), scope: scope(), after, limit };
            let Reply::Changed(page) = cluster.ask(&token, changed).await.unwrap().reply else { panic!() };
            assert!(codec::encode(&page).len() < limits::FRAME_BYTES);
            (after, seen) = (page.items.last().map(|last| last.file), seen + page.items.len());
            if !page.more {
                return assert_eq!(seen, 17_000);
            }
        }
    })
}

#[test]
fn thousands_of_files_may_claim_one_path() {
    simulate(async {
        let (cluster, mut saved) = (Running::new(1).await, vec![GENESIS.clone()]);
        // The second brings a better claim.
        for (stamp, files) in [(2, 10_000), (1, 1)] {
            let creates = edits(stamp, vec![empty_file("f"); files]);
            let token = cluster.save(&creates).await.unwrap();
            let Reply::Digest(digests) = cluster.ask(&token, Call::Digest).await.unwrap().reply else {
                panic!()
            };
            saved.push(creates);
            assert_eq!(digests, ogv_reduce::plain::Replay::sums(&saved).finish());
        }
    })
}

#[test]
fn one_file_may_claim_thousands_of_paths() {
    simulate(async {
        let (cluster, file) = with_blank_lines(1).await;
        let rename = |number: usize| {
            let change = Some(Rename {
                spends: file,
                entry: Some(entry(&number.to_string())),
                seen: vec![],
                seen_short: Vec::new(),
            });
            Edit::Name { file, change, settles: vec![], keeps: vec![], terms: Default::default() }
        };
        let token = cluster.save(&edits(1, (0..limits::EDITS).map(rename))).await.unwrap();
        assert_eq!(read(&cluster, &token, file, Wanted::default()).await.entry, Some(entry("0")));
    })
}

#[test]
fn publishing_a_part_again_and_again_adds_nothing_to_the_view() {
    simulate(async {
        let cluster = Running::new(1).await;
        let files = (0..1000).map(|number| empty_file(&number.to_string()));
        let part = sign(0, Body::Staged(files.collect()), &[]).unwrap();
        cluster.save(&part).await.unwrap();
        let mut sizes = Vec::new();
        for stamp in 0..50 {
            let token = cluster.save(&sign(stamp, Body::Publish(vec![part.id]), &[]).unwrap()).await.unwrap();
            cluster.ask(&token, Call::Cut).await.unwrap();
            sizes.push(cluster.node(0).status().metrics["view_log_bytes"]);
        }
        assert!(sizes[49] < 1.5 * sizes[0], "{sizes:?}");
    })
}
