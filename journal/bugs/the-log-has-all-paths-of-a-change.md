# The log has all the paths of a change in parts

Area: Watches and history

Found by a tester of stress. A change to three large files was listed with the last path only.

**Cause.** The entry had the files of the claim's own edits.

**Fix.** Nodes call any claim that lists parts a `publish`. The client fills in the files of up to 16 parts and 10,000 edits, and a larger change
keeps that type.

**Test.** `checks/bugs/tests/watches/log-lists-all-paths-of-a-change.py`.

**On the way.** A tester showed that a released client then hid such a change from the log of a path. Nodes now use the new kind only in the whole log
(`log-of-a-path-has-a-large-change.py`). In the log of a path, an entry may still have only the files of its own operation.

**Cost.** The log fetches the parts of such a change. Not measured.
