# A keep cuts up a bystander's function

Area: Decisions

**Found by** a tester of decisions, with whole functions of real code. Three agents each append one, and one is kept. The third lost its `Ok(())`, or stood inside the kept one. A branch did the same, and its merge carried that to main.

**Cause.** A newcomer was not spared if the keep added its text anyway, and the kept lines were split at the first that read like a spared one.

**Fix.** A newcomer is spared by its id, with its whole row, and the kept lines go in as one block. See [blocks and company](../blocks-and-company.md).

**Test.** `decisions/keep-takes-no-common-line-out-of-a-third-authors-function.py`, `keep-puts-no-later-function-inside-the-kept-one.py`, `branches/keep-on-a-branch-takes-no-line-out-of-a-function-of-main.py`, and the random stories in `client/tests/lines/functions.rs`.

**Cost.** None.
