# A limited key cannot evict a file above its path

Area: Keys

Found by a tester of guards. A key limited to `config/agent` created `config/agent/x`, which pushed the file `config` out of the tree.

**Cause.** A path within the limits was allowed whatever stood above it.

**Fix.** It is refused if a file that the key may not change has the path of a directory above it.

**Test.** [`limited-key-cannot-evict-a-file-above.py`](../../checks/bugs/tests/keys/limited-key-cannot-evict-a-file-above.py).

**Cost.** One look-up for each directory above the key's own paths.
