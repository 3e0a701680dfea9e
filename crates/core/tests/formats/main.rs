//! The formats as `docs/formats.md` gives them. A change to a golden value here breaks stored data.

mod branches;
mod canonical;
mod format_2;
mod format_3;
mod golden;
mod layouts;
mod paths;
mod rights;
mod signatures;

use ogv_core::*;

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn genesis() -> Signed {
    Operation::genesis_at(Level::FORMAT_1, key().public(), "ada", 1, 2).sign(&key()).unwrap()
}

fn operation(body: Body) -> Operation {
    Operation::new(genesis().id, genesis().id, 300, body, &[])
}

fn entry(path: &str) -> Entry {
    Entry { path: path.into(), mode: Mode::File }
}

fn creating(path: &str) -> Operation {
    let content = Some(Piece::Text("x\ny".into()));
    let mut op =
        operation(Body::Edits(vec![Edit::Create { entry: entry(path), content, terms: Default::default() }]));
    op.message = "m".into();
    op.labels.insert("k".into(), "v".into());
    op
}

/// One operation with every kind of edit and piece.
fn everything() -> Operation {
    let edit = |byte, index| EditId { op: OpId([byte; 32]), index };
    let blob = Blob { size: 70_000, hash: Hash([4; 32]), chunks: vec![OpId([5; 32])] };
    let span = |edit, start, count| Span { edit, start, count };
    let hunk = Hunk {
        spends: vec![span(edit(2, 0), 1, 2), span(edit(3, 200), 0, 1)],
        lines: vec![Piece::Text("new\r\n".into()), Piece::Copy(span(edit(3, 200), 7, 3))],
    };
    let rename = Rename {
        spends: edit(2, 0),
        entry: Some(entry("b/c")),
        seen: vec![edit(3, 200)],
        seen_short: Vec::new(),
    };
    let link = Entry { mode: Mode::Symlink, ..entry("d") };
    let mut op = operation(Body::Edits(vec![
        Edit::Content {
            file: edit(2, 0),
            hunks: vec![hunk],
            settles: vec![edit(6, 1)],
            keeps: vec![],
            terms: Default::default(),
        },
        Edit::Name {
            file: edit(2, 0),
            change: Some(rename),
            settles: vec![],
            keeps: vec![edit(6, 2)],
            terms: Default::default(),
        },
        Edit::Create { entry: link, content: Some(Piece::Blob(blob)), terms: Default::default() },
    ]));
    op.vouched = Some("grace".into());
    op
}
