//! Counts the look-ups in a track's maps, for the tests of what a read costs. Any other build has nothing of it.

#[cfg(test)]
mod tests;

#[inline(always)]
pub fn count_step() {
    #[cfg(test)]
    tests::STEPS.set(tests::STEPS.get() + 1);
}
