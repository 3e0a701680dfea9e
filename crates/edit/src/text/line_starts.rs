//! Finds a few lines of a large text by their numbers. Counting newlines is many times faster than finding each.

const BLOCK: usize = 512;

pub struct LineStarts<'a> {
    text: &'a [u8],
    /// How many newlines there are before each block of the text.
    before: Vec<usize>,
}

impl<'a> LineStarts<'a> {
    pub fn of(text: &'a [u8]) -> Self {
        let mut count = 0;
        let before = |block| {
            let after = count + memchr::memchr_iter(b'\n', block).count();
            std::mem::replace(&mut count, after)
        };
        Self { text, before: text.chunks(BLOCK).map(before).collect() }
    }

    /// Where a line starts. Past the last, that is the end of the text.
    pub fn get(&self, line: usize) -> usize {
        let Some(block) = self.before.partition_point(|&count| count < line).checked_sub(1) else { return 0 };
        let mut newlines = memchr::memchr_iter(b'\n', &self.text[block * BLOCK..]);
        newlines.nth(line - 1 - self.before[block]).map_or(self.text.len(), |at| block * BLOCK + at + 1)
    }
}

#[test]
fn each_line_starts_where_the_one_before_ends() {
    let lengths = [0, 0, 510, 511, 0, 512, 3, 2000, 0, 1];
    let whole = lengths.map(|length| "x".repeat(length) + "\n").concat();
    for text in (0..=whole.len()).map(|end| &whole.as_bytes()[..end]) {
        let (starts, mut lines, mut start) = (LineStarts::of(text), ogv_core::split_lines(text), 0);
        for line in 0..lengths.len() + 3 {
            assert_eq!(starts.get(line), start);
            start += lines.next().map_or(0, <[u8]>::len);
        }
    }
}
