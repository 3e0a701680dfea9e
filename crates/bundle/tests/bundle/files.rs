use std::fs;
use std::path::Path;

use ogv_bundle::{Reader, Writer};
use ogv_core::*;

use crate::History;

fn written(history: &History, path: &Path) -> Vec<u8> {
    let mut writer = Writer::create(path, &history.genesis).unwrap();
    history.packs().into_iter().for_each(|pack| writer.add(pack).unwrap());
    writer.finish().unwrap();
    fs::read(path).unwrap()
}

fn read(path: &Path, bytes: &[u8]) -> Result<Vec<Pack>> {
    fs::write(path, bytes).unwrap();
    Reader::open(path)?.collect()
}

#[test]
fn a_bundle_is_read_back_whole_or_refused() {
    let (history, dir) = (History::varied(2), tempfile::tempdir().unwrap());
    let path = dir.path().join("backup");
    let bytes = written(&history, &path);
    assert_eq!(read(&path, &bytes), Ok(history.packs()));
    assert_eq!(Reader::open(&path).unwrap().genesis, history.genesis);
    for at in 0..bytes.len() {
        assert!(read(&path, &bytes[..at]).is_err(), "cut at {at}");
        let mut damaged = bytes.clone();
        damaged[at] ^= 1 << (at % 8);
        let error = read(&path, &damaged).unwrap_err();
        assert!(error.message.contains("backup"), "{error}");
    }
    assert!(read(&path, &bytes[..bytes.len() - 1]).unwrap_err().message.contains("cut short"));
    assert!(read(&path, &bytes.repeat(2)).unwrap_err().message.contains("follow its end"));
    assert_eq!(read(&path, b"ogvbundl\x02").unwrap_err().code, Code::UnsupportedVersion);
}

#[test]
fn a_bundle_that_lost_any_whole_pack_is_refused() {
    let (history, dir) = (History::varied(6), tempfile::tempdir().unwrap());
    let path = dir.path().join("backup");
    let bytes = written(&history, &path);
    let mut start = 9;
    while start < bytes.len() {
        let end = start + 8 + u32::from_le_bytes(*bytes[start..].first_chunk().unwrap()) as usize;
        assert_eq!(read(&path, &[&bytes[..start], &bytes[end..]].concat()).unwrap_err().code, Code::Corrupt);
        start = end;
    }
}

#[test]
fn an_export_that_fails_leaves_the_last_backup() {
    let (history, dir) = (History::varied(6), tempfile::tempdir().unwrap());
    let path = dir.path().join("backup");
    let bytes = written(&history, &path);
    let mut writer = Writer::create(&path, &history.genesis).unwrap();
    assert_eq!(writer.add(history.packs().remove(1)).unwrap_err().code, Code::Corrupt);
    drop(writer);
    assert_eq!((fs::read(&path).unwrap(), dir.path().read_dir().unwrap().count()), (bytes, 1));
}
