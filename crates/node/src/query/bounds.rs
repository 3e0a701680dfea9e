//! How much one answer holds.

use ogv_core::Result;
use ogv_core::api::Page;
use serde::Serialize;

/// An answer stops growing once it has this many bytes.
pub const ANSWER_BYTES: usize = 8 << 20;
/// The most items in a page, whatever limit is asked for.
const PAGE: u32 = 20_000;

pub fn page(limit: u32) -> usize {
    limit.clamp(1, PAGE) as usize
}

/// The items of an answer so far.
pub struct Filling<T> {
    pub items: Vec<T>,
    bytes: usize,
    size: fn(&T) -> usize,
}

impl<T> Filling<T> {
    pub fn new(size: fn(&T) -> usize) -> Self {
        Self { items: Vec::new(), bytes: 0, size }
    }

    /// Says whether there is room for more.
    pub fn add(&mut self, item: T) -> bool {
        self.bytes += (self.size)(&item);
        self.items.push(item);
        self.bytes < ANSWER_BYTES
    }
}

/// At least one of `items`, and no more once they take [`ANSWER_BYTES`].
pub fn up_to_answer_size<T>(
    mut items: impl Iterator<Item = Result<T>>,
    size: fn(&T) -> usize,
) -> Result<Vec<T>> {
    let mut answer = Filling::new(size);
    while let Some(item) = items.next().transpose()?
        && answer.add(item)
    {}
    Ok(answer.items)
}

/// Puts answers to some of a list back in its order, up to the first that is missing.
pub fn in_order<T>(answers: Vec<(Vec<usize>, Vec<T>)>, size: fn(&T) -> usize) -> Vec<T> {
    let mut all: Vec<(usize, T)> =
        answers.into_iter().flat_map(|(indexes, items)| indexes.into_iter().zip(items)).collect();
    all.sort_by_key(|(index, _)| *index);
    let unbroken =
        all.into_iter().enumerate().map_while(|(place, (index, item))| (place == index).then_some(Ok(item)));
    up_to_answer_size(unbroken, size).expect("no item is an error")
}

/// The first page of several views' first pages, which may overlap.
pub fn merge<T: Serialize, K: Ord>(pages: Vec<Page<T>>, limit: u32, key: impl Fn(&T) -> K) -> Page<T> {
    let end = Page::end_of(&pages, &key);
    let mut items: Vec<T> = pages.into_iter().flat_map(|page| page.items).collect();
    items.retain(|item| end.as_ref().is_none_or(|end| key(item) <= *end));
    items.sort_by_key(&key);
    items.dedup_by_key(|item| key(item));
    let page = Page::of(items, page(limit));
    Page { more: end.is_some() || page.more, ..page }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merged_page_ends_where_a_view_that_has_more_does() {
        let file = |index| ogv_core::FileId(ogv_core::EditId { op: Default::default(), index });
        let pages = vec![Page { items: vec![1, 3], more: true }, Page { items: vec![2, 3, 9], more: false }];
        assert_eq!(merge(pages, 100, |&index| file(index)), Page { items: vec![1, 2, 3], more: true });
    }
}
