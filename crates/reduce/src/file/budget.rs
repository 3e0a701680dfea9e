//! The bound on the work and the size of one answer's sides.

/// About what an edit that a view refers to takes in the answer, with its entry as a contender.
pub const SOURCE_BYTES: usize = 200;

/// What one read may still spend on sides.
pub struct Budget {
    bytes: usize,
    /// Hunks put in, and runs of gaps brought back.
    steps: usize,
    /// How many hunks of held edits one contender may be built on.
    pub under: usize,
    /// Whether sides have the text of their lines, or only say who wrote them.
    pub has_text: bool,
    /// Whether the lines that stand in their place come with them.
    pub has_standing: bool,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bytes: 40 << 20, steps: 4 << 20, under: usize::MAX, has_text: true, has_standing: true }
    }
}

impl Budget {
    /// For the lines that stand in place of the sides, which share the answer with them.
    pub fn for_what_stands() -> Self {
        Self { bytes: 12 << 20, ..Self::default() }
    }

    /// For an author who only asks what has become of its edits. After a long cut each is built on hundreds.
    pub fn for_a_glance() -> Self {
        Self { under: 32, has_standing: false, ..Self::default() }
    }

    pub fn for_spans() -> Self {
        Self { has_text: false, has_standing: false, ..Self::default() }
    }

    /// Whether there is any left.
    pub fn spend(&mut self, steps: usize, bytes: usize) -> bool {
        (self.steps, self.bytes) = (self.steps.saturating_sub(steps), self.bytes.saturating_sub(bytes));
        self.steps > 0 && self.bytes > 0
    }
}
