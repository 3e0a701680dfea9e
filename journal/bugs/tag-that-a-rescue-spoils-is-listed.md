# A tag that a rescue spoils is listed

Area: Backups

**Found by** a tester of the operator's tools. `accept-loss` saved a tag again that could not be read at, and did not say so. The error of a read blamed another cluster.

**Cause.** A tag that names lost packs is saved only if later work has it as a parent, and it then counted as rescued.

**Fix.** The command names such tags, and the error mentions a loss. They cannot be made readable, as their operations are gone. `cluster status` also no longer measures the layout's hidden entries for its columns.

**Test.** `backups/tag-that-a-rescue-spoils-is-listed.py`.

**Cost.** A digest for each such tag. Not measured.
