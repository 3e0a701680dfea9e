# Planted bugs

**Problem.** A check that has never failed may be unable to. [The simulator](simulator.md#planted-bugs) was tried on fourteen bugs of
replication and views (acknowledge before the sync or on one copy, vote with an empty disk, skip the parent check, read before the token,
count a duplicate, break a tie by arrival, drop held edits at a checkpoint, and others), and
[the property tests](incremental-reduction.md) on six of reduction. These nineteen are aimed at what those left out: forgery, views, fencing,
and a mistake shared by both reductions.

**Method.** `checks/planted` builds them all into one copy, each behind a switch. I named beforehand the check that should catch each.
Times are of the whole check with the bug on, in a debug build on a loaded machine. With no bug on, every check passes.

| Bug | Caught by | Seconds | At first |
|---|---|---|---|
| Skip the signature check | The server's refusals | 2.5 | |
| Admit a revoked author | The same | 2.5 | |
| Admit an unsafe path | The same | 2.7 | |
| Believe any hello | `forgery.rs`, new | 0.1 | **Missed** by the refusals |
| Believe a forged receipt | The same | 0.1 | **Missed** by the refusals |
| Give a staged part a receipt | The same | 0.1 | **Missed** by the refusals |
| Let an agent grant | The same | 0.1 | The switch did not reach the command line's test |
| Accept a second spelling | The seeded mutations | 0.1 | **Missed**: none spelt a number longer |
| Count a fenced incarnation's vote | `replica/tests.rs`, new | 0.1 | **Missed** by 200 seeds of the simulator |
| Accept a fenced incarnation's pack | The same | 0.1 | **Missed** by those, and by the store's tests |
| Leave the new pack out of the token | The simulator | 3.4 | |
| Rest a pack on an old base | The simulator | 3.8 | |
| Commit a view before its log is synced | Views against the model | 0.8 | |
| Show later patches in an exact read | The same | 0.6 | |
| Count a staged part at once | The same | 0.6 | |
| Ignore a `Publish` repeated in another stream | The same | 1.5 | Missed by the simulator |
| Remember a path's winner across cuts | `hostile.rs` | 0.9 | **Missed**: the test had one cut |
| Apply a duplicate | The property tests | 15 | |
| Break a tie by the higher id, in both Rust reductions | The second implementation; every test of `crates/reduce` passed | 22 | |

**What the misses have in common.** The simulator's and the tests' clients are honest, so no test ever sent a false hello or receipt. Anyone
could have read the repository as any key, with the refusals still green. And a fenced vote does harm only if further faults follow at once,
which chance seldom arranges; a test of the single step needs no luck.

**Two false readings.** In the first run, the simulator seemed to catch four bugs. It was failing on its floor of activity with no bug at all,
which only the run without a bug showed, and it really catches two of them. The harness now prints where a check failed. And the command line's
tests clear the environment, so a bug switched on by a variable never reaches their nodes.

## What only a busy view does

Shedding parents, foreseen names, the spare content, checkpoints outside the lock and a commit beside applying depend on batches, large files
or threads. The simulator has one thread and small files. `view/tests/view/busy.rs` has three writers on one large contested file; one test applies
their packs in random batches, and another while threads read, settle, commit and reopen after a power loss. Neither found a fault. Eleven bugs were planted:

| Bug | Caught by | At first |
|---|---|---|
| Shed parents behind an earlier patch of the batch, behind a `Publish`, or by an old state; shed the deepest | Random batches | |
| Commit every file as calm | The same | |
| Trust a foreseen name after a rename | The same | **Missed**: reads take the name from the track, and only the table was wrong |
| Commit a row that changed meanwhile | Threads, in 5 of 5 runs on two cores | |
| Take the spare content as current | A test of the single step | Threads caught it on six cores, but in 1 of 5 runs on two |
| Install two rival checkpoints | A test of the single step | **Missed** by threads |
| Forget a dictionary; leave a changed record packed as it was | The dictionary's test; the property tests | |

## A review of `a_token_drops_the_streams_that_others_rest_on`

Its guessed bound of five entries failed, and became an exact comparison with the model. That is stricter: the expected token is worked out from
the model's closures, shares no code with the view, and is the smallest that stands for the cut, so no right token is shorter. The test also
requires that something is dropped. It stays as it is.
