# A conflict beside much later text can be read

Area: Crashes and limits

**Found by** a tester of overload and limits. After 13 MB had been appended beside a conflict, reading it aborted each node that was asked over HTTP.

**Cause.** The report fetched the authors of what the node said stood there, which is left out past 12 MiB. It then named writers from the whole file, and a missing
author panics.

**Fix.** A report with sides fetches the authors of every edit that its views refer to.

**Test.** `checks/bugs/tests/limits/conflict-beside-much-text-can-be-read.py`.

**Cost.** Grants that the client has not cached, in the same call. Not measured.
