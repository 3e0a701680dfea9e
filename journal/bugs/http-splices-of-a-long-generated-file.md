# HTTP splices of a long generated file abort a node

Area: Crashes and limits

**Found by** a tester of limits, who made every HTTP call on a file of seven million lines. One splice took 400 MiB if the file was marked as generated, and four at once aborted a node of 1 GiB.

**Cause.** [A splice had stopped counting](http-deletes-a-file-of-many-short-lines.md) the file's lines, as it goes through none. In a generated file it spends them all.

**Fix.** They count there.

**Test.** `checks/bugs/tests/limits/http-splices-of-a-long-generated-file-stop-no-node.py`.

**Cost.** A splice in a file of over 32,768 lines needs the rules to be in reach.
