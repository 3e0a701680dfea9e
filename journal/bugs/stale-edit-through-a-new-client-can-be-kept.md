# A stale edit through a new client can be kept

Area: Branches and review

**Found by** a tester of clients. A `File` from one `on(name)` was landed through another, after a rival. Its conflict had no sides, and `keep` was refused.

**Cause.** A work says at which cut each file was read. For a read of another client it guessed one from the edits that the file shows. It looked for the step that published the last of them under the part, though only its claim has steps. So the cut lacked that edit.

**Fix.** Python gives the token of the `File`, which is used if the branch had no edit there that the file lacks. The token alone is not enough, as the file may have been read on main. That case, and Rust, still work the cut out, now from the claim, and for the name as well as the lines.

**Test.** `checks/bugs/tests/branches/stale-edit-through-a-new-client-can-be-kept.py`.

**Cost.** One more read for each stale file that another client has read.
