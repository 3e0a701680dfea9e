# A crafted bundle is refused quickly

Area: Crashes and limits

Found by a tester of guards. A file of 1 MiB took 6.8 s to refuse as a link of a chain.

**Cause.** The look for the last frame worked out a checksum at each place that could be one, and such a file has one in every nine bytes.

**Fix.** Only the last four such places are tried.

**Test.** `a_file_with_many_false_ends_is_refused_at_once` in `crates/bundle/src/file.rs`.

**Cost.** None.
