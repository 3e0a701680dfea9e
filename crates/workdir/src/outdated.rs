//! Knows an older version of a file when it comes back: from an editor's stale buffer, a backup, `rsync` or Git.
//!
//! To land it would take back all that syncs have brought since. So each sync notes the hashes of the versions that it
//! replaces, in `.ogv/outdated`. A record is a short key and a hash, and the key chooses one of a few small files, so
//! that a land reads little. Nothing is flushed: a power cut may lose the last records, and harms no others.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use gix::bstr::ByteSlice;
use ogv_core::{FileId, Hash, RepoPath, Result, codec, split_lines};
use ogv_edit::{Change, Sketch, diff_lines, is_worded, pair_moves};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Home;
use crate::tree::failed;

const DIRECTORY: &str = ".ogv/outdated";
const SHARDS: u8 = 16;
/// So many versions of each file are known again by their hashes.
const VERSIONS: usize = 32;
/// Of the newest so many the text is kept too, so that they are known again after an edit.
pub const TEXTS: usize = 16;
/// So many lines may well be written alike by two people.
const TYPED_TWICE: usize = 4;
/// A shard of fewer records is never trimmed.
const FEW: usize = 1024;

/// Whose versions they are.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key([u8; 8]);

type Record = (Key, Hash);
const RECORD_BYTES: usize = size_of::<Record>();

impl Key {
    pub fn of_file(file: FileId) -> Self {
        Self::of(&codec::encode(&file))
    }

    /// An editor knows a file by its path, whatever id that has by now.
    pub fn of_path(path: &RepoPath) -> Self {
        Self::of(&path.0)
    }

    /// For the versions that syncs have brought there, as against those that were landed from here.
    pub fn of_arrivals(path: &RepoPath) -> Self {
        Self::of(&[b"/", &path.0[..]].concat())
    }

    /// For the versions that the copy's own lands have replaced there. To go back to one is as a rule meant.
    pub fn of_lands(path: &RepoPath) -> Self {
        Self::of(&[b"//", &path.0[..]].concat())
    }

    /// For edits as they were before a sync merged them, until the file lands.
    pub fn of_merges(path: &RepoPath) -> Self {
        Self::of(&[b"////", &path.0[..]].concat())
    }

    /// For the user's own versions that count as outdated all the same: those of lands, once a volume may have brought
    /// them back, and those of merges, once the file has landed.
    pub fn of_own(path: &RepoPath) -> Self {
        Self::of(&[b"///", &path.0[..]].concat())
    }

    fn of(bytes: &[u8]) -> Self {
        Self(*Hash::of(bytes).0.first_chunk().expect("a hash is longer"))
    }

    fn shard(self) -> u8 {
        self.0[0] % SHARDS
    }
}

pub struct Outdated(PathBuf);

impl Outdated {
    pub fn of(home: &Home) -> Self {
        Self(home.root.join(DIRECTORY))
    }

    pub fn note(&self, records: impl Iterator<Item = Record>) -> Result<()> {
        let append = |(shard, new): (u8, Vec<Record>)| {
            fs::create_dir_all(&self.0)?;
            let file = File::options().write(true).create(true).truncate(false).open(self.file(shard))?;
            let found = file.metadata()?;
            let had = found.len() as usize / RECORD_BYTES;
            let has_doubled = (had + new.len()).ilog2() > had.max(FEW).ilog2();
            // With another link, it is another working copy's too.
            if has_doubled || found.nlink() > 1 {
                return self.replace(shard, [self.read(shard)?, new].concat());
            }
            file.write_all_at(&encode(&new), (had * RECORD_BYTES) as u64)
        };
        by_shard(records).into_iter().try_for_each(append).map_err(failed("write", DIRECTORY))
    }

    pub fn forget(&self, records: impl Iterator<Item = Record>) -> Result<()> {
        let remove = |(shard, gone): (u8, Vec<Record>)| {
            let gone = FxHashSet::from_iter(gone);
            self.replace(shard, self.read(shard)?.into_iter().filter(|it| !gone.contains(it)).collect())
        };
        by_shard(records).into_iter().try_for_each(remove).map_err(failed("write", DIRECTORY))
    }

    /// The versions of each, newest first.
    pub fn versions(&self, keys: impl Iterator<Item = Key>) -> Result<FxHashMap<Key, Vec<Hash>>> {
        let mut found = FxHashMap::from_iter(keys.map(|key| (key, Vec::new())));
        for shard in std::collections::BTreeSet::from_iter(found.keys().map(|key| key.shard())) {
            for (key, hash) in self.read(shard).map_err(failed("read", DIRECTORY))?.into_iter().rev() {
                found.entry(key).and_modify(|versions| versions.push(hash));
            }
        }
        Ok(found)
    }

    /// The versions whose text is to be kept.
    pub fn needed(&self) -> Result<Vec<Hash>> {
        let shards: io::Result<Vec<_>> = (0..SHARDS).map(|shard| self.read(shard)).collect();
        let shards = shards.map_err(failed("read", DIRECTORY))?;
        Ok(shards.into_iter().flat_map(|records| newest(records, TEXTS)).map(|it| it.1).collect())
    }

    fn file(&self, shard: u8) -> PathBuf {
        self.0.join(format!("{shard:x}"))
    }

    /// Oldest first.
    fn read(&self, shard: u8) -> io::Result<Vec<Record>> {
        let bytes = match fs::read(self.file(shard)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let decode = |record: &[u8]| Some((Key(*record.first_chunk()?), Hash(*record.last_chunk()?)));
        Ok(bytes.chunks_exact(RECORD_BYTES).filter_map(decode).collect())
    }

    fn replace(&self, shard: u8, records: Vec<Record>) -> io::Result<()> {
        crate::home::replace_unflushed(&self.file(shard), &encode(&newest(records, VERSIONS)))
    }
}

fn encode(records: &[Record]) -> Vec<u8> {
    records.iter().flat_map(|(key, hash)| key.0.into_iter().chain(hash.0)).collect()
}

fn by_shard(records: impl Iterator<Item = Record>) -> BTreeMap<u8, Vec<Record>> {
    let mut shards = BTreeMap::<_, Vec<_>>::new();
    records.for_each(|record| shards.entry(record.0.shard()).or_default().push(record));
    shards
}

/// The last `most` records of each key.
fn newest(mut records: Vec<Record>, most: usize) -> Vec<Record> {
    let mut left = FxHashMap::<Key, usize>::default();
    records.iter().for_each(|(key, _)| *left.entry(*key).or_default() += 1);
    records.retain(|(key, _)| {
        left.entry(*key).and_modify(|left| *left -= 1);
        left[key] < most
    });
    records
}

/// Whether `text` is an edit of `former`, or else of the `base` that replaced it. `None` if it has changed every place
/// where the two differ. Line ends do not count.
///
/// It is of `former` if it still has that one's lines at all those places. An edit may also have hit some of them.
/// Then it must have none as `base` has it, and be nearer to `former`. It has a place as `base` does if it has the new
/// lines, wherever they stand: they may have been moved, or a diff may put them elsewhere.
///
/// If all those places are `of_others`, the user may have typed a few of them too, such as an import. So it is also of
/// `former` if it takes back at least as much as it has.
pub fn is_made_from(former: &[u8], base: &[u8], text: &[u8], of_others: bool) -> Option<bool> {
    let [former, base, text] = [former, base, text].map(|it| it.replace("\r\n", "\n"));
    let changed = |from: &[u8]| {
        let changes = diff_lines(from, &text);
        let size: usize = changes.iter().map(|it| it.before.len() + it.after.len()).sum();
        (Vec::from_iter(changes.into_iter().map(|it| it.before)), size)
    };
    let lines = [&former, &base, &text].map(|it| Vec::from_iter(split_lines(it).map(<[u8]>::trim_ascii)));
    let [old, new, own] = lines.each_ref().map(|it| FxHashSet::from_iter(it.iter().copied()));
    let added =
        |it: &Change| lines[1][it.after.clone()].iter().filter(|it| is_worded(it) && !old.contains(*it));
    let removed =
        |it: &Change| lines[0][it.before.clone()].iter().any(|it| is_worded(it) && !new.contains(it));
    let is_kept = |place: &Change| added(place).next().is_some() && added(place).all(|it| own.contains(it));
    let brought = diff_lines(&former, &base);
    if brought.iter().filter(|it| is_kept(it)).count() > if of_others { brought.len() / 2 } else { 0 } {
        return Some(false);
    }
    let ((in_former, from_former), (in_base, from_base)) = (changed(&former), changed(&base));
    let mut taken_back =
        Vec::from_iter(brought.iter().filter(|it| !is_kept(it) && !touches(&in_former, &it.before)));
    let had = Vec::from_iter(brought.iter().filter(|it| is_kept(it) || !touches(&in_base, &it.after)));
    if !taken_back.is_empty() && taken_back.len() == brought.len() {
        return Some(true);
    }
    if had.is_empty() {
        return (!taken_back.is_empty() && from_former < from_base).then_some(true);
    }
    // Lines that were only moved may be moved on, or removed.
    taken_back.retain(|it| removed(it) || added(it).next().is_some());
    let size =
        |places: &[&Change]| places.iter().map(|it| it.before.len().max(it.after.len())).sum::<usize>();
    Some(of_others && had.len() <= taken_back.len() && size(&had) <= size(&taken_back).max(TYPED_TWICE))
}

/// Whether two texts are as alike as the ends of a move.
pub fn are_alike(path: &RepoPath, one: &[u8], other: &[u8]) -> bool {
    !pair_moves(&[Sketch::new(path, one)], &[Sketch::new(path, other)], &[]).is_empty()
}

/// What an older version is once a merge has carried it along: `next`, but as `former` wherever only that differs from
/// `base`.
pub fn carried(former: &[u8], base: &[u8], next: &[u8]) -> Vec<u8> {
    let (back, ahead) = (replacements(base, former), replacements(base, next));
    let (back, _) = apart_from(back, &ahead);
    replaced(base, [back, ahead].concat())
}

/// `base` with only those changes of `theirs` that meet one of `ours`. So it lacks what a merge has brought unseen.
pub fn with_clashes(base: &[u8], ours: &[u8], theirs: &[u8]) -> Vec<u8> {
    replaced(base, apart_from(replacements(base, theirs), &replacements(base, ours)).1)
}

/// Some lines, and the text that takes their place.
type Replacement = (Range<usize>, Vec<u8>);

fn replacements(before: &[u8], after: &[u8]) -> Vec<Replacement> {
    let lines = Vec::from_iter(split_lines(after));
    diff_lines(before, after).into_iter().map(|it| (it.before, lines[it.after].concat())).collect()
}

/// Those that an unchanged line parts from all `others`, and the rest.
fn apart_from(all: Vec<Replacement>, others: &[Replacement]) -> (Vec<Replacement>, Vec<Replacement>) {
    all.into_iter().partition(|(lines, _)| {
        let next = others.get(others.partition_point(|it| it.0.end < lines.start));
        next.is_none_or(|it| it.0.start > lines.end)
    })
}

fn replaced(base: &[u8], mut replacements: Vec<Replacement>) -> Vec<u8> {
    replacements.sort_by_key(|it| it.0.start);
    let (lines, mut text, mut next) = (Vec::from_iter(split_lines(base)), Vec::new(), 0);
    for (place, new) in replacements {
        text.extend([lines[next..place.start].concat(), new].concat());
        next = place.end;
    }
    [text, lines[next..].concat()].concat()
}

/// Whether any of `changed`, which are in order, is within `lines`, or at that place if there are none.
fn touches(changed: &[Range<usize>], lines: &Range<usize>) -> bool {
    let near = changed[changed.partition_point(|it| it.end < lines.start)..].iter();
    near.take_while(|it| it.start <= lines.end)
        .any(|it| lines.is_empty() || it.start < lines.end && lines.start < it.end)
}

#[test]
fn an_edit_of_the_old_text_is_told_from_one_of_the_new() {
    let is_old = |text: &str| {
        is_made_from(b"a\nb\nc\nd\n", b"a\nB\nc\nd\nfix\n", text.as_bytes(), false) == Some(true)
    };
    assert!(is_old("A\nb\nc\nd\n"));
    assert!(is_old("A\r\nb\r\nc\r\nd\r\n"));
    assert!(is_old("a\nb\nc\nd\nmine\n"));
    assert!(!is_old("A\nB\nc\nd\nfix\n"));
    assert!(!is_old("a\nB\nc\nd\n"));
    assert!(!is_old("fix\na\nb\nc\nd\n"));
    assert!(!is_old("a\nb\nc\nd\nfix\n"));
    assert!(!is_old("a\nbetter\nc\nd\nbetter fix\n"));
}

#[test]
fn a_few_lines_that_both_have_typed_do_not_clear_an_old_text() {
    let is_old = |base: &str, text: &str| {
        is_made_from(b"a\nb\nc\nd\n", base.as_bytes(), text.as_bytes(), true) == Some(true)
    };
    assert!(is_old("use x\nuse y\na\nb\nfix\nc\nd\n", "use x\nuse y\na\nb\nc\nd\nmine\n"));
    assert!(is_old("use x\na\nb\nd\n", "use x\na\nb\nc\nd\nmine\n"));
    assert!(!is_old("use x\na\nb\nfix\nc\nd\nmore\n", "use x\na\nb\nc\nd\nmore\n"));
    assert!(!is_old("use x\na\nb\nfix\nc\nd\n", "use x\na\nb\nc\nd\nfix\n"));
    assert!(!is_old("use x\na\nb\nfix\nc\nd\n", "use x\na\nb\nbetter\nc\nd\n"));
    assert!(!is_old("b\nc\nd\na\n", "b\nc\nd\n"));
}

#[test]
fn the_newest_versions_outlast_any_number_of_syncs() {
    let directory = tempfile::tempdir().unwrap();
    let outdated = Outdated(directory.path().join("outdated"));
    let [busy, quiet] = ["busy", "quiet"].map(|path| Key::of_path(&path.into()));
    let version = |number: usize| Hash::of(&number.to_le_bytes());
    outdated.note([(quiet, version(0))].into_iter()).unwrap();
    (0..5000).for_each(|number| outdated.note([(busy, version(number))].into_iter()).unwrap());
    let found = outdated.versions([busy, quiet].into_iter()).unwrap();
    assert_eq!(found[&quiet], [version(0)]);
    assert_eq!(found[&busy][..VERSIONS], Vec::from_iter((5000 - VERSIONS..5000).rev().map(version)));
    assert!(found[&busy].len() < 2 * FEW);
}
