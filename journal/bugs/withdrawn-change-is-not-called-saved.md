# A withdrawn change is not called saved

Area: Whole changes

**Found by** a tester of nodes. A node withdrew an `if_unchanged` change, and its key expired. To send it again gave `saved`.

**Cause.** A driver whose key has stopped took a saved claim to be held or landed. Since [nodes can withdraw one](dead-clients-failed-condition-leaves-no-conflict.md), that is not so.

**Fix.** A change with a condition is reported as not confirmed there.

**Test.** `checks/bugs/tests/whole/withdrawn-change-is-not-called-saved.py`.

**Cost.** Its sender hears the outcome only once the key is renewed.
