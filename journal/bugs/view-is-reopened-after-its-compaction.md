# A view is opened again only after its compaction

Area: The feed and the layout

**Found by** reading, on the way to other bugs. It was not seen on a running node.

**Cause.** A failed view was opened again once its readers had let go. A step of a compaction or a commit runs on another thread and holds only the table, so it could still replace the list of runs, or remove a file, under the new view.

**Fix.** The node waits until the table itself is let go.

**Test.** `view/tests/view/closing.rs`. It shows that a step outlasts its view and that the view's watch says so, but runs no node.

**Cost.** A failed view is opened a step later.
