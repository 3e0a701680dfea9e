# A change with no home is refused, whoever is asked

Area: Whole changes

**Found by** `change-is-refused-promptly-if-its-home-has-no-majority.py`, which failed in 3 of 50 runs on a busy machine. Its client waited out its timeout, and was told "not confirmed".

**Cause.** A node said "no home, so not saved" only of a call's first copy. Two things made a second: a node of the home that lacked the caller's token said `behind` first, and a pause of a second sent the call to several nodes.
Each gives that answer when it is brought about. Which of them those three runs had was not traced.

**Fix.** In both cases a node says that it has not saved this copy. The client counts its copies, and takes the last one's answer.

**What failed.** To look for the home before waiting for the token refused a client that could still reach the home by another node.

**Test.** `change-is-refused-by-a-home-node-that-is-behind.py`.

**What is left.** After a pause of a second or more, a copy's answer may be lost with its connection. "Not confirmed" is then all that the client knows.
