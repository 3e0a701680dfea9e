# The queue merges files on the approval of a key that may not write them

Area: Branches and review

**Found by** a tester of the gate and the queue. A key for `docs` approved a branch that changed protected `docs` and unprotected `deploy/run`, and the queue merged both.

**Cause.** The queue dropped its own demand for an approval as soon as any rule asked for one. It also asked nothing for files beyond its scopes.

**Fix.** It asks for an approval of all changed paths that no rule asks one for.

**Test.** `checks/bugs/tests/branches/queue-takes-no-approval-for-paths-beyond-its-key.py`.

**Cost.** Such a branch may now need a second approval.
