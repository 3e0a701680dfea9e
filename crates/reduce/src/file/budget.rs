//! The bound on the work and the size of one answer's sides.

/// What one read may still spend on sides.
pub struct Budget {
    bytes: usize,
    /// Hunks put in, and runs of gaps brought back.
    steps: usize,
    /// How many hunks of held edits one contender may be built on.
    pub under: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bytes: 48 << 20, steps: 4 << 20, under: usize::MAX }
    }
}

impl Budget {
    /// For the lines that stand in place of the sides, which share the answer with them.
    pub fn for_what_stands() -> Self {
        Self { bytes: 12 << 20, ..Self::default() }
    }

    /// For an author who only asks what has become of its edits. After a long cut each is built on hundreds.
    pub fn for_a_glance() -> Self {
        Self { under: 32, ..Self::default() }
    }

    /// Whether there is any left.
    pub fn spend(&mut self, steps: usize, bytes: usize) -> bool {
        (self.steps, self.bytes) = (self.steps.saturating_sub(steps), self.bytes.saturating_sub(bytes));
        self.steps > 0 && self.bytes > 0
    }
}
