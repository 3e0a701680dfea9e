# An import of a large tree stops no node

Area: Crashes and limits

Found by a tester of limits. `ogv import` of 500,000 tiny files aborted a node that may use 1 GiB.

**Cause.** A change is applied in one batch, at about 1.5 KB a file, and admission bounded it by a count that no node's memory bore on. The check of a `Publish` also took 8 MiB of parts at once, which is 300,000 such files.

**Fix.** Admission asks the nodes for their budgets, and refuses a change that is too wide for the smallest before it is saved. Parts are checked 32,768 edits at a time.

**Test.** [`import-of-a-large-tree-stops-no-node.py`](../../checks/bugs/tests/limits/import-of-a-large-tree-stops-no-node.py).

**Cost.** That import is refused on such a node, with the advice to land it in parts, and its staged parts stay in the stores. A change of over 262,144 edits waits up to a second for a node that is down.
