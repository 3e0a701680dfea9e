//! Reads every record of an LMDB file. Unlike LMDB itself it maps nothing and trusts no pointer.

use std::collections::BTreeMap;

/// A page starts with its number, its kind and the end of its table of nodes.
const PAGE_HEADER: usize = 16;
const MAGIC: usize = 0xBEEF_C0DE;
const BRANCH: usize = 1;
const LEAF: usize = 2;
/// On a leaf's node: the value is on pages of its own.
const OVERFLOWS: usize = 1;

/// Where the fields of a meta page are.
const PAGE_SIZE: usize = 40;
const ENTRIES: usize = 120;
const ROOT: usize = 128;
const TRANSACTION: usize = 144;

fn number(bytes: &[u8], at: usize, width: usize) -> Option<usize> {
    Some(bytes.get(at..)?.get(..width)?.iter().rfold(0, |sum, &byte| sum << 8 | usize::from(byte)))
}

pub fn is_lmdb(start: &[u8]) -> bool {
    number(start, PAGE_HEADER, 4) == Some(MAGIC)
}

/// `None` if the pages do not form the tree that the newer meta page describes.
pub fn records(file: &[u8]) -> Option<BTreeMap<&[u8], &[u8]>> {
    let page_size = number(file, PAGE_SIZE, 4)?;
    let page = |wanted: usize| {
        file.get(wanted.checked_mul(page_size)?..).filter(|page| number(page, 0, 8) == Some(wanted))
    };
    let metas = [page(0)?, page(1)?];
    let [first, second] = metas.map(|meta| number(meta, TRANSACTION, 8));
    let meta = metas[usize::from(second > first)];
    if first?.abs_diff(second?) > 1 {
        return None;
    }
    let (entries, mut found) = (number(meta, ENTRIES, 8)?, BTreeMap::new());
    let mut open = Vec::from_iter(number(meta, ROOT, 8).filter(|_| entries > 0));
    // No sound tree visits more pages than there are.
    for _ in 0..file.len().checked_div(page_size)? {
        let Some(wanted) = open.pop() else { break };
        let here = page(wanted)?.get(..page_size)?;
        for slot in (PAGE_HEADER..number(here, 12, 2)?).step_by(2) {
            let node = here.get(number(here, slot, 2)?..)?;
            let (key, rest) = node.get(8..)?.split_at_checked(number(node, 6, 2)?)?;
            match number(here, 10, 2)? {
                BRANCH => open.push(number(node, 0, 6)?),
                LEAF => {
                    let is_apart = number(node, 4, 2)? & OVERFLOWS != 0;
                    let value = if is_apart { page(number(rest, 0, 8)?)?.get(PAGE_HEADER..)? } else { rest };
                    found.insert(key, value.get(..number(node, 0, 4)?)?);
                }
                _ => return None,
            }
        }
    }
    (open.is_empty() && found.len() == entries).then_some(found)
}
