# A large commit reuses a path

Area: Git

A first import of `golang/go` into an empty repository ended with two conflicts, and lacked two of Git's files. `time/tzdata` had been added, reverted and added again.

**Cause.** A node checks the operations of one call together, so that one may take a path which another frees. But it checks a large commit's parts by themselves, when it meets their `Publish`.
The revert was in the same call, so its paths seemed taken. The importer sent what was queued first only if it had made the parts itself, and not if sealing a draft had. A commit that follows a large one was as blind.

**Fix.** Every `Publish` goes in a call of its own.

**Cost.** Two more round trips for each large commit.

**Test.** `a_commit_in_parts_takes_and_frees_paths_like_any_other`, in [`history.rs`](../../crates/git/tests/git/history.rs).
