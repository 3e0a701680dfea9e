//! Every kind of row in a view's table. Numbers are big-endian, so that rows sort by them.

use ogv_core::{EditId, OpId, PublicKey, RepoPath, StreamId, TrackKind};

use super::log::Space;
use super::table::KeyBytes;

/// A file's place in this view's table of files.
pub type FileIx = u32;

/// The start of the hash of a branch's name.
pub type BranchKey = [u8; SET_ID];

/// So much of a set's id tells it from all others.
const SET_ID: usize = 20;
/// So much of a spilled record's key is in its row. The page has more.
const SPILLED_KEY: usize = 5;

#[derive(Clone, Copy)]
pub enum Key<'a> {
    /// An operation on a branch, by descending number.
    Act(BranchKey, u64, OpId),
    /// The author that a number stands for.
    Author(u32),
    /// A page of what a stream's packs depend on.
    Bases(StreamId, u64),
    /// Where a branch's open work begins.
    Branch(BranchKey),
    /// That a branch has had no open work from this tick on, at least for a time.
    ClosedBranch(u64, BranchKey),
    /// A path that files may have rivals for, by its number.
    Clash(u32),
    /// That a file has claimed a path which clashes with that one.
    Clashing(u32, FileIx),
    /// When a file was last contested, and whether it has open conflicts.
    Contested(FileIx),
    Dictionary(u32),
    /// That some file has claimed a path beneath this, unless this is deep or long.
    Directory(&'a [u8]),
    /// The catalog's tags and levels, in the order applied.
    Event(u64),
    Extent(Space, u32),
    File(FileIx),
    FileId(FileIx),
    Grant(OpId),
    /// A key's grants, and whether it is revoked.
    Holder(PublicKey),
    /// The start of the history index's rows for a term of some kind, which is a small letter. Each is a kind of row, so
    /// that a search sorts no others. The two lowest bits of its first byte are spare.
    History(u8, &'a [u8]),
    /// That a grant is an agent's, by the hash of its sponsor's name and then by when it expires.
    Lasting([u8; 16], u64, OpId),
    /// What a file adds to the running sums.
    Leaves(FileIx),
    /// That a grant is in the list of some kind for the name with this hash.
    Listed(u8, [u8; 16], OpId),
    Manifest,
    /// What a change would merge of a branch.
    Merge(OpId, BranchKey),
    /// That this part is of a merge.
    MergedPart(OpId),
    /// The grants whose uncredited work this edit has merged.
    MergedFor(EditId),
    /// The edits of a work that write no line.
    Uncredited(OpId),
    /// That a note is, or has been, at this path.
    Note(&'a RepoPath, FileIx),
    /// That the notice at this offset, which was made at this tick, is for the author with this number.
    Notice(u32, u64, u64),
    /// The number of an author or a stream, by the kind of its other row.
    Number([u8; 1], &'a [u8]),
    /// That a branch has open work now.
    OpenBranch(&'a str),
    /// Where an operation of this view's shards is stored.
    Operation(OpId),
    /// That an operation's delete of a file is a decision's.
    Ousted(FileIx, OpId),
    /// That a file has claimed this path at some time.
    Path(&'a [u8], FileIx),
    /// That the slot of the stash at this sector has a value that has been replaced, or none.
    Retired(u64),
    /// That some key is revoked.
    Revocations,
    /// The edits of a staged part, a part or a claim.
    Set(OpId),
    /// Where the log lists a part or a claim.
    Landing(OpId),
    /// The page at this offset has a record of this track whose key starts like this one. Newest first.
    Spilled(FileIx, TrackKind, OpId, u64),
    /// The stream that a number stands for.
    Stream(u32),
    /// That this chunk starts as text in UTF-16 does.
    Utf16(OpId),
    /// What has become of some work on a branch.
    Work(BranchKey, OpId),
}

impl Key<'_> {
    pub fn bytes(self) -> KeyBytes {
        let join = |parts: &[&[u8]]| {
            let mut bytes = KeyBytes::new();
            parts.iter().for_each(|part| bytes.extend_from_slice(part));
            bytes
        };
        match self {
            Key::Act(branch, number, op) => join(&[b"A", &branch, &(!number).to_be_bytes(), &op.0[..SET_ID]]),
            Key::Branch(branch) => join(&[b"B", &branch]),
            Key::ClosedBranch(tick, branch) => join(&[b"X", &tick.to_be_bytes(), &branch]),
            Key::Merge(change, branch) => join(&[b"M", &change.0[..SET_ID], &branch]),
            Key::MergedPart(op) => join(&[b"P", &op.0[..SET_ID]]),
            Key::MergedFor(edit) => join(&[b"V", &edit.op.0[..SET_ID], &edit.index.to_be_bytes()]),
            Key::Uncredited(op) => join(&[b"U", &op.0[..SET_ID]]),
            Key::Ousted(ix, op) => join(&[b"Q", &ix.to_be_bytes(), &op.0[..SET_ID]]),
            Key::Utf16(chunk) => join(&[b"Y", &chunk.0[..SET_ID]]),
            Key::OpenBranch(name) => join(&[b"O", name.as_bytes()]),
            Key::Work(branch, op) => join(&[b"W", &op.0[..SET_ID], &branch]),
            Key::Author(number) => join(&[b"a", &number.to_be_bytes()]),
            Key::Bases(stream, page) => join(&[b"b", &stream.0.to_be_bytes(), &page.to_be_bytes()]),
            Key::Clash(number) => join(&[b"c", &number.to_be_bytes()]),
            Key::Clashing(number, ix) => join(&[b"K", &number.to_be_bytes(), &ix.to_be_bytes()]),
            Key::Contested(ix) => join(&[b"C", &ix.to_be_bytes()]),
            Key::Dictionary(number) => join(&[b"D", &number.to_be_bytes()]),
            Key::Directory(path) => join(&[b"d", path, &[0]]),
            Key::Event(number) => join(&[b"e", &number.to_be_bytes()]),
            Key::Extent(space, index) => join(&[b"x", &space.0.to_be_bytes(), &index.to_be_bytes()]),
            Key::File(ix) => join(&[b"f", &ix.to_be_bytes()]),
            Key::FileId(ix) => join(&[b"F", &ix.to_be_bytes()]),
            Key::Grant(op) => join(&[b"g", &op.0]),
            Key::Holder(key) => join(&[b"k", &key.0]),
            Key::Listed(kind, name, op) => join(&[&[b'G', kind], &name, &op.0]),
            Key::Number(kind, id) => join(&[b"N", &kind, id]),
            Key::Retired(sector) => join(&[b"r", &sector.to_be_bytes()]),
            Key::Revocations => join(&[b"R"]),
            Key::History(kind, term) => join(&[&[0x80 | (kind - b'a') << 2], term]),
            Key::Lasting(sponsor, end, op) => join(&[b"E", &sponsor, &end.to_be_bytes(), &op.0]),
            Key::Landing(op) => join(&[b"L", &op.0[..SET_ID]]),
            Key::Leaves(ix) => join(&[b"l", &ix.to_be_bytes()]),
            Key::Manifest => join(&[b"z"]),
            Key::Note(path, ix) => join(&[b"n", &path.0, &[0], &ix.to_be_bytes()]),
            Key::Notice(to, tick, offset) => {
                join(&[b"T", &to.to_be_bytes(), &tick.to_be_bytes(), &offset.to_be_bytes()])
            }
            Key::Operation(op) => join(&[b"o", &op.0]),
            Key::Path(path, ix) => join(&[b"p", path, &[0], &ix.to_be_bytes()]),
            Key::Set(op) => join(&[b"S", &op.0[..SET_ID]]),
            Key::Spilled(ix, kind, key, page) => join(&[
                b"s",
                &ix.to_be_bytes(),
                &[kind as u8],
                &key.0[..SPILLED_KEY],
                &(!page).to_be_bytes()[3..],
            ]),
            Key::Stream(number) => join(&[b"t", &number.to_be_bytes()]),
        }
    }

    /// What every row of this kind starts with.
    pub fn kind(self) -> [u8; 1] {
        [self.bytes()[0]]
    }

    /// What this row starts with, as do all that differ from it only in their last part.
    pub fn family(self) -> KeyBytes {
        let bytes = self.bytes();
        filtered(&bytes).expect("such rows are looked up by their start").into()
    }
}

/// The start of a key by which rows of its kind are looked up, if they are often looked for in vain.
pub fn filtered(key: &[u8]) -> Option<&[u8]> {
    match key.first()? {
        b'g' | b'k' | b'o' => key.get(..33),
        b'A' | b'B' | b'L' | b'M' | b'S' | b'U' | b'V' | b'W' => key.get(..1 + SET_ID),
        b's' => key.get(..6 + SPILLED_KEY),
        b'b' => key.get(..17),
        b'l' => key.get(..5),
        b'd' | b'm' | b'p' => key.iter().position(|&byte| byte == 0).map(|end| &key[..=end]),
        _ => None,
    }
}

/// The file that the key of a `Contested`, `Leaves`, `Note` or `Path` row ends in, and the path before that if any.
pub fn path_and_file(key: &[u8]) -> (&[u8], FileIx) {
    let (start, ix) = key.split_last_chunk().expect("such a key ends in a file");
    (start.get(1..start.len() - 1).unwrap_or_default(), FileIx::from_be_bytes(*ix))
}

/// What the key of a `Notice` row ends in.
pub fn tick_and_offset(key: &[u8]) -> (u64, u64) {
    let both = u128::from_be_bytes(*key.last_chunk().expect("such a key ends in both"));
    ((both >> u64::BITS) as u64, both as u64)
}

/// The page that the key of a `Spilled` row ends in.
pub fn page_of(key: &[u8]) -> u64 {
    key[6 + SPILLED_KEY..].iter().fold(0, |page, byte| page << 8 | u64::from(!byte))
}
