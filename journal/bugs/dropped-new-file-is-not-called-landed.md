# A dropped new file is not called landed

Area: Clients

**Found by** a tester of clients. Two agents created one path, and a decision dropped the file that waited. Its author's `wait` said `applied`.

**Cause.** A file that waits for its path is applied. The decision only deletes it, so no edit is settled, and the client looked only at settled ones.

**Fix.** A decision already named in `ogv.ousts` the files of the tree that it deletes for their paths. It now names the waiting ones too, also on a branch. An edit whose file stands deleted by such a decision is dropped, and its notice names the decision.
The shape of the decision cannot tell this: a join of the two files, or a plain delete, looks the same. So such a drop by release 0.4 still reads as `applied`.
The first draft told `removed` of a file that was held and dropped between two polls, which `watches/watch-just-after-a-paths-decision-has-no-gap.py` caught.

The second test also showed that such a drop [could not be undone on a branch](undo-of-a-drop-opens-the-conflict-over-a-path.md).

**Test.** `checks/bugs/tests/clients/dropped-new-file-is-not-called-landed.py`, `checks/bugs/tests/clients/outcome-follows-a-decision-on-a-path.py`.

**Cost.** The outcome of an edit whose file is deleted fetches the delete.
