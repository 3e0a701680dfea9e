# A killed export blocks no later one

Area: Git

**Found by** a tester of Git. `packed-refs.lock` stayed.

**Cause.** A transaction of `gix` takes that lock, which is empty, so its owner could only be guessed from its age.

**Fix.** A reference is set as Git sets it, under its own lock alone. The guess is deleted. `killed-export-leaves-no-lock-on-packed-refs` needed the lock for its set-up, and now checks that none is left.

**Test.** `checks/bugs/tests/git/killed-export-blocks-no-later-one.py`.

**Cost.** None that was measured.
