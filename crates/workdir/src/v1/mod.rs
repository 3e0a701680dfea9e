//! Turns a working copy of format 1 into today's. Only `.ogv` changes.
//!
//! Format 1 kept the index in LMDB, under each directory's path, the withheld paths in a file of their own, and an
//! unconfirmed land as bare operations.

mod lmdb;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Read;

use ogv_core::api::Submission;
use ogv_core::{Hash, OpId, RepoPath, Result, Token};
use ogv_edit::Sealed;

use crate::Home;
use crate::index::{Index, Updates};
use crate::loose_ends::Why;
use crate::pending::Pending;
use crate::sealed::{damaged, unseal};
use crate::stamp::Stamp;
use crate::state::State;
use crate::tracked::Tracked;
use crate::tree::join;

const PENDING: &str = "pending";
const WITHHELD: &str = "withheld";

/// Files, directories, the directory's stamp, and untracked names.
type Directory<'a> = (Vec<(&'a [u8], Tracked)>, Vec<&'a [u8]>, Option<Stamp>, Vec<(&'a [u8], bool)>);

/// Whether `home` has an index of format 1.
pub fn is_old(home: &Home) -> bool {
    let mut start = [0; 32];
    File::open(home.file("index")).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && lmdb::is_lmdb(&start)
}

/// The caller holds the lock. If it is cut short, it can be done again.
pub fn migrate(home: &Home) -> Result<()> {
    let (files, mut state) = read(&home.read("index")?.unwrap_or_default())?;
    let withheld: BTreeSet<RepoPath> =
        home.read(WITHHELD)?.as_deref().map(unseal).transpose()?.unwrap_or_default();
    state.withheld.add(withheld, Why::WasIgnored);
    // Format 1 did not say which files a sync had left, so all that is newer than the oldest one may have been missed.
    let oldest =
        state.tokens.values().fold(state.token.packs.clone(), |oldest, seen| oldest.meet(&seen.packs));
    state.missed.up_to = Some(Token { packs: oldest, ..state.token.clone() });
    if let Some(pending) = home.read(PENDING)? {
        let (op, stages, outcomes, drafted_at): (OpId, Vec<Vec<Submission>>, _, _) = unseal(&pending)?;
        let parcel = Sealed::of_submissions(op, &stages)?.into();
        Pending::new(Some(&parcel), outcomes, drafted_at).keep(home)?;
    }
    // From here on the earlier release says to upgrade, rather than that the index is damaged.
    home.save()?;
    Index::create(&home.file("index"), &files, &state, || Ok(()))?;
    [WITHHELD, PENDING].iter().for_each(|name| _ = fs::remove_file(home.file(name)));
    home.mark_for_tools(files.keys());
    Ok(())
}

fn read(index: &[u8]) -> Result<(Updates, State)> {
    let broken = || damaged("the pages of the index do not fit together");
    let mut records: BTreeMap<&[u8], &[u8]> = lmdb::records(index).ok_or_else(broken)?;
    let mut state = State::default();
    let State { token, frontier, scopes, outer_ignores, apart, tokens, previous, steps, .. } = &mut state;
    (*token, *frontier, *scopes, *outer_ignores, *apart, *tokens, *previous, *steps) =
        unseal(records.remove(&b"state"[..]).ok_or_else(broken)?)?;

    let mut files = Updates::new();
    let mut open = Vec::from_iter((!records.is_empty()).then(RepoPath::default));
    while let Some(path) = open.pop() {
        let (tracked, directories, ..): Directory =
            unseal(records.remove(&key(&path)[..]).ok_or_else(broken)?)?;
        files.extend(tracked.into_iter().map(|(name, tracked)| (join(&path, name), Some(tracked))));
        open.extend(directories.into_iter().map(|name| join(&path, name)));
    }
    if records.is_empty() { Ok((files, state)) } else { Err(broken()) }
}

fn key(directory: &RepoPath) -> Vec<u8> {
    let (start, rest) = directory.0.split_at(directory.0.len().min(256));
    let rest = (!rest.is_empty()).then(|| Hash::of(rest).0);
    [&b"/"[..], start, rest.as_ref().map_or(&[], |hash| hash)].concat()
}

#[cfg(test)]
mod tests {
    use ogv_core::Code;

    use super::*;

    /// Written by version 0.1, with branch and overflow pages: 40 directories of one file, and one of 50.
    fn index() -> Vec<u8> {
        zstd::decode_all(&include_bytes!("index.zst")[..]).unwrap()
    }

    #[test]
    fn a_released_index_is_read_whole() {
        let (files, state) = read(&index()).unwrap();
        assert_eq!((files.len(), state.apart.len()), (90, 1));
        assert_eq!(files[&RepoPath::from("big/7")].unwrap().hash, Hash::of(b"7\n"));
    }

    #[test]
    fn a_damaged_one_is_named_and_never_read_in_part() {
        let sound = index();
        let whole = read(&sound).unwrap().0.len();
        let is_safe =
            |bytes: &[u8]| read(bytes).map_or_else(|it| it.code == Code::Corrupt, |it| it.0.len() == whole);
        assert!((0..sound.len()).step_by(1024).all(|length| is_safe(&sound[..length])));
        // The headers of pages, and the nodes at their ends, hold the pointers.
        for at in (0..sound.len()).filter(|at| !(160..4040).contains(&(at % 4096))) {
            let mut flipped = sound.clone();
            flipped[at] ^= 1 << (at % 3);
            assert!(is_safe(&flipped), "at {at}");
        }
    }
}
