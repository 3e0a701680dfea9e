# A sync does not trace all that its author has written

Area: Watches and history

Found by a tester who read the code. After 20 versions of a generated file, each `sync` of their author stalled the node and failed.

**Cause.** To find removed lines, each sync traced the author's last 256 edits, on a thread that answers requests.

**Fix.** A new query, `Happened`, starts from the author's files that have been contested since the last sync, and looks only at the decisions in
between. It runs in the background and takes turns. The view has a row for each author and file to find those files.

**Test.** `checks/bugs/tests/watches/sync-is-quick-after-many-rewrites.py`.

**On the way.** The new rows first had an empty value, which a search of the log could not pass over. The random test of searches caught it.

**Cost.** A new variant of `Query` and of the nodes' `Ask`, so `sync`, `status` and `watch --mine` need upgraded nodes. One more row for each author
and file, and a new format of views, which are rebuilt once. The time was not measured.
