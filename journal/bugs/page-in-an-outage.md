# The page in an outage

Area: The web page

A tester of the page found that in an outage Activity stayed "live", another file's address showed the old file, and a new tab never tried again. If `ogv ui` stopped, healthy nodes were shown as unreachable.

Each view changed only when an answer came, and every failed call was taken for a failure of the cluster.

Activity now says "not live" as soon as the call for the nodes' status fails, which takes 4 s. A new path clears the old file before it asks. A tab that is not let in stops, and any other tries again each second.
An error that does not come from the cluster makes the nodes' health "unknown", and the header says "not connected".

The last three tests of `crates/ui/tests/test_ui_views.py` show them. The cost is a moment of "Looking…" between two files.
