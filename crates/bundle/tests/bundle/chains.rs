use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use ogv_bundle::{Base, Chain, Reader, Writer, in_log_order};
use ogv_core::*;

use crate::{History, position};

/// Writes these of the history's packs, in a file that is named for them.
fn link(history: &History, dir: &Path, range: Range<usize>) -> PathBuf {
    let (path, packs) = (dir.join(format!("to-{}-from-{}", range.end, range.start)), history.packs());
    let cut = packs[..range.start].iter().map(|pack| pack.position).collect();
    let mut writer = match range.start {
        0 => Writer::create(&path, &history.genesis).unwrap(),
        end => Writer::create_on(&path, &history.genesis, &Base { cut, name: format!("to-{end}") }).unwrap(),
    };
    packs[range].iter().for_each(|pack| writer.add(pack.clone()).unwrap());
    writer.finish().unwrap();
    path
}

fn refusal(files: &[&PathBuf]) -> String {
    let files = Vec::from_iter(files.iter().copied().cloned());
    Chain::open(&files).and_then(|chain| chain.require_one_line()).unwrap_err().message
}

#[test]
fn a_chain_in_any_order_has_the_packs_of_a_full_bundle() {
    let (history, dir) = (History::varied(30), tempfile::tempdir().unwrap());
    let all = history.packs().len();
    let mut files = [0..2, 2..3, 3..3, 3..all].map(|range| link(&history, dir.path(), range)).to_vec();
    for _ in 0..files.len() {
        files.rotate_left(1);
        assert_eq!(Chain::open(&files).unwrap().packs().collect::<Result<Vec<_>>>(), Ok(history.packs()));
    }
    files.push(link(&history, dir.path(), 1..4));
    let logged = |files: &[PathBuf]| Vec::from_iter(in_log_order(Chain::open(files).unwrap()).unwrap());
    assert_eq!(logged(&files), logged(&[link(&history, dir.path(), 0..all)]));
    assert_eq!(logged(&files).len(), all);
}

#[test]
fn a_gap_a_stranger_and_a_fork_are_refused_by_name() {
    let (history, dir) = (History::varied(30), tempfile::tempdir().unwrap());
    let [full, second, third, last] = [0..2, 2..3, 3..4, 4..5].map(|range| link(&history, dir.path(), range));
    assert!(refusal(&[&last, &full, &third]).contains("to-4-from-3 goes on from \"to-3\""));
    assert!(refusal(&[&second]).contains("to-3-from-2 goes on from \"to-2\""));

    let (stranger, fork) = (dir.path().join("stranger"), dir.path().join("fork"));
    Writer::create(&stranger, &History::at(Level::FORMAT_2).genesis).unwrap().finish().unwrap();
    assert!(refusal(&[&full, &second, &stranger]).contains("stranger are of different repositories"));
    let base = Base { cut: Reader::open(&full).unwrap().end().unwrap(), name: String::new() };
    let mut writer = Writer::create_on(&fork, &history.genesis, &base).unwrap();
    writer.add(Pack { position: position(99, 1), rests_on: base.cut, ops: Vec::new(), time: None }).unwrap();
    writer.finish().unwrap();
    assert!(refusal(&[&full, &second, &third, &fork]).contains("fork and"));
}

#[test]
fn the_end_of_a_bundle_is_found_only_if_it_is_there() {
    let (history, dir) = (History::varied(2), tempfile::tempdir().unwrap());
    let path = dir.path().join("wide");
    for streams in [2000, 1, 0] {
        let cut = Cut::from_iter((1..=streams).map(|stream| position(stream, 1)));
        let base = Base { cut: cut.clone(), name: String::new() };
        Writer::create_on(&path, &history.genesis, &base).unwrap().finish().unwrap();
        assert_eq!(Reader::open(&path).unwrap().end(), Ok(cut));
    }
    let bytes = fs::read(link(&history, dir.path(), 0..1)).unwrap();
    for length in 0..bytes.len() {
        fs::write(&path, &bytes[..length]).unwrap();
        assert!(Reader::open(&path).and_then(|it| it.end()).is_err(), "{length}");
    }
}
