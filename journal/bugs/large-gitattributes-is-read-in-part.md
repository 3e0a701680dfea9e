# A large `.gitattributes` is read in part

Area: Crashes and limits

Found by a tester of guards. With one of 24 MB, each HTTP draft took 0.5 s, and 32 at once took 655 MB of the node's memory.

**Cause.** The read of the rules was bounded by lines. Marks past line 65,537 were also dropped in silence.

**Fix.** The rules are read in ranges, up to 4 MiB of `.gitattributes`. Whoever lands a longer one is told from which line on it has no effect.

**Test.** [`large-gitattributes-is-read-in-part.py`](../../checks/bugs/tests/limits/large-gitattributes-is-read-in-part.py).

**Cost.** Marks past 4 MiB have no effect. A file of over 1,024 lines takes a few more reads.
